//! Which actions are staged, and the readiness that activates one (M5, M6).

use std::collections::{BTreeMap, BTreeSet};

use crate::crypto::{Domain, SignatureBatch, label};
use crate::error::Result;
use crate::formats::{Activation, Membership, Readiness, Signed, Validator};
use crate::quorum::{Voter, check_quorum, get_bit};

pub fn is_staging_required(current: &Membership, next: &Membership) -> bool {
    let list_voting_power = |membership: &Membership| -> Vec<_> {
        membership
            .list_active_validators()
            .map(|(id, validator)| (id, validator.entry.key, validator.entry.stake))
            .collect()
    };
    let get_policy = |membership: &Membership| {
        let parameters = membership.parameters;
        (parameters.min_implementations, parameters.quorum_numerator, parameters.quorum_denominator)
    };
    next.get_rule_version() >= 4
        && (current.get_rule_version() != next.get_rule_version()
            || get_policy(current) != get_policy(next)
            || list_voting_power(current) != list_voting_power(next))
}

/// Verifies that the signatures of `activation`, in the block at `height`, form a quorum of `next`.
pub fn verify_readiness(
    domain: &Domain,
    current: &Membership,
    next: &Membership,
    height: u64,
    activation: &Activation,
    thread_count: usize,
) -> Result<()> {
    let parent_height = height.saturating_sub(1);
    let max_age = 2000u32.div_ceil(current.parameters.block_interval_ms.max(1)).max(10);
    let allowed_heights = parent_height.saturating_sub(max_age.into())..=parent_height;
    let validators: BTreeMap<_, _> =
        next.list_active_validators().map(|(id, other)| (other.entry.key, (id, other))).collect();
    let is_counted = |Signed { payload, .. }: &&Signed<Readiness>| {
        payload.action_hash == activation.action_hash && allowed_heights.contains(&payload.height)
    };
    let last_by_key: BTreeMap<_, _> =
        activation.signatures.iter().filter(is_counted).map(|signed| (signed.payload.key, signed)).collect();

    let mut signatures = SignatureBatch::default();
    let mut voters = Vec::new();
    for Signed { payload: readiness, signature } in last_by_key.into_values() {
        let Some(&(id, validator)) = validators.get(&readiness.key) else { continue };
        signatures.add_signature(&readiness.key, signature, domain.build_message(label::READINESS, readiness));
        let Readiness { declaration, attested, .. } = *readiness;
        let implementation = declaration.map_or(validator.entry.implementation, |declared| declared.implementation);
        if get_bit(implementation) & attested & next.get_implementation_set() != 0 {
            voters.push(Voter { validator: id, attested, declaration });
        }
    }
    check_quorum(next, &voters).map_err(|cause| error!("M6: the ready validators are no quorum: {cause}"))?;
    if next.get_rule_version() != current.get_rule_version() {
        check_upgrade_margin(next, &voters)?;
    }
    signatures.verify_all(thread_count, "the activation")
}

/// The signers must survive the loss of each operator or implementation whose loss the whole membership survives.
fn check_upgrade_margin(membership: &Membership, voters: &[Voter]) -> Result<()> {
    let check_loss = |is_lost: &dyn Fn(&Validator) -> bool| {
        if !membership.can_form_quorum(|_, validator| !is_lost(validator)) {
            return Ok(());
        }
        let is_kept =
            |voter: &Voter| membership.get_validator(voter.validator).is_ok_and(|validator| !is_lost(validator));
        check_quorum(membership, &voters.iter().copied().filter(is_kept).collect::<Vec<_>>())
            .map_err(|cause| error!("M6: the upgrade has no margin: {cause}"))
    };
    let operator_keys: BTreeSet<_> =
        membership.list_active_validators().map(|(_, validator)| validator.entry.operator_key).collect();
    operator_keys.iter().try_for_each(|key| check_loss(&|validator| validator.entry.operator_key == *key))?;
    let implementations: BTreeSet<_> =
        membership.list_active_validators().map(|(_, validator)| validator.entry.implementation).collect();
    implementations.iter().try_for_each(|id| check_loss(&|validator| validator.entry.implementation == *id))
}
