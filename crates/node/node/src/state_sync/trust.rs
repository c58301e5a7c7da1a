//! Keeps the node off a history that former validator keys signed (Y11, Y12).

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use qledger_archive::ArchiveError;
use qledger_storage::{
    Archive, Ledger, RemoteHistory, SEGMENT_HEIGHTS, Snapshot, StorageError, read_stored_transitions,
};
use qledger_sync::{Conflict, ConflictKind, Server, TrustedPeers, has_former_keys};
use qledger_types::{CertifiedHeader, ChainVerifier, Header, Height, Membership, MembershipTransition, TrustedHeader};

use super::restart::find_restart_peers;
use super::{
    FetchOptions, FetchOutcome, fetch_first_snapshot, fetch_or_recover, fetch_snapshot, install_snapshot, open_ledger,
    wait_for_state_damage,
};
use crate::node::Node;
use crate::restart::DiscardedHistory;

/// The last `trusted_header` that the data directory was found to contain. Its block may be pruned since.
pub const CONFIRMED_FILE_NAME: &str = "trusted-header";
/// Follows that header in the file once a restart may have discarded its block.
const DISCARDED_SUFFIX: &str = " discarded";
/// The height of a conflict that no `trusted_header` has resolved.
const CONFLICT_FILE_NAME: &str = "history-conflict";
/// The error that showed that the data directory holds two histories.
const MISMATCH_FILE_NAME: &str = "history-mismatch";
const DAY_MS: u64 = 86_400_000;
/// After this time on one history, a node no longer stops for a peer's different transition.
const JOIN_PERIOD_MS: u64 = 3_600_000;
const FORK_DETECTION_DELAY: Duration = Duration::from_secs(3);
/// Lets the node connect to the validators of a synced state.
const OLD_TIP_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
const INSTRUCTION: &str =
    "set trusted_header to a recent HEIGHT:BLOCK_HASH from an operator whom you trust (`qledger header`)";

pub fn read_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn is_recent(node: &Node, time_ms: u64) -> bool {
    read_time_ms().saturating_sub(time_ms) <= u64::from(node.config.trust_period_days) * DAY_MS
}

fn read_marker(node: &Node, name: &str) -> Result<Option<String>> {
    let path = node.config.data_dir.join(name);
    match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => {
            Ok(Some(String::from_utf8_lossy(&bytes.with_context(|| format!("cannot read {}", path.display()))?).into()))
        }
    }
}

fn write_marker(node: &Node, name: &str, content: &impl ToString) -> Result<()> {
    let path = node.config.data_dir.join(name);
    qledger_files::write_atomically(&path, content.to_string().as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Keeps the node from starting again, since it would serve the other history until it found the mismatch again.
pub fn record_mismatch(node: &Node, error: StorageError) -> anyhow::Error {
    match write_marker(node, MISMATCH_FILE_NAME, &error) {
        Ok(()) => error.into(),
        Err(write_error) => write_error.context(error),
    }
}

pub fn has_mismatch(node: &Node) -> Result<bool> {
    Ok(read_marker(node, MISMATCH_FILE_NAME)?.is_some())
}

/// A manifest resolves every conflict of an earlier incarnation. The proof of a fork is kept under another name.
pub fn clear_conflicts(node: &Node) -> Result<()> {
    crate::fork_file::set_fork_aside(&node.config.data_dir)?;
    [CONFLICT_FILE_NAME, MISMATCH_FILE_NAME].into_iter().try_for_each(|name| {
        let path = node.config.data_dir.join(name);
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| qledger_files::sync_parent(&path)),
        }
        .with_context(|| format!("cannot remove {}", path.display()))
    })
}

/// A confirmed `trusted_header` may name a block that is about to be set aside. The manifest then replaces it.
pub fn discard_confirmed_header(node: &Node) -> Result<()> {
    match get_trusted_header(node)? {
        Some(trusted) if node.get_restart().is_some() && !has_unconfirmed_header(node)? => {
            write_marker(node, CONFIRMED_FILE_NAME, &format!("{trusted}{DISCARDED_SUFFIX}"))
        }
        _ => Ok(()),
    }
}

