//! Frames, phases and request layouts (X1 to X18).

use std::fs::File;
use std::io::{self, IoSlice, Read, Take, Write};
use std::os::fd::AsFd;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::block::{BlockHeader, Settings};
use crate::checkpoint::load_checkpoint;
use crate::id_window::Bounds;
use crate::memory::Region;
use crate::parallel::Schedule;
use crate::pipeline::BlockStream;
use crate::records::{
    Body, Digest, FloorSettings, LIFETIME_LIMIT, MAX_ASSETS, MAX_MEMBERS, Member, OpenedCounts, RuleVersion, WindowKey,
};
use crate::state::{AccountUpdate, Outputs, State, WindowUpdate, WriteSet};

const EXECUTOR_NAME: &str = "sharded";
const MAX_PAYLOAD_BYTES: u64 = 1 << 30;
const MAX_MESSAGE_BYTES: usize = 4096;
const MAX_PATH_BYTES: usize = 4096;
const MAX_THREAD_COUNT: u32 = 1024;
/// A payload buffer up to this size is kept for the next request.
const MAX_RETAINED_BUFFER_BYTES: usize = 64 << 20;
const MIN_HUGE_PAGE_BUFFER_BYTES: usize = 2 << 20;
const FAILURE_TYPE: u8 = 255;

#[derive(Clone, Copy, Debug, PartialEq)]
enum RequestType {
    Hello = 1,
    Import = 2,
    Apply = 3,
    Execute = 4,
    Commit = 5,
    Discard = 6,
    ApplyV2 = 7,
    ExecuteV2 = 8,
    ExecuteV3 = 9,
    ApplyV4 = 10,
    ExecuteV4 = 11,
    ApplyPartial = 12,
    ExecutePartial = 13,
    Attest = 14,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    New,
    Empty,
    Ready,
    Pending,
}

#[derive(FromBytes)]
#[repr(C)]
struct HelloRequest {
    version: U32,
    thread_count: U32,
    chain_id: Digest,
}

#[derive(FromBytes)]
#[repr(C)]
struct ExecuteHeader {
    height: U64,
    time_ms: U64,
    with_outputs: u8,
    body_count: U32,
}

#[derive(FromBytes)]
#[repr(C)]
struct ApplyV4Header {
    new_height: U64,
    floor_ms: U64,
    carry_second: U64,
    seal_cursor: WindowKey,
    change_count: U32,
    addition_count: U32,
    hold_change_count: U32,
}

#[derive(FromBytes)]
#[repr(C)]
struct ApplyPartialHeader {
    new_height: U64,
    floor_ms: U64,
    carry_second: U64,
    account_count: U64,
    supply: U64,
    seal_cursor: WindowKey,
    branch_count: U32,
    addition_count: U32,
    hold_change_count: U32,
}

struct Connection {
    input: File,
    output: File,
    buffer: Region,
    /// The highest rule version that hello allowed (X4).
    max_version: RuleVersion,
}

