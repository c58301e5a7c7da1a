//! The guard's process (U1): frames on standard input and output, and the signing record on descriptor 3.

use std::fs::File;
use std::io::{self, BufReader};
use std::os::fd::FromRawFd;
use std::process::ExitCode;

use crate::session::Session;

const RECORD_DESCRIPTOR: i32 = 3;
/// The default capacity of a pipe, so that one system call reads a whole request.
const INPUT_BUFFER_BYTES: usize = 64 << 10;

/// Serves the host until the input ends. Call it at most once, because it takes over descriptors 1 and 3.
pub fn run() -> ExitCode {
    // `Stdout` would split a reply at each newline byte.
    // SAFETY: the process inherits descriptor 1, and nothing else in it writes to it or closes it.
    let output = unsafe { File::from_raw_fd(1) };
    // SAFETY: the host passes descriptor 3 (U2), and a session takes it at most once. The process opens no file, so
    // nothing else can own that number. If it is missing, the first read fails.
    let open_record = || Ok(unsafe { File::from_raw_fd(RECORD_DESCRIPTOR) });
    let input = BufReader::with_capacity(INPUT_BUFFER_BYTES, io::stdin().lock());
    match Session::new(open_record).serve_frames(input, &output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("qledger-guard: {error}");
            ExitCode::FAILURE
        }
    }
}
