//! The fields of a receipt (E12, V19) and the salted receipts root (V22).

use zerocopy::{FromZeros, IntoBytes};

use crate::hashing::{LANE_COUNT, Tag, hash_parts, hash_payloads, truncate_digest};
use crate::layout::{Body, Counters, Digest, Hold, NO_ACCOUNT, Receipt, Salt, TransactionId};
use crate::merkle::{compute_merkle_root, compute_parent_level};
use crate::parallel::map_chunks;
use crate::transaction::{Kind, Metadata};

const KIND_RELEASE: u8 = 15;
/// The offset of the balances and entry counts in a receipt.
const BALANCES_OFFSET: usize = 72;
/// A task hashes the tree levels that fill all lanes.
const LEVELS_PER_TASK: usize = 4;
const RECEIPTS_PER_TASK: usize = LANE_COUNT << LEVELS_PER_TASK;

/// Returns a receipt with the fields that do not depend on the outcome.
#[inline(always)]
pub fn create_receipt(body: &Body, metadata: &Metadata) -> Receipt {
    let value = body.value.get();
    let (to, amount, detail) = match metadata.kind {
        Some(Kind::Transfer | Kind::Leg | Kind::Fund | Kind::Defund | Kind::Hold) => (body.get_target_id(), value, 0),
        Some(Kind::OpenAccount | Kind::Post) => (NO_ACCOUNT, value, 0),
        Some(Kind::OpenMemberAccount | Kind::JoinMember) => (NO_ACCOUNT, 0, value as u16),
        Some(Kind::Freeze) => (body.get_target_id(), 0, value as u16),
        Some(Kind::ReplaceKey) => (value as u32, 0, 0),
        Some(Kind::RotateKey | Kind::Cancel | Kind::Void) | None => (NO_ACCOUNT, 0, 0),
    };
    Receipt {
        transaction_id: TransactionId { height: body.expiry_height.get().into(), hash: metadata.hash },
        reference: body.reference,
        kind: body.kind,
        is_unique: body.is_unique().into(),
        detail: detail.into(),
        from: body.from,
        to: to.into(),
        amount: amount.into(),
        ..Receipt::new_zeroed()
    }
}

pub fn create_release_receipt(hold: &Hold, cause: u16, sender: Counters) -> Receipt {
    let hash = truncate_digest(&hash_parts(Tag::Payment, [hold.from.as_bytes(), &hold.reference]));
    Receipt {
        transaction_id: TransactionId { height: 0.into(), hash },
        reference: hold.reference,
        kind: KIND_RELEASE,
        detail: cause.into(),
        from: hold.from,
        to: hold.to,
        amount: hold.amount,
        sender,
        ..Receipt::new_zeroed()
    }
}

pub fn compute_salted_root(receipts: &mut [Receipt], salt: &Salt) -> Digest {
    let subtrees = map_chunks(receipts, RECEIPTS_PER_TASK, |first_index, chunk| {
        (0..LEVELS_PER_TASK).fold(hash_leaves(chunk, first_index, salt), |level, _| compute_parent_level(&level))
    });
    let root = compute_merkle_root(subtrees.concat());
    hash_parts(Tag::SaltedReceipts, [&(receipts.len() as u64).to_le_bytes()[..], &root])
}

fn hash_leaves(receipts: &[Receipt], first_index: usize, salt: &Salt) -> Vec<Digest> {
    let prefix = [&[Tag::Balances as u8], salt.as_slice()].concat();
    let mut leaves = vec![Digest::default(); receipts.len()];
    let (mut balances, mut payloads) = ([[0; 36]; LANE_COUNT], [[0; size_of::<Receipt>()]; LANE_COUNT]);
    for (batch_index, (digests, batch)) in leaves.chunks_mut(LANE_COUNT).zip(receipts.chunks(LANE_COUNT)).enumerate() {
        for (lane, receipt) in batch.iter().enumerate() {
            let receipt_index = first_index + batch_index * LANE_COUNT + lane;
            balances[lane][..4].copy_from_slice(&(receipt_index as u32).to_le_bytes());
            balances[lane][4..].copy_from_slice(&receipt.as_bytes()[BALANCES_OFFSET..]);
            payloads[lane][..BALANCES_OFFSET].copy_from_slice(&receipt.as_bytes()[..BALANCES_OFFSET]);
        }
        hash_payloads(&prefix, digests, |lane| &balances[lane]);
        for (payload, digest) in payloads.iter_mut().zip(&*digests) {
            payload[BALANCES_OFFSET..].copy_from_slice(digest);
        }
        hash_payloads(&[Tag::Leaf as u8], digests, |lane| &payloads[lane]);
    }
    leaves
}
