//! One replica and its signer, with scripted peers, clocks and executors.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use qledger_mempool::LaneLimits;
use qledger_quorum::can_form_quorum;
use qledger_registry::{build_header, select_proposer};
use qledger_replica::{Boot, Effect, Event, Now, Replica, ReplicaStatus, Settings};
use qledger_signer::{Request, Response, Signer};
use qledger_types::testing::{DEFAULT_STAKES, build_certificate, build_genesis, derive_validator_key};
use qledger_types::{
    Block, Body, Certificate, CertifiedHeader, ChainTip, ChainVerifier, Choice, DisputedBlock, Domain, Endorsement,
    FinalizedBlock, Hash, Header, Height, ImplementationSet, LaneTip, Message, Operation, Outputs, PeerStatus, Phase,
    Proposal, PublicKey, Records, RecoveryAnswer, RecoveryStatement, Round, RoundCertificate, RoundExit, Signable,
    Signature, SignatureVerifier, Signed, SignerRecord, Timeout, ValidBlock, ValidatorId, Value, Vote,
};

pub const CHAIN_ID: Hash = Hash([7; 32]);
/// The wall clock at boot, unless a test sets another.
pub const BOOT_UNIX_MS: u64 = 100_000;

pub fn build_genesis_tip() -> ChainTip {
    build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip()
}

