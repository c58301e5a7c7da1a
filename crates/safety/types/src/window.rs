//! The window of rule version 4: orders, their keys, and the keys that a block seals (V32, V33, V42, O1).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle;
use crate::{AccountId, Hash, HashTag, IdHash, PaymentId, Records, Reference, TransactionHash, WindowKey};

/// A block skips a body whose `created_ms` is further ahead of its own time.
pub const MAX_CLOCK_SKEW_MS: u64 = 60_000;
/// The floor of an upgraded state starts this far ahead of the first block's time.
pub const UPGRADE_PAUSE_MS: u64 = 5_000;
pub const MAX_OPEN_BUCKETS: usize = 65_536;
pub const MAX_BLOCK_SEALED_KEYS: usize = 262_144;
/// Keys per leaf of `sealed_root`.
pub const SEALED_GROUP_SIZE: usize = 16;

/// Unix time in seconds, which identifies a bucket of the window.
pub type Second = u64;

/// At most one body with an order's key ever executes (O1).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct OrderId {
    pub from: AccountId,
    pub reference: Reference,
    pub created_ms: u64,
}

impl OrderId {
    pub fn get_payment_id(&self) -> PaymentId {
        PaymentId { from: self.from, reference: self.reference }
    }

    pub fn get_second(&self) -> Second {
        self.created_ms / 1000
    }

    pub fn compute_key(&self) -> WindowKey {
        WindowKey::new(self.get_second(), &IdHash::from_payment_hash(&self.get_payment_id().compute_hash()))
    }
}

/// [`OrderId::compute_key`] of each order, in parallel lanes.
pub fn compute_window_keys(orders: impl Iterator<Item = OrderId>) -> Vec<WindowKey> {
    let mut keys = Vec::with_capacity(orders.size_hint().1.unwrap_or(0));
    let payments = orders.inspect(|order| keys.push(WindowKey::from_second(order.get_second())));
    let hashes = crate::compute_payment_hashes(payments.map(|order| order.get_payment_id()));
    keys.iter_mut()
        .zip(&hashes)
        .for_each(|(key, hash)| *key = WindowKey::new(key.get_second(), &IdHash::from_payment_hash(hash)));
    keys
}

impl IdHash {
    pub fn from_payment_hash(hash: &TransactionHash) -> Self {
        Self(*hash.first_chunk().expect("a payment hash has 24 bytes"))
    }
}

impl WindowKey {
    pub fn new(second: Second, hash: &IdHash) -> Self {
        let mut key = [0; 24];
        key[..8].copy_from_slice(&second.to_be_bytes());
        key[8..].copy_from_slice(&hash.0);
        Self(key)
    }

    /// `first_key` of V33.
    pub fn from_second(second: Second) -> Self {
        Self::new(second, &IdHash::ZERO)
    }

    pub fn get_second(&self) -> Second {
        u64::from_be_bytes(*self.0.first_chunk().expect("a key has 24 bytes"))
    }

    pub fn get_id_hash(&self) -> IdHash {
        IdHash(*self.0.last_chunk().expect("a key has 24 bytes"))
    }
}

/// The outputs that rule version 4 adds (V42).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub start: WindowKey,
    /// Exclusive, and the state's `seal_cursor` after the block.
    pub end: WindowKey,
    /// Every key from `start` to `end` that has a receipt, ascending.
    pub keys: Records<WindowKey>,
}

impl Seal {
    pub fn covers_key(&self, key: &WindowKey) -> bool {
        (self.start..self.end).contains(key)
    }

    /// The carry second (V35), if this is the first block of version 4.
    pub fn get_carry_second(&self) -> Second {
        self.start.get_second().saturating_sub(1)
    }

    pub fn compute_write_set_digest(&self, changes_digest: &Hash) -> Hash {
        let sealed_root = merkle::commit_records(HashTag::SealedKeys, &self.keys, SEALED_GROUP_SIZE);
        hash_write_set(&self.start, &self.end, &sealed_root, changes_digest)
    }
}

/// `write_set_digest` of V47.
pub(crate) fn hash_write_set(start: &WindowKey, end: &WindowKey, sealed_root: &Hash, changes_digest: &Hash) -> Hash {
    Hash::from_parts(HashTag::SealedWriteSet, &[&start.0, &end.0, &sealed_root.0, &changes_digest.0])
}
