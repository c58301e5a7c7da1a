//! The checkpoint reader (E18, V24).

use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use zerocopy::IntoBytes;
use zerocopy::little_endian::{U32, U64};

use crate::array::Array;
use crate::layout::{
    HEIGHT_LIMIT, Hold, MAX_ACCOUNTS, MAX_HOLDS, PaymentHash, Record, RuleVersion, TransactionHash, define_records,
};
use crate::ledger::Ledger;
use crate::parallel::{Workers, join_tasks, map_chunks};
use crate::payments::Payments;
use crate::state::State;
use crate::window::Window;

const MAGIC: [u8; 8] = *b"QLEDGERC";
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
        payment_bucket_count: U32,
        slot_count: U32,
        supply: U64,
        payments_after: U64,
        reserved: [u8; 4040],
    }

    struct BucketHeader {
        key: U64,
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

    fn read_array<T: Record>(&mut self, record_count: u64, field_name: &str) -> Result<Array<T>> {
        let mut records = Array::<T>::new_zeroed(self.check_record_count::<T>(record_count, field_name)?);
        self.read_bytes(records.as_mut_bytes())?;
        Ok(records)
    }

    /// Returns a bucket's key and hash count. The key must be in `valid_keys`, which then starts above it.
    fn read_bucket_header(&mut self, valid_keys: &mut RangeInclusive<u64>) -> Result<(u64, usize)> {
        let header: BucketHeader = self.read_record()?;
        let key = header.key.get();
        ensure!(valid_keys.contains(&key), "bucket key {key} is outside {valid_keys:?}");
        *valid_keys = key + 1..=*valid_keys.end();
        let hash_count = self.check_record_count::<TransactionHash>(header.hash_count.get(), "hash_count")?;
        ensure!(hash_count > 0, "hash_count of the bucket with key {key} is 0");
        Ok((key, hash_count))
    }
}

pub fn import_checkpoint(path: &str, max_version: RuleVersion, workers: &mut Workers) -> Result<State> {
    let metadata = fs::metadata(path)?;
    // Opening a FIFO would block.
    ensure!(metadata.is_file(), "not a regular file");
    let reader = Reader { file: File::open(path)?, file_bytes: metadata.len(), offset: 0 };
    let item_count = if reader.file_bytes < MIN_PARALLEL_BYTES { 0 } else { usize::MAX };
    workers.run_task(item_count, || read_state(reader, max_version))
}

fn validate_header(header: &FileHeader, max_version: RuleVersion) -> Result<RuleVersion> {
    let (height, account_count) = (header.height.get(), header.account_count.get());
    let FileHeader { slot_count, payments_after, .. } = *header;
    ensure!(header.magic == MAGIC, "magic is \"{}\", expected \"QLEDGERC\"", header.magic.escape_ascii());
    let version = RuleVersion::from_number(header.version.get())
        .filter(|&version| version <= max_version)
        .with_context(|| format!("format version {} is outside 1 to {}", header.version, max_version as u32))?;
    let zero_offset = if version == RuleVersion::One { 32 } else { 56 };
    ensure!(
        header.as_bytes()[zero_offset..].iter().all(|&byte| byte == 0),
        "header bytes {zero_offset} to 4095 are not all zero"
    );
    ensure!(height < HEIGHT_LIMIT, "height {height} is not below 2^63");
    ensure!(
        (1..=MAX_ACCOUNTS as u64).contains(&account_count),
        "account_count {account_count} is outside 1 to {MAX_ACCOUNTS}"
    );
    ensure!(payments_after.get() <= height, "payments_after {payments_after} exceeds height {height}");
    ensure!(slot_count.get() as usize <= MAX_HOLDS, "slot_count {slot_count} exceeds the limit {MAX_HOLDS}");
    Ok(version)
}

fn read_state(mut reader: Reader, max_version: RuleVersion) -> Result<State> {
    let header: FileHeader = reader.read_record()?;
    let version = validate_header(&header, max_version)?;
    let accounts = reader.read_array(header.account_count.get(), "account_count")?;
    let mut window = read_window(&mut reader, &header, version).context("invalid replay window")?;
    let payments = read_payments(&mut reader, &header).context("invalid payment window")?;
    let slots = reader.read_array(header.slot_count.get().into(), "slot_count")?;
    ensure!(reader.offset == reader.file_bytes, "file has {} bytes, expected {}", reader.file_bytes, reader.offset);

    let ((), ledger) = join_tasks(|| window.commit_unindexed_hashes(), || Ledger::new(accounts, slots));
    ensure!(
        version == RuleVersion::One || u128::from(header.supply.get()) == ledger.supply,
        "supply is {}, expected the sum of balances and holds {}",
        header.supply,
        ledger.supply
    );
    Ok(State::new(version, header.height.get(), ledger, window, payments))
}

/// Reads the buckets without indexing or hashing them.
fn read_window(reader: &mut Reader, header: &FileHeader, version: RuleVersion) -> Result<Window> {
    let (mut window, height) = (Window::default(), header.height.get());
    let mut valid_keys = height + 1..=height + version.get_lifetime_limit();
    for _ in 0..header.bucket_count.get() {
        let (expiry_height, hash_count) = reader.read_bucket_header(&mut valid_keys)?;
        let bucket = window.open_bucket(expiry_height);
        bucket.reserve_slots(hash_count)?;
        reader.read_bytes(bucket.append_unindexed_hashes(hash_count).as_mut_bytes())?;
    }
    Ok(window)
}

fn read_payments(reader: &mut Reader, header: &FileHeader) -> Result<Payments> {
    let (mut payments, mut hashes) = (Payments::default(), Array::<PaymentHash>::default());
    let slot_bytes = u64::from(header.slot_count.get()) * size_of::<Hold>() as u64;
    let bucket_bytes = (reader.file_bytes - reader.offset).saturating_sub(slot_bytes);
    payments.prepare_buckets(header.payments_after.get(), bucket_bytes as usize / size_of::<PaymentHash>());
    let mut valid_keys = header.payments_after.get() + 1..=header.height.get();
    for _ in 0..header.payment_bucket_count.get() {
        let (key, hash_count) = reader.read_bucket_header(&mut valid_keys)?;
        hashes.set_len(hash_count);
        reader.read_bytes(hashes.as_mut_bytes())?;
        payments.append_bucket(key, &hashes);
    }
    Ok(payments)
}
