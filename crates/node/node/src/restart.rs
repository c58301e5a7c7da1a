//! Stores the adopted restart manifest, and exchanges manifests with peers (F7 to F9).

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use qledger_registry::{check_notice, select_kept_height};
use qledger_storage::{Archive, DataDirectory, Head, StorageError, read_stored_transitions};
use qledger_sync::protocol::{Status, encode_response};
use qledger_sync::{Transport, find_restart, request_restart};
use qledger_types::{
    ApprovedRestart, BlockId, CertifiedHeader, ChainVerifier, Genesis, Incarnation, Membership, PublicKey,
    RestartManifest, RestartNotice, encode,
};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::{JoinSet, spawn_blocking};

use crate::Config;
use crate::node::Node;

const FILE_NAME: &str = "restart.json";
const VERSION: u32 = 1;
/// In each interval the node queries the peers that are new, and one other.
const QUERY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PENDING_QUERIES: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub struct StoredRestart {
    version: u32,
    pub notice: RestartNotice,
    /// The node's latest membership when it adopted the manifest.
    pub previous_membership: Membership,
}

impl StoredRestart {
    pub fn get_manifest(&self) -> &RestartManifest {
        &self.notice.approved.manifest
    }

    /// The highest head that the operators have seen.
    pub fn compute_signed_height(&self) -> qledger_types::Height {
        let manifest = self.get_manifest();
        manifest.discarded_heads.iter().map(|head| head.height).fold(manifest.base.height, Ord::max)
    }

    /// Whether a ledger of `incarnation` lacks the manifest's first block, so that the chain may have reached `height`
    /// without the manifest (F8).
    pub fn may_hide_height(&self, incarnation: Incarnation, height: qledger_types::Height) -> bool {
        incarnation < self.get_manifest().incarnation && height > self.compute_signed_height()
    }
}

/// Asks the ledger's supervisor to adopt a notice. It must stop the ledger first, so that the head stays as it is checked.
pub struct AdoptionRequest {
    pub notice: RestartNotice,
    pub reply: oneshot::Sender<Result<bool>>,
}

/// The stored history is of a discarded branch, or nothing links it to the kept one.
#[derive(Debug, thiserror::Error)]
#[error("the stored history is not linked to the branch that a restart manifest keeps")]
pub struct DiscardedHistory;

pub fn read_restart(data_dir: &Path) -> Result<Option<Arc<StoredRestart>>> {
    let path = data_dir.join(FILE_NAME);
    let read_file = || {
        let stored: StoredRestart = serde_json::from_slice(&std::fs::read(&path)?)?;
        ensure!(stored.version == VERSION, "its version is {}, expected {VERSION}", stored.version);
        Ok(Arc::new(stored))
    };
    let stored = path.try_exists()?.then(read_file).transpose();
    stored.with_context(|| format!("cannot read {}; delete it, and apply the manifest again", path.display()))
}

/// The newest block of a data directory, which may be above its state.
pub struct StoredHead {
    pub id: BlockId,
    pub incarnation: Incarnation,
    membership: Membership,
}

impl StoredHead {
    /// `ledger_head` counts too, because a state sync stores no block. Reads the disk.
    pub fn read(data_dir: &Path, genesis: &Genesis, ledger_head: Option<&Head>) -> Result<Self> {
        let transition = read_stored_transitions(data_dir)?.pop_last().map(|(_, transition)| transition);
        let blocks = Archive::open(data_dir, genesis.compute_chain_id())?;
        let newest_block =
            if ledger_head.is_some() { blocks.read_newest_header()? } else { blocks.read_head_header()? };
        let epoch_end = transition.as_ref().map(|transition| &transition.certified);
        let headers = [ledger_head.and_then(|head| head.certified.as_ref()), newest_block.as_ref(), epoch_end];
        let newest: Option<&CertifiedHeader> = headers.into_iter().flatten().max_by_key(|newest| newest.header.height);
        let (id, incarnation) = newest
            .map_or_else(|| ((&genesis.build_tip()).into(), 0), |newest| (newest.into(), newest.header.incarnation));
        let memberships = [
            ledger_head.map(|head| Membership::clone(&head.tip.registry.membership)),
            transition.map(|transition| transition.membership),
        ];
        let membership = memberships.into_iter().flatten().max_by_key(|membership| membership.epoch);
        Ok(Self { id, incarnation, membership: membership.unwrap_or_else(|| genesis.build_membership()) })
    }
}

