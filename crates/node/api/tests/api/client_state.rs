//! The header that a client stores for later and concurrent clients.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::IntoResponse;
use futures_util::FutureExt;
use qledger_client::{Client, ClientError, ClientOptions, RawClient, StateLocation};
use qledger_types::{CertifiedHeader, Genesis};
use tempfile::TempDir;

use crate::client::{SHORT_TIMEOUT, finalize_epoch_end};
use crate::fixture::*;
use crate::lying_node::{build_proxy, serve_router};

pub fn open_client(
    node: &TestNode,
    nodes: &[&RawClient],
    directory: &TempDir,
    timeout: Duration,
) -> Result<Client, ClientError> {
    let urls = Vec::from_iter(nodes.iter().map(|node| node.get_url().to_owned()));
    let state = StateLocation::Directory(directory.path().into());
    Client::new(Genesis::clone(&node.genesis), &urls, ClientOptions { timeout, state, ..Default::default() })
}

#[tokio::test]
async fn later_and_concurrent_clients_do_not_move_backward() {
    let (current, lagging, directory) = (TestNode::new(), TestNode::new(), TempDir::new().unwrap());
    let (current_api, lagging_api) = (current.serve_api().await, lagging.serve_api().await);
    lagging.finalize_empty_blocks(2).await;
    current.finalize_empty_blocks(2).await;
    finalize_epoch_end(&current, 1).await;
    let open = |api, timeout| open_client(&current, &[api], &directory, timeout).unwrap();
    let concurrent = open(&lagging_api, Duration::from_secs(2));
    assert_eq!(concurrent.get_account(1).await.unwrap().height, 2);
    assert_eq!(open(&current_api, LONG_WAIT).get_account(1).await.unwrap().height, 3);
    for client in [open(&lagging_api, SHORT_TIMEOUT), concurrent] {
        assert!(matches!(client.get_account(1).await, Err(ClientError::Timeout { .. })));
    }
}

