//! Applies the own operator's declarations, and relays those of other validators (SW3).

use qledger_quorum::verify_declaration;
use qledger_types::{Declaration, ImplementationId, Message, Operation, Signed, SwapState};

use super::Replica;

/// How many validators relay a declaration whose own validator is not connected to this node.
const RELAY_COUNT: usize = 3;

impl Replica {
    /// SW5. `None` for an observer, and if there is nothing to announce.
    pub(crate) fn build_swap_state(&self) -> Option<SwapState> {
        let state = SwapState {
            validator: self.context.validator?,
            declaration: self
                .execution
                .get_vote_declaration(&self.context)
                // Until then, a block that this node lacks may have used the sequence.
                .filter(|_| self.recovery.is_caught_up())
                .and_then(|declaration| self.select_confirmed_swap(declaration.content)),
            contradicted: self.contradictions.list_contradicted().collect(),
            unusable: self.execution.list_unusable(&self.context),
            needs_only_swap: crate::availability::needs_only_swap(self),
        };
        (state.declaration.is_some() || state.contradicted.0 != 0 || state.unusable.0 != 0 || state.needs_only_swap)
            .then_some(state)
    }

    /// Whether the replica would ignore a swap to `implementation`, even after its program has passed a check.
    pub fn is_cross_check_failing(&self, implementation: ImplementationId) -> bool {
        self.execution.list_failing().any(|id| id == implementation)
    }

    /// Replaces the own swap by the previous one until the signer has synced it, because a standby would vote without it.
    pub(crate) fn select_confirmed_swap(&self, declaration: Declaration) -> Option<Declaration> {
        let Self { context, execution, signer, .. } = self;
        if execution.get_own_declaration(context).is_none_or(|own| own.content != declaration) {
            return Some(declaration);
        }
        let recorded_sequence = context.get_membership().get_active(declaration.validator)?.declaration_sequence;
        signer.get_valid_declaration().filter(|stored| stored.sequence > recorded_sequence)
    }

    /// Only a declaration that `is_local`, rather than from a peer, may take two hops.
    pub(super) fn route_declaration(&mut self, declaration: Signed<Declaration>, is_local: bool) {
        let context = &self.context;
        if Some(declaration.validator) == context.validator {
            return self.swap_primary(declaration, is_local);
        }
        if !self.evidence.is_new_declaration(context, &declaration)
            || verify_declaration(context.get_membership(), &*context.verifier, &declaration).is_err()
        {
            return;
        }
        let target = context.get_key(declaration.validator);
        let message = Message::Operation(Operation::Declaration(declaration));
        if context.peers.get_peer(&target).is_some() {
            self.outbox.send_message(target, message);
        } else if is_local {
            for (_, relay, _) in context.peers.list_validators().take(RELAY_COUNT) {
                self.outbox.send_message(context.get_key(relay), message.clone());
            }
        }
    }

    fn swap_primary(&mut self, declaration: Signed<Declaration>, is_local: bool) {
        // A peer's repetitions must not cause a sync of the signing record each.
        let is_repetition = !is_local && self.execution.get_own_declaration(&self.context) == Some(&declaration);
        let is_usable = !self.execution.list_unusable(&self.context).contains(declaration.implementation);
        if !is_repetition && is_usable && self.check_declaration(&declaration).is_ok() {
            self.evidence.record_declaration(&self.context, declaration.clone());
            self.evidence.store_operations(&self.context, &mut self.outbox);
            self.execution.swap_primary(declaration.clone());
            // SW7: an unread record may hold another node's swap, so `reconcile_swaps` decides.
            if self.signer.get_status().is_some() {
                self.signer.store_declaration(&self.context, &mut self.outbox, declaration);
            }
        }
    }
}
