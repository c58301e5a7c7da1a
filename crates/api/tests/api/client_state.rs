//! The header that a client stores for later and concurrent clients.

use std::time::Duration;

use qledger_client::{Client, ClientError, ClientOptions, RawClient, StateLocation};
use qledger_types::{CertifiedHeader, Genesis};
use tempfile::TempDir;

use crate::client::{SHORT_TIMEOUT, finalize_epoch_end};
use crate::fixture::*;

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
    let edits =
        [("\"version\":1", "\"version\":2", "version is 2"), ("\"time_ms\":1000", "\"time_ms\":1001", "damaged")];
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
async fn bug_511_only_the_lock_of_an_earlier_release_fails_a_call() {
    let (node, directory) = (TestNode::new(), TempDir::new().unwrap());
    let client = open_client(&node, &[&node.serve_api().await], &directory, Duration::from_secs(5)).unwrap();
    let lock = std::fs::File::create(client.get_state_directory().unwrap().join("lock")).unwrap();
    node.finalize_empty_blocks(1).await;
    lock.lock_shared().unwrap();
    assert_eq!(client.get_account(1).await.unwrap().height, 1);
    lock.lock().unwrap();
    node.finalize_empty_blocks(1).await;
    let error = client.get_account(1).await.unwrap_err();
    assert!(error.to_string().contains("another process holds `lock`"), "{error}");
}
