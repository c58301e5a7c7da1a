use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use qledger_state::{BucketSize, Layout, LayoutExtension, Manifest, StateError};
use qledger_sync::protocol::{
    Failure, MAX_RESPONSE_BYTES, Offer, Request, Status, encode_block_range, encode_response,
};
use qledger_sync::{Server, SyncPhase, fetch_block};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis};
use qledger_types::{CertifiedHeader, Hash, LIFETIME_LIMIT, MembershipTransition, Progress, encode};

use crate::fixture::*;

fn corrupt_offers(server: &Arc<Server>, mutate: fn(&mut CertifiedHeader, &mut Progress)) -> Responder {
    build_lying_responder(server, move |request, payload| {
        let Request::Offers { .. } = request else { return Some(payload) };
        let mut offers: Vec<Offer> = borsh::from_slice(&payload).unwrap();
        for offer in &mut offers {
            if let Offer::Certified { certified, progress } = offer {
                mutate(certified, progress);
            }
        }
        Some(encode(&offers))
    })
}

fn corrupt_chunks(server: &Arc<Server>, mutate: fn(Vec<u8>) -> Option<Vec<u8>>) -> Responder {
    build_lying_responder(server, move |request, payload| match request {
        Request::Chunk { .. } => mutate(payload),
        _ => Some(payload),
    })
}

/// Sends the requests that `is_diverted` accepts to `diverted`, and the others to `default`.
fn split_requests(is_diverted: fn(&Request) -> bool, diverted: Responder, default: Responder) -> Responder {
    Arc::new(move |request| if is_diverted(&request) { diverted(request) } else { default(request) })
}

/// Each Byzantine responder, with a part of the reason for which it must be named.
async fn list_byzantine_responders(chain: &TestChain, fork: &TestChain) -> Vec<(Responder, &'static str)> {
    let (server, fork_server) = (chain.open_server(9).await, fork.open_server(8).await);
    let (honest, forked) = (build_honest_responder(&server), build_honest_responder(&fork_server));
    let stale = build_honest_responder(&chain.open_server(4).await);
    let serve_stale: Responder = Arc::new(move |request| match request {
        Request::Chunk { index, .. } => stale(Request::Chunk { height: 4, index }),
        _ => None,
    });
    let is_chunk = |request: &Request| matches!(request, Request::Chunk { .. });
    let is_download = |request: &Request| matches!(request, Request::Chunk { .. } | Request::Manifest { .. });
    let forge_transitions = |request, payload: Vec<u8>| {
        let Request::Transitions { .. } = request else { return Some(payload) };
        let mut transitions: Vec<MembershipTransition> = borsh::from_slice(&payload).unwrap();
        transitions[0].membership.validators[3].entry.stake = 1000;
        Some(encode(&transitions))
    };
    vec![
        (corrupt_chunks(&server, |chunk| Some([&[!chunk[0]], &chunk[1..]].concat())), "its root is"),
        (corrupt_chunks(&server, |chunk| Some(chunk[1..].to_vec())), "bytes, expected"),
        (split_requests(is_chunk, serve_stale, Arc::clone(&honest)), "its root is"),
        // A consistent state with a wrong root: under the true certificate, then under A's votes alone.
        (split_requests(is_download, forked, honest), "expected the certified"),
        (corrupt_offers(&fork_server, |certified, _| certified.certificate.endorsements.truncate(1)), "no quorum"),
        (corrupt_offers(&server, |certified, _| certified.certificate.value.result.state_root.0[0] ^= 1), "signature"),
        (corrupt_offers(&server, |certified, _| certified.header.height += 1_000_000), "is false"),
        (corrupt_offers(&server, |certified, _| certified.header.membership_epoch = u64::MAX), "does not have"),
        (corrupt_offers(&server, |_, progress| progress.lane_tips[1].sequence += 1), "next_progress_hash"),
        (build_lying_responder(&server, forge_transitions), "not the successor"),
        (Arc::new(|_| Some(encode_response(Status::Found, &[0xFF; 9]))), "invalid"),
    ]
}

