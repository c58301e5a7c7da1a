//! The whole protocol as one state machine without I/O: [`Replica::step`] takes an event and returns effects.
//!
//! Event handlers only record what arrived. `advance` then does whatever the new state allows, so no rule depends
//! on the order of arrival. The rule numbers `C1`, `C2`, … refer to `spec/consensus.md`.

mod block_sync;
mod context;
mod evidence;
mod execution;
mod finality;
mod inbound;
mod interface;
mod mempool;
mod outbox;
mod peers;
mod read_barrier;
mod recovery;
mod snapshot;
mod status;
#[cfg(test)]
mod test_context;
mod timers;
mod voting;

use std::collections::VecDeque;
use std::sync::Arc;

pub use interface::*;
use qledger_consensus::{Ballot, RoundMachine, SigningGuard, Timeouts};
use qledger_types::{Declaration, Operation, Signed};
pub use read_barrier::{READ_FALLBACK_DELAY_MS, READ_TIMEOUT_MS, ReadRefusal};
pub use recovery::UNSEEN_HEIGHT_COUNT;
pub use status::*;
pub use timers::Timer;

use crate::block_sync::BlockSync;
use crate::context::Context;
use crate::evidence::EvidencePool;
use crate::execution::Execution;
use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::read_barrier::{ReadBarrier, SigningPosition};
use crate::timers::Timers;

