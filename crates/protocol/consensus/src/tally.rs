//! The votes of one round and phase.

use std::collections::BTreeMap;

use qledger_quorum::{Voter, evaluate_quorum, is_supermajority, trim_quorum};
use qledger_types::{Certificate, Choice, Endorsement, Evidence, Hash, Membership, Signed, ValidatorId, Value, Vote};

use crate::get_stake;

#[derive(Debug, Default)]
pub struct Tally {
    votes: BTreeMap<ValidatorId, Signed<Vote>>,
    stake_by_choice: BTreeMap<Choice, u64>,
    stake: u64,
    certificate: Option<Certificate>,
}

impl Tally {
    pub fn get_vote(&self, validator: ValidatorId) -> Option<&Signed<Vote>> {
        self.votes.get(&validator)
    }

    /// The first quorum that formed or was received.
    pub fn get_certificate(&self) -> Option<&Certificate> {
        self.certificate.as_ref()
    }

    /// Whether `vote` could change this tally or expose a double vote. Otherwise it need not be verified.
    pub fn is_informative(&self, vote: &Vote) -> bool {
        match self.votes.get(&vote.validator) {
            Some(held) if held.choice != vote.choice => true,
            Some(held) => self.certificate.is_none() && is_enlargement(held, vote),
            None => self.certificate.as_ref().is_none_or(|quorum| Choice::Value(quorum.value) != vote.choice),
        }
    }

    /// The evidence that the verified `vote` forms with the held vote of its validator.
    pub fn find_conflict(&self, vote: &Signed<Vote>) -> Option<Evidence> {
        let held = self.votes.get(&vote.validator).filter(|held| held.choice != vote.choice)?;
        Some(Evidence::DoubleVote { first: Box::new(held.clone()), second: Box::new(vote.clone()) })
    }

    /// Counts a verified vote. Of two conflicting votes only the first counts.
    pub(crate) fn add_vote(&mut self, membership: &Membership, total_stake: u64, vote: Signed<Vote>) {
        let choice = vote.choice;
        match self.votes.get(&vote.validator) {
            Some(held) if is_enlargement(held, &vote) => {}
            Some(_) => return,
            None => {
                let stake = get_stake(membership, vote.validator);
                self.stake = self.stake.saturating_add(stake);
                let choice_stake = self.stake_by_choice.entry(choice).or_default();
                *choice_stake = choice_stake.saturating_add(stake);
            }
        }
        let (height, round, phase) = (vote.height, vote.round, vote.phase);
        self.votes.insert(vote.validator, vote);
        if let Choice::Value(value) = choice
            && self.certificate.is_none()
            && is_supermajority(self.get_choice_stake(&choice), total_stake)
            && evaluate_quorum(membership, self.list_voters(value)).is_quorum()
        {
            let voters = trim_quorum(membership, self.list_voters(value).collect(), height);
            let votes = voters.iter().filter_map(|voter| self.votes.get(&voter.validator));
            let endorsements = votes.map(Endorsement::from).collect();
            self.certificate = Some(Certificate { height, round, phase, value, endorsements });
        }
    }

    pub(crate) fn add_certificate(&mut self, certificate: &Certificate) {
        self.certificate.get_or_insert_with(|| certificate.clone());
    }

    /// In ascending validator order.
    pub(crate) fn list_votes(&self) -> impl Iterator<Item = &Signed<Vote>> {
        self.votes.values()
    }

    fn list_votes_for(&self, value: Value) -> impl Iterator<Item = &Signed<Vote>> {
        self.votes.values().filter(move |vote| vote.choice == Choice::Value(value))
    }

    pub fn list_voters(&self, value: Value) -> impl Iterator<Item = Voter> {
        self.list_votes_for(value).map(|vote| Voter::from(&vote.content))
    }

    pub(crate) fn list_values(&self) -> impl Iterator<Item = Value> {
        self.stake_by_choice.keys().filter_map(|choice| match choice {
            Choice::Value(value) => Some(*value),
            _ => None,
        })
    }

    pub(crate) fn get_stake(&self) -> u64 {
        self.stake
    }

    pub(crate) fn get_nil_stake(&self) -> u64 {
        self.get_choice_stake(&Choice::Nil)
    }

    fn get_choice_stake(&self, choice: &Choice) -> u64 {
        self.stake_by_choice.get(choice).copied().unwrap_or(0)
    }

    /// The stake that names each block, with any result or none.
    pub(crate) fn sum_block_stakes(&self) -> BTreeMap<Hash, u64> {
        let mut block_stakes = BTreeMap::<Hash, u64>::new();
        for (choice, stake) in &self.stake_by_choice {
            if let Some(block_hash) = choice.get_block_hash() {
                let block_stake = block_stakes.entry(block_hash).or_default();
                *block_stake = block_stake.saturating_add(*stake);
            }
        }
        block_stakes
    }
}

/// C12: a late cross-check repeats a vote with more attested implementations. That cannot undo a quorum.
fn is_enlargement(held: &Vote, vote: &Vote) -> bool {
    held.choice == vote.choice
        && held.declaration == vote.declaration
        && vote.attested.is_strict_superset_of(held.attested)
}