#[tokio::test]
async fn joiner_follows_membership_changes_to_the_newest_checkpoint() {
    let chain = TestChain::new(9);
    let servers = [chain.open_server(4).await, chain.open_server(9).await];
    let transport = MockTransport::new([0, 1, 1].map(|index| build_honest_responder(&servers[index])));
    let mut options = chain.build_sync_options(None);
    options.settings.offer_wait_ms = 3_600_000;
    let mut sync = RunningSync::start(&transport, options);
    let ledger = chain.install_synced(sync.wait_for_result().await, 8);
    let progress = sync.get_progress();
    assert_eq!((progress.phase, progress.height), (SyncPhase::Finished, Some(8)));
    assert!(progress.chunk_count > 3 && progress.verified_chunk_count == progress.chunk_count, "{progress:?}");
    assert_eq!(transport.latest_epoch.load(Ordering::Relaxed), 4);
    chain.advance_ledger(&ledger, 9, false).await;
}

#[tokio::test]
async fn genesis_checkpoint_is_downloaded_before_any_block() {
    let chain = TestChain::new(0);
    let transport = MockTransport::new([build_honest_responder(&chain.open_server(0).await)]);
    chain.install_synced(RunningSync::start(&transport, chain.build_sync_options(None)).wait_for_result().await, 0);
}

#[tokio::test]
async fn each_byzantine_peer_is_named_and_replaced() {
    let (chain, fork) = (TestChain::new(9), TestChain::with_seed(8, 1000));
    let honest = build_honest_responder(&chain.open_server(9).await);
    for (byzantine_peer, expected_reason) in list_byzantine_responders(&chain, &fork).await {
        let transport = MockTransport::new([byzantine_peer]);
        let mut options = chain.build_sync_options(None);
        options.settings.offer_wait_ms = 0;
        let mut sync = RunningSync::start(&transport, options);
        wait_until(|| !sync.get_progress().faults.is_empty()).await;
        let fault = &sync.get_progress().faults[0];
        assert!(fault.reason.contains(expected_reason), "{fault:?} lacks {expected_reason:?}");
        transport.connect_peer(1, Arc::clone(&honest));
        chain.install_synced(sync.wait_for_result().await, 8);
    }
}

#[tokio::test]
async fn one_honest_peer_among_byzantine_peers_and_stalling_peers_suffices() {
    let (chain, fork) = (TestChain::new(9), TestChain::with_seed(8, 1000));
    let server = chain.open_server(9).await;
    let mut responders = vec![corrupt_chunks(&server, |_| None), Arc::new(|_| None)];
    responders
        .extend(list_byzantine_responders(&chain, &fork).await.into_iter().map(|(byzantine_peer, _)| byzantine_peer));
    responders.push(build_honest_responder(&server));
    let mut options = chain.build_sync_options(None);
    // The stalled requests never time out, so only hedging can finish the download.
    options.settings.request_timeout_ms = 3_600_000;
    let mut sync = RunningSync::start(&MockTransport::new(responders), options);
    chain.install_synced(sync.wait_for_result().await, 8);
    let fault = &sync.get_progress().faults[0];
    assert!(fault.peer == build_peer_key(0) && fault.reason.contains("stalled"), "{fault:?}");
}

/// Peer 0 offers its newest `offer_count` checkpoints of heights 8 and 4, and answers no chunk request.
/// Checks that the sync moves to height 4 of peer 1 and names only peer 0. Returns the reason of that fault.
async fn replace_stalling_holder(offer_count: usize) -> String {
    let chain = TestChain::new(8);
    let stalling = build_lying_responder(&chain.open_server(8).await, move |request, payload| match request {
        Request::Offers { .. } => {
            let offers: Vec<Offer> = borsh::from_slice(&payload).unwrap();
            Some(encode(&offers.into_iter().take(offer_count).collect::<Vec<_>>()))
        }
        Request::Chunk { .. } => None,
        _ => Some(payload),
    });
    let transport = MockTransport::new([stalling]);
    let lagging = build_honest_responder(&chain.open_server(5).await);
    let mut options = chain.build_sync_options(None);
    (options.settings.request_timeout_ms, options.settings.suspension_ms) = (2000, 3_600_000);
    let mut sync = RunningSync::start(&transport, options);
    wait_until(|| transport.count_chunk_requests() > 0).await;
    transport.connect_peer(1, lagging);
    chain.install_synced(sync.wait_for_result().await, 4);
    let faults = sync.get_progress().faults;
    assert!(matches!(&faults[..], [fault] if fault.peer == build_peer_key(0)), "{faults:?}");
    faults[0].reason.clone()
}

