//! Checkpoint import (E18, V24).

use crate::bucket_roots::Addition;
use crate::hashing::Digest;
use crate::holds::HoldTable;
use crate::payment_window::PaymentWindow;
use crate::record_tree::{RecordTree, Version};
use crate::records::{
    Account, HEIGHT_LIMIT, Hold, MAX_ACCOUNTS, MAX_HOLDS, RuleVersion, ShortHash, U32, U64, read_record,
};
use crate::replay_window::ReplayWindow;
use crate::state::{Snapshot, State};
use crate::totals::Totals;
use crate::write_set::process_stream;
use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};
use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, PoisonError};

const MAGIC: [u8; 8] = *b"QLEDGERC";
const BUCKET_HEADER_BYTES: u64 = 16;
const HASH_BYTES: u64 = size_of::<ShortHash>() as u64;
/// Bounds the temporary memory for reading a window.
const HASHES_PER_BATCH: usize = 1 << 16;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    format_version: U32,
    bucket_count: U32,
    height: U64,
    account_count: U64,
    payment_bucket_count: U32,
    slot_count: U32,
    supply: U64,
    payments_after: U64,
    padding: [u8; 4040],
}

struct BucketExtent {
    key: u64,
    offset: u64,
    hash_count: usize,
}

/// The locations of the parts that follow the accounts.
struct Layout {
    replay_buckets: Vec<BucketExtent>,
    payment_buckets: Vec<BucketExtent>,
    slots_offset: u64,
}

/// Loads the checkpoint at `path` and returns the state with its `state_root`.
pub fn import_checkpoint(path: &str, max_version: RuleVersion) -> Result<(State, Digest)> {
    // Opening a FIFO would block, so the type is checked first.
    ensure!(std::fs::metadata(path)?.is_file(), "the path is not a regular file");
    let file = File::open(path)?;
    let (header, version) = read_header(&file, max_version)?;
    let layout = read_layout(&file, &header, version)?;

    // The accounts follow the windows: a thread that waits for a window's subtask could steal half of them.
    let mut replay_window = ReplayWindow::default();
    let mut payment_window = PaymentWindow::new(layout.payment_buckets.iter().map(|extent| extent.hash_count).sum());
    let (payment_result, replay_result) = rayon::join(
        || read_buckets(&file, &layout.payment_buckets, |additions| payment_window.append_hashes(additions)),
        || read_buckets(&file, &layout.replay_buckets, |additions| replay_window.append_hashes(additions)),
    );
    payment_result.and(replay_result)?;
    let (account_tree, accounts, mut totals) = read_accounts(&file, header.account_count.get() as u32)?;

    let (slot_tree, slots) = RecordTree::build_tree(header.slot_count.get(), |first_index, slots: &mut [Hold]| {
        read_records_at(&file, layout.slots_offset, first_index, slots)
    })?;
    let (mut holds, mut slot_indexes) = (HoldTable::new(), 0..);
    (&file).seek(SeekFrom::Start(layout.slots_offset))?;
    process_stream(&mut &file, slots.record_count as usize, "slots", |batch: &[Hold]| {
        for (&hold, slot_index) in batch.iter().zip(&mut slot_indexes) {
            holds.load_slot(slot_index, hold, accounts.record_count)?;
            totals.supply += u128::from(hold.amount.get());
        }
        Ok(())
    })?;
    let supply = header.supply.get();
    ensure!(
        version == RuleVersion::One || totals.supply == supply.into(),
        "the header's supply is {supply}, but the balances and holds add up to {}",
        totals.supply
    );

    let (height, payments_after) = (header.height.get(), header.payments_after.get());
    let committed = Snapshot { version, height, payments_after, accounts, slots, totals };
    let mut state = State { committed, pending: None, account_tree, slot_tree, holds, replay_window, payment_window };
    let state_root = state.finish_update()?;
    Ok((state, state_root))
}

fn read_header(mut file: &File, max_version: RuleVersion) -> Result<(Header, RuleVersion)> {
    let header: Header = read_record(&mut file, "checkpoint header")?;
    ensure!(header.magic == MAGIC, "the magic is \"{}\", expected \"QLEDGERC\"", header.magic.escape_ascii());
    let format_version = header.format_version.get();
    let version = RuleVersion::from_number(format_version)
        .filter(|&version| version <= max_version)
        .with_context(|| format!("the format version is {format_version}, expected 1 to {}", max_version as u32))?;
    let padding_start = if version == RuleVersion::One { 32 } else { 56 };
    ensure!(
        bytemuck::bytes_of(&header)[padding_start..].iter().all(|&byte| byte == 0),
        "header bytes {padding_start} to 4095 are not all zero"
    );
    let (height, account_count) = (header.height.get(), header.account_count.get());
    let (payments_after, slot_count) = (header.payments_after.get(), header.slot_count.get());
    ensure!(height < HEIGHT_LIMIT, "height {height} is not below 2^63");
    ensure!(
        (1..=u64::from(MAX_ACCOUNTS)).contains(&account_count),
        "account_count {account_count} is outside 1 to {MAX_ACCOUNTS}"
    );
    ensure!(payments_after <= height, "payments_after {payments_after} exceeds height {height}");
    ensure!(slot_count <= MAX_HOLDS, "slot_count {slot_count} exceeds {MAX_HOLDS}");
    Ok((header, version))
}

