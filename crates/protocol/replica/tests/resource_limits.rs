//! One lying peer cannot make a replica store or compute without a bound.

use std::sync::Arc;

use qledger_registry::{build_header, select_proposer};
use qledger_replica::{Boot, Effect, Event, Now, Replica, Settings};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{
    Batch, BatchRequest, Block, Body, ChainTip, ChainVerifier, Hash, Height, LaneCut, LaneMessage, LaneTip,
    MAX_BATCH_TRANSACTIONS, Message, PeerStatus, Proposal, PublicKey, Records, RelayedBatch, SecretKey, Signable,
    Transaction, ValidatorId,
};

/// The parent of a batch that can never be finalized.
const MISSING_PARENT: LaneTip = LaneTip { sequence: 7, hash: Hash([7; 32]) };

struct Fixture {
    replica: Replica,
    tip: ChainTip,
    chain_id: Hash,
    now: Now,
    /// The first proposer of height 1.
    lane: ValidatorId,
    owner: PublicKey,
}

impl Fixture {
    fn new(settings: Settings) -> Self {
        let genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1);
        let (chain_id, tip) = (genesis.compute_chain_id(), genesis.build_tip());
        let (lane, now) = (select_proposer(&tip.registry, 1, 0), Now { monotonic_ms: 0, unix_ms: 5000 });
        let boot = Boot {
            chain_id,
            key: Arc::new(derive_validator_key((lane + 1) % 4)),
            settings,
            verifier: Arc::new(ChainVerifier(chain_id)),
            tip: tip.clone(),
            tip_header: None,
            disputed: None,
            batches: Vec::new(),
            operations: Vec::new(),
            proposals: Vec::new(),
            fork: None,
            restart: None,
            nonce: 0,
            secret: Hash::ZERO,
        };
        let (mut replica, owner) = (Replica::new(boot, now).0, derive_validator_key(lane).get_public_key());
        replica.step(now, Event::PeerConnected(owner));
        Self { replica, tip, chain_id, now, lane, owner }
    }

    fn send_message(&mut self, peer: PublicKey, message: Message) -> Vec<Effect> {
        self.replica.step(self.now, Event::from_trusted_message(peer, message))
    }

    fn seal_batch(&self, parent: LaneTip, fill_byte: u8, transaction_count: usize) -> Arc<Batch> {
        let transactions = build_transactions(fill_byte, transaction_count);
        Arc::new(Batch::seal(&self.chain_id, &derive_validator_key(self.lane), self.lane, parent, transactions))
    }

    /// Returns whether the replica stored the batch.
    fn send_batch(&mut self, batch: &Arc<Batch>) -> bool {
        let effects = self.send_message(self.owner, Message::Batch(Arc::clone(batch)));
        effects.iter().any(|effect| matches!(effect, Effect::StoreBatch { .. }))
    }

    /// Stores one-transaction batches, newest first so that none is charged, and returns them oldest first.
    fn store_branch(&mut self, mut parent: LaneTip, fill_byte: u8, batch_count: usize) -> Vec<Arc<Batch>> {
        let seal_next = |_| {
            let batch = self.seal_batch(parent, fill_byte, 1);
            parent = build_lane_tip(&batch);
            batch
        };
        let branch: Vec<_> = (0..batch_count).map(seal_next).collect();
        assert!(branch.iter().rev().all(|batch| self.send_batch(batch)));
        branch
    }

    fn advance_time(&mut self, duration_ms: u64) -> Vec<Effect> {
        self.now.monotonic_ms += duration_ms;
        self.replica.step(self.now, Event::Tick)
    }

    /// Returns the heights that the replica then requests from `peer`.
    fn claim_height(&mut self, peer: PublicKey, finalized_height: Height) -> Vec<Height> {
        let status = PeerStatus {
            finalized_height,
            round: 0,
            lane_head: LaneTip::EMPTY,
            is_diverged: false,
            can_vote: false,
            swap_state: None,
        };
        let select_height = |effect| match effect {
            Effect::FetchBlock { peer: asked, height } if asked == peer => Some(height),
            _ => None,
        };
        self.send_message(peer, Message::Status(status)).into_iter().filter_map(select_height).collect()
    }
}

fn build_transactions(fill_byte: u8, transaction_count: usize) -> Records<Transaction> {
    Records::from_bytes(vec![fill_byte; transaction_count * size_of::<Transaction>()]).unwrap()
}

fn build_lane_tip(batch: &Batch) -> LaneTip {
    LaneTip { sequence: batch.get_header().sequence, hash: batch.compute_hash() }
}

