//! Times the certified state: `measure_state DIRECTORY ACCOUNTS TRANSFERS_PER_BLOCK uniform|zipf THREADS [BLOCKS]`.
//!
//! Blocks are applied back to back, beside one reader and one file that is synced every 10 ms.

use std::error::Error;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use qledger_state::testing::{build_account, build_receipt};
use qledger_state::{CertifiedState, GenesisWriter, Pacing, StateError};
use qledger_types::{AccountChange, Hash, Outputs};

struct Workload {
    account_count: u64,
    transfer_count: u64,
    is_zipf: bool,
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

    /// Returns the wall time of the apply.
    fn apply_block(&self, state: &CertifiedState) -> Duration {
        let height = state.get_summary().height + 1;
        let mut ids: Vec<u32> = (0..2 * self.transfer_count).map(|_| self.draw_id()).collect();
        ids.sort_unstable();
        ids.dedup();
        let changes = ids.iter().map(|id| AccountChange { id: (*id).into(), account: build_account(rand::random()) });
        let receipts = (0..self.transfer_count).map(|index| build_receipt(height + 60 + index % 3, rand::random()));
        let outputs = Outputs::new(receipts.collect(), changes.collect());
        // Only an executor could supply the root, so take it from a refusal, then evict the caches that this warmed.
        let Err(StateError::RootMismatch { actual, .. }) = state.apply_outputs(height, &outputs, &Hash::ZERO) else {
            panic!("the zero root was not refused at height {height}");
        };
        std::hint::black_box(vec![1_u8; 128 << 20]);
        measure_time(|| state.apply_outputs(height, &outputs, &actual).expect("the root was just computed")).1
    }
}

fn measure_time<T>(function: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (function(), start.elapsed())
}

fn sample_until(is_done: &AtomicBool, pause: Duration, mut function: impl FnMut()) -> Vec<Duration> {
    let mut samples = Vec::new();
    while !is_done.load(Ordering::Relaxed) {
        samples.push(measure_time(&mut function).1);
        thread::sleep(pause);
    }
    samples
}

fn print_percentiles(label: &str, mut samples: Vec<Duration>) {
    samples.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100]);
    println!("  {label}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?} ({} samples)", samples.len());
}

fn run_phase(state: &CertifiedState, workload: &Workload, directory: &Path, mut has_next_block: impl FnMut() -> bool) {
    let is_done = AtomicBool::new(false);
    let mut log = fs::File::create(directory.join("log")).expect("the directory is writable");
    thread::scope(|scope| {
        let read_account = || drop(state.read_account(workload.draw_id(), true));
        let reads = scope.spawn({
            let is_done = &is_done;
            move || sample_until(is_done, Duration::ZERO, read_account)
        });
        let sync_log = || log.write_all(&[1; 4096]).and_then(|()| log.sync_data()).expect("the log is writable");
        let syncs = scope.spawn(|| sample_until(&is_done, Duration::from_millis(10), sync_log));
        let applies = std::iter::from_fn(|| has_next_block().then(|| workload.apply_block(state))).collect();
        is_done.store(true, Ordering::Relaxed);
        print_percentiles("apply", applies);
        print_percentiles("read with proof", reads.join().expect("the reader does not panic"));
        print_percentiles("log sync", syncs.join().expect("the log writer does not panic"));
    });
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = status.lines().find(|line| line.starts_with("RssAnon")).unwrap_or_default();
    println!("  overlay {} MB, {resident}", state.get_overlay_bytes() / 1_000_000);
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, account_count, transfer_count, shape, thread_count, rest @ ..] = &arguments[..] else {
        return Err("expected DIRECTORY ACCOUNTS TRANSFERS_PER_BLOCK uniform|zipf THREADS [BLOCKS]".into());
    };
    let (account_count, transfer_count) = (account_count.parse()?, transfer_count.parse()?);
    let workload = Workload { account_count, transfer_count, is_zipf: shape == "zipf" };
    let (thread_count, block_count) = (thread_count.parse()?, rest.first().map_or(Ok(20), |count| count.parse())?);
    let directory = tempfile::tempdir_in(PathBuf::from(directory))?;
    let (directory, start) = (directory.path(), Instant::now());

    let mut writer = GenesisWriter::create(&directory.join("genesis"))?;
    for first_id in (0..account_count).step_by(1 << 16) {
        writer.append_accounts(&Vec::from_iter((first_id..account_count).take(1 << 16).map(build_account)))?;
    }
    let state_root = writer.finish_file()?.state_root;
    println!("genesis {:.2?}", start.elapsed());
    let (state, elapsed) = measure_time(|| CertifiedState::open(&directory.join("genesis"), &state_root, thread_count));
    println!("open {elapsed:.2?}");
    let state = state?;

    let mut heights = 0..block_count;
    run_phase(&state, &workload, directory, || heights.next().is_some());
    let ids: Vec<u32> = (0..1_000_000).map(|_| workload.draw_id()).collect();
    println!(
        "key lookup {:.0?}",
        measure_time(|| state.read_accounts(&ids).expect("the file is intact")).1 / ids.len() as u32
    );
    println!("export {:.1?}", measure_time(|| state.export_write_set()).1);
    let (job, elapsed) = measure_time(|| state.begin_checkpoint());
    println!("freeze {elapsed:.1?}; while the checkpoint is written:");
    let (job, path) = (job?, directory.join("next.manifest"));
    let pacing = Pacing { duration: Duration::from_secs(10), ..Pacing::default() };
    thread::scope(|scope| {
        let writer = scope.spawn(|| measure_time(|| job.write_checkpoint(&path, &pacing)));
        run_phase(&state, &workload, directory, || !writer.is_finished());
        let (result, elapsed) = writer.join().expect("the checkpoint writer does not panic");
        println!("checkpoint {elapsed:.2?}");
        Ok(result.map(drop)?)
    })
}
