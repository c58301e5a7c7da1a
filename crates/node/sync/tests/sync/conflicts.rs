//! A second network that runs on the keys of a former membership.

use std::sync::Arc;

use qledger_storage::Ledger;
use qledger_sync::protocol::Request;
use qledger_sync::{Conflict, ConflictKind, Server, Transport, TrustedPeers, contains_header, watch_conflicts};
use qledger_types::{CertifiedHeader, TrustedHeader, encode};

use crate::fixture::*;

async fn find_conflict(ledger: &Arc<Ledger>, server: &Arc<Server>, chain: &TestChain) -> (u64, u64, ConflictKind) {
    let transport = MockTransport::new([build_honest_responder(server)]);
    let watch = watch_conflicts(&*transport, ledger, chain.verifier.clone(), |_| true);
    let Conflict { epoch, height, kind, .. } = tokio::time::timeout(TEST_TIMEOUT, watch).await.unwrap();
    (epoch, height, kind)
}

/// A ledger at the newest checkpoint of `server`, without any block.
async fn sync_ledger(chain: &TestChain, server: &Arc<Server>, height: u64) -> Arc<Ledger> {
    let transport = MockTransport::new([build_honest_responder(server)]);
    chain.install_synced(RunningSync::start(&transport, chain.build_sync_options(None)).wait_for_result().await, height)
}

#[tokio::test]
async fn a_download_is_abandoned_once_a_transition_refutes_its_offer() {
    let (chain, fork) = (TestChain::new(5), TestChain::with_seed(8, STATIC_SEED));
    let (honest, fork_server) = (build_honest_responder(&chain.open_server(5).await), fork.open_server(8).await);
    let stall_chunks = |request, payload| (!matches!(request, Request::Chunk { .. })).then_some(payload);
    let transport = MockTransport::new([build_lying_responder(&fork_server, stall_chunks)]);
    let mut sync = RunningSync::start(&transport, chain.build_sync_options(None));
    wait_until(|| transport.count_chunk_requests() > 0).await;
    transport.connect_peer(1, honest);
    chain.install_synced(sync.wait_for_result().await, 4);
    let fault = &sync.get_progress().faults[0];
    assert!(fault.reason.contains("conflicting history"), "{fault:?}");
}

#[tokio::test]
async fn an_old_disk_accepts_only_a_state_that_continues_its_transitions() {
    let (chain, fork) = (TestChain::new(4), TestChain::with_seed(8, STATIC_SEED));
    let transport = MockTransport::new([build_honest_responder(&fork.open_server(8).await)]);
    let mut options = chain.build_sync_options(Some(4));
    options.transitions = chain.open_ledger(4).await.list_transitions(0, 9).unwrap();
    options.settings.max_catch_up_heights = 0;
    let sync = RunningSync::start(&transport, options);
    wait_until(|| !sync.get_progress().faults.is_empty() || transport.count_chunk_requests() > 0).await;
    assert_eq!(transport.count_chunk_requests(), 0);
    assert!(sync.get_progress().faults[0].reason.contains("epoch 0 ended at height 3"));
}

#[tokio::test]
async fn each_side_of_a_conflict_is_classified_also_without_blocks() {
    let (chain, fork) = (TestChain::new(8), TestChain::with_seed(5, STATIC_SEED));
    let (ledger, fork_ledger) = (chain.open_ledger(8).await, fork.open_ledger(5).await);
    let [server, fork_server] = [&ledger, &fork_ledger].map(|ledger| Arc::new(Server::new(Arc::clone(ledger))));
    assert_eq!(find_conflict(&ledger, &fork_server, &chain).await, (0, 5, ConflictKind::FormerKeys));
    assert_eq!(find_conflict(&fork_ledger, &server, &chain).await, (0, 3, ConflictKind::CurrentKeys));
    let pruned_server = Arc::new(Server::new(sync_ledger(&chain, &server, 8).await));
    assert_eq!(find_conflict(&fork_ledger, &pruned_server, &chain).await, (0, 3, ConflictKind::CurrentKeys));
    assert_eq!(find_conflict(&fork.open_ledger(2).await, &server, &chain).await, (0, 2, ConflictKind::CurrentKeys));
    let rotating_fork = TestChain::with_seed(8, 1000);
    let expected = (0, 3, ConflictKind::DifferentTransitions { end_time_ms: 3 * BLOCK_INTERVAL_MS });
    assert_eq!(find_conflict(&ledger, &rotating_fork.open_server(8).await, &chain).await, expected);
}

