//! Holds the quorum rule to S1, S2 and S3, and the analysis to an exhaustive search over the rule itself.

use proptest::prelude::*;
use qledger_quorum::{Voter, analyze_membership, can_form_quorum, compute_live_margin, evaluate_quorum, trim_quorum};
use qledger_types::testing::{DEFAULT_STAKES, build_entry, build_genesis};
use qledger_types::{Fraction, Hash, ImplementationSet, Membership, Validator, ValidatorEntry};

fn build_membership(stakes: &[(u8, u64)]) -> Membership {
    // The rule never reads keys, so one entry serves as the template for all.
    static TEMPLATE: std::sync::LazyLock<ValidatorEntry> = std::sync::LazyLock::new(|| build_entry(0, 0, 1));
    let mut membership = build_genesis(&[], Hash::ZERO, 1).build_membership();
    let build = |(implementation, stake): &(u8, u64)| {
        Validator::new(ValidatorEntry { implementation: *implementation, stake: *stake, ..TEMPLATE.clone() })
    };
    membership.validators = stakes.iter().map(build).collect();
    membership
}

#[derive(Debug, Clone)]
struct Actor {
    implementation: u8,
    stake: u64,
    /// Which of two values an honest actor votes for.
    side: bool,
    declaration: Option<u8>,
}

fn generate_actors() -> impl Strategy<Value = Vec<Actor>> {
    let implementation = prop_oneof![6 => Just(0_u8), 2 => Just(1), 2 => Just(2), 2 => Just(3)];
    let actor = (implementation, 1..50_u64, any::<bool>(), prop::option::weighted(0.3, 0..4_u8))
        .prop_map(|(implementation, stake, side, declaration)| Actor { implementation, stake, side, declaration });
    prop::collection::vec(actor, 4..40)
}

fn to_membership(actors: &[Actor]) -> Membership {
    build_membership(&actors.iter().map(|actor| (actor.implementation, actor.stake)).collect::<Vec<_>>())
}

/// Marks as many of the `is_eligible` actors as stay under a third of those actors' stake.
fn select_byzantine(actors: &[Actor], is_eligible: impl Fn(&Actor) -> bool) -> Vec<bool> {
    let total_stake: u64 = actors.iter().filter(|actor| is_eligible(actor)).map(|actor| actor.stake).sum();
    let mut byzantine_stake = 0;
    let mut select = |actor: &Actor| {
        let is_selected = is_eligible(actor) && 3 * (byzantine_stake + actor.stake) < total_stake;
        byzantine_stake += if is_selected { actor.stake } else { 0 };
        is_selected
    };
    actors.iter().map(&mut select).collect()
}