fn is_block_stored(blocks: &Archive, id: BlockId) -> bool {
    matches!(blocks.read_certified_header(id.height), Ok(Some(stored)) if BlockId::from(&stored) == id)
        || matches!(blocks.read_header(id.height + 1), Ok(Some(child)) if BlockId::from_parent(&child) == id)
}

/// Returns what the node must store, or `None` if it has adopted that manifest already. Reads the disk.
fn evaluate_notice(
    data_dir: &Path,
    genesis: &Genesis,
    ledger_head: Option<&Head>,
    notice: RestartNotice,
) -> Result<Option<StoredRestart>> {
    let (head, adopted) = (StoredHead::read(data_dir, genesis, ledger_head)?, read_restart(data_dir)?);
    let verifier = ChainVerifier(genesis.compute_chain_id());
    let is_new =
        check_notice(&head.membership, &verifier, head.id, adopted.as_ref().map(|stored| &stored.notice), &notice)?;
    // A proof can arrive after the blocks with the signer's membership were set aside.
    let same = adopted.filter(|stored| *stored.get_manifest() == notice.approved.manifest);
    let previous_membership = same.map_or(head.membership, |stored| stored.previous_membership.clone());
    Ok(is_new.then_some(StoredRestart { version: VERSION, notice, previous_membership }))
}

/// Returns whether the manifest is new. No ledger may be running.
pub fn adopt_notice(
    data_dir: &Path,
    genesis: &Genesis,
    ledger_head: Option<&Head>,
    notice: RestartNotice,
) -> Result<bool> {
    let Some(stored) = evaluate_notice(data_dir, genesis, ledger_head, notice)? else { return Ok(false) };
    let (path, manifest) = (data_dir.join(FILE_NAME), stored.get_manifest());
    qledger_files::write_atomically(&path, &serde_json::to_vec_pretty(&stored)?)
        .with_context(|| format!("cannot write {}", path.display()))?;
    tracing::warn!(incarnation = manifest.incarnation, base = %manifest.base, "adopted a restart manifest");
    Ok(true)
}

/// Adopts a manifest for a node that is not running. Returns whether it is new.
pub fn apply_to_stopped_node(config: &Config, approved: ApprovedRestart) -> Result<bool> {
    let genesis = config.load_genesis()?;
    let directory = DataDirectory::open(&config.data_dir, genesis.compute_chain_id())?;
    adopt_notice(directory.get_path(), &genesis, None, RestartNotice { approved, proof: None })
}

/// Returns whether the manifest is new. The node is interrupted only for one that passes its checks.
pub async fn submit_notice(node: &Arc<Node>, notice: RestartNotice) -> Result<bool> {
    let (shared_node, copy) = (Arc::clone(node), notice.clone());
    let evaluate = move || {
        let head = shared_node.get_ledger().map(|ledger| ledger.get_head());
        evaluate_notice(&shared_node.config.data_dir, &shared_node.genesis, head.as_deref(), copy)
    };
    if spawn_blocking(evaluate).await??.is_none() {
        return Ok(false);
    }
    let (reply, receiver) = oneshot::channel();
    let build_error = || anyhow!("the node is stopping");
    node.adoption_requests.0.send(AdoptionRequest { notice, reply }).await.map_err(|_| build_error())?;
    receiver.await.map_err(|_| build_error())?
}

