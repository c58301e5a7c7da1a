//! A holder obtains the start of an owner's branch, whatever else uses up that lane's backlog quota (C29).

use std::sync::Arc;

use qledger_mempool::RESERVE_RENEWAL_HEIGHTS;
use qledger_replica::{Effect, Event, Settings};
use qledger_types::testing::derive_validator_key;
use qledger_types::{Batch, BatchRequest, Body, Hash, LaneCut, LaneTip, Message, Records, Transaction, ValidatorId};

use crate::fixture::{CHAIN_ID, Fixture, Options, build_block, build_empty_block, get_validator_key};

const HOLDER: ValidatorId = 0;
const OWNER: ValidatorId = 1;
/// With its slack, the holder's quota admits three batches, and its reserve one more.
const BACKLOG_LIMIT: u64 = 1000;
const BATCH_TRANSACTION_COUNT: usize = 2000;

fn get_tip(batch: &Batch) -> LaneTip {
    LaneTip { sequence: batch.get_header().sequence, hash: batch.compute_hash() }
}

fn list_hashes(batches: &[Arc<Batch>]) -> Vec<Hash> {
    batches.iter().map(|batch| batch.compute_hash()).collect()
}

fn seal_branch(payload_byte: u8, batch_count: usize) -> Vec<Arc<Batch>> {
    seal_descendants(LaneTip::EMPTY, payload_byte, batch_count, BATCH_TRANSACTION_COUNT)
}

fn seal_descendants(mut head: LaneTip, payload_byte: u8, batch_count: usize, batch_size: usize) -> Vec<Arc<Batch>> {
    let transactions = Records::from_bytes(vec![payload_byte; batch_size * size_of::<Transaction>()]).unwrap();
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
    owner_batches: Vec<Arc<Batch>>,
    /// The holder's batches, in the order of their admission.
    held_hashes: Vec<Hash>,
    request_count: usize,
}

impl Pair {
    /// The owner holds `branch` and has announced its head. Before that, the holder received `held`.
    fn boot_validators(branch: Vec<Arc<Batch>>, held: &[Arc<Batch>]) -> Self {
        let settings = Settings { backlog_limit: BACKLOG_LIMIT, ..Settings::default() };
        let mut holder = Fixture::boot_validator(HOLDER, Options { settings, ..Options::default() });
        holder.complete_recovery();
        held.iter().for_each(|batch| holder.deliver_message(OWNER, Message::Batch(batch.clone())));
        let owner = Fixture::boot_validator(OWNER, Options::default());
        let mut pair = Self { holder, owner, owner_batches: Vec::new(), held_hashes: Vec::new(), request_count: 0 };
        pair.announce_branch(branch);
        pair
    }

    fn announce_branch(&mut self, branch: Vec<Arc<Batch>>) {
        branch.iter().for_each(|batch| self.owner.deliver_message(HOLDER, Message::Batch(batch.clone())));
        self.holder.deliver_lane_head(OWNER, get_tip(branch.last().unwrap()));
        self.owner_batches.extend(branch);
    }

    fn request_hashes(&mut self, request: BatchRequest) -> Vec<Hash> {
        self.owner.deliver_message(HOLDER, Message::BatchRequest(request));
        let replies = self.owner.take_effects(|effect| match effect {
            Effect::SendBatches { batches, .. } => Some(batches),
            _ => None,
        });
        replies.concat()
    }

    /// Answers the holder's requests to any peer from the owner's batches, and records what it stores.
    fn apply_holder_effects(&mut self) {
        for effect in self.holder.take_effects(Some) {
            match effect {
                Effect::StoreBatch { batch, .. } => self.held_hashes.push(batch.compute_hash()),
                Effect::DropBatches { batches, .. } => panic!("the holder dropped {batches:?}"),
                Effect::Send { peer, message: Message::BatchRequest(request) } => {
                    self.request_count += 1;
                    for hash in self.request_hashes(request) {
                        let batch = self.owner_batches.iter().find(|batch| batch.compute_hash() == hash).unwrap();
                        self.holder.deliver_event(Event::from_trusted_message(peer, Message::Batch(batch.clone())));
                    }
                }
                _ => {}
            }
        }
    }

