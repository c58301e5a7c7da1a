//! Framing, phases and request validation (X1 to X18).

use crate::attestation::{Attestation, RecordingReader};
use crate::block::BlockExecutor;
use crate::body::Body;
use crate::checkpoint::import_checkpoint;
use crate::ledger_view::{Block, Settings};
use crate::order_window::OrderWindow;
use crate::records::{
    HEIGHT_LIMIT, LIFETIME_LIMIT, MAX_ASSETS, MAX_MEMBERS, RuleVersion, U32, U64, read_record, read_records,
};
use crate::state::State;
use crate::write_set::{OrderWriteSetHeader, WriteSetHeader, apply_order_write_set, apply_write_set};
use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable, cast_slice};
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Take, Write};
use std::os::fd::AsFd;

const NAME: &str = "tree";
const MAX_PAYLOAD_BYTES: u64 = 1 << 30;
const MAX_MESSAGE_BYTES: usize = 4096;
const MAX_PATH_BYTES: u64 = 4096;
const MAX_THREAD_COUNT: u32 = 1024;

const HELLO: u8 = 1;
const IMPORT: u8 = 2;
const APPLY: u8 = 3;
const EXECUTE: u8 = 4;
const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const APPLY_2: u8 = 7;
const EXECUTE_2: u8 = 8;
const EXECUTE_3: u8 = 9;
const APPLY_4: u8 = 10;
const EXECUTE_4: u8 = 11;
const APPLY_PARTIAL: u8 = 12;
const EXECUTE_PARTIAL: u8 = 13;
const ATTEST: u8 = 14;
const FAILURE: u8 = 255;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct FrameHeader {
    frame_type: u8,
    length: U64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct HelloRequest {
    version: U32,
    thread_count: U32,
    chain_id: [u8; 32],
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct ExecuteHeader {
    height: U64,
    time_ms: U64,
    with_outputs: u8,
    body_count: U32,
}

struct Connection {
    /// Limited to the unread payload of the current request.
    input: Take<BufReader<File>>,
    output: BufWriter<File>,
    /// The version of `hello` (X4).
    max_version: RuleVersion,
}

impl Connection {
    /// Reads and validates a frame header (X2). Returns its type, or `None` at end of input (X3).
    fn read_request_type(&mut self, phase: &str, allowed_types: &[u8]) -> Result<Option<u8>> {
        if self.input.get_mut().fill_buf()?.is_empty() {
            return Ok(None);
        }
        let FrameHeader { frame_type, length } = read_record(self.input.get_mut(), "frame header")?;
        let length = length.get();
        let max_type = match self.max_version {
            RuleVersion::One => DISCARD,
            RuleVersion::Two => EXECUTE_2,
            RuleVersion::Three => EXECUTE_3,
            RuleVersion::Four => ATTEST,
        };
        ensure!((HELLO..=max_type).contains(&frame_type), "unknown request type {frame_type}");
        ensure!(allowed_types.contains(&frame_type), "request type {frame_type} is not allowed in phase {phase}");
        ensure!(length <= MAX_PAYLOAD_BYTES, "payload length {length} exceeds the limit of {MAX_PAYLOAD_BYTES}");
        self.input.set_limit(length);
        Ok(Some(frame_type))
    }

    fn check_unread_length(&self, expected_length: usize, request_name: &str) -> Result<()> {
        let length = self.input.limit();
        ensure!(
            length == expected_length as u64,
            "the {request_name} payload has {length} bytes after its fixed fields, expected {expected_length}"
        );
        Ok(())
    }

    fn write_reply(&mut self, frame_type: u8, parts: &[&[u8]]) -> Result<()> {
        let length = U64::new(parts.iter().map(|part| part.len() as u64).sum());
        self.output.write_all(bytemuck::bytes_of(&FrameHeader { frame_type, length }))?;
        for part in parts {
            self.output.write_all(part)?;
        }
        Ok(self.output.flush()?)
    }

    /// Consumes the rest of the payload, so that the node's write completes, and then replies (X2).
    fn write_failure(&mut self, error: &anyhow::Error) -> Result<()> {
        io::copy(&mut self.input, &mut io::sink())?;
        let message = format!("{error:#}");
        self.write_reply(FAILURE, &[&message.as_bytes()[..message.floor_char_boundary(MAX_MESSAGE_BYTES)]])
    }
}

pub fn serve_stdio() -> Result<()> {
    // Duplicated descriptors bypass the line buffering of `Stdout`.
    let input = BufReader::new(File::from(io::stdin().as_fd().try_clone_to_owned()?)).take(0);
    let output = BufWriter::new(File::from(io::stdout().as_fd().try_clone_to_owned()?));
    let mut connection = Connection { input, output, max_version: RuleVersion::Four };
    serve_connection(&mut connection).inspect_err(|error| {
        // The caller logs `error`; a failure to send it means that the node has closed the pipe.
        let _ = connection.write_failure(error);
    })
}

fn serve_connection(connection: &mut Connection) -> Result<()> {
    if connection.read_request_type("new", &[HELLO])?.is_none() {
        return Ok(());
    }
    let hello: HelloRequest = read_record(&mut connection.input, "hello payload")?;
    connection.check_unread_length(0, "hello")?;
    let (version, thread_count) = (hello.version.get(), hello.thread_count.get());
    connection.max_version = RuleVersion::from_number(version)
        .with_context(|| format!("version {version} is unsupported, expected 1 to 4"))?;
    ensure!(
        (1..=MAX_THREAD_COUNT).contains(&thread_count),
        "thread_count {thread_count} is outside 1 to {MAX_THREAD_COUNT}"
    );
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(core_count.min(thread_count as usize)).build()?;
    connection.write_reply(HELLO, &[&version.to_le_bytes(), NAME.as_bytes()])?;
    // The request loop runs on a pool thread, so it counts toward `thread_count` (X4).
    pool.install(|| serve_state_requests(connection, BlockExecutor::new(hello.chain_id)))
}

fn serve_state_requests(connection: &mut Connection, mut executor: BlockExecutor) -> Result<()> {
    if connection.read_request_type("empty", &[IMPORT])?.is_none() {
        return Ok(());
    }
    let mut state = handle_import(connection)?;
    let mut next_type = read_state_request_type(connection, &state, false)?;
    let mut expects_attest = false;
    loop {
        match next_type {
            None => return Ok(()),
            Some(APPLY) => handle_apply(connection, &mut state, RuleVersion::One)?,
            Some(APPLY_2) => handle_apply(connection, &mut state, RuleVersion::Two)?,
            Some(EXECUTE) => _ = handle_execute(connection, &mut state, &mut executor, RuleVersion::One)?,
            Some(EXECUTE_2) => _ = handle_execute(connection, &mut state, &mut executor, RuleVersion::Two)?,
            Some(EXECUTE_3) => _ = handle_execute(connection, &mut state, &mut executor, RuleVersion::Three)?,
            Some(APPLY_4 | APPLY_PARTIAL) => handle_order_apply(connection, &mut state)?,
            Some(EXECUTE_4 | EXECUTE_PARTIAL) => {
                let attestation = handle_execute(connection, &mut state, &mut executor, RuleVersion::Four)?
                    .context("an execution of rule version 4 has no attestation")?;
                // The node's vote waits for `attest`, so the index is updated after it, if the last block had one.
                if !expects_attest {
                    state.order_window.iter_mut().for_each(OrderWindow::update_index);
                }
                next_type = read_state_request_type(connection, &state, true)?;
                let is_attest = next_type == Some(ATTEST);
                if is_attest {
                    connection.check_unread_length(0, "attest")?;
                    connection.write_reply(ATTEST, &[attestation.build_reply(NAME)?.as_flattened()])?;
                } else {
                    attestation.release_buffers();
                }
                if std::mem::replace(&mut expects_attest, is_attest) {
                    state.order_window.iter_mut().for_each(OrderWindow::update_index);
                }
                if !is_attest {
                    continue;
                }
            }
            Some(COMMIT) => {
                connection.check_unread_length(0, "commit")?;
                state.commit_block();
                connection.write_reply(COMMIT, &[])?;
                state.payment_window.index_block_hashes();
            }
            Some(_) => {
                connection.check_unread_length(0, "discard")?;
                state.discard_block();
                connection.write_reply(DISCARD, &[])?;
            }
        }
        next_type = read_state_request_type(connection, &state, false)?;
    }
}

/// Reads a frame header in the phase of `state`. `allows_attest` is set directly after type 11 or 13 (X18).
fn read_state_request_type(connection: &mut Connection, state: &State, allows_attest: bool) -> Result<Option<u8>> {
    let (phase, allowed_types): (_, &[u8]) = match (state.accounts.is_partial(), state.pending.is_empty()) {
        (false, true) => ("ready", &[APPLY, EXECUTE, APPLY_2, EXECUTE_2, EXECUTE_3, APPLY_4, EXECUTE_4]),
        (false, false) if allows_attest => ("pending", &[COMMIT, DISCARD, ATTEST]),
        (false, false) => ("pending", &[COMMIT, DISCARD]),
        (true, true) => ("ready of a partial state", &[APPLY_PARTIAL, EXECUTE_PARTIAL]),
        (true, false) if allows_attest => ("pending of a partial state", &[COMMIT, DISCARD, EXECUTE_PARTIAL, ATTEST]),
        (true, false) => ("pending of a partial state", &[COMMIT, DISCARD, EXECUTE_PARTIAL]),
    };
    connection.read_request_type(phase, allowed_types)
}

/// X5.
fn handle_import(connection: &mut Connection) -> Result<State> {
    let length = connection.input.limit();
    ensure!((1..=MAX_PATH_BYTES).contains(&length), "the path has {length} bytes, expected 1 to {MAX_PATH_BYTES}");
    let mut path = vec![0; length as usize];
    connection.input.read_exact(&mut path).context("cannot read the checkpoint path")?;
    let path = String::from_utf8(path).context("the checkpoint path is not UTF-8")?;
    // 512 characters are at most 2,048 bytes, so the cause fits within `MAX_MESSAGE_BYTES` (X2).
    let (state, state_root) = import_checkpoint(&path, connection.max_version.get_state_version())
        .with_context(|| format!("cannot import {path:.512}"))?;
    connection.write_reply(IMPORT, &[&state_root])?;
    Ok(state)
}

/// X6, X9.
fn handle_apply(connection: &mut Connection, state: &mut State, version: RuleVersion) -> Result<()> {
    state.check_rule_version(version)?;
    let header = WriteSetHeader::read_header(&mut connection.input, version)?;
    connection.check_unread_length(header.compute_record_bytes(), "apply")?;
    let state_root = apply_write_set(state, version, &header, &mut connection.input)?;
    connection.write_reply(if version == RuleVersion::One { APPLY } else { APPLY_2 }, &[&state_root])
}

/// X11, X17.
fn handle_order_apply(connection: &mut Connection, state: &mut State) -> Result<()> {
    state.check_rule_version(RuleVersion::Four)?;
    let is_partial = state.accounts.is_partial();
    let header = OrderWriteSetHeader::read_header(&mut connection.input, is_partial)?;
    connection.check_unread_length(header.compute_record_bytes(), "apply")?;
    let state_root = apply_order_write_set(state, &header, &mut connection.input)?;
    connection.write_reply(if is_partial { APPLY_PARTIAL } else { APPLY_4 }, &[&state_root])
}

/// V10, V38, V56.
fn read_settings(input: &mut impl Read, version: RuleVersion) -> Result<Settings> {
    let (mut settings, mut issuers) = (Settings::default(), Vec::new());
    let member_count = if version == RuleVersion::Four {
        settings.window = read_record(input, "window settings")?;
        let [hold_quota, is_perimeter_closed, issuer_count, member_count] =
            read_record::<[U32; 4]>(input, "settings")?.map(U32::get);
        ensure!(is_perimeter_closed <= 1, "is_perimeter_closed is {is_perimeter_closed}, expected 0 or 1");
        ensure!(
            (1..=MAX_ASSETS.into()).contains(&issuer_count),
            "issuer_count {issuer_count} is outside 1 to {MAX_ASSETS}"
        );
        (settings.hold_quota, settings.is_perimeter_closed) = (hold_quota, is_perimeter_closed == 1);
        for _ in 0..issuer_count {
            issuers.push(read_record::<U32>(input, "issuer")?.get());
        }
        member_count
    } else {
        let [max_lifetime, hold_quota, issuer, member_count] =
            read_record::<[U32; 4]>(input, "settings")?.map(U32::get);
        ensure!(
            (1..=LIFETIME_LIMIT).contains(&max_lifetime.into()),
            "max_lifetime {max_lifetime} is outside 1 to {LIFETIME_LIMIT}"
        );
        (settings.max_lifetime, settings.hold_quota) = (max_lifetime.into(), hold_quota);
        issuers.push(issuer);
        member_count
    };
    ensure!(member_count <= MAX_MEMBERS.into(), "member_count {member_count} exceeds {MAX_MEMBERS}");
    let mut members = bytemuck::zeroed_vec(member_count as usize);
    read_records(input, &mut members, "members")?;
    settings.set_authorities(issuers, members);
    Ok(settings)
}

/// X7, X9 to X11, X16. Returns an attestation under rule version 4.
fn handle_execute(
    connection: &mut Connection,
    state: &mut State,
    executor: &mut BlockExecutor,
    version: RuleVersion,
) -> Result<Option<Attestation>> {
    state.check_rule_version(version)?;
    state.check_pending_blocks()?;
    let is_partial = state.accounts.is_partial();
    let header: ExecuteHeader = read_record(&mut connection.input, "execute header")?;
    let (height, body_count) = (header.height.get(), header.body_count.get() as usize);
    let (state_height, max_body_count) = (state.get_parent().height, version.get_max_body_count());
    ensure!(height == state_height + 1, "block height {height} is not the state's height {state_height} plus 1");
    ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");
    ensure!(header.with_outputs <= 1, "with_outputs is {}, expected 0 or 1", header.with_outputs);
    ensure!(body_count <= max_body_count, "body_count {body_count} exceeds {max_body_count}");
    let prefix = executor.reset_input_prefix();
    prefix.extend_from_slice(cast_slice(&[header.height, header.time_ms]));
    prefix.extend_from_slice(bytemuck::bytes_of(&header.body_count));
    let (reply_type, settings) = match version {
        RuleVersion::One => (EXECUTE, Settings::default()),
        RuleVersion::Two => (EXECUTE_2, read_settings(&mut connection.input, version)?),
        RuleVersion::Three => (EXECUTE_3, read_settings(&mut connection.input, version)?),
        RuleVersion::Four => {
            let mut input = RecordingReader { input: &mut connection.input, bytes: prefix };
            (if is_partial { EXECUTE_PARTIAL } else { EXECUTE_4 }, read_settings(&mut input, version)?)
        }
    };
    let time_ms = header.time_ms.get();
    ensure!(version < RuleVersion::Four || time_ms < 1 << 63, "time_ms {time_ms} is not below 2^63");
    if !is_partial {
        connection.check_unread_length(body_count * size_of::<Body>(), "execute")?;
    }

    let block = Block { version, height, time_ms, body_count, settings };
    let outputs = executor.execute_block(state, &block, &mut connection.input)?;
    let sealed_keys = outputs.seal.as_ref().map_or(&[][..], |seal| &seal.keys);
    let counts = [outputs.receipts.len(), outputs.changes.len(), outputs.hold_changes.len(), sealed_keys.len()];
    let counts = counts.map(|count| U32::new(count as u32));
    let mut parts = vec![outputs.execution_result.as_flattened()];
    if header.with_outputs == 1 {
        match (&outputs.summary, &outputs.seal) {
            (None, _) => parts.push(cast_slice(&counts[..2])),
            (Some(summary), None) => parts.extend([bytemuck::bytes_of(summary), cast_slice(&counts[..3])]),
            (Some(summary), Some(seal)) => {
                parts.extend([bytemuck::bytes_of(summary), cast_slice(&seal.range), cast_slice(&counts)]);
            }
        }
        parts.extend([cast_slice(outputs.receipts), cast_slice(outputs.changes), cast_slice(&outputs.hold_changes)]);
        parts.push(cast_slice(sealed_keys));
    }
    connection.write_reply(reply_type, &parts)?;
    Ok(outputs.attestation)
}
