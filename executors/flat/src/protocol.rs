//! Framing, phases and request dispatch (X1 to X8).

use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use crate::array::Array;
use crate::checkpoint::import_checkpoint;
use crate::layout::{Body, Change, Digest, MAX_BLOCK_TRANSACTIONS, Record, TransactionId, define_records};
use crate::parallel::Workers;
use crate::rules::Block;
use crate::state::State;

const PROTOCOL_VERSION: u32 = 1;
const IMPLEMENTATION_NAME: &[u8] = b"flat";
const MAX_PAYLOAD_BYTES: u64 = 1 << 30;
const MAX_THREAD_COUNT: u32 = 1024;
const MAX_PATH_BYTES: usize = 4096;
const MAX_FAILURE_BYTES: usize = 4096;
/// The request buffer is released after a payload larger than this, which exceeds the largest block.
const MAX_RETAINED_PAYLOAD_BYTES: usize = 64 << 20;

const HELLO: u8 = 1;
const IMPORT: u8 = 2;
const APPLY: u8 = 3;
const EXECUTE: u8 = 4;
const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const FAILURE: u8 = 255;

define_records! {
    struct FrameHeader {
        frame_type: u8,
        length: U64,
    }

    struct HelloRequest {
        version: U32,
        thread_count: U32,
        chain_id: Digest,
    }

    struct ApplyHeader {
        new_height: U64,
        change_count: U32,
        id_count: U32,
    }

    struct ExecuteHeader {
        height: U64,
        time_ms: U64,
        with_outputs: u8,
        body_count: U32,
    }
}

/// The parameters of `hello`.
struct Session {
    chain_id: Digest,
    workers: Workers,
}

enum Phase {
    New,
    Empty(Session),
    Ready(Session, Box<State>),
    Pending(Session, Box<State>),
}

impl Phase {
    fn get_name(&self) -> &'static str {
        match self {
            Self::New => "new",
            Self::Empty(..) => "empty",
            Self::Ready(..) => "ready",
            Self::Pending(..) => "pending",
        }
    }
}

/// Serves requests until `input` ends. The first failure is sent as a reply (X2) and returned.
pub fn serve_requests(input: impl Read, output: impl Write) -> Result<()> {
    let (mut input, mut output) = (BufReader::new(input), BufWriter::new(output));
    let result = process_frames(&mut input, &mut output);
    if let Err(error) = &result {
        let message = format!("{error:#}");
        let message = &message[..message.floor_char_boundary(MAX_FAILURE_BYTES)];
        // `result` is the root cause, so it takes precedence over a write error.
        let _ = write_frame(&mut output, FAILURE, &[message.as_bytes()]);
    }
    result
}

fn process_frames(input: &mut impl BufRead, output: &mut impl Write) -> Result<()> {
    let mut phase = Phase::New;
    let mut buffer = Array::<u8>::default();
    while !is_end_of_input(input)? {
        let mut header = FrameHeader::new_zeroed();
        input.read_exact(header.as_mut_bytes()).context("cannot read a frame header")?;
        let (frame_type, length) = (header.frame_type, header.length.get());
        ensure!(length <= MAX_PAYLOAD_BYTES, "frame length {length} exceeds the limit {MAX_PAYLOAD_BYTES}");

        // X2: the type and the phase are checked before the payload is read.
        let length = length as usize;
        phase = match (frame_type, phase) {
            (HELLO, Phase::New) => Phase::Empty(handle_hello(read_payload(input, &mut buffer, length)?, output)?),
            (IMPORT, Phase::Empty(mut session)) => {
                let state = handle_import(&mut session, read_payload(input, &mut buffer, length)?, output)?;
                Phase::Ready(session, Box::new(state))
            }
            (APPLY, Phase::Ready(mut session, mut state)) => {
                handle_apply(&mut session, &mut state, read_payload(input, &mut buffer, length)?, output)?;
                Phase::Ready(session, state)
            }
            (EXECUTE, Phase::Ready(mut session, mut state)) => {
                handle_execute(&mut session, &mut state, read_payload(input, &mut buffer, length)?, output)?;
                Phase::Pending(session, state)
            }
            (COMMIT | DISCARD, Phase::Pending(mut session, mut state)) => {
                ensure!(length == 0, "request type {frame_type} has a payload of {length} bytes, expected 0");
                if frame_type == COMMIT {
                    state.commit_block();
                } else {
                    let change_count = state.get_outputs().1.len();
                    session.workers.run_task(change_count, || {
                        state.discard_block();
                        Ok(())
                    })?;
                }
                write_frame(output, frame_type, &[])?;
                Phase::Ready(session, state)
            }
            (HELLO..=DISCARD, phase) => bail!("request type {frame_type} is not allowed in phase {}", phase.get_name()),
            _ => bail!("unknown request type {frame_type}"),
        };
        if length > MAX_RETAINED_PAYLOAD_BYTES {
            buffer = Array::default();
        }
    }
    Ok(())
}

fn is_end_of_input(input: &mut impl BufRead) -> Result<bool> {
    loop {
        match input.fill_buf() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return Ok(result.context("cannot read a frame header")?.is_empty()),
        }
    }
}

