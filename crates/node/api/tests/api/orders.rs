//! The outcome of an order: its own receipt, a proof of absence, or a refusal.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qledger_client::{Payment, RawClient};
use qledger_schema::*;
use qledger_storage::StorageSettings;
use qledger_types::*;
use serde_json::{Value, json};

use crate::fixture::*;

const NO_WAIT: Duration = Duration::ZERO;
const TRANSFER: Action = Action::Transfer { to: 2, amount: 5 };

fn build_order(reference: u8, expiry: Height) -> OrderId {
    OrderId { from: 1, reference: Reference([reference; 16]), created_ms: compute_created_ms(expiry) }
}

fn sign_transfer(node: &TestNode, order: OrderId) -> Transaction {
    node.sign_order(order, &derive_key(1), TRANSFER)
}

async fn post_list<T: BinaryRecord>(node: &TestNode, url: String, records: &[T]) -> (Vec<Outcome>, ResultProofs) {
    let response = build_http_client().post(url).body(encode_records(&node.chain_id, 0, records)).send().await.unwrap();
    let bytes = response.error_for_status().unwrap().bytes().await.unwrap();
    let (list, proofs) = bytes.split_at(size_of::<BinaryHeader>() + records.len() * size_of::<SubmissionResult>());
    let results = decode_records::<SubmissionResult>(&node.chain_id, list).unwrap().1;
    (results.iter().copied().map(Outcome::from).collect(), decode_proofs(proofs).unwrap())
}

async fn find_orders(
    node: &TestNode,
    api: &RawClient,
    orders: &[OrderId],
    wait: Duration,
) -> (Vec<Outcome>, ResultProofs) {
    let url = format!("{}/v1/orders/lookup?proof=true&wait_ms={}", api.get_url(), wait.as_millis());
    post_list(node, url, &Vec::from_iter(orders.iter().copied().map(OrderRecord::from))).await
}

async fn get_order(api: &RawClient, order: OrderId, with_proof: bool) -> PaymentStatus {
    let OrderId { from, reference, created_ms } = order;
    let path = format!("/v1/accounts/{from}/payments/{reference}?created_ms={created_ms}&proof={with_proof}");
    serde_json::from_slice(&api.get_bytes(&path).await.unwrap()).unwrap()
}

async fn submit_json(
    node: &TestNode,
    api: &RawClient,
    transaction: Transaction,
) -> Result<TransactionStatus, qledger_client::ClientError> {
    api.submit_transaction(&TransactionRequest::from_transaction(node.chain_id, &transaction).unwrap(), true, NO_WAIT)
        .await
}

fn is_proved_absent(proofs: &ResultProofs, order: &OrderId) -> bool {
    proofs.absences.iter().any(|BlockAbsence { certified, proof }| {
        let qledger_schema::Absence::Proved(proof) = proof else { panic!("a node without tokens sent {proof:?}") };
        let verified = proof.verify(&certified.certificate.value.result.write_set_digest);
        verified.expect("the proof matches its certificate").is_absent(&order.compute_key())
    })
}

#[tokio::test]
async fn another_body_of_an_order_gets_its_first_receipt_at_any_age() {
    let node = TestNode::new();
    let (api, order) = (node.serve_api().await, build_order(1, 3));
    let first = sign_transfer(&node, order);
    let retry = TransactionBody { deadline_ms: u64::MAX.into(), ..first.body }.sign(&node.chain_id, &derive_key(1));
    let other = node.sign_order(order, &derive_key(1), Action::Transfer { to: 2, amount: 6 });
    // The first body came through another node.
    let finalize = async {
        wait_until(async || node.intake.lock().len() == 2).await;
        node.finalize_block(&[first, retry, other], Vec::new()).await;
    };
    let (bodies, expected) = ([retry, other], [Outcome::Duplicate { height: 1, index: 0, status: 0 }; 2]);
    assert_eq!(tokio::join!(node.submit_batch(&api, &bodies, LONG_WAIT), finalize).0, expected);
    for _ in 0..5 {
        let (outcomes, proofs) =
            post_list(&node, format!("{}/v1/transactions/batch?proof=true", api.get_url()), &bodies).await;
        assert_eq!((outcomes, proofs.blocks.len()), (expected.into(), 1));
        let status = submit_json(&node, &api, retry).await.unwrap();
        assert_eq!((status.receipt.unwrap().id, status.proof.is_some()), (first.body.compute_id(&node.chain_id), true));
        assert_eq!(get_code(submit_json(&node, &api, other).await), ErrorCode::ReferenceUsed);
        node.finalize_empty_blocks(1).await;
    }
    assert_eq!(node.intake.lock().len(), 2);
}

