//! Checkpoint import (E18).

use crate::account_tree::{AccountTree, Version};
use crate::hash_log::{HashLog, MAX_LOG_LENGTH};
use crate::merkle::Digest;
use crate::records::{Account, HEIGHT_LIMIT, MAX_ACCOUNTS, MAX_LIFETIME, TransactionHash, U32, U64, read_record};
use crate::state::{State, process_stream};
use crate::window::Window;
use anyhow::{Result, ensure};
use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;
use std::fs::File;
use std::os::unix::fs::FileExt;

const MAGIC: [u8; 8] = *b"QLEDGERC";
const FORMAT_VERSION: u32 = 1;
const BUCKET_HEADER_BYTES: u64 = 16;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    format_version: U32,
    bucket_count: U32,
    height: U64,
    account_count: U64,
    padding: [u8; 4064],
}

struct BucketExtent {
    expiry: u64,
    offset: u64,
    hash_count: usize,
}

/// Loads the checkpoint at `path` and returns the state with its `state_root`.
pub fn import_checkpoint(path: &str) -> Result<(State, Digest)> {
    // Opening a FIFO would block, so the type is checked first.
    ensure!(std::fs::metadata(path)?.is_file(), "the path is not a regular file");
    let file = File::open(path)?;
    let header = read_header(&file)?;
    let extents = locate_buckets(&file, &header)?;

    let mut tree = AccountTree::new()?;
    let mut accounts = Version::EMPTY;
    let (accounts_result, logs) = rayon::join(
        || {
            process_stream(&mut &file, header.account_count.get() as usize, "accounts", |batch: &[Account]| {
                accounts = tree.append_accounts(accounts, batch)?;
                Ok(())
            })
        },
        || extents.par_iter().map(|extent| read_bucket(&file, extent)).collect::<Result<Vec<_>>>(),
    );
    accounts_result?;
    let mut window = Window::new();
    for (extent, log) in extents.iter().zip(logs?) {
        window.insert_bucket(extent.expiry, log);
    }
    let mut state = State { height: header.height.get(), tree, accounts, pending_accounts: None, window };
    let state_root = state.finish_update();
    Ok((state, state_root))
}

fn read_header(mut file: &File) -> Result<Header> {
    let header: Header = read_record(&mut file, "checkpoint header")?;
    let (version, height, account_count) =
        (header.format_version.get(), header.height.get(), header.account_count.get());
    ensure!(header.magic == MAGIC, "the magic is \"{}\", expected \"QLEDGERC\"", header.magic.escape_ascii());
    ensure!(version == FORMAT_VERSION, "the format version is {version}, expected {FORMAT_VERSION}");
    ensure!(header.padding.iter().all(|&byte| byte == 0), "header bytes 32 to 4095 are not all zero");
    ensure!(height < HEIGHT_LIMIT, "height {height} is not below 2^63");
    ensure!(
        (1..=u64::from(MAX_ACCOUNTS)).contains(&account_count),
        "account_count {account_count} is outside 1 to {MAX_ACCOUNTS}"
    );
    Ok(header)
}

/// Validates the bucket headers and the file length before anything is allocated for the contents.
fn locate_buckets(file: &File, header: &Header) -> Result<Vec<BucketExtent>> {
    let file_length = file.metadata()?.len();
    let mut offset = size_of::<Header>() as u64 + header.account_count.get() * size_of::<Account>() as u64;
    let (mut min_expiry, max_expiry) = (header.height.get() + 1, header.height.get() + MAX_LIFETIME);
    let mut extents = Vec::new();
    for bucket_index in 0..header.bucket_count.get() {
        ensure!(
            offset + BUCKET_HEADER_BYTES <= file_length,
            "the file has {file_length} bytes, but bucket {bucket_index} starts at offset {offset}"
        );
        let mut fields = [U64::zeroed(); 2];
        file.read_exact_at(bytemuck::bytes_of_mut(&mut fields), offset)?;
        let [expiry, hash_count] = fields.map(U64::get);
        ensure!(
            (min_expiry..=max_expiry).contains(&expiry),
            "bucket {bucket_index} has expiry {expiry}, expected {min_expiry} to {max_expiry}"
        );
        ensure!(
            (1..=MAX_LOG_LENGTH as u64).contains(&hash_count),
            "bucket {bucket_index} has hash_count {hash_count}, expected 1 to {MAX_LOG_LENGTH}"
        );
        offset += BUCKET_HEADER_BYTES;
        extents.push(BucketExtent { expiry, offset, hash_count: hash_count as usize });
        offset += hash_count * size_of::<TransactionHash>() as u64;
        min_expiry = expiry + 1;
    }
    ensure!(offset == file_length, "the file has {file_length} bytes, expected {offset}");
    Ok(extents)
}

fn read_bucket(file: &File, extent: &BucketExtent) -> Result<HashLog> {
    let mut hashes: Vec<TransactionHash> = bytemuck::zeroed_vec(extent.hash_count);
    file.read_exact_at(hashes.as_flattened_mut(), extent.offset)?;
    Ok(HashLog::from_hashes(hashes))
}
