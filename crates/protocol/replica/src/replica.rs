//! Routes events to the components, and each component's results to the next.
//!
//! Event handlers only record what arrived. `advance_state` then does whatever the new state allows, so no rule depends
//! on the order of arrival.

mod finality;
mod inbound;
mod rounds;
mod signer;
mod swaps;

use std::sync::Arc;

use qledger_types::{Declaration, Message, Operation, Rejoin, Signed, SwapState, Transaction};

use crate::block_sync::BlockSync;
use crate::budgets::Budgets;
use crate::clock_check::ClockCheck;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::diagnoses::Diagnoses;
use crate::evidence::EvidencePool;
use crate::execution::Execution;
use crate::fork_detector::ForkDetector;
use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::read_barrier::ReadBarrier;
use crate::recovery::Recovery;
use crate::round_environment::RoundEnvironment;
use crate::round_trips::{RoundTrips, receive_probe, record_message};
use crate::signing::SignerClient;
use crate::staging::Staging;
use crate::timers::Timers;
use crate::{Boot, Effect, Event, Now, ReadRefusal, ReplicaStatus, Timer, VerifiedBulk};

/// Finalized blocks that may wait for the disk. Block sync pauses beyond this.
pub(crate) const MAX_UNSYNCED_BLOCKS: u64 = 4;

pub struct Replica {
    pub(crate) context: Context,
    outbox: Outbox,
    pub(crate) signer: SignerClient,
    pub(crate) consensus: Consensus,
    pub(crate) recovery: Recovery,
    pub(crate) mempool: Mempool,
    pub(crate) execution: Execution,
    swaps: swaps::UnconfirmedSwaps,
    block_sync: BlockSync,
    pub(crate) evidence: EvidencePool,
    pub(crate) fork_detector: ForkDetector,
    read_barrier: ReadBarrier,
    pub(crate) clock_check: ClockCheck,
    pub(crate) diagnoses: Diagnoses,
    pub(crate) staging: Staging,
    budgets: Budgets,
    round_trips: RoundTrips,
    /// A round has started since the deferred messages were last handled.
    has_new_round: bool,
    /// The height at which each peer's declaration last caused a sync.
    stored_swap_heights: std::collections::BTreeMap<qledger_types::ValidatorId, qledger_types::Height>,
    /// The values of `is_diverged`, `can_vote` and `swap_state` in the last `PeerStatus` broadcast.
    announced_health: (bool, bool, Option<SwapState>),
    /// The earliest time at which a lag prompts the next status broadcast.
    next_lag_status_ms: u64,
}

impl Replica {
    pub fn new(boot: Boot, now: Now) -> (Self, Vec<Effect>) {
        let (budgets, verifier) = Budgets::new(boot.verifier);
        let mut tip = boot.tip;
        let finalized_membership = Arc::clone(&tip.registry.membership);
        let restart = boot.restart.as_ref().map(|adopted| &adopted.approved);
        if let Some(restart) =
            restart.filter(|restart| restart.manifest.incarnation > finalized_membership.get_incarnation())
        {
            assert_eq!(restart.manifest.base, (&tip).into(), "a replica starts a new incarnation only at its base");
            tip.registry.membership = Arc::new(finalized_membership.with_restart(restart));
        }
        let mut context = Context {
            chain_id: boot.chain_id,
            public_key: boot.key.get_public_key(),
            validator: None,
            settings: boot.settings,
            verifier,
            now,
            durable_height: tip.height,
            tip: Arc::new(tip),
            finalized_at_ms: now.monotonic_ms,
            peers: Peers::default(),
        };
        boot.tip_header.iter().for_each(|tip| context.record_stored_votes(&tip.certificate));
        let mut outbox = Outbox::new(now.monotonic_ms, boot.nonce);
        // SW7: the stored own swap counts only once the signer has it.
        let own_id = context.get_membership().find_by_key(&context.public_key);
        let is_own_swap =
            |operation: &_| matches!(operation, Operation::Declaration(swap) if Some(swap.validator) == own_id);
        let (swaps, operations): (Vec<_>, _) = boot.operations.into_iter().partition(is_own_swap);
        let mut replica = Self {
            signer: SignerClient::new(&context, &mut outbox, boot.tip_header, finalized_membership, boot.restart),
            consensus: Consensus::new(&context, boot.disputed),
            recovery: Recovery::default(),
            mempool: Mempool::new(&context, &boot.batches),
            execution: Execution::default(),
            swaps: Default::default(),
            block_sync: BlockSync::default(),
            evidence: EvidencePool::new(&context, operations),
            fork_detector: ForkDetector::new(&context, boot.fork),
            read_barrier: ReadBarrier::new(boot.nonce, boot.secret),
            diagnoses: Diagnoses::default(),
            staging: Staging::default(),
            budgets,
            round_trips: RoundTrips::default(),
            has_new_round: false,
            stored_swap_heights: Default::default(),
            announced_health: Default::default(),
            clock_check: ClockCheck::default(),
            next_lag_status_ms: 0,
            context,
            outbox,
        };
        replica.evidence.restore_proposals(&replica.context, boot.proposals);
        replica.adopt_membership();
        if let Some(rejoin) = replica.evidence.get_own_rejoin(&replica.context) {
            replica.recovery.restore_permitted_height(rejoin.height);
        }
        if let Some(Operation::Declaration(declaration)) = swaps.into_iter().next() {
            replica.request_swap(declaration);
        }
        replica.start_height();
        let effects = replica.step(now, Event::Tick);
        (replica, effects)
    }