#[tokio::test]
async fn waiting_body_is_refused_when_its_key_is_replaced() {
    let node = TestNode::new();
    let (api, transfers) = (node.serve_api().await, [node.sign_transfer(1, 2, 5), node.sign_transfer(3, 2, 5)]);
    let rotation = node.sign_action(1, &derive_key(1), Action::RotateKey { key: derive_key(99).get_public_key() }, 9);
    let finalize = async {
        wait_until(async || node.intake.lock().len() == 2).await;
        node.finalize_block(&[rotation, transfers[0], transfers[1]], Vec::new()).await;
    };
    let (outcomes, ()) = tokio::join!(node.submit_batch(&api, &transfers, LONG_WAIT), finalize);
    assert_eq!(outcomes, [Outcome::Refused(Refusal::WrongKey), Outcome::Executed { height: 1, index: 1, status: 0 }]);
}

#[tokio::test]
async fn lookup_proves_each_receipt_and_each_absence_with_one_proof_per_block() {
    let node = TestNode::new();
    let (api, orders) =
        (node.serve_api().await, Vec::from_iter((0..200).map(|index| build_order(index, 2 + u64::from(index % 2)))));
    node.finalize_block(&Vec::from_iter(orders[..100].iter().map(|order| sign_transfer(&node, *order))), Vec::new())
        .await;
    let executed = (0..100).map(|index| Outcome::Executed { height: 1, index, status: 0 });
    let (outcomes, proofs) = find_orders(&node, &api, &orders, NO_WAIT).await;
    assert!(outcomes.into_iter().eq(executed.clone().chain([Outcome::Pending; 100])) && proofs.absences.is_empty());

    let finalize = async {
        wait_until(async || api.get_metrics().await.unwrap().contains("\"max_waiting_transactions\"} 200\n")).await;
        node.finalize_empty_blocks(2).await;
    };
    let ((outcomes, proofs), ()) = tokio::join!(find_orders(&node, &api, &orders, LONG_WAIT), finalize);
    assert!(outcomes.into_iter().eq(executed.chain([Outcome::Expired; 100])));
    assert_eq!((proofs.blocks.len(), proofs.absences.len()), (1, 2));
    assert!((0..200).all(|index| is_proved_absent(&proofs, &orders[index]) == (index >= 100)));

    let status = get_order(&api, orders[101], true).await;
    assert_eq!((status.status, status.evidence.sealed_height), (TransactionState::Expired, Some(3)));
    let (proof, digest) = (status.evidence.absence_proof.unwrap(), api.get_block(3).await.unwrap().write_set_digest);
    assert!(proof.verify(&digest).unwrap().is_absent(&orders[101].compute_key()));
    assert_eq!(api.get_status().await.unwrap().floor_ms, Some(compute_floor_ms(3)));
}

#[tokio::test]
async fn answer_proves_the_blocks_of_its_first_results() {
    let node = TestNode::new();
    let (api, orders) = (node.serve_api().await, Vec::from_iter((1..=12).rev().map(|expiry| build_order(1, expiry))));
    node.finalize_empty_blocks(12).await;
    let (outcomes, proofs) = find_orders(&node, &api, &orders, NO_WAIT).await;
    assert_eq!(outcomes, [Outcome::Expired; 12]);
    assert!((0..12).all(|index| is_proved_absent(&proofs, &orders[index]) == (index < MAX_PROVED_BLOCKS)));
}

