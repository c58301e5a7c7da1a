//! The seccomp allowlist. It omits sockets, io_uring, ptrace, IPC, keyrings, mounts, changes to file metadata,
//! changes of the process group, and shared memory without a file, whose unmapped pages the memory limit cannot count.

use std::collections::BTreeMap;

use libc::*;
use seccompiler::SeccompCmpOp::{self, Eq, MaskedEq, Ne};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCondition, SeccompFilter, SeccompRule,
};

#[rustfmt::skip]
const UNCONDITIONAL_CALLS: &[c_long] = &[
    // Descriptors
    SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_write, SYS_writev, SYS_pwrite64, SYS_lseek,
    SYS_close, SYS_close_range, SYS_dup, SYS_dup3, SYS_pipe2, SYS_splice, SYS_tee, SYS_sendto, SYS_recvfrom,
    SYS_sendmsg, SYS_recvmsg, SYS_shutdown, SYS_ppoll, SYS_pselect6, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait,
    SYS_eventfd2, SYS_ftruncate, SYS_readahead, SYS_fsync, SYS_fdatasync,
    // File metadata
    SYS_fstat, SYS_newfstatat, SYS_statx, SYS_statfs, SYS_fstatfs, SYS_faccessat, SYS_faccessat2, SYS_readlinkat,
    SYS_getdents64, SYS_getcwd, SYS_chdir, SYS_fchdir, SYS_umask,
    // Memory
    SYS_brk, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_mincore, SYS_msync, SYS_mlock,
    SYS_munlock, SYS_membarrier, SYS_mbind, SYS_get_mempolicy, SYS_set_mempolicy,
    // Threads and child processes
    SYS_execve, SYS_execveat, SYS_exit, SYS_exit_group, SYS_wait4, SYS_waitid, SYS_futex,
    SYS_set_robust_list, SYS_set_tid_address, SYS_rseq, SYS_sched_yield, SYS_sched_getaffinity, SYS_sched_getparam,
    SYS_sched_getscheduler, SYS_getpriority, SYS_getcpu,
    // Signal handling and time
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigsuspend, SYS_rt_sigpending, SYS_rt_sigtimedwait,
    SYS_sigaltstack, SYS_signalfd4, SYS_restart_syscall, SYS_clock_gettime, SYS_clock_getres, SYS_clock_nanosleep,
    SYS_nanosleep, SYS_gettimeofday, SYS_setitimer, SYS_timer_create, SYS_timer_settime, SYS_timer_delete,
    SYS_timerfd_create, SYS_timerfd_settime, SYS_times,
    // Process information
    SYS_getpid, SYS_getppid, SYS_gettid, SYS_getpgid, SYS_getsid, SYS_getuid, SYS_geteuid, SYS_getresuid, SYS_getgid,
    SYS_getegid, SYS_getresgid, SYS_getgroups, SYS_getrusage, SYS_capget, SYS_uname, SYS_sysinfo, SYS_getrandom,
    // Further restrictions by a wrapper
    SYS_prctl, SYS_capset, SYS_seccomp, SYS_unshare, SYS_landlock_create_ruleset, SYS_landlock_add_rule,
    SYS_landlock_restrict_self, SYS_setuid, SYS_setgid, SYS_setresuid, SYS_setresgid, SYS_setgroups,
];
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const ARCHITECTURE_CALLS: &[c_long] = &[
    SYS_arch_prctl, SYS_access, SYS_stat, SYS_lstat, SYS_readlink, SYS_getdents, SYS_pipe, SYS_dup2, SYS_poll,
    SYS_select, SYS_epoll_create, SYS_epoll_wait, SYS_fork, SYS_vfork, SYS_getpgrp, SYS_getrlimit, SYS_setrlimit,
    SYS_alarm, SYS_pause, SYS_time, SYS_fadvise64, SYS_sendfile,
];
#[cfg(not(target_arch = "x86_64"))]
const ARCHITECTURE_CALLS: &[c_long] = &[];
const SIGNAL_CALLS: &[c_long] = &[SYS_kill, SYS_tkill, SYS_tgkill];
const F_SETOWN_EX: c_int = 15;

