//! Admission, resends and waiting.

use std::sync::atomic::Ordering;
use std::time::Duration;

use qledger_schema::{ErrorCode, Outcome, Refusal, TransactionRequest, TransactionState, encode_records};
use qledger_types::{Action, Hash, OrderId, Reference, TransactionBody};
use serde_json::json;

use crate::fixture::*;

const NO_WAIT: Duration = Duration::ZERO;

#[tokio::test]
async fn json_submission_waits_for_its_receipt() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let request = TransactionRequest::from_transaction(node.chain_id, &node.sign_transfer(1, 2, 5)).unwrap();
    let (status, ()) = tokio::join!(api.submit_transaction(&request, true, LONG_WAIT), node.finalize_intake(1));
    let status = status.unwrap();
    assert_eq!((status.status, status.height, status.proof.is_some()), (TransactionState::Settled, 1, true));
    let receipt = serde_json::to_value(&status.receipt).unwrap();
    assert_eq!(receipt["to_balance"], json!((INITIAL_BALANCE + 5).to_string()));
    assert_eq!(api.get_transaction(&status.id, true, NO_WAIT).await.unwrap(), status);
}

#[tokio::test]
async fn each_item_of_a_batch_gets_its_own_result() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.finalize_empty_blocks(1).await;
    let (valid, action, key) = (node.sign_transfer(1, 2, 5), Action::Transfer { to: 2, amount: 1 }, derive_key(1));
    let (mut malformed, mut forged) = (valid, node.sign_transfer(1, 2, 6));
    malformed.body.kind = 15;
    forged.signature.0[0] ^= 1;
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let sign_at =
        |created_ms| node.sign_order(OrderId { from: 1, reference: Reference([9; 16]), created_ms }, &key, action);
    let earlier = TransactionBody::new(1, key.get_public_key(), action, Reference::ZERO, 9);
    let cases = [
        (forged, Outcome::Refused(Refusal::InvalidSignature)),
        (valid, Outcome::Executed { height: 2, index: 0, status: 0 }),
        (valid, Outcome::Executed { height: 2, index: 0, status: 0 }),
        (node.sign_transfer(1, 2, u64::MAX), Outcome::Executed { height: 2, index: 1, status: 7 }),
        (sign_at(now_ms + 59_000), Outcome::Executed { height: 2, index: 2, status: 0 }),
        (sign_at(now_ms + 120_000), Outcome::Refused(Refusal::TooEarly)),
        (sign_at(u64::MAX), Outcome::Refused(Refusal::TooEarly)),
        (earlier.sign(&node.chain_id, &key), Outcome::Refused(Refusal::OldVersion)),
        (node.sign_action(1, &key, action, 1), Outcome::Expired),
        (node.sign_action(3, &key, action, 9), Outcome::Refused(Refusal::WrongKey)),
        (node.sign_action(ACCOUNT_COUNT, &key, action, 9), Outcome::Refused(Refusal::UnknownSender)),
        (malformed, Outcome::Refused(Refusal::Malformed)),
    ];
    let (transactions, expected): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    let (outcomes, ()) = tokio::join!(node.submit_batch(&api, &transactions, LONG_WAIT), node.finalize_intake(3));
    assert_eq!(outcomes, expected);
    assert_eq!(api.get_block_transactions(&node.chain_id, 2).await.unwrap().len(), 3);
}

#[tokio::test]
async fn resend_returns_the_original_result_after_rotation_and_expiry() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let transfer = node.sign_action(1, &derive_key(1), Action::Transfer { to: 2, amount: 1 }, 3);
    let rotation = node.sign_action(1, &derive_key(1), Action::RotateKey { key: derive_key(99).get_public_key() }, 3);
    node.finalize_block(&[transfer, rotation], Vec::new()).await;
    node.update_status(|status| status.intake_capacity = 0);
    let expected = [Outcome::Executed { height: 1, index: 0, status: 0 }, Outcome::Refused(Refusal::WrongKey)];
    for _ in 0..4 {
        assert_eq!(node.submit_batch(&api, &[transfer, node.sign_transfer(1, 2, 1)], NO_WAIT).await, expected);
        node.finalize_empty_blocks(1).await;
    }
    assert!(node.intake.lock().is_empty());
}

