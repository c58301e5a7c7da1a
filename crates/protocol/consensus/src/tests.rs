//! Step tables for the round machine and the vote keeper. Neither verifies signatures.

use std::sync::Arc;

use qledger_types::testing::{DEFAULT_STAKES, build_genesis};
use qledger_types::*;

use crate::*;

const OWN_ID: ValidatorId = 1;
const PROPOSER: ValidatorId = 0;
const TIMEOUTS: Timeouts = Timeouts { base_ms: 500, max_ms: 1000, max_block_age_ms: 10_000 };
const ALL_IMPLEMENTATIONS: ImplementationSet = ImplementationSet(0b1111);
const BLOCK_HASH: Hash = Hash([1; 32]);

fn build_value(root_byte: u8) -> Value {
    let result =
        ExecutionResult { state_root: Hash([root_byte; 32]), receipts_root: Hash::ZERO, write_set_digest: Hash::ZERO };
    Value { block_hash: BLOCK_HASH, result }
}

fn attach_signature<T>(content: T) -> Signed<T> {
    Signed { content, signature: Signature::ZERO }
}

struct TestEnvironment {
    now_ms: u64,
    block_status: BlockStatus,
    unavailable_ids: Vec<ValidatorId>,
    announced_swap: Option<Declaration>,
}

impl Environment for TestEnvironment {
    fn get_monotonic_ms(&self) -> u64 {
        self.now_ms
    }

    fn get_unix_ms(&self) -> u64 {
        self.now_ms
    }

    fn get_min_block_time_ms(&self) -> u64 {
        0
    }

    fn get_block_status(&self, _: &Hash) -> BlockStatus {
        self.block_status
    }

    fn estimate_work_ms(&self, _: &Hash) -> u64 {
        0
    }

    fn has_batch(&self, _: &LaneCut) -> bool {
        true
    }

    fn get_announced_swap(&self, validator: ValidatorId) -> Option<Declaration> {
        self.announced_swap.filter(|swap| swap.validator == validator)
    }

    fn is_available(&self, validator: ValidatorId) -> bool {
        !self.unavailable_ids.contains(&validator)
    }
}

struct Fixture {
    machine: RoundMachine,
    votes: VoteKeeper,
    environment: TestEnvironment,
    role: Role,
}

impl Fixture {
    /// The own executor computes `build_value(0)`.
    fn new() -> Self {
        let membership = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip().registry.membership;
        let block_status = BlockStatus::Executed {
            result: build_value(0).result,
            attested: ALL_IMPLEMENTATIONS,
            has_passed_check: true,
        };
        Self {
            machine: RoundMachine::new(TIMEOUTS),
            votes: VoteKeeper::new(1, membership),
            environment: TestEnvironment { now_ms: 0, block_status, unavailable_ids: Vec::new(), announced_swap: None },
            role: Role::Voting { lock: None },
        }
    }

    /// Three proposals have arrived without a delay, so the next is overdue after 100 ms.
    fn with_measured_delays() -> Self {
        let mut fixture = Self::new();
        for _ in 0..3 {
            fixture.add_proposal(None);
            fixture.poll_after(0);
            fixture.machine.start_height(0, 0, 0);
        }
        Self { machine: fixture.machine, ..Self::new() }
    }

    fn add_timeout(&mut self, validator: ValidatorId) {
        self.votes.add_timeout(attach_signature(Timeout { height: 1, round: 0, validator }));
    }

    fn add_proposal(&mut self, justification: Option<Certificate>) {
        let (round, zero) = (self.votes.get_round(), Hash::ZERO);
        let header = Header {
            version: 1,
            height: 1,
            round,
            time_ms: self.environment.now_ms,
            parent_hash: zero,
            parent_result: build_value(0).result,
            body_hash: zero,
            membership_epoch: 0,
            next_membership_hash: zero,
            next_progress_hash: zero,
            incarnation: 0,
            ancestors: None,
        };
        let proposal = attach_signature(Proposal { height: 1, round, proposer: PROPOSER, block_hash: BLOCK_HASH });
        self.votes.add_proposal(proposal, Some(Arc::new(Block { header, body: Body::default() })), justification);
    }

    /// Each voter attests only its own implementation.
    fn add_votes(&mut self, phase: Phase, choice: Choice, voters: &[ValidatorId]) {
        for validator in voters.iter().copied() {
            let (round, attested) = (self.votes.get_round(), ImplementationSet(1 << validator));
            self.votes.add_vote(attach_signature(Vote {
                height: 1,
                round,
                phase,
                choice,
                validator,
                attested,
                declaration: None,
            }));
        }
    }