impl Connection {
    /// Reads a frame header and returns the type and payload length of a request that `phase` allows.
    /// Returns `None` if the input ends between frames.
    fn read_header(&mut self, phase: Phase) -> Result<Option<(RequestType, usize)>> {
        let mut type_byte = [0];
        match self.input.read_exact(&mut type_byte) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            result => result.context("cannot read the frame type")?,
        }
        let mut length = U64::ZERO;
        self.input.read_exact(length.as_mut_bytes()).context("cannot read the frame length")?;
        let (request_type, required_phase) = match type_byte[0] {
            1 => (RequestType::Hello, Phase::New),
            2 => (RequestType::Import, Phase::Empty),
            3 => (RequestType::Apply, Phase::Ready),
            4 => (RequestType::Execute, Phase::Ready),
            5 => (RequestType::Commit, Phase::Pending),
            6 => (RequestType::Discard, Phase::Pending),
            7 if self.max_version >= RuleVersion::V2 => (RequestType::ApplyV2, Phase::Ready),
            8 if self.max_version >= RuleVersion::V2 => (RequestType::ExecuteV2, Phase::Ready),
            9 if self.max_version >= RuleVersion::V3 => (RequestType::ExecuteV3, Phase::Ready),
            10 if self.max_version >= RuleVersion::V4 => (RequestType::ApplyV4, Phase::Ready),
            11 if self.max_version >= RuleVersion::V4 => (RequestType::ExecuteV4, Phase::Ready),
            12 if self.max_version >= RuleVersion::V4 => (RequestType::ApplyPartial, Phase::Ready),
            13 if self.max_version >= RuleVersion::V4 => {
                (RequestType::ExecutePartial, if phase == Phase::Pending { phase } else { Phase::Ready })
            }
            14 if self.max_version >= RuleVersion::V4 => (RequestType::Attest, Phase::Pending),
            unknown_type => bail!("unknown request type {unknown_type}"),
        };
        ensure!(phase == required_phase, "request {request_type:?} is not allowed in phase {phase:?}");
        ensure!(length.get() <= MAX_PAYLOAD_BYTES, "payload length {length} exceeds the limit of {MAX_PAYLOAD_BYTES}");
        Ok(Some((request_type, length.get() as usize)))
    }

    fn read_payload(&mut self, length: usize) -> Result<&[u8]> {
        if length > self.buffer.len() {
            self.buffer = Region::allocate(length.next_power_of_two(), length >= MIN_HUGE_PAGE_BUFFER_BYTES)?;
        }
        let payload = &mut self.buffer[..length];
        self.input.read_exact(payload).with_context(|| format!("cannot read a payload of {length} bytes"))?;
        Ok(payload)
    }

    /// Writes one frame whose payload is the concatenation of `parts`, then releases an oversized payload buffer.
    fn write_reply(&mut self, frame_type: u8, parts: &[&[u8]]) -> Result<()> {
        let mut header = [frame_type; 9];
        header[1..].copy_from_slice(&parts.iter().map(|part| part.len() as u64).sum::<u64>().to_le_bytes());
        let mut slices: Vec<IoSlice> = [&header[..]].iter().chain(parts).map(|part| IoSlice::new(part)).collect();
        let mut remaining_slices = slices.as_mut_slice();
        while !remaining_slices.is_empty() {
            match self.output.write_vectored(remaining_slices) {
                Ok(0) => bail!("cannot write the reply: the output accepted 0 bytes"),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => IoSlice::advance_slices(&mut remaining_slices, result.context("cannot write the reply")?),
            }
        }
        if self.buffer.len() > MAX_RETAINED_BUFFER_BYTES {
            self.buffer = Region::allocate(0, false)?;
        }
        Ok(())
    }
}

/// Serves requests until the input ends. A failure is sent as a reply (X2) and returned.
pub fn serve_standard_streams() -> Result<()> {
    // Duplicated descriptors bypass the line buffering of `io::stdout`.
    let mut connection = Connection {
        input: io::stdin().as_fd().try_clone_to_owned().context("cannot duplicate standard input")?.into(),
        output: io::stdout().as_fd().try_clone_to_owned().context("cannot duplicate standard output")?.into(),
        buffer: Region::allocate(0, false)?,
        max_version: RuleVersion::V4,
    };
    serve_connection(&mut connection).inspect_err(|error| {
        let message = format!("{error:#}");
        let message = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)];
        // The caller reports the original error, also when the output is closed.
        let _ = connection.write_reply(FAILURE_TYPE, &[message.as_bytes()]);
    })
}

fn serve_connection(connection: &mut Connection) -> Result<()> {
    let Some((request_type, length)) = connection.read_header(Phase::New)? else { return Ok(()) };
    let HelloRequest { version, thread_count, chain_id } = parse_hello(connection.read_payload(length)?)?;
    connection.max_version = RuleVersion::from_number(version.get())
        .with_context(|| format!("protocol version is {version}, expected 1 to 4"))?;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(core_count.min(thread_count.get() as usize))
        .build()
        .with_context(|| format!("cannot start a thread pool for thread_count {thread_count}"))?;
    connection.write_reply(request_type as u8, &[version.as_bytes(), EXECUTOR_NAME.as_bytes()])?;
    // The request loop runs on a pool thread, so it counts toward `thread_count` and needs no handoff.
    pool.install(|| serve_state(connection, &chain_id))
}

