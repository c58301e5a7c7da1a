//! Fetches the finalized batches, blocks, membership transitions and evidence that the ledger lacks (Y9, Y10).

mod batches;
mod blocks;
mod memberships;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qledger_storage::{Ledger, StorageError};
use qledger_types::{PublicKey, SignatureVerifier};
use tokio::time::Instant;

use self::batches::BatchScope;
use crate::Transport;
use crate::protocol::Failure;
use crate::transport::run_blocking;

/// For each task. Few, so that a backfill takes little from consensus on either side.
const MAX_REQUESTS: usize = 4;
const MIN_IDLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(8);
const SUSPENSION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct PeerRotation {
    request_count: usize,
    last_supplier: Option<PublicKey>,
    suspended_until: BTreeMap<PublicKey, Instant>,
}

/// One task. Each kind of item has its own, so that an unavailable one delays no other kind.
struct Backfill<T> {
    transport: Arc<T>,
    ledger: Arc<Ledger>,
    verifier: Arc<dyn SignatureVerifier>,
    rotation: Mutex<PeerRotation>,
    idle_interval: Mutex<Duration>,
}

/// Runs until it is dropped. It always fetches missing batches, and the blocks of [`Ledger::list_required_gaps`].
pub async fn run_backfill<T: Transport>(
    transport: Arc<T>,
    ledger: Arc<Ledger>,
    verifier: Arc<dyn SignatureVerifier>,
    is_archive: bool,
) {
    let [memberships, blocks, recent_batches, old_batches] = std::array::from_fn(|_| Backfill {
        transport: Arc::clone(&transport),
        ledger: Arc::clone(&ledger),
        verifier: Arc::clone(&verifier),
        rotation: Mutex::default(),
        idle_interval: Mutex::new(MIN_IDLE_INTERVAL),
    });
    tokio::join!(
        memberships.run_membership_task(),
        blocks.run_block_task(is_archive),
        recent_batches.run_batch_task(BatchScope::Recent),
        old_batches.run_batch_task(BatchScope::Old),
    );
}

impl<T: Transport> Backfill<T> {
    /// Sleeps unless `result`, the number of responses that a pass stored, is positive.
    async fn finish_pass(&self, result: Result<usize, StorageError>) {
        if result.inspect_err(|error| tracing::warn!(%error, "backfill failed")).is_ok_and(|count| count > 0) {
            *self.idle_interval.lock() = MIN_IDLE_INTERVAL;
        } else {
            let interval = *self.idle_interval.lock();
            *self.idle_interval.lock() = MAX_IDLE_INTERVAL.min(interval * 2);
            tokio::time::sleep(interval).await;
        }
    }

    async fn call_ledger<R: Send + 'static>(&self, function: impl FnOnce(&Ledger) -> R + Send + 'static) -> R {
        let ledger = Arc::clone(&self.ledger);
        run_blocking(move || function(&ledger)).await
    }

    /// The error holds the peers that reported the item as absent.
    async fn try_peers<R, F>(
        &self,
        max_attempts: usize,
        fetch: impl Fn(PublicKey) -> F,
    ) -> Result<R, BTreeSet<PublicKey>>
    where
        F: Future<Output = Result<R, Failure>>,
    {
        let mut absent_peers = BTreeSet::new();
        for peer in self.select_peers().into_iter().take(max_attempts) {
            match fetch(peer).await {
                Ok(value) => {
                    self.rotation.lock().last_supplier = Some(peer);
                    return Ok(value);
                }
                Err(Failure::Absent) => _ = absent_peers.insert(peer),
                Err(Failure::Unavailable(_)) => {}
                Err(failure) => {
                    tracing::warn!(%peer, %failure, "backfill replaced a peer");
                    self.rotation.lock().suspended_until.insert(peer, Instant::now() + SUSPENSION);
                }
            }
        }
        Err(absent_peers)
    }

    /// Starts at another peer on each call, to spread the load. The last supplier follows, because it may be the only
    /// one, and then the others in random order.
    fn select_peers(&self) -> Vec<PublicKey> {
        let (mut peers, mut rotation, now) = (self.transport.list_peers(), self.rotation.lock(), Instant::now());
        rotation.suspended_until.retain(|_, until| *until > now);
        peers.retain(|peer| !rotation.suspended_until.contains_key(peer));
        rotation.request_count += 1;
        let first = rotation.request_count.checked_rem(peers.len()).map(|index| peers[index]);
        let hasher = RandomState::new();
        peers.sort_by_cached_key(|&peer| {
            (Some(peer) != first, Some(peer) != rotation.last_supplier, hasher.hash_one(peer.0))
        });
        peers
    }
}
