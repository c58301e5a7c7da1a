//! Write set application (E17, V23). It writes in place, because an apply cannot be undone and an invalid one
//! terminates the process.

use crate::arena::WriteMode;
use crate::bucket_roots::Addition;
use crate::hashing::Digest;
use crate::parallel::join_tasks;
use crate::record_tree::CHANGES_PER_BATCH;
use crate::records::{
    Account, Change, HEIGHT_LIMIT, Hold, MAX_ACCOUNTS, MAX_HOLDS, RuleVersion, TransactionId, U32, U64, read_record,
    read_records, reserve_prefix,
};
use crate::replay_window::GroupedIds;
use crate::state::State;
use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};
use std::io::Read;

/// The fixed fields of request type 7.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct WriteSetHeader {
    new_height: U64,
    payments_after: U64,
    change_count: U32,
    id_count: U32,
    payment_count: U32,
    hold_change_count: U32,
}

impl WriteSetHeader {
    /// The fields that rule version 1 lacks are 0.
    pub fn read_header(input: &mut impl Read, version: RuleVersion) -> Result<Self> {
        if version == RuleVersion::Two {
            return read_record(input, "apply header");
        }
        let new_height = read_record(input, "new_height")?;
        let [change_count, id_count] = read_record(input, "change_count and id_count")?;
        Ok(Self { new_height, change_count, id_count, ..Self::zeroed() })
    }

    fn get_counts(&self) -> [usize; 4] {
        [self.change_count, self.id_count, self.payment_count, self.hold_change_count].map(|count| count.get() as usize)
    }

    pub fn compute_record_bytes(&self) -> usize {
        let [change_count, id_count, payment_count, hold_change_count] = self.get_counts();
        change_count * size_of::<Change<Account>>()
            + (id_count + payment_count) * size_of::<TransactionId>()
            + hold_change_count * size_of::<Change<Hold>>()
    }
}

/// Applies the records that follow `header` in `input`, and returns `state_root`.
pub fn apply_write_set(
    state: &mut State,
    version: RuleVersion,
    header: &WriteSetHeader,
    input: &mut (impl Read + Send),
) -> Result<Digest> {
    let snapshot = &mut state.committed;
    let (height, new_height, payments_after) = (snapshot.height, header.new_height.get(), header.payments_after.get());
    ensure!(
        new_height > height && new_height < HEIGHT_LIMIT,
        "new_height {new_height} must be above the state's height {height} and below 2^63"
    );
    ensure!(
        (snapshot.payments_after..=new_height).contains(&payments_after),
        "payments_after {payments_after} is outside {} to {new_height}",
        snapshot.payments_after
    );
    (snapshot.version, snapshot.height, snapshot.payments_after) = (version, new_height, payments_after);
    // Removals come first, because a merged write set can consume the id of a removed payment again.
    state.payment_window.remove_hashes(payments_after);
    state.replay_window.remove_hashes(new_height);

    let [change_count, id_count, payment_count, hold_change_count] = header.get_counts();
    let (mut min_id, mut min_height, mut min_slot_index) = (0, height + 1, 0);
    process_stream(input, change_count, "changes", |changes| apply_changes(state, changes, &mut min_id))?;
    process_stream(input, id_count, "transaction ids", |ids| apply_ids(state, ids))?;
    process_stream(input, payment_count, "payments", |payments| apply_payments(state, payments, &mut min_height))?;
    process_stream(input, hold_change_count, "hold changes", |changes| {
        apply_hold_changes(state, changes, &mut min_slot_index)
    })?;
    state.finish_update()
}

/// Checks that the ids ascend from `min_id`, stay below `id_limit` and leave no gap. Advances `min_id`.
fn check_ids<T>(changes: &[Change<T>], min_id: &mut u32, record_count: u32, id_limit: u32) -> Result<()> {
    for id in changes.iter().map(|change| change.id.get()) {
        let record_count = record_count.max(*min_id);
        ensure!(id >= *min_id, "id {id} follows id {}: ids must be strictly ascending", *min_id - 1);
        ensure!(id <= record_count, "id {id} exceeds the record count {record_count}");
        ensure!(id < id_limit, "id {id} is not below the limit {id_limit}");
        *min_id = id + 1;
    }
    Ok(())
}

fn apply_changes(state: &mut State, changes: &[Change<Account>], min_id: &mut u32) -> Result<()> {
    let snapshot = &mut state.committed;
    let account_count = snapshot.accounts.record_count;
    check_ids(changes, min_id, account_count, MAX_ACCOUNTS).context("invalid account change")?;
    let mut replaced = changes[..changes.partition_point(|change| change.id.get() < account_count)].to_vec();
    state.account_tree.load_records(snapshot.accounts, &mut replaced);
    changes.iter().for_each(|change| snapshot.totals.add_account(&change.record));
    replaced.iter().for_each(|change| snapshot.totals.remove_account(&change.record));
    snapshot.accounts = state.account_tree.write_changes(snapshot.accounts, changes, WriteMode::InPlace)?;
    Ok(())
}

fn apply_ids(state: &mut State, ids: &[TransactionId]) -> Result<()> {
    let new_height = state.committed.height;
    let max_expiry = new_height + state.committed.version.get_lifetime_limit();
    for expiry in ids.iter().map(TransactionId::get_expiry) {
        ensure!(expiry <= max_expiry, "expiry {expiry} exceeds {max_expiry}, the limit for new_height {new_height}");
    }
    state.replay_window.append_hashes(&GroupedIds::new(ids, new_height + 1).additions);
    Ok(())
}

fn apply_payments(state: &mut State, payments: &[TransactionId], min_height: &mut u64) -> Result<()> {
    let new_height = state.committed.height;
    let mut additions = Vec::new();
    for bucket in payments.chunk_by(|left, right| left.get_expiry() == right.get_expiry()) {
        let key = bucket[0].get_expiry();
        ensure!(
            (*min_height..=new_height).contains(&key),
            "payment height {key} is outside {min_height} to {new_height}"
        );
        *min_height = key;
        if key > state.committed.payments_after {
            additions.push(Addition { key, hashes: bucket.iter().map(|payment| payment.hash).collect() });
        }
    }
    state.payment_window.append_hashes(&additions);
    Ok(())
}

fn apply_hold_changes(state: &mut State, changes: &[Change<Hold>], min_slot_index: &mut u32) -> Result<()> {
    let snapshot = &mut state.committed;
    check_ids(changes, min_slot_index, snapshot.slots.record_count, MAX_HOLDS).context("invalid hold change")?;
    for change in changes {
        let previous = state.holds.load_slot(change.id.get(), change.record, snapshot.accounts.record_count)?;
        snapshot.totals.supply += u128::from(change.record.amount.get());
        snapshot.totals.supply -= u128::from(previous.amount.get());
    }
    snapshot.slots = state.slot_tree.write_changes(snapshot.slots, changes, WriteMode::InPlace)?;
    Ok(())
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
