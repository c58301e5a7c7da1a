//! Indexes over the latest blocks' receipts. Each is built once, on first use, and shared by all requests.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use parking_lot::Mutex;
use qledger_schema::list_parties;
use qledger_storage::Ledger;
use qledger_types::{AccountId, Height, Outputs, Receipt, TransactionId};
use tokio::sync::OnceCell;

use crate::budget::Budget;
use crate::error::ApiResult;

const CACHED_HEIGHT_COUNT: u64 = 4;

type Cell<T> = Arc<OnceCell<Option<Arc<T>>>>;

pub struct BlockCache<T>(Mutex<BTreeMap<Height, Cell<T>>>);

impl<T> Default for BlockCache<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: From<Arc<Outputs>> + Send + Sync + 'static> BlockCache<T> {
    /// `height` must be published. Returns `None` if it is not among the latest, or its block is not stored.
    pub async fn get_index(&self, ledger: &Arc<Ledger>, workers: &Budget, height: Height) -> ApiResult<Option<Arc<T>>> {
        let oldest_height = ledger.get_height().saturating_sub(CACHED_HEIGHT_COUNT - 1);
        if height < oldest_height {
            return Ok(None);
        }
        let cell = {
            let mut cells = self.0.lock();
            cells.retain(|height, _| *height >= oldest_height);
            Arc::clone(cells.entry(height).or_default())
        };
        let build_index = || {
            let ledger = Arc::clone(ledger);
            workers.run_blocking(move || {
                Ok(ledger.get_block(height)?.map(|block| Arc::new(T::from(Arc::clone(&block.outputs)))))
            })
        };
        cell.get_or_try_init(build_index).await.cloned()
    }
}

/// Eight bytes of the transaction hash.
fn get_fingerprint(id: &TransactionId) -> u64 {
    u64::from_le_bytes(*id.0.last_chunk().expect("an id has 32 bytes"))
}

/// Finds a block's receipts by transaction id.
pub struct IdIndex {
    outputs: Arc<Outputs>,
    /// Seeded, because a sender can search for ids that share some bits.
    hasher: RandomState,
    indexes: HashTable<u32>,
}

impl From<Arc<Outputs>> for IdIndex {
    fn from(outputs: Arc<Outputs>) -> Self {
        let (receipts, hasher) = (outputs.get_receipts(), RandomState::default());
        let hash_receipt = |index: &u32| hasher.hash_one(get_fingerprint(&receipts[*index as usize].id));
        let mut indexes = HashTable::with_capacity(receipts.len());
        for index in 0..receipts.len() as u32 {
            indexes.insert_unique(hash_receipt(&index), index, hash_receipt);
        }
        Self { outputs, hasher, indexes }
    }
}

impl IdIndex {
    pub fn find_receipt(&self, id: &TransactionId) -> Option<(u32, Receipt)> {
        let (receipts, hash) = (self.outputs.get_receipts(), self.hasher.hash_one(get_fingerprint(id)));
        let index = *self.indexes.find(hash, |index| receipts[*index as usize].id == *id)?;
        Some((index, receipts[index as usize]))
    }
}

/// Finds a block's receipts by account.
pub struct AccountIndex {
    outputs: Arc<Outputs>,
    /// Sorted pairs of account and receipt index.
    entries: Vec<(AccountId, u32)>,
}

impl From<Arc<Outputs>> for AccountIndex {
    fn from(outputs: Arc<Outputs>) -> Self {
        let receipts = outputs.get_receipts().iter().zip(0..);
        let mut entries: Vec<_> =
            receipts.flat_map(|(receipt, index)| list_parties(receipt).map(move |id| (id, index))).collect();
        entries.sort_unstable_by_key(|(id, index)| (u64::from(*id) << 32) | u64::from(*index));
        Self { outputs, entries }
    }
}

impl AccountIndex {
    /// The first `limit` receipts of `accounts` at `first_index` or above, in order.
    pub fn select_receipts(&self, accounts: &[AccountId], first_index: u32, limit: usize) -> Vec<(u32, Receipt)> {
        let mut indexes = Vec::new();
        for account in accounts {
            let start = self.entries.partition_point(|entry| *entry < (*account, first_index));
            let entries = self.entries[start..].iter().take_while(|(id, _)| id == account);
            indexes.extend(entries.take(limit).map(|(_, index)| *index));
        }
        indexes.sort_unstable();
        indexes.dedup();
        let receipts = self.outputs.get_receipts();
        indexes.into_iter().take(limit).map(|index| (index, receipts[index as usize])).collect()
    }
}
