//! Keeps an executor from exhausting the memory, CPU and process ids that it shares with its node.
//!
//! Resource limits cannot: they apply to each process or to the whole user, and count memory that is only reserved.

use std::fs;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use super::ControlGroup;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// A runtime's garbage collector may exceed the limit briefly.
const MAX_EXCESS_SAMPLES: usize = 3;
/// Runnable threads for wrappers and I/O, beyond twice `thread_count` and one per core.
const SPARE_THREAD_COUNT: usize = 8;
const MAX_IDLE_THREAD_COUNT: usize = 512;
/// The memory limit with an empty state. The specification allows 3 GiB for any state up to 40M accounts.
pub(crate) const BASE_MEMORY_BYTES: u64 = 4 << 30;
const F_SETSIG: libc::c_int = 10;

/// Makes the kernel kill the calling process and its descendants first when memory runs out. It does not allocate,
/// so it can run between fork and exec.
pub(crate) fn raise_oom_score() -> io::Result<()> {
    fs::File::options().write(true).open("/proc/self/oom_score_adj")?.write_all(b"1000")
}

/// An executor and its descendants, which the seccomp filter keeps in one process group.
pub(crate) struct ProcessGroup {
    /// `None` once the group was killed.
    id: Option<libc::pid_t>,
    violation: Arc<OnceLock<String>>,
    max_memory_bytes: Arc<AtomicU64>,
    /// Dropping the sender stops the thread.
    monitor: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
    /// Both ends of a pipe, whose closing kills the group.
    exit_pipe: Vec<OwnedFd>,
    control_group: Option<Arc<ControlGroup>>,
}

impl ProcessGroup {
    pub fn new(leader_id: u32, control_group: Option<ControlGroup>) -> Self {
        let max_memory_bytes = Arc::new(BASE_MEMORY_BYTES.into());
        Self {
            id: Some(leader_id.cast_signed()),
            violation: Arc::default(),
            max_memory_bytes,
            monitor: None,
            exit_pipe: Vec::new(),
            control_group: control_group.map(Arc::new),
        }
    }

    /// Makes the kernel kill the group when this process ends. A parent-death signal reaches only the leader, which
    /// can also clear it.
    pub fn kill_on_exit(&mut self) -> io::Result<()> {
        let Some(id) = self.id else { return Ok(()) };
        let (reader, writer) = io::pipe()?;
        self.exit_pipe = vec![reader.into(), writer.into()];
        // Whichever end is closed first, the kernel signals the owner of the other.
        for descriptor in &self.exit_pipe {
            for (command, value) in [(libc::F_SETOWN, -id), (F_SETSIG, libc::SIGKILL), (libc::F_SETFL, libc::O_ASYNC)] {
                // SAFETY: the descriptor is open, and each command takes an integer.
                if unsafe { libc::fcntl(descriptor.as_raw_fd(), command, value) } < 0 {
                    return Err(io::Error::last_os_error());
                }
            }
        }
        Ok(())
    }

    pub fn set_memory_limit(&self, max_bytes: u64) {
        self.max_memory_bytes.store(max_bytes, Ordering::Relaxed);
    }

    /// Kills the group once it exceeds its memory limit, or has far more threads than `thread_count` (X4) allows.
    pub fn start_monitor(&mut self, thread_count: usize) -> io::Result<()> {
        let Some(id) = self.id else { return Ok(()) };
        let max_runnable = 2 * thread_count + count_visible_cores() + SPARE_THREAD_COUNT;
        let (violation, (sender, receiver)) = (Arc::clone(&self.violation), mpsc::channel());
        let (max_memory_bytes, control_group) = (Arc::clone(&self.max_memory_bytes), self.control_group.clone());
        let thread = std::thread::Builder::new().name("exec-monitor".into()).spawn(move || {
            if let Some(message) =
                wait_for_violation(id, control_group.as_deref(), max_runnable, &max_memory_bytes, &receiver)
            {
                violation.get_or_init(|| message);
                kill_group(id);
            }
        })?;
        self.monitor = Some((sender, thread));
        Ok(())
    }

    /// Why the monitor killed the group.
    pub fn get_violation(&self) -> Option<&String> {
        self.violation.get()
    }

    /// Call this before the leader is reaped, so that its id cannot name another group.
    pub fn kill_processes(&mut self) {
        self.id.take().into_iter().for_each(kill_group);
        if let Some((sender, thread)) = self.monitor.take() {
            drop(sender);
            // The thread has no result.
            let _ = thread.join();
        }
    }
}

