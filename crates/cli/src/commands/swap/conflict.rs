//! Detects and reverts a swap that halts the chain together with another swap or a change that its check could not see.
//!
//! Each command announces its swap before it reads the others again, so at least one of two commands sees both.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use qledger_quorum::VoterModel;
use qledger_registry::READINESS_POLL_INTERVAL;
use qledger_types::{Declaration, ImplementationId, Membership, SwapState, ValidatorId};

use super::effect::Targets;
use super::{Arguments, swap_validators};
use crate::output::{UNKNOWN_OUTCOME_STATUS, print_progress};

/// How long the command checks an unrecorded swap. A block may record it only after its executor's import.
const RECORDING_TIMEOUT: Duration = Duration::from_secs(5);

/// The recorded membership, the pending declarations and the announced states.
pub type SwapView = (Arc<Membership>, Vec<Declaration>, Vec<SwapState>);

#[derive(Debug, thiserror::Error)]
#[error("together with a simultaneous swap or membership change, this swap leaves no quorum")]
pub struct SwapConflict {
    /// Each swapped validator, with the id and name of its former implementation.
    former: Vec<(ValidatorId, ImplementationId, String)>,
    confirmed: Vec<Declaration>,
}

/// Repeats the quorum check until a block has recorded `targets`. `before` and `unavailable` are those of the first check.
pub async fn check_for_conflict(
    before: &Membership,
    unavailable: &BTreeSet<ValidatorId>,
    targets: &Targets,
    confirmed: Vec<Declaration>,
    fetch_view: impl AsyncFn() -> Result<SwapView>,
) -> Result<()> {
    let has_target = |membership: &Membership, id: &ValidatorId| {
        membership.get_active(*id).is_none_or(|validator| validator.implementation == targets[id])
    };
    let has_conflict = async {
        loop {
            if let Ok((recorded, pending, states)) = fetch_view().await {
                let model = VoterModel::new(&recorded, &pending, &states).apply_swaps(targets.clone());
                let voters = recorded.list_active().map(|(id, _)| id).filter(|id| !unavailable.contains(id)).collect();
                let has_quorum = model.evaluate_lasting_quorum(&voters).is_quorum();
                if !has_quorum || targets.keys().all(|id| has_target(&recorded, id)) {
                    return !has_quorum;
                }
            }
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
    };
    if tokio::time::timeout(RECORDING_TIMEOUT, has_conflict).await != Ok(true) {
        return Ok(());
    }
    let moved = before.list_active().filter(|(id, _)| targets.contains_key(id) && !has_target(before, id));
    let former = moved.map(|(id, entry)| {
        (id, entry.implementation, before.implementations[usize::from(entry.implementation)].clone())
    });
    Err(SwapConflict { former: former.collect(), confirmed }.into())
}

/// Like any swap, this needs the operator's signature, and refuses a contradicted implementation.
pub fn revert_swaps(mut arguments: Arguments, conflict: &SwapConflict) -> Result<ExitCode> {
    print_progress!("warning: {conflict}. Swapping back");
    arguments.from = None;
    (arguments.allow_no_quorum, arguments.allow_contradicted) = (true, false);
    arguments.confirmed_swaps.clone_from(&conflict.confirmed);
    let mut remaining = Vec::new();
    for (id, implementation, name) in &conflict.former {
        arguments.reversal_target = Some(*implementation);
        (arguments.validators, arguments.to) = (vec![*id], Some(name.clone()));
        let outcome = swap_validators(&arguments).inspect_err(|error| print_progress!("error: {error:#}"));
        if outcome.ok() != Some(ExitCode::SUCCESS) {
            remaining.push(id);
        }
    }
    if remaining.is_empty() {
        bail!("{conflict}, so it was reverted. Agree on the targets with the other operators");
    }
    print_progress!(
        "outcome unknown: validators {remaining:?} may still run the new implementation. If finality stays halted, \
         `qledger status` names the next step"
    );
    Ok(UNKNOWN_OUTCOME_STATUS.into())
}
