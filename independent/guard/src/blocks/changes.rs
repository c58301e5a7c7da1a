//! The effect of a change or a rotation on a membership (registry.md, section 2). Signatures are checked elsewhere.

use crate::crypto::{Key, is_key_usable};
use crate::error::Result;
use crate::formats::*;

const MAX_FORMER_KEYS: usize = 64;

/// Returns the membership after `action` at `height`, which must be valid (M4).
pub fn compute_result(membership: &Membership, action: &StagedAction, height: u64) -> Result<Membership> {
    let mut next = membership.clone();
    match action {
        StagedAction::Change(change) => apply_action(&mut next, &change.action, height)?,
        StagedAction::Rotation(rotation) => apply_rotation(&mut next, rotation)?,
    }
    next.check_validity()?;
    Ok(next)
}

fn apply_rotation(membership: &mut Membership, rotation: &Rotation) -> Result<()> {
    let validator = membership.get_active_validator_mut(rotation.validator)?;
    if validator.entry.key != rotation.key {
        ensure!(validator.former_keys.len() < MAX_FORMER_KEYS, "the validator has {MAX_FORMER_KEYS} former keys");
        validator.former_keys.push(std::mem::replace(&mut validator.entry.key, rotation.key));
    }
    validator.entry.address.clone_from(&rotation.address);
    Ok(())
}

fn apply_action(membership: &mut Membership, action: &Action, height: u64) -> Result<()> {
    match action {
        Action::Add(entry) => {
            ensure!(entry.stake > 0, "a new validator has stake 0");
            membership.validators.push(Validator::from_entry(entry.clone()));
        }
        Action::Remove(id) => membership.get_active_validator_mut(*id)?.entry.stake = 0,
        Action::SetStake(id, stake) => {
            ensure!(*stake > 0, "the new stake of validator {id} is 0");
            membership.get_active_validator_mut(*id)?.entry.stake = *stake;
        }
        Action::Unjail(id) => {
            let rule_version = membership.get_rule_version();
            let validator = membership.get_active_validator_mut(*id)?;
            if validator.has_double_proposal || rule_version < 3 {
                validator.pardoned_height = height;
            }
            (validator.has_double_proposal, validator.has_double_vote) = (false, false);
        }
        Action::SetParameters(parameters) => membership.parameters = *parameters,
        Action::AddImplementation(name) => membership.implementations.push(name.clone()),
        Action::SetRules(settings) => set_rules(membership, *settings)?,
        Action::SetMember(id, member) => {
            let index = usize::from(*id).checked_sub(1).ok_or_else(|| error!("member ids start at 1"))?;
            replace_or_append(&mut get_rules_mut(membership)?.members, index, member.clone())?;
        }
        Action::SetIssuer(issuer) => {
            let rules = get_rules_mut(membership)?;
            rules.issuer = *issuer;
            if let Some(asset) = rules.assets.first_mut() {
                asset.issuer = *issuer;
            }
        }
        Action::ReplaceOperatorKey(old_key, new_key) => replace_operator_key(membership, old_key, new_key)?,
        Action::UpgradeConsensus => {}
        Action::SetAsset(id, asset) => set_asset(get_rules_mut(membership)?, *id, asset)?,
        Action::SetPerimeter(is_closed) => get_rules_mut(membership)?.is_perimeter_closed = *is_closed,
    }
    Ok(())
}

fn get_rules_mut(membership: &mut Membership) -> Result<&mut Rules> {
    membership.rules.as_mut().ok_or_else(|| error!("the action needs rule version 2 or later"))
}

fn set_rules(membership: &mut Membership, settings: RuleSettings) -> Result<()> {
    ensure!(settings.version >= membership.get_rule_version(), "the rule version falls to {}", settings.version);
    let empty_rules = Rules { settings, issuer: None, members: vec![], assets: vec![], is_perimeter_closed: false };
    membership.rules.get_or_insert(empty_rules).settings = settings;
    Ok(())
}

fn set_asset(rules: &mut Rules, id: u8, asset: &Asset) -> Result<()> {
    let keeps_identity = |old: &Asset| (&old.code, old.scale) == (&asset.code, asset.scale);
    ensure!(rules.assets.get(usize::from(id)).is_none_or(keeps_identity), "the code or scale of asset {id} changes");
    if id == 0 {
        rules.issuer = asset.issuer;
    }
    replace_or_append(&mut rules.assets, id.into(), asset.clone())
}

fn replace_operator_key(membership: &mut Membership, old_key: &Key, new_key: &Key) -> Result<()> {
    ensure!(is_key_usable(new_key), "V18: the new operator key is not usable");
    let is_new = membership.validators.iter().all(|validator| validator.entry.operator_key != *new_key);
    ensure!(is_new, "a validator already has the new operator key");
    let is_used = membership.list_active_validators().any(|(_, validator)| validator.entry.operator_key == *old_key);
    ensure!(is_used, "no active validator has the old operator key");
    let entries = membership.validators.iter_mut().map(|validator| &mut validator.entry);
    entries.filter(|entry| entry.operator_key == *old_key).for_each(|entry| entry.operator_key = *new_key);
    Ok(())
}

fn replace_or_append<T>(items: &mut Vec<T>, index: usize, item: T) -> Result<()> {
    ensure!(index <= items.len(), "index {index} leaves a gap after {} entries", items.len());
    match items.get_mut(index) {
        Some(existing) => *existing = item,
        None => items.push(item),
    }
    Ok(())
}
