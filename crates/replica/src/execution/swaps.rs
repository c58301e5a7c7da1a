//! The operator's swaps (C24).

use qledger_quorum::verify_declaration;
use qledger_types::{Declaration, ImplementationId, Signed};

use super::Execution;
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
        self.executors.remove_executor(implementation, outbox);
        self.end_standing_swap_from(outbox, implementation);
        self.request_plan();
    }
}
