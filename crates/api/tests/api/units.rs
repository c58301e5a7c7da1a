//! Admission of unique bodies, bulks and groups.

use std::sync::Arc;
use std::time::Duration;

use qledger_client::{Payment, RawClient, TransactionOutcome};
use qledger_schema::{ErrorCode, Outcome, Refusal, TransactionRequest};
use qledger_storage::StorageSettings;
use qledger_types::*;

use crate::fixture::*;
use crate::lying_node::{build_proxy, replace_field, serve_router, start_lying_node};

fn build_transfer(from: AccountId, key_id: AccountId, amount: u8) -> TransactionBody {
    let (id, key) = (PaymentId { from, reference: Reference([amount; 16]) }, derive_key(key_id).get_public_key());
    TransactionBody::new_unique(id, key, Action::Transfer { to: 9, amount: amount.into() }, 0, 100)
}

fn sign_transfer_after(node: &TestNode, amount: u8, unused_through: Height) -> Transaction {
    let body = build_transfer(1, 1, amount);
    TransactionBody { expiry_height: body.expiry_height + unused_through, ..body }.sign(&node.chain_id, &derive_key(1))
}

fn sign_group(node: &TestNode, senders_and_keys: [(AccountId, AccountId); 3]) -> Vec<Transaction> {
    let legs = build_group(&senders_and_keys.map(|(from, key_id)| build_transfer(from, key_id, 5))).unwrap();
    legs.iter().zip(senders_and_keys).map(|(leg, (_, key_id))| leg.sign(&node.chain_id, &derive_key(key_id))).collect()
}

fn sign_rows(node: &TestNode, senders_and_amounts: [(AccountId, u8); 3]) -> Vec<Transaction> {
    let bodies = senders_and_amounts.map(|(from, amount)| build_transfer(from, 1, amount));
    sign_bulk(&node.chain_id, &derive_key(1), &bodies).unwrap()
}

/// The transfer before `unit` must be admitted nevertheless.
async fn assert_refused_whole(node: &TestNode, api: &RawClient, unit: &[Transaction], refusal: Refusal) {
    let body = node.sign_transfer(7, 8, 1).body;
    // Every rule version admits a zero reference. The amount makes it distinct.
    let body = TransactionBody { reference: Reference::ZERO, amount: u64::from(body.reference.0[0]).into(), ..body };
    let transfer = body.sign(&node.chain_id, &derive_key(7));
    let outcomes = node.submit_batch(api, &[&[transfer], unit].concat(), Duration::ZERO).await;
    assert_eq!(outcomes[1..], vec![Outcome::Refused(refusal); unit.len()]);
    assert_eq!(std::mem::take(&mut *node.intake.lock()), [transfer]);
}

#[tokio::test]
async fn bulks_and_groups_are_admitted_and_refused_whole() {
    let node = TestNode::with_rules(Rules::default());
    let api = node.serve_api().await;
    let (bulk, group) = (sign_rows(&node, [(1, 1), (1, 2), (1, 3)]), sign_group(&node, [(1, 1), (2, 2), (3, 3)]));
    let (mut altered_bulk, mut altered_group, mut unsigned_group) = (bulk.clone(), group.clone(), group.clone());
    altered_bulk[0].body.amount += 1;
    altered_group[1] = TransactionBody { amount: 4.into(), ..group[1].body }.sign(&node.chain_id, &derive_key(2));
    unsigned_group[1].signature = group[0].signature;
    for (unit, refusal) in [
        (bulk[..2].to_vec(), Refusal::Malformed),
        (bulk[1..].to_vec(), Refusal::InvalidSignature),
        (altered_bulk, Refusal::InvalidSignature),
        (sign_rows(&node, [(1, 1), (1, 2), (1, 1)]), Refusal::Malformed),
        (sign_rows(&node, [(1, 1), (2, 2), (1, 3)]), Refusal::WrongKey),
        (group[..2].to_vec(), Refusal::Malformed),
        (group[1..].to_vec(), Refusal::Malformed),
        (vec![group[1], group[0], group[2]], Refusal::Malformed),
        (altered_group, Refusal::Malformed),
        (unsigned_group, Refusal::InvalidSignature),
        (sign_group(&node, [(1, 1), (2, 1), (3, 3)]), Refusal::WrongKey),
    ] {
        assert_refused_whole(&node, &api, &unit, refusal).await;
    }
    let units = [bulk, group].concat();
    for _ in 0..2 {
        assert_eq!(node.submit_batch(&api, &units, Duration::ZERO).await, [Outcome::Pending; 6]);
        assert_eq!(*node.intake.lock(), units);
    }
}

