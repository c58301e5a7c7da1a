//! The rate of a backfill and its effect on readiness, on a paused clock.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qledger_storage::Ledger;
use qledger_sync::protocol::{Request, Status, encode_response};
use qledger_sync::{BackfillProgress, Server, run_backfill};
use qledger_types::Height;
use qledger_types::testing::DEFAULT_STAKES;
use tokio::time::sleep;

use crate::fixture::*;

/// Above the longest idle interval of a backfill, and below half of its stall timeout.
const RETRY_DURATION: Duration = Duration::from_secs(10);
/// A ledger with few receipts writes a checkpoint at multiples of this height.
const IDLE_CHECKPOINT_INTERVAL: Height = 16 * CHECKPOINT_INTERVAL;

/// Returns a ledger without any block, at the height of the server's newest checkpoint.
async fn sync_ledger(chain: &TestChain, server: &Arc<Server>, height: Height) -> Arc<Ledger> {
    let transport = MockTransport::new([build_honest_responder(server)]);
    let synced = RunningSync::start(&transport, chain.build_sync_options(None)).wait_for_result().await;
    chain.install_synced(synced, height)
}

/// Pauses the clock. Returns a function that tells whether the backfill keeps the node unready.
fn start_backfill(chain: &TestChain, transport: &Arc<MockTransport>, ledger: &Arc<Ledger>) -> impl Fn() -> bool {
    tokio::time::pause();
    let progress = Arc::new(BackfillProgress::default());
    tokio::spawn(run_backfill(
        Arc::clone(transport),
        Arc::clone(ledger),
        chain.verifier.clone(),
        true,
        progress.clone(),
    ));
    move || progress.is_fetching(ledger, ledger.get_height())
}

/// Answers the requests that `is_withheld` selects with `status`.
fn build_withholding_responder(server: &Arc<Server>, status: Status, is_withheld: fn(Request) -> bool) -> Responder {
    let honest = build_honest_responder(server);
    Arc::new(move |request| if is_withheld(request) { Some(encode_response(status, &[])) } else { honest(request) })
}

#[tokio::test]
async fn test_bug_3041_backfill_fetches_200_blocks_per_second_from_one_peer_at_a_round_trip_of_200_ms() {
    const BLOCK_COUNT: Height = 4 * IDLE_CHECKPOINT_INTERVAL;
    let chain = TestChain::with_seed(BLOCK_COUNT, SMALL_BLOCK_SEED);
    let source = chain.open_ledger(0).await;
    for (height, entry) in (1..).zip(&chain.entries) {
        entry.batches.iter().for_each(|batch| source.store_batch(Arc::clone(batch)));
        source.queue_commit(Arc::clone(&entry.finalized), Arc::clone(&entry.tip)).unwrap();
        if height % IDLE_CHECKPOINT_INTERVAL == 0 {
            wait_until(|| source.list_checkpoints().first().is_some_and(|newest| newest.head.tip.height == height))
                .await;
        }
    }
    wait_until(|| source.get_height() == BLOCK_COUNT).await;
    let server = Arc::new(Server::new(source));
    let ledger = sync_ledger(&chain, &server, BLOCK_COUNT).await;
    let transport = MockTransport::new([build_honest_responder(&server)]);
    for delays in [&transport.block_delays, &transport.batch_delays] {
        delays.lock().insert(build_peer_key(0), Duration::from_millis(200));
    }
    let _is_fetching = start_backfill(&chain, &transport, &ledger);
    sleep(Duration::from_millis(BLOCK_COUNT * 1000 / 200)).await;
    assert_eq!((ledger.list_history_gaps(), Vec::from_iter(ledger.list_incomplete_heights())), (vec![], vec![]));
    for (height, entry) in (1..).zip(&chain.entries) {
        assert_eq!(ledger.read_block_batches(height).unwrap().as_ref(), Some(&entry.batches));
    }
}

