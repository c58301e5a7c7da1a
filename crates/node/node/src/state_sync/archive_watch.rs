//! After a start, holds the validator's signer until the archive store has no later certified block (C33), and replays
//! the store if no peer supplies those blocks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use qledger_archive::ArchiveError;
use qledger_replica::{ArchiveCheck, Event, VotingError};
use qledger_storage::{Ledger, StorageError};
use qledger_sync::SyncPhase;
use qledger_types::Height;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{open_exclusively, trust};
use crate::archive_replay::{ArchiveConflict, LaterBlocks};
use crate::inbox::Input;
use crate::node::Node;

/// The longest delay of an ordinary restart by a store that does not answer.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);
/// For the objects of a store that has listed the node's head or a later height.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// Peers are preferred while they supply blocks or a state, because they reach the chain's current height.
const PEER_TIMEOUT: Duration = Duration::from_secs(30);
/// Replaces it while the node has peers, and none of them claims a later block.
const IDLE_PEER_TIMEOUT: Duration = Duration::from_secs(3);
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(3);
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// It outlives each replica. `Passed` is final: from then on, the signer knows every block that it has helped certify.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum StoreState {
    #[default]
    Unchecked,
    Unreadable,
    /// The store reaches `last_height`, and its block of `certified_height` was verified.
    Ahead {
        certified_height: Height,
        last_height: Height,
        is_replayable: bool,
    },
    Replaying {
        last_height: Height,
    },
    Passed,
}

impl StoreState {
    /// The message names no local detail, because the health endpoints need no token.
    pub fn describe_wait(self, voting_error: Option<VotingError>) -> Option<String> {
        let is_held = voting_error == Some(VotingError::ArchiveUnchecked);
        Some(match self {
            Self::Replaying { last_height } => {
                format!("the node is replaying its archive store, up to height {last_height}")
            }
            Self::Unreadable if is_held => {
                "the validator was restored or has a new disk, and does not vote until it can \
                read its archive store, which may have later blocks. The node's log has the cause"
                    .into()
            }
            Self::Ahead { last_height, is_replayable: true, .. } if is_held => {
                format!("the validator does not vote until it has reached height {last_height} of its archive store")
            }
            Self::Ahead { last_height, .. } if is_held => format!(
                "the validator does not vote, because its archive store has the certified block {last_height}, and no \
                 intact blocks or checkpoint that lead to it. Start a node that has them, or restore a later backup"
            ),
            _ => return None,
        })
    }
}

fn get_state(node: &Node) -> StoreState {
    node.archive.as_ref().map_or(StoreState::Passed, |archive| *archive.state.lock())
}

pub fn get_archive_check(node: &Node) -> ArchiveCheck {
    match get_state(node) {
        StoreState::Unchecked | StoreState::Ahead { .. } | StoreState::Replaying { .. } => ArchiveCheck::Pending,
        StoreState::Unreadable => ArchiveCheck::Unavailable,
        StoreState::Passed => ArchiveCheck::Passed,
    }
}

/// F12: the blocks of a later incarnation can be lower than a head on the branch that it has discarded. The replay
/// also skips the blocks above an adopted manifest, which may never have taken effect.
pub fn has_unread_store(node: &Node) -> bool {
    let Some(archive) = &node.archive else { return false };
    let incarnation = node.get_ledger().map_or(0, |ledger| ledger.get_head().tip.registry.membership.get_incarnation());
    get_state(node) != StoreState::Passed
        || *archive.last_incarnation.lock() > incarnation
        || node.get_restart().is_some_and(|stored| stored.may_hide_height(incarnation, *archive.last_height.lock()))
}

fn set_state(node: &Node, state: StoreState) {
    let Some(archive) = &node.archive else { return };
    if std::mem::replace(&mut *archive.state.lock(), state) != state {
        let check = get_archive_check(node);
        node.inbox.send_control(Input::Call(Box::new(move |session| {
            session.replica.set_archive_check(check);
            session.process_event(Event::Tick)
        })));
    }
}

/// An outage does not make the node forget a certified block that it has not reached.
fn record_unreadable(node: &Node, ledger: &Ledger, cause: &dyn std::fmt::Display) {
    match get_state(node) {
        StoreState::Unreadable => {}
        StoreState::Ahead { certified_height, .. } if certified_height > ledger.get_height() => {}
        _ => {
            tracing::warn!(%cause, "cannot exclude that the archive store has later blocks; a restored validator waits");
            set_state(node, StoreState::Unreadable);
        }
    }
}

/// Awaits a blocking `read`. After `delay`, the store counts as unreadable meanwhile.
async fn read_store<T: Send + 'static>(
    node: &Node,
    ledger: &Ledger,
    delay: Duration,
    read: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let mut task = spawn_blocking(read);
    if let Ok(result) = timeout(delay, &mut task).await {
        return result?;
    }
    record_unreadable(node, ledger, &format_args!("no answer within {delay:?}"));
    task.await?
}

