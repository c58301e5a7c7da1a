//! A protocol client for the executor binary.

use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

const FAILURE: u8 = 255;

pub struct Executor {
    child: Child,
    /// The payload of the failure reply; empty until one is received.
    pub failure_message: String,
}

impl Executor {
    /// Starts the binary and completes `hello`.
    pub fn start_process(version: u32, chain_id: &[u8], thread_count: u32) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_qledger-executor-tree"));
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut executor = Self { child, failure_message: String::new() };
        let hello = [&version.to_le_bytes(), &thread_count.to_le_bytes(), chain_id].concat();
        assert_eq!(executor.send_request(1, &hello).unwrap(), [version.to_le_bytes(), *b"tree"].concat());
        executor
    }

    /// Returns the reply payload, or `None` for a failure reply.
    pub fn send_request(&mut self, request_type: u8, payload: &[u8]) -> Option<Vec<u8>> {
        let frame = [&[request_type][..], &(payload.len() as u64).to_le_bytes(), payload].concat();
        self.child.stdin.as_mut().unwrap().write_all(&frame).unwrap();
        let stdout = self.child.stdout.as_mut().unwrap();
        let mut header = [0; 9];
        stdout.read_exact(&mut header).unwrap();
        let [reply_type, length @ ..] = header;
        let mut reply = vec![0; u64::from_le_bytes(length) as usize];
        stdout.read_exact(&mut reply).unwrap();
        if reply_type == FAILURE {
            self.failure_message = String::from_utf8(reply).unwrap();
            assert!((1..=4096).contains(&self.failure_message.len()));
            return None;
        }
        assert_eq!(reply_type, request_type);
        Some(reply)
    }

    pub fn import_checkpoint(&mut self, checkpoint: &[u8]) -> Option<Vec<u8>> {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(checkpoint).unwrap();
        self.send_request(2, file.path().to_str().unwrap().as_bytes())
    }

    /// Closes standard input and checks the exit status and that no output remains.
    pub fn assert_exit(self, expected_success: bool) {
        let output = self.child.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(i32::from(!expected_success)));
        assert!(output.stdout.is_empty());
    }
}
