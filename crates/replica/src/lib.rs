//! The whole protocol as one state machine without I/O: [`Replica::step`] takes an event and returns effects.
//!
//! Event handlers only record what arrived. `advance` then does whatever the new state allows, so no rule depends
//! on the order of arrival. The rule numbers `C1`, `C2`, … refer to `spec/consensus.md`.

mod candidates;
mod catch_up;
mod dissemination;
mod executors;
mod finality;
mod inbound;
mod interface;
mod operations;
mod outbox;
mod peers;
mod proposal_history;
mod recovery;
mod snapshot;
mod status;
mod voting;

use std::collections::VecDeque;
use std::sync::Arc;

pub use interface::*;
use qledger_consensus::{Ballot, RoundMachine, SigningGuard, Timeouts};
use qledger_mempool::Lanes;
use qledger_types::{ChainTip, Hash, Height, Membership, PublicKey, SecretKey, SignatureVerifier, ValidatorId};
pub use recovery::UNSEEN_HEIGHT_COUNT;
pub use status::*;

use crate::outbox::Outbox;

/// Finality counts as halted after this many block intervals without a block, plus [`HALT_MARGIN_MS`].
const HALT_INTERVAL_COUNT: u64 = 2;
const HALT_MARGIN_MS: u64 = 1500;

pub struct Replica {
    chain_id: Hash,
    /// Signs batches. Proposals and votes go through `guard`.
    key: SecretKey,
    public_key: PublicKey,
    validator: Option<ValidatorId>,
    settings: Settings,
    verifier: Arc<dyn SignatureVerifier>,
    now: Now,
    outbox: Outbox,

    tip: Arc<ChainTip>,
    durable_height: Height,
    finalized_at_ms: u64,
    ballot: Ballot,
    previous_ballot: Option<Ballot>,
    disputes: VecDeque<VoteSummary>,
    machine: RoundMachine,
    guard: SigningGuard,
    voting: voting::Voting,
    candidates: candidates::Candidates,

    lanes: Lanes,
    dissemination: dissemination::Dissemination,
    executors: executors::Executors,
    peers: peers::Peers,
    catch_up: catch_up::CatchUp,
    recovery: recovery::Recovery,
    operations: operations::OperationPool,
    proposal_history: proposal_history::ProposalHistory,
}

impl Replica {
    pub fn new(boot: Boot, now: Now) -> (Self, Vec<Effect>) {
        let Boot {
            chain_id,
            key,
            settings,
            verifier,
            tip,
            tip_certificate,
            signing_record,
            batches,
            operations,
            nonce,
        } = boot;
        let timeouts = Timeouts { base_ms: settings.base_timeout_ms, max_ms: settings.max_timeout_ms };
        let mut replica = Self {
            chain_id,
            public_key: key.get_public_key(),
            validator: None,
            verifier,
            now,
            outbox: Outbox::default(),
            durable_height: tip.height,
            finalized_at_ms: now.monotonic_ms,
            ballot: Ballot::new(tip.height + 1, Arc::clone(&tip.registry.membership)),
            previous_ballot: None,
            disputes: VecDeque::new(),
            machine: RoundMachine::new(timeouts, now.monotonic_ms),
            recovery: recovery::Recovery::new(nonce, signing_record.is_some()),
            guard: SigningGuard::new(chain_id, key.clone(), signing_record.unwrap_or_default()),
            key,
            voting: voting::Voting::default(),
            candidates: candidates::Candidates::default(),
            lanes: Lanes::new(&tip.registry, settings.backlog_limit, &batches),
            dissemination: dissemination::Dissemination::default(),
            executors: executors::Executors::default(),
            peers: peers::Peers::new(nonce),
            catch_up: catch_up::CatchUp::default(),
            operations: operations::OperationPool::default(),
            proposal_history: proposal_history::ProposalHistory::default(),
            settings,
            tip: Arc::new(tip),
        };
        replica.restore_operations(operations);
        replica.adopt_membership();
        replica.start_height();
        let stored_valid = replica.guard.get_record().valid.clone();
        for certificate in tip_certificate.iter().chain(stored_valid.iter().map(|valid| &valid.certificate)) {
            certificate.list_votes().for_each(|vote| replica.peers.note_vote(&vote));
        }
        let effects = replica.step(now, Event::Tick);
        (replica, effects)
    }

    pub fn step(&mut self, now: Now, event: Event) -> Vec<Effect> {
        self.now = now;
        match event {
            Event::Tick => {}
            Event::PeerConnected(peer) => {
                self.peers.connect_peer(peer);
                if let Some(validator) = self.peers.get_validator_id(&peer) {
                    self.ballot.forget_round(validator);
                }
                self.send_initial_messages(peer);
            }
            Event::PeerDisconnected(peer) => self.peers.disconnect_peer(&peer),
            Event::Message { peer, message } => self.receive_message(peer, message),
            Event::Intake(transactions) => self.dissemination.intake.add_local(&transactions),
            Event::BlockFetched { peer, height, finalized } => self.receive_fetched_block(peer, height, finalized),
            Event::ProposalLoaded { stored, received } => self.compare_stored_proposal(stored, received),
            Event::BatchesSynced { ordinal } => self.candidates.note_synced(ordinal),
            Event::Committed { height } => self.durable_height = self.durable_height.max(height),
            Event::ExecutorReady(executor) => self.executors.note_ready(executor),
            Event::Executed { executor, block_hash, result, outputs } => {
                self.executors.note_result(executor, block_hash, result, outputs, now.monotonic_ms);
            }
            Event::ExecutorFailed { executor, reason } => {
                self.executors.note_failure(executor, reason, now.monotonic_ms);
            }
            Event::ExecutorContradicted { executor, height } => self.contradict_executor(executor, height),
            Event::ProgramReplaced(implementation) => self.replace_program(implementation),
            Event::Swap(declaration) => self.swap_primary(declaration),
            Event::SubmitOperation(operation) => self.publish_operation(operation),
            Event::Rejoin(rejoin) => self.permit_rejoin(&rejoin),
        }
        self.advance_state();
        self.outbox.take_effects()
    }

    /// The monotonic time at which the replica needs an [`Event::Tick`].
    pub fn get_deadline_ms(&self) -> u64 {
        self.outbox.get_deadline_ms()
    }

    fn advance_state(&mut self) {
        loop {
            self.outbox.reset_deadline(self.now.monotonic_ms);
            self.advance_recovery();
            self.advance_executors();
            self.advance_candidate();
            if !(self.advance_finality() || self.advance_round()) {
                break;
            }
        }
        self.advance_catch_up();
        self.advance_lanes();
        self.repeat_when_stalled();
    }

    fn get_membership(&self) -> &Arc<Membership> {
        &self.tip.registry.membership
    }

    fn get_key(&self, validator: ValidatorId) -> PublicKey {
        self.get_membership().validators[usize::from(validator)].key
    }

    /// The height being decided.
    fn get_height(&self) -> Height {
        self.tip.height + 1
    }

    /// The time without a block from which finality counts as halted.
    fn get_halt_age_ms(&self) -> u64 {
        HALT_INTERVAL_COUNT * u64::from(self.get_membership().parameters.block_interval_ms) + HALT_MARGIN_MS
    }

    /// Uses only the monotonic clock, so that a wrong wall clock cannot cause a rejoin (C20).
    fn is_halted(&self) -> bool {
        self.now.monotonic_ms >= self.finalized_at_ms + self.get_halt_age_ms()
    }
}
