//! Indexes over the latest blocks' receipts. Each is built once, on first use, and shared by all requests.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::marker::PhantomData;
use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use parking_lot::Mutex;
use qledger_schema::list_parties;
use qledger_storage::{Ledger, LocatedReceipt};
use qledger_types::{
    AccountId, Height, OrderId, Outputs, PaymentId, PublicKey, Receipt, Second, TransactionId, TransactionKind,
};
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

pub trait ReceiptKey: Hash + Eq + Sized {
    fn from_receipt(receipt: &Receipt) -> Option<Self>;
}

impl ReceiptKey for TransactionId {
    fn from_receipt(receipt: &Receipt) -> Option<Self> {
        Some(receipt.id)
    }
}

/// Equal exactly if the keys of V33 are, and needs no SHA-256.
#[derive(PartialEq, Eq, Hash)]
pub struct OrderKey(PaymentId, Second);

impl From<&OrderId> for OrderKey {
    fn from(order: &OrderId) -> Self {
        Self(order.get_payment_id(), order.get_second())
    }
}

impl ReceiptKey for OrderKey {
    fn from_receipt(receipt: &Receipt) -> Option<Self> {
        receipt.get_order_id().as_ref().map(Self::from)
    }
}

/// Finds a block's receipts by a key that each has at most once.
pub struct ReceiptIndex<K> {
    pub outputs: Arc<Outputs>,
    /// The accounts whose key the block replaced, each with its key after the block.
    pub new_keys: HashMap<AccountId, PublicKey>,
    /// Seeded, because senders choose the keys.
    hasher: RandomState,
    indexes: HashTable<u32>,
    _key: PhantomData<K>,
}

impl<K: ReceiptKey> From<Arc<Outputs>> for ReceiptIndex<K> {
    fn from(outputs: Arc<Outputs>) -> Self {
        let (receipts, changes, hasher) = (outputs.get_receipts(), outputs.get_changes(), RandomState::default());
        let hash_receipt = |index: &u32| hasher.hash_one(K::from_receipt(&receipts[*index as usize]));
        let (mut indexes, mut new_keys) = (HashTable::with_capacity(receipts.len()), HashMap::default());
        for (index, receipt) in (0..).zip(receipts) {
            if K::from_receipt(receipt).is_some() {
                indexes.insert_unique(hash_receipt(&index), index, hash_receipt);
            }
            let account = match receipt.get_kind() {
                Some(TransactionKind::RotateKey) => receipt.from.get(),
                Some(TransactionKind::ReplaceKey) => receipt.to.get(),
                _ => continue,
            };
            let change_index = changes.binary_search_by_key(&account, |change| change.id.get());
            new_keys.extend(change_index.map(|change_index| (account, changes[change_index].account.key)));
        }
        Self { outputs, new_keys, hasher, indexes, _key: PhantomData }
    }
}

impl<K: ReceiptKey> ReceiptIndex<K> {
    /// `height` is that of the block.
    pub fn find_receipt(&self, height: Height, key: K) -> Option<LocatedReceipt> {
        let (receipts, key) = (self.outputs.get_receipts(), Some(key));
        let index = *self
            .indexes
            .find(self.hasher.hash_one(&key), |index| K::from_receipt(&receipts[*index as usize]) == key)?;
        Some(LocatedReceipt { height, index, receipt: receipts[index as usize] })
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
