//! The requests (X4 to X17) as blocking calls.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use qledger_state::{BranchChanges, Witness};
use qledger_types::{
    AccountChange, BlockSettings, ExecutionResult, Hash, Height, HoldChange, MAX_BLOCK_EXPIRIES, MAX_BLOCK_SEALED_KEYS,
    OutputExtension, OutputSummary, Outputs, RULE_VERSION, Receipt, Record, Records, Seal, Transaction,
    TransactionBody, WindowKey, WriteSet, encode,
};
use zerocopy::IntoBytes;

use crate::pipe::{ExecutorError, Grant, Pipe, Program, Result};

const HELLO: u8 = 1;
const IMPORT: u8 = 2;
const APPLY: u8 = 3;
const EXECUTE: u8 = 4;
const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const APPLY_VERSION_2: u8 = 7;
const EXECUTE_VERSION_2: u8 = 8;
const EXECUTE_VERSION_3: u8 = 9;
const APPLY_VERSION_4: u8 = 10;
const EXECUTE_VERSION_4: u8 = 11;
const APPLY_PARTIAL: u8 = 12;
const EXECUTE_PARTIAL: u8 = 13;
const ATTEST: u8 = 14;
const MAX_NAME_BYTES: usize = 32;
const RESULT_BYTES: usize = 96;
const SUMMARY_BYTES: usize = 32;
/// `seal_start`, `seal_end` and `sealed_count`.
const SEAL_HEADER_BYTES: usize = 52;
/// Bodies are copied through a buffer that fits the L2 cache.
const BODY_BUFFER_BYTES: usize = 128 << 10;

const BASE_TIMEOUT: Duration = Duration::from_secs(5);
/// About 15 times the cost of a transaction in the slowest built-in executor.
const TIMEOUT_PER_RECORD: Duration = Duration::from_micros(50);
/// Starting and importing compete with the rest of a machine's start-up.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_IMPORT_BYTES_PER_SECOND: u64 = 20_000_000;

/// The upgrade to version 4 and the sealing of a bucket take time that depends on that bucket, and not on the request.
const TIMEOUT_PER_BUCKET_HASH: Duration = Duration::from_nanos(500);

/// A running executor. It is killed on drop, and when the thread that started it ends.
pub struct ExecutorProcess {
    pub(crate) pipe: Pipe,
    name: String,
    rule_version: u16,
    /// Scales the timeout of `commit` and `discard`.
    pending_count: usize,
    largest_bucket_count: u64,
}

impl ExecutorProcess {
    /// `checkpoint_path` is the only data file that the sandbox lets the executor read. The size of the state is
    /// unknown here, so its memory has no limit until [`Self::set_memory_limit`].
    pub fn start(
        program: &Program,
        chain_id: &Hash,
        thread_count: usize,
        checkpoint_path: Option<&Path>,
    ) -> Result<Self> {
        Self::negotiate_version(program, chain_id, thread_count, checkpoint_path, &Arc::default())
            .inspect(|process| process.set_memory_limit(u64::MAX))
    }

    /// For the executor and its descendants together.
    pub fn set_memory_limit(&self, max_bytes: u64) {
        self.pipe.group.set_memory_limit(max_bytes);
    }

    /// Extends the timeout of each later request by the time to carry or sort a bucket of `hash_count` hashes.
    pub fn set_largest_bucket_count(&mut self, hash_count: u64) {
        self.largest_bucket_count = hash_count;
    }

    fn compute_timeout(&self, record_count: usize) -> Duration {
        BASE_TIMEOUT
            + TIMEOUT_PER_RECORD * u32::try_from(record_count).unwrap_or(u32::MAX)
            + TIMEOUT_PER_BUCKET_HASH * u32::try_from(self.largest_bucket_count).unwrap_or(u32::MAX)
    }

    /// Starts the program with the highest rule version that it accepts (X4).
    pub(crate) fn negotiate_version(
        program: &Program,
        chain_id: &Hash,
        thread_count: usize,
        checkpoint_path: Option<&Path>,
        is_cancelled: &Arc<AtomicBool>,
    ) -> Result<Self> {
        let start_version = |version| {
            Self::start_with(
                version,
                program,
                chain_id,
                thread_count,
                checkpoint_path,
                Stdio::piped(),
                Arc::clone(is_cancelled),
            )
        };
        for version in (2..=RULE_VERSION).rev() {
            match start_version(version) {
                Err(ExecutorError::Reported(_) | ExecutorError::Protocol(_)) => {}
                outcome => return outcome,
            }
        }
        start_version(1)
    }