/// Each height has one source, so the rule for slow downloads (Y7) cannot apply.
#[tokio::test]
async fn stalling_holder_of_the_newest_checkpoint_is_replaced_after_its_timeout() {
    let reason = replace_stalling_holder(1).await;
    assert!(reason.contains("no response within 2000 ms"), "{reason}");
}

/// Height 4 has two sources, so two rules of Y7 apply: the download is slow 2000 ms after its start, and the chunk
/// request times out 2000 ms after it was sent. Scheduling determines which one names the peer.
#[tokio::test]
async fn stalling_holder_of_both_checkpoints_is_replaced_after_its_timeout() {
    let reason = replace_stalling_holder(2).await;
    match reason.strip_prefix("it is slow: 0 chunks of height 8 took ") {
        Some(duration) => assert!(duration.trim_end_matches(" ms").parse::<u64>().unwrap() > 2000, "{reason}"),
        None => assert!(reason.contains("no response within 2000 ms"), "{reason}"),
    }
}

/// Syncs on a paused clock. The first `slow_peer_count` peers answer chunk requests just within the timeout.
async fn sync_from_slow_peers(chain: &TestChain, transport: &Arc<MockTransport>, slow_peer_count: u8) -> RunningSync {
    let options = chain.build_sync_options(None);
    let delay = Duration::from_millis(options.settings.request_timeout_ms - 100);
    transport.chunk_delays.lock().extend((0..slow_peer_count).map(|index| (build_peer_key(index), delay)));
    tokio::time::pause();
    let sync = RunningSync::start(transport, options);
    wait_until(|| sync.get_progress().verified_chunk_count > 0).await;
    sync
}

#[tokio::test]
async fn slow_holder_of_the_newest_checkpoint_is_replaced_by_more_peers() {
    let chain = TestChain::new(8);
    let servers = [chain.open_server(8).await, chain.open_server(5).await];
    let transport = MockTransport::new([0, 1, 1].map(|index| build_honest_responder(&servers[index])));
    let mut sync = sync_from_slow_peers(&chain, &transport, 1).await;
    chain.install_synced(sync.wait_for_result().await, 4);
    let faults = sync.get_progress().faults;
    assert!(matches!(&faults[..], [fault] if fault.peer == build_peer_key(0) && fault.reason.contains("slow")));
}

/// The validators hold 62, 20, 11 and 7% of the stake.
#[tokio::test]
async fn checkpoint_of_a_third_of_the_stake_is_preferred_to_a_newer_one() {
    let chain = TestChain::new(8);
    let (older, newer) = (chain.open_server(5).await, chain.open_server(8).await);
    let transport = MockTransport::new([]);
    transport.connect_validator(0, build_honest_responder(&older));
    (1..3).for_each(|validator| transport.connect_validator(validator, build_honest_responder(&newer)));
    (0..4).for_each(|index| transport.connect_peer(index, build_honest_responder(&newer)));
    let mut options = chain.build_sync_options(None);
    options.settings.offer_wait_ms = u64::MAX;
    let mut sync = RunningSync::start(&transport, options);
    chain.install_synced(sync.wait_for_result().await, 4);

    transport.connect_validator(3, build_honest_responder(&newer));
    let mut options = chain.build_sync_options(None);
    options.settings.offer_wait_ms = u64::MAX;
    chain.install_synced(RunningSync::start(&transport, options).wait_for_result().await, 8);
}

#[tokio::test]
async fn slow_link_keeps_a_checkpoint_that_every_peer_has_offered() {
    let chain = TestChain::new(16);
    let (server, rotated_server) = (chain.open_server(4).await, chain.open_server(16).await);
    let transport = MockTransport::new([(); 3].map(|()| build_honest_responder(&server)));
    let mut sync = sync_from_slow_peers(&chain, &transport, 3).await;
    [1, 2].into_iter().for_each(|index| transport.connect_peer(index, build_honest_responder(&rotated_server)));
    chain.install_synced(sync.wait_for_result().await, 4);
    assert_eq!(sync.get_progress().faults, []);
}