fn read_payload<'a>(input: &mut impl Read, buffer: &'a mut Array<u8>, length: usize) -> Result<&'a [u8]> {
    buffer.set_len(length);
    input.read_exact(buffer).with_context(|| format!("cannot read a payload of {length} bytes"))?;
    Ok(buffer)
}

fn write_frame(output: &mut impl Write, frame_type: u8, parts: &[&[u8]]) -> Result<()> {
    let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
    output
        .write_all(FrameHeader { frame_type, length: length.into() }.as_bytes())
        .and_then(|()| parts.iter().try_for_each(|part| output.write_all(part)))
        .and_then(|()| output.flush())
        .with_context(|| format!("cannot write a reply of type {frame_type}"))
}

/// Removes `record_count` records from the front of `payload`.
fn take_records<'a, T: Record>(payload: &mut &'a [u8], record_count: usize, name: &str) -> Result<&'a [T]> {
    let remaining_bytes = payload.len();
    let (records, remainder) = <[T]>::ref_from_prefix_with_elems(payload, record_count).map_err(|_| {
        anyhow!("payload has {remaining_bytes} bytes for {name}, expected {record_count} x {}", size_of::<T>())
    })?;
    *payload = remainder;
    Ok(records)
}

fn check_payload_end(remainder: &[u8], request_name: &str) -> Result<()> {
    ensure!(remainder.is_empty(), "{request_name} payload has {} trailing bytes", remainder.len());
    Ok(())
}

/// X4.
fn handle_hello(mut payload: &[u8], output: &mut impl Write) -> Result<Session> {
    let HelloRequest { version, thread_count, chain_id } = take_records(&mut payload, 1, "the hello request")?[0];
    check_payload_end(payload, "hello")?;
    ensure!(version == PROTOCOL_VERSION, "protocol version is {version}, expected {PROTOCOL_VERSION}");
    ensure!(
        (1..=MAX_THREAD_COUNT).contains(&thread_count.get()),
        "thread_count {thread_count} is outside 1 to {MAX_THREAD_COUNT}"
    );
    write_frame(output, HELLO, &[&PROTOCOL_VERSION.to_le_bytes(), IMPLEMENTATION_NAME])?;
    Ok(Session { chain_id, workers: Workers::new(thread_count.get() as usize) })
}

/// X5.
fn handle_import(session: &mut Session, payload: &[u8], output: &mut impl Write) -> Result<State> {
    let length = payload.len();
    ensure!((1..=MAX_PATH_BYTES).contains(&length), "path length {length} is outside 1 to {MAX_PATH_BYTES}");
    let path = str::from_utf8(payload).context("checkpoint path is not UTF-8")?;
    // The cause precedes the path, so that it survives truncation to MAX_FAILURE_BYTES.
    let state = import_checkpoint(path, &mut session.workers)
        .map_err(|error| anyhow!("cannot import checkpoint: {error:#} (path {path:?})"))?;
    write_frame(output, IMPORT, &[&state.compute_committed_root()])?;
    Ok(state)
}

/// X6.
fn handle_apply(session: &mut Session, state: &mut State, mut payload: &[u8], output: &mut impl Write) -> Result<()> {
    let header: ApplyHeader = take_records(&mut payload, 1, "the apply header")?[0];
    let changes: &[Change] = take_records(&mut payload, header.change_count.get() as usize, "changes")?;
    let ids: &[TransactionId] = take_records(&mut payload, header.id_count.get() as usize, "transaction ids")?;
    check_payload_end(payload, "apply")?;
    let item_count = changes.len().max(ids.len());
    let root = session.workers.run_task(item_count, || state.apply_write_set(header.new_height.get(), changes, ids))?;
    write_frame(output, APPLY, &[&root])
}

/// X7.
fn handle_execute(session: &mut Session, state: &mut State, mut payload: &[u8], output: &mut impl Write) -> Result<()> {
    let header: ExecuteHeader = take_records(&mut payload, 1, "the execute header")?[0];
    let body_count = header.body_count.get() as usize;
    ensure!(header.with_outputs <= 1, "with_outputs is {}, expected 0 or 1", header.with_outputs);
    ensure!(body_count <= MAX_BLOCK_TRANSACTIONS, "body_count {body_count} exceeds the limit {MAX_BLOCK_TRANSACTIONS}");
    let bodies: &[Body] = take_records(&mut payload, body_count, "bodies")?;
    check_payload_end(payload, "execute")?;

    let block = Block { height: header.height.get(), time_ms: header.time_ms.get(), bodies };
    let result = session.workers.run_task(body_count, || state.execute_block(&session.chain_id, &block))?;
    if header.with_outputs == 0 {
        return write_frame(output, EXECUTE, &[result.as_bytes()]);
    }
    let (receipts, changes) = state.get_outputs();
    let counts = [receipts.len(), changes.len()].map(|count| U32::new(count as u32));
    write_frame(output, EXECUTE, &[result.as_bytes(), counts.as_bytes(), receipts.as_bytes(), changes.as_bytes()])
}