#[tokio::test]
async fn order_below_the_floor_waits_until_its_key_is_sealed() {
    let node = TestNode::new();
    node.model.lock().max_sealed_keys = 1;
    let (api, mut orders) = (node.serve_api().await, Vec::from_iter((0..4).map(|index| build_order(index, 1))));
    orders.sort_by_key(OrderId::compute_key);
    let transfers = Vec::from_iter(orders.iter().map(|order| sign_transfer(&node, *order)));
    node.finalize_block(&transfers[..3], Vec::new()).await;
    let executed = Outcome::Executed { height: 1, index: 2, status: 0 };
    assert_eq!(node.submit_batch(&api, &transfers[2..], NO_WAIT).await, [executed, Outcome::Refused(Refusal::TooOld)]);
    let code = get_code(submit_json(&node, &api, transfers[3]).await);
    assert!(code == ErrorCode::TooOld && code.is_retryable());
    let (outcomes, ()) =
        tokio::join!(node.submit_batch(&api, &transfers[2..], LONG_WAIT), node.finalize_empty_blocks(2));
    assert_eq!(outcomes, [executed, Outcome::Expired]);
    assert_eq!(submit_json(&node, &api, transfers[3]).await.unwrap().evidence.sealed_height, Some(3));
    assert!(node.intake.lock().is_empty());
}

#[tokio::test]
async fn order_with_a_wrong_time_comes_with_the_receipt_of_its_reference() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let [paid, duplicate, absent] = [5, 6, 2].map(|expiry| build_order(1, expiry));
    node.finalize_block(&[sign_transfer(&node, paid)], Vec::new()).await;
    node.finalize_block(&[sign_transfer(&node, duplicate)], Vec::new()).await;
    let (outcomes, proofs) = find_orders(&node, &api, &[duplicate, absent], NO_WAIT).await;
    assert_eq!(outcomes, [Outcome::Executed { height: 2, index: 0, status: STATUS_DUPLICATE }, Outcome::Expired]);
    assert_eq!(proofs.other_receipts, [0, 1].map(|result_index| OtherReceipt { result_index, height: 1, index: 0 }));
    assert!(proofs.blocks.iter().map(|block| block.certified.header.height).eq([1, 2]));
    assert_eq!(get_code(submit_json(&node, &api, sign_transfer(&node, absent)).await), ErrorCode::ReferenceUsed);
    let evidence = submit_json(&node, &api, sign_transfer(&node, duplicate)).await.unwrap().evidence;
    assert_eq!(
        (evidence.other_receipt.unwrap().created_ms, evidence.other_proof.is_some()),
        (Some(paid.created_ms), true)
    );

    let keys = [None, Some(absent.created_ms), Some(compute_created_ms(9))].map(|created_ms| PaymentKey {
        from: 1,
        reference: paid.reference,
        created_ms,
    });
    let response = build_http_client().post(format!("{}/v1/payments/lookup", api.get_url())).json(&keys).send().await;
    let payments = response.unwrap().json::<PaymentList>().await.unwrap().payments;
    let states = Vec::from_iter(payments.iter().map(|status| (status.status, status.evidence.other_receipt.is_some())));
    assert_eq!(
        states,
        [(TransactionState::Settled, false), (TransactionState::Expired, true), (TransactionState::Pending, false)]
    );
}

