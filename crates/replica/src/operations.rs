//! Evidence, declarations, rotations and changes that wait for a block.

use std::collections::BTreeMap;

use qledger_registry::{MAX_OPERATION_BYTES, apply_operation};
use qledger_types::{
    Declaration, Evidence, Height, MAX_BLOCK_OPERATIONS, Membership, Message, Operation, Signed, ValidatorId, encode,
};

use crate::{Effect, Replica, Report};

/// The pool holds one operation per key, which bounds it by the validator count. Evidence sorts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum OperationKey {
    DoubleProposal(ValidatorId),
    DoubleVote(ValidatorId),
    Declaration(ValidatorId),
    Rotation(ValidatorId),
    Change,
}

impl From<&Operation> for OperationKey {
    fn from(operation: &Operation) -> Self {
        match operation {
            Operation::Evidence(Evidence::DoubleProposal { first, .. }) => Self::DoubleProposal(first.proposer),
            Operation::Evidence(Evidence::DoubleVote { first, .. }) => Self::DoubleVote(first.validator),
            Operation::Declaration(declaration) => Self::Declaration(declaration.validator),
            Operation::Rotation(rotation) => Self::Rotation(rotation.validator),
            Operation::Change(_) => Self::Change,
        }
    }
}

fn get_evidence_height(operation: &Operation) -> Option<Height> {
    let Operation::Evidence(evidence) = operation else { return None };
    Some(evidence.get_slot().0)
}

#[derive(Default)]
pub(crate) struct OperationPool {
    operations: BTreeMap<OperationKey, Operation>,
}

impl OperationPool {
    /// Everything but declarations, which travel in votes and are neither stored nor gossiped.
    pub fn list_gossiped(&self) -> impl Iterator<Item = &Operation> {
        self.operations.values().filter(|operation| !matches!(operation, Operation::Declaration(_)))
    }

    pub fn has_evidence_at(&self, height: Height) -> bool {
        self.operations.values().any(|operation| get_evidence_height(operation) == Some(height))
    }

    pub fn list_declarations(&self) -> impl Iterator<Item = Declaration> {
        self.operations.values().filter_map(|operation| match operation {
            Operation::Declaration(declaration) => Some(declaration.content),
            _ => None,
        })
    }
}

impl Replica {
    /// Checks that a block at the current height could record `operation`.
    pub fn check_operation(&self, operation: &Operation) -> Result<(), String> {
        if matches!(operation, Operation::Declaration(_)) {
            return Err("a declaration counts only with its validator's vote; give it to that node as a swap".into());
        }
        if self.operations.operations.get(&operation.into()).is_some_and(|pending| pending != operation) {
            return Err("another operation of this kind is waiting for a block".into());
        }
        self.try_operation(&mut Membership::clone(self.get_membership()), operation)
    }

    fn try_operation(&self, membership: &mut Membership, operation: &Operation) -> Result<(), String> {
        apply_operation(membership, &*self.verifier, self.get_height(), operation).map_err(|error| error.to_string())
    }

    pub(crate) fn restore_operations(&mut self, operations: Vec<Operation>) {
        self.operations.operations = operations.into_iter().map(|operation| ((&operation).into(), operation)).collect();
    }

    /// Stores and passes on an operation that is new here. Returns whether it was.
    fn admit_operation(&mut self, operation: Operation) -> bool {
        let key = OperationKey::from(&operation);
        if self.operations.operations.contains_key(&key) || self.check_operation(&operation).is_err() {
            return false;
        }
        self.operations.operations.insert(key, operation);
        self.store_operations();
        true
    }

    fn store_operations(&mut self) {
        self.outbox.push_effect(Effect::StoreOperations(self.operations.list_gossiped().cloned().collect()));
    }

    /// An operation that is invalid here is dropped silently: it may have been recorded while it travelled.
    pub(crate) fn receive_operation(&mut self, operation: Operation) {
        self.admit_operation(operation);
    }

    pub(crate) fn publish_operation(&mut self, operation: Operation) {
        if self.admit_operation(operation.clone()) {
            if let Operation::Evidence(evidence) = &operation {
                self.outbox.push_report(Report::EvidenceFound(evidence.clone()));
            }
            self.outbox.broadcast_message(Message::Operation(operation));
        }
    }

    pub(crate) fn publish_evidence(&mut self, evidence: Evidence) {
        self.publish_operation(Operation::Evidence(evidence));
    }

    /// Whether `declaration` is later than its validator's recorded and pending ones.
    pub(crate) fn is_new_declaration(&self, declaration: &Declaration) -> bool {
        let is_pending = matches!(
            self.operations.operations.get(&OperationKey::Declaration(declaration.validator)),
            Some(Operation::Declaration(known)) if known.sequence >= declaration.sequence
        );
        let validator = self.get_membership().get_active(declaration.validator);
        !is_pending && validator.is_some_and(|validator| validator.declaration_sequence < declaration.sequence)
    }

    /// Keeps the verified declaration of a vote for the next block that this node proposes.
    pub(crate) fn note_declaration(&mut self, declaration: Signed<Declaration>) {
        if self.is_new_declaration(&declaration) {
            let key = OperationKey::Declaration(declaration.validator);
            self.operations.operations.insert(key, Operation::Declaration(declaration));
        }
    }

    /// Drops the operations that the current membership has recorded or no longer allows. Evidence of a later height
    /// waits for that height: it was verified there, before a power loss dropped the blocks in between.
    pub(crate) fn prune_operations(&mut self) {
        let stored_count = self.operations.list_gossiped().count();
        let mut operations = std::mem::take(&mut self.operations.operations);
        operations.retain(|_, operation| {
            get_evidence_height(operation) > Some(self.get_height())
                || self.try_operation(&mut Membership::clone(self.get_membership()), operation).is_ok()
        });
        self.operations.operations = operations;
        if self.operations.list_gossiped().count() != stored_count {
            self.store_operations();
        }
    }

    /// The pending operations that fit one block and are valid one after another.
    pub(crate) fn select_operations(&self) -> Vec<Operation> {
        let mut membership = Membership::clone(self.get_membership());
        let mut byte_count = size_of::<u32>();
        let selected = self.operations.operations.values().filter(|operation| {
            byte_count += encode(operation).len();
            byte_count <= MAX_OPERATION_BYTES && self.try_operation(&mut membership, operation).is_ok()
        });
        selected.take(MAX_BLOCK_OPERATIONS).cloned().collect()
    }
}
