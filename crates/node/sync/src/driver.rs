//! Runs the state sync's actions on a transport and a file.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use qledger_state::{Checkpoint, Manifest, PartialCheckpoint, StateError, remove_download};
use qledger_types::{Genesis, Hash, Height, MembershipTransition, PublicKey, SignatureVerifier};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::block_ranges::request_manifest_bytes;
use crate::machine::{Action, Attempt, Event, Machine, Task};
use crate::protocol::{Failure, Request};
use crate::request_list::request_payloads;
use crate::transport::{request_block, request_payload, run_blocking};
use crate::trust::TrustedChain;
use crate::{SyncPhase, SyncProgress, SyncSettings, SyncedState, TransferBudget, Transport};

const TICK_INTERVAL: Duration = Duration::from_millis(20);
const DOWNLOAD_FILE_NAME: &str = "checkpoint.partial";

pub struct SyncOptions {
    pub genesis: Arc<Genesis>,
    /// The ledger's transitions into the epochs from 1 on. Only a state that continues them is accepted.
    pub transitions: Vec<MembershipTransition>,
    pub verifier: Arc<dyn SignatureVerifier>,
    /// `None` if the node has no state at all, not even the genesis checkpoint. A download ends once it reaches that height.
    pub get_local_height: Box<dyn Fn() -> Option<Height> + Send + Sync>,
    /// The node's newest checkpoint, whose unchanged keys a download shares.
    pub local_checkpoint: Option<Arc<Checkpoint>>,
    /// The adopted manifest. Offers and transitions that it discards are ignored.
    pub restart: Option<qledger_types::RestartManifest>,
    /// Must exist. An interrupted download stays here, and the next call resumes it.
    pub download_directory: PathBuf,
    pub settings: SyncSettings,
}

