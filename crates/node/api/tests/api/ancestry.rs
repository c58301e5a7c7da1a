//! The accumulator of a node: its proofs, its repair, and a joiner's copy (H4 to H6).

use std::fs::File;
use std::os::unix::fs::FileExt;

use qledger_client::RawClient;
use qledger_schema::ErrorCode;
use qledger_storage::Ledger;
use qledger_types::{BlockId, Hash, Height};

use crate::fixture::*;

/// Over two pages, so that the tree has nodes above them.
const BLOCK_COUNT: Height = 2100;

async fn check_link(api: &RawClient, source: &TestNode, height: Height) {
    let block = BlockId::from(&source.ledger.read_stored_header(height).unwrap().unwrap());
    let ancestors = source.ledger.get_head().certified.as_ref().unwrap().header.ancestors.unwrap();
    let proof = api.get_ancestry(&[height, BLOCK_COUNT]).await.unwrap();
    assert_eq!(proof.verify_leaf(height, BLOCK_COUNT, &ancestors), Some(block.compute_leaf()));
}

/// One pass of the backfill task. Returns whether the accumulator is complete.
fn fill_ancestors(ledger: &Ledger, peer: Option<&Ledger>) -> bool {
    let (mut end_index, mut is_complete) = (u64::MAX, true);
    while let Some(check) = ledger.check_ancestors(end_index).unwrap() {
        match peer.filter(|_| !check.is_intact).and_then(|peer| peer.read_ancestor_page(check.subtree)) {
            Some(page) => {
                assert!(!ledger.insert_ancestor_page(&check, &[&[Hash([1; 32])], &page[1..]].concat()).unwrap());
                assert!(ledger.insert_ancestor_page(&check, &page).unwrap());
            }
            None => (end_index, is_complete) = (check.subtree.first_index, is_complete && check.is_intact),
        }
    }
    is_complete
}

#[tokio::test]
async fn accumulator_is_restored_from_blocks_or_a_peer_and_never_served_damaged() {
    let source = TestNode::new();
    source.finalize_empty_blocks(BLOCK_COUNT as usize).await;
    let joiner = TestNode::from_snapshot(&source);
    let (source_api, joiner_api) = (source.serve_api().await, joiner.serve_api().await);
    assert_eq!(get_code(joiner_api.get_ancestry(&[5]).await), ErrorCode::HistoryUnavailable);
    assert!(!fill_ancestors(&joiner.ledger, None));
    assert!(fill_ancestors(&joiner.ledger, Some(&source.ledger)));
    for height in [1, 1023, 1024, 2047, 2048, BLOCK_COUNT - 1] {
        check_link(&joiner_api, &source, height).await;
    }

    let [source_path, joiner_path] = [&source, &joiner].map(|node| node.directory.path().join("data/ancestors.log"));
    let expected = std::fs::read(&source_path).unwrap();
    // A leaf, the root of the first page, and everything. Only the source has the blocks.
    for (offset, length) in [(32, 32), (2046 * 32, 32), (0, expected.len())] {
        for (node, api, path) in [(&source, &source_api, &source_path), (&joiner, &joiner_api, &joiner_path)] {
            File::options().write(true).open(path).unwrap().write_all_at(&vec![7; length], offset).unwrap();
            assert_eq!(
                get_code(api.get_ancestry(&[if offset == 32 { 1 } else { 1500 }]).await),
                ErrorCode::HistoryUnavailable
            );
            assert!(node.ledger.take_ancestor_damage());
            let needs_peer = path == &joiner_path && offset < 64;
            assert!(fill_ancestors(&node.ledger, needs_peer.then_some(&source.ledger)));
            assert!(std::fs::read(path).unwrap() == expected, "{path:?} differs after damage at {offset}");
        }
    }
}

#[tokio::test]
async fn malformed_heights_are_refused() {
    let api = TestNode::new().serve_api().await;
    for heights in ["", "1,,2", "-1", &vec!["0"; 65].join(",")] {
        assert_eq!(
            get_code(api.get_bytes(&format!("/v1/ancestry?heights={heights}")).await),
            ErrorCode::InvalidRequest
        );
    }
}
