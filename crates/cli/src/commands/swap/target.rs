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
    pub states: &'a [SwapState],
    /// From `--to` or `--declaration`.
    pub requested: Option<ImplementationId>,
}

impl TargetPolicy<'_> {
    pub fn is_usable(&self, validator: ValidatorId, target: ImplementationId) -> bool {
        !self.states.iter().any(|state| state.validator == validator && state.unusable.contains(target))
    }

    /// Returns the best implementation, and the one to swap to.
    pub fn select_target(
        &self,
        validator: ValidatorId,
        current: ImplementationId,
    ) -> Result<(ImplementationId, ImplementationId)> {
        // A node that joined later knows no contradiction, but the chain shows which implementation the validator has left.
        let original = self.genesis.validators.get(usize::from(validator)).map(|entry| entry.implementation);
        let state = self.states.iter().find(|state| state.validator == validator);
        let is_contradicted = |id| state.is_some_and(|state| state.contradicted.contains(id));
        let mut candidates = plan_cross_checks(self.recorded, validator).candidates;
        candidates.retain(|id| {
            *id != current && Some(*id) != original && !is_contradicted(*id) && self.is_usable(validator, *id)
        });
        // Another validator's claim only changes the order, because it is unsigned and may be about another build.
        let compute_rank = |id: &ImplementationId| {
            let is_suspect = self.states.iter().any(|state| state.contradicted.contains(*id));
            (state.is_some_and(|state| state.unhealthy.contains(*id)), is_suspect)
        };
        let best = candidates.into_iter().min_by_key(compute_rank);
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
                 name a patched build under [executors], and run `qledger node reload`. To keep {running}, use --to {running}"
            );
        }
        ensure!(
            target != current,
            "the confirmed implementation of validator {validator} is already {name}; name another one, or load a \
             build with `qledger node reload`. A swap with an unknown outcome can be reverted once it is confirmed"
        );
        ensure!(
            self.arguments.allow_contradicted || !is_contradicted(target),
            "a certificate has contradicted {name}, so nothing was swapped. Name a patched build under [executors] of \
             validator {validator} and run `qledger node reload`, or add --allow-contradicted"
        );
        if original == Some(target) {
            print_progress!("warning: validator {validator} returns to {name}, with the program that its node has now");
        }
        Ok((best.unwrap_or(target), target))
    }
}
