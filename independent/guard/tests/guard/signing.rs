//! The signing guard of validator 0 among four.

use qledger_guard::codec::Codec;
use qledger_guard::crypto::label;
use qledger_guard::formats::*;
use qledger_guard::signing::*;
use qledger_guard::verdict::{Check, Denial, Verdict};

use crate::fixture::*;

const OTHERS: [u16; 3] = [1, 2, 3];

#[track_caller]
pub fn assert_refused(verdict: Verdict, expected: Check) {
    assert!(matches!(&verdict, Err(Denial::Refused(check, _)) if *check == expected), "{verdict:?}");
}

fn start_guard(chain: &Chain, record: Option<Record>) -> SigningGuard {
    let mut guard = SigningGuard::new(&chain.genesis, KeyPair::for_validator(0).get_key(), 1, record);
    guard.merge_limits([5; 32], Limits { is_complete: true, ..Limits::default() }).unwrap();
    guard
}

fn restart_guard(chain: &Chain, guard: &SigningGuard) -> SigningGuard {
    let mut guard = start_guard(chain, Some(Record::from_bytes(&guard.encode_record()).unwrap()));
    submit_statements(chain, &mut guard, &OTHERS).unwrap();
    guard
}

fn submit_statements(chain: &Chain, guard: &mut SigningGuard, responders: &[u16]) -> Verdict {
    let statements = chain.build_statements(guard.get_status().nonce, responders.iter().copied());
    guard.handle_request(Request::Recover(RecoveryProof { statements, valid: None, permit: None }))
}

fn finalize_block(chain: &mut Chain, guard: &mut SigningGuard) {
    let (block, next) = chain.derive_block(Body::default(), 0).unwrap();
    let certificate = chain.build_certificate(&block, 0, Phase::Precommit, OTHERS);
    guard.handle_request(Request::EnterHeight(CertifiedHeader { header: block.header, certificate }, None)).unwrap();
    *chain = next;
}

fn exit_round(chain: &Chain, guard: &mut SigningGuard, round: u32, signers: &[u16]) -> Verdict {
    let height = chain.head.height + 1;
    let sign_timeout =
        |&validator: &u16| chain.sign_as_validator(validator, label::TIMEOUT, Timeout { height, round, validator });
    let exits = signers.iter().map(sign_timeout).map(RoundExit::Timeout).collect();
    guard.handle_request(Request::EnterRound(RoundCertificate { height, round, exits }))
}

fn request_prevote(chain: &Chain, round: u32, block: &Block, justification: Option<Certificate>) -> Request {
    Request::SignPrevote(chain.build_vote(0, round, Phase::Prevote, Choice::Value(compute_value(block))), justification)
}

fn request_precommit(chain: &Chain, valid: ValidBlock) -> Request {
    let vote = chain.build_vote(0, valid.certificate.round, Phase::Precommit, Choice::Value(valid.certificate.value));
    Request::SignPrecommit(vote, Some(valid))
}

/// Returns a guard that is active in round 0 of height 2.
fn start_active_guard() -> (Chain, SigningGuard) {
    let mut chain = Chain::new(4);
    let mut guard = start_guard(&chain, None);
    submit_statements(&chain, &mut guard, &OTHERS).unwrap();
    finalize_block(&mut chain, &mut guard);
    (chain, guard)
}

/// Returns a guard that is locked on the block of round 0.
fn start_locked_guard() -> (Chain, SigningGuard) {
    let (chain, mut guard) = start_active_guard();
    guard
        .handle_request(request_precommit(&chain, chain.build_valid_block(&chain.build_empty_block(0), 0, OTHERS)))
        .unwrap();
    (chain, guard)
}

#[test]
fn slot_takes_one_prevote_and_none_after_a_restart() {
    let (chain, mut guard) = start_active_guard();
    let request = request_prevote(&chain, 0, &chain.build_empty_block(0), None);
    let message = guard.handle_request(request.clone()).unwrap();
    assert!(message.starts_with(b"\x2cqledger-vote"));
    assert_eq!(guard.handle_request(request.clone()), Ok(message));
    assert_refused(
        guard.handle_request(request_prevote(&chain, 0, &chain.build_empty_block(1), None)),
        Check::Equivocation,
    );
    assert_refused(restart_guard(&chain, &guard).handle_request(request), Check::Slot);
}