    fn poll_after(&mut self, delay_ms: u64) -> Instruction {
        self.environment.now_ms += delay_ms;
        self.machine.poll_instruction(&self.votes, &self.environment, PROPOSER, Some((OWN_ID, self.role)))
    }

    /// Ends the round with `nil` precommits after `delay_ms`, and returns the next round's timeout.
    fn fail_round(&mut self, delay_ms: u64) -> u64 {
        self.environment.now_ms += delay_ms;
        self.add_votes(Phase::Precommit, Choice::Nil, &[0, 1]);
        let certificate = self.votes.build_round_certificate(self.votes.get_round()).unwrap();
        self.machine.enter_round(&mut self.votes, &self.environment, certificate);
        self.machine.get_timeout_ms()
    }
}

fn get_choice(instruction: Instruction) -> Option<(Phase, Choice)> {
    match instruction {
        Instruction::Prevote { choice, .. } => Some((Phase::Prevote, choice)),
        Instruction::Precommit { choice, .. } => Some((Phase::Precommit, choice)),
        _ => None,
    }
}

#[test]
fn c9_prevote_follows_the_block_status() {
    for (block_status, delay_ms, expected) in [
        (Fixture::new().environment.block_status, 0, Choice::Value(build_value(0))),
        (BlockStatus::Invalid, 0, Choice::Nil),
        (BlockStatus::Failed, 0, Choice::Failed(BLOCK_HASH)),
        (BlockStatus::Unresolved, 1500, Choice::Nil),
        (BlockStatus::Executing, 1500, Choice::Failed(BLOCK_HASH)),
    ] {
        let mut fixture = Fixture::new();
        fixture.environment.block_status = block_status;
        fixture.add_proposal(None);
        if delay_ms > 0 {
            assert_eq!(fixture.poll_after(0), Instruction::Wait { deadline_ms: delay_ms });
        }
        assert_eq!(get_choice(fixture.poll_after(delay_ms)), Some((Phase::Prevote, expected)));
    }
}

#[test]
fn c13_absent_proposer_gets_a_timeout_without_a_wait() {
    let (mut disconnected, mut timed_out) = (Fixture::new(), Fixture::new());
    assert_eq!(disconnected.poll_after(0), Instruction::Wait { deadline_ms: 500 });
    disconnected.environment.unavailable_ids.push(PROPOSER);
    timed_out.votes.add_timeout(attach_signature(Timeout { height: 1, round: 0, validator: 3 }));
    let instruction =
        timed_out.machine.poll_instruction(&timed_out.votes, &timed_out.environment, 3, Some((OWN_ID, timed_out.role)));
    assert_eq!([disconnected.poll_after(0), instruction], [Instruction::Timeout, Instruction::Timeout]);
}

#[test]
fn c9_lock_yields_only_to_a_quorum_from_a_later_round() {
    let value = build_value(0);
    for (quorum_round, expected) in [(None, Choice::Nil), (Some(1), Choice::Nil), (Some(2), Choice::Value(value))] {
        let mut fixture = Fixture::new();
        fixture.fail_round(0);
        fixture.fail_round(0);
        fixture.fail_round(0);
        fixture.role = Role::Voting { lock: Some(Lock { round: 1, value: build_value(9) }) };
        fixture.add_proposal(quorum_round.map(|round| Certificate {
            height: 1,
            round,
            phase: Phase::Prevote,
            value,
            endorsements: Vec::new(),
        }));
        assert_eq!(get_choice(fixture.poll_after(0)), Some((Phase::Prevote, expected)));
    }
}

#[test]
fn c10_precommit_needs_the_own_result_and_a_passed_check() {
    let quorum_choice = Choice::Value(build_value(0));
    for (root_byte, has_passed_check, expected) in
        [(0, true, Some(quorum_choice)), (0, false, None), (9, true, Some(Choice::Nil))]
    {
        let mut fixture = Fixture::new();
        fixture.environment.block_status = BlockStatus::Executed {
            result: build_value(root_byte).result,
            attested: ALL_IMPLEMENTATIONS,
            has_passed_check,
        };
        fixture.add_proposal(None);
        fixture.add_votes(Phase::Prevote, quorum_choice, &[0, 1, 2, 3]);
        assert_eq!(get_choice(fixture.poll_after(0)), expected.map(|choice| (Phase::Precommit, choice)));
    }
}

