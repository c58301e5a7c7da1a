//! Applies the own operator's declarations, and relays those of other validators (SW3).

use qledger_quorum::verify_declaration;
use qledger_signer::Request;
use qledger_types::{Declaration, ImplementationId, Message, Operation, Signed, SwapState};

use super::Replica;
use crate::signing::Purpose;

/// How many validators relay a declaration whose own validator is not connected to this node.
const RELAY_COUNT: usize = 3;
/// Below the time for which `qledger swap` waits, so that no swap starts after the command has ended.
const SWAP_TIMEOUT_MS: u64 = 8000;

/// The own swaps that have no effect yet, because the signer has not synced them (SW7).
#[derive(Default)]
pub(super) struct UnconfirmedSwaps {
    /// With its monotonic deadline.
    requested: Option<(Signed<Declaration>, u64)>,
    /// That of the latest [`Request::StoreDeclaration`].
    sent: Option<Signed<Declaration>>,
}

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
                .map(|declaration| declaration.content),
            contradicted: self.execution.contradicted,
            unhealthy: self.execution.list_unhealthy(&self.context),
            unusable: self.execution.list_unusable(&self.context),
            needs_only_swap: crate::availability::needs_only_swap(self),
        };
        let has_faulty_program = state.contradicted.0 | state.unhealthy.0 | state.unusable.0 != 0;
        (state.declaration.is_some() || has_faulty_program || state.needs_only_swap).then_some(state)
    }

    /// SW4: the own unrecorded swap, once it is announced.
    pub(super) fn build_declaration_message(&self) -> Option<Message> {
        let own = self.execution.get_own_declaration(&self.context)?;
        let is_announced = self.build_swap_state()?.declaration == Some(own.content);
        is_announced.then(|| Message::Operation(Operation::Declaration(own.clone())))
    }

    /// SW4: `declaration` came from its own validator. Only the first one of each height causes a sync.
    pub(super) fn store_peer_declaration(&mut self, declaration: Signed<Declaration>) {
        let Self { context, evidence, outbox, .. } = self;
        let (validator, height) = (declaration.validator, context.get_height());
        evidence.record_declaration(context, declaration);
        if evidence.get_declaration(validator).is_some()
            && self.stored_swap_heights.insert(validator, height) != Some(height)
        {
            evidence.store_operations(context, outbox);
        }
    }

    /// Whether the replica would ignore a swap to `implementation`.
    pub fn is_program_unusable(&self, implementation: ImplementationId) -> bool {
        self.execution.list_unusable(&self.context).contains(implementation)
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

    pub(super) fn swap_primary(&mut self, declaration: Signed<Declaration>, is_local: bool) {
        // A peer's repetitions must not cause a sync of the signing record each.
        let is_repetition = !is_local && self.execution.get_own_declaration(&self.context) == Some(&declaration);
        let is_usable = !self.execution.list_unusable(&self.context).contains(declaration.implementation);
        if !is_repetition
            && is_usable
            && self.check_declaration(&declaration).is_ok()
            && !self.execution.hold_declaration(&self.context, &mut self.outbox, &declaration)
        {
            self.request_swap(declaration);
        }
    }

    pub(super) fn request_swap(&mut self, declaration: Signed<Declaration>) {
        self.swaps.requested = Some((declaration, self.context.now.monotonic_ms.saturating_add(SWAP_TIMEOUT_MS)));
    }

    /// At the signer's height, this node can verify the record's swap, and the record's height proves the operator key
    /// of the new one to the next node.
    pub(super) fn store_requested_swap(&mut self) {
        self.swaps.requested.take_if(|(_, deadline_ms)| *deadline_ms <= self.context.now.monotonic_ms);
        if let Some((declaration, _)) = self.swaps.requested.clone()
            && let Some(status) = self.signer.poll_idle_status(&mut self.outbox, Purpose::Declaration)
            && status.height == self.context.get_height()
        {
            if self.check_declaration(&declaration).is_err() {
                self.swaps.requested = None;
                return;
            }
            self.swaps.sent = Some(declaration.clone());
            self.signer.send_request(&mut self.outbox, Purpose::Declaration, Request::StoreDeclaration(declaration));
        }
    }

    pub(super) fn confirm_swap(&mut self) {
        let declaration = self.swaps.sent.take().expect("a response follows its request");
        self.swaps.requested.take_if(|(requested, _)| *requested == declaration);
        self.apply_swap(declaration);
    }

    /// `stored` is in the signing record, which lacks the own swap only if it was lost or rolled back.
    pub(super) fn restore_swap(&mut self, stored: Option<Signed<Declaration>>) {
        let own = self.execution.get_own_declaration(&self.context).cloned();
        match own.filter(|own| stored.as_ref().is_none_or(|stored| stored.sequence < own.sequence)) {
            Some(own) => self.request_swap(own),
            None => stored.into_iter().for_each(|stored| self.apply_swap(stored)),
        }
    }

    fn apply_swap(&mut self, declaration: Signed<Declaration>) {
        self.evidence.record_declaration(&self.context, declaration.clone());
        self.evidence.store_operations(&self.context, &mut self.outbox);
        self.execution.swap_primary(declaration);
        self.execution.verify_own_declaration(&self.context);
    }
}
