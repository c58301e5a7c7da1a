//! One replica, from its start to the next state sync or shutdown, and the execution of its effects.

mod latency_trace;
mod proposal_writer;
mod spare_executor;
mod verifier_change;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use crossbeam_channel::Sender;
use qledger_execution::{Worker, WorkerOptions};
use qledger_network::Channel;
use qledger_replica::{
    Boot, Effect, Event, ExecutorId, NodeState, Now, ReadRefusal, Replica, Report, StoredCertificate,
};
use qledger_storage::{Ledger, RecordFile};
use qledger_types::{
    ChainTip, CollectorMessage, DisputedBlock, FinalizedBlock, Hash, Height, Message, Operation, Proposal, PublicKey,
    ReadMessage, Signable, Signed, encode,
};

use self::latency_trace::LatencyTrace;
use self::proposal_writer::ProposalWriter;
pub use self::spare_executor::SpareExecutor;
use crate::batch_sealer::start_sealer;
use crate::batch_sender::BatchSender;
use crate::chain_source::LedgerSource;
use crate::fork_file::{read_fork, write_fork};
use crate::guard::BlockGuard;
use crate::logging::log_report;
use crate::node::Node;
use crate::signer::{SignerEvent, SignerThread};
use crate::state_sync::{SyncCommand, SyncCommandSender};
use crate::vote_verifier::VoteVerifier;

/// A snapshot costs O(validators), so it is taken at most this often, except after a commit.
const MIN_STATUS_INTERVAL: Duration = Duration::from_millis(50);
const MAX_STATUS_INTERVAL: Duration = Duration::from_millis(250);

pub struct ReplicaSession {
    node: Arc<Node>,
    /// The node's key when this replica started.
    key: Arc<dyn qledger_types::SigningKey>,
    pub replica: Replica,
    ledger: Arc<Ledger>,
    source: Arc<LedgerSource>,
    local_events: Sender<Event>,
    signer: SignerThread,
    block_guard: BlockGuard,
    /// The height and phase of the latest certificate that the signing guard got early.
    prepared_subject: Option<(Height, qledger_types::Phase)>,
    disputed_block: RecordFile<DisputedBlock>,
    operations: RecordFile<Vec<Operation>>,
    proposal_writer: ProposalWriter,
    workers: BTreeMap<ExecutorId, Worker>,
    /// The builds that the replica's executors and its contradictions refer to.
    builds: Arc<crate::programs::Builds>,
    batch_sender: BatchSender,
    /// Dropping a height's set cancels its fetches.
    block_fetches: BTreeMap<Height, tokio::task::JoinSet<()>>,
    seal_requests: Sender<qledger_replica::SealRequest>,
    tip: Arc<ChainTip>,
    /// The membership by which the verifiers were last assigned.
    assigning_membership: Option<Arc<qledger_types::Membership>>,
    sync_commands: SyncCommandSender,
    /// The replica has asked for its replacement, so it must finalize nothing more.
    has_ended: bool,
    /// The origin of the monotonic clock.
    start_time: Instant,
    last_status_time: Instant,
    /// How long after `last_status_time` the next snapshot is due.
    status_interval: Duration,
    trace: LatencyTrace,
    /// As last passed to the verification pool.
    required_tips: Vec<qledger_types::LaneCut>,
}

fn read_clocks(start_time: Instant) -> Now {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { monotonic_ms: start_time.elapsed().as_millis() as u64, unix_ms: unix_time.as_millis() as u64 }
}

fn encode_message(message: &Message) -> (Channel, Bytes) {
    (if message.is_bulk() { Channel::Bulk } else { Channel::Control }, encode(message).into())
}

fn load_certificate(ledger: &Ledger, height: Height) -> Result<Option<StoredCertificate>> {
    let Some(summary) = ledger.get_block_summary(height)? else { return Ok(None) };
    let current = Arc::clone(&ledger.get_head().tip.registry.membership);
    let membership = match summary.block.header.membership_epoch {
        epoch if epoch == current.epoch => Some(current),
        0 => Some(Arc::new(ledger.get_genesis().build_membership())),
        epoch => ledger.list_transitions(epoch - 1, 1)?.pop().map(|transition| transition.membership.into()),
    };
    Ok(membership.map(|membership| StoredCertificate { certificate: summary.certificate, membership }))
}