#[test]
fn c12_late_cross_check_enlarges_the_prevote() {
    let (mut fixture, choice) = (Fixture::new(), Choice::Value(build_value(0)));
    fixture.add_proposal(None);
    fixture.add_votes(Phase::Prevote, choice, &[OWN_ID]);
    assert_eq!(
        fixture.poll_after(0),
        Instruction::Prevote { choice, attested: ALL_IMPLEMENTATIONS, justification: None }
    );
}

#[test]
fn c13_role_decides_when_a_validator_times_out() {
    let mut fixture = Fixture::new();
    fixture.role = Role::Skipping;
    assert_eq!(fixture.poll_after(0), Instruction::Timeout);
    fixture.role = Role::Waiting;
    assert_eq!(fixture.poll_after(0), Instruction::Wait { deadline_ms: 2500 });
    assert_eq!(fixture.poll_after(2500), Instruction::Timeout);
}

#[test]
fn c14_timeout_and_precommit_of_one_validator_count_once() {
    let mut fixture = Fixture::new();
    fixture.add_votes(Phase::Precommit, Choice::Nil, &[0]);
    fixture.votes.add_timeout(attach_signature(Timeout { height: 1, round: 0, validator: 0 }));
    assert_eq!(fixture.votes.build_round_certificate(0), None);
    fixture.votes.add_timeout(attach_signature(Timeout { height: 1, round: 0, validator: 3 }));
    assert!(matches!(
        fixture.votes.build_round_certificate(0).unwrap().exits[..],
        [RoundExit::Precommit(_), RoundExit::Timeout(_)]
    ));
}

#[test]
fn c15_timeout_grows_unless_the_round_is_deadlocked() {
    type Ids = &'static [ValidatorId];
    let cases: [(Ids, Ids, Ids, u64); 5] = [
        // The results conflict.
        (&[1, 2, 3], &[0], &[], 500),
        // The votes that Q2 needs cannot come, or may be late.
        (&[0, 1], &[], &[2, 3], 500),
        (&[0, 1], &[], &[], 750),
        // Only Q3 fails.
        (&[0, 1, 2], &[3], &[], 750),
        (&[], &[], &[], 750),
    ];
    for (agreeing_ids, differing_ids, unavailable_ids, expected_ms) in cases {
        let mut fixture = Fixture::new();
        fixture.environment.unavailable_ids = unavailable_ids.into();
        fixture.add_proposal(None);
        fixture.add_votes(Phase::Prevote, Choice::Value(build_value(0)), agreeing_ids);
        fixture.add_votes(Phase::Prevote, Choice::Value(build_value(9)), differing_ids);
        assert_eq!(fixture.fail_round(500), expected_ms, "{agreeing_ids:?} without {unavailable_ids:?}");
    }
}

#[test]
fn c15_timeout_is_capped_and_shrinks_after_a_fast_round() {
    let mut fixture = Fixture::new();
    assert_eq!([499, 500, 750, 1000].map(|delay_ms| fixture.fail_round(delay_ms)), [500, 750, 1000, 1000]);
    for (duration_ms, expected_ms) in [(750, 1000), (749, 750), (0, 500), (0, 500)] {
        fixture.environment.now_ms += duration_ms;
        fixture.machine.start_height(fixture.environment.now_ms, 0, 0);
        assert_eq!(fixture.machine.get_timeout_ms(), expected_ms);
    }
}

#[test]
fn long_halt_retains_the_dispute_and_a_constant_number_of_rounds() {
    let mut fixture = Fixture::new();
    fixture.add_proposal(None);
    fixture.add_votes(Phase::Prevote, Choice::Failed(BLOCK_HASH), &[0, 1]);
    assert_eq!(fixture.votes.get_disputed(), None);
    for _ in 0..100 {
        fixture.fail_round(0);
    }
    assert_eq!((0..=100).filter(|round| fixture.votes.has_round(*round)).collect::<Vec<_>>(), [0, 96, 97, 98, 99]);
    assert_eq!((fixture.votes.get_disputed().unwrap().round, fixture.votes.list_reported_prevotes().count()), (0, 2));
}

