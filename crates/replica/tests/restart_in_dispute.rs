//! A proposer that restarts during a halt proposes the disputed block, unless its time fails C8 (C7, C18).

use std::sync::Arc;

use qledger_registry::{build_header, select_proposer};
use qledger_replica::{Boot, Effect, Event, Now, Replica, Settings};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{Block, Body, ChainVerifier, Hash, Message, RecoveryAnswer, Round, SigningRecord};

const PEER_ROUND: Round = 20;
const DISPUTED_TIME_MS: u64 = 1000;
const RECENT_UNIX_MS: u64 = 5000;
/// More than `clock_tolerance_ms` after `DISPUTED_TIME_MS`.
const LATE_UNIX_MS: u64 = 60_000;

/// Restarts the proposer of its first signable round, and returns the disputed block and the block that it proposes.
/// The `reporter_count` peers with the least stake report the dispute.
fn restart_proposer(unix_ms: u64, reporter_count: usize, alter_report: fn(&mut Block)) -> (Block, Block) {
    let genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1);
    let (chain_id, tip, now) = (genesis.compute_chain_id(), genesis.build_tip(), Now { monotonic_ms: 0, unix_ms });
    let (header, _) = build_header(&tip, &ChainVerifier(chain_id), 0, DISPUTED_TIME_MS, &Body::default()).unwrap();
    let disputed = Block { header, body: Body::default() };
    let mut reported = disputed.clone();
    alter_report(&mut reported);
    let proposer = select_proposer(&tip.registry, 1, PEER_ROUND + 2);
    let boot = Boot {
        chain_id,
        key: derive_validator_key(proposer),
        settings: Settings::default(),
        verifier: Arc::new(ChainVerifier(chain_id)),
        tip,
        tip_certificate: None,
        signing_record: Some(SigningRecord { height: 1, round: PEER_ROUND - 1, ..SigningRecord::default() }),
        batches: Vec::new(),
        operations: Vec::new(),
        nonce: 0,
    };
    let (mut replica, mut effects) = Replica::new(boot, now);
    let get_executor = |effect: &Effect| match effect {
        Effect::StartExecutor { executor, .. } => Some(Event::ExecutorReady(*executor)),
        _ => None,
    };
    let mut events: Vec<_> = effects.iter().filter_map(get_executor).collect();
    let peers = (0..4).rev().filter(|id| *id != proposer).map(|id| derive_validator_key(id).get_public_key());
    for (index, peer) in peers.enumerate() {
        let answer = RecoveryAnswer {
            nonce: 0,
            finalized_height: 0,
            round: PEER_ROUND,
            has_record: true,
            is_abstaining: false,
            valid: None,
            disputed: (index < reporter_count).then(|| Arc::new(reported.clone())),
            latest_vote: None,
        };
        events.extend([
            Event::PeerConnected(peer),
            Event::Message { peer, message: Message::RecoveryAnswer(answer.into()) },
        ]);
    }
    events.into_iter().for_each(|event| effects.extend(replica.step(now, event)));
    effects.extend(replica.step(Now { monotonic_ms: 300, ..now }, Event::Tick));
    let proposed = effects.into_iter().find_map(|effect| match effect {
        Effect::Broadcast(Message::Proposal { block, .. }) => Some(Arc::unwrap_or_clone(block)),
        _ => None,
    });
    (disputed, proposed.expect("the restarted validator proposes"))
}

#[test]
fn reported_dispute_is_proposed_again() {
    let (disputed, proposed) = restart_proposer(RECENT_UNIX_MS, 1, |_| {});
    assert_eq!(proposed, disputed);
}

#[test]
fn stale_dispute_reported_by_one_third_is_proposed_again() {
    let (disputed, proposed) = restart_proposer(LATE_UNIX_MS, 3, |_| {});
    assert_eq!(proposed, disputed);
}

#[test]
fn stale_dispute_reported_by_under_one_third_is_ignored() {
    let (_, proposed) = restart_proposer(LATE_UNIX_MS, 1, |_| {});
    assert_eq!((proposed.header.round, proposed.header.time_ms), (PEER_ROUND + 2, LATE_UNIX_MS));
}

#[test]
fn invalid_report_is_ignored() {
    let (_, proposed) = restart_proposer(RECENT_UNIX_MS, 3, |block| block.header.parent_hash = Hash::ZERO);
    assert_eq!(proposed.header.round, PEER_ROUND + 2);
}
