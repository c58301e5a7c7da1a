use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use qledger_execution::{ExecutorError, ExecutorProcess, Program, check_conformance};
use qledger_types::Hash;

fn encode_header(frame_type: u8, length: u64) -> Vec<u8> {
    [&[frame_type], &length.to_le_bytes()[..]].concat()
}

fn encode_frame(frame_type: u8, payload: &[u8]) -> Vec<u8> {
    [&encode_header(frame_type, payload.len() as u64), payload].concat()
}

/// A shell that runs `prelude`, writes a valid `hello` reply and `output`, and then runs `epilogue`.
fn build_mock(prelude: &str, output: &[u8], epilogue: &str) -> Program {
    let bytes = [&encode_frame(1, b"\x01\0\0\0mock"), output].concat();
    let escaped: String = bytes.iter().map(|byte| format!("\\{byte:03o}")).collect();
    let script = format!("{prelude}; head -c 49 >/dev/null; printf '{escaped}'; {epilogue}");
    Program { path: "/bin/sh".into(), arguments: vec!["-c".into(), script] }
}

fn execute_empty_block(output: &[u8], epilogue: &str) -> ExecutorError {
    let mut process = ExecutorProcess::start(&build_mock(":", output, epilogue), &Hash::ZERO, 1, None).unwrap();
    process.execute_block(1, 1, None, &[], true).unwrap_err()
}

pub fn conformance_passes_a_real_executor_and_fails_others() {
    let outcomes = check_conformance(&crate::build_flat_program());
    assert!(outcomes.len() > 50);
    assert_eq!(outcomes.iter().find(|outcome| outcome.failure.is_some()), None);

    let constant_root = build_mock(":", &encode_frame(2, &[0; 32]), "exec cat >/dev/null");
    assert!(check_conformance(&constant_root).iter().all(|outcome| outcome.failure.is_some()));
    let missing = check_conformance(&Program { path: "/nonexistent".into(), arguments: Vec::new() });
    assert!(missing[0].failure.as_ref().unwrap().contains("cannot start executor /nonexistent"));
}

pub fn invalid_replies_are_refused() {
    let with_receipt_count = [&[0; 96][..], &u32::MAX.to_le_bytes(), &[0; 4]].concat();
    for (output, expected) in [
        (encode_header(4, u64::MAX), "has length 18446744073709551615"),
        (encode_header(255, 1 << 40), "has length 1099511627776"),
        (encode_frame(5, &[]), "reply type is 5, expected 4"),
        (encode_frame(4, &[0; 96]), "cannot hold outputs"),
        (encode_frame(4, &with_receipt_count), "receipt_count 4294967295"),
        (encode_frame(4, &[0; 104]), "do not match its own receipts_root"),
        (encode_frame(255, b"out of memory"), "out of memory"),
    ] {
        let message = execute_empty_block(&output, "exec sleep 60").to_string();
        assert!(message.contains(expected), "{message}");
    }
    let truncated = execute_empty_block(&encode_header(4, 104), "exit 3");
    assert!(matches!(truncated, ExecutorError::Exited(_) | ExecutorError::Protocol(_)), "{truncated}");
}

pub fn hung_executor_times_out() {
    assert!(matches!(execute_empty_block(&[], "exec sleep 60"), ExecutorError::Timeout(_)));
}

pub fn child_inherits_no_descriptor() {
    // SAFETY: `F_DUPFD` returns a new descriptor, without close-on-exec, that nothing else owns.
    let inheritable = unsafe { OwnedFd::from_raw_fd(libc::fcntl(2, libc::F_DUPFD, 100)) };
    let prelude = format!("[ -L /proc/$$/fd/{} ] && exit 1; [ -L /proc/$$/fd/0 ] || exit 1", inheritable.as_raw_fd());
    let process = ExecutorProcess::start(&build_mock(&prelude, &[], "exec sleep 60"), &Hash::ZERO, 1, None).unwrap();
    assert_eq!(process.get_name(), "mock");
}
