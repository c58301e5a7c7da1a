//! Every proposal that a validator sees reaches its peers, so that a second one becomes evidence (C21).

use qledger_replica::{Effect, Event};
use qledger_types::testing::derive_validator_key;
use qledger_types::{Hash, Message, Operation, Proposal, ProposalState, Signable, Signed, StoredProposal, ValidatorId};

use crate::fixture::{
    BOOT_UNIX_MS, CHAIN_ID, Fixture, Options, build_empty_block, build_nil_prevote, get_validator_key,
};

fn boot_validator(validator: ValidatorId) -> Fixture {
    let mut fixture = Fixture::boot_validator(validator, Options::default());
    fixture.complete_recovery();
    fixture
}

fn take_late_proposals(fixture: &mut Fixture) -> Vec<Signed<Proposal>> {
    fixture.take_effects(|effect| match effect {
        Effect::Broadcast(Message::LateProposal(proposal)) => Some(proposal),
        _ => None,
    })
}

/// Two validators each get their own block for round 2 after `delay_proposal`.
fn assert_late_blocks_become_evidence(delay_proposal: fn(&mut Fixture)) {
    let [mut sender, mut receiver] = [0, 2].map(|validator| {
        let mut fixture = boot_validator(validator);
        let message = fixture.build_proposal(&build_empty_block(&fixture.tip, 2, BOOT_UNIX_MS + u64::from(validator)));
        delay_proposal(&mut fixture);
        fixture.deliver_message(message.get_signed_slot().unwrap().2, message);
        fixture
    });
    for proposal in take_late_proposals(&mut sender) {
        receiver.deliver_message(0, Message::LateProposal(proposal));
    }
    assert!(matches!(receiver.get_status().pending_operations[..], [Operation::Evidence(_)]));
}

#[test]
fn blocks_after_the_nil_prevote_become_evidence() {
    assert_late_blocks_become_evidence(|fixture| {
        fixture.advance_time(500);
        assert_eq!(fixture.take_votes().len(), 1);
    });
}

#[test]
fn blocks_after_their_round_become_evidence() {
    assert_late_blocks_become_evidence(|fixture| fixture.enter_round(20));
}

#[test]
fn blocks_after_their_height_become_evidence() {
    assert_late_blocks_become_evidence(|fixture| fixture.fetch_block(build_empty_block(&fixture.tip, 0, 1)));
}

#[test]
fn proposal_is_sent_once_more_if_a_vote_names_another_block() {
    let mut fixture = boot_validator(2);
    let [block, other_block] = [0, 1].map(|offset_ms| build_empty_block(&fixture.tip, 2, BOOT_UNIX_MS + offset_ms));
    let proposal = fixture.deliver_proposal(&block);
    fixture.deliver_failed_prevote(0, &block);
    assert_eq!(take_late_proposals(&mut fixture), []);
    [1, 3].into_iter().for_each(|validator| fixture.deliver_failed_prevote(validator, &other_block));
    assert_eq!(take_late_proposals(&mut fixture), [proposal]);
}

/// What the `StoreProposals` effects so far have left on the disk.
fn take_stored_proposals(fixture: &mut Fixture) -> Vec<StoredProposal> {
    let (mut current_list, mut lost_list) = (Vec::new(), Vec::new());
    for effect in fixture.take_effects(Some) {
        if let Effect::StoreProposals { current, lost } = effect {
            (current_list, lost_list) = (current, lost.unwrap_or(lost_list));
        }
    }
    [current_list, lost_list].concat()
}

fn restart_witness(mut witness: Fixture) -> Fixture {
    let proposals = take_stored_proposals(&mut witness);
    Fixture::boot_validator(2, Options { tip: witness.tip, proposals, ..Options::default() })
}

/// The validators to which `proposal` is resent within the next second.
fn list_resend_receivers(fixture: &mut Fixture, proposal: &Signed<Proposal>) -> Vec<ValidatorId> {
    fixture.advance_time(1000);
    let membership = fixture.tip.registry.membership.clone();
    let mut receivers = fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::LateProposal(sent) } if sent == *proposal => {
            membership.find_by_key(&peer)
        }
        _ => None,
    });
    receivers.sort_unstable();
    receivers
}

fn receive_proposal() -> (Fixture, Signed<Proposal>) {
    let mut witness = boot_validator(2);
    let proposal = witness.deliver_proposal(&build_empty_block(&witness.tip, 2, BOOT_UNIX_MS));
    (witness, proposal)
}

#[test]
fn proposal_from_before_a_restart_becomes_evidence() {
    let mut witness = restart_witness(receive_proposal().0);
    witness.complete_recovery();
    witness.deliver_proposal(&build_empty_block(&witness.tip, 2, BOOT_UNIX_MS + 1));
    assert!(matches!(witness.get_status().pending_operations[..], [Operation::Evidence(_)]));
}

