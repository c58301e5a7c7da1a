//! Decides, for a slice of transactions, which already have an outcome, which are refused and which enter the lane.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use foldhash::HashSet;
use qledger_schema::{ErrorCode, Refusal};
use qledger_storage::Ledger;
use qledger_types::{
    Action, MAX_CLOCK_SKEW_MS, OrderId, Records, Transaction, TransactionKind, UnusableKey, check_unit,
    compute_transaction_ids, split_units,
};
use tokio::time::Instant;

use crate::context::Context;
use crate::drain::Drain;
use crate::error::{ApiError, ApiResult};
use crate::fair_share::{Grant, RETRY_DELAY, RequestClass};
use crate::lookup::{Lookup, SubmittedBody, check_recent_blocks};
use crate::member::{Caller, Member};

/// A paced request enters the lane this many signatures at a time, because later batches wait for their verification.
const PACED_SLICE_UNIT_COUNT: usize = 128;

/// How long a request waits for `max_admitting_transactions` before it is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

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
) -> ApiResult<Lookup> {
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
    let max_unit_count = if grant.is_paced() { PACED_SLICE_UNIT_COUNT } else { usize::MAX };
    let build_slices = move |transactions: &[Transaction], units: &[Range<usize>]| {
        Vec::from_iter(units.chunks(max_unit_count).map(|units| select_candidates(transactions, units)))
    };
    let work = {
        let (context, ledger) = (Arc::clone(context), Arc::clone(ledger));
        let owner = caller.get_owner(&ledger);
        // The request body is kept until admission ends, so that it counts against `max_request_bytes`.
        move || {
            let foreign_units =
                owner.map(|owner| owner.select_foreign_units(&ledger, transactions.as_ref())).transpose()?;
            // PR3: in the screening these errors depend on an order's outcome, which the caller may not learn.
            if foreign_units.as_ref().is_some_and(|units| !units.is_empty()) {
                context.node.is_fetching_history().then(|| check_recent_blocks(&ledger)).transpose()?;
                ledger.get_local_ledger().check_recent_index()?;
            }
            let (lookup, units) = screen_transactions(&context, &ledger, transactions.as_ref())?;
            Ok((lookup, build_slices(transactions.as_ref(), &units), units, foreign_units, transactions))
        }
    };
    let (mut lookup, mut slices, mut units, foreign_units, body) = workers.run_blocking(work).await?;
    let forbidden = foreign_units.unwrap_or_default().list_forbidden(&*context.node, caller, &lookup).await?;
    if !forbidden.is_empty() {
        lookup.forbid_orders(&forbidden);
        // Only an open order is a candidate, so any further work on it would show that it is open.
        units.retain(|unit| !lookup.verdicts[unit.clone()].contains(&Err(Refusal::Forbidden)));
        slices = build_slices(body.as_ref(), &units);
    }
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
        context.fair_share.lock().record_admission(grant, lookup.bodies[index].id, admitted_count, Instant::now());
    }
    if admitted_count == 0 && lookup.verdicts.contains(&Err(Refusal::BacklogFull)) {
        // The intake also refuses transactions if the signer was lost during this request.
        context.check_sealing()?;
    }
    context.metrics.count_refusals(&lookup.verdicts);
    Ok(lookup)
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

/// D8: the original is probably queued, not lost, and every validator would verify both.
pub fn check_copy(context: &Context, transaction_count: usize) -> ApiResult<()> {
    if !context.fair_share.lock().is_overloaded(Instant::now()) && !context.node.has_verification_backlog() {
        return Ok(());
    }
    context.metrics.count_refused_copies(transaction_count);
    let message = "the node is overloaded and takes no hedged copy; wait for the original request's answer";
    Err(ApiError::new(ErrorCode::RateLimited, message).with_retry_after(RETRY_DELAY))
}

