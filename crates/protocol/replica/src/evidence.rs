//! Evidence, declarations, rotations and changes that wait for a block.

mod proposal_history;
mod rejoins;

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_quorum::verify_declaration;
use qledger_registry::{MAX_OPERATION_BYTES, is_delayed, is_excused, record_operation};
use qledger_types::{
    Declaration, Evidence, Height, MAX_BLOCK_OPERATIONS, Message, Operation, Registry, Rejoin, Signed, ValidatorId,
    encode,
};

use self::proposal_history::ProposalHistory;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::replica::MAX_UNSYNCED_BLOCKS;
use crate::{Effect, Report};

/// Competing changes have one sequence number, so recording one voids the rest. Until then the earlier ones are kept,
/// or a peer's repetition of one would make it the latest again.
const MAX_PENDING_CHANGES: usize = 8;

/// The pool holds one operation per key, which bounds it by the validator count. Blocks take them in this order.
/// Changes precede what one operator signs alone, so that its operations can neither void nor displace them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum OperationKey {
    DoubleProposal(ValidatorId),
    DoubleVote(ValidatorId),
    /// In the order of arrival.
    Change(u64),
    Declaration(ValidatorId),
    Rotation(ValidatorId),
    /// Only for the lookup: permits are in `rejoins`.
    Rejoin(ValidatorId),
    /// Only for the lookup: the membership holds a restart, and `Staging` an activation.
    Unpooled,
}

impl OperationKey {
    fn is_change(&self) -> bool {
        matches!(self, Self::Change(_))
    }

    /// The key under which `pending` holds `operation`, or would hold it.
    fn from_operation(operation: &Operation, pending: &BTreeMap<Self, Operation>) -> Self {
        match operation {
            Operation::Evidence(Evidence::DoubleProposal { first, .. }) => Self::DoubleProposal(first.proposer),
            Operation::Evidence(Evidence::DoubleVote { first, .. }) => Self::DoubleVote(first.validator),
            Operation::Declaration(declaration) => Self::Declaration(declaration.validator),
            Operation::Rotation(rotation) | Operation::ProvedRotation { rotation, .. } => {
                Self::Rotation(rotation.validator)
            }
            Operation::Rejoin(rejoin) => Self::Rejoin(rejoin.validator),
            Operation::Restart(_) | Operation::Activation(_) => Self::Unpooled,
            Operation::Change(approved) => {
                let is_same = |other: &_| matches!(other, Operation::Change(other) if other.change == approved.change);
                match (pending.iter().find(|(_, other)| is_same(other)), pending.keys().rfind(|key| key.is_change())) {
                    (Some((key, _)), _) => *key,
                    (None, Some(Self::Change(index))) => Self::Change(index.saturating_add(1)),
                    (None, _) => Self::Change(0),
                }
            }
        }
    }
}

fn insert_operation(pending: &mut BTreeMap<OperationKey, Operation>, operation: Operation) {
    pending.insert(OperationKey::from_operation(&operation, pending), operation);
    if let Some(oldest) = pending.keys().copied().filter(OperationKey::is_change).nth_back(MAX_PENDING_CHANGES) {
        pending.remove(&oldest);
    }
}

fn get_evidence_height(operation: &Operation) -> Option<Height> {
    let Operation::Evidence(evidence) = operation else { return None };
    Some(evidence.get_slot().0)
}

fn is_excused_on_chain(context: &Context, operation: &Operation) -> bool {
    is_excused(&context.tip.registry.progress.excused_heights, operation)
}

/// Whether the current height may record `operation`, if it is valid.
fn is_due(context: &Context, operation: &Operation) -> bool {
    !is_delayed(context.get_membership(), context.get_height(), operation)
}

pub(crate) struct EvidencePool {
    operations: BTreeMap<OperationKey, Operation>,
    /// Stored rotations and changes that are invalid at the tip. They may depend on a block that a power loss dropped.
    deferred: Vec<Operation>,
    proposal_history: ProposalHistory,
    pending_load_count: usize,
    /// Each validator's latest announced `rejoin`, verified.
    rejoins: BTreeMap<qledger_types::ValidatorId, Signed<Rejoin>>,
    /// The first height that this process decides.
    first_height: Height,
}

impl EvidencePool {
    pub fn new(context: &Context, stored: Vec<Operation>) -> Self {
        let (deferred, stored): (_, Vec<_>) = stored.into_iter().partition(|operation| {
            matches!(operation, Operation::Rotation(_) | Operation::ProvedRotation { .. } | Operation::Change(_))
        });
        let (mut operations, mut rejoins) = (BTreeMap::new(), BTreeMap::new());
        for operation in stored {
            match operation {
                // It is of an earlier incarnation, and would displace the next permit.
                Operation::Rejoin(rejoin) if context.get_incarnation() > 0 && !rejoins::is_signed(context, &rejoin) => {
                }
                Operation::Rejoin(rejoin) => _ = rejoins.insert(rejoin.validator, rejoin),
                operation => insert_operation(&mut operations, operation),
            }
        }
        Self {
            operations,
            deferred,
            pending_load_count: 0,
            rejoins,
            proposal_history: ProposalHistory::default(),
            first_height: context.get_height(),
        }
    }

