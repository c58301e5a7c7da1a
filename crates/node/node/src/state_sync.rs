//! Opens the ledger and starts the replica, and replaces both whenever state sync beats block catch-up or
//! the state is damaged.

pub mod archive_watch;
mod restart;
mod trust;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use qledger_replica::Event;
use qledger_storage::{Ledger, LedgerOptions, Snapshot, StorageError, StorageEvent, StorageSettings};
use qledger_sync::{SyncOptions, Transport};
use qledger_types::ChainVerifier;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

pub use self::restart::supervise_ledger;
pub use self::trust::CONFIRMED_FILE_NAME;
use self::trust::{StartingPoint, confirm_stored_history, establish_trust};
use crate::inbox::Input;
use crate::node::Node;

const DAMAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Block sync is preferred while it advances, because opening the ledger again restarts the replica.
const REPLAY_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_REPORT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_STATE_THREAD_COUNT: usize = 4;
const SYNC_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A node without a state tries its own files again after this time without a verified chunk from a peer.
const PEER_STATE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_LOCAL_RECOVERY_INTERVAL: Duration = Duration::from_secs(600);

/// The replica's state sync effects. At most two are queued.
pub enum SyncCommand {
    Fetch,
    Install,
    Discard,
}

pub type SyncCommandSender = mpsc::UnboundedSender<SyncCommand>;

pub fn build_storage_settings(config: &crate::Config) -> StorageSettings {
    StorageSettings {
        state_thread_count: config.threads.executor.min(MAX_STATE_THREAD_COUNT),
        ..config.storage.clone()
    }
}

