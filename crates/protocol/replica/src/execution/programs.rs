//! Which executor programs are healthy (SW8), and which a swap or a cross-check could start.

use qledger_quorum::list_implementation_stakes;
use qledger_types::{ImplementationId, ImplementationSet, RULE_VERSION};

use super::Execution;
use crate::ExecutorState;
use crate::context::Context;

impl Execution {
    /// Also true before the node reports a halt, so that a swap ends a dispute without delay. A round without a
    /// dispute certificate may have failed only because of a delay.
    pub(super) fn is_halted(&self, context: &Context) -> bool {
        self.plan.is_disputed || context.is_halted()
    }

    pub(super) fn is_healthy(&self, context: &Context, implementation: ImplementationId) -> bool {
        self.executors.is_healthy(implementation, context.tip.height, self.is_halted(context))
    }

    pub(super) fn has_recent_commit(&self, context: &Context, implementation: ImplementationId) -> bool {
        self.executors.is_healthy(implementation, context.tip.height, false)
    }

    /// The cross-checks that were started, and are not healthy.
    pub fn list_unhealthy(&self, context: &Context) -> ImplementationSet {
        self.executors.list_cross_check_ids().filter(|id| !self.is_healthy(context, *id)).collect()
    }

    /// The implementations without a ready executor, whose program does not start, lacks the chain's rule version, or
    /// keeps failing as a cross-check.
    pub fn list_unusable(&self, context: &Context) -> ImplementationSet {
        let required = Some(context.get_membership().get_rule_version());
        let failed = self.program_versions.iter().filter(|(_, version)| **version < required).map(|(id, _)| *id);
        failed.filter(|id| !self.is_executor_ready(*id)).chain(self.executors.list_failed_cross_checks()).collect()
    }

    fn is_executor_ready(&self, implementation: ImplementationId) -> bool {
        self.executors.get_state(implementation) == Some(ExecutorState::Ready)
    }

    /// The implementations with which this node could execute the newest rule version, also as cross-checks that would
    /// start on demand (C23).
    pub fn list_upgraded(&self, context: &Context) -> ImplementationSet {
        let unusable = self.list_unusable(context);
        let idle = ((0..).zip(list_implementation_stakes(context.get_membership())))
            .filter(|(id, stake)| *stake > 0 && self.executors.get_state(*id).is_none() && !unusable.contains(*id))
            .map(|(id, _)| id)
            .filter(|id| self.program_versions.get(id).is_some_and(|version| *version >= Some(RULE_VERSION)));
        self.executors.list_upgraded().list_members().chain(idle).collect()
    }
}
