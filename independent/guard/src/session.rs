//! The conversation with the host: frames, roles, and when the record is synced (U1, U2).

use std::fs::File;
use std::io::{Read, Write};

use crate::blocks::BlockGuard;
use crate::codec::{Codec, Reader};
use crate::error::Result;
use crate::formats::Genesis;
use crate::record_file::RecordFile;
use crate::signing::{Record, Request, SigningGuard};
use crate::verdict::write_verdict;

pub mod frame_type {
    pub const START_SIGNING: u8 = 1;
    pub const START_BLOCKS: u8 = 2;
    pub const REQUEST: u8 = 3;
    pub const MERGE: u8 = 4;
    pub const PREPARE: u8 = 5;
    pub const CHECK_BLOCK: u8 = 6;
    pub const CHECK_VOTE: u8 = 7;
    pub const FAILURE: u8 = 255;
}
use frame_type::*;

const PROTOCOL_VERSION: u32 = 1;
const FRAME_HEADER_BYTES: u64 = 9;
const MAX_FAILURE_BYTES: usize = 4096;
/// Above the largest valid block: 524,288 batches of one transaction.
const MAX_BLOCK_FRAME_BYTES: u64 = 256 << 20;
/// Above the largest frame that a node may send to its signer, which has 8 MiB.
const MAX_OTHER_FRAME_BYTES: u64 = 32 << 20;

enum Role {
    Signing(Box<SigningGuard>, RecordFile),
    Blocks(Box<BlockGuard>),
}

/// `F` supplies the record file, which only the signing role has.
pub struct Session<F> {
    open_record: F,
    role: Option<Role>,
}

impl<F: FnMut() -> Result<File>> Session<F> {
    pub fn new(open_record: F) -> Self {
        Session { open_record, role: None }
    }

    /// Serves frames until the input ends. After an error, which it also sends as a failure, the process must exit.
    pub fn serve_frames(&mut self, mut input: impl Read, mut output: impl Write) -> Result<()> {
        self.serve_until_failure(&mut input, &mut output).inspect_err(|error| {
            // The host may be gone, and the exit status reports the failure too.
            let _ = write_frame(&mut output, FAILURE, error.to_text(MAX_FAILURE_BYTES).as_bytes());
        })
    }

    fn serve_until_failure(&mut self, input: &mut impl Read, output: &mut impl Write) -> Result<()> {
        let mut buffer = Vec::new();
        while read_up_to(input, FRAME_HEADER_BYTES, &mut buffer)? > 0 {
            let (frame_type, length) =
                <(u8, u64)>::from_bytes(&buffer).map_err(|_| error!("the input ends inside a frame"))?;
            self.check_frame_header(frame_type, length)?;
            ensure!(read_up_to(input, length, &mut buffer)? as u64 == length, "the input ends inside a frame");
            if let Some(reply) = self.handle_frame(frame_type, &buffer)? {
                write_frame(output, frame_type, &reply)?;
            }
        }
        Ok(())
    }

    fn check_frame_header(&self, frame_type: u8, length: u64) -> Result<()> {
        let allowed_types = match self.role {
            None => START_SIGNING..=START_BLOCKS,
            Some(Role::Signing(..)) => REQUEST..=PREPARE,
            Some(Role::Blocks(..)) => CHECK_BLOCK..=CHECK_VOTE,
        };
        ensure!(allowed_types.contains(&frame_type), "unexpected frame type {frame_type}, expected {allowed_types:?}");
        let max_length = if frame_type == CHECK_BLOCK { MAX_BLOCK_FRAME_BYTES } else { MAX_OTHER_FRAME_BYTES };
        ensure!(length <= max_length, "a frame of type {frame_type} has {length} bytes, above {max_length}");
        Ok(())
    }