impl ReplicaSession {
    pub fn start(
        node: Arc<Node>,
        ledger: Arc<Ledger>,
        local_events: Sender<Event>,
        sync_commands: SyncCommandSender,
    ) -> Result<Self> {
        let verifier = Arc::new(VoteVerifier::new(node.chain_id, node.config.signature_verifier.select_vote_library()));
        let (key, signer_events) = (node.key.borrow().clone(), local_events.clone());
        let block_guard = BlockGuard::start(node.clone(), ledger.clone(), local_events.clone())?;
        let checker = block_guard.checker.clone();
        let signer = SignerThread::start(&node, &key, ledger.clone(), verifier.clone(), checker, move |event| {
            let _ = signer_events.send(match event {
                SignerEvent::Response(response) => Event::Signer(response),
                SignerEvent::Reset => Event::SignerReset,
            });
        })?;
        let (disputed_block, stored_dispute) = node.directory.open_disputed_block()?;
        let (operations, stored_operations) = node.directory.open_operations()?;
        let writer_node = node.clone();
        let (proposal_writer, proposals) =
            ProposalWriter::start(&node.directory, move |error| writer_node.report_failure(&error))?;
        let head = ledger.get_head();
        let boot = Boot {
            chain_id: node.chain_id,
            key: key.clone(),
            settings: qledger_replica::Settings {
                archive_check: crate::state_sync::archive_watch::get_archive_check(&node),
                ..node.config.replica.clone()
            },
            verifier,
            tip: ChainTip::clone(&head.tip),
            tip_header: head.certified.clone(),
            disputed: stored_dispute.map(Arc::new),
            batches: ledger.list_unfinalized_batches()?,
            operations: stored_operations.unwrap_or_default(),
            proposals,
            fork: read_fork(&node.config.data_dir)?,
            restart: node.get_restart().map(|stored| qledger_replica::AdoptedRestart {
                approved: Arc::new(stored.notice.approved.clone()),
                previous_membership: Arc::new(stored.previous_membership.clone()),
            }),
            nonce: rand::random(),
            secret: Hash(rand::random()),
        };
        tracing::info!(height = boot.tip.height, batch_count = boot.batches.len(), "starting the replica");
        // G15: the validator's next node may never get them.
        let (own_key, validator_key) = (key.get_public_key(), node.get_validator_key());
        let former_batches =
            boot.batches.iter().filter(|batch| own_key != validator_key && batch.signer == validator_key);
        let former_batches = Vec::from_iter(former_batches.map(|batch| batch.compute_hash()));
        let start_time = Instant::now();
        let (replica, effects) = Replica::new(boot, read_clocks(start_time));
        let effects = node.interceptor.rewrite_initial_effects(effects);
        let batch_events = local_events.clone();
        let mut session = Self {
            trace: LatencyTrace::new(node.metrics.clone()),
            seal_requests: start_sealer(node.chain_id, key.clone(), local_events.clone())?,
            batch_sender: BatchSender::new(&node, ledger.clone(), move |event| drop(batch_events.send(event))),
            block_fetches: BTreeMap::new(),
            builds: node.programs.get_builds(),
            node,
            key,
            replica,
            source: Arc::new(LedgerSource::new(Arc::clone(&ledger))),
            ledger,
            local_events,
            signer,
            block_guard,
            prepared_subject: None,
            disputed_block,
            operations,
            proposal_writer,
            workers: BTreeMap::new(),
            tip: head.tip.clone(),
            assigning_membership: None,
            sync_commands,
            has_ended: false,
            required_tips: Vec::new(),
            start_time,
            last_status_time: start_time,
            status_interval: Duration::ZERO,
        };
        session.replica.restore_disputes(crate::dispute_file::read_disputes(&session.node.config.data_dir));
        session.restore_contradictions();
        session.update_spare_executor();
        effects.into_iter().try_for_each(|effect| session.run_effect(effect))?;
        session.follow_verifier_assignment()?;
        session.resubmit_batches(&former_batches)?;
        // N20: the peers' earlier messages reached no replica, or the previous one.
        for peer in session.node.network.get_peers() {
            session.run_effect(Effect::Send { peer: peer.key, message: Message::ResendRequest })?;
        }
        Ok(session)
    }

    pub fn get_height(&self) -> Height {
        self.tip.height
    }

    fn compute_time_to_tick(&self) -> Duration {
        Duration::from_millis(self.replica.get_deadline_ms()).saturating_sub(self.start_time.elapsed())
    }

