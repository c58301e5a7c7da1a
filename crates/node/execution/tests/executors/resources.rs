//! What an executor and its descendants can take from their node.

use std::fs;
use std::time::Duration;

use qledger_execution::{ExecutorError, ExecutorProcess, Program};
use qledger_types::Hash;

fn build_shell(script: &str) -> Program {
    Program { path: "/bin/sh".into(), arguments: vec!["-c".into(), script.into()] }
}

/// `program` never answers. The one core sets the limits, and bounds the load.
fn start_on_one_core(program: Program) -> ExecutorError {
    let start_executor = move || {
        // SAFETY: all zeros is an empty `cpu_set_t`, the current CPU is within it, and the size passed is its own.
        unsafe {
            let mut set: libc::cpu_set_t = std::mem::zeroed();
            libc::CPU_SET(libc::sched_getcpu() as usize, &mut set);
            assert_eq!(libc::sched_setaffinity(0, size_of_val(&set), &set), 0);
        }
        ExecutorProcess::start(&program, &Hash::ZERO, 1, None).err().unwrap()
    };
    std::thread::spawn(start_executor).join().unwrap()
}

pub fn too_many_runnable_threads_are_killed() {
    // Each subshell exits, so the loops are no descendants of the executor any more.
    let error = start_on_one_core(build_shell(
        "for i in $(seq 12); do (nice -n 19 sh -c 'while :; do :; done' >/dev/null &); done; exec sleep 60",
    ));
    assert!(error.to_string().contains("runnable threads, expected at most 11"), "{error}");
}

/// Runs as an executor that never answers.
pub fn run_idle_threads() -> std::process::ExitCode {
    let sleep = || std::thread::sleep(Duration::from_secs(60));
    (0..600).for_each(|_| drop(std::thread::Builder::new().stack_size(64 << 10).spawn(sleep)));
    sleep();
    std::process::ExitCode::FAILURE
}

pub fn too_many_idle_threads_are_killed() {
    let program = Program { path: std::env::current_exe().unwrap(), arguments: vec!["idle-threads".into()] };
    let error = start_on_one_core(program);
    assert!(matches!(error, ExecutorError::ResourceLimit(_)), "{error}");
}

pub fn descendant_has_the_highest_oom_score_and_dies_with_the_executor() {
    // The reply's name is the id of a background process.
    let script = r"sleep 60 >/dev/null & head -c 49 >/dev/null; printf '\1\14\0\0\0\0\0\0\0\1\0\0\0%08d' $!; wait";
    let process = ExecutorProcess::start(&build_shell(script), &Hash::ZERO, 1, None).unwrap();
    let process_id: u32 = process.get_name().parse().unwrap();
    let read_file = |name: &str| fs::read_to_string(format!("/proc/{process_id}/{name}"));
    assert_eq!(read_file("oom_score_adj").unwrap(), "1000\n");
    drop(process);
    let has_exited = || read_file("stat").map_or(true, |stat| stat.contains(") Z"));
    qledger_test_support::poll_blocking("the descendant exits", Duration::from_secs(30), has_exited);
}

/// The executor has 64 MiB, which it shares with five children for `duration_s`.
fn import_with_memory_limit(max_bytes: u64, duration_s: u32) -> ExecutorError {
    let script = format!(
        "memory = b'x' * (64 << 20)\nfor _ in range(5):\n    if not os.fork(): break\ntime.sleep({duration_s})"
    );
    import_with_script(max_bytes, &script)
}

/// The executor runs the Python `script`, and never answers its import.
fn import_with_script(max_bytes: u64, script: &str) -> ExecutorError {
    let source = format!(
        "import os, sys, time\nsys.stdin.buffer.read(49)\nos.write(1, b'\\1\\5' + bytes(7) + b'\\3\\0\\0\\0x')\n{script}"
    );
    let program = Program { path: "/usr/bin/python3".into(), arguments: vec!["-c".into(), source] };
    let mut process = ExecutorProcess::start(&program, &Hash::ZERO, 1, None).unwrap();
    process.set_memory_limit(max_bytes);
    process.import_checkpoint("/absent".as_ref()).unwrap_err()
}

pub fn test_bug_705_excessive_memory_is_killed_and_shared_pages_count_once() {
    let error = import_with_memory_limit(48 << 20, 60);
    assert!(error.to_string().contains("MiB of memory, expected at most 48"), "{error}");
    let error = import_with_memory_limit(192 << 20, 5);
    assert!(!matches!(error, ExecutorError::ResourceLimit(_)), "{error}");
}

pub fn test_bug_926_memory_counts_after_the_main_thread_exits() {
    let script = "import ctypes, threading\n\
        def allocate_memory():\n    time.sleep(0.5); memory = b'x' * (64 << 20); time.sleep(20); os._exit(0)\n\
        threading.Thread(target=allocate_memory).start()\nctypes.CDLL(None).pthread_exit(None)";
    let error = import_with_script(48 << 20, script);
    assert!(error.to_string().contains("MiB of memory, expected at most 48"), "{error}");
}

pub fn test_bug_926_memfd_create_is_refused() {
    // The reply's name is the error number.
    let source = "import os, sys\nsys.stdin.buffer.read(49)\ntry: os.memfd_create('state'); code = 0\n\
        except OSError as error: code = error.errno\n\
        os.write(1, b'\\1\\6' + bytes(7) + b'\\3\\0\\0\\0%02d' % code)\nos.read(0, 1)";
    let program = Program { path: "/usr/bin/python3".into(), arguments: vec!["-c".into(), source.into()] };
    let process = ExecutorProcess::start(&program, &Hash::ZERO, 1, None).unwrap();
    assert_eq!(process.get_name().parse(), Ok(libc::ENOSYS));
}
