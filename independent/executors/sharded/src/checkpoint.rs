//! Reads and validates a checkpoint file (E18, V24, V49, X13).

use std::fs::File;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::accounts::Accounts;
use crate::branch_tree::BranchTree;
use crate::bucket::{Bucket, check_hash_count};
use crate::holds::Holds;
use crate::id_window::{Bounds, IdWindow};
use crate::ledger::Ledger;
use crate::parallel::Schedule;
use crate::payments::Payments;
use crate::pending_keys::PendingKeys;
use crate::pending_payments::PendingPayments;
use crate::records::{
    ACCOUNTS_PER_BRANCH, Account, Digest, HEIGHT_LIMIT, Hold, IdHash, MAX_ACCOUNTS, MAX_HOLDS, MemberCounts,
    OpenedCounts, RuleVersion, SECOND_LIMIT, TransactionHash, WindowKey,
};
use crate::state::State;
use crate::table::Table;
use crate::window::Window;
use crate::witness::Witness;

const MAGIC: [u8; 8] = *b"QLEDGERC";
const PARTIAL_MAGIC: [u8; 8] = *b"QLEDGERP";
const HASHES_PER_READ: usize = 4096;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    version: U32,
    bucket_count: U32,
    height: U64,
    account_count: U64,
    payment_bucket_count: U32,
    slot_count: U32,
    supply: U64,
    /// `payments_after`, or `floor_ms` in version 4.
    window_bound: U64,
    seal_cursor: WindowKey,
    padding: [u8; 4016],
}

/// The location of a bucket's hashes in the file.
struct BucketExtent {
    height: u64,
    offset: u64,
    hash_count: usize,
    /// The number of hashes in the window's earlier buckets.
    first_index: usize,
}

impl BucketExtent {
    fn get_hash_offset(&self, list_index: usize) -> u64 {
        self.offset + (list_index * size_of::<TransactionHash>()) as u64
    }
}

pub fn load_checkpoint(path: &str) -> Result<State> {
    // Checked before opening, because opening a FIFO would block.
    let metadata = std::fs::metadata(path)?;
    ensure!(metadata.is_file(), "the path is not a regular file");
    let file = File::open(path)?;
    let (header, version) = read_header(&file)?;
    let height = header.height.get();
    let bounds = (version == RuleVersion::V4)
        .then(|| Bounds { floor_ms: header.window_bound.get(), seal_cursor: header.seal_cursor });
    let payments_after = if bounds.is_some() { 0 } else { header.window_bound.get() };
    ensure!(payments_after <= height, "payments_after {payments_after} exceeds height {height}");

    // The layout is validated before any memory is allocated for the contents.
    let (is_partial, account_count) = (header.magic == PARTIAL_MAGIC, header.account_count.get() as usize);
    let mut offset = if is_partial {
        get_branch_offset(account_count.div_ceil(ACCOUNTS_PER_BRANCH))
    } else {
        get_account_offset(account_count)
    };
    let (mut extents, mut id_extents, bucket_count) = (Vec::new(), Vec::new(), header.bucket_count.get());
    if let Some(bounds) = bounds {
        let seconds = bounds.get_min_second()..=SECOND_LIMIT - 1;
        id_extents =
            read_bucket_extents::<IdHash>(&file, &mut offset, bucket_count, seconds).context("invalid window")?;
    } else {
        let expiries = height + 1..=height + version.get_window_span();
        extents = read_bucket_extents::<TransactionHash>(&file, &mut offset, bucket_count, expiries)
            .context("invalid replay window")?;
    }
    let payment_extents = read_bucket_extents::<TransactionHash>(
        &file,
        &mut offset,
        header.payment_bucket_count.get(),
        payments_after + 1..=height,
    )
    .context("invalid payment window")?;
    let slot_count = header.slot_count.get() as usize;
    let get_slot_offset = |index: usize| offset + (index * size_of::<Hold>()) as u64;
    let (file_length, expected_length) = (metadata.len(), get_slot_offset(slot_count));
    ensure!(file_length == expected_length, "file length is {file_length} bytes, expected {expected_length}");

    let load_buckets = || Schedule::Parallel.map_tasks(extents.iter(), |extent| load_bucket(&file, extent));
    // Also returns the opened counts and, of a full state, the sum of the balances.
    let load_accounts = || -> Result<_> {
        if is_partial {
            let tree =
                BranchTree::load(account_count, |index, buffer| read_bytes(&file, get_branch_offset(index), buffer))?;
            let opened_counts = MemberCounts::from_opened_counts(&read_record(&file, size_of::<Header>() as u64)?);
            return Ok((Accounts::Partial(tree, Witness::new()?), opened_counts, None));
        }
        let (table, totals) =
            Table::load(account_count, |id, buffer| read_bytes(&file, get_account_offset(id), buffer))?;
        let balance_sum = totals.get_supply(version);
        Ok((Accounts::Full(table), totals.member_counts, Some(balance_sum)))
    };
    let ((payments, id_window), (buckets, accounts)) = rayon::join(
        || {
            (
                load_payments(&file, &payment_extents, payments_after),
                bounds.map(|bounds| load_id_window(&file, &id_extents, bounds)),
            )
        },
        || rayon::join(load_buckets, load_accounts),
    );
    let (accounts, opened_counts, balance_sum) = accounts?;
    let (slots, slot_totals) =
        Table::load(slot_count, |index, buffer| read_bytes(&file, get_slot_offset(index), buffer))?;
    let supply = balance_sum.map_or(header.supply.get().into(), |sum| sum + slot_totals.get_supply(version));
    ensure!(
        version == RuleVersion::V1 || supply == i128::from(header.supply.get()),
        "supply is {}, expected {supply}, the sum of balances and holds",
        header.supply
    );
    let holds = Holds::from_slots(slots, account_count as u64)?;
    let ledger = Ledger {
        version,
        accounts,
        holds,
        pending_payments: PendingPayments::with_capacity(0),
        pending_keys: PendingKeys::with_capacity(0),
        supply,
        opened_counts,
    };
    let window = Window::from_buckets(height, buckets.into_iter().collect::<Result<_>>()?);
    Ok(State::new(height, ledger, window, payments?, id_window.transpose()?))
}

