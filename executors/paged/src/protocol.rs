//! Framing, phases and request dispatch (X1 to X8).

use std::io::{BufRead, BufReader, BufWriter, Read, Write};

use anyhow::{Context, Result, bail, ensure};
use bytemuck::{Pod, Zeroable};

use crate::block::Block;
use crate::checkpoint::load_checkpoint;
use crate::mapped::MappedArray;
use crate::records::{ChainId, MAX_BLOCK_TRANSACTIONS};
use crate::state::State;
use crate::workers::Workers;

const NAME: &str = "paged";
const PROTOCOL_VERSION: u32 = 1;
const MAX_PAYLOAD_BYTES: u64 = 1 << 30;
const MAX_MESSAGE_BYTES: usize = 4096;
const MAX_PATH_BYTES: usize = 4096;
const MAX_THREAD_COUNT: u32 = 1024;
/// A payload buffer above this size, which exceeds the largest block, is unmapped after its request.
const MAX_RETAINED_PAYLOAD_BYTES: usize = 64 << 20;

const HELLO: u8 = 1;
const IMPORT: u8 = 2;
const APPLY: u8 = 3;
const EXECUTE: u8 = 4;
const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const FAILURE: u8 = 255;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct FrameHeader {
    frame_type: u8,
    length: u64,
}

struct Connection<R, W: Write> {
    input: BufReader<R>,
    output: BufWriter<W>,
    payload: MappedArray<u8>,
}

/// Serves requests until `input` ends between frames (X3). Writes a failure reply (X2) before it returns an error.
pub fn serve_requests(input: impl Read, output: impl Write) -> Result<()> {
    let mut connection =
        Connection { input: BufReader::new(input), output: BufWriter::new(output), payload: MappedArray::default() };
    connection.run_phases().inspect_err(|error| {
        let message = format!("{error:#}");
        let message = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)];
        // The original error is also the one to report if the output is closed.
        let _ = connection.write_reply(FAILURE, &[message.as_bytes()]);
    })
}

impl<R: Read, W: Write> Connection<R, W> {
    fn run_phases(&mut self) -> Result<()> {
        let Some(_) = self.read_request("new", &[HELLO])? else { return Ok(()) };
        let (workers, chain_id) = parse_hello(&self.payload).context("hello")?;
        self.write_reply(HELLO, &[&PROTOCOL_VERSION.to_le_bytes(), NAME.as_bytes()])?;

        let Some(_) = self.read_request("empty", &[IMPORT])? else { return Ok(()) };
        let mut state = handle_import(&workers, &self.payload).context("import")?;
        self.write_reply(IMPORT, &[&state.compute_root(&workers)])?;

        while let Some(request_type) = self.read_request("ready", &[APPLY, EXECUTE])? {
            if request_type == APPLY {
                handle_apply(&workers, &mut state, &self.payload).context("apply")?;
                self.write_reply(APPLY, &[&state.compute_root(&workers)])?;
                continue;
            }
            self.handle_execute(&workers, &mut state, &chain_id).context("execute")?;

            let Some(decision) = self.read_request("pending", &[COMMIT, DISCARD])? else { break };
            check_payload_end(&self.payload).context("commit or discard")?;
            if decision == COMMIT {
                state.commit_block(&workers).context("commit")?;
            }
            self.write_reply(decision, &[])?;
        }
        Ok(())
    }

    fn handle_execute(&mut self, workers: &Workers, state: &mut State, chain_id: &ChainId) -> Result<()> {
        let mut payload = &*self.payload;
        let height = parse_field(&mut payload, "height")?;
        let time_ms = parse_field(&mut payload, "time_ms")?;
        let with_outputs: u8 = parse_field(&mut payload, "with_outputs")?;
        let body_count: u32 = parse_field(&mut payload, "body_count")?;
        ensure!(with_outputs <= 1, "with_outputs is {with_outputs}, expected 0 or 1");
        ensure!(
            body_count as usize <= MAX_BLOCK_TRANSACTIONS,
            "body_count {body_count} exceeds MAX_BLOCK_TRANSACTIONS {MAX_BLOCK_TRANSACTIONS}"
        );
        let bodies = parse_records(&mut payload, body_count, "bodies")?;
        check_payload_end(payload)?;

        let result = state.execute_block(workers, &Block { chain_id, height, time_ms, bodies })?;
        if with_outputs == 0 {
            return self.write_reply(EXECUTE, &[result.as_flattened()]);
        }
        let (receipts, changes) = state.get_outputs();
        let counts = [receipts.len() as u32, changes.len() as u32];
        self.write_reply(
            EXECUTE,
            &[
                result.as_flattened(),
                bytemuck::bytes_of(&counts),
                bytemuck::cast_slice(receipts),
                bytemuck::cast_slice(changes),
            ],
        )
    }

