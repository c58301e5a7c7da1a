//! Framing, phases and request dispatch (X1 to X18).

use std::io::{self, BufRead, BufReader, BufWriter, Read, Take, Write};

use anyhow::{Context, Result, anyhow, ensure};
use bytemuck::{Pod, Zeroable, cast_slice};

use crate::attestation::{BlockInput, RootStack};
use crate::checkpoint::load_checkpoint;
use crate::records::{
    Block, Body, ChainId, Digest, LIFETIME_LIMIT, MAX_ASSETS, MAX_MEMBERS, Member, RuleVersion, Settings,
};
use crate::state::State;
use crate::workers::Workers;
use crate::write_set::{ApplyBuffers, OrderWriteSetHeader, WriteSetHeader, apply_order_write_set, apply_write_set};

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
const APPLY_4: u8 = 10;
const EXECUTE_4: u8 = 11;
const APPLY_PARTIAL: u8 = 12;
const EXECUTE_PARTIAL: u8 = 13;
const ATTEST: u8 = 14;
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
    /// The bytes that `read_record` has read from the current payload.
    field_bytes: Vec<u8>,
    block_input: BlockInput,
    roots: RootStack,
    /// Whether `attest` followed the last block of version 4. It only schedules work, and never affects a reply.
    expects_attest: bool,
}

/// `request_type` is that of an `apply` or an `execute`.
fn get_rule_version(request_type: u8) -> RuleVersion {
    match request_type {
        APPLY | EXECUTE => RuleVersion::One,
        APPLY_2 | EXECUTE_2 => RuleVersion::Two,
        EXECUTE_3 => RuleVersion::Three,
        _ => RuleVersion::Four,
    }
}