/// Validates the bucket headers and the file length before anything is allocated for the contents.
fn read_layout(file: &File, header: &Header, version: RuleVersion) -> Result<Layout> {
    let height = header.height.get();
    let mut offset = size_of::<Header>() as u64 + header.account_count.get() * size_of::<Account>() as u64;
    let expiries = height + 1..=height + version.get_lifetime_limit();
    let replay_buckets =
        locate_buckets(file, &mut offset, header.bucket_count.get(), expiries).context("invalid replay window")?;
    let keys = header.payments_after.get() + 1..=height;
    let payment_buckets =
        locate_buckets(file, &mut offset, header.payment_bucket_count.get(), keys).context("invalid payment window")?;
    let expected_length = offset + u64::from(header.slot_count.get()) * size_of::<Hold>() as u64;
    let file_length = file.metadata()?.len();
    ensure!(file_length == expected_length, "the file has {file_length} bytes, expected {expected_length}");
    Ok(Layout { replay_buckets, payment_buckets, slots_offset: offset })
}

/// Lists the buckets that start at `offset`, and advances it past them.
fn locate_buckets(
    file: &File,
    offset: &mut u64,
    bucket_count: u32,
    keys: RangeInclusive<u64>,
) -> Result<Vec<BucketExtent>> {
    let file_length = file.metadata()?.len();
    let (mut min_key, max_key) = keys.into_inner();
    let mut extents = Vec::new();
    for bucket_index in 0..bucket_count {
        ensure!(
            *offset + BUCKET_HEADER_BYTES <= file_length,
            "the file has {file_length} bytes, but bucket {bucket_index} starts at offset {offset}"
        );
        let mut fields = [U64::zeroed(); 2];
        file.read_exact_at(bytemuck::bytes_of_mut(&mut fields), *offset)?;
        *offset += BUCKET_HEADER_BYTES;
        let [key, hash_count] = fields.map(U64::get);
        let max_hash_count = (file_length - *offset) / HASH_BYTES;
        ensure!(
            (min_key..=max_key).contains(&key),
            "bucket {bucket_index} has key {key}, expected {min_key} to {max_key}"
        );
        ensure!(
            (1..=max_hash_count).contains(&hash_count),
            "bucket {bucket_index} has hash_count {hash_count}, but the file's length allows 1 to {max_hash_count}"
        );
        extents.push(BucketExtent { key, offset: *offset, hash_count: hash_count as usize });
        *offset += hash_count * HASH_BYTES;
        min_key = key + 1;
    }
    Ok(extents)
}

/// Fills `records` from index `first_index` of the list at `list_offset`.
fn read_records_at<T: Pod>(file: &File, list_offset: u64, first_index: u32, records: &mut [T]) -> Result<()> {
    let offset = list_offset + u64::from(first_index) * size_of::<T>() as u64;
    file.read_exact_at(bytemuck::cast_slice_mut(records), offset)
        .with_context(|| format!("cannot read offset {offset}"))
}

fn read_accounts(file: &File, account_count: u32) -> Result<(RecordTree<Account>, Version, Totals)> {
    let totals = Mutex::new(Totals::new());
    let (tree, accounts) = RecordTree::build_tree(account_count, |first_id, accounts| {
        read_records_at(file, size_of::<Header>() as u64, first_id, accounts)?;
        let mut run_totals = Totals::new();
        accounts.iter().for_each(|account| run_totals.add_account(account));
        totals.lock().unwrap_or_else(PoisonError::into_inner).add_totals(&run_totals);
        Ok(())
    })?;
    Ok((tree, accounts, totals.into_inner().unwrap_or_else(PoisonError::into_inner)))
}

/// Passes the buckets to `append` in batches, each of which has distinct keys.
fn read_buckets(file: &File, extents: &[BucketExtent], mut append: impl FnMut(&[Addition])) -> Result<()> {
    let (mut additions, mut batch_length) = (Vec::new(), 0);
    for extent in extents {
        for start_index in (0..extent.hash_count).step_by(HASHES_PER_BATCH) {
            let mut hashes: Vec<ShortHash> =
                bytemuck::zeroed_vec(HASHES_PER_BATCH.min(extent.hash_count - start_index));
            file.read_exact_at(hashes.as_flattened_mut(), extent.offset + start_index as u64 * HASH_BYTES)?;
            batch_length += hashes.len();
            additions.push(Addition { key: extent.key, hashes });
            if batch_length >= HASHES_PER_BATCH {
                append(&std::mem::take(&mut additions));
                batch_length = 0;
            }
        }
    }
    append(&additions);
    Ok(())
}
