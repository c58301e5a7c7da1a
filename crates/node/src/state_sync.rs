//! Opens the ledger and starts the replica, and replaces both whenever state sync beats block catch-up or
//! the state is damaged.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use qledger_replica::Event;
use qledger_storage::{Ledger, LedgerOptions, Snapshot, StorageEvent};
use qledger_sync::SyncOptions;
use qledger_types::{ChainVerifier, Height};
use tokio::task::spawn_blocking;

use crate::inbox::Input;
use crate::node::Node;

const LAG_POLL_INTERVAL: Duration = Duration::from_millis(100);
const DAMAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Below this lag peers are not even asked for checkpoints.
const MIN_SYNC_LAG: Height = 32;
const SYNC_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(5);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

fn build_ledger_options(node: &Arc<Node>) -> LedgerOptions {
    let weak_node = Arc::downgrade(node);
    let forward_event = move |event| {
        let Some(node) = weak_node.upgrade() else { return };
        let event = match event {
            StorageEvent::BatchesSynced { ordinal } => Event::BatchesSynced { ordinal },
            StorageEvent::Committed { height } => Event::Committed { height },
            StorageEvent::Failed(error) => {
                return node.report_failure(&anyhow!(error).context("signing stopped: storage failed"));
            }
        };
        node.inbox.send_control(Input::Event(event, None));
    };
    LedgerOptions {
        directory: node.directory.clone(),
        genesis: node.genesis.clone(),
        genesis_checkpoint: node.config.genesis_checkpoint_path.clone(),
        settings: node.config.storage.clone(),
        on_event: Arc::new(forward_event),
    }
}

/// Returns only with a fatal error.
pub async fn supervise_ledger(node: &Arc<Node>) -> Result<Infallible> {
    let mut ledger = open_ledger(node).await?;
    loop {
        let snapshot = match ledger {
            Some(ledger) => run_until_replaced(node, ledger).await?,
            None => Some(fetch_first_snapshot(node).await?),
        };
        let Some(snapshot) = snapshot else {
            ledger = open_ledger(node).await?;
            continue;
        };
        let (options, height) = (build_ledger_options(node), snapshot.tip.height);
        let installed = spawn_blocking(|| Ledger::open_snapshot(options, snapshot)).await?;
        ledger = Some(installed.with_context(|| format!("cannot install the synced state of height {height}"))?);
        tracing::info!(height, "installed the synced state");
    }
}

async fn open_ledger(node: &Arc<Node>) -> Result<Option<Arc<Ledger>>> {
    let options = build_ledger_options(node);
    spawn_blocking(|| Ledger::open(options)).await?.context("cannot open the ledger")
}

async fn wait_for_state_damage(ledger: &Ledger) {
    while !ledger.is_state_damaged() {
        tokio::time::sleep(DAMAGE_POLL_INTERVAL).await;
    }
    let checkpoint = ledger.get_state().get_checkpoint();
    tracing::error!(path = %checkpoint.get_path().display(), "the checkpoint is damaged; rebuilding the state");
}

async fn fetch_first_snapshot(node: &Arc<Node>) -> Result<Snapshot> {
    tracing::info!("the data directory holds no usable state; fetching one from peers");
    loop {
        if let Some(snapshot) = fetch_snapshot(node, None).await? {
            return Ok(snapshot);
        }
        tokio::time::sleep(SYNC_RETRY_INTERVAL).await;
    }
}

/// Runs a replica on `ledger`, also during the download of a later state. Returns once both are closed, with
/// that state, or with `None` if the ledger's own is damaged.
async fn run_until_replaced(node: &Arc<Node>, ledger: Arc<Ledger>) -> Result<Option<Snapshot>> {
    *node.ledger.write() = Some(ledger.clone());
    let server = Arc::new(qledger_sync::Server::new(ledger.clone()));
    *node.sync_source.write() = Some(server.clone());
    node.inbox.send_control(Input::StartReplica(ledger.clone()));
    let verifier = Arc::new(ChainVerifier(node.chain_id));
    let is_archive = node.config.archive;
    let backfill = qledger_sync::run_backfill(node.clone(), ledger.clone(), node.genesis.clone(), verifier, is_archive);
    let snapshot = tokio::select! {
        snapshot = fetch_later_snapshot(node) => Some(snapshot?),
        () = wait_for_state_damage(&ledger) => None,
        _ = backfill => anyhow::bail!("backfill stopped"),
        // Moved, because `server` holds the ledger and must be dropped before the wait below.
        never = async move { server.run_release_timer().await } => match never {},
    };
    close_ledger(node).await?;
    // A cancelled backfill may still be writing on a blocking thread. Clients only read, so they may outlast this.
    let start = Instant::now();
    while Arc::strong_count(&ledger) > 1 && start.elapsed() < RELEASE_TIMEOUT {
        tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
    }
    Ok(snapshot)
}

pub async fn close_ledger(node: &Node) -> Result<()> {
    node.inbox.stop_replica().await;
    *node.sync_source.write() = None;
    let ledger = node.ledger.write().take();
    Ok(spawn_blocking(move || ledger.iter().for_each(|ledger| ledger.flush_and_stop())).await?)
}

async fn fetch_later_snapshot(node: &Arc<Node>) -> Result<Snapshot> {
    loop {
        tokio::time::sleep(LAG_POLL_INTERVAL).await;
        let Some(status) = node.get_status() else { continue };
        if !status.is_history_unavailable && status.network_height < status.finalized_height + MIN_SYNC_LAG {
            continue;
        }
        let snapshot = fetch_snapshot(node, Some(status.finalized_height)).await?;
        let finalized_height = node.require_status()?.finalized_height;
        match snapshot {
            Some(snapshot) if snapshot.tip.height > finalized_height => return Ok(snapshot),
            Some(overtaken) => tokio::fs::remove_file(&overtaken.path).await?,
            None => tokio::time::sleep(SYNC_RETRY_INTERVAL).await,
        }
    }
}

async fn fetch_snapshot(node: &Arc<Node>, local_height: Option<Height>) -> Result<Option<Snapshot>> {
    let options = SyncOptions {
        genesis: node.genesis.clone(),
        verifier: Arc::new(ChainVerifier(node.chain_id)),
        local_height,
        download_directory: node.directory.get_download_directory(),
        settings: node.config.sync.clone(),
    };
    let (progress, receiver) = tokio::sync::watch::channel(Default::default());
    *node.sync_progress.lock() = Some(receiver);
    let outcome = qledger_sync::sync_state(node.clone(), options, progress).await;
    *node.sync_progress.lock() = None;
    outcome.map_err(Into::into)
}
