//! Why this validator cannot vote, and which others cannot. Only reports and the checks of changes use either.

use qledger_quorum::{Voter, evaluate_quorum};
use qledger_registry::preview_change;
use qledger_signer::State;
use qledger_types::{ImplementationSet, Membership, Operation, PublicKey, ReadyNode, Validator, ValidatorId};

use crate::Replica;

pub(crate) const SILENT_HEIGHT_COUNT: u64 = 10;
const READINESS_INTERVAL_HEIGHTS: u64 = 4;
/// One crash, or one round with late batches, ends without a repair.
const MIN_REPEATED_FAILURE_COUNT: u32 = 2;

/// The messages name no local detail, because the health endpoints need no token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum VotingError {
    #[error("its signer does not answer")]
    SignerUnavailable,
    #[error("its key cannot sign; the node's log has the cause")]
    KeyFailure,
    #[error("its executor contradicted a certificate; run `qledger swap`")]
    Diverged,
    #[error("its signer is recovering, and needs answers from more validators")]
    Recovering,
    #[error("its signer has seen blocks that this node lacks. If no node has them, follow docs/halt-runbook.md")]
    SignerAhead,
    #[error("it abstains, because its signing record is missing or old")]
    Abstaining,
    #[error("its executor has not started or is still importing the state")]
    ExecutorStarting,
    #[error(
        "its executor has failed, and has not been ready since the node started; `executors` in its status has the cause"
    )]
    ExecutorFailing,
    #[error("its executor lacks the chain's rule version; install a current program with `qledger swap --program`")]
    ExecutorOutdated,
    #[error("its executor keeps failing without a result; `executors` in its status has the cause")]
    ExecutorCrashing,
    #[error("its executor is restarting")]
    ExecutorRestarting,
    #[error("its clock is wrong, or proposals reach it too late: it would refuse or delay most recent blocks")]
    WrongClock,
    #[error("it lacks batches of the proposed blocks, and no peer has supplied them; follow docs/halt-runbook.md")]
    MissingBatches,
    #[error("it has restarted, and may sign only in a later round")]
    ClosedRound,
}

/// `None` for an observer.
pub(crate) fn find_voting_error(replica: &Replica) -> Option<VotingError> {
    let Replica { context, signer, execution, .. } = replica;
    context.validator?;
    Some(match signer.get_status().filter(|_| !signer.is_overdue(context)) {
        None => VotingError::SignerUnavailable,
        _ if signer.has_key_failure() => VotingError::KeyFailure,
        _ if execution.is_diverged() => VotingError::Diverged,
        Some(status) if status.height > context.get_height() => VotingError::SignerAhead,
        Some(status) if status.state == State::Recovering => VotingError::Recovering,
        Some(status) if status.state == State::Abstaining => VotingError::Abstaining,
        _ if execution.lacks_rule_version(context.get_membership().get_rule_version()) => VotingError::ExecutorOutdated,
        _ if !execution.can_vote() && execution.count_primary_failures() > 0 => VotingError::ExecutorFailing,
        _ if !execution.can_vote() => VotingError::ExecutorStarting,
        _ if replica.clock_check.is_clock_wrong(context.now) => VotingError::WrongClock,
        _ if execution.count_primary_failures() >= MIN_REPEATED_FAILURE_COUNT => VotingError::ExecutorCrashing,
        _ if !execution.is_primary_ready() => VotingError::ExecutorRestarting,
        _ if replica.consensus.unresolved_round_count >= MIN_REPEATED_FAILURE_COUNT => VotingError::MissingBatches,
        Some(status) if !status.can_sign(status.height, status.round) => VotingError::ClosedRound,
        _ => return None,
    })
}

/// What this node claims in its status messages. A closed round ends without any repair, so it does not count.
/// Nor do missing batches, because the validator could vote for another block.
/// An observer claims that its signer and its clock would let it vote after an addition of its key.
pub(crate) fn can_vote(replica: &Replica) -> bool {
    match replica.context.validator {
        Some(_) => {
            matches!(find_voting_error(replica), None | Some(VotingError::ClosedRound | VotingError::MissingBatches))
        }
        None => {
            replica
                .signer
                .get_status()
                .is_some_and(|status| status.has_complete_record && status.state != State::Recovering)
                && replica.clock_check.is_clock_confirmed(replica.context.now)
        }
    }
}

/// Whether this validator does not vote, but would with another executor.
pub(crate) fn needs_only_swap(replica: &Replica) -> bool {
    use VotingError::{
        Diverged, ExecutorCrashing, ExecutorFailing, ExecutorOutdated, ExecutorRestarting, ExecutorStarting,
    };
    let Replica { context, signer, .. } = replica;
    let compute_lag =
        || context.peers.compute_network_height(context.get_membership()).saturating_sub(context.tip.height);
    // An executor's error hides the other ones.
    matches!(
        find_voting_error(replica),
        Some(Diverged | ExecutorCrashing | ExecutorFailing | ExecutorOutdated | ExecutorRestarting | ExecutorStarting)
    ) && signer
        .get_status()
        .is_some_and(|status| status.state == State::Active && status.height <= context.get_height())
        && !replica.clock_check.is_clock_wrong(context.now)
        && compute_lag() < SILENT_HEIGHT_COUNT
}

/// An observer does not know which implementation an addition would assign to it.
pub(crate) fn list_observer_unusable(replica: &Replica) -> ImplementationSet {
    match replica.context.validator {
        Some(_) => ImplementationSet::default(),
        None => replica.execution.list_unusable(&replica.context),
    }
}

