//! Validates and applies a write set (E17, V23) while it is read.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};

use crate::bucket::RunBuffer;
use crate::holds::HoldTable;
use crate::pages::PageStore;
use crate::payments::PaymentWindow;
use crate::records::{Account, Change, HEIGHT_LIMIT, Hold, RuleVersion, TransactionId};
use crate::state::CommittedState;
use crate::totals::PagedRecord;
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

/// Reused between requests, so that they cause no page faults.
#[derive(Default)]
pub struct ApplyBuffers {
    changes: Vec<Change<Account>>,
    accounts_overlay: TreeOverlay,
    ids: Vec<TransactionId>,
    window_overlay: WindowOverlay,
    payments: Vec<TransactionId>,
    payment_runs: RunBuffer,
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
    ensure!(new_height > height, "new_height {new_height} is not above the state's height {height}");
    ensure!(new_height < HEIGHT_LIMIT, "new_height {new_height} is not below 2^63");

    let CommittedState { accounts, window, payments, holds, .. } = state;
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
    validate_changes(changes, accounts.get_records().len(), min_id).context("account changes")?;
    accounts.build_overlay(workers, changes, overlay);
    accounts.merge_overlay(workers, changes, overlay)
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
        validate_changes(changes, slots.get_records().len(), &mut min_id).context("hold changes")?;
        slots.build_overlay(workers, changes, &mut overlay);
        holds.merge_overlay(workers, changes, &overlay)
    };
    read_batches(input, change_count, &mut Vec::new(), apply_batch)
}

/// `min_id` is the lowest id that the next change may have, and carries over between batches.
fn validate_changes<T: PagedRecord>(changes: &[Change<T>], mut record_count: usize, min_id: &mut usize) -> Result<()> {
    for id in changes.iter().map(|change| change.id as usize) {
        ensure!(id >= *min_id, "ids are not strictly ascending: {id} follows {}", *min_id - 1);
        ensure!(id < T::MAX_COUNT, "id {id} is not below the limit {}", T::MAX_COUNT);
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
