//! The checkpoint reader (E18, V24, V49, X13).

use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use zerocopy::IntoBytes;
use zerocopy::little_endian::{U32, U64};

use crate::array::Array;
use crate::bucket::Bucket;
use crate::hash_list::HashList;
use crate::id_window::{Bounds, IdWindow};
use crate::layout::{
    Account, BRANCH_LEN, CountTable, Digest, HEIGHT_LIMIT, Hold, IdHash, MAX_ACCOUNTS, MAX_HOLDS, Record, RuleVersion,
    SECOND_LIMIT, TransactionHash, WindowKey, define_records,
};
use crate::ledger::{AccountTotals, Ledger};
use crate::parallel::{Workers, join_tasks, map_chunks};
use crate::payments::Payments;
use crate::state::State;
use crate::table::Table;
use crate::window::Window;
use crate::windows::Windows;

const MAGIC: [u8; 8] = *b"QLEDGERC";
const PARTIAL_MAGIC: [u8; 8] = *b"QLEDGERP";
const READ_CHUNK_BYTES: usize = 8 << 20;
/// A whole number of huge pages, so that no two threads fault in the same page.
const ACCOUNTS_PER_TASK: usize = 1 << 18;
/// Fits in the L2 cache, from which the accounts are summed.
const ACCOUNTS_PER_READ: usize = 1 << 12;
/// A smaller file is imported without starting the thread pool.
const MIN_PARALLEL_BYTES: u64 = 4 << 20;

define_records! {
    struct FileHeader {
        magic: [u8; 8],
        version: U32,
        bucket_count: U32,
        height: U64,
        account_count: U64,
        payment_bucket_count: U32,
        slot_count: U32,
        supply: U64,
        /// `payments_after`, or `floor_ms` in format version 4.
        window_bound: U64,
        seal_cursor: WindowKey,
        reserved: [u8; 4016],
    }

    struct BucketHeader {
        key: U64,
        hash_count: U64,
    }
}

/// The position of a bucket's hashes in the file.
struct BucketExtent {
    key: u64,
    offset: u64,
    hash_count: usize,
}

impl BucketExtent {
    /// Only for a bucket of the replay window.
    fn get_end_offset(&self) -> u64 {
        self.offset + (self.hash_count * size_of::<TransactionHash>()) as u64
    }
}

#[derive(Clone, Copy)]
struct Reader<'a> {
    file: &'a File,
    file_bytes: u64,
    offset: u64,
}

impl Reader<'_> {
    /// Advances past `record_count` records, and returns their offset. Fails if the file is too short for them.
    fn skip_records<T>(&mut self, record_count: u64, field_name: &str) -> Result<u64> {
        let Self { file_bytes, offset, .. } = *self;
        ensure!(
            record_count <= (file_bytes - offset) / size_of::<T>() as u64,
            "file of {file_bytes} bytes is too short for {field_name} {record_count} at offset {offset}"
        );
        self.offset += record_count * size_of::<T>() as u64;
        Ok(offset)
    }

    fn read_bytes(&self, offset: u64, bytes: &mut [u8]) -> Result<()> {
        if bytes.len() > READ_CHUNK_BYTES {
            let read_chunk = |start: usize, chunk: &mut [u8]| self.read_bytes(offset + start as u64, chunk);
            return map_chunks(bytes, READ_CHUNK_BYTES, read_chunk).into_iter().collect();
        }
        let byte_count = bytes.len();
        self.file
            .read_exact_at(bytes, offset)
            .with_context(|| format!("cannot read {byte_count} bytes at offset {offset} of {}", self.file_bytes))
    }

    fn read_record<T: Record>(&mut self) -> Result<T> {
        let mut record = T::new_zeroed();
        self.read_bytes(self.offset, record.as_mut_bytes())?;
        self.offset += size_of::<T>() as u64;
        Ok(record)
    }

    /// Advances past `bucket_count` buckets of `T`, whose keys must ascend within `valid_keys`.
    fn scan_buckets<T>(&mut self, bucket_count: U32, mut valid_keys: RangeInclusive<u64>) -> Result<Vec<BucketExtent>> {
        let mut extents = Vec::new();
        for _ in 0..bucket_count.get() {
            let header: BucketHeader = self.read_record()?;
            let (key, hash_count) = (header.key.get(), header.hash_count.get());
            ensure!(valid_keys.contains(&key), "bucket key {key} is outside {valid_keys:?}");
            valid_keys = key + 1..=*valid_keys.end();
            ensure!(hash_count > 0, "hash_count of the bucket with key {key} is 0");
            let offset = self.skip_records::<T>(hash_count, "hash_count")?;
            extents.push(BucketExtent { key, offset, hash_count: hash_count.try_into()? });
        }
        Ok(extents)
    }

    fn check_remaining_slots(&mut self, slot_count: U32) -> Result<()> {
        self.skip_records::<Hold>(slot_count.get().into(), "slot_count")?;
        ensure!(self.offset == self.file_bytes, "file has {} bytes, expected {}", self.file_bytes, self.offset);
        Ok(())
    }
}