fn is_side_quorum(actors: &[Actor], is_byzantine: &[bool], side: bool, has_declarations: bool) -> bool {
    let voters = (0..).zip(actors).filter(|(id, actor)| is_byzantine[usize::from(*id)] || actor.side == side);
    let voters = voters.map(|(id, actor)| Voter {
        declared_implementation: actor.declaration.filter(|_| has_declarations),
        ..Voter::assume_best_case(id)
    });
    evaluate_quorum(&to_membership(actors), voters).is_quorum()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn s1_two_values_never_both_have_a_quorum(actors in generate_actors()) {
        let is_byzantine = select_byzantine(&actors, |_| true);
        prop_assert!(![true, false].into_iter().all(|side| is_side_quorum(&actors, &is_byzantine, side, true)));
    }

    #[test]
    fn s2_a_faulty_result_never_has_a_quorum(actors in generate_actors(), faulty in 0..4_u8) {
        let is_byzantine = select_byzantine(&actors, |_| true);
        let voters = (0..).zip(&actors).zip(is_byzantine).filter_map(|((id, actor), is_byzantine)| {
            let voter = Voter { declared_implementation: actor.declaration, ..Voter::assume_best_case(id) };
            let runs_faulty = actor.declaration.unwrap_or(actor.implementation) == faulty;
            let honest = Voter { attested: ImplementationSet::from_iter([faulty]), ..voter };
            if is_byzantine { Some(voter) } else { runs_faulty.then_some(honest) }
        });
        prop_assert!(!evaluate_quorum(&to_membership(&actors), voters).is_quorum());
    }

    #[test]
    fn s3_a_double_signing_implementation_cannot_fork(actors in generate_actors(), faulty in 0..4_u8) {
        let by_implementation = [0, 1, 2, 3].map(|id| select_byzantine(&actors, |actor| actor.implementation == id));
        let is_byzantine: Vec<bool> = (actors.iter().enumerate())
            .map(|(index, actor)| {
                actor.implementation == faulty || by_implementation[usize::from(actor.implementation)][index]
            })
            .collect();
        prop_assert!(![true, false].into_iter().all(|side| is_side_quorum(&actors, &is_byzantine, side, false)));
    }

    #[test]
    fn adding_a_vote_never_undoes_a_quorum(actors in generate_actors()) {
        let membership = to_membership(&actors);
        let voters: Vec<Voter> = (0..).zip(&actors)
            .map(|(id, actor)| Voter { declared_implementation: actor.declaration, ..Voter::assume_best_case(id) })
            .collect();
        let verdicts = (0..=voters.len()).map(|count| evaluate_quorum(&membership, voters[..count].iter().copied()));
        prop_assert!(verdicts.map(|evaluation| evaluation.is_quorum()).is_sorted());
    }
}

/// A network of unit-stake validators, searched exhaustively with the production rule.
struct Search {
    membership: Membership,
    stakes: [u64; 4],
}

fn list_subsets(limits: [u64; 4]) -> impl Iterator<Item = [u64; 4]> {
    (0..limits.iter().map(|limit| limit + 1).product()).map(move |mut code: u64| {
        limits.map(|limit| {
            let digit = code % (limit + 1);
            code /= limit + 1;
            digit
        })
    })
}

impl Search {
    fn new(stakes: [u64; 4]) -> Self {
        let units: Vec<_> = (0..).zip(stakes).flat_map(|(id, stake)| (0..stake).map(move |_| (id, 1))).collect();
        Self { membership: build_membership(&units), stakes }
    }

    /// `cross_checked[k]` of the `votes[k]` voters of implementation `k` attest every implementation.
    fn is_quorum(&self, votes: [u64; 4], cross_checked: [u64; 4]) -> bool {
        let voters = (0..4).flat_map(|kind| {
            let first: u64 = self.stakes[..kind].iter().sum();
            (0..votes[kind]).map(move |offset| Voter {
                attested: ImplementationSet(if offset < cross_checked[kind] { 0b1111 } else { 1 << kind }),
                ..Voter::assume_best_case((first + offset) as u16)
            })
        });
        evaluate_quorum(&self.membership, voters).is_quorum()
    }

    fn find_wrong_root_stake(&self) -> Option<u64> {
        let succeeds = |bad: &[u64; 4]| self.is_quorum([self.stakes[0], bad[1], bad[2], bad[3]], *bad);
        list_subsets(self.stakes).filter(succeeds).map(|bad| bad.iter().sum()).min()
    }

    fn find_fork_stake(&self) -> Option<u64> {
        let [first, second, third, fourth] = self.stakes;
        let sides = list_subsets([0, second, third, fourth]).map(|side| [first, side[1], side[2], side[3]]);
        let quorums: Vec<_> = sides.filter(|side| self.is_quorum(*side, *side)).collect();
        let sum_overlap = |left: &[u64; 4], right: &[u64; 4]| {
            (1..4).map(|kind| (left[kind] + right[kind]).saturating_sub(self.stakes[kind])).sum()
        };
        quorums.iter().flat_map(|left| quorums.iter().map(|right| sum_overlap(left, right))).min()
    }