#[test]
fn lost_proposal_is_resent_across_restarts_until_every_validator_has_it() {
    let (mut witness, proposal) = receive_proposal();
    witness.fetch_block(build_empty_block(&witness.tip, 0, 1));
    let mut witness = restart_witness(restart_witness(witness));
    assert_eq!(list_resend_receivers(&mut witness, &proposal), [0, 1, 3]);
    // With the witness, these hold 38% of the stake.
    [1, 3].into_iter().for_each(|sender| witness.deliver_message(sender, Message::ProposalAck(proposal.content)));
    witness
        .deliver_message(0, Message::ProposalAck(Proposal { block_hash: witness.tip.block_hash, ..proposal.content }));
    assert_eq!(list_resend_receivers(&mut witness, &proposal), [0]);
    witness.deliver_message(0, Message::ProposalAck(proposal.content));
    assert!(list_resend_receivers(&mut witness, &proposal).is_empty());
}

#[test]
fn only_a_proposal_that_contradicts_the_certificate_of_its_round_is_resent() {
    for (finalized_time_ms, expected_count) in [(1, 0), (2, 3)] {
        let mut witness = Fixture::boot_validator(2, Options::default());
        let proposal = witness.deliver_proposal(&build_empty_block(&witness.tip, 0, 1));
        witness.fetch_block(build_empty_block(&witness.tip, 0, finalized_time_ms));
        assert_eq!(list_resend_receivers(&mut witness, &proposal).len(), expected_count);
    }
}

#[test]
fn relayed_proposal_is_acknowledged_only_after_its_comparison() {
    let (mut witness, proposal) = receive_proposal();
    let count_acks = |fixture: &mut Fixture| {
        let is_ack = |effect| matches!(effect, Effect::Send { message: Message::ProposalAck(_), .. });
        fixture.take_effects(|effect| is_ack(effect).then_some(())).len()
    };
    // Round 2 is a future slot until the recovery ends.
    let mut receiver = Fixture::boot_validator(0, Options::default());
    for expected_count in [0, 1, 1] {
        receiver.deliver_message(2, Message::LateProposal(proposal.clone()));
        assert_eq!(count_acks(&mut receiver), expected_count);
        receiver.complete_recovery();
    }
    witness.fetch_block(build_empty_block(&witness.tip, 0, 1));
    let mut receiver = Fixture::boot_validator(0, Options { tip: witness.tip, ..Options::default() });
    receiver.deliver_message(2, Message::LateProposal(proposal.clone()));
    assert_eq!(count_acks(&mut receiver), 0);
    receiver.deliver_event(Event::ProposalLoaded { stored: None, received: proposal });
    assert_eq!(count_acks(&mut receiver), 1);
}

#[test]
fn long_halt_evicts_delivered_proposals_first() {
    let (mut witness, undelivered) = receive_proposal();
    for round in 3..1100 {
        witness.enter_round(round);
        // In its own rounds, the witness has just proposed this block itself.
        let proposal = witness.deliver_proposal(&build_empty_block(&witness.tip, round, witness.now.unix_ms));
        [0, 1, 3].into_iter().for_each(|id| witness.deliver_message(id, Message::ProposalAck(proposal.content)));
        witness.advance_time(100);
        witness.take_votes();
    }
    witness.enter_round(1102);
    let stored = take_stored_proposals(&mut witness);
    assert_eq!((stored.len(), &stored[0].proposal), (1024, &undelivered));
}

fn sign_proposal(height: u64, round: u32, proposer: ValidatorId, byte: u8) -> Signed<Proposal> {
    let proposal = Proposal { height, round, proposer, block_hash: Hash([byte; 32]) };
    proposal.sign(&CHAIN_ID, &derive_validator_key(proposer))
}

#[test]
fn test_bug_415_proposal_of_a_future_height_outlives_its_connection_a_flood_and_a_restart() {
    let mut peer = boot_validator(0);
    let blocks = [1, 2].map(|time_ms| {
        let block = build_empty_block(&peer.tip, 0, time_ms);
        let message = peer.build_proposal(&block);
        peer.fetch_block(block.clone());
        (block, message)
    });
    let Message::Proposal { proposal: finalized, .. } = &blocks[1].1 else { unreachable!() };
    let (offender, block) = (finalized.proposer, blocks[1].0.clone());
    let second = sign_proposal(2, 0, offender, 1);
    let vote = build_nil_prevote(1, 2).sign(&CHAIN_ID, &derive_validator_key(1));
    let messages = [
        Message::Proposal { proposal: second.clone(), block: block.clone(), justification: None },
        Message::Vote { vote, proposal: Some(second.clone()) },
        Message::LateProposal(second.clone()),
    ];
    for (message, has_restarted) in messages.iter().flat_map(|message| [(message, false), (message, true)]) {
        let mut witness = boot_validator(2);
        witness.deliver_message(1, message.clone());
        for height in 3..100 {
            witness.deliver_message(1, Message::LateProposal(sign_proposal(height, 0, offender, 1)));
        }
        witness.deliver_event(Event::PeerDisconnected(get_validator_key(1)));
        if has_restarted {
            witness = restart_witness(witness);
        }
        blocks.iter().for_each(|(block, _)| witness.fetch_block(block.clone()));
        assert!(list_resend_receivers(&mut witness, &second).contains(&0));
        witness.deliver_message(0, Message::LateProposal(finalized.clone()));
        assert!(matches!(witness.get_status().pending_operations[..], [Operation::Evidence(_)]));
    }
}

