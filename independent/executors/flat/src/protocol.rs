//! Framing, phases and request dispatch (X1 to X18).

use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use crate::array::{Array, HUGE_PAGE_BYTES, PAGE_BYTES};
use crate::attestation::InputHasher;
use crate::block::Block;
use crate::branches::FrameReader;
use crate::checkpoint::import_checkpoint;
use crate::id_window::Bounds;
use crate::layout::{
    Account, Body, Change, Digest, FloorSettings, Member, Record, RuleVersion, TIME_LIMIT_MS, define_records,
};
use crate::ledger::AccountChanges;
use crate::parallel::{Workers, map_chunks};
use crate::settings::Settings;
use crate::state::{Outputs, PendingBlock, State, WriteSet};
use crate::windows::WindowChanges;

const IMPLEMENTATION_NAME: &[u8] = b"flat";
const MAX_PAYLOAD_BYTES: u64 = 1 << 30;
const MAX_THREAD_COUNT: u32 = 1024;
const MAX_PATH_BYTES: usize = 4096;
const MAX_FAILURE_BYTES: usize = 4096;
/// The request buffer is released after a payload larger than this, which exceeds the largest block.
const MAX_RETAINED_PAYLOAD_BYTES: usize = 64 << 20;
const MIN_PREFAULT_BYTES: usize = 16 << 20;
/// A body costs about as much as the verification of this many bytes of a witness.
const WITNESS_BYTES_PER_ITEM: usize = 2048;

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

    /// The fixed-size start of types 11 and 13.
    struct ExecuteHeader4 {
        header: ExecuteHeader,
        floor_settings: FloorSettings,
        hold_quota: U32,
        is_perimeter_closed: U32,
        issuer_count: U32,
        member_count: U32,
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
    /// The phase *ready* or *pending*.
    Loaded(Session, Box<State>),
}

impl Phase {
    fn get_max_version(&self) -> RuleVersion {
        match self {
            Self::New => RuleVersion::Four,
            Self::Empty(session) | Self::Loaded(session, _) => session.max_version,
        }
    }

    fn get_name(&self) -> &'static str {
        match self {
            Self::New => "new",
            Self::Empty(..) => "empty",
            Self::Loaded(_, state) if state.has_pending_block() => "pending",
            Self::Loaded(..) => "ready",
        }
    }
}

