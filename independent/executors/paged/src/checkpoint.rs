//! Validates and loads a checkpoint file (E18, V24, V49, X13).

use std::fs::File;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};

use crate::branches::{BranchStore, OpenedCounts, count_branches};
use crate::bucket::{Accumulator, Bucket, Run, extend_accumulators};
use crate::hash_set::TransactionHashSet;
use crate::holds::HoldTable;
use crate::orders::{Bounds, OrderWindow};
use crate::pages::PageStore;
use crate::payments::PaymentWindow;
use crate::records::{
    Account, Digest, HEIGHT_LIMIT, Hold, IdHash, MAX_ACCOUNTS, MAX_HOLDS, RuleVersion, SECOND_LIMIT, TransactionHash,
    WindowKey,
};
use crate::state::{Accounts, CommittedState, State};
use crate::totals::PagedRecord;
use crate::window::Window;
use crate::workers::Workers;

const MAGIC: [u8; 8] = *b"QLEDGERC";
const PARTIAL_MAGIC: [u8; 8] = *b"QLEDGERP";
const ACCOUNTS_OFFSET: u64 = size_of::<Header>() as u64;
const BRANCH_ROOTS_OFFSET: u64 = ACCOUNTS_OFFSET + size_of::<OpenedCounts>() as u64;
/// 384 KiB, so that the hashes stay in the L2 cache. One thread loads each batch.
const REPLAY_BATCH_HASHES: usize = 1 << 14;
/// Threads share the hashing of each batch.
const PAYMENT_BATCH_HASHES: usize = 1 << 17;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    version: u32,
    bucket_count: u32,
    height: u64,
    account_count: u64,
    payment_bucket_count: u32,
    slot_count: u32,
    supply: u64,
    /// `payments_after`, or `floor_ms` in format version 4.
    window_bound: u64,
    seal_cursor: WindowKey,
    padding: [u8; 4016],
}

/// The location of one bucket's hashes in the file.
struct BucketExtent {
    key: u64,
    offset: u64,
    hash_count: usize,
}

pub fn load_checkpoint(workers: &Workers, path: &str, max_version: RuleVersion) -> Result<State> {
    // Checked before `open`, which would block on a FIFO.
    let metadata = std::fs::metadata(path)?;
    ensure!(metadata.is_file(), "the path is not a regular file");
    let file = File::open(path)?;
    let (header, version) = read_header(&file, max_version)?;
    let file_size = metadata.len();

    // Each part of the layout is validated before any allocation that depends on it.
    let account_count = header.account_count as usize;
    let accounts_end = match header.magic {
        PARTIAL_MAGIC => BRANCH_ROOTS_OFFSET + (count_branches(account_count) * size_of::<Digest>()) as u64,
        _ => ACCOUNTS_OFFSET + (account_count * size_of::<Account>()) as u64,
    };
    ensure!(accounts_end <= file_size, "file size is {file_size} bytes, expected at least {accounts_end}");
    let (auxiliary, accounts) = workers.join_tasks(
        file_size as usize / size_of::<Account>(),
        || load_auxiliary(workers, &file, file_size, &header, version, accounts_end),
        || match header.magic {
            PARTIAL_MAGIC => load_branches(workers, &file, &header).map(Accounts::Partial),
            _ => load_pages(workers, &file, ACCOUNTS_OFFSET, account_count).map(Accounts::Full),
        },
    );
    let (window, payments, orders, holds) = auxiliary?;
    let mut state = CommittedState { accounts: accounts?, window, payments, holds, orders, supply: None };
    if version >= RuleVersion::Two {
        let supply = state.compute_supply()?;
        ensure!(header.supply == supply, "supply is {}, but balances and holds add up to {supply}", header.supply);
        state.supply = Some(supply);
    }
    Ok(State::new(state))
}

/// Loads everything after the accounts, which end at `offset`.
fn load_auxiliary(
    workers: &Workers,
    file: &File,
    file_size: u64,
    header: &Header,
    version: RuleVersion,
    mut offset: u64,
) -> Result<(Window, PaymentWindow, Option<OrderWindow>, HoldTable)> {
    let Header { height, window_bound, seal_cursor, .. } = *header;
    let load_holds = |offset| {
        let expected_size = offset + u64::from(header.slot_count) * size_of::<Hold>() as u64;
        ensure!(file_size == expected_size, "file size is {file_size} bytes, expected {expected_size}");
        load_pages(workers, file, offset, header.slot_count as usize).map(HoldTable::new)
    };
    if version == RuleVersion::Four {
        let bounds = Bounds { floor_ms: window_bound, seal_cursor };
        let seconds = bounds.get_min_second()..=SECOND_LIMIT - 1;
        let extents = read_bucket_extents::<IdHash>(file, file_size, &mut offset, header.bucket_count, seconds)
            .context("window")?;
        let holds = load_holds(offset)?;
        let orders = load_orders(workers, file, bounds, &extents)?;
        return Ok((Window::new(height, std::iter::empty()), PaymentWindow::default(), Some(orders), holds));
    }
    let payments_after = window_bound;
    ensure!(payments_after <= height, "payments_after {payments_after} exceeds height {height}");
    let expiries = height + 1..=height + version.get_lifetime_limit();
    let extents = read_bucket_extents::<TransactionHash>(file, file_size, &mut offset, header.bucket_count, expiries)
        .context("replay window")?;
    let payment_keys = payments_after + 1..=height;
    let payment_extents =
        read_bucket_extents::<TransactionHash>(file, file_size, &mut offset, header.payment_bucket_count, payment_keys)
            .context("payment window")?;
    let holds = load_holds(offset)?;

    let (payments, window) = workers.join_tasks(
        count_hashes(&payment_extents),
        || load_payments(workers, file, payments_after, &payment_extents),
        || load_window(workers, file, height, &extents),
    );
    Ok((window?, payments?, None, holds))
}

