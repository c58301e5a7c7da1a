//! What one barrier's answers prove about the height after the tip (L3).

use std::collections::BTreeMap;

use qledger_quorum::is_supermajority;
use qledger_types::{Height, Membership, ValidatorId};

#[derive(Default)]
pub(super) struct Answers(BTreeMap<ValidatorId, Option<Height>>);

/// Whether `bound` excludes every precommit for a value above `height`.
pub(super) fn confirms_height(bound: Option<Height>, height: Height) -> bool {
    bound.is_some_and(|bound| bound <= height)
}

impl Answers {
    /// Keeps the first bound of each validator, which is its lowest.
    pub fn insert_answer(&mut self, sender: ValidatorId, bound: Option<Height>) {
        let held = self.0.entry(sender).or_default();
        *held = held.or(bound);
    }

    /// The answer of a former key does not bound the precommits of its successor.
    pub fn remove_former_keys(&mut self, previous: &Membership, current: &Membership) {
        let find_key = |membership: &Membership, id| membership.get_active(id).map(|validator| validator.key);
        self.0.retain(|id, _| find_key(previous, *id) == find_key(current, *id));
    }

    pub fn has_answer(&self, validator: ValidatorId) -> bool {
        self.0.contains_key(&validator)
    }

    pub fn has_bound(&self, validator: ValidatorId) -> bool {
        self.0.get(&validator).is_some_and(Option::is_some)
    }

    pub fn list_responders(&self) -> impl Iterator<Item = ValidatorId> {
        self.0.keys().copied()
    }

    pub fn list_unconfirming(&self, height: Height) -> impl Iterator<Item = ValidatorId> {
        self.0.iter().filter(move |(_, bound)| !confirms_height(**bound, height)).map(|(id, _)| *id)
    }

    pub fn has_supermajority(&self, membership: &Membership, height: Height) -> bool {
        let confirming = self.0.iter().filter(|(_, bound)| confirms_height(**bound, height)).map(|(id, _)| *id);
        is_supermajority(membership.sum_validator_stakes(confirming), membership.sum_stake())
    }
}