#[test]
fn lock_survives_a_restart_and_yields_only_to_a_later_quorum() {
    let (chain, guard) = start_locked_guard();
    let mut guard = restart_guard(&chain, &guard);
    assert_refused(exit_round(&chain, &mut guard, 1, &[1, 2]), Check::Certificate);
    exit_round(&chain, &mut guard, 1, &OTHERS).unwrap();

    let other = chain.build_empty_block(1);
    let build_quorum =
        |round, voters: &[u16]| Some(chain.build_certificate(&other, round, Phase::Prevote, voters.to_vec()));
    assert_refused(guard.handle_request(request_prevote(&chain, 2, &other, None)), Check::Lock);
    assert_refused(guard.handle_request(request_prevote(&chain, 2, &other, build_quorum(0, &OTHERS))), Check::Lock);
    assert_refused(
        guard.handle_request(request_prevote(&chain, 2, &other, build_quorum(1, &[1, 2]))),
        Check::Certificate,
    );
    guard.handle_request(request_prevote(&chain, 2, &other, build_quorum(1, &OTHERS))).unwrap();
}

#[test]
fn precommit_needs_a_block_that_extends_the_finalized_result() {
    let (chain, mut guard) = start_active_guard();
    let mut block = chain.build_empty_block(0);
    block.header.parent_result.state_root[0] ^= 1;
    assert_refused(
        guard.handle_request(request_precommit(&chain, chain.build_valid_block(&block, 0, OTHERS))),
        Check::Certificate,
    );
    assert_eq!(guard.get_status().lock, None);
}

#[test]
fn early_proposal_is_unique_also_across_a_restart() {
    let (mut chain, mut guard) = start_locked_guard();
    let build_request =
        |byte| Request::SignProposal(Proposal { height: 3, round: 0, proposer: 0, block_hash: [byte; 32] });
    guard.handle_request(build_request(1)).unwrap();
    assert_refused(guard.handle_request(build_request(2)), Check::Equivocation);

    let mut guard = restart_guard(&chain, &guard);
    finalize_block(&mut chain, &mut guard);
    assert_refused(guard.handle_request(build_request(2)), Check::Slot);
}

#[test]
fn own_vote_that_the_record_lacks_causes_an_abstention() {
    let (mut chain, mut guard) = start_active_guard();
    let block = chain.build_empty_block(0);
    assert_refused(
        guard.handle_request(request_precommit(&chain, chain.build_valid_block(&block, 0, 0..3))),
        Check::Recovery,
    );
    assert!(!guard.get_status().is_complete);
    assert_refused(submit_statements(&chain, &mut guard, &[1, 1]), Check::Recovery);
    submit_statements(&chain, &mut guard, &[1, 2]).unwrap();
    assert_eq!(guard.get_status().state, State::Abstaining);

    finalize_block(&mut chain, &mut guard);
    assert_eq!((guard.get_status().state, guard.get_status().first_open_round), (State::Active, 1));
}

#[test]
fn statements_of_an_earlier_nonce_end_no_recovery() {
    let (chain, mut guard) = start_active_guard();
    let statements = chain.build_statements(guard.get_status().nonce, OTHERS);
    guard.handle_request(Request::Start).unwrap();
    assert_refused(
        guard.handle_request(Request::Recover(RecoveryProof { statements, valid: None, permit: None })),
        Check::Recovery,
    );
}

#[test]
fn merge_adopts_only_a_proved_lock() {
    let chain = Chain::new(4);
    let mut guard = start_guard(&chain, None);
    let block = chain.build_empty_block(0);
    let build_limits = |voters: &[u16]| Limits {
        lock: Some(chain.build_valid_block(&block, 3, voters.to_vec())),
        ..Limits::default()
    };
    let status = guard.get_status();
    assert!(guard.merge_limits([6; 32], build_limits(&[1, 2])).is_err());
    assert_eq!(guard.get_status(), status);
    guard.merge_limits([6; 32], build_limits(&OTHERS)).unwrap();
    assert_eq!(guard.get_status().lock, Some((3, compute_value(&block))));
}

#[test]
fn only_an_approved_manifest_lowers_the_height() {
    let (chain, mut guard) = start_locked_guard();
    let manifest = RestartManifest {
        incarnation: 9,
        base: chain.genesis.compute_block_id(),
        membership_epoch: 0,
        membership_hash: chain.membership.hash,
        discarded_heads: vec![chain.head],
        common_ancestors: vec![],
        known_blocks: vec![],
        record_ids: vec![],
    };
    let build_request = |operators: &[u16]| {
        let approvals = chain.build_approvals(operators.to_vec(), label::RESTART, &manifest);
        Request::AdoptRestart(ApprovedRestart { manifest: manifest.clone(), approvals }, vec![])
    };
    assert_refused(guard.handle_request(build_request(&[1, 2, 2, 7])), Check::Restart);
    guard.handle_request(build_request(&OTHERS)).unwrap();
    let status = guard.get_status();
    assert_eq!((status.state, status.incarnation, status.parent.height, status.lock), (State::Recovering, 9, 0, None));
    let message = guard.handle_request(Request::SignTimeout(Slot { height: 1, round: 0 })).unwrap();
    assert!(message.ends_with(&9u64.to_le_bytes()));
}
