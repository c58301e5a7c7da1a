use std::sync::Arc;

use qledger_storage::Ledger;
use qledger_sync::protocol::{Request, Status, encode_response};
use qledger_sync::{Server, run_backfill};
use qledger_types::{Batch, FinalizedBlock, MembershipTransition, encode};

use crate::fixture::*;

/// Forges what no hash covers: signatures.
fn build_signature_forger(server: &Arc<Server>) -> Responder {
    build_lying_responder(server, |request, mut payload| {
        if let Request::Block { .. } = request {
            let mut finalized: FinalizedBlock = borsh::from_slice(&payload[4..]).unwrap();
            finalized.certificate.endorsements[0].signature.0[0] ^= 1;
            return qledger_sync::protocol::encode_block_range(&encode(&finalized), 0);
        }
        if let Request::Transitions { .. } = request {
            let mut transitions: Vec<MembershipTransition> = borsh::from_slice(&payload).unwrap();
            transitions[0].certified.certificate.endorsements[0].signature.0[0] ^= 1;
            return Some(encode(&transitions));
        }
        if let Request::Evidence { .. } = request {
            *payload.last_mut()? ^= 1;
            return Some(payload);
        }
        let batches: Vec<Batch> = borsh::from_slice(&payload).unwrap();
        payload[4 + encode(&batches[0].get_header().content).len()] ^= 1;
        Some(payload)
    })
}

/// Serves the valid items of height 9, whatever is requested.
fn build_wrong_height_responder(chain: &TestChain, server: &Arc<Server>) -> Responder {
    let (honest, hash) = (build_honest_responder(server), chain.get_entry(9).batches[0].compute_hash());
    Arc::new(move |request| match request {
        Request::Batches { count, .. } => honest(Request::Batches { height: 9, hash, count }),
        _ => honest(Request::Block { height: 9, index: 0 }),
    })
}

#[tokio::test]
async fn missing_batches_are_fetched_despite_byzantine_peers() {
    let chain = TestChain::new(9);
    let server = chain.open_server(9).await;
    let ledger = chain.open_ledger(2).await;
    chain.advance_ledger(&ledger, 7, false).await;
    assert_eq!(ledger.list_missing_batches(100).unwrap().len(), 5);
    let responders = [
        build_honest_responder(&server),
        build_signature_forger(&server),
        build_wrong_height_responder(&chain, &server),
    ];
    let verifier = chain.verifier.clone();
    let task = tokio::spawn(run_backfill(
        MockTransport::new(responders),
        Arc::clone(&ledger),
        verifier,
        false,
        Arc::default(),
    ));
    wait_until(|| ledger.list_missing_batches(100).unwrap().is_empty()).await;
    task.abort();
    for height in 1..=7 {
        assert_eq!(ledger.read_block_batches(height).unwrap().as_ref(), Some(&chain.get_entry(height).batches));
    }
}

#[tokio::test]
async fn archive_fetches_the_history_before_its_state_sync_despite_byzantine_peers() {
    let chain = TestChain::new(9);
    let server = chain.open_server(9).await;
    let transport = MockTransport::new([build_honest_responder(&server)]);
    let synced = RunningSync::start(&transport, chain.build_sync_options(None)).wait_for_result().await;
    let ledger = chain.install_synced(synced, 8);
    assert_eq!(ledger.list_history_gaps(), [1..=8]);
    transport.connect_peer(1, build_signature_forger(&server));
    transport.connect_peer(2, build_wrong_height_responder(&chain, &server));
    let verifier = chain.verifier.clone();
    let task = tokio::spawn(run_backfill(transport, Arc::clone(&ledger), verifier, true, Arc::default()));
    wait_until(|| (1..=8).all(|height| ledger.read_block_batches(height).unwrap().is_some())).await;
    task.abort();
    for (height, entry) in (1..=8).zip(&chain.entries) {
        assert_eq!(ledger.get_block(height).unwrap().as_ref(), Some(&entry.finalized));
        assert_eq!(ledger.read_block_batches(height).unwrap().as_ref(), Some(&entry.batches));
    }
}

