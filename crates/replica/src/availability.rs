//! Why this validator cannot vote, and which others cannot. Only reports use either.

use qledger_signer::State;
use qledger_types::ValidatorId;

use crate::Replica;

const SILENT_HEIGHT_COUNT: u64 = 10;
const READINESS_INTERVAL_HEIGHTS: u64 = 4;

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
    #[error("it abstains, because its signing record is missing or old")]
    Abstaining,
    #[error("its executor has not started or is still importing the state")]
    ExecutorStarting,
    #[error("its executor is restarting")]
    ExecutorRestarting,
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
        Some(status) if status.state == State::Recovering => VotingError::Recovering,
        Some(status) if status.state == State::Abstaining => VotingError::Abstaining,
        _ if !execution.can_vote() => VotingError::ExecutorStarting,
        _ if !execution.is_primary_ready() => VotingError::ExecutorRestarting,
        Some(status) if !status.can_sign(status.height, status.round) => VotingError::ClosedRound,
        _ => return None,
    })
}

/// What this node claims in its status messages. A closed round ends without any repair, so it does not count.
pub(crate) fn can_vote(replica: &Replica) -> bool {
    replica.context.validator.is_some() && matches!(find_voting_error(replica), None | Some(VotingError::ClosedRound))
}

/// A healthy validator's prevotes go unseen while a faster quorum decides first, so it says that it can vote.
pub(crate) fn must_announce_readiness(replica: &Replica) -> bool {
    let is_absent = |id| replica.consensus.list_absent_voters(READINESS_INTERVAL_HEIGHTS).contains(&id);
    replica.context.tip.height.is_multiple_of(READINESS_INTERVAL_HEIGHTS)
        && replica.context.validator.is_some_and(is_absent)
        && can_vote(replica)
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
