//! Everything about a body that does not depend on the state: its form (E4, V7, V28, V29, V36, V57), hashes (E5, V8)
//! and new key (V18).

use zerocopy::IntoBytes;

use crate::block::Block;
use crate::hashing::{Tag, hash_payloads, truncate_digest};
use crate::keys::is_usable_key;
use crate::layout::{
    Body, Digest, IdHash, MAX_ASSETS, MAX_GROUP_LEGS, MAX_MEMBERS, PaymentHash, RuleVersion, TransactionHash,
};
use crate::parallel::map_chunks;

const BODIES_PER_TASK: usize = 256;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Transfer,
    OpenAccount,
    RotateKey,
    Cancel,
    OpenMemberAccount,
    JoinMember,
    Freeze,
    ReplaceKey,
    Fund,
    Defund,
    Hold,
    Post,
    Void,
    Leg,
    RecordBatch,
    SetCredit,
}

#[derive(Clone, Copy, Default)]
pub struct Metadata {
    /// `None` if the body is malformed, or skipped by V28.
    pub kind: Option<Kind>,
    pub has_unusable_key: bool,
    pub hash: TransactionHash,
    /// Defined only for a unique body.
    pub payment_hash: PaymentHash,
}

impl Metadata {
    /// V32.
    #[inline]
    pub fn get_id_hash(&self) -> &IdHash {
        self.payment_hash.first_chunk().expect("an id hash is shorter than a payment hash")
    }
}

/// Sets `metadata[i]` for `block.bodies[i]`.
pub fn compute_metadata(chain_id: &Digest, block: &Block, metadata: &mut [Metadata]) {
    let prefix = [&[Tag::Transaction as u8], chain_id.as_slice()].concat();
    map_chunks(metadata, BODIES_PER_TASK, |offset, metadata| {
        let bodies = &block.bodies[offset..][..metadata.len()];
        let digests = &mut [Digest::default(); BODIES_PER_TASK][..bodies.len()];
        hash_payloads(&prefix, digests, |index| bodies[index].as_bytes());
        for ((entry, body), digest) in metadata.iter_mut().zip(bodies).zip(&*digests) {
            entry.hash = truncate_digest(digest);
            entry.kind = parse_kind(body, block.version);
            entry.has_unusable_key = block.version >= RuleVersion::Two
                && matches!(
                    entry.kind,
                    Some(Kind::OpenAccount | Kind::RotateKey | Kind::OpenMemberAccount | Kind::ReplaceKey)
                )
                && !is_usable_key(&body.target);
        }
        if bodies.iter().any(Body::is_unique) {
            let ids: Vec<_> = bodies.iter().map(Body::get_payment_id).collect();
            hash_payloads(&[Tag::Payment as u8], digests, |index| ids[index].as_bytes());
            metadata.iter_mut().zip(digests).for_each(|(entry, digest)| entry.payment_hash = truncate_digest(digest));
        }
    });
}

/// Returns `None` if `body` is malformed under `version`, or skipped by V28.
#[inline]
fn parse_kind(body: &Body, version: RuleVersion) -> Option<Kind> {
    let (value, lifetime) = (body.value.get(), u64::from(body.lifetime.get()));
    let is_header_valid = match (body.version, version) {
        (_, RuleVersion::Four) => body.version == 4 && lifetime <= u64::from(body.kind == 14),
        (1, RuleVersion::Three) if body.reference != [0; 16] => false,
        (1, _) => lifetime == 0 && body.kind <= 3,
        (2, RuleVersion::Two | RuleVersion::Three) => (1..=body.expiry_height.get()).contains(&lifetime),
        _ => false,
    };
    let is_member_id = |value: u64| (1..=MAX_MEMBERS as u64).contains(&value);
    let is_version_4 = version == RuleVersion::Four;
    let is_zero_from = |offset: usize| body.target[offset..] == [0; 32][offset..];
    let (kind, are_fields_valid) = match body.kind {
        1 => (Kind::Transfer, is_version_4 || is_zero_from(4)),
        2 => (Kind::OpenAccount, true),
        3 => (Kind::RotateKey, value == 0),
        4 => (Kind::Cancel, value == 0 && is_zero_from(0)),
        5 => {
            let asset_count = if is_version_4 { MAX_ASSETS as u64 } else { 1 };
            (Kind::OpenMemberAccount, is_member_id(value & 0xFFFF) && value >> 16 < asset_count)
        }
        6 => (Kind::JoinMember, is_member_id(value) && is_zero_from(0)),
        7 => {
            let has_valid_mask = version >= RuleVersion::Three && matches!(value, 4 | 6 | 8 | 9);
            (Kind::Freeze, (value <= 3 || has_valid_mask) && is_zero_from(4))
        }
        8 => (Kind::ReplaceKey, u32::try_from(value).is_ok()),
        9 => (Kind::Fund, is_zero_from(4)),
        10 => (Kind::Defund, is_zero_from(4)),
        11 => (Kind::Hold, is_version_4 || is_zero_from(12)),
        12 => (Kind::Post, is_zero_from(16)),
        13 => (Kind::Void, value == 0 && is_zero_from(16)),
        14 => {
            let leg = body.get_leg_target();
            (Kind::Leg, leg.leg_index.get() < leg.leg_count.get() && leg.leg_count.get() <= MAX_GROUP_LEGS)
        }
        16 if is_version_4 => (Kind::RecordBatch, value == 0 && is_zero_from(26)),
        17 if is_version_4 => (Kind::SetCredit, is_zero_from(12)),
        _ => return None,
    };
    (is_header_valid && are_fields_valid).then_some(kind)
}
