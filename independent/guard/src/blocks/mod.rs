//! The block guard (guard.md, section 4), as a state machine without I/O.

mod ancestry;
mod attestation;
mod block_limit;
mod changes;
mod header;
mod input;
mod operations;
mod schedule;
mod staging;
mod validity;

use std::collections::VecDeque;

pub use attestation::Attestation;
pub use header::{Derivation, Parent};
pub use schedule::Schedule;

use crate::codec::{Codec, Reader};
use crate::crypto::{Hash, hash_parts, hash_value, tag};
use crate::error::Result;
use crate::formats::*;
use crate::membership::HashedMembership;
use crate::quorum::MAX_IMPLEMENTATIONS;
use crate::verdict::{Check, Denial, OrRefuse, Verdict};
use attestation::ExpectedExecution;
use input::Batch;

const MAX_APPROVED_BLOCKS: usize = 128;

struct ApprovedBlock {
    hash: Hash,
    height: u64,
    /// Absent before rule version 4, whose executors give no attestation.
    execution: Option<ExpectedExecution>,
}

/// What a header, or the genesis, fixes for its child.
#[derive(Clone, Copy)]
struct Commitments {
    id: BlockId,
    time_ms: u64,
    membership_hash: Hash,
    progress_hash: Hash,
}

pub struct BlockGuard {
    thread_count: usize,
    genesis: Commitments,
    /// The latest frame's membership and its encoding, so that one that does not change is decoded and hashed once.
    membership: HashedMembership,
    membership_bytes: Vec<u8>,
    approved_blocks: VecDeque<ApprovedBlock>,
}

impl BlockGuard {
    pub fn new(genesis: &Genesis, thread_count: usize) -> Self {
        let membership = HashedMembership::from(Membership::from_genesis(genesis));
        BlockGuard {
            thread_count,
            genesis: Commitments {
                id: genesis.compute_block_id(),
                time_ms: genesis.time_ms,
                membership_hash: membership.hash,
                progress_hash: hash_value(tag::PROGRESS, &Progress::from_genesis(genesis)),
            },
            membership_bytes: membership.membership.to_bytes(),
            membership,
            approved_blocks: VecDeque::new(),
        }
    }

    /// U14. An error means that `payload` does not decode.
    pub fn check_block(&mut self, payload: &[u8]) -> Result<Verdict> {
        let mut reader = Reader::new(payload);
        let parent_header: Option<Header> = reader.read()?;
        if !reader.skip_prefix(&self.membership_bytes) {
            let (membership, bytes) = reader.read_with_bytes()?;
            self.membership = HashedMembership { hash: hash_parts(&[&[tag::MEMBERSHIP], bytes]), membership };
            self.membership_bytes = bytes.to_vec();
        }
        let (progress, block) = reader.read()?;
        let batches = input::read_batches(&mut reader)?;
        reader.expect_end()?;

        Ok(self.verify_block(parent_header.as_ref(), &progress, &block, &batches).map(|approved| {
            self.approved_blocks.retain(|other| other.hash != approved.hash);
            self.approved_blocks.truncate(MAX_APPROVED_BLOCKS - 1);
            self.approved_blocks.push_front(approved);
            Vec::new()
        }))
    }

    fn verify_block(
        &self,
        parent_header: Option<&Header>,
        progress: &Progress,
        block: &Block,
        batches: &[Batch],
    ) -> Result<ApprovedBlock, Denial> {
        let Block { header, body } = block;
        let Commitments { id, time_ms, membership_hash, progress_hash } =
            parent_header.map_or(self.genesis, |parent| {
                let value = Value { block_hash: hash_value(tag::HEADER, parent), result: header.parent_result };
                Commitments {
                    id: BlockId { height: parent.height, value },
                    time_ms: parent.time_ms,
                    membership_hash: parent.next_membership_hash,
                    progress_hash: parent.next_progress_hash,
                }
            });
        require!(
            Header,
            self.membership.hash == membership_hash,
            "U14: height {} commits to another membership",
            id.height
        );
        require!(
            Header,
            hash_value(tag::PROGRESS, progress) == progress_hash,
            "U14: height {} commits to another progress",
            id.height
        );

        let parent = Parent { id, time_ms, membership: &self.membership, progress };
        let chain_id = self.genesis.id.value.block_hash;
        (parent.derive_header(chain_id, self.thread_count, body, header.round, header.time_ms))
            .and_then(|derivation| header::compare_headers(header, &derivation.header))
            .or_refuse(Check::Header)?;
        let input_digest = input::verify_batches(&parent, block, batches, self.thread_count).or_refuse(Check::Input)?;
        let execution = input_digest.map(|input_digest| ExpectedExecution {
            parent_root: header.parent_result.state_root,
            input_digest,
            implementations: self
                .membership
                .membership
                .implementations
                .iter()
                .take(MAX_IMPLEMENTATIONS)
                .cloned()
                .collect(),
        });
        Ok(ApprovedBlock { hash: hash_value(tag::HEADER, header), height: header.height, execution })
    }

    /// U15.
    pub fn check_vote(&self, vote: &Vote, attestations: &[Attestation]) -> Verdict {
        let Choice::Value(value) = &vote.choice else { return Ok(Vec::new()) };
        let block =
            self.approved_blocks.iter().find(|block| block.hash == value.block_hash).ok_or(Denial::UnknownBlock)?;
        require!(
            Header,
            vote.height == block.height,
            "U15: the vote has height {}, and its block {}",
            vote.height,
            block.height
        );
        require!(Attested, vote.attested != 0, "U15: the vote attests no implementation");
        if let Some(execution) = &block.execution {
            execution.check_attested_set(vote.attested, &value.result, attestations)?;
        }
        Ok(Vec::new())
    }
}
