//! What a replica's snapshot shows about the node and the network. The status, the halt report and the metrics share it.

mod problems;

use std::collections::BTreeSet;
use std::time::Duration;

use qledger_quorum::{VoterModel, is_at_least_one_third};
use qledger_replica::{NodeState, ReplicaStatus, VotingError};
use qledger_types::{ChainTip, Membership, ValidatorId};

/// For a node whose own state, `diverged` or `syncing`, hides whether the chain advances.
const HALT_INTERVAL_COUNT: u64 = 5;
/// A running replica publishes four snapshots a second, and a working disk stores a block in milliseconds.
pub const STALL_AGE_MS: u64 = 5000;
pub const FORK_MESSAGE: &str = "the node has stopped, because it holds two conflicting certificates";

pub const BACKFILL_MESSAGE: &str = "the node is still fetching blocks or transactions that it must keep. Replace no \
                                    other node's disk until it has them";

pub struct Assessment {
    pub state: NodeState,
    /// The node reaches too few validators to tell a halt from its own disconnection.
    pub is_isolated: bool,
    /// The network finalizes nothing. False on a stalled or isolated node, which cannot know.
    pub is_halted: bool,
    pub is_voting: bool,
    /// Omits the errors that a halt itself causes.
    pub voting_error: Option<VotingError>,
    pub is_observer: bool,
    is_swap_revoked: bool,
    /// No other validator sends messages to this node.
    has_no_peer: bool,
    /// The stake of the connected validators and of this node.
    pub reachable_stake: u64,
    pub pending_count: u64,
    /// As of now, not of the snapshot.
    pub finality_age_ms: u64,
    /// From the last block's time to its finality on this node's clock, so negative if that clock is behind.
    pub finality_latency_ms: Option<i64>,
    /// With the swaps seen in votes, as in the quorum rule.
    pub membership: Membership,
    /// The validators that are connected, not diverged and not silent.
    pub available_validators: BTreeSet<ValidatorId>,
    /// The least available stake whose loss halts finality.
    margin_stake: u64,
}

/// `durable_tip` is the ledger's, and `status_age` the time since the replica published `status`.
pub fn assess_node(status: &ReplicaStatus, status_age: Duration, durable_tip: &ChainTip) -> Assessment {
    let status_age_ms = status_age.as_millis() as u64;
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let observed_age_ms = status.finality_age_ms + status_age_ms;
    let is_durable = status.finalized_height <= durable_tip.height;
    let is_forked = status.state == NodeState::Forked;
    let blocked_ms = if is_durable { status_age_ms } else { observed_age_ms };
    let is_stalled = status.state == NodeState::Stalled || (!is_forked && blocked_ms > STALL_AGE_MS);

    let model = VoterModel::new(&status.membership, &status.declarations, &status.swap_states);
    let membership = model.build_membership();
    let reachable: BTreeSet<_> = status.connected_validators.iter().copied().chain(status.validator).collect();
    let has_no_peer = status.connected_validators.is_empty() && membership.list_active().count() > reachable.len();
    let reachable_stake = membership.sum_validator_stakes(reachable.iter().copied());
    let is_overdue = status.state == NodeState::Halted
        || (status.state != NodeState::Live
            && observed_age_ms > HALT_INTERVAL_COUNT * u64::from(membership.parameters.block_interval_ms));
    let has_stopped = is_overdue && !is_stalled && !is_forked && status.network_height <= status.finalized_height;
    let is_isolated = has_stopped && (has_no_peer || !is_at_least_one_third(reachable_stake, membership.sum_stake()));
    let is_halted = is_forked || (has_stopped && !is_isolated);

    let mut available_validators = reachable;
    for id in status.diverged_validators.iter().chain(&status.silent_validators) {
        available_validators.remove(id);
    }
    // A node that starts during a halt may not catch up, and has observed only the time since its start.
    let has_started_in_halt = is_halted && status.caught_up_height.is_none() && durable_tip.height > 0;
    let block_age_ms = if has_started_in_halt { now_ms.saturating_sub(durable_tip.time_ms) } else { 0 };
    let state = if is_stalled { NodeState::Stalled } else { status.state };
    let is_caused_by_halt = |error: &_| matches!(error, VotingError::ClosedRound | VotingError::ExecutorRestarting);
    let voting_error = status.voting_error.filter(|error| !(is_halted && is_caused_by_halt(error)));
    Assessment {
        state,
        is_voting: matches!(state, NodeState::Live | NodeState::Halted)
            && status.validator.is_some()
            && voting_error.is_none(),
        voting_error,
        is_observer: status.validator.is_none(),
        is_swap_revoked: status.is_swap_revoked,
        has_no_peer,
        reachable_stake,
        pending_count: status.backlog_count,
        is_isolated,
        is_halted,
        finality_age_ms: observed_age_ms.max(block_age_ms),
        finality_latency_ms: (now_ms.saturating_sub(observed_age_ms).checked_signed_diff(durable_tip.time_ms))
            .filter(|_| status.finalized_height == durable_tip.height),
        margin_stake: if is_halted { 0 } else { model.compute_margin(&available_validators) },
        membership,
        available_validators,
    }
}

impl Assessment {
    /// Omits the errors that one block can cause on every node, so that load balancers keep a halted network's nodes.
    pub fn get_readiness_error(&self) -> Option<VotingError> {
        let is_caused_by_block =
            |error: &_| matches!(error, VotingError::ExecutorCrashing | VotingError::MissingBatches);
        self.voting_error.filter(|error| !(self.is_halted && is_caused_by_block(error)))
    }

    /// Whether the node's view of other validators says something about them, and not only about itself.
    pub fn can_observe_network(&self) -> bool {
        self.is_halted || (!self.is_isolated && matches!(self.state, NodeState::Live | NodeState::Diverged))
    }

    /// An observer cannot tell a validator that is down from one that does not list it.
    fn can_observe_validators(&self) -> bool {
        self.can_observe_network() && (!self.is_observer || self.reachable_stake == self.membership.sum_stake())
    }

    /// `None` if the node cannot know it. Outside a halt, a margin of 0 may only reflect this node's failed links.
    pub fn get_margin_stake(&self) -> Option<u64> {
        (self.can_observe_validators() && (self.is_halted || self.margin_stake > 0)).then_some(self.margin_stake)
    }

    /// `None` if the node cannot know them.
    pub fn get_available_validators(&self) -> Option<&BTreeSet<ValidatorId>> {
        self.can_observe_validators().then_some(&self.available_validators)
    }

    /// Empty if the node cannot know them.
    pub fn list_unavailable_validators(&self) -> impl Iterator<Item = ValidatorId> {
        let ids = self.membership.list_active().map(|(id, _)| id);
        ids.filter(|id| self.can_observe_validators() && !self.available_validators.contains(id))
    }
}

pub(crate) fn format_share(stake: u64, total_stake: u64) -> String {
    format!("{:.1}%", 100.0 * stake as f64 / total_stake as f64)
}