#[tokio::test]
async fn order_from_before_the_upgrade_gets_its_earlier_receipt_and_never_a_proof() {
    let node = TestNode::new();
    let (api, key) = (node.serve_api().await, derive_key(1));
    let [paid, unpaid] = [1, 2].map(|reference| OrderId { created_ms: *START_MS, ..build_order(reference, 1) });
    let earlier = TransactionBody::new(1, key.get_public_key(), TRANSFER, paid.reference, 9).sign(&node.chain_id, &key);
    node.finalize_under_version(1, &[earlier], Vec::new()).await;
    let transfers = [paid, unpaid].map(|order| sign_transfer(&node, order));
    let refused = [Outcome::Refused(Refusal::BeforeUpgrade); 2];
    assert_eq!(tokio::join!(node.submit_batch(&api, &transfers, LONG_WAIT), node.finalize_intake(2)).0, refused);
    for time_offset_ms in [2 * LIFETIME_MS, 3 * LIFETIME_MS] {
        let (outcomes, proofs) = find_orders(&node, &api, &[paid, unpaid], LONG_WAIT).await;
        assert_eq!((outcomes, proofs.absences), (refused.into(), Vec::new()));
        assert_eq!(proofs.other_receipts, [OtherReceipt { result_index: 0, height: 1, index: 0 }]);
        let status = submit_json(&node, &api, transfers[0]).await.unwrap();
        assert_eq!(
            (status.status, status.receipt.unwrap().height, status.proof.is_some()),
            (TransactionState::Settled, 1, true)
        );
        assert_eq!(get_code(submit_json(&node, &api, transfers[1]).await), ErrorCode::BeforeUpgrade);
        assert_eq!(
            get_code(submit_json(&node, &api, node.sign_order(paid, &key, Action::Cancel)).await),
            ErrorCode::ReferenceUsed
        );
        assert_eq!(get_order(&api, unpaid, false).await.unknown_reason, Some(UnknownReason::BeforeUpgrade));
        assert!(
            api.get_transaction(&earlier.body.compute_id(&node.chain_id), true, NO_WAIT).await.unwrap().proof.is_some()
        );
        node.time_offset_ms.store(time_offset_ms, Ordering::SeqCst);
        node.finalize_empty_blocks(1).await;
    }
}

#[tokio::test]
async fn node_without_history_admits_a_new_order_and_calls_no_paid_one_expired() {
    let source = TestNode::new();
    let [paid, new] = [1, 2].map(|reference| sign_transfer(&source, build_order(reference, 3)));
    source.finalize_block(&[paid], Vec::new()).await;
    let node = TestNode::from_snapshot(&source);
    let api = node.serve_api().await;
    assert_eq!(node.submit_batch(&api, &[paid, new], NO_WAIT).await, [Outcome::Unknown, Outcome::Pending]);
    assert_eq!(*node.intake.lock(), [new]);
    node.finalize_empty_blocks(2).await;
    assert_eq!(node.submit_batch(&api, &[paid, new], NO_WAIT).await, [Outcome::Unknown, Outcome::Expired]);
    node.ledger.insert_block(&source.ledger.get_block(1).unwrap().unwrap()).unwrap();
    assert_eq!(node.submit_batch(&api, &[paid], NO_WAIT).await, [Outcome::Executed { height: 1, index: 0, status: 0 }]);
}

#[tokio::test]
async fn test_bug_993_pruned_result_fails_only_its_own_payment() {
    let node = TestNode::with_settings(StorageSettings {
        checkpoint_interval: 1,
        retain_heights: Some(1),
        ..Default::default()
    });
    let transfers = [1, 2, 3].map(|reference| sign_transfer(&node, build_order(reference, 1000)));
    node.finalize_block(&transfers[1..2], Vec::new()).await;
    wait_until(async || {
        node.finalize_empty_blocks(1).await;
        node.ledger.get_oldest_height() > Some(1)
    })
    .await;
    let outcomes = node.submit_batch(&node.serve_api().await, &transfers, NO_WAIT).await;
    assert_eq!(outcomes, [Outcome::Pending, Outcome::Unknown, Outcome::Pending]);
    assert_eq!(*node.intake.lock(), [transfers[0], transfers[2]]);
}

#[tokio::test]
async fn each_hold_of_a_reused_reference_has_its_own_release() {
    let node = TestNode::new();
    let (api, key, holds) = (node.serve_api().await, derive_key(1), [2, 9].map(|expiry| build_order(1, expiry)));
    let sign_void = || node.sign_action(1, &key, Action::Void { hold_reference: holds[0].reference }, 9);
    for (hold, released_height) in holds.into_iter().zip([2, 4]) {
        node.finalize_block(
            &[node.sign_order(
                hold,
                &key,
                Action::Hold { to: 2, amount: 5, expires_ms: 0, message_hash: qledger_types::MessageHash::ZERO },
            )],
            Vec::new(),
        )
        .await;
        let status = get_order(&api, hold, false).await;
        assert_eq!((status.view.unwrap().state, status.release), (PaymentState::Held, None));
        node.finalize_block(&[sign_void()], Vec::new()).await;
        let status = get_order(&api, hold, false).await;
        assert_eq!(
            (status.view.unwrap().released_height, status.release.unwrap().height),
            (Some(released_height), released_height)
        );
    }
}