/// The configured header, unless a manifest has replaced it.
fn get_trusted_header(node: &Node) -> Result<Option<TrustedHeader>> {
    let confirmed = read_marker(node, CONFIRMED_FILE_NAME)?;
    Ok(node.config.trusted_header.filter(|trusted| confirmed != Some(format!("{trusted}{DISCARDED_SUFFIX}"))))
}

fn has_unconfirmed_header(node: &Node) -> Result<bool> {
    let Some(trusted) = get_trusted_header(node)? else { return Ok(false) };
    Ok(read_marker(node, CONFIRMED_FILE_NAME)? != Some(trusted.to_string()))
}

/// Returns the ledger once it contains the configured header, if there is one, and the stored transition that replaced
/// its keys. Until then no replica runs.
pub async fn establish_trust(node: &Arc<Node>, mut ledger: Option<Arc<Ledger>>) -> Result<Option<Arc<Ledger>>> {
    let mut restart_peers = find_restart_peers(node, ledger.as_deref())?;
    if let Some(message) = read_marker(node, MISMATCH_FILE_NAME)? {
        bail!("the file `{MISMATCH_FILE_NAME}` records an earlier error: {message}");
    }
    let configured = get_trusted_header(node)?;
    let conflict = read_marker(node, CONFLICT_FILE_NAME)?;
    if let Some(text) = &conflict {
        let height: Height = text.parse().with_context(|| format!("the file `{CONFLICT_FILE_NAME}` is damaged"))?;
        let is_resolved = configured.is_some_and(|trusted| trusted.height >= height);
        ensure!(
            is_resolved,
            "this node saw a conflicting certified history at height {height}; {INSTRUCTION}. After a fork, \
             follow docs/operating/recovery.md instead"
        );
    }
    let mut has_reached_header = false;
    loop {
        let is_exempt = is_known_validator(node, ledger.as_deref());
        let is_selected = has_reached_header || restart_peers.is_some();
        let selected = if is_selected { None } else { select_header(node, ledger.as_deref(), is_exempt)? };
        let is_restarting = restart_peers.is_some();
        let peers = match (restart_peers.take(), selected, find_unreached_rotation(node, ledger.as_deref())?) {
            (Some(peers), ..) => peers,
            (None, Some(trusted), _) => TrustedPeers::new(node.clone(), trusted),
            (None, None, Some(header)) => TrustedPeers::from_epoch_end(node.clone(), header),
            (None, None, None) => break,
        };
        let peers = Arc::new(peers.with_stored_blocks(Archive::open(&node.config.data_dir, node.chain_id)?));
        let head_time_ms = ledger.as_ref().map_or(0, |ledger| ledger.get_head().tip.time_ms);
        let is_usable =
            |header: &Header| is_exempt || selected.is_none() || is_recent(node, header.time_ms.max(head_time_ms));
        // A manifest that continued a ledger below the last stored block would discard final blocks.
        let stored_height = if is_restarting { read_newest_header(node)?.map_or(0, |header| header.height) } else { 0 };
        let waiting_ledger = ledger.as_ref().filter(|ledger| is_restarting && ledger.get_height() >= stored_height);
        let waiting_ledger = waiting_ledger.map(Arc::downgrade).unwrap_or_default();
        let publish_ledger = async {
            tokio::time::sleep(WARNING_INTERVAL).await;
            *node.waiting_ledger.lock() = waiting_ledger;
            std::future::pending::<std::convert::Infallible>().await
        };
        let find_header = async {
            tokio::select! {
                never = publish_ledger => match never {},
                header = peers.wait_for_stored_header() => header.clone(),
                never = discover_peers(&peers) => match never {},
            }
        };
        ledger.iter().for_each(|ledger| node.connect_validators(&ledger.get_head().tip.registry.membership));
        serve_stored_blocks(node, ledger.as_ref(), peers.get_trusted_header())?;
        let header = match ledger {
            Some(_) => find_header.await,
            None => match fetch_or_recover(node, find_header).await? {
                FetchOutcome::Fetched(found) => found,
                FetchOutcome::Recovered(recovered) => {
                    ledger = Some(recovered);
                    restart_peers = find_restart_peers(node, ledger.as_deref())?;
                    continue;
                }
            },
        };
        *node.waiting_ledger.lock() = std::sync::Weak::new();
        ensure!(is_usable(&header), build_age_error(node, header.height));
        ledger = Some(tokio::select! {
            ledger = reach_header(node, &peers, &header, ledger) => ledger.map_err(|error| {
                if is_restarting && error.is::<HeaderMismatch>() { DiscardedHistory.into() } else { error }
            })?,
            never = discover_peers(&peers) => match never {},
        });
        *node.sync_source.write() = None;
        has_reached_header |= !is_restarting;
        restart_peers = find_restart_peers(node, ledger.as_deref())?;
    }
    configured.iter().try_for_each(|trusted| write_marker(node, CONFIRMED_FILE_NAME, trusted))?;
    if conflict.is_some() {
        std::fs::remove_file(node.config.data_dir.join(CONFLICT_FILE_NAME))?;
    }
    Ok(ledger)
}