#[tokio::test]
async fn damaged_transitions_and_evidence_are_fetched_again_despite_a_byzantine_peer() {
    let chain = TestChain::new(9);
    let source = chain.open_ledger(9).await;
    let server = Arc::new(Server::new(Arc::clone(&source)));
    let options = chain.build_ledger_options();
    let ledger = Ledger::open(options.clone()).unwrap().unwrap();
    chain.advance_ledger(&ledger, 8, true).await;
    drop(ledger);
    let path = options.directory.get_path().join("membership.log");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
    std::fs::write(&path, bytes).unwrap();
    let ledger = Ledger::open(options).unwrap().unwrap();
    assert_eq!((ledger.find_missing_transition(), ledger.list_evidence()), (Some(1), Vec::new()));

    // The rotation asks peer 1 first.
    let transport = MockTransport::new([build_honest_responder(&server), build_signature_forger(&server)]);
    let verifier = chain.verifier.clone();
    let task = tokio::spawn(run_backfill(transport, Arc::clone(&ledger), verifier, false, Arc::default()));
    wait_until(|| ledger.find_missing_transition().is_none() && ledger.has_evidence(EVIDENCE_HEIGHT)).await;
    task.abort();
    assert_eq!(ledger.list_transitions(0, 9).unwrap(), source.list_transitions(0, 3).unwrap());
    assert_eq!(ledger.list_evidence(), source.list_evidence());
}

#[tokio::test]
async fn evidence_before_a_state_sync_is_fetched() {
    let chain = TestChain::new(9);
    let transport = MockTransport::new([build_honest_responder(&chain.open_server(9).await)]);
    let synced = RunningSync::start(&transport, chain.build_sync_options(None)).wait_for_result().await;
    let ledger = chain.install_synced(synced, 8);
    assert_eq!(ledger.list_evidence(), []);
    // Backfill also requests the last day's blocks, and the evidence must not wait for them.
    transport.block_delays.lock().insert(build_peer_key(0), std::time::Duration::from_secs(3600));
    let verifier = chain.verifier.clone();
    let task = tokio::spawn(run_backfill(transport, Arc::clone(&ledger), verifier, false, Arc::default()));
    wait_until(|| ledger.has_evidence(EVIDENCE_HEIGHT)).await;
    task.abort();
    assert_eq!(ledger.list_history_gaps(), [1..=8]);
}

#[tokio::test]
async fn damaged_oldest_block_is_fetched_again() {
    let chain = TestChain::new(3);
    let (server, mut options) = (chain.open_server(3).await, chain.build_ledger_options());
    options.settings.block_cache_bytes = 0;
    let path = options.directory.get_path().join("blocks/000000000001.open");
    let ledger = Ledger::open(options).unwrap().unwrap();
    chain.advance_ledger(&ledger, 3, true).await;
    let file = std::fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 100_000).unwrap();
    assert_eq!(ledger.get_block(1).unwrap(), None);
    let transport = MockTransport::new([build_honest_responder(&server)]);
    let task =
        tokio::spawn(run_backfill(transport, Arc::clone(&ledger), chain.verifier.clone(), false, Arc::default()));
    wait_until(|| ledger.get_block(1).unwrap().as_ref() == Some(&chain.get_entry(1).finalized)).await;
    task.abort();
}

#[tokio::test]
async fn test_bug_302_batches_are_fetched_above_a_gap_that_stays_open() {
    let chain = TestChain::new(9);
    let server = chain.open_server(9).await;
    let transport = MockTransport::new([build_honest_responder(&server)]);
    let synced = RunningSync::start(&transport, chain.build_sync_options(None)).wait_for_result().await;
    let (ledger, honest) = (chain.install_synced(synced, 8), build_honest_responder(&server));
    let pruned: Responder = Arc::new(move |request| match request {
        Request::Block { height: ..5, .. } => Some(encode_response(Status::Absent, &[])),
        _ => honest(request),
    });
    let transport = MockTransport::new([Arc::clone(&pruned)]);
    // Validator 1 has under a third of the stake, and claims that block 5 has one batch.
    let forge_sequences = |request, payload| match request {
        Request::ParentSequences { .. } => Some(encode(&vec![14_u64])),
        _ => Some(payload),
    };
    let (forger, fallback) = (build_lying_responder(&server, forge_sequences), Arc::clone(&pruned));
    let is_forged = |request| matches!(request, Request::ParentSequences { .. });
    transport.connect_validator(
        1,
        Arc::new(move |request| if is_forged(request) { forger(request) } else { fallback(request) }),
    );
    let task = tokio::spawn(run_backfill(
        Arc::clone(&transport),
        Arc::clone(&ledger),
        chain.verifier.clone(),
        false,
        Arc::default(),
    ));
    wait_until(|| (6..=8).all(|height| ledger.read_block_batches(height).unwrap().is_some())).await;
    assert_eq!(ledger.read_block_batches(5).unwrap(), None);
    transport.connect_validator(0, pruned);
    wait_until(|| ledger.list_incomplete_heights().is_empty()).await;
    task.abort();
    for height in 5..=8 {
        assert_eq!(ledger.read_block_batches(height).unwrap().as_ref(), Some(&chain.get_entry(height).batches));
    }
}