#[tokio::test]
async fn batch_records_and_open_holds_are_proved() {
    let node = TestNode::new();
    let (api, key, hold) = (node.serve_api().await, derive_key(1), build_order(1, 9));
    let (record_id, digest) = (Reference([2; 16]), RecordDigest([3; 10]));
    let record = node.sign_action(1, &key, Action::RecordBatch { record_id, digest }, 8);
    assert_eq!(submit_json(&node, &api, record).await.unwrap().status, TransactionState::Pending);
    node.finalize_block(
        &[
            node.sign_order(
                hold,
                &key,
                Action::Hold { to: 2, amount: 5, expires_ms: 0, message_hash: qledger_types::MessageHash::ZERO },
            ),
            record,
        ],
        Vec::new(),
    )
    .await;
    let ids =
        [(1, record_id), (2, record_id), (1, hold.reference)].map(|(from, reference)| PaymentId { from, reference });
    let SlotList { height, state, slots, .. } = api.find_slots(&ids).await.unwrap();
    let (state, [Some(record), None, Some(hold)]) = (state.unwrap(), &slots[..]) else { panic!("{slots:?}") };
    assert_eq!(state.compute_state_root(), api.get_block(height).await.unwrap().state_root);
    let stored = record.verify_proof(ids[0], &state.holds_root).unwrap().get_record().unwrap();
    assert_eq!((stored.digest, stored.created_ms), (digest, compute_created_ms(8)));
    assert_eq!(hold.verify_proof(ids[2], &state.holds_root).unwrap().amount, 5);
    assert!(
        record.verify_proof(ids[1], &state.holds_root).is_none() && record.verify_proof(ids[0], &Hash::ZERO).is_none()
    );
    let single: Value =
        serde_json::from_slice(&api.get_bytes(&format!("/v1/accounts/1/slots/{record_id}")).await.unwrap()).unwrap();
    assert_eq!(single["slots"], json!([record]));
}

#[tokio::test]
async fn lookups_refuse_more_than_4096_keys() {
    let node = TestNode::new();
    let (api, order, count) = (node.serve_api().await, build_order(1, 9), MAX_PAYMENT_LOOKUPS + 1);
    let post = |path| build_http_client().post(format!("{}/v1/{path}/lookup", api.get_url()));
    let keys = vec![SlotKey { from: 1, reference: order.reference }; count];
    let orders = post("orders").body(encode_records(&node.chain_id, 0, &vec![OrderRecord::from(order); count]));
    for request in [orders, post("payments").json(&keys), post("slots").json(&keys)] {
        let (status, error) = read_error(request).await;
        assert!(status == 413 && error.message.contains("4097 keys"), "{error}");
    }
}

/// Returns a cancel that has settled after the state forgot the payment of its reference.
async fn finalize_late_cancel(node: &TestNode) -> Transaction {
    node.finalize_block(&[sign_transfer(node, build_order(1, 2))], Vec::new()).await;
    node.finalize_empty_blocks(2).await;
    let cancel = node.sign_order(build_order(1, 900), &derive_key(1), Action::Cancel);
    node.finalize_block(&[cancel], Vec::new()).await;
    cancel
}

#[tokio::test]
async fn test_bug_3454_json_cancel_of_a_paid_reference_is_a_conflict() {
    let node = TestNode::new();
    let (api, cancel) = (node.serve_api().await, finalize_late_cancel(&node).await);
    assert_eq!(get_code(submit_json(&node, &api, cancel).await), ErrorCode::ReferenceUsed);
    assert_eq!(get_order(&api, build_order(1, 900), false).await.view.unwrap().paid, Some(Amount(5)));
    let unpaid = node.sign_order(build_order(2, 900), &derive_key(1), Action::Cancel);
    node.finalize_block(&[unpaid], Vec::new()).await;
    assert_eq!(submit_json(&node, &api, unpaid).await.unwrap().receipt.unwrap().kind, TransactionKind::Cancel);
}

