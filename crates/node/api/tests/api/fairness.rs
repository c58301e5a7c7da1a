//! One client against the others.

use std::cell::Cell;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qledger_api::{ApiConfig, Limits};
use qledger_client::{ConnectionOptions, RawClient};
use qledger_schema::{ErrorCode, Outcome, Refusal, StreamCursor};
use qledger_types::{Action, Transaction, TransactionBody};

use crate::fixture::clock::{set_frozen, wait_while_frozen};
use crate::fixture::*;

const NO_WAIT: Duration = Duration::ZERO;

/// Each account may have 10 openings at once, and each member 15.
fn build_limits() -> Limits {
    Limits {
        account_openings_per_hour: 10.try_into().unwrap(),
        openings_per_hour: 15.try_into().unwrap(),
        ..Limits::default()
    }
}

async fn serve_two_members(node: &std::sync::Arc<TestNode>, limits: Limits) -> [RawClient; 2] {
    let (path, tokens) = (node.directory.path().join("tokens"), ["1", "2"].map(|digit| digit.repeat(32)));
    std::fs::write(&path, format!("first {} operator\nsecond {} operator\n", tokens[0], tokens[1])).unwrap();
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
async fn account_that_runs_short_is_not_refused() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.verifies_signatures.store(false, Ordering::SeqCst);
    let template = node.sign_transfer(1, 0, 1);
    let build_transfer = |index: u64| Transaction {
        body: TransactionBody { amount: (u64::MAX - index).into(), ..template.body },
        ..template
    };
    for transfers in Vec::from_iter((0..30_000).map(build_transfer)).chunks(10_000) {
        assert_eq!(count_admitted(&node, &api, transfers).await, 10_000);
    }
}

#[tokio::test]
async fn forged_openings_use_no_budget() {
    let node = TestNode::new();
    let api = node.serve_with_limits(build_limits()).await;
    let action = Action::OpenAccount { key: derive_key(99).get_public_key(), amount: 1 };
    let openings: Vec<_> = (0..20).map(|_| node.sign_action(1, &derive_key(1), action, 1000)).collect();
    let forged = openings[10..].iter().map(|opening| Transaction { signature: openings[0].signature, ..*opening });
    assert_eq!(count_admitted(&node, &api, &forged.collect::<Vec<_>>()).await, 0);
    assert_eq!(count_admitted(&node, &api, &openings[..10]).await, 10);
}

#[tokio::test]
async fn light_member_overtakes_large_requests_and_their_excess_is_refused() {
    let node = TestNode::new();
    // One large request would fill `max_admitting_transactions` if it held its part while it is paced.
    let transactions_per_second = 1_000_000.try_into().unwrap();
    let limits = Limits { transactions_per_second, max_admitting_transactions: 16_000, ..Limits::default() };
    let [heavy, light] = serve_two_members(&node, limits).await;
    node.verifies_signatures.store(false, Ordering::SeqCst);
    let (transfers, light_transfers) = (node.build_unsigned_transfers(160_000), sign_transfers(&node, 1, 1, 2));
    assert_eq!(count_admitted(&node, &light, &light_transfers[..1]).await, 1);
    // A node without a recent block paces nothing.
    node.finalize_empty_blocks(1).await;
    wait_until(async || light.get_metrics().await.unwrap().contains("qledger_api_pacing_rate 8192")).await;

    // On the frozen clock, only the first slice of the first large request is due.
    set_frozen(true);
    let refusal_count = Cell::new(0);
    let requests = transfers.chunks(16_000).map(async |chunk| {
        if let answer @ Err(_) = heavy.submit_batch(&node.chain_id, chunk, NO_WAIT).await {
            assert_eq!(get_code(answer), ErrorCode::RateLimited);
            refusal_count.set(refusal_count.get() + 1);
        }
    });
    tokio::join!(futures_util::future::join_all(requests), async {
        wait_while_frozen(|| refusal_count.get() == 9 && node.intake.lock().len() > 1).await;
        assert_eq!(count_admitted(&node, &light, &light_transfers[1..]).await, 1);
        set_frozen(false);
    });
    let intake = node.intake.lock();
    assert_eq!((refusal_count.get(), intake.len()), (9, 2 + 16_000));
    assert_eq!(intake.iter().position(|transaction| *transaction == light_transfers[1]), Some(1 + 128));
}

/// No verification ends and no block is finalized, so a refusal that waited for either would never arrive.
#[tokio::test]
async fn refusals_of_an_excess_and_of_a_copy_precede_any_verification_or_block() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.verifies_signatures.store(false, Ordering::SeqCst);
    let (transfers, copy) = (node.build_unsigned_transfers(12_000), sign_transfers(&node, 1, 1, 1));
    let (admitted, excess) = transfers.split_at(10_000);
    let verification_lock = node.verification_lock.write().await;
    let (admitted_count, ()) = tokio::join!(count_admitted(&node, &api, admitted), async {
        wait_until(async || node.verified_count.load(Ordering::SeqCst) > 0).await;
        for (api, transactions) in [(api.with_copy_mark(true), &copy[..]), (api.clone(), excess)] {
            assert_eq!(
                get_code(api.submit_batch(&node.chain_id, transactions, LONG_WAIT).await),
                ErrorCode::RateLimited
            );
        }
        assert_eq!(node.verified_count.load(Ordering::SeqCst), 10_000);
        drop(verification_lock);
    });
    assert_eq!(admitted_count, 10_000);
    wait_until(async || api.with_copy_mark(true).submit_batch(&node.chain_id, &copy, NO_WAIT).await.is_ok()).await;
    assert_eq!(node.intake.lock().len(), 10_001);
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