fn build_ledger_options(node: &Arc<Node>) -> LedgerOptions {
    let weak_node = Arc::downgrade(node);
    let forward_event = move |event| {
        let Some(node) = weak_node.upgrade() else { return };
        let event = match event {
            StorageEvent::BatchesSynced { ordinal } => Event::BatchesSynced { ordinal },
            StorageEvent::Committed { height } => Event::Committed { height },
            StorageEvent::Failed(error @ StorageError::HistoryMismatch { .. }) => {
                return node.report_failure(&trust::record_mismatch(&node, error));
            }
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
        settings: StorageSettings { node_key: Some(node.get_validator_key()), ..build_storage_settings(&node.config) },
        on_event: Arc::new(forward_event),
    }
}

/// Returns only with a fatal error.
async fn run_ledgers(node: &Arc<Node>) -> Result<Infallible> {
    let mut opened = open_ledger(node).await?;
    // Repeats whenever the state is damaged, or a replay can resume.
    loop {
        let ledger = establish_trust(node, opened).await?;
        let starting_point = StartingPoint::new(node, ledger.as_deref())?;
        let mut ledger = match ledger {
            Some(ledger) => ledger,
            None => match fetch_or_recover(node, fetch_first_snapshot(node, node, FetchOptions::default())).await? {
                FetchOutcome::Fetched(snapshot) => {
                    let snapshot = snapshot?;
                    confirm_stored_history(node, &snapshot, None, None).await?;
                    let Some(installed) = install_snapshot(node, snapshot).await? else {
                        opened = open_ledger(node).await?;
                        continue;
                    };
                    installed
                }
                FetchOutcome::Recovered(ledger) => {
                    opened = Some(ledger);
                    continue;
                }
            },
        };
        loop {
            let snapshot = run_until_replaced(node, check_rule_version(&ledger)?, &starting_point).await?;
            let tip = trust::get_tip_header(&ledger);
            // Frees the old state before the next one opens.
            drop(ledger);
            let Some(snapshot) = snapshot else { break };
            confirm_stored_history(node, &snapshot, tip, Some(&starting_point)).await?;
            let Some(installed) = install_snapshot(node, snapshot).await? else { break };
            ledger = installed;
        }
        archive_watch::replay_if_due(node).await?;
        opened = open_ledger(node).await?;
    }
}

/// A checkpoint can hold rules that no change has passed through this release's checks.
fn check_rule_version(ledger: &Arc<Ledger>) -> Result<Arc<Ledger>> {
    let version = ledger.get_head().tip.registry.membership.get_rule_version();
    let max_version = qledger_types::RULE_VERSION;
    anyhow::ensure!(
        version <= max_version,
        "the chain has rule version {version}, expected at most {max_version}; upgrade this node"
    );
    Ok(Arc::clone(ledger))
}

enum FetchOutcome<T> {
    Fetched(T),
    /// The ledger opened from local files first.
    Recovered(Arc<Ledger>),
}

/// Awaits `fetch`, and tries a full replay of the local log and the archive store whenever it stalls. No ledger may be open.
async fn fetch_or_recover<T>(node: &Arc<Node>, fetch: impl Future<Output = T>) -> Result<FetchOutcome<T>> {
    let count_chunks =
        || node.sync_progress.lock().as_ref().map_or(0, |progress| progress.borrow().verified_chunk_count);
    let (mut fetch, mut timeout) = (std::pin::pin!(fetch), PEER_STATE_TIMEOUT);
    loop {
        let chunk_count = count_chunks();
        if let Ok(fetched) = tokio::time::timeout(timeout, &mut fetch).await {
            return Ok(FetchOutcome::Fetched(fetched));
        }
        if count_chunks() != chunk_count {
            continue;
        }
        tracing::warn!(?timeout, "no peer supplied a state; trying the local checkpoints and the whole block log");
        let opened = open_exclusively(node, Ledger::open_with_full_replay).await?;
        let opened = match opened.context("cannot open the ledger")? {
            None => archive_watch::replay_store(node).await?,
            opened => opened,
        };
        if let Some(ledger) = opened {
            *node.sync_progress.lock() = None;
            return Ok(FetchOutcome::Recovered(ledger));
        }
        timeout = (timeout * 2).min(MAX_LOCAL_RECOVERY_INTERVAL);
    }
}

/// Returns `None` if the file was damaged after its download.
async fn install_snapshot(node: &Arc<Node>, snapshot: Snapshot) -> Result<Option<Arc<Ledger>>> {
    let height = snapshot.tip.height;
    let installed = open_exclusively(node, |options| Ledger::open_snapshot(options, snapshot).map(Some)).await?;
    if let Err(error @ (StorageError::Damaged { .. } | StorageError::StateDamaged(_))) = &installed {
        node.directory.report_damage(error);
        tokio::time::sleep(SYNC_RETRY_INTERVAL).await;
        return Ok(None);
    }
    let ledger = installed.with_context(|| format!("cannot install the synced state of height {height}"))?;
    tracing::info!(height, "installed the synced state");
    Ok(ledger)
}

async fn open_ledger(node: &Arc<Node>) -> Result<Option<Arc<Ledger>>> {
    open_exclusively(node, Ledger::open).await?.context("cannot open the ledger")
}

/// Every ledger opens through this, so that a restart can wait for it and stop it, whichever task it interrupts.
async fn open_exclusively<E: Send + 'static>(
    node: &Arc<Node>,
    open: impl FnOnce(LedgerOptions) -> Result<Option<Arc<Ledger>>, E> + Send + 'static,
) -> Result<Result<Option<Arc<Ledger>>, E>> {
    let (options, mut guard) = (build_ledger_options(node), Arc::clone(&node.opened_ledger).lock_owned().await);
    let open_and_record = move || {
        let opened = open(options)?;
        *guard = opened.as_ref().map_or_else(Default::default, Arc::downgrade);
        Ok(opened)
    };
    Ok(spawn_blocking(open_and_record).await?)
}

async fn wait_for_state_damage(ledger: &Ledger) {
    while !ledger.is_state_damaged() {
        tokio::time::sleep(DAMAGE_POLL_INTERVAL).await;
    }
    let checkpoint = ledger.get_state().get_checkpoint();
    tracing::error!(path = %checkpoint.get_path().display(), "the checkpoint is damaged; rebuilding the state");
}

