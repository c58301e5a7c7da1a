//! Validates and loads a checkpoint file (E18).

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};

use crate::accounts::AccountStore;
use crate::bucket::Bucket;
use crate::records::{Account, HEIGHT_LIMIT, MAX_ACCOUNTS, MAX_LIFETIME, TransactionHash};
use crate::state::State;
use crate::window::Window;
use crate::workers::Workers;

const MAGIC: [u8; 8] = *b"QLEDGERC";
const FORMAT_VERSION: u32 = 1;
const READ_BATCH_HASHES: usize = 8192;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    version: u32,
    bucket_count: u32,
    height: u64,
    account_count: u64,
    padding: [u8; 4064],
}

/// The location of one bucket's hashes in the file.
struct BucketExtent {
    expiry: u64,
    offset: u64,
    hash_count: usize,
}

pub fn load_checkpoint(workers: &Workers, path: &str) -> Result<State> {
    // Checked before `open`, which would block on a FIFO.
    let metadata = std::fs::metadata(path)?;
    ensure!(metadata.is_file(), "the path is not a regular file");
    let file = File::open(path)?;
    let header = read_header(&file)?;
    let extents = read_bucket_extents(&file, &header, metadata.len())?;

    let accounts = AccountStore::load_accounts(workers, header.account_count as usize, |first_id, accounts| {
        read_records(&file, get_account_offset(first_id as u64), accounts)
    })?;
    let mut buckets: Vec<Bucket> = extents.iter().map(|_| Bucket::default()).collect();
    let hash_count = extents.iter().map(|extent| extent.hash_count).sum();
    workers.try_run_tasks(hash_count, extents.iter().zip(&mut buckets), |(extent, bucket)| {
        read_bucket(&file, extent, bucket)
    })?;
    Ok(State::new(accounts, Window::new(header.height, extents.iter().map(|extent| extent.expiry).zip(buckets))))
}

fn get_account_offset(id: u64) -> u64 {
    size_of::<Header>() as u64 + id * size_of::<Account>() as u64
}

fn read_records<T: Pod>(file: &File, offset: u64, records: &mut [T]) -> Result<()> {
    let byte_count = size_of_val(records);
    file.read_exact_at(bytemuck::cast_slice_mut(records), offset)
        .with_context(|| format!("cannot read {byte_count} bytes at offset {offset}"))
}

fn read_header(file: &File) -> Result<Header> {
    let mut header = Header::zeroed();
    read_records(file, 0, std::slice::from_mut(&mut header))?;
    let Header { magic, version, height, account_count, .. } = header;
    ensure!(magic == MAGIC, "magic is \"{}\", expected \"{}\"", magic.escape_ascii(), MAGIC.escape_ascii());
    ensure!(version == FORMAT_VERSION, "format version is {version}, expected {FORMAT_VERSION}");
    ensure!(header.padding.iter().all(|byte| *byte == 0), "header bytes 32 to 4095 are not all zero");
    ensure!(height < HEIGHT_LIMIT, "height {height} is not below 2^63");
    ensure!(
        (1..=MAX_ACCOUNTS as u64).contains(&account_count),
        "account_count {account_count} is outside 1 to {MAX_ACCOUNTS}"
    );
    Ok(header)
}

/// Validates the bucket headers and the file size, before any allocation that depends on them.
fn read_bucket_extents(file: &File, header: &Header, file_size: u64) -> Result<Vec<BucketExtent>> {
    let mut offset = get_account_offset(header.account_count);
    let (mut min_expiry, max_expiry) = (header.height + 1, header.height + MAX_LIFETIME);
    let mut extents = Vec::new();
    for index in 0..header.bucket_count {
        let mut fields = [0u64; 2];
        read_records(file, offset, &mut fields)?;
        offset += size_of_val(&fields) as u64;
        let [expiry, hash_count] = fields;
        ensure!(
            (min_expiry..=max_expiry).contains(&expiry),
            "expiry {expiry} of bucket {index} is out of order or out of range: expected {min_expiry} to {max_expiry}"
        );
        let max_hash_count = file_size.saturating_sub(offset) / size_of::<TransactionHash>() as u64;
        ensure!(
            (1..=max_hash_count).contains(&hash_count),
            "hash_count {hash_count} of bucket {index} is outside 1 to {max_hash_count}, the most that the file can hold"
        );
        extents.push(BucketExtent { expiry, offset, hash_count: hash_count as usize });
        offset += hash_count * size_of::<TransactionHash>() as u64;
        min_expiry = expiry + 1;
    }
    ensure!(file_size == offset, "file size is {file_size} bytes, expected {offset}");
    Ok(extents)
}

fn read_bucket(file: &File, extent: &BucketExtent, bucket: &mut Bucket) -> Result<()> {
    bucket.hashes.reserve_slots(extent.hash_count)?;
    let mut buffer = vec![TransactionHash::default(); extent.hash_count.min(READ_BATCH_HASHES)];
    for start in (0..extent.hash_count).step_by(READ_BATCH_HASHES) {
        let batch = &mut buffer[..READ_BATCH_HASHES.min(extent.hash_count - start)];
        read_records(file, extent.offset + (start * size_of::<TransactionHash>()) as u64, batch)?;
        bucket.accumulator.append_hashes(batch);
        bucket.hashes.insert_hashes(batch)?;
    }
    Ok(())
}
