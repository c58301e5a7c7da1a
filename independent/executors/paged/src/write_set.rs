//! Validates and applies a write set (E17, V23, V48, X17) while it is read.

use std::io::Read;

use anyhow::{Context, Result, bail, ensure};
use bytemuck::{Pod, Zeroable};

use crate::branches::{BranchStore, OpenedCounts, count_branches};
use crate::bucket::RunBuffer;
use crate::holds::HoldTable;
use crate::orders::{Additions, Bounds, OrderWindow};
use crate::pages::PageStore;
use crate::payments::PaymentWindow;
use crate::records::{
    Account, Change, Digest, HEIGHT_LIMIT, Hold, MAX_ACCOUNTS, MAX_HOLDS, RuleVersion, SECOND_LIMIT, TransactionId,
    WindowKey,
};
use crate::state::{Accounts, CommittedState};
use crate::totals::Totals;
use crate::tree::TreeOverlay;
use crate::window::{Window, WindowOverlay};
use crate::workers::Workers;

/// A write set is merged in batches of this many records, which bounds the size of the overlay.
const APPLY_BATCH_RECORDS: usize = 1 << 18;
/// The buffers of a larger write set are freed after it.
const MAX_RETAINED_BYTES: usize = 1 << 20;

/// The fixed fields of an `apply` request of version 2. Those that version 1 lacks are 0 for it.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct WriteSetHeader {
    pub new_height: u64,
    pub payments_after: u64,
    pub change_count: u32,
    pub id_count: u32,
    pub payment_count: u32,
    pub hold_change_count: u32,
}

impl WriteSetHeader {
    pub fn count_record_bytes(&self) -> usize {
        self.change_count as usize * size_of::<Change<Account>>()
            + (self.id_count as usize + self.payment_count as usize) * size_of::<TransactionId>()
            + self.hold_change_count as usize * size_of::<Change<Hold>>()
    }
}

/// The fixed fields of an `apply` request of version 4, without the opened counts.
#[derive(Debug)]
pub struct OrderWriteSetHeader {
    pub new_height: u64,
    pub floor_ms: u64,
    pub carry_second: u64,
    /// `account_count` and `supply`, which only the write set of a partial state has.
    pub partial_totals: Option<[u64; 2]>,
    pub seal_cursor: WindowKey,
    /// For a partial state, `branch_count`.
    pub change_count: u32,
    pub addition_count: u32,
    pub hold_change_count: u32,
}

impl OrderWriteSetHeader {
    pub fn count_record_bytes(&self) -> usize {
        let account_bytes = match self.partial_totals {
            Some(_) => size_of::<OpenedCounts>() + self.change_count as usize * size_of::<Change<Digest>>(),
            None => self.change_count as usize * size_of::<Change<Account>>(),
        };
        account_bytes
            + self.addition_count as usize * size_of::<WindowKey>()
            + self.hold_change_count as usize * size_of::<Change<Hold>>()
    }
}

/// Reused between requests, so that they cause no page faults.
#[derive(Default)]
pub struct ApplyBuffers {
    changes: Vec<Change<Account>>,
    branch_changes: Vec<Change<Digest>>,
    accounts_overlay: TreeOverlay,
    ids: Vec<TransactionId>,
    window_overlay: WindowOverlay,
    payments: Vec<TransactionId>,
    payment_runs: RunBuffer,
    keys: Vec<WindowKey>,
    additions: Additions,
}

fn validate_new_height(height: u64, new_height: u64) -> Result<()> {
    ensure!(new_height > height, "new_height {new_height} is not above the state's height {height}");
    ensure!(new_height < HEIGHT_LIMIT, "new_height {new_height} is not below 2^63");
    Ok(())
}