/// Returns once the head has stalled below a stored block. No peer may have reached that block, if all had damage.
async fn wait_for_resumable_replay(ledger: &Arc<Ledger>) {
    loop {
        let (ledger, height) = (Arc::clone(ledger), ledger.get_height());
        tokio::time::sleep(REPLAY_STALL_TIMEOUT).await;
        if ledger.get_height() == height
            && matches!(spawn_blocking(move || ledger.can_resume_replay()).await, Ok(Ok(true)))
        {
            return tracing::info!(height, "opening the ledger again to replay the stored blocks above a filled gap");
        }
    }
}

async fn fetch_first_snapshot(
    node: &Arc<Node>,
    transport: &Arc<impl Transport>,
    options: FetchOptions,
) -> Result<Snapshot> {
    tracing::info!("the data directory holds no usable state; fetching one from peers");
    loop {
        if let Some(snapshot) = fetch_snapshot(node, transport.clone(), None, options).await? {
            return Ok(snapshot);
        }
        tokio::time::sleep(SYNC_RETRY_INTERVAL).await;
    }
}

/// Runs a replica on `ledger`, also during the download of a later state. Returns once both are closed, with
/// that state, or with `None` if the ledger must be opened again.
async fn run_until_replaced(
    node: &Arc<Node>,
    ledger: Arc<Ledger>,
    starting_point: &StartingPoint,
) -> Result<Option<Snapshot>> {
    let progress = Arc::new(qledger_sync::BackfillProgress::default());
    *node.backfill_progress.write() = progress.clone();
    let _uploader = node.archive.as_ref().map(|archive| archive.attach_ledger(&ledger, node)).transpose()?;
    *node.ledger.write() = Some(ledger.clone());
    let server = Arc::new(qledger_sync::Server::new(ledger.clone()));
    *node.sync_source.write() = Some(server.clone());
    let verifier = Arc::new(ChainVerifier(node.chain_id));
    let is_archive = node.config.archive;
    let backfill = qledger_sync::run_backfill(node.clone(), ledger.clone(), verifier, is_archive, progress);
    let snapshot = tokio::select! {
        snapshot = run_replicas(node, &ledger) => snapshot?,
        () = wait_for_state_damage(&ledger) => None,
        () = wait_for_resumable_replay(&ledger) => None,
        result = starting_point.watch_conflicts(node, &ledger) => result.map(|()| None)?,
        result = archive_watch::watch_store(node, &ledger) => result.map(|()| None)?,
        Err(error) = trust::watch_archive_links(node, &ledger) => return Err(error),
        _ = backfill => anyhow::bail!("backfill stopped"),
        never = server.run_release_timer() => match never {},
    };
    *node.sync_progress.lock() = None;
    close_ledger(node).await?;
    Ok(snapshot)
}

/// Runs one replica for each key that the node uses (G15). Returns like [`run_until_replaced`], but closes nothing.
async fn run_replicas(node: &Arc<Node>, ledger: &Arc<Ledger>) -> Result<Option<Snapshot>> {
    loop {
        let (mut key_changes, (command_sender, commands)) = (node.key.subscribe(), mpsc::unbounded_channel());
        node.inbox.send_control(Input::StartReplica(ledger.clone(), command_sender));
        tokio::select! {
            snapshot = fetch_later_snapshot(node, ledger, commands) => return snapshot.map(Some),
            _ = key_changes.changed() => *node.sync_progress.lock() = None,
        }
        // The next replica starts at the ledger's head, and counts its batches from 0.
        let (height, ledger) = (node.inbox.stop_replica().await, ledger.clone());
        match spawn_blocking(move || ledger.flush_writes(height)).await? {
            Err(StorageError::StateDamaged(_)) => return Ok(None),
            result => result.context("signing stopped: storage failed")?,
        }
    }
}

pub async fn close_ledger(node: &Node) -> Result<()> {
    node.inbox.stop_replica().await;
    *node.sync_source.write() = None;
    *node.waiting_ledger.lock() = std::sync::Weak::new();
    node.archive.iter().for_each(|archive| *archive.view.write() = None);
    let ledger = node.ledger.write().take();
    let spare_executor = node.spare_executor.lock().take();
    let close = move || {
        spare_executor.into_iter().for_each(|spare| spare.worker.join_thread());
        ledger.iter().for_each(|ledger| ledger.flush_and_stop());
    };
    Ok(spawn_blocking(close).await?)
}

