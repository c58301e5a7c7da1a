//! When a round ends, and how a node that is behind follows (C13, C14).

use std::sync::Arc;

use qledger_replica::{Effect, Report};
use qledger_types::{
    ChainTip, Choice, LaneTip, Message, PeerStatus, Phase, Round, RoundCertificate, RoundExit, Signature, ValidatorId,
};

use crate::fixture::{
    BOOT_UNIX_MS, Fixture, Options, build_empty_block, compute_value, get_validator_key, sign_timeout, sign_vote,
};

/// Validator 2 holds 11% of the stake, and is not the proposer of round 2.
fn boot_in_round_two() -> Fixture {
    let mut fixture = Fixture::boot_validator(2, Options::default());
    fixture.complete_recovery();
    fixture.take_votes();
    fixture
}

fn claim_round(fixture: &mut Fixture, peer_id: ValidatorId, round: Round) {
    let status = PeerStatus {
        finalized_height: 0,
        round,
        lane_head: LaneTip::EMPTY,
        is_diverged: false,
        can_vote: false,
        swap_state: None,
    };
    fixture.deliver_message(peer_id, Message::Status(status));
}

fn deliver_certificate(fixture: &mut Fixture, round: Round, exits: Vec<RoundExit>) {
    fixture.deliver_message(1, Message::RoundCertificate(Arc::new(RoundCertificate { height: 1, round, exits })));
}

fn take_timeout_rounds(fixture: &mut Fixture) -> Vec<Round> {
    fixture.take_effects(|effect| match effect {
        Effect::Broadcast(Message::Timeout(timeout)) => Some(timeout.round),
        _ => None,
    })
}

#[test]
fn claims_of_a_later_round_only_prompt_requests_to_each_claimant() {
    let mut fixture = boot_in_round_two();
    [0, 1, 3].into_iter().for_each(|peer_id| claim_round(&mut fixture, peer_id, Round::MAX));
    fixture.advance_time(300);
    assert_eq!(fixture.get_status().round, 2);
    let mut asked = fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::CertificateRequest { height: 1 } } => Some(peer),
        _ => None,
    });
    let mut expected = [0, 1, 3].map(get_validator_key);
    asked.sort();
    expected.sort();
    assert_eq!(asked, expected);
}

/// C7: the sender of an early proposal for height 2 has not finalized height 1, and may enter further rounds there.
#[test]
fn early_proposal_does_not_mask_a_later_round_claim_of_its_sender() {
    let mut fixture = boot_in_round_two();
    let block = build_empty_block(&ChainTip { height: 1, ..fixture.tip.clone() }, 0, BOOT_UNIX_MS);
    let proposer = fixture.deliver_proposal(&block).proposer;
    claim_round(&mut fixture, proposer, 3);
    fixture.advance_time(100);
    let requested_peers = fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::CertificateRequest { height: 1 } } => Some(peer),
        _ => None,
    });
    assert_eq!((requested_peers, fixture.get_status().network_height), (vec![get_validator_key(proposer)], 0));
}

#[test]
fn invalid_round_certificate_is_rejected() {
    let build_exit = |validator, round| RoundExit::Timeout(sign_timeout(validator, 1, round));
    let mut forged = sign_timeout(1, 1, 9);
    forged.signature = Signature::ZERO;
    let prevote = RoundExit::Precommit(sign_vote(1, 9, Phase::Prevote, Choice::Nil));
    for second_exit in
        [None, Some(build_exit(0, 9)), Some(build_exit(1, 8)), Some(RoundExit::Timeout(forged)), Some(prevote)]
    {
        let mut fixture = boot_in_round_two();
        deliver_certificate(&mut fixture, 9, [build_exit(0, 9)].into_iter().chain(second_exit).collect());
        let rejections =
            fixture.take_effects(|effect| matches!(effect, Effect::Report(Report::InvalidInput { .. })).then_some(()));
        assert_eq!((fixture.get_status().round, rejections.len()), (2, 1));
    }
}

