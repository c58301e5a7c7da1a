//! Carries out a replica's effects as `qledger_replica::Effect` specifies them.

use std::rc::Rc;
use std::sync::Arc;

use qledger_mempool::LaneLimits;
use qledger_replica::{Effect, Event, Report, StoredCertificate};
use qledger_types::{Batch, Choice, CollectorMessage, Hash, Message, PublicKey, ReadMessage, RelayedBatch};

use crate::node::{Input, Node, NodeIndex};
use crate::world::{World, trace};
use crate::{Checked, Counter, require};

const MAX_SLOW_SYNC_MS: u64 = 800;
/// A new network's validators abstain in rounds of these heights, for a time that depends on the schedule (C19).
const START_HEIGHT_COUNT: u64 = 2;

impl World {
    pub fn draw_sync_delay_ms(&mut self, node: NodeIndex) -> u64 {
        let is_slow = self.now_ms < self.nodes[node].slow_disk_until_ms;
        self.rng.u64(1..=if is_slow { MAX_SLOW_SYNC_MS } else { self.scenario.max_sync_ms })
    }

    /// Starts the queued effects in order, up to the next blocking write.
    pub fn run_effects(&mut self, node: NodeIndex) -> Checked {
        while let Some(process) = self.nodes[node].process.as_mut().filter(|process| !process.is_writing) {
            let Some(effect) = process.effects.pop_front() else { break };
            process.crash_countdown = process.crash_countdown.map(|count| count - 1);
            if process.crash_countdown == Some(0) && self.now_ms < self.scenario.heal_ms {
                self.coverage.increment_count(Counter::CrashBetweenEffects);
                let downtime_ms = self.draw_duration_ms();
                self.crash_node(node, downtime_ms);
                break;
            }
            process.crash_countdown.take_if(|count| *count == 0);
            trace!(self, "node {node} -> {effect:?}");
            self.start_effect(node, effect)?;
        }
        Ok(())
    }

    pub fn apply_write(&mut self, node: NodeIndex, write: Effect) {
        match write {
            Effect::StoreDispute(disputed) => self.nodes[node].disk.disputed = Some(disputed),
            Effect::StoreOperations(operations) => {
                self.record_stored_operations(node, &operations);
                self.nodes[node].disk.operations = operations;
            }
            effect => unreachable!("{effect:?} is not a blocking write"),
        }
    }