/// After the loss of checkpoints, the state can be older than the stored transitions. Then dials the newest membership.
/// If the state's keys are former ones, and could thus extend it by a false history, returns the header that began it.
fn find_unreached_rotation(node: &Node, ledger: Option<&Ledger>) -> Result<Option<Header>> {
    let Some((_, newest)) = read_stored_transitions(&node.config.data_dir)?.pop_last() else { return Ok(None) };
    let (tip, header) = (read_tip(node, ledger), newest.certified.header);
    // A transition is stored before its block, so after a power loss no node may have the next block yet.
    if header.height <= tip.height + 1 {
        return Ok(None);
    }
    node.connect_validators(&newest.membership);
    Ok(has_former_keys(&tip.registry.membership, &newest.membership).then_some(header))
}

/// The consecutive transitions from the genesis on, also those above the state. Reads the disk.
pub fn list_known_transitions(node: &Node, ledger: Option<&Ledger>) -> Result<Vec<MembershipTransition>> {
    let mut transitions = ledger.map_or(Ok(Vec::new()), |ledger| ledger.list_transitions(0, usize::MAX))?;
    let mut stored = match read_stored_transitions(&node.config.data_dir) {
        // The open ledger tolerates a bad sector at the end of the file.
        Err(_) if ledger.is_some() => return Ok(transitions),
        stored => stored?,
    };
    transitions.extend((transitions.len() as u64 + 1..).map_while(|epoch| stored.remove(&epoch)));
    Ok(transitions)
}

pub fn read_tip(node: &Node, ledger: Option<&Ledger>) -> Arc<qledger_types::ChainTip> {
    ledger.map_or_else(|| Arc::new(node.genesis.build_tip()), |ledger| ledger.get_head().tip.clone())
}

/// Such a node may start from a state of any age, because it may be needed to launch or resume the chain. The true
/// validators dial it, so it sees their history too.
fn is_known_validator(node: &Node, ledger: Option<&Ledger>) -> bool {
    !node.is_spare() && read_tip(node, ledger).registry.membership.find_by_key(&node.get_validator_key()).is_some()
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the history in {path} conflicts with trusted_header {trusted}; if that header is right, start with an empty data_dir"
)]
struct HeaderMismatch {
    path: String,
    trusted: TrustedHeader,
}

fn build_mismatch_error(node: &Node, trusted: TrustedHeader) -> anyhow::Error {
    HeaderMismatch { path: node.config.data_dir.display().to_string(), trusted }.into()
}

/// The header that peers must lead the node to, or `None` if it may start from what it holds.
fn select_header(node: &Node, ledger: Option<&Ledger>, is_exempt: bool) -> Result<Option<TrustedHeader>> {
    let (height, time_ms) =
        ledger.map(Ledger::get_head).map_or((0, node.genesis.time_ms), |head| (head.tip.height, head.tip.time_ms));
    let mut unreached = None;
    if let Some(trusted) = get_trusted_header(node)? {
        let stored_hash = match ledger {
            Some(ledger) => qledger_sync::read_block_hash(ledger, trusted.height)?,
            None => (trusted.height == 0).then_some(node.chain_id),
        };
        match stored_hash {
            Some(hash) if hash != trusted.block_hash => return Err(build_mismatch_error(node, trusted)),
            None if has_unconfirmed_header(node)? => return Ok(Some(trusted)),
            _ => unreached = Some(trusted).filter(|trusted| trusted.height > height),
        }
    }
    if unreached.is_none() && (is_exempt || is_recent(node, time_ms)) {
        return Ok(None);
    }
    // After damage to the checkpoints, the block log is newer than the state.
    let stored = read_newest_header(node)?.filter(|header| is_recent(node, header.time_ms));
    let stored = stored.map(|header| TrustedHeader { height: header.height, block_hash: header.compute_hash() });
    match stored.into_iter().chain(unreached).max_by_key(|trusted| trusted.height) {
        None => Err(build_age_error(node, height)),
        trusted => Ok(trusted),
    }
}

