//! What a validator passes on to those that request other validators' votes (R12).

use std::collections::BTreeMap;

use qledger_replica::{Effect, Report};
use qledger_types::testing::build_genesis;
use qledger_types::{Choice, CollectorMessage, Hash, Message, Phase, PublicKey, ValidatorId, VoteRequest};

use crate::fixture::*;

const VALIDATOR_COUNT: ValidatorId = 100;
/// The first round in which a fixture signs.
const ROUND: u32 = 2;
/// Under a third of the stake, so that their `nil` prevotes end no phase.
const SIGNER_IDS: std::ops::Range<ValidatorId> = 70..100;

fn boot_relay() -> Fixture {
    let stakes = Vec::from_iter((0..VALIDATOR_COUNT).map(|id| ((id % 4) as u8, 10)));
    let tip = build_genesis(&stakes, Hash::ZERO, 1).build_tip();
    let mut fixture = Fixture::boot_validator(0, Options { tip, ..Options::default() });
    fixture.complete_recovery();
    fixture
}

fn deliver_request(fixture: &mut Fixture, sender: ValidatorId, signers: Vec<ValidatorId>) {
    let request = VoteRequest { height: 1, round: ROUND, signers };
    fixture.deliver_message(sender, Message::Collector(CollectorMessage::VoteRequest(request)));
}

/// The receiver and the signer of each vote that was passed on.
fn take_relayed_votes(fixture: &mut Fixture) -> Vec<(PublicKey, ValidatorId)> {
    fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::Vote { vote, .. } } if SIGNER_IDS.contains(&vote.validator) => {
            Some((peer, vote.validator))
        }
        _ => None,
    })
}

#[test]
fn only_valid_votes_of_the_requested_signers_are_passed_on() {
    let mut fixture = boot_relay();
    let sign_nil = |id| sign_vote(id, ROUND, Phase::Prevote, Choice::Nil);
    fixture.deliver_vote(sign_nil(70));
    deliver_request(&mut fixture, 1, vec![70, 71, 72]);
    fixture.deliver_vote(qledger_types::Signed { signature: sign_nil(70).signature, ..sign_nil(71) });
    [72, 72, 73].into_iter().for_each(|id| fixture.deliver_vote(sign_nil(id)));
    assert_eq!(take_relayed_votes(&mut fixture), [70, 72].map(|id| (get_validator_key(1), id)));
}

#[test]
fn request_with_unsorted_signers_is_invalid() {
    let mut fixture = boot_relay();
    deliver_request(&mut fixture, 1, vec![71, 70]);
    let reasons = fixture.take_effects(|effect| match effect {
        Effect::Report(Report::InvalidInput { reason, .. }) => Some(reason),
        _ => None,
    });
    assert_eq!(reasons, ["the signers of a vote request are not in strictly ascending order"]);
}

#[test]
fn repeated_requests_get_an_equal_share_and_displace_no_other_request() {
    const REPEATING_COUNT: ValidatorId = 31;
    let mut fixture = boot_relay();
    (1..=REPEATING_COUNT).for_each(|sender| deliver_request(&mut fixture, sender, Vec::new()));
    SIGNER_IDS.for_each(|id| fixture.deliver_vote(sign_vote(id, ROUND, Phase::Prevote, Choice::Nil)));
    for sender in std::iter::repeat_n(1..=REPEATING_COUNT, 20).flatten().chain([REPEATING_COUNT + 1]) {
        deliver_request(&mut fixture, sender, Vec::from_iter(SIGNER_IDS));
    }
    let mut vote_counts = BTreeMap::<_, usize>::new();
    take_relayed_votes(&mut fixture).into_iter().for_each(|(peer, _)| *vote_counts.entry(peer).or_default() += 1);
    assert_eq!(vote_counts.remove(&get_validator_key(REPEATING_COUNT + 1)), Some(SIGNER_IDS.len()));
    // Half a second of 16,000 messages per second, among 31 requesters.
    assert_eq!(Vec::from_iter(vote_counts.into_values()), [258; REPEATING_COUNT as usize]);
}
