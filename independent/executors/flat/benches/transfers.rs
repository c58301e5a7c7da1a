//! Measures transfers through the executor protocol, on Linux. One process for each run takes turns on the same
//! transfers. A process of version 3 is finally upgraded.
//!
//! Arguments: `ACCOUNT_COUNT BODY_COUNT BLOCK_COUNT WINDOW_BLOCK_COUNT BLOCK_INTERVAL_MS zipf|uniform RUN...`
//! A run is `3`, `4` or `partial`, optionally followed by `=PROGRAM` to measure another build.

#[path = "../tests/common/accounts.rs"]
mod accounts;
#[expect(dead_code, reason = "a benchmark expects no failure")]
#[path = "../tests/common/mod.rs"]
mod common;

use std::fs;
use std::os::fd::AsRawFd;
use std::time::Instant;

use accounts::Accounts;
use common::{Executor, IMPORT, PROGRAM};

const COMMIT: u8 = 5;
const EXECUTE_3: u8 = 9;
const EXECUTE_4: u8 = 11;
const EXECUTE_PARTIAL: u8 = 13;
const PIPE_BYTES: i32 = 1 << 20;
const START_MS: u64 = 1_800_000_000_000;

#[derive(Clone, Copy)]
struct Workload {
    account_count: u64,
    body_count: u64,
    window_block_count: u64,
    block_interval_ms: u64,
    is_uniform: bool,
}

impl Workload {
    /// Draws a rank from the continuous approximation of Zipf(1.1), and scatters the ranks over the ids,
    /// unless the workload is uniform.
    fn draw_account(&self, state: &mut u64) -> u32 {
        *state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        let fraction = (*state >> 11) as f64 / (1u64 << 53) as f64;
        if self.is_uniform {
            return (fraction * self.account_count as f64) as u32;
        }
        let rank = (1.0 - fraction * (1.0 - (self.account_count as f64).powf(-0.1))).powi(-10) as u64;
        (rank * 2_654_435_761 % self.account_count) as u32
    }

    fn encode_block(&self, version: u32, height: u64) -> Vec<u8> {
        let time_ms = START_MS + height * self.block_interval_ms;
        let mut request = [&height.to_le_bytes()[..], &time_ms.to_le_bytes(), &[1]].concat();
        request.extend((self.body_count as u32).to_le_bytes());
        let mut body = [0; 112];
        if version == 4 {
            let lifetime_ms = (self.window_block_count * self.block_interval_ms).max(1) as u32;
            request.extend([lifetime_ms, u32::MAX, u32::MAX, u32::MAX].map(u32::to_le_bytes).as_flattened());
            request.extend([0, 0, 1, 0, 0].map(u32::to_le_bytes).as_flattened());
            body[..2].copy_from_slice(&[4, 1]);
            body[16..24].copy_from_slice(&time_ms.to_le_bytes());
        } else {
            let lifetime = self.window_block_count as u16;
            request.extend([u32::from(lifetime), 0, 0, 0].map(u32::to_le_bytes).as_flattened());
            body[..4].copy_from_slice([[2, 1], lifetime.to_le_bytes()].as_flattened());
            body[16..24].copy_from_slice(&(height - 1 + self.window_block_count).to_le_bytes());
        }
        let mut state = height;
        for index in 0..self.body_count {
            let (from, to) = (self.draw_account(&mut state), self.draw_account(&mut state));
            let to = if to == from { (to + 1) % self.account_count as u32 } else { to };
            body[4..12].copy_from_slice([from, 1].map(u32::to_le_bytes).as_flattened());
            body[32..48].copy_from_slice([height, index].map(u64::to_le_bytes).as_flattened());
            body[80..84].copy_from_slice(&to.to_le_bytes());
            request.extend(body);
        }
        request
    }
}