#[tokio::test]
async fn release_timer_deletes_a_replaced_checkpoint_30_seconds_after_its_last_request() {
    let chain = TestChain::new(13);
    let ledger = chain.open_ledger(4).await;
    let server = Arc::new(Server::new(Arc::clone(&ledger)));
    let (request, checkpoint) =
        (Request::Manifest { height: 4, index: 0 }, ledger.list_checkpoints().remove(0).checkpoint);
    let (path, mapping) = (checkpoint.get_path().to_owned(), Arc::downgrade(&checkpoint));
    chain.advance_ledger(&ledger, 8, true).await;
    drop(checkpoint);
    request.open_response(&server.serve_request(build_peer_key(0), &request.encode_bytes()).into()).unwrap();
    chain.advance_ledger(&ledger, 12, true).await;

    tokio::time::pause();
    request.open_response(&server.serve_request(build_peer_key(0), &request.encode_bytes()).into()).unwrap();
    let run_timer = |seconds| tokio::time::timeout(Duration::from_secs(seconds), server.run_release_timer());
    let Err(_) = run_timer(29).await;
    assert!(mapping.strong_count() > 0 && path.exists());
    let Err(_) = run_timer(6).await;
    tokio::time::resume();
    wait_until(|| mapping.strong_count() == 0).await;
    chain.advance_ledger(&ledger, 13, true).await;
    wait_until(|| !path.exists()).await;
}

#[tokio::test]
async fn interrupted_download_resumes_and_repairs_damage() {
    let chain = TestChain::new(8);
    let ledger = chain.open_ledger(4).await;
    let server = Arc::new(Server::new(Arc::clone(&ledger)));
    let stall_late_chunks =
        |request, payload| (!matches!(request, Request::Chunk { index: 2.., .. })).then_some(payload);
    let transport = MockTransport::new([build_lying_responder(&server, stall_late_chunks)]);
    let mut sync = RunningSync::start(&transport, chain.build_sync_options(None));
    wait_until(|| sync.get_progress().verified_chunk_count == 2).await;
    sync.task.abort();
    assert!((&mut sync.task).await.is_err());

    let options = chain.build_sync_options(None);
    let file =
        std::fs::File::options().write(true).open(options.download_directory.join("checkpoint.partial")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 5000).unwrap();
    chain.advance_ledger(&ledger, 8, true).await;
    let (sender, served_indexes) = std::sync::mpsc::channel();
    let record_chunks = build_lying_responder(&server, move |request, payload| {
        if let Request::Chunk { index, .. } = request {
            sender.send(u64::from(index)).unwrap();
        }
        Some(payload)
    });
    let mut sync = RunningSync::start(&MockTransport::new([record_chunks]), options);
    chain.install_synced(sync.wait_for_result().await, 4);
    let mut served_indexes = Vec::from_iter(served_indexes.try_iter());
    served_indexes.sort_unstable();
    assert_eq!(served_indexes, Vec::from_iter((0..sync.get_progress().chunk_count).filter(|index| *index != 1)));
}

#[tokio::test]
async fn download_survives_the_rotation_of_its_checkpoint() {
    let chain = TestChain::new(16);
    for has_restarted in [false, true] {
        let ledger = chain.open_ledger(4).await;
        let server = Arc::new(Server::new(Arc::clone(&ledger)));
        let (honest, is_overloaded) = (build_honest_responder(&server), Arc::new(AtomicBool::new(true)));
        let refuse_while_overloaded = {
            let is_overloaded = Arc::clone(&is_overloaded);
            move |request| match request {
                Request::Chunk { index: 2.., .. } if is_overloaded.load(Ordering::Relaxed) => {
                    Some(encode_response(Status::Refused, b"busy"))
                }
                _ => honest(request),
            }
        };
        let transport = MockTransport::new([Arc::new(refuse_while_overloaded) as Responder]);
        let mut options = chain.build_sync_options(None);
        // The peer refuses until 12 blocks are stored, and must not be suspended if that is slow.
        options.settings.request_timeout_ms = 3_600_000;
        let mut sync = RunningSync::start(&transport, options);
        wait_until(|| sync.get_progress().verified_chunk_count == 2).await;
        // The joiner's last offers then end at height 12, and it must not choose from those.
        chain.advance_ledger(&ledger, 12, true).await;
        transport.requests.lock().clear();
        wait_until(|| transport.requests.lock().iter().any(|request| matches!(request, Request::Offers { .. }))).await;
        chain.advance_ledger(&ledger, 16, true).await;
        assert!(ledger.list_checkpoints().iter().all(|served| served.head.tip.height > 4));
        if has_restarted {
            // A new server has no lease on the old checkpoint.
            transport.connect_peer(0, build_honest_responder(&Arc::new(Server::new(ledger))));
        } else {
            is_overloaded.store(false, Ordering::Relaxed);
        }
        chain.install_synced(sync.wait_for_result().await, if has_restarted { 16 } else { 4 });
        assert_eq!(sync.get_progress().faults, []);
    }
}

