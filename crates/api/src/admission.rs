//! Decides, for a slice of transactions, which already have a result, which are refused and which enter the lane.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use qledger_schema::{ErrorCode, Refusal};
use qledger_storage::{Ledger, Outcome};
use qledger_types::{
    Height, MAX_LIFETIME, Records, Reference, Transaction, TransactionBody, TransactionId, UnusableKey, check_unit,
    split_units,
};

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::fair_share::{Grant, RETRY_DELAY, RequestClass};
use crate::first_results::apply_first_results;
use crate::member::{Caller, Member};

/// A paced request enters the lane this many signatures at a time, because later batches wait for their verification.
const PACED_SLICE_UNIT_COUNT: usize = 128;

/// How long a request waits for `max_admitting_transactions` before it is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

/// `Ok(Outcome::Unexpired)` is `pending`. A receipt with another id is the first result of the transaction's reference.
pub type Verdict = Result<Outcome, Refusal>;

/// What is known about some transactions at `height`.
pub struct Lookup {
    pub height: Height,
    pub ids: Vec<TransactionId>,
    pub verdicts: Vec<Verdict>,
}

impl Lookup {
    /// May read the disk.
    pub fn read_ledger(ledger: &Ledger, ids: Vec<TransactionId>) -> ApiResult<Self> {
        let (height, outcomes) = ledger.find_outcomes(&ids)?;
        Ok(Self { height, ids, verdicts: outcomes.into_iter().map(Ok).collect() })
    }
}

/// Whole units that passed every check but those of the signature and the budgets.
struct Candidates {
    indexes: Vec<usize>,
    transactions: Arc<Records<Transaction>>,
}

pub async fn admit_transactions(
    context: &Arc<Context>,
    caller: &Caller,
    ledger: &Arc<Ledger>,
    transactions: impl AsRef<[Transaction]> + Send + 'static,
    allow_incomplete_history: bool,
) -> ApiResult<Lookup> {
    let has_reference = transactions
        .as_ref()
        .iter()
        .any(|Transaction { body, .. }| body.is_unique() || body.reference != Reference::ZERO);
    context.require_version_1_results(ledger, has_reference).await?;
    let lifetimes = Lifetimes::read_limits(context, ledger, ledger.get_height());
    let required_height = lifetimes.compute_required_height(transactions.as_ref());
    context.require_height(ledger, required_height).await.map_err(|_| build_height_error(ledger.get_height()))?;
    let transaction_count = transactions.as_ref().len();
    let mut grant = request_grant(context, &caller.member, transactions.as_ref())?;
    wait_for_release(&grant, 0).await;
    let (workers, heavy_count) = match grant.is_light {
        true => (&context.submission_workers, 0),
        false => (&context.heavy_submission_workers, transaction_count),
    };
    let queued_at = Instant::now();
    let mut reservations = Some([
        context.heavy_admitting_transactions.reserve_within(heavy_count, QUEUE_TIMEOUT).await?,
        context
            .admitting_transactions
            .reserve_within(transaction_count, QUEUE_TIMEOUT.saturating_sub(queued_at.elapsed()))
            .await?,
    ]);
    let work = {
        let (context, ledger) = (Arc::clone(context), Arc::clone(ledger));
        let max_unit_count = if grant.is_paced() { PACED_SLICE_UNIT_COUNT } else { usize::MAX };
        // The request body is kept until admission ends, so that it counts against `max_request_bytes`.
        move || {
            let (lookup, units) =
                screen_transactions(&context, &ledger, transactions.as_ref(), allow_incomplete_history)?;
            let slices = units.chunks(max_unit_count).map(|units| select_candidates(transactions.as_ref(), units));
            Ok((lookup, Vec::from_iter(slices), transactions))
        }
    };
    let (mut lookup, slices, _body) = workers.run_blocking(work).await?;
    // A paced request mostly waits, and must not exclude other flows meanwhile.
    reservations.take_if(|_| grant.is_paced());
    let candidate_count: usize = slices.iter().map(|candidates| candidates.indexes.len()).sum();
    let (mut released_count, mut admitted_count, mut last_index) = (0, 0, None);
    for candidates in slices {
        context.fair_share.lock().record_checks(&mut grant, candidate_count - released_count, Instant::now());
        wait_for_release(&grant, released_count).await;
        released_count += candidates.indexes.len();
        if !caller.signature_check.confirm_signatures(&*context.node, &candidates.transactions).await {
            // The search is slow and has its own limit.
            drop(reservations.take());
            context.fair_share.lock().record_checks(&mut grant, 0, Instant::now());
            let (indexes, refusal) =
                match caller.signature_check.find_invalid_signatures(&*context.node, &candidates.transactions).await {
                    Ok(indexes) => (indexes, Refusal::InvalidSignature),
                    // An error says that nothing was admitted.
                    Err(error) if admitted_count == 0 => return Err(error),
                    Err(_) => ((0..candidates.indexes.len()).collect(), Refusal::BacklogFull),
                };
            indexes.into_iter().for_each(|index| lookup.verdicts[candidates.indexes[index]] = Err(refusal));
        }
        let admitted_indexes = send_candidates(context, &caller.member, &mut lookup, candidates);
        admitted_count += admitted_indexes.len();
        last_index = admitted_indexes.last().copied().or(last_index);
    }
    context.fair_share.lock().record_checks(&mut grant, 0, Instant::now());
    if let Some(index) = last_index {
        context.fair_share.lock().record_admission(grant, lookup.ids[index], admitted_count, Instant::now());
    }
    if admitted_count == 0 && lookup.verdicts.contains(&Err(Refusal::BacklogFull)) {
        // The intake also refuses transactions if the signer was lost during this request.
        context.check_sealing()?;
    }
    context.metrics.count_refusals(&lookup.verdicts);
    Ok(lookup)
}

