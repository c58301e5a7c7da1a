//! Reads and validates a checkpoint file (E18).

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, IntoBytes};

use crate::accounts::Accounts;
use crate::bucket::{Bucket, HASHES_PER_CHUNK, check_hash_count};
use crate::parallel::Schedule;
use crate::records::{Account, HEIGHT_LIMIT, MAX_ACCOUNTS, MAX_LIFETIME, TransactionHash};
use crate::state::State;
use crate::window::Window;

const MAGIC: [u8; 8] = *b"QLEDGERC";
const FORMAT_VERSION: u32 = 1;

#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    version: U32,
    bucket_count: U32,
    height: U64,
    account_count: U64,
    padding: [u8; 4064],
}

/// The location of a bucket's hashes in the file.
struct BucketExtent {
    expiry: u64,
    offset: u64,
    hash_count: usize,
}

pub fn load_checkpoint(path: &str) -> Result<State> {
    // Checked before opening, because opening a FIFO would block.
    let metadata = std::fs::metadata(path)?;
    ensure!(metadata.is_file(), "the path is not a regular file");
    let file = File::open(path)?;
    let header = read_header(&file)?;
    let extents = read_bucket_extents(&file, &header, metadata.len())?;

    let (buckets, accounts) = rayon::join(
        || Schedule::Parallel.map_tasks(extents.iter(), |extent| load_bucket(&file, extent)),
        || {
            Accounts::load(header.account_count.get() as usize, |first_id, buffer| {
                read_bytes(&file, get_account_offset(first_id as u64), buffer)
            })
        },
    );
    let window = Window::from_buckets(buckets.into_iter().collect::<Result<_>>()?);
    Ok(State::new(header.height.get(), accounts?, window))
}

fn get_account_offset(id: u64) -> u64 {
    size_of::<Header>() as u64 + id * size_of::<Account>() as u64
}

fn read_bytes(file: &File, offset: u64, buffer: &mut [u8]) -> Result<()> {
    file.read_exact_at(buffer, offset).with_context(|| format!("cannot read {} bytes at offset {offset}", buffer.len()))
}

fn read_record<T: FromBytes + IntoBytes>(file: &File, offset: u64) -> Result<T> {
    let mut record = T::new_zeroed();
    read_bytes(file, offset, record.as_mut_bytes())?;
    Ok(record)
}

fn read_header(file: &File) -> Result<Header> {
    let header: Header = read_record(file, 0)?;
    let Header { magic, version, height, account_count, .. } = header;
    ensure!(magic == MAGIC, "magic is \"{}\", expected \"{}\"", magic.escape_ascii(), MAGIC.escape_ascii());
    ensure!(version.get() == FORMAT_VERSION, "format version is {version}, expected {FORMAT_VERSION}");
    ensure!(header.padding.iter().all(|&byte| byte == 0), "header bytes 32 to 4095 are not all zero");
    ensure!(height.get() < HEIGHT_LIMIT, "height {height} is not below 2^63");
    ensure!(
        (1..=MAX_ACCOUNTS).contains(&account_count.get()),
        "account_count {account_count} is outside 1 to {MAX_ACCOUNTS}"
    );
    Ok(header)
}

/// Validates the bucket headers and the file length, before any memory is allocated for the contents.
fn read_bucket_extents(file: &File, header: &Header, file_length: u64) -> Result<Vec<BucketExtent>> {
    let (mut min_expiry, max_expiry) = (header.height.get() + 1, header.height.get() + MAX_LIFETIME);
    let mut offset = get_account_offset(header.account_count.get());
    let mut extents = Vec::new();
    for bucket_index in 0..header.bucket_count.get() {
        let [expiry, hash_count] = read_record::<[U64; 2]>(file, offset)?.map(U64::get);
        ensure!(
            (min_expiry..=max_expiry).contains(&expiry),
            "bucket {bucket_index} has expiry {expiry}, expected {min_expiry} to {max_expiry} in ascending order"
        );
        ensure!(hash_count > 0, "bucket {bucket_index} has hash_count 0");
        check_hash_count(hash_count as usize)?;
        offset += size_of::<[U64; 2]>() as u64;
        extents.push(BucketExtent { expiry, offset, hash_count: hash_count as usize });
        offset += hash_count * size_of::<TransactionHash>() as u64;
        min_expiry = expiry + 1;
    }
    ensure!(offset == file_length, "file length is {file_length} bytes, expected {offset}");
    Ok(extents)
}

fn load_bucket(file: &File, extent: &BucketExtent) -> Result<(u64, Bucket)> {
    let mut bucket = Bucket::with_capacity(extent.hash_count);
    let mut buffer = Vec::new();
    for start in (0..extent.hash_count).step_by(HASHES_PER_CHUNK) {
        buffer.resize(HASHES_PER_CHUNK.min(extent.hash_count - start), TransactionHash::default());
        read_bytes(file, extent.offset + (start * size_of::<TransactionHash>()) as u64, buffer.as_mut_bytes())?;
        bucket.append_committed_hashes(&buffer)?;
    }
    Ok((extent.expiry, bucket))
}