    /// How long the thread may sleep before [`Self::run_timers`] has work.
    pub fn compute_idle_time(&self) -> Duration {
        self.compute_time_to_tick().min(self.status_interval.saturating_sub(self.last_status_time.elapsed()))
    }

    pub fn run_timers(&mut self) -> Result<()> {
        if self.compute_time_to_tick().is_zero() {
            self.process_event(Event::Tick)?;
        }
        if self.last_status_time.elapsed() >= self.status_interval {
            // A failed one must also restart in a halt, which has no commit.
            self.update_spare_executor();
            self.publish_status();
        }
        Ok(())
    }

    pub fn publish_status(&mut self) {
        let mut status = self.replica.get_status(read_clocks(self.start_time));
        for id in &status.contradicted_implementations {
            let name = status.membership.implementations.get(usize::from(*id));
            name.into_iter().for_each(|name| self.node.programs.record_contradiction(self.builds.get_build(name).hash));
        }
        status.intake_capacity = status.intake_capacity.saturating_sub(self.node.inbox.count_queued_intake() as u64);
        // C27: the API must refuse submissions at once, and the replica notices only after a request has failed.
        if status.validator.is_some() && self.node.is_signer_disconnected() {
            status.voting_error = Some(qledger_replica::VotingError::SignerUnavailable);
        }
        if status.state != NodeState::Forked
            && self.signer.get_request_age() > Duration::from_millis(qledger_api::STALL_AGE_MS)
        {
            status.state = NodeState::Stalled;
        }
        let now = Instant::now();
        if now - self.last_status_time > Duration::from_millis(qledger_api::STALL_AGE_MS) {
            *self.node.metrics.stall_end_time.lock() = Some(now);
        }
        (self.last_status_time, self.status_interval) = (now, MAX_STATUS_INTERVAL);
        *self.node.status.write() = Some((Arc::new(status), self.last_status_time));
    }

    pub fn process_event(&mut self, event: Event) -> Result<()> {
        let start = Instant::now();
        self.trace.record_event(&event, start);
        if let Event::ExecutorFailed { executor, .. } = &event {
            // Its process still runs if the guard has reported the failure.
            self.workers.remove(executor);
            self.node.metrics.executor_failures.inc();
        }
        if matches!(event, Event::SignerReset) {
            // L4: their own answers came from a status that the signer's next connection does not confirm.
            self.node.waiting_reads.refuse_barriers(ReadRefusal::SignerLost);
        }
        let is_intake = matches!(event, Event::Intake(_));
        let effects = self.node.interceptor.step_replica(&mut self.replica, read_clocks(self.start_time), event);
        self.finish_step(effects, if is_intake { "intake" } else { "replica" }, start)
    }

    /// `messages` are events for which [`Event::is_peer_message`] holds.
    pub fn process_messages(&mut self, mut messages: Vec<Event>) -> Result<()> {
        let (start, generation) = (Instant::now(), self.node.verification.get_generation());
        messages
            .retain(|event| !matches!(event, Event::Bulk { message, .. } if message.verifier_generation != generation));
        if messages.iter().any(|event| matches!(event, Event::Message { message: Message::Proposal { .. }, .. })) {
            self.node.verification.set_resolving(true);
        }
        messages.iter().for_each(|event| self.prepare_certificate(event));
        let effects = self.node.interceptor.step_messages(&mut self.replica, read_clocks(self.start_time), messages);
        self.finish_step(effects, "replica", start)
    }

    /// U11. The certificate is not verified yet, so only the first of each phase and height costs the guard any time.
    fn prepare_certificate(&mut self, event: &Event) {
        let Event::Message { message: Message::Collector(CollectorMessage::Collected(votes)), .. } = event else {
            return;
        };
        let subject = Some((votes.certificate.height, votes.certificate.phase));
        if votes.certificate.height == self.tip.height + 1 && subject > self.prepared_subject {
            self.prepared_subject = subject;
            self.signer.prepare_certificate(votes);
        }
    }

    fn finish_step(&mut self, effects: Vec<Effect>, label: &'static str, start: Instant) -> Result<()> {
        effects.into_iter().try_for_each(|effect| self.run_effect(effect))?;
        if !self.replica.list_required_tips().eq(self.required_tips.iter().copied()) {
            self.required_tips = self.replica.list_required_tips().collect();
            self.node.verification.set_required_tips(self.required_tips.clone());
        }
        self.status_interval = self.status_interval.min(MIN_STATUS_INTERVAL);
        self.node.metrics.record_step(label, start.elapsed());
        self.follow_verifier_assignment()
    }

