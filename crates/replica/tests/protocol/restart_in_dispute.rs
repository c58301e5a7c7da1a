//! A proposer that restarts during a halt proposes the disputed block, unless its time fails C8 (C7, C18).

use std::sync::Arc;

use qledger_registry::select_proposer;
use qledger_types::{Block, Hash, RecoveryAnswer, Round, SigningRecord};

use crate::fixture::{Fixture, Options, build_answer, build_empty_block, build_genesis_tip};

const PEER_ROUND: Round = 20;
const DISPUTED_TIME_MS: u64 = 1000;
const RECENT_UNIX_MS: u64 = 5000;
/// More than `clock_tolerance_ms` after `DISPUTED_TIME_MS`.
const LATE_UNIX_MS: u64 = 60_000;

/// Restarts the proposer of its first signable round, and returns the disputed block and the block that it proposes.
/// The `reporter_count` peers with the least stake report the dispute.
fn restart_proposer(unix_ms: u64, reporter_count: usize, alter_report: fn(&mut Block)) -> (Arc<Block>, Arc<Block>) {
    let tip = build_genesis_tip();
    let disputed = build_empty_block(&tip, 0, DISPUTED_TIME_MS);
    let mut reported = Arc::clone(&disputed);
    alter_report(Arc::make_mut(&mut reported));
    let proposer = select_proposer(&tip.registry, 1, PEER_ROUND + 2);
    let signing_record = Some(SigningRecord { height: 1, round: PEER_ROUND - 1, ..SigningRecord::default() });
    let mut fixture = Fixture::boot_validator(proposer, Options { tip, signing_record, unix_ms, ..Options::default() });
    for (index, peer_id) in fixture.peer_ids.clone().into_iter().rev().enumerate() {
        let disputed = (index < reporter_count).then(|| Arc::clone(&reported));
        fixture.deliver_answer(peer_id, RecoveryAnswer { disputed, ..build_answer(0, PEER_ROUND) });
    }
    fixture.advance_time(300);
    (disputed, fixture.take_proposed_blocks().pop().expect("the restarted validator proposes"))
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
    assert_eq!(proposed.header.round, PEER_ROUND + 2);
    assert!(proposed.header.time_ms >= LATE_UNIX_MS);
}

/// Two peers with 31% of the stake confirm the tip, but only the third makes their report reach one third.
#[test]
fn largest_validator_waits_for_one_third_to_report_a_stale_dispute() {
    let (tip, peer_round) = (build_genesis_tip(), PEER_ROUND + 1);
    assert_eq!(select_proposer(&tip.registry, 1, peer_round + 2), 0);
    let disputed = build_empty_block(&tip, 0, DISPUTED_TIME_MS);
    let signing_record = Some(SigningRecord { height: 1, round: peer_round - 1, ..SigningRecord::default() });
    let mut fixture =
        Fixture::boot_validator(0, Options { tip, signing_record, unix_ms: LATE_UNIX_MS, ..Options::default() });
    for peer_id in fixture.peer_ids.clone() {
        let answer = RecoveryAnswer { disputed: Some(Arc::clone(&disputed)), ..build_answer(0, peer_round) };
        fixture.deliver_answer(peer_id, answer);
        fixture.advance_time(300);
    }
    assert_eq!(fixture.take_proposed_blocks(), [disputed]);
}

#[test]
fn invalid_report_is_ignored() {
    let (_, proposed) = restart_proposer(RECENT_UNIX_MS, 3, |block| block.header.parent_hash = Hash::ZERO);
    assert_eq!(proposed.header.round, PEER_ROUND + 2);
}