    fn start_effect(&mut self, node: NodeIndex, effect: Effect) -> Checked {
        match effect {
            Effect::Sign(request) => self.queue_signer_request(node, *request)?,
            Effect::StoreDispute(_) | Effect::StoreOperations(_) => {
                let delay_ms = self.draw_sync_delay_ms(node);
                let process = self.nodes[node].get_process();
                process.effects.push_front(effect);
                process.is_writing = true;
                self.schedule_input(node, delay_ms, Input::WriteSynced);
            }
            Effect::StoreProposals { current, lost } => {
                self.nodes[node].get_process().proposal_writes.push_back((current, lost));
                let delay_ms = self.draw_sync_delay_ms(node);
                self.schedule_input(node, delay_ms, Input::ProposalsSynced);
            }
            Effect::Send { peer, mut message } => {
                if let Message::Read(ReadMessage::Answer { bound: bound @ Some(_), .. }) = &mut message {
                    let connection = self.nodes[node].get_process().signer.get_connection();
                    bound.take_if(|_| !self.confirm_signer_status(node, connection));
                }
                self.emit_message(node, Some(peer), message)?;
            }
            Effect::Broadcast(message) => self.emit_message(node, None, message)?,
            Effect::SealBatch(request) => {
                let Node { key, has_signer, .. } = &self.nodes[node];
                let event =
                    if *has_signer { request.seal_batch(&self.chain_id, key) } else { Event::BatchSealed(None) };
                self.schedule_event(node, self.scenario.signer_round_trip_ms, event);
            }
            Effect::SignReadiness(readiness) => {
                if self.nodes[node].has_signer {
                    let signed = qledger_types::Signable::sign(readiness, &self.chain_id, &self.nodes[node].key);
                    self.schedule_event(
                        node,
                        self.scenario.signer_round_trip_ms,
                        Event::SubmitOperation(signed.into()),
                    );
                }
            }
            Effect::StoreBatch { batch, ordinal } => {
                let hash = self.checker.record_batch(&batch);
                self.load_recorder.record_holder(node, hash, &batch, self.nodes.len(), self.now_ms);
                self.nodes[node].disk.store_batch(hash, batch);
                let batch_count = self.nodes[node].disk.get_batch_count();
                let batch_counts = &mut self.nodes[node].get_process().batch_counts;
                require!(ordinal == batch_counts.len() as u64, "node {node} stored ordinal {ordinal} out of order");
                batch_counts.push(batch_count);
            }
            Effect::SyncBatches { ordinal } => {
                let batch_count = self.nodes[node].get_process().batch_counts[ordinal as usize];
                let delay_ms = self.draw_sync_delay_ms(node);
                self.schedule_input(node, delay_ms, Input::BatchesSynced { ordinal, batch_count });
            }
            Effect::SendBatches { peer, mut batches } => {
                self.coverage.increment_count(Counter::BatchesServed);
                self.report_damage(node, &batches);
                batches.retain(|hash| !self.nodes[node].disk.is_batch_damaged(hash));
                for batch in self.load_batches(node, &batches)? {
                    self.emit_message(node, Some(peer), Message::Batch(batch))?;
                }
            }
            Effect::ResubmitTransactions { batch, .. } if self.nodes[node].disk.is_batch_damaged(&batch) => {}
            Effect::ResubmitTransactions { batch, range } => {
                self.coverage.increment_count(Counter::ForwardResubmitted);
                let transactions = self.load_batches(node, &[batch])?[0].get_transactions()[range].into();
                self.schedule_event(node, 1, Event::Resubmitted(transactions));
            }
            Effect::ResubmitBatches(batches) => self.resubmit_batches(node, &batches)?,
            Effect::DropBatches { batches, resubmit } => self.drop_batches(node, &batches, resubmit)?,
            Effect::StartExecutor { executor, .. } => self.start_executor(node, executor),
            Effect::StopExecutor(executor) => _ = self.nodes[node].get_process().executors.remove(&executor),
            Effect::Execute { executor, request, with_outputs } => {
                self.request_execution(node, executor, request, with_outputs)?;
            }
            Effect::Commit { finalized, tip } => {
                self.check_commit(node, &finalized, &tip)?;
                self.load_recorder.record_commit(node, tip.height, &finalized.outputs, self.now_ms);
                let delay_ms = self.draw_sync_delay_ms(node);
                self.schedule_input(node, delay_ms, Input::BlockSynced(tip.height));
                self.nodes[node].disk.blocks.push((Arc::clone(&finalized), tip));
                self.commit_executors(node, &finalized.certificate);
            }
            Effect::FetchBlock { peer, height } => self.fetch_block(node, peer, height),
            Effect::LoadProposal(received) => {
                let block = self.nodes[node].disk.get_synced_block(received.height);
                let stored = block.and_then(|block| block.proposal.clone());
                self.coverage.add_count(Counter::StoredProposalCompared, stored.is_some());
                self.schedule_event(node, 1, Event::ProposalLoaded { stored, received });
            }
            Effect::LoadCertificate { height, search } => {
                let stored = self.nodes[node].disk.get_synced_block(height).map(|block| StoredCertificate {
                    certificate: block.certificate.clone(),
                    membership: Arc::clone(&self.checker.get_tip_at(height - 1).registry.membership),
                });
                self.schedule_event(node, 1, Event::CertificateLoaded { search, stored });
            }
            Effect::StoreFork(fork) => {
                return Err(format!("P1: node {node} found a fork at height {}", fork.own.height));
            }
            Effect::FetchState => self.fetch_state(node),
            Effect::DiscardState => self.nodes[node].get_process().fetched_state = None,
            Effect::InstallState => self.install_state(node)?,
            // A real replica thread takes no step during a blocking write, so `finish_step` has assigned the reads.
            Effect::StartReads { .. } => {}
            Effect::FinishReads { barrier, result } => self.finish_reads(node, barrier, result)?,
            Effect::SetMembership(membership) => {
                let keys = membership.list_active().map(|(_, validator)| validator.key);
                self.nodes[node].get_process().validator_keys = keys.collect();
                self.schedule_connections(node);
            }
            Effect::Report(report) => self.inspect_report(node, report)?,
        }
        Ok(())
    }

    pub fn load_batches(&self, node: NodeIndex, hashes: &[Hash]) -> Checked<Vec<Arc<Batch>>> {
        let load_batch = |hash| {
            let batch = self.nodes[node].disk.load_batch(hash).cloned();
            batch.ok_or_else(|| format!("node {node} names batch {hash:?}, which it has not stored"))
        };
        hashes.iter().map(load_batch).collect()
    }

    fn resubmit_batches(&mut self, node: NodeIndex, hashes: &[Hash]) -> Checked {
        self.coverage.add_count(Counter::BatchesResubmitted, hashes.len() as u64);
        for (hash, batch) in hashes.iter().zip(self.load_batches(node, hashes)?) {
            if !self.nodes[node].disk.is_batch_damaged(hash) {
                self.schedule_event(node, 1, Event::Intake(batch.get_transactions().into()));
            }
        }
        Ok(())
    }

    fn drop_batches(&mut self, node: NodeIndex, hashes: &[Hash], resubmit: bool) -> Checked {
        if resubmit {
            self.resubmit_batches(node, hashes)?;
        } else {
            let batch_count = self.load_batches(node, hashes)?.len();
            self.coverage.add_count(Counter::BatchesDropped, batch_count as u64);
        }
        for hash in hashes {
            require!(
                resubmit || !self.checker.is_batch_finalized(hash),
                "P2: node {node} dropped finalized batch {hash:?}"
            );
            self.nodes[node].disk.drop_batch(hash);
        }
        Ok(())
    }

