//! Each answer describes one height, although the replica, the certified state and the ledger advance separately.

use std::sync::atomic::Ordering;

use qledger_schema::NodeState;
use qledger_types::testing::derive_validator_key;
use qledger_types::*;

use crate::fixture::*;

async fn wait_for_request(node: &TestNode) {
    while node.remaining_ledger_calls.load(Ordering::SeqCst) == u64::MAX {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn status_pairs_a_height_with_its_own_supply() {
    let node = TestNode::with_rules(Rules::default());
    let api = node.serve_api().await;
    node.advances_on_ledger_calls.store(true, Ordering::SeqCst);
    for _ in 0..3 {
        let status = api.get_status().await.unwrap();
        assert_eq!(status.supply.map(|supply| supply.0), Some(status.height));
    }
}

#[tokio::test]
async fn halt_is_not_reported_at_the_height_that_ended_it() {
    for path in ["/v1/status", "/v1/halt"] {
        let node = TestNode::new();
        let api = node.serve_api().await;
        node.finalize_empty_blocks(1).await;
        node.update_status(|status| (status.finalized_height, status.state, status.round) = (0, NodeState::Halted, 9));
        node.remaining_ledger_calls.store(u64::MAX, Ordering::SeqCst);
        let publish_status = async {
            wait_for_request(&node).await;
            node.update_status(|status| {
                (status.finalized_height, status.state, status.round) = (1, NodeState::Live, 0)
            });
        };
        let (body, ()) = tokio::join!(api.get_bytes(path), publish_status);
        let answer: serde_json::Value = serde_json::from_slice(&body.unwrap()).unwrap();
        assert!(answer["height"] == 1 && answer["state"] == "live" && answer["round"] == 0, "{path}: {answer}");
    }
}

#[tokio::test]
async fn evidence_is_listed_between_its_finality_and_its_commit() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    api.get_evidence().await.unwrap();
    let [first, second] = [1, 2].map(|byte| {
        let proposal = Proposal { height: 1, round: 0, proposer: 2, block_hash: Hash([byte; 32]) };
        Box::new(proposal.sign(&node.chain_id, &derive_validator_key(2)))
    });
    let evidence = Evidence::DoubleProposal { first, second };
    node.update_status(|status| status.finalized_height = 1);
    node.remaining_ledger_calls.store(u64::MAX, Ordering::SeqCst);
    let commit_block = async {
        wait_for_request(&node).await;
        node.finalize_block(&[], vec![Operation::Evidence(evidence)]).await;
    };
    let (list, ()) = tokio::join!(api.get_evidence(), commit_block);
    assert_eq!(Vec::from_iter(list.unwrap().evidence.iter().map(|entry| entry.recorded_height)), [Some(1)]);
}