fn get_account_offset(id: usize) -> u64 {
    (size_of::<Header>() + id * size_of::<Account>()) as u64
}

fn get_branch_offset(index: usize) -> u64 {
    (size_of::<Header>() + size_of::<OpenedCounts>() + index * size_of::<Digest>()) as u64
}

fn read_bytes(file: &File, offset: u64, buffer: &mut [u8]) -> Result<()> {
    file.read_exact_at(buffer, offset).with_context(|| format!("cannot read {} bytes at offset {offset}", buffer.len()))
}

fn read_record<T: FromBytes + IntoBytes>(file: &File, offset: u64) -> Result<T> {
    let mut record = T::new_zeroed();
    read_bytes(file, offset, record.as_mut_bytes())?;
    Ok(record)
}

fn read_header(file: &File) -> Result<(Header, RuleVersion)> {
    let header: Header = read_record(file, 0)?;
    let Header { magic, version, height, account_count, slot_count, payment_bucket_count, .. } = header;
    ensure!(
        [MAGIC, PARTIAL_MAGIC].contains(&magic),
        "magic is \"{}\", expected \"{}\" or \"{}\"",
        magic.escape_ascii(),
        MAGIC.escape_ascii(),
        PARTIAL_MAGIC.escape_ascii()
    );
    let version = RuleVersion::from_number(version.get())
        .filter(|&version| version == version.get_state_version())
        .with_context(|| format!("format version is {version}, expected 1, 2 or 4"))?;
    let padding_start = match version {
        RuleVersion::V1 if magic == PARTIAL_MAGIC => std::mem::offset_of!(Header, window_bound),
        RuleVersion::V1 => std::mem::offset_of!(Header, payment_bucket_count),
        RuleVersion::V2 | RuleVersion::V3 => std::mem::offset_of!(Header, seal_cursor),
        RuleVersion::V4 => std::mem::offset_of!(Header, padding),
    };
    ensure!(
        header.as_bytes()[padding_start..].iter().all(|&byte| byte == 0),
        "header bytes {padding_start} to 4095 are not all zero"
    );
    ensure!(version == RuleVersion::V2 || payment_bucket_count == 0, "header bytes 32 to 35 are not all zero");
    ensure!(version != RuleVersion::V1 || slot_count == 0, "header bytes 36 to 39 are not all zero");
    ensure!(u64::from(slot_count.get()) <= MAX_HOLDS, "slot_count {slot_count} exceeds MAX_HOLDS ({MAX_HOLDS})");
    ensure!(height.get() < HEIGHT_LIMIT, "height {height} is not below 2^63");
    ensure!(
        (1..=MAX_ACCOUNTS).contains(&account_count.get()),
        "account_count {account_count} is outside 1 to {MAX_ACCOUNTS}"
    );
    Ok((header, version))
}