pub fn import_checkpoint(path: &str, max_version: RuleVersion, workers: &mut Workers) -> Result<State> {
    let metadata = fs::metadata(path)?;
    // Opening a FIFO would block.
    ensure!(metadata.is_file(), "not a regular file");
    let reader = Reader { file: &File::open(path)?, file_bytes: metadata.len(), offset: 0 };
    let item_count = if reader.file_bytes < MIN_PARALLEL_BYTES { 0 } else { usize::MAX };
    workers.run_task(item_count, || read_state(reader, max_version))
}

fn validate_header(header: &FileHeader, max_version: RuleVersion) -> Result<RuleVersion> {
    let (height, account_count) = (header.height.get(), header.account_count.get());
    let FileHeader { slot_count, window_bound, .. } = *header;
    let is_partial = header.magic == PARTIAL_MAGIC && max_version == RuleVersion::Four;
    ensure!(
        header.magic == MAGIC || is_partial,
        "magic is \"{}\", expected \"QLEDGERC\", or \"QLEDGERP\" after hello with version 4",
        header.magic.escape_ascii()
    );
    let max_version = max_version.get_state_version();
    let version = RuleVersion::from_number(header.version.get())
        .filter(|&version| version <= max_version && version == version.get_state_version())
        .with_context(|| {
            format!("format version {} is not 1, 2 or 4, or exceeds {}", header.version, max_version as u32)
        })?;
    let zero_offset = match version {
        RuleVersion::One if is_partial => {
            ensure!(header.as_bytes()[32..40] == [0; 8], "header bytes 32 to 39 are not all zero");
            48
        }
        RuleVersion::One => 32,
        RuleVersion::Two | RuleVersion::Three => 56,
        RuleVersion::Four => 80,
    };
    ensure!(
        header.as_bytes()[zero_offset..].iter().all(|&byte| byte == 0),
        "header bytes {zero_offset} to 4095 are not all zero"
    );
    ensure!(height < HEIGHT_LIMIT, "height {height} is not below 2^63");
    ensure!(
        (1..=MAX_ACCOUNTS as u64).contains(&account_count),
        "account_count {account_count} is outside 1 to {MAX_ACCOUNTS}"
    );
    if version == RuleVersion::Four {
        ensure!(header.payment_bucket_count == 0, "header bytes 32 to 35 are not all zero");
    } else {
        ensure!(window_bound.get() <= height, "payments_after {window_bound} exceeds height {height}");
    }
    ensure!(slot_count.get() as usize <= MAX_HOLDS, "slot_count {slot_count} exceeds the limit {MAX_HOLDS}");
    Ok(version)
}

fn read_state(mut reader: Reader, max_version: RuleVersion) -> Result<State> {
    let header: FileHeader = reader.read_record()?;
    let version = validate_header(&header, max_version)?;
    let accounts_offset = reader.offset;
    if header.magic == PARTIAL_MAGIC {
        reader.skip_records::<CountTable>(1, "the number of count tables")?;
        reader.skip_records::<Digest>(header.account_count.get().div_ceil(BRANCH_LEN as u64), "the branch count")?;
    } else {
        reader.skip_records::<Account>(header.account_count.get(), "account_count")?;
    }
    let (ledger, windows) = join_tasks(
        || read_ledger(reader, &header, version, accounts_offset),
        || read_windows(reader, &header, version),
    );
    let (windows, ledger) = (windows?, ledger?);
    ensure!(
        version == RuleVersion::One || u128::from(header.supply.get()) == ledger.supply,
        "supply is {}, expected the sum of balances and holds {}",
        header.supply,
        ledger.supply
    );
    Ok(State::new(version, header.height.get(), ledger, windows))
}

