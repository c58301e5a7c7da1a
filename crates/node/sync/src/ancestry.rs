//! Asks peers whether a block is an ancestor of a synced state (Y11).

use std::time::Duration;

use futures_util::{StreamExt, stream};
use qledger_types::{AncestryProof, BlockId, ChainTip};

use crate::Transport;
use crate::protocol::{Request, decode_payload};
use crate::transport::{MAX_QUERIES, QUERY_TIMEOUT_MS, request_payload};

const QUERY_INTERVAL: Duration = Duration::from_millis(200);

/// Whether `block` is `tip` or its ancestor. It waits until a peer proves either. `None` if the accumulator of `tip`
/// lacks that height.
pub async fn prove_ancestor(transport: &impl Transport, block: BlockId, tip: &ChainTip) -> Option<bool> {
    let ancestors = tip.build_accumulator()?.compute_root();
    (ancestors.first_height..=tip.height).contains(&block.height).then_some(())?;
    let request = Request::Ancestry { height: block.height, descendant_height: tip.height };
    let fetch_leaf = |peer| async move {
        let payload = request_payload(transport, peer, request, QUERY_TIMEOUT_MS).await.ok()?;
        decode_payload::<AncestryProof>(&payload).ok()?.verify_leaf(block.height, tip.height + 1, &ancestors)
    };
    loop {
        let mut leaves = stream::iter(transport.list_peers()).map(fetch_leaf).buffer_unordered(MAX_QUERIES).boxed();
        while let Some(leaf) = leaves.next().await {
            if let Some(leaf) = leaf {
                return Some(leaf == block.compute_leaf());
            }
        }
        tokio::time::sleep(QUERY_INTERVAL).await;
    }
}
