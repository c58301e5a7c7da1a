//! The outcomes that the client derives from pruned nodes, earlier rule versions and misplaced proofs (O5 to O8).

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::middleware::map_request;
use qledger_client::{Payment, TransactionOutcome};
use qledger_schema::BinaryHeader;
use qledger_types::{Action, Reference, Rules, Transaction, TransactionBody};

use crate::fixture::*;
use crate::lying_node::{build_proxy, serve_router};

fn build_payment(transaction: &Transaction) -> Payment {
    Payment::from_body(&transaction.body).unwrap()
}

#[tokio::test]
async fn new_client_signs_and_submits_without_the_read_barrier() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.finalize_empty_blocks(1).await;
    *node.barrier_result.lock() = Err("too few validators answered".into());
    let (key, action) = (derive_key(1), Action::Transfer { to: 2, amount: 5 });
    let transaction = node.build_client(&[&api], LONG_WAIT).sign_transaction(1, &key, action).await.unwrap();
    let client = node.build_client(&[&api], LONG_WAIT);
    let (outcome, ()) = tokio::join!(client.submit_transaction(&transaction), node.finalize_intake(1));
    assert!(outcome.is_settled(), "{outcome:?}");
}

#[tokio::test]
async fn test_bug_907_953_993_pruned_result_fails_only_its_own_payment() {
    let archive = TestNode::new();
    let [settled, expired, open] = [(1, 2), (2, 2), (3, 1000)]
        .map(|(amount, expiry)| archive.sign_action(1, &derive_key(1), Action::Transfer { to: 2, amount }, expiry));
    archive.finalize_block(&[settled], Vec::new()).await;
    archive.finalize_empty_blocks(3).await;
    let (pruned, payments) =
        (TestNode::from_snapshot(&archive), [settled, expired, open].each_ref().map(build_payment));
    let (pruned_api, failed_api) = (pruned.serve_api().await, serve_router(axum::Router::new()).await);
    pruned.finalize_empty_blocks(1).await;
    archive.finalize_empty_blocks(1).await;

    let client = archive.build_client(&[&pruned_api, &failed_api, &archive.serve_api().await], LONG_WAIT);
    let found = client.find_outcomes(&payments).await.unwrap();
    assert!(
        found[0].as_ref().unwrap().is_settled() && found[1..] == [Some(TransactionOutcome::Expired), None],
        "{found:?}"
    );
    let get_key = |id| Arc::new(derive_key(id)) as _;
    assert!(client.send_payments(&payments[..2], &get_key).await.iter().eq(found.iter().flatten()));

    let client = archive.build_client(&[&pruned_api, &failed_api], Duration::from_secs(5));
    let (outcomes, ()) = tokio::join!(client.send_payments(&payments, &get_key), pruned.finalize_intake(1));
    let is_unknown =
        |outcome: &_| matches!(outcome, TransactionOutcome::Unknown { reason } if reason.contains("archive node"));
    assert!(outcomes[..2].iter().all(is_unknown) && outcomes[2].is_settled(), "{outcomes:?}");
}

#[tokio::test]
async fn valid_proof_of_another_order_is_no_outcome() {
    let node = TestNode::new();
    let action = Action::Transfer { to: 2, amount: 5 };
    let [settled, expired] = [(); 2].map(|()| node.sign_action(1, &derive_key(1), action, 2));
    node.finalize_block(&[settled], Vec::new()).await;
    node.finalize_empty_blocks(2).await;
    // Each order gets the answer for the other, whose key the same block has sealed.
    let swap_orders = map_request(async |request: Request| {
        let (parts, body) = request.into_parts();
        let mut body = to_bytes(body, usize::MAX).await.unwrap().to_vec();
        if parts.uri.path() == "/v1/orders/lookup" {
            body[size_of::<BinaryHeader>() + size_of::<u32>()] ^= 1;
        }
        Request::from_parts(parts, Body::from(body))
    });
    let api = node.serve_api().await;
    let lying_node = serve_router(build_proxy(&api, |_, _| {}).layer(swap_orders)).await;
    for (transaction, expected_error) in [(settled, "no proof of Expired"), (expired, "is not that of")] {
        let payment = build_payment(&transaction);
        let error = node.build_client(&[&lying_node], Duration::from_secs(2)).find_outcome(&payment).await.unwrap_err();
        assert!(error.to_string().contains(expected_error), "{error}");
        let outcome = node.build_client(&[&lying_node, &api], LONG_WAIT).find_outcome(&payment).await.unwrap().unwrap();
        assert_eq!(
            (outcome.is_settled(), outcome.allows_new_order()),
            (transaction == settled, transaction == expired)
        );
    }
}

#[tokio::test]
async fn settlement_of_an_earlier_version_is_found_by_its_order_and_by_its_bytes() {
    let node = TestNode::with_rules(Rules { version: 2, ..build_rules() });
    let (key, action) = (derive_key(1), Action::Transfer { to: 2, amount: 5 });
    let sign_body = |byte, expiry_height| {
        TransactionBody::new(1, key.get_public_key(), action, Reference([byte; 16]), expiry_height)
            .sign(&node.chain_id, &key)
    };
    node.finalize_block(&[sign_body(1, 9), sign_body(0, 9)], Vec::new()).await;
    let client = node.build_client(&[&node.serve_api().await], LONG_WAIT);
    let first = client.submit_transaction(&sign_body(1, 9)).await;
    assert!(first.is_settled() && client.submit_transaction(&sign_body(0, 9)).await.is_settled(), "{first:?}");
    assert_eq!(client.submit_transaction(&sign_body(1, 10)).await, first);
    // Without a reference, other bytes are another payment.
    for transaction in [sign_body(0, 10), sign_body(2, 9)] {
        assert!(matches!(client.submit_transaction(&transaction).await, TransactionOutcome::Unknown { .. }));
    }

    let payment = Payment { created_at_ms: Some(*START_MS), ..build_payment(&sign_body(1, 9)) };
    let other = Payment { action: Action::Transfer { to: 2, amount: 6 }, ..payment };
    let mismatch = TransactionOutcome::Mismatch(first.get_receipt().unwrap().clone());
    assert_eq!(client.find_outcomes(&[payment, other]).await.unwrap(), [Some(first), Some(mismatch)]);
    let client = node.build_client(&[&node.serve_api().await], LONG_WAIT);
    let outcome = client.send_payment(&payment, Arc::new(derive_key(1))).await;
    assert!(
        matches!(&outcome, TransactionOutcome::Unknown { reason } if reason.contains("qledger upgrade")),
        "{outcome:?}"
    );
    assert!(node.intake.lock().is_empty());
}

#[tokio::test]
async fn damaged_stored_bytes_are_refused_instead_of_expired() {
    let node = TestNode::new();
    let mut transaction = node.sign_action(1, &derive_key(1), Action::Transfer { to: 2, amount: 5 }, 1);
    node.finalize_block(&[transaction], Vec::new()).await;
    transaction.body.reference.0[0] ^= 1;
    let outcome = node.build_client(&[&node.serve_api().await], LONG_WAIT).submit_transaction(&transaction).await;
    assert!(matches!(outcome, TransactionOutcome::Refused(_)), "{outcome:?}");
}