fn build_age_error(node: &Node, height: Height) -> anyhow::Error {
    let day_count = node.config.trust_period_days;
    anyhow!(
        "the newest block that this node trusts, at height {height}, is older than trust_period_days ({day_count}); {INSTRUCTION}"
    )
}

fn read_newest_header(node: &Node) -> Result<Option<Header>> {
    Ok(Archive::open(&node.config.data_dir, node.chain_id)?.read_newest_header()?.map(|newest| newest.header))
}

/// `None` at the genesis.
pub fn get_tip_header(ledger: &Ledger) -> Option<CertifiedHeader> {
    ledger.get_head().certified.clone()
}

/// Waits while the store is unavailable. `None` if the catalog lacks `height`.
async fn read_archived_header(node: &Node, height: Height) -> Result<Option<CertifiedHeader>> {
    let Some(archive) = &node.archive else { return Ok(None) };
    loop {
        let history = Arc::clone(&archive.history);
        match tokio::task::spawn_blocking(move || history.read_block(height)).await? {
            Ok(block) => return Ok(block.map(|block| block.finalized.build_certified_header())),
            Err(error) => tracing::error!(height, %error, "cannot compare the archive catalog with the chain"),
        }
        tokio::time::sleep(WARNING_INTERVAL).await;
    }
}

/// Compares each archived segment above the head with the chain when the head reaches it, and thus before it is pruned.
pub async fn watch_archive_links(node: &Node, ledger: &Arc<Ledger>) -> Result<()> {
    let mut heights = node.archive.as_ref().map(|archive| archive.history.list_heights()).unwrap_or_default();
    heights.remove(0..ledger.get_height() + 1);
    for height in heights.into_iter().flatten().filter(|height| height.is_multiple_of(SEGMENT_HEIGHTS)) {
        _ = ledger.subscribe_height().wait_for(|head_height| *head_height >= height).await;
        let ledger = Arc::clone(ledger);
        let own_hash = tokio::task::spawn_blocking(move || qledger_sync::read_block_hash(&ledger, height)).await?;
        if let Ok(Some(own_hash)) = own_hash
            && read_archived_header(node, height)
                .await?
                .is_some_and(|archived| archived.header.compute_hash() != own_hash)
        {
            return Err(record_mismatch(node, StorageError::HistoryMismatch { height }));
        }
    }
    Ok(())
}

