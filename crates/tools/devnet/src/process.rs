//! Child processes that cannot outlive their supervisor.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::sync::mpsc;

use anyhow::{Context, Result, ensure};

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// Spawns from one long-lived thread, because Linux ties the parent-death signal to the spawning thread. Children also
/// inherit that thread's CPU affinity, while the caller's threads keep their own.
pub(crate) struct Spawner {
    requests: mpsc::Sender<SpawnRequest>,
}

impl Spawner {
    pub fn start(cpus: Option<Vec<usize>>) -> Result<Self> {
        let (requests, receiver) = mpsc::channel::<SpawnRequest>();
        let (pin_sender, pin_receiver) = mpsc::channel();
        std::thread::Builder::new().name("devnet-spawner".into()).spawn(move || {
            let _ = pin_sender.send(cpus.map_or(Ok(()), |cpus| pin_thread(&cpus)));
            for (mut command, reply) in receiver {
                let _ = reply.send(command.spawn());
            }
        })?;
        pin_receiver.recv()??;
        Ok(Self { requests })
    }

    /// The child leads a new process group, so that a signal from the terminal does not reach it.
    pub fn spawn_group(&self, mut command: Command) -> Result<ProcessGroup> {
        command.process_group(0);
        // SAFETY: the closure makes one async-signal-safe system call.
        unsafe { command.pre_exec(|| check_return_code(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))) };
        let (reply, receiver) = mpsc::channel();
        self.requests.send((command, reply)).ok().context("the spawner thread has exited")?;
        Ok(ProcessGroup { leader: receiver.recv()?? })
    }
}

fn check_return_code(code: libc::c_int) -> io::Result<()> {
    if code == -1 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// The last `count` CPUs of the calling thread's affinity, or all of them if it has fewer.
pub fn select_cpus(count: usize) -> Result<Vec<usize>> {
    // SAFETY: all zeros is an empty `cpu_set_t`, the size passed is its own, and every index is within it.
    unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        check_return_code(libc::sched_getaffinity(0, size_of_val(&set), &mut set))
            .context("cannot read the CPU set")?;
        Ok((0..libc::CPU_SETSIZE as usize).rev().filter(|cpu| libc::CPU_ISSET(*cpu, &set)).take(count).collect())
    }
}

fn pin_thread(cpus: &[usize]) -> Result<()> {
    ensure!(cpus.iter().all(|cpu| *cpu < libc::CPU_SETSIZE as usize), "a CPU index in {cpus:?} is out of range");
    // SAFETY: all zeros is an empty `cpu_set_t`, every index is within it, and the size passed is its own.
    let code = unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        cpus.iter().for_each(|cpu| libc::CPU_SET(*cpu, &mut set));
        libc::sched_setaffinity(0, size_of_val(&set), &set)
    };
    check_return_code(code).with_context(|| format!("cannot pin to CPUs {cpus:?}"))
}

/// The leader is reaped only by [`Self::kill_and_reap`], so until then its id cannot name another process group.
pub(crate) struct ProcessGroup {
    leader: Child,
}

impl ProcessGroup {
    pub fn get_pid(&self) -> u32 {
        self.leader.id()
    }

    pub fn signal_leader(&self, signal: libc::c_int) -> io::Result<()> {
        // SAFETY: `kill` accesses no memory.
        check_return_code(unsafe { libc::kill(self.get_pid().cast_signed(), signal) })
    }

    pub fn signal_group(&self, signal: libc::c_int) -> io::Result<()> {
        // SAFETY: `killpg` accesses no memory.
        check_return_code(unsafe { libc::killpg(self.get_pid().cast_signed(), signal) })
    }

    pub fn has_exited(&self) -> bool {
        // SAFETY: all zeros is a valid `siginfo_t`, which `waitid` fills in. `si_pid` stays 0 if the child is running.
        unsafe {
            let mut information: libc::siginfo_t = std::mem::zeroed();
            let flags = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
            libc::waitid(libc::P_PID, self.get_pid(), &mut information, flags) == -1 || information.si_pid() != 0
        }
    }

    pub fn kill_and_reap(mut self) -> io::Result<ExitStatus> {
        self.signal_group(libc::SIGKILL)?;
        self.leader.wait()
    }
}
