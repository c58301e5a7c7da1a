//! A child process, and frames (X1, X2) over its standard streams with a timeout.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::diagnostics::forward_diagnostics;
use crate::sandbox::{ControlGroup, ProcessGroup, confine_command, raise_oom_score};

pub(crate) const MAX_REQUEST_BYTES: usize = 1 << 30;
const FAILURE_TYPE: u8 = 255;
const MAX_FAILURE_BYTES: usize = 4096;
const RECORD_DESCRIPTOR: RawFd = 3;
const MAX_RECORD_BYTES: libc::rlim_t = 64 << 20;
const PIPE_BYTES: libc::c_int = 1 << 20;
/// How often a blocked call checks for cancellation.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a process that closed its output gets to report its exit status.
const EXIT_TIMEOUT: Duration = Duration::from_millis(100);

/// A program that speaks the executor protocol.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Program {
    pub path: PathBuf,
    #[serde(default)]
    pub arguments: Vec<String>,
}

impl Program {
    /// The built-in executor `name` of the `qledger` binary at `path`.
    pub fn from_binary(path: PathBuf, name: &str) -> Self {
        Self { path, arguments: ["executor", "run", name].map(String::from).into() }
    }

    /// The built-in guard of the `qledger` binary at `path`.
    pub fn from_guard_binary(path: PathBuf) -> Self {
        Self { path, arguments: ["guard", "run"].map(String::from).into() }
    }
}

