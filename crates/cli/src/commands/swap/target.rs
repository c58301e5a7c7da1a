//! Selects the validators to swap, and the new implementation of each.

use anyhow::{Context, Result, bail, ensure};
use qledger_quorum::plan_cross_checks;
use qledger_types::{Genesis, ImplementationId, Membership, SwapState, ValidatorId};

use super::{Arguments, find_implementation};
use crate::output::print_progress;

/// The active validators that match `--from` and `--validators`.
pub fn select_validators(arguments: &Arguments, membership: &Membership) -> Result<Vec<ValidatorId>> {
    let from =
        arguments.from.as_deref().map(|name| find_implementation(&membership.implementations, name)).transpose()?;
    if let Some(id) = arguments.validators.iter().find(|id| membership.get_active(**id).is_none()) {
        bail!("--validators names {id}, which is no active validator");
    }
    let running = membership.list_active().filter(|(_, member)| from.is_none_or(|from| from == member.implementation));
    Ok(running
        .map(|(id, _)| id)
        .filter(|id| arguments.validators.is_empty() || arguments.validators.contains(id))
        .collect())
}

pub struct TargetPolicy<'a> {
    pub arguments: &'a Arguments,
    pub genesis: &'a Genesis,
    /// Without pending swaps, so that it yields the cross-checks that were warm before the halt.
    pub recorded: &'a Membership,
    pub contradicted: &'a [ImplementationId],
    pub states: &'a [SwapState],
    /// From `--to` or `--declaration`.
    pub requested: Option<ImplementationId>,
}

impl TargetPolicy<'_> {
    pub fn is_usable(&self, validator: ValidatorId, target: ImplementationId) -> bool {
        !self.states.iter().any(|state| state.validator == validator && state.unusable.contains(target))
    }

    /// Returns the best implementation, and the one to swap to. A `ready` executor needs no import.
    pub fn select_target(
        &self,
        validator: ValidatorId,
        current: ImplementationId,
        ready: &[ImplementationId],
    ) -> Result<(ImplementationId, ImplementationId)> {
        // A node that joined later knows no contradiction, but the chain shows which implementation the validator has left.
        let original = self.genesis.validators.get(usize::from(validator)).map(|entry| entry.implementation);
        let state = self.states.iter().find(|state| state.validator == validator);
        let is_contradicted =
            |id| self.contradicted.contains(&id) || state.is_some_and(|state| state.contradicted.contains(id));
        let mut candidates = plan_cross_checks(self.recorded, validator).candidates;
        candidates.retain(|id| {
            *id != current && Some(*id) != original && !is_contradicted(*id) && self.is_usable(validator, *id)
        });
        let best = candidates.iter().find(|id| ready.contains(id)).or(candidates.first()).copied();
        if self.arguments.program.is_some() {
            return Ok((best.unwrap_or(current), self.requested.unwrap_or(current)));
        }
        let target = self
            .requested
            .or(best)
            .with_context(|| format!("validator {validator} has no default target; add --to"))?;
        let name = &self.recorded.implementations[usize::from(target)];
        let standing = state.and_then(|state| state.declaration).filter(|swap| swap.is_standing() && target == current);
        if let Some(running) =
            standing.and_then(|swap| self.recorded.implementations.get(usize::from(swap.implementation)))
        {
            bail!(
                "validator {validator} is registered with {name}, and runs {running} by a standing swap. To return to {name}, \
                 name a patched build with --program. To keep {running}, use --to {running}"
            );
        }
        ensure!(
            target != current,
            "the confirmed implementation of validator {validator} is already {name}; name another one, or a build with \
             --program. A swap with an unknown outcome can be reverted once it is confirmed"
        );
        ensure!(
            self.arguments.allow_contradicted || !is_contradicted(target),
            "a certificate has contradicted {name}, so nothing was swapped. Name a patched build with --program, or \
             add --allow-contradicted if validator {validator} has one installed"
        );
        if original == Some(target) {
            print_progress!("warning: validator {validator} returns to {name}, with the program that its node has now");
        }
        Ok((best.unwrap_or(target), target))
    }
}
