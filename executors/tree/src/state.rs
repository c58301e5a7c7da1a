//! The state (E1), its pending version (X8) and write set application (E17).

use crate::account_tree::{AccountTree, CHANGES_PER_BATCH, Version};
use crate::arena::WriteMode;
use crate::merkle::{Digest, Tag, hash_parts};
use crate::parallel::join_tasks;
use crate::records::{Change, HEIGHT_LIMIT, MAX_ACCOUNTS, MAX_LIFETIME, TransactionId, read_records, reserve_prefix};
use crate::window::Window;
use anyhow::{Result, ensure};
use bytemuck::Pod;
use std::io::Read;

pub struct State {
    pub height: u64,
    pub tree: AccountTree,
    pub accounts: Version,
    /// The accounts after a block that is executed but not yet committed or discarded.
    pub pending_accounts: Option<Version>,
    pub window: Window,
}

/// E16.
pub fn compute_state_root(height: u64, accounts: &Version, window_root: &Digest) -> Digest {
    hash_parts(Tag::State, &[&height.to_le_bytes(), &accounts.compute_accounts_root(), window_root])
}

impl State {
    pub fn commit_block(&mut self) {
        if let Some(accounts) = self.pending_accounts.take() {
            self.accounts = accounts;
            self.tree.commit_version();
            self.window.remove_expired(self.height, self.height + 1);
            self.window.commit_version();
            self.height += 1;
        }
    }

    pub fn discard_block(&mut self) {
        self.pending_accounts = None;
        self.tree.discard_version();
        self.window.discard_version();
    }

    /// Commits the hashes that an import or apply appended to the window, and returns `state_root`.
    pub fn finish_update(&mut self) -> Digest {
        let window_root = self.window.compute_root(self.height, self.height + MAX_LIFETIME);
        self.window.commit_version();
        compute_state_root(self.height, &self.accounts, &window_root)
    }

    /// Applies the changes and ids that follow in `input` (E17), and returns `state_root`. It writes in place,
    /// because an apply cannot be undone and an invalid one terminates the process.
    pub fn apply_write_set(
        &mut self,
        new_height: u64,
        change_count: usize,
        id_count: usize,
        input: &mut (impl Read + Send),
    ) -> Result<Digest> {
        ensure!(
            new_height > self.height && new_height < HEIGHT_LIMIT,
            "new_height {new_height} must be above the state's height {} and below 2^63",
            self.height
        );
        self.window.remove_expired(self.height, new_height);
        self.height = new_height;

        let mut min_id = 0;
        process_stream(input, change_count, "changes", |changes: &[Change]| {
            let mut account_count = self.accounts.account_count;
            for id in changes.iter().map(|change| change.id.get()) {
                ensure!(id >= min_id, "change id {id} follows id {}: ids must be strictly ascending", min_id - 1);
                ensure!(id <= account_count, "change id {id} exceeds account_count {account_count}");
                ensure!(id < MAX_ACCOUNTS, "change id {id} is not below MAX_ACCOUNTS");
                min_id = id + 1;
                account_count = account_count.max(min_id);
            }
            self.accounts = self.tree.write_changes(self.accounts, changes, WriteMode::InPlace)?;
            Ok(())
        })?;

        let max_expiry = new_height + MAX_LIFETIME;
        process_stream(input, id_count, "transaction ids", |ids: &[TransactionId]| {
            for expiry in ids.iter().map(TransactionId::get_expiry) {
                ensure!(expiry <= max_expiry, "expiry {expiry} exceeds new_height + MAX_LIFETIME = {max_expiry}");
            }
            self.window.append_ids(ids, new_height + 1, true, |_| ())
        })?;
        Ok(self.finish_update())
    }
}

/// Passes `record_count` records of `input` to `process` in batches, reading the next batch concurrently.
pub fn process_stream<T: Pod + Send + Sync>(
    input: &mut (impl Read + Send),
    record_count: usize,
    description: &str,
    mut process: impl FnMut(&[T]) -> Result<()> + Send,
) -> Result<()> {
    let (mut current_buffer, mut next_buffer) = (Vec::new(), Vec::new());
    let mut batch_length = record_count.min(CHANGES_PER_BATCH);
    let mut unread_count = record_count - batch_length;
    read_records(input, reserve_prefix(&mut current_buffer, batch_length), description)?;
    while batch_length > 0 {
        let next_length = unread_count.min(CHANGES_PER_BATCH);
        let (process_result, read_result) = join_tasks(
            next_length,
            || process(&current_buffer[..batch_length]),
            || read_records(input, reserve_prefix(&mut next_buffer, next_length), description),
        );
        process_result.and(read_result)?;
        std::mem::swap(&mut current_buffer, &mut next_buffer);
        batch_length = next_length;
        unread_count -= next_length;
    }
    Ok(())
}
