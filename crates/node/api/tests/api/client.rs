//! The verifying client, against honest, lagging and lying nodes.

use std::time::Duration;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::IntoResponse;
use qledger_api::Limits;
use qledger_client::{
    Client, ClientError, ClientOptions, ConnectionOptions, ProofError, RawClient, ReceiptProof, StateLocation,
    TransactionOutcome,
};
use qledger_schema::{ErrorCode, TransactionState};
use qledger_types::testing::derive_operator_key;
use qledger_types::{Action, Declaration, Hash, Operation, PublicKey, Signable};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::lying_node::*;

pub const SHORT_TIMEOUT: Duration = Duration::from_millis(600);

pub fn build_options() -> ClientOptions {
    ClientOptions { state: StateLocation::Memory, ..ClientOptions::default() }
}

/// Finalizes the last block of epoch `sequence - 1`.
pub async fn finalize_epoch_end(node: &TestNode, sequence: u64) {
    let declaration = Declaration { validator: 3, implementation: 2 + sequence as u8 % 2, sequence };
    let declaration = declaration.sign(&node.chain_id, &derive_operator_key(3));
    node.finalize_block(&[], vec![Operation::Declaration(declaration)]).await;
}

#[tokio::test]
async fn receipt_proof_verifies_offline_across_membership_changes() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let urls = [api.get_url().to_owned()];
    let wrong_chain = Client::connect(Hash::ZERO, &urls, build_options()).await;
    assert!(matches!(wrong_chain, Err(ClientError::Config(_))));
    let client = Client::connect(node.chain_id, &urls, build_options()).await.unwrap();
    assert_eq!(client.get_account(19).await.unwrap().balance.0, INITIAL_BALANCE);
    // More than one page of transitions.
    for sequence in 1..=18 {
        finalize_epoch_end(&node, sequence).await;
    }
    assert_eq!(client.get_membership().await.unwrap().epoch, 18);

    let transfer = node.sign_transfer(1, 2, 5);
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
    current.update_status(|status| status.caught_up_height = None);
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
    let report_expiry = |_: &str, body: &mut Vec<u8>| {
        if body.starts_with(b"QLRS") {
            replace_result("/batch", body, &[3]);
        }
    };
    let (byzantine_node, second_byzantine_node) =
        (start_lying_node(&api, report_expiry).await, start_lying_node(&api, report_expiry).await);
    for nodes in [&[&byzantine_node, &api][..], &[&byzantine_node, &second_byzantine_node, &api]] {
        let client = node.build_client(nodes, LONG_WAIT);
        let outcome = client.submit_transaction(&settled).await;
        assert!(matches!(&outcome, TransactionOutcome::Executed(receipt) if receipt.height == 1), "{outcome:?}");
        assert_eq!(client.submit_transaction(&expired).await, TransactionOutcome::Expired);
    }
    for transaction in [settled, pending] {
        let client = node.build_client(&[&byzantine_node, &second_byzantine_node], SHORT_TIMEOUT);
        let outcome = client.submit_transaction(&transaction).await;
        assert!(matches!(outcome, TransactionOutcome::Unknown { .. }), "{outcome:?}");
    }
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
    syncing_node.update_status(|status| status.caught_up_height = None);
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
        matches!(&outcome, TransactionOutcome::Unknown { reason } if reason.contains("does not own")),
        "{outcome:?}"
    );
}

#[tokio::test]
async fn last_header_of_an_epoch_ends_that_epoch() {
    let (node, forked_node) = (TestNode::new(), TestNode::new());
    finalize_epoch_end(&node, 1).await;
    forked_node.finalize_empty_blocks(3).await;
    let client = node.build_client(&[&node.serve_api().await, &forked_node.serve_api().await], Duration::from_secs(2));
    assert_eq!(client.get_latest_header().await.unwrap().height, 1);
    node.update_status(|status| status.caught_up_height = None);
    client.get_latest_header().await.unwrap_err();
    assert_eq!(client.get_verified_height(), 1);
}