/// F9: keeps the blocks that the adopted manifest names as kept. No ledger may be running. Returns the kept height.
pub fn discard_history(node: &Node, ledger_head: Option<&Head>) -> Result<u64> {
    let (data_dir, adopted) = (&node.config.data_dir, node.get_restart());
    let (head, blocks) =
        (StoredHead::read(data_dir, &node.genesis, ledger_head)?, Archive::open(data_dir, node.chain_id)?);
    let is_stored = |id: BlockId| is_block_stored(&blocks, id);
    let kept_height = adopted.map_or(0, |stored| select_kept_height(stored.get_manifest(), head.id, is_stored));
    // The store keeps its objects, and the node adopts those of the kept branch again (AR12).
    if let Some(archive) = &node.archive
        && qledger_storage::RemoteHistory::list_heights(&*archive.history)
            .last()
            .is_some_and(|heights| heights.end > kept_height + 1)
    {
        archive.history.clear_catalog()?;
    }
    let path = node.directory.discard_blocks(kept_height)?;
    tracing::warn!(kept_height, head = %head.id, path = %path.display(), "set aside the blocks above kept_height");
    Ok(kept_height)
}

/// The first restart above `after_incarnation` that the node has finalized, or else adopted. Reads the disk.
pub fn find_notice(node: &Node, after_incarnation: Incarnation) -> Result<Option<RestartNotice>, StorageError> {
    let finalized = node.get_ledger().map_or(Ok(None), |ledger| find_restart(&ledger, after_incarnation))?;
    let adopted = node.get_restart().filter(|stored| stored.get_manifest().incarnation > after_incarnation);
    Ok(finalized.or_else(|| adopted.map(|stored| stored.notice.clone())))
}

/// The response to a peer's `Request::Restart`. Reads the disk.
pub fn serve_notice(node: &Node, after_incarnation: Incarnation) -> Vec<u8> {
    match find_notice(node, after_incarnation) {
        Ok(Some(notice)) => encode_response(Status::Found, &encode(&notice)),
        Ok(None) => encode_response(Status::Absent, &[]),
        Err(_) => encode_response(Status::Refused, b"the storage read failed"),
    }
}

/// Adopts the next manifest of `peer`, and returns whether there was one.
pub async fn query_peer(node: &Arc<Node>, peer: PublicKey) -> bool {
    let finalized = node.get_ledger().map(|ledger| ledger.get_head().tip.registry.membership.get_incarnation());
    let after_incarnation = match (finalized, node.get_restart()) {
        // Y11: until the node trusts its state, its operator keys may be retired ones.
        (None, None) => return false,
        // Peers may have pruned the base, but never the proof.
        (None, Some(stored)) if stored.notice.proof.is_none() => stored.get_manifest().incarnation - 1,
        (finalized, stored) => finalized.max(stored.map(|stored| stored.get_manifest().incarnation)).unwrap_or(0),
    };
    let Some(notice) = request_restart(&**node, peer, after_incarnation).await else { return false };
    submit_notice(node, notice).await.unwrap_or_else(|error| {
        node.peer_log.record_invalid_input(&peer, &format!("a restart manifest was refused: {error:#}"));
        false
    })
}

pub async fn watch_peers(weak_node: Weak<Node>) {
    let (mut queried, mut last_peer, mut queries) = (BTreeSet::new(), PublicKey::ZERO, JoinSet::new());
    while let Some(node) = weak_node.upgrade() {
        while queries.try_join_next().is_some() {}
        let peers = BTreeSet::from_iter(node.list_peers());
        queried.retain(|peer| peers.contains(peer));
        last_peer = peers.iter().copied().min_by_key(|peer| (*peer <= last_peer, *peer)).unwrap_or(last_peer);
        queried.remove(&last_peer);
        for peer in (&peers - &queried).into_iter().take(MAX_PENDING_QUERIES - queries.len()) {
            queried.insert(peer);
            let node = Arc::clone(&node);
            queries.spawn(async move { query_peer(&node, peer).await });
        }
        drop(node);
        tokio::time::sleep(QUERY_INTERVAL).await;
    }
}