/// Validates the headers of the `bucket_count` buckets at `offset`, and advances `offset` past them.
fn read_bucket_extents<Hash>(
    file: &File,
    offset: &mut u64,
    bucket_count: u32,
    heights: RangeInclusive<u64>,
) -> Result<Vec<BucketExtent>> {
    let (mut min_height, max_height) = heights.into_inner();
    let (mut extents, mut first_index) = (Vec::new(), 0);
    for bucket_index in 0..bucket_count {
        let [height, hash_count] = read_record::<[U64; 2]>(file, *offset)?.map(U64::get);
        ensure!(
            (min_height..=max_height).contains(&height),
            "bucket {bucket_index} has height or second {height}, expected {min_height} to {max_height} in ascending order"
        );
        ensure!(hash_count > 0, "bucket {bucket_index} has hash_count 0");
        check_hash_count(hash_count as usize)?;
        *offset += size_of::<[U64; 2]>() as u64;
        extents.push(BucketExtent { height, offset: *offset, hash_count: hash_count as usize, first_index });
        first_index += hash_count as usize;
        *offset += hash_count * size_of::<Hash>() as u64;
        min_height = height + 1;
    }
    Ok(extents)
}

fn load_id_window(file: &File, extents: &[BucketExtent], bounds: Bounds) -> Result<IdWindow> {
    let buckets: Vec<_> = extents.iter().map(|extent| (extent.height, extent.hash_count)).collect();
    IdWindow::load_buckets(bounds, &buckets, |extent_index, start, hashes| {
        read_bytes(file, extents[extent_index].offset + (start * size_of::<IdHash>()) as u64, hashes.as_mut_bytes())
    })
}

fn load_payments(file: &File, extents: &[BucketExtent], payments_after: u64) -> Result<Payments> {
    let mut payments = Payments::with_capacity(extents.iter().map(|extent| extent.hash_count).sum(), payments_after)?;
    let buckets: Vec<_> = extents.iter().map(|extent| (extent.height, extent.hash_count)).collect();
    payments.append_buckets(&buckets, |mut index, mut buffer| {
        let mut extent_index = extents.partition_point(|extent| extent.first_index + extent.hash_count <= index);
        while !buffer.is_empty() {
            let extent = &extents[extent_index];
            let start = index - extent.first_index;
            let (hashes, rest) = buffer.split_at_mut(buffer.len().min(extent.hash_count - start));
            read_bytes(file, extent.get_hash_offset(start), hashes.as_mut_bytes())?;
            (index, extent_index, buffer) = (index + hashes.len(), extent_index + 1, rest);
        }
        Ok(())
    })?;
    Ok(payments)
}

/// Reads up to `HASHES_PER_READ` hashes of a bucket, from list index `start`.
fn read_hashes<'a>(
    file: &File,
    extent: &BucketExtent,
    start: usize,
    buffer: &'a mut Vec<TransactionHash>,
) -> Result<&'a [TransactionHash]> {
    buffer.resize(HASHES_PER_READ.min(extent.hash_count - start), TransactionHash::default());
    read_bytes(file, extent.get_hash_offset(start), buffer.as_mut_bytes())?;
    Ok(buffer)
}

fn load_bucket(file: &File, extent: &BucketExtent) -> Result<(u64, Bucket)> {
    let mut bucket = Bucket::with_capacity(extent.hash_count);
    let mut buffer = Vec::new();
    for start in (0..extent.hash_count).step_by(HASHES_PER_READ) {
        bucket.append_committed_hashes(read_hashes(file, extent, start, &mut buffer)?)?;
    }
    Ok((extent.height, bucket))
}
