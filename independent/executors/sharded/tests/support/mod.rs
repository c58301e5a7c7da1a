//! Drives the executor binary over its standard streams.

use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

pub struct Executor {
    process: Child,
}

impl Executor {
    /// Starts an executor and imports `checkpoint`. Also returns the import reply, or `None` on failure.
    pub fn start_with_checkpoint(
        version: u32,
        thread_count: u32,
        chain_id: &[u8],
        checkpoint: &[u8],
    ) -> (Self, Option<Vec<u8>>) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_qledger-executor-sharded"));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut executor = Self { process: command.spawn().unwrap() };
        let hello = [&version.to_le_bytes(), &thread_count.to_le_bytes(), chain_id].concat();
        assert_eq!(executor.send_request(1, &hello).unwrap(), [&hello[..4], b"sharded"].concat());
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(checkpoint).unwrap();
        let reply = executor.send_request(2, file.path().to_str().unwrap().as_bytes());
        (executor, reply)
    }

    /// Returns the reply's payload, or `None` for a failure reply (X2).
    pub fn send_request(&mut self, request_type: u8, payload: &[u8]) -> Option<Vec<u8>> {
        let frame = [&[request_type][..], &(payload.len() as u64).to_le_bytes(), payload].concat();
        let write_result = self.process.stdin.as_mut().unwrap().write_all(&frame);
        let output = self.process.stdout.as_mut().unwrap();
        let mut header = [0; 9];
        output.read_exact(&mut header).unwrap();
        let mut reply = vec![0; u64::from_le_bytes(header[1..].try_into().unwrap()) as usize];
        output.read_exact(&mut reply).unwrap();
        if header[0] == 255 {
            assert!((1..=4096).contains(&String::from_utf8(reply).unwrap().len()));
            return None;
        }
        write_result.unwrap();
        assert_eq!(header[0], request_type);
        Some(reply)
    }

    /// Closes standard input, then checks the exit code and that no output remains.
    pub fn assert_exit_code(self, expected_code: i32) {
        let output = self.process.wait_with_output().unwrap();
        assert_eq!((output.status.code(), output.stdout.len()), (Some(expected_code), 0));
    }
}
