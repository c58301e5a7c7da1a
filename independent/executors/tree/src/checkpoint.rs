//! Checkpoint import (E18, V24, V49, X13).

use crate::account_store::AccountStore;
use crate::branch_proof::BRANCH_ACCOUNTS;
use crate::branch_tree::BranchTree;
use crate::bucket_roots::Addition;
use crate::hashing::Digest;
use crate::holds::HoldTable;
use crate::order_window::{OrderWindow, WindowBounds};
use crate::payment_window::PaymentWindow;
use crate::record_tree::{RecordTree, Version};
use crate::records::{
    Account, HEIGHT_LIMIT, Hold, IdHash, MAX_ACCOUNTS, MAX_HOLDS, RuleVersion, SECOND_LIMIT, ShortHash, U32, U64,
    WindowKey, read_record,
};
use crate::replay_window::ReplayWindow;
use crate::state::{Snapshot, State};
use crate::totals::{OpenedCounts, Totals};
use crate::witness::Witness;
use crate::write_set::process_stream;
use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};
use std::collections::VecDeque;
use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, PoisonError};

const MAGIC: [u8; 8] = *b"QLEDGERC";
const PARTIAL_MAGIC: [u8; 8] = *b"QLEDGERP";
const BUCKET_HEADER_BYTES: u64 = 16;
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
    /// `payments_after`, or `floor_ms` in format version 4.
    window_floor: U64,
    seal_cursor: WindowKey,
    padding: [u8; 4016],
}

impl Header {
    fn is_partial(&self) -> bool {
        self.magic == PARTIAL_MAGIC
    }

    /// Counts the bytes of the accounts, or of what replaces them in a partial checkpoint.
    fn count_account_bytes(&self) -> u64 {
        let account_count = self.account_count.get();
        if self.is_partial() {
            size_of::<OpenedCounts>() as u64
                + account_count.div_ceil(BRANCH_ACCOUNTS.into()) * size_of::<Digest>() as u64
        } else {
            account_count * size_of::<Account>() as u64
        }
    }

    /// Returns `payments_after` and the bounds of version 4. Those that `version` lacks are zero.
    fn get_bounds(&self, version: RuleVersion) -> (u64, WindowBounds) {
        if version == RuleVersion::Four {
            (0, WindowBounds { floor_ms: self.window_floor.get(), seal_cursor: self.seal_cursor })
        } else {
            (self.window_floor.get(), WindowBounds::default())
        }
    }
}

struct BucketExtent {
    key: u64,
    offset: u64,
    hash_count: usize,
}

/// The locations of the parts that follow the accounts.
#[derive(Default)]
struct Layout {
    order_buckets: Vec<BucketExtent>,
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
    let mut order_window = None;
    if version == RuleVersion::Four {
        let hash_count = layout.order_buckets.iter().map(|extent| extent.hash_count).sum();
        let window = order_window.insert(OrderWindow::new(hash_count));
        read_buckets(&file, &layout.order_buckets, |additions| window.load_hashes(additions))?;
    }
    let (account_store, accounts, mut totals) = if header.is_partial() {
        read_branch_roots(&file, &header)?
    } else {
        read_accounts(&file, header.account_count.get() as u32, version)?
    };

    let (slot_tree, slots) = RecordTree::build_tree(header.slot_count.get(), |first_index, slots: &mut [Hold]| {
        read_records_at(&file, layout.slots_offset, first_index, slots)
    })?;
    let (mut holds, mut slot_indexes) = (HoldTable::new(), 0..);
    (&file).seek(SeekFrom::Start(layout.slots_offset))?;
    process_stream(&mut &file, slots.record_count as usize, "slots", |batch: &[Hold]| {
        for (&hold, slot_index) in batch.iter().zip(&mut slot_indexes) {
            holds.load_slot(slot_index, hold, accounts.record_count, version)?;
            totals.supply += hold.get_base_amount();
        }
        Ok(())
    })?;
    let supply = header.supply.get();
    if header.is_partial() {
        totals.supply = supply.into();
    }
    ensure!(
        version == RuleVersion::One || totals.supply == supply.into(),
        "the header's supply is {supply}, but the balances and holds add up to {}",
        totals.supply
    );

    let (height, (payments_after, bounds)) = (header.height.get(), header.get_bounds(version));
    let committed =
        Snapshot { state_root: Digest::default(), version, height, payments_after, bounds, accounts, slots, totals };
    let mut state = State {
        committed,
        pending: VecDeque::new(),
        accounts: account_store,
        slot_tree,
        holds,
        replay_window,
        payment_window,
        order_window,
    };
    let state_root = state.finish_update()?;
    Ok((state, state_root))
}

