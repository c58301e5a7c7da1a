//! A holder obtains the start of an owner's branch, whatever else uses up that lane's backlog quota (C29, C30).

use std::sync::Arc;

use qledger_mempool::MAX_BLOCKED_HEIGHTS;
use qledger_replica::{Effect, Settings};
use qledger_types::testing::derive_validator_key;
use qledger_types::{Batch, BatchRequest, Hash, LaneTip, Message, PeerStatus, Records, Transaction, ValidatorId};

use crate::fixture::{CHAIN_ID, Fixture, Options, build_empty_block};

const HOLDER: ValidatorId = 0;
const OWNER: ValidatorId = 1;
/// With its slack, the holder's quota admits three batches.
const BACKLOG_LIMIT: u64 = 1000;
const BATCH_TRANSACTION_COUNT: usize = 2000;

fn get_tip(batch: &Batch) -> LaneTip {
    LaneTip { sequence: batch.get_header().sequence, hash: batch.compute_hash() }
}

fn list_hashes(batches: &[Arc<Batch>]) -> Vec<Hash> {
    batches.iter().map(|batch| batch.compute_hash()).collect()
}

fn seal_branch(payload_byte: u8, batch_count: usize) -> Vec<Arc<Batch>> {
    let bytes = vec![payload_byte; BATCH_TRANSACTION_COUNT * size_of::<Transaction>()];
    let (transactions, mut head) = (Records::from_bytes(bytes).unwrap(), LaneTip::EMPTY);
    let seal_next = |_| {
        let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(OWNER), OWNER, head, transactions.clone());
        head = get_tip(&batch);
        Arc::new(batch)
    };
    (0..batch_count).map(seal_next).collect()
}

struct Pair {
    holder: Fixture,
    owner: Fixture,
    branch: Vec<Arc<Batch>>,
    /// The holder's batches, in the order of their admission.
    held_hashes: Vec<Hash>,
    request_count: usize,
}

impl Pair {
    /// The owner holds `branch` and has announced its head. Before that, the holder received `held`.
    fn boot_validators(branch: Vec<Arc<Batch>>, held: &[Arc<Batch>]) -> Self {
        let settings = Settings { backlog_limit: BACKLOG_LIMIT, ..Settings::default() };
        let mut holder = Fixture::boot_validator(HOLDER, Options { settings, ..Options::default() });
        let mut owner = Fixture::boot_validator(OWNER, Options::default());
        holder.complete_recovery();
        held.iter().for_each(|batch| holder.deliver_message(OWNER, Message::Batch(batch.clone())));
        branch.iter().for_each(|batch| owner.deliver_message(HOLDER, Message::Batch(batch.clone())));
        let lane_head = get_tip(branch.last().unwrap());
        let status = PeerStatus { finalized_height: 0, round: 0, lane_head, is_diverged: false };
        holder.deliver_message(OWNER, Message::Status(status));
        Self { holder, owner, branch, held_hashes: Vec::new(), request_count: 0 }
    }

    fn request_hashes(&mut self, request: BatchRequest) -> Vec<Hash> {
        self.owner.deliver_message(HOLDER, Message::BatchRequest(request));
        let replies = self.owner.take_effects(|effect| match effect {
            Effect::SendBatches { batches, .. } => Some(batches),
            _ => None,
        });
        replies.concat()
    }

    /// Answers the holder's requests to the owner, and records what it stores and drops.
    fn apply_holder_effects(&mut self) {
        for effect in self.holder.take_effects(Some) {
            match effect {
                Effect::StoreBatch { batch, .. } => self.held_hashes.push(batch.compute_hash()),
                Effect::DropBatches { batches, .. } => self.held_hashes.retain(|hash| !batches.contains(hash)),
                Effect::Send { message: Message::BatchRequest(request), .. } => {
                    self.request_count += 1;
                    for hash in self.request_hashes(request) {
                        let batch = self.branch.iter().find(|batch| batch.compute_hash() == hash).unwrap();
                        self.holder.deliver_message(OWNER, Message::Batch(batch.clone()));
                    }
                }
                _ => {}
            }
        }
    }

    /// Finalizes blocks that include no batch, 250 ms apart.
    fn finalize_blocks(&mut self, block_count: u64) {
        for _ in 0..block_count {
            self.holder.fetch_block(build_empty_block(&self.holder.tip, 0, self.holder.now.unix_ms));
            self.apply_holder_effects();
        }
    }
}

#[test]
fn abandoned_branches_give_way_to_the_announced_one() {
    let abandoned: Vec<_> = (2..5).flat_map(|payload_byte| seal_branch(payload_byte, 1)).collect();
    let mut pair = Pair::boot_validators(seal_branch(1, 1), &abandoned);
    pair.finalize_blocks(MAX_BLOCKED_HEIGHTS);
    assert_eq!(pair.held_hashes, list_hashes(&abandoned));
    pair.finalize_blocks(4);
    assert_eq!(pair.held_hashes, list_hashes(&pair.branch));
}

/// A fetch by hash starts with the newest batches, which no block can include without the older ones.
#[test]
fn gap_beyond_the_quota_is_fetched_oldest_first() {
    let mut pair = Pair::boot_validators(seal_branch(1, 40), &[]);
    pair.finalize_blocks(MAX_BLOCKED_HEIGHTS + 4);
    assert_eq!(pair.held_hashes, list_hashes(&pair.branch[..3]));
}

#[test]
fn refused_reply_is_not_requested_again_before_the_timeout() {
    let mut pair = Pair::boot_validators(seal_branch(1, 1), &seal_branch(2, 3));
    pair.holder.advance_time(300);
    (0..10).for_each(|_| pair.apply_holder_effects());
    assert_eq!(pair.request_count, 1);
}

#[test]
fn request_without_a_hash_returns_the_held_part_of_its_range() {
    let mut pair = Pair::boot_validators(seal_branch(1, 40), &[]);
    let hashes = list_hashes(&pair.branch);
    let cases = [(5, 2, 3..5), (2, 9, 0..2), (42, 4, 38..40), (40, u32::MAX, 8..40), (0, 1, 0..0), (u64::MAX, 1, 0..0)];
    for (sequence, batch_count, expected) in cases {
        let request = BatchRequest { lane: OWNER, tip: LaneTip { sequence, hash: Hash::ZERO }, batch_count };
        assert_eq!(pair.request_hashes(request), hashes[expected], "{request:?}");
    }
}
