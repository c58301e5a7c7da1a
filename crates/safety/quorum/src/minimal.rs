//! Removes the voters that a quorum does not need, because every node verifies and stores each signature.

use qledger_types::{Height, Membership};

use crate::{Evaluation, Voter, evaluate_quorum};

/// A certificate of this size fits one disk page, so removing a voter saves no write.
const MAX_UNTRIMMED_VOTERS: usize = 32;

fn list_verdicts(evaluation: &Evaluation) -> (bool, Vec<bool>) {
    (evaluation.is_quorum(), evaluation.implementations.iter().map(|tally| tally.agrees).collect())
}

/// Returns a subset of the quorum `voters` that is a quorum in which the same implementations agree, in the same order.
/// The smallest stakes are removed first. Among equal ones the order rotates with `height`, so that no validator is
/// absent from every certificate.
pub fn trim_quorum(membership: &Membership, mut voters: Vec<Voter>, height: Height) -> Vec<Voter> {
    if voters.len() <= MAX_UNTRIMMED_VOTERS || voters.iter().any(|voter| voter.declared_implementation.is_some()) {
        return voters;
    }
    let expected = list_verdicts(&evaluate_quorum(membership, voters.iter().copied()));
    let mut candidates: Vec<_> =
        voters.iter().filter_map(|voter| Some((*voter, membership.get_active(voter.validator)?))).collect();
    let offset = height.checked_rem(candidates.len() as u64).unwrap_or(0);
    candidates.rotate_left(offset as usize);
    candidates.sort_by_key(|(_, validator)| validator.stake);
    // Once a voter is needed, so is each later one with its implementation and attested set.
    let mut needed_kinds = Vec::new();
    for (candidate, validator) in candidates {
        let (kind, is_other) = ((validator.implementation, candidate.attested), |voter: &Voter| *voter != candidate);
        if needed_kinds.contains(&kind) {
            continue;
        }
        if list_verdicts(&evaluate_quorum(membership, voters.iter().copied().filter(is_other))) == expected {
            voters.retain(is_other);
        } else {
            needed_kinds.push(kind);
        }
    }
    voters
}