#[tokio::test]
async fn unit_that_exceeds_the_capacity_is_not_split() {
    let node = TestNode::with_rules(Rules::default());
    node.update_status(|status| status.intake_capacity = 3);
    let group = sign_group(&node, [(1, 1), (2, 2), (3, 3)]);
    assert_refused_whole(&node, &node.serve_api().await, &group, Refusal::BacklogFull).await;
}

#[tokio::test]
async fn unique_bodies_are_refused_under_rule_version_1() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let single = vec![build_transfer(1, 1, 1).sign(&node.chain_id, &derive_key(1))];
    for unit in [single, sign_rows(&node, [(1, 1), (1, 2), (1, 3)]), sign_group(&node, [(1, 1), (2, 2), (3, 3)])] {
        assert_refused_whole(&node, &api, &unit, Refusal::RuleVersion).await;
    }
}

#[tokio::test]
async fn new_client_signs_and_submits_without_the_read_barrier() {
    let node = TestNode::with_rules(Rules::default());
    let api = node.serve_api().await;
    node.finalize_empty_blocks(1).await;
    *node.barrier_result.lock() = Err("too few validators answered".into());
    let (key, action) = (derive_key(1), Action::Transfer { to: 2, amount: 5 });
    let transaction = node.build_client(&[&api], LONG_WAIT).sign_transaction(1, &key, action).await.unwrap();
    let client = node.build_client(&[&api], LONG_WAIT);
    let (outcome, ()) = tokio::join!(client.submit_transaction(&transaction), node.finalize_intake(1));
    assert!(matches!(outcome, TransactionOutcome::Executed(_)), "{outcome:?}");
}

#[tokio::test]
async fn reference_is_not_signed_unless_every_node_has_its_history() {
    let node = TestNode::with_rules(Rules::default());
    let archive = node.serve_api().await;
    let pruned = start_lying_node(&archive, |_, body| replace_field(body, "/payments/0/known_from", 5.into())).await;
    let payment = qledger_client::Payment::new(1, Reference::ZERO, Action::Transfer { to: 2, amount: 5 });
    let client = node.build_client(&[&pruned], LONG_WAIT);
    let outcome = client.send_payment(&payment, std::sync::Arc::new(derive_key(1))).await;
    assert!(
        matches!(&outcome, TransactionOutcome::Unknown { reason } if reason.contains("from height 5")),
        "{outcome:?}"
    );
    assert!(node.intake.lock().is_empty());
    client.find_payment(payment.id, Some(3)).await.unwrap_err();
    client.find_payment(payment.id, Some(4)).await.unwrap();
    node.build_client(&[&pruned, &archive], LONG_WAIT).find_payment(payment.id, None).await.unwrap_err();
    node.build_client(&[&archive], LONG_WAIT).find_payment(payment.id, None).await.unwrap();
}

#[tokio::test]
async fn expired_copy_of_a_settled_payment_is_unknown_if_the_lookup_fails() {
    let node = TestNode::with_rules(Rules::default());
    let (api, body) = (node.serve_api().await, build_transfer(1, 1, 5));
    let [expired, settled] = [TransactionBody { lifetime: 1.into(), expiry_height: 1.into(), ..body }, body]
        .map(|body| body.sign(&node.chain_id, &derive_key(1)));
    node.finalize_empty_blocks(1).await;
    let outcome = node.build_client(&[&api], LONG_WAIT).submit_transaction(&expired).await;
    assert!(
        matches!(&outcome, TransactionOutcome::Unknown { reason } if reason.contains("has expired")),
        "{outcome:?}"
    );
    node.finalize_block(&[settled], Vec::new()).await;
    let error = r#"{"error": {"code": "history_unavailable", "message": "pruned"}}"#;
    let refuse_lookup = axum::routing::post((axum::http::StatusCode::GONE, error));
    let proxy = serve_router(build_proxy(&api, |_, _| {}).route("/v1/payments/lookup", refuse_lookup)).await;
    let outcome = node.build_client(&[&proxy], LONG_WAIT).submit_transaction(&expired).await;
    assert!(matches!(outcome, TransactionOutcome::Unknown { .. }), "{outcome:?}");
}

