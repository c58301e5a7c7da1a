//! Frames, phases and request layouts (X1 to X10).

use std::fs::File;
use std::io::{self, IoSlice, Read, Take, Write};
use std::os::fd::AsFd;

use anyhow::{Context, Result, bail, ensure};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::block::{BlockHeader, Settings};
use crate::checkpoint::load_checkpoint;
use crate::memory::Region;
use crate::parallel::Schedule;
use crate::pipeline::BlockStream;
use crate::records::{Body, Digest, LIFETIME_LIMIT, MAX_MEMBERS, Member, RuleVersion};
use crate::state::{Outputs, State, WriteSet};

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
        max_version: RuleVersion::V3,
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
        .with_context(|| format!("protocol version is {version}, expected 1, 2 or 3"))?;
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
    ensure!(state.get_version() <= connection.max_version, "checkpoint format version is 2, but hello had version 1");
    connection.write_reply(request_type as u8, &[&state.compute_root(Schedule::Parallel)])?;

    let mut phase = Phase::Ready;
    while let Some((request_type, length)) = connection.read_header(phase)? {
        phase = Phase::Ready;
        let version = match request_type {
            RequestType::ExecuteV3 => RuleVersion::V3,
            RequestType::ApplyV2 | RequestType::ExecuteV2 => RuleVersion::V2,
            _ => RuleVersion::V1,
        };
        match request_type {
            RequestType::Apply | RequestType::ApplyV2 => {
                let state_root = state.apply_write_set(&parse_apply(connection.read_payload(length)?, version)?)?;
                connection.write_reply(request_type as u8, &[&state_root])?;
            }
            RequestType::Execute | RequestType::ExecuteV2 | RequestType::ExecuteV3 => {
                let mut payload = (&connection.input).take(length as u64);
                let (result, with_outputs) =
                    execute_payload(&mut state, chain_id, version, &mut payload).inspect_err(|_| {
                        // Consume the frame, so that the node's write completes and it reads the failure reply.
                        let _ = io::copy(&mut payload, &mut io::sink());
                    })?;
                let Outputs { summary, receipts, changes, hold_changes } = &state.outputs;
                let counts = [receipts.len(), changes.len(), hold_changes.len()].map(|count| U32::new(count as u32));
                let (summary, counts) = if version >= RuleVersion::V2 {
                    (summary.as_bytes(), &counts[..])
                } else {
                    (&[][..], &counts[..2])
                };
                let parts = [
                    result.as_bytes(),
                    summary,
                    counts.as_bytes(),
                    receipts.as_bytes(),
                    changes.as_bytes(),
                    hold_changes.as_bytes(),
                ];
                connection.write_reply(request_type as u8, if with_outputs { &parts } else { &parts[..1] })?;
                phase = Phase::Pending;
            }
            RequestType::Commit | RequestType::Discard => {
                let payload = connection.read_payload(length)?;
                ensure!(payload.is_empty(), "{request_type:?} payload has {} bytes, expected 0", payload.len());
                if request_type == RequestType::Commit {
                    state.commit_block();
                } else {
                    state.discard_block();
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

fn parse_apply(payload: &[u8], version: RuleVersion) -> Result<WriteSet<'_>> {
    let (new_height, rest) = split_header::<U64>(payload)?;
    let (payments_after, rest) = if version >= RuleVersion::V2 { split_header(rest)? } else { (U64::ZERO, rest) };
    let ([change_count, id_count], rest) = split_header::<[U32; 2]>(rest)?;
    let ([payment_count, hold_change_count], mut rest) =
        if version >= RuleVersion::V2 { split_header(rest)? } else { ([U32::ZERO; 2], rest) };
    let write_set = WriteSet {
        version,
        new_height: new_height.get(),
        payments_after: payments_after.get(),
        changes: take_records(&mut rest, "change_count", change_count)?,
        ids: take_records(&mut rest, "id_count", id_count)?,
        payments: take_records(&mut rest, "payment_count", payment_count)?,
        hold_changes: take_records(&mut rest, "hold_change_count", hold_change_count)?,
    };
    ensure!(rest.is_empty(), "apply payload has {} bytes after its last record", rest.len());
    Ok(write_set)
}

/// V10.
fn read_settings(payload: &mut impl Read) -> Result<Settings> {
    let [max_lifetime, hold_quota, issuer, member_count] =
        <[U32; 4]>::read_from_io(&mut *payload).context("cannot read the block's settings")?.map(U32::get);
    let max_lifetime = u64::from(max_lifetime);
    ensure!(
        (1..=LIFETIME_LIMIT).contains(&max_lifetime),
        "max_lifetime {max_lifetime} is outside 1 to {LIFETIME_LIMIT}"
    );
    ensure!(member_count <= u32::from(MAX_MEMBERS), "member_count {member_count} exceeds MAX_MEMBERS ({MAX_MEMBERS})");
    let mut members = vec![Member::new_zeroed(); member_count as usize];
    payload.read_exact(members.as_mut_bytes()).with_context(|| format!("cannot read {member_count} members"))?;
    Ok(Settings::new(max_lifetime, hold_quota, issuer, members))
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
    let settings = if version >= RuleVersion::V2 { read_settings(payload)? } else { Settings::default() };
    ensure!(
        payload.limit() == (body_count * size_of::<Body>()) as u64,
        "execute payload of {length} bytes does not match body_count {body_count}"
    );
    let header = BlockHeader { version, settings, height: height.get(), time_ms: time_ms.get() };
    Ok((state.execute_block(chain_id, BlockStream { header, body_count, input: payload })?, with_outputs == 1))
}