#[tokio::test]
async fn highest_answer_wins_over_the_first_listed_node() {
    let (current, lagging) = (TestNode::new(), TestNode::new());
    let client = current.build_client(&[&lagging.serve_api().await, &current.serve_api().await], LONG_WAIT);
    assert_eq!(client.get_account(1).await.unwrap().height, 0);
    current.finalize_empty_blocks(1).await;
    // An answer that a loaded machine delays does not count.
    wait_until(async || client.get_account(1).await.unwrap().height == 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_clients_never_lower_the_stored_header() {
    let (node, directory) = (TestNode::new(), TempDir::new().unwrap());
    let api = node.serve_api().await;
    let open = || open_client(&node, &[&api], &directory, LONG_WAIT).unwrap();
    let read_repeatedly = async || {
        let (client, mut height) = (open(), 0);
        while height < 20 {
            height = client.get_account(1).await.unwrap().height;
            assert!(open().get_verified_height() >= height);
        }
    };
    let finalize_blocks = async {
        for sequence in 1..=10 {
            finalize_epoch_end(&node, sequence).await;
            node.finalize_empty_blocks(1).await;
        }
    };
    tokio::join!(read_repeatedly(), read_repeatedly(), read_repeatedly(), finalize_blocks);
}

#[tokio::test]
async fn fork_fails_and_keeps_both_certificates() {
    for forked_height in [2, 3, 6] {
        let (node, forked, directory) = (TestNode::new(), TestNode::new(), TempDir::new().unwrap());
        node.finalize_block(&[node.sign_transfer(1, 2, 5)], Vec::new()).await;
        node.finalize_empty_blocks(1).await;
        forked.finalize_empty_blocks(forked_height).await;
        let (api, forked_api) = (node.serve_api().await, forked.serve_api().await);
        open_client(&node, &[&api], &directory, LONG_WAIT).unwrap().get_account(1).await.unwrap();
        let client = open_client(&node, &[&forked_api], &directory, LONG_WAIT).unwrap();
        let message = client.get_account(1).await.unwrap_err().to_string();
        let path = message.split_once("both are in ").unwrap().1.split_once(". Do not").unwrap().0;
        let mut document: serde_json::Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let [first, second]: [CertifiedHeader; 2] =
            serde_json::from_value(document["certified_headers"].take()).unwrap();
        assert_eq!(Some(first.certificate), api.get_block(2).await.unwrap().certificate);
        assert_eq!(Some(second.certificate), forked_api.get_block(second.header.height).await.unwrap().certificate);
    }
}

#[tokio::test]
async fn damaged_or_unwritable_state_is_an_error() {
    let (node, directory) = (TestNode::new(), TempDir::new().unwrap());
    let api = node.serve_api().await;
    let open = || open_client(&node, &[&api], &directory, LONG_WAIT);
    node.finalize_empty_blocks(1).await;
    open().unwrap().get_account(1).await.unwrap();
    let path = directory.path().join(node.chain_id.to_string()).join("head.jsonl");
    let text = std::fs::read_to_string(&path).unwrap();
    let edits = [("\"version\":1", "\"version\":2", "version is 2"), ("\"time_ms\":1", "\"time_ms\":2", "damaged")];
    for (old, new, expected) in edits {
        std::fs::write(&path, text.replacen(old, new, 1)).unwrap();
        let error = open().map(drop).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    std::fs::write(&path, text).unwrap();
    let client = open().unwrap();
    std::fs::remove_dir_all(path.parent().unwrap()).unwrap();
    node.finalize_empty_blocks(1).await;
    let error = client.get_account(1).await.unwrap_err();
    assert!(error.to_string().contains("cannot use the client state"), "{error}");
}

#[tokio::test]
async fn bug_511_lock_of_an_earlier_release_fails_no_call() {
    let (node, directory) = (TestNode::new(), TempDir::new().unwrap());
    let client = open_client(&node, &[&node.serve_api().await], &directory, Duration::from_secs(5)).unwrap();
    let lock = std::fs::File::create(client.get_state_directory().unwrap().join("lock")).unwrap();
    node.finalize_empty_blocks(1).await;
    lock.lock().unwrap();
    assert_eq!(client.get_account(1).await.unwrap().height, 1);
    assert!(client.get_state_directory().unwrap().join("head.jsonl").exists());
}

/// Forwards to `upstream`, except that requests whose path starts with `prefix` fail while the returned flag is set.
async fn start_failing_proxy(upstream: &RawClient, prefix: &'static str) -> (RawClient, Arc<AtomicBool>) {
    let is_failing = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&is_failing);
    let fail_request = axum::middleware::from_fn(move |request: Request, next: Next| {
        let is_refused = flag.load(Ordering::SeqCst) && request.uri().path().starts_with(prefix);
        async move { if is_refused { StatusCode::BAD_GATEWAY.into_response() } else { next.run(request).await } }
    });
    (serve_router(build_proxy(upstream, |_, _| {}).layer(fail_request)).await, is_failing)
}

/// A client has verified block 2. Then its survey is due and fails, because its only reachable node is on another branch
/// and refuses the proof. Returns the client, that branch, its API and the flag of the refusal.
async fn fail_later_survey(directory: &TempDir) -> (Client, Arc<TestNode>, RawClient, Arc<AtomicBool>) {
    let (node, forked) = (TestNode::new(), TestNode::new());
    node.finalize_block(&[node.sign_transfer(1, 2, 5)], Vec::new()).await;
    node.finalize_empty_blocks(1).await;
    let forked_api = forked.serve_api().await;
    let (first_proxy, is_first_down) = start_failing_proxy(&node.serve_api().await, "/").await;
    let (second_proxy, is_proof_refused) = start_failing_proxy(&forked_api, "/v1/ancestry").await;
    let client = open_client(&node, &[&first_proxy, &second_proxy], directory, Duration::from_secs(5)).unwrap();
    assert_eq!(client.get_account(1).await.unwrap().height, 2);
    is_first_down.store(true, Ordering::SeqCst);
    is_proof_refused.store(true, Ordering::SeqCst);
    forked.finalize_empty_blocks(6).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert!(matches!(client.get_account(1).await, Err(ClientError::Timeout { .. })));
    (client, forked, forked_api, is_proof_refused)
}

#[tokio::test]
async fn test_bug_1129_failed_survey_is_repeated_by_the_next_call() {
    let directory = TempDir::new().unwrap();
    let (client, _forked, _, is_proof_refused) = fail_later_survey(&directory).await;
    is_proof_refused.store(false, Ordering::SeqCst);
    let result = client.get_account(1).await;
    assert!(matches!(result, Err(ClientError::Conflict(_))), "{result:?}");
}

#[tokio::test]
async fn test_bug_1129_call_after_a_failed_survey_hides_no_fork() {
    let directory = TempDir::new().unwrap();
    let (client, forked, forked_api, _) = fail_later_survey(&directory).await;
    // One call runs the survey. The other does not wait for it, and must not store the later head.
    let _ = tokio::join!(client.get_account(1), client.get_account(1));
    let later_client = open_client(&forked, &[&forked_api], &directory, LONG_WAIT).unwrap();
    assert_eq!(later_client.get_verified_height(), 2);
    let result = later_client.get_account(1).await;
    assert!(matches!(result, Err(ClientError::Conflict(_))), "{result:?}");
}

#[tokio::test]
async fn test_bug_3082_client_with_a_head_reads_through_the_barrier() {
    let (current, partitioned) = (TestNode::new(), TestNode::new());
    let (current_api, partitioned_api) = (current.serve_api().await, partitioned.serve_api().await);
    partitioned.finalize_empty_blocks(1).await;
    current.finalize_empty_blocks(2).await;
    let directory = TempDir::new().unwrap();
    let open = |apis: &[&RawClient], timeout| open_client(&current, apis, &directory, timeout).unwrap();
    assert_eq!(open(&[&partitioned_api], LONG_WAIT).get_account(1).await.unwrap().height, 1);
    *partitioned.barrier_result.lock() = Err("too few validators answered".into());

    let client = open(&[&partitioned_api], Duration::from_secs(1));
    let errors = tokio::join!(
        client.get_account(1).map(Result::err),
        client.get_latest_header().map(Result::err),
        client.get_membership().map(Result::err),
        client.get_statement(1, 0, 1).map(Result::err),
        client.get_latest_supply(0).map(Result::err),
    );
    assert!(<[_; 5]>::from(errors.clone()).iter().all(Option::is_some), "{errors:?}");

    let client = open(&[&partitioned_api], LONG_WAIT);
    assert_eq!(client.with_stale_reads().get_account(1).await.unwrap().height, 1);
    assert_eq!(client.get_balance_at(1, 1).await.unwrap().height, 1);
    client.get_block_age(1).await.unwrap();
    assert_eq!(open(&[&partitioned_api, &current_api], LONG_WAIT).get_account(1).await.unwrap().height, 2);
}

#[tokio::test]
async fn test_bug_3082_refused_barrier_is_repeated() {
    let node = TestNode::new();
    node.finalize_empty_blocks(1).await;
    let (api, proxied_node) = (node.serve_api().await, Arc::clone(&node));
    let end_partition = move |request: Request, next: Next| {
        let node = Arc::clone(&proxied_node);
        async move {
            let response = next.run(request).await;
            if response.status() == StatusCode::SERVICE_UNAVAILABLE {
                node.finalize_empty_blocks(1).await;
                *node.barrier_result.lock() = Ok(2);
            }
            response
        }
    };
    let proxy = serve_router(build_proxy(&api, |_, _| {}).layer(axum::middleware::from_fn(end_partition))).await;
    let client = node.build_client(&[&proxy], LONG_WAIT);
    assert_eq!(client.get_account(1).await.unwrap().height, 1);
    *node.barrier_result.lock() = Err("too few validators answered".into());
    assert!(client.get_account(1).await.unwrap().height >= 2);
}
