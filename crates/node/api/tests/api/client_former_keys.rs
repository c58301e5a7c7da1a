//! A second network that runs on validator keys which the real network has replaced.

use std::sync::Arc;
use std::time::Duration;

use qledger_client::{Client, ClientOptions, StateLocation, TransactionOutcome};
use qledger_types::testing::{derive_operator_key, derive_rotated_key, derive_validator_key};
use qledger_types::{
    Action, Activation, Genesis, ImplementationSet, Operation, Readiness, Rotation, Signable, StagedAction,
    TrustedHeader, ValidatorId,
};
use tempfile::TempDir;

use crate::client::SHORT_TIMEOUT;
use crate::client_state::open_client;
use crate::fixture::*;
use crate::lying_node::{build_proxy, serve_router};

fn build_rotation(node: &TestNode, validator: ValidatorId, address: &str) -> Operation {
    let key = derive_rotated_key(validator);
    let rotation = Rotation { validator, sequence: 1, key: key.get_public_key(), address: address.into() };
    let key_signature = rotation.clone().sign(&node.chain_id, &key).signature;
    Operation::ProvedRotation {
        rotation: rotation.sign(&node.chain_id, &derive_operator_key(validator)),
        key_signature,
    }
}

/// The rotations of the lower validators have already taken effect.
fn build_activation(node: &TestNode, rotated: ValidatorId, rotation: &Operation) -> Operation {
    let action_hash = StagedAction::from_operation(rotation).unwrap().compute_hash();
    let (height, attested) = (node.ledger.get_height(), ImplementationSet(0b1111));
    let sign_readiness = |validator| {
        let key = if validator <= rotated { derive_rotated_key(validator) } else { derive_validator_key(validator) };
        Readiness { key: key.get_public_key(), action_hash, height, declaration: None, attested }
            .sign(&node.chain_id, &key)
    };
    let signatures = (0..node.genesis.validators.len() as ValidatorId).map(sign_readiness).collect();
    Operation::Activation(Activation { action_hash, signatures })
}

/// Replaces every key after `earlier_count` blocks, and finalizes two further blocks.
async fn start_rotated_node(earlier_count: usize) -> Arc<TestNode> {
    let node = TestNode::new();
    node.finalize_empty_blocks(earlier_count).await;
    let rotations = (0..).zip(&node.genesis.validators);
    let rotations = rotations.flat_map(|(validator, entry)| {
        let rotation = build_rotation(&node, validator, &entry.address);
        let activation = build_activation(&node, validator, &rotation);
        [rotation, activation]
    });
    node.finalize_block(&[], rotations.collect()).await;
    node.finalize_empty_blocks(2).await;
    node
}

#[tokio::test]
async fn settlement_on_the_second_network_is_not_reported() {
    // The forged block is inside the former keys' own epoch, or after it.
    for (earlier_count, later_count) in [(0, 0), (0, 9), (9, 0)] {
        let (node, forged) = (start_rotated_node(3).await, TestNode::new());
        let transfer = node.sign_transfer(1, 2, 5);
        forged.finalize_empty_blocks(earlier_count).await;
        forged.finalize_block(&[transfer], Vec::new()).await;
        forged.finalize_empty_blocks(later_count).await;
        let apis = [forged.serve_api().await, node.serve_api().await, node.serve_api().await];
        let client = node.build_client(&apis.each_ref(), LONG_WAIT);
        let (outcome, ()) = tokio::join!(client.submit_transaction(&transfer), node.finalize_intake(1));
        assert!(matches!(&outcome, TransactionOutcome::Executed(receipt) if receipt.height == 7), "{outcome:?}");
    }
}

