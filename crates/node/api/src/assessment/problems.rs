//! Why a node cannot do its job. Its status, its readiness and its open connections give the same reason.

use std::time::Duration;

use qledger_quorum::is_supermajority;
use qledger_replica::{NodeState, VotingError};
use qledger_schema::ErrorCode;
use qledger_storage::Ledger;
use qledger_types::Height;
use tokio::time::Instant;

use super::{Assessment, BACKFILL_MESSAGE, FORK_MESSAGE, STALL_AGE_MS, assess_node, format_share};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};

const FOLLOWING_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Backfill closes most gaps sooner.
const ARCHIVE_MESSAGE: &str = "archiving keeps failing, so the disk may fill. The node's log has the cause";
const NO_PEER_MESSAGE: &str = "the node reaches no validator. Check its connections. A key that is not in the registry \
                               is admitted only by validators that list it in network.observers_file. A removed or \
                               rotated key is no longer in it";
const UNSERVED_MESSAGE: &str = "the node has connections, but no validator sends it messages. Its key may have been \
                                rotated, or removed from the registry or from their network.observers_file";
const REVOKED_SWAP_MESSAGE: &str = "the validator runs its former implementation again, because its operator key was \
                                    replaced before a block recorded its swap. Run `qledger swap` with the new key";
const MISSING_BLOCKS_MESSAGE: &str = "this node lacks blocks below a key rotation or its trusted header, and waits for a \
    peer to supply them or a later state. Start the other nodes";
const ISOLATED_MESSAGE: &str =
    "no other validator serves this one: it is isolated, removed, or its key was rotated. Submit to another node";
const NO_STATE_MESSAGE: &str = "the node has no usable state, and no peer has offered a certified checkpoint yet. If that lasts, start a \
                                node that has one, or restore a backup as docs/operating/storage.md describes";

impl From<VotingError> for ApiError {
    fn from(error: VotingError) -> Self {
        let needs_repair = matches!(
            error,
            VotingError::SignerUnavailable
                | VotingError::KeyFailure
                | VotingError::GuardFailure
                | VotingError::Diverged
                | VotingError::ExecutorFailing
                | VotingError::ExecutorCrashing
                | VotingError::ExecutorOutdated
                | VotingError::WrongClock
        );
        let code = if needs_repair { ErrorCode::Unhealthy } else { ErrorCode::Syncing };
        Self::new(code, format!("the validator does not vote: {error}"))
    }
}

impl Assessment {
    /// Fails if the network may be finalizing blocks that this node does not get.
    fn check_following(&self) -> ApiResult<()> {
        let (code, message) = match self.state {
            NodeState::Forked => (ErrorCode::Unhealthy, FORK_MESSAGE),
            NodeState::Stalled => (ErrorCode::Unhealthy, "the node is stalled; check its disk and signer"),
            _ if self.is_isolated => {
                (ErrorCode::Partitioned, "the node gets no blocks, and reaches too few validators")
            }
            NodeState::Syncing if !self.is_halted && self.finality_age_ms > STALL_AGE_MS => {
                (ErrorCode::Syncing, "the node is behind the network, and gets no blocks")
            }
            _ => return Ok(()),
        };
        Err(ApiError::new(code, message))
    }

    fn describe_observer_limit(&self) -> Option<String> {
        let total_stake = self.membership.sum_stake();
        (self.is_observer && !is_supermajority(self.reachable_stake, total_stake)).then(|| {
            format!(
                "the observer reaches validators with {} of the stake, so reads without min_height need a relay and are \
                 slow, until validators with over 2/3 of the stake list its key in network.observers_file",
                format_share(self.reachable_stake, total_stake)
            )
        })
    }
}