fn load_pages<T: PagedRecord>(
    workers: &Workers,
    file: &File,
    offset: u64,
    record_count: usize,
) -> Result<PageStore<T>> {
    PageStore::load_records(workers, record_count, |first_id, records| {
        read_records(file, offset + (first_id * size_of::<T>()) as u64, records)
    })
}

fn load_branches(workers: &Workers, file: &File, header: &Header) -> Result<BranchStore> {
    let mut opened_counts = OpenedCounts::zeroed();
    read_records(file, ACCOUNTS_OFFSET, &mut opened_counts)?;
    BranchStore::load_roots(
        workers,
        header.account_count as usize,
        &opened_counts,
        header.supply,
        |first_index, roots| {
            read_records(file, BRANCH_ROOTS_OFFSET + (first_index * size_of::<Digest>()) as u64, roots)
        },
    )
}

fn load_window(workers: &Workers, file: &File, height: u64, extents: &[BucketExtent]) -> Result<Window> {
    let sequential = &Workers::new(1);
    let batches = split_batches(extents, REPLAY_BATCH_HASHES);
    let mut buckets: Vec<Vec<Box<Bucket>>> = batches.iter().map(|_| Vec::new()).collect();
    workers.try_run_tasks(count_hashes(extents), batches.into_iter().zip(&mut buckets), |(batch, buckets)| {
        let mut accumulators = vec![Accumulator::default(); batch.len()];
        let mut sets: Vec<_> = batch.iter().map(|_| TransactionHashSet::default()).collect();
        read_runs(file, batch, REPLAY_BATCH_HASHES, &mut Vec::new(), |runs| {
            extend_accumulators(sequential, &mut accumulators, runs);
            sets.iter_mut().zip(runs).try_for_each(|(set, run)| set.append_hashes(run.hashes))
        })?;
        sets.iter_mut().for_each(|set| set.update_index(sequential));
        let parts = sets.into_iter().zip(accumulators);
        buckets.extend(parts.map(|(hashes, accumulator)| Box::new(Bucket { hashes, accumulator })));
        Ok(())
    })?;
    Ok(Window::new(height, extents.iter().map(|extent| extent.key).zip(buckets.into_iter().flatten())))
}

fn load_payments(
    workers: &Workers,
    file: &File,
    payments_after: u64,
    extents: &[BucketExtent],
) -> Result<PaymentWindow> {
    let (mut payments, mut buffer) = (PaymentWindow::new(payments_after), Vec::new());
    for batch in split_batches(extents, PAYMENT_BATCH_HASHES) {
        read_runs(file, batch, PAYMENT_BATCH_HASHES, &mut buffer, |runs| payments.append_runs(workers, runs))?;
    }
    payments.update_index(workers);
    Ok(payments)
}

fn load_orders(workers: &Workers, file: &File, bounds: Bounds, extents: &[BucketExtent]) -> Result<OrderWindow> {
    let (mut orders, mut buffer) = (OrderWindow::new(workers, bounds, count_hashes(extents)), Vec::new());
    for batch in split_batches(extents, PAYMENT_BATCH_HASHES) {
        read_runs(file, batch, PAYMENT_BATCH_HASHES, &mut buffer, |runs| orders.append_runs(workers, runs))?;
    }
    Ok(orders)
}

fn read_records<T: Pod>(file: &File, offset: u64, records: &mut [T]) -> Result<()> {
    let byte_count = size_of_val(records);
    file.read_exact_at(bytemuck::cast_slice_mut(records), offset)
        .with_context(|| format!("cannot read {byte_count} bytes at offset {offset}"))
}

