//! Decides, for a slice of transactions, which already have a result, which are refused and which enter the lane.

use std::sync::Arc;
use std::time::Instant;

use qledger_schema::Refusal;
use qledger_storage::{Ledger, Outcome};
use qledger_types::{Account, Height, MAX_LIFETIME, Records, Transaction, TransactionId, UnusableKey};

use crate::context::Context;
use crate::error::ApiResult;
use crate::member::{Caller, Member};

/// `Ok(Outcome::Unexpired)` is `pending`.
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

/// The transactions that passed every check but those of the signature and the budgets.
struct Candidates {
    indexes: Vec<usize>,
    transactions: Arc<Records<Transaction>>,
    /// The sender of each transaction of the request, at `sender_height`.
    senders: Vec<Option<Account>>,
    sender_height: Height,
}

pub async fn admit_transactions(
    context: &Arc<Context>,
    caller: &Caller,
    ledger: &Arc<Ledger>,
    transactions: impl AsRef<[Transaction]> + Send + 'static,
) -> ApiResult<Lookup> {
    let (transaction_count, signature_check) = (transactions.as_ref().len(), &caller.signature_check);
    let work = {
        let (context, ledger) = (Arc::clone(context), Arc::clone(ledger));
        // The request body is kept until admission ends, so that it counts against `max_request_bytes`.
        move || Ok((screen_transactions(&context, &ledger, transactions.as_ref())?, transactions))
    };
    let shared_checks = async {
        let ((lookup, candidates), body) = context.submission_workers.run_blocking(work).await?;
        let is_confirmed = signature_check.confirm_signatures(&*context.node, &candidates.transactions).await;
        Ok((lookup, candidates, is_confirmed, body))
    };
    let (mut lookup, candidates, is_confirmed, _body) =
        context.admission_window.run_admission(transaction_count, shared_checks).await?;
    if !is_confirmed {
        for index in signature_check.find_invalid_signatures(&*context.node, &candidates.transactions).await? {
            lookup.verdicts[candidates.indexes[index]] = Err(Refusal::InvalidSignature);
        }
    }
    let account_count = ledger.get_state().get_summary().account_count;
    send_candidates(context, &caller.member, account_count, &mut lookup, candidates);
    context.metrics.count_refusals(&lookup.verdicts);
    Ok(lookup)
}

/// Checks the key that `transaction` would store, if any.
pub fn check_new_key(transaction: &Transaction) -> Result<(), UnusableKey> {
    let new_key = transaction.body.parse_action().ok().and_then(|action| action.get_new_key());
    new_key.map_or(Ok(()), |key| key.check_usable())
}

fn screen_transactions(
    context: &Context,
    ledger: &Ledger,
    transactions: &[Transaction],
) -> ApiResult<(Lookup, Candidates)> {
    let ids = transactions.iter().map(|transaction| transaction.body.compute_id(&context.chain_id)).collect();
    let senders: Vec<_> = transactions.iter().map(|transaction| transaction.body.from.get()).collect();
    let (key_height, accounts) = ledger.read_accounts(&senders)?;
    let keys: Vec<_> = accounts.iter().map(|account| account.map(|account| account.key)).collect();
    // A block may execute a transaction and then rotate its key. A resend must get its receipt, not `wrong_key`, so
    // the outcomes are read after the keys, and at no lower height if a key differs.
    if transactions.iter().zip(&keys).any(|(transaction, key)| key.is_some_and(|key| key != transaction.body.key)) {
        ledger.wait_until_published(key_height)?;
    }
    let mut lookup = Lookup::read_ledger(ledger, ids)?;
    // Decompressing keys is too slow to do under the lock.
    let has_unusable_key: Vec<_> = transactions.iter().map(|transaction| check_new_key(transaction).is_err()).collect();

    let mut indexes = Vec::with_capacity(transactions.len());
    let mut log = context.intake_log.lock();
    log.advance_height(lookup.height);
    let capacity = log.refresh_capacity(context.node.get_replica_status());
    for (index, (Transaction { body, .. }, verdict)) in transactions.iter().zip(&mut lookup.verdicts).enumerate() {
        *verdict = Err(if body.parse_action().is_err() {
            Refusal::Malformed
        } else if body.expiry_height.get() > lookup.height + MAX_LIFETIME {
            Refusal::ExpiryTooFar
        } else if *verdict == Ok(Outcome::Expired) {
            log.record_expired(&lookup.ids[index]);
            continue;
        } else if *verdict != Ok(Outcome::Unexpired) || log.contains_id(&lookup.ids[index]) {
            // `Unknown` means executed or past its expiry, so it is neither admitted nor checked against the key.
            continue;
        } else if has_unusable_key[index] {
            Refusal::Malformed
        } else if keys[index].is_none() {
            Refusal::UnknownSender
        } else if keys[index] != Some(body.key) {
            Refusal::WrongKey
        } else if indexes.len() as u64 >= capacity {
            Refusal::BacklogFull
        } else {
            indexes.push(index);
            continue;
        });
    }
    drop(log);

    let selected = if indexes.len() == transactions.len() {
        transactions.into()
    } else {
        indexes.iter().map(|index| transactions[*index]).collect()
    };
    Ok((lookup, Candidates { indexes, transactions: Arc::new(selected), senders: accounts, sender_height: key_height }))
}

/// Ids and capacity are checked again under the lock, because other requests ran during signature verification.
fn send_candidates(
    context: &Context,
    member: &Member,
    account_count: u64,
    lookup: &mut Lookup,
    candidates: Candidates,
) {
    let mut budgets = context.outcome_budgets.lock();
    let submission = budgets.begin_submission(&member.name, candidates.sender_height, account_count);
    let mut log = context.intake_log.lock();
    let capacity = log.refresh_capacity(context.node.get_replica_status());
    let mut admitted = Vec::with_capacity(candidates.indexes.len());
    for (candidate_index, index) in candidates.indexes.iter().copied().enumerate() {
        if lookup.verdicts[index].is_err() || log.contains_id(&lookup.ids[index]) {
            continue;
        }
        if admitted.len() as u64 >= capacity {
            lookup.verdicts[index] = Err(Refusal::BacklogFull);
            continue;
        }
        let body = &candidates.transactions[candidate_index].body;
        let sender = candidates.senders[index].as_ref().expect("a candidate's sender exists");
        if let Err(refusal) = budgets.charge_transaction(&submission, &lookup.ids[index], body, sender) {
            lookup.verdicts[index] = Err(refusal);
            continue;
        }
        log.insert_id(&lookup.ids[index]);
        admitted.push(candidate_index);
    }
    let transactions = if admitted.len() == candidates.indexes.len() {
        Arc::unwrap_or_clone(candidates.transactions)
    } else {
        admitted.iter().map(|index| candidates.transactions[*index]).collect()
    };
    if admitted.is_empty() || context.node.send_intake(transactions) {
        context.metrics.count_admissions(admitted.len());
        return;
    }
    for id in admitted.iter().map(|index| &lookup.ids[candidates.indexes[*index]]) {
        log.remove_id(id);
        budgets.refund_deposit(id, Instant::now());
    }
    for index in candidates.indexes {
        if lookup.verdicts[index].is_ok() && !log.contains_id(&lookup.ids[index]) {
            lookup.verdicts[index] = Err(Refusal::BacklogFull);
        }
    }
}