/// The signer would refuse the precommit without its own round's quorum, and the prevote as a double vote.
#[test]
fn c12_vote_is_not_repeated_after_a_quorum_for_another_value() {
    let (mut fixture, choice) = (Fixture::new(), Choice::Value(build_value(0)));
    let quorum =
        Certificate { height: 1, round: 1, phase: Phase::Prevote, value: build_value(9), endorsements: Vec::new() };
    fixture.role = Role::Voting { lock: Some(Lock::from(&quorum)) };
    fixture.add_proposal(Some(quorum));
    fixture.add_votes(Phase::Prevote, choice, &[OWN_ID]);
    fixture.add_votes(Phase::Precommit, choice, &[OWN_ID]);
    assert_eq!(get_choice(fixture.poll_after(0)), None);
}

#[test]
fn r7_claimed_prevoters_appear_only_in_reports() {
    let mut votes = Fixture::new().votes;
    votes.add_certificate(&Certificate {
        height: 1,
        round: 0,
        phase: Phase::Precommit,
        value: build_value(0),
        endorsements: Vec::new(),
    });
    votes.report_prevoters(&[ALL_IMPLEMENTATIONS; 4]);
    assert_eq!((votes.list_reported_prevotes().count(), votes.list_current_prevotes().count()), (4, 0));
}

#[test]
fn c13_silent_proposer_gets_a_timeout_before_its_block_is_due() {
    let mut fixture = Fixture::with_measured_delays();
    fixture.machine.start_height(0, 900, 0);
    assert_eq!(fixture.poll_after(0), Instruction::Wait { deadline_ms: 1000 });
    fixture.machine.set_proposer_silence(Some(0));
    assert_eq!(fixture.poll_after(0), Instruction::Wait { deadline_ms: 100 });
    assert_eq!(fixture.poll_after(100), Instruction::Timeout);
}

#[test]
fn c13_holder_of_the_proposal_lets_a_late_third_vote() {
    let mut fixture = Fixture::with_measured_delays();
    fixture.environment.block_status = BlockStatus::Executing;
    fixture.add_proposal(None);
    fixture.add_timeout(0);
    assert_eq!(fixture.poll_after(0), Instruction::Wait { deadline_ms: 300 });
    assert_eq!(fixture.poll_after(300), Instruction::Timeout);
}

#[test]
fn c14_late_precommit_does_not_hide_a_timeout() {
    let mut fixture = Fixture::new();
    fixture.add_votes(Phase::Precommit, Choice::Value(build_value(0)), &[0]);
    [0, 1].into_iter().for_each(|validator| fixture.add_timeout(validator));
    assert!(matches!(fixture.poll_after(0), Instruction::EnterRound(_)));
}

#[test]
fn failure_cause_is_the_first_incomplete_step() {
    let find_cause = |fixture: &Fixture| fixture.machine.find_failure_cause(&fixture.votes, &fixture.environment, 0);
    let mut fixture = Fixture::with_measured_delays();
    assert_eq!(find_cause(&fixture), FailureCause::ProposalMissing);
    fixture.machine.set_proposer_silence(Some(0));
    assert_eq!(find_cause(&fixture), FailureCause::ProposerSilent);
    fixture.environment.unavailable_ids.push(PROPOSER);
    assert_eq!(find_cause(&fixture), FailureCause::ProposerUnavailable);
    fixture.add_timeout(PROPOSER);
    assert_eq!(find_cause(&fixture), FailureCause::ProposerDeclined);
    fixture.add_proposal(None);
    for (block_status, expected) in [
        (fixture.environment.block_status, FailureCause::VotesMissing),
        (BlockStatus::Invalid, FailureCause::InvalidBlock),
        (BlockStatus::Unresolved, FailureCause::BatchesMissing),
        (BlockStatus::Executing, FailureCause::ExecutionLate),
    ] {
        fixture.environment.block_status = block_status;
        assert_eq!(find_cause(&fixture), expected);
    }
    let mut fixture = Fixture::with_measured_delays();
    fixture.poll_after(100);
    fixture.add_proposal(None);
    assert_eq!(find_cause(&fixture), FailureCause::ProposalLate);
}

