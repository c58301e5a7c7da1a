//! The verifying client, against honest, lagging and lying nodes.

use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use qledger_api::Limits;
use qledger_client::{Client, ClientError, ClientOptions, ProofError, RawClient, ReceiptProof, TransactionOutcome};
use qledger_schema::{BinaryHeader, ErrorCode, TransactionState};
use qledger_types::testing::derive_operator_key;
use qledger_types::{Action, Declaration, Hash, Operation, Signable};
use serde_json::{Value, json};

use crate::fixture::*;

const SHORT_TIMEOUT: Duration = Duration::from_millis(600);

/// Forwards to `upstream`, and passes each response body through `edit`.
async fn start_lying_node(upstream: &RawClient, edit: fn(&str, &mut Vec<u8>)) -> RawClient {
    let (upstream_url, http) = (upstream.get_url().to_owned(), build_http_client());
    let forward = move |request: Request| async move {
        let (parts, body) = request.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        let response =
            http.request(parts.method, format!("{upstream_url}{}", parts.uri)).body(body).send().await.unwrap();
        let (status, mut body) = (response.status(), response.bytes().await.unwrap().to_vec());
        edit(parts.uri.path(), &mut body);
        (status, body)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(forward)).into_future());
    RawClient::new(&url, &Default::default()).unwrap()
}

fn replace_field(body: &mut Vec<u8>, pointer: &str, value: Value) {
    let Ok(mut document) = serde_json::from_slice::<Value>(body) else { return };
    if let Some(field) = document.pointer_mut(pointer) {
        *field = value;
        *body = document.to_string().into();
    }
}

/// Overwrites the first result of a binary submission.
fn replace_result(path: &str, body: &mut [u8], result: &[u8]) {
    if path.ends_with("/batch") {
        body[size_of::<BinaryHeader>()..][..result.len()].copy_from_slice(result);
    }
}

#[tokio::test]
async fn receipt_proof_verifies_offline_across_membership_changes() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let urls = [api.get_url().to_owned()];
    let wrong_chain = Client::connect(Hash::ZERO, &urls, ClientOptions::default()).await;
    assert!(matches!(wrong_chain, Err(ClientError::Config(_))));
    let client = Client::connect(node.chain_id, &urls, ClientOptions::default()).await.unwrap();
    assert_eq!(client.get_account(19).await.unwrap().balance.0, INITIAL_BALANCE);
    // More than one page of transitions.
    for sequence in 1..=18 {
        let declaration = Declaration { validator: 3, implementation: 2 + sequence as u8 % 2, sequence };
        let declaration = declaration.sign(&node.chain_id, &derive_operator_key(3));
        node.finalize_block(&[], vec![Operation::Declaration(declaration)]).await;
    }
    assert_eq!(client.get_membership().await.unwrap().epoch, 18);

    let transfer = client.sign_transaction(1, &derive_key(1), Action::Transfer { to: 2, amount: 5 }).await.unwrap();
    let id = transfer.body.compute_id(&node.chain_id);
    assert_eq!(client.get_receipt_proof(&id).await.unwrap(), None);
    let (outcome, ()) = tokio::join!(client.submit_transaction(&transfer), node.finalize_intake(1));
    assert_eq!(client.get_transaction(&id).await.unwrap(), outcome);
    let document = json!(client.get_receipt_proof(&id).await.unwrap());
    let verify = |document: Value| serde_json::from_value::<ReceiptProof>(document).unwrap().verify(&node.genesis);
    assert_eq!(TransactionOutcome::Executed(verify(document.clone()).unwrap()), outcome);
    let edits = [
        ("/receipt/amount", json!("6")),
        ("/receipt/height", json!(18)),
        ("/receipt/index", json!(1)),
        ("/proof/record_count", json!(u64::MAX)),
        ("/certified/header/time_ms", json!(1)),
        ("/certified/certificate/endorsements/0/attested", json!(3)),
        ("/transitions/4/membership/validators/0/entry/stake", json!(63)),
        ("/transitions", json!([])),
    ];
    for (pointer, value) in edits {
        let mut edited = document.clone();
        *edited.pointer_mut(pointer).unwrap() = value;
        assert!(verify(edited).is_err(), "{pointer}");
    }
    let mut edited = document;
    edited["chain_id"] = json!(Hash::ZERO);
    assert!(matches!(verify(edited), Err(ProofError::WrongChain { .. })));
}

#[tokio::test]
async fn wrong_answers_are_discarded_for_another_node() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.finalize_block(&[node.sign_transfer(1, 2, 5)], Vec::new()).await;
    let edits: [fn(&str, &mut Vec<u8>); 3] = [
        |_, body| replace_field(body, "/balance", json!("1")),
        |_, body| replace_field(body, "/proof", json!(null)),
        |_, body| replace_field(body, "/certificate/endorsements", json!([])),
    ];
    for edit in edits {
        let byzantine_node = start_lying_node(&api, edit).await;
        let error = node.build_client(&[&byzantine_node], SHORT_TIMEOUT).get_account(2).await.unwrap_err();
        assert!(matches!(error, ClientError::Timeout { .. }), "{error}");
        let account = node.build_client(&[&byzantine_node, &api], LONG_WAIT).get_account(2).await.unwrap();
        assert_eq!(account.balance.0, INITIAL_BALANCE + 5);
    }
    assert_eq!(get_code(node.build_client(&[&api], LONG_WAIT).get_account(99).await), ErrorCode::NotFound);
}

