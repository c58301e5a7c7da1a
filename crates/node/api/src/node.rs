//! What the API needs from the node around it.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use qledger_replica::ReplicaStatus;
use qledger_schema::SyncProgress;
use qledger_storage::Ledger;
use qledger_types::{Declaration, Height, ReadCertificate, ReadProof, Records, Signed, Transaction};

pub type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// Every method is called on async threads, per request: it must be cheap and must not block.
pub trait NodeHandle: Send + Sync + 'static {
    /// `None` until the replica runs. Return the same Arc until there is a newer snapshot: the API subtracts what it
    /// admitted since a snapshot first appeared from that snapshot's `intake_capacity`.
    fn get_replica_status(&self) -> Option<Arc<ReplicaStatus>>;
    /// The time since the replica published that snapshot.
    fn get_status_age(&self) -> Duration;
    /// Whether any peer has admitted this node. Unlike the snapshot, it is known before the replica runs.
    fn has_peer(&self) -> bool;
    /// Names the mesh protocol versions, if a validator or seed has another one than this node.
    fn describe_version_mismatch(&self) -> Option<String> {
        None
    }
    /// Why the node cannot use its remote signer, or could not take it over as a spare. It names no local path.
    fn describe_signer_problem(&self) -> Option<String> {
        None
    }
    /// Whether the node is a validator whose remote signer is disconnected. The replica's status shows that later.
    fn has_lost_signer(&self) -> bool {
        false
    }
    /// Whether the node has no state, and has found no checkpoint to fetch.
    fn is_searching_state(&self) -> bool {
        false
    }
    /// Whether the node runs no replica until it reaches a trusted header that it stores.
    fn is_below_stored_header(&self) -> bool {
        false
    }
    /// The node's key, and those of its connected peers.
    fn list_keys(&self) -> (qledger_types::PublicKey, Vec<qledger_types::PublicKey>);
    /// The keys in `network.observers_file`, connected or not.
    fn list_observers(&self) -> Vec<qledger_types::PublicKey>;
    /// The first restart above `after_incarnation`, also one that is only adopted. Unlike the others, it reads the disk.
    fn find_restart(&self, after_incarnation: u64) -> qledger_storage::Result<Option<qledger_types::RestartNotice>>;
    /// `Some` while state sync runs.
    fn get_sync_progress(&self) -> Option<SyncProgress>;
    /// `None` until it exists. May become `None` or another Ledger (state sync).
    fn get_ledger(&self) -> Option<Arc<Ledger>>;
    /// Also returns a ledger that waits for the base of a restart manifest, and that must answer no member's read.
    fn get_stored_ledger(&self) -> Option<Arc<Ledger>> {
        self.get_ledger()
    }
    /// Resolves to a height above which no block was final anywhere at the time of the call, or to the reason why the
    /// node cannot confirm one. That height is finalized here, but may not be durable yet.
    fn confirm_read_height(&self) -> BoxFuture<Result<Height, String>>;
    /// Resolves to validators' signatures on the claim of `proof`, or within seconds to the reason why it has none.
    fn certify_read(&self, proof: ReadProof) -> BoxFuture<Result<ReadCertificate, String>>;
    /// Why the node needs a restart (replica loop stopped or stalled, disk failed). Public, through /health/live.
    fn get_failure(&self) -> Option<String>;
    /// Names the primary executor if its recent blocks took longer than the block interval.
    fn describe_slow_executor(&self) -> Option<String> {
        None
    }
    /// Names a signature on which the two verifiers have recently disagreed.
    fn describe_verifier_disagreement(&self) -> Option<String> {
        None
    }
    /// Why the node does not vote, if it waits for its archive store or replays it.
    fn describe_archive_wait(&self) -> Option<String> {
        None
    }
    /// Whether the node has an archive store, and has not excluded later blocks in it since its start (AR18).
    fn has_unread_store(&self) -> bool {
        false
    }
    /// Whether the node has caught up, but lacks blocks or batches that it must hold and that a peer may supply (Y15).
    fn is_fetching_history(&self) -> bool {
        false
    }
    /// Whether uploads to the archive store have kept failing for minutes.
    fn is_archive_failing(&self) -> bool {
        false
    }
    /// Whether all signatures are valid. At most 16,384 well-formed transactions per call, often just one.
    fn verify_signatures(&self, transactions: Arc<Records<Transaction>>) -> BoxFuture<bool>;
    /// Whether signatures arrive faster than the node verifies them.
    fn has_verification_backlog(&self) -> bool {
        false
    }
    /// The indexes of the invalid signatures. It may be slow, but must not delay [`Self::verify_signatures`].
    fn find_invalid_signatures(&self, transactions: Arc<Records<Transaction>>) -> BoxFuture<Vec<usize>>;
    /// Queues `Event::Intake`. Returns false if the queue is full or closed.
    fn send_intake(&self, transactions: Records<Transaction>) -> bool;
    /// Queues `Event::Swap`. Resolves once the replica has handled it, or to false if none is running.
    fn send_declaration(&self, declaration: Signed<Declaration>) -> BoxFuture<bool>;
    /// OpenMetrics text, without "# EOF". The API appends its own qledger_api_* series.
    fn render_metrics(&self) -> String;
}
