//! A holder obtains the start of an owner's branch, whatever else uses up that lane's backlog quota (C30, C31).

use std::sync::Arc;

use qledger_replica::{Effect, Event};
use qledger_types::testing::derive_validator_key;
use qledger_types::{
    Batch, BatchHeader, BatchRequest, Body, Hash, LaneCut, LaneMessage, LaneTip, Message, Records, RelayedBatch,
    Transaction, ValidatorId,
};

use crate::fixture::{CHAIN_ID, Fixture, Options, build_block, build_limited_settings, get_validator_key};

const HOLDER: ValidatorId = 0;
const OWNER: ValidatorId = 1;
/// With its slack, the holder's quota admits three batches, and one more beside abandoned branches.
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
        let settings = build_limited_settings(BACKLOG_LIMIT, 500_000);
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
                Effect::Send { peer, message: request @ Message::Lane(LaneMessage::HeaderRequest { .. }) } => {
                    self.request_count += 1;
                    self.owner.deliver_message(HOLDER, request);
                    for effect in self.owner.take_effects(Some) {
                        if let Effect::Send { message: reply @ Message::Lane(_), .. } = effect {
                            self.holder.deliver_event(Event::from_trusted_message(peer, reply));
                        }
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
}

fn seal_abandoned_branches() -> Vec<Arc<Batch>> {
    (2..5).flat_map(|payload_byte| seal_branch(payload_byte, 1)).collect()
}

#[test]
fn announced_branch_replaces_abandoned_ones_without_a_block() {
    for abandoned in [seal_abandoned_branches(), seal_branch(2, 3)] {
        let mut pair = Pair::boot_validators(seal_branch(1, 1), &abandoned);
        pair.advance_time(2000);
        assert_eq!(pair.held_hashes[3..], list_hashes(&pair.owner_batches));
    }
}

#[test]
fn only_the_owner_can_replace_a_branch() {
    let mut pair = Pair::boot_validators(seal_branch(1, 1), &seal_abandoned_branches());
    pair.advance_time(2000);
    for replayed in seal_abandoned_branches().into_iter().cycle().take(100) {
        pair.holder.deliver_message(2, Message::Batch(replayed));
        pair.advance_time(100);
    }
    assert_eq!(pair.held_hashes[3..], list_hashes(&pair.owner_batches));
}

/// The abandoned branch is several shares long, and the new one arrives only through a relay.
#[test]
fn new_branch_gets_the_whole_backlog_that_an_abandoned_one_held() {
    let settings = build_limited_settings(40_000, 500_000);
    let mut holder = Fixture::boot_validator(HOLDER, Options { settings, ..Options::default() });
    holder.complete_recovery();
    seal_branch(2, 28).into_iter().for_each(|batch| holder.deliver_message(OWNER, Message::Batch(batch)));
    assert_eq!(holder.get_status().backlog_count, 56_000);
    let branch = seal_branch(1, 20);
    holder.deliver_lane_head(OWNER, get_tip(&branch[0]));
    for batch in branch {
        holder.deliver_message(2, Message::RelayedBatch(RelayedBatch { targets: Vec::new(), batch }));
    }
    assert_eq!(holder.get_status().backlog_count, 40_000);
}

#[test]
fn busy_owner_announces_its_head_when_no_block_takes_its_batches() {
    let mut owner = Fixture::boot_validator(OWNER, Options::default());
    owner.complete_recovery();
    owner.take_effects(Some);
    for _ in 0..14 {
        owner.deliver_event(Event::Intake(Records::from_bytes(vec![1; size_of::<Transaction>()]).unwrap()));
        owner.deliver_event(Event::BatchesSynced { ordinal: u64::MAX });
        owner.fetch_block(build_block(&owner.tip, 0, owner.now.unix_ms, Body::default()));
        if owner.now.monotonic_ms < 2500 {
            owner.take_effects(Some);
        }
    }
    let heads = owner.take_effects(|effect| match effect {
        Effect::Broadcast(Message::Status(status)) => Some(status.lane_head.sequence),
        _ => None,
    });
    assert!(heads.iter().any(|sequence| *sequence > 10), "{heads:?}");
}

#[test]
fn lane_holds_at_most_two_branches() {
    let trunk = seal_descendants(LaneTip::EMPTY, 1, 10, 1);
    let mut pair = Pair::boot_validators(trunk.clone(), &trunk);
    for (payload_byte, parent) in (2..50).zip(trunk[..9].iter().cycle()) {
        pair.holder.deliver_message(2, Message::Batch(seal_descendants(get_tip(parent), payload_byte, 1, 1).remove(0)));
    }
    assert_eq!(pair.holder.get_status().backlog_count, 11);
    for payload_byte in 50..100 {
        pair.holder
            .deliver_message(OWNER, Message::Batch(seal_descendants(LaneTip::EMPTY, payload_byte, 1, 1).remove(0)));
        pair.advance_time(100);
        assert!(pair.holder.get_status().backlog_count <= 2);
    }
}

#[test]
fn proposed_batches_are_never_evicted() {
    let proposed = seal_descendants(LaneTip::EMPTY, 1, 3, 1);
    let mut pair = Pair::boot_validators(proposed.clone(), &proposed);
    let body = Body {
        cut: vec![LaneCut { lane: OWNER, tip: get_tip(&proposed[1]) }],
        operations: Vec::new(),
        transaction_count: None,
    };
    pair.holder.deliver_proposal(&build_block(&pair.holder.tip, 2, pair.holder.now.unix_ms, body));
    for payload_byte in 2..10 {
        pair.holder
            .deliver_message(OWNER, Message::Batch(seal_descendants(LaneTip::EMPTY, payload_byte, 1, 1).remove(0)));
        pair.advance_time(1500);
    }
    // The two proposed batches, and the owner's latest.
    assert_eq!(pair.holder.get_status().backlog_count, 3);
    assert_eq!(pair.held_hashes.len(), 11);
}

#[test]
fn restarted_owner_learns_its_used_quota_from_its_peers() {
    // The lane's bucket holds 18,000 transactions.
    let boot_validator = |id| {
        let settings = build_limited_settings(30_000_000, 40);
        Fixture::boot_validator(id, Options { settings, ..Options::default() })
    };
    let (mut holder, mut owner, branch) = (boot_validator(HOLDER), boot_validator(OWNER), seal_branch(1, 8));
    holder.complete_recovery();
    branch.iter().for_each(|batch| holder.deliver_message(OWNER, Message::Batch(batch.clone())));
    let body = Body {
        cut: vec![LaneCut { lane: OWNER, tip: get_tip(&branch[7]) }],
        operations: Vec::new(),
        transaction_count: None,
    };
    holder.fetch_block(build_block(&holder.tip, 0, holder.now.unix_ms, body));
    holder.deliver_event(Event::PeerConnected(get_validator_key(OWNER)));
    for effect in holder.take_effects(Some) {
        if let Effect::Send { message: message @ Message::Lane(_), .. } = effect {
            owner.deliver_message(HOLDER, message);
        }
    }
    assert_eq!(owner.get_status().intake_capacity, 2002);
}

/// If a replayed batch became the fetch's target, the fetch would end with it.
#[test]
fn replayed_batch_that_is_refused_does_not_shorten_the_fetch() {
    let mut pair = Pair::boot_validators(seal_descendants(LaneTip::EMPTY, 1, 100, 1), &seal_branch(2, 2)[1..]);
    for _ in 0..20 {
        pair.holder.deliver_message(2, Message::Batch(pair.owner_batches[50].clone()));
        pair.advance_time(100);
    }
    assert_eq!(pair.held_hashes.len() - 1, 100);
}

/// The common prefix is longer than one reply.
#[test]
fn fork_below_the_preferred_head_is_found() {
    let prefix = seal_descendants(LaneTip::EMPTY, 1, 70, 1);
    let seal_suffix =
        |payload_byte, count| seal_descendants(get_tip(&prefix[69]), payload_byte, count, BATCH_TRANSACTION_COUNT);
    let held = [prefix.clone(), seal_suffix(2, 2)].concat();
    let mut pair = Pair::boot_validators([prefix.clone(), seal_suffix(3, 40)].concat(), &held);
    pair.advance_time(5000);
    assert_eq!(pair.held_hashes[held.len()..], list_hashes(&pair.owner_batches[70..71]));
}

/// A fetch by hash starts with the newest batches, which no block can include without the older ones.
#[test]
fn gap_beyond_the_quota_is_fetched_oldest_first() {
    let mut pair = Pair::boot_validators(seal_branch(1, 40), &[]);
    pair.advance_time(1000);
    assert_eq!(pair.held_hashes, list_hashes(&pair.owner_batches[..3]));

    // Each finalized batch makes room for the next.
    for index in 0..37 {
        let body = Body {
            transaction_count: None,
            cut: vec![LaneCut { lane: OWNER, tip: get_tip(&pair.owner_batches[index]) }],
            operations: Vec::new(),
        };
        assert!(pair.held_hashes.contains(&pair.owner_batches[index].compute_hash()), "batch {index}");
        pair.holder.fetch_block(build_block(&pair.holder.tip, 0, pair.holder.now.unix_ms, body));
        pair.advance_time(1000);
    }
    assert_eq!(pair.held_hashes.len(), 40);
}

#[test]
fn batches_above_a_gap_do_not_block_those_below_it() {
    let branch = seal_branch(1, 40);
    let mut pair = Pair::boot_validators(branch.clone(), &branch[30..]);
    // Another lane uses up the shared part of the backlog.
    let transactions = Records::from_bytes(vec![1; 4000 * size_of::<Transaction>()]).unwrap();
    let other = Batch::seal(&CHAIN_ID, &derive_validator_key(2), 2, LaneTip::EMPTY, transactions);
    pair.holder.deliver_message(2, Message::Batch(other.into()));
    pair.advance_time(1000);
    assert_eq!(pair.held_hashes[2..], list_hashes(&branch[..1]));
}

/// The first request is for headers, and the second for more payloads than the quota admits.
#[test]
fn refused_reply_is_not_requested_again_before_the_timeout() {
    let mut pair = Pair::boot_validators(seal_branch(1, 36), &[]);
    pair.holder.advance_time(100);
    (0..10).for_each(|_| pair.apply_holder_effects());
    assert_eq!(pair.request_count, 2);
}

#[test]
fn header_that_does_not_match_its_hash_names_no_payload() {
    let mut pair = Pair::boot_validators(seal_branch(1, 2), &[]);
    pair.holder.advance_time(100);
    let [parent, head] = [0, 1].map(|index| pair.owner_batches[index].get_header().content);
    let forged = BatchHeader { payload_hash: Hash::ZERO, ..parent };
    let headers = vec![BatchHeader { parent: forged.compute_hash(), ..head }, forged];
    pair.holder.deliver_message(2, Message::Lane(LaneMessage::Headers(headers)));
    let is_request = |effect| matches!(effect, Effect::Send { message: Message::BatchRequest(_), .. }).then_some(());
    assert_eq!(pair.holder.take_effects(is_request), []);
}

#[test]
fn request_returns_only_held_batches() {
    let mut pair = Pair::boot_validators(seal_branch(1, 2), &[]);
    let held = get_tip(&pair.owner_batches[1]);
    let request = BatchRequest { lane: OWNER, batches: vec![LaneTip { sequence: 1, ..held }, held] };
    assert_eq!(pair.request_hashes(request), [held.hash]);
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

/// The first header reply ends at the preferred head's sequence number, in a held batch of the owner's branch.
fn assert_forked_branch_is_fetched(held_indexes: std::ops::Range<usize>, preferred_batch_count: usize) {
    let branch = seal_descendants(LaneTip::EMPTY, 1, 8, 1);
    let preferred_branch = seal_descendants(LaneTip::EMPTY, 2, preferred_batch_count, 1);
    let mut pair = Pair::boot_validators(branch.clone(), &[&branch[held_indexes], &preferred_branch].concat());
    pair.advance_time(1000);
    let missing_count = list_hashes(&branch).iter().filter(|hash| !pair.held_hashes.contains(hash)).count();
    assert_eq!(missing_count, 0, "request_count is {}", pair.request_count);
    assert!(pair.request_count <= 3, "request_count is {}, expected at most 3", pair.request_count);
}

#[test]
fn fetch_links_to_a_held_branch_that_is_not_preferred() {
    assert_forked_branch_is_fetched(0..2, 1);
    assert_forked_branch_is_fetched(0..7, 4);
}

#[test]
fn fetch_continues_below_held_batches_of_a_branch_that_is_not_preferred() {
    assert_forked_branch_is_fetched(2..6, 4);
    assert_forked_branch_is_fetched(1..6, 4);
}

#[test]
fn test_bug_831_partly_fetched_cut_is_not_evicted() {
    let proposed = seal_descendants(LaneTip::EMPTY, 1, 3, 1);
    let mut holder = Fixture::boot_validator(HOLDER, Options::default());
    holder.complete_recovery();
    let body = Body { cut: vec![LaneCut { lane: OWNER, tip: get_tip(&proposed[2]) }], ..Body::default() };
    holder.deliver_proposal(&build_block(&holder.tip, 2, holder.now.unix_ms, body));
    let forks = (2..5).map(|payload_byte| seal_descendants(LaneTip::EMPTY, payload_byte, 1, 1).remove(0));
    for batch in proposed[..2].iter().cloned().chain(forks).chain([proposed[2].clone()]) {
        holder.deliver_message(OWNER, Message::Batch(batch));
    }
    let requests = holder.take_effects(|effect| match effect {
        Effect::Execute { request, .. } => Some(request.batches.clone()),
        _ => None,
    });
    assert_eq!(requests.first(), Some(&list_hashes(&proposed)));
}

#[test]
fn test_bug_865_requested_batches_of_another_branch_do_not_use_their_senders_budget() {
    let (proposed, preferred) =
        (seal_descendants(LaneTip::EMPTY, 1, 300, 1), seal_descendants(LaneTip::EMPTY, 2, 1, 1));
    let missing_parent = LaneTip { sequence: 1000, hash: Hash([7; 32]) };
    let mut holder = Fixture::boot_validator(HOLDER, Options::default());
    holder.complete_recovery();
    for batch in seal_descendants(missing_parent, 3, 20_000, 1).into_iter().rev().chain(preferred) {
        holder.deliver_message(OWNER, Message::Batch(batch));
    }
    let mut owner = Fixture::boot_validator(OWNER, Options::default());
    proposed.iter().for_each(|batch| owner.deliver_message(HOLDER, Message::Batch(batch.clone())));
    let body = Body { cut: vec![LaneCut { lane: OWNER, tip: get_tip(&proposed[299]) }], ..Body::default() };
    holder.deliver_proposal(&build_block(&holder.tip, 2, holder.now.unix_ms, body));
    let mut pair = Pair { holder, owner, owner_batches: proposed, held_hashes: Vec::new(), request_count: 0 };
    pair.advance_time(900);
    assert_eq!(pair.held_hashes[20_001..].len(), 300);
}