#[tokio::test]
async fn node_without_the_last_day_admits_a_payment_only_with_the_waiver() {
    let source = TestNode::with_rules(Rules::default());
    source.finalize_empty_blocks(2).await;
    let node = TestNode::from_snapshot(&source);
    let api = node.serve_api().await;
    let payments = [1, 2].map(|amount| sign_transfer_after(&node, amount, 2));
    let request = TransactionRequest::from_transaction(node.chain_id, &payments[0]).unwrap();
    let code = get_code(api.submit_transaction(&request, false, Duration::ZERO).await);
    assert!(code == ErrorCode::HistoryIncomplete && code.is_retryable());
    assert_eq!(node.submit_batch(&api, &payments[1..], Duration::ZERO).await, [Outcome::Pending]);
    for height in [2, 1] {
        node.ledger.insert_block(&source.ledger.get_block(height).unwrap().unwrap()).unwrap();
    }
    wait_until(async || api.submit_transaction(&request, false, Duration::ZERO).await.is_ok()).await;
    assert_eq!(*node.intake.lock(), [payments[1], payments[0]]);
}

#[tokio::test]
async fn test_bug_102_waiver_covers_no_block_after_unused_through() {
    let source = TestNode::with_rules(Rules::default());
    source.finalize_empty_blocks(2).await;
    let node = TestNode::from_snapshot(&source);
    let (api, retry) = (node.serve_api().await, [sign_transfer_after(&node, 1, 1)]);
    assert_eq!(node.submit_batch(&api, &retry, Duration::ZERO).await, [Outcome::Refused(Refusal::HistoryIncomplete)]);
    node.ledger.insert_block(&source.ledger.get_block(2).unwrap().unwrap()).unwrap();
    assert_eq!(node.submit_batch(&api, &retry, Duration::ZERO).await, [Outcome::Pending]);
}

#[tokio::test]
async fn test_bug_103_node_below_unused_through_admits_nothing() {
    check_admission_waits_for_unused_through(2).await;
}

#[tokio::test]
async fn test_bug_924_node_below_unused_through_admits_nothing_under_rule_version_3() {
    check_admission_waits_for_unused_through(3).await;
}

async fn check_admission_waits_for_unused_through(version: u16) {
    let node = TestNode::with_rules(Rules { version, ..Rules::default() });
    let api = node.serve_with_limits(qledger_api::Limits { min_height_timeout_ms: 1, ..Default::default() }).await;
    let retry = [sign_transfer_after(&node, 1, 2)];
    node.finalize_empty_blocks(1).await;
    assert_eq!(get_code(api.submit_batch(&node.chain_id, &retry, Duration::ZERO).await), ErrorCode::HeightNotReached);
    assert!(node.intake.lock().is_empty());
    node.finalize_empty_blocks(1).await;
    assert_eq!(node.submit_batch(&api, &retry, Duration::ZERO).await, [Outcome::Pending]);
}

#[tokio::test]
async fn test_bug_104_and_105_new_body_of_version_1_needs_a_zero_reference() {
    let node = TestNode::with_rules(Rules { version: 2, ..Rules::default() });
    let (api, [settled, new]) = (node.serve_api().await, [1, 2].map(|amount| node.sign_transfer(1, 2, amount)));
    node.finalize_block(&[settled], Vec::new()).await;
    let unreferenced = TransactionBody { reference: Reference::ZERO, ..new.body }.sign(&node.chain_id, &derive_key(1));
    assert_eq!(
        node.submit_batch(&api, &[settled, new, unreferenced], Duration::ZERO).await,
        [
            Outcome::Executed { height: 1, index: 0, status: 0 },
            Outcome::Refused(Refusal::RuleVersion),
            Outcome::Pending
        ]
    );
    assert_eq!(*node.intake.lock(), [unreferenced]);
}