    pub fn step(&mut self, now: Now, event: Event) -> Vec<Effect> {
        self.step_events(now, [event])
    }

    /// Records `events`, which must all have occurred before this call, and then advances the state once.
    pub fn step_events(&mut self, now: Now, events: impl IntoIterator<Item = Event>) -> Vec<Effect> {
        self.context.now = now;
        for event in events {
            match self.fork_detector.get_fork_height() {
                None => self.route_event(event),
                Some(_) => self.route_event_after_fork(event),
            }
        }
        match self.fork_detector.get_fork_height() {
            None => self.advance_state(),
            Some(height) => {
                self.outbox.timers = Timers::new(now.monotonic_ms);
                self.read_barrier.refuse_reads(&mut self.outbox, ReadRefusal::Forked { height });
            }
        }
        self.fork_detector.compare_periodically(&self.context, &mut self.outbox);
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

    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        crate::snapshot::build_status(self, now)
    }

    /// The current block's tips of the lanes whose batches it still waits for, in ascending lane order.
    pub fn list_required_tips(&self) -> impl Iterator<Item = qledger_types::LaneCut> {
        self.mempool.list_required_tips()
    }

    /// The membership that decides the current height.
    pub fn get_membership(&self) -> &std::sync::Arc<qledger_types::Membership> {
        self.context.get_membership()
    }

    /// The accepted transactions that would be lost if the node stopped now.
    pub fn count_unsent_transactions(&self) -> u64 {
        self.mempool.count_unsent()
    }

    /// Removes the transactions of [`Self::count_unsent_transactions`], for the replica that follows a state sync.
    pub fn take_unsent_transactions(&mut self) -> Vec<Transaction> {
        self.mempool.take_unsent()
    }

    /// Checks that `declaration` is a new swap of this node's validator.
    pub fn check_declaration(&self, declaration: &Signed<Declaration>) -> Result<(), String> {
        self.execution.check_declaration(&self.context, declaration)
    }

    /// Checks that a block at the current height could record `operation`.
    pub fn check_operation(&self, operation: &Operation) -> Result<(), String> {
        match operation {
            // A single signature, which is dropped if it does not count.
            Operation::Activation(_) => Ok(()),
            _ => self.evidence.check_operation(&self.context, operation),
        }
    }

    /// Checks that `rejoin` is this validator's operator's permission for the current height.
    pub fn check_rejoin(&self, rejoin: &Signed<Rejoin>) -> Result<(), String> {
        Recovery::check_rejoin(&self.context, rejoin)
    }

    /// The highest finalized height that any connected peer claims, unverified.
    pub fn get_highest_claim(&self) -> Option<qledger_types::Height> {
        self.context.peers.list_all().map(|(_, peer)| peer.finalized_height).max()
    }

    /// Takes effect at the next step.
    pub fn set_archive_check(&mut self, check: crate::ArchiveCheck) {
        self.context.settings.archive_check = check;
    }

