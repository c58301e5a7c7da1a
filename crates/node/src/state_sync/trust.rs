//! Keeps the node off a history that former validator keys signed (Y11, Y12).

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use qledger_storage::{Archive, Ledger, Snapshot};
use qledger_sync::{Conflict, ConflictKind, Transport, TrustedPeers};
use qledger_types::{ChainVerifier, Header, Height, TrustedHeader};

use super::{FetchOutcome, fetch_or_recover, fetch_snapshot, install_snapshot, open_ledger, wait_for_state_damage};
use crate::node::Node;

/// The last `trusted_header` that the data directory was found to contain. Its block may be pruned since.
const CONFIRMED_FILE_NAME: &str = "trusted-header";
/// The height of a conflict that no `trusted_header` has resolved.
const CONFLICT_FILE_NAME: &str = "history-conflict";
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

fn read_time_ms() -> u64 {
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

/// Returns the ledger once it contains the configured header, if there is one. Until then no replica runs.
pub async fn establish_trust(node: &Arc<Node>, mut ledger: Option<Arc<Ledger>>) -> Result<Option<Arc<Ledger>>> {
    let configured = node.config.trusted_header;
    let conflict = read_marker(node, CONFLICT_FILE_NAME)?;
    if let Some(text) = &conflict {
        let height: Height = text.parse().with_context(|| format!("the file `{CONFLICT_FILE_NAME}` is damaged"))?;
        let is_resolved = configured.is_some_and(|trusted| trusted.height >= height)
            || height <= node.config.replica.resolved_fork_height;
        ensure!(is_resolved, "this node saw a conflicting certified history at height {height}; {INSTRUCTION}");
    }
    loop {
        let is_exempt = is_known_validator(node, ledger.as_deref());
        let Some(trusted) = select_header(node, ledger.as_deref(), is_exempt)? else { break };
        let peers = Arc::new(TrustedPeers::new(node.clone(), trusted));
        let find_peer = async {
            tokio::select! {
                _ = wait_for_trusted_header(&peers, trusted) => {}
                never = peers.run_discovery() => match never {},
            }
        };
        if ledger.is_none()
            && let FetchOutcome::Recovered(recovered) = fetch_or_recover(node, find_peer).await?
        {
            ledger = Some(recovered);
            continue;
        }
        ledger = Some(tokio::select! {
            ledger = reach_header(node, &peers, trusted, ledger, is_exempt) => ledger?,
            never = peers.run_discovery() => match never {},
        });
        break;
    }
    configured.iter().try_for_each(|trusted| write_marker(node, CONFIRMED_FILE_NAME, trusted))?;
    if conflict.is_some() {
        std::fs::remove_file(node.config.data_dir.join(CONFLICT_FILE_NAME))?;
    }
    Ok(ledger)
}

/// Such a node may start from a state of any age, because it may be needed to launch or resume the chain. The true
/// validators dial it, so it sees their history too.
fn is_known_validator(node: &Node, ledger: Option<&Ledger>) -> bool {
    let tip = ledger.map_or_else(|| Arc::new(node.genesis.build_tip()), |ledger| ledger.get_head().tip.clone());
    tip.registry.membership.list_active().any(|(_, validator)| validator.key == node.key.get_public_key())
}

fn build_mismatch_error(node: &Node, trusted: TrustedHeader) -> anyhow::Error {
    let path = node.config.data_dir.display();
    anyhow!(
        "the history in {path} conflicts with trusted_header {trusted}; if that header is right, start with an empty data_dir"
    )
}

/// The header that peers must lead the node to, or `None` if it may start from what it holds.
fn select_header(node: &Node, ledger: Option<&Ledger>, is_exempt: bool) -> Result<Option<TrustedHeader>> {
    let (height, time_ms) =
        ledger.map(Ledger::get_head).map_or((0, node.genesis.time_ms), |head| (head.tip.height, head.tip.time_ms));
    let mut unreached = None;
    if let Some(trusted) = node.config.trusted_header {
        let stored_hash = match ledger {
            Some(ledger) => qledger_sync::read_block_hash(ledger, trusted.height)?,
            None => (trusted.height == 0).then_some(node.chain_id),
        };
        match stored_hash {
            Some(hash) if hash != trusted.block_hash => return Err(build_mismatch_error(node, trusted)),
            None if read_marker(node, CONFIRMED_FILE_NAME)? != Some(trusted.to_string()) => return Ok(Some(trusted)),
            _ => unreached = Some(trusted).filter(|trusted| trusted.height > height),
        }
    }
    if unreached.is_none() && (is_exempt || is_recent(node, time_ms)) {
        return Ok(None);
    }
    // After damage to the checkpoints, the block log is newer than the state.
    let stored = read_newest_header(node, Height::MAX)?.filter(|header| is_recent(node, header.time_ms));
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

fn read_newest_header(node: &Node, max_height: Height) -> Result<Option<Header>> {
    let archive = Archive::open(&node.config.data_dir, node.chain_id)?;
    // A damaged block reads as `None`.
    let mut heights =
        archive.list_stored_heights().into_iter().flatten().rev().skip_while(|height| *height > max_height);
    let newest = heights.find_map(|height| archive.read_block(height).transpose()).transpose()?;
    Ok(newest.map(|finalized| finalized.block.header.clone()))
}

/// `None` at the genesis.
pub fn get_tip_header(ledger: &Ledger) -> Option<Header> {
    ledger.get_head().certified.as_ref().map(|certified| certified.header.clone())
}

/// Returns once the stored blocks may stay below `snapshot`, to which no hash links them. Former keys may have signed
/// them. No ledger may be open, and `tip` is the result of [`get_tip_header`] for the last one.
pub async fn confirm_stored_history(
    node: &Arc<Node>,
    snapshot: &Snapshot,
    tip: Option<Header>,
    starting_point: Option<&StartingPoint>,
) -> Result<()> {
    let Some(newest) = read_newest_header(node, snapshot.tip.height)? else { return Ok(()) };
    // Blocks below the tip were confirmed only against it. The replay checks a block above the snapshot.
    let is_newer = |header: &Header| tip.as_ref().is_none_or(|tip| header.height > tip.height);
    let header = Some(newest).filter(is_newer).or(tip);
    let is_unconfirmed = |header: &Header| !qledger_sync::is_signed_by_current_keys(header, &node.genesis, snapshot);
    let Some(header) = header.filter(is_unconfirmed) else { return Ok(()) };
    if starting_point.is_some_and(|start| start.is_empty && header.time_ms < start.time_ms) {
        tracing::info!(header.height, "deleting the blocks of former keys that peers supplied during the state sync");
        let node = Arc::clone(node);
        return tokio::task::spawn_blocking(move || {
            node.archive.iter().try_for_each(|archive| archive.history.clear_catalog())?;
            Ok(node.directory.remove_history()?)
        })
        .await?;
    }
    let membership = &snapshot.tip.registry.membership;
    node.connect_validators(membership);
    ensure!(
        tokio::time::timeout(OLD_TIP_TIMEOUT, qledger_sync::confirm_header(&**node, &header, membership)).await.is_ok(),
        "former validator keys signed block {}, and no third of the current stake confirms it, so the node cannot \
         exclude that the history in {} conflicts with trusted_header or with its peers'; start with an empty data_dir",
        header.height,
        node.config.data_dir.display()
    );
    Ok(())
}

async fn wait_for_trusted_header(peers: &TrustedPeers<Node>, trusted: TrustedHeader) -> &Header {
    loop {
        match tokio::time::timeout(WARNING_INTERVAL, peers.wait_for_header()).await {
            Ok(header) => return header,
            Err(_) => {
                tracing::error!(%trusted, "no connected peer holds the trusted header; check it and network.seeds")
            }
        }
    }
}

async fn reach_header(
    node: &Arc<Node>,
    peers: &Arc<TrustedPeers<Node>>,
    trusted: TrustedHeader,
    mut ledger: Option<Arc<Ledger>>,
    is_exempt: bool,
) -> Result<Arc<Ledger>> {
    ledger.iter().for_each(|ledger| node.connect_validators(&ledger.get_head().tip.registry.membership));
    let header = wait_for_trusted_header(peers, trusted).await;
    let head_time_ms = ledger.as_ref().map_or(0, |ledger| ledger.get_head().tip.time_ms);
    ensure!(is_exempt || is_recent(node, header.time_ms.max(head_time_ms)), build_age_error(node, header.height));
    let verifier = Arc::new(ChainVerifier(node.chain_id));
    let is_fatal = |conflict: &Conflict| conflict.kind != ConflictKind::FormerKeys;
    loop {
        match ledger {
            Some(ledger) if ledger.get_height() >= trusted.height => {
                ensure!(qledger_sync::contains_header(&ledger, header)?, build_mismatch_error(node, trusted));
                tracing::info!(%trusted, "reached the trusted header");
                return Ok(ledger);
            }
            None => ledger = advance_ledger(node, peers, None).await?,
            // No block of the true history extends a false one, so the ledger would never reach the header.
            Some(current) => tokio::select! {
                advanced = advance_ledger(node, peers, Some(current.clone())) => ledger = advanced?,
                conflict = qledger_sync::watch_conflicts(&**peers, &current, verifier.clone(), is_fatal) => {
                    return Err(anyhow!(conflict).context(build_mismatch_error(node, trusted)));
                }
            },
        }
    }
}

/// Installs a later state or commits blocks. Pauses if it can do neither.
async fn advance_ledger(
    node: &Arc<Node>,
    peers: &Arc<TrustedPeers<Node>>,
    ledger: Option<Arc<Ledger>>,
) -> Result<Option<Arc<Ledger>>> {
    if let Some(snapshot) = fetch_snapshot(node, peers.clone(), ledger.as_ref()).await? {
        let closed = ledger.clone();
        tokio::task::spawn_blocking(move || closed.iter().for_each(|ledger| ledger.flush_and_stop())).await?;
        confirm_stored_history(node, &snapshot, ledger.and_then(|ledger| get_tip_header(&ledger)), None).await?;
        return match install_snapshot(node, snapshot).await? {
            None => open_ledger(node).await,
            installed => Ok(installed),
        };
    }
    let Some(ledger) = ledger else { return Ok(None) };
    let height = ledger.get_height();
    for peer in peers.list_peers() {
        tokio::select! {
            result = peers.commit_blocks(peer, &ledger) => result?,
            () = wait_for_state_damage(&ledger) => {
                ledger.flush_and_stop();
                return open_ledger(node).await;
            }
        }
    }
    if ledger.get_height() == height {
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    Ok(Some(ledger))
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
            is_empty: ledger.is_none_or(|ledger| ledger.get_height() == 0)
                && read_newest_header(node, Height::MAX)?.is_none(),
            epoch: ledger.map_or(0, |ledger| ledger.get_head().tip.registry.membership.epoch),
            time_ms: read_time_ms(),
        })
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

    /// Returns only with a conflict that the node cannot decide. It then refuses to start until an operator does.
    pub async fn watch_conflicts(&self, node: &Node, ledger: &Arc<Ledger>) -> Result<std::convert::Infallible> {
        let report_conflict = |conflict: &Conflict| {
            node.metrics.history_conflicts.inc();
            tracing::error!("{conflict}");
            conflict.height > node.config.replica.resolved_fork_height && self.is_fatal(conflict, read_time_ms())
        };
        let verifier = Arc::new(ChainVerifier(node.chain_id));
        let conflict = qledger_sync::watch_conflicts(node, ledger, verifier, report_conflict).await;
        if conflict.kind == ConflictKind::CurrentKeys {
            // The replica finds such a fork too. It then stays up, to raise the alert and to stop its peers.
            tokio::time::sleep(FORK_DETECTION_DELAY).await;
            let fork = crate::fork_file::read_fork(&node.config.data_dir)?;
            if fork.is_some_and(|fork| fork.own.height > node.config.replica.resolved_fork_height) {
                return std::future::pending().await;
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
            let conflict = Conflict { peer: qledger_types::PublicKey::ZERO, epoch, height: 9, kind };
            assert_eq!(start.is_fatal(&conflict, now_ms), expected, "{conflict:?} at {now_ms}");
        }
    }
}