    fn find_halt_stake(&self) -> Option<u64> {
        let halted = list_subsets(self.stakes).filter(|votes| !self.is_quorum(*votes, *votes));
        halted.map(|votes| self.membership.sum_stake() - votes.iter().sum::<u64>()).min()
    }

    /// Returns the wrong-root, fork and halt stakes, after checking that the analysis gives the same.
    fn compare_with_analysis(&self) -> [u64; 3] {
        let searched = [self.find_wrong_root_stake(), self.find_fork_stake(), self.find_halt_stake()];
        let analysis = analyze_membership(&self.membership);
        let analyzed =
            [analysis.fault_costs[0].wrong_root_stake, analysis.fault_costs[0].fork_stake, analysis.halt_stake];
        assert_eq!(searched, analyzed.map(Some), "stakes {:?}", self.stakes);
        analyzed
    }
}

fn count_live_triples(membership: &Membership) -> usize {
    (1..4).filter(|absent| can_form_quorum(membership, (0..4).filter(|id| id != absent))).count()
}

#[test]
fn default_rule_reproduces_the_published_row() {
    assert_eq!(Search::new([62, 20, 11, 7]).compare_with_analysis(), [34, 3, 7]);
    assert_eq!(count_live_triples(&build_membership(&DEFAULT_STAKES)), 3);
}

#[test]
fn strict_policy_reproduces_the_published_row() {
    let (mut search, mut coarse) = (Search::new([62, 20, 11, 7]), build_membership(&DEFAULT_STAKES));
    for membership in [&mut search.membership, &mut coarse] {
        membership.parameters.min_implementations = 4;
        membership.parameters.implementation_quorum = Fraction { numerator: 94, denominator: 100 };
    }
    assert_eq!(search.compare_with_analysis(), [37, 36, 1]);
    assert_eq!(count_live_triples(&coarse), 0);
}

#[test]
fn analysis_matches_the_search_on_other_splits() {
    for stakes in [[6, 6, 6, 6], [3, 12, 5, 4], [20, 2, 2, 1], [10, 9, 8, 0], [1, 1, 1, 14]] {
        Search::new(stakes).compare_with_analysis();
    }
}

#[test]
fn live_margin_shrinks_as_implementations_leave() {
    let membership = build_membership(&DEFAULT_STAKES);
    let margins = [&[0, 1, 2, 3][..], &[0, 1, 2], &[0, 1]].map(|live| compute_live_margin(&membership, live.to_vec()));
    assert_eq!(margins, [7, 4, 0]);
}

#[test]
fn trimmed_quorum_of_320_validators_is_minimal_and_keeps_every_agreement() {
    let counts = [198, 64, 35, 23];
    let stakes: Vec<_> =
        (0..).zip(counts).flat_map(|(implementation, count)| vec![(implementation, 1); count]).collect();
    let membership = build_membership(&stakes);
    // Without cross-checks, Q3 needs 107 voters beside the 132 with which the largest implementation agrees.
    for (cross_checks, expected_count) in [(0b1111, 215), (0, 239)] {
        let build_voter = |(id, (implementation, _)): (u16, &(u8, u64))| Voter {
            attested: ImplementationSet(1 << implementation | cross_checks),
            ..Voter::assume_best_case(id)
        };
        let voters: Vec<_> = (0..).zip(&stakes).map(build_voter).collect();
        let subsets =
            Vec::from_iter((0..320).step_by(5).map(|height| trim_quorum(&membership, voters.clone(), height)));
        for subset in &subsets {
            let evaluation = evaluate_quorum(&membership, subset.iter().copied());
            assert!(evaluation.is_quorum() && evaluation.implementations.iter().all(|tally| tally.agrees));
            assert!(subset.is_sorted_by_key(|voter| voter.validator));
            assert_eq!(subset.len(), expected_count);
        }
        assert!(voters.iter().all(|voter| subsets.iter().any(|subset| subset.contains(voter))));
    }
}