#[test]
fn only_the_proposed_batches_are_exempt_from_the_quota() {
    let limits = qledger_mempool::LaneLimits { backlog_count: 0, ..Default::default() };
    let mut fixture = Fixture::new(Settings { fixed_lane_limits: Some(limits), ..Settings::default() });
    for parent in [MISSING_PARENT, LaneTip::EMPTY] {
        assert!(fixture.send_batch(&fixture.seal_batch(parent, 1, MAX_BATCH_TRANSACTIONS)));
    }
    let parent = fixture.seal_batch(LaneTip::EMPTY, 1, 1);
    let [proposed, fork] = [2, 3].map(|fill_byte| fixture.seal_batch(build_lane_tip(&parent), fill_byte, 1));
    assert!(!fixture.send_batch(&proposed));

    let body = Body {
        cut: vec![LaneCut { lane: fixture.lane, tip: build_lane_tip(&proposed) }],
        operations: vec![],
        transaction_count: None,
    };
    let (header, _) = build_header(&fixture.tip, &ChainVerifier(fixture.chain_id), 0, 5000, &body).unwrap();
    let proposal = Proposal { height: 1, round: 0, proposer: fixture.lane, block_hash: header.compute_hash() };
    let proposal = proposal.sign(&fixture.chain_id, &derive_validator_key(fixture.lane));
    let block = Arc::new(Block { header, body });
    fixture.send_message(fixture.owner, Message::Proposal { proposal, block, justification: None });
    fixture.advance_time(100);
    let headers = vec![proposed.get_header().content, parent.get_header().content];
    fixture.send_message(fixture.owner, Message::Lane(LaneMessage::Headers(headers)));
    assert_eq!([fork, parent, proposed].map(|batch| fixture.send_batch(&batch)), [false, true, true]);
}

#[test]
fn long_detached_branch_exhausts_the_work_budget() {
    let mut fixture = Fixture::new(Settings::default());
    let mut parent = MISSING_PARENT;
    let refused = (0..2048).find_map(|_| {
        let batch = fixture.seal_batch(parent, 1, 1);
        parent = build_lane_tip(&batch);
        (!fixture.send_batch(&batch)).then_some(batch)
    });
    fixture.now.monotonic_ms += 1000;
    assert!(fixture.send_batch(&refused.expect("2,048 walks in one second exceed the budget")));
}

/// An announced head makes its branch the preferred one, which walks both branches.
#[test]
fn switches_between_long_branches_exhaust_the_work_budget() {
    let mut fixture = Fixture::new(Settings::default());
    let branches = [1, 2].map(|fill_byte| fixture.store_branch(LaneTip::EMPTY, fill_byte, MAX_BATCH_TRANSACTIONS / 2));
    let request = BatchRequest { lane: fixture.lane, batches: vec![build_lane_tip(&branches[0][0])] };
    let is_served = |fixture: &mut Fixture| {
        let effects = fixture.send_message(fixture.owner, Message::BatchRequest(request.clone()));
        effects.iter().any(|effect| matches!(effect, Effect::SendBatches { .. }))
    };
    assert!(is_served(&mut fixture));
    for branch in branches.iter().cycle().take(300) {
        fixture.send_message(fixture.owner, Message::Lane(LaneMessage::Head(build_lane_tip(&branch[0]))));
    }
    assert!(!is_served(&mut fixture));
}

/// Otherwise an owner could have the requests and certificates of honest relays dropped.
#[test]
fn relay_is_not_charged_for_a_detached_branch() {
    let mut fixture = Fixture::new(Settings::default());
    let (relay, mut parent) = (derive_validator_key((fixture.lane + 2) % 4).get_public_key(), MISSING_PARENT);
    fixture.replica.step(fixture.now, Event::PeerConnected(relay));
    let request = BatchRequest { lane: fixture.lane, batches: vec![build_lane_tip(&fixture.seal_batch(parent, 1, 1))] };
    for _ in 0..2048 {
        let batch = fixture.seal_batch(parent, 1, 1);
        parent = build_lane_tip(&batch);
        fixture.send_message(relay, Message::RelayedBatch(RelayedBatch { targets: Vec::new(), batch }));
    }
    let effects = fixture.send_message(relay, Message::BatchRequest(request));
    assert!(effects.iter().any(|effect| matches!(effect, Effect::SendBatches { .. })));
}

#[test]
fn observer_claim_prompts_one_request_and_does_not_delay_a_validator() {
    let mut fixture = Fixture::new(Settings::default());
    let observer = SecretKey::from_seed(&[9; 32]).get_public_key();
    fixture.replica.step(fixture.now, Event::PeerConnected(observer));
    assert_eq!(fixture.claim_height(observer, Height::MAX), [1]);
    assert_eq!(fixture.claim_height(fixture.owner, 1), [1]);
}