fn build_height_error(height: Height) -> ApiError {
    let message = format!("the node's height is {height}, below a body's expiry_height - lifetime");
    ApiError::new(ErrorCode::HeightNotReached, message)
}

/// Precedes every lookup, so that a refusal is quick and costs the node almost nothing.
fn request_grant(context: &Context, member: &Member, transactions: &[Transaction]) -> ApiResult<Grant> {
    let (class, count) = (RequestClass::classify_request(transactions), transactions.len());
    let grant = context.fair_share.lock().request_grant(&member.name, class, count, Instant::now());
    context.metrics.count_grant(grant.as_ref(), count);
    grant.ok_or_else(|| {
        let message = "this member exceeds its share of the network's capacity; send the same bytes again later";
        ApiError::new(ErrorCode::RateLimited, message).with_retry_after(RETRY_DELAY)
    })
}

async fn wait_for_release(grant: &Grant, index: usize) {
    if let Some(time) = grant.get_release_time(index).filter(|time| *time > Instant::now()) {
        tokio::time::sleep_until(time.into()).await;
    }
}

fn select_candidates(transactions: &[Transaction], units: &[Range<usize>]) -> Candidates {
    let indexes = Vec::from_iter(units.iter().cloned().flatten());
    let selected = if indexes.len() == transactions.len() {
        transactions.into()
    } else {
        indexes.iter().map(|index| transactions[*index]).collect()
    };
    Candidates { indexes, transactions: Arc::new(selected) }
}

/// Checks the key that `transaction` would store, if any.
pub fn check_new_key(transaction: &Transaction) -> Result<(), UnusableKey> {
    let new_key = transaction.body.parse_action().ok().and_then(|action| action.get_new_key());
    new_key.map_or(Ok(()), |key| key.check_usable())
}

/// The heights at which the chain would execute a body.
pub struct Lifetimes {
    height: Height,
    rule_version: u16,
    /// `None` under rule version 1.
    max_lifetime: Option<u16>,
    payments_after: Height,
    /// The blocks that the backlog fills.
    backlog_heights: u64,
}

impl Lifetimes {
    fn read_limits(context: &Context, ledger: &Ledger, height: Height) -> Self {
        let membership = Arc::clone(&ledger.get_head().tip.registry.membership);
        let backlog_count = context.node.get_replica_status().map_or(0, |status| status.backlog_count);
        Self {
            height,
            rule_version: membership.get_rule_version(),
            max_lifetime: membership.get_max_lifetime(),
            payments_after: ledger.get_state().get_summary().auxiliary.map_or(0, |state| state.payments_after),
            backlog_heights: backlog_count / membership.get_block_limit(),
        }
    }

    /// The height that the payment lookup must have reached. A block up to a body's `unused_through` may have
    /// settled its reference in a body of version 1, or before a window that a missed change has shortened.
    fn compute_required_height(&self, transactions: &[Transaction]) -> Height {
        let max_expiry = self.height + Height::from(self.max_lifetime.unwrap_or(0));
        let bodies = transactions.iter().map(|transaction| &transaction.body).filter(|body| body.is_unique());
        let executable = bodies.map(TransactionBody::list_heights).filter(|heights| *heights.end() <= max_expiry);
        executable.map(|heights| heights.start().saturating_sub(1)).max().unwrap_or(0)
    }

