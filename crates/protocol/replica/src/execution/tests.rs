use std::collections::BTreeMap;

use qledger_quorum::{Voter, evaluate_quorum};
use qledger_types::testing::derive_operator_key;
use qledger_types::{ImplementationSet, Signable};

use super::*;
use crate::Effect;
use crate::test_context::{CHAIN_ID, build_context, collect_effects};

const NONE: [ImplementationId; 0] = [];

fn build_value(root_byte: u8) -> Value {
    let state_root = Hash([root_byte; 32]);
    let result = ExecutionResult { state_root, receipts_root: Hash::ZERO, write_set_digest: Hash::ZERO };
    Value { block_hash: Hash::ZERO, result }
}

/// The validator with 70% of three, with both cross-checks ready.
struct Fixture {
    context: Context,
    execution: Execution,
    ids: BTreeMap<ImplementationId, ExecutorId>,
}

impl Fixture {
    fn new() -> Self {
        let context = build_context(&[(0, 70), (1, 20), (2, 10)], 0);
        let mut fixture = Self { context, execution: Execution::default(), ids: BTreeMap::new() };
        assert_eq!(fixture.advance_time(0), [0, 2, 1]);
        fixture
    }

    /// Returns the implementations that were started, which become ready at once.
    fn advance_time(&mut self, duration_ms: u64) -> Vec<ImplementationId> {
        self.context.now.monotonic_ms += duration_ms;
        let advance = |outbox: &mut _| self.execution.advance_executors(&self.context, outbox, std::iter::empty());
        let mut started = Vec::new();
        for effect in collect_effects(&self.context, advance) {
            if let Effect::StartExecutor { executor, .. } = effect {
                self.ids.insert(executor.implementation, executor);
                self.execution.record_ready(executor);
                started.push(executor.implementation);
            }
        }
        started
    }

    fn contradict_executor(&mut self, implementation: ImplementationId) {
        let id = self.ids[&implementation];
        collect_effects(&self.context, |outbox| self.execution.contradict_executor(outbox, id, 1));
        assert_eq!(self.advance_time(0), NONE);
    }

    /// All validators prevoted `build_value(0)` without a cross-check.
    fn fail_round_on_q3(&mut self) {
        let build_voter = |id: u16| Voter { attested: ImplementationSet(1 << id), ..Voter::assume_best_case(id) };
        let evaluation = evaluate_quorum(self.context.get_membership(), (0..3).map(build_voter));
        self.execution.demand_cross_check(&build_value(0), &evaluation);
    }
}

#[test]
fn contradicted_cross_check_is_tried_again_with_backoff() {
    let mut fixture = Fixture::new();
    for attempt in 0..8 {
        fixture.contradict_executor(2);
        assert_eq!(fixture.advance_time((500 << attempt) - 1), NONE);
        assert_eq!(fixture.advance_time(1), [2]);
    }
    fixture.contradict_executor(2);
    assert_eq!(fixture.advance_time(8000), NONE);
    fixture.fail_round_on_q3();
    assert_eq!(fixture.advance_time(0), [2]);
}

#[test]
fn disagreeing_cross_checks_are_restarted_once_per_height_when_no_other_remains() {
    let mut fixture = Fixture::new();
    for expected in [&[2][..], &[1], &[]] {
        for id in [fixture.ids[&1], fixture.ids[&2]] {
            fixture.execution.record_result(&fixture.context, id, Hash::ZERO, build_value(1).result, None);
        }
        fixture.fail_round_on_q3();
        assert_eq!(fixture.advance_time(0), expected);
    }
}

#[test]
fn contradicted_primary_stays_stopped_until_its_program_is_replaced() {
    let mut fixture = Fixture::new();
    fixture.contradict_executor(0);
    assert_eq!(fixture.advance_time(3_600_000), NONE);
    assert!(fixture.execution.is_diverged() && !fixture.execution.can_vote());
    collect_effects(&fixture.context, |outbox| fixture.execution.replace_program(outbox, 0));
    assert_eq!(fixture.advance_time(0), [0]);
}

#[test]
fn swap_promotes_a_warm_cross_check_without_an_import() {
    let mut fixture = Fixture::new();
    let declaration = Declaration { validator: 0, implementation: 1, sequence: 1 };
    fixture.execution.swap_primary(declaration.sign(&CHAIN_ID, &derive_operator_key(0)));
    assert_eq!(fixture.advance_time(0), NONE);
    assert_eq!(fixture.execution.get_primary(), Some(1));
    assert!(fixture.execution.can_vote());
}

#[test]
fn crashed_executor_restarts_and_its_late_events_are_ignored() {
    let mut fixture = Fixture::new();
    let crashed = fixture.ids[&0];
    fixture.execution.record_failure(&fixture.context, crashed, "crashed".into());
    assert_eq!(fixture.advance_time(249), NONE);
    assert_eq!(fixture.advance_time(1), [0]);
    collect_effects(&fixture.context, |outbox| fixture.execution.contradict_executor(outbox, crashed, 1));
    assert!(!fixture.execution.is_diverged());
}

/// Byzantine prevotes can start a standing swap to a faulty cross-check, while a certificate for the correct result exists.
#[test]
fn standing_swap_ends_when_its_new_primary_is_contradicted() {
    for (contradicted, expected_primary, expected_can_vote) in [(&[2][..], 0, true), (&[0, 2], 2, false)] {
        let mut fixture = Fixture::new();
        let declaration = Declaration::build_standing(0, 2).sign(&CHAIN_ID, &derive_operator_key(0));
        collect_effects(&fixture.context, |outbox| fixture.execution.begin_standing_swap(outbox, declaration));
        contradicted.iter().for_each(|implementation| fixture.contradict_executor(*implementation));
        let Fixture { context, execution, .. } = &fixture;
        assert_eq!((execution.get_primary(), execution.can_vote()), (Some(expected_primary), expected_can_vote));
        assert_eq!(execution.get_vote_declaration(context).is_none(), expected_can_vote);
    }
}

#[test]
fn test_bug_802_late_cross_check_gets_a_second_one() {
    let mut context = build_context(&[(0, 70), (1, 20), (2, 10)], 0);
    context.settings.warm_cross_checks = false;
    let mut fixture = Fixture { context, execution: Execution::default(), ids: BTreeMap::new() };
    assert_eq!(fixture.advance_time(0), [0]);
    for expected in [&[2][..], &[], &[1]] {
        fixture.fail_round_on_q3();
        assert_eq!(fixture.advance_time(0), expected);
    }
}
