//! The node as the member API sees it.

use std::sync::Arc;
use std::time::Duration;

use qledger_api::{BoxFuture, NodeHandle};
use qledger_replica::{Event, ReplicaStatus, VotingError};
use qledger_schema::SyncProgress;
use qledger_storage::Ledger;
use qledger_sync::SyncPhase;
use qledger_types::{Declaration, Height, PublicKey, Records, RestartNotice, Signed, Transaction};

use crate::inbox::Input;
use crate::node::Node;

/// A running replica thread publishes several snapshots a second.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

impl NodeHandle for Node {
    fn get_replica_status(&self) -> Option<Arc<ReplicaStatus>> {
        self.get_status()
    }

    fn get_status_age(&self) -> Duration {
        self.status.read().as_ref().map_or(Duration::ZERO, |(_, time)| time.elapsed())
    }

    fn has_peer(&self) -> bool {
        !self.network.get_peers().is_empty()
    }

    fn describe_version_mismatch(&self) -> Option<String> {
        let versions = self.network.list_incompatible_versions();
        Some(format!(
            "this node has mesh protocol {}, and cannot connect to {} validators or seeds with another, such as \
             {}. The nodes with the lower version need a newer release",
            self.network.get_versions(),
            versions.len(),
            versions.first()?
        ))
    }

    fn describe_signer_problem(&self) -> Option<String> {
        match crate::failover::check_spare(self) {
            Some(readiness) => readiness.err().map(|error| format!("the spare cannot take over: {error:#}")),
            None => self
                .is_signer_disconnected()
                .then(|| format!("the validator does not vote: {}", VotingError::SignerUnavailable)),
        }
    }

    fn has_lost_signer(&self) -> bool {
        self.is_signer_disconnected() && self.get_status().is_some_and(|status| status.validator.is_some())
    }

    fn is_searching_state(&self) -> bool {
        let phase = self.sync_progress.lock().as_ref().map(|progress| progress.borrow().phase);
        phase == Some(SyncPhase::Discovering) && self.status.read().is_none()
    }

    fn is_below_stored_header(&self) -> bool {
        self.sync_source.read().as_ref().is_some_and(|server| server.has_unreached_header())
    }

    fn list_keys(&self) -> (PublicKey, Vec<PublicKey>) {
        (self.get_public_key(), qledger_sync::Transport::list_peers(self))
    }

    fn list_observers(&self) -> Vec<PublicKey> {
        self.network.list_observers()
    }

    fn find_restart(&self, after_incarnation: u64) -> qledger_storage::Result<Option<RestartNotice>> {
        crate::restart::find_notice(self, after_incarnation)
    }

    fn get_sync_progress(&self) -> Option<SyncProgress> {
        let progress = self.sync_progress.lock().as_ref()?.borrow().clone();
        let phase = match progress.phase {
            // A node that is only checking whether a state sync would help is not syncing yet.
            SyncPhase::Discovering if self.status.read().is_some() => return None,
            SyncPhase::Discovering => "finding a certified checkpoint",
            SyncPhase::Downloading => "fetching chunks",
            SyncPhase::Finished => "installing the checkpoint",
        };
        Some(SyncProgress {
            phase: phase.into(),
            target_height: progress.height.unwrap_or(0),
            completed_chunk_count: progress.verified_chunk_count,
            total_chunk_count: progress.chunk_count,
            rejected_peers: progress.faults.iter().map(|fault| format!("{}: {}", fault.peer, fault.reason)).collect(),
        })
    }

    fn get_ledger(&self) -> Option<Arc<Ledger>> {
        self.archive.as_ref().map_or_else(|| Node::get_ledger(self), |archive| archive.view.read().clone())
    }

    fn get_stored_ledger(&self) -> Option<Arc<Ledger>> {
        NodeHandle::get_ledger(self).or_else(|| self.waiting_ledger.lock().upgrade())
    }

    fn confirm_read_height(&self) -> BoxFuture<Result<Height, String>> {
        Box::pin(self.waiting_reads.add_read(&self.inbox))
    }

    fn certify_read(
        &self,
        proof: qledger_types::ReadProof,
    ) -> BoxFuture<Result<qledger_types::ReadCertificate, String>> {
        Box::pin(self.read_certifier.certify_read(proof))
    }

    fn get_failure(&self) -> Option<String> {
        let stall = Some(self.get_status_age()).filter(|age| *age > STALL_TIMEOUT);
        let describe_stall = |age: Duration| format!("the replica thread has been blocked for {} s", age.as_secs());
        // The cause can name a local path, and the health endpoints need no token.
        let failure = self.failure.borrow().is_some().then(|| "the node is stopping; its log has the cause".to_owned());
        failure.or_else(|| stall.map(describe_stall))
    }

    fn describe_slow_executor(&self) -> Option<String> {
        self.metrics.execution_times.describe_slow_primary(&*self.get_status()?)
    }

    fn describe_verifier_disagreement(&self) -> Option<String> {
        self.verification.describe_disagreement()
    }

    fn describe_archive_wait(&self) -> Option<String> {
        let voting_error = self.get_status().and_then(|status| status.voting_error);
        self.archive.as_ref()?.state.lock().describe_wait(voting_error)
    }

    fn has_unread_store(&self) -> bool {
        crate::state_sync::archive_watch::has_unread_store(self)
    }

    fn is_fetching_history(&self) -> bool {
        let caught_up_height = self.get_status().and_then(|status| status.caught_up_height);
        let (ledger, progress) = (Node::get_ledger(self), self.backfill_progress.read().clone());
        ledger.zip(caught_up_height).is_some_and(|(ledger, height)| progress.is_fetching(&ledger, height))
    }

    fn is_archive_failing(&self) -> bool {
        self.archive.as_ref().is_some_and(|archive| archive.history.is_failing())
    }

    fn verify_signatures(&self, transactions: Arc<Records<Transaction>>) -> BoxFuture<bool> {
        Box::pin(self.verification.verify_intake(transactions))
    }

    fn has_verification_backlog(&self) -> bool {
        self.verification.has_backlog()
    }

    fn find_invalid_signatures(&self, transactions: Arc<Records<Transaction>>) -> BoxFuture<Vec<usize>> {
        Box::pin(self.verification.find_invalid_intake(transactions))
    }

    fn send_intake(&self, transactions: Records<Transaction>) -> bool {
        // C27: the request may have passed the API's check before the disconnection.
        self.get_status().is_some() && !self.has_lost_signer() && self.inbox.send_intake(transactions)
    }

    fn send_declaration(&self, declaration: Signed<Declaration>) -> BoxFuture<bool> {
        let (reply, receiver) = tokio::sync::oneshot::channel();
        self.inbox.send_control(Input::Call(Box::new(|session| {
            session.process_event(Event::Swap(declaration))?;
            let _ = reply.send(());
            Ok(())
        })));
        Box::pin(async { receiver.await.is_ok() })
    }

    fn render_metrics(&self) -> String {
        self.metrics.render_series() + &crate::status_metrics::render_status(self)
    }
}