/// An argument's index, and its comparison with a value.
type Condition = (u8, SeccompCmpOp, c_int);

/// Without `has_signal_scope`, Landlock cannot keep signals inside the sandbox, so the filter allows none.
pub(super) fn build_filter(has_signal_scope: bool) -> Result<BpfProgram, BackendError> {
    let signal_calls = if has_signal_scope { SIGNAL_CALLS } else { &[] };
    let calls = [UNCONDITIONAL_CALLS, ARCHITECTURE_CALLS, signal_calls].concat();
    let mut rules: BTreeMap<_, _> = calls.into_iter().map(|call| (call, Vec::new())).collect();
    for (call, conditions) in list_conditional_calls() {
        let conditions = conditions.into_iter().map(|(index, operator, value)| {
            SeccompCondition::new(index, SeccompCmpArgLen::Dword, operator, value as u64)
        });
        rules.entry(call).or_default().push(SeccompRule::new(conditions.collect::<Result<_, _>>()?)?);
    }
    // `ENOSYS` makes a C library fall back from a newer call to a listed one.
    let refusal = SeccompAction::Errno(ENOSYS as u32);
    SeccompFilter::new(rules, refusal, SeccompAction::Allow, std::env::consts::ARCH.try_into()?)?.try_into()
}

/// A call is allowed if all conditions of one of its entries hold.
fn list_conditional_calls() -> Vec<(c_long, Vec<Condition>)> {
    let socket_type_mask = !(SOCK_CLOEXEC | SOCK_NONBLOCK) as u32 as u64;
    let mut calls = vec![
        // The node would never reap a sibling of the executor. `clone3` is omitted, because its flags are in memory.
        (SYS_clone, vec![(0, MaskedEq(CLONE_PARENT as u64), 0)]),
        (SYS_mmap, vec![(3, MaskedEq(MAP_SHARED as u64), 0)]),
        (SYS_mmap, vec![(3, MaskedEq(MAP_ANONYMOUS as u64), 0)]),
        // Process id 0 is the caller.
        (SYS_prlimit64, vec![(0, Eq, 0)]),
        (SYS_sched_setaffinity, vec![(0, Eq, 0)]),
        (SYS_setpriority, vec![(0, Eq, PRIO_PROCESS as c_int), (1, Eq, 0)]),
        // A descriptor's owner receives signals, and a lease blocks other processes' `open`.
        (SYS_fcntl, vec![(1, Ne, F_SETOWN), (1, Ne, F_SETOWN_EX), (1, Ne, F_SETLEASE)]),
        // Runtimes start child processes with these. A datagram pair could send to any named socket.
        (SYS_socketpair, vec![(0, Eq, AF_UNIX), (1, MaskedEq(socket_type_mask), SOCK_STREAM)]),
        (SYS_socketpair, vec![(0, Eq, AF_UNIX), (1, MaskedEq(socket_type_mask), SOCK_SEQPACKET)]),
    ];
    for request in [TCGETS, TIOCGWINSZ, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX] {
        calls.push((SYS_ioctl, vec![(1, Eq, request as c_int)]));
    }
    // Before version 3, Landlock lets `O_RDONLY | O_TRUNC` truncate a readable file.
    for (mask, flags) in [(O_TRUNC, 0), (O_ACCMODE, O_WRONLY), (O_ACCMODE, O_RDWR)] {
        calls.push((SYS_openat, vec![(2, MaskedEq(mask as u64), flags)]));
        #[cfg(target_arch = "x86_64")]
        calls.push((SYS_open, vec![(1, MaskedEq(mask as u64), flags)]));
    }
    calls
}
