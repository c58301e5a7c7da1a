//! The explanation of a halt.

use qledger_quorum::{Voter, evaluate_quorum};
use qledger_replica::{NodeState, ResultSupport, VotingError};
use qledger_schema::HaltCause;
use qledger_types::{ExecutionResult, Hash, ImplementationSet, ValidatorId};

use crate::fixture::*;

/// Validator `i` runs implementation `i`, and attests no other.
fn build_support(node: &TestNode, root_byte: u8, validators: &[ValidatorId]) -> ResultSupport {
    let voters = validators.iter().map(|id| Voter {
        validator: *id,
        is_standing: false,
        declared_implementation: None,
        attested: ImplementationSet(1 << id),
    });
    let (evaluation, root) = (evaluate_quorum(&node.genesis.build_membership(), voters), Hash([root_byte; 32]));
    ResultSupport {
        block_hash: Hash::ZERO,
        result: Some(ExecutionResult { state_root: root, receipts_root: root, write_set_digest: root }),
        validators: validators.to_vec(),
        stake_by_implementation: evaluation.implementations.iter().map(|tally| tally.voted_stake).collect(),
        evaluation,
    }
}

#[tokio::test]
async fn dispute_shows_both_results_and_picks_neither() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let results = vec![build_support(&node, 0xaa, &[0]), build_support(&node, 0xbb, &[1, 2, 3])];
    node.update_status(|status| (status.state, status.current_votes.results) = (NodeState::Halted, results));
    let report = api.get_halt().await.unwrap();
    assert_eq!(report.cause, Some(HaltCause::Dispute));
    let [majority, minority] = &report.votes.results[..] else { panic!("{report:?}") };
    assert_eq!(majority.failed_clauses, ["Q1", "Q2", "Q3"]);
    assert_eq!((minority.stake, minority.stake_by_implementation["sharded"]), (38, 20));
    let expected = [
        "Q1: its voters hold 38.0% of the stake, and need over 2/3",
        "Q3: 18.0% of the stake computed it with an implementation other than sharded, and 1/3 must",
    ];
    assert_eq!(minority.shortfalls, expected);
    assert!(report.remedies[0].starts_with("If the result of flat is correct, at least 5.0%"), "{:?}", report.remedies);
    assert!(report.remedies[1].starts_with("If the result of paged, sharded, tree"), "{:?}", report.remedies);

    node.update_status(|status| {
        (status.state, status.disputes) = (NodeState::Live, vec![status.current_votes.clone()])
    });
    let later = api.get_halt().await.unwrap();
    assert_eq!((later.is_halted, later.remedies.len(), later.disputes), (false, 0, vec![report.votes]));
}

#[tokio::test]
async fn missing_votes_name_the_operators_that_restore_a_quorum() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.update_status(|status| {
        (status.state, status.finality_age_ms, status.connected_validators) = (NodeState::Diverged, 60_000, vec![1]);
        status.current_votes.results = vec![build_support(&node, 1, &[0, 1])];
        status.current_votes.missing_validators = vec![2, 3];
    });
    let report = api.get_halt().await.unwrap();
    assert_eq!(report.cause, Some(HaltCause::MissingVotes));
    let missing: Vec<_> = report.votes.missing_operators.iter().map(|entry| (&*entry.operator, entry.stake)).collect();
    assert_eq!(missing, [("operator-2", 11), ("operator-3", 7)]);
    assert!(report.votes.results[0].shortfalls[0].contains("paged has 0.0% of the 8.0%"), "{report:?}");
    assert!(report.remedies[0].ends_with("is enough: operator-2."), "{:?}", report.remedies);
}

#[tokio::test]
async fn unanimous_votes_that_lack_only_q3_name_the_cross_checks() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let results = vec![build_support(&node, 1, &[0, 1, 2])];
    node.update_status(|status| (status.state, status.current_votes.results) = (NodeState::Halted, results));
    let report = api.get_halt().await.unwrap();
    assert_eq!(report.cause, Some(HaltCause::MissingCrossChecks));
    assert!(report.remedies.iter().any(|remedy| remedy.contains("faulty cross-check")), "{:?}", report.remedies);
}

