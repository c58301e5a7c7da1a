//! Which executor programs a swap or a cross-check could start.

use qledger_quorum::list_implementation_stakes;
use qledger_types::{ImplementationId, ImplementationSet, RuleSupport};

use super::Execution;
use crate::ExecutorState;
use crate::context::Context;

impl Execution {
    /// The implementations without a ready executor, whose program does not start, lacks the chain's rule version, or
    /// keeps failing as a cross-check.
    pub fn list_unusable(&self, context: &Context) -> ImplementationSet {
        let required = Some(context.get_membership().get_rule_version());
        let failed = self.program_versions.iter().filter(|(_, version)| **version < required).map(|(id, _)| *id);
        failed.filter(|id| !self.is_executor_ready(*id)).chain(self.list_failing()).collect()
    }

    /// The cross-checks that keep failing, and are not ready. The program check tests only their handshake.
    pub fn list_failing(&self) -> impl Iterator<Item = ImplementationId> {
        self.executors.list_failed_cross_checks().filter(|id| !self.is_executor_ready(*id))
    }

    fn is_executor_ready(&self, implementation: ImplementationId) -> bool {
        self.executors.get_state(implementation) == Some(ExecutorState::Ready)
    }

    /// Includes the cross-checks that would start on demand (C23). They support the new rules only if their program
    /// passed its check, and the executors that run support them too.
    pub fn get_rule_support(&self, context: &Context) -> RuleSupport {
        let support = self.executors.get_rule_support();
        if self.get_primary().is_none() || support.rule_version <= context.get_membership().get_rule_version() {
            return support;
        }
        let unusable = self.list_unusable(context);
        let idle = ((0..).zip(list_implementation_stakes(context.get_membership())))
            .filter(|(id, stake)| *stake > 0 && !support.running.contains(*id) && !unusable.contains(*id))
            .map(|(id, _)| id);
        let supporting = idle.clone().filter(|id| {
            support.supporting == support.running
                && self.program_versions.get(id).is_some_and(|version| *version >= Some(support.rule_version))
        });
        RuleSupport {
            running: support.running.list_members().chain(idle).collect(),
            supporting: support.supporting.list_members().chain(supporting).collect(),
            ..support
        }
    }
}