    fn run_effect(&mut self, effect: Effect) -> Result<()> {
        self.trace.record_effect(&effect, Instant::now());
        match effect {
            _ if self.has_ended => {}
            Effect::Sign(request) => self.signer.submit_request(*request),
            Effect::StoreDispute(disputed) => {
                self.disputed_block.write_value(&disputed).context("cannot store the disputed block")?;
            }
            Effect::StoreOperations(operations) => {
                self.operations
                    .write_value(&operations)
                    .context("signing stopped: cannot sync the pending operations")?;
            }
            Effect::StoreProposals { current, lost } => self.proposal_writer.queue_write(current, lost),
            Effect::Send {
                peer,
                message: Message::Read(ReadMessage::Answer { nonce, sequence, bound: Some(bound) }),
            } => {
                let network = self.node.network.clone();
                self.signer.confirm_status(move |is_current| {
                    let answer = ReadMessage::Answer { nonce, sequence, bound: is_current.then_some(bound) };
                    let (channel, bytes) = encode_message(&Message::Read(answer));
                    network.send_message(&peer, channel, bytes);
                });
            }
            Effect::Send { peer, mut message } => {
                if let Message::BatchRequest(request) = &mut message {
                    self.node.verification.remove_queued_batches(&mut request.batches);
                    if request.batches.is_empty() {
                        return Ok(());
                    }
                }
                let (channel, bytes) = encode_message(&message);
                self.node.network.send_message(&peer, channel, bytes);
            }
            Effect::Broadcast(message) => {
                let (channel, bytes) = encode_message(&message);
                self.node.network.broadcast_message(channel, bytes);
            }
            Effect::SealBatch(request) => self.seal_requests.send(request).context("the sealer thread has ended")?,
            // C34: the node could not vote yet. A later block repeats the effect.
            Effect::SignReadiness(_) if self.node.get_spare_problem().is_some() => {}
            Effect::SignReadiness(readiness) => {
                let (node, send_event) = (self.node.clone(), self.build_event_sender());
                let key = self.key.clone();
                self.node.runtime.spawn_blocking(move || match readiness.try_sign(&node.chain_id, &*key) {
                    Ok(signed) => send_event(Event::SubmitOperation(signed.into())),
                    Err(error) => tracing::warn!(%error, "cannot sign the readiness for a staged change"),
                });
            }
            Effect::StoreBatch { batch, .. } => {
                self.ledger.store_batch(batch);
            }
            Effect::SyncBatches { ordinal } => self.ledger.sync_batches(ordinal),
            Effect::SendBatches { peer, batches } => self.batch_sender.send_batches(peer, batches),
            Effect::ResubmitTransactions { batch, range } => {
                match self.ledger.load_batch(&batch)?.as_ref().and_then(|batch| batch.get_transactions().get(range)) {
                    Some(transactions) => self.build_event_sender()(Event::Resubmitted(transactions.into())),
                    None => tracing::warn!(%batch, "cannot resubmit from a missing batch; its senders must retry"),
                }
            }
            Effect::ResubmitBatches(batches) => self.resubmit_batches(&batches)?,
            Effect::DropBatches { batches, resubmit } => self.drop_batches(&batches, resubmit)?,
            Effect::StartExecutor { executor, name } => self.start_executor(executor, name),
            Effect::StopExecutor(executor) => drop(self.workers.remove(&executor)),
            Effect::Execute { executor, request, with_outputs } => {
                self.node.verification.set_resolving(false);
                if let Some(worker) = self.workers.get(&executor) {
                    worker.request_execution(request.clone(), with_outputs);
                }
                self.block_guard.add_candidate(&request);
            }
            Effect::Commit { finalized, tip } => self.commit_block(finalized, tip)?,
            Effect::FetchBlock { peer, height } => self.fetch_block(peer, height),
            Effect::LoadProposal(received) => self.load_proposal(received),
            Effect::LoadCertificate { height, search } => self.read_in_background(
                move |ledger| load_certificate(ledger, height),
                |stored| Event::CertificateLoaded { search, stored },
            ),
            Effect::StoreFork(fork) => {
                self.publish_status();
                write_fork(&self.node.config.data_dir, fork)?;
            }
            Effect::FetchState => _ = self.sync_commands.send(SyncCommand::Fetch),
            Effect::DiscardState => _ = self.sync_commands.send(SyncCommand::Discard),
            Effect::InstallState => {
                self.has_ended = true;
                _ = self.sync_commands.send(SyncCommand::Install);
            }
            Effect::StartReads { barrier } => self.node.waiting_reads.start_barrier(barrier),
            Effect::FinishReads { barrier, result: Ok(height) } => {
                let node = self.node.clone();
                if node.remote_signer.is_some() {
                    node.waiting_reads.set_timeout_refusal(barrier, ReadRefusal::SignerLost);
                }
                self.signer.confirm_status(move |is_current| {
                    let result = if is_current { Ok(height) } else { Err(ReadRefusal::SignerLost) };
                    node.waiting_reads.finish_barrier(barrier, result);
                });
            }
            Effect::FinishReads { barrier, result } => self.node.waiting_reads.finish_barrier(barrier, result),
            Effect::SetMembership(membership) => self.node.connect_validators(&membership),
            Effect::Report(report) => self.record_report(&report),
        }
        Ok(())
    }