fn read_header(file: &File, max_version: RuleVersion) -> Result<(Header, RuleVersion)> {
    let mut header = Header::zeroed();
    read_records(file, 0, std::slice::from_mut(&mut header))?;
    let Header { magic, version, height, account_count, slot_count, payment_bucket_count, .. } = header;
    let is_partial = magic == PARTIAL_MAGIC && max_version == RuleVersion::Four;
    ensure!(
        magic == MAGIC || is_partial,
        "magic is \"{}\", expected \"{}\"",
        magic.escape_ascii(),
        MAGIC.escape_ascii()
    );
    // Rule version 3 has no checkpoint format of its own (V27).
    let version = RuleVersion::from_number(version)
        .filter(|version| *version <= max_version && *version != RuleVersion::Three)
        .with_context(|| {
            format!("format version {version} is not 1, 2 or 4, or exceeds the version {} of hello", max_version as u8)
        })?;
    let padding_offset = match version {
        RuleVersion::One if is_partial => {
            ensure!((payment_bucket_count, slot_count) == (0, 0), "header bytes 32 to 39 are not all zero");
            std::mem::offset_of!(Header, window_bound)
        }
        RuleVersion::One => std::mem::offset_of!(Header, payment_bucket_count),
        RuleVersion::Two | RuleVersion::Three => std::mem::offset_of!(Header, seal_cursor),
        RuleVersion::Four => {
            ensure!(payment_bucket_count == 0, "header bytes 32 to 35 are not all zero");
            std::mem::offset_of!(Header, padding)
        }
    };
    let padding = &bytemuck::bytes_of(&header)[padding_offset..];
    ensure!(padding.iter().all(|byte| *byte == 0), "header bytes {padding_offset} to 4095 are not all zero");
    ensure!(slot_count as usize <= MAX_HOLDS, "slot_count {slot_count} exceeds MAX_HOLDS {MAX_HOLDS}");
    ensure!(height < HEIGHT_LIMIT, "height {height} is not below 2^63");
    ensure!(
        (1..=MAX_ACCOUNTS as u64).contains(&account_count),
        "account_count {account_count} is outside 1 to {MAX_ACCOUNTS}"
    );
    Ok((header, version))
}

/// Validates the headers of `bucket_count` buckets, and advances `offset` past the last bucket.
fn read_bucket_extents<H>(
    file: &File,
    file_size: u64,
    offset: &mut u64,
    bucket_count: u32,
    keys: RangeInclusive<u64>,
) -> Result<Vec<BucketExtent>> {
    let (mut min_key, max_key) = keys.into_inner();
    let mut extents = Vec::new();
    for index in 0..bucket_count {
        let mut fields = [0u64; 2];
        read_records(file, *offset, &mut fields)?;
        *offset += size_of_val(&fields) as u64;
        let [key, hash_count] = fields;
        ensure!(
            (min_key..=max_key).contains(&key),
            "key {key} of bucket {index} is out of order or out of range: expected {min_key} to {max_key}"
        );
        let max_hash_count = file_size.saturating_sub(*offset) / size_of::<H>() as u64;
        ensure!(
            (1..=max_hash_count).contains(&hash_count),
            "hash_count {hash_count} of bucket {index} is outside 1 to {max_hash_count}, the most that the file can hold"
        );
        extents.push(BucketExtent { key, offset: *offset, hash_count: hash_count as usize });
        *offset += hash_count * size_of::<H>() as u64;
        min_key = key + 1;
    }
    Ok(extents)
}

fn count_hashes(extents: &[BucketExtent]) -> usize {
    extents.iter().map(|extent| extent.hash_count).sum()
}

/// Splits `extents` into batches of either one extent or at most `max_hash_count` hashes.
fn split_batches(mut extents: &[BucketExtent], max_hash_count: usize) -> Vec<&[BucketExtent]> {
    let mut batches = Vec::new();
    while !extents.is_empty() {
        let mut hash_count = 0;
        let fitting_extents = extents.iter().take_while(|extent| {
            hash_count += extent.hash_count;
            hash_count <= max_hash_count
        });
        let (batch, rest) = extents.split_at(fitting_extents.count().max(1));
        batches.push(batch);
        extents = rest;
    }
    batches
}

/// Reads a `batch` from `split_batches`, and calls `process_runs` with one run per extent. An extent above
/// `max_hash_count` takes several calls.
fn read_runs<const HASH_BYTES: usize>(
    file: &File,
    batch: &[BucketExtent],
    max_hash_count: usize,
    buffer: &mut Vec<u8>,
    mut process_runs: impl FnMut(&[Run<[u8; HASH_BYTES]>]) -> Result<()>,
) -> Result<()> {
    let (first, last) = (&batch[0], &batch[batch.len() - 1]);
    for start in (0..first.hash_count).step_by(max_hash_count) {
        let get_range = |extent: &BucketExtent| {
            let offset = (extent.offset - first.offset) as usize;
            offset..offset + max_hash_count.min(extent.hash_count - start) * HASH_BYTES
        };
        buffer.resize(get_range(last).end, 0);
        read_records(file, first.offset + (start * HASH_BYTES) as u64, buffer)?;
        let runs = batch.iter().map(|extent| Run { key: extent.key, hashes: buffer[get_range(extent)].as_chunks().0 });
        process_runs(&Vec::from_iter(runs))?;
    }
    Ok(())
}