/// Returns the CPU time of all threads in nanoseconds.
fn read_cpu_time(executor: &Executor) -> u64 {
    let read_thread = |entry: fs::DirEntry| fs::read_to_string(entry.path().join("schedstat")).unwrap();
    let threads = fs::read_dir(format!("/proc/{}/task", executor.child.id())).unwrap().flatten().map(read_thread);
    threads.map(|text| text.split(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

/// Returns the peak resident memory in MiB.
fn read_peak_memory(executor: &Executor) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", executor.child.id())).unwrap();
    status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

struct Run {
    name: String,
    request_type: u8,
    executor: Executor,
    /// The CPU time and the wall time of each block in milliseconds.
    samples: Vec<[f64; 2]>,
}

impl Run {
    fn start_process(name: &str, accounts: &Accounts) -> Self {
        let (form, program) = name.split_once('=').unwrap_or((name, PROGRAM));
        let request_type = match form {
            "3" => EXECUTE_3,
            "4" => EXECUTE_4,
            "partial" => EXECUTE_PARTIAL,
            _ => panic!("run is {form}, expected 3, 4 or partial"),
        };
        let mut executor = Executor::spawn_program(program, 4, 4, &[0; 32]);
        let child = &executor.child;
        for descriptor in [child.stdin.as_ref().unwrap().as_raw_fd(), child.stdout.as_ref().unwrap().as_raw_fd()] {
            // SAFETY: the descriptor is open, and the command takes an integer.
            assert_eq!(unsafe { libc::fcntl(descriptor, libc::F_SETPIPE_SZ, PIPE_BYTES) }, PIPE_BYTES);
        }
        let checkpoint = accounts.write_checkpoint(request_type == EXECUTE_PARTIAL);
        assert_eq!(executor.send_request(IMPORT, checkpoint.path().to_str().unwrap().as_bytes()).0, IMPORT);
        let (cpu_time_ms, memory) = (read_cpu_time(&executor) / 1_000_000, read_peak_memory(&executor));
        println!("{name}: import {cpu_time_ms} ms of CPU, peak memory {memory} MiB");
        Self { name: name.into(), request_type, executor, samples: Vec::new() }
    }

    /// Executes and commits a block, and returns the reply.
    fn measure_block(&mut self, request: &[u8], body_count: u64) -> Vec<u8> {
        let (start_cpu_time, start_time) = (read_cpu_time(&self.executor), Instant::now());
        let (reply_type, reply) = self.executor.send_request(self.request_type, request);
        assert_eq!(reply_type, self.request_type, "{}", String::from_utf8_lossy(&reply));
        assert_eq!(self.executor.send_request(COMMIT, &[]).0, COMMIT);
        let wall_time_ms = start_time.elapsed().as_secs_f64() * 1e3;
        let (count_offset, receipts_offset) = if reply_type == EXECUTE_3 { (128, 140) } else { (176, 192) };
        assert_eq!(reply[count_offset..][..4], (body_count as u32).to_le_bytes(), "receipt_count");
        let mut receipts = reply[receipts_offset..].chunks(104).take(body_count as usize);
        assert!(receipts.all(|receipt| receipt[49] == 0), "a transfer was rejected");
        self.samples.push([(read_cpu_time(&self.executor) - start_cpu_time) as f64 / 1e6, wall_time_ms]);
        reply
    }
}

/// Executes a block in each of `runs`. The replies of rule version 4 must be equal.
fn measure_runs(runs: &mut [Run], accounts: &mut Accounts, workload: Workload, height: u64) {
    let (request, mut expected_reply) = (workload.encode_block(4, height), None);
    let bodies = request[request.len() - 112 * workload.body_count as usize..].as_chunks().0;
    let is_partial = runs.iter().any(|run| run.request_type == EXECUTE_PARTIAL);
    let partial_request = is_partial.then(|| [&request[..], &accounts.encode_witness(bodies, [])].concat());
    for run in runs {
        if run.request_type == EXECUTE_3 {
            run.measure_block(&workload.encode_block(3, height), workload.body_count);
            continue;
        }
        let request = partial_request.as_ref().filter(|_| run.request_type == EXECUTE_PARTIAL).unwrap_or(&request);
        let reply = run.measure_block(request, workload.body_count);
        assert!(*expected_reply.get_or_insert_with(|| reply.clone()) == reply, "the reply of {} differs", run.name);
    }
    expected_reply.filter(|_| is_partial).inspect(|reply| accounts.apply_reply(reply));
}

fn print_samples(label: &str, samples: &[[f64; 2]], body_count: u64) {
    let [cpu_times, wall_times] = [0, 1].map(|column| {
        let mut values: Vec<_> = samples.iter().map(|sample| sample[column]).collect();
        values.sort_by(f64::total_cmp);
        values
    });
    let format_range = |values: &[f64]| format!("{:.1}/{:.1} ms", values[values.len() / 2], values[values.len() - 1]);
    let mean_ns = cpu_times.iter().sum::<f64>() * 1e6 / (samples.len() as u64 * body_count) as f64;
    let (cpu_range, wall_range) = (format_range(&cpu_times), format_range(&wall_times));
    println!("  {label}: {mean_ns:.0} ns of CPU per transfer; median/maximum CPU {cpu_range}, wall {wall_range}");
}

fn main() {
    let mut arguments: Vec<_> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    if arguments.is_empty() {
        arguments.extend("1000000 15000 400 200 100 zipf 4 partial".split(' ').map(String::from));
    }
    assert!(arguments.len() > 6, "expected at least 7 arguments, got {}", arguments.len());
    let [account_count, body_count, block_count, window_block_count, block_interval_ms] =
        std::array::from_fn(|index| arguments[index].parse::<u64>().unwrap());
    assert!(
        ["zipf", "uniform"].contains(&&*arguments[5]),
        "distribution is {}, expected zipf or uniform",
        arguments[5]
    );
    let is_uniform = arguments[5] == "uniform";
    let workload = Workload { account_count, body_count, window_block_count, block_interval_ms, is_uniform };
    let mut accounts = Accounts::new(account_count as usize);
    let mut runs: Vec<_> = arguments[6..].iter().map(|name| Run::start_process(name, &accounts)).collect();
    (1..=block_count).for_each(|height| measure_runs(&mut runs, &mut accounts, workload, height));
    for mut run in runs {
        println!("{}: peak memory {} MiB", run.name, read_peak_memory(&run.executor));
        let samples = std::mem::take(&mut run.samples);
        let (growing, full) = samples.split_at(samples.len().min(window_block_count as usize));
        for (label, samples) in [("growing", growing), ("full", full)].into_iter().filter(|phase| !phase.1.is_empty()) {
            print_samples(label, samples, body_count);
        }
        // Without a lifetime, the floor closes every bucket.
        let empty_workload = Workload { body_count: 0, window_block_count: 0, block_interval_ms: 1 << 20, ..workload };
        let label = if run.request_type == EXECUTE_3 { "upgrade" } else { "sealing" };
        run.request_type = run.request_type.max(EXECUTE_4);
        for height in block_count + 1..=block_count + 4 {
            measure_runs(std::slice::from_mut(&mut run), &mut accounts, empty_workload, height);
        }
        let memory = read_peak_memory(&run.executor);
        println!("  {label}: CPU and wall ms of 4 empty blocks {:.1?}; peak memory {memory} MiB", run.samples);
    }
}