/// Serves requests until `input` ends between frames (X3). Writes a failure reply (X2) before it returns an error.
pub fn serve_requests(input: impl Read + Send, output: impl Write) -> Result<()> {
    let mut connection = Connection {
        input: BufReader::new(input).take(0),
        output: BufWriter::new(output),
        max_version: RuleVersion::One,
        apply_buffers: ApplyBuffers::default(),
        field_bytes: Vec::new(),
        block_input: BlockInput::default(),
        roots: RootStack::default(),
        expects_attest: true,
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

        let (ready_types, attestable_types): (&[u8], &[u8]) = if state.committed.accounts.is_partial() {
            (&[APPLY_PARTIAL, EXECUTE_PARTIAL], &[ATTEST, COMMIT, DISCARD, EXECUTE_PARTIAL])
        } else {
            (&[APPLY, EXECUTE, APPLY_2, EXECUTE_2, EXECUTE_3, APPLY_4, EXECUTE_4], &[ATTEST, COMMIT, DISCARD])
        };
        // The execution result of the previous request, if that had type 11 or 13.
        let mut attestable_result = None;
        loop {
            // The vote waits for the attestation, so the merge follows it. If the merge fails, the block has had its
            // reply, so the error is the reply to the next request.
            if attestable_result.is_none() || !self.expects_attest {
                state.stack_block(&workers).context("execute")?;
            }
            let pending_types = &attestable_types[usize::from(attestable_result.is_none())..];
            let (phase, allowed_types) =
                if state.has_pending_block() { ("pending", pending_types) } else { ("ready", ready_types) };
            let Some(request_type) = self.read_header(phase, allowed_types)? else { return Ok(()) };
            if let Some(result) = attestable_result.take() {
                self.expects_attest = request_type == ATTEST;
                if self.expects_attest {
                    self.handle_payload("attest", |this| this.handle_attest(&result))?;
                    continue;
                }
                self.handle_payload("execute", |_| state.stack_block(&workers))?;
            }
            match request_type {
                COMMIT | DISCARD => {
                    self.handle_payload("commit or discard", |this| this.check_remaining_bytes(0))?;
                    if request_type == COMMIT {
                        state.commit_block(&workers).context("commit")?;
                        self.roots.commit_oldest_block();
                    } else {
                        state.discard_block(&workers).context("discard")?;
                        self.roots.discard_newest_block();
                    }
                    self.write_reply(request_type, &[])?;
                }
                APPLY | APPLY_2 | APPLY_4 | APPLY_PARTIAL => {
                    self.handle_payload("apply", |this| this.handle_apply(&workers, &mut state, request_type))?
                }
                _ => {
                    let result = self.handle_payload("execute", |this| {
                        this.handle_execute(&workers, &mut state, &chain_id, request_type)
                    })?;
                    self.roots.push_root(result[0]);
                    attestable_result = matches!(request_type, EXECUTE_4 | EXECUTE_PARTIAL).then_some(result);
                }
            }
        }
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
            RuleVersion::from_number(version).with_context(|| format!("version is {version}, expected 1 to 4"))?;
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
        self.write_root_reply(IMPORT, state.committed.compute_root(workers))?;
        Ok(state)
    }

    fn handle_apply(&mut self, workers: &Workers, state: &mut State, request_type: u8) -> Result<()> {
        let version = get_rule_version(request_type);
        let header = match version {
            RuleVersion::One => {
                let (new_height, [change_count, id_count]) = (self.read_record()?, self.read_record::<[u32; 2]>()?);
                WriteSetHeader { new_height, change_count, id_count, ..WriteSetHeader::zeroed() }
            }
            RuleVersion::Two | RuleVersion::Three => self.read_record()?,
            RuleVersion::Four => return self.handle_order_apply(workers, state, request_type),
        };
        self.check_remaining_bytes(header.count_record_bytes()).with_context(|| format!("{header:?}"))?;
        apply_write_set(workers, &mut state.committed, &mut self.apply_buffers, version, &header, &mut self.input)?;
        self.write_root_reply(request_type, state.committed.compute_root(workers))
    }

    fn handle_order_apply(&mut self, workers: &Workers, state: &mut State, request_type: u8) -> Result<()> {
        let [new_height, floor_ms, carry_second] = self.read_record::<[u64; 3]>()?;
        let partial_totals = (request_type == APPLY_PARTIAL).then(|| self.read_record()).transpose()?;
        let (seal_cursor, [change_count, addition_count, hold_change_count]) =
            (self.read_record()?, self.read_record::<[u32; 3]>()?);
        let header = OrderWriteSetHeader {
            new_height,
            floor_ms,
            carry_second,
            partial_totals,
            seal_cursor,
            change_count,
            addition_count,
            hold_change_count,
        };
        self.check_remaining_bytes(header.count_record_bytes()).with_context(|| format!("{header:?}"))?;
        apply_order_write_set(workers, &mut state.committed, &mut self.apply_buffers, &header, &mut self.input)?;
        self.write_root_reply(request_type, state.committed.compute_root(workers))
    }

    fn handle_execute(
        &mut self,
        workers: &Workers,
        state: &mut State,
        chain_id: &ChainId,
        request_type: u8,
    ) -> Result<[Digest; 3]> {
        let version = get_rule_version(request_type);
        let ExecuteHeader { height, time_ms, with_outputs, body_count } = self.read_record()?;
        let (body_count, max_count) = (body_count as usize, version.get_max_block_transactions());
        ensure!(with_outputs <= 1, "with_outputs is {with_outputs}, expected 0 or 1");
        ensure!(body_count <= max_count, "body_count {body_count} exceeds MAX_BLOCK_TRANSACTIONS {max_count}");
        let settings = if version == RuleVersion::One { Settings::default() } else { self.read_settings(version)? };
        let body_bytes = body_count * size_of::<Body>();
        let witness_bytes =
            if request_type == EXECUTE_PARTIAL { (self.input.limit() as usize).saturating_sub(body_bytes) } else { 0 };
        self.check_remaining_bytes(body_bytes + witness_bytes).with_context(|| format!("body_count {body_count}"))?;

        let block = Block { version, chain_id, height, time_ms, body_count, witness_bytes, settings };
        self.block_input.swap_fields(&mut self.field_bytes);
        state.read_block(workers, &block, &mut self.block_input.bodies, &mut self.input)?;
        let mut execute = |bodies: &[Body]| state.execute_block(workers, &block, bodies, &mut self.input);
        let result = if version == RuleVersion::Four && self.expects_attest {
            self.block_input.hash_during(workers, execute)?
        } else {
            execute(&self.block_input.bodies)?
        };
        let (outputs, mut parts) = (state.get_outputs(), vec![result.as_flattened()]);
        let (seal, sealed_keys) = state.get_seal();
        let counts = [outputs.receipts.len(), outputs.changes.len(), outputs.hold_changes.len(), sealed_keys.len()]
            .map(|count| count as u32);
        if with_outputs == 1 {
            match &outputs.summary {
                Some(summary) if version == RuleVersion::Four => {
                    parts.extend([bytemuck::bytes_of(summary), cast_slice(&seal), cast_slice(&counts)])
                }
                Some(summary) => parts.extend([bytemuck::bytes_of(summary), cast_slice(&counts[..3])]),
                None => parts.push(cast_slice(&counts[..2])),
            }
            parts.extend::<[&[u8]; 3]>([
                cast_slice(outputs.receipts),
                cast_slice(outputs.changes),
                cast_slice(outputs.hold_changes),
            ]);
            if version == RuleVersion::Four {
                parts.push(cast_slice(sealed_keys));
            }
        }
        self.write_reply(request_type, &parts).map(|()| result)
    }

    fn handle_attest(&mut self, result: &[Digest; 3]) -> Result<()> {
        self.check_remaining_bytes(0)?;
        let attestation = self.block_input.compute_attestation(self.roots.get_parent_root(), result, NAME);
        self.write_reply(ATTEST, &[attestation.as_flattened()])
    }

    /// Replies to `import` or `apply`, and records `state_root` for later attestations.
    fn write_root_reply(&mut self, request_type: u8, state_root: Digest) -> Result<()> {
        self.roots.reset_root(state_root);
        self.write_reply(request_type, &[&state_root])
    }

    fn read_settings(&mut self, version: RuleVersion) -> Result<Settings> {
        let window_settings = if version == RuleVersion::Four {
            let [lifetime_ms, max_floor_step_ms] = self.read_record::<[u32; 2]>()?.map(u64::from);
            Settings { lifetime_ms, max_floor_step_ms, window_limit: self.read_record()?, ..Settings::default() }
        } else {
            let max_lifetime = u64::from(self.read_record::<u32>()?);
            ensure!(
                (1..=LIFETIME_LIMIT).contains(&max_lifetime),
                "max_lifetime {max_lifetime} is outside 1 to {LIFETIME_LIMIT}"
            );
            Settings { max_lifetime, ..Settings::default() }
        };
        let hold_quota = self.read_record()?;
        let (is_perimeter_closed, issuers, member_count) = if version == RuleVersion::Four {
            let [is_perimeter_closed, issuer_count, member_count] = self.read_record::<[u32; 3]>()?;
            ensure!(is_perimeter_closed <= 1, "is_perimeter_closed is {is_perimeter_closed}, expected 0 or 1");
            ensure!(
                (1..=MAX_ASSETS).contains(&issuer_count),
                "issuer_count {issuer_count} is outside 1 to {MAX_ASSETS}"
            );
            let issuers = (0..issuer_count).map(|_| self.read_record()).collect::<Result<_>>();
            (is_perimeter_closed == 1, issuers.with_context(|| format!("issuer_count {issuer_count}"))?, member_count)
        } else {
            let [issuer, member_count] = self.read_record::<[u32; 2]>()?;
            (false, vec![issuer], member_count)
        };
        ensure!(
            member_count <= u32::from(MAX_MEMBERS),
            "member_count {member_count} exceeds MAX_MEMBERS {MAX_MEMBERS}"
        );
        let members = (0..member_count).map(|_| self.read_record::<Member>()).collect::<Result<_>>();
        Ok(Settings {
            hold_quota,
            is_perimeter_closed,
            issuers,
            members: members.with_context(|| format!("member_count {member_count}"))?,
            ..window_settings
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
            RuleVersion::Four => ATTEST,
        };
        ensure!((HELLO..=last_type).contains(&frame_type), "unknown request type {frame_type}");
        ensure!(
            allowed_types.contains(&frame_type),
            "request type {frame_type} is not allowed in phase {phase}, expected one of {allowed_types:?}"
        );
        ensure!(length <= MAX_PAYLOAD_BYTES, "payload length {length} exceeds the limit {MAX_PAYLOAD_BYTES}");
        self.input.set_limit(length);
        self.field_bytes.clear();
        Ok(Some(frame_type))
    }

    fn read_record<T: Pod>(&mut self) -> Result<T> {
        let (remaining, byte_count) = (self.input.limit(), size_of::<T>());
        ensure!(remaining >= byte_count as u64, "payload has {remaining} bytes, expected at least {byte_count}");
        let mut record = T::zeroed();
        self.input
            .read_exact(bytemuck::bytes_of_mut(&mut record))
            .with_context(|| format!("cannot read {byte_count} bytes"))?;
        self.field_bytes.extend_from_slice(bytemuck::bytes_of(&record));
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