#[tokio::test]
async fn catch_up_is_chosen_only_if_near_and_the_next_block_exists() {
    let chain = TestChain::new(9);
    let server = chain.open_server(9).await;
    let honest = build_honest_responder(&server);
    let is_block = |request: &Request| matches!(request, Request::Block { .. });
    let pruned =
        split_requests(is_block, Arc::new(|_| Some(encode_response(Status::Absent, &[]))), Arc::clone(&honest));
    let forging = build_lying_responder(&server, move |request, mut payload| {
        if is_block(&request) {
            *payload.last_mut().unwrap() ^= 1;
        }
        Some(payload)
    });
    let cases = [
        (8, 0, vec![&honest], false),
        (2, 6, vec![&pruned, &forging, &honest], false),
        (2, 5, vec![&honest], true),
        (2, 6, vec![&forging, &pruned], true),
    ];
    for (local_height, max_catch_up_heights, responders, expects_download) in cases {
        let mut options = chain.build_sync_options(Some(local_height));
        options.settings.max_catch_up_heights = max_catch_up_heights;
        let synced =
            RunningSync::start(&MockTransport::new(responders.into_iter().cloned()), options).wait_for_result().await;
        assert_eq!(synced.map(|synced| synced.tip.height), expects_download.then_some(8), "from {local_height}");
    }
}

#[tokio::test]
async fn node_with_a_larger_state_fetches_blocks_for_longer() {
    let chain = TestChain::new(8);
    let honest = build_honest_responder(&chain.open_server(8).await);
    let [local_ms, offered_ms] = [2, 8].map(|height| chain.get_entry(height).finalized.block.header.time_ms);
    for (account_count, expects_download) in [(2000, true), (2000 * (offered_ms - local_ms + 1), false)] {
        let mut options = chain.build_sync_options(Some(2));
        options.settings.max_catch_up_heights = 5;
        options.settings.extend_catch_up(local_ms, account_count);
        let synced = RunningSync::start(&MockTransport::new([honest.clone()]), options).wait_for_result().await;
        assert_eq!(synced.is_some(), expects_download, "{account_count} accounts");
    }
}

#[tokio::test]
async fn node_with_a_state_starts_without_a_usable_source() {
    let chain = TestChain::new(4);
    let byzantine_peer = corrupt_chunks(&chain.open_server(4).await, |_| Some(Vec::new()));
    for responders in [vec![], vec![byzantine_peer]] {
        let mut options = chain.build_sync_options(Some(0));
        options.settings.max_catch_up_heights = 0;
        options.settings.discovery_timeout_ms = if responders.is_empty() { 50 } else { 30_000 };
        let path = options.download_directory.join("checkpoint.partial");
        assert!(RunningSync::start(&MockTransport::new(responders), options).wait_for_result().await.is_none());
        assert!(!path.exists());
    }
}

#[tokio::test]
async fn source_that_disconnects_does_not_hold_back_a_node_with_a_state() {
    let chain = TestChain::new(4);
    let lagging = build_honest_responder(&chain.open_server(1).await);
    let busy = Arc::new(|_| Some(encode_response(Status::Refused, b"busy")));
    let is_manifest = |request: &Request| matches!(request, Request::Manifest { .. });
    let honest = build_honest_responder(&chain.open_server(4).await);
    let transport = MockTransport::new([split_requests(is_manifest, busy, honest)]);
    let mut options = chain.build_sync_options(Some(1));
    (options.settings.max_catch_up_heights, options.settings.request_timeout_ms) = (0, 1000);
    let mut sync = RunningSync::start(&transport, options);
    wait_until(|| sync.get_progress().phase != SyncPhase::Discovering).await;
    transport.disconnect_peer(0);
    transport.connect_peer(1, lagging);
    assert!(sync.wait_for_result().await.is_none());
}

