//! The receipts of one block that a member may read, with their proof.

use std::collections::{BTreeSet, HashMap};

use qledger_schema::encode_own_receipts;
use qledger_storage::Ledger;
use qledger_types::{Action, Height, Receipt, ReceiptMultiproof, Transaction, TransactionKind};

use super::concealment::build_grouped_error;
use super::{BinaryList, build_history_error};
use crate::access::{Owner, is_party};
use crate::error::ApiResult;

pub(super) fn read_own_receipts(ledger: &Ledger, owner: &Owner, height: Height) -> ApiResult<BinaryList> {
    let receipts = if height == 0 { Some(Vec::new()) } else { ledger.read_receipts(height, 0..u32::MAX)? };
    let receipts = receipts.ok_or_else(|| build_history_error("receipts", height))?;
    let (mut indexes, mut sent_legs) = (BTreeSet::new(), Vec::new());
    for ((index, receipt), sides) in (0..).zip(&receipts).zip(owner.check_parties(ledger, &receipts)?) {
        indexes.extend(is_party(receipt, sides).then_some(index));
        sent_legs.extend((sides[0] && receipt.kind == TransactionKind::Leg as u8).then_some((index, receipt)));
    }
    if !sent_legs.is_empty() {
        indexes.extend(list_group_indexes(ledger, height, &sent_legs)?);
    }
    let mut proof =
        ReceiptMultiproof { receipt_count: receipts.len() as u32, receipts: Vec::new(), siblings: Vec::new() };
    if !indexes.is_empty() {
        proof = ledger.prove_receipts(height, &Vec::from_iter(indexes))?.ok_or_else(|| build_grouped_error(height))?;
        owner.conceal_multiproof(ledger, &mut proof)?;
    }
    Ok(BinaryList(encode_own_receipts(&proof)))
}

/// The sender of a leg has signed its whole group (V9), whose bounds only the body gives.
fn list_group_indexes(ledger: &Ledger, height: Height, legs: &[(u32, &Receipt)]) -> ApiResult<Vec<u32>> {
    let batches = ledger.read_block_batches(height)?.ok_or_else(|| build_history_error("transactions", height))?;
    let (chain_id, indexes) =
        (ledger.get_chain_id(), HashMap::<_, _>::from_iter(legs.iter().map(|(index, leg)| (leg.id, *index))));
    let locate_group = |Transaction { body, .. }: &Transaction| {
        let Action::Leg { leg_index, leg_count, .. } = body.parse_action().ok()? else { return None };
        Some((indexes.get(&body.compute_id(&chain_id))?.checked_sub(leg_index.into())?, u32::from(leg_count)))
    };
    let groups =
        BTreeSet::from_iter(batches.iter().flat_map(|batch| batch.get_transactions()).filter_map(locate_group));
    Ok(groups.into_iter().flat_map(|(start, leg_count)| start..start + leg_count).collect())
}
