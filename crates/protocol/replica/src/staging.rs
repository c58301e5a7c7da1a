//! Signs this node's readiness for each staged action, and collects the others' signatures for a proposal (C34).

use std::collections::BTreeMap;

use qledger_quorum::Voter;
use qledger_registry::{compute_readiness_heights, preview_activation};
use qledger_types::{
    Activation, Change, ChangeAction, Hash, Height, LaneCut, Membership, Message, Operation, PublicKey, Readiness,
    Signed, StagedAction, StagedStatus,
};

use crate::Effect;
use crate::context::Context;
use crate::execution::Execution;
use crate::mempool::Mempool;
use crate::outbox::Outbox;

/// A key signs for one action about this often within the heights in which a signature counts.
const SIGNATURES_PER_WINDOW: u64 = 8;
/// A halt stops the heights, so a proposer also omits a signature that arrived this long before a block was due.
const MAX_SIGNATURE_AGE_MS: u64 = 3000;
/// Bounds how long a validator can delay its removal with its backlog.
const DRAIN_TIMEOUT_MS: u64 = 60_000;

struct Candidate {
    /// After the activation.
    membership: Membership,
    /// Each key's latest signature, verified, with the monotonic time of its arrival.
    signatures: BTreeMap<PublicKey, (Signed<Readiness>, u64)>,
    next_signing_height: Height,
    /// For a removal, the lane's head when this node learned of the staging, and the monotonic end of the wait for it.
    drain: Option<(LaneCut, u64)>,
}

impl Candidate {
    fn list_recent(&self, context: &Context) -> impl Iterator<Item = &Signed<Readiness>> {
        let interval_ms = context.get_membership().parameters.block_interval_ms.into();
        let min_arrival_ms = context.now.monotonic_ms.saturating_sub(MAX_SIGNATURE_AGE_MS.saturating_add(interval_ms));
        self.signatures.values().filter(move |(_, arrival_ms)| *arrival_ms >= min_arrival_ms).map(|(signed, _)| signed)
    }
}

/// The least difference between the heights of two signatures of one key for one action.
fn compute_signing_interval(context: &Context) -> u64 {
    compute_readiness_heights(context.get_membership()) / SIGNATURES_PER_WINDOW
}

#[derive(Default)]
pub(crate) struct Staging {
    candidates: BTreeMap<Hash, Candidate>,
}

impl Staging {
    /// Call this for each new membership: every staging and activation starts an epoch.
    pub fn adopt_membership(&mut self, context: &Context, mempool: &Mempool) {
        let mut previous = std::mem::take(&mut self.candidates);
        for action in &context.tip.registry.progress.staged {
            let Ok(membership) = preview_activation(context.get_membership(), context.get_height(), action) else {
                continue;
            };
            let drain = match action {
                StagedAction::Change(Change { action: ChangeAction::RemoveValidator(lane), .. }) => {
                    mempool.get_head(*lane).zip(context.now.monotonic_ms.checked_add(DRAIN_TIMEOUT_MS))
                }
                _ => None,
            };
            let candidate = match previous.remove(&action.compute_hash()) {
                Some(candidate) => Candidate { membership, ..candidate },
                None => Candidate { membership, signatures: BTreeMap::new(), next_signing_height: 0, drain },
            };
            self.candidates.insert(action.compute_hash(), candidate);
        }
    }

    /// Call this only while the node's signer and clock would let it vote.
    pub fn sign_readiness(&mut self, context: &Context, outbox: &mut Outbox, execution: &Execution, mempool: &Mempool) {
        let (key, height) = (context.public_key, context.tip.height);
        for (action_hash, Candidate { membership, next_signing_height, drain, .. }) in &mut self.candidates {
            let is_draining =
                drain.is_some_and(|(head, end_ms)| context.now.monotonic_ms < end_ms && !mempool.is_finalized(head));
            let Some(id) = membership.find_by_key(&key).filter(|_| height >= *next_signing_height && !is_draining)
            else {
                continue;
            };
            let declaration = execution.get_vote_declaration(context).map(|signed| signed.content);
            let attested = if membership.get_rule_version() > context.get_membership().get_rule_version() {
                execution.list_upgraded(context)
            } else {
                let unusable = execution.list_unusable(context);
                let voter = Voter::assume_declared(id, declaration).exclude_cross_checks(membership, unusable);
                voter.attested.list_members().filter(|implementation| !unusable.contains(*implementation)).collect()
            };
            let registered = membership.get_active(id).map(|validator| validator.implementation);
            if declaration.map(|swap| swap.implementation).or(registered).is_some_and(|id| attested.contains(id)) {
                *next_signing_height = height.saturating_add(compute_signing_interval(context));
                let readiness = Readiness { key, action_hash: *action_hash, height, declaration, attested };
                outbox.push_effect(Effect::SignReadiness(readiness));
            }
        }
    }

    /// Keeps a new signature, and passes it on unless a validator has sent it: a joiner reaches only some validators.
    /// Any other is dropped silently, because its sender may be a block ahead or behind.
    pub fn receive_signature(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        activation: Activation,
        is_from_validator: bool,
    ) {
        let Ok([signed]) = <[_; 1]>::try_from(activation.signatures) else { return };
        let Some(candidate) = self.candidates.get_mut(&signed.action_hash) else { return };
        let previous = candidate.signatures.get(&signed.key);
        if signed.height.abs_diff(context.tip.height) <= compute_readiness_heights(context.get_membership())
            && previous
                .is_none_or(|(held, _)| signed.height >= held.height.saturating_add(compute_signing_interval(context)))
            && candidate.membership.find_by_key(&signed.key).is_some()
            && signed.is_signed_by(&signed.key, &*context.verifier)
        {
            if !is_from_validator {
                outbox.broadcast_message(Message::Operation(signed.clone().into()));
            }
            candidate.signatures.insert(signed.key, (signed, context.now.monotonic_ms));
        }
    }

    /// One operation for each staged action, which is valid only if its signatures form a quorum.
    pub fn list_activations(&self, context: &Context) -> Vec<Operation> {
        let build_activation = |(action_hash, candidate): (&Hash, &Candidate)| {
            let signatures = candidate.list_recent(context).cloned().collect();
            Operation::Activation(Activation { action_hash: *action_hash, signatures })
        };
        self.candidates.iter().map(build_activation).collect()
    }

    pub fn list_statuses(&self, context: &Context) -> Vec<StagedStatus> {
        let build_status = |action: &StagedAction| {
            let unready_names = self.candidates.get(&action.compute_hash()).map_or_else(Vec::new, |candidate| {
                let keys = Vec::from_iter(candidate.list_recent(context).map(|signed| signed.key));
                let validators = candidate.membership.list_active().map(|(_, validator)| validator);
                let unready = validators.filter(|validator| keys.binary_search(&validator.key).is_err());
                unready.map(|validator| validator.name.clone()).collect()
            });
            StagedStatus { action: action.clone(), unready_names }
        };
        context.tip.registry.progress.staged.iter().map(build_status).collect()
    }
}
