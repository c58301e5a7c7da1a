//! What this node's and other validators' checks have found in a dispute.

use qledger_quorum::is_at_least_one_third;
use qledger_replica::ReplicaStatus;
use qledger_schema::{Amount, DisputedTransaction, ResultReport};
use qledger_types::{Action, FirstDifference, Hash, TransactionBody, TransactionId, ValidatorId};

use crate::assessment::format_share;
use crate::context::Context;

/// The latest search for an id in a list of batches, and its result.
pub type TransactionCache = tokio::sync::Mutex<Option<((TransactionId, Vec<Hash>), Option<DisputedTransaction>)>>;

/// The part of a halt report that a monitoring token must not get.
#[derive(Default)]
pub struct LedgerDetails {
    /// With the stake that reports it.
    pub difference: Option<(FirstDifference, u64)>,
    pub transaction: Option<DisputedTransaction>,
    violation: Option<String>,
}

impl LedgerDetails {
    pub async fn load(context: &Context, status: &ReplicaStatus) -> Self {
        let difference = select_difference(status);
        let transaction = match difference.and_then(|(difference, _)| difference.transaction_id) {
            Some(id) => find_transaction(context, status, id).await,
            None => None,
        };
        Self { difference, transaction, violation: status.violation.clone() }
    }
}

fn get_own_difference(status: &ReplicaStatus) -> Option<FirstDifference> {
    status.diagnoses.get(&status.validator?)?.first_difference
}

fn select_difference(status: &ReplicaStatus) -> Option<(FirstDifference, u64)> {
    let reports = status.diagnoses.iter().filter_map(|(id, diagnosis)| Some((*id, diagnosis.first_difference?)));
    let attach_stake = |difference: FirstDifference| {
        let location = (difference.transaction_id, difference.account);
        let reporters = reports.clone().filter(|(_, other)| (other.transaction_id, other.account) == location);
        (difference, status.membership.sum_validator_stakes(reporters.map(|(id, _)| id)))
    };
    let reported = reports.clone().map(|(_, difference)| attach_stake(difference));
    get_own_difference(status).map(attach_stake).or_else(|| reported.max_by_key(|(_, stake)| *stake))
}

/// Reads the batches, because a disputed executor's receipt may misstate the transaction.
async fn find_transaction(context: &Context, status: &ReplicaStatus, id: TransactionId) -> Option<DisputedTransaction> {
    let search = (id, status.disputed_block.as_ref()?.batches.clone());
    let mut cache = context.disputed_transaction.lock().await;
    if cache.as_ref().is_none_or(|(cached_search, _)| *cached_search != search) {
        let (ledger, chain_id, hashes) = (context.node.get_ledger()?, context.chain_id, search.1.clone());
        let scan_batches = move || {
            for hash in &hashes {
                let batch = ledger.load_batch(hash)?;
                let mut transactions = batch.iter().flat_map(|batch| batch.get_transactions().iter());
                if let Some(transaction) = transactions.find(|transaction| transaction.body.compute_id(&chain_id) == id)
                {
                    return Ok(summarize_body(&transaction.body));
                }
            }
            Ok(None)
        };
        *cache = Some((search, context.history_workers.run_blocking(scan_batches).await.ok()?));
    }
    cache.as_ref()?.1.clone()
}

fn summarize_body(body: &TransactionBody) -> Option<DisputedTransaction> {
    let action = body.parse_action().ok()?;
    let (to, amount) = match action {
        Action::Transfer { to, amount, .. }
        | Action::AnnotatedTransfer { to, amount, .. }
        | Action::SetCredit { to, limit: amount, .. }
        | Action::Fund { to, amount }
        | Action::Defund { to, amount }
        | Action::Hold { to, amount, .. }
        | Action::Leg { to, amount, .. } => (Some(to), Some(amount)),
        Action::OpenAccount { amount, .. } | Action::Post { amount, .. } => (None, Some(amount)),
        Action::Freeze { to, .. } | Action::ReplaceKey { to, .. } => (Some(to), None),
        _ => (None, None),
    };
    Some(DisputedTransaction { kind: action.get_kind(), from: body.from.get(), to, amount: amount.map(Amount) })
}

fn list_failed_checks(status: &ReplicaStatus) -> impl Iterator<Item = ValidatorId> {
    status.diagnoses.iter().filter(|(_, diagnosis)| diagnosis.has_failed_check).map(|(id, _)| *id)
}

/// Whether the result of `report` failed the check of this node, or of enough stake to include an honest validator.
pub fn has_failed_check(status: &ReplicaStatus, report: &ResultReport) -> bool {
    let ids: Vec<_> = list_failed_checks(status).filter(|id| report.validators.contains(id)).collect();
    status.validator.is_some_and(|id| ids.contains(&id))
        || is_at_least_one_third(status.membership.sum_validator_stakes(ids), status.membership.sum_stake())
}

fn describe_failed_check(status: &ReplicaStatus, details: &LedgerDetails) -> Option<String> {
    let membership = &status.membership;
    if status.violation.is_some() {
        let name = membership.implementations.get(usize::from(status.implementation?))?;
        let violation = details.violation.as_deref().unwrap_or("its result failed the node's check");
        return Some(format!("This node's executor {name} is wrong: {violation}."));
    }
    let stake = membership.sum_validator_stakes(list_failed_checks(status));
    let share = format_share(stake, membership.sum_stake());
    (stake > 0)
        .then(|| format!("Validators with {share} of the stake report that their own result failed the node's check."))
}

fn describe_difference(status: &ReplicaStatus, (difference, stake): (FirstDifference, u64)) -> Option<String> {
    let get_name = |id| status.membership.implementations.get(usize::from(id));
    // `stake` counts every report of this transaction and account, whichever cross-check found it.
    let source = match get_own_difference(status) {
        Some(_) => "This node".into(),
        None => format!(
            "Validators with {} of the stake report one difference. One of them",
            format_share(stake, status.membership.sum_stake())
        ),
    };
    Some(format!(
        "{source} compared {} with {}. First differing transaction: {}. First differing account: {}.",
        get_name(difference.primary)?,
        get_name(difference.cross_check)?,
        difference.transaction_id.map_or("none".into(), |id| id.to_string()),
        difference.account.map_or("none".into(), |id| id.to_string())
    ))
}

fn describe_transaction(DisputedTransaction { kind, from, to, amount }: &DisputedTransaction) -> String {
    let amount = amount.map(|amount| format!(" of {}", amount.0)).unwrap_or_default();
    let recipient = to.map(|to| format!(" to account {to}")).unwrap_or_default();
    format!("The results first differ at the {kind}{amount} from account {from}{recipient}.")
}

pub fn list_findings(status: &ReplicaStatus, details: &LedgerDetails) -> Vec<String> {
    let transaction = details.transaction.as_ref().map(describe_transaction);
    let difference = details.difference.and_then(|difference| describe_difference(status, difference));
    [describe_failed_check(status, details), transaction, difference].into_iter().flatten().collect()
}
