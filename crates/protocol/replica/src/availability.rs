//! Why this validator cannot vote, and which others cannot.

use qledger_signer::State;
use qledger_types::ValidatorId;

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
    #[error("its block guard keeps failing; the node's log has the cause")]
    GuardFailure,
    #[error("its executor contradicted a certificate; run `qledger swap`")]
    Diverged,
    #[error("its signer is recovering, and needs answers from more validators")]
    Recovering,
    #[error(
        "its signer has seen blocks that this node lacks. If no node has them, follow docs/operating/halt-runbook.md"
    )]
    SignerAhead,
    #[error("it has yet to exclude that its archive store has later blocks")]
    ArchiveUnchecked,
    #[error("it was restored, and a connected peer reports later blocks that it has yet to fetch")]
    PeerAhead,
    #[error("it abstains, because its signing record is missing or old")]
    Abstaining,
    #[error("its executor has not started or is still importing the state")]
    ExecutorStarting,
    #[error(
        "its executor has failed, and has not been ready since the node started; `executors` in its status has the cause"
    )]
    ExecutorFailing,
    #[error(
        "its executor lacks the chain's rule version; name a current one under `[executors]`, and run `qledger node reload`"
    )]
    ExecutorOutdated,
    #[error("its executor keeps failing without a result; `executors` in its status has the cause")]
    ExecutorCrashing,
    #[error("its executor is restarting")]
    ExecutorRestarting,
    #[error("its clock is wrong, or proposals reach it too late: it would refuse or delay most recent blocks")]
    WrongClock,
    #[error(
        "it lacks batches of the proposed blocks, and no peer has supplied them; follow docs/operating/halt-runbook.md"
    )]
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
        _ if signer.is_block_guard_failing => VotingError::GuardFailure,
        _ if execution.is_diverged() => VotingError::Diverged,
        _ if replica.recovery.is_waiting_for_archive(context) => VotingError::ArchiveUnchecked,
        Some(status) if status.highest_parent.height > context.tip.height => VotingError::SignerAhead,
        _ if replica.recovery.is_waiting_for_peer_blocks(context) => VotingError::PeerAhead,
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

/// G16: what would keep this observer from voting with a validator's key. A halt gives no clock samples, so an
/// unconfirmed clock is no error.
pub(crate) fn find_spare_error(replica: &Replica) -> Option<VotingError> {
    if replica.signer.is_block_guard_failing {
        return Some(VotingError::GuardFailure);
    }
    // An observer's samples take slow finality for a fast clock, and a false error would prevent a failover.
    let (now, margin_ms) = (replica.context.now, replica.context.settings.clock_tolerance_ms);
    replica.clock_check.is_clock_wrong_beyond(now, margin_ms).then_some(VotingError::WrongClock)
}

/// What this node claims in its status messages. A closed round ends without any repair, so it does not count.
/// Nor do missing batches, because the validator could vote for another block.
/// An observer claims that its signer, guard and clock would let it vote after an addition of its key.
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
                && !replica.signer.is_block_guard_failing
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
