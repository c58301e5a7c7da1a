//! Writes a history directory. `testing/history/README.md` defines the format.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::write::GzEncoder;
use parking_lot::Mutex;
use qledger_load::genesis_state::prepare_checkpoint;
use qledger_types::{Genesis, Reference, Transaction};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use zerocopy::IntoBytes;

const HISTORY_VERSION: u32 = 4;
const TRANSACTION_BYTES: u64 = size_of::<Transaction>() as u64;

/// `(first index, count)` in `transactions.bin`.
pub type IndexRange = (u64, u64);

pub struct Store {
    started_at: Instant,
    log: Mutex<GzEncoder<File>>,
    transactions: File,
    transaction_count: AtomicU64,
    /// The first index of each run whose references do not hold its indexes.
    foreign_runs_by_digest: Mutex<HashMap<[u8; 32], u64>>,
    receipts: Mutex<ReceiptFile>,
}

struct ReceiptFile {
    file: File,
    byte_count: u64,
    offsets_by_digest: HashMap<[u8; 32], u64>,
}

/// A reference holds its transaction's index in `transactions.bin`, so that no lookup table is needed.
pub fn build_reference(is_edge_case: bool, run_id: [u8; 7], index: u64) -> Reference {
    let mut reference = [is_edge_case.into(); 16];
    reference[1..8].copy_from_slice(&run_id);
    reference[8..].copy_from_slice(&index.to_le_bytes());
    Reference(reference)
}

fn get_claimed_index(transaction: &Transaction) -> u64 {
    u64::from_le_bytes(*transaction.body.reference.0.last_chunk().expect("a reference has 16 bytes"))
}

impl Store {
    /// `has_fault_log` states that every start and disk loss of a node will be logged as an event.
    pub fn create(directory: &Path, genesis: &Genesis, urls: &[String], has_fault_log: bool) -> Result<Self> {
        let name = directory.display();
        fs::create_dir_all(directory).with_context(|| format!("cannot create {name}"))?;
        ensure!(fs::read_dir(directory)?.next().is_none(), "the history directory {name} is not empty");
        let state_root = prepare_checkpoint(&directory.join("genesis.checkpoint"), genesis.account_count.try_into()?)?;
        ensure!(state_root == genesis.state_root, "the genesis state_root is not that of a devnet with test keys");
        let (start_ms, started_at) = (crate::harness::get_unix_time_ms(), Instant::now());
        let manifest = json!({"version": HISTORY_VERSION, "genesis": genesis, "nodes": urls, "has_fault_log": has_fault_log, "start_ms": start_ms});
        fs::write(directory.join("history.json"), format!("{manifest:#}\n"))?;
        let create_file = |name: &str| File::create_new(directory.join(name));
        let receipts =
            ReceiptFile { file: create_file("receipts.bin")?, byte_count: 0, offsets_by_digest: HashMap::new() };
        Ok(Self {
            started_at,
            log: Mutex::new(GzEncoder::new(create_file("log.gz")?, Compression::fast())),
            transactions: create_file("transactions.bin")?,
            transaction_count: AtomicU64::new(0),
            foreign_runs_by_digest: Mutex::default(),
            receipts: Mutex::new(receipts),
        })
    }

    pub fn get_time_us(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64
    }

    pub fn append_frame(&self, metadata: &Value, body: &[u8]) -> Result<()> {
        let metadata = serde_json::to_vec(metadata)?;
        let lengths = [metadata.len(), body.len()].map(|length| (length as u32).to_le_bytes());
        let frame = [lengths.as_flattened(), &metadata, body].concat();
        self.log.lock().write_all(&frame).context("cannot write log.gz")
    }

    /// `value` is a node index, except in the events `read_back` and `end`, where it is the final height.
    pub fn append_event(&self, event: &str, value: u64) -> Result<()> {
        self.append_frame(&json!({"event": event, "value": value, "time_us": self.get_time_us()}), &[])
    }

    pub fn finish_log(&self) -> Result<()> {
        self.log.lock().try_finish().context("cannot write log.gz")
    }

    /// Returns the first of `count` consecutive unused indexes.
    pub fn reserve_indexes(&self, count: usize) -> u64 {
        self.transaction_count.fetch_add(count as u64, Ordering::Relaxed)
    }

    pub fn write_transactions(&self, first_index: u64, transactions: &[Transaction]) -> Result<()> {
        let offset = first_index * TRANSACTION_BYTES;
        self.transactions.write_all_at(transactions.as_bytes(), offset).context("cannot write transactions.bin")
    }

    /// Returns ranges that hold exactly the bytes of `transactions`, and stores those that no range holds yet.
    pub fn intern_transactions(&self, transactions: &[Transaction]) -> Result<Vec<IndexRange>> {
        let mut ranges = Vec::new();
        for run in
            transactions.chunk_by(|left, right| get_claimed_index(left).wrapping_add(1) == get_claimed_index(right))
        {
            let mut first_index = get_claimed_index(&run[0]);
            let mut stored = vec![0; run.as_bytes().len()];
            let is_stored = first_index < self.transaction_count.load(Ordering::Relaxed)
                && self.transactions.read_exact_at(&mut stored, first_index * TRANSACTION_BYTES).is_ok()
                && stored == run.as_bytes();
            if !is_stored {
                let digest = Sha256::digest(run.as_bytes()).into();
                first_index = *self
                    .foreign_runs_by_digest
                    .lock()
                    .entry(digest)
                    .or_insert_with(|| self.reserve_indexes(run.len()));
                self.write_transactions(first_index, run)?;
            }
            ranges.push((first_index, run.len() as u64));
        }
        Ok(ranges)
    }

    /// Returns the byte offset of `encoded` in `receipts.bin`. Equal lists are stored once.
    pub fn intern_receipts(&self, encoded: &[u8]) -> Result<u64> {
        let digest = Sha256::digest(encoded).into();
        let mut receipts = self.receipts.lock();
        if let Some(offset) = receipts.offsets_by_digest.get(&digest) {
            return Ok(*offset);
        }
        let offset = receipts.byte_count;
        receipts.file.write_all(encoded).context("cannot write receipts.bin")?;
        receipts.byte_count += encoded.len() as u64;
        receipts.offsets_by_digest.insert(digest, offset);
        Ok(offset)
    }
}
