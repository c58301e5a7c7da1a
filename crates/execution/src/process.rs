//! The six requests (X4 to X8) as blocking calls.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use qledger_types::{
    AccountChange, ExecutionResult, Hash, Height, Outputs, Receipt, Records, Transaction, TransactionBody,
    TransactionId,
};
use zerocopy::IntoBytes;

use crate::pipe::{ExecutorError, Pipe, Program, Result};
use crate::write_set::encode_apply_header;

const PROTOCOL_VERSION: u32 = 1;
const HELLO: u8 = 1;
const IMPORT: u8 = 2;
const APPLY: u8 = 3;
const EXECUTE: u8 = 4;
const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const MAX_NAME_BYTES: usize = 32;
const RESULT_BYTES: usize = 96;
/// Bodies are copied through a buffer that fits the L2 cache.
const BODY_BUFFER_BYTES: usize = 128 << 10;

const BASE_TIMEOUT: Duration = Duration::from_secs(5);
/// About 15 times the cost of a transaction in the slowest built-in executor.
const TIMEOUT_PER_RECORD: Duration = Duration::from_micros(50);
/// Starting and importing compete with the rest of a machine's start-up.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_IMPORT_BYTES_PER_SECOND: u64 = 20_000_000;

fn compute_timeout(record_count: usize) -> Duration {
    BASE_TIMEOUT + TIMEOUT_PER_RECORD * u32::try_from(record_count).unwrap_or(u32::MAX)
}

/// A running executor. It is killed on drop, and when the thread that started it ends.
pub struct ExecutorProcess {
    pub(crate) pipe: Pipe,
    name: String,
    /// Scales the timeout of `commit` and `discard`.
    pending_count: usize,
}

impl ExecutorProcess {
    /// `checkpoint_path` is the only data file that the sandbox lets the executor read.
    pub fn start(
        program: &Program,
        chain_id: &Hash,
        thread_count: usize,
        checkpoint_path: Option<&Path>,
    ) -> Result<Self> {
        Self::start_with(program, chain_id, thread_count, checkpoint_path, Stdio::piped(), Arc::default())
    }

    /// Setting `is_cancelled` makes a blocked call fail.
    pub(crate) fn start_with(
        program: &Program,
        chain_id: &Hash,
        thread_count: usize,
        checkpoint_path: Option<&Path>,
        stderr: Stdio,
        is_cancelled: Arc<AtomicBool>,
    ) -> Result<Self> {
        let mut pipe = Pipe::spawn(program, checkpoint_path, stderr, is_cancelled)?;
        let version = PROTOCOL_VERSION.to_le_bytes();
        pipe.send_request(HELLO, &[&version, &(thread_count as u32).to_le_bytes(), &chain_id.0], START_TIMEOUT)?;
        let reply = pipe.read_reply(HELLO, version.len() + MAX_NAME_BYTES)?;
        let is_name_byte = |byte: &u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        match reply.strip_prefix(&version) {
            Some(name) if !name.is_empty() && name.iter().all(is_name_byte) => {
                Ok(Self { pipe, name: String::from_utf8_lossy(name).into(), pending_count: 0 })
            }
            _ => Err(ExecutorError::Protocol(format!(
                "the hello reply is {}, expected version {PROTOCOL_VERSION} and a name",
                hex::encode(reply)
            ))),
        }
    }

    /// The implementation name that the executor claims.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Refuses an executor that claims another registered name, because its validator would attest an implementation
    /// that it does not run. An unregistered name is allowed, so that a new executor can be tried in any role.
    pub fn check_name(&self, expected_name: &str, registered_names: &[String]) -> Result<()> {
        if self.name != expected_name && registered_names.contains(&self.name) {
            return Err(ExecutorError::WrongName { actual: self.name.clone(), expected: expected_name.into() });
        }
        Ok(())
    }

    /// Returns the root that the executor computed.
    pub fn import_checkpoint(&mut self, path: &Path) -> Result<Hash> {
        // The executor reports an unreadable file itself.
        let file_bytes = path.metadata().map_or(0, |metadata| metadata.len());
        let timeout = START_TIMEOUT + Duration::from_secs(file_bytes / MIN_IMPORT_BYTES_PER_SECOND);
        self.pipe.send_request(IMPORT, &[path.as_os_str().as_bytes()], timeout)?;
        self.read_exact_reply(IMPORT).map(Hash)
    }

    /// Returns the new state's root.
    pub fn apply_write_set(
        &mut self,
        new_height: Height,
        changes: &[AccountChange],
        ids: &[TransactionId],
    ) -> Result<Hash> {
        self.send_apply(&[&encode_apply_header(new_height, changes, ids), changes.as_bytes(), ids.as_bytes()])
    }

