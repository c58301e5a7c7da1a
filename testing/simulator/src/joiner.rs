//! Adds the spare node as the operator guide says, while another validator is down (C18).

use qledger_registry::check_unstaged_action;
use qledger_types::testing::build_entry;
use qledger_types::{Change, ChangeAction, StagedAction, ValidatorId};

use crate::node::NodeIndex;
use crate::world::{Task, World, trace};
use crate::{Counter, Fault};

/// A joiner whose executor or clock is wrong rightly stays staged, so the operators stop this long after the heal time.
const ADMISSION_TIMEOUT_MS: u64 = 10_000;

#[derive(Clone)]
pub enum Join {
    /// `absent` is down, and the operators have yet to submit `addition`.
    Waiting {
        absent: ValidatorId,
        addition: ChangeAction,
    },
    /// `absent` stays down until the new membership has finalized a block.
    Submitted {
        absent: ValidatorId,
    },
    Finished,
}

impl World {
    /// The joiner first starts when the other validator stops.
    pub fn is_absent(&self, validator: ValidatorId) -> bool {
        match self.join {
            None => self.is_joiner(validator),
            Some(Join::Waiting { absent, .. } | Join::Submitted { absent }) => absent == validator,
            Some(Join::Finished) => false,
        }
    }

    /// Unlike the spare node of a membership change, it is listed as an observer by only one validator until the join ends.
    pub fn is_joiner(&self, validator: ValidatorId) -> bool {
        usize::from(validator) == self.scenario.stakes.len()
            && self.scenario.faults.contains(&Fault::Joiner)
            && !matches!(self.join, Some(Join::Finished))
    }

    pub fn has_pending_join(&self) -> bool {
        matches!(self.join, Some(Join::Waiting { .. } | Join::Submitted { .. }))
    }

    /// Stops `node`, unless the quorum needs it, and starts the joiner with an empty disk.
    pub fn start_join(&mut self, node: NodeIndex) {
        let (absent, joiner) = (self.nodes[node].validator, self.scenario.stakes.len());
        let is_honest_voter = |id| id != absent && !self.scenario.byzantine.contains(&id);
        // A first recovery may need an answer from every validator.
        let have_all_recovered = self.nodes[..joiner].iter().map(|node| &node.disk.record).all(|record| {
            record.is_complete && record.parent.is_some() && record.abstain_through < self.checker.get_tip().height
        });
        // The joiner's only peer is the first honest validator.
        let is_seed = (0..absent).all(|id| self.scenario.byzantine.contains(&id));
        let has_one_node = !self.nodes[node].is_byzantine && self.scenario.standby_validator != Some(absent);
        if self.join.is_some() || node >= joiner || is_seed || !has_one_node || !have_all_recovered {
            return;
        }
        // `node` could hold the only intact copy of a damaged batch.
        if !self.can_finalize(u8::MAX, is_honest_voter) || self.coverage.get_count(Counter::BatchDamaged) > 0 {
            return;
        }
        // The joiner doubles the stake of the smallest other implementation, which then agrees only with its vote.
        let stakes = &self.scenario.stakes;
        let sum_stake = |implementation| stakes.iter().filter(move |(id, _)| *id == implementation).map(|pair| pair.1);
        let others = stakes.iter().map(|(id, _)| *id).filter(|id| *id != stakes[node].0);
        let Some((stake, implementation)) = others.map(|id| (sum_stake(id).sum(), id)).min() else { return };
        let addition = ChangeAction::AddValidator(build_entry(joiner as ValidatorId, implementation, stake));
        trace!(self, "node {node} is absent until node {joiner} has joined");
        self.join = Some(Join::Waiting { absent, addition });
        self.crash_node(node, 1);
        self.schedule_task(1, Task::Boot(joiner));
    }

    pub fn advance_join(&mut self) {
        match self.join.clone() {
            Some(Join::Waiting { absent, addition }) => {
                // The node's check at submission. It counts no voters for an addition.
                let action = StagedAction::Change(Change { sequence: 0, action: addition.clone() });
                let is_admitted = check_unstaged_action(self.checker.get_membership(), &action, |_, _| true).is_ok();
                if is_admitted && self.approve_change(addition) {
                    self.join = Some(Join::Submitted { absent });
                } else {
                    self.finish_join(absent);
                }
            }
            Some(Join::Submitted { absent }) if self.has_block_with_joiner() => {
                self.coverage.increment_count(Counter::JoinerAdded);
                self.finish_join(absent);
            }
            Some(Join::Submitted { absent })
                if self.now_ms >= self.scenario.heal_ms + ADMISSION_TIMEOUT_MS
                    && self.checker.get_membership().validators.len() == self.scenario.stakes.len() =>
            {
                self.finish_join(absent)
            }
            None if self.is_healed() && self.scenario.faults.contains(&Fault::Joiner) => {
                self.finish_join(self.scenario.stakes.len() as ValidatorId)
            }
            _ => {}
        }
    }

    fn has_block_with_joiner(&self) -> bool {
        let parent = self.checker.get_tip_at(self.checker.get_tip().height.saturating_sub(1));
        parent.registry.membership.validators.len() > self.scenario.stakes.len()
    }

    fn finish_join(&mut self, absent: ValidatorId) {
        self.join = Some(Join::Finished);
        self.schedule_connections(self.scenario.stakes.len());
        self.schedule_task(1, Task::Boot(absent.into()));
    }
}