/// Returns once the stored history may stay with `snapshot`, to which no hash links it. It is one chain, so its newest
/// header stands for all of it, whatever the snapshot's height. No ledger may be open, and `tip` is the result of
/// [`get_tip_header`] for the last one.
pub async fn confirm_stored_history(
    node: &Arc<Node>,
    snapshot: &Snapshot,
    tip: Option<CertifiedHeader>,
    starting_point: Option<&StartingPoint>,
) -> Result<()> {
    // The snapshot continues the known transitions, or precedes some of them.
    let (first, known) = (node.genesis.build_membership(), list_known_transitions(node, None).unwrap_or_default());
    let transitions = snapshot.transitions.iter().chain(known.iter().skip(snapshot.transitions.len()));
    let memberships: Vec<_> = std::iter::once(&first).chain(transitions.map(|next| &next.membership)).collect();
    let adopted = node.get_restart();
    let manifest = adopted.as_ref().map(|stored| stored.get_manifest());
    let incarnation =
        manifest.map_or(0, |manifest| manifest.incarnation).max(snapshot.tip.registry.membership.get_incarnation());
    let latest = manifest.filter(|manifest| manifest.incarnation == incarnation);
    let may_be_discarded = |header: &Header| {
        header.incarnation < incarnation && latest.is_none_or(|manifest| !manifest.keeps_block(&header.compute_hash()))
    };
    // Former keys and a discarded branch have valid certificates too.
    let is_ambiguous =
        |header: &Header| may_be_discarded(header) || !qledger_sync::is_signed_by_current_keys(header, &memberships);
    let newest = Archive::open(&node.config.data_dir, node.chain_id)?.read_newest_header()?;
    let newest = newest.into_iter().chain(tip).max_by_key(|certified| certified.header.height);
    let (local, membership) = (newest.as_ref().map(|certified| &certified.header), memberships[memberships.len() - 1]);
    let is_prefetched = |header: &Header| starting_point.is_some_and(|start| start.is_prefetched(header));
    if let Some(header) = local.filter(|header| is_ambiguous(header) && is_prefetched(header)) {
        tracing::info!(header.height, "deleting the unconfirmed blocks that peers supplied during the state sync");
        let node = Arc::clone(node);
        return tokio::task::spawn_blocking(move || {
            node.archive.iter().try_for_each(|archive| archive.history.clear_catalog())?;
            Ok(node.directory.remove_history()?)
        })
        .await?;
    }
    // No local block links a catalog that reaches above them.
    let archived_heights = node.archive.as_ref().map(|archive| archive.history.list_heights()).unwrap_or_default();
    let archived = match archived_heights.last().map(|heights| heights.end - 1) {
        Some(height) if local.is_none_or(|local| height > local.height) => read_archived_header(node, height).await?,
        _ => None,
    };
    for certified in newest.iter().chain(&archived) {
        let header = &certified.header;
        let is_linked = match prove_ancestor(node, certified, snapshot, membership).await? {
            Some(false) if !is_ambiguous(header) => {
                let evidence = format!("certified block {} descends from another block", snapshot.tip.height);
                return record_fork(node, header.height, &evidence);
            }
            Some(is_ancestor) => is_ancestor,
            None if is_ambiguous(header) => is_confirmed(node, header, snapshot, membership).await,
            None => {
                // Block times increase along a chain.
                if snapshot.tip.height > header.height && snapshot.tip.time_ms <= header.time_ms {
                    let evidence =
                        format!("certified block {} is not newer than the stored block", snapshot.tip.height);
                    return record_fork(node, header.height, &evidence);
                }
                true
            }
        };
        ensure!(is_linked || !may_be_discarded(header), DiscardedHistory);
        ensure!(
            is_linked,
            "stored block {} is of former validator keys, and no third of the current stake confirms it and no peer \
             links it to the synced state, so the node cannot exclude that the history in {} conflicts with \
             trusted_header or with its peers'; start with an empty data_dir",
            header.height,
            node.config.data_dir.display()
        );
    }
    Ok(())
}

/// Whether `snapshot` descends from the stored block. `None` if that precedes the accumulator or is above `snapshot`.
async fn prove_ancestor(
    node: &Node,
    certified: &CertifiedHeader,
    snapshot: &Snapshot,
    membership: &Membership,
) -> Result<Option<bool>> {
    node.connect_validators(membership);
    let proof = qledger_sync::prove_ancestor(node, certified.into(), &snapshot.tip);
    tokio::time::timeout(OLD_TIP_TIMEOUT, proof).await.with_context(|| {
        format!(
            "no peer proves within {OLD_TIP_TIMEOUT:?} whether the synced state descends from stored block {}; start the \
             node again once a peer serves /v1/ancestry for that height, or start with an empty data_dir",
            certified.header.height
        )
    })
}

/// For a block without a proof: whether a third of the stake of `membership` confirms the stored `header`, or hashes link `snapshot` to it.
async fn is_confirmed(node: &Node, header: &Header, snapshot: &Snapshot, membership: &Membership) -> bool {
    node.connect_validators(membership);
    let deadline = tokio::time::Instant::now() + OLD_TIP_TIMEOUT;
    let find_link = async {
        let lowest = qledger_sync::find_lowest_ancestor(node, header.height, &snapshot.tip, OLD_TIP_TIMEOUT).await;
        if lowest.block_hash == header.compute_hash() {
            return true;
        }
        loop {
            match has_archived_link(node, header, lowest).await {
                None => tokio::time::sleep(WARNING_INTERVAL).await,
                Some(true) => return true,
                Some(false) => break,
            }
        }
        tokio::time::sleep_until(deadline).await;
        false
    };
    tokio::select! {
        () = qledger_sync::confirm_headers(node, std::slice::from_ref(header), membership) => true,
        is_linked = find_link => is_linked,
    }
}

