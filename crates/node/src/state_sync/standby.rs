//! A standby has no peers until the failover, when its trusted header may be pruned or too old (Y11).

use std::sync::Arc;
use std::time::Duration;

use qledger_sync::{Transport, TrustedPeers};
use qledger_types::{Header, TrustedHeader};

use crate::node::Node;

/// The time that peers get to supply one header.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub fn report_missing_holder(peers: &TrustedPeers<Node>) {
    let trusted = peers.get_trusted_header();
    tracing::error!(%trusted, "no connected peer holds the trusted header; check it and network.seeds");
}

/// Logs an error if no peer supplies the header within `timeout`.
async fn discover_header(peers: &TrustedPeers<Node>, timeout: Duration) -> Option<&Header> {
    tokio::select! {
        header = peers.wait_for_header() => Some(header),
        never = peers.run_discovery() => match never {},
        () = tokio::time::sleep(timeout) => {
            report_missing_holder(peers);
            None
        }
    }
}

/// Returns the holders of a header that the signer has verified since `wait_start_ms`, if peers supply no usable one
/// for `selected`. Returns `None` if `selected` stays in force.
pub async fn renew_trusted_header(
    node: &Arc<Node>,
    selected: &TrustedPeers<Node>,
    wait_start_ms: u64,
    is_usable: impl Fn(&Header) -> bool,
) -> Option<Arc<TrustedPeers<Node>>> {
    let signer = node.remote_signer.as_ref()?;
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let reader = Arc::clone(signer);
        let Ok(Ok(latest)) = tokio::task::spawn_blocking(move || reader.read_latest_header()).await else {
            continue;
        };
        // The primary may have been the only node to finalize `latest`, but its precommitters have its parent.
        let candidate = latest
            .filter(|header| header.time_ms > wait_start_ms)
            .map(|header| TrustedHeader { height: header.height.saturating_sub(1), block_hash: header.parent_hash })
            .filter(|trusted| trusted.height > selected.get_trusted_header().height)
            .map(|trusted| Arc::new(TrustedPeers::new(node.clone(), trusted)));
        let is_supplied = match &candidate {
            Some(peers) => discover_header(peers, DISCOVERY_TIMEOUT).await.is_some(),
            None => false,
        };
        // The operator's header has priority, so it is requested once peers are known to answer.
        if discover_header(selected, DISCOVERY_TIMEOUT)
            .await
            .is_some_and(|header| is_usable(header) || candidate.is_none())
        {
            return None;
        }
        if let Some(peers) = candidate.filter(|_| is_supplied) {
            tracing::info!(trusted = %peers.get_trusted_header(), "trusting the signer's header instead of a pruned or old one");
            return Some(peers);
        }
        // Without a holder, these are lower peers, which lead to `selected` too.
        if !selected.has_holder() && !selected.list_peers().is_empty() {
            return None;
        }
    }
}
