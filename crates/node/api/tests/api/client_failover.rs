//! Hedged and coalesced requests, and the memory of silent nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use futures_util::future::join_all;
use qledger_client::{NodeHealth, RawClient, RequestKind, TransactionOutcome};
use qledger_replica::ReplicaStatus;
use qledger_schema::COPY_HEADER;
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

/// A proxy that adds 300 ms to each request.
async fn start_distant_node(upstream: &RawClient) -> RawClient {
    let delay_request = async |request: Request, next: Next| {
        tokio::time::sleep(Duration::from_millis(300)).await;
        next.run(request).await
    };
    serve_router(build_proxy(upstream, |_, _| {}).layer(from_fn(delay_request))).await
}

#[tokio::test]
async fn test_bug_3400_only_listed_node_is_not_probed() {
    let (node, probe_count) = (TestNode::new(), Arc::new(AtomicUsize::new(0)));
    let counter = Arc::clone(&probe_count);
    let count_probe = move |request: Request, _: Next| {
        counter.fetch_add(usize::from(request.uri().path() == "/v1/status"), Ordering::SeqCst);
        std::future::pending::<StatusCode>()
    };
    let silent = serve_router(build_proxy(&node.serve_api().await, |_, _| {}).layer(from_fn(count_probe))).await;
    node.build_client(&[&silent], Duration::from_secs(1)).get_latest_header().await.unwrap_err();
    assert_eq!(probe_count.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn late_submission_goes_to_a_second_node() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let (silent, _) = start_silent_node(&api, "/v1/transactions").await;
    // The silent node must rank first.
    let distant = start_distant_node(&api).await;
    let (client, transfer) = (node.build_client(&[&silent, &distant], CALL_TIMEOUT), node.sign_transfer(1, 2, 5));
    // On a loaded machine, the survey can measure a longer round trip to the silent node than to the distant one.
    client.get_latest_header().await.unwrap();
    client.get_node_set().record_bypass(1);
    let (outcome, ()) = tokio::join!(client.submit_transaction(&transfer), node.finalize_intake(1));
    assert!(matches!(outcome, TransactionOutcome::Executed(_)), "{outcome:?}");
    assert_ne!(client.get_node_set().get_health(0), NodeHealth::Healthy);
}

/// The first node loses the submission, and the second is always overloaded.
#[tokio::test]
async fn refused_copy_is_sent_unmarked_once_the_original_may_be_lost() {
    let node = TestNode::new();
    let (api, submission_count) = (node.serve_api().await, Arc::new(AtomicUsize::new(0)));
    let intercept = move |request: Request, next: Next| {
        let is_first = request.method() == "POST" && submission_count.fetch_add(1, Ordering::SeqCst) == 0;
        async move {
            if request.headers().contains_key(COPY_HEADER) {
                let body = r#"{"error": {"code": "rate_limited", "message": "", "retry_after_ms": 250}}"#;
                return (StatusCode::TOO_MANY_REQUESTS, body).into_response();
            }
            if is_first { std::future::pending().await } else { next.run(request).await }
        }
    };
    let router = build_proxy(&api, |_, _| {}).layer(from_fn(intercept));
    let client = node.build_client(&[&serve_router(router.clone()).await, &serve_router(router).await], LONG_WAIT);
    let transfer = node.sign_transfer(1, 2, 5);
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
async fn test_bug_1043_download_goes_to_a_second_node_within_a_short_timeout() {
    let node = TestNode::new();
    let client = node.build_client(&[&node.serve_api().await, &node.serve_api().await], Duration::from_millis(2900));
    let attempt = async |index| if index == 0 { std::future::pending().await } else { Ok(index) };
    assert_eq!(client.get_node_set().run_hedged_from(0, RequestKind::Download, attempt).await.unwrap(), 1);
}

/// Submits one transfer to four nodes that never answer it. With a usual status, the third copy is sent after 4.5 s.
async fn assert_at_most_two_copies(update_status: impl FnOnce(&mut ReplicaStatus)) {
    let node = TestNode::new();
    node.update_status(update_status);
    let api = node.serve_api().await;
    let proxies = join_all((0..4).map(|_| start_silent_node(&api, "/v1/transactions"))).await;
    let client = node.build_client(&Vec::from_iter(proxies.iter().map(|(proxy, _)| proxy)), Duration::from_secs(6));
    client.submit_transaction(&node.sign_transfer(1, 2, 5)).await;
    let copy_count: usize = proxies.iter().map(|(_, count)| count.load(Ordering::SeqCst)).sum();
    assert!((1..=2).contains(&copy_count), "{copy_count} copies");
}

#[tokio::test]
async fn submission_behind_a_backlog_reaches_at_most_two_nodes() {
    assert_at_most_two_copies(|status| status.backlog_count = 10_000_000).await;
}

#[tokio::test]
async fn submission_during_a_halt_reaches_at_most_two_nodes() {
    assert_at_most_two_copies(|status| status.finality_age_ms = 2500).await;
}

#[tokio::test]
async fn faster_node_is_preferred_to_the_first_listed_one() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let distant = start_distant_node(&api).await;
    let client = node.build_client(&[&distant, &api], CALL_TIMEOUT);
    for _ in 0..5 {
        client.get_account(1).await.unwrap();
    }
    let get_url = async |node: RawClient| Ok(node.get_url().to_owned());
    assert_eq!(client.get_node_set().run_hedged(RequestKind::Read, get_url).await.unwrap(), api.get_url());
}

#[tokio::test]
async fn hedge_delay_follows_the_measured_latency_up_to_its_limit() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    for (latency_ms, expected_ms) in [(8, 60), (120, 200), (5000, 375)] {
        let client = node.build_client(&[&api], CALL_TIMEOUT);
        client.get_node_set().record_latency(RequestKind::Read, Duration::from_millis(latency_ms));
        assert_eq!(client.get_node_set().get_hedge_delay(RequestKind::Read, 0).as_millis(), expected_ms);
    }
}

#[tokio::test]
async fn concurrent_calls_share_requests_and_keep_their_own_errors() {
    let node = TestNode::new();
    let (proxy, submission_count) = start_silent_node(&node.serve_api().await, "/unused").await;
    let client = node.build_client(&[&proxy], LONG_WAIT);
    let mut transfers = Vec::from_iter((0..200).map(|_| node.sign_transfer(1, 2, 1)));
    let body = transfers[0].body;
    transfers[150] = node.sign_action(1, &derive_key(2), body.parse_action().unwrap(), 1000);
    let calls = join_all(transfers.iter().map(|transfer| client.submit_transaction(transfer)));
    let (outcomes, ()) = tokio::join!(calls, node.finalize_intake(199));
    for (index, (transfer, outcome)) in transfers.iter().zip(outcomes).enumerate() {
        match outcome {
            TransactionOutcome::Executed(receipt) => assert_eq!(receipt.id, transfer.body.compute_id(&node.chain_id)),
            outcome => assert!(index == 150 && format!("{outcome:?}").contains("does not own"), "{index}: {outcome:?}"),
        }
    }
    let request_count = submission_count.load(Ordering::SeqCst);
    assert!(request_count <= 20, "{request_count} requests");
}