/// Peers serve no archived header. `None` during an outage of the store, which proves no conflict.
async fn has_archived_link(node: &Node, header: &Header, descendant: TrustedHeader) -> Option<bool> {
    let Some(archive) = node.archive.as_ref().filter(|_| descendant.height > header.height) else { return Some(false) };
    tracing::info!(header.height, %descendant, "reading the archive store to link the stored history to the synced state");
    let (history, chain_id, header) = (Arc::clone(&archive.history), node.chain_id, header.clone());
    let search = tokio::task::spawn_blocking(move || {
        let result = history.has_uploaded_chain(chain_id, &header, descendant);
        result.inspect_err(|error| tracing::error!(%error, "cannot read the archive store"))
    });
    match search.await {
        Ok(Err(error)) if matches!(error.downcast_ref(), Some(ArchiveError::Unavailable(_))) => None,
        result => Some(matches!(result, Ok(Ok(true)))),
    }
}

/// F4: whether the replica has stopped at a fork. The node must then stay up, so that a manifest can name and reach it.
pub fn is_forked(node: &Node, ledger: &Ledger) -> Result<bool> {
    let fork = crate::fork_file::read_fork(&node.config.data_dir)?;
    Ok(fork.is_some_and(|fork| fork.own.height > node.get_restart_height(ledger)))
}

/// Always fails, and keeps the node from starting until an operator resolves the fork.
pub fn record_fork(node: &Node, height: Height, evidence: &str) -> Result<()> {
    write_marker(node, CONFLICT_FILE_NAME, &height)?;
    bail!("the chain has forked: {evidence} at height {height}; follow docs/operating/recovery.md")
}

/// Logs errors until there is a holder.
async fn discover_peers(peers: &TrustedPeers<Node>) -> std::convert::Infallible {
    let wait_for_holder = async {
        while tokio::time::timeout(WARNING_INTERVAL, peers.wait_for_header()).await.is_err() {
            let trusted = peers.get_trusted_header();
            tracing::error!(%trusted, "no connected peer holds the trusted header; check it and network.seeds");
        }
    };
    tokio::join!(peers.run_discovery(), wait_for_holder).0
}

async fn reach_header(
    node: &Arc<Node>,
    peers: &Arc<TrustedPeers<Node>>,
    header: &Header,
    mut ledger: Option<Arc<Ledger>>,
) -> Result<Arc<Ledger>> {
    let trusted = peers.get_trusted_header();
    let verifier = Arc::new(ChainVerifier(node.chain_id));
    let is_fatal = |conflict: &Conflict| conflict.kind != ConflictKind::FormerKeys;
    loop {
        serve_stored_blocks(node, ledger.as_ref(), trusted)?;
        match ledger {
            Some(ledger) if ledger.get_height() >= trusted.height => {
                while !qledger_sync::contains_header(&ledger, header)? {
                    let epoch = ledger.find_missing_transition().ok_or_else(|| build_mismatch_error(node, trusted))?;
                    tracing::warn!(%trusted, epoch, "fetching a damaged transition to compare the trusted header");
                    qledger_sync::restore_transitions(peers, &ledger, verifier.clone()).await;
                }
                tracing::info!(%trusted, "reached the trusted header");
                return Ok(ledger);
            }
            None => ledger = advance_ledger(node, peers, None).await?,
            // No block of the true history extends a false one, so the ledger would never reach the header.
            Some(current) => tokio::select! {
                advanced = advance_ledger(node, peers, Some(current.clone())) => ledger = advanced?,
                conflict = qledger_sync::watch_conflicts(&**peers, &current, verifier.clone(), is_fatal) => {
                    return Err(anyhow!(conflict).context(HeaderMismatch { path: node.config.data_dir.display().to_string(), trusted }));
                }
            },
        }
    }
}

