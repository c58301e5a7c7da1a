//! Framing, phases and request dispatch (X1 to X10).

use std::io::{self, BufRead, BufReader, BufWriter, Read, Take, Write};

use anyhow::{Context, Result, anyhow, ensure};
use bytemuck::{Pod, Zeroable, cast_slice};

use crate::checkpoint::load_checkpoint;
use crate::records::{Block, Body, ChainId, LIFETIME_LIMIT, MAX_MEMBERS, Member, RuleVersion, Settings};
use crate::state::State;
use crate::workers::Workers;
use crate::write_set::{ApplyBuffers, WriteSetHeader, apply_write_set};

const NAME: &str = "paged";
const MAX_PAYLOAD_BYTES: u64 = 1 << 30;
const MAX_MESSAGE_BYTES: usize = 4096;
const MAX_PATH_BYTES: usize = 4096;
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
#[repr(C, packed)]
struct FrameHeader {
    frame_type: u8,
    length: u64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Hello {
    version: u32,
    thread_count: u32,
    chain_id: ChainId,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct ExecuteHeader {
    height: u64,
    time_ms: u64,
    with_outputs: u8,
    body_count: u32,
}

struct Connection<R, W: Write> {
    /// Limited to the unread bytes of the current frame.
    input: Take<BufReader<R>>,
    output: BufWriter<W>,
    /// The version of `hello` (X4).
    max_version: RuleVersion,
    apply_buffers: ApplyBuffers,
}

/// Serves requests until `input` ends between frames (X3). Writes a failure reply (X2) before it returns an error.
pub fn serve_requests(input: impl Read + Send, output: impl Write) -> Result<()> {
    let mut connection = Connection {
        input: BufReader::new(input).take(0),
        output: BufWriter::new(output),
        max_version: RuleVersion::One,
        apply_buffers: ApplyBuffers::default(),
    };
    connection.run_phases().inspect_err(|error| {
        let message = format!("{error:#}");
        let message = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)];
        // The original error is also the one to report if the output is closed.
        let _ = connection.write_reply(FAILURE, &[message.as_bytes()]);
    })
}

impl<R: Read + Send, W: Write> Connection<R, W> {
    fn run_phases(&mut self) -> Result<()> {
        let Some(_) = self.read_header("new", &[HELLO])? else { return Ok(()) };
        let (workers, chain_id) = self.handle_payload("hello", Self::handle_hello)?;

        let Some(_) = self.read_header("empty", &[IMPORT])? else { return Ok(()) };
        let mut state = self.handle_payload("import", |this| this.handle_import(&workers))?;

        while let Some(request_type) = self.read_header("ready", &[APPLY, EXECUTE, APPLY_2, EXECUTE_2, EXECUTE_3])? {
            let version = match request_type {
                APPLY | EXECUTE => RuleVersion::One,
                APPLY_2 | EXECUTE_2 => RuleVersion::Two,
                _ => RuleVersion::Three,
            };
            if matches!(request_type, APPLY | APPLY_2) {
                self.handle_payload("apply", |this| this.handle_apply(&workers, &mut state, version))?;
                continue;
            }
            self.handle_payload("execute", |this| this.handle_execute(&workers, &mut state, &chain_id, version))?;

            let Some(decision) = self.read_header("pending", &[COMMIT, DISCARD])? else { break };
            self.handle_payload("commit or discard", |this| this.check_remaining_bytes(0))?;
            if decision == COMMIT {
                state.commit_block(&workers).context("commit")?;
            }
            self.write_reply(decision, &[])?;
        }
        Ok(())
    }

    /// Runs `handler`. If it fails, consumes the rest of the payload, so that the sender can finish its write.
    fn handle_payload<T>(
        &mut self,
        request_name: &'static str,
        handler: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        handler(self).context(request_name).inspect_err(|_| {
            let _ = io::copy(&mut self.input, &mut io::sink());
        })
    }

    fn handle_hello(&mut self) -> Result<(Workers, ChainId)> {
        let Hello { version, thread_count, chain_id } = self.read_record()?;
        self.max_version =
            RuleVersion::from_number(version).with_context(|| format!("version is {version}, expected 1 to 3"))?;
        ensure!(
            (1..=MAX_THREAD_COUNT).contains(&thread_count),
            "thread_count {thread_count} is outside 1 to {MAX_THREAD_COUNT}"
        );
        self.check_remaining_bytes(0)?;
        self.write_reply(HELLO, &[&version.to_le_bytes(), NAME.as_bytes()])?;
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Ok((Workers::new(core_count.min(thread_count as usize)), chain_id))
    }

    fn handle_import(&mut self, workers: &Workers) -> Result<State> {
        let length = self.input.limit() as usize;
        ensure!((1..=MAX_PATH_BYTES).contains(&length), "path length {length} is outside 1 to {MAX_PATH_BYTES}");
        let mut path = vec![0; length];
        self.input.read_exact(&mut path).context("cannot read the path")?;
        ensure!(!path.contains(&0), "path contains a NUL byte");
        let path = std::str::from_utf8(&path).context("path is not UTF-8")?;
        // The cause precedes the path, because a long message is truncated.
        let state = load_checkpoint(workers, path, self.max_version)
            .map_err(|error| anyhow!("{error:#} (checkpoint {path})"))?;
        self.write_reply(IMPORT, &[&state.committed.compute_root(workers)])?;
        Ok(state)
    }

