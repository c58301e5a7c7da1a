//! The invariants of a block's outputs that need no executor (V26), against a mistake that all executors share.

use std::collections::{BTreeMap, BTreeSet};

use qledger_types::{
    AccountId, Action, BlockSettings, Hash, Height, Hold, NO_ACCOUNT, Outputs, PaymentId, PublicKey, Transaction,
    TransactionBody, TransactionId, TransactionKind,
};

/// What the executor was given.
#[derive(Clone, Copy)]
pub struct BlockInput<'a> {
    pub chain_id: Hash,
    pub height: Height,
    pub time_ms: u64,
    /// `None` under rule version 1.
    pub settings: Option<&'a BlockSettings>,
    /// Each signature must have been verified against its body's `key`.
    pub batches: &'a [&'a [Transaction]],
}

impl BlockInput<'_> {
    fn list_bodies(&self) -> impl Iterator<Item = &TransactionBody> {
        self.batches.iter().copied().flatten().map(|transaction| &transaction.body)
    }

    pub(crate) fn get_issuer(&self) -> AccountId {
        self.settings.map_or(NO_ACCOUNT, |settings| settings.issuer)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the outputs are not of the block's rule version")]
    RuleVersion,
    #[error("balances and holds change by {actual}, but the issuer's funds less defunds are {issued}")]
    Conservation { actual: i128, issued: i128 },
    #[error("the reported supply is {actual}, expected {expected}")]
    Supply { actual: u64, expected: i128 },
    #[error("receipt {id} settles a {kind} for the issuer that no transaction with the right key authorizes")]
    Unauthorized { id: TransactionId, kind: TransactionKind },
    #[error("account {0} changes, but no transaction or released hold names or creates it")]
    UnnamedAccount(AccountId),
    #[error("the hold of account {} with reference {} is released, but is not expired, posted or voided", .0.from, .0.reference)]
    UnnamedHold(PaymentId),
}

/// What the check needs from the state before the block.
pub(crate) struct Baseline {
    pub account_count: u64,
    /// `None` for a block of rule version 1, which reports no supply.
    pub supply: Option<u128>,
    pub issuer_key: Option<PublicKey>,
    /// The earlier content of each changed slot that existed.
    pub replaced_holds: Vec<Hold>,
}

/// `balance_change` is the changed accounts' new balances less their earlier ones.
pub(crate) fn check_supply(
    block: &BlockInput,
    outputs: &Outputs,
    baseline: &Baseline,
    balance_change: i128,
) -> Result<(), Violation> {
    let issued = sum_issuance(block, outputs, baseline.issuer_key)?;
    let get_amount = |hold: &Hold| i128::from(hold.amount.get());
    let added: i128 = outputs.get_hold_changes().iter().map(|change| get_amount(&change.hold)).sum();
    let actual = balance_change + added - baseline.replaced_holds.iter().map(get_amount).sum::<i128>();
    if actual != issued {
        return Err(Violation::Conservation { actual, issued });
    }
    match (outputs.get_summary(), baseline.supply.map(|supply| supply.cast_signed() + issued)) {
        (Some(summary), Some(expected)) if i128::from(summary.supply) != expected => {
            Err(Violation::Supply { actual: summary.supply, expected })
        }
        (Some(_), None) | (None, Some(_)) => Err(Violation::RuleVersion),
        _ => Ok(()),
    }
}

/// The settled funds less defunds, by the amounts of their signed bodies. Follows the issuer's key through the block.
fn sum_issuance(block: &BlockInput, outputs: &Outputs, mut issuer_key: Option<PublicKey>) -> Result<i128, Violation> {
    use TransactionKind::{Defund, Fund, OpenAccount, OpenMemberAccount, RotateKey};
    let issuer = block.get_issuer();
    let can_open_issuer = issuer != NO_ACCOUNT && issuer_key.is_none();
    let select_kind = |code: u8, from: AccountId, opens_issuer: bool| {
        TransactionKind::from_code(code).filter(|kind| match kind {
            Fund | Defund => true,
            RotateKey => from == issuer,
            OpenAccount | OpenMemberAccount => opens_issuer,
            _ => false,
        })
    };
    let mut bodies: BTreeMap<_, _> = (block.list_bodies())
        .filter(|body| select_kind(body.kind, body.from.get(), can_open_issuer).is_some())
        .map(|body| (body.compute_id(&block.chain_id), body))
        .collect();
    let mut issued = 0;
    for receipt in outputs.get_receipts().iter().filter(|receipt| receipt.is_settled()) {
        let Some(kind) = select_kind(receipt.kind, receipt.from.get(), receipt.to == issuer) else { continue };
        // Removing the body lets it authorize only one receipt.
        let body = bodies.remove(&receipt.id).filter(|body| body.kind == receipt.kind);
        let is_signed = body.is_some_and(|body| body.from == issuer && Some(body.key) == issuer_key);
        match body.and_then(|body| body.parse_action().ok()) {
            Some(Action::Fund { amount, .. }) if is_signed => issued += i128::from(amount),
            Some(Action::Defund { amount, .. }) if is_signed => issued -= i128::from(amount),
            Some(Action::RotateKey { key }) if is_signed => issuer_key = Some(key),
            Some(Action::OpenAccount { key, .. } | Action::OpenMemberAccount { key, .. }) if issuer_key.is_none() => {
                issuer_key = Some(key);
            }
            _ => return Err(Violation::Unauthorized { id: receipt.id, kind }),
        }
    }
    Ok(issued)
}

pub(crate) fn check_named_accounts(
    block: &BlockInput,
    outputs: &Outputs,
    baseline: &Baseline,
) -> Result<(), Violation> {
    let mut named_ids = Vec::with_capacity(2 * outputs.get_receipts().len());
    let (mut posted, mut voided, mut account_limit) = (BTreeSet::new(), BTreeSet::new(), baseline.account_count);
    for body in block.list_bodies() {
        let (Ok(action), from) = (body.parse_action(), body.from.get()) else { continue };
        named_ids.push(from);
        match action {
            Action::OpenAccount { .. } | Action::OpenMemberAccount { .. } => account_limit += 1,
            Action::Post { hold_reference: reference, .. } => _ = posted.insert(PaymentId { from, reference }),
            Action::Void { hold_reference: reference } => _ = voided.insert(PaymentId { from, reference }),
            _ => named_ids.extend(action.get_to()),
        }
    }
    for hold in &baseline.replaced_holds {
        let Some(id) = hold.get_id() else { continue };
        named_ids.push(id.from);
        if posted.contains(&id) {
            named_ids.push(hold.to.get());
        } else if !voided.contains(&id) && !(1..block.time_ms).contains(&hold.expires_ms.get()) {
            return Err(Violation::UnnamedHold(id));
        }
    }
    named_ids.sort_unstable();
    let (mut named_ids, created_ids) = (named_ids.into_iter(), baseline.account_count..account_limit);
    // The changes ascend too, so one pass over both lists suffices.
    let mut changed_ids = outputs.get_changes().iter().map(|change| change.id.get());
    changed_ids
        .find(|id| !created_ids.contains(&u64::from(*id)) && !named_ids.any(|named_id| named_id == *id))
        .map_or(Ok(()), |id| Err(Violation::UnnamedAccount(id)))
}
