//! Invalid certificates count against their sender, and all peers together cause a bounded number of checks.

use qledger_replica::{Effect, Event, Report, StoredCertificate};
use qledger_types::testing::build_genesis;
use qledger_types::{ChainMessage, Hash, Message, ValidatorId};

use crate::fixture::{Fixture, Options, build_empty_block, build_finalized_block, get_validator_key};

const VALIDATOR_COUNT: u16 = 100;
const OBSERVER: ValidatorId = 999;

/// Returns a replica at height 1, and the certificate of that height.
fn boot_with_block() -> (Fixture, StoredCertificate) {
    let stakes = Vec::from_iter((0..VALIDATOR_COUNT).map(|id| ((id % 4) as u8, 10)));
    let tip = build_genesis(&stakes, Hash::ZERO, 1).build_tip();
    let membership = tip.registry.membership.clone();
    let mut fixture = Fixture::boot_validator(VALIDATOR_COUNT - 1, Options { tip, ..Options::default() });
    let block = build_empty_block(&fixture.tip, 0, fixture.now.unix_ms);
    let certificate = build_finalized_block(&fixture.tip, block.clone()).certificate;
    fixture.fetch_block(block);
    fixture.take_verification_count();
    (fixture, StoredCertificate { certificate, membership })
}

/// Sends `message_count` conflicting certificates whose last signature is invalid. Returns how many were reported.
fn send_forged_certificates(
    fixture: &mut Fixture,
    stored: &StoredCertificate,
    sender: ValidatorId,
    message_count: usize,
) -> usize {
    let value = qledger_types::Value { block_hash: Hash([9; 32]), ..stored.certificate.value };
    let mut forged = qledger_types::testing::build_certificate(&crate::fixture::CHAIN_ID, &stored.membership, 1, value);
    forged.endorsements.last_mut().unwrap().signature = forged.endorsements[0].signature;
    for _ in 0..message_count {
        let search = ChainMessage::Search { certificate: forged.clone().into(), common_height: 0, conflict_height: 1 };
        fixture.deliver_message(sender, Message::Chain(search));
    }
    let searches = fixture.take_effects(|effect| match effect {
        Effect::LoadCertificate { search, .. } => Some(search),
        _ => None,
    });
    for search in searches {
        fixture.deliver_event(Event::CertificateLoaded { search, stored: Some(stored.clone()) });
    }
    fixture.take_effects(|effect| matches!(effect, Effect::Report(Report::InvalidInput { .. })).then_some(())).len()
}

#[test]
fn invalid_certificates_are_reported_and_limited_across_reconnections() {
    let (mut fixture, stored) = boot_with_block();
    let report_counts = [0, 0, 1000].map(|delay_ms| {
        fixture.advance_time(delay_ms);
        fixture.deliver_event(Event::PeerConnected(get_validator_key(OBSERVER)));
        let report_count = send_forged_certificates(&mut fixture, &stored, OBSERVER, 30);
        fixture.deliver_event(Event::PeerDisconnected(get_validator_key(OBSERVER)));
        report_count
    });
    assert_eq!(report_counts, [8, 0, 8]);
}

#[test]
fn flooding_validators_share_one_budget_and_do_not_block_an_honest_certificate() {
    let (mut fixture, stored) = boot_with_block();
    let check_counts = [0, 1000].map(|delay_ms| {
        fixture.advance_time(delay_ms);
        (1..=33).for_each(|sender| _ = send_forged_certificates(&mut fixture, &stored, sender, 8));
        fixture.take_verification_count()
    });
    // Beyond the total of 4,096, each sender gets one certificate, which is verified as a batch and then singly.
    let limit = 4096 + 33 * 2 * usize::from(VALIDATOR_COUNT);
    assert!(check_counts[0] <= limit && check_counts[1] < check_counts[0], "{check_counts:?} checks");
    fixture.enter_round(5);
    assert_eq!(fixture.get_status().round, 5);
}
