//! One replica with scripted peers, clocks and executors.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use qledger_registry::{build_header, select_proposer};
use qledger_replica::{Boot, Effect, Event, Now, Replica, ReplicaStatus, Settings};
use qledger_types::testing::{DEFAULT_STAKES, build_certificate, build_genesis, derive_validator_key};
use qledger_types::{
    Block, Body, ChainTip, ChainVerifier, Choice, Domain, FinalizedBlock, Hash, Height, ImplementationSet, LaneTip,
    Message, Operation, Outputs, PeerStatus, Phase, Proposal, PublicKey, Records, RecoveryAnswer, Round, Signable,
    Signature, SignatureVerifier, Signed, SigningRecord, ValidatorId, Value, Vote,
};

pub const CHAIN_ID: Hash = Hash([7; 32]);
/// The wall clock at boot, unless a test sets another.
pub const BOOT_UNIX_MS: u64 = 100_000;

pub fn build_genesis_tip() -> ChainTip {
    build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip()
}

pub fn get_validator_key(validator: ValidatorId) -> PublicKey {
    derive_validator_key(validator).get_public_key()
}

pub fn build_block(parent: &ChainTip, round: Round, time_ms: u64, body: Body) -> Arc<Block> {
    let (header, _) = build_header(parent, &ChainVerifier(CHAIN_ID), round, time_ms, &body).unwrap();
    Arc::new(Block { header, body })
}

pub fn build_empty_block(parent: &ChainTip, round: Round, time_ms: u64) -> Arc<Block> {
    build_block(parent, round, time_ms, Body::default())
}

pub fn build_finalized_block(parent: &ChainTip, block: Arc<Block>) -> Box<FinalizedBlock> {
    let outputs = build_empty_outputs();
    let value = Value { block_hash: block.header.compute_hash(), result: outputs.build_result(Hash::ZERO) };
    let certificate = build_certificate(&CHAIN_ID, &parent.registry.membership, block.header.height, value);
    Box::new(FinalizedBlock { block, certificate, proposal: None, outputs })
}

fn build_empty_outputs() -> Arc<Outputs> {
    Arc::new(Outputs::new(Records::default(), Records::default()))
}

pub fn build_nil_prevote(validator: ValidatorId, height: Height) -> Vote {
    let attested = ImplementationSet::default();
    Vote { height, round: 0, phase: Phase::Prevote, choice: Choice::Nil, validator, attested, declaration: None }
}

/// The answer of a peer with an intact disk that knows no valid or disputed block.
pub fn build_answer(finalized_height: Height, round: Round) -> RecoveryAnswer {
    RecoveryAnswer {
        nonce: 0,
        finalized_height,
        round,
        has_record: true,
        is_abstaining: false,
        valid: None,
        disputed: None,
        latest_vote: None,
    }
}

#[derive(Default)]
struct CountingVerifier(AtomicUsize);

impl SignatureVerifier for CountingVerifier {
    fn verify(&self, key: &PublicKey, domain: Domain, payload: &[u8], signature: &Signature) -> bool {
        self.0.fetch_add(1, Ordering::Relaxed);
        ChainVerifier(CHAIN_ID).verify(key, domain, payload, signature)
    }
}

pub struct Options {
    pub tip: ChainTip,
    pub signing_record: Option<SigningRecord>,
    pub unix_ms: u64,
    pub settings: Settings,
    pub operations: Vec<Operation>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            tip: build_genesis_tip(),
            signing_record: Some(SigningRecord::default()),
            unix_ms: BOOT_UNIX_MS,
            settings: Settings::default(),
            operations: Vec::new(),
        }
    }
}

pub struct Fixture {
    pub replica: Replica,
    /// The tip of the latest `Effect::Commit`, or of the boot.
    pub tip: ChainTip,
    pub now: Now,
    /// The other validators, by descending stake.
    pub peer_ids: Vec<ValidatorId>,
    /// While set, a block is not durable until the test delivers its `Event::Committed`.
    pub is_commit_deferred: bool,
    effects: Vec<Effect>,
    verifier: Arc<CountingVerifier>,
}

impl Fixture {
    /// Boots `validator`, connected to all other validators.
    pub fn boot_validator(validator: ValidatorId, options: Options) -> Self {
        let Options { tip, signing_record, unix_ms, settings, operations } = options;
        let (now, verifier) = (Now { monotonic_ms: 0, unix_ms }, Arc::new(CountingVerifier::default()));
        let boot = Boot {
            chain_id: CHAIN_ID,
            key: derive_validator_key(validator),
            settings,
            verifier: verifier.clone(),
            tip: tip.clone(),
            tip_certificate: None,
            signing_record,
            batches: Vec::new(),
            operations,
            nonce: 0,
        };
        let (replica, effects) = Replica::new(boot, now);
        let peer_ids: Vec<_> =
            tip.registry.membership.list_active().map(|(id, _)| id).filter(|id| *id != validator).collect();
        let mut fixture = Self {
            replica,
            tip,
            now,
            peer_ids: peer_ids.clone(),
            is_commit_deferred: false,
            effects: Vec::new(),
            verifier,
        };
        fixture.run_effects(effects);
        peer_ids.into_iter().for_each(|id| fixture.deliver_event(Event::PeerConnected(get_validator_key(id))));
        fixture
    }