fn serve_state(connection: &mut Connection, chain_id: &Digest) -> Result<()> {
    let Some((request_type, length)) = connection.read_header(Phase::Empty)? else { return Ok(()) };
    let path = parse_path(connection.read_payload(length)?)?;
    let mut state = load_checkpoint(path).with_context(|| format!("cannot import checkpoint {path:.1024}"))?;
    let (format_version, hello_version) = (state.get_version() as u32, connection.max_version as u32);
    ensure!(
        format_version <= hello_version,
        "checkpoint format version is {format_version}, but hello had version {hello_version}"
    );
    ensure!(
        !state.is_partial() || connection.max_version == RuleVersion::V4,
        "the checkpoint is partial, but hello had version {hello_version}"
    );
    connection.write_reply(request_type as u8, &[&state.compute_root(Schedule::Parallel)])?;

    let get_phase = |state: &State| if state.has_pending_block() { Phase::Pending } else { Phase::Ready };
    // The result of the previous request, if it executed a block of version 4.
    let mut attestable_result = None;
    while let Some((request_type, length)) = connection.read_header(get_phase(&state))? {
        let previous_result = attestable_result.take();
        let is_partial = matches!(request_type, RequestType::ApplyPartial | RequestType::ExecutePartial);
        ensure!(
            is_partial == state.is_partial()
                || matches!(request_type, RequestType::Commit | RequestType::Discard | RequestType::Attest),
            "request {request_type:?} is not allowed on a {} state",
            if state.is_partial() { "partial" } else { "full" }
        );
        let version = match request_type {
            RequestType::ApplyV4 | RequestType::ExecuteV4 | RequestType::ApplyPartial | RequestType::ExecutePartial => {
                RuleVersion::V4
            }
            RequestType::ExecuteV3 => RuleVersion::V3,
            RequestType::ApplyV2 | RequestType::ExecuteV2 => RuleVersion::V2,
            _ => RuleVersion::V1,
        };
        match request_type {
            RequestType::Apply | RequestType::ApplyV2 | RequestType::ApplyV4 | RequestType::ApplyPartial => {
                let mut payload = connection.read_payload(length)?;
                let write_set = match version {
                    _ if is_partial => take_partial_write_set(&mut payload)?,
                    RuleVersion::V4 => take_write_set_v4(&mut payload)?,
                    _ => take_write_set(&mut payload, version)?,
                };
                ensure!(payload.is_empty(), "apply payload has {} bytes after its last record", payload.len());
                let state_root = state.apply_write_set(&write_set)?;
                connection.write_reply(request_type as u8, &[&state_root])?;
            }
            RequestType::Execute
            | RequestType::ExecuteV2
            | RequestType::ExecuteV3
            | RequestType::ExecuteV4
            | RequestType::ExecutePartial => {
                let mut payload = (&connection.input).take(length as u64);
                let (result, with_outputs) =
                    execute_payload(&mut state, chain_id, version, &mut payload).inspect_err(|_| {
                        // Consume the frame, so that the node's write completes and it reads the failure reply.
                        let _ = io::copy(&mut payload, &mut io::sink());
                    })?;
                let Outputs { summary, receipts, changes, hold_changes, seal_range, sealed_keys } = &state.outputs;
                let counts = [receipts.len(), changes.len(), hold_changes.len(), sealed_keys.len()]
                    .map(|count| U32::new(count as u32));
                let (summary, seal_range, counts, sealed_keys): (&[u8], &[_], &[_], &[_]) = match version {
                    RuleVersion::V1 => (&[], &[], &counts[..2], &[]),
                    RuleVersion::V2 | RuleVersion::V3 => (summary.as_bytes(), &[], &counts[..3], &[]),
                    RuleVersion::V4 => (summary.as_bytes(), seal_range, &counts, sealed_keys),
                };
                let parts = [
                    result.as_bytes(),
                    summary,
                    seal_range.as_bytes(),
                    counts.as_bytes(),
                    receipts.as_bytes(),
                    changes.as_bytes(),
                    hold_changes.as_bytes(),
                    sealed_keys.as_bytes(),
                ];
                connection.write_reply(request_type as u8, if with_outputs { &parts } else { &parts[..1] })?;
                attestable_result = (version == RuleVersion::V4).then_some(result);
            }
            RequestType::Attest => {
                let result = previous_result.context("request Attest does not directly follow type 11 or 13")?;
                ensure!(length == 0, "Attest payload has {length} bytes, expected 0");
                let attestation = state.attest_block(&result, EXECUTOR_NAME)?;
                connection.write_reply(request_type as u8, &[attestation.as_bytes()])?;
            }
            RequestType::Commit | RequestType::Discard => {
                let payload = connection.read_payload(length)?;
                ensure!(payload.is_empty(), "{request_type:?} payload has {} bytes, expected 0", payload.len());
                if request_type == RequestType::Commit {
                    state.commit_block()?;
                } else {
                    state.discard_block()?;
                }
                connection.write_reply(request_type as u8, &[])?;
            }
            RequestType::Hello | RequestType::Import => bail!("request {request_type:?} is not allowed after import"),
        }
    }
    Ok(())
}

