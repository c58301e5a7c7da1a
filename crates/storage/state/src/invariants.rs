//! The invariants of a block's outputs that need no executor (V26), against a mistake that all executors share.

use std::collections::{BTreeMap, BTreeSet};

use qledger_types::{
    AccountId, Action, AssetId, BlockSettings, Hash, Height, Hold, ORDER_RULE_VERSION, Outputs, PaymentId, PublicKey,
    Second, Transaction, TransactionBody, TransactionId, TransactionKind, WindowKey,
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
    pub(crate) fn list_bodies(&self) -> impl Iterator<Item = &TransactionBody> {
        self.batches.iter().copied().flatten().map(|transaction| &transaction.body)
    }

    pub(crate) fn has_assets(&self) -> bool {
        self.settings.is_some_and(|settings| settings.rule_version >= ORDER_RULE_VERSION)
    }

    /// By asset id. Empty under rule version 1.
    pub(crate) fn list_issuers(&self) -> Vec<AccountId> {
        self.settings.iter().flat_map(|settings| settings.list_issuers()).collect()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the outputs are not of the block's rule version")]
    RuleVersion,
    #[error(
        "balances and holds change by {actual}, but the issuer's funds less defunds are {issued}, with the granted credit, in asset {asset}"
    )]
    Conservation { asset: AssetId, actual: i128, issued: i128 },
    #[error("the supply record of asset {asset} changes by {actual}, expected {issued}")]
    SupplyRecord { asset: AssetId, actual: i128, issued: i128 },
    #[error("the asset of account {0} changes")]
    Asset(AccountId),
    #[error("the credit record or has_credit of account {0} does not follow from its issuer's transactions")]
    Credit(AccountId),
    #[error("the reported supply is {actual}, expected {expected}")]
    Supply { actual: u64, expected: i128 },
    #[error("receipt {id} settles a {kind} for the issuer that no transaction with the right key authorizes")]
    Unauthorized { id: TransactionId, kind: TransactionKind },
    #[error("account {0} changes, but no transaction or released hold names or creates it")]
    UnnamedAccount(AccountId),
    #[error("the hold of account {} with reference {} is released, but is not expired, posted or voided", .0.from, .0.reference)]
    UnnamedHold(PaymentId),
    #[error("the batch record of account {} with record_id {} leaves its slot before it expires, or no transaction stores it", .0.from, .0.reference)]
    UnnamedRecord(PaymentId),
    #[error("receipt {id} has no creation time between floor_ms {floor_ms} and the block's time plus the clock skew")]
    CreationTime { id: TransactionId, floor_ms: u64 },
    #[error("floor_ms is {actual}, expected {expected}")]
    Floor { actual: u64, expected: u64 },
    #[error(
        "the sealed range from {start} to {end} does not follow from the cursor and the floor, or its keys do not ascend within it"
    )]
    SealRange { start: WindowKey, end: WindowKey },
    #[error("the sealed keys of second {0} are not those of its bucket")]
    SealedKeys(Second),
}

/// What the check needs from the state before the block.
pub(crate) struct Baseline {
    pub account_count: u64,
    /// `None` for a block of rule version 1, which reports no supply.
    pub supply: Option<u128>,
    /// By account. `None` for an issuer that does not exist.
    pub issuer_keys: BTreeMap<AccountId, Option<PublicKey>>,
    /// The earlier content of each changed slot that existed.
    pub replaced_holds: Vec<Hold>,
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
    radsort::sort(&mut named_ids);
    let (mut named_ids, created_ids) = (named_ids.into_iter(), baseline.account_count..account_limit);
    // The changes ascend too, so one pass over both lists suffices.
    let mut changed_ids = outputs.get_changes().iter().map(|change| change.id.get());
    changed_ids
        .find(|id| !created_ids.contains(&u64::from(*id)) && !named_ids.any(|named_id| named_id == *id))
        .map_or(Ok(()), |id| Err(Violation::UnnamedAccount(id)))
}

/// A record that vanished or changed would let a payment file be paid again with another creation time (O10).
pub(crate) fn check_records(block: &BlockInput, outputs: &Outputs, baseline: &Baseline) -> Result<(), Violation> {
    let mut replaced = baseline.replaced_holds.iter().filter(|slot| slot.is_batch_record());
    if let Some(id) = replaced.find(|slot| slot.expires_ms.get() >= block.time_ms).and_then(Hold::get_slot_id) {
        return Err(Violation::UnnamedRecord(id));
    }
    let slots = outputs.get_hold_changes().iter().map(|change| &change.hold).filter(|slot| slot.is_batch_record());
    let mut unnamed: BTreeMap<_, _> = slots.filter_map(|slot| Some((slot.get_slot_id()?, slot.get_record()))).collect();
    if unnamed.is_empty() {
        return Ok(());
    }
    for body in block.list_bodies().filter(|body| body.kind == TransactionKind::RecordBatch as u8) {
        let Ok(Action::RecordBatch { record_id, digest }) = body.parse_action() else { continue };
        let id = PaymentId { from: body.from.get(), reference: record_id };
        let record = unnamed.get(&id).copied().flatten();
        if record.is_some_and(|record| record.digest == digest && Some(record.created_ms) == body.get_created_ms()) {
            unnamed.remove(&id);
        }
    }
    unnamed.into_keys().next().map_or(Ok(()), |id| Err(Violation::UnnamedRecord(id)))
}
