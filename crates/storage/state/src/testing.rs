//! A slow, plain model of the state, for tests.

use std::collections::BTreeMap;

use qledger_types::merkle::{self, BUCKET_GROUP_SIZE, GROUP_SIZE};
use qledger_types::{
    Account, AccountChange, Hash, HashTag, Height, Outputs, PublicKey, Receipt, TransactionHash, TransactionId,
};
use zerocopy::{FromZeros, IntoBytes};

use crate::{BucketSize, Layout};

/// An account whose fields all depend on `seed`.
pub fn build_account(seed: u64) -> Account {
    let mut key = PublicKey::ZERO;
    key.0[..8].copy_from_slice(&seed.to_le_bytes());
    Account { entry_count: (seed / 3).into(), ..Account::new(key, !seed) }
}

/// A receipt that holds only an id, which is all that the state reads.
pub fn build_receipt(expiry: Height, seed: u64) -> Receipt {
    let mut id = TransactionId::ZERO;
    id.0[..8].copy_from_slice(&expiry.to_be_bytes());
    id.0[8..16].copy_from_slice(&seed.to_le_bytes());
    Receipt { id, ..Receipt::new_zeroed() }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ModelState {
    pub height: Height,
    pub accounts: Vec<Account>,
    pub window: BTreeMap<Height, Vec<TransactionHash>>,
}

impl ModelState {
    pub fn new(accounts: Vec<Account>) -> Self {
        Self { height: 0, accounts, window: BTreeMap::new() }
    }

    /// Applies the next block's outputs, and returns the new state root.
    pub fn apply_outputs(&mut self, outputs: &Outputs) -> Hash {
        let ids: Vec<_> = outputs.get_receipts().iter().map(|receipt| receipt.id).collect();
        self.apply_write_set(self.height + 1, outputs.get_changes(), &ids)
    }

    /// E17, for valid input.
    pub fn apply_write_set(&mut self, height: Height, changes: &[AccountChange], ids: &[TransactionId]) -> Hash {
        for change in changes {
            match self.accounts.get_mut(change.id.get() as usize) {
                Some(account) => *account = change.account,
                None => self.accounts.push(change.account),
            }
        }
        ids.iter().for_each(|id| self.window.entry(id.get_expiry_height()).or_default().push(*id.get_hash()));
        self.window.retain(|expiry, _| *expiry > height);
        self.height = height;
        self.compute_root()
    }

    pub fn compute_root(&self) -> Hash {
        let accounts_root = merkle::commit_records(HashTag::Accounts, &self.accounts, GROUP_SIZE);
        let buckets = (self.window.iter())
            .map(|(expiry, hashes)| (*expiry, merkle::commit_records(HashTag::Bucket, hashes, BUCKET_GROUP_SIZE)));
        merkle::compute_state_root(self.height, &accounts_root, &merkle::compute_window_root(buckets))
    }

    pub fn encode_checkpoint(&self) -> Vec<u8> {
        let buckets = (self.window.iter())
            .map(|(expiry, hashes)| BucketSize { expiry: *expiry, hash_count: hashes.len() as u64 })
            .collect();
        let layout =
            Layout { height: self.height, account_count: self.accounts.len() as u64, buckets, extension: None };
        let mut file = layout.encode_header();
        file.extend_from_slice(self.accounts.as_bytes());
        for (size, hashes) in layout.buckets.iter().zip(self.window.values()) {
            file.extend(size.encode_header());
            file.extend_from_slice(hashes.as_bytes());
        }
        file
    }
}