#[test]
fn round_certificate_survives_a_restart_and_is_served() {
    let mut fixture = boot_in_round_two();
    fixture.enter_round(40);
    fixture.advance_time(600);
    let mut restarted = Fixture::boot_validator(2, Options { record: fixture.record, ..Options::default() });
    restarted.deliver_message(0, Message::CertificateRequest { height: 1 });
    let served_rounds = restarted.take_effects(|effect| match effect {
        Effect::Send { message: Message::RoundCertificate(certificate), .. } => Some(certificate.round),
        _ => None,
    });
    assert_eq!((restarted.get_status().round, served_rounds), (40, vec![39]));
}

/// The two largest validators are a round certificate but no quorum, which needs this validator's precommit.
#[test]
fn relayed_precommits_for_a_value_do_not_end_the_round_early() {
    let mut fixture = boot_in_round_two();
    let block = build_empty_block(&fixture.tip, 2, BOOT_UNIX_MS);
    let sign_votes = |phase| [0, 1].map(|id| sign_vote(id, 2, phase, Choice::Value(compute_value(&block))));
    deliver_certificate(&mut fixture, 2, sign_votes(Phase::Precommit).map(RoundExit::Precommit).into());
    fixture.deliver_proposal(&block);
    for vote in sign_votes(Phase::Prevote) {
        fixture.deliver_message(3, Message::Vote { vote, proposal: None });
    }
    assert_eq!(fixture.tip.height, 1);
}

#[test]
fn timeouts_of_one_third_are_joined_at_once() {
    let mut fixture = boot_in_round_two();
    // Without its proposal, the proposer's timeout alone would be joined.
    fixture.deliver_proposal(&build_empty_block(&fixture.tip, 2, BOOT_UNIX_MS));
    [1, 3].into_iter().for_each(|validator| fixture.deliver_timeout(validator, 2));
    assert_eq!(take_timeout_rounds(&mut fixture), [0; 0]);

    let mut fixture = boot_in_round_two();
    fixture.deliver_timeout(0, 2);
    assert_eq!((take_timeout_rounds(&mut fixture), fixture.get_status().round), (vec![2], 3));
}

#[test]
fn recovering_validator_signs_a_timeout_at_the_round_deadline() {
    let mut fixture = Fixture::boot_validator(2, Options::default());
    fixture.advance_time(2499);
    assert_eq!(take_timeout_rounds(&mut fixture), [0; 0]);
    fixture.advance_time(1);
    assert_eq!(take_timeout_rounds(&mut fixture), [0]);
}

#[test]
fn rounds_that_fail_at_once_are_paced() {
    let mut fixture = Fixture::boot_validator(3, Options::default());
    fixture.complete_recovery();
    fixture.enter_round(8);
    (0..3).for_each(|validator| fixture.deliver_timeout(validator, 8));
    fixture.advance_time(99);
    assert_eq!(fixture.get_status().round, 8);
    fixture.advance_time(1);
    assert_eq!(fixture.get_status().round, 9);
}

/// C25: with collectors, a node that is behind receives no votes, so only these messages show the network's height.
#[test]
fn later_proposal_or_announcement_prompts_block_requests() {
    for is_proposal in [true, false] {
        let mut fixture = boot_in_round_two();
        if is_proposal {
            fixture.deliver_proposal(&build_empty_block(
                &ChainTip { height: 3, ..fixture.tip.clone() },
                0,
                BOOT_UNIX_MS,
            ));
        } else {
            fixture
                .deliver_message(0, Message::Collector(qledger_types::CollectorMessage::ProposerReady { height: 3 }));
        }
        let heights = fixture.take_effects(|effect| match effect {
            Effect::FetchBlock { height, .. } => Some(height),
            _ => None,
        });
        assert_eq!(heights, [1, 2], "is_proposal is {is_proposal}");
    }
}