#[test]
fn test_bug_943_only_two_proposals_of_the_current_incarnation_are_evidence() {
    for (is_stored_current, expected_count) in [(true, 1), (false, 0)] {
        let mut witness = Fixture::boot_validator(2, Options::default().with_restart());
        let [earlier, other] = [1, 2].map(|block_byte| sign_proposal(1, 0, 1, block_byte));
        let [current, received] =
            [&earlier, &other].map(|proposal| crate::fixture::sign_after_restart(proposal.content, 1));
        let stored = Some(if is_stored_current { current } else { earlier });
        witness.deliver_event(Event::ProposalLoaded { stored, received });
        assert_eq!(witness.get_status().pending_operations.len(), expected_count);
    }
}

#[test]
fn test_bug_878_synced_proposal_of_an_earlier_incarnation_is_no_evidence() {
    let mut witness = boot_validator(2);
    let Message::Proposal { proposal, .. } = witness.build_proposal(&build_empty_block(&witness.tip, 0, 1)) else {
        unreachable!()
    };
    witness.deliver_message(1, Message::LateProposal(proposal.clone()));
    let proposals = take_stored_proposals(&mut witness);
    assert_eq!(proposals.len(), 1);

    let mut witness = Fixture::boot_validator(2, Options { proposals, ..Options::default() }.with_restart());
    for (block_byte, expected_count) in [(1, 0), (2, 1)] {
        let content = sign_proposal(1, 0, proposal.proposer, block_byte).content;
        witness
            .deliver_message(0, Message::LateProposal(crate::fixture::sign_after_restart(content, proposal.proposer)));
        assert_eq!(witness.get_status().pending_operations.len(), expected_count);
    }
}

#[test]
fn test_bug_415_proposal_of_a_height_that_a_state_sync_skipped_is_resent() {
    let (mut witness, proposal) = (boot_validator(2), sign_proposal(5, 0, 1, 1));
    witness.deliver_message(1, Message::LateProposal(proposal.clone()));
    witness.tip.height = 100;
    assert_eq!(list_resend_receivers(&mut restart_witness(witness), &proposal), [0, 1, 3]);
}

#[test]
fn test_bug_706_undelivered_proposal_is_not_evicted_by_those_of_other_proposers() {
    let build_stored = |round, proposer| StoredProposal {
        proposal: sign_proposal(1, round, proposer, 1),
        signer: get_validator_key(proposer),
        state: ProposalState::Undelivered,
    };
    let proposals = Vec::from_iter((0..1100).map(|round| build_stored(round, u16::from(round > 0))));
    let mut witness = Fixture::boot_validator(2, Options { proposals, ..Options::default() });
    witness.enter_round(2000);
    let stored = take_stored_proposals(&mut witness);
    assert_eq!((stored.len(), &stored[0]), (1024, &build_stored(0, 0)));
}

#[test]
fn test_bug_914_lost_proposal_is_resent_to_a_validator_outside_its_supermajority() {
    let (mut witness, proposal) = receive_proposal();
    witness.fetch_block(build_empty_block(&witness.tip, 0, 1));
    [0, 1].into_iter().for_each(|sender| witness.deliver_message(sender, Message::ProposalAck(proposal.content)));
    assert_eq!(list_resend_receivers(&mut witness, &proposal), [3]);
}

fn build_undelivered(height: u64, round: u32) -> StoredProposal {
    let (proposal, signer) = (sign_proposal(height, round, 3, 1), get_validator_key(3));
    StoredProposal { proposal, signer, state: ProposalState::Undelivered }
}

#[test]
fn test_bug_914_lost_proposal_is_compared_after_it_has_left_the_recent_slots() {
    // The memory holds 16,384 slots, and each new one displaces the oldest.
    let later =
        (0..16_384).map(|round| StoredProposal { state: ProposalState::Delivered, ..build_undelivered(2, round) });
    let mut options =
        Options { proposals: Vec::from_iter(later.chain([build_undelivered(1, 0)])), ..Options::default() };
    options.tip.height = 2;
    let mut witness = Fixture::boot_validator(2, options);
    witness.complete_recovery();
    witness.deliver_proposal(&build_empty_block(&witness.tip, 2, witness.now.unix_ms));
    witness.deliver_message(1, Message::LateProposal(sign_proposal(1, 0, 3, 2)));
    assert!(matches!(witness.get_status().pending_operations[..], [Operation::Evidence(_)]));
}

#[test]
fn test_bug_914_long_halt_evicts_no_undelivered_proposal_of_another_height() {
    let halted = (0..1100).map(|round| build_undelivered(2, round));
    let mut options =
        Options { proposals: Vec::from_iter(halted.chain([build_undelivered(1, 0)])), ..Options::default() };
    options.tip.height = 2;
    let stored = take_stored_proposals(&mut Fixture::boot_validator(2, options));
    assert_eq!((stored.len(), &stored[0]), (1024, &build_undelivered(1, 0)));
}
