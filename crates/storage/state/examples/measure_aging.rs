//! Ages a state, and measures its checkpoints: `measure_aging DIRECTORY ACCOUNTS TRANSFERS_PER_BLOCK BLOCKS LIFETIME uniform|zipf`.
//!
//! `LIFETIME` is in heights. `DIRECTORY` must be empty, and afterwards holds `aged.checkpoint`, which executors can import.

use std::collections::BTreeSet;
use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use qledger_state::testing::{build_account, build_receipt};
use qledger_state::{CertifiedState, GenesisWriter, Pacing, StateError};
use qledger_types::{Account, AccountChange, Hash, OutputExtension, OutputSummary, Outputs, Receipt, Reference};

const REPORT_COUNT: u64 = 8;
const THREAD_COUNT: usize = 4;

struct Workload {
    account_count: u64,
    transfer_count: u64,
    lifetime: u64,
    is_zipf: bool,
}

fn build_record(id: u64, height: u64) -> Account {
    Account { balance: 1.into(), entry_count: height.into(), ..build_account(id) }
}

impl Workload {
    /// Zipf with exponent 1.1, by inverting its continuous approximation. Ranks are scattered over the ids.
    fn draw_id(&self) -> u32 {
        if !self.is_zipf {
            return rand::random_range(0..self.account_count) as u32;
        }
        let rank = (1.0 - rand::random::<f64>() * (1.0 - (self.account_count as f64).powf(-0.1))).powi(-10);
        (rank as u64 * 2_654_435_761 % self.account_count) as u32
    }

    fn build_outputs(&self, height: u64) -> Outputs {
        let ids: BTreeSet<u32> = (0..2 * self.transfer_count).map(|_| self.draw_id()).collect();
        let changes =
            ids.into_iter().map(|id| AccountChange { id: id.into(), account: build_record(id.into(), height) });
        let receipts = (0..self.transfer_count).map(|_| Receipt {
            is_unique: 1.into(),
            reference: Reference(rand::random()),
            ..build_receipt(height + self.lifetime - rand::random_range(0..3), rand::random())
        });
        let (salt, payments_after) = (qledger_types::Salt::ZERO, height.saturating_sub(2 * self.lifetime));
        let summary = OutputSummary { salt, supply: self.account_count, window_floor: payments_after };
        let extension = OutputExtension { summary, hold_changes: Default::default() };
        Outputs::with_extension(receipts.collect(), changes.collect(), Some(extension))
    }
}

fn read_cpu_seconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the write.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &raw mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn print_cost<T>(label: &str, function: impl FnOnce() -> T) -> T {
    let (start, cpu_start, result) = (Instant::now(), read_cpu_seconds(), function());
    println!("{label}: {:.2?}, {:.2} CPU s", start.elapsed(), read_cpu_seconds() - cpu_start);
    result
}

fn count_bytes<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> u64 {
    paths.into_iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum()
}

/// Returns the last checkpoint's path and root.
fn age_state(state: CertifiedState, workload: &Workload, block_count: u64) -> Result<(PathBuf, Hash), Box<dyn Error>> {
    // The ledger's schedule under load.
    let interval = (workload.account_count / 128).max(1 << 18).div_ceil(workload.transfer_count);
    let report_interval = block_count.div_ceil(REPORT_COUNT).next_multiple_of(interval);
    let (mut files, mut written_bytes, mut cpu_seconds) = (BTreeSet::new(), 0, 0.0);
    files.insert(state.get_checkpoint().get_path().to_owned());
    for height in 1..=block_count {
        let outputs = workload.build_outputs(height);
        // Only an executor could supply the root, so take it from a refusal.
        let Err(StateError::RootMismatch { actual, .. }) = state.apply_outputs(height, &outputs, &Hash::ZERO) else {
            return Err(format!("the zero root was not refused at height {height}").into());
        };
        let start = Instant::now();
        state.apply_outputs(height, &outputs, &actual)?;
        let apply_duration = start.elapsed();
        if height % interval == 0 {
            let path = state.get_checkpoint().get_path().with_file_name(format!("{height:012}.manifest"));
            let cpu_start = read_cpu_seconds();
            let checkpoint = state.begin_checkpoint()?.write_checkpoint(&path, &Pacing::default())?;
            cpu_seconds += read_cpu_seconds() - cpu_start;
            let previous_files = std::mem::replace(&mut files, checkpoint.list_files().cloned().collect());
            written_bytes += count_bytes(files.difference(&previous_files));
            previous_files.difference(&files).try_for_each(fs::remove_file)?;
        }
        if height % report_interval == 0 {
            let (count, status) = (report_interval * workload.transfer_count, fs::read_to_string("/proc/self/status")?);
            println!(
                "{:.1}M transfers: {} bytes and {:.2} µs each; {} files of {} MB; apply {apply_duration:.1?}; overlay {} MB; {}",
                (height * workload.transfer_count) as f64 / 1e6,
                std::mem::take(&mut written_bytes) / count,
                std::mem::take(&mut cpu_seconds) * 1e6 / count as f64,
                files.len(),
                count_bytes(&files) / 1_000_000,
                state.get_overlay_bytes() / 1_000_000,
                status.lines().find(|line| line.starts_with("RssAnon")).unwrap_or_default(),
            );
        }
    }
    Ok((state.get_checkpoint().get_path().to_owned(), state.get_checkpoint().get_state_root()))
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, account_count, transfer_count, block_count, lifetime, shape] = &arguments[..] else {
        return Err("expected DIRECTORY ACCOUNTS TRANSFERS_PER_BLOCK BLOCKS LIFETIME uniform|zipf".into());
    };
    let (account_count, transfer_count, lifetime) =
        (account_count.parse()?, transfer_count.parse()?, lifetime.parse()?);
    let workload = Workload { account_count, transfer_count, lifetime, is_zipf: shape == "zipf" };
    let path = Path::new(directory).join("genesis");
    let mut writer = GenesisWriter::create(&path)?;
    for first_id in (0..account_count).step_by(1 << 16) {
        writer
            .append_accounts(&Vec::from_iter((first_id..account_count).take(1 << 16).map(|id| build_record(id, 0))))?;
    }
    let state_root = writer.finish_file()?.state_root;
    let state = print_cost("open the genesis", || CertifiedState::open(&path, &state_root, THREAD_COUNT))?;
    let (path, state_root) = age_state(state, &workload, block_count.parse()?)?;
    let state = print_cost("open the aged state", || CertifiedState::open(&path, &state_root, THREAD_COUNT))?;
    let output_path = path.with_file_name("aged.checkpoint");
    Ok(print_cost("write it for an import", || state.get_checkpoint().write_file(&output_path))?)
}