/// Returns the store's last height, and what it holds above the head. The ledger was at `start_height` before any vote.
async fn inspect_store(node: &Arc<Node>, ledger: &Arc<Ledger>, start_height: Height) -> Result<(Height, LaterBlocks)> {
    let archive = node.archive.as_ref().expect("only a node with a store is unchecked");
    let (replay, own_ledger) = (Arc::clone(&archive.replay), Arc::clone(ledger));
    let history = Arc::clone(&archive.history);
    let find_last_height = move || {
        history.check_store_identity()?;
        replay.lock().find_last_height()
    };
    let last_height = read_store(node, ledger, LISTING_TIMEOUT, find_last_height).await?;
    let uploaded_height = archive.history.get_statistics().uploaded_height;
    anyhow::ensure!(
        last_height > 0 || uploaded_height == 0,
        "the store has no block, although this node has uploaded up to height {uploaded_height}"
    );
    let replay = Arc::clone(&archive.replay);
    let last_incarnation =
        read_store(node, ledger, LISTING_TIMEOUT, move || replay.lock().find_last_incarnation()).await?;
    *archive.last_incarnation.lock() = last_incarnation;
    *archive.last_height.lock() = last_height;
    if last_height < start_height.max(1) {
        return Ok((last_height, LaterBlocks::None));
    }
    let replay = Arc::clone(&archive.replay);
    let read_blocks = move || {
        let (mut replay, height) = (replay.lock(), last_height.min(own_ledger.get_height()));
        for height in BTreeSet::from([height.min(start_height + 1), height]) {
            replay.compare_block(&own_ledger, height)?;
        }
        replay.find_later_blocks(&own_ledger, last_height)
    };
    Ok((last_height, read_store(node, ledger, READ_TIMEOUT, read_blocks).await?))
}

/// Returns once the replica must end: for [`replay_if_due`], or because its signer may be active below a certified block.
pub async fn watch_store(node: &Arc<Node>, ledger: &Arc<Ledger>) -> Result<()> {
    let start_height = ledger.get_height();
    let mut may_be_voting = false;
    while get_state(node) != StoreState::Passed {
        let inspection = inspect_store(node, ledger, start_height).await;
        if inspection.as_ref().is_err_and(|error| error.is::<ArchiveConflict>()) {
            // If a manifest has resolved that conflict, its adoption from a peer cancels this task.
            sleep(MANIFEST_TIMEOUT).await;
            if trust::is_forked(node, ledger)? {
                break;
            }
        }
        may_be_voting |= get_state(node) == StoreState::Unreadable;
        let cause = match inspection {
            Ok((_, LaterBlocks::None)) => {
                tracing::info!("the archive store has no later block");
                set_state(node, StoreState::Passed);
                break;
            }
            Ok((last_height, LaterBlocks::Certified { height: certified_height, is_replayable })) => {
                set_state(node, StoreState::Ahead { certified_height, last_height, is_replayable });
                if may_be_voting {
                    return Ok(());
                }
                if !wait_for_peers(node, ledger, last_height).await && is_replayable {
                    set_state(node, StoreState::Replaying { last_height });
                    return Ok(());
                }
                continue;
            }
            Ok((last_height, LaterBlocks::Unverified)) => {
                anyhow!("its objects of height {last_height} are damaged, or no known membership certifies them")
            }
            Err(error) => match error.downcast_ref() {
                // The node has finalized one of the blocks, and a later start would compare only later heights.
                Some(&ArchiveConflict { height }) if (start_height + 1..=ledger.get_height()).contains(&height) => {
                    return trust::record_fork(node, height, "the archive store has another certified block");
                }
                Some(_) => return Err(error),
                None => error,
            },
        };
        record_unreadable(node, ledger, &format_args!("{cause:#}"));
        sleep(RETRY_INTERVAL).await;
    }
    std::future::pending().await
}

/// Returns true once the ledger has reached `height`, and false once no peer is likely to supply it.
async fn wait_for_peers(node: &Node, ledger: &Ledger, height: Height) -> bool {
    let get_progress = || {
        let download = node.sync_progress.lock().as_ref().map(|progress| progress.borrow().clone());
        let download = download.filter(|progress| progress.phase != SyncPhase::Discovering);
        (ledger.get_height(), download.map(|progress| progress.verified_chunk_count))
    };
    let (mut heights, mut progress) = (ledger.subscribe_height(), get_progress());
    let (mut progress_time, mut idle_time) = (Instant::now(), Instant::now());
    while timeout(PEER_POLL_INTERVAL, heights.wait_for(|own_height| *own_height >= height)).await.is_err() {
        if std::mem::replace(&mut progress, get_progress()) != progress {
            (progress_time, idle_time) = (Instant::now(), Instant::now());
        }
        // After key rotations a state sync starts late, and may then fail to link the store's blocks.
        if get_highest_claim(node).await.is_none_or(|claimed_height| claimed_height > ledger.get_height()) {
            idle_time = Instant::now();
        }
        if progress_time.elapsed() >= PEER_TIMEOUT || idle_time.elapsed() >= IDLE_PEER_TIMEOUT {
            return false;
        }
    }
    true
}

/// `None` without a peer.
async fn get_highest_claim(node: &Node) -> Option<Height> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    node.inbox.send_control(Input::Call(Box::new(|session| {
        _ = sender.send(session.replica.get_highest_claim());
        Ok(())
    })));
    receiver.await.ok()?
}

/// No ledger may be open.
pub async fn replay_if_due(node: &Arc<Node>) -> Result<()> {
    if let StoreState::Replaying { last_height } = get_state(node) {
        tracing::info!(last_height, "no peer supplies the later blocks of the archive store; replaying them");
        let ledger = replay_store(node).await?;
        spawn_blocking(move || drop(ledger)).await?;
        set_state(node, StoreState::Unchecked);
    }
    Ok(())
}

/// No ledger may be open. `None` after an outage of the store, and if neither it nor the data directory has a state.
pub async fn replay_store(node: &Arc<Node>) -> Result<Option<Arc<Ledger>>> {
    let Some(archive) = &node.archive else { return Ok(None) };
    let replay = Arc::clone(&archive.replay);
    match open_exclusively(node, move |options| replay.lock().replay_store(&options)).await? {
        Err(error)
            if error.is::<ArchiveError>() || matches!(error.downcast_ref(), Some(StorageError::StateDamaged(_))) =>
        {
            tracing::warn!(error = format!("{error:#}"), "the replay of the archive store was interrupted");
            Ok(None)
        }
        result => result,
    }
}