    /// What the node's I/O layer does with a batch before the replica receives it.
    pub fn relay_batch(&mut self, node: NodeIndex, peer: PublicKey, relayed: &RelayedBatch) -> Checked {
        let membership = Arc::clone(&self.get_node_tip(node).registry.membership);
        let (limiter, settings) = (&mut self.nodes[node].get_process().relay_limiter, &self.scenario.settings);
        let limits = settings.fixed_lane_limits.unwrap_or_else(|| LaneLimits::from_membership(&membership));
        let targets = limiter.admit_request(&membership, limits.lane_bytes_per_second, self.now_ms, peer, relayed);
        for target in targets.into_iter().flatten() {
            self.coverage.increment_count(Counter::BatchRelayed);
            let copy = RelayedBatch { targets: Vec::new(), batch: Arc::clone(&relayed.batch) };
            self.emit_message(node, Some(target), Message::RelayedBatch(copy))?;
        }
        Ok(())
    }

    /// Sends to `peer`, or to every connected validator if it is `None`.
    fn emit_message(&mut self, node: NodeIndex, peer: Option<PublicKey>, message: Message) -> Checked {
        self.inspect_message(node, &message)?;
        let counter = if peer.is_some() { Counter::VoteSentToOne } else { Counter::VoteBroadcast };
        self.coverage.add_count(counter, matches!(&message, Message::Vote { vote, .. } if vote.choice != Choice::Nil));
        let is_relayed = matches!(&message, Message::Vote { vote, .. } if vote.validator != self.nodes[node].validator);
        self.coverage.add_count(Counter::VoteRelayed, is_relayed && self.link_cuts.is_some());
        let is_request = matches!(&message, Message::Collector(CollectorMessage::VoteRequest(_)));
        self.coverage.add_count(Counter::VoteRequested, is_request);
        let process = self.nodes[node].process.as_ref().expect("only a running node has effects");
        let receivers: Vec<NodeIndex> = match peer {
            Some(peer) => process.connections.get(&peer).map(|connection| connection.node).into_iter().collect(),
            None => (0..self.nodes.len())
                .filter(|receiver| process.validator_keys.contains(&self.nodes[*receiver].public_key))
                .collect(),
        };
        let message = Rc::new(message);
        if self.is_misbehaving(node) {
            self.send_byzantine_message(node, &receivers, &message);
        } else {
            receivers.into_iter().for_each(|receiver| self.transmit_message(node, receiver, &message));
            self.collude_with_voter(node, &message);
        }
        Ok(())
    }

    fn inspect_report(&mut self, node: NodeIndex, report: Report) -> Checked {
        if let Report::Stage { height, stage } = report {
            self.load_recorder.record_stage(node, height, stage, self.now_ms);
        }
        let is_after_start = matches!(report, Report::RoundFailed { height, .. } if height > START_HEIGHT_COUNT);
        self.coverage.add_count(Counter::RoundFailedAfterStart, is_after_start);
        let counter = match report {
            Report::InvalidInput { peer, reason } => {
                let is_byzantine = self.nodes.iter().any(|sender| sender.public_key == peer && sender.is_byzantine);
                require!(is_byzantine, "node {node} rejected input from the honest peer {peer:?}: {reason}");
                Counter::InvalidInputRejected
            }
            Report::RoundFailed { cause: qledger_replica::FailureCause::Dispute, .. } => Counter::RoundDeadlocked,
            Report::StalledSource { .. } => return Ok(()),
            Report::RoundFailed { .. } => Counter::RoundFailed,
            Report::CaughtUp { height, is_abstaining } => {
                self.check_caught_up(node, height)?;
                // At genesis nobody has a signing record yet.
                self.coverage.add_count(Counter::Abstained, is_abstaining && height > 0);
                return Ok(());
            }
            Report::Rejoined { height, .. } => {
                self.coverage.add_count(Counter::Rejoined, height > 1);
                return Ok(());
            }
            Report::EvidenceFound(evidence) => return self.check_accusation(&evidence),
            Report::StandingSwap { target: Some(_) } => Counter::StandingSwapBegun,
            Report::StandingSwap { target: None } => Counter::StandingSwapEnded,
            Report::InvalidStandingSwap { .. } => return Err(format!("node {node} refuses its standing swap")),
            Report::Diverged { height } => {
                require!(self.scenario.bug.is_some(), "P4: node {node} diverged at height {height} without a bug");
                Counter::Diverged
            }
            Report::ForeignVote { height } => {
                let validator = self.nodes[node].validator;
                let is_possible = self.nodes[node].is_byzantine || self.vote_checker.has_forgotten(validator, height);
                require!(is_possible, "node {node} reports its own vote at height {height} as foreign");
                return Ok(());
            }
            Report::ManifestRequired
            | Report::AllValidatorsRequired
            | Report::SignerRefused(_)
            | Report::SwapRevoked
            | Report::FirstVote { .. }
            | Report::Stage { .. } => {
                return Ok(());
            }
        };
        self.coverage.increment_count(counter);
        Ok(())
    }
}