/// V48 and X17. After an error `state` is undefined, which X2 permits.
pub fn apply_order_write_set(
    workers: &Workers,
    state: &mut CommittedState,
    buffers: &mut ApplyBuffers,
    header: &OrderWriteSetHeader,
    input: &mut (impl Read + Send),
) -> Result<()> {
    let OrderWriteSetHeader { new_height, floor_ms, carry_second, seal_cursor, .. } = *header;
    state.get_supply_for_version(RuleVersion::Four)?;
    validate_new_height(state.window.get_height(), new_height)?;
    let bounds = Bounds { floor_ms, seal_cursor };
    let mut orders = match state.orders.take() {
        Some(orders) => orders,
        None => {
            ensure!(carry_second < SECOND_LIMIT, "carry_second {carry_second} is not below 2^54");
            OrderWindow::from_payments(workers, bounds, &state.payments, carry_second)?
        }
    };
    let Bounds { floor_ms: old_floor_ms, seal_cursor: old_cursor } = orders.get_bounds();
    ensure!(floor_ms >= old_floor_ms, "floor_ms {floor_ms} is below the state's {old_floor_ms}");
    ensure!(seal_cursor >= old_cursor, "seal_cursor {seal_cursor:?} is below the state's {old_cursor:?}");
    orders.advance_bounds(bounds);
    orders.remove_buckets(bounds.get_min_second());
    state.reset_height_windows(new_height);

    let (CommittedState { accounts, holds, .. }, mut min_id) = (&mut *state, 0);
    let apply_keys = |keys: &[WindowKey]| {
        buffers.additions.replace_keys(keys);
        let runs = buffers.additions.list_runs(bounds.get_min_second());
        let max_second = runs.last().map_or(0, |run| run.key);
        ensure!(max_second < SECOND_LIMIT, "second {max_second} of an addition is not below 2^54");
        orders.append_runs(workers, &runs)
    };
    let apply_remainder = |input: &mut _| {
        read_section(workers, input, header.addition_count, &mut buffers.keys, apply_keys, |input| {
            apply_hold_changes(workers, holds, header.hold_change_count, input)
        })
    };
    let overlay = &mut buffers.accounts_overlay;
    match (accounts, header.partial_totals) {
        (Accounts::Full(pages), None) => {
            let apply_changes = |changes: &[_]| apply_account_changes(workers, pages, changes, &mut min_id, overlay);
            read_section(workers, input, header.change_count, &mut buffers.changes, apply_changes, apply_remainder)?;
        }
        (Accounts::Partial(branches), Some([account_count, _])) => {
            let (account_count, old_count) = (account_count as usize, branches.account_count);
            ensure!(
                (old_count..=MAX_ACCOUNTS).contains(&account_count),
                "account_count {account_count} is outside {old_count} to {MAX_ACCOUNTS}"
            );
            let mut opened_counts = OpenedCounts::zeroed();
            input.read_exact(bytemuck::bytes_of_mut(&mut opened_counts)).context("cannot read the opened counts")?;
            (branches.account_count, branches.opened_counts) = (account_count, Totals::from_counts(&opened_counts));
            let apply_changes = |changes: &[_]| apply_branch_changes(workers, branches, changes, &mut min_id, overlay);
            read_section(
                workers,
                input,
                header.change_count,
                &mut buffers.branch_changes,
                apply_changes,
                apply_remainder,
            )?;
            let branch_count = branches.get_roots().len();
            ensure!(branch_count == count_branches(account_count), "the new branch {branch_count} has no change");
        }
        _ => bail!("the write set and the state are not both full or both partial"),
    }
    state.orders = Some(orders);
    state.supply = Some(header.partial_totals.map_or_else(|| state.compute_supply(), |[_, supply]| Ok(supply))?);
    if header.count_record_bytes() > MAX_RETAINED_BYTES {
        *buffers = ApplyBuffers::default();
    }
    Ok(())
}

/// After an error `state` is undefined, which X2 permits.
pub fn apply_write_set(
    workers: &Workers,
    state: &mut CommittedState,
    buffers: &mut ApplyBuffers,
    version: RuleVersion,
    header: &WriteSetHeader,
    input: &mut (impl Read + Send),
) -> Result<()> {
    state.supply = state.get_supply_for_version(version)?;
    let (height, new_height) = (state.window.get_height(), header.new_height);
    validate_new_height(height, new_height)?;

    let CommittedState { accounts: Accounts::Full(accounts), window, payments, holds, .. } = state else {
        bail!("a partial state accepts only a write set of version 4")
    };
    let mut min_id = 0;
    let apply_changes =
        |changes: &[_]| apply_account_changes(workers, accounts, changes, &mut min_id, &mut buffers.accounts_overlay);
    let apply_ids = |ids: &[_]| apply_ids(workers, window, version, new_height, ids, &mut buffers.window_overlay);
    let apply_version_2_sections = |input: &mut _| {
        if version == RuleVersion::One {
            return Ok(());
        }
        apply_payments(workers, payments, height, header, input, &mut buffers.payments, &mut buffers.payment_runs)?;
        apply_hold_changes(workers, holds, header.hold_change_count, input)
    };
    read_section(workers, input, header.change_count, &mut buffers.changes, apply_changes, |input| {
        read_section(workers, input, header.id_count, &mut buffers.ids, apply_ids, apply_version_2_sections)
    })?;
    if version == RuleVersion::Two {
        state.supply = Some(state.compute_supply()?);
    }
    if header.count_record_bytes() > MAX_RETAINED_BYTES {
        *buffers = ApplyBuffers::default();
    }
    Ok(())
}

fn apply_account_changes(
    workers: &Workers,
    accounts: &mut PageStore<Account>,
    changes: &[Change<Account>],
    min_id: &mut usize,
    overlay: &mut TreeOverlay,
) -> Result<()> {
    validate_changes(changes, accounts.get_records().len(), MAX_ACCOUNTS, min_id).context("account changes")?;
    accounts.build_overlay(workers, changes, overlay);
    accounts.merge_overlay(workers, changes, overlay)
}

fn apply_branch_changes(
    workers: &Workers,
    branches: &mut BranchStore,
    changes: &[Change<Digest>],
    min_id: &mut usize,
    overlay: &mut TreeOverlay,
) -> Result<()> {
    let branch_count = branches.get_roots().len();
    validate_changes(changes, branch_count, count_branches(branches.account_count), min_id)
        .context("branch changes")?;
    branches.replace_roots(workers, branch_count.max(*min_id), changes, overlay)
}