    /// The tip is the first block of another incarnation, in which nothing that was signed before counts.
    pub fn enter_incarnation(&mut self) {
        self.proposal_history = ProposalHistory::default();
        self.rejoins.clear();
    }

    /// Everything but declarations, which travel in votes and are not gossiped.
    pub fn list_gossiped(&self) -> impl Iterator<Item = &Operation> {
        self.operations.values().filter(|operation| !matches!(operation, Operation::Declaration(_)))
    }

    /// The gossiped operations that no longer wait for their delay.
    pub fn list_due(&self, context: &Context) -> impl Iterator<Item = &Operation> {
        self.list_gossiped().filter(|operation| is_due(context, operation))
    }

    /// Whether [`Self::prune_operations`] has work at `height` although the membership is unchanged.
    pub fn needs_recheck(&self, height: Height) -> bool {
        !self.deferred.is_empty()
            || self.operations.values().any(|operation| get_evidence_height(operation) == Some(height))
    }

    /// A recorded `rejoin` changes no membership, so [`Self::prune_operations`] does not follow it.
    pub fn drop_excused_votes(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.operations.extract_if(.., |_, operation| is_excused_on_chain(context, operation)).count() > 0 {
            self.store_operations(context, outbox);
        }
    }

    pub fn get_declaration(&self, validator: ValidatorId) -> Option<&Operation> {
        self.operations.get(&OperationKey::Declaration(validator))
    }

    pub fn list_declarations(&self) -> impl Iterator<Item = Declaration> {
        self.operations.values().filter_map(|operation| match operation {
            Operation::Declaration(declaration) => Some(declaration.content),
            _ => None,
        })
    }

    /// Checks that a block at the current height could record `operation`, apart from the delay of double votes.
    pub fn check_operation(&self, context: &Context, operation: &Operation) -> Result<(), String> {
        if matches!(operation, Operation::Declaration(_)) {
            return Err("a declaration counts only with its validator's vote; give it to that node as a swap".into());
        }
        if matches!(operation, Operation::Rejoin(_)) {
            return Err("a rejoin counts only once its validator uses it; run `qledger node rejoin` there".into());
        }
        let key = OperationKey::from_operation(operation, &self.operations);
        if !key.is_change() && self.operations.get(&key).is_some_and(|pending| pending != operation) {
            return Err("another operation of this kind is waiting for a block".into());
        }
        if self.rejoins.values().any(|rejoin| rejoins::is_excused(rejoin, operation)) {
            return Err("the validator signed these votes before and after a rejoin".into());
        }
        qledger_registry::check_operation_keys(operation).map_err(|error| error.to_string())?;
        self.try_operation(context, &mut context.tip.registry.clone(), operation)
    }

    fn try_operation(&self, context: &Context, registry: &mut Registry, operation: &Operation) -> Result<(), String> {
        if is_excused_on_chain(context, operation) {
            return Err("a recorded rejoin or pardon covers these votes".into());
        }
        let (membership, staged) = (Arc::make_mut(&mut registry.membership), &mut registry.progress.staged);
        record_operation(membership, staged, &context.tip, &*context.verifier, operation)
            .map_err(|error| error.to_string())
    }

    /// Stores and passes on an operation that is new here. Returns whether it was.
    fn admit_operation(&mut self, context: &Context, outbox: &mut Outbox, operation: Operation) -> bool {
        let key = OperationKey::from_operation(&operation, &self.operations);
        if self.operations.contains_key(&key) || self.check_operation(context, &operation).is_err() {
            return false;
        }
        insert_operation(&mut self.operations, operation);
        self.store_operations(context, outbox);
        true
    }

    /// Includes the declarations, because their validators' signers may lose their disks (SW4),
    /// and the own permit, because peers keep it only in memory.
    pub fn store_operations(&self, context: &Context, outbox: &mut Outbox) {
        let operations = self.operations.values().chain(&self.deferred);
        let own_rejoin = self.get_own_rejoin(context).cloned().map(Operation::Rejoin);
        outbox.push_effect(Effect::StoreOperations(operations.cloned().chain(own_rejoin).collect()));
    }

    /// An operation that is invalid here is dropped silently: it may have been recorded while it travelled.
    pub fn receive_operation(&mut self, context: &Context, outbox: &mut Outbox, operation: Operation) {
        self.admit_operation(context, outbox, operation);
    }

