//! Standing swaps (SW2). This decides only when to cast standing votes; the quorum rule decides whether they count.

use std::collections::{BTreeSet, VecDeque};

use qledger_consensus::VoteKeeper;
use qledger_quorum::{Voter, list_agreeing_by_registry, permits_standing_vote, verify_declared_implementation};
use qledger_types::{
    Certificate, Choice, Declaration, Hash, ImplementationId, ImplementationSet, KeyError, Signable, Signed,
    SigningKey, ValidatorId, Value,
};

use super::Execution;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Report, StandingSwap, Timer};

/// Covers the rounds of 100 s at their minimum duration (C14), which exceeds an executor's timeout for such a block.
const MAX_SHARED_VALUES: usize = 1024;

impl StandingSwap {
    /// Signs for every implementation, because the warm cross-check changes with the membership.
    pub fn sign_declarations(
        chain_id: &Hash,
        operator_key: &dyn SigningKey,
        validator: ValidatorId,
        implementation_count: usize,
        after_ms: u64,
    ) -> Result<Self, KeyError> {
        let sign_declaration =
            |id| Ok(Declaration::build_standing(validator, id).try_sign(chain_id, operator_key)?.signature);
        let signatures = (0..).take(implementation_count).map(sign_declaration).collect::<Result<_, KeyError>>()?;
        Ok(Self { after_ms, signatures })
    }
}

#[derive(Default)]
pub(super) struct StandingState {
    /// Those that are valid in the current membership, for implementations other than the registered one.
    declarations: Vec<Signed<Declaration>>,
    /// The validator's implementation in the registry.
    registered: ImplementationId,
    /// The one that votes carry.
    active: Option<Signed<Declaration>>,
    /// When a cross-check first had a result at this height that the primary lacked.
    dispute_start_ms: Option<u64>,
    /// What the new primary and other implementations have computed at this height since the swap began, oldest first.
    /// The old primary may be many rounds slower, and each round has another block hash (C7).
    shared_values: VecDeque<Value>,
}

impl StandingState {
    pub fn record_shared_value(&mut self, value: Value) {
        if self.active.is_some() && !self.shared_values.contains(&value) {
            if self.shared_values.len() == MAX_SHARED_VALUES {
                self.shared_values.pop_front();
            }
            self.shared_values.push_back(value);
        }
    }
}

/// The implementations that agree on `value` in the current round's prevotes.
fn list_agreeing_prevoters(votes: &VoteKeeper, value: Value) -> ImplementationSet {
    let prevotes = votes.list_current_prevotes().filter(|vote| vote.choice == Choice::Value(value));
    let voters = Vec::from_iter(prevotes.map(Voter::from));
    list_agreeing_by_registry(votes.get_membership(), &voters)
}

impl Execution {
    /// The declaration that the next vote carries.
    pub fn get_vote_declaration(&self, context: &Context) -> Option<&Signed<Declaration>> {
        self.get_own_declaration(context).or(self.standing.active.as_ref())
    }

    /// The old primary, while its result can end the standing swap. It must execute with outputs, because a result
    /// without them does not show that it works as the primary.
    pub(super) fn get_restorable_primary(&self) -> Option<ImplementationId> {
        let registered = self.standing.registered;
        (self.standing.active.is_some() && !self.executors.was_contradicted(registered)).then_some(registered)
    }

    /// Call this for each new membership: the operator key or the registered implementation may have changed.
    pub fn verify_standing_declarations(&mut self, context: &Context, outbox: &mut Outbox) {
        let Some(settings) = &context.settings.standing_swap else { return };
        let membership = context.get_membership();
        let Some((validator, member)) = context.validator.and_then(|id| Some((id, membership.get_active(id)?))) else {
            self.standing = StandingState::default();
            return;
        };
        let (registered, mut declarations) = (member.implementation, Vec::new());
        for implementation in (0..).take(membership.implementations.len()).filter(|id| *id != registered) {
            let content = Declaration::build_standing(validator, implementation);
            let signed =
                settings.signatures.get(usize::from(implementation)).map(|&signature| Signed { content, signature });
            match signed.filter(|signed| verify_declared_implementation(membership, &*context.verifier, signed).is_ok())
            {
                Some(declaration) => declarations.push(declaration),
                None => outbox.push_report(Report::InvalidStandingSwap { implementation }),
            }
        }
        let previous = std::mem::take(&mut self.standing);
        let active =
            previous.active.filter(|active| previous.registered == registered && declarations.contains(active));
        self.standing = StandingState { declarations, registered, active, ..StandingState::default() };
    }

    /// Begins or ends the standing swap, by the results and prevotes of the current height.
    pub fn advance_standing_swap(&mut self, context: &Context, outbox: &mut Outbox, votes: &VoteKeeper) {
        if self.get_own_declaration(context).is_some() {
            self.standing.active = None;
        } else if let Some(proposal) = votes.get_proposal(votes.get_round())
            // After a decision, the reported prevotes include a collector's unsigned claims (R7).
            && votes.get_decision().is_none()
        {
            if self.standing.active.is_none() {
                if let Some(declaration) = self.poll_standing_target(context, outbox, votes, proposal.block_hash)
                    && !self.is_registered_result_shared(votes, proposal.block_hash)
                {
                    self.begin_standing_swap(outbox, declaration);
                }
            } else if self.is_registered_result_shared(votes, proposal.block_hash) {
                self.end_standing_swap_from(outbox, self.standing.registered);
            }
        }
    }