async fn fetch_later_snapshot(
    node: &Arc<Node>,
    ledger: &Arc<Ledger>,
    mut commands: mpsc::UnboundedReceiver<SyncCommand>,
) -> Result<Snapshot> {
    let mut fetched: Option<Snapshot> = None;
    while let Some(command) = commands.recv().await {
        match command {
            SyncCommand::Fetch => {
                fetched = tokio::select! {
                    result = fetch_snapshot(node, node.clone(), Some(ledger), FetchOptions::default()) => result?,
                    never = report_download_progress(node) => match never {},
                };
                let height = fetched.as_ref().map(|snapshot| snapshot.tip.height);
                node.inbox.send_control(Input::Event(Event::StateFetched { height }, None));
            }
            SyncCommand::Install => return fetched.context("no state was fetched"),
            SyncCommand::Discard => discard_snapshot(&fetched.take().context("no state was fetched")?).await?,
        }
    }
    // The replica thread has failed, and reports the cause itself.
    std::future::pending().await
}

async fn report_download_progress(node: &Node) -> Infallible {
    loop {
        tokio::time::sleep(PROGRESS_REPORT_INTERVAL).await;
        let progress = node.sync_progress.lock().as_ref().map(|progress| progress.borrow().clone());
        if let Some(progress) = progress.filter(|progress| progress.height.is_some()) {
            let percent = progress.verified_chunk_count * 100 / progress.chunk_count.max(1);
            node.inbox.send_control(Input::Event(Event::StateDownloadProgressed { percent }, None));
        }
    }
}

async fn discard_snapshot(snapshot: &Snapshot) -> Result<()> {
    let path = snapshot.path.clone();
    Ok(spawn_blocking(move || qledger_state::remove_download(&path)).await??)
}

#[derive(Clone, Copy, Default)]
struct FetchOptions {
    /// The caller cannot catch up by blocks, even if a peer has the next one.
    lacks_blocks: bool,
}

async fn fetch_snapshot(
    node: &Arc<Node>,
    transport: Arc<impl Transport>,
    ledger: Option<&Arc<Ledger>>,
    FetchOptions { lacks_blocks }: FetchOptions,
) -> Result<Option<Snapshot>> {
    let (own_node, own_ledger) = (Arc::clone(node), ledger.cloned());
    let transitions = spawn_blocking(move || trust::list_known_transitions(&own_node, own_ledger.as_deref())).await??;
    let mut settings = qledger_sync::SyncSettings::default();
    if lacks_blocks {
        settings.max_catch_up_heights = 0;
    } else if let Some(ledger) = ledger {
        settings.extend_catch_up(ledger.get_head().tip.time_ms, ledger.get_state().get_summary().account_count);
    }
    let running_ledger = ledger.cloned();
    let options = SyncOptions {
        genesis: node.genesis.clone(),
        verifier: Arc::new(ChainVerifier(node.chain_id)),
        transitions,
        get_local_height: Box::new(move || running_ledger.as_ref().map(|ledger| ledger.get_height())),
        local_checkpoint: ledger.map(|ledger| ledger.get_state().get_checkpoint()),
        restart: node.get_restart().map(|stored| stored.get_manifest().clone()),
        download_directory: node.directory.get_download_directory(),
        settings,
    };
    let (progress, receiver) = tokio::sync::watch::channel(Default::default());
    *node.sync_progress.lock() = Some(receiver);
    let outcome = qledger_sync::sync_state(transport, options, progress).await;
    *node.sync_progress.lock() = None;
    // `transitions` is incomplete while one of them is damaged.
    let membership = ledger.map(|ledger| ledger.get_head().tip.registry.membership.clone());
    let continues_ledger = |snapshot: &Snapshot| {
        let mut memberships = snapshot.transitions.iter().map(|transition| &transition.membership);
        membership.is_none_or(|own| own.epoch == 0 || memberships.any(|other| *other == *own))
    };
    Ok(outcome?.filter(continues_ledger))
}