    pub fn publish_operation(&mut self, context: &Context, outbox: &mut Outbox, operation: Operation) {
        if self.admit_operation(context, outbox, operation.clone()) {
            if let Operation::Evidence(evidence) = &operation {
                outbox.push_report(Report::EvidenceFound(evidence.clone()));
            }
            outbox.broadcast_message(Message::Operation(operation));
        }
    }

    pub fn publish_evidence(&mut self, context: &Context, outbox: &mut Outbox, evidence: Evidence) {
        self.publish_operation(context, outbox, Operation::Evidence(evidence));
    }

    /// Whether `declaration` is later than its validator's recorded and pending ones.
    pub fn is_new_declaration(&self, context: &Context, declaration: &Declaration) -> bool {
        let is_pending = matches!(
            self.operations.get(&OperationKey::Declaration(declaration.validator)),
            Some(Operation::Declaration(known)) if known.sequence >= declaration.sequence
        );
        let validator = context.get_membership().get_active(declaration.validator);
        !is_pending && validator.is_some_and(|validator| validator.declaration_sequence < declaration.sequence)
    }

    /// Keeps the declaration of a vote for the next block that this node proposes. A block may have replaced its
    /// operator key since the vote was verified, or since the signer was asked for the own one.
    pub fn record_declaration(&mut self, context: &Context, declaration: Signed<Declaration>) {
        if self.is_new_declaration(context, &declaration)
            && verify_declaration(context.get_membership(), &*context.verifier, &declaration).is_ok()
        {
            let key = OperationKey::Declaration(declaration.validator);
            self.operations.insert(key, Operation::Declaration(declaration));
        }
    }

    /// Drops the operations that the current membership has recorded or no longer allows. Evidence of a later height
    /// waits for that height: it was verified there, before a power loss dropped the blocks in between.
    pub fn prune_operations(&mut self, context: &Context, outbox: &mut Outbox) {
        let stored_count = self.list_gossiped().chain(&self.deferred).count();
        let mut operations = std::mem::take(&mut self.operations);
        operations.retain(|_, operation| {
            get_evidence_height(operation) > Some(context.get_height())
                || self.try_operation(context, &mut context.tip.registry.clone(), operation).is_ok()
        });
        self.operations = operations;
        for operation in std::mem::take(&mut self.deferred) {
            if self.check_operation(context, &operation).is_ok() {
                insert_operation(&mut self.operations, operation);
            } else if context.get_height() < self.first_height.saturating_add(MAX_UNSYNCED_BLOCKS) {
                self.deferred.push(operation);
            }
        }
        if self.list_gossiped().chain(&self.deferred).count() != stored_count {
            self.store_operations(context, outbox);
        }
    }

    /// The pending operations that fit one block and are valid one after another. Of the changes, that is the latest.
    pub fn select_operations(
        &self,
        context: &Context,
        is_contradicted: impl Fn(ValidatorId) -> bool,
        activations: &[Operation],
    ) -> Vec<Operation> {
        if let Some(restart) = context.get_pending_restart() {
            return vec![Operation::Restart(Box::new(restart.clone()))];
        }
        let mut candidates = Vec::from_iter(&self.operations);
        candidates.chunk_by_mut(|(left, _), (right, _)| left.is_change() && right.is_change()).for_each(<[_]>::reverse);
        let rejoins = self.list_unrecorded_rejoins(context);
        let candidates = candidates.into_iter().map(|(_, operation)| operation);
        let candidates = candidates.filter(|operation| is_due(context, operation)).chain(&rejoins).chain(activations);
        let selected = self.filter_operations(context, candidates);
        let is_change = |operation: &Operation| matches!(operation, Operation::Change(_));
        if !selected.iter().any(is_change) {
            return selected;
        }
        // SW6: a new operator key would revert a swap from a faulty executor, so that goes first if it displaces nothing.
        let is_omitted = |operation: &&Operation| {
            matches!(operation, Operation::Declaration(swap) if is_contradicted(swap.validator))
                && !selected.contains(operation)
        };
        let extended = self.filter_operations(context, self.operations.values().filter(is_omitted).chain(&selected));
        if extended.ends_with(&selected) { extended } else { selected }
    }

    fn filter_operations<'a>(
        &self,
        context: &Context,
        candidates: impl Iterator<Item = &'a Operation>,
    ) -> Vec<Operation> {
        let mut registry = context.tip.registry.clone();
        let mut byte_count = size_of::<u32>();
        let selected = candidates.filter(|operation| {
            let next_count = byte_count.saturating_add(encode(operation).len());
            let is_selected =
                next_count <= MAX_OPERATION_BYTES && self.try_operation(context, &mut registry, operation).is_ok();
            if is_selected {
                byte_count = next_count;
            }
            is_selected
        });
        selected.take(MAX_BLOCK_OPERATIONS).cloned().collect()
    }
}
