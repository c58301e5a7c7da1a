//! Recovery while the tip is not durable (C17).

use qledger_replica::{Effect, Event};
use qledger_types::{Height, SigningRecord};

use crate::fixture::{Fixture, Options, build_answer, build_empty_block};

/// Boots validator 0 and finalizes block 1 without making it durable.
fn boot_with_unsynced_tip(signing_record: Option<SigningRecord>) -> Fixture {
    let mut fixture = Fixture::boot_validator(0, Options { signing_record, ..Options::default() });
    fixture.is_commit_deferred = true;
    fetch_next_block(&mut fixture);
    fixture
}

fn fetch_next_block(fixture: &mut Fixture) {
    fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.tip.time_ms + 1));
}

fn take_record_heights(fixture: &mut Fixture) -> Vec<Height> {
    fixture.take_effects(|effect| match effect {
        Effect::Persist(record) => Some(record.height),
        _ => None,
    })
}

#[test]
fn catch_up_moves_the_record_only_after_the_tip_is_durable() {
    let mut fixture = boot_with_unsynced_tip(Some(SigningRecord::default()));
    fixture.complete_recovery();
    assert_eq!(take_record_heights(&mut fixture), [0; 0]);
    fixture.deliver_event(Event::Committed { height: 1 });
    assert_eq!(take_record_heights(&mut fixture).first(), Some(&2));
}

#[test]
fn rejoin_moves_the_record_only_after_the_tip_is_durable() {
    let mut fixture = boot_with_unsynced_tip(None);
    for peer_id in fixture.peer_ids.clone() {
        let mut answer = build_answer(0, 0);
        answer.is_abstaining = true;
        fixture.deliver_answer(peer_id, answer);
    }
    assert!(!take_record_heights(&mut fixture).contains(&2));
    fixture.deliver_event(Event::Committed { height: 1 });
    assert!(take_record_heights(&mut fixture).contains(&2));
}

#[test]
fn catch_up_completes_while_commits_lag_by_one_block() {
    let mut fixture = boot_with_unsynced_tip(Some(SigningRecord::default()));
    fixture.complete_recovery();
    for height in 1..=20 {
        fetch_next_block(&mut fixture);
        fixture.deliver_event(Event::Committed { height });
    }
    assert!(fixture.get_status().is_caught_up);
    assert_eq!(take_record_heights(&mut fixture), [0; 0]);
}