    /// Like [`Self::apply_write_set`], for the output of [`crate::WriteSet::encode`].
    pub fn apply_encoded_write_set(&mut self, payload: &[u8]) -> Result<Hash> {
        self.send_apply(&[payload])
    }

    fn send_apply(&mut self, parts: &[&[u8]]) -> Result<Hash> {
        let record_count = parts.iter().map(|part| part.len()).sum::<usize>() / size_of::<AccountChange>();
        self.pipe.send_request(APPLY, parts, compute_timeout(record_count))?;
        self.read_exact_reply(APPLY).map(Hash)
    }

    /// Executes the concatenation of `batches`. Outputs are present if requested, and match the result.
    pub fn execute_block(
        &mut self,
        height: Height,
        time_ms: u64,
        batches: &[&[Transaction]],
        with_outputs: bool,
    ) -> Result<(ExecutionResult, Option<Outputs>)> {
        let body_count: usize = batches.iter().map(|batch| batch.len()).sum();
        self.pending_count = body_count;
        let count = (body_count as u32).to_le_bytes();
        let mut buffer = [&height.to_le_bytes()[..], &time_ms.to_le_bytes(), &[with_outputs.into()], &count].concat();
        let length = buffer.len() + body_count * size_of::<TransactionBody>();
        self.pipe.begin_request(EXECUTE, length, compute_timeout(body_count))?;
        for transaction in batches.iter().copied().flatten() {
            buffer.extend_from_slice(transaction.body.as_bytes());
            if buffer.len() >= BODY_BUFFER_BYTES {
                self.pipe.write_bytes(&buffer)?;
                buffer.clear();
            }
        }
        self.pipe.write_bytes(&buffer)?;
        if with_outputs {
            self.read_outputs(body_count).map(|(result, outputs)| (result, Some(outputs)))
        } else {
            Ok((decode_result(&self.read_exact_reply(EXECUTE)?), None))
        }
    }

    fn read_outputs(&mut self, body_count: usize) -> Result<(ExecutionResult, Outputs)> {
        let (receipt_size, change_size) = (size_of::<Receipt>(), size_of::<AccountChange>());
        let compute_length = |receipts, changes| RESULT_BYTES + 8 + receipts * receipt_size + changes * change_size;
        // A transaction yields at most one receipt and changes at most two accounts.
        let length = self.pipe.read_header(EXECUTE, compute_length(body_count, 2 * body_count))?;
        if length < compute_length(0, 0) {
            return Err(ExecutorError::Protocol(format!("an execute reply of length {length} cannot hold outputs")));
        }
        let result = decode_result(&self.pipe.read_array()?);
        let receipt_count = u32::from_le_bytes(self.pipe.read_array()?) as usize;
        let change_count = u32::from_le_bytes(self.pipe.read_array()?) as usize;
        if receipt_count > body_count || length != compute_length(receipt_count, change_count) {
            return Err(ExecutorError::Protocol(format!(
                "receipt_count {receipt_count} and change_count {change_count} do not fit length {length} and \
                 body_count {body_count}"
            )));
        }
        let receipts = Records::from_bytes(self.pipe.read_bytes(receipt_count * receipt_size)?);
        let changes = Records::from_bytes(self.pipe.read_bytes(change_count * change_size)?);
        let outputs = Outputs::new(receipts.expect("whole receipts"), changes.expect("whole changes"));
        if !outputs.matches_result(&result) {
            let message = "its receipts or changes do not match its own receipts_root and write_set_digest";
            return Err(ExecutorError::Protocol(message.into()));
        }
        Ok((result, outputs))
    }

    pub fn commit_block(&mut self) -> Result<()> {
        self.resolve_pending(COMMIT)
    }

    pub fn discard_block(&mut self) -> Result<()> {
        self.resolve_pending(DISCARD)
    }

    fn resolve_pending(&mut self, frame_type: u8) -> Result<()> {
        self.pipe.send_request(frame_type, &[], compute_timeout(self.pending_count))?;
        self.read_exact_reply(frame_type).map(|[]| ())
    }

    fn read_exact_reply<const N: usize>(&mut self, frame_type: u8) -> Result<[u8; N]> {
        match self.pipe.read_header(frame_type, N)? {
            length if length == N => self.pipe.read_array(),
            length => {
                Err(ExecutorError::Protocol(format!("reply of type {frame_type} has length {length}, expected {N}")))
            }
        }
    }
}

fn decode_result(bytes: &[u8; RESULT_BYTES]) -> ExecutionResult {
    let digests = bytes.as_chunks().0;
    ExecutionResult {
        state_root: Hash(digests[0]),
        receipts_root: Hash(digests[1]),
        write_set_digest: Hash(digests[2]),
    }
}