    /// Setting `is_cancelled` makes a blocked call fail.
    pub(crate) fn start_with(
        rule_version: u16,
        program: &Program,
        chain_id: &Hash,
        thread_count: usize,
        checkpoint_path: Option<&Path>,
        stderr: Stdio,
        is_cancelled: Arc<AtomicBool>,
    ) -> Result<Self> {
        let mut pipe = Pipe::spawn(program, thread_count, Grant::Checkpoint(checkpoint_path), stderr, is_cancelled)?;
        let version = u32::from(rule_version).to_le_bytes();
        pipe.send_request(HELLO, &[&version, &(thread_count as u32).to_le_bytes(), &chain_id.0], START_TIMEOUT)?;
        let reply = pipe.read_reply(HELLO, version.len() + MAX_NAME_BYTES)?;
        let is_name_byte = |byte: &u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        match reply.strip_prefix(&version) {
            Some(name) if !name.is_empty() && name.iter().all(is_name_byte) => Ok(Self {
                pipe,
                name: String::from_utf8_lossy(name).into(),
                rule_version,
                pending_count: 0,
                largest_bucket_count: 0,
            }),
            _ => Err(ExecutorError::Protocol(format!(
                "the hello reply is {}, expected version {rule_version} and a name",
                hex::encode(reply)
            ))),
        }
    }

    /// The implementation name that the executor claims.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// The highest rule version that the executor implements.
    pub fn get_rule_version(&self) -> u16 {
        self.rule_version
    }

    /// The frame type for `rule_version`, out of those of each version.
    fn select_frame_type(&self, rule_version: u16, frame_types: [u8; RULE_VERSION as usize]) -> Result<u8> {
        self.check_rule_version(rule_version).map(|()| frame_types[usize::from(rule_version) - 1])
    }