    /// Executors import and execute, and blocks become durable, without delay.
    fn run_effects(&mut self, effects: Vec<Effect>) {
        self.effects.extend(effects.iter().cloned());
        for effect in effects {
            match effect {
                Effect::StartExecutor { executor, .. } => self.deliver_event(Event::ExecutorReady(executor)),
                Effect::Execute { executor, request, with_outputs } => {
                    let outputs = build_empty_outputs();
                    let (result, outputs) = (outputs.build_result(Hash::ZERO), with_outputs.then_some(outputs));
                    self.deliver_event(Event::Executed { executor, block_hash: request.block_hash, result, outputs });
                }
                Effect::Commit { tip, .. } => {
                    self.tip = Arc::unwrap_or_clone(tip);
                    if !self.is_commit_deferred {
                        self.deliver_event(Event::Committed { height: self.tip.height });
                    }
                }
                _ => {}
            }
        }
    }

    pub fn deliver_event(&mut self, event: Event) {
        let effects = self.replica.step(self.now, event);
        self.run_effects(effects);
    }

    pub fn deliver_message(&mut self, sender: ValidatorId, message: Message) {
        self.deliver_event(Event::Message { peer: get_validator_key(sender), message });
    }

    pub fn deliver_answer(&mut self, sender: ValidatorId, answer: RecoveryAnswer) {
        self.deliver_message(sender, Message::RecoveryAnswer(Box::new(answer)));
    }

    pub fn deliver_height_claim(&mut self, sender: ValidatorId, finalized_height: Height) {
        let status = PeerStatus { finalized_height, round: 0, lane_head: LaneTip::EMPTY, is_diverged: false };
        self.deliver_message(sender, Message::Status(status));
    }

    /// `owner` announces `lane_head` at height 0.
    pub fn deliver_lane_head(&mut self, owner: ValidatorId, lane_head: LaneTip) {
        let status = PeerStatus { finalized_height: 0, round: 0, lane_head, is_diverged: false };
        self.deliver_message(owner, Message::Status(status));
    }

    /// Delivers `block` as the proposal of its header's round, and returns that proposal.
    pub fn deliver_proposal(&mut self, block: &Arc<Block>) -> Signed<Proposal> {
        let (height, round) = (block.header.height, block.header.round);
        let proposer = select_proposer(&self.tip.registry, height, round);
        let proposal = Proposal { height, round, proposer, block_hash: block.header.compute_hash() };
        let proposal = proposal.sign(&CHAIN_ID, &derive_validator_key(proposer));
        let message = Message::Proposal { proposal: proposal.clone(), block: Arc::clone(block), justification: None };
        self.deliver_message(proposer, message);
        proposal
    }

    /// Delivers a prevote that names `block` without a result.
    pub fn deliver_failed_prevote(&mut self, validator: ValidatorId, block: &Block) {
        let (round, choice) = (block.header.round, Choice::Failed(block.header.compute_hash()));
        let vote = Vote { round, choice, ..build_nil_prevote(validator, block.header.height) };
        let vote = vote.sign(&CHAIN_ID, &derive_validator_key(validator));
        self.deliver_message(validator, Message::Vote { vote, proposal: None });
    }

    /// Every peer reports round 0 of the next height, so the replica catches up and signs from round 2.
    pub fn complete_recovery(&mut self) {
        for peer_id in self.peer_ids.clone() {
            self.deliver_answer(peer_id, build_answer(self.tip.height, 0));
        }
    }

    /// Finalizes `block` through catch-up.
    pub fn fetch_block(&mut self, block: Arc<Block>) {
        let (height, peer_id) = (block.header.height, self.peer_ids[0]);
        self.deliver_height_claim(peer_id, height);
        self.advance_time(250);
        let finalized = Some(build_finalized_block(&self.tip, block));
        self.deliver_event(Event::BlockFetched { peer: get_validator_key(peer_id), height, finalized });
        assert_eq!(self.tip.height, height);
    }

    /// Advances both clocks by `duration_ms`, with a tick at each deadline that the replica sets.
    pub fn advance_time(&mut self, duration_ms: u64) {
        let end_ms = self.now.monotonic_ms + duration_ms;
        while self.replica.get_deadline_ms() <= end_ms {
            self.set_monotonic_time(self.replica.get_deadline_ms());
            self.deliver_event(Event::Tick);
        }
        self.set_monotonic_time(end_ms);
    }

    fn set_monotonic_time(&mut self, monotonic_ms: u64) {
        self.now = Now { monotonic_ms, unix_ms: self.now.unix_ms + monotonic_ms - self.now.monotonic_ms };
    }

    /// Removes all effects so far, and returns those that `select` maps to a value.
    pub fn take_effects<T>(&mut self, select: impl FnMut(Effect) -> Option<T>) -> Vec<T> {
        self.effects.drain(..).filter_map(select).collect()
    }

    pub fn take_proposed_blocks(&mut self) -> Vec<Arc<Block>> {
        self.take_effects(|effect| match effect {
            Effect::Broadcast(Message::Proposal { block, .. }) => Some(block),
            _ => None,
        })
    }

    /// The number of signature checks since the previous call.
    pub fn take_verification_count(&self) -> usize {
        self.verifier.0.swap(0, Ordering::Relaxed)
    }

    pub fn get_status(&self) -> ReplicaStatus {
        self.replica.get_status(self.now)
    }
}