#[tokio::test]
async fn test_bug_3455_node_with_a_stale_floor_refuses_a_late_retry() {
    // The fixture's floor is over 16 minutes behind the clock, and the payment is 100 s old.
    let node = TestNode::with_rules(Rules { max_lifetime_ms: 120_000, ..build_rules() });
    let [paid, retry] = [924, 1000].map(|expiry| sign_transfer(&node, build_order(1, expiry)));
    node.finalize_block(&[paid], Vec::new()).await;
    let outcomes = node.submit_batch(&node.serve_api().await, &[retry], NO_WAIT).await;
    assert_eq!(outcomes, [Outcome::Refused(Refusal::UsedReference)]);
}

/// Leaves the first 64 heights unindexed, as during a rebuild. The chain must have 64 to 79 blocks.
async fn delete_index_runs(node: &TestNode) {
    let list_runs = || {
        let entries = node.directory.path().join("data/index").read_dir().unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|extension| extension == "run")))
    };
    wait_until(async || list_runs().len() == 4).await;
    // The indexer stops, and a search that opens a deleted run drops it.
    node.ledger.flush_and_stop();
    list_runs().iter().for_each(|path| std::fs::remove_file(path).unwrap());
    _ = node.ledger.read_statement(1, 1, 1000);
}

#[tokio::test]
async fn test_bug_3453_cancel_has_no_result_while_its_reference_cannot_be_searched() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.finalize_block(&[sign_transfer(&node, build_order(1, 2))], Vec::new()).await;
    for _ in 0..69 {
        node.finalize_block(&[node.sign_transfer(1, 2, 5)], Vec::new()).await;
    }
    let cancel = node.sign_order(build_order(1, 900), &derive_key(1), Action::Cancel);
    node.finalize_block(&[cancel], Vec::new()).await;
    let url = format!("{}/v1/transactions/batch?proof=true", api.get_url());
    assert_eq!(post_list(&node, url.clone(), &[cancel]).await.1.other_receipts.len(), 1);

    delete_index_runs(&node).await;
    assert!(node.ledger.find_payments(&[build_order(1, 2).get_payment_id()]).is_err());

    let request = build_http_client().post(url).body(encode_records(&node.chain_id, 0, &[cancel]));
    let bytes = request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
    let list = &bytes[..size_of::<BinaryHeader>() + size_of::<SubmissionResult>()];
    assert_eq!(Outcome::from(decode_records::<SubmissionResult>(&node.chain_id, list).unwrap().1[0]), Outcome::Unknown);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn test_bug_3611_refusal_of_a_repeat_names_a_height_that_holds_the_settlement() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    // The other orders lengthen the time between the node's reads. They are too early, and so build no backlog.
    let build_other = |index: u128| OrderId { reference: Reference(index.to_le_bytes()), ..build_order(0, 100_000) };
    let mut batch = Vec::from_iter((1..=2000).map(|index| sign_transfer(&node, build_other(index))));
    for reference in 1..=100 {
        let height = Height::from(reference);
        let paid = [sign_transfer(&node, build_order(reference, height + 1))];
        batch[0] = sign_transfer(&node, build_order(reference, 900));
        let resend_until_refused = async {
            loop {
                match api.submit_batch(&node.chain_id, &batch, NO_WAIT).await {
                    Ok(answer) if answer.outcomes[0] != Outcome::Pending => return answer,
                    Ok(_) => {}
                    // The index may lag.
                    error => assert_eq!(get_code(error), ErrorCode::Overloaded),
                }
            }
        };
        let (answer, ()) = tokio::join!(resend_until_refused, node.finalize_block(&paid, Vec::new()));
        assert_eq!((answer.height, answer.outcomes[0]), (height, Outcome::Refused(Refusal::UsedReference)));
    }
}

/// The returned order settled in block 1, and its key is sealed.
async fn build_node_with_old_order() -> (Arc<TestNode>, Transaction) {
    let node = TestNode::new();
    let paid = sign_transfer(&node, build_order(1, 2));
    node.finalize_block(&[paid], Vec::new()).await;
    for _ in 0..69 {
        node.finalize_block(&[node.sign_transfer(1, 2, 5)], Vec::new()).await;
    }
    (node, paid)
}