#[tokio::test]
async fn server_answers_absent_items_and_refuses_malformed_requests() {
    let chain = TestChain::new(4);
    let server = chain.open_server(4).await;
    let (transport, peer) = (MockTransport::new([build_honest_responder(&server)]), build_peer_key(0));
    assert_eq!(fetch_block(&*transport, peer, 3).await.as_deref(), Some(&*chain.get_entry(3).finalized));
    let absent = [
        Request::Block { height: 0, index: 0 },
        Request::Block { height: 3, index: 1 },
        Request::Block { height: 3, index: u32::MAX },
        Request::Block { height: u64::MAX, index: 0 },
        Request::Batches { height: u64::MAX, hash: chain.verifier.0, count: u64::MAX },
        Request::Transitions { after_epoch: u64::MAX },
        Request::Manifest { height: 3, index: 0 },
        Request::Manifest { height: 4, index: 1 },
        Request::Chunk { height: 4, index: u32::MAX },
    ];
    for request in absent {
        assert_eq!(
            request.open_response(&server.serve_request(build_peer_key(0), &request.encode_bytes()).into()),
            Err(Failure::Absent)
        );
    }
    for (bytes, expected) in
        [(&[][..], "no version"), (&[2, 0, 0], "version is 2"), (&[1, 0, 99], "malformed"), (&[1; 5000], "5000 bytes")]
    {
        let failure = absent[0].open_response(&server.serve_request(build_peer_key(0), bytes).into()).unwrap_err();
        assert!(failure.to_string().contains(expected), "{failure}");
    }
}

/// Validators 1 and 3 hold 20 and 7% of the stake.
#[tokio::test]
async fn test_bug_709_newest_checkpoint_of_a_minority_of_the_serving_stake_is_not_selected() {
    let (chain, transport) = (TestChain::new(8), MockTransport::new([]));
    transport.connect_validator(1, build_honest_responder(&chain.open_server(5).await));
    let newer = chain.open_server(8).await;
    transport.connect_validator(3, build_honest_responder(&newer));
    transport.connect_peer(0, build_honest_responder(&newer));
    let mut options = chain.build_sync_options(None);
    options.settings.offer_wait_ms = u64::MAX;
    chain.install_synced(RunningSync::start(&transport, options).wait_for_result().await, 4);
}

#[tokio::test]
async fn test_bug_709_later_joiners_do_not_cancel_the_first_download() {
    let chain = TestChain::new(24);
    let ledger = chain.open_ledger(4).await;
    let server = Server::new(Arc::clone(&ledger));
    let is_served = |joiner, height| {
        let request = Request::Manifest { height, index: 0 };
        request.open_response(&server.serve_request(build_peer_key(joiner), &request.encode_bytes()).into()).is_ok()
    };
    for height in (4..=24).step_by(4) {
        chain.advance_ledger(&ledger, height, true).await;
        assert!(is_served(height as u8, height));
    }
    assert!(is_served(4, 4));
}

#[tokio::test]
async fn test_bug_3100_small_chunks_share_a_request() {
    let chain = TestChain::with_seed(4, MANY_BUCKETS_SEED);
    let transport = MockTransport::new([build_honest_responder(&chain.open_server(4).await)]);
    // The server ends a list after 0.1 s of this clock.
    tokio::time::pause();
    let mut sync = RunningSync::start(&transport, chain.build_sync_options(None));
    chain.install_synced(sync.wait_for_result().await, 4);
    assert!(sync.get_progress().chunk_count > BUCKET_COUNT);
    // Two full chunks, and one list of small ones for each request that may be in flight.
    assert_eq!(transport.count_chunk_requests(), 2 + 24);
}

#[tokio::test]
async fn test_bug_3501_small_chunks_arrive_from_the_holders_of_a_trusted_header() {
    let chain = TestChain::with_seed(4, MANY_BUCKETS_SEED);
    let transport = MockTransport::new([build_honest_responder(&chain.open_server(4).await)]);
    let header = chain.get_entry(3).finalized.block.header.clone();
    let peers = Arc::new(qledger_sync::TrustedPeers::from_epoch_end(transport, header));
    tokio::select! {
        _ = peers.wait_for_header() => {}
        never = peers.run_discovery() => match never {},
    }
    let mut sync = RunningSync::start(&peers, chain.build_sync_options(None));
    chain.install_synced(sync.wait_for_result().await, 4);
}

