//! Runs a full mesh of processes on loopback, and reports its connection time, memory, CPU time and throughput.

use std::error::Error;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use qledger_network::{BoxFuture, Channel, Config, Handler, Limits, Network, PeerStatus};
use qledger_types::{Hash, PublicKey, SecretKey};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
/// Unpaced senders pause while any queue holds this much.
const QUEUE_TARGET_BYTES: usize = 4 << 20;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2)]
    nodes: u16,
    #[arg(long, default_value_t = 150)]
    message_bytes: usize,
    /// Broadcasts per second by each node. 0 sends as fast as the queues drain.
    #[arg(long, default_value_t = 0)]
    rate: u32,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    /// Runs as one node, driven through standard input.
    #[arg(long, hide = true)]
    index: Option<u16>,
}

struct DiscardingHandler;

impl Handler for DiscardingHandler {
    fn handle_connected(&self, _peer: PublicKey) {}

    fn handle_disconnected(&self, _peer: PublicKey) {}

    fn handle_message(&self, _peer: PublicKey, _channel: Channel, message: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async move { drop(std::hint::black_box(message)) })
    }

    fn handle_request(&self, _peer: PublicKey, request: Bytes) -> BoxFuture<'_, Result<Bytes, String>> {
        Box::pin(async move { Ok(request) })
    }
}

fn derive_key(index: u16) -> SecretKey {
    let mut seed = [0; 32];
    seed[..2].copy_from_slice(&index.to_le_bytes());
    SecretKey::from_seed(&seed)
}

/// Returns this process's CPU time in microseconds and its anonymous resident memory in KiB.
fn read_usage() -> Result<[u64; 2], Box<dyn Error>> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid `timespec` for the call to write.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    let status = std::fs::read_to_string("/proc/self/status")?;
    let memory = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).ok_or("no RssAnon in the status")?;
    Ok([time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000, memory.trim_end_matches("kB").trim().parse()?])
}

fn send_load(network: &Network, arguments: &Arguments) {
    let message = Bytes::from(vec![1; arguments.message_bytes]);
    let channel = if arguments.message_bytes > 4096 { Channel::Bulk } else { Channel::Control };
    let is_backlogged = |peer: &PeerStatus| peer.control_queued_bytes + peer.bulk_queued_bytes > QUEUE_TARGET_BYTES;
    let (start_time, mut sent_count) = (Instant::now(), 0);
    while start_time.elapsed().as_secs() < arguments.seconds {
        if arguments.rate > 0 {
            network.broadcast_message(channel, message.clone());
            sent_count += 1;
            let due_time = start_time + Duration::from_secs(1) * sent_count / arguments.rate;
            std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
        } else if network.get_peers().iter().any(is_backlogged) {
            std::thread::sleep(Duration::from_micros(500));
        } else {
            (0..=65_536 / (message.len() + 64)).for_each(|_| network.broadcast_message(channel, message.clone()));
        }
    }
}

fn run_node(arguments: &Arguments, index: u16) -> Result<(), Box<dyn Error>> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let (network, listener) = Network::bind(Config {
        chain_id: Hash::ZERO,
        key: Arc::new(derive_key(index)),
        listen_address: ([127, 0, 0, 1], 0).into(),
        seeds: Vec::new(),
        limits: Limits::default(),
    })?;
    let mut listener = Some(listener);
    println!("{}", network.get_local_address().port());
    for line in std::io::stdin().lines() {
        let line = line?;
        let (command, ports) = line.split_once(' ').unwrap_or((&line, ""));
        match command {
            "configure" => {
                let build_entry = |(index, port)| (derive_key(index).get_public_key(), format!("127.0.0.1:{port}"));
                network.set_validators((0..).zip(ports.split(' ')).map(build_entry));
            }
            "connect" => {
                network.start_tasks(
                    listener.take().ok_or("already started")?,
                    Arc::new(DiscardingHandler),
                    runtime.handle(),
                );
                let start_time = Instant::now();
                let count_sessions = || network.get_peers().iter().filter(|peer| peer.has_bulk_connection).count();
                while count_sessions() + 1 < usize::from(arguments.nodes) {
                    if start_time.elapsed() > CONNECT_TIMEOUT {
                        return Err(format!("only {} sessions after {CONNECT_TIMEOUT:?}", count_sessions()).into());
                    }
                    std::thread::sleep(Duration::from_millis(100));
                }
            }
            "report" => {}
            "idle" => std::thread::sleep(Duration::from_secs(arguments.seconds)),
            "load" => send_load(&network, arguments),
            _ => return Err(format!("unknown command {command:?}").into()),
        }
        let ([cpu_us, memory_kib], counters) = (read_usage()?, network.get_statistics());
        println!("{cpu_us} {memory_kib} {} {}", counters.received_messages, counters.established_connections);
    }
    Ok(())
}

type NodeProcess = (Child, BufReader<ChildStdout>);

fn read_line(process: &mut NodeProcess) -> Result<String, Box<dyn Error>> {
    Ok((&mut process.1).lines().next().ok_or("a node exited")??)
}

/// Returns the sums of the nodes' CPU time, memory, received messages and established sessions.
fn run_command(processes: &mut [NodeProcess], command: &str) -> Result<[f64; 4], Box<dyn Error>> {
    for (child, _) in processes.iter_mut() {
        writeln!(child.stdin.as_mut().ok_or("standard input is closed")?, "{command}")?;
    }
    let mut totals = [0.0; 4];
    for process in processes {
        for (total, field) in totals.iter_mut().zip(read_line(process)?.split(' ')) {
            *total += field.parse::<f64>()?;
        }
    }
    Ok(totals)
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    if let Some(index) = arguments.index {
        return run_node(&arguments, index);
    }
    let mut processes = Vec::new();
    for index in 0..arguments.nodes {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args().skip(1)).arg(format!("--index={index}"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().ok_or("standard output is closed")?);
        processes.push((child, output));
    }
    let ports = processes.iter_mut().map(read_line).collect::<Result<Vec<_>, _>>()?;
    let session_ends = f64::from(arguments.nodes) * (f64::from(arguments.nodes) - 1.0);
    let initial_memory_kib = run_command(&mut processes, &format!("configure {}", ports.join(" ")))?[1];
    for phase in ["connect", "idle", "load"] {
        let previous = run_command(&mut processes, "report")?;
        let start_time = Instant::now();
        let totals = run_command(&mut processes, phase)?;
        let seconds = start_time.elapsed().as_secs_f64();
        let (cpu_us, message_count) = (totals[0] - previous[0], totals[2] - previous[2]);
        print!("{phase}: {seconds:.2} s, {:.2} cores, ", cpu_us / 1e6 / seconds);
        print!("{:.1} KiB per socket, ", (totals[1] - initial_memory_kib) / (2.0 * session_ends));
        print!("{} reconnections", totals[3] - session_ends);
        if message_count > 0.0 {
            let megabytes = message_count * arguments.message_bytes as f64 / 1e6;
            print!(", {:.0} messages/s, {:.0} MB/s", message_count / seconds, megabytes / seconds);
            print!(", {:.2} us of CPU per message", cpu_us / message_count);
        }
        println!();
    }
    // Each node exits at the end of its input.
    processes.iter_mut().for_each(|(child, _)| drop(child.stdin.take()));
    for (child, _) in &mut processes {
        child.wait()?;
    }
    Ok(())
}