/// Ignores a CPU quota, which the sandbox hides from an executor that starts one thread per core.
fn count_visible_cores() -> usize {
    // SAFETY: all zeros is an empty `cpu_set_t`, and the size passed is its own.
    unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        // The call fails only if the machine has more cores than the set holds.
        let is_valid = libc::sched_getaffinity(0, size_of_val(&set), &mut set) == 0;
        (if is_valid { libc::CPU_COUNT(&set) } else { libc::CPU_SETSIZE }) as usize
    }
}

fn kill_group(id: libc::pid_t) {
    // SAFETY: `killpg` accesses no memory. It fails only if the group is already empty.
    unsafe { libc::killpg(id, libc::SIGKILL) };
}

fn wait_for_violation(
    group_id: libc::pid_t,
    control_group: Option<&ControlGroup>,
    max_runnable: usize,
    max_memory_bytes: &AtomicU64,
    stop: &mpsc::Receiver<()>,
) -> Option<String> {
    let (max_total, mut excess_count) = (max_runnable + MAX_IDLE_THREAD_COUNT, 0);
    while stop.recv_timeout(SAMPLE_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
        let members = list_members(group_id);
        let kernel_bytes = control_group.map_or(0, ControlGroup::read_kernel_bytes);
        if let Some(message) = check_memory(&members, kernel_bytes, max_memory_bytes.load(Ordering::Relaxed)) {
            return Some(message);
        }
        let (total_count, runnable_count) = count_threads(&members);
        excess_count = if runnable_count > max_runnable { excess_count + 1 } else { 0 };
        if total_count > max_total {
            return Some(format!("{total_count} threads, expected at most {max_total}"));
        } else if excess_count == MAX_EXCESS_SAMPLES {
            return Some(format!("{runnable_count} runnable threads, expected at most {max_runnable}"));
        }
    }
    None
}

fn list_entries(path: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(path).into_iter().flatten().flatten()
}

/// The `/proc` directories of the group's processes. Any of them may exit before it is read.
fn list_members(group_id: libc::pid_t) -> Vec<PathBuf> {
    let members = list_entries(Path::new("/proc")).filter(|entry| {
        let process_id = entry.file_name().to_str().and_then(|name| name.parse().ok());
        // SAFETY: `getpgid` accesses no memory.
        process_id.is_some_and(|id| unsafe { libc::getpgid(id) } == group_id)
    });
    members.map(|entry| entry.path()).collect()
}

/// Sums the fields `names` of a `/proc` file, in bytes. `None` if the file is unreadable or lacks one.
fn sum_memory_fields(path: &Path, names: [&str; 3]) -> Option<u64> {
    let bytes = fs::read(path).ok()?;
    let text = String::from_utf8_lossy(&bytes);
    let parse_field = |name| {
        let value = text.lines().find_map(|line| line.strip_prefix(name))?;
        value.trim().strip_suffix(" kB")?.parse::<u64>().ok().map(|kibibytes| kibibytes << 10)
    };
    names.into_iter().map(parse_field).sum()
}

/// Reads `file_name` of any live thread of `process`. All share one address space, but an exited main thread reports none.
fn read_process_memory(process: &Path, file_name: &str, names: [&str; 3]) -> Option<u64> {
    list_entries(&process.join("task")).find_map(|thread| sum_memory_fields(&thread.path().join(file_name), names))
}

/// Counts what the kernel cannot drop, so no mapped file.
fn check_memory(members: &[PathBuf], kernel_bytes: u64, max_bytes: u64) -> Option<String> {
    let read_resident = |path: &PathBuf| read_process_memory(path, "status", ["RssAnon:", "RssShmem:", "VmSwap:"]);
    if kernel_bytes + members.iter().filter_map(read_resident).sum::<u64>() <= max_bytes {
        return None;
    }
    // It counts the pages that a fork shares only once, but walks the page tables.
    let read_proportional = |path: &PathBuf| {
        read_process_memory(path, "smaps_rollup", ["Pss_Anon:", "Pss_Shmem:", "SwapPss:"])
            .or_else(|| read_resident(path))
    };
    let used_bytes = kernel_bytes + members.iter().filter_map(read_proportional).sum::<u64>();
    (used_bytes > max_bytes)
        .then(|| format!("{} MiB of memory, expected at most {}", used_bytes >> 20, max_bytes >> 20))
}

/// Returns the threads of `members`, and the runnable ones.
fn count_threads(members: &[PathBuf]) -> (usize, usize) {
    let threads = members.iter().flat_map(|path| list_entries(&path.join("task")));
    threads.filter_map(|thread| fs::read(thread.path().join("stat")).ok()).fold((0, 0), |(total, runnable), stat| {
        // The state follows the thread's name, which is in parentheses and may hold any bytes.
        let is_runnable = stat.rsplit(|byte| *byte == b')').next().is_some_and(|fields| fields.starts_with(b" R"));
        (total + 1, runnable + usize::from(is_runnable))
    })
}