pub struct Replica {
    context: Context,
    outbox: Outbox,
    ballot: Ballot,
    previous_ballot: Option<Ballot>,
    disputes: VecDeque<VoteSummary>,
    machine: RoundMachine,
    guard: SigningGuard,
    voting: voting::Voting,
    recovery: recovery::Recovery,
    mempool: Mempool,
    execution: Execution,
    block_sync: BlockSync,
    evidence: EvidencePool,
    read_barrier: ReadBarrier,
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
        let context = Context {
            chain_id,
            public_key: key.get_public_key(),
            validator: None,
            settings,
            verifier,
            now,
            durable_height: tip.height,
            tip: Arc::new(tip),
            finalized_at_ms: now.monotonic_ms,
            peers: peers::Peers::default(),
        };
        let mut replica = Self {
            outbox: Outbox::new(now.monotonic_ms, nonce),
            ballot: Ballot::new(context.get_height(), Arc::clone(context.get_membership())),
            previous_ballot: None,
            disputes: VecDeque::new(),
            machine: RoundMachine::new(timeouts, now.monotonic_ms),
            recovery: recovery::Recovery::new(nonce, signing_record.is_some()),
            execution: Execution::new(signing_record.as_ref().and_then(|record| record.declaration.clone())),
            guard: SigningGuard::new(chain_id, key.clone(), signing_record.unwrap_or_default()),
            voting: voting::Voting::default(),
            mempool: Mempool::new(&context, key, &batches),
            block_sync: BlockSync::default(),
            evidence: EvidencePool::new(&context, operations),
            read_barrier: ReadBarrier::new(nonce),
            context,
        };
        replica.adopt_membership();
        replica.start_height();
        let stored_valid = replica.guard.get_record().valid.clone();
        for certificate in tip_certificate.iter().chain(stored_valid.iter().map(|valid| &valid.certificate)) {
            certificate.list_votes().for_each(|vote| replica.context.peers.record_vote(&vote));
        }
        let effects = replica.step(now, Event::Tick);
        (replica, effects)
    }

    pub fn step(&mut self, now: Now, event: Event) -> Vec<Effect> {
        self.context.now = now;
        match event {
            Event::Tick => {}
            Event::PeerConnected(peer) => {
                self.context.peers.connect_peer(peer);
                self.block_sync.reset_peer(&peer);
                if let Some(validator) = self.context.peers.get_validator_id(&peer) {
                    self.ballot.forget_round(validator);
                }
                self.send_initial_messages(peer);
            }
            Event::PeerDisconnected(peer) => {
                self.context.peers.disconnect_peer(&peer);
                self.block_sync.reset_peer(&peer);
            }
            Event::Message { peer, message } => self.receive_message(peer, message),
            Event::Intake(transactions) => self.mempool.add_intake(&transactions),
            Event::ReadRequested => self.read_barrier.request_barrier(),
            Event::BlockFetched { peer, height, finalized } => {
                self.block_sync.receive_fetched_block(&self.context, peer, height, finalized)
            }
            Event::ProposalLoaded { stored, received } => {
                self.evidence.compare_stored_proposal(&self.context, &mut self.outbox, stored, received)
            }
            Event::BatchesSynced { ordinal } => self.execution.record_synced(ordinal),
            Event::Committed { height } => self.context.durable_height = self.context.durable_height.max(height),
            Event::ExecutorReady(executor) => self.execution.record_ready(executor),
            Event::Executed { executor, block_hash, result, outputs } => {
                self.execution.record_result(&self.context, executor, block_hash, result, outputs);
            }
            Event::ExecutorFailed { executor, reason } => {
                self.execution.record_failure(&self.context, executor, reason);
            }
            Event::ExecutorContradicted { executor, height } => {
                self.execution.contradict_executor(&mut self.outbox, executor, height)
            }
            Event::ProgramReplaced(implementation) => self.execution.replace_program(&mut self.outbox, implementation),
            Event::Swap(declaration) => self.swap_primary(declaration),
            Event::SubmitOperation(operation) => {
                self.evidence.publish_operation(&self.context, &mut self.outbox, operation)
            }
            Event::Rejoin(rejoin) => self.permit_rejoin(&rejoin),
        }
        self.advance_state();
        self.outbox.take_effects()
    }

    /// The monotonic time at which the replica needs an [`Event::Tick`].
    pub fn get_deadline_ms(&self) -> u64 {
        self.outbox.timers.get_earliest().0
    }

    /// The timer that expires at [`Self::get_deadline_ms`].
    pub fn get_next_timer(&self) -> Timer {
        self.outbox.timers.get_earliest().1
    }

    /// Checks that `declaration` is a new swap of this node's validator.
    pub fn check_declaration(&self, declaration: &Signed<Declaration>) -> Result<(), String> {
        self.execution.check_declaration(&self.context, declaration)
    }

    /// Checks that a block at the current height could record `operation`.
    pub fn check_operation(&self, operation: &Operation) -> Result<(), String> {
        self.evidence.check_operation(&self.context, operation)
    }

    fn swap_primary(&mut self, declaration: Signed<Declaration>) {
        if self.check_declaration(&declaration).is_ok() {
            self.evidence.record_declaration(&self.context, declaration.clone());
            let record = self.guard.set_declaration(declaration.clone());
            // Persisting now would make a missing record look trustworthy. Recovery persists it with its own marks.
            if self.recovery.has_record() {
                self.outbox.push_effect(Effect::Persist(record));
            }
            self.execution.swap_primary(declaration);
        }
    }

    fn advance_block_sync(&mut self) {
        let decision = self.ballot.get_decision();
        let decided_hash = decision.map(|decision| decision.value.block_hash);
        let can_execute = self.recovery.is_caught_up()
            && decided_hash.is_none_or(|block_hash| self.ballot.get_block(&block_hash).is_some());
        let own_progress_ms = if can_execute { self.execution.estimate_own_progress_ms(decided_hash) } else { 0 };
        self.block_sync.request_blocks(&self.context, &mut self.outbox, decision, own_progress_ms);
    }

    fn advance_state(&mut self) {
        loop {
            self.outbox.timers = Timers::new(self.context.now.monotonic_ms);
            self.advance_recovery();
            self.execution.advance_executors(&self.context, &mut self.outbox, self.evidence.list_declarations());
            self.advance_candidate();
            if !(self.advance_finality() || self.advance_round()) {
                break;
            }
        }
        self.advance_block_sync();
        let round = self.get_round_view();
        if self.mempool.advance_lanes(&self.context, &mut self.outbox, &round, self.recovery.is_caught_up()) {
            self.outbox.broadcast_message(self.build_status_message());
        }
        self.repeat_when_stalled();
        let position = self.find_signing_position();
        self.read_barrier.advance_barriers(&self.context, &mut self.outbox, position);
    }

    fn find_signing_position(&self) -> Option<SigningPosition> {
        let height = self.context.get_height();
        (self.recovery.is_caught_up() && !self.is_abstaining()).then(|| SigningPosition {
            height,
            lock_round: self.guard.get_lock(height).map(|lock| lock.round),
            has_pending_swap: self.execution.get_own_declaration(&self.context).is_some(),
        })
    }
}
