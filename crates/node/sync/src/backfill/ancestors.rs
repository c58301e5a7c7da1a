//! Checks the whole accumulator, and fetches the parts that are missing or damaged (H6).

use std::time::Duration;

use qledger_storage::{Ledger, StorageError, SubtreeCheck};
use qledger_types::{Hash, PublicKey};
use tokio::time::Instant;

use super::{Backfill, MIN_IDLE_INTERVAL};
use crate::Transport;
use crate::protocol::{Failure, Request, decode_payload};
use crate::transport::{HISTORY_TIMEOUT_MS, request_payload};

const CHECK_INTERVAL: Duration = Duration::from_hours(6);
const INCOMPLETE_CHECK_INTERVAL: Duration = Duration::from_mins(10);
const DAMAGE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Much shorter than any retention of blocks, from which an unsynced leaf is computed again.
const SYNC_INTERVAL: Duration = Duration::from_secs(10);
const ARCHIVE_DELAY: Duration = Duration::from_secs(4);
/// Limits the check to 32 MB/s.
const PAGE_PAUSE: Duration = Duration::from_millis(2);

impl<T: Transport> Backfill<T> {
    pub(super) async fn run_ancestor_task(&self) {
        tokio::join!(self.run_ancestor_checks(), self.run_ancestor_syncs());
    }

    async fn run_ancestor_syncs(&self) {
        loop {
            tokio::time::sleep(SYNC_INTERVAL).await;
            // The commit thread reports a failing disk.
            _ = self.call_ledger(Ledger::sync_ancestors).await;
        }
    }

    async fn run_ancestor_checks(&self) {
        let (mut end_index, mut check_time) = (u64::MAX, Instant::now());
        loop {
            match self.fill_ancestors(end_index).await {
                Ok(None) => {
                    *self.idle_interval.lock() = MIN_IDLE_INTERVAL;
                    tokio::time::sleep(DAMAGE_POLL_INTERVAL).await;
                    while !self.ledger.take_ancestor_damage() && check_time.elapsed() < CHECK_INTERVAL {
                        tokio::time::sleep(DAMAGE_POLL_INTERVAL).await;
                    }
                    (end_index, check_time) = (u64::MAX, Instant::now());
                }
                // A part that stays missing must not cause a continuous check of the intact ones above it.
                Ok(Some(missing_end_index)) => {
                    self.finish_pass(Ok(0)).await;
                    end_index = missing_end_index;
                    if check_time.elapsed() >= INCOMPLETE_CHECK_INTERVAL {
                        (end_index, check_time) = (u64::MAX, Instant::now());
                    }
                }
                Err(error) => self.finish_pass(Err(error)).await,
            }
        }
    }

    /// Checks the leaves below `end_index`, the newest first, because most clients need those. Returns the end of the
    /// highest subtree that it could not restore.
    async fn fill_ancestors(&self, mut end_index: u64) -> Result<Option<u64>, StorageError> {
        let mut missing_end_index = None;
        while let Some(check) = self.call_ledger(move |ledger| ledger.check_ancestors(end_index)).await? {
            tokio::time::sleep(PAGE_PAUSE).await;
            if check.is_intact {
                end_index = check.subtree.first_index;
            } else if !self.fill_subtree(check).await? {
                missing_end_index.get_or_insert(check.subtree.get_end_index());
                end_index = check.subtree.first_index;
            }
        }
        Ok(missing_end_index)
    }

    /// Returns whether it has stored anything. The archive costs one read for each leaf, so peers get several passes first.
    async fn fill_subtree(&self, check: SubtreeCheck) -> Result<bool, StorageError> {
        if self.try_peers(usize::MAX, |peer| self.fetch_page(peer, check)).await.is_ok() {
            return Ok(true);
        }
        let uses_archive = *self.idle_interval.lock() >= ARCHIVE_DELAY;
        Ok(uses_archive && self.call_ledger(move |ledger| ledger.import_archived_leaves(check.subtree)).await?)
    }

    async fn fetch_page(&self, peer: PublicKey, check: SubtreeCheck) -> Result<(), Failure> {
        let request = Request::AncestorPage { subtree: check.subtree };
        let roots: Vec<Hash> =
            decode_payload(&request_payload(&*self.transport, peer, request, HISTORY_TIMEOUT_MS).await?)?;
        match self.call_ledger(move |ledger| ledger.insert_ancestor_page(&check, &roots)).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(Failure::from_invalid("the page does not lead to the accumulator's root")),
            Err(error) => Err(Failure::Unavailable(error.to_string())),
        }
    }
}