async fn wait_for_release(grant: &Grant, index: usize) {
    if let Some(time) = grant.get_release_time(index).filter(|time| *time > Instant::now()) {
        tokio::time::sleep_until(time).await;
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

/// The indexes of each bulk, group and single transaction.
fn list_units(transactions: &[Transaction]) -> impl Iterator<Item = Range<usize>> {
    split_units(transactions).scan(0, |end, unit| Some(std::mem::replace(end, *end + unit.len())..*end))
}

fn has_repeat(items: impl ExactSizeIterator<Item: Hash + Eq>) -> bool {
    let item_count = items.len();
    item_count > 1 && items.collect::<HashSet<_>>().len() < item_count
}

/// The indexes of the group whose first leg is at `index`, if there is one. Its unit must be well-formed.
fn locate_group(transactions: &[Transaction], index: usize) -> Option<Range<usize>> {
    let body = Some(&transactions[index].body).filter(|body| body.kind == TransactionKind::Leg as u8)?;
    let Ok(Action::Leg { leg_index: 0, leg_count, .. }) = body.parse_action() else { return None };
    Some(index..index + usize::from(leg_count))
}

/// Refuses the units that no block would execute, whatever its state.
fn build_lookup(context: &Context, ledger: &Ledger, transactions: &[Transaction]) -> Lookup {
    let build_order = |Transaction { body, .. }: &Transaction| OrderId {
        from: body.from.get(),
        reference: body.reference,
        created_ms: body.get_created_ms().unwrap_or(0),
    };
    let mut lookup =
        Lookup::new(ledger, transactions.iter().map(build_order).collect(), context.node.is_fetching_history());
    let ids = compute_transaction_ids(&context.chain_id, transactions).into_iter().zip(transactions);
    lookup.bodies = ids.map(|(id, transaction)| SubmittedBody { id, key: transaction.body.key }).collect();
    for unit in list_units(transactions) {
        let (rows, group_count) = (&transactions[unit.clone()], lookup.groups.len());
        let mut is_malformed =
            check_unit(rows).is_err() || has_repeat(lookup.bodies[unit.clone()].iter().map(|body| body.id));
        if !is_malformed {
            lookup.groups.extend(unit.clone().filter_map(|index| locate_group(transactions, index)));
            let repeats_reference = |legs: &Range<usize>| has_repeat(lookup.orders[legs.clone()].iter());
            is_malformed = lookup.groups[group_count..].iter().any(repeats_reference);
        }
        if is_malformed {
            lookup.verdicts[unit].fill(Err(Refusal::Malformed));
        } else if rows.iter().any(|row| row.body.get_created_ms().is_none()) {
            lookup.verdicts[unit].fill(Err(Refusal::OldVersion));
        }
    }
    lookup
}

/// Also returns the units that are candidates.
fn screen_transactions(
    context: &Context,
    ledger: &Ledger,
    transactions: &[Transaction],
) -> ApiResult<(Lookup, Vec<Range<usize>>)> {
    let mut lookup = build_lookup(context, ledger, transactions);
    lookup.read_window(ledger)?;
    // After admission, a failed search can only be reported as `unknown`.
    if lookup.needs_history() {
        ledger.get_local_ledger().check_recent_index()?;
    }
    // The node's clock, not the block's time: after a quorum's clocks jumped ahead, such bodies would raise the floor (V41).
    let clock_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let latest_ms = clock_ms + MAX_CLOCK_SKEW_MS;
    // A cancel pays nothing, and decides an order that is refused here.
    let is_payment = |index: &usize| transactions[*index].body.kind != TransactionKind::Cancel as u8;
    let repeated_indexes = lookup.find_repeated_orders(ledger, (0..transactions.len()).filter(is_payment), clock_ms)?;
    if !repeated_indexes.is_empty() {
        // A settlement can be in a block after the first read, and the refusal must hold at the answer's height.
        lookup.read_window(ledger)?;
    }
    for unit in list_units(transactions) {
        // A unit travels whole, so its executable orders share a refusal. A skipped group does not stop the rest of its bulk.
        let refusal = unit.clone().find_map(|index| match lookup.verdicts[index] {
            Err(refusal) => Some(refusal).filter(|refusal| *refusal != Refusal::UsedReference),
            Ok(_) if !lookup.is_executable(index) => None,
            Ok(_) if repeated_indexes.binary_search(&index).is_ok() => Some(Refusal::UsedReference),
            Ok(_) if lookup.orders[index].created_ms > latest_ms => Some(Refusal::TooEarly),
            Ok(_) => check_new_key(&transactions[index]).err().map(|_| Refusal::Malformed),
        });
        refusal.inspect(|refusal| lookup.refuse_orders(unit, *refusal));
    }
    let (mut units, mut candidate_count) = (Vec::new(), 0);
    let now = Instant::now();
    let drain = Drain::from_node(&*context.node, ledger, now);
    let mut log = context.intake_log.lock();
    log.advance_height(lookup.height, drain.queue_start, now);
    let capacity = log.refresh_capacity(context.node.get_replica_status());
    for unit in list_units(transactions) {
        if !unit.clone().any(|index| lookup.is_executable(index) && !log.contains_id(&lookup.bodies[index].id)) {
            continue;
        }
        if (candidate_count + unit.len()) as u64 > capacity {
            lookup.refuse_orders(unit, Refusal::BacklogFull);
        } else {
            candidate_count += unit.len();
            units.push(unit);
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
            (candidates.indexes[unit.start]..candidates.indexes[unit.end - 1] + 1, charged.len());
        let outcome =
            indexes.clone().zip(&candidates.transactions[unit.clone()]).try_for_each(|(index, transaction)| {
                if !lookup.is_executable(index) || log.contains_id(&lookup.bodies[index].id) {
                    return Ok(());
                }
                if (admitted.len() + unit.len()) as u64 > capacity {
                    return Err(Refusal::BacklogFull);
                }
                budgets.charge_transaction(&member.name, &lookup.bodies[index].id, &transaction.body)?;
                log.insert_id(&lookup.bodies[index].id);
                charged.push(index);
                Ok(())
            });
        if let Err(refusal) = outcome {
            for index in charged.drain(charged_count..) {
                log.remove_id(&lookup.bodies[index].id);
                budgets.refund_deposit(&lookup.bodies[index].id);
            }
            lookup.refuse_orders(indexes, refusal);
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
    for id in charged.iter().map(|index| &lookup.bodies[*index].id) {
        log.remove_id(id);
        budgets.refund_deposit(id);
    }
    for index in candidates.indexes {
        if lookup.is_executable(index) && !log.contains_id(&lookup.bodies[index].id) {
            lookup.verdicts[index] = Err(Refusal::BacklogFull);
        }
    }
    Vec::new()
}