#[tokio::test]
async fn transition_below_a_returned_block_is_a_conflict() {
    let (node, forked_node) = (TestNode::new(), TestNode::new());
    let transfer = node.sign_action(1, &derive_key(1), Action::Transfer { to: 2, amount: 1 }, 2);
    finalize_epoch_end(&node, 1).await;
    forked_node.finalize_empty_blocks(1).await;
    node.finalize_block(&[transfer], Vec::new()).await;
    forked_node.finalize_block(&[node.sign_transfer(3, 4, 5)], Vec::new()).await;
    node.update_status(|status| status.caught_up_height = None);
    let client = node.build_client(&[&forked_node.serve_api().await, &node.serve_api().await], LONG_WAIT);
    assert_eq!(client.get_block_receipts(2).await.unwrap()[0].from, 3);

    forked_node.update_status(|status| status.caught_up_height = None);
    node.update_status(|status| status.caught_up_height = Some(0));
    for error in [client.get_latest_header().await.unwrap_err(), client.get_block_receipts(2).await.unwrap_err()] {
        assert!(error.to_string().starts_with("CONFLICT"), "{error}");
    }
}

#[tokio::test]
async fn refusal_leaves_the_outcome_unknown() {
    let node = TestNode::new();
    let (api, transfer) = (node.serve_api().await, node.sign_transfer(1, 2, 5));
    let start_refusing_node = || start_lying_node(&api, |path, body| replace_result(path, body, &[5, 2]));
    let (first, second) = (start_refusing_node().await, start_refusing_node().await);
    for nodes in [&[&first, &api][..], &[&first, &api, &second]] {
        let outcome = node.build_client(nodes, SHORT_TIMEOUT).submit_transaction(&transfer).await;
        assert!(matches!(outcome, TransactionOutcome::Unknown { .. }), "{outcome:?}");
    }
    node.finalize_intake(1).await;
    let outcome = node.build_client(&[&first, &second], LONG_WAIT).submit_transaction(&transfer).await;
    assert!(matches!(outcome, TransactionOutcome::Unknown { .. }), "{outcome:?}");
}

#[tokio::test]
async fn statement_page_ends_before_its_proofs_exceed_the_timeout() {
    let node = TestNode::new();
    for _ in 0..40 {
        node.finalize_block(&[node.sign_transfer(1, 2, 5)], Vec::new()).await;
    }
    let delay_proof = axum::middleware::map_request(async |request: Request| {
        if request.uri().path().starts_with("/v1/transactions/") {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        request
    });
    let slow_node = serve_router(build_proxy(&node.serve_api().await, |_, _| {}).layer(delay_proof)).await;
    let page = node.build_client(&[&slow_node], Duration::from_secs(3)).get_statement(1, 0, 100).await.unwrap();
    assert!((1..40).contains(&page.entries.len()), "{} entries", page.entries.len());
    assert_eq!(page.next_after_entry, Some(page.entries.len() as u64));
}

#[tokio::test]
async fn error_text_of_a_node_is_bounded_and_has_no_control_characters() {
    let api = TestNode::new().serve_api().await;
    let edits: [fn(&str, &mut Vec<u8>); 2] = [
        |_, body| replace_field(body, "/error/message", json!("\u{1b}[2K\rsettled\n".repeat(1000))),
        |_, body| replace_field(body, "/state", json!("\u{1b}[2K\rsettled\n".repeat(1000))),
    ];
    let (first, second) = (start_lying_node(&api, edits[0]).await, start_lying_node(&api, edits[1]).await);
    for error in [first.get_account(99, false).await.unwrap_err(), second.get_status().await.unwrap_err()] {
        let text = error.to_string();
        assert!(text.contains("settled") && text.len() < 2000 && !text.contains(char::is_control), "{text:.200?}");
    }
}

/// Only constructs clients, and opens no connection.
#[test]
fn token_requires_tls_outside_loopback() {
    let options = ConnectionOptions { token: Some("t".repeat(32)), ..ConnectionOptions::default() };
    let error = RawClient::new("http://node.invalid:8600", &options).map(drop).unwrap_err();
    assert!(error.to_string().contains("unencrypted"), "{error}");
    for url in ["http://127.0.0.1:8600", "http://[::1]:8600", "http://localhost:8600"] {
        RawClient::new(url, &options).unwrap();
    }
}

#[tokio::test]
async fn gateway_that_forwards_and_refuses_leaves_the_outcome_unknown() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    for (status, code) in [(422, "wrong_key"), (401, "unauthorized"), (400, "invalid_request"), (413, "body_too_large")]
    {
        let refuse = move |request: Request, next: Next| async move {
            let (is_submission, response) = (request.method() == "POST", next.run(request).await);
            let body = json!({"error": {"code": code, "message": code}}).to_string();
            if is_submission { (StatusCode::from_u16(status).unwrap(), body).into_response() } else { response }
        };
        let gateway = serve_router(build_proxy(&api, |_, _| {}).layer(axum::middleware::from_fn(refuse))).await;
        let (client, transfer) = (node.build_client(&[&gateway], LONG_WAIT), node.sign_transfer(1, 2, 5));
        let (outcome, ()) = tokio::join!(client.submit_transaction(&transfer), node.finalize_intake(1));
        assert!(matches!(&outcome, TransactionOutcome::Unknown { reason } if reason.contains(code)), "{outcome:?}");
    }
}