#[tokio::test]
async fn test_bug_3456_node_is_not_ready_while_its_index_lags() {
    let (node, _) = build_node_with_old_order().await;
    let api = node.serve_api().await;
    wait_until(async || api.get_bytes("/health/ready").await.is_ok()).await;
    delete_index_runs(&node).await;
    let error = api.get_bytes("/health/ready").await.unwrap_err();
    assert!(error.get_code() == Some(ErrorCode::Syncing) && error.to_string().contains("not indexed"), "{error}");
}

#[tokio::test]
async fn test_bug_1970_resend_gets_a_retryable_error_while_the_index_lags() {
    let (node, paid) = build_node_with_old_order().await;
    delete_index_runs(&node).await;
    let result = node.serve_api().await.submit_batch(&node.chain_id, &[paid], NO_WAIT).await;
    assert_eq!(get_code(result), ErrorCode::Overloaded);
}

/// Has every block of `source` but the first, which a peer can still supply.
fn build_fetching_node(source: &TestNode) -> Arc<TestNode> {
    let node = TestNode::from_snapshot(source);
    for height in (2..=source.ledger.get_height()).rev() {
        node.ledger.insert_block(&source.ledger.get_block(height).unwrap().unwrap()).unwrap();
    }
    node.is_fetching_history.store(true, Ordering::SeqCst);
    node
}

#[tokio::test]
async fn test_bug_3330_node_admits_no_retry_until_it_has_fetched_the_first_block() {
    let (source, _) = build_node_with_old_order().await;
    let node = build_fetching_node(&source);
    let (api, retry) = (node.serve_api().await, sign_transfer(&node, build_order(1, 900)));
    assert_eq!(get_code(api.submit_batch(&node.chain_id, &[retry], NO_WAIT).await), ErrorCode::Overloaded);
    assert!(node.intake.lock().is_empty());

    let generated =
        sign_transfer(&node, Payment::generate(1, TRANSFER, compute_created_ms(900)).get_order_id().unwrap());
    assert_eq!(node.submit_batch(&api, &[generated], NO_WAIT).await, [Outcome::Pending]);

    node.ledger.insert_block(&source.ledger.get_block(1).unwrap().unwrap()).unwrap();
    assert_eq!(node.submit_batch(&api, &[retry], NO_WAIT).await, [Outcome::Refused(Refusal::UsedReference)]);
}

#[tokio::test]
async fn test_bug_3330_cancel_has_no_result_until_the_node_has_fetched_the_first_block() {
    let (source, _) = build_node_with_old_order().await;
    let cancel = source.sign_order(build_order(1, 900), &derive_key(1), Action::Cancel);
    source.finalize_block(&[cancel], Vec::new()).await;
    let node = build_fetching_node(&source);
    let api = node.serve_api().await;
    let (batch, _) = api.submit_list(&node.chain_id, &[cancel], true, NO_WAIT).await.unwrap();
    assert_eq!(batch.outcomes, [Outcome::Unknown]);
    node.is_fetching_history.store(false, Ordering::SeqCst);
    let (batch, _) = api.submit_list(&node.chain_id, &[cancel], true, NO_WAIT).await.unwrap();
    assert!(matches!(batch.outcomes[..], [Outcome::Executed { .. }]), "{:?}", batch.outcomes);
}

#[tokio::test]
async fn gap_that_no_peer_fills_does_not_stop_payments() {
    let (source, _) = build_node_with_old_order().await;
    let node = build_fetching_node(&source);
    let api = node.serve_api().await;
    for (reference, is_fetching, unavailable_heights) in [(2, true, vec![1]), (3, false, Vec::new())] {
        node.is_fetching_history.store(is_fetching, Ordering::SeqCst);
        node.ledger.set_unavailable_heights(unavailable_heights.into_iter().collect());
        let payment = sign_transfer(&node, build_order(200 + reference, 900));
        assert_eq!(node.submit_batch(&api, &[payment], NO_WAIT).await, [Outcome::Pending]);
    }
}