fn apply_ids(
    workers: &Workers,
    window: &mut Window,
    version: RuleVersion,
    new_height: u64,
    ids: &[TransactionId],
    overlay: &mut WindowOverlay,
) -> Result<()> {
    let max_expiry = new_height + version.get_lifetime_limit();
    for expiry in ids.iter().map(TransactionId::get_expiry) {
        ensure!(expiry <= max_expiry, "expiry {expiry} exceeds {max_expiry}, the limit at new_height {new_height}");
    }
    window.build_overlay(workers, new_height, ids.iter(), overlay);
    window.merge_overlay(workers, overlay)
}

fn apply_hold_changes(
    workers: &Workers,
    holds: &mut HoldTable,
    change_count: u32,
    input: &mut impl Read,
) -> Result<()> {
    let (mut overlay, mut min_id) = (TreeOverlay::default(), 0);
    let apply_batch = |changes: &[Change<Hold>]| {
        let slots = holds.get_slots();
        validate_changes(changes, slots.get_records().len(), MAX_HOLDS, &mut min_id).context("hold changes")?;
        slots.build_overlay(workers, changes, &mut overlay);
        holds.merge_overlay(workers, changes, &overlay)
    };
    read_batches(input, change_count, &mut Vec::new(), apply_batch)
}

/// `min_id` is the lowest id that the next change may have, and carries over between batches.
fn validate_changes<T>(
    changes: &[Change<T>],
    mut record_count: usize,
    max_count: usize,
    min_id: &mut usize,
) -> Result<()> {
    for id in changes.iter().map(|change| change.id as usize) {
        ensure!(id >= *min_id, "ids are not strictly ascending: {id} follows {}", *min_id - 1);
        ensure!(id < max_count, "id {id} is not below the limit {max_count}");
        ensure!(id <= record_count, "id {id} exceeds the record count {record_count}");
        *min_id = id + 1;
        record_count = record_count.max(*min_id);
    }
    Ok(())
}

/// Step 3 of V23. `height` is the state's height before the write set.
fn apply_payments(
    workers: &Workers,
    window: &mut PaymentWindow,
    height: u64,
    header: &WriteSetHeader,
    input: &mut impl Read,
    batch: &mut Vec<TransactionId>,
    runs: &mut RunBuffer,
) -> Result<()> {
    let WriteSetHeader { new_height, payments_after, .. } = *header;
    let previous = window.get_payments_after();
    ensure!(
        (previous..=new_height).contains(&payments_after),
        "payments_after {payments_after} is outside {previous} to {new_height}"
    );
    window.remove_buckets(payments_after);
    let mut min_key = height + 1;
    read_batches(input, header.payment_count, batch, |payments| {
        for key in payments.iter().map(TransactionId::get_expiry) {
            ensure!(
                (min_key..=new_height).contains(&key),
                "payment height {key} is out of order or out of range: expected {min_key} to {new_height}"
            );
            min_key = key;
        }
        runs.replace_runs(payments.iter().filter(|payment| payment.get_expiry() > payments_after));
        window.append_runs(workers, &runs.list_runs())
    })?;
    window.update_index(workers);
    Ok(())
}

/// Like `read_batches`, but the last batch is processed while `read_remainder` handles the rest of `input`.
fn read_section<T: Pod, R: Read + Send>(
    workers: &Workers,
    input: &mut R,
    record_count: u32,
    batch: &mut Vec<T>,
    mut process_batch: impl FnMut(&[T]) -> Result<()>,
    read_remainder: impl FnOnce(&mut R) -> Result<()> + Send,
) -> Result<()> {
    let last_count = (record_count as usize).min(APPLY_BATCH_RECORDS);
    read_batches(input, record_count - last_count as u32, batch, &mut process_batch)?;
    read_batch(input, last_count, batch)?;
    let (result, remainder_result) = workers.join_tasks(last_count, || process_batch(batch), || read_remainder(input));
    result.and(remainder_result)
}

/// Reads `record_count` records, and calls `process_batch` for each `APPLY_BATCH_RECORDS` of them.
fn read_batches<T: Pod>(
    input: &mut impl Read,
    record_count: u32,
    batch: &mut Vec<T>,
    mut process_batch: impl FnMut(&[T]) -> Result<()>,
) -> Result<()> {
    for start in (0..record_count as usize).step_by(APPLY_BATCH_RECORDS) {
        read_batch(input, APPLY_BATCH_RECORDS.min(record_count as usize - start), batch)?;
        process_batch(batch)?;
    }
    Ok(())
}

fn read_batch<T: Pod>(input: &mut impl Read, record_count: usize, batch: &mut Vec<T>) -> Result<()> {
    batch.resize(record_count, T::zeroed());
    input.read_exact(bytemuck::cast_slice_mut(batch)).context("cannot read the write set")
}