#[tokio::test]
async fn pending_resend_enters_the_lane_again_only_after_several_blocks() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let transfer = node.sign_transfer(1, 2, 5);
    for (block_count, expected_count) in [(0, 1), (0, 1), (3, 1), (3, 2), (0, 2)] {
        node.finalize_empty_blocks(block_count).await;
        assert_eq!(node.submit_batch(&api, &[transfer], NO_WAIT).await, [Outcome::Pending]);
        assert_eq!(node.intake.lock().len(), expected_count);
    }
}

#[tokio::test]
async fn test_bug_3020_resend_stays_out_of_the_lane_while_its_original_is_queued() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let transfer = node.sign_transfer(1, 2, 5);
    // The lane's oldest batch precedes the submission until the last step.
    for (queue_age_ms, block_count, expected_count) in
        [(Some(600_000), 0, 1), (Some(600_000), 6, 1), (Some(600_000), 30, 1), (None, 6, 2)]
    {
        node.update_status(|status| status.queue_age_ms = queue_age_ms);
        node.finalize_empty_blocks(block_count).await;
        assert_eq!(node.submit_batch(&api, &[transfer], NO_WAIT).await, [Outcome::Pending]);
        assert_eq!(node.intake.lock().len(), expected_count);
    }
}

#[tokio::test]
async fn forged_copy_does_not_block_the_signed_one() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let transfer = node.sign_transfer(1, 2, 5);
    let mut forged = transfer;
    forged.signature.0[0] ^= 1;
    assert_eq!(node.submit_batch(&api, &[forged], NO_WAIT).await, [Outcome::Refused(Refusal::InvalidSignature)]);
    node.submit_batch(&api, &[forged, transfer], NO_WAIT).await;
    assert_eq!(*node.intake.lock(), [transfer]);
}

#[tokio::test]
async fn full_backlog_refuses_with_a_retry_hint() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.update_status(|status| status.intake_capacity = 2);
    let transfers = [1, 2, 3].map(|amount| node.sign_transfer(1, 2, amount));
    let refused = Outcome::Refused(Refusal::BacklogFull);
    for _ in 0..2 {
        assert_eq!(node.submit_batch(&api, &transfers, NO_WAIT).await, [Outcome::Pending, Outcome::Pending, refused]);
    }
    let (http, url) = (build_http_client(), format!("{}/v1/transactions", api.get_url()));
    let request = TransactionRequest::from_transaction(node.chain_id, &transfers[2]).unwrap();
    let binary = http.post(format!("{url}/batch")).body(encode_records(&node.chain_id, 0, &transfers));
    for (request, expected_status) in [(http.post(&url).json(&request), 503), (binary, 200)] {
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), expected_status);
        assert_eq!(response.headers()["retry-after"], "1");
    }

    node.update_status(|status| status.intake_capacity = 1);
    node.is_intake_open.store(false, Ordering::SeqCst);
    assert_eq!(node.submit_batch(&api, &[transfers[2]; 2], NO_WAIT).await, [refused; 2]);
    node.is_intake_open.store(true, Ordering::SeqCst);
    assert_eq!(node.submit_batch(&api, &transfers, NO_WAIT).await, [Outcome::Pending; 3]);
    assert_eq!(*node.intake.lock(), transfers);
}

