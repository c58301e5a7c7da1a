//! Concurrent lookups must not each open a connection (K27).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use futures_util::future::join_all;
use qledger_client::Payment;

use crate::fixture::*;
use crate::lying_node::{build_proxy, serve_router};

const CALL_COUNT: u64 = 200;
const MAX_LOOKUP_COUNT: usize = 64;

#[tokio::test]
async fn test_bug_711_concurrent_lookups_are_limited() {
    let node = TestNode::new();
    let transactions = Vec::from_iter((1..=CALL_COUNT).map(|amount| node.sign_transfer(1, 2, amount)));
    node.finalize_block(&transactions, Vec::new()).await;
    let (open_count, peak_count) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let recorded_peak_count = Arc::clone(&peak_count);
    let delay_lookup = move |request: Request, next: Next| {
        let (open_count, peak_count) = (Arc::clone(&open_count), Arc::clone(&recorded_peak_count));
        async move {
            if request.uri().path() == "/v1/orders/lookup" {
                peak_count.fetch_max(open_count.fetch_add(1, SeqCst) + 1, SeqCst);
                tokio::time::sleep(Duration::from_millis(200)).await;
                open_count.fetch_sub(1, SeqCst);
            }
            next.run(request).await
        }
    };
    let api = node.serve_api().await;
    let proxy = serve_router(build_proxy(&api, |_, _| {}).layer(from_fn(delay_lookup))).await;
    let client = node.build_client(&[&proxy], LONG_WAIT);
    let payments = Vec::from_iter(transactions.iter().filter_map(|transaction| Payment::from_body(&transaction.body)));
    for outcome in join_all(payments.iter().map(|payment| client.find_outcome(payment))).await {
        assert!(outcome.unwrap().unwrap().is_settled());
    }
    let peak_count = peak_count.load(SeqCst);
    assert!((1..=MAX_LOOKUP_COUNT).contains(&peak_count), "{peak_count} lookups were open at once");
}
