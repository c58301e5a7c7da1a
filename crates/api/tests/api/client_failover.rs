//! Hedged requests, and the memory of silent nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use qledger_client::{RawClient, TransactionOutcome};
use tempfile::TempDir;

use crate::client_state::open_client;
use crate::fixture::*;
use crate::lying_node::{build_proxy, serve_router};

/// Below the timeout of one request, so a call succeeds only if it leaves the silent node early.
const CALL_TIMEOUT: Duration = Duration::from_secs(9);

/// A proxy that never answers a path that starts with `prefix`. The counter has the number of its submissions.
async fn start_silent_node(upstream: &RawClient, prefix: &'static str) -> (RawClient, Arc<AtomicUsize>) {
    let submission_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&submission_count);
    let intercept = move |request: Request, next: Next| {
        counter.fetch_add(usize::from(request.method() == "POST"), Ordering::SeqCst);
        async move {
            if request.uri().path().starts_with(prefix) {
                std::future::pending().await
            } else {
                next.run(request).await
            }
        }
    };
    (serve_router(build_proxy(upstream, |_, _| {}).layer(from_fn(intercept))).await, submission_count)
}

#[tokio::test]
async fn late_submission_goes_to_a_second_node() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let (silent, _) = start_silent_node(&api, "/v1/transactions").await;
    let (client, transfer) = (node.build_client(&[&silent, &api], CALL_TIMEOUT), node.sign_transfer(1, 2, 5));
    let (outcome, ()) = tokio::join!(client.submit_transaction(&transfer), node.finalize_intake(1));
    assert!(matches!(outcome, TransactionOutcome::Executed(_)), "{outcome:?}");
}

#[tokio::test]
async fn silent_node_is_bypassed_and_remembered() {
    let (node, directory) = (TestNode::new(), TempDir::new().unwrap());
    let api = node.serve_api().await;
    let (silent, _) = start_silent_node(&api, "/").await;
    let open = || open_client(&node, &[&silent, &api], &directory, CALL_TIMEOUT).unwrap();
    open().get_account(1).await.unwrap();
    assert_eq!([0, 1].map(|index| open().get_node_set().is_available(index)), [false, true]);
}

#[tokio::test]
async fn submission_behind_a_backlog_reaches_at_most_two_nodes() {
    let node = TestNode::new();
    node.update_status(|status| status.backlog_count = 10_000_000);
    let api = node.serve_api().await;
    let mut proxies = Vec::new();
    for _ in 0..4 {
        proxies.push(start_silent_node(&api, "/v1/transactions").await);
    }
    // Without the backlog, the third copy is sent after 4.5 s.
    let client = node.build_client(&Vec::from_iter(proxies.iter().map(|(proxy, _)| proxy)), Duration::from_secs(6));
    client.submit_transaction(&node.sign_transfer(1, 2, 5)).await;
    let copy_count: usize = proxies.iter().map(|(_, count)| count.load(Ordering::SeqCst)).sum();
    assert!((1..=2).contains(&copy_count), "{copy_count} copies");
}