    /// Returns the reply's payload, if the frame has one. An error is a failure.
    pub fn handle_frame(&mut self, frame_type: u8, payload: &[u8]) -> Result<Option<Vec<u8>>> {
        let mut reply = Vec::new();
        match (&mut self.role, frame_type) {
            (None, START_SIGNING) => reply = self.start_signing(payload)?,
            (None, START_BLOCKS) => {
                let (thread_count, genesis) = read_start_frame(payload)?;
                self.role = Some(Role::Blocks(Box::new(BlockGuard::new(&genesis, thread_count))));
            }
            (Some(Role::Signing(guard, file)), REQUEST) => reply = handle_request(guard, file, payload)?,
            (Some(Role::Signing(guard, file)), MERGE) => reply = handle_merge(guard, file, payload)?,
            (Some(Role::Signing(guard, _)), PREPARE) => {
                guard.prepare_certificate(&Codec::from_bytes(payload)?);
                return Ok(None);
            }
            (Some(Role::Blocks(guard)), CHECK_BLOCK) => write_verdict(&guard.check_block(payload)?, &mut reply),
            (Some(Role::Blocks(guard)), CHECK_VOTE) => {
                let (vote, attestations): (_, Vec<_>) = Codec::from_bytes(payload)?;
                write_verdict(&guard.check_vote(&vote, &attestations), &mut reply);
            }
            _ => return Err(error!("unexpected frame type {frame_type}")),
        }
        Ok(Some(reply))
    }

    fn start_signing(&mut self, payload: &[u8]) -> Result<Vec<u8>> {
        let (thread_count, (key, genesis)): (_, (_, Genesis)) = read_start_frame(payload)?;
        let file = RecordFile::load_from((self.open_record)()?, genesis.compute_block_id().value.block_hash)?;
        let record = file.get_value().and_then(|value| Record::from_bytes(value).ok());
        let guard = SigningGuard::new(&genesis, key, thread_count, record);
        let reply = guard.get_status().to_bytes();
        self.role = Some(Role::Signing(Box::new(guard), file));
        Ok(reply)
    }
}

/// Returns the thread count and the fields that follow it.
fn read_start_frame<T: Codec>(payload: &[u8]) -> Result<(usize, T)> {
    let mut reader = Reader::new(payload);
    let (version, thread_count): (u32, u32) = reader.read()?;
    ensure!(version == PROTOCOL_VERSION, "unsupported protocol version {version}, expected {PROTOCOL_VERSION}");
    ensure!((1..=1024).contains(&thread_count), "thread_count {thread_count} is outside 1 to 1024");
    let fields = reader.read()?;
    reader.expect_end()?;
    Ok((thread_count as usize, fields))
}

fn handle_request(guard: &mut SigningGuard, file: &mut RecordFile, payload: &[u8]) -> Result<Vec<u8>> {
    let request = Request::from_bytes(payload)?;
    let may_defer_sync = matches!(request, Request::EnterHeight(..) | Request::EnterRound(_) | Request::GetStatus);
    let was_complete = guard.get_limits().is_complete;
    let verdict = guard.handle_request(request);
    if !may_defer_sync || guard.get_limits().is_complete != was_complete {
        file.store_value(guard.encode_record())?;
    }
    let mut reply = guard.get_status().to_bytes();
    write_verdict(&verdict, &mut reply);
    Ok(reply)
}

fn handle_merge(guard: &mut SigningGuard, file: &mut RecordFile, payload: &[u8]) -> Result<Vec<u8>> {
    let (seed, limits) = Codec::from_bytes(payload)?;
    let verdict = guard.merge_limits(seed, limits).map(|()| Vec::new());
    file.store_value(guard.encode_record())?;
    let mut reply = guard.get_status().to_bytes();
    write_verdict(&verdict, &mut reply);
    guard.get_limits().write_to(&mut reply);
    Ok(reply)
}

/// Replaces the content of `buffer`, which grows only as bytes arrive.
fn read_up_to(input: &mut impl Read, length: u64, buffer: &mut Vec<u8>) -> Result<usize> {
    buffer.clear();
    input.take(length).read_to_end(buffer).map_err(|cause| error!("cannot read a frame: {cause}"))
}

fn write_frame(output: &mut impl Write, frame_type: u8, payload: &[u8]) -> Result<()> {
    let mut frame = (frame_type, payload.len() as u64).to_bytes();
    frame.extend_from_slice(payload);
    output.write_all(&frame).and_then(|()| output.flush()).map_err(|cause| error!("cannot write a reply: {cause}"))
}
