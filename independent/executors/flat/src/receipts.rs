//! The fields of a receipt (E12, V19, V45, V61) and the salted receipts root (V22, V64).

use zerocopy::{FromZeros, IntoBytes};

use crate::hashing::{LANE_COUNT, Tag, hash_parts, hash_payloads, truncate_digest};
use crate::layout::{Body, Counters, Digest, Hold, NO_ACCOUNT, Receipt, RuleVersion, Salt, TransactionId};
use crate::merkle::{compute_merkle_root, compute_parent_level};
use crate::parallel::map_chunks;
use crate::transaction::{Kind, Metadata};

const KIND_RELEASE: u8 = 15;
/// The offset of the balances and entry counts in a receipt.
const BALANCES_OFFSET: usize = 72;
/// The sizes of a party's blinder and digest (V64).
const BLINDER_BYTES: usize = 16;
const PARTY_DIGEST_BYTES: usize = 20;
/// A task hashes the tree levels that fill all lanes.
const LEVELS_PER_TASK: usize = 4;
const RECEIPTS_PER_TASK: usize = LANE_COUNT << LEVELS_PER_TASK;

/// Returns a receipt with the fields that do not depend on the outcome.
#[inline(always)]
pub fn create_receipt(body: &Body, metadata: &Metadata) -> Receipt {
    let value = body.value.get();
    let (to, amount, detail) = match metadata.kind {
        Some(Kind::Transfer) => (body.get_target_id(), value, (body.get_returned_payment() != 0).into()),
        Some(Kind::Leg) => (body.get_target_id(), value, body.is_net().into()),
        Some(Kind::SetCredit) => (body.get_target_id(), 0, 0),
        Some(Kind::Fund | Kind::Defund | Kind::Hold) => (body.get_target_id(), value, 0),
        Some(Kind::OpenAccount | Kind::Post) => (NO_ACCOUNT, value, 0),
        Some(Kind::OpenMemberAccount | Kind::JoinMember) => (NO_ACCOUNT, 0, value as u16),
        Some(Kind::Freeze) => (body.get_target_id(), 0, value as u16),
        Some(Kind::ReplaceKey) => (value as u32, 0, 0),
        Some(Kind::RotateKey | Kind::Cancel | Kind::Void | Kind::RecordBatch) | None => (NO_ACCOUNT, 0, 0),
    };
    Receipt {
        transaction_id: TransactionId { height: body.expiry_height.get().into(), hash: metadata.hash },
        reference: body.reference,
        kind: body.kind,
        uniqueness: if body.version == 4 { 4 } else { body.is_unique().into() },
        detail: detail.into(),
        from: body.from,
        to: to.into(),
        amount: amount.into(),
        ..Receipt::new_zeroed()
    }
}

pub fn create_release_receipt(hold: &Hold, cause: u16, asset: u8, sender: Counters) -> Receipt {
    let hash = truncate_digest(&hash_parts(Tag::Payment, [hold.from.as_bytes(), &hold.reference]));
    Receipt {
        transaction_id: TransactionId { height: 0.into(), hash },
        reference: hold.reference,
        kind: KIND_RELEASE,
        detail: cause.into(),
        asset,
        from: hold.from,
        to: hold.to,
        amount: hold.amount,
        sender,
        ..Receipt::new_zeroed()
    }
}

pub fn compute_salted_root(version: RuleVersion, receipts: &mut [Receipt], salt: &Salt) -> Digest {
    let hash_leaves = if version == RuleVersion::Four { hash_blinded_leaves } else { hash_leaves };
    let subtrees = map_chunks(receipts, RECEIPTS_PER_TASK, |first_index, chunk| {
        (0..LEVELS_PER_TASK).fold(hash_leaves(chunk, first_index, salt), |level, _| compute_parent_level(&level))
    });
    let root = compute_merkle_root(subtrees.concat());
    hash_parts(Tag::SaltedReceipts, [&(receipts.len() as u64).to_le_bytes()[..], &root])
}

/// V64.
fn hash_blinded_leaves(receipts: &[Receipt], first_index: usize, salt: &Salt) -> Vec<Digest> {
    let mut prefix = [Tag::Blinders as u8; 1 + size_of::<Salt>()];
    prefix[1..].copy_from_slice(salt);
    let mut leaves = vec![Digest::default(); receipts.len()];
    // Each lane has the sender's entry, then the recipient's.
    let mut openings = [[[0; BLINDER_BYTES + size_of::<Counters>()]; 2]; LANE_COUNT];
    let mut party_digests = [[Digest::default(); 2]; LANE_COUNT];
    let mut payloads = [[0; BALANCES_OFFSET + 2 * PARTY_DIGEST_BYTES]; LANE_COUNT];
    for (batch_index, (digests, batch)) in leaves.chunks_mut(LANE_COUNT).zip(receipts.chunks(LANE_COUNT)).enumerate() {
        let indexes: [_; LANE_COUNT] =
            std::array::from_fn(|lane| ((first_index + batch_index * LANE_COUNT + lane) as u32).to_le_bytes());
        hash_payloads(&prefix, digests, |lane| &indexes[lane]);
        for ((pair, blinders), receipt) in openings.iter_mut().zip(&*digests).zip(batch) {
            for (side, counters) in [&receipt.sender, &receipt.recipient].into_iter().enumerate() {
                pair[side][..BLINDER_BYTES].copy_from_slice(&blinders[side * BLINDER_BYTES..][..BLINDER_BYTES]);
                pair[side][BLINDER_BYTES..].copy_from_slice(counters.as_bytes());
            }
        }
        let batch_digests = party_digests[..batch.len()].as_flattened_mut();
        hash_payloads(&[Tag::BlindedCounters as u8], batch_digests, |index| &openings.as_flattened()[index]);
        for ((payload, [sender, recipient]), receipt) in payloads.iter_mut().zip(&party_digests).zip(batch) {
            let (fields, parties) = payload.split_at_mut(BALANCES_OFFSET);
            fields.copy_from_slice(&receipt.as_bytes()[..BALANCES_OFFSET]);
            parties[..PARTY_DIGEST_BYTES].copy_from_slice(&sender[..PARTY_DIGEST_BYTES]);
            parties[PARTY_DIGEST_BYTES..].copy_from_slice(&recipient[..PARTY_DIGEST_BYTES]);
        }
        hash_payloads(&[Tag::Leaf as u8], digests, |lane| &payloads[lane]);
    }
    leaves
}

/// V22.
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
