//! What the operating system reports about the nodes' processes.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use qledger_devnet::Devnet;

const PAUSE_TIMEOUT: Duration = Duration::from_secs(60);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(5);

fn get_process_directory(devnet: &Devnet, node_index: usize) -> Result<String> {
    let pid = devnet.get_pid(node_index).with_context(|| format!("node {node_index} is not running"))?;
    Ok(format!("/proc/{pid}"))
}

fn find_status_field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')).map(str::trim)
}

/// Fails if a node has exited without being stopped or killed.
pub fn check_no_exit(devnet: &mut Devnet) -> Result<()> {
    if let Some((node_index, status)) = devnet.reap_exited()?.first() {
        let log_tail = devnet.get_layout().read_log_tail(*node_index);
        bail!("node {node_index} exited ({status}). Its log ends with:\n{log_tail}");
    }
    Ok(())
}

/// The node's resident memory without mapped files.
pub fn read_anonymous_bytes(devnet: &Devnet, node_index: usize) -> Result<u64> {
    let status = fs::read_to_string(get_process_directory(devnet, node_index)? + "/status")?;
    let field = find_status_field(&status, "RssAnon").context("no RssAnon in /proc")?;
    Ok(field.trim_end_matches(" kB").parse::<u64>()? * 1024)
}

/// Sends SIGSTOP, which reaches a process's threads asynchronously, and waits until all of them have stopped.
pub fn pause_and_wait(devnet: &Devnet, node_index: usize) -> Result<()> {
    devnet.pause_node(node_index)?;
    let (deadline, task_directory) =
        (Instant::now() + PAUSE_TIMEOUT, get_process_directory(devnet, node_index)? + "/task");
    // A thread may exit during the listing.
    let is_running = |task: fs::DirEntry| {
        fs::read_to_string(task.path().join("status"))
            .is_ok_and(|status| find_status_field(&status, "State").is_some_and(|state| !state.starts_with('T')))
    };
    while fs::read_dir(&task_directory)?.flatten().any(is_running) {
        ensure!(Instant::now() < deadline, "node {node_index} has a running thread {PAUSE_TIMEOUT:?} after SIGSTOP");
        std::thread::sleep(PAUSE_POLL_INTERVAL);
    }
    Ok(())
}
