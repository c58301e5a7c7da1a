//! Framing, phases and request dispatch (X1 to X10).

use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use crate::array::{Array, HUGE_PAGE_BYTES, PAGE_BYTES};
use crate::block::Block;
use crate::checkpoint::import_checkpoint;
use crate::layout::{Account, Change, Digest, Record, RuleVersion, SettingsHeader, define_records};
use crate::parallel::{Workers, map_chunks};
use crate::settings::Settings;
use crate::state::{PendingBlock, State, WriteSet};

const IMPLEMENTATION_NAME: &[u8] = b"flat";
const MAX_PAYLOAD_BYTES: u64 = 1 << 30;
const MAX_THREAD_COUNT: u32 = 1024;
const MAX_PATH_BYTES: usize = 4096;
const MAX_FAILURE_BYTES: usize = 4096;
/// The request buffer is released after a payload larger than this, which exceeds the largest block.
const MAX_RETAINED_PAYLOAD_BYTES: usize = 64 << 20;
const MIN_PREFAULT_BYTES: usize = 16 << 20;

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

    struct ExecuteHeader {
        height: U64,
        time_ms: U64,
        with_outputs: u8,
        body_count: U32,
    }
}

/// The parameters of `hello`.
struct Session {
    max_version: RuleVersion,
    chain_id: Digest,
    workers: Workers,
}

enum Phase {
    New,
    Empty(Session),
    Ready(Session, Box<State>),
    Pending(Session, Box<State>, Box<PendingBlock>),
}

impl Phase {
    fn get_max_version(&self) -> RuleVersion {
        match self {
            Self::New => RuleVersion::Three,
            Self::Empty(session) | Self::Ready(session, ..) | Self::Pending(session, ..) => session.max_version,
        }
    }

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
        let version = match frame_type {
            APPLY_2 | EXECUTE_2 => RuleVersion::Two,
            EXECUTE_3 => RuleVersion::Three,
            _ => RuleVersion::One,
        };
        let max_version = phase.get_max_version();
        ensure!(
            version <= max_version,
            "unknown request type {frame_type} after hello with version {}",
            max_version as u32
        );
        phase = match (frame_type, phase) {
            (HELLO, Phase::New) => Phase::Empty(handle_hello(read_payload(input, &mut buffer, length)?, output)?),
            (IMPORT, Phase::Empty(mut session)) => {
                let state = handle_import(&mut session, read_payload(input, &mut buffer, length)?, output)?;
                Phase::Ready(session, Box::new(state))
            }
            (APPLY | APPLY_2, Phase::Ready(mut session, mut state)) => {
                prefault_buffer(&mut session.workers, &mut buffer, length)?;
                let write_set = parse_write_set(version, read_payload(input, &mut buffer, length)?)?;
                let item_count = length / size_of::<Change<Account>>();
                let root = session.workers.run_task(item_count, || state.apply_write_set(&write_set))?;
                write_frame(output, frame_type, &[&root])?;
                Phase::Ready(session, state)
            }
            (EXECUTE | EXECUTE_2 | EXECUTE_3, Phase::Ready(mut session, mut state)) => {
                let (block, with_outputs) = parse_block(version, read_payload(input, &mut buffer, length)?)?;
                let execute_block = || state.execute_block(&session.chain_id, &block);
                let pending = session.workers.run_task(block.bodies.len(), execute_block)?;
                write_execute_reply(output, frame_type, &pending, with_outputs.then_some(&state))?;
                Phase::Pending(session, state, Box::new(pending))
            }
            (COMMIT | DISCARD, Phase::Pending(mut session, mut state, pending)) => {
                ensure!(length == 0, "request type {frame_type} has a payload of {length} bytes, expected 0");
                if frame_type == COMMIT {
                    state.commit_block(&pending);
                } else {
                    let change_count = state.get_outputs().1.len();
                    session.workers.run_task(change_count, || {
                        state.discard_block(&pending);
                        Ok(())
                    })?;
                }
                write_frame(output, frame_type, &[])?;
                Phase::Ready(session, state)
            }
            (HELLO..=EXECUTE_3, phase) => {
                bail!("request type {frame_type} is not allowed in phase {}", phase.get_name())
            }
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

/// Faults in a large buffer on all threads, because a single thread reads the payload.
fn prefault_buffer(workers: &mut Workers, buffer: &mut Array<u8>, length: usize) -> Result<()> {
    if length < MIN_PREFAULT_BYTES {
        return Ok(());
    }
    buffer.set_len(length);
    workers.run_task(length, || {
        map_chunks(buffer, HUGE_PAGE_BYTES, |_, chunk| chunk.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 0));
        Ok(())
    })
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

fn take_record<T: Record + 'static>(payload: &mut &[u8], name: &str) -> Result<T> {
    Ok(take_records(payload, 1, name)?[0])
}

fn take_count(payload: &mut &[u8], name: &str) -> Result<usize> {
    Ok(take_record::<U32>(payload, name)?.get() as usize)
}

fn check_payload_end(remainder: &[u8], request_name: &str) -> Result<()> {
    ensure!(remainder.is_empty(), "{request_name} payload has {} trailing bytes", remainder.len());
    Ok(())
}

/// X4.
fn handle_hello(mut payload: &[u8], output: &mut impl Write) -> Result<Session> {
    let HelloRequest { version, thread_count, chain_id } = take_record(&mut payload, "the hello request")?;
    check_payload_end(payload, "hello")?;
    let max_version =
        RuleVersion::from_number(version.get()).with_context(|| format!("version is {version}, expected 1 to 3"))?;
    ensure!(
        (1..=MAX_THREAD_COUNT).contains(&thread_count.get()),
        "thread_count {thread_count} is outside 1 to {MAX_THREAD_COUNT}"
    );
    write_frame(output, HELLO, &[version.as_bytes(), IMPLEMENTATION_NAME])?;
    Ok(Session { max_version, chain_id, workers: Workers::new(thread_count.get() as usize) })
}

/// X5.
fn handle_import(session: &mut Session, payload: &[u8], output: &mut impl Write) -> Result<State> {
    let length = payload.len();
    ensure!((1..=MAX_PATH_BYTES).contains(&length), "path length {length} is outside 1 to {MAX_PATH_BYTES}");
    let path = str::from_utf8(payload).context("checkpoint path is not UTF-8")?;
    // The cause precedes the path, so that it survives truncation to MAX_FAILURE_BYTES.
    let mut state = import_checkpoint(path, session.max_version, &mut session.workers)
        .map_err(|error| anyhow!("cannot import checkpoint: {error:#} (path {path:?})"))?;
    write_frame(output, IMPORT, &[&state.compute_committed_root()?])?;
    Ok(state)
}

/// X6 and X9.
fn parse_write_set(version: RuleVersion, mut payload: &[u8]) -> Result<WriteSet<'_>> {
    let (payload, is_version_2) = (&mut payload, version == RuleVersion::Two);
    let new_height = take_record::<U64>(payload, "new_height")?.get();
    let payments_after = if is_version_2 { take_record::<U64>(payload, "payments_after")?.get() } else { 0 };
    let change_count = take_count(payload, "change_count")?;
    let id_count = take_count(payload, "id_count")?;
    let payment_count = if is_version_2 { take_count(payload, "payment_count")? } else { 0 };
    let hold_change_count = if is_version_2 { take_count(payload, "hold_change_count")? } else { 0 };
    let changes = take_records(payload, change_count, "changes")?;
    let ids = take_records(payload, id_count, "transaction ids")?;
    let payments = take_records(payload, payment_count, "payments")?;
    let hold_changes = take_records(payload, hold_change_count, "hold changes")?;
    check_payload_end(payload, "apply")?;
    Ok(WriteSet { version, new_height, changes, ids, payments_after, payments, hold_changes })
}