#[tokio::test]
async fn test_bug_308_evidence_is_fetched_from_peers_that_pruned_its_block() {
    let chain = TestChain::new(9);
    let source = chain.open_ledger(9).await;
    let server = Arc::new(Server::new(Arc::clone(&source)));
    let transport = MockTransport::new([build_honest_responder(&server)]);
    let synced = RunningSync::start(&transport, chain.build_sync_options(None)).wait_for_result().await;
    let ledger = chain.install_synced(synced, 8);
    assert_eq!(Vec::from_iter(ledger.list_missing_evidence().unwrap().into_keys()), [EVIDENCE_HEIGHT]);
    let forger = build_signature_forger(&server);
    // The rotation asks peer 1 first.
    let responders = [build_honest_responder(&server), forger].map(|responder| -> Responder {
        Arc::new(move |request| match request {
            Request::Block { .. } => Some(encode_response(Status::Absent, &[])),
            _ => responder(request),
        })
    });
    let task = tokio::spawn(run_backfill(
        MockTransport::new(responders),
        Arc::clone(&ledger),
        chain.verifier.clone(),
        false,
        Arc::default(),
    ));
    wait_until(|| ledger.has_evidence(EVIDENCE_HEIGHT)).await;
    task.abort();
    assert_eq!((ledger.list_evidence(), ledger.list_history_gaps()), (source.list_evidence(), vec![1..=8]));
}

#[tokio::test]
async fn test_bug_320_blocks_are_fetched_from_the_only_peer_of_250_that_has_them() {
    let chain = TestChain::new(9);
    let honest = build_honest_responder(&chain.open_server(9).await);
    let transport = MockTransport::new([honest]);
    let synced = RunningSync::start(&transport, chain.build_sync_options(None)).wait_for_result().await;
    let ledger = chain.install_synced(synced, 8);
    (1..250).for_each(|index| transport.connect_peer(index, Arc::new(|_| Some(encode_response(Status::Absent, &[])))));
    let task = tokio::spawn(run_backfill(
        Arc::clone(&transport),
        Arc::clone(&ledger),
        chain.verifier.clone(),
        true,
        Arc::default(),
    ));
    wait_until(|| ledger.list_history_gaps().is_empty()).await;
    task.abort();
    let request_count =
        transport.requests.lock().iter().filter(|request| matches!(request, Request::Block { .. })).count();
    assert!(request_count <= 250 + 2 * 8, "{request_count}");
}

#[tokio::test]
async fn test_bug_803_slow_peer_is_not_asked_again_while_others_have_the_blocks() {
    let chain = TestChain::new(9);
    let honest = build_honest_responder(&chain.open_server(9).await);
    let transport = MockTransport::new([Arc::clone(&honest)]);
    let synced = RunningSync::start(&transport, chain.build_sync_options(None)).wait_for_result().await;
    let (ledger, (sender, slow_heights)) = (chain.install_synced(synced, 8), std::sync::mpsc::channel());
    let respond_slowly = move |request| {
        if let Request::Block { height, .. } = request {
            sender.send(height).unwrap();
        }
        honest(request)
    };
    // The rotation asks peer 1 first.
    transport.connect_peer(1, Arc::new(respond_slowly));
    transport.block_delays.lock().insert(build_peer_key(1), std::time::Duration::from_secs(8));
    tokio::time::pause();
    let task = tokio::spawn(run_backfill(transport, Arc::clone(&ledger), chain.verifier.clone(), true, Arc::default()));
    wait_until(|| ledger.list_history_gaps().is_empty()).await;
    task.abort();
    // Blocks 7 to 4 are requested before the other peer's first reply.
    let slow_heights: Vec<_> = slow_heights.try_iter().collect();
    assert!(slow_heights[0] == 8 && slow_heights.iter().all(|height| *height >= 4), "{slow_heights:?}");
}
