//! The proposal, votes and timeouts of one round.

use std::collections::BTreeMap;

use qledger_quorum::{is_at_least_one_third, is_supermajority};
use qledger_types::{Certificate, Choice, Membership, Phase, Proposal, RoundExit, Signed, Timeout, ValidatorId, Vote};

use crate::{Tally, get_stake};

#[derive(Debug, Default)]
pub(crate) struct RoundVotes {
    pub proposal: Option<Signed<Proposal>>,
    /// The prevote quorum that came with `proposal`.
    pub justification: Option<Certificate>,
    pub prevotes: Tally,
    pub precommits: Tally,
    pub timeouts: BTreeMap<ValidatorId, Signed<Timeout>>,
    /// The prevotes that name a block, for reports. Those that arrived after a quorum are unverified.
    pub reported_prevotes: BTreeMap<ValidatorId, Vote>,
}

/// The thresholds that one phase has reached. C13: a timeout counts as `nil` unless its signer has voted.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct PhaseCount {
    pub stake: u64,
    pub has_any_supermajority: bool,
    pub has_nil_supermajority: bool,
    pub has_nil_third: bool,
}

impl RoundVotes {
    pub fn get_tally(&self, phase: Phase) -> &Tally {
        match phase {
            Phase::Prevote => &self.prevotes,
            Phase::Precommit => &self.precommits,
        }
    }

    pub fn get_tally_mut(&mut self, phase: Phase) -> &mut Tally {
        match phase {
            Phase::Prevote => &mut self.prevotes,
            Phase::Precommit => &mut self.precommits,
        }
    }

    pub fn count_phase(&self, membership: &Membership, total_stake: u64, phase: Phase) -> PhaseCount {
        let tally = self.get_tally(phase);
        let timed_out = self.timeouts.keys().filter(|validator| tally.get_vote(**validator).is_none());
        let timeout_stake: u64 = timed_out.map(|validator| get_stake(membership, *validator)).sum();
        let nil_stake = tally.get_nil_stake().saturating_add(timeout_stake);
        let stake = tally.get_stake().saturating_add(timeout_stake);
        // C14: a peer that received these timeouts before the later precommits has already left the round.
        let late_voters = self.timeouts.keys().filter(|validator| {
            phase == Phase::Precommit && tally.get_vote(**validator).is_some_and(|vote| vote.choice != Choice::Nil)
        });
        let late_stake: u64 = late_voters.map(|validator| get_stake(membership, *validator)).sum();
        PhaseCount {
            stake,
            has_any_supermajority: is_supermajority(stake, total_stake),
            has_nil_supermajority: is_supermajority(nil_stake.saturating_add(late_stake), total_stake),
            has_nil_third: is_at_least_one_third(nil_stake, total_stake),
        }
    }

    /// Each validator's precommit, or else its timeout, in ascending validator order.
    pub fn list_exits(&self) -> Vec<RoundExit> {
        let timeouts = self.timeouts.values().cloned().map(RoundExit::Timeout);
        let exits = timeouts.chain(self.precommits.list_votes().cloned().map(RoundExit::Precommit));
        exits.map(|exit| (exit.get_validator(), exit)).collect::<BTreeMap<_, _>>().into_values().collect()
    }
}