fn read_header(mut file: &File, max_version: RuleVersion) -> Result<(Header, RuleVersion)> {
    let header: Header = read_record(&mut file, "checkpoint header")?;
    ensure!(
        header.magic == MAGIC || (header.is_partial() && max_version == RuleVersion::Four),
        "the magic is \"{}\", expected \"QLEDGERC\", or \"QLEDGERP\" after hello with version 4",
        header.magic.escape_ascii()
    );
    let format_version = header.format_version.get();
    let version = RuleVersion::from_number(format_version)
        .filter(|&version| version <= max_version && version == version.get_state_version())
        .with_context(|| {
            format!("the format version is {format_version}, expected 1, 2 or 4, and at most {}", max_version as u32)
        })?;
    let padding_start = match version {
        RuleVersion::One if header.is_partial() => 48,
        RuleVersion::One => 32,
        RuleVersion::Two | RuleVersion::Three => 56,
        RuleVersion::Four => 80,
    };
    ensure!(
        version == RuleVersion::Two || header.payment_bucket_count.get() == 0,
        "header bytes 32 to 35 are not all zero"
    );
    ensure!(version > RuleVersion::One || header.slot_count.get() == 0, "header bytes 36 to 39 are not all zero");
    ensure!(
        bytemuck::bytes_of(&header)[padding_start..].iter().all(|&byte| byte == 0),
        "header bytes {padding_start} to 4095 are not all zero"
    );
    let (height, account_count) = (header.height.get(), header.account_count.get());
    let (payments_after, slot_count) = (header.get_bounds(version).0, header.slot_count.get());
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
    let mut offset = size_of::<Header>() as u64 + header.count_account_bytes();
    let (mut layout, bucket_count) = (Layout::default(), header.bucket_count.get());
    let (payments_after, bounds) = header.get_bounds(version);
    if version == RuleVersion::Four {
        let seconds = bounds.get_min_second()..=SECOND_LIMIT - 1;
        layout.order_buckets =
            locate_buckets::<IdHash>(file, &mut offset, bucket_count, seconds).context("invalid window")?;
    } else {
        let expiries = height + 1..=height + version.get_lifetime_limit();
        layout.replay_buckets =
            locate_buckets::<ShortHash>(file, &mut offset, bucket_count, expiries).context("invalid replay window")?;
        let (bucket_count, keys) = (header.payment_bucket_count.get(), payments_after + 1..=height);
        layout.payment_buckets =
            locate_buckets::<ShortHash>(file, &mut offset, bucket_count, keys).context("invalid payment window")?;
    }
    let expected_length = offset + u64::from(header.slot_count.get()) * size_of::<Hold>() as u64;
    let file_length = file.metadata()?.len();
    ensure!(file_length == expected_length, "the file has {file_length} bytes, expected {expected_length}");
    Ok(Layout { slots_offset: offset, ..layout })
}

/// Lists the buckets that start at `offset`, and advances it past them.
fn locate_buckets<Hash>(
    file: &File,
    offset: &mut u64,
    bucket_count: u32,
    keys: RangeInclusive<u64>,
) -> Result<Vec<BucketExtent>> {
    let file_length = file.metadata()?.len();
    let hash_bytes = size_of::<Hash>() as u64;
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
        let max_hash_count = (file_length - *offset) / hash_bytes;
        ensure!(
            (min_key..=max_key).contains(&key),
            "bucket {bucket_index} has key {key}, expected {min_key} to {max_key}"
        );
        ensure!(
            (1..=max_hash_count).contains(&hash_count),
            "bucket {bucket_index} has hash_count {hash_count}, but the file's length allows 1 to {max_hash_count}"
        );
        extents.push(BucketExtent { key, offset: *offset, hash_count: hash_count as usize });
        *offset += hash_count * hash_bytes;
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

fn read_accounts(file: &File, account_count: u32, version: RuleVersion) -> Result<(AccountStore, Version, Totals)> {
    let totals = Mutex::new(Totals::new());
    let (tree, accounts) = RecordTree::build_tree(account_count, |first_id, accounts| {
        read_records_at(file, size_of::<Header>() as u64, first_id, accounts)?;
        let mut run_totals = Totals::new();
        accounts.iter().for_each(|account| run_totals.add_account(account, version));
        totals.lock().unwrap_or_else(PoisonError::into_inner).add_totals(&run_totals);
        Ok(())
    })?;
    Ok((AccountStore::Full(tree), accounts, totals.into_inner().unwrap_or_else(PoisonError::into_inner)))
}

/// X13.
fn read_branch_roots(mut file: &File, header: &Header) -> Result<(AccountStore, Version, Totals)> {
    file.seek(SeekFrom::Start(size_of::<Header>() as u64))?;
    let totals = Totals::read_totals(&mut file, header.supply.get())?;
    let (roots_offset, account_count) = (file.stream_position()?, header.account_count.get() as u32);
    let tree = BranchTree::build_tree(account_count.div_ceil(BRANCH_ACCOUNTS), |first_index, roots| {
        read_records_at(file, roots_offset, first_index, roots)
    })?;
    let accounts = Version::from_root(tree.get_merkle_root(), account_count);
    Ok((AccountStore::Partial { tree, witness: Witness::default() }, accounts, totals))
}

/// Passes the buckets to `append` in batches, each of which has distinct keys.
fn read_buckets<const HASH_BYTES: usize>(
    file: &File,
    extents: &[BucketExtent],
    mut append: impl FnMut(&[Addition<HASH_BYTES>]),
) -> Result<()> {
    let (mut additions, mut batch_length) = (Vec::new(), 0);
    for extent in extents {
        for start_index in (0..extent.hash_count).step_by(HASHES_PER_BATCH) {
            let mut hashes = vec![[0; HASH_BYTES]; HASHES_PER_BATCH.min(extent.hash_count - start_index)];
            file.read_exact_at(hashes.as_flattened_mut(), extent.offset + (start_index * HASH_BYTES) as u64)?;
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
