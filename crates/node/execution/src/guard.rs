//! The frames of `spec/guard.md` as blocking calls. Every reply of a guard is untrusted input.

use std::fs::File;
use std::io;
use std::process::Stdio;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_signer::{Attestation, GuardStatus, Limits, Request, SigningGuard, Verdict};
use qledger_types::{Batch, Block, Certificate, Genesis, Hash, Header, PublicKey, Registry, Vote, encode};
use zerocopy::IntoBytes;

use crate::pipe::{ExecutorError, Grant, Pipe, Program, Result};

const PROTOCOL_VERSION: u32 = 1;
pub const START_SIGNING: u8 = 1;
pub const START_BLOCKS: u8 = 2;
pub const REQUEST: u8 = 3;
pub const MERGE: u8 = 4;
pub const PREPARE: u8 = 5;
pub const CHECK_BLOCK: u8 = 6;
pub const CHECK_VOTE: u8 = 7;

/// Above a merge's reply with the certificates of 2,048 validators and the largest block.
const MAX_REPLY_BYTES: usize = 8 << 20;
/// Includes a sync on a saturated disk, and a start that competes with the rest of a machine's start-up.
const BASE_TIMEOUT: Duration = Duration::from_secs(30);
const TIMEOUT_PER_TRANSACTION: Duration = Duration::from_micros(50);

/// A running guard. It is killed on drop. After an error it is unusable.
pub struct GuardProcess {
    pipe: Pipe,
    /// The kernel kills a child when the thread that started it ends. That thread waits for this sender's drop.
    _parent_thread: mpsc::Sender<()>,
}

pub fn encode_signing_start(genesis: &Genesis, key: &PublicKey, thread_count: usize) -> Vec<u8> {
    encode(&(PROTOCOL_VERSION, thread_count as u32, key, genesis))
}

pub fn encode_blocks_start(genesis: &Genesis, thread_count: usize) -> Vec<u8> {
    encode(&(PROTOCOL_VERSION, thread_count as u32, genesis))
}

/// What precedes the batches in the payload of U14. `registry` is the one that `parent` commits to.
pub fn encode_block_start(parent: Option<&Header>, registry: &Registry, block: &Block, batch_count: usize) -> Vec<u8> {
    encode(&(parent, registry, block, batch_count as u32))
}

impl GuardProcess {
    /// Sends no frame. `record` becomes the guard's descriptor 3.
    pub fn spawn(program: &Program, thread_count: usize, record: Option<File>) -> Result<Self> {
        let (program, (pipe_sender, pipes), (parent_thread, drops)) =
            (program.clone(), mpsc::channel(), mpsc::channel());
        std::thread::Builder::new().name("guard-parent".into()).spawn(move || {
            let grant = record.as_ref().map_or(Grant::Checkpoint(None), Grant::Record);
            drop(pipe_sender.send(Pipe::spawn(&program, thread_count, grant, Stdio::piped(), Arc::default())));
            _ = drops.recv();
        })?;
        Ok(Self { pipe: pipes.recv().map_err(io::Error::other)??, _parent_thread: parent_thread })
    }

    pub fn start_signing(
        program: &Program,
        thread_count: usize,
        genesis: &Genesis,
        key: &PublicKey,
        record: File,
    ) -> Result<Self> {
        let mut process = Self::spawn(program, thread_count, Some(record))?;
        process.send_frame(START_SIGNING, &encode_signing_start(genesis, key, thread_count))?;
        process.read_frame::<GuardStatus>(START_SIGNING).map(|_| process)
    }

    pub fn start_blocks(program: &Program, thread_count: usize, genesis: &Genesis) -> Result<Self> {
        let mut process = Self::spawn(program, thread_count, None)?;
        process.send_frame(START_BLOCKS, &encode_blocks_start(genesis, thread_count))?;
        process.read_frame(START_BLOCKS).map(|()| process)
    }

    pub fn send_frame(&mut self, frame_type: u8, payload: &[u8]) -> Result<()> {
        self.pipe.send_request(frame_type, &[payload], BASE_TIMEOUT)
    }

    pub fn read_frame<T: BorshDeserialize>(&mut self, frame_type: u8) -> Result<T> {
        borsh::from_slice(&self.pipe.read_reply(frame_type, MAX_REPLY_BYTES)?)
            .map_err(|error| ExecutorError::Protocol(format!("its reply of type {frame_type} is invalid: {error}")))
    }

    fn exchange_frames<T: BorshDeserialize>(&mut self, frame_type: u8, payload: &impl BorshSerialize) -> Result<T> {
        self.send_frame(frame_type, &encode(payload))?;
        self.read_frame(frame_type)
    }

    /// U11.
    pub fn prepare_certificate(&mut self, certificate: &Certificate) -> Result<()> {
        self.send_frame(PREPARE, &encode(certificate))
    }

    /// U14. `registry` is the one that `parent` commits to.
    pub fn check_block(
        &mut self,
        parent: Option<&Header>,
        registry: &Registry,
        block: &Block,
        batches: &[Arc<Batch>],
    ) -> Result<Verdict> {
        let start = encode_block_start(parent, registry, block, batches.len());
        let parts = Vec::from_iter(
            batches.iter().map(|batch| (encode(&batch.get_header().content), batch.get_transactions().as_bytes())),
        );
        let length = start.len() + parts.iter().map(|(header, rows)| header.len() + rows.len()).sum::<usize>();
        let transaction_count: u32 = batches.iter().map(|batch| batch.get_header().transaction_count).sum();
        self.pipe.begin_request(CHECK_BLOCK, length, BASE_TIMEOUT + TIMEOUT_PER_TRANSACTION * transaction_count)?;
        self.pipe.write_bytes(&start)?;
        for (header, rows) in &parts {
            self.pipe.write_bytes(header)?;
            // `batches` outlives the reply, and after an error nothing trusts this process.
            self.pipe.splice_part(rows)?;
        }
        self.read_frame(CHECK_BLOCK)
    }

    /// U15.
    pub fn check_vote(&mut self, vote: &Vote, attestations: &[Attestation]) -> Result<Verdict> {
        self.exchange_frames(CHECK_VOTE, &(vote, attestations))
    }
}

impl SigningGuard for GuardProcess {
    type Error = ExecutorError;

    fn send_request(&mut self, request: &Request) -> Result<()> {
        self.send_frame(REQUEST, &encode(request))
    }

    fn read_reply(&mut self) -> Result<(GuardStatus, Verdict)> {
        self.read_frame(REQUEST)
    }

    fn merge_limits(&mut self, seed: &Hash, limits: &Limits) -> Result<(GuardStatus, Verdict, Limits)> {
        self.exchange_frames(MERGE, &(seed, limits))
    }
}
