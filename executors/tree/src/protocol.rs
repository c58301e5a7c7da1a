//! Framing, phases and request validation (X1 to X10).

use crate::block::BlockExecutor;
use crate::body::Body;
use crate::checkpoint::import_checkpoint;
use crate::ledger_view::{Block, Settings};
use crate::records::{HEIGHT_LIMIT, LIFETIME_LIMIT, MAX_MEMBERS, RuleVersion, U32, U64, read_record, read_records};
use crate::state::State;
use crate::write_set::{WriteSetHeader, apply_write_set};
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
    let mut connection = Connection { input, output, max_version: RuleVersion::Three };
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
        .with_context(|| format!("version {version} is unsupported, expected 1 to 3"))?;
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
    loop {
        let request_type = match state.pending {
            None => connection.read_request_type("ready", &[APPLY, EXECUTE, APPLY_2, EXECUTE_2, EXECUTE_3])?,
            Some(_) => connection.read_request_type("pending", &[COMMIT, DISCARD])?,
        };
        match request_type {
            None => return Ok(()),
            Some(APPLY) => handle_apply(connection, &mut state, RuleVersion::One)?,
            Some(APPLY_2) => handle_apply(connection, &mut state, RuleVersion::Two)?,
            Some(EXECUTE) => handle_execute(connection, &mut state, &mut executor, RuleVersion::One)?,
            Some(EXECUTE_2) => handle_execute(connection, &mut state, &mut executor, RuleVersion::Two)?,
            Some(EXECUTE_3) => handle_execute(connection, &mut state, &mut executor, RuleVersion::Three)?,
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
    }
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

/// V10.
fn read_settings(input: &mut impl Read) -> Result<Settings> {
    let [max_lifetime, hold_quota, issuer, member_count] = read_record::<[U32; 4]>(input, "settings")?.map(U32::get);
    let max_lifetime = u64::from(max_lifetime);
    ensure!(
        (1..=LIFETIME_LIMIT).contains(&max_lifetime),
        "max_lifetime {max_lifetime} is outside 1 to {LIFETIME_LIMIT}"
    );
    ensure!(member_count <= MAX_MEMBERS.into(), "member_count {member_count} exceeds {MAX_MEMBERS}");
    let mut members = bytemuck::zeroed_vec(member_count as usize);
    read_records(input, &mut members, "members")?;
    Ok(Settings::new(max_lifetime, hold_quota, issuer, members))
}

/// X7, X9, X10.
fn handle_execute(
    connection: &mut Connection,
    state: &mut State,
    executor: &mut BlockExecutor,
    version: RuleVersion,
) -> Result<()> {
    state.check_rule_version(version)?;
    let header: ExecuteHeader = read_record(&mut connection.input, "execute header")?;
    let (height, body_count) = (header.height.get(), header.body_count.get() as usize);
    let (state_height, max_body_count) = (state.committed.height, version.get_max_body_count());
    ensure!(height == state_height + 1, "block height {height} is not the state's height {state_height} plus 1");
    ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");
    ensure!(header.with_outputs <= 1, "with_outputs is {}, expected 0 or 1", header.with_outputs);
    ensure!(body_count <= max_body_count, "body_count {body_count} exceeds {max_body_count}");
    let (reply_type, settings) = match version {
        RuleVersion::One => (EXECUTE, Settings::default()),
        RuleVersion::Two => (EXECUTE_2, read_settings(&mut connection.input)?),
        RuleVersion::Three => (EXECUTE_3, read_settings(&mut connection.input)?),
    };
    connection.check_unread_length(body_count * size_of::<Body>(), "execute")?;

    let block = Block { version, height, time_ms: header.time_ms.get(), body_count, settings };
    let outputs = executor.execute_block(state, &block, &mut connection.input)?;
    let counts = [outputs.receipts.len(), outputs.changes.len(), outputs.hold_changes.len()];
    let counts = counts.map(|count| U32::new(count as u32));
    let mut parts = vec![outputs.execution_result.as_flattened()];
    if header.with_outputs == 1 {
        match &outputs.summary {
            None => parts.push(cast_slice(&counts[..2])),
            Some(summary) => parts.extend([bytemuck::bytes_of(summary), cast_slice(&counts)]),
        }
        parts.extend([cast_slice(outputs.receipts), cast_slice(outputs.changes), cast_slice(&outputs.hold_changes)]);
    }
    connection.write_reply(reply_type, &parts)
}