/// Submits a transfer that the second network has settled. The clock jumps by 3.2 s during the survey, and the
/// honest nodes answer directly after that.
async fn submit_with_paused_survey(timeout: Duration) -> TransactionOutcome {
    let (node, forged) = (start_rotated_node(3).await, TestNode::new());
    let transfer = node.sign_transfer(1, 2, 5);
    forged.finalize_block(&[transfer], Vec::new()).await;
    let (resume_sender, resume_receiver) = tokio::sync::watch::channel(false);
    let delay_request = axum::middleware::map_request(move |request: axum::extract::Request| {
        let mut resume_receiver = resume_receiver.clone();
        async move {
            resume_receiver.wait_for(|has_resumed| *has_resumed).await.unwrap();
            request
        }
    });
    let router = build_proxy(&node.serve_api().await, |_, _| {}).layer(delay_request);
    let apis = [forged.serve_api().await, serve_router(router.clone()).await, serve_router(router).await];
    let client = node.build_client(&apis.each_ref(), timeout);
    let pause_and_finalize = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        tokio::time::advance(Duration::from_millis(3200)).await;
        resume_sender.send_replace(true);
        node.finalize_intake(1).await;
        std::future::pending().await
    };
    tokio::select! {
        outcome = client.submit_transaction(&transfer) => outcome,
        () = pause_and_finalize => unreachable!(),
    }
}

#[tokio::test]
async fn test_bug_1050_paused_client_waits_for_the_honest_nodes() {
    let outcome = submit_with_paused_survey(LONG_WAIT).await;
    assert!(matches!(&outcome, TransactionOutcome::Executed(receipt) if receipt.height == 7), "{outcome:?}");
}

#[tokio::test]
async fn test_bug_1050_client_paused_beyond_its_timeout_reports_unknown() {
    let outcome = submit_with_paused_survey(Duration::from_millis(3100)).await;
    assert!(matches!(&outcome, TransactionOutcome::Unknown { .. }), "{outcome:?}");
}