#[tokio::test]
async fn id_of_a_future_release_is_not_reported_as_final() {
    let node = TestNode::with_rules(Rules::default());
    node.finalize_empty_blocks(1).await;
    let (api, id) = (node.serve_api().await, TransactionId::new(0, &[1; 24]));
    let status = api.get_transaction(&id, false, Duration::ZERO).await.unwrap();
    assert_eq!(status.unknown_reason, Some(qledger_schema::UnknownReason::NotReceived));
}

/// The extension of a group has such a lifetime (K21).
#[tokio::test]
async fn lifetime_above_the_maximum_is_admitted_once_a_block_can_execute_it() {
    let node = TestNode::with_rules(Rules { max_lifetime_ms: 16_000, ..Rules::default() });
    let api = node.serve_api().await;
    let body = TransactionBody { lifetime: 20.into(), expiry_height: 20.into(), ..build_transfer(1, 1, 5) };
    let transactions = [body.sign(&node.chain_id, &derive_key(1))];
    node.finalize_empty_blocks(3).await;
    assert_eq!(node.submit_batch(&api, &transactions, Duration::ZERO).await, [Outcome::Refused(Refusal::ExpiryTooFar)]);
    node.finalize_empty_blocks(1).await;
    assert_eq!(node.submit_batch(&api, &transactions, Duration::ZERO).await, [Outcome::Pending]);
}

/// The request waits for block 1 because of its first body. That block brings the second body's expiry within the limit.
#[tokio::test]
async fn test_bug_1028_block_during_admission_causes_no_false_expiry_refusal() {
    let node = TestNode::with_rules(Rules { max_lifetime_ms: 16_000, ..Rules::default() });
    let api = node.serve_with_limits(qledger_api::Limits { min_height_timeout_ms: 50_000, ..Default::default() }).await;
    let transactions = [16, 17].map(|expiry: u8| {
        let expiry_height = Height::from(expiry).into();
        let body = TransactionBody { lifetime: 15.into(), expiry_height, ..build_transfer(1, 1, expiry) };
        body.sign(&node.chain_id, &derive_key(1))
    });
    let (response, ()) =
        tokio::join!(api.submit_batch(&node.chain_id, &transactions, Duration::from_millis(1)), async {
            wait_until(async || api.get_metrics().await.unwrap().contains("\"max_waiting_transactions\"} 2\n")).await;
            node.finalize_empty_blocks(1).await;
        });
    assert_eq!(get_code(response), ErrorCode::HeightNotReached);
    assert!(node.intake.lock().is_empty());
    node.finalize_empty_blocks(1).await;
    assert_eq!(node.submit_batch(&api, &transactions, Duration::ZERO).await, [Outcome::Pending; 2]);
}

#[tokio::test]
async fn test_bug_993_pruned_result_fails_only_its_own_payment() {
    let settings = StorageSettings { checkpoint_interval: 1, retain_heights: Some(1), ..StorageSettings::default() };
    let node = TestNode::build_node(None, Some(Rules::default()), settings);
    node.finalize_block(&[sign_transfer_after(&node, 2, 0)], Vec::new()).await;
    wait_until(async || {
        node.finalize_empty_blocks(1).await;
        node.ledger.get_oldest_height() > Some(1)
    })
    .await;
    let payments = [1, 2, 3]
        .map(|amount| Payment::from_body(&sign_transfer_after(&node, amount, node.ledger.get_height()).body).unwrap());
    let client = node.build_client(&[&node.serve_api().await], Duration::from_secs(5));
    // No block is finalized, so the call times out.
    client.send_payments(&payments, &|id| Arc::new(derive_key(id))).await;
    let amounts = Vec::from_iter(node.intake.lock().iter().map(|transaction| transaction.body.amount.get()));
    assert_eq!(amounts, [1, 3]);
}