    pub(crate) fn check_rule_version(&self, rule_version: u16) -> Result<()> {
        if !(1..=self.rule_version).contains(&rule_version) {
            return Err(ExecutorError::RuleVersion { supported: self.rule_version, required: rule_version });
        }
        Ok(())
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
    pub fn apply_write_set(&mut self, write_set: &WriteSet) -> Result<Hash> {
        let header = write_set.encode_header();
        self.send_apply(write_set.get_rule_version(), &[&[header.as_slice()], &write_set.list_sections()[..]].concat())
    }

    /// Like [`Self::apply_write_set`], for the output of [`WriteSet::encode`].
    pub fn apply_encoded_write_set(&mut self, rule_version: u16, payload: &[u8]) -> Result<Hash> {
        self.send_apply(rule_version, &[payload])
    }

    /// X17. Takes the accounts from `accounts` instead of `write_set`, which must be of rule version 4.
    pub fn apply_partial(&mut self, write_set: &WriteSet, accounts: &BranchChanges) -> Result<Hash> {
        let window = write_set.window.as_ref().expect("a partial state follows only blocks of version 4");
        let (summary, counts) =
            (accounts.summary, [accounts.records.len(), window.additions.len(), write_set.hold_changes.len()]);
        let supply = summary.auxiliary.expect("a state of version 4 has a supply").supply;
        let scalars = [write_set.new_height, window.floor_ms, window.carry_second, summary.account_count, supply];
        let header = encode(&(scalars, window.seal_cursor, counts.map(|count| count as u32), &*accounts.opened_counts));
        let parts =
            [&header, accounts.records.as_bytes(), window.additions.as_bytes(), write_set.hold_changes.as_bytes()];
        self.exchange_apply(APPLY_PARTIAL, &parts)
    }

    fn send_apply(&mut self, rule_version: u16, parts: &[&[u8]]) -> Result<Hash> {
        let frame_type =
            self.select_frame_type(rule_version, [APPLY, APPLY_VERSION_2, APPLY_VERSION_2, APPLY_VERSION_4])?;
        self.exchange_apply(frame_type, parts)
    }

    fn exchange_apply(&mut self, frame_type: u8, parts: &[&[u8]]) -> Result<Hash> {
        let record_count = parts.iter().map(|part| part.len()).sum::<usize>() / size_of::<AccountChange>();
        self.pipe.send_request(frame_type, parts, self.compute_timeout(record_count))?;
        self.read_exact_reply(frame_type).map(Hash)
    }

    /// Executes the concatenation of `batches`, under rule version 1 if there are no `settings`. Outputs are present if
    /// requested, and match the result.
    pub fn execute_block(
        &mut self,
        height: Height,
        time_ms: u64,
        settings: Option<&BlockSettings>,
        batches: &[&[Transaction]],
        with_outputs: bool,
    ) -> Result<(ExecutionResult, Option<Outputs>)> {
        self.execute_with_witness(height, time_ms, settings, batches, with_outputs, None)
    }

    /// Like [`Self::execute_block`]. A `witness` is present exactly if the executor's state is partial.
    pub fn execute_with_witness(
        &mut self,
        height: Height,
        time_ms: u64,
        settings: Option<&BlockSettings>,
        batches: &[&[Transaction]],
        with_outputs: bool,
        witness: Option<&Witness>,
    ) -> Result<(ExecutionResult, Option<Outputs>)> {
        let rule_version = settings.map_or(1, |settings| settings.rule_version);
        let (newest_type, witness_parts) =
            witness.map_or((EXECUTE_VERSION_4, &[][..]), |witness| (EXECUTE_PARTIAL, &witness.parts));
        let frame_type =
            self.select_frame_type(rule_version, [EXECUTE, EXECUTE_VERSION_2, EXECUTE_VERSION_3, newest_type])?;
        let body_count: usize = batches.iter().map(|batch| batch.len()).sum();
        self.pending_count = body_count;
        let mut buffer = encode(&(height, time_ms, with_outputs, body_count as u32));
        buffer.extend(settings.map(encode).unwrap_or_default());
        let length = buffer.len()
            + body_count * size_of::<TransactionBody>()
            + witness_parts.iter().map(|part| part.len()).sum::<usize>();
        self.pipe.begin_request(frame_type, length, self.compute_timeout(body_count))?;
        for transaction in batches.iter().copied().flatten() {
            buffer.extend_from_slice(transaction.body.as_bytes());
            if buffer.len() >= BODY_BUFFER_BYTES {
                self.pipe.write_bytes(&buffer)?;
                buffer.clear();
            }
        }
        self.pipe.write_bytes(&buffer)?;
        witness_parts.iter().try_for_each(|part| self.pipe.splice_part(part))?;
        if with_outputs {
            self.read_outputs(frame_type, body_count).map(|(result, outputs)| (result, Some(outputs)))
        } else {
            Ok((decode_result(&self.read_exact_reply(frame_type)?), None))
        }
    }

    /// X18. It must directly follow the execution of a block of rule version 4.
    pub fn attest_block(&mut self) -> Result<[u8; 96]> {
        self.pipe.send_request(ATTEST, &[], self.compute_timeout(self.pending_count))?;
        self.read_exact_reply(ATTEST)
    }

    fn read_count(&mut self) -> Result<usize> {
        Ok(u32::from_le_bytes(self.pipe.read_array()?) as usize)
    }

    fn read_records<T: Record>(&mut self, count: usize) -> Result<Records<T>> {
        Ok(Records::from_bytes(self.pipe.read_bytes(count * size_of::<T>())?).expect("the length is whole records"))
    }

    fn read_outputs(&mut self, frame_type: u8, body_count: usize) -> Result<(ExecutionResult, Outputs)> {
        let has_extension = frame_type != EXECUTE;
        // A transaction changes at most two accounts, and yields a second receipt only by releasing a hold.
        let (header_bytes, max_receipts, max_changes, max_hold_changes) = if has_extension {
            let max_records = 2 * body_count + MAX_BLOCK_EXPIRIES;
            (RESULT_BYTES + SUMMARY_BYTES + 12, max_records, max_records, body_count + MAX_BLOCK_EXPIRIES)
        } else {
            (RESULT_BYTES + 8, body_count, 2 * body_count, 0)
        };
        let has_seal = matches!(frame_type, EXECUTE_VERSION_4 | EXECUTE_PARTIAL);
        let (seal_header_bytes, max_sealed) =
            if has_seal { (SEAL_HEADER_BYTES, MAX_BLOCK_SEALED_KEYS) } else { (0, 0) };
        let header_bytes = header_bytes + seal_header_bytes;
        let compute_length = |receipts, changes, hold_changes, sealed_keys| {
            header_bytes
                + sealed_keys * size_of::<WindowKey>()
                + receipts * size_of::<Receipt>()
                + changes * size_of::<AccountChange>()
                + hold_changes * size_of::<HoldChange>()
        };
        let length = self
            .pipe
            .read_header(frame_type, compute_length(max_receipts, max_changes, max_hold_changes, max_sealed))?;
        if length < header_bytes {
            return Err(ExecutorError::Protocol(format!("an execute reply of length {length} cannot hold outputs")));
        }
        let result = decode_result(&self.pipe.read_array()?);
        let summary = has_extension.then(|| self.pipe.read_array::<SUMMARY_BYTES>()).transpose()?;
        let seal_range = if has_seal { Some((self.pipe.read_array()?, self.pipe.read_array()?)) } else { None };
        let (receipt_count, change_count) = (self.read_count()?, self.read_count()?);
        let hold_change_count = if has_extension { self.read_count()? } else { 0 };
        let sealed_count = if has_seal { self.read_count()? } else { 0 };
        let expected_length = compute_length(receipt_count, change_count, hold_change_count, sealed_count);
        if receipt_count > max_receipts || sealed_count > max_sealed || length != expected_length {
            return Err(ExecutorError::Protocol(format!(
                "receipt_count {receipt_count}, change_count {change_count}, hold_change_count {hold_change_count} \
                 and sealed_count {sealed_count} do not fit length {length} and body_count {body_count}"
            )));
        }
        let (receipts, changes) = (self.read_records(receipt_count)?, self.read_records(change_count)?);
        let hold_changes = self.read_records(hold_change_count)?;
        let extension =
            summary.map(|bytes| OutputExtension { summary: OutputSummary::from_bytes(&bytes), hold_changes });
        let keys = self.read_records(sealed_count)?;
        let seal = seal_range.map(|(start, end)| Seal { start: WindowKey(start), end: WindowKey(end), keys });
        let outputs = Outputs::from_parts(receipts, changes, extension, seal);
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
        self.pipe.send_request(frame_type, &[], self.compute_timeout(self.pending_count))?;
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