    /// Runs for `duration_ms` without a block.
    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 100 {
            self.holder.advance_time(100);
            self.apply_holder_effects();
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

fn seal_abandoned_branches() -> Vec<Arc<Batch>> {
    (2..5).flat_map(|payload_byte| seal_branch(payload_byte, 1)).collect()
}

#[test]
fn announced_branch_is_admitted_beside_abandoned_ones() {
    let mut pair = Pair::boot_validators(seal_branch(1, 1), &seal_abandoned_branches());
    pair.advance_time(2000);
    assert_eq!(pair.held_hashes[3..], list_hashes(&pair.owner_batches));
}

#[test]
fn used_up_reserve_admits_one_batch_per_renewal() {
    let mut pair = Pair::boot_validators(seal_branch(1, 1), &seal_abandoned_branches());
    pair.advance_time(2000);
    pair.announce_branch(seal_branch(5, 40));
    pair.finalize_blocks(RESERVE_RENEWAL_HEIGHTS - 1);
    assert_eq!(pair.held_hashes[3..], list_hashes(&pair.owner_batches[..1]));
    pair.finalize_blocks(1);
    pair.advance_time(60_000);
    assert_eq!(pair.held_hashes[3..], list_hashes(&pair.owner_batches[..2]));
}

#[test]
fn only_the_owner_can_use_the_reserve() {
    let mut pair = Pair::boot_validators(seal_branch(1, 1), &seal_abandoned_branches());
    let relayed = Message::Batch(seal_branch(5, 1).remove(0));
    for _ in 0..100 {
        pair.holder.advance_time(100);
        pair.holder.deliver_message(2, relayed.clone());
        pair.apply_holder_effects();
    }
    assert_eq!(pair.held_hashes[3..], list_hashes(&pair.owner_batches));
}

/// If a relayed batch became the fetch's target, each fetch would end after one batch.
#[test]
fn relayed_batch_that_is_refused_does_not_shorten_the_fetch() {
    let mut pair = Pair::boot_validators(seal_descendants(LaneTip::EMPTY, 1, 100, 1), &seal_abandoned_branches());
    pair.advance_time(600);
    // The first ascending request starts above an abandoned head, and the second follows at 1,500 ms.
    for _ in 0..20 {
        let Some(next) = pair.owner_batches.get(pair.held_hashes.len() - 3) else { break };
        pair.holder.deliver_message(2, Message::Batch(next.clone()));
        pair.advance_time(100);
    }
    assert_eq!(pair.held_hashes.len() - 3, 100);
}

/// The common prefix is longer than one reply.
#[test]
fn fork_below_the_preferred_head_is_found() {
    let prefix = seal_descendants(LaneTip::EMPTY, 1, 70, 1);
    let seal_suffix =
        |payload_byte, count| seal_descendants(get_tip(&prefix[69]), payload_byte, count, BATCH_TRANSACTION_COUNT);
    let held = [prefix.clone(), seal_suffix(2, 3)].concat();
    let mut pair = Pair::boot_validators([prefix.clone(), seal_suffix(3, 40)].concat(), &held);
    pair.advance_time(5000);
    assert_eq!(pair.held_hashes[held.len()..], list_hashes(&pair.owner_batches[70..71]));
}

/// A fetch by hash starts with the newest batches, which no block can include without the older ones.
#[test]
fn gap_beyond_the_quota_is_fetched_oldest_first() {
    let mut pair = Pair::boot_validators(seal_branch(1, 40), &[]);
    pair.advance_time(1000);
    assert_eq!(pair.held_hashes, list_hashes(&[39, 38, 37, 0].map(|index| pair.owner_batches[index].clone())));

    // Each finalized batch makes room for the next.
    for index in 0..37 {
        let body = Body {
            cut: vec![LaneCut { lane: OWNER, tip: get_tip(&pair.owner_batches[index]) }],
            operations: Vec::new(),
        };
        assert_eq!(pair.held_hashes.last(), Some(&pair.owner_batches[index].compute_hash()));
        pair.holder.fetch_block(build_block(&pair.holder.tip, 0, pair.holder.now.unix_ms, body));
        pair.advance_time(1000);
    }
    assert_eq!(pair.held_hashes.len(), 40);
}

#[test]
fn refused_reply_is_not_requested_again_before_the_timeout() {
    let mut pair = Pair::boot_validators(seal_branch(1, 1), &seal_branch(2, 3));
    pair.holder.advance_time(300);
    (0..10).for_each(|_| pair.apply_holder_effects());
    assert_eq!(pair.request_count, 1);
}

/// The second request covers the sequence numbers 2 to 33. The last is already held, so it is not refused.
#[test]
fn ascending_reply_that_ends_with_a_held_batch_is_not_requested_again_before_the_timeout() {
    let branch = seal_branch(1, 36);
    let mut pair = Pair::boot_validators(branch.clone(), &branch[32..35]);
    pair.holder.deliver_message(OWNER, Message::Batch(branch[35].clone()));
    for expected_count in 1..=2 {
        pair.holder.advance_time(400);
        (0..10).for_each(|_| pair.apply_holder_effects());
        assert_eq!(pair.request_count, expected_count);
    }
}

/// Without the owner, the request is by hash, for the sequence numbers 36 down to 5.
#[test]
fn descending_reply_that_ends_with_a_held_batch_is_not_requested_again_before_the_timeout() {
    let branch = seal_branch(1, 36);
    let mut pair = Pair::boot_validators(branch.clone(), &branch[2..5]);
    pair.holder.deliver_event(Event::PeerDisconnected(get_validator_key(OWNER)));
    pair.holder.advance_time(300);
    (0..10).for_each(|_| pair.apply_holder_effects());
    assert_eq!(pair.request_count, 1);
}

#[test]
fn request_without_a_hash_returns_the_held_part_of_its_range() {
    let mut pair = Pair::boot_validators(seal_branch(1, 40), &[]);
    let hashes = list_hashes(&pair.owner_batches);
    let cases = [(5, 2, 3..5), (2, 9, 0..2), (42, 4, 38..40), (40, u32::MAX, 8..40), (0, 1, 0..0), (u64::MAX, 1, 0..0)];
    for (sequence, batch_count, expected) in cases {
        let request = BatchRequest { lane: OWNER, tip: LaneTip { sequence, hash: Hash::ZERO }, batch_count };
        assert_eq!(pair.request_hashes(request), hashes[expected], "{request:?}");
    }
}

/// That request would be answered by sequence number, with batches that are already held, and repeated at once.
#[test]
fn announced_head_with_a_zero_hash_is_not_requested() {
    let branch = seal_branch(1, 2);
    let mut pair = Pair::boot_validators(branch.clone(), &branch);
    pair.holder.deliver_lane_head(OWNER, LaneTip { sequence: 2, hash: Hash::ZERO });
    pair.holder.advance_time(300);
    pair.apply_holder_effects();
    assert_eq!(pair.request_count, 0);
}

/// A 0.1.0 node sends this request if the owner announces a zero hash, and repeats it after every reply.
#[test]
fn request_without_a_hash_is_ignored_for_another_owners_lane() {
    let branch = seal_branch(1, 2);
    let mut holder = Pair::boot_validators(branch.clone(), &branch).holder;
    let request = BatchRequest { lane: OWNER, tip: LaneTip { sequence: 2, hash: Hash::ZERO }, batch_count: 2 };
    holder.deliver_message(2, Message::BatchRequest(request));
    assert_eq!(holder.take_effects(|effect| matches!(effect, Effect::SendBatches { .. }).then_some(())), []);
}

#[test]
fn batch_that_bypassed_verification_is_refused() {
    let mut fixture = Fixture::boot_validator(HOLDER, Options::default());
    let (peer, message) = (get_validator_key(OWNER), Message::Batch(seal_branch(1, 1).remove(0)));
    fixture.deliver_event(Event::Message { peer, message: message.clone() });
    assert_eq!(fixture.get_status().backlog_count, 0);
    fixture.deliver_message(OWNER, message);
    assert_eq!(fixture.get_status().backlog_count, BATCH_TRANSACTION_COUNT as u64);
}
