//! An audit's progress: periodic lines, and the file from which it resumes.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qledger_execution::Program;
use qledger_types::{CertifiedHeader, ChainTip, Hash, Header, Height, TrustedHeader, Value};

use super::checks::Audit;
use super::source::Source;
use crate::output::print_progress;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// Includes the format version. A CRC-32 of the Borsh content follows it.
const FILE_MAGIC: &[u8] = b"qledger audit 2\n";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RangeReport {
    pub start_height: Height,
    pub start_value: Value,
    /// The last block.
    pub certified: CertifiedHeader,
    /// The trusted header with which the blocks were compared.
    trusted_header: Option<(Height, Hash)>,
    pub executor_name: String,
    pub epoch_count: u64,
    pub signature_count: usize,
    pub settled_count: usize,
    pub rejected_count: usize,
    pub supply: u128,
    /// The code and the supply of each asset from 1 on. Empty once it is loaded from the file.
    #[borsh(skip)]
    pub other_supplies: Vec<(String, u64)>,
    pub account_count: u64,
    /// False once it is loaded from the file.
    #[borsh(skip)]
    is_of_this_run: bool,
}

impl RangeReport {
    pub fn new(
        start: &ChainTip,
        certified: CertifiedHeader,
        audit: &Audit,
        trusted: Option<TrustedHeader>,
    ) -> Result<Self> {
        Ok(Self {
            start_height: start.height,
            start_value: Value { block_hash: start.block_hash, result: start.result },
            certified,
            trusted_header: trusted.map(|trusted| (trusted.height, trusted.block_hash)),
            executor_name: audit.executor.get_name().to_string(),
            epoch_count: audit.tip.registry.membership.epoch - start.registry.membership.epoch,
            signature_count: audit.signature_count,
            settled_count: audit.settled_count,
            rejected_count: audit.rejected_count,
            supply: audit.state.get_supply(),
            other_supplies: audit.list_other_supplies(),
            account_count: audit.state.get_summary().account_count,
            is_of_this_run: true,
        })
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ProgressFile {
    chain_id: Hash,
    executor_command: String,
    source_location: String,
    reports: Vec<RangeReport>,
}

pub struct Progress {
    path: Option<PathBuf>,
    file: Mutex<ProgressFile>,
    total_height_count: u64,
    /// The number of audited heights, and the time of the next line.
    counter: Mutex<(u64, Instant)>,
}

fn decode_file(bytes: &[u8]) -> Option<ProgressFile> {
    let (checksum, content) = bytes.strip_prefix(FILE_MAGIC)?.split_first_chunk()?;
    borsh::from_slice(content).ok().filter(|_| crc32fast::hash(content).to_le_bytes() == *checksum)
}

impl Progress {
    pub fn open(path: Option<PathBuf>, chain_id: Hash, program: &Program, source_location: String) -> Result<Self> {
        let executor_command = format!("{} {}", program.path.display(), program.arguments.join(" "));
        let mut file = ProgressFile { chain_id, executor_command, source_location, reports: Vec::new() };
        if let Some(path) = path.as_ref().filter(|path| path.exists()) {
            let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            let stored = decode_file(&bytes)
                .with_context(|| format!("{} is not an intact progress file of this release", path.display()))?;
            let is_same = (stored.chain_id, &stored.executor_command) == (chain_id, &file.executor_command);
            ensure!(is_same, "{} belongs to an audit of another chain or with another executor", path.display());
            let location = &stored.source_location;
            ensure!(*location == file.source_location, "{} belongs to an audit of {location}", path.display());
            file = stored;
        }
        let counter = Mutex::new((0, Instant::now() + PROGRESS_INTERVAL));
        let progress = Self { path, file: Mutex::new(file), total_height_count: 0, counter };
        // Finds an unwritable path before the first range is audited.
        progress.save_file(&progress.file.lock())?;
        Ok(progress)
    }

    fn save_file(&self, file: &ProgressFile) -> Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let content = qledger_types::encode(file);
        let bytes = [FILE_MAGIC, &crc32fast::hash(&content).to_le_bytes(), &content].concat();
        qledger_files::write_atomically(path, &bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn reset_counter(&mut self, total_height_count: u64) {
        (self.total_height_count, self.counter.get_mut().0) = (total_height_count, 0);
    }

    /// Forgets the ranges whose last header fails `is_kept`.
    pub fn retain_ranges(&mut self, mut is_kept: impl FnMut(&Header) -> bool) {
        self.file.get_mut().reports.retain(|report| is_kept(&report.certified.header));
    }

    pub fn add_heights(&self, height_count: u64) {
        let (audited_count, next_time) = &mut *self.counter.lock();
        *audited_count += height_count;
        if Instant::now() >= *next_time {
            *next_time = Instant::now() + PROGRESS_INTERVAL;
            print_progress!("{audited_count} of {} heights", self.total_height_count);
        }
    }

    /// A range is resumed only if `source` has its last block. One that contains `trusted` must also have been compared
    /// with that header.
    pub fn resume_range(
        &self,
        source: &mut Source,
        start_height: Height,
        last_height: Height,
        trusted: Option<TrustedHeader>,
    ) -> Result<Option<RangeReport>> {
        let trusted = trusted.filter(|trusted| (start_height..=last_height).contains(&trusted.height));
        let is_match = |report: &&RangeReport| {
            (report.start_height, report.certified.header.height) == (start_height, last_height)
                && trusted.is_none_or(|trusted| report.trusted_header == Some((trusted.height, trusted.block_hash)))
        };
        let reports: Vec<_> = self.file.lock().reports.iter().filter(is_match).cloned().collect();
        for report in reports {
            if !report.is_of_this_run {
                let block = TrustedHeader { height: last_height, block_hash: report.certified.header.compute_hash() };
                if source.select_block(block)?.is_none() {
                    continue;
                }
                print_progress!("heights {} to {last_height} passed in an earlier run", start_height + 1);
            }
            self.add_heights(last_height - start_height);
            return Ok(Some(report));
        }
        Ok(None)
    }

    /// Deletes the file, so that the next audit reads every block again.
    pub fn remove_file(&self) -> Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        std::fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))
    }

    pub fn record_range(&self, report: &RangeReport) -> Result<()> {
        let mut file = self.file.lock();
        file.reports.push(report.clone());
        self.save_file(&file)
    }
}