/// Splits `payload` into a header of type `T` and the remaining bytes.
fn split_header<T: FromBytes>(payload: &[u8]) -> Result<(T, &[u8])> {
    T::read_from_prefix(payload)
        .ok()
        .with_context(|| format!("payload has {} bytes, expected at least {}", payload.len(), size_of::<T>()))
}

fn parse_hello(payload: &[u8]) -> Result<HelloRequest> {
    let (request, rest) = split_header::<HelloRequest>(payload)?;
    let thread_count = request.thread_count;
    ensure!(rest.is_empty(), "hello payload has {} bytes, expected {}", payload.len(), size_of::<HelloRequest>());
    ensure!(
        (1..=MAX_THREAD_COUNT).contains(&thread_count.get()),
        "thread_count {thread_count} is outside 1 to {MAX_THREAD_COUNT}"
    );
    Ok(request)
}

fn parse_path(payload: &[u8]) -> Result<&str> {
    let length = payload.len();
    ensure!((1..=MAX_PATH_BYTES).contains(&length), "import path has {length} bytes, expected 1 to {MAX_PATH_BYTES}");
    ensure!(!payload.contains(&0), "import path contains a NUL byte");
    std::str::from_utf8(payload).context("import path is not UTF-8")
}

/// Removes `count` records from the start of `bytes`.
fn take_records<'a, T: FromBytes + Immutable>(bytes: &mut &'a [u8], count_name: &str, count: U32) -> Result<&'a [T]> {
    let Ok((records, rest)) = <[T]>::ref_from_prefix_with_elems(bytes, count.get() as usize) else {
        bail!("apply payload has {} remaining bytes, too few for {count_name} {count}", bytes.len())
    };
    *bytes = rest;
    Ok(records)
}

/// Removes a write set of version 1 or 2 from the start of `payload`.
fn take_write_set<'a>(payload: &mut &'a [u8], version: RuleVersion) -> Result<WriteSet<'a>> {
    let (new_height, rest) = split_header::<U64>(payload)?;
    let (payments_after, rest) = if version >= RuleVersion::V2 { split_header(rest)? } else { (U64::ZERO, rest) };
    let ([change_count, id_count], rest) = split_header::<[U32; 2]>(rest)?;
    let ([payment_count, hold_change_count], rest) =
        if version >= RuleVersion::V2 { split_header(rest)? } else { ([U32::ZERO; 2], rest) };
    *payload = rest;
    Ok(WriteSet {
        version,
        new_height: new_height.get(),
        account_update: AccountUpdate::Full(take_records(payload, "change_count", change_count)?),
        window_update: WindowUpdate::ReplayAndPayments {
            payments_after: payments_after.get(),
            ids: take_records(payload, "id_count", id_count)?,
            payments: take_records(payload, "payment_count", payment_count)?,
        },
        hold_changes: take_records(payload, "hold_change_count", hold_change_count)?,
    })
}

/// Removes a write set of version 4 from the start of `payload`.
fn take_write_set_v4<'a>(payload: &mut &'a [u8]) -> Result<WriteSet<'a>> {
    let (header, rest) = split_header::<ApplyV4Header>(payload)?;
    *payload = rest;
    Ok(WriteSet {
        version: RuleVersion::V4,
        new_height: header.new_height.get(),
        account_update: AccountUpdate::Full(take_records(payload, "change_count", header.change_count)?),
        window_update: WindowUpdate::Ids {
            bounds: Bounds { floor_ms: header.floor_ms.get(), seal_cursor: header.seal_cursor },
            carry_second: header.carry_second.get(),
            additions: take_records(payload, "addition_count", header.addition_count)?,
        },
        hold_changes: take_records(payload, "hold_change_count", header.hold_change_count)?,
    })
}

