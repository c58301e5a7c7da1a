//! Measures the executor's CPU time per transfer, commit included, and its peak memory. Needs Linux.
//!
//! Run it as `cargo bench --bench transfer_cost -- ARGUMENTS`, with the arguments of `USAGE`.
//!
//! The time advances as at 100,000 transfers per second, so the window keeps its size and every key is sealed.
//! The programs, by default this crate's, take turns on each block and must give equal replies.

#[path = "../tests/support/sparse_state.rs"]
mod sparse_state;

use std::fs;
use std::io::{BufWriter, Read, Write};
use std::os::fd::AsRawFd;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use sparse_state::{COMMIT, EXECUTE_FULL, EXECUTE_PARTIAL, SparseState, encode_block, encode_body, encode_recipient};

const USAGE: &str = "full|partial zipf|uniform ACCOUNTS BLOCK_LENGTH WINDOW_SECONDS THREADS [PROGRAM...]";
const TRANSFERS_PER_SECOND: u64 = 100_000;
const WARMUP_TRANSFERS: u64 = 200_000;
const MEASURED_TRANSFERS: u64 = 1_000_000;
const ZIPF_EXPONENT: f64 = 1.1;

struct Executor {
    process: Child,
    reply: Vec<u8>,
    start_cpu_ns: u64,
    execute_times: Vec<Duration>,
}

impl Executor {
    fn spawn(program: &str) -> Result<Self> {
        let process = Command::new(program).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        #[cfg(target_os = "linux")]
        for descriptor in [process.stdin.as_ref().unwrap().as_raw_fd(), process.stdout.as_ref().unwrap().as_raw_fd()] {
            // SAFETY: the descriptor is open, and the call takes no pointer.
            unsafe { libc::fcntl(descriptor, libc::F_SETPIPE_SZ, 1 << 20) };
        }
        Ok(Self { process, reply: Vec::new(), start_cpu_ns: 0, execute_times: Vec::new() })
    }

    fn send_request(&mut self, request_type: u8, payload: &[u8]) -> Result<()> {
        let (input, output) = (self.process.stdin.as_mut().unwrap(), self.process.stdout.as_mut().unwrap());
        let mut header = [request_type; 9];
        header[1..].copy_from_slice(&(payload.len() as u64).to_le_bytes());
        input.write_all(&header)?;
        input.write_all(payload)?;
        output.read_exact(&mut header)?;
        self.reply.resize(u64::from_le_bytes(header[1..].try_into()?) as usize, 0);
        output.read_exact(&mut self.reply)?;
        ensure!(header[0] == request_type, "request {request_type} failed: {}", self.reply.escape_ascii());
        Ok(())
    }

    fn read_cpu_ns(&self) -> Result<u64> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.process.id()))?;
        let read_thread = |thread: fs::DirEntry| -> Result<u64> {
            Ok(fs::read_to_string(thread.path().join("schedstat"))?.split(' ').next().unwrap_or_default().parse()?)
        };
        threads.map(|thread| read_thread(thread?)).sum()
    }

    fn read_peak_mib(&self) -> Result<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let kib = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1).context("no VmHWM")?;
        Ok(kib.parse::<f64>()? / 1024.0)
    }
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let [form, distribution, account_count, block_length, window_seconds, thread_count, programs @ ..] = &arguments[..]
    else {
        // `cargo test --all-targets` and a plain `cargo bench` pass no argument.
        ensure!(arguments.is_empty(), "expected {USAGE}");
        println!("usage: {USAGE}");
        return Ok(());
    };
    let (is_partial, is_zipf) = (form == "partial", distribution == "zipf");
    let (account_count, block_length, window_seconds): (u32, u64, u64) =
        (account_count.parse()?, block_length.parse()?, window_seconds.parse()?);
    let default_programs = [env!("CARGO_BIN_EXE_qledger-executor-sharded").to_owned()];
    let programs = if programs.is_empty() { &default_programs } else { programs };

    let (mut state, checkpoint) = (SparseState::new(account_count), tempfile::NamedTempFile::new()?);
    state.write_checkpoint(&mut BufWriter::new(&checkpoint), is_partial, window_seconds, TRANSFERS_PER_SECOND);
    let mut executors = Vec::new();
    for program in programs {
        let mut executor = Executor::spawn(program)?;
        executor
            .send_request(1, &[[4, thread_count.parse()?].map(u32::to_le_bytes).as_flattened(), &[0; 32]].concat())?;
        executor.send_request(2, checkpoint.path().as_os_str().as_encoded_bytes())?;
        println!(
            "{program}: import {:.2} CPU s, {:.1} MiB",
            executor.read_cpu_ns()? as f64 / 1e9,
            executor.read_peak_mib()?
        );
        executors.push(executor);
    }

    let mut seed = 1_u64;
    let mut generate_id = || {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        let (fraction, count, power) =
            ((seed >> 11) as f64 / (1_u64 << 53) as f64, f64::from(account_count), 1.0 - ZIPF_EXPONENT);
        let rank =
            if is_zipf { (1.0 + fraction * (count.powf(power) - 1.0)).powf(1.0 / power) } else { fraction * count };
        // Multiplying by a prime spreads the frequent ranks over the ids.
        (rank as u64 * 2_654_435_761 % u64::from(account_count)) as u32
    };
    let (warmup_count, measured_count) =
        (WARMUP_TRANSFERS.div_ceil(block_length), MEASURED_TRANSFERS.div_ceil(block_length));
    for height in 1..=warmup_count + measured_count {
        let time_ms = 1000 * window_seconds + 1000 * height * block_length / TRANSFERS_PER_SECOND;
        let references = height * block_length..(height + 1) * block_length;
        let bodies: Vec<_> = references
            .map(|reference| {
                encode_body(1, generate_id(), 1, time_ms - 1, reference.into(), encode_recipient(generate_id()))
            })
            .collect();
        let mut request = encode_block(height, time_ms, 1000 * window_seconds.max(1) as u32, &bodies);
        if is_partial {
            request.extend(state.encode_witness(&bodies));
        }
        for executor in &mut executors {
            if height == warmup_count + 1 {
                executor.start_cpu_ns = executor.read_cpu_ns()?;
            }
            let start_time = Instant::now();
            executor.send_request(if is_partial { EXECUTE_PARTIAL } else { EXECUTE_FULL }, &request)?;
            executor.execute_times.push(start_time.elapsed());
        }
        ensure!(
            executors.iter().all(|executor| executor.reply == executors[0].reply),
            "the replies differ at height {height}"
        );
        state.apply_reply(&executors[0].reply);
        executors.iter_mut().try_for_each(|executor| executor.send_request(COMMIT, &[]))?;
    }
    for (program, mut executor) in programs.iter().zip(executors) {
        let cpu_us =
            (executor.read_cpu_ns()? - executor.start_cpu_ns) as f64 / 1e3 / (measured_count * block_length) as f64;
        executor.execute_times.sort_unstable();
        let median_time = executor.execute_times[executor.execute_times.len() / 2];
        println!(
            "{program}: {cpu_us:.3} CPU µs per transfer, median execute {median_time:.2?}, {:.1} MiB",
            executor.read_peak_mib()?
        );
        executor.process.wait()?;
    }
    Ok(())
}
