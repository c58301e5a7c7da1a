//! The operator's swaps (C24).

use qledger_quorum::verify_declaration;
use qledger_types::{Declaration, ImplementationId, Signed, ValidatorId};

use super::Execution;
use crate::ExecutorState;
use crate::context::Context;
use crate::outbox::Outbox;

impl Execution {
    /// The operator's swap, until a block records it.
    pub fn get_own_declaration(&self, context: &Context) -> Option<&Signed<Declaration>> {
        let (membership, validator) = (context.get_membership(), context.validator?);
        let recorded_sequence = membership.get_active(validator)?.declaration_sequence;
        self.declaration.as_ref().filter(|declaration| {
            !self.is_declaration_revoked
                && declaration.validator == validator
                && declaration.sequence > recorded_sequence
                && usize::from(declaration.implementation) < membership.implementations.len()
        })
    }

    /// Checks that `declaration` is a new swap of this node's validator.
    pub fn check_declaration(&self, context: &Context, declaration: &Signed<Declaration>) -> Result<(), String> {
        if Some(declaration.validator) != context.validator {
            return Err(format!("the declaration is for validator {}, which this node is not", declaration.validator));
        }
        if let Some(pending) = self.get_own_declaration(context)
            && pending.sequence >= declaration.sequence
            && pending != declaration
        {
            return Err(format!("sequence {} is not above the pending {}", declaration.sequence, pending.sequence));
        }
        // The next sequence is always accepted, so that the limit never blocks a swap during a halt.
        let recorded =
            context.get_membership().get_active(declaration.validator).map_or(0, |own| own.declaration_sequence);
        let latest = self.get_own_declaration(context).map_or(recorded, |pending| pending.sequence);
        let limit = qledger_registry::compute_sequence_limit(context.get_height()).max(latest.saturating_add(1));
        if declaration.sequence > limit {
            return Err(format!("sequence is {}, expected at most {limit}", declaration.sequence));
        }
        verify_declaration(context.get_membership(), &*context.verifier, declaration).map_err(|error| error.to_string())
    }

    /// SW8: a healthy primary of an advancing chain is replaced only by a healthy executor. Otherwise this starts the
    /// target as a cross-check, keeps `declaration` for [`Self::release_declaration`], and returns true.
    pub fn hold_declaration(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        declaration: &Signed<Declaration>,
    ) -> bool {
        let target = declaration.implementation;
        let must_wait = !self.is_halted(context)
            && self.get_primary().is_some_and(|primary| self.is_healthy(context, primary))
            && !self.is_healthy(context, target);
        if must_wait && matches!(self.executors.get_state(target), None | Some(ExecutorState::Contradicted)) {
            self.executors.start_executor(target, context.get_membership(), outbox);
        }
        self.held_declaration = must_wait.then(|| declaration.clone());
        must_wait
    }

    /// Returns the held swap once its target is healthy, and drops it if that has stopped.
    pub fn release_declaration(&mut self, context: &Context) -> Option<Signed<Declaration>> {
        let target = self.held_declaration.as_ref()?.implementation;
        let is_healthy = self.is_healthy(context, target);
        let is_running =
            matches!(self.executors.get_state(target), Some(ExecutorState::Importing | ExecutorState::Ready));
        self.held_declaration.take_if(|_| is_healthy || !is_running).filter(|_| is_healthy)
    }

    /// Whether this node's build of the registered implementation of `validator`, or its own, was contradicted.
    pub fn is_registered_contradicted(&self, context: &Context, validator: ValidatorId) -> bool {
        context.get_membership().get_active(validator).is_some_and(|entry| {
            let announced = context.peers.get_peer(&entry.key).and_then(|peer| peer.swap_state);
            self.contradicted.contains(entry.implementation)
                || announced.is_some_and(|state| state.contradicted.contains(entry.implementation))
        })
    }

    /// `declaration` must have passed [`Self::check_declaration`].
    pub fn swap_primary(&mut self, declaration: Signed<Declaration>) {
        self.declaration = Some(declaration);
        self.is_declaration_revoked = false;
        self.request_plan();
    }

    /// A declaration by a replaced operator key would make every vote that carries it invalid.
    pub fn verify_own_declaration(&mut self, context: &Context) {
        self.is_declaration_revoked = self.declaration.as_ref().is_some_and(|declaration| {
            verify_declaration(context.get_membership(), &*context.verifier, declaration).is_err()
        });
    }

    /// Whether the validator has returned to its registered implementation, because its swap became invalid unrecorded.
    pub fn is_swap_revoked(&self, context: &Context) -> bool {
        let own = context.validator.and_then(|id| context.get_membership().get_active(id));
        self.is_declaration_revoked
            && own.zip(self.declaration.as_ref()).is_some_and(|(own, declaration)| {
                Some(declaration.validator) == context.validator
                    && declaration.sequence > own.declaration_sequence
                    && declaration.implementation != own.implementation
            })
    }

    pub fn replace_program(&mut self, outbox: &mut Outbox, implementation: ImplementationId) {
        self.contradicted = self.contradicted.list_members().filter(|id| *id != implementation).collect();
        self.executors.remove_executor(implementation, outbox);
        self.end_standing_swap_from(outbox, implementation);
        self.request_plan();
    }
}
