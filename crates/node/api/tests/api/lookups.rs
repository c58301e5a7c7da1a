//! Answers about ids and accounts that the ledger does not hold.

use std::time::Duration;

use qledger_client::RawClient;
use qledger_types::{Action, TransactionId};
use serde_json::{Value, json};

use crate::fixture::*;

async fn fetch_json(api: &RawClient, path: &str) -> Value {
    build_http_client().get(format!("{}/v1/{path}", api.get_url())).send().await.unwrap().json().await.unwrap()
}

async fn fetch_status(api: &RawClient, id: TransactionId) -> Value {
    let answer = fetch_json(api, &format!("transactions/{id}")).await;
    assert_eq!(answer["message"].is_string(), answer["status"] == "unknown", "{answer}");
    json!([answer["status"], answer["unknown_reason"]])
}

#[tokio::test]
async fn mistyped_id_is_neither_pending_nor_expired() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let settled = node.sign_action(1, &derive_key(1), Action::Transfer { to: 2, amount: 1 }, 2);
    let pending = node.sign_transfer(1, 2, 3);
    node.submit_batch(&api, &[settled, pending], Duration::ZERO).await;
    node.finalize_block(&[settled], Vec::new()).await;
    for height in [1, 2] {
        for (transaction, digit_index) in (0..64).flat_map(|index| [(settled, index), (pending, index)]) {
            let mut id = transaction.body.compute_id(&node.chain_id);
            id.0[digit_index / 2] ^= 1 << (4 * (digit_index % 2));
            let reason =
                if id.get_created_ms() >= compute_floor_ms(height) { "not_received" } else { "not_in_history" };
            assert_eq!(fetch_status(&api, id).await, json!(["unknown", reason]), "{id} at height {height}");
        }
        node.finalize_empty_blocks(1).await;
    }
}

#[tokio::test]
async fn received_id_is_pending_until_it_expires() {
    let node = TestNode::new();
    let (api, other_api) = (node.serve_api().await, node.serve_api().await);
    let transfer = node.sign_action(1, &derive_key(1), Action::Transfer { to: 2, amount: 1 }, 12);
    let id = transfer.body.compute_id(&node.chain_id);
    node.submit_batch(&api, &[transfer], Duration::ZERO).await;
    for _ in 0..12 {
        assert_eq!(fetch_status(&api, id).await, json!(["pending", null]));
        node.finalize_empty_blocks(1).await;
    }
    // Another body of the order may have settled, so an id is never `expired`.
    for api in [api, other_api] {
        assert_eq!(fetch_status(&api, id).await, json!(["unknown", "not_in_history"]));
    }
}

#[tokio::test]
async fn lookup_by_id_waits_for_the_receipt_or_the_floor() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let [settling, expiring] = [9, 3].map(|expiry| node.sign_action(1, &derive_key(1), Action::Cancel, expiry));
    let [settling_id, expiring_id] =
        [settling, expiring].map(|transaction| transaction.body.compute_id(&node.chain_id));
    let finalize = async {
        wait_until(async || api.get_metrics().await.unwrap().contains("\"max_waiting_transactions\"} 2\n")).await;
        node.finalize_empty_blocks(1).await;
        node.finalize_block(&[settling], Vec::new()).await;
        node.finalize_empty_blocks(1).await;
    };
    let [first, second] = [&settling_id, &expiring_id].map(|id| api.get_transaction(id, false, LONG_WAIT));
    let (settled, expired, ()) = tokio::join!(first, second, finalize);
    assert_eq!(settled.unwrap().receipt.unwrap().height, 2);
    assert_eq!(expired.unwrap().unknown_reason, Some(qledger_schema::UnknownReason::NotInHistory));
}

#[tokio::test]
async fn id_of_a_future_release_is_not_reported_as_final() {
    let node = TestNode::new();
    node.finalize_empty_blocks(1).await;
    assert_eq!(
        fetch_status(&node.serve_api().await, TransactionId::new(0, &[1; 24])).await,
        json!(["unknown", "not_received"])
    );
}

#[tokio::test]
async fn node_without_the_blocks_names_its_missing_history() {
    let archive = TestNode::new();
    let action = Action::Transfer { to: 2, amount: 1 };
    let transfers = [1, 1000].map(|expiry_height| archive.sign_action(1, &derive_key(1), action, expiry_height));
    archive.finalize_block(&transfers, Vec::new()).await;
    let api = TestNode::from_snapshot(&archive).serve_api().await;
    for transfer in transfers {
        let status = fetch_status(&api, transfer.body.compute_id(&archive.chain_id)).await;
        assert_eq!(status, json!(["unknown", "history_unavailable"]));
    }
}

#[tokio::test]
async fn absent_account_has_a_proof_of_the_account_count() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.finalize_block(&[node.sign_transfer(1, 2, 3)], Vec::new()).await;
    let proof = fetch_json(&api, "accounts/0?proof=true").await["proof"].take();
    assert_eq!(proof["accounts"]["record_count"], ACCOUNT_COUNT);
    for path in ["accounts/20", "accounts/4294967295?proof=true", "accounts/21/statement"] {
        let answer = fetch_json(&api, path).await;
        assert_eq!(answer["error"]["code"], "not_found");
        assert_eq!(answer["absence"], json!({"height": 1, "proof": proof}), "{path}");
    }
}
