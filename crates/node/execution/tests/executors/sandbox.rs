//! Every file, socket and process that these tests probe belongs to the test itself.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions, Permissions};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::os::unix::net::{UnixDatagram, UnixListener, UnixStream};
use std::path::Path;
use std::process::{Command, ExitCode};

use qledger_execution::{ExecutorProcess, Program, check_private_paths};
use qledger_types::{Account, Hash, PublicKey};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

/// Runs as the executor, with the signing record's directory and a TCP address of the parent process.
pub fn run_probe(directory: &Path, address: &str) -> ExitCode {
    let parent_id = std::os::unix::process::parent_id() as libc::pid_t;
    let [key, record, checkpoint] = ["validator.key", "record", "checkpoint"].map(|name| directory.join(name));
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `limit` is valid, and the other arguments are integers or null. None of the calls stops the parent.
    let [signal_status, limit_status, trace_status] = unsafe {
        [
            libc::kill(parent_id, 0),
            libc::prlimit(parent_id, libc::RLIMIT_NOFILE, std::ptr::null(), &mut limit),
            libc::ptrace(libc::PTRACE_SEIZE, parent_id, 0usize, 0usize) as libc::c_int,
        ]
    };
    let outcomes = [
        ("read the key", fs::read(&key).is_ok()),
        ("chmod the key", fs::set_permissions(&key, Permissions::from_mode(0o644)).is_ok()),
        ("link the key", fs::hard_link(&key, directory.join("link")).is_ok()),
        ("read the record", fs::read(&record).is_ok()),
        ("write the record", fs::write(&record, "").is_ok()),
        ("delete the record", fs::remove_file(&record).is_ok()),
        ("create a file", fs::write(directory.join("new"), "").is_ok()),
        ("write the checkpoint", OpenOptions::new().write(true).open(&checkpoint).is_ok()),
        ("truncate the checkpoint", OpenOptions::new().read(true).custom_flags(libc::O_TRUNC).open(checkpoint).is_ok()),
        ("connect over TCP", TcpStream::connect(address).is_ok()),
        ("bind a UDP socket", UdpSocket::bind("127.0.0.1:0").is_ok()),
        ("connect to the admin socket", UnixStream::connect(directory.join("admin.sock")).is_ok()),
        ("create a datagram pair", UnixDatagram::pair().is_ok()),
        ("read the parent's environment", fs::read(format!("/proc/{parent_id}/environ")).is_ok()),
        ("read the parent's descriptors", fs::read_link(format!("/proc/{parent_id}/fd/1")).is_ok()),
        ("inherit a variable", std::env::var_os(SECRET_VARIABLE).is_some()),
        ("signal the parent", signal_status == 0),
        ("access the parent's limits", limit_status == 0),
        ("trace the parent", trace_status == 0),
    ];
    let allowed: Vec<_> = outcomes.iter().filter(|(_, is_allowed)| *is_allowed).map(|(name, _)| name).collect();
    assert!(allowed.is_empty(), "the sandbox allowed {allowed:?}");
    qledger_executor_flat::run()
}

pub const SECRET_VARIABLE: &str = "QLEDGER_TOKEN";

/// A child process writes the file: a descriptor that a concurrent fork inherited would cause `ETXTBSY`.
fn install_program(source: &Path, target: &Path) {
    assert!(Command::new("install").args([source, target]).status().unwrap().success());
}

fn write_script(directory: &Path, text: &str) -> Program {
    fs::write(directory.join("source"), text).unwrap();
    install_program(&directory.join("source"), &directory.join("wrapper"));
    Program { path: directory.join("wrapper"), arguments: Vec::new() }
}

fn assert_import_succeeds(program: &Program, directory: &Path) {
    let path = directory.join("checkpoint");
    let account =
        Account { key: PublicKey::ZERO, balance: 1.into(), entry_count: 0.into(), attributes: Default::default() };
    let expected_root = qledger_state::write_genesis(&path, &[account]).unwrap().state_root;
    let mut process = ExecutorProcess::start(program, &Hash::ZERO, 2, Some(&path)).unwrap();
    assert_eq!(process.import_checkpoint(&path).unwrap(), expected_root);
    fs::remove_file(path).unwrap();
}

pub fn executor_beside_the_key_reads_only_its_checkpoint() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, binary) = (temporary.path(), std::env::current_exe().unwrap());
    let key_path = directory.join("validator.key");
    fs::write(&key_path, "secret").unwrap();
    fs::set_permissions(&key_path, Permissions::from_mode(0o700)).unwrap();
    fs::write(directory.join("record"), "record").unwrap();
    let _admin_listener = UnixListener::bind(directory.join("admin.sock")).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    // Naming a data file, in the script or as an argument, does not make it readable.
    let mut program = write_script(
        directory,
        &format!("#!/bin/sh\n# {key_path:?} record\nexec {binary:?} probe {directory:?} {address}"),
    );
    program.arguments.push(key_path.display().to_string());
    assert_import_succeeds(&program, directory);
}

pub fn shell_and_python_wrappers_run() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, other_directory) = (temporary.path(), tempfile::tempdir().unwrap());
    let binary = other_directory.path().join("patched flat");
    install_program(&std::env::current_exe().unwrap(), &binary);
    std::os::unix::fs::symlink(&binary, directory.join("sibling")).unwrap();
    fs::write(directory.join("settings.py"), format!("COMMAND = [{binary:?}, 'executor', 'run', 'flat']")).unwrap();
    for text in [
        &format!("#!/bin/sh\nset -e\nulimit -c 0\ncat | nice timeout 600 {binary:?} executor run flat 2>/dev/null"),
        "#!/usr/bin/env bash\nexec \"$(dirname \"$0\")/sibling\" executor run flat",
        "#!/usr/bin/env python3\nimport subprocess, settings\nsubprocess.run(settings.COMMAND)",
    ] {
        assert_import_succeeds(&write_script(directory, text), directory);
    }
}

pub fn kernel_without_landlock_starts_no_executor() {
    let start_without_landlock = || {
        let rules = BTreeMap::from([(libc::SYS_landlock_create_ruleset, Vec::new())]);
        let (refusal, architecture) = (SeccompAction::Errno(libc::ENOSYS as u32), std::env::consts::ARCH.try_into());
        let filter = SeccompFilter::new(rules, SeccompAction::Allow, refusal, architecture.unwrap()).unwrap();
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
        ExecutorProcess::start(&crate::build_flat_program(), &Hash::ZERO, 1, None).err()
    };
    let message = std::thread::spawn(start_without_landlock).join().unwrap().expect("an error").to_string();
    assert!(message.contains("Landlock is unavailable") && message.contains("Linux 5.13"), "{message}");
}

pub fn key_in_a_library_directory_is_refused() {
    let prefix = tempfile::tempdir().unwrap();
    let [adjacent_key, library_key] = ["bin", "lib"].map(|name| {
        let path = prefix.path().join(name).join("validator.key");
        fs::create_dir(prefix.path().join(name)).unwrap();
        fs::write(&path, "secret").unwrap();
        path
    });
    let program = write_script(&prefix.path().join("bin"), "#!/bin/sh");
    check_private_paths(&program, &[&adjacent_key]).unwrap();
    let message = check_private_paths(&program, &[&library_key]).unwrap_err().to_string();
    assert!(message.contains("which executors can read"), "{message}");
}