/// Settings whose limits for all lanes replace the chain's.
pub fn build_limited_settings(backlog_count: u64, network_rate: u64) -> Settings {
    let limits = LaneLimits { backlog_count, network_rate, ..LaneLimits::default() };
    Settings { fixed_lane_limits: Some(limits), ..Settings::default() }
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

/// The value that the fixture's executors compute for `block`.
pub fn compute_value(block: &Block) -> Value {
    Value { block_hash: block.header.compute_hash(), result: build_empty_outputs().build_result(Hash::ZERO) }
}

/// A vote at height 1 that attests every implementation.
pub fn sign_vote(validator: ValidatorId, round: Round, phase: Phase, choice: Choice) -> Signed<Vote> {
    let vote = Vote { round, phase, choice, attested: ImplementationSet(0b1111), ..build_nil_prevote(validator, 1) };
    vote.sign(&CHAIN_ID, &derive_validator_key(validator))
}

/// The prevote quorum of `voters` for a block of height 1.
pub fn build_valid_block(block: &Arc<Block>, round: Round, voters: &[ValidatorId]) -> ValidBlock {
    let (phase, value) = (Phase::Prevote, compute_value(block));
    let endorsements =
        voters.iter().map(|id| Endorsement::from(&sign_vote(*id, round, phase, Choice::Value(value)))).collect();
    ValidBlock { block: Arc::clone(block), certificate: Certificate { height: 1, round, phase, value, endorsements } }
}

pub fn sign_timeout(validator: ValidatorId, height: Height, round: Round) -> Signed<Timeout> {
    Timeout { height, round, validator }.sign(&CHAIN_ID, &derive_validator_key(validator))
}

/// The statement of a peer with a complete record and no lock. `Fixture::deliver_answer` fills in the rest.
pub fn build_answer(finalized_height: Height, round: Round) -> RecoveryStatement {
    RecoveryStatement {
        nonce: Hash::ZERO,
        responder: PublicKey::ZERO,
        height: finalized_height + 1,
        round,
        lock_round: None,
        is_abstaining: false,
    }
}

/// An unsigned header that puts a signer on top of `tip`, which need not belong to a real chain.
fn build_signer_parent(tip: &ChainTip) -> Arc<CertifiedHeader> {
    let template = build_empty_block(&build_genesis_tip(), 0, 1).header.clone();
    let header =
        Header { height: tip.height, next_membership_hash: tip.registry.membership.compute_hash(), ..template };
    let value = Value { block_hash: tip.block_hash, result: tip.result };
    let certificate =
        Certificate { height: tip.height, round: 0, phase: Phase::Precommit, value, endorsements: Vec::new() };
    Arc::new(CertifiedHeader { header, certificate })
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
    pub restart: Option<qledger_replica::AdoptedRestart>,
    pub tip: ChainTip,
    pub record: SignerRecord,
    pub disputed: Option<Arc<DisputedBlock>>,
    pub unix_ms: u64,
    pub settings: Settings,
    pub operations: Vec<Operation>,
    pub proposals: Vec<qledger_types::StoredProposal>,
    pub batches: Vec<qledger_types::BatchHeader>,
}

impl Options {
    /// The node has adopted a manifest of incarnation 1 whose base is `tip`.
    pub fn with_restart(self) -> Self {
        let membership = Arc::clone(&self.tip.registry.membership);
        let manifest = qledger_types::testing::build_manifest(1, (&self.tip).into(), &membership);
        let approved = Arc::new(qledger_types::testing::approve_manifest(&CHAIN_ID, manifest, 0..4));
        Self { restart: Some(qledger_replica::AdoptedRestart { approved, previous_membership: membership }), ..self }
    }
}

pub fn sign_after_restart<T: qledger_types::Signable>(content: T, validator: ValidatorId) -> qledger_types::Signed<T> {
    content.try_sign_in(1, &CHAIN_ID, &derive_validator_key(validator)).unwrap()
}

impl Default for Options {
    fn default() -> Self {
        Self {
            restart: None,
            tip: build_genesis_tip(),
            record: SignerRecord { is_complete: true, ..SignerRecord::default() },
            disputed: None,
            unix_ms: BOOT_UNIX_MS,
            settings: Settings::default(),
            operations: Vec::new(),
            proposals: Vec::new(),
            batches: Vec::new(),
        }
    }
}

pub struct Fixture {
    pub replica: Replica,
    pub signer: Signer,
    /// The signer's latest synced record.
    pub record: SignerRecord,
    /// The tip of the latest `Effect::Commit`, or of the boot.
    pub tip: ChainTip,
    pub now: Now,
    /// The other validators, by descending stake.
    pub peer_ids: Vec<ValidatorId>,
    /// While set, a block is not durable until the test delivers its `Event::Committed`.
    pub is_commit_deferred: bool,
    /// While set, a new executor never completes its import.
    pub is_import_hung: bool,
    /// While set, every batch signature fails.
    pub is_key_unavailable: bool,
    /// While set, it collects the signer's responses from the first precommit on, for the test to deliver.
    pub deferred_responses: Option<Vec<Event>>,
    effects: Vec<Effect>,
    verifier: Arc<CountingVerifier>,
}

impl Fixture {
    /// Boots `validator`, connected to all other validators.
    pub fn boot_validator(validator: ValidatorId, options: Options) -> Self {
        let Options { tip, mut record, disputed, unix_ms, settings, operations, proposals, batches, restart } = options;
        let (now, verifier) = (Now { monotonic_ms: 0, unix_ms }, Arc::new(CountingVerifier::default()));
        let boot = Boot {
            chain_id: CHAIN_ID,
            key: Arc::new(derive_validator_key(validator)),
            settings,
            verifier: verifier.clone(),
            tip: tip.clone(),
            tip_header: None,
            disputed,
            batches,
            operations,
            proposals,
            fork: None,
            restart,
            nonce: 0,
            secret: Hash::ZERO,
        };
        record.parent.get_or_insert_with(|| build_signer_parent(&tip));
        record.membership_epoch = tip.registry.membership.epoch;
        let (genesis_tip, key) =
            (ChainTip { block_hash: CHAIN_ID, ..tip.clone() }, Arc::new(derive_validator_key(validator)));
        let signer =
            Signer::from_genesis_tip(genesis_tip, key, Arc::new(ChainVerifier(CHAIN_ID)), record.clone(), Hash::ZERO);
        let (replica, effects) = Replica::new(boot, now);
        let peer_ids: Vec<_> =
            tip.registry.membership.list_active().map(|(id, _)| id).filter(|id| *id != validator).collect();
        let mut fixture = Self {
            replica,
            signer,
            record,
            tip,
            now,
            peer_ids: peer_ids.clone(),
            is_commit_deferred: false,
            is_import_hung: false,
            is_key_unavailable: false,
            deferred_responses: None,
            effects: Vec::new(),
            verifier,
        };
        fixture.run_effects(effects);
        peer_ids.into_iter().for_each(|id| fixture.deliver_event(Event::PeerConnected(get_validator_key(id))));
        fixture
    }

    /// The signer signs, executors import and execute, and blocks become durable, without delay.
    fn run_effects(&mut self, effects: Vec<Effect>) {
        let mut queue = VecDeque::from(effects);
        while let Some(effect) = queue.pop_front() {
            self.effects.push(effect.clone());
            if let Some(event) = self.run_effect(effect) {
                let check = event.build_passed_check();
                for event in [event].into_iter().chain(check) {
                    queue.extend(self.replica.step(self.now, event));
                }
            }
        }
    }

    fn run_effect(&mut self, effect: Effect) -> Option<Event> {
        match effect {
            Effect::Sign(request) => {
                let is_precommit = matches!(*request, Request::SignPrecommit { .. });
                let event = Event::Signer(Box::new(self.call_signer(*request)));
                let deferred = self.deferred_responses.as_mut().filter(|events| is_precommit || !events.is_empty());
                let Some(events) = deferred else { return Some(event) };
                events.push(event);
                None
            }
            Effect::SealBatch(_) if self.is_key_unavailable => Some(Event::BatchSealed(None)),
            Effect::SealBatch(request) => Some(request.seal_batch(&CHAIN_ID, &derive_validator_key(request.lane))),
            Effect::StartExecutor { executor, .. } => (!self.is_import_hung).then_some(Event::ExecutorReady(executor)),
            Effect::Execute { executor, request, with_outputs } => {
                let outputs = build_empty_outputs();
                let (result, outputs) = (outputs.build_result(Hash::ZERO), with_outputs.then_some(outputs));
                Some(Event::Executed { executor, block_hash: request.block_hash, result, outputs })
            }
            Effect::Commit { tip, .. } => {
                self.tip = Arc::unwrap_or_clone(tip);
                (!self.is_commit_deferred).then_some(Event::Committed { height: self.tip.height })
            }
            _ => None,
        }
    }

    fn call_signer(&mut self, request: Request) -> Response {
        let Ok(response) = self.signer.handle_request(request, |record| {
            self.record = record.clone();
            Ok::<_, Infallible>(())
        });
        response
    }

    pub fn deliver_event(&mut self, event: Event) {
        let effects = self.replica.step(self.now, event);
        self.run_effects(effects);
    }

    pub fn deliver_message(&mut self, sender: ValidatorId, message: Message) {
        self.deliver_event(Event::from_trusted_message(get_validator_key(sender), message));
    }

    pub fn deliver_answer(&mut self, sender: ValidatorId, statement: RecoveryStatement) {
        self.deliver_answer_with_vote(sender, statement, None);
    }

    pub fn deliver_answer_with_vote(
        &mut self,
        sender: ValidatorId,
        statement: RecoveryStatement,
        latest_vote: Option<Signed<Vote>>,
    ) {
        let statement = RecoveryStatement {
            nonce: self.signer.get_status().nonce,
            responder: get_validator_key(sender),
            ..statement
        };
        let statement = statement.sign(&CHAIN_ID, &derive_validator_key(sender));
        self.deliver_message(sender, Message::RecoveryAnswer(Box::new(RecoveryAnswer { statement, latest_vote })));
    }

    pub fn deliver_vote(&mut self, vote: Signed<Vote>) {
        self.deliver_message(vote.validator, Message::Vote { vote, proposal: None });
    }

    pub fn deliver_timeout(&mut self, validator: ValidatorId, round: Round) {
        self.deliver_message(validator, Message::Timeout(sign_timeout(validator, self.tip.height + 1, round)));
    }

    /// Delivers a certificate of every validator's timeout in the round before `round`.
    pub fn enter_round(&mut self, round: Round) {
        let height = self.tip.height + 1;
        let exits = self
            .tip
            .registry
            .membership
            .list_active()
            .map(|(id, _)| RoundExit::Timeout(sign_timeout(id, height, round - 1)));
        let certificate = RoundCertificate { height, round: round - 1, exits: exits.collect() };
        self.deliver_message(self.peer_ids[0], Message::RoundCertificate(Arc::new(certificate)));
    }

    pub fn deliver_height_claim(&mut self, sender: ValidatorId, finalized_height: Height) {
        let status = PeerStatus {
            finalized_height,
            round: 0,
            lane_head: LaneTip::EMPTY,
            is_diverged: false,
            can_vote: false,
            swap_state: None,
        };
        self.deliver_message(sender, Message::Status(status));
    }

    /// `owner` announces `lane_head` at height 0.
    pub fn deliver_lane_head(&mut self, owner: ValidatorId, lane_head: LaneTip) {
        let status = PeerStatus {
            finalized_height: 0,
            round: 0,
            lane_head,
            is_diverged: false,
            can_vote: false,
            swap_state: None,
        };
        self.deliver_message(owner, Message::Status(status));
    }

    /// The proposal of `block` in its header's round.
    pub fn build_proposal(&self, block: &Arc<Block>) -> Message {
        let (height, round) = (block.header.height, block.header.round);
        let proposer = select_proposer(&self.tip.registry, height, round);
        let proposal = Proposal { height, round, proposer, block_hash: block.header.compute_hash() };
        let proposal = proposal.sign(&CHAIN_ID, &derive_validator_key(proposer));
        Message::Proposal { proposal, block: Arc::clone(block), justification: None }
    }

    pub fn deliver_proposal(&mut self, block: &Arc<Block>) -> Signed<Proposal> {
        let message = self.build_proposal(block);
        let Message::Proposal { proposal, .. } = message.clone() else { unreachable!() };
        self.deliver_message(proposal.proposer, message);
        proposal
    }

    /// Delivers a prevote that names `block` without a result.
    pub fn deliver_failed_prevote(&mut self, validator: ValidatorId, block: &Block) {
        let (round, choice) = (block.header.round, Choice::Failed(block.header.compute_hash()));
        let vote = Vote { round, choice, ..build_nil_prevote(validator, block.header.height) };
        let vote = vote.sign(&CHAIN_ID, &derive_validator_key(validator));
        self.deliver_message(validator, Message::Vote { vote, proposal: None });
    }

    /// Every peer reports round 0 of the next height. The two rounds that this closes end, so the replica signs in round 2.
    pub fn complete_recovery(&mut self) {
        for peer_id in self.peer_ids.clone() {
            self.deliver_answer(peer_id, build_answer(self.tip.height, 0));
        }
        self.enter_round(2);
    }

    /// Finalizes `block` through catch-up.
    pub fn fetch_block(&mut self, block: Arc<Block>) {
        let (height, peer_id) = (block.header.height, self.peer_ids[0]);
        self.deliver_height_claim(peer_id, height);
        self.advance_time(250);
        let mut finalized = build_finalized_block(&self.tip, block);
        // A vote that the signer did not sign would stop it. Only a validator that every quorum needs keeps one.
        if can_form_quorum(&self.tip.registry.membership, self.peer_ids.clone()) {
            let certificate = &mut finalized.certificate;
            let votes = certificate.list_votes().filter(|vote| self.peer_ids.contains(&vote.validator));
            let sign_again = |vote: Signed<Vote>| {
                let key = derive_validator_key(vote.validator);
                Endorsement::from(&Vote { attested: ImplementationSet(0b1111), ..vote.content }.sign(&CHAIN_ID, &key))
            };
            certificate.endorsements = votes.map(sign_again).collect();
        }
        let finalized = Some(finalized);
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

    pub fn take_votes(&mut self) -> Vec<Vote> {
        self.take_effects(|effect| match effect {
            Effect::Broadcast(Message::Vote { vote, .. }) => Some(vote.content),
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