/// Validators 0 and 1 prevote at once, and the quorum needs validator 3. Returns how long the round waits for it.
fn measure_prevote_wait_ms(fixture: &mut Fixture) -> u64 {
    let (result, attested) = (build_value(0).result, ImplementationSet(1 << OWN_ID));
    fixture.environment.block_status = BlockStatus::Executed { result, attested, has_passed_check: true };
    fixture.add_proposal(None);
    fixture.add_votes(Phase::Prevote, Choice::Value(build_value(0)), &[0, 1]);
    let (start_ms, mut delay_ms) = (fixture.environment.now_ms, 0);
    while let Instruction::Wait { deadline_ms } = fixture.poll_after(delay_ms) {
        delay_ms = deadline_ms - fixture.environment.now_ms;
    }
    fixture.fail_round(0);
    fixture.environment.now_ms - start_ms
}

#[test]
fn test_bug_404_wait_grows_only_while_a_quorum_is_possible() {
    let mut fixture = Fixture::new();
    fixture.environment.unavailable_ids = vec![2];
    let waits_ms = [(); 7].map(|()| measure_prevote_wait_ms(&mut fixture));
    assert_eq!(waits_ms, [500, 1375, 2250, 3500, 6000, 11_000, 11_000]);
    fixture.environment.unavailable_ids = vec![2, 3];
    assert_eq!(measure_prevote_wait_ms(&mut fixture), 1000);
}

#[test]
fn test_bug_404_extension_admits_a_late_result_but_no_backdated_block() {
    let value = Choice::Value(build_value(0));
    for (arrival_age_ms, expected) in [(0, value), (3001, Choice::Nil)] {
        let mut fixture = Fixture::new();
        (0..5).for_each(|_| _ = measure_prevote_wait_ms(&mut fixture));
        let executed = std::mem::replace(&mut fixture.environment.block_status, BlockStatus::Executing);
        fixture.add_proposal(None);
        assert_eq!([arrival_age_ms, 6000].map(|delay_ms| get_choice(fixture.poll_after(delay_ms))), [None, None]);
        fixture.environment.block_status = executed;
        assert_eq!(get_choice(fixture.poll_after(0)), Some((Phase::Prevote, expected)));
    }
}

#[test]
fn test_bug_1011_no_extension_follows_a_prevote_that_the_primary_contradicts() {
    for (prevoted_value, expected) in [(build_value(0), None), (build_value(1), Some((Phase::Precommit, Choice::Nil)))]
    {
        let mut fixture = Fixture::new();
        (0..5).for_each(|_| _ = measure_prevote_wait_ms(&mut fixture));
        fixture.add_proposal(None);
        fixture.add_votes(Phase::Prevote, Choice::Value(prevoted_value), &[0, 1]);
        let choices = [0, TIMEOUTS.max_ms - 1, 1].map(|delay_ms| get_choice(fixture.poll_after(delay_ms)));
        assert_eq!(choices, [None, None, expected]);
    }
}

#[test]
fn test_bug_402_only_a_block_that_no_supermajority_prevoted_counts_as_failed() {
    let mut template = Fixture::new();
    template.add_proposal(None);
    let (proposal, block, _) = template.votes.get_proposed_block(0).unwrap();
    let mut block = Arc::clone(block);
    Arc::make_mut(&mut block).body.cut.push(LaneCut { lane: 0, tip: LaneTip::EMPTY });
    let counts = [Choice::Nil, Choice::Failed(BLOCK_HASH), Choice::Value(build_value(1))].map(|choice| {
        let mut fixture = Fixture::new();
        fixture.votes.add_proposal(proposal.clone(), Some(Arc::clone(&block)), None);
        fixture.add_votes(Phase::Prevote, Choice::Value(build_value(0)), &[1, 2, 3]);
        fixture.add_votes(Phase::Prevote, choice, &[0]);
        fixture.fail_round(0);
        fixture.votes.get_failed_block_count()
    });
    assert_eq!(counts, [1, 0, 0]);
}

#[test]
fn test_bug_1072_prevotes_without_a_quorum_do_not_waive_the_local_clock() {
    let (value, failed) = (Choice::Value(build_value(0)), Choice::Failed(BLOCK_HASH));
    for second_choice in [None, Some(failed), Some(value)] {
        let mut fixture = Fixture::new();
        fixture.environment.now_ms = 60_000;
        fixture.add_proposal(None);
        fixture.environment.now_ms = 1;
        fixture.add_votes(Phase::Prevote, value, &[0]);
        second_choice.into_iter().for_each(|choice| fixture.add_votes(Phase::Prevote, choice, &[2]));
        assert_eq!(get_choice(fixture.poll_after(0)), None, "{second_choice:?}");
    }
}