impl Context {
    pub fn describe_problem(&self, assessment: Option<&Assessment>) -> Option<String> {
        if assessment.is_some_and(|assessment| assessment.state == NodeState::Forked) {
            return Some(FORK_MESSAGE.into());
        }
        // One validator's build is no problem of a node that finalizes blocks.
        if assessment.is_none_or(|assessment| assessment.state != NodeState::Live)
            && let Some(mismatch) = self.node.describe_version_mismatch()
        {
            return Some(match self.describe_own_problem(assessment) {
                Some(problem) => format!("{mismatch}. Also, {problem}"),
                None => mismatch,
            });
        }
        self.describe_own_problem(assessment)
    }

    fn describe_own_problem(&self, assessment: Option<&Assessment>) -> Option<String> {
        if let Some(description) = self.node.describe_signer_problem().or_else(|| self.node.describe_archive_wait()) {
            return Some(description);
        }
        if assessment.is_some_and(|assessment| assessment.is_isolated && assessment.has_no_peer) && self.node.has_peer()
        {
            return Some(UNSERVED_MESSAGE.into());
        }
        let Some(assessment) = assessment.filter(|assessment| assessment.reachable_stake > 0) else {
            return (!self.node.has_peer())
                .then(|| NO_PEER_MESSAGE.into())
                .or_else(|| self.node.is_below_stored_header().then(|| MISSING_BLOCKS_MESSAGE.into()))
                .or_else(|| self.node.is_searching_state().then(|| NO_STATE_MESSAGE.into()));
        };
        // An isolated node cannot tell whether other nodes have the blocks that its signer has seen.
        let is_caused_by_isolation = |error: &_| assessment.is_isolated && *error == VotingError::SignerAhead;
        let voting_error = assessment.voting_error.filter(|error| !is_caused_by_isolation(error));
        let error = voting_error.map(ApiError::from).or(assessment.check_following().err());
        error
            .map(|error| error.0.error.message)
            .or_else(|| self.node.describe_verifier_disagreement())
            .or_else(|| assessment.is_swap_revoked.then(|| REVOKED_SWAP_MESSAGE.into()))
            .or_else(|| assessment.describe_observer_limit())
            .or_else(|| self.node.is_archive_failing().then(|| ARCHIVE_MESSAGE.into()))
            .or_else(|| self.node.describe_slow_executor())
            .or_else(|| self.node.is_fetching_history().then(|| BACKFILL_MESSAGE.into()))
    }

    /// A validator that cannot sign a batch would hold a submission until its key or signer returns, and one
    /// that was removed during a partition would never deliver it.
    pub fn check_sealing(&self) -> ApiResult<()> {
        let status = self.node.get_replica_status();
        match status.as_ref().and_then(|status| status.voting_error) {
            Some(error @ (VotingError::KeyFailure | VotingError::SignerUnavailable)) => Err(error.into()),
            _ if self.node.has_lost_signer() => Err(VotingError::SignerUnavailable.into()),
            _ if status.is_some_and(|status| status.is_unserved) => {
                Err(ApiError::new(ErrorCode::Unhealthy, ISOLATED_MESSAGE))
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::wait_for_height`], but fails once the node no longer follows the chain, so that a client fails over.
    pub async fn wait_while_following(&self, ledger: &Ledger, height: Height, deadline: Instant) -> ApiResult<bool> {
        loop {
            let check_time = deadline.min(Instant::now() + FOLLOWING_CHECK_INTERVAL);
            let is_reached = self.wait_for_height(ledger, height, check_time).await;
            if is_reached || check_time == deadline || Instant::now() < check_time {
                return Ok(is_reached);
            }
            self.check_following(ledger)?;
        }
    }

    /// An assessment costs O(validators), so the thousands of requests that wait in a halt share a successful one.
    fn check_following(&self, ledger: &Ledger) -> ApiResult<()> {
        let is_due = self.following_check_time.lock().is_none_or(|time| time.elapsed() >= FOLLOWING_CHECK_INTERVAL);
        if let Some(status) = self.node.get_replica_status().filter(|_| is_due) {
            assess_node(&status, self.node.get_status_age(), &ledger.get_head().tip).check_following()?;
            *self.following_check_time.lock() = Some(Instant::now());
        }
        Ok(())
    }
}
