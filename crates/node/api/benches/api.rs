//! Times the API alone, over loopback, with the client in the same process and no signature checks.
//!
//! `cargo bench -p qledger-api`

#[allow(dead_code, reason = "the benchmark uses part of the tests' fixture")]
#[path = "../tests/api/fixture.rs"]
mod fixture;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use fixture::{ACCOUNT_COUNT, LONG_WAIT, TestNode, wait_until};
use futures_util::future::join_all;
use qledger_client::{RawClient, StreamEvent};
use qledger_schema::{Outcome, StreamCursor};

const BLOCK_SIZE: u32 = 300_000;
const REQUEST_SIZE: usize = 1000;
const SUBSCRIBER_COUNT: u32 = 1000;

async fn time_submissions(node: &Arc<TestNode>, api: &RawClient) {
    let transfers = node.build_unsigned_transfers(BLOCK_SIZE);
    let start = Instant::now();
    let spawn_request = |chunk: &[_]| {
        let (node, api, chunk) = (Arc::clone(node), api.clone(), chunk.to_vec());
        tokio::spawn(async move { node.submit_batch(&api, &chunk, LONG_WAIT).await })
    };
    let requests: Vec<_> = transfers.chunks(REQUEST_SIZE).map(spawn_request).collect();
    wait_until(async || node.intake.lock().len() == transfers.len()).await;
    let admission_time = start.elapsed();
    let intake = std::mem::take(&mut *node.intake.lock());
    node.finalize_block(&intake, Vec::new()).await;
    let start = Instant::now();
    let responses = join_all(requests).await;
    println!(
        "{BLOCK_SIZE} transfers: admitted in {admission_time:.0?}, answered {:.0?} after the block",
        start.elapsed()
    );
    assert!(responses.into_iter().flat_map(Result::unwrap).all(|outcome| matches!(outcome, Outcome::Executed { .. })));
}

async fn time_statement(api: &RawClient) {
    let (start, mut entry_count) = (Instant::now(), 0);
    let expected_count = api.get_account(1, false).await.unwrap().entry_count;
    while entry_count < expected_count {
        let path = format!("/v1/accounts/1/statement?format=csv&limit=50000&after_entry={entry_count}");
        entry_count += api.get_bytes(&path).await.unwrap().iter().filter(|byte| **byte == b'\n').count() as u64 - 1;
    }
    println!("statement of {entry_count} entries as CSV: {:.2?}", start.elapsed());
}

/// Each subscriber follows one account, which has 30 receipts in the block.
async fn time_streams(node: &TestNode, api: &RawClient) {
    let cursor = StreamCursor { height: node.ledger.get_height() + 1, index: 0 };
    let mut readers = Vec::new();
    for index in 0..SUBSCRIBER_COUNT {
        let mut stream = api.open_stream(&[index % ACCOUNT_COUNT], cursor).await.unwrap();
        readers.push(tokio::spawn(async move {
            let mut event_count = 0;
            while let StreamEvent::Receipt(_) = stream.read_event().await.unwrap() {
                event_count += 1;
            }
            event_count
        }));
    }
    node.finalize_block(&node.build_unsigned_transfers(15 * ACCOUNT_COUNT), Vec::new()).await;
    let start = Instant::now();
    let event_count: u32 = join_all(readers).await.into_iter().map(Result::unwrap).sum();
    println!("{SUBSCRIBER_COUNT} subscribers: {event_count} events read {:.0?} after the block", start.elapsed());
    assert_eq!(event_count, 30 * SUBSCRIBER_COUNT);
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let node = TestNode::new();
    node.verifies_signatures.store(false, Ordering::SeqCst);
    let api = node.serve_api().await;
    for _ in 0..3 {
        time_streams(&node, &api).await;
    }
    for _ in 0..5 {
        time_submissions(&node, &api).await;
    }
    while api.get_account(1, false).await.unwrap().entry_count < 1_000_000 {
        node.finalize_block(&node.build_unsigned_transfers(BLOCK_SIZE), Vec::new()).await;
    }
    for _ in 0..3 {
        time_statement(&api).await;
    }
}
