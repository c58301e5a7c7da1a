//! Validates and applies a write set (E17, V23) while it is read.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};

use crate::mapped::MappedArray;
use crate::payments::PaymentWindow;
use crate::records::{Account, Change, HEIGHT_LIMIT, Hold, RuleVersion, TransactionId};
use crate::state::CommittedState;
use crate::totals::PagedRecord;
use crate::tree::TreeOverlay;
use crate::workers::Workers;

/// A write set is merged in batches of this many records, which bounds the size of the overlay.
const APPLY_BATCH_RECORDS: usize = 1 << 18;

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

/// After an error `state` is undefined, which X2 permits.
pub fn apply_write_set(
    workers: &Workers,
    state: &mut CommittedState,
    version: RuleVersion,
    header: &WriteSetHeader,
    input: &mut impl Read,
) -> Result<()> {
    state.supply = state.get_supply_for_version(version)?;
    let (height, new_height) = (state.window.get_height(), header.new_height);
    ensure!(new_height > height, "new_height {new_height} is not above the state's height {height}");
    ensure!(new_height < HEIGHT_LIMIT, "new_height {new_height} is not below 2^63");

    let (mut overlay, mut min_id) = (TreeOverlay::default(), 0);
    read_batches(input, header.change_count, |changes| {
        validate_changes(changes, state.accounts.get_records().len(), &mut min_id).context("account changes")?;
        state.accounts.build_overlay(workers, changes, &mut overlay);
        state.accounts.merge_overlay(workers, changes, &overlay)
    })?;

    let max_expiry = new_height + version.get_lifetime_limit();
    read_batches(input, header.id_count, |ids: &[TransactionId]| {
        for expiry in ids.iter().map(TransactionId::get_expiry) {
            ensure!(expiry <= max_expiry, "expiry {expiry} exceeds {max_expiry}, the limit at new_height {new_height}");
        }
        let overlay = state.window.build_overlay(workers, new_height, ids.iter());
        state.window.merge_overlay(workers, overlay)
    })?;
    if version == RuleVersion::One {
        return Ok(());
    }

    apply_payments(&mut state.payments, height, header, input)?;
    min_id = 0;
    read_batches(input, header.hold_change_count, |changes| {
        let slots = state.holds.get_slots();
        validate_changes(changes, slots.get_records().len(), &mut min_id).context("hold changes")?;
        slots.build_overlay(workers, changes, &mut overlay);
        state.holds.merge_overlay(workers, changes, &overlay)
    })?;
    state.supply = Some(state.compute_supply()?);
    Ok(())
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
    window: &mut PaymentWindow,
    height: u64,
    header: &WriteSetHeader,
    input: &mut impl Read,
) -> Result<()> {
    let WriteSetHeader { new_height, payments_after, .. } = *header;
    let previous = window.get_payments_after();
    ensure!(
        (previous..=new_height).contains(&payments_after),
        "payments_after {payments_after} is outside {previous} to {new_height}"
    );
    window.remove_buckets(payments_after);
    let mut min_key = height + 1;
    read_batches(input, header.payment_count, |payments: &[TransactionId]| {
        for run in payments.chunk_by(|left, right| left.get_expiry() == right.get_expiry()) {
            let key = run[0].get_expiry();
            ensure!(
                (min_key..=new_height).contains(&key),
                "payment height {key} is out of order or out of range: expected {min_key} to {new_height}"
            );
            min_key = key;
            if key > payments_after {
                window.append_hashes(key, &run.iter().map(|payment| payment.hash).collect::<Vec<_>>())?;
            }
        }
        Ok(())
    })
}

/// Reads `record_count` records in batches. With no records, `process_batch` is called once with an empty batch.
fn read_batches<T: Pod>(
    input: &mut impl Read,
    record_count: u32,
    mut process_batch: impl FnMut(&[T]) -> Result<()>,
) -> Result<()> {
    let mut batch = MappedArray::<T>::default();
    let mut remaining_count = record_count as usize;
    loop {
        batch.resize(remaining_count.min(APPLY_BATCH_RECORDS))?;
        input.read_exact(bytemuck::cast_slice_mut(&mut batch)).context("cannot read the write set")?;
        process_batch(&batch)?;
        remaining_count -= batch.len();
        if remaining_count == 0 {
            return Ok(());
        }
    }
}