    /// F4: the node only passes on its proof, and reports its signer's status for a manifest.
    fn route_event_after_fork(&mut self, event: Event) {
        match event {
            Event::PeerConnected(peer) => self.context.peers.connect_peer(peer),
            Event::PeerDisconnected(_) | Event::ReadRequested | Event::Message { message: Message::Chain(_), .. } => {
                self.route_event(event)
            }
            Event::Signer(response) => _ = self.signer.receive_response(&self.context, &mut self.outbox, *response),
            Event::SignerReset => self.route_event(event),
            _ => {}
        }
    }

    fn route_event(&mut self, event: Event) {
        let (context, outbox) = (&mut self.context, &mut self.outbox);
        if let Event::Message { peer, .. } = &event {
            record_message(context, peer);
        }
        match event {
            Event::Tick => {}
            Event::PeerConnected(peer) => self.connect_peer(peer),
            Event::PeerDisconnected(peer) => {
                context.peers.disconnect_peer(&peer);
                self.mempool.record_disconnection(context);
                self.block_sync.reset_peer(&peer);
            }
            Event::Message { peer, message } if message.is_bulk() => {
                self.reject_input(peer, "an unverified bulk message".into())
            }
            Event::Message { peer, message: Message::Probe(probe) } => receive_probe(context, outbox, peer, probe),
            Event::Message { peer, message } | Event::Bulk { peer, message: VerifiedBulk { message, .. } } => {
                self.receive_message(peer, message)
            }
            Event::BatchRefused(header) => self.mempool.record_refused_batch(context, &header),
            Event::Intake(transactions) => self.mempool.add_intake(context, &transactions),
            Event::Resubmitted(transactions) => self.mempool.add_resubmitted(&transactions),
            Event::BatchSealed(batch) => {
                if batch.is_none() {
                    self.signer.record_failed_seal();
                }
                self.mempool.store_own_batch(context, outbox, batch)
            }
            Event::StateInstalled => self.mempool.begin_return(context, outbox),
            Event::Stopping => {
                self.mempool.begin_shutdown();
                self.consensus.begin_shutdown();
            }
            Event::ReadRequested => self.read_barrier.request_barrier(),
            Event::BlockFetched { peer, height, finalized } => {
                self.block_sync.receive_fetched_block(context, peer, height, finalized);
            }
            Event::ProposalLoaded { stored, received } => {
                self.evidence.compare_stored_proposal(context, outbox, stored, received);
            }
            Event::CertificateLoaded { search, stored } => self.continue_fork_search(search, stored),
            Event::StateDownloadProgressed { percent } => self.block_sync.record_download_progress(context, percent),
            Event::StateFetched { height } => self.block_sync.receive_fetched_state(context, outbox, height),
            Event::Signer(response) => self.route_signer_response(*response),
            Event::SignerReset => {
                self.signer.start_signer(context, outbox);
                self.recovery.reset_signer();
            }
            Event::BatchesSynced { ordinal } => {
                self.execution.record_synced(ordinal);
                self.mempool.record_synced(ordinal);
            }
            Event::BatchesLost(hashes) => {
                let hashes = hashes.into_iter().collect();
                self.mempool.refetch_batches(context, &hashes);
                self.execution.forget_batches(&hashes);
            }
            Event::Committed { height } => context.durable_height = context.durable_height.max(height),
            Event::ExecutorOutdated { executor, rule_version } => {
                self.execution.record_outdated(executor, rule_version)
            }
            Event::ExecutorReady(executor) => self.execution.record_ready(executor),
            Event::Executed { executor, block_hash, result, outputs } => {
                self.execution.record_result(context, executor, block_hash, result, outputs);
            }
            Event::OutputsChecked { executor, value, violation } => {
                self.execution.record_check(executor, &value, violation)
            }
            Event::ExecutorCommitted { executor, height } => self.execution.record_commit(executor, height),
            Event::ExecutorFailed { executor, reason } => self.execution.record_failure(context, executor, reason),
            Event::ExecutorContradicted { executor, height, value } => {
                self.execution.contradict_executor(outbox, executor, height);
                if let Some(value) = value {
                    self.consensus.record_contradiction(height, value);
                }
            }
            Event::BlockGuardChecked { is_failing } => self.signer.is_block_guard_failing = is_failing,
            Event::ProgramChecked { implementation, rule_version } => {
                self.execution.program_versions.insert(implementation, rule_version);
            }
            Event::ProgramReplaced(implementation) => {
                self.execution.replace_program(outbox, implementation);
            }
            Event::Swap(declaration) => self.route_declaration(declaration, true),
            Event::SubmitOperation(Operation::Activation(activation)) => {
                self.staging.receive_signature(context, outbox, activation, false)
            }
            Event::SubmitOperation(operation) => self.evidence.publish_operation(context, outbox, operation),
            Event::Rejoin(rejoin) => self.recovery.permit_rejoin(context, rejoin),
        }
    }