#[tokio::test]
async fn test_bug_3085_node_is_unready_until_it_has_the_blocks_and_their_batches() {
    let chain = TestChain::new(9);
    let server = chain.open_server(9).await;
    let ledger = sync_ledger(&chain, &server, 8).await;
    let transport = MockTransport::new([build_withholding_responder(&server, Status::Refused, |_| true)]);
    let is_fetching = start_backfill(&chain, &transport, &ledger);
    assert!(is_fetching());
    sleep(RETRY_DURATION).await;
    assert!(is_fetching());
    let is_batch_request = |request| matches!(request, Request::Batches { .. });
    transport.connect_peer(0, build_withholding_responder(&server, Status::Refused, is_batch_request));
    sleep(RETRY_DURATION).await;
    assert_eq!((ledger.list_history_gaps(), is_fetching()), (vec![], true));
    transport.connect_peer(0, build_honest_responder(&server));
    sleep(RETRY_DURATION).await;
    assert_eq!((ledger.list_incomplete_heights().is_empty(), is_fetching()), (true, false));
}

#[tokio::test]
async fn node_is_ready_without_the_history_that_every_validator_lacks() {
    let chain = TestChain::new(9);
    let server = chain.open_server(9).await;
    let (ledger, transport) = (sync_ledger(&chain, &server, 8).await, MockTransport::new([]));
    let is_pruned =
        |request| matches!(request, Request::Block { height: ..4, .. } | Request::Batches { height: ..6, .. });
    for validator in 0..DEFAULT_STAKES.len() as u16 {
        transport.connect_validator(validator, build_withholding_responder(&server, Status::Absent, is_pruned));
    }
    let is_fetching = start_backfill(&chain, &transport, &ledger);
    sleep(RETRY_DURATION).await;
    assert_eq!((ledger.list_history_gaps(), is_fetching()), (vec![1..=3], false));
    assert_eq!(Vec::from_iter(ledger.list_incomplete_heights().into_iter().flatten()), [4, 5]);
    transport.connect_validator(0, build_withholding_responder(&server, Status::Refused, |_| true));
    sleep(RETRY_DURATION).await;
    assert!(!is_fetching());
}

#[tokio::test]
async fn node_is_ready_once_its_peers_have_supplied_nothing_for_the_stall_timeout() {
    let chain = TestChain::new(9);
    let server = chain.open_server(9).await;
    let (ledger, transport) = (sync_ledger(&chain, &server, 8).await, MockTransport::new([]));
    let is_fetching = start_backfill(&chain, &transport, &ledger);
    sleep(6 * RETRY_DURATION).await;
    assert!(is_fetching());
    let is_withheld = |request| matches!(request, Request::Block { height: ..4, .. } | Request::Batches { .. });
    transport.connect_peer(0, build_withholding_responder(&server, Status::Refused, is_withheld));
    sleep(2 * RETRY_DURATION).await;
    assert!(is_fetching());
    sleep(4 * RETRY_DURATION).await;
    assert_eq!((ledger.list_history_gaps(), is_fetching()), (vec![1..=3], false));
}

#[tokio::test]
async fn test_bug_3471_backfill_waits_up_to_30_seconds_for_a_validator_to_catch_up() {
    let chain = TestChain::new(4);
    let server = chain.open_server(4).await;
    for (deferral_s, stays_lagging) in [(5, false), (29, true)] {
        let ledger = chain.open_ledger(2).await;
        chain.advance_ledger(&ledger, 3, false).await;
        let transport = MockTransport::new([build_honest_responder(&server)]);
        transport.is_lagging.store(true, Ordering::Relaxed);
        let is_fetching = start_backfill(&chain, &transport, &ledger);
        tokio::time::sleep(Duration::from_secs(deferral_s)).await;
        assert!(is_fetching());
        assert!(!transport.requests.lock().iter().any(|request| matches!(request, Request::Batches { .. })));
        transport.is_lagging.store(stays_lagging, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(transport.requests.lock().iter().any(|request| matches!(request, Request::Batches { .. })));
        tokio::time::resume();
        wait_until(|| ledger.list_missing_batches(100).unwrap().is_empty()).await;
    }
}