    /// Call this before the node leaves the current round of `votes`.
    pub fn record_agreed_prevotes(&mut self, votes: &VoteKeeper) {
        if self.standing.active.is_none() {
            return;
        }
        for choice in BTreeSet::from_iter(votes.list_current_prevotes().map(|vote| vote.choice)) {
            if let Choice::Value(value) = choice
                && list_agreeing_prevoters(votes, value).contains_other_than(self.standing.registered)
            {
                self.standing.record_shared_value(value);
            }
        }
    }

    fn poll_standing_target(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        votes: &VoteKeeper,
        block_hash: Hash,
    ) -> Option<Signed<Declaration>> {
        let after_ms = context.settings.standing_swap.as_ref()?.after_ms;
        // A replaced program must start first, or it could never become the primary again.
        self.executors.get_primary_state()?;
        // SW8: an executor without a recent commit is a target only after all with one have answered.
        let (mut declarations, others): (Vec<_>, Vec<_>) = (self.standing.declarations.iter())
            .partition(|declaration| self.has_recent_commit(context, declaration.implementation));
        if declarations
            .iter()
            .all(|declaration| self.executors.find_value(declaration.implementation, block_hash).is_some())
        {
            declarations.extend(others);
        }
        let (registered, dispute_start_ms) = (&self.standing.registered, &mut self.standing.dispute_start_ms);
        let primary_value = self.executors.find_value(*registered, block_hash);
        declarations.into_iter().find_map(|declaration| {
            let value = self.executors.find_value(declaration.implementation, block_hash);
            let value = value.filter(|value| Some(*value) != primary_value)?;
            let start_ms = *dispute_start_ms.get_or_insert(context.now.monotonic_ms);
            // Before a round has failed, a primary without a result may only be slower than its cross-check.
            let is_due = votes.get_round() > 0
                && outbox.timers.poll_timer(Timer::StandingSwap, start_ms.saturating_add(after_ms))
                && permits_standing_vote(votes.get_membership(), list_agreeing_prevoters(votes, value), *registered);
            is_due.then(|| declaration.clone())
        })
    }

    /// Whether no certificate has contradicted it, and the primary or another implementation shares its result.
    fn is_registered_result_shared(&self, votes: &VoteKeeper, block_hash: Hash) -> bool {
        let registered = self.standing.registered;
        let is_prevoted = |value| list_agreeing_prevoters(votes, value).contains_other_than(registered);
        let was_shared = |value| self.standing.active.is_some() && self.standing.shared_values.contains(&value);
        !self.executors.was_contradicted(registered)
            && (self.executors.find_value(registered, block_hash).is_some_and(is_prevoted)
                || self.executors.list_values(registered).any(was_shared))
    }

    /// Call this after [`Self::finalize_value`]. The first standing votes end a halt, and the remaining validators of
    /// the faulty implementation would otherwise stay diverged.
    pub fn finalize_standing_swap(&mut self, context: &Context, outbox: &mut Outbox, certificate: &Certificate) {
        self.standing.dispute_start_ms = None;
        self.standing.shared_values.clear();
        if !self.is_diverged() || self.get_vote_declaration(context).is_some() {
            return;
        }
        let is_ready = |declaration: &&Signed<Declaration>| {
            self.has_recent_commit(context, declaration.implementation)
                && !self.executors.was_contradicted(declaration.implementation)
        };
        let Some(declaration) = self.standing.declarations.iter().find(is_ready).cloned() else { return };
        let voters = Vec::from_iter(certificate.list_votes().map(|vote| Voter::from(&vote.content)));
        let membership = context.get_membership();
        if permits_standing_vote(membership, list_agreeing_by_registry(membership, &voters), self.standing.registered) {
            self.begin_standing_swap(outbox, declaration);
        }
    }

    pub(super) fn begin_standing_swap(&mut self, outbox: &mut Outbox, declaration: Signed<Declaration>) {
        let target = Some(declaration.implementation);
        self.standing.active = Some(declaration);
        self.standing.shared_values.clear();
        self.executors.promote_executor(target);
        self.request_plan();
        outbox.push_report(Report::StandingSwap { target });
    }

    /// Call this when the primary is contradicted. Byzantine prevotes may have started a swap to a faulty cross-check.
    pub(super) fn revert_standing_swap(&mut self, outbox: &mut Outbox) {
        if !self.executors.was_contradicted(self.standing.registered) {
            self.end_standing_swap_from(outbox, self.standing.registered);
        }
    }

    /// Makes `implementation` the primary again, if a standing swap has replaced it.
    pub(super) fn end_standing_swap_from(&mut self, outbox: &mut Outbox, implementation: ImplementationId) {
        if implementation == self.standing.registered && self.standing.active.take().is_some() {
            self.standing.dispute_start_ms = None;
            self.executors.restore_primary(implementation);
            self.request_plan();
            outbox.push_report(Report::StandingSwap { target: None });
        }
    }
}
