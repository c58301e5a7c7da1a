//! One client against the others.

use std::time::Duration;

use qledger_api::{ApiConfig, Limits};
use qledger_client::{ConnectionOptions, RawClient};
use qledger_schema::{ErrorCode, Outcome, Refusal, StreamCursor};
use qledger_types::{Action, Transaction};

use crate::fixture::*;

const NO_WAIT: Duration = Duration::ZERO;
const OVER_BUDGET: Outcome = Outcome::Refused(Refusal::RejectionBudget);

/// Each account may have 200 rejections and 10 openings at once, and each member 400 and 15.
fn build_limits() -> Limits {
    Limits {
        account_rejections_per_second: 1.try_into().unwrap(),
        rejections_per_second: 2.try_into().unwrap(),
        account_openings_per_hour: 10.try_into().unwrap(),
        openings_per_hour: 15.try_into().unwrap(),
        ..Limits::default()
    }
}

async fn serve_two_members(node: &std::sync::Arc<TestNode>, limits: Limits) -> [RawClient; 2] {
    let (path, tokens) = (node.directory.path().join("tokens"), ["1", "2"].map(|digit| digit.repeat(32)));
    std::fs::write(&path, format!("first {}\nsecond {}\n", tokens[0], tokens[1])).unwrap();
    let address = node.start_server(ApiConfig { tokens_file: Some(path), limits, ..ApiConfig::default() }).await;
    let url = format!("http://{address}");
    tokens.map(|token| RawClient::new(&url, &ConnectionOptions { token: Some(token), ..Default::default() }).unwrap())
}

fn sign_transfers(node: &TestNode, from: u32, amount: u64, count: usize) -> Vec<Transaction> {
    (0..count).map(|_| node.sign_transfer(from, 0, amount)).collect()
}

async fn count_admitted(node: &TestNode, api: &RawClient, transactions: &[Transaction]) -> usize {
    node.submit_batch(api, transactions, NO_WAIT).await.iter().filter(|outcome| **outcome == Outcome::Pending).count()
}

#[tokio::test]
async fn stalled_search_for_invalid_signatures_delays_no_other_member() {
    let node = TestNode::new();
    let [first, second] = serve_two_members(&node, Limits { max_admitting_transactions: 1, ..Limits::default() }).await;
    let forged = [Transaction { signature: node.sign_transfer(1, 2, 1).signature, ..node.sign_transfer(1, 2, 2) }];
    let search_lock = node.search_lock.lock().await;
    let mut requests = tokio::task::JoinSet::new();
    for _ in 0..5 {
        let (first, chain_id) = (first.clone(), node.chain_id);
        requests.spawn(async move { first.submit_batch(&chain_id, &forged, NO_WAIT).await });
    }
    assert_eq!(get_code(requests.join_next().await.unwrap().unwrap()), ErrorCode::RateLimited);
    assert_eq!(count_admitted(&node, &second, &sign_transfers(&node, 2, 1, 1)).await, 1);
    drop(search_lock);
    for answer in requests.join_all().await {
        assert_eq!(answer.unwrap().outcomes, [Outcome::Refused(Refusal::InvalidSignature)]);
    }
}

#[tokio::test]
async fn member_cannot_take_every_stream_or_connection() {
    for limits in [Limits { max_streams: 8, ..Limits::default() }, Limits { max_connections: 8, ..Limits::default() }] {
        let [first, second] = serve_two_members(&TestNode::new(), limits).await;
        let mut streams = Vec::new();
        for _ in 0..6 {
            streams.push(first.open_stream(&[], StreamCursor::FIRST).await.unwrap());
        }
        assert_eq!(get_code(first.open_stream(&[], StreamCursor::FIRST).await.map(drop)), ErrorCode::Overloaded);
        second.open_stream(&[], StreamCursor::FIRST).await.unwrap();
    }
}

#[tokio::test]
async fn rejections_are_limited_per_account_and_member_but_covered_transfers_are_not() {
    let node = TestNode::new();
    let [first, second] = serve_two_members(&node, build_limits()).await;
    // Each alone is covered by the balance.
    let [from_1, from_2, from_3] = [1, 2, 3].map(|from| sign_transfers(&node, from, INITIAL_BALANCE - 1, 400));
    let outcomes = node.submit_batch(&first, &from_1, NO_WAIT).await;
    assert_eq!(outcomes, [vec![Outcome::Pending; 201], vec![OVER_BUDGET; 199]].concat());
    assert_eq!(count_admitted(&node, &first, &from_2).await, 201);
    assert!(count_admitted(&node, &first, &from_3).await < 100);
    assert!(count_admitted(&node, &second, &from_3).await >= 201);
    assert_eq!(count_admitted(&node, &first, &sign_transfers(&node, 1, 1, 1)).await, 1);
}

#[tokio::test]
async fn forged_transfers_use_no_budget() {
    let node = TestNode::new();
    let api = node.serve_with_limits(build_limits()).await;
    let transfers = sign_transfers(&node, 1, u64::MAX, 400);
    let forged = transfers[200..].iter().map(|transfer| Transaction { signature: transfers[0].signature, ..*transfer });
    assert_eq!(count_admitted(&node, &api, &forged.collect::<Vec<_>>()).await, 0);
    assert_eq!(count_admitted(&node, &api, &transfers[..200]).await, 200);
}

#[tokio::test]
async fn rejections_through_other_nodes_use_the_account_budget() {
    let node = TestNode::new();
    let api = node.serve_with_limits(build_limits()).await;
    api.get_status().await.unwrap();
    node.finalize_block(&sign_transfers(&node, 1, u64::MAX, 300), Vec::new()).await;
    wait_until(async || count_admitted(&node, &api, &sign_transfers(&node, 1, u64::MAX, 1)).await == 0).await;
    assert!(node.intake.lock().len() < 200);
    assert_eq!(count_admitted(&node, &api, &sign_transfers(&node, 1, 1, 500)).await, 500);
}

#[tokio::test]
async fn payments_funded_in_the_same_block_use_no_budget() {
    let node = TestNode::new();
    let api = node.serve_with_limits(build_limits()).await;
    node.finalize_block(&sign_transfers(&node, 1, INITIAL_BALANCE, 1), Vec::new()).await;
    let funded_here = [vec![node.sign_transfer(2, 1, 1000)], sign_transfers(&node, 1, 1, 1000)].concat();
    assert_eq!(count_admitted(&node, &api, &funded_here).await, 1001);
    node.finalize_intake(1001).await;
    // The funding enters through another node. A receipt returns each deposit shortly after its block.
    for _ in 0..5 {
        let payments = sign_transfers(&node, 1, 1, 200);
        wait_until(async || count_admitted(&node, &api, &payments).await == 200).await;
        node.finalize_block(&[vec![node.sign_transfer(2, 1, 200)], payments].concat(), Vec::new()).await;
    }
}

#[tokio::test]
async fn openings_are_limited_per_account_and_member() {
    let node = TestNode::new();
    let [first, second] = serve_two_members(&node, build_limits()).await;
    let action = Action::OpenAccount { key: derive_key(99).get_public_key(), amount: 1 };
    for (api, from, expected_count) in [(&first, 1, 10), (&first, 2, 5), (&second, 1, 0), (&second, 3, 10)] {
        let openings: Vec<_> = (0..12).map(|_| node.sign_action(from, &derive_key(from), action, 1000)).collect();
        let mut expected = vec![Outcome::Pending; expected_count];
        expected.resize(12, Outcome::Refused(Refusal::OpeningBudget));
        assert_eq!(node.submit_batch(api, &openings, NO_WAIT).await, expected);
    }
}