/// X7, X9 and X10. Returns the block and `with_outputs`.
fn parse_block(version: RuleVersion, mut payload: &[u8]) -> Result<(Block<'_>, bool)> {
    let header: ExecuteHeader = take_record(&mut payload, "the execute header")?;
    let (body_count, max_body_count) = (header.body_count.get() as usize, version.get_max_block_transactions());
    ensure!(header.with_outputs <= 1, "with_outputs is {}, expected 0 or 1", header.with_outputs);
    ensure!(body_count <= max_body_count, "body_count {body_count} exceeds the limit {max_body_count}");
    let settings = if version == RuleVersion::One {
        Settings::default()
    } else {
        let settings: SettingsHeader = take_record(&mut payload, "the settings")?;
        Settings::new(&settings, take_records(&mut payload, settings.member_count.get() as usize, "members")?)?
    };
    let bodies = take_records(&mut payload, body_count, "bodies")?;
    check_payload_end(payload, "execute")?;
    let block = Block { version, height: header.height.get(), time_ms: header.time_ms.get(), settings, bodies };
    Ok((block, header.with_outputs == 1))
}

/// X7, X9 and X10. The reply includes the outputs of `state` if it is given.
fn write_execute_reply(
    output: &mut impl Write,
    frame_type: u8,
    pending: &PendingBlock,
    state: Option<&State>,
) -> Result<()> {
    let result = pending.result.as_bytes();
    let Some((receipts, changes, hold_changes)) = state.map(State::get_outputs) else {
        return write_frame(output, frame_type, &[result]);
    };
    let counts = [receipts.len(), changes.len(), hold_changes.len()].map(|count| U32::new(count as u32));
    let (summary, counts) =
        if frame_type == EXECUTE { (&[][..], &counts[..2]) } else { (pending.summary.as_bytes(), &counts[..]) };
    let parts = [result, summary, counts.as_bytes(), receipts.as_bytes(), changes.as_bytes(), hold_changes.as_bytes()];
    write_frame(output, frame_type, &parts)
}