#[tokio::test]
async fn client_never_moves_backward() {
    let (current, lagging) = (TestNode::new(), TestNode::new());
    let current_api = current.serve_api().await;
    let lagging_api = lagging.serve_with_limits(Limits { min_height_timeout_ms: 1, ..Limits::default() }).await;
    current.finalize_empty_blocks(3).await;
    lagging.finalize_empty_blocks(2).await;
    let client = current.build_client(&[&current_api, &lagging_api], Duration::from_secs(2));
    assert_eq!(client.get_account(1).await.unwrap().height, 3);
    current.update_status(|status| status.is_caught_up = false);
    assert!(matches!(client.get_account(1).await, Err(ClientError::Timeout { .. })));
    lagging.finalize_empty_blocks(2).await;
    assert_eq!(client.get_account(1).await.unwrap().height, 4);
}

#[tokio::test]
async fn false_expiry_is_not_believed() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let [settled, expired, pending] =
        [2, 2, 9].map(|expiry| node.sign_action(1, &derive_key(1), Action::Transfer { to: 2, amount: 1 }, expiry));
    node.finalize_block(&[settled], Vec::new()).await;
    node.finalize_empty_blocks(2).await;
    let byzantine_node = start_lying_node(&api, |path, body| replace_result(path, body, &[3])).await;
    let second_byzantine_node = start_lying_node(&api, |path, body| replace_result(path, body, &[3])).await;
    for nodes in [
        &[&byzantine_node][..],
        &[&byzantine_node, &second_byzantine_node],
        &[&byzantine_node, &second_byzantine_node, &api],
    ] {
        let client = node.build_client(nodes, LONG_WAIT);
        let outcome = client.submit_transaction(&settled).await;
        assert!(matches!(&outcome, TransactionOutcome::Executed(receipt) if receipt.height == 1), "{outcome:?}");
        assert_eq!(client.submit_transaction(&expired).await, TransactionOutcome::Expired);
    }
    let options = ClientOptions { expiry_confirmation_count: Some(2), ..ClientOptions::default() };
    let repeated_urls = [byzantine_node.get_url().to_owned(), byzantine_node.get_url().to_owned()];
    let client = Client::connect(node.chain_id, &repeated_urls, options).await.unwrap();
    assert!(matches!(client.submit_transaction(&settled).await, TransactionOutcome::Executed(_)));
    let outcome = node.build_client(&[&byzantine_node], SHORT_TIMEOUT).submit_transaction(&pending).await;
    assert!(matches!(outcome, TransactionOutcome::Unknown { .. }), "{outcome:?}");
}

#[tokio::test]
async fn timeout_and_false_receipt_leave_the_outcome_unknown() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.finalize_block(&[node.sign_transfer(1, 2, 5)], Vec::new()).await;
    let byzantine_node =
        start_lying_node(&api, |path, body| replace_result(path, body, &[1, 0, 0, 0, 0, 0, 0, 0, 1])).await;
    let transfer = node.sign_transfer(1, 2, 5);
    for api in [&api, &byzantine_node] {
        let outcome = node.build_client(&[api], SHORT_TIMEOUT).submit_transaction(&transfer).await;
        let is_unknown =
            matches!(&outcome, TransactionOutcome::Unknown { reason } if reason.contains("outcome unknown"));
        assert!(is_unknown, "{outcome:?}");
    }
    assert_eq!(*node.intake.lock(), [transfer]);
}

#[tokio::test]
async fn bulk_submission_fails_over_and_proves_every_receipt() {
    let (node, syncing_node) = (TestNode::new(), TestNode::new());
    syncing_node.update_status(|status| status.is_caught_up = false);
    let (api, syncing_api) = (node.serve_api().await, syncing_node.serve_api().await);
    let mut transfers: Vec<_> = (1..=40).map(|amount| node.sign_transfer(1, 2, amount)).collect();
    transfers[7].signature.0[0] ^= 1;
    let client = node.build_client(&[&syncing_api, &api], LONG_WAIT);
    let (outcomes, ()) = tokio::join!(client.submit_transactions(&transfers), node.finalize_intake(39));
    for (amount, outcome) in (1..).zip(outcomes) {
        match outcome {
            TransactionOutcome::Executed(view) => {
                assert_eq!((view.status, view.amount.0), (TransactionState::Settled, amount))
            }
            TransactionOutcome::Refused(detail) => assert_eq!((detail.code, amount), (ErrorCode::InvalidSignature, 8)),
            outcome => panic!("{outcome:?}"),
        }
    }
    let wrong_key_transfer = node.sign_action(1, &derive_key(2), Action::Transfer { to: 2, amount: 1 }, 9);
    let outcome =
        node.build_client(&[&api, &node.serve_api().await], LONG_WAIT).submit_transaction(&wrong_key_transfer).await;
    assert!(
        matches!(&outcome, TransactionOutcome::Refused(detail) if detail.code == ErrorCode::WrongKey),
        "{outcome:?}"
    );
}