    fn advance_state(&mut self) {
        loop {
            self.outbox.timers = Timers::new(self.context.now.monotonic_ms);
            if std::mem::take(&mut self.has_new_round) {
                self.receive_deferred_messages();
            }
            let environment =
                RoundEnvironment { context: &self.context, execution: &self.execution, mempool: &self.mempool };
            self.consensus.advance_votes(&self.context, &mut self.outbox, &environment);
            self.route_findings();
            self.advance_execution();
            if !(self.advance_finality() || self.advance_round()) {
                break;
            }
        }
        self.advance_signer();
        self.advance_block_sync();
        self.round_trips.advance_probes(&mut self.context, &mut self.outbox);

        let (context, outbox, round) = (&self.context, &mut self.outbox, self.consensus.get_round_view());
        self.evidence.drop_excused_votes(context, outbox);
        self.evidence.advance_proposal_store(context, outbox, self.consensus.get_round());
        self.mempool.inspect_operations(context, self.evidence.list_gossiped());
        self.consensus.store_disputed(outbox);
        self.consensus.request_certificates(context, outbox);
        let next_prevote_round = self.consensus.get_round().saturating_add(self.consensus.has_prevoted(context).into());
        self.evidence.send_unattached_proposals(context, outbox, next_prevote_round);
        let has_idle_lane = self.mempool.advance_lanes(context, outbox, &round, self.recovery.is_caught_up());
        self.diagnoses.announce_own(context, outbox, self.execution.build_diagnosis(context.get_height()));
        let is_stalled = self.consensus.repeat_messages(context, outbox);
        let health = (self.execution.is_diverged(), crate::availability::can_vote(self), self.build_swap_state());
        if health.1 && self.clock_check.is_clock_confirmed(self.context.now) {
            self.staging.sign_readiness(&self.context, &mut self.outbox, &self.execution, &self.mempool);
        }
        let previous_health = std::mem::replace(&mut self.announced_health, health);
        if previous_health != health || has_idle_lane || is_stalled {
            self.outbox.broadcast_message(self.build_status_message());
        }
        if previous_health.2.and_then(|state| state.declaration) != health.2.and_then(|state| state.declaration) {
            self.build_declaration_message().into_iter().for_each(|message| self.outbox.broadcast_message(message));
        }
        if previous_health.2 != health.2 {
            let status = self.build_status_message();
            self.context.peers.list_observers().for_each(|observer| self.outbox.send_message(observer, status.clone()));
        }
        let bound = self.signer.get_status().and_then(|status| status.precommit_height);
        self.read_barrier.is_recovering = self.recovery.build_query(&self.context).is_some();
        self.read_barrier.advance_barriers(&self.context, &mut self.outbox, bound);
    }

    fn advance_execution(&mut self) {
        self.execution.set_disputed(self.consensus.get_votes().get_disputed().is_some());
        if let Some(declaration) = self.execution.release_declaration(&self.context) {
            self.swap_primary(declaration, true);
        }
        let (context, outbox) = (&self.context, &mut self.outbox);
        // The signer's record names the primary executor after a swap.
        if self.signer.get_status().is_some() || self.execution.get_primary().is_some() {
            self.execution.advance_standing_swap(context, outbox, self.consensus.get_votes());
            self.execution.advance_executors(context, outbox, self.evidence.list_declarations());
        }
        self.execution.set_valid_value(self.consensus.get_votes().get_valid().map(|valid| valid.certificate.value));
        let Some((block_hash, block)) = self.consensus.select_candidate() else { return };
        if self.execution.begin_resolution(block_hash, self.mempool.get_last_ordinal()) {
            let cut = self.mempool.resolve_cut(context, block_hash, &block.body.cut);
            self.execution.finish_resolution(context, outbox, block_hash, block, cut);
        }
        if self.consensus.get_round() > 0 {
            self.execution.compare_outputs(&block_hash);
        }
        self.execution.execute_block(context, outbox, &block_hash);
    }
}
