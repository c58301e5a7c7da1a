//! Former keys still expose a double proposal, at a bounded number of signature checks (C21).

use std::sync::Arc;

use qledger_registry::{MAX_FORMER_KEYS, select_proposer};
use qledger_replica::{Effect, Event, Report};
use qledger_types::testing::{derive_operator_key, derive_validator_key};
use qledger_types::{
    Block, Body, ChainTip, Evidence, Hash, Message, Operation, Proposal, Rotation, Signable, Signed, ValidatorId,
};

use crate::fixture::{BOOT_UNIX_MS, CHAIN_ID, Fixture, Options, build_block, build_genesis_tip, build_nil_prevote};

const TIP_HEIGHT: u64 = 5;
/// The key indexes of the offender's former keys start here.
const FIRST_FORMER_KEY: u16 = 100;
/// Neither the oldest nor the newest, so that no search order finds it early.
const SIGNING_FORMER_KEY: u16 = FIRST_FORMER_KEY + 32;
const MAX_FORMER_KEY_CHECKS: usize = 1024;
const MESSAGE_COUNT: usize = 200;

/// Boots a replica, and returns it with the next proposer, which can rotate its key once more.
fn boot_with_offender() -> (Fixture, ValidatorId) {
    let mut tip = ChainTip { height: TIP_HEIGHT, ..build_genesis_tip() };
    let offender = select_proposer(&tip.registry, TIP_HEIGHT + 1, 0);
    Arc::make_mut(&mut tip.registry.membership).validators[usize::from(offender)].former_keys = (FIRST_FORMER_KEY..)
        .take(MAX_FORMER_KEYS - 1)
        .map(|key_index| derive_validator_key(key_index).get_public_key())
        .collect();
    let mut fixture = Fixture::boot_validator((offender + 1) % 4, Options { tip, ..Options::default() });
    fixture.peer_ids.retain(|id| *id != offender);
    (fixture, offender)
}

fn sign_past_proposal(proposer: ValidatorId, key_index: u16, block_byte: u8) -> Signed<Proposal> {
    let proposal = Proposal { height: 1, round: 0, proposer, block_hash: Hash([block_byte; 32]) };
    proposal.sign(&CHAIN_ID, &derive_validator_key(key_index))
}

pub fn build_rotation_block(fixture: &Fixture, validator: ValidatorId) -> Arc<Block> {
    let (key, address) = (derive_validator_key(99).get_public_key(), "localhost:1".into());
    let rotation = Rotation { validator, sequence: 1, key, address };
    let operations = vec![Operation::Rotation(rotation.sign(&CHAIN_ID, &derive_operator_key(validator)))];
    build_block(&fixture.tip, 0, BOOT_UNIX_MS, Body { cut: Vec::new(), operations, transaction_count: None })
}

fn count_evidence(fixture: &mut Fixture) -> usize {
    fixture.take_effects(|effect| matches!(effect, Effect::Report(Report::EvidenceFound(_))).then_some(())).len()
}

/// A flood of proposals that only a former key verifies.
fn send_past_proposals(fixture: &mut Fixture, offender: ValidatorId) {
    let message = Message::LateProposal(sign_past_proposal(offender, SIGNING_FORMER_KEY, 1));
    (0..MESSAGE_COUNT).for_each(|_| fixture.deliver_message(fixture.peer_ids[0], message.clone()));
}

#[test]
fn past_proposals_cause_a_bounded_number_of_checks() {
    let (mut fixture, offender) = boot_with_offender();
    send_past_proposals(&mut fixture, offender);
    let count = fixture.take_verification_count();
    assert!(count <= MESSAGE_COUNT + MAX_FORMER_KEY_CHECKS, "{count} checks");
}

#[test]
fn conflict_between_two_keys_causes_a_bounded_number_of_checks() {
    let (mut fixture, offender) = boot_with_offender();
    let (stored, received) =
        (sign_past_proposal(offender, SIGNING_FORMER_KEY, 1), sign_past_proposal(offender, offender, 2));
    for _ in 0..MESSAGE_COUNT {
        fixture.deliver_event(Event::ProposalLoaded { stored: Some(stored.clone()), received: received.clone() });
    }
    let count = fixture.take_verification_count();
    assert!(count <= 2 * MESSAGE_COUNT + MAX_FORMER_KEY_CHECKS, "{count} checks");
    assert_eq!(count_evidence(&mut fixture), 0);
}

#[test]
fn invalid_evidence_is_charged_for_the_former_keys() {
    let (mut fixture, offender) = boot_with_offender();
    let [first, second] = [1, 2].map(|block_byte| Box::new(sign_past_proposal(offender, 99, block_byte)));
    let message = Message::Operation(Operation::Evidence(Evidence::DoubleProposal { first, second }));
    (0..MESSAGE_COUNT).for_each(|_| fixture.deliver_message(offender, message.clone()));
    // A peer's budget is 8,192 work units, and a check costs two.
    let count = fixture.take_verification_count();
    assert!(count <= 4096, "{count} checks");
}

#[test]
fn stored_proposal_of_a_former_key_exposes_a_conflict_during_a_flood() {
    let (mut fixture, offender) = boot_with_offender();
    send_past_proposals(&mut fixture, offender);
    fixture.deliver_event(Event::ProposalLoaded {
        stored: None,
        received: sign_past_proposal(offender, SIGNING_FORMER_KEY, 1),
    });
    let [stored, received] = [1, 2].map(|block_byte| sign_past_proposal(offender, SIGNING_FORMER_KEY, block_byte));
    fixture.deliver_message(fixture.peer_ids[1], Message::LateProposal(received.clone()));
    let loads = fixture.take_effects(|effect| match effect {
        Effect::LoadProposal(proposal) => Some(proposal),
        _ => None,
    });
    assert_eq!(loads.last(), Some(&received));
    fixture.deliver_event(Event::ProposalLoaded { stored: Some(stored), received });
    assert_eq!(count_evidence(&mut fixture), 1);
}

#[test]
fn proposer_cannot_hide_a_recent_conflict_by_rotating_its_key() {
    let (mut fixture, offender) = boot_with_offender();
    let block = build_rotation_block(&fixture, offender);
    let proposal = fixture.deliver_proposal(&block);
    fixture.fetch_block(block);

    send_past_proposals(&mut fixture, offender);
    let conflicting = Proposal { block_hash: Hash::ZERO, ..proposal.content };
    let message = Message::LateProposal(conflicting.sign(&CHAIN_ID, &derive_validator_key(offender)));
    fixture.deliver_message(fixture.peer_ids[1], message);
    assert_eq!(count_evidence(&mut fixture), 1);
}

#[test]
fn prevote_of_a_replaced_key_exposes_a_conflict() {
    let (mut fixture, offender) = boot_with_offender();
    let (witness, block) = (fixture.peer_ids[0], build_rotation_block(&fixture, fixture.peer_ids[0]));
    let conflicting = Proposal { block_hash: Hash::ZERO, ..fixture.deliver_proposal(&block).content };
    fixture.fetch_block(block);

    let vote = build_nil_prevote(witness, conflicting.height).sign(&CHAIN_ID, &derive_validator_key(witness));
    for (signer, expected_evidence_count) in [(witness, 0), (offender, 1)] {
        let proposal = Some(conflicting.sign(&CHAIN_ID, &derive_validator_key(signer)));
        fixture.deliver_message(witness, Message::Vote { vote: vote.clone(), proposal });
        assert_eq!(count_evidence(&mut fixture), expected_evidence_count);
    }
}