/// `reader` is positioned after the accounts. The slots end the file; [`read_windows`] checks what precedes them.
fn read_ledger(mut reader: Reader, header: &FileHeader, version: RuleVersion, accounts_offset: u64) -> Result<Ledger> {
    reader.skip_records::<Hold>(header.slot_count.get().into(), "slot_count")?;
    let mut slots = Array::<Hold>::new_zeroed(header.slot_count.get() as usize);
    reader.read_bytes(reader.file_bytes - slots.as_bytes().len() as u64, slots.as_mut_bytes())?;

    if header.magic == PARTIAL_MAGIC {
        reader.offset = accounts_offset;
        let (account_count, opened_counts) = (header.account_count.get().try_into()?, reader.read_record()?);
        let mut roots = Array::<Digest>::new_zeroed(usize::div_ceil(account_count, BRANCH_LEN));
        reader.read_bytes(reader.offset, roots.as_mut_bytes())?;
        return Ok(Ledger::new_partial(
            Table::new_partial(account_count, roots),
            header.supply.get(),
            &opened_counts,
            slots,
        ));
    }
    let mut accounts = Array::<Account>::new_zeroed(header.account_count.get().try_into()?);
    let totals = map_chunks(&mut accounts, ACCOUNTS_PER_TASK, |first_index, accounts| {
        let mut totals = AccountTotals::new();
        for (index, chunk) in (first_index..).step_by(ACCOUNTS_PER_READ).zip(accounts.chunks_mut(ACCOUNTS_PER_READ)) {
            reader.read_bytes(accounts_offset + (index * size_of::<Account>()) as u64, chunk.as_mut_bytes())?;
            totals.add_accounts(version, chunk);
        }
        Ok(totals)
    });
    Ok(Ledger::new(accounts, totals.into_iter().collect::<Result<_>>()?, slots))
}

fn read_windows(mut reader: Reader, header: &FileHeader, version: RuleVersion) -> Result<Windows> {
    if version == RuleVersion::Four {
        return Ok(Windows { id_window: Some(read_id_window(reader, header)?), ..Windows::default() });
    }
    let (height, payments_after) = (header.height.get(), header.window_bound.get());
    let replay_extents = reader
        .scan_buckets::<TransactionHash>(header.bucket_count, height + 1..=height + version.get_lifetime_limit())
        .context("invalid replay window")?;
    let payment_extents = reader
        .scan_buckets::<TransactionHash>(header.payment_bucket_count, payments_after + 1..=height)
        .context("invalid payment window")?;
    reader.check_remaining_slots(header.slot_count)?;

    let (payments, window) = join_tasks(
        || read_payments(&reader, &payment_extents, payments_after),
        || read_window(&reader, &replay_extents),
    );
    let (replay, payments) = (window.context("invalid replay window")?, payments.context("invalid payment window")?);
    Ok(Windows { replay, payments, id_window: None })
}

fn read_id_window(mut reader: Reader, header: &FileHeader) -> Result<IdWindow> {
    let bounds = Bounds { floor_ms: header.window_bound.get(), seal_cursor: header.seal_cursor };
    let extents = reader
        .scan_buckets::<IdHash>(header.bucket_count, bounds.get_min_second()..=SECOND_LIMIT - 1)
        .context("invalid window")?;
    reader.check_remaining_slots(header.slot_count)?;
    let buckets: Vec<_> = extents.iter().map(|extent| (extent.key, extent.hash_count)).collect();
    IdWindow::from_buckets(bounds, &buckets, |index, offset, hashes| {
        reader.read_bytes(extents[index].offset + (offset * size_of::<IdHash>()) as u64, hashes.as_mut_bytes())
    })
}

/// Consecutive buckets share a buffer, which is freed when the last of them expires.
fn read_window(reader: &Reader, mut extents: &[BucketExtent]) -> Result<Window> {
    let mut batches = Vec::new();
    while let Some(first) = extents.first() {
        let count = extents.partition_point(|extent| extent.get_end_offset() - first.offset <= READ_CHUNK_BYTES as u64);
        batches.extend(extents.split_off(..count.max(1)));
    }
    let results = map_chunks(&mut batches, 1, |_, batch| {
        let batch = batch[0];
        let first_offset = batch[0].offset;
        let byte_count = (batch[batch.len() - 1].get_end_offset() - first_offset) as usize;
        let mut bytes = Array::new_mapped(byte_count, true);
        reader.read_bytes(first_offset, &mut bytes)?;
        let bytes = Arc::new(bytes);
        let create_bucket = |extent: &BucketExtent| {
            let hashes =
                HashList::from_buffer(bytes.clone(), (extent.offset - first_offset) as usize, extent.hash_count);
            Ok((extent.key, Box::new(Bucket::from_hashes(hashes)?)))
        };
        batch.iter().map(create_bucket).collect::<Result<Vec<_>>>()
    });
    Ok(Window::from_buckets(results.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten()))
}

fn read_payments(reader: &Reader, extents: &[BucketExtent], payments_after: u64) -> Result<Payments> {
    let buckets: Vec<_> = extents.iter().map(|extent| (extent.key, extent.hash_count)).collect();
    let mut payments = Payments::default();
    payments.append_buckets(payments_after, &buckets, |index, offset, hashes| {
        reader.read_bytes(extents[index].offset + (offset * size_of::<TransactionHash>()) as u64, hashes.as_mut_bytes())
    })?;
    Ok(payments)
}