#[tokio::test]
async fn test_bug_1051_slow_honest_node_is_awaited_after_a_majority_has_answered() {
    let (node, forged) = (start_rotated_node(3).await, TestNode::new());
    forged.finalize_empty_blocks(1).await;
    let delay_request = axum::middleware::map_request(async |request: axum::extract::Request| {
        if matches!(request.uri().path(), "/v1/status" | "/v1/blocks/latest") {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        request
    });
    let slow_api = serve_router(build_proxy(&node.serve_api().await, |_, _| {}).layer(delay_request)).await;
    let client = node.build_client(&[&forged.serve_api().await, &forged.serve_api().await, &slow_api], LONG_WAIT);
    assert_eq!(client.get_signing_height().await.unwrap(), 6);
}

#[tokio::test]
async fn stored_header_protects_a_client_that_lists_only_the_second_network() {
    let (node, forged, directory) = (start_rotated_node(3).await, TestNode::new(), TempDir::new().unwrap());
    forged.finalize_empty_blocks(9).await;
    open_client(&node, &[&node.serve_api().await], &directory, LONG_WAIT).unwrap().get_account(1).await.unwrap();
    let client = open_client(&node, &[&forged.serve_api().await], &directory, SHORT_TIMEOUT).unwrap();
    client.get_account(1).await.unwrap_err();
}

#[tokio::test]
async fn forged_block_inside_a_retired_epoch_is_refused() {
    for earlier_count in [3, 2050] {
        let (node, forged) = (start_rotated_node(earlier_count).await, TestNode::new());
        forged.finalize_block(&[node.sign_transfer(1, 2, 5)], Vec::new()).await;
        let (api, forged_api) = (node.serve_api().await, forged.serve_api().await);
        let router = build_proxy(&api, |_, _| {})
            .route_service("/v1/blocks/1", axum::routing::any_service(build_proxy(&forged_api, |_, _| {})));
        let mixed = serve_router(router).await;
        let expected_hash = api.get_block(1).await.unwrap().hash;
        let error = node.build_client(&[&mixed], SHORT_TIMEOUT).get_header(1).await.unwrap_err();
        assert!(error.to_string().contains("has another block at that height"), "{error}");
        let header = node.build_client(&[&mixed, &api], LONG_WAIT).get_header(1).await.unwrap();
        assert_eq!(header.block_hash, expected_hash);
    }
}

#[tokio::test]
async fn former_keys_cannot_settle_an_order_from_after_their_epoch() {
    let (node, forged) = (start_rotated_node(2050).await, TestNode::new());
    let transfer = node.sign_action(1, &derive_key(1), Action::Transfer { to: 2, amount: 5 }, 4000);
    forged.finalize_block(&[transfer], Vec::new()).await;
    let forward_to_forged = axum::routing::any_service(build_proxy(&forged.serve_api().await, |_, _| {}));
    let router = build_proxy(&node.serve_api().await, |_, _| {})
        .route_service("/v1/blocks/1", forward_to_forged.clone())
        .route_service("/v1/transactions/batch", forward_to_forged)
        .layer(axum::middleware::map_request(async |mut request: axum::extract::Request| {
            // The second network has not reached the client's `min_height`.
            *request.uri_mut() = request.uri().to_string().replace("min_height=2053", "min_height=0").parse().unwrap();
            request
        }));
    let outcome =
        node.build_client(&[&serve_router(router).await], Duration::from_secs(5)).submit_transaction(&transfer).await;
    assert!(
        matches!(&outcome, TransactionOutcome::Unknown { reason } if reason.contains("has another block at that height")),
        "{outcome:?}"
    );
}

#[tokio::test]
async fn bug_517_new_headers_do_not_evict_the_hash_chain() {
    let node = start_rotated_node(100).await;
    node.finalize_empty_blocks(4200).await;
    let client = node.build_client(&[&node.serve_api().await], LONG_WAIT);
    // Each header is verified by its child, which saves the signature checks.
    for height in (103..=4303).rev() {
        client.get_header(height).await.unwrap();
    }
    let read_later_headers = async {
        // Headers that a cache of the highest 4,096 would lack.
        for height in (103..=200).rev().flat_map(|height| [height, height + 4100]).cycle() {
            client.get_header(height).await.unwrap();
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        header = client.get_header(1) => assert_eq!(header.unwrap().height, 1),
        () = read_later_headers => unreachable!(),
    }
}

#[tokio::test]
async fn test_bug_904_trusted_header_of_replaced_keys_needs_one_node() {
    // Block 1 ends an epoch, so its child is verified too, and a later header already needs the transitions.
    let node = TestNode::new();
    let rotation = Rotation { validator: 3, sequence: 1, key: node.genesis.validators[3].key, address: "a:1".into() };
    let rotation = Operation::Rotation(rotation.sign(&node.chain_id, &derive_operator_key(3)));
    node.finalize_block(&[], vec![rotation]).await;
    node.finalize_empty_blocks(2060).await;
    node.finalize_block(&[], vec![build_rotation(&node, 0, "b:1")]).await;
    node.finalize_empty_blocks(2).await;
    let (api, failing) = (node.serve_api().await, serve_router(axum::Router::new()).await);
    let urls = [&api, &failing].map(|api| api.get_url().to_owned());
    for height in [1, 3] {
        let (block_hash, directory) = (api.get_block(height).await.unwrap().hash, TempDir::new().unwrap());
        // The second client has the record of the first.
        for _ in 0..2 {
            let (trusted_header, state) =
                (Some(TrustedHeader { height, block_hash }), StateLocation::Directory(directory.path().into()));
            let options = ClientOptions { trusted_header, state, ..Default::default() };
            Client::new(Genesis::clone(&node.genesis), &urls, options).unwrap().get_account(1).await.unwrap();
        }
    }
}

#[tokio::test]
async fn test_bug_1148_key_rotation_hides_no_fork() {
    let (node, forked, directory) = (TestNode::new(), start_rotated_node(3).await, TempDir::new().unwrap());
    node.finalize_block(&[node.sign_transfer(1, 2, 5)], Vec::new()).await;
    open_client(&node, &[&node.serve_api().await], &directory, LONG_WAIT).unwrap().get_account(1).await.unwrap();
    let client = open_client(&node, &[&forked.serve_api().await], &directory, LONG_WAIT).unwrap();
    let error = client.get_account(1).await.unwrap_err();
    assert!(error.to_string().starts_with("CONFLICT"), "{error}");
}