/// Block 2 arrives while the request waits, and moves the floor exactly to the second order's creation time.
#[tokio::test]
async fn test_bug_1028_block_during_admission_refuses_no_order_at_the_floor() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.finalize_empty_blocks(1).await;
    let transactions = [compute_floor_ms(2) - 1, compute_floor_ms(2)].map(|created_ms| {
        let order = OrderId { from: 1, reference: Reference([created_ms as u8; 16]), created_ms };
        node.sign_order(order, &derive_key(1), Action::Transfer { to: 2, amount: 1 })
    });
    let (outcomes, ()) = tokio::join!(node.submit_batch(&api, &transactions, LONG_WAIT), async {
        wait_until(async || node.intake.lock().len() == 2).await;
        node.finalize_empty_blocks(1).await;
        assert_eq!(node.submit_batch(&api, &transactions, NO_WAIT).await, [Outcome::Expired, Outcome::Pending]);
        node.finalize_block(&transactions[1..], Vec::new()).await;
    });
    assert_eq!(outcomes, [Outcome::Expired, Outcome::Executed { height: 3, index: 0, status: 0 }]);
}

#[tokio::test]
async fn wait_ends_at_expiry_or_at_its_deadline() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let transfers = [node.sign_action(1, &derive_key(1), Action::Transfer { to: 2, amount: 1 }, 2)];
    assert_eq!(node.submit_batch(&api, &transfers, Duration::from_millis(20)).await, [Outcome::Pending]);
    let (outcomes, ()) = tokio::join!(node.submit_batch(&api, &transfers, LONG_WAIT), node.finalize_empty_blocks(2));
    assert_eq!(outcomes, [Outcome::Expired]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_receipt_is_missed_while_blocks_race_with_requests() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    for height in 1..=40 {
        let transfers = [node.sign_transfer(1, 2, height)];
        let finalize = async {
            tokio::time::sleep(Duration::from_millis(height % 4)).await;
            node.finalize_block(&transfers, Vec::new()).await;
        };
        let (outcomes, ()) = tokio::join!(node.submit_batch(&api, &transfers, LONG_WAIT), finalize);
        assert_eq!(outcomes, [Outcome::Executed { height, index: 0, status: 0 }]);
    }
}

#[tokio::test]
async fn bad_requests_get_json_errors_that_name_the_cause() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let (http, url, transfer) = (build_http_client(), api.get_url(), node.sign_transfer(1, 2, 5));
    let post_json = |field: &str, value| {
        let mut body = json!(TransactionRequest::from_transaction(node.chain_id, &transfer).unwrap());
        body[field] = value;
        http.post(format!("{url}/v1/transactions")).json(&body)
    };
    let post_binary = |edit: fn(&mut Vec<u8>)| {
        let mut body = encode_records(&node.chain_id, 0, &[transfer]);
        edit(&mut body);
        http.post(format!("{url}/v1/transactions/batch")).body(body)
    };
    let get = |path: &str| http.get(format!("{url}{path}"));
    let cases = [
        (post_json("chain_id", json!(Hash::ZERO)), ErrorCode::WrongChain, "expected"),
        (post_json("amount", json!(5)), ErrorCode::InvalidRequest, "expected a string"),
        (post_json("amount", json!("5.0")), ErrorCode::InvalidRequest, "5.0"),
        (post_json("amount", json!("6")), ErrorCode::InvalidSignature, "signature"),
        (post_json("from", json!(3)), ErrorCode::WrongKey, "from 3"),
        (post_json("version", json!(3)), ErrorCode::MalformedTransaction, "version 3"),
        (post_json("created_ms", json!(null)), ErrorCode::MalformedTransaction, "`created_ms`"),
        (post_json("to", json!(null)), ErrorCode::MalformedTransaction, "`to`"),
        (post_json("memo", json!("x".repeat(5000))), ErrorCode::BodyTooLarge, "4096"),
        (post_binary(Vec::clear), ErrorCode::InvalidRequest, "QLTX"),
        (post_binary(|body| body[4] = 2), ErrorCode::InvalidRequest, "version is 2"),
        (post_binary(|body| body[30] ^= 1), ErrorCode::WrongChain, "chain id"),
        (post_binary(|body| body.truncate(100)), ErrorCode::InvalidRequest, "176"),
        (get("/v1/transactions/abc"), ErrorCode::InvalidRequest, "64 hexadecimal"),
        (get("/v1/accounts/x"), ErrorCode::InvalidRequest, "x"),
        (get("/v1/accounts/20"), ErrorCode::NotFound, "20 accounts"),
        (get("/v1/accounts/1?minheight=3"), ErrorCode::InvalidRequest, "minheight"),
        (get("/v1/accounts/1/statement?limit=0"), ErrorCode::InvalidRequest, "limit"),
        (get("/v1/blocks/7"), ErrorCode::NotFound, "not finalized"),
        (get("/v1/blocks/-1"), ErrorCode::InvalidRequest, "latest"),
        (get("/v1/stream?cursor=3"), ErrorCode::InvalidRequest, "HEIGHT-INDEX"),
        (get("/v1/stream?accounts=1,x"), ErrorCode::InvalidRequest, "`x`"),
        (get("/v1/swap"), ErrorCode::NotFound, "/v1/swap"),
        (http.delete(format!("{url}/v1/status")), ErrorCode::MethodNotAllowed, "DELETE"),
    ];
    for (request, code, cause) in cases {
        let (status, error) = read_error(request).await;
        assert_eq!((status, error.code), (code.get_http_status(), code), "{error}");
        assert!(error.message.contains(cause), "{error}");
    }
    assert!(node.intake.lock().is_empty());
}