    /// Whether the payment window has every height at which `body` could have been executed (V12).
    fn covers_body(&self, body: &TransactionBody) -> bool {
        !body.is_unique() || *body.list_heights().start() > self.payments_after
    }

    /// Refuses an unexpired body that a block would skip (E7, V12, V28, V29), or that would expire behind the backlog.
    pub fn check_body(&self, body: &TransactionBody) -> Result<(), Refusal> {
        // It would consume no payment id, so it could settle beside a unique body of the same order.
        if self.rule_version > 1 && !body.is_unique() && body.reference != Reference::ZERO {
            return Err(Refusal::RuleVersion);
        }
        if self.rule_version < 3 && body.is_masked_freeze() {
            return Err(Refusal::RuleVersion);
        }
        let expiry = *body.list_heights().end();
        let limit = if body.is_unique() { self.max_lifetime.ok_or(Refusal::RuleVersion)?.into() } else { MAX_LIFETIME };
        if expiry > self.height + limit || !self.covers_body(body) {
            return Err(Refusal::ExpiryTooFar);
        }
        if expiry <= self.height + self.backlog_heights { Err(Refusal::BacklogFull) } else { Ok(()) }
    }
}

/// The indexes of each bulk, group and single transaction.
pub fn list_units(transactions: &[Transaction]) -> impl Iterator<Item = Range<usize>> {
    split_units(transactions).scan(0, |end, unit| Some(std::mem::replace(end, *end + unit.len())..*end))
}

/// A unit travels whole, so each of its transactions without a result shares a refusal.
pub fn refuse_unit(verdicts: &mut [Verdict], refusal: Refusal) {
    verdicts
        .iter_mut()
        .filter(|verdict| **verdict == Ok(Outcome::Unexpired))
        .for_each(|verdict| *verdict = Err(refusal));
}

/// Also returns the units that are candidates.
fn screen_transactions(
    context: &Context,
    ledger: &Ledger,
    transactions: &[Transaction],
    allow_incomplete_history: bool,
) -> ApiResult<(Lookup, Vec<Range<usize>>)> {
    let ids = qledger_types::compute_transaction_ids(&context.chain_id, transactions);
    let senders: Vec<_> = transactions.iter().map(|transaction| transaction.body.from.get()).collect();
    // `payments_after` only grows, so a value from before the lookup refuses no body that is valid at its height.
    let mut lifetimes = Lifetimes::read_limits(context, ledger, ledger.get_height());
    let (state_height, accounts) = ledger.read_accounts(&senders)?;
    let keys: Vec<_> = accounts.iter().map(|account| account.map(|account| account.key)).collect();
    // A block may execute a transaction and then rotate its key. A resend must get its receipt, not `wrong_key`, so
    // the outcomes are read after the keys, and at no lower height if that state refuses a body.
    let is_refused = |(Transaction { body, .. }, key): (&Transaction, &Option<_>)| {
        key.is_some_and(|key| key != body.key)
            || (body.expiry_height.get() > lifetimes.height && !lifetimes.covers_body(body))
    };
    if transactions.iter().zip(&keys).any(is_refused) {
        ledger.wait_until_published(state_height)?;
    }
    let mut lookup = Lookup::read_ledger(ledger, ids)?;
    let later = Lifetimes::read_limits(context, ledger, lookup.height);
    if (later.rule_version, later.max_lifetime) != (lifetimes.rule_version, lifetimes.max_lifetime) {
        // The block that changed the rules may be on either side of `lookup.height`.
        return screen_transactions(context, ledger, transactions, allow_incomplete_history);
    }
    lifetimes.height = lookup.height;
    // Decompressing keys is too slow to do under the lock.
    let has_unusable_key: Vec<_> = transactions.iter().map(|transaction| check_new_key(transaction).is_err()).collect();

    for unit in list_units(transactions) {
        let ids = &lookup.ids[unit.clone()];
        let has_repeat = ids.len() > 1 && ids.iter().collect::<HashSet<_>>().len() < ids.len();
        if has_repeat || check_unit(&transactions[unit.clone()]).is_err() {
            lookup.verdicts[unit].fill(Err(Refusal::Malformed));
        }
    }

    // A block since the wait in `admit_transactions` may have brought another body's expiry within the limit.
    if lifetimes.compute_required_height(transactions) > lookup.height {
        return Err(build_height_error(lookup.height));
    }
    apply_first_results(ledger, transactions, &mut lookup, &lifetimes, allow_incomplete_history)?;

    let check_transaction = |index: usize| {
        let body = &transactions[index].body;
        lifetimes.check_body(body)?;
        match keys[index] {
            _ if has_unusable_key[index] => Err(Refusal::Malformed),
            None => Err(Refusal::UnknownSender),
            Some(key) if key != body.key => Err(Refusal::WrongKey),
            Some(_) => Ok(()),
        }
    };
    let (mut units, mut candidate_count) = (Vec::new(), 0);
    let mut log = context.intake_log.lock();
    log.advance_height(lookup.height);
    let capacity = log.refresh_capacity(context.node.get_replica_status());
    for unit in list_units(transactions) {
        // `Unknown` means executed or past its expiry, so it is neither admitted nor checked against the key.
        let (mut is_new, mut outcome) = (false, Ok(()));
        for index in unit.clone() {
            if lookup.verdicts[index] == Ok(Outcome::Expired) {
                log.record_expired(&lookup.ids[index]);
            } else if lookup.verdicts[index] == Ok(Outcome::Unexpired) && !log.contains_id(&lookup.ids[index]) {
                is_new = true;
                outcome = outcome.and_then(|()| check_transaction(index));
            }
        }
        match outcome {
            Err(refusal) => refuse_unit(&mut lookup.verdicts[unit], refusal),
            Ok(()) if !is_new => {}
            Ok(()) if (candidate_count + unit.len()) as u64 > capacity => {
                refuse_unit(&mut lookup.verdicts[unit], Refusal::BacklogFull)
            }
            Ok(()) => {
                candidate_count += unit.len();
                units.push(unit);
            }
        }
    }
    Ok((lookup, units))
}