/// Nodes that all have a damaged block below `trusted` would otherwise wait for each other.
fn serve_stored_blocks(node: &Node, ledger: Option<&Arc<Ledger>>, trusted: TrustedHeader) -> Result<()> {
    let stored = ledger.map_or(Ok(None), |ledger| ledger.read_stored_header(trusted.height))?;
    let stored = stored.filter(|certified| certified.header.compute_hash() == trusted.block_hash);
    let stored = stored.or_else(|| read_epoch_end(node, trusted));
    let server = ledger.map(|ledger| Server::from_unreached_header(ledger.clone(), stored));
    *node.sync_source.write() = server.map(Arc::new);
    Ok(())
}

/// Installs a later state or commits blocks. Pauses if it can do neither.
async fn advance_ledger(
    node: &Arc<Node>,
    peers: &Arc<TrustedPeers<Node>>,
    ledger: Option<Arc<Ledger>>,
) -> Result<Option<Arc<Ledger>>> {
    let trusted = peers.get_trusted_header();
    let options = FetchOptions { lacks_blocks: false };
    let Some(ledger) = ledger else {
        // A peer that holds the header may have no state to offer.
        return match fetch_or_recover(node, fetch_first_snapshot(node, peers, options)).await? {
            FetchOutcome::Fetched(snapshot) => replace_state(node, peers, None, snapshot?).await,
            FetchOutcome::Recovered(ledger) => Ok(Some(ledger)),
        };
    };
    if let Some(snapshot) = fetch_snapshot(node, peers.clone(), Some(&ledger), options).await? {
        return replace_state(node, peers, Some(ledger), snapshot).await;
    }
    let tip = read_tip(node, Some(&ledger));
    let height = tip.height;
    match peers.poll_ancestor_hash(height).await {
        Some(hash) if hash != tip.block_hash => return Err(build_mismatch_error(node, trusted)),
        Some(_) => tokio::select! {
            result = peers.commit_available_blocks(&ledger) => result?,
            () = wait_for_state_damage(&ledger) => return reopen_ledger(node, &ledger).await,
        },
        None => {
            let options = FetchOptions { lacks_blocks: true };
            if let Some(snapshot) = fetch_snapshot(node, peers.clone(), Some(&ledger), options).await? {
                return replace_state(node, peers, Some(ledger), snapshot).await;
            }
        }
    }
    if ledger.get_height() == height {
        if ledger.can_resume_replay()? {
            return reopen_ledger(node, &ledger).await;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    Ok(Some(ledger))
}

/// Returns `ledger` unchanged if `snapshot` is at most at the trusted height, and hashes do not link it to that header.
async fn replace_state(
    node: &Arc<Node>,
    peers: &TrustedPeers<Node>,
    ledger: Option<Arc<Ledger>>,
    snapshot: Snapshot,
) -> Result<Option<Arc<Ledger>>> {
    let (trusted, height) = (peers.get_trusted_header(), snapshot.tip.height);
    if (1..=trusted.height).contains(&height) && peers.find_ancestor_hash(height).await != Some(snapshot.tip.block_hash)
    {
        tracing::warn!(%trusted, height, "discarding a synced state that no headers link to the trusted header");
        super::discard_snapshot(&snapshot).await?;
        tokio::time::sleep(RETRY_INTERVAL).await;
        return Ok(ledger);
    }
    *node.sync_source.write() = None;
    let closed = ledger.clone();
    tokio::task::spawn_blocking(move || closed.iter().for_each(|ledger| ledger.flush_and_stop())).await?;
    let tip = ledger.and_then(|ledger| get_tip_header(&ledger));
    // The data directory holds one chain, which includes every ancestor of a header that it stores.
    if height > trusted.height || !stores_header(node, trusted)? {
        confirm_stored_history(node, &snapshot, tip, None).await?;
    }
    match install_snapshot(node, snapshot).await? {
        None => open_ledger(node).await,
        installed => Ok(installed),
    }
}

fn stores_header(node: &Node, trusted: TrustedHeader) -> Result<bool> {
    let stored = Archive::open(&node.config.data_dir, node.chain_id)?.read_header(trusted.height)?;
    Ok(stored.is_some_and(|header| header.compute_hash() == trusted.block_hash)
        || read_epoch_end(node, trusted).is_some())
}

/// A transition holds its header too, if the block is damaged.
fn read_epoch_end(node: &Node, trusted: TrustedHeader) -> Option<CertifiedHeader> {
    let transitions = read_stored_transitions(&node.config.data_dir).ok()?.into_values();
    transitions.map(|transition| transition.certified).find(|end| end.header.compute_hash() == trusted.block_hash)
}

async fn reopen_ledger(node: &Arc<Node>, ledger: &Ledger) -> Result<Option<Arc<Ledger>>> {
    *node.sync_source.write() = None;
    ledger.flush_and_stop();
    open_ledger(node).await
}

/// What the node knew without its peers' help when it started.
pub struct StartingPoint {
    epoch: u64,
    time_ms: u64,
    /// It stored no block.
    is_empty: bool,
}

impl StartingPoint {
    pub fn new(node: &Node, ledger: Option<&Ledger>) -> Result<Self> {
        Ok(Self {
            is_empty: ledger.is_none_or(|ledger| ledger.get_height() == 0) && read_newest_header(node)?.is_none(),
            epoch: ledger.map_or(0, |ledger| ledger.get_head().tip.registry.membership.epoch),
            time_ms: read_time_ms(),
        })
    }

    /// Whether peers supplied `header` to a node without a block, which has thus seen nothing of its chain being finalized.
    fn is_prefetched(&self, header: &Header) -> bool {
        self.is_empty && header.time_ms < self.time_ms
    }

    /// Former keys must not be able to stop a node that knows which history is true.
    fn is_fatal(&self, conflict: &Conflict, now_ms: u64) -> bool {
        match conflict.kind {
            ConflictKind::CurrentKeys => true,
            ConflictKind::FormerKeys => false,
            ConflictKind::DifferentTransitions { end_time_ms } => {
                conflict.epoch >= self.epoch && end_time_ms < self.time_ms && now_ms < self.time_ms + JOIN_PERIOD_MS
            }
        }
    }

    /// Returns only with a conflict that the node cannot decide. The replica must then restart with `fork.json`, or after an
    /// error the node refuses to start until an operator decides.
    pub async fn watch_conflicts(&self, node: &Arc<Node>, ledger: &Arc<Ledger>) -> Result<()> {
        let report_conflict = |conflict: &Conflict| {
            // The peer has not adopted the manifest yet.
            if conflict.height <= node.get_restart_height(ledger) {
                return false;
            }
            node.metrics.history_conflicts.inc();
            tracing::error!("{conflict}");
            self.is_fatal(conflict, read_time_ms())
        };
        let verifier = Arc::new(ChainVerifier(node.chain_id));
        let conflict = qledger_sync::watch_conflicts(&**node, ledger, verifier, report_conflict).await;
        // If a manifest has chosen the peer's branch, its adoption cancels this task.
        crate::restart::query_peer(node, conflict.peer).await;
        if conflict.kind == ConflictKind::CurrentKeys {
            // The replica finds such a fork too. It then stays up, to raise the alert and to stop its peers.
            tokio::time::sleep(FORK_DETECTION_DELAY).await;
            if is_forked(node, ledger)? {
                return std::future::pending().await;
            }
            // It exchanges no certificates with an unknown key (N17, N18). An observer may just have joined a false history.
            if is_known_validator(node, Some(ledger))
                && let Some((own, other)) =
                    qledger_sync::read_header(ledger, conflict.height)?.zip(conflict.certificate.clone())
                && own.certificate.value != other.value
            {
                let fork = Arc::new(qledger_types::Fork { own: own.certificate, other });
                return crate::fork_file::write_fork(&node.config.data_dir, fork);
            }
        }
        write_marker(node, CONFLICT_FILE_NAME, &conflict.height)?;
        bail!("{conflict}; {INSTRUCTION}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_different_transition_stops_only_a_node_that_has_just_learned_its_own_from_peers() {
        let start = StartingPoint { epoch: 2, time_ms: 1000, is_empty: false };
        for (epoch, end_time_ms, now_ms, expected) in [
            (2, 999, 2000, true),
            (1, 999, 2000, false),
            (2, 1001, 2000, false),
            (2, 999, 1000 + JOIN_PERIOD_MS, false),
        ] {
            let kind = ConflictKind::DifferentTransitions { end_time_ms };
            let conflict = Conflict { peer: qledger_types::PublicKey::ZERO, epoch, height: 9, kind, certificate: None };
            assert_eq!(start.is_fatal(&conflict, now_ms), expected, "{conflict:?} at {now_ms}");
        }
    }
}