#[tokio::test]
async fn lagging_leading_and_uncertified_peers_are_no_conflict() {
    let (chain, fork) = (TestChain::new(7), TestChain::with_seed(5, STATIC_SEED));
    let remove_votes = |request, payload: Vec<u8>| {
        let Request::Header { .. } = request else { return Some(payload) };
        let mut certified: CertifiedHeader = borsh::from_slice(&payload).unwrap();
        certified.certificate.endorsements.truncate(1);
        Some(encode(&certified))
    };
    let transport = MockTransport::new([
        build_honest_responder(&chain.open_server(2).await),
        build_honest_responder(&chain.open_server(7).await),
        build_lying_responder(&fork.open_server(5).await, remove_votes),
    ]);
    let ledger = chain.open_ledger(5).await;
    let count_digests =
        || transport.requests.lock().iter().filter(|request| matches!(request, Request::Digest { .. })).count();
    tokio::select! {
        conflict = watch_conflicts(&*transport, &ledger, chain.verifier.clone(), |_| true) => panic!("{conflict}"),
        // A peer is asked again only after its comparison has ended.
        () = wait_until(|| count_digests() >= 6) => {}
    }
}

#[tokio::test]
async fn only_the_history_with_the_trusted_header_is_followed_and_accepted() {
    let (chain, fork) = (TestChain::new(8), TestChain::with_seed(8, STATIC_SEED));
    let (server, fork_server) = (chain.open_server(8).await, fork.open_server(8).await);
    let transport = MockTransport::new([&fork_server, &server].map(build_honest_responder));
    let peers =
        TrustedPeers::new(transport, TrustedHeader { height: 7, block_hash: chain.get_entry(7).tip.block_hash });
    let header = tokio::select! {
        header = peers.wait_for_header() => header,
        never = peers.run_discovery() => match never {},
    };
    assert_eq!(peers.list_peers(), [build_peer_key(1)]);
    for peer_index in [0, 1] {
        let ledger = chain.open_ledger(0).await;
        peers.commit_blocks(build_peer_key(peer_index), &ledger).await.unwrap();
        // The histories share block 1.
        let expected_height = if peer_index == 1 { 7 } else { 1 };
        assert_eq!(ledger.get_head().tip.block_hash, chain.get_entry(expected_height).tip.block_hash);
    }
    for (source, expected) in [(&fork, false), (&chain, true)] {
        assert_eq!(contains_header(&*source.open_ledger(7).await, header), Ok(expected));
    }
    let ledgers = [sync_ledger(&chain, &server, 8).await, sync_ledger(&fork, &fork_server, 8).await];
    // Block 3 ends the epoch whose keys sign the fork.
    for header in (3..=8).map(|height| &chain.get_entry(height).finalized.block.header) {
        assert_eq!(ledgers.each_ref().map(|ledger| contains_header(ledger, header).unwrap()), [true, false]);
    }
}

#[tokio::test]
async fn test_bug_911_peer_that_relays_the_trusted_header_supplies_no_false_block() {
    let (chain, fork) = (TestChain::new(8), TestChain::with_seed(8, STATIC_SEED));
    let [true_responder, false_responder] =
        [&chain.open_server(8).await, &fork.open_server(8).await].map(build_honest_responder);
    let relay: Responder = Arc::new(move |request| match request {
        Request::Header { height: 6 } => true_responder(request),
        _ => false_responder(request),
    });
    let header = chain.get_entry(6).finalized.block.header.clone();
    let peers = TrustedPeers::from_epoch_end(MockTransport::new([relay]), header);
    tokio::select! {
        _ = peers.wait_for_header() => {}
        never = peers.run_discovery() => match never {},
    }
    let ledger = chain.open_ledger(0).await;
    peers.commit_blocks(peers.list_peers()[0], &ledger).await.unwrap();
    assert_eq!(ledger.get_height(), 0);
}

#[tokio::test]
async fn test_bug_935_only_a_hash_chain_links_a_header_to_a_tip() {
    let (chain, fork) = (TestChain::new(8), TestChain::with_seed(8, STATIC_SEED));
    let servers = [fork.open_server(8).await, chain.open_server(8).await];
    // The peer count, the header's chain and height, and the result for the tip at height 7.
    for (peer_count, source, height, expected) in
        [(2, &chain, 2, true), (2, &chain, 7, true), (2, &chain, 8, false), (2, &fork, 2, false), (1, &chain, 2, false)]
    {
        let transport = MockTransport::new(servers[..peer_count].iter().map(build_honest_responder));
        let (header, tip) = (&source.get_entry(height).finalized.block.header, &chain.get_entry(7).tip);
        let stall_timeout = if expected { TEST_TIMEOUT } else { std::time::Duration::from_secs(1) };
        let lowest = qledger_sync::find_lowest_ancestor(&*transport, height, tip, stall_timeout).await;
        assert_eq!(lowest.block_hash == header.compute_hash(), expected, "{height}");
    }
}