/// A healthy validator's prevotes go unseen while a faster quorum decides first, so it says that it can vote.
/// An observer casts no votes, so it reports its height, as does a validator that waits for a swap.
pub(crate) fn must_announce_readiness(replica: &Replica) -> bool {
    let is_absent = |id| replica.consensus.list_absent_voters(READINESS_INTERVAL_HEIGHTS).contains(&id);
    replica.context.tip.height.is_multiple_of(READINESS_INTERVAL_HEIGHTS)
        && match replica.context.validator {
            Some(id) => (is_absent(id) && can_vote(replica)) || needs_only_swap(replica),
            None => {
                replica.context.peers.list_validators().any(|(_, _, peer)| {
                    peer.finalized_height.abs_diff(replica.context.tip.height) < SILENT_HEIGHT_COUNT
                })
            }
        }
}

pub(crate) fn list_ready_nodes(replica: &Replica, silent_validators: &[ValidatorId]) -> Vec<ReadyNode> {
    let Replica { context, execution, upgrades, .. } = replica;
    let own = (&context.public_key, context.tip.height, execution.is_diverged(), replica.build_swap_state());
    let peers =
        context.peers.list_all().map(|(key, peer)| (key, peer.finalized_height, peer.is_diverged, peer.swap_state));
    let nodes = peers.chain([own]).filter_map(|(key, height, is_diverged, swap_state)| {
        let is_ready = match context.peers.get_validator_id(key) {
            Some(id) => !is_diverged && !silent_validators.contains(&id),
            None => {
                height > 0
                    && context.tip.height.saturating_sub(height) < SILENT_HEIGHT_COUNT
                    && context.peers.get_peer(key).map_or_else(|| can_vote(replica), |peer| !peer.cannot_vote)
            }
        };
        let declaration = swap_state.and_then(|state| state.declaration);
        let observer_unusable =
            context.peers.get_peer(key).map_or_else(|| list_observer_unusable(replica), |peer| peer.observer_unusable);
        let unusable = swap_state.map_or(observer_unusable, |state| state.unusable);
        // `can_vote` cannot require this of a validator, because a chain that starts or is halted has no samples.
        let is_clock_confirmed = (context.peers.get_peer(key))
            .map_or_else(|| replica.clock_check.is_clock_confirmed(context.now), |peer| peer.is_clock_confirmed);
        (is_ready && is_clock_confirmed).then(|| ReadyNode {
            key: *key,
            declaration,
            rule_support: upgrades.get_support(context, key),
            unusable,
        })
    });
    nodes.collect()
}

pub(crate) fn list_silent_validators(replica: &Replica) -> Vec<ValidatorId> {
    let (context, absent_ids) = (&replica.context, replica.consensus.list_absent_voters(SILENT_HEIGHT_COUNT));
    let is_recent = |height| context.tip.height.saturating_sub(height) < SILENT_HEIGHT_COUNT;
    let is_silent = |id: &ValidatorId| match context.peers.get_peer(&context.get_key(*id)) {
        _ if context.validator == Some(*id) => !can_vote(replica),
        Some(peer) if peer.cannot_vote => true,
        peer => absent_ids.contains(id) && !peer.and_then(|peer| peer.ready_height).is_some_and(is_recent),
    };
    context.get_membership().list_active().map(|(id, _)| id).filter(is_silent).collect()
}

/// Whether `operation` is a change that takes the quorum from this proposer and the connected validators that can vote,
/// or from those without one or all of the validators that are not ready. A set that has no quorum now is ignored, so
/// that no false claim of a fault delays a change that keeps the quorums.
pub(crate) fn is_halting_change(replica: &Replica, operation: &Operation) -> bool {
    let Replica { context, execution, .. } = replica;
    let Operation::Change(approved) = operation else { return false };
    let current = context.get_membership();
    let Ok(next) = preview_change(current, context.get_height(), &approved.change.action) else { return false };
    let own_swap = execution.get_vote_declaration(context).map(|declaration| declaration.content);
    let own_unusable = execution.list_unusable(context);
    let find_voter = |(id, validator): (ValidatorId, &Validator)| match context.peers.get_peer(&validator.key) {
        _ if context.validator == Some(id) => Some(Voter::assume_declared(id, own_swap)),
        // A joiner is connected only to the nodes that list it.
        _ if current.get_active(id).is_none() => Some(Voter::assume_best_case(id)),
        peer => (peer.filter(|peer| !peer.cannot_vote))
            .map(|peer| Voter::assume_declared(id, peer.swap_state.and_then(|state| state.declaration))),
    };
    let list_unusable = |key: &PublicKey| match context.peers.get_peer(key) {
        _ if *key == context.public_key => own_unusable,
        peer => peer.and_then(|peer| peer.swap_state).map(|state| state.unusable).unwrap_or_default(),
    };
    let has_quorum = |membership: &Membership, excluded: &[ValidatorId]| {
        let voters = membership.list_active().filter(|(id, _)| !excluded.contains(id)).filter_map(|(id, validator)| {
            Some(find_voter((id, validator))?.exclude_cross_checks(membership, list_unusable(&validator.key)))
        });
        evaluate_quorum(membership, voters).is_quorum()
    };
    let ready_nodes = list_ready_nodes(replica, &list_silent_validators(replica));
    let unready = current.list_active().filter(|(_, entry)| ready_nodes.iter().all(|node| node.key != entry.key));
    let unready_ids = Vec::from_iter(unready.map(|(id, _)| id));
    // After a restart of the others, the ready validators alone have no quorum.
    let mut exclusions = [&[], unready_ids.as_slice()].into_iter().chain(unready_ids.chunks(1));
    exclusions.any(|excluded| has_quorum(current, excluded) && !has_quorum(&next, excluded))
}