/// After any of these the process is unusable.
#[derive(Debug, thiserror::Error)]
pub enum ExecutorError {
    #[error("the executor implements rule version {supported}, but the chain needs version {required}")]
    RuleVersion { supported: u16, required: u16 },
    #[error("cannot start executor {}: {cause}", path.display())]
    Spawn { path: PathBuf, cause: io::Error },
    #[error("the executor exceeded the timeout of {0:.1?}")]
    Timeout(Duration),
    #[error("the executor was killed, because it had {0}")]
    ResourceLimit(String),
    #[error("the executor exited ({0})")]
    Exited(ExitStatus),
    #[error("the executor reported a failure: {0:?}")]
    Reported(String),
    #[error("the executor broke the protocol: {0}")]
    Protocol(String),
    #[error("the program implements {actual}, expected {expected}")]
    WrongName { actual: String, expected: String },
    #[error("the request has {0} bytes, expected at most {MAX_REQUEST_BYTES}")]
    RequestTooLarge(usize),
    #[error("the executor was stopped")]
    Cancelled,
    #[error("executor I/O failed: {0}")]
    Io(#[from] io::Error),
}

pub(crate) type Result<T> = std::result::Result<T, ExecutorError>;

/// The only data that a child can reach.
#[derive(Clone, Copy)]
pub(crate) enum Grant<'a> {
    /// An executor reads it.
    Checkpoint(Option<&'a Path>),
    /// A signing guard reads and writes it, as descriptor 3 (U2).
    Record(&'a File),
}

pub(crate) struct Pipe {
    child: Child,
    pub(crate) group: ProcessGroup,
    input: Option<ChildStdin>,
    output: ChildStdout,
    is_cancelled: Arc<AtomicBool>,
    timeout: Duration,
    /// Time spent blocked on the current request.
    waited: Duration,
}

impl Pipe {
    /// The kernel kills the child when the calling thread ends. A piped `stderr` is copied to this process's.
    pub(crate) fn spawn(
        program: &Program,
        thread_count: usize,
        grant: Grant,
        stderr: Stdio,
        is_cancelled: Arc<AtomicBool>,
    ) -> Result<Self> {
        let mut command = Command::new(&program.path);
        command.args(&program.arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(stderr);
        let control_group = ControlGroup::create_for_command(&mut command)?;
        let parent_id = std::process::id();
        // SAFETY: `isolate_child` only makes system calls, which is allowed between fork and exec.
        unsafe { command.pre_exec(move || isolate_child(parent_id)) };
        let (checkpoint_path, record) = match grant {
            Grant::Checkpoint(path) => (path, None),
            Grant::Record(file) => (None, Some(file.as_raw_fd())),
        };
        let mut child = confine_command(&mut command, program, checkpoint_path)
            // SAFETY: as for `isolate_child`. It runs last, because the sandbox's setup may use descriptor 3.
            .map(|()| _ = unsafe { command.pre_exec(move || record.map_or(Ok(()), inherit_record)) })
            .map_err(|error| io::Error::other(format!("{error:#}")))
            .and_then(|()| command.spawn())
            .map_err(|cause| ExecutorError::Spawn { path: program.path.clone(), cause })?;
        let diagnostics = child.stderr.take();
        let input = child.stdin.take().expect("stdin is piped");
        let output = child.stdout.take().expect("stdout is piped");
        let descriptors = [input.as_raw_fd(), output.as_raw_fd()];
        let (timeout, waited) = (Duration::ZERO, Duration::ZERO);
        let group = ProcessGroup::new(child.id(), control_group);
        let mut pipe = Self { child, group, input: Some(input), output, is_cancelled, timeout, waited };
        pipe.group.kill_on_exit()?;
        pipe.group.start_monitor(thread_count)?;
        descriptors.into_iter().try_for_each(configure_descriptor)?;
        if let Some(diagnostics) = diagnostics {
            let process_id = pipe.child.id();
            let forward = move || forward_diagnostics(process_id, diagnostics, io::stderr());
            std::thread::Builder::new().name("exec-stderr".into()).spawn(forward)?;
        }
        Ok(pipe)
    }

    /// Writes a frame header. `timeout` covers the payload and the reply.
    pub(crate) fn begin_request(&mut self, frame_type: u8, length: usize, timeout: Duration) -> Result<()> {
        if length > MAX_REQUEST_BYTES {
            return Err(ExecutorError::RequestTooLarge(length));
        }
        (self.timeout, self.waited) = (timeout, Duration::ZERO);
        self.write_bytes(&[&[frame_type], &(length as u64).to_le_bytes()[..]].concat())
    }

    pub(crate) fn send_request(&mut self, frame_type: u8, parts: &[&[u8]], timeout: Duration) -> Result<()> {
        self.begin_request(frame_type, parts.iter().map(|part| part.len()).sum(), timeout)?;
        parts.iter().try_for_each(|part| self.write_bytes(part))
    }

    pub(crate) fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.transfer_bytes(bytes, ChildStdin::write)
    }

    /// Passes the pages of `part` by reference, so it must stay unchanged until the reply.
    pub(crate) fn splice_part(&mut self, part: &[u8]) -> Result<()> {
        self.transfer_bytes(part, splice_bytes)
    }

    fn transfer_bytes(
        &mut self,
        mut bytes: &[u8],
        write: fn(&mut ChildStdin, &[u8]) -> io::Result<usize>,
    ) -> Result<()> {
        while !bytes.is_empty() {
            let input = self.input.as_mut().ok_or(ExecutorError::Cancelled)?;
            let descriptor = input.as_raw_fd();
            match write(input, bytes) {
                Ok(count) => bytes = &bytes[count..],
                Err(error) if is_retryable(&error) => self.wait_until_ready(descriptor, libc::POLLOUT)?,
                // A failure reply may precede the end of the request (X2), and names the real cause.
                Err(error) => return Err(self.read_header(FAILURE_TYPE, 0).err().unwrap_or(error.into())),
            }
        }
        Ok(())
    }

    /// Returns the length of a successful reply's payload, which is at most `max_length`.
    pub(crate) fn read_header(&mut self, expected_type: u8, max_length: usize) -> Result<usize> {
        let [frame_type, length @ ..] = self.read_array::<9>()?;
        let length = u64::from_le_bytes(length);
        if frame_type != FAILURE_TYPE && frame_type != expected_type {
            return Err(ExecutorError::Protocol(format!("reply type is {frame_type}, expected {expected_type}")));
        }
        let allowed = if frame_type == FAILURE_TYPE { 1..=MAX_FAILURE_BYTES as u64 } else { 0..=max_length as u64 };
        if !allowed.contains(&length) {
            let message = format!("reply of type {frame_type} has length {length}, expected {allowed:?}");
            return Err(ExecutorError::Protocol(message));
        }
        if frame_type == FAILURE_TYPE {
            return Err(match String::from_utf8(self.read_bytes(length as usize)?) {
                Ok(message) => ExecutorError::Reported(message),
                Err(_) => ExecutorError::Protocol("the failure message is not UTF-8".into()),
            });
        }
        Ok(length as usize)
    }

    pub(crate) fn read_reply(&mut self, expected_type: u8, max_length: usize) -> Result<Vec<u8>> {
        let length = self.read_header(expected_type, max_length)?;
        self.read_bytes(length)
    }

    pub(crate) fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        self.fill_buffer(&mut bytes).map(|()| bytes)
    }

    pub(crate) fn read_bytes(&mut self, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.fill_buffer(&mut bytes).map(|()| bytes)
    }

    fn fill_buffer(&mut self, mut buffer: &mut [u8]) -> Result<()> {
        while !buffer.is_empty() {
            match self.read_available(buffer)? {
                0 => {
                    let closed = || ExecutorError::Protocol("it closed its standard output".into());
                    return Err(self.wait_for_exit(EXIT_TIMEOUT)?.map_or_else(closed, ExecutorError::Exited));
                }
                count => buffer = &mut buffer[count..],
            }
        }
        Ok(())
    }

    fn read_available(&mut self, buffer: &mut [u8]) -> Result<usize> {
        loop {
            match self.output.read(buffer) {
                Err(error) if is_retryable(&error) => self.wait_until_ready(self.output.as_raw_fd(), libc::POLLIN)?,
                outcome => return Ok(outcome?),
            }
        }
    }

    /// Ends the input (X3) and returns the exit status. Further output is an error.
    pub(crate) fn close_input(&mut self, timeout: Duration) -> Result<ExitStatus> {
        (self.input, self.timeout, self.waited) = (None, timeout, Duration::ZERO);
        if self.read_available(&mut [0])? > 0 {
            return Err(ExecutorError::Protocol("it wrote output after its last reply".into()));
        }
        self.wait_for_exit(timeout)?.ok_or(ExecutorError::Timeout(timeout))
    }

    /// Fails if the process has exited.
    pub(crate) fn check_running(&mut self) -> Result<()> {
        self.wait_for_exit(Duration::ZERO)?.map_or(Ok(()), |status| Err(ExecutorError::Exited(status)))
    }

    /// Leaves the child unreaped, so that its id names no other process group.
    fn has_exited(&self) -> bool {
        // SAFETY: all zeros is a valid `siginfo_t`, which `waitid` fills in. `si_pid` stays 0 if the child is running.
        unsafe {
            let mut information: libc::siginfo_t = std::mem::zeroed();
            let flags = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
            libc::waitid(libc::P_PID, self.child.id(), &mut information, flags) == -1 || information.si_pid() != 0
        }
    }

    fn wait_for_exit(&mut self, timeout: Duration) -> Result<Option<ExitStatus>> {
        if let Some(violation) = self.group.get_violation() {
            return Err(ExecutorError::ResourceLimit(violation.clone()));
        }
        let start = Instant::now();
        while !self.has_exited() {
            if start.elapsed() >= timeout {
                return Ok(None);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        self.group.kill_processes();
        Ok(Some(self.child.wait()?))
    }

    fn wait_until_ready(&mut self, descriptor: RawFd, events: libc::c_short) -> Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(ExecutorError::Cancelled);
        }
        if self.waited >= self.timeout {
            return Err(ExecutorError::Timeout(self.timeout));
        }
        let start = Instant::now();
        let mut entry = libc::pollfd { fd: descriptor, events, revents: 0 };
        // SAFETY: `entry` is one valid `pollfd`. The result is unused, because the caller retries its own call.
        unsafe { libc::poll(&mut entry, 1, POLL_INTERVAL.as_millis() as libc::c_int) };
        // Capped, so that time during which the whole machine was paused does not count against the executor.
        self.waited += start.elapsed().min(2 * POLL_INTERVAL);
        Ok(())
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.group.kill_processes();
        // Without the sandbox the child can leave its group. Both calls fail only if the process is already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn splice_bytes(input: &mut ChildStdin, bytes: &[u8]) -> io::Result<usize> {
    let vector = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
    // SAFETY: `vector` describes `bytes`, which the kernel only reads, because `input` is open only for writing.
    let count = unsafe { libc::vmsplice(input.as_raw_fd(), &vector, 1, libc::SPLICE_F_NONBLOCK) };
    // A container's filter may deny the call. `write` reports every other error too.
    usize::try_from(count).or_else(|_| {
        let error = io::Error::last_os_error();
        if is_retryable(&error) { Err(error) } else { input.write(bytes) }
    })
}

fn is_retryable(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}

fn configure_descriptor(descriptor: RawFd) -> io::Result<()> {
    // SAFETY: the descriptor is open, and both commands take an integer.
    let status = unsafe {
        // Refused beyond the per-user pipe quota, which only costs throughput.
        libc::fcntl(descriptor, libc::F_SETPIPE_SZ, PIPE_BYTES);
        libc::fcntl(descriptor, libc::F_SETFL, libc::O_NONBLOCK)
    };
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Makes the child lead a process group, terminate with its parent or first when memory runs out, and inherit only the
/// standard streams.
fn isolate_child(parent_id: u32) -> io::Result<()> {
    // It fails only where `/proc` is absent or read-only, and the executor must still start there.
    let _ = raise_oom_score();
    // SAFETY: these system calls take only integers.
    unsafe {
        // Outside a control group with the `cpu` controller, the kernel divides CPU time equally among sessions.
        if libc::setsid() < 0 || libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as libc::c_ulong) < 0 {
            return Err(io::Error::last_os_error());
        }
        if libc::getppid() as u32 != parent_id {
            return Err(ErrorKind::BrokenPipe.into());
        }
        // Needs Linux 5.11. It only adds descriptors that the node itself inherited: its own are close-on-exec.
        libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, libc::CLOSE_RANGE_CLOEXEC);
    }
    Ok(())
}

/// Makes `descriptor` the child's descriptor 3, and keeps the child from filling the disk through it.
fn inherit_record(descriptor: RawFd) -> io::Result<()> {
    // SAFETY: these system calls take integers, and a valid `rlimit`.
    unsafe {
        // It fails only under a lower hard limit.
        libc::setrlimit(libc::RLIMIT_FSIZE, &libc::rlimit { rlim_cur: MAX_RECORD_BYTES, rlim_max: MAX_RECORD_BYTES });
        // `dup2` keeps close-on-exec if both descriptors are the same.
        if libc::dup2(descriptor, RECORD_DESCRIPTOR) < 0 || libc::fcntl(RECORD_DESCRIPTOR, libc::F_SETFD, 0) < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