/// Only local failures end a sync. Whatever peers do, it goes on.
#[derive(Debug, thiserror::Error)]
#[error("state sync failed: {0}")]
pub struct SyncError(#[from] StateError);

struct Context<T> {
    transport: Arc<T>,
    path: PathBuf,
    local_checkpoint: Option<Arc<Checkpoint>>,
    timeout_ms: u64,
    thread_count: usize,
    write_permits: Semaphore,
    manifest_budget: TransferBudget,
    /// Chunk writes hold the read lock, so that none of an earlier attempt can follow a change of the file.
    file: RwLock<Option<(Attempt, PartialCheckpoint)>>,
}

/// Downloads a certified checkpoint above the local height, or returns `None` if fetching blocks is better, as when
/// the disk cannot hold the checkpoint.
/// Without a local height it never returns `None`.
pub async fn sync_state<T: Transport>(
    transport: Arc<T>,
    options: SyncOptions,
    progress: watch::Sender<SyncProgress>,
) -> Result<Option<SyncedState>, SyncError> {
    let thread_count = options.settings.thread_count.clamp(1, Semaphore::MAX_PERMITS);
    let context = Arc::new(Context {
        transport,
        path: options.download_directory.join(DOWNLOAD_FILE_NAME),
        local_checkpoint: options.local_checkpoint,
        timeout_ms: options.settings.request_timeout_ms,
        thread_count,
        write_permits: Semaphore::new(thread_count),
        manifest_budget: TransferBudget::default(),
        file: RwLock::new(None),
    });
    let chain = TrustedChain::new(&options.genesis, options.transitions, options.verifier);
    let resume_height = PartialCheckpoint::read_height(&context.path);
    let local_height = (options.get_local_height)();
    let mut machine = Machine::new(chain.with_restart(options.restart), options.settings, local_height, resume_height);
    let height = match run_machine(&mut machine, &context, &progress, &options.get_local_height).await {
        Err(StateError::Io { path, error }) if error.kind() == ErrorKind::StorageFull && local_height.is_some() => {
            tracing::error!(path = %path.display(), %error, "cannot download a state, so the node fetches blocks");
            None
        }
        result => result?,
    };

    let path = context.path.clone();
    run_blocking(move || context.close_file(height.is_some())).await?;
    progress.send_modify(|progress| progress.phase = SyncPhase::Finished);
    Ok(height.and_then(|height| machine.chain.tips.remove(&height)).map(|verified| {
        let transitions = machine.chain.list_transitions(verified.tip.registry.membership.epoch);
        SyncedState { path, tip: verified.tip, certified: verified.certified, transitions }
    }))
}

async fn run_machine<T: Transport>(
    machine: &mut Machine,
    context: &Arc<Context<T>>,
    progress: &watch::Sender<SyncProgress>,
    get_local_height: impl Fn() -> Option<Height>,
) -> Result<Option<Height>, StateError> {
    let (start, mut tasks, mut event) = (Instant::now(), JoinSet::new(), None);
    loop {
        let now_ms = start.elapsed().as_millis() as u64;
        machine.ledger_height = get_local_height();
        let actions = machine.step(now_ms, &context.transport.list_peers(), event.take());
        publish_progress(progress, machine.get_progress(now_ms));
        for action in actions {
            match action {
                Action::Finish(height) => return Ok(height),
                Action::UpdateMembership(membership) => context.transport.update_membership(&membership),
                Action::Start(task) => drop(tasks.spawn(Arc::clone(context).run_task(task))),
            }
        }
        tokio::select! {
            Some(joined) = tasks.join_next() => match joined.map_err(tokio::task::JoinError::try_into_panic) {
                Ok(result) => event = Some(result?),
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                Err(Err(_)) => return Err(StateError::Cancelled),
            },
            () = tokio::time::sleep(TICK_INTERVAL) => {}
        }
    }
}

fn publish_progress(sender: &watch::Sender<SyncProgress>, progress: SyncProgress) {
    sender.send_if_modified(|previous| {
        for fault in progress.faults.iter().filter(|fault| !previous.faults.contains(fault)) {
            tracing::warn!(peer = %fault.peer, reason = fault.reason, "state sync replaced a peer");
        }
        let compute_decile =
            |progress: &SyncProgress| (progress.verified_chunk_count * 10).checked_div(progress.chunk_count);
        if (progress.height, compute_decile(&progress)) != (previous.height, compute_decile(previous)) {
            let SyncProgress { height, verified_chunk_count, chunk_count, source_count, .. } = progress;
            tracing::info!(height, verified_chunk_count, chunk_count, source_count, "state sync progress");
        }
        std::mem::replace(previous, progress) != *previous
    });
}

impl<T: Transport> Context<T> {
    async fn run_task(self: Arc<Self>, task: Task) -> Result<Event, StateError> {
        let send_request = |peer, request| request_payload(&*self.transport, peer, request, self.timeout_ms);
        Ok(match task {
            Task::Query { peer, request } => {
                Event::Answered { peer, request, result: send_request(peer, request).await }
            }
            Task::ProbeBlock { peer, height } => Event::BlockProbed {
                peer,
                height,
                result: request_block(&*self.transport, peer, height, self.timeout_ms).await,
            },
            Task::FetchManifest { peer, attempt } => {
                let (transport, budget) = (&*self.transport, &self.manifest_budget);
                let result = request_manifest_bytes(transport, peer, attempt.height, self.timeout_ms, budget).await;
                Event::ManifestFetched { peer, attempt, result }
            }
            Task::FetchChunks { peer, attempt, group, indexes } => {
                let (stored, failure) = self.fetch_chunks(peer, attempt, indexes).await?;
                Event::ChunksFetched { peer, attempt, group, stored, failure }
            }
            Task::OpenFile { attempt, manifest, state_root } => {
                run_blocking(move || self.open_file(attempt, &manifest, &state_root)).await?
            }
        })
    }

    /// Returns the stored prefix of `indexes`, and the peer's failure if one ended it. The error is local.
    async fn fetch_chunks(
        self: Arc<Self>,
        peer: PublicKey,
        attempt: Attempt,
        indexes: Vec<u32>,
    ) -> Result<(Vec<u32>, Option<Failure>), StateError> {
        let requests = Vec::from_iter(indexes.iter().map(|&index| Request::Chunk { height: attempt.height, index }));
        let payloads = match request_payloads(&*self.transport, peer, &requests, self.timeout_ms).await {
            Ok(payloads) => payloads,
            Err(failure) => return Ok((Vec::new(), Some(failure))),
        };
        let (_permit, context) = (self.write_permits.acquire().await, Arc::clone(&self));
        let write_chunks = move || {
            let (slot, mut stored) = (context.file.read(), Vec::new());
            let file = slot.as_ref().filter(|(current, _)| *current == attempt);
            for (index, payload) in indexes.into_iter().zip(payloads) {
                let chunk = match payload {
                    Ok(chunk) => chunk,
                    Err(failure) => return Ok((stored, Some(failure))),
                };
                match file.map_or(Ok(()), |(_, file)| file.write_chunk(index as usize, &chunk)) {
                    Ok(()) => stored.push(index),
                    Err(error @ StateError::InvalidChunk { .. }) => {
                        return Ok((stored, Some(Failure::from_invalid(error))));
                    }
                    Err(error) => return Err(error),
                }
            }
            Ok((stored, None))
        };
        run_blocking(write_chunks).await
    }

    fn open_file(&self, attempt: Attempt, manifest: &Manifest, state_root: &Hash) -> Result<Event, StateError> {
        let mut slot = self.file.write();
        let file = PartialCheckpoint::open(&self.path, manifest, state_root)?;
        let (_, file) = slot.insert((attempt, file.with_local_checkpoint(self.local_checkpoint.clone())));
        let missing = file.list_missing_chunks(self.thread_count)?;
        file.check_free_space(&missing)?;
        let missing: BTreeSet<u32> = missing.into_iter().map(|index| index as u32).collect();
        Ok(Event::FileOpened { attempt, chunk_lengths: file.list_chunk_lengths(), missing })
    }

    fn close_file(&self, is_complete: bool) -> Result<(), StateError> {
        match self.file.write().take() {
            Some((_, file)) if is_complete => file.sync_file(),
            _ => remove_download(&self.path),
        }
    }
}