    fn handle_apply(&mut self, workers: &Workers, state: &mut State, version: RuleVersion) -> Result<()> {
        let (reply_type, header) = match version {
            RuleVersion::One => {
                let (new_height, [change_count, id_count]) = (self.read_record()?, self.read_record::<[u32; 2]>()?);
                (APPLY, WriteSetHeader { new_height, change_count, id_count, ..WriteSetHeader::zeroed() })
            }
            RuleVersion::Two | RuleVersion::Three => (APPLY_2, self.read_record()?),
        };
        self.check_remaining_bytes(header.count_record_bytes()).with_context(|| format!("{header:?}"))?;
        apply_write_set(workers, &mut state.committed, &mut self.apply_buffers, version, &header, &mut self.input)?;
        self.write_reply(reply_type, &[&state.committed.compute_root(workers)])
    }

    fn handle_execute(
        &mut self,
        workers: &Workers,
        state: &mut State,
        chain_id: &ChainId,
        version: RuleVersion,
    ) -> Result<()> {
        let ExecuteHeader { height, time_ms, with_outputs, body_count } = self.read_record()?;
        let (body_count, max_count) = (body_count as usize, version.get_max_block_transactions());
        ensure!(with_outputs <= 1, "with_outputs is {with_outputs}, expected 0 or 1");
        ensure!(body_count <= max_count, "body_count {body_count} exceeds MAX_BLOCK_TRANSACTIONS {max_count}");
        let (reply_type, settings) = match version {
            RuleVersion::One => (EXECUTE, Settings::default()),
            RuleVersion::Two => (EXECUTE_2, self.read_settings()?),
            RuleVersion::Three => (EXECUTE_3, self.read_settings()?),
        };
        self.check_remaining_bytes(body_count * size_of::<Body>())
            .with_context(|| format!("body_count {body_count}"))?;

        let block = Block { version, chain_id, height, time_ms, body_count, settings };
        let result = state.execute_block(workers, &block, |bodies| {
            self.input.read_exact(bytemuck::cast_slice_mut(bodies)).context("cannot read the bodies")
        })?;
        let (outputs, mut parts) = (state.get_outputs(), vec![result.as_flattened()]);
        let counts =
            [outputs.receipts.len(), outputs.changes.len(), outputs.hold_changes.len()].map(|count| count as u32);
        if with_outputs == 1 {
            match &outputs.summary {
                Some(summary) => parts.extend([bytemuck::bytes_of(summary), cast_slice(&counts)]),
                None => parts.push(cast_slice(&counts[..2])),
            }
            parts.extend::<[&[u8]; 3]>([
                cast_slice(outputs.receipts),
                cast_slice(outputs.changes),
                cast_slice(outputs.hold_changes),
            ]);
        }
        self.write_reply(reply_type, &parts)
    }

    fn read_settings(&mut self) -> Result<Settings> {
        let [max_lifetime, hold_quota, issuer, member_count] = self.read_record::<[u32; 4]>()?;
        let max_lifetime = u64::from(max_lifetime);
        ensure!(
            (1..=LIFETIME_LIMIT).contains(&max_lifetime),
            "max_lifetime {max_lifetime} is outside 1 to {LIFETIME_LIMIT}"
        );
        ensure!(
            member_count <= u32::from(MAX_MEMBERS),
            "member_count {member_count} exceeds MAX_MEMBERS {MAX_MEMBERS}"
        );
        let members = (0..member_count).map(|_| self.read_record::<Member>()).collect::<Result<_>>();
        Ok(Settings {
            max_lifetime,
            hold_quota,
            issuer,
            members: members.with_context(|| format!("member_count {member_count}"))?,
        })
    }

    /// Reads and validates a frame header. Returns the frame's type, or `None` at the end of the input.
    fn read_header(&mut self, phase: &str, allowed_types: &[u8]) -> Result<Option<u8>> {
        self.input.set_limit(size_of::<FrameHeader>() as u64);
        if self.input.fill_buf().context("cannot read standard input")?.is_empty() {
            return Ok(None);
        }
        let FrameHeader { frame_type, length } = self.read_record().context("frame header")?;
        let last_type = match self.max_version {
            RuleVersion::One => DISCARD,
            RuleVersion::Two => EXECUTE_2,
            RuleVersion::Three => EXECUTE_3,
        };
        ensure!((HELLO..=last_type).contains(&frame_type), "unknown request type {frame_type}");
        ensure!(
            allowed_types.contains(&frame_type),
            "request type {frame_type} is not allowed in phase {phase}, expected one of {allowed_types:?}"
        );
        ensure!(length <= MAX_PAYLOAD_BYTES, "payload length {length} exceeds the limit {MAX_PAYLOAD_BYTES}");
        self.input.set_limit(length);
        Ok(Some(frame_type))
    }

    fn read_record<T: Pod>(&mut self) -> Result<T> {
        let (remaining, byte_count) = (self.input.limit(), size_of::<T>());
        ensure!(remaining >= byte_count as u64, "payload has {remaining} bytes, expected at least {byte_count}");
        let mut record = T::zeroed();
        self.input
            .read_exact(bytemuck::bytes_of_mut(&mut record))
            .with_context(|| format!("cannot read {byte_count} bytes"))?;
        Ok(record)
    }

    fn check_remaining_bytes(&self, expected: usize) -> Result<()> {
        let remaining = self.input.limit();
        ensure!(
            remaining == expected as u64,
            "payload has {remaining} bytes after its fixed fields, expected {expected}"
        );
        Ok(())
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