/// Both windows of a state of version 2 are full.
#[tokio::test(start_paused = true)]
async fn test_bug_3470_manifest_may_exceed_the_response_limit() {
    let build_buckets = |first_key| {
        Vec::from_iter((first_key..first_key + LIFETIME_LIMIT).map(|expiry| BucketSize { expiry, hash_count: 1 }))
    };
    let extension = Some(LayoutExtension { payment_buckets: build_buckets(1), ..Default::default() });
    let buckets = build_buckets(LIFETIME_LIMIT + 1);
    let layout = Layout { height: LIFETIME_LIMIT, account_count: ACCOUNT_COUNT, buckets, extension };
    let chunk_count = 3 + 2 * LIFETIME_LIMIT;
    let manifest = Manifest { layout, chunk_roots: vec![Hash::ZERO; chunk_count as usize] };
    let Err(StateError::RootMismatch { actual: state_root, .. }) = manifest.verify_root(&Hash::ZERO) else {
        panic!("the manifest is malformed")
    };
    let manifest = encode(&manifest);
    assert!(manifest.len() > MAX_RESPONSE_BYTES);
    let responder: Responder = Arc::new(move |request| match request {
        Request::Offers { .. } => Some(encode_response(Status::Found, &encode(&vec![Offer::Genesis]))),
        Request::Manifest { index, .. } => Some(encode_response(Status::Found, &encode_block_range(&manifest, index)?)),
        _ => None,
    });
    let chain = TestChain::new(0);
    let mut options = chain.build_sync_options(None);
    // The genesis offer stands for any state root without a certificate.
    options.genesis = Arc::new(build_genesis(&DEFAULT_STAKES, state_root, ACCOUNT_COUNT));
    let sync = RunningSync::start(&MockTransport::new([responder]), options);
    wait_until(|| sync.get_progress().chunk_count == chunk_count).await;
}

#[tokio::test]
async fn test_bug_3043_download_ends_when_block_sync_reaches_its_height() {
    let chain = TestChain::new(4);
    let transport = MockTransport::new([corrupt_chunks(&chain.open_server(4).await, |_| None)]);
    let (mut options, local_height) = (chain.build_sync_options(None), Arc::new(AtomicU64::new(1)));
    let shared_height = Arc::clone(&local_height);
    options.get_local_height = Box::new(move || Some(shared_height.load(Ordering::Relaxed)));
    (options.settings.max_catch_up_heights, options.settings.request_timeout_ms) = (0, 3_600_000);
    let path = options.download_directory.join("checkpoint.partial");
    tokio::time::pause();
    let mut sync = RunningSync::start(&transport, options);
    wait_until(|| transport.count_chunk_requests() > 0).await;
    local_height.store(3, Ordering::Relaxed);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!sync.task.is_finished() && path.exists());
    local_height.store(4, Ordering::Relaxed);
    assert!(sync.wait_for_result().await.is_none());
    assert!(!path.exists());
}

#[tokio::test]
async fn test_bug_3472_late_probes_are_limited_and_end_when_block_sync_advances() {
    let chain = TestChain::new(4);
    let stall_blocks = |request, payload| (!matches!(request, Request::Block { .. })).then_some(payload);
    let transport = MockTransport::new(vec![build_lying_responder(&chain.open_server(4).await, stall_blocks); 20]);
    let (mut options, local_height) = (chain.build_sync_options(None), Arc::new(AtomicU64::new(1)));
    let shared_height = Arc::clone(&local_height);
    options.get_local_height = Box::new(move || Some(shared_height.load(Ordering::Relaxed)));
    options.settings.request_timeout_ms = 3_600_000;
    tokio::time::pause();
    let mut sync = RunningSync::start(&transport, options);
    tokio::time::sleep(Duration::from_secs(9)).await;
    assert_eq!(transport.requests.lock().iter().filter(|request| matches!(request, Request::Block { .. })).count(), 3);
    local_height.store(2, Ordering::Relaxed);
    assert!(sync.wait_for_result().await.is_none());
}