/// Serves requests until `input` ends. The first failure is sent as a reply (X2) and returned.
pub fn serve_requests(input: impl Read + Send, output: impl Write) -> Result<()> {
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

fn process_frames(input: &mut (impl BufRead + Send), output: &mut impl Write) -> Result<()> {
    let mut phase = Phase::New;
    let mut buffer = Array::<u8>::default();
    // The execution that the next request may attest. Its payload is still in `buffer`.
    let mut last_execution: Option<(InputHasher, PendingBlock)> = None;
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
            APPLY_4..=ATTEST => RuleVersion::Four,
            _ => RuleVersion::One,
        };
        let max_version = phase.get_max_version();
        ensure!(
            version <= max_version,
            "unknown request type {frame_type} after hello with version {}",
            max_version as u32
        );
        if let (Phase::Loaded(_, state), APPLY | EXECUTE | APPLY_2..=EXECUTE_PARTIAL) = (&phase, frame_type) {
            let form = if state.is_partial() { "partial" } else { "full" };
            ensure!(
                state.is_partial() == (frame_type >= APPLY_PARTIAL),
                "request type {frame_type} is not allowed on a {form} state"
            );
        }
        let previous_execution = last_execution.take();
        phase = match (frame_type, phase) {
            (HELLO, Phase::New) => Phase::Empty(handle_hello(read_payload(input, &mut buffer, length)?, output)?),
            (IMPORT, Phase::Empty(mut session)) => {
                let state = handle_import(&mut session, read_payload(input, &mut buffer, length)?, output)?;
                Phase::Loaded(session, Box::new(state))
            }
            (APPLY | APPLY_2 | APPLY_4 | APPLY_PARTIAL, Phase::Loaded(mut session, mut state))
                if !state.has_pending_block() =>
            {
                prefault_buffer(&mut session.workers, &mut buffer, length)?;
                let payload = read_payload(input, &mut buffer, length)?;
                let write_set = match version {
                    RuleVersion::Four => parse_write_set_4(state.is_partial(), payload)?,
                    _ => parse_write_set(version, payload)?,
                };
                let item_count = length / size_of::<Change<Account>>() + state.count_carried_hashes(version);
                let root = session.workers.run_task(item_count, || state.apply_write_set(&write_set))?;
                write_frame(output, frame_type, &[&root])?;
                Phase::Loaded(session, state)
            }
            (EXECUTE | EXECUTE_2 | EXECUTE_3 | EXECUTE_4 | EXECUTE_PARTIAL, Phase::Loaded(mut session, mut state))
                if state.is_partial() || !state.has_pending_block() =>
            {
                let mut frame = Read::take(input as &mut (dyn Read + Send), length as u64);
                let payload = read_block_payload(frame_type, &mut frame, &mut buffer)?;
                let result = parse_block(version, payload).and_then(|(block, with_outputs)| {
                    let item_count =
                        state.estimate_item_count(&block).max(frame.limit() as usize / WITNESS_BYTES_PER_ITEM);
                    let mut hasher = (version == RuleVersion::Four).then(|| InputHasher::new(payload));
                    let mut execute_block = || state.execute_block(&session.chain_id, &block, &mut frame);
                    let pending = session.workers.run_task(item_count, || match &mut hasher {
                        Some(hasher) => hasher.hash_during_task(payload, execute_block),
                        None => execute_block(),
                    })?;
                    last_execution = hasher.map(|hasher| (hasher, pending));
                    Ok((pending, with_outputs))
                });
                // The node may finish writing the witness before it reads the failure, which is the root cause.
                let (pending, with_outputs) = result.inspect_err(|_| _ = io::copy(&mut frame, &mut io::sink()))?;
                write_execute_reply(output, frame_type, &pending, with_outputs.then_some(&state))?;
                Phase::Loaded(session, state)
            }
            (COMMIT | DISCARD, Phase::Loaded(mut session, mut state)) if state.has_pending_block() => {
                ensure!(length == 0, "request type {frame_type} has a payload of {length} bytes, expected 0");
                if frame_type == COMMIT {
                    state.commit_block();
                } else {
                    session.workers.run_task(state.get_pending_body_count(), || {
                        state.discard_block();
                        Ok(())
                    })?;
                }
                write_frame(output, frame_type, &[])?;
                Phase::Loaded(session, state)
            }
            (ATTEST, phase) => {
                let (hasher, pending) =
                    previous_execution.context("request type 14 is allowed only directly after type 11 or 13")?;
                ensure!(length == 0, "request type {frame_type} has a payload of {length} bytes, expected 0");
                let attestation = hasher.create_attestation(&buffer, &pending, IMPLEMENTATION_NAME);
                write_frame(output, frame_type, &[attestation.as_bytes()])?;
                phase
            }
            (HELLO..=EXECUTE_PARTIAL, phase) => {
                bail!("request type {frame_type} is not allowed in phase {}", phase.get_name())
            }
            _ => bail!("unknown request type {frame_type}"),
        };
        if buffer.len() > MAX_RETAINED_PAYLOAD_BYTES {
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

/// Reads the payload of an execute request up to its witness. Only type 13 has one, which stays in `input`.
fn read_block_payload<'a>(frame_type: u8, input: &mut FrameReader, buffer: &'a mut Array<u8>) -> Result<&'a [u8]> {
    let (length, header_bytes) = (input.limit() as usize, size_of::<ExecuteHeader4>());
    if frame_type != EXECUTE_PARTIAL || length < header_bytes {
        return read_payload(input, buffer, length);
    }
    let counts: ExecuteHeader4 = take_record(&mut read_payload(input, buffer, header_bytes)?, "the execute header")?;
    let list_bytes = counts.issuer_count.get() as usize * size_of::<U32>()
        + counts.member_count.get() as usize * size_of::<Member>()
        + counts.header.body_count.get() as usize * size_of::<Body>();
    buffer.set_len(length.min(header_bytes + list_bytes));
    input
        .read_exact(&mut buffer[header_bytes..])
        .with_context(|| format!("cannot read a payload of {length} bytes"))?;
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
        RuleVersion::from_number(version.get()).with_context(|| format!("version is {version}, expected 1 to 4"))?;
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
    let window_changes = WindowChanges::ByHeight { ids, payments_after, payments };
    Ok(WriteSet { version, new_height, changes: AccountChanges::Records(changes), hold_changes, window_changes })
}

