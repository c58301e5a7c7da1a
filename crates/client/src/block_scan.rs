//! Proves past balances from the later blocks, for accounts whose last earlier entry is pruned (K30).

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use qledger_schema::{AccountView, Amount, revert_entry};
use qledger_types::{AccountId, Height, Receipt};

use crate::cutoff::CONCURRENT_DOWNLOADS;
use crate::lease::Lease;
use crate::{Client, ClientError};

/// A scan ends with the block that reaches this count. Each call then reads the remaining blocks itself.
const MAX_SCANNED_ACCOUNTS: usize = 1 << 21;

/// Shared by the calls for one `after_height`, so that they download each block once.
#[derive(Default)]
pub(crate) struct BlockScan {
    after_height: Height,
    progress: Mutex<ScanProgress>,
    lease: Lease,
}

#[derive(Default)]
struct ScanProgress {
    last_height: Height,
    /// The balance and entry count at `after_height`, of each account with a later entry through `last_height`.
    balances: HashMap<AccountId, (Amount, u64)>,
}

impl ScanProgress {
    fn add_block(&mut self, height: Height, receipts: &[Receipt]) {
        if height == self.last_height + 1 {
            for entry in receipts.iter().flat_map(Receipt::list_entries) {
                self.balances.entry(entry.account).or_insert_with(|| revert_entry(&entry));
            }
            self.last_height = height;
        }
    }
}

impl Client {
    /// The balance and entry count at `height`, which must be at most `current.height`.
    pub(crate) async fn scan_past_balance(
        &self,
        current: &AccountView,
        height: Height,
    ) -> Result<(Amount, u64), ClientError> {
        let scan = self.get_block_scan(height);
        let mut remaining_blocks = loop {
            let (heights, is_full) = {
                let progress = scan.progress.lock();
                if let Some(balance) = progress.balances.get(&current.id) {
                    return Ok(*balance);
                }
                (progress.last_height + 1..=current.height, progress.balances.len() >= MAX_SCANNED_ACCOUNTS)
            };
            if is_full || heights.is_empty() {
                break self.stream_blocks(heights);
            }
            if let Some(_guard) = scan.lease.acquire_or_wait(self.node_set.options.stall_timeout * 4).await {
                let mut blocks = self.stream_blocks(heights).take(CONCURRENT_DOWNLOADS);
                while let Some((header, receipts)) = blocks.try_next().await? {
                    scan.progress.lock().add_block(header.height, &receipts);
                }
            }
        };
        while let Some((_, receipts)) = remaining_blocks.try_next().await? {
            if let Some(entry) = receipts.iter().find_map(|receipt| receipt.find_entry(current.id)) {
                return Ok(revert_entry(&entry));
            }
        }
        Ok((current.balance, current.entry_count))
    }

    /// The client keeps only the latest scan.
    fn get_block_scan(&self, after_height: Height) -> Arc<BlockScan> {
        let mut scan = self.block_scan.lock();
        if scan.after_height != after_height {
            let progress = ScanProgress { last_height: after_height, balances: HashMap::new() }.into();
            *scan = Arc::new(BlockScan { after_height, progress, lease: Lease::default() });
        }
        Arc::clone(&scan)
    }
}