    /// Reads one frame into `self.payload` and returns its type, or `None` at the end of the input.
    fn read_request(&mut self, phase: &str, allowed_types: &[u8]) -> Result<Option<u8>> {
        if self.payload.len() > MAX_RETAINED_PAYLOAD_BYTES {
            self.payload = MappedArray::default();
        }
        if self.input.fill_buf().context("cannot read standard input")?.is_empty() {
            return Ok(None);
        }
        let mut header = FrameHeader::zeroed();
        self.input.read_exact(bytemuck::bytes_of_mut(&mut header)).context("cannot read the 9-byte frame header")?;
        let FrameHeader { frame_type, length } = header;
        ensure!((HELLO..=DISCARD).contains(&frame_type), "unknown request type {frame_type}");
        ensure!(
            allowed_types.contains(&frame_type),
            "request type {frame_type} is not allowed in phase {phase}, expected one of {allowed_types:?}"
        );
        ensure!(length <= MAX_PAYLOAD_BYTES, "payload length {length} exceeds the limit {MAX_PAYLOAD_BYTES}");
        self.payload.resize(length as usize)?;
        self.input.read_exact(&mut self.payload).with_context(|| format!("cannot read a payload of {length} bytes"))?;
        Ok(Some(frame_type))
    }

    fn write_reply(&mut self, frame_type: u8, parts: &[&[u8]]) -> Result<()> {
        let header = FrameHeader { frame_type, length: parts.iter().map(|part| part.len() as u64).sum() };
        [bytemuck::bytes_of(&header)]
            .iter()
            .chain(parts)
            .try_for_each(|part| self.output.write_all(part))
            .and_then(|()| self.output.flush())
            .context("cannot write the reply")
    }
}

fn parse_hello(mut payload: &[u8]) -> Result<(Workers, ChainId)> {
    let version: u32 = parse_field(&mut payload, "version")?;
    ensure!(version == PROTOCOL_VERSION, "version is {version}, expected {PROTOCOL_VERSION}");
    let thread_count: u32 = parse_field(&mut payload, "thread_count")?;
    ensure!(
        (1..=MAX_THREAD_COUNT).contains(&thread_count),
        "thread_count {thread_count} is outside 1 to {MAX_THREAD_COUNT}"
    );
    let chain_id = parse_field(&mut payload, "chain_id")?;
    check_payload_end(payload)?;
    Ok((Workers::new(thread_count as usize), chain_id))
}

fn handle_import(workers: &Workers, payload: &[u8]) -> Result<State> {
    let length = payload.len();
    ensure!((1..=MAX_PATH_BYTES).contains(&length), "path length {length} is outside 1 to {MAX_PATH_BYTES}");
    ensure!(!payload.contains(&0), "path contains a NUL byte");
    let path = std::str::from_utf8(payload).context("path is not UTF-8")?;
    // The cause precedes the path, because a long message is truncated.
    load_checkpoint(workers, path).or_else(|error| bail!("{error:#} (checkpoint {path})"))
}

fn handle_apply(workers: &Workers, state: &mut State, mut payload: &[u8]) -> Result<()> {
    let new_height = parse_field(&mut payload, "new_height")?;
    let change_count = parse_field(&mut payload, "change_count")?;
    let id_count = parse_field(&mut payload, "id_count")?;
    let changes = parse_records(&mut payload, change_count, "changes")?;
    let ids = parse_records(&mut payload, id_count, "transaction ids")?;
    check_payload_end(payload)?;
    state.apply_write_set(workers, new_height, changes, ids)
}

fn take_bytes<'a>(payload: &mut &'a [u8], byte_count: usize, field_name: &str) -> Result<&'a [u8]> {
    let remaining = payload.len();
    payload
        .split_off(..byte_count)
        .with_context(|| format!("payload has {remaining} bytes left for {field_name}, expected {byte_count}"))
}

fn parse_field<T: Pod>(payload: &mut &[u8], field_name: &str) -> Result<T> {
    take_bytes(payload, size_of::<T>(), field_name).map(bytemuck::pod_read_unaligned)
}

/// `T` has an alignment of 1.
fn parse_records<'a, T: Pod>(payload: &mut &'a [u8], record_count: u32, field_name: &str) -> Result<&'a [T]> {
    take_bytes(payload, record_count as usize * size_of::<T>(), field_name).map(bytemuck::cast_slice)
}

fn check_payload_end(payload: &[u8]) -> Result<()> {
    ensure!(payload.is_empty(), "payload has {} trailing bytes", payload.len());
    Ok(())
}