#[tokio::test]
async fn reported_check_failure_rules_out_a_result_only_with_a_third_of_the_stake() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let results = vec![build_support(&node, 0xaa, &[0]), build_support(&node, 0xbb, &[1, 2, 3])];
    node.update_status(|status| (status.state, status.current_votes.results) = (NodeState::Halted, results));
    let diagnosis = qledger_types::Diagnosis { height: 1, first_difference: None, has_failed_check: true };
    for (reporter, expected_swap_count) in [(1, 2), (2, 2), (3, 1)] {
        node.update_status(|status| _ = status.diagnoses.insert(reporter, diagnosis));
        let steps = api.get_halt().await.unwrap().next_steps;
        assert_eq!(steps.iter().filter(|step| !step.swap_from.is_empty()).count(), expected_swap_count);
        assert_eq!(steps[0].swap_from, ["paged", "sharded", "tree"]);
        let needs_patch = Vec::from_iter(steps.iter().map(|step| step.text.contains("must be patched")));
        assert!(needs_patch[0] && !needs_patch[1..].contains(&true), "{steps:?}");
    }
}

#[tokio::test]
async fn test_bug_883_needless_dissenter_does_not_make_a_halt_a_dispute() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let (dissent, failure) =
        (build_support(&node, 2, &[1]), ResultSupport { result: None, ..build_support(&node, 2, &[1]) });
    for support in [dissent, failure] {
        node.update_status(|status| {
            (status.state, status.connected_validators) = (NodeState::Halted, vec![1]);
            status.current_votes.results = vec![build_support(&node, 1, &[0]), support];
        });
        let report = api.get_halt().await.unwrap();
        assert_eq!(report.cause, Some(HaltCause::MissingVotes));
        assert!(report.remedies[0].ends_with("is enough: operator-2, operator-3."), "{:?}", report.remedies);
        assert!(report.next_steps.iter().all(|step| step.swap_from.is_empty()), "{:?}", report.remedies);
    }

    // With validator 2, the agreement of validator 1 would end the halt.
    node.update_status(|status| {
        status.connected_validators = vec![1, 2];
        status.current_votes.results = vec![build_support(&node, 1, &[0, 2]), build_support(&node, 2, &[1])];
    });
    assert_eq!(api.get_halt().await.unwrap().cause, Some(HaltCause::Dispute));
}

#[tokio::test]
async fn test_bug_883_observer_names_a_dispute_only_after_diagnoses_of_a_third_of_the_stake() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.update_status(|status| (status.state, status.validator) = (NodeState::Halted, None));
    let diagnosis = qledger_types::Diagnosis { height: 1, first_difference: None, has_failed_check: true };
    for (reporter, expected_cause) in [(1, None), (2, None), (3, Some(HaltCause::Dispute))] {
        node.update_status(|status| _ = status.diagnoses.insert(reporter, diagnosis));
        let report = api.get_halt().await.unwrap();
        assert_eq!((report.is_halted, report.cause), (true, expected_cause));
    }
}

#[tokio::test]
async fn test_bug_873_prevotes_from_before_a_swap_advise_no_swap() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.update_status(|status| {
        status.state = NodeState::Halted;
        status.current_votes.results = vec![build_support(&node, 0xaa, &[0]), build_support(&node, 0xbb, &[1, 2, 3])];
        status.declarations = vec![qledger_types::Declaration { validator: 0, implementation: 1, sequence: 1 }];
    });
    let report = api.get_halt().await.unwrap();
    assert!(report.next_steps.iter().all(|step| step.swap_from.is_empty()), "{:?}", report.remedies);
    assert!(report.remedies[0].starts_with("Validators with 62.0% of the stake have swapped"), "{:?}", report.remedies);
}

#[tokio::test]
async fn test_bug_883_missing_batches_are_the_cause_only_if_a_quorum_could_vote() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.update_status(|status| {
        (status.state, status.voting_error) = (NodeState::Halted, Some(VotingError::MissingBatches))
    });
    let report = api.get_halt().await.unwrap();
    assert_eq!(report.cause, Some(HaltCause::MissingBatches));
    assert!(report.remedies[0].starts_with("This node lacks batches"), "{:?}", report.remedies);
    assert!(!api.get_status().await.unwrap().is_voting);
    node.update_status(|status| status.connected_validators = vec![1]);
    assert_eq!(api.get_halt().await.unwrap().cause, Some(HaltCause::MissingVotes));
}