/// Ids and capacity are checked again under the lock, because other requests ran during signature verification.
/// Returns the indexes of the newly admitted transactions.
fn send_candidates(context: &Context, member: &Member, lookup: &mut Lookup, candidates: Candidates) -> Vec<usize> {
    let mut budgets = context.opening_budgets.lock();
    let mut log = context.intake_log.lock();
    let capacity = log.refresh_capacity(context.node.get_replica_status());
    let (mut admitted, mut charged) =
        (Vec::with_capacity(candidates.indexes.len()), Vec::with_capacity(candidates.indexes.len()));
    for unit in list_units(&candidates.transactions) {
        let (indexes, charged_count) =
            (candidates.indexes[unit.start]..=candidates.indexes[unit.end - 1], charged.len());
        let outcome =
            indexes.clone().zip(&candidates.transactions[unit.clone()]).try_for_each(|(index, transaction)| {
                if lookup.verdicts[index] != Ok(Outcome::Unexpired) || log.contains_id(&lookup.ids[index]) {
                    return Ok(());
                }
                if (admitted.len() + unit.len()) as u64 > capacity {
                    return Err(Refusal::BacklogFull);
                }
                budgets.charge_transaction(&member.name, &lookup.ids[index], &transaction.body)?;
                log.insert_id(&lookup.ids[index]);
                charged.push(index);
                Ok(())
            });
        if let Err(refusal) = outcome {
            for index in charged.drain(charged_count..) {
                log.remove_id(&lookup.ids[index]);
                budgets.refund_deposit(&lookup.ids[index]);
            }
            refuse_unit(&mut lookup.verdicts[indexes], refusal);
        } else if charged.len() > charged_count {
            admitted.extend(unit);
        }
    }
    let transactions = if admitted.len() == candidates.indexes.len() {
        Arc::unwrap_or_clone(candidates.transactions)
    } else {
        admitted.iter().map(|index| candidates.transactions[*index]).collect()
    };
    if admitted.is_empty() || context.node.send_intake(transactions) {
        context.metrics.count_admissions(admitted.len());
        return charged;
    }
    for id in charged.iter().map(|index| &lookup.ids[*index]) {
        log.remove_id(id);
        budgets.refund_deposit(id);
    }
    for index in candidates.indexes {
        if lookup.verdicts[index] == Ok(Outcome::Unexpired) && !log.contains_id(&lookup.ids[index]) {
            lookup.verdicts[index] = Err(Refusal::BacklogFull);
        }
    }
    Vec::new()
}
