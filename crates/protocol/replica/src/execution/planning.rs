//! Decides which executors run (C22, C23).

use std::collections::BTreeSet;

use qledger_quorum::{Evaluation, is_at_least_one_third, plan_cross_checks};
use qledger_types::{Declaration, Height, ImplementationId, Membership, Value};

use super::Execution;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{ExecutorId, ExecutorState, Report};

#[derive(Default)]
pub(super) struct Plan {
    /// The running executors match the membership, the declaration and the demand.
    pub is_current: bool,
    /// A round of the current height has failed although a block was prevoted.
    has_failed_round: bool,
    /// The current height has a disputed block (C7).
    pub is_disputed: bool,
    /// The cross-checks that did not count as warm in the latest step.
    lost_count: usize,
    /// Rounds lacked Q3, so at least this many cross-checks run.
    demanded_count: usize,
    /// The latest value of the current height that lacked only Q3.
    stalled_value: Option<Value>,
    /// The cross-checks that were restarted at the current height because they disagreed with `stalled_value`.
    restarted: BTreeSet<ImplementationId>,
}

impl Plan {
    pub fn start_height(&mut self) {
        (self.stalled_value, self.has_failed_round, self.is_disputed) = (None, false, false);
        self.restarted.clear();
    }
}

impl Execution {
    pub fn contradict_executor(&mut self, outbox: &mut Outbox, id: ExecutorId, height: Height) {
        if self.executors.record_contradiction(id, height, outbox) {
            self.contradicted = self.contradicted.list_members().chain([id.implementation]).collect();
            self.request_plan();
            if self.is_diverged() {
                self.revert_standing_swap(outbox);
            }
            if Some(id.implementation) == self.get_primary() {
                outbox.push_report(Report::Diverged { height });
            }
        }
    }

    pub fn set_disputed(&mut self, is_disputed: bool) {
        self.plan.is_disputed = is_disputed;
    }

    pub fn record_failed_round(&mut self) {
        self.plan.has_failed_round = true;
    }

    /// C23: starts a cross-check if the prevotes for `value`, this node's own in a failed round, lacked only Q3.
    pub fn demand_cross_check(&mut self, value: &Value, evaluation: &Evaluation) {
        let Some(own) = self.get_primary().and_then(|id| evaluation.implementations.get(usize::from(id))) else {
            return;
        };
        if evaluation.has_supermajority
            && evaluation.has_diversity
            && !is_at_least_one_third(own.independent_stake, evaluation.total_stake)
        {
            self.executors.record_stalled_round(&value.block_hash);
            // No certificate can contradict a faulty cross-check while the chain waits for a correct one.
            let required_count = self.executors.count_suspects(value).saturating_add(1);
            self.plan.demanded_count = self.plan.demanded_count.max(required_count);
            self.plan.stalled_value = Some(*value);
            self.request_plan();
        }
    }

    /// Starts and restarts executors. `pending` are the declarations that no block has recorded yet.
    pub fn advance_executors(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        pending: impl Iterator<Item = Declaration>,
    ) {
        if self.executors.poll_retry_delays(context.now.monotonic_ms, self.plan.stalled_value.is_some(), outbox) {
            self.request_plan();
        }
        let lost_count = self.executors.count_lost_cross_checks(self.plan.has_failed_round);
        let has_new_loss = std::mem::replace(&mut self.plan.lost_count, lost_count) < lost_count;
        if self.executors.stop_retired(context.tip.height, outbox) || has_new_loss {
            self.request_plan();
        }
        if !std::mem::replace(&mut self.plan.is_current, true) {
            self.plan_executors(context, outbox, pending);
        }
        self.executors.restart_failed(context.get_membership(), outbox);
        self.executors.measure_imports(context.now.monotonic_ms);
        self.executors.update_voting_gate();
    }

    /// Starts what is missing. A running cross-check is never removed: it may be the only correct executor here.
    fn plan_executors(&mut self, context: &Context, outbox: &mut Outbox, pending: impl Iterator<Item = Declaration>) {
        let mut membership = Membership::clone(context.get_membership());
        let registered = context.validator.and_then(|id| membership.get_active(id)).map(|own| own.implementation);
        let own_declaration = self.get_vote_declaration(context).map(|declaration| declaration.content);
        for declaration in pending.chain(own_declaration) {
            if let Some(validator) = membership.validators.get_mut(usize::from(declaration.validator)) {
                validator.entry.implementation = declaration.implementation;
            }
        }
        let primary = own_declaration.map(|declaration| declaration.implementation).or(registered);
        if let Some(successor) = primary.filter(|_| primary != self.get_primary())
            && self.is_primary_ready()
            && self.is_halted(context)
        {
            // The further height covers a result that arrives after the certificate.
            self.executors.retire_primary(successor, context.get_height().saturating_add(1), outbox);
        }
        self.executors.set_primary(primary, &membership, outbox);
        let Some(validator) = context.validator else { return };

        let plan = plan_cross_checks(&membership, validator);
        let warm_count = if context.settings.warm_cross_checks { plan.warm_count } else { 0 };
        let started_count = self.executors.count_cross_checks();
        let missing_warm_count = warm_count.saturating_sub(started_count.saturating_sub(self.plan.lost_count));
        let missing_count = missing_warm_count.max(self.plan.demanded_count.saturating_sub(started_count));
        for implementation in self.list_startable(&plan.candidates).into_iter().take(missing_count) {
            if self.executors.get_state(implementation) == Some(ExecutorState::Ready) {
                self.plan.restarted.insert(implementation);
            }
            self.executors.start_executor(implementation, &membership, outbox);
        }
    }

    /// Best first: unused implementations, contradicted ones, and running ones whose state may be corrupt.
    fn list_startable(&self, candidates: &[ImplementationId]) -> Vec<ImplementationId> {
        let unused = candidates.iter().filter(|id| self.executors.get_state(**id).is_none());
        let contradicted = candidates.iter().filter(|id| self.executors.may_retry(**id));
        let disagreeing = candidates.iter().filter(|id| {
            !self.plan.restarted.contains(id)
                && self.plan.stalled_value.is_some_and(|value| self.executors.has_other_result(**id, &value))
        });
        unused.chain(contradicted).chain(disagreeing).copied().collect()
    }
}
