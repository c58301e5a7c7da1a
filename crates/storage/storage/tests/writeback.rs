//! An index merge never queues much data ahead of the logs' syncs.
//!
//! This binary defines `sync_file_range`, so the linker binds the calls to it instead of the C library's.
#![cfg(target_os = "linux")]

mod support;

use std::ffi::{c_int, c_uint};
use std::fs;
use std::path::PathBuf;

use parking_lot::Mutex;
use support::{Chain, Node};

const MAX_QUEUED_BYTES: u64 = 3 << 20;

/// The path and file length at each call that waits for the previous writeback and starts the next.
static THROTTLED_WRITEBACKS: Mutex<Vec<(PathBuf, u64)>> = Mutex::new(Vec::new());

#[unsafe(no_mangle)]
extern "C" fn sync_file_range(descriptor: c_int, _offset: i64, _length: i64, flags: c_uint) -> c_int {
    if flags == libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE {
        let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap();
        let file_length = path.metadata().unwrap().len();
        THROTTLED_WRITEBACKS.lock().push((path, file_length));
    }
    0
}

#[test]
fn a_merge_waits_for_its_writeback_every_few_megabytes() {
    let (mut chain, node) = (Chain::new(0), Node::new());
    (0..16).for_each(|_| chain.append_block(70_000, 0, Vec::new()));
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=16);
    node.wait_for_runs(&[16]);

    let run_path = node.list_files("index")[0].canonicalize().unwrap();
    let run_length = run_path.metadata().unwrap().len();
    assert!(run_length > 4 * MAX_QUEUED_BYTES);
    let mut lengths = vec![0];
    lengths.extend(
        THROTTLED_WRITEBACKS
            .lock()
            .iter()
            .filter(|(path, _)| path.parent() == run_path.parent())
            .map(|(_, length)| length),
    );
    lengths.push(run_length);
    assert!(lengths.windows(2).all(|pair| pair[1] - pair[0] <= MAX_QUEUED_BYTES), "writebacks at {lengths:?}");
}
