//! G12 and G13.

use std::sync::Arc;

use qledger_signer::{Output, Request, State};
use qledger_types::testing::{approve_manifest, build_manifest};
use qledger_types::{BlockId, Hash, Incarnation, Phase, RestartManifest};

use crate::fixture::{Fixture, PEERS};

/// Returns whether the signer accepted the request.
fn adopt_manifest(
    fixture: &mut Fixture,
    incarnation: Incarnation,
    base: BlockId,
    record_ids: Vec<Hash>,
    operator_count: u16,
) -> bool {
    let manifest = RestartManifest { record_ids, ..build_manifest(incarnation, base, &fixture.membership) };
    let restart = Arc::new(approve_manifest(&fixture.chain_id, manifest, 0..operator_count));
    fixture.send_request(Request::AdoptRestart { restart, memberships: Vec::new() }).is_ok()
}

#[test]
fn only_an_approved_manifest_of_a_higher_incarnation_lowers_the_height_and_drops_the_lock() {
    let mut fixture = Fixture::start_active();
    let base = fixture.get_status().parent;
    fixture.enter_next_height(&PEERS);
    fixture.end_round(7, &PEERS).unwrap();
    fixture.request_vote(Phase::Precommit, &fixture.build_valid(8, 1)).unwrap();
    let locked = fixture.get_status();
    assert!(!adopt_manifest(&mut fixture, 5, base, Vec::new(), 2));
    assert_eq!(fixture.get_status(), locked);

    assert!(adopt_manifest(&mut fixture, 5, base, Vec::new(), 3));
    fixture.restart_signer();
    let status = fixture.get_status();
    assert_eq!((status.incarnation, status.parent, status.lock, status.first_open_round), (5, base, None, 0));
    for incarnation in [4, 5] {
        adopt_manifest(&mut fixture, incarnation, locked.parent, Vec::new(), 4);
        assert_eq!(fixture.get_status(), status);
    }
    // Statements and certificates of the earlier incarnation count no more.
    assert!(fixture.end_round(0, &PEERS).is_err());
    assert_eq!(fixture.recover_with(&PEERS, (2, 0)), State::Recovering);
}

#[test]
fn a_manifest_completes_only_the_record_that_it_names() {
    let mut fixture = Fixture::start_active();
    let base = fixture.get_status().parent;
    fixture.synced_record.is_complete = false;
    fixture.restart_signer();
    adopt_manifest(&mut fixture, 1, base, vec![Hash::ZERO], 4);
    let record_id = fixture.get_status().record_id.unwrap();
    fixture.restart_signer();
    assert!(!fixture.get_status().has_complete_record);
    adopt_manifest(&mut fixture, 2, base, vec![record_id], 4);
    assert_eq!((fixture.synced_record.is_complete, fixture.synced_record.record_id), (true, Some(record_id)));
}

#[test]
fn a_manifest_completes_a_record_that_became_incomplete_after_its_proposal() {
    let mut fixture = Fixture::start_active();
    let (snapshot, proposed) = (fixture.synced_record.clone(), fixture.get_status());
    fixture.end_round(7, &PEERS).unwrap();
    let Ok(Output::Vote(vote)) = fixture.request_vote(Phase::Precommit, &fixture.build_valid(8, 1)) else {
        panic!("the signer refused the precommit")
    };
    fixture.synced_record = snapshot;
    fixture.restart_signer();
    fixture.send_request(Request::ObserveVote(vote)).unwrap();
    assert!(!fixture.get_status().has_complete_record);
    adopt_manifest(&mut fixture, 1, proposed.parent, Vec::from_iter(proposed.record_id), 4);
    assert!(fixture.get_status().has_complete_record);
}