    /// The returned function drops its event if this session has ended.
    fn build_event_sender(&self) -> impl Fn(Event) + Send + use<> {
        let sender = self.local_events.clone();
        move |event| drop(sender.send(event))
    }

    /// Reads the disk on the replica thread, which keeps the order of effects. Only the own lane resubmits (C26, C31).
    fn resubmit_batches(&self, hashes: &[Hash]) -> Result<()> {
        let send_event = self.build_event_sender();
        for hash in hashes {
            match self.ledger.load_batch(hash)? {
                Some(batch) => send_event(Event::Intake(batch.get_transactions().into())),
                None => tracing::warn!(%hash, "cannot resubmit a missing batch; its senders must retry"),
            }
        }
        Ok(())
    }

    fn drop_batches(&mut self, hashes: &[Hash], resubmit: bool) -> Result<()> {
        if resubmit {
            self.resubmit_batches(hashes)?;
        }
        self.ledger.drop_batches(hashes);
        Ok(())
    }

    fn restore_contradictions(&mut self) {
        let (hashes, names) = (self.node.programs.list_contradicted(), &self.tip.registry.membership.implementations);
        let contradicted = (0..).zip(names).filter(|(_, name)| hashes.contains(&self.builds.get_build(name).hash));
        self.replica.restore_contradictions(contradicted.map(|(id, _)| id).collect());
    }

    /// Restarts each executor whose build a reload has replaced.
    pub fn adopt_builds(&mut self) -> Result<()> {
        // Records the latest contradictions under the former builds.
        self.publish_status();
        let former = std::mem::replace(&mut self.builds, self.node.programs.get_builds());
        for (id, name) in (0..).zip(&self.tip.registry.membership.clone().implementations) {
            if former.get_build(name) != self.builds.get_build(name) {
                self.process_event(Event::ProgramReplaced(id))?;
            }
        }
        self.restore_contradictions();
        self.update_spare_executor();
        self.publish_status();
        Ok(())
    }

    fn build_worker_options(
        &self,
        executor: ExecutorId,
        name: String,
        send_event: impl Fn(Event) + Send + 'static,
    ) -> WorkerOptions {
        let program = self.builds.get_build(&name).program;
        tracing::info!(implementation = name, program = %program.path.display(), "starting an executor");
        let (metrics, label) = (self.node.metrics.clone(), name.clone());
        metrics.execution_times.reset_samples(&name);
        let attestations = self.node.attestations.clone();
        WorkerOptions {
            executor,
            name,
            registered_names: self.tip.registry.membership.implementations.clone(),
            program,
            chain_id: self.node.chain_id,
            thread_count: self.node.config.threads.executor,
            finalized_height: self.tip.height,
            source: self.source.clone(),
            send_event: Box::new(send_event),
            record_attestation: Box::new(move |value, attestation| {
                attestations.insert_attestation(value, executor, attestation)
            }),
            record_duration: Box::new(move |step, duration| metrics.record_executor_step(&label, step, duration)),
        }
    }