/// X11 and X17.
fn parse_write_set_4(is_partial: bool, mut payload: &[u8]) -> Result<WriteSet<'_>> {
    let payload = &mut payload;
    let new_height = take_record::<U64>(payload, "new_height")?.get();
    let floor_ms = take_record::<U64>(payload, "floor_ms")?.get();
    let carry_second = take_record::<U64>(payload, "carry_second")?.get();
    let totals: Option<[U64; 2]> = is_partial.then(|| take_record(payload, "account_count and supply")).transpose()?;
    let bounds = Bounds { floor_ms, seal_cursor: take_record(payload, "seal_cursor")? };
    let change_count = take_count(payload, "change_count")?;
    let addition_count = take_count(payload, "addition_count")?;
    let hold_change_count = take_count(payload, "hold_change_count")?;
    let changes = match totals {
        None => AccountChanges::Records(take_records(payload, change_count, "changes")?),
        Some([account_count, supply]) => AccountChanges::Branches {
            account_count: account_count.get(),
            supply: supply.get(),
            opened_counts: &take_records(payload, 1, "the opened counts")?[0],
            changes: take_records(payload, change_count, "branch changes")?,
        },
    };
    let additions = take_records(payload, addition_count, "additions")?;
    let hold_changes = take_records(payload, hold_change_count, "hold changes")?;
    check_payload_end(payload, "apply")?;
    let window_changes = WindowChanges::BySecond { bounds, carry_second, additions };
    Ok(WriteSet { version: RuleVersion::Four, new_height, changes, hold_changes, window_changes })
}

fn take_settings<'a>(version: RuleVersion, payload: &mut &'a [u8]) -> Result<Settings<'a>> {
    let mut settings = match version {
        RuleVersion::One => return Ok(Settings::default()),
        RuleVersion::Four => Settings::from_floor_settings(&take_record(payload, "the floor settings")?),
        _ => Settings::from_max_lifetime(take_record::<U32>(payload, "max_lifetime")?.get().into())?,
    };
    settings.hold_quota = take_record::<U32>(payload, "hold_quota")?.get();
    let (issuers, member_count) = if version == RuleVersion::Four {
        let flag = take_count(payload, "is_perimeter_closed")?;
        ensure!(flag <= 1, "is_perimeter_closed is {flag}, expected 0 or 1");
        settings.is_perimeter_closed = flag == 1;
        let (issuer_count, member_count) = (take_count(payload, "issuer_count")?, take_count(payload, "member_count")?);
        (take_records(payload, issuer_count, "issuers")?, member_count)
    } else {
        (take_records(payload, 1, "issuer")?, take_count(payload, "member_count")?)
    };
    settings.add_authorities(issuers, take_records(payload, member_count, "members")?)
}

/// X7 and X9 to X11. Returns the block and `with_outputs`.
fn parse_block(version: RuleVersion, mut payload: &[u8]) -> Result<(Block<'_>, bool)> {
    let header: ExecuteHeader = take_record(&mut payload, "the execute header")?;
    let (body_count, max_body_count) = (header.body_count.get() as usize, version.get_max_block_transactions());
    ensure!(header.with_outputs <= 1, "with_outputs is {}, expected 0 or 1", header.with_outputs);
    ensure!(body_count <= max_body_count, "body_count {body_count} exceeds the limit {max_body_count}");
    if version == RuleVersion::Four {
        ensure!(header.time_ms.get() < TIME_LIMIT_MS, "time_ms {} is not below 2^63", header.time_ms);
    }
    let settings = take_settings(version, &mut payload)?;
    let bodies = take_records(&mut payload, body_count, "bodies")?;
    check_payload_end(payload, "execute")?;
    let block = Block { version, height: header.height.get(), time_ms: header.time_ms.get(), settings, bodies };
    Ok((block, header.with_outputs == 1))
}

/// X7 and X9 to X11. The reply includes the outputs of `state` if it is given.
fn write_execute_reply(
    output: &mut impl Write,
    frame_type: u8,
    pending: &PendingBlock,
    state: Option<&State>,
) -> Result<()> {
    let result = pending.result.as_bytes();
    let Some(Outputs { receipts, changes, hold_changes, sealed_keys }) = state.map(State::get_outputs) else {
        return write_frame(output, frame_type, &[result]);
    };
    let counts =
        [receipts.len(), changes.len(), hold_changes.len(), sealed_keys.len()].map(|count| U32::new(count as u32));
    let (summary, counts) = match frame_type {
        EXECUTE => (Vec::new(), &counts[..2]),
        EXECUTE_4 | EXECUTE_PARTIAL => {
            ([pending.summary.as_bytes(), pending.seal_range.as_bytes()].concat(), &counts[..])
        }
        _ => (pending.summary.as_bytes().to_vec(), &counts[..3]),
    };
    let lists = [receipts.as_bytes(), changes.as_bytes(), hold_changes.as_bytes(), sealed_keys.as_bytes()];
    write_frame(output, frame_type, &[&[result, &summary, counts.as_bytes()][..], &lists].concat())
}
