//! Write set application (E17, V23, V48, X17). It writes in place, because an apply cannot be undone and an invalid
//! one terminates the process.

use crate::account_store::AccountStore;
use crate::branch_proof::BRANCH_ACCOUNTS;
use crate::bucket_roots::Addition;
use crate::hashing::Digest;
use crate::order_window::{OrderWindow, WindowBounds, group_keys};
use crate::parallel::join_tasks;
use crate::record_tree::{CHANGES_PER_BATCH, Version};
use crate::records::{
    Account, Change, HEIGHT_LIMIT, Hold, MAX_ACCOUNTS, MAX_HOLDS, RuleVersion, SECOND_LIMIT, TransactionId, U32, U64,
    WindowKey, read_record, read_records, reserve_prefix,
};
use crate::replay_window::GroupedIds;
use crate::state::State;
use crate::totals::{OpenedCounts, Totals};
use anyhow::{Context, Result, bail, ensure};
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
    check_new_height(height, new_height)?;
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

/// The fields that request type 12 adds to type 10.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct PartialFields {
    account_count: U64,
    supply: U64,
}

/// The fixed fields of request type 10 or 12.
pub struct OrderWriteSetHeader {
    new_height: U64,
    floor_ms: U64,
    carry_second: U64,
    partial_fields: Option<PartialFields>,
    seal_cursor: WindowKey,
    /// Of the changes or branch changes, the additions and the hold changes.
    counts: [U32; 3],
}

impl OrderWriteSetHeader {
    pub fn read_header(input: &mut impl Read, is_partial: bool) -> Result<Self> {
        let [new_height, floor_ms, carry_second] = read_record(input, "apply header")?;
        let partial_fields = is_partial.then(|| read_record(input, "account_count and supply")).transpose()?;
        let (seal_cursor, counts) = (read_record(input, "seal_cursor")?, read_record(input, "apply counts")?);
        Ok(Self { new_height, floor_ms, carry_second, partial_fields, seal_cursor, counts })
    }

    pub fn compute_record_bytes(&self) -> usize {
        let (opened_count_bytes, change_size) = match self.partial_fields {
            Some(_) => (size_of::<OpenedCounts>(), size_of::<Change<Digest>>()),
            None => (0, size_of::<Change<Account>>()),
        };
        let record_sizes = [change_size, size_of::<WindowKey>(), size_of::<Change<Hold>>()];
        let record_bytes = self.counts.iter().zip(record_sizes).map(|(count, size)| count.get() as usize * size);
        opened_count_bytes + record_bytes.sum::<usize>()
    }
}

/// Like `apply_write_set`, under rule version 4 (V48, X17).
pub fn apply_order_write_set(
    state: &mut State,
    header: &OrderWriteSetHeader,
    input: &mut (impl Read + Send),
) -> Result<Digest> {
    let (previous, new_height) = (state.committed.bounds, header.new_height.get());
    let bounds @ WindowBounds { floor_ms, seal_cursor } =
        WindowBounds { floor_ms: header.floor_ms.get(), seal_cursor: header.seal_cursor };
    check_new_height(state.committed.height, new_height)?;
    ensure!(floor_ms >= previous.floor_ms, "floor_ms {floor_ms} is below the state's {}", previous.floor_ms);
    ensure!(
        seal_cursor >= previous.seal_cursor,
        "seal_cursor (second {}) is below the state's (second {})",
        seal_cursor.get_second(),
        previous.seal_cursor.get_second()
    );
    let mut window = match state.order_window.take() {
        Some(window) => window,
        None => {
            let carry_second = header.carry_second.get();
            ensure!(carry_second < SECOND_LIMIT, "carry_second {carry_second} is not below 2^54");
            let window = OrderWindow::from_payments(&state.payment_window, carry_second);
            state.drop_earlier_windows();
            window
        }
    };
    let snapshot = &mut state.committed;
    (snapshot.version, snapshot.height, snapshot.bounds) = (RuleVersion::Four, new_height, bounds);
    // Removals come first, so that the additions reuse their memory.
    window.remove_buckets(&bounds);

    let [change_count, addition_count, hold_change_count] = header.counts.map(|count| count.get() as usize);
    let (mut min_id, mut min_slot_index, min_second) = (0, 0, bounds.get_min_second());
    match header.partial_fields {
        Some(fields) => apply_branch_changes(state, fields, change_count, input)?,
        None => process_stream(input, change_count, "changes", |changes| apply_changes(state, changes, &mut min_id))?,
    }
    process_stream(input, addition_count, "additions", |keys: &[WindowKey]| {
        let max_second = keys.iter().map(WindowKey::get_second).max().unwrap_or(0);
        ensure!(max_second < SECOND_LIMIT, "the second {max_second} of an addition is not below 2^54");
        window.load_hashes(&group_keys(keys.iter().copied().filter(|key| key.get_second() >= min_second)));
        Ok(())
    })?;
    process_stream(input, hold_change_count, "hold changes", |changes| {
        apply_hold_changes(state, changes, &mut min_slot_index)
    })?;
    state.order_window = Some(window);
    state.finish_update()
}

fn check_new_height(height: u64, new_height: u64) -> Result<()> {
    ensure!(
        new_height > height && new_height < HEIGHT_LIMIT,
        "new_height {new_height} must be above the state's height {height} and below 2^63"
    );
    Ok(())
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
    let AccountStore::Full(tree) = &mut state.accounts else { bail!("a partial state takes no account changes") };
    tree.load_records(snapshot.accounts, &mut replaced);
    changes.iter().for_each(|change| snapshot.totals.add_account(&change.record, snapshot.version));
    replaced.iter().for_each(|change| snapshot.totals.remove_account(&change.record, snapshot.version));
    snapshot.accounts = tree.load_changes(snapshot.accounts, changes)?;
    Ok(())
}

/// X17. Reads the opened counts and `change_count` branch changes.
fn apply_branch_changes(
    state: &mut State,
    fields: PartialFields,
    change_count: usize,
    input: &mut (impl Read + Send),
) -> Result<()> {
    let AccountStore::Partial { tree, .. } = &mut state.accounts else { bail!("a full state takes no branch changes") };
    let (account_count, previous_count) = (fields.account_count.get(), state.committed.accounts.record_count);
    ensure!(
        (previous_count.into()..=MAX_ACCOUNTS.into()).contains(&account_count),
        "account_count {account_count} is outside {previous_count} to {MAX_ACCOUNTS}"
    );
    state.committed.totals = Totals::read_totals(input, fields.supply.get())?;
    let (branch_count, mut min_index) = ((account_count as u32).div_ceil(BRANCH_ACCOUNTS), 0);
    process_stream(input, change_count, "branch changes", |changes: &[Change<Digest>]| {
        check_ids(changes, &mut min_index, tree.count_branches(), branch_count).context("invalid branch change")?;
        tree.swap_roots(&mut changes.to_vec());
        Ok(())
    })?;
    ensure!(tree.count_branches() == branch_count, "the new branch {} has no change", tree.count_branches());
    state.committed.accounts = Version::from_root(tree.get_merkle_root(), account_count as u32);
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
        let previous =
            state.holds.load_slot(change.id.get(), change.record, snapshot.accounts.record_count, snapshot.version)?;
        if !state.accounts.is_partial() {
            snapshot.totals.supply += change.record.get_base_amount();
            snapshot.totals.supply -= previous.get_base_amount();
        }
    }
    snapshot.slots = state.slot_tree.load_changes(snapshot.slots, changes)?;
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