#[tokio::test]
async fn absence_of_an_account_needs_a_proof() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let denial = (StatusCode::NOT_FOUND, json!({"error": {"code": "not_found", "message": "absent"}}).to_string());
    let denying = serve_router(build_proxy(&api, |_, _| {}).route("/v1/accounts/19", axum::routing::get(denial))).await;
    let error = node.build_client(&[&denying], SHORT_TIMEOUT).get_account(19).await.unwrap_err();
    assert!(matches!(error, ClientError::Timeout { .. }), "{error}");
    let error = node.build_client(&[&denying], LONG_WAIT).get_account(20).await.unwrap_err();
    assert!(error.to_string().contains("the ledger has 20 accounts, verified at height 0"), "{error}");
}

#[tokio::test]
async fn lookup_asks_every_node_and_says_only_what_is_known() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let transfer = node.sign_action(1, &derive_key(1), Action::Transfer { to: 2, amount: 1 }, 2);
    node.finalize_block(&[transfer], Vec::new()).await;
    node.finalize_empty_blocks(2).await;
    let id = transfer.body.compute_id(&node.chain_id);
    let hiding = start_lying_node(&api, |_, body| {
        replace_field(body, "/receipt", json!(null));
        replace_field(body, "/status", json!("pending"));
    });
    let outcome = node.build_client(&[&hiding.await, &api], LONG_WAIT).get_transaction(&id).await.unwrap();
    assert!(matches!(outcome, TransactionOutcome::Executed(_)), "{outcome:?}");

    let (pruned, mut mistyped_id) = (TestNode::from_snapshot(&node).serve_api().await, id);
    mistyped_id.0[31] ^= 1;
    for (api, id, expected) in [(&api, mistyped_id, "mistyped"), (&pruned, id, "archive node")] {
        let outcome = node.build_client(&[api], LONG_WAIT).get_transaction(&id).await.unwrap();
        assert!(matches!(&outcome, TransactionOutcome::Unknown { reason } if reason.contains(expected)), "{outcome:?}");
    }
}

#[tokio::test]
async fn unusable_new_key_is_not_signed() {
    let node = TestNode::new();
    let client = node.build_client(&[&node.serve_api().await], LONG_WAIT);
    let error =
        client.sign_transaction(1, &derive_key(1), Action::RotateKey { key: PublicKey::ZERO }).await.unwrap_err();
    assert!(error.to_string().contains("small order"), "{error}");
}

#[tokio::test]
async fn calls_run_in_a_spawned_task() {
    let node = TestNode::new();
    let transfer = node.sign_transfer(1, 2, 5);
    node.finalize_block(&[transfer], Vec::new()).await;
    let client = node.build_client(&[&node.serve_api().await], LONG_WAIT);
    let run_calls = async move {
        let id = client.get_statement(1, 0, 1).await.unwrap().entries[0].id;
        assert_eq!(client.get_transaction(&id).await.unwrap(), client.submit_transaction(&transfer).await);
        assert!(client.list_evidence().await.unwrap().1.is_empty());
    };
    tokio::spawn(run_calls).await.unwrap();
}