/// The certified state shows a block's keys before the block is durable and published.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resend_during_its_key_rotation_names_a_height_that_holds_its_receipt() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    for height in 1..=100 {
        let action = Action::RotateKey { key: derive_key(height + 1).get_public_key() };
        let rotation = [node.sign_action(1, &derive_key(height), action, 1000)];
        let resend_until_executed = async {
            loop {
                let answer = api.submit_batch(&node.chain_id, &rotation, NO_WAIT).await.unwrap();
                if answer.outcomes != [Outcome::Pending] {
                    return answer;
                }
            }
        };
        let (answer, ()) = tokio::join!(resend_until_executed, node.finalize_block(&rotation, Vec::new()));
        let height = u64::from(height);
        assert_eq!((answer.height, answer.outcomes), (height, vec![Outcome::Executed { height, index: 0, status: 0 }]));
    }
}

#[tokio::test]
async fn state_synced_node_answers_unknown_for_executed_transactions() {
    let archive = TestNode::new();
    let rotation = Action::RotateKey { key: derive_key(99).get_public_key() };
    let executed = [archive.sign_transfer(3, 2, 5), archive.sign_action(1, &derive_key(1), rotation, 1000)];
    archive.finalize_block(&executed, Vec::new()).await;
    let synced = TestNode::from_snapshot(&archive);
    let (archive_api, synced_api) = (archive.serve_api().await, synced.serve_api().await);

    for wait in [NO_WAIT, LONG_WAIT] {
        assert_eq!(synced.submit_batch(&synced_api, &executed, wait).await, [Outcome::Unknown; 2]);
        for transaction in &executed {
            let request = TransactionRequest::from_transaction(synced.chain_id, transaction).unwrap();
            let status = synced_api.submit_transaction(&request, false, wait).await.unwrap();
            assert_eq!(status.status, TransactionState::Unknown);
            assert_eq!(synced_api.get_transaction(&status.id, false, wait).await.unwrap(), status);
        }
    }
    for outcome in archive.build_client(&[&synced_api, &archive_api], LONG_WAIT).submit_transactions(&executed).await {
        assert!(matches!(outcome, qledger_client::TransactionOutcome::Executed(_)), "{outcome:?}");
    }
    assert!(synced.intake.lock().is_empty());

    let unexecuted = [archive.sign_transfer(3, 2, 6)];
    assert_eq!(synced.submit_batch(&synced_api, &unexecuted, NO_WAIT).await, [Outcome::Pending]);
    assert_eq!(synced.intake.lock().len(), 1);
}