    fn start_executor(&mut self, executor: ExecutorId, name: String) {
        // The replica sends no `StopExecutor` for an executor that failed.
        self.workers.retain(|_, worker| worker.is_running());
        if let Some(worker) = self.adopt_spare_executor(executor, &name) {
            return drop(self.workers.insert(executor, worker));
        }
        let options = self.build_worker_options(executor, name, self.build_event_sender());
        // The first executor is the primary, and the first vote needs no other. Both would import at half the speed.
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let first_worker = self.workers.iter().find(|(id, _)| id.generation == 1).map(|(_, worker)| worker);
        // A standing swap needs a cross-check even if the primary hangs in its import (SW2).
        let config = &self.node.config;
        let is_sequential = core_count < 2 * config.threads.executor && config.replica.standing_swap.is_none();
        match Worker::start(options, first_worker.filter(|_| is_sequential)) {
            Ok(worker) => drop(self.workers.insert(executor, worker)),
            Err(error) => {
                let reason = format!("cannot start the executor's thread: {error}");
                self.build_event_sender()(Event::ExecutorFailed { executor, reason });
            }
        }
    }

    fn commit_block(&mut self, finalized: Arc<FinalizedBlock>, tip: Arc<ChainTip>) -> Result<()> {
        let (height, receipt_count) = (tip.height, finalized.outputs.get_receipts().len());
        tracing::debug!(height, round = finalized.certificate.round, receipt_count, "finalized a block");
        self.ledger
            .queue_commit(finalized.clone(), tip.clone())
            .with_context(|| format!("cannot store block {height}"))?;
        self.block_fetches.remove(&height);
        self.block_guard.set_parent(finalized.block.header.clone(), tip.clone());
        self.node.verification.cancel_finalized(&tip.registry.progress.lane_tips);
        // A proposal can follow its parent's commit in the same step, so the height after the next counts too.
        let own_id = tip.registry.membership.find_by_key(&self.key.get_public_key());
        let is_proposer = |offset| own_id == Some(qledger_registry::select_proposer(&tip.registry, height + offset, 0));
        self.node.verification.set_proposing(is_proposer(1) || is_proposer(2));
        self.workers.values().for_each(|worker| worker.follow_commit(finalized.clone()));
        self.node.metrics.finalized_transactions.inc_by(receipt_count as u64);
        (self.tip, self.status_interval) = (tip, Duration::ZERO);
        self.node.spare_executor.lock().iter_mut().for_each(|spare| spare.follow_commit(&finalized));
        self.update_spare_executor();
        Ok(())
    }

    fn fetch_block(&mut self, peer: PublicKey, height: Height) {
        let (node, send_event) = (self.node.clone(), self.build_event_sender());
        let fetch = async move {
            let finalized = qledger_sync::fetch_block(&*node, peer, height).await;
            send_event(Event::BlockFetched { peer, height, finalized });
        };
        let fetches = self.block_fetches.entry(height).or_default();
        while fetches.try_join_next().is_some() {}
        fetches.spawn_on(fetch, &self.node.runtime);
    }

    fn load_proposal(&self, received: Signed<Proposal>) {
        let height = received.height;
        let read_proposal =
            move |ledger: &Ledger| Ok(ledger.get_block_summary(height)?.and_then(|block| block.proposal));
        self.read_in_background(read_proposal, |stored| Event::ProposalLoaded { stored, received });
    }

    /// The replica limits the number of outstanding reads. A failed read yields `None`.
    fn read_in_background<T>(
        &self,
        read_value: impl FnOnce(&Ledger) -> Result<Option<T>> + Send + 'static,
        build_event: impl FnOnce(Option<T>) -> Event + Send + 'static,
    ) {
        let (ledger, send_event) = (self.ledger.clone(), self.build_event_sender());
        self.node.runtime.spawn_blocking(move || {
            let value = read_value(&ledger).inspect_err(|error| tracing::warn!(%error, "cannot read a stored block"));
            send_event(build_event(value.ok().flatten()));
        });
    }

    fn record_report(&mut self, report: &Report) {
        log_report(&self.node, report);
        match *report {
            Report::RoundFailed { cause, .. } => {
                self.node.metrics.failed_rounds.get_or_create(&[("cause", cause.get_label())]).inc();
            }
            Report::SignerRefused(qledger_signer::Refusal::Guard { check, .. }) => {
                self.node.metrics.guard_refusals.get_or_create(&[("check", check.get_label())]).inc();
            }
            Report::ForeignVote { .. } => _ = self.node.metrics.foreign_votes.inc(),
            Report::EvidenceFound(_) => _ = self.node.metrics.evidence_found.inc(),
            _ => {}
        }
    }
}

impl Drop for ReplicaSession {
    fn drop(&mut self) {
        *self.node.status.write() = None;
        self.node.waiting_reads.refuse_all();
        std::mem::take(&mut self.workers).into_values().for_each(Worker::join_thread);
    }
}
