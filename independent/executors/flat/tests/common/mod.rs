//! A protocol client that drives the binary as a child process.

use std::io::{Read, Write};
use std::process::{Child, Command, ExitStatus, Stdio};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_qledger-executor-flat");
const HELLO: u8 = 1;
pub const IMPORT: u8 = 2;
pub const FAILURE: u8 = 255;

pub struct Executor {
    pub child: Child,
}

impl Executor {
    /// Starts the binary and completes `hello`.
    pub fn spawn_process(version: u32, thread_count: u32, chain_id: &[u8]) -> Self {
        Self::spawn_program(PROGRAM, version, thread_count, chain_id)
    }

    pub fn spawn_program(program: &str, version: u32, thread_count: u32, chain_id: &[u8]) -> Self {
        let mut command = Command::new(program);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut executor = Self { child };
        let request = [&version.to_le_bytes(), &thread_count.to_le_bytes(), chain_id].concat();
        assert_eq!(executor.send_request(HELLO, &request), (HELLO, [version.to_le_bytes(), *b"flat"].concat()));
        executor
    }

    /// Returns the type and payload of the reply.
    pub fn send_request(&mut self, request_type: u8, payload: &[u8]) -> (u8, Vec<u8>) {
        let header = [&[request_type][..], &(payload.len() as u64).to_le_bytes()].concat();
        // One write delivers a small frame whole, even if its header is a failure. A large payload is not copied.
        let (head, tail) = payload.split_at(payload.len().min(1 << 16));
        let stdin = self.child.stdin.as_mut().unwrap();
        stdin.write_all(&[&header, head].concat()).and_then(|()| stdin.write_all(tail)).unwrap();
        let stdout = self.child.stdout.as_mut().unwrap();
        let mut header = [0; 9];
        stdout.read_exact(&mut header).unwrap();
        let [reply_type, length @ ..] = header;
        let mut reply = vec![0; u64::from_le_bytes(length) as usize];
        stdout.read_exact(&mut reply).unwrap();
        (reply_type, reply)
    }

    /// Closes standard input and asserts that no further output follows.
    pub fn wait_for_exit(self) -> ExitStatus {
        let output = self.child.wait_with_output().unwrap();
        assert!(output.stdout.is_empty(), "{} unexpected bytes on standard output", output.stdout.len());
        output.status
    }
}