/// Removes the payload of X17 from the start of `payload`.
fn take_partial_write_set<'a>(payload: &mut &'a [u8]) -> Result<WriteSet<'a>> {
    let (header, rest) = split_header::<ApplyPartialHeader>(payload)?;
    let (opened_counts, rest) =
        OpenedCounts::ref_from_prefix(rest).ok().context("apply payload ends within the opened counts")?;
    *payload = rest;
    Ok(WriteSet {
        version: RuleVersion::V4,
        new_height: header.new_height.get(),
        account_update: AccountUpdate::Partial {
            account_count: header.account_count.get(),
            supply: header.supply.get(),
            opened_counts,
            branch_changes: take_records(payload, "branch_count", header.branch_count)?,
        },
        window_update: WindowUpdate::Ids {
            bounds: Bounds { floor_ms: header.floor_ms.get(), seal_cursor: header.seal_cursor },
            carry_second: header.carry_second.get(),
            additions: take_records(payload, "addition_count", header.addition_count)?,
        },
        hold_changes: take_records(payload, "hold_change_count", header.hold_change_count)?,
    })
}

/// V10, V38 and V56.
fn read_settings(payload: &mut impl Read, version: RuleVersion) -> Result<Settings> {
    const CONTEXT: &str = "cannot read the block's settings";
    let (max_lifetime, floor) = if version == RuleVersion::V4 {
        (0, FloorSettings::read_from_io(&mut *payload).context(CONTEXT)?)
    } else {
        let max_lifetime = u64::from(U32::read_from_io(&mut *payload).context(CONTEXT)?.get());
        ensure!(
            (1..=LIFETIME_LIMIT).contains(&max_lifetime),
            "max_lifetime {max_lifetime} is outside 1 to {LIFETIME_LIMIT}"
        );
        (max_lifetime, FloorSettings::default())
    };
    let mut read_integer = || U32::read_from_io(&mut *payload).context(CONTEXT);
    let hold_quota = read_integer()?.get();
    let (mut issuers, mut is_perimeter_closed) = (Vec::new(), 0);
    if version == RuleVersion::V4 {
        is_perimeter_closed = read_integer()?.get();
        ensure!(is_perimeter_closed <= 1, "is_perimeter_closed is {is_perimeter_closed}, expected 0 or 1");
        let issuer_count = read_integer()?.get() as usize;
        ensure!((1..=MAX_ASSETS).contains(&issuer_count), "issuer_count {issuer_count} is outside 1 to {MAX_ASSETS}");
        issuers.resize(issuer_count, U32::ZERO);
    } else {
        issuers.push(read_integer()?);
    }
    let member_count = read_integer()?.get();
    if version == RuleVersion::V4 {
        payload.read_exact(issuers.as_mut_bytes()).context("cannot read the issuers")?;
    }
    ensure!(member_count <= u32::from(MAX_MEMBERS), "member_count {member_count} exceeds MAX_MEMBERS ({MAX_MEMBERS})");
    let mut members = vec![Member::new_zeroed(); member_count as usize];
    payload.read_exact(members.as_mut_bytes()).with_context(|| format!("cannot read {member_count} members"))?;
    let is_perimeter_closed = is_perimeter_closed == 1;
    Ok(Settings { max_lifetime, floor, hold_quota, is_perimeter_closed, issuers, members, ..Settings::default() })
}

/// Executes a block while its `payload` arrives. Returns the execution result and `with_outputs`.
fn execute_payload(
    state: &mut State,
    chain_id: &Digest,
    version: RuleVersion,
    payload: &mut Take<&File>,
) -> Result<([Digest; 3], bool)> {
    let length = payload.limit();
    let ExecuteHeader { height, time_ms, with_outputs, body_count } = ExecuteHeader::read_from_io(&mut *payload)
        .with_context(|| format!("cannot read the header of an execute payload of {length} bytes"))?;
    let body_count = body_count.get() as usize;
    ensure!(with_outputs <= 1, "with_outputs is {with_outputs}, expected 0 or 1");
    let max_body_count = version.get_max_block_transactions();
    ensure!(body_count <= max_body_count, "body_count {body_count} exceeds MAX_BLOCK_TRANSACTIONS ({max_body_count})");
    let settings = if version >= RuleVersion::V2 { read_settings(payload, version)? } else { Settings::default() };
    let witness_length = (payload.limit() as usize)
        .checked_sub(body_count * size_of::<Body>())
        .filter(|&witness_length| state.is_partial() || witness_length == 0)
        .with_context(|| format!("execute payload of {length} bytes does not match body_count {body_count}"))?;
    let header = &Arc::new(BlockHeader { version, settings, height: height.get(), time_ms: time_ms.get() });
    Ok((
        state.execute_block(chain_id, BlockStream { header, body_count, witness_length, input: payload })?,
        with_outputs == 1,
    ))
}
