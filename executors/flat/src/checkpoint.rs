//! The checkpoint reader (E18).

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use zerocopy::IntoBytes;
use zerocopy::little_endian::{U32, U64};

use crate::accounts::Accounts;
use crate::array::Array;
use crate::bucket::Bucket;
use crate::layout::{Account, HEIGHT_LIMIT, MAX_ACCOUNTS, MAX_LIFETIME, Record, TransactionHash, define_records};
use crate::parallel::{Workers, join_tasks, map_chunks};
use crate::state::State;
use crate::window::Window;

const MAGIC: [u8; 8] = *b"QLEDGERC";
const FORMAT_VERSION: u32 = 1;
const READ_CHUNK_BYTES: usize = 8 << 20;
/// A smaller file is imported without starting the thread pool.
const MIN_PARALLEL_BYTES: u64 = 4 << 20;

define_records! {
    struct FileHeader {
        magic: [u8; 8],
        version: U32,
        bucket_count: U32,
        height: U64,
        account_count: U64,
        reserved: [u8; 4064],
    }

    struct BucketHeader {
        expiry_height: U64,
        hash_count: U64,
    }
}

struct Reader {
    file: File,
    file_bytes: u64,
    offset: u64,
}

impl Reader {
    /// Checks that the file holds `record_count` more records, before memory is allocated for them.
    fn check_record_count<T>(&self, record_count: u64, field_name: &str) -> Result<usize> {
        let Self { file_bytes, offset, .. } = *self;
        ensure!(
            record_count <= (file_bytes - offset) / size_of::<T>() as u64,
            "file of {file_bytes} bytes is too short for {field_name} {record_count} at offset {offset}"
        );
        Ok(usize::try_from(record_count)?)
    }

    fn read_bytes(&mut self, bytes: &mut [u8]) -> Result<()> {
        let results = map_chunks(bytes, READ_CHUNK_BYTES, |chunk_offset, chunk| {
            let (offset, byte_count) = (self.offset + chunk_offset as u64, chunk.len());
            self.file
                .read_exact_at(chunk, offset)
                .with_context(|| format!("cannot read {byte_count} bytes at offset {offset} of {}", self.file_bytes))
        });
        self.offset += bytes.len() as u64;
        results.into_iter().collect()
    }

    fn read_record<T: Record>(&mut self) -> Result<T> {
        let mut record = T::new_zeroed();
        self.read_bytes(record.as_mut_bytes())?;
        Ok(record)
    }
}

pub fn import_checkpoint(path: &str, workers: &mut Workers) -> Result<State> {
    let metadata = fs::metadata(path)?;
    // Opening a FIFO would block.
    ensure!(metadata.is_file(), "not a regular file");
    let reader = Reader { file: File::open(path)?, file_bytes: metadata.len(), offset: 0 };
    let item_count = if reader.file_bytes < MIN_PARALLEL_BYTES { 0 } else { usize::MAX };
    workers.run_task(item_count, || read_state(reader))
}

fn read_state(mut reader: Reader) -> Result<State> {
    let header: FileHeader = reader.read_record()?;
    let (height, account_count) = (header.height.get(), header.account_count.get());
    ensure!(header.magic == MAGIC, "magic is \"{}\", expected \"QLEDGERC\"", header.magic.escape_ascii());
    ensure!(header.version == FORMAT_VERSION, "format version is {}, expected {FORMAT_VERSION}", header.version);
    ensure!(header.reserved.iter().all(|&byte| byte == 0), "header bytes 32 to 4095 are not all zero");
    ensure!(height < HEIGHT_LIMIT, "height {height} is not below 2^63");
    ensure!(
        (1..=MAX_ACCOUNTS as u64).contains(&account_count),
        "account_count {account_count} is outside 1 to {MAX_ACCOUNTS}"
    );

    let mut records =
        Array::<Account>::new_zeroed(reader.check_record_count::<Account>(account_count, "account_count")?);
    reader.read_bytes(records.as_mut_bytes())?;
    let mut window = read_window(&mut reader, height, header.bucket_count.get())?;
    ensure!(reader.offset == reader.file_bytes, "file has {} bytes, expected {}", reader.file_bytes, reader.offset);

    let ((), accounts) =
        join_tasks(|| window.visit_dirty_buckets(Bucket::commit_unindexed_hashes), || Accounts::new(records));
    Ok(State::new(height, accounts, window))
}

/// Reads the buckets without indexing or hashing them.
fn read_window(reader: &mut Reader, height: u64, bucket_count: u32) -> Result<Window> {
    let mut window = Window::default();
    let (mut min_expiry, max_expiry) = (height + 1, height + MAX_LIFETIME);
    for bucket_index in 0..bucket_count {
        let header: BucketHeader = reader.read_record()?;
        let expiry_height = header.expiry_height.get();
        ensure!(
            (min_expiry..=max_expiry).contains(&expiry_height),
            "expiry {expiry_height} of bucket {bucket_index} is outside {min_expiry} to {max_expiry}"
        );
        min_expiry = expiry_height + 1;
        let hash_count = reader.check_record_count::<TransactionHash>(header.hash_count.get(), "hash_count")?;
        ensure!(hash_count > 0, "hash_count of bucket {bucket_index} is 0");
        let bucket = window.get_or_create_bucket(expiry_height);
        bucket.reserve_slots(hash_count)?;
        reader.read_bytes(bucket.append_unindexed_hashes(hash_count).as_mut_bytes())?;
    }
    Ok(window)
}
