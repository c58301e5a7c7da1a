//! Builds [`ReplicaStatus`].

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_signer::State;
use qledger_types::{Declaration, SwapState};

use crate::availability::{SILENT_HEIGHT_COUNT, find_voting_error, list_silent_validators};
use crate::{NodeState, Now, Replica, ReplicaStatus};

/// A node this many heights behind the network reports that it is syncing.
pub const SYNCING_LAG: u64 = 3;

fn compute_finality_age_ms(replica: &Replica, now: Now) -> u64 {
    let tip = &replica.context.tip;
    let observed_age_ms = now.monotonic_ms.saturating_sub(replica.context.finalized_at_ms);
    // This process did not see when its first tip was finalized. The genesis time may be long before the launch.
    let is_first_tip = replica.recovery.get_serving_height(&replica.context) == Some(tip.height) && tip.height > 0;
    if is_first_tip { observed_age_ms.max(now.unix_ms.saturating_sub(tip.time_ms)) } else { observed_age_ms }
}

pub(crate) fn build_status(replica: &Replica, now: Now) -> ReplicaStatus {
    let Replica { context, consensus, signer, recovery, mempool, execution, fork_detector, evidence, .. } = replica;
    let membership = Arc::clone(context.get_membership());
    let network_height = context.peers.compute_network_height(&membership).max(context.tip.height);
    let finality_age_ms = compute_finality_age_ms(replica, now);
    let caught_up_height = recovery.get_serving_height(context);
    let state = match () {
        () if fork_detector.get_fork_height().is_some() => NodeState::Forked,
        () if caught_up_height.is_none() => NodeState::Syncing,
        () if execution.is_diverged() => NodeState::Diverged,
        () if network_height.saturating_sub(context.tip.height) >= SYNCING_LAG => NodeState::Syncing,
        () if finality_age_ms >= context.get_halt_age_ms() => NodeState::Halted,
        () => NodeState::Live,
    };
    let own_id = context.validator.filter(|_| execution.is_diverged());
    let diverged = context.peers.list_validators().filter(|(_, _, peer)| peer.is_diverged).map(|(_, id, _)| id);
    let is_abstaining =
        signer.get_status().is_some_and(|status| status.state == State::Abstaining || !status.has_complete_record);
    let (votes, current_votes) = (consensus.get_votes(), consensus.summarize_current_votes());
    let disputed =
        current_votes.results.first().filter(|_| votes.get_valid().is_some() || votes.get_disputed().is_some());
    let silent_validators = list_silent_validators(replica);
    let swap_states = list_swap_states(replica);
    let connected = context.peers.list_validators().filter(|(_, _, peer)| peer.has_sent_message);
    ReplicaStatus {
        state,
        caught_up_height,
        finalized_height: context.tip.height,
        network_height,
        fork_height: fork_detector.get_fork_height(),
        requires_manifest: recovery.requires_manifest(),
        signer_head: signer.get_status().map(|status| status.highest_parent),
        record_id: signer.get_status().and_then(|status| status.record_id),
        round: consensus.get_round(),
        finality_age_ms,
        has_consensus_version_2: context.tip.registry.has_consensus_version_2(),
        validator: context.validator,
        implementation: execution.get_primary(),
        is_abstaining: context.validator.is_some() && is_abstaining,
        voting_error: find_voting_error(replica),
        executors: execution.list_statuses(),
        connected_validators: collect_sorted(connected.map(|(_, id, _)| id)),
        diverged_validators: collect_sorted(diverged.chain(own_id)),
        staged: replica.staging.list_statuses(context),
        silent_validators,
        contradicted_implementations: execution.contradicted.list_members().collect(),
        diagnoses: replica.diagnoses.list_current(context),
        violation: execution.get_violation().map(String::from),
        declarations: list_pending_declarations(replica, &swap_states),
        swap_states,
        is_swap_revoked: execution.is_swap_revoked(context),
        program_versions: execution.program_versions.clone(),
        backlog_count: mempool.get_backlog_count(),
        spare_error: crate::availability::find_spare_error(replica),
        is_unserved: mempool.is_unserved(context, now.monotonic_ms),
        intake_capacity: mempool.compute_intake_capacity(context),
        queue_age_ms: mempool.find_queue_start_ms(context).map(|start_ms| now.monotonic_ms.saturating_sub(start_ms)),
        disputed_block: disputed.and_then(|support| execution.get_request(&support.block_hash).cloned()),
        current_votes,
        previous_votes: consensus.summarize_previous_votes(),
        disputes: consensus.list_conflicts(),
        pending_operations: evidence.list_gossiped().cloned().collect(),
        membership,
    }
}

impl Replica {
    /// Adds the `disputes` of an earlier replica's status. Only reports use them.
    pub fn restore_disputes(&mut self, disputes: Vec<crate::VoteSummary>) {
        self.consensus.restore_conflicts(disputes);
    }

    /// Sets the implementations whose current builds have contradicted a certificate earlier.
    pub fn restore_contradictions(&mut self, contradicted: qledger_types::ImplementationSet) {
        self.execution.contradicted = contradicted;
    }
}

/// A validator's announcement counts only for itself.
fn list_swap_states(replica: &Replica) -> Vec<SwapState> {
    let implementation_count = replica.context.get_membership().implementations.len();
    let announced = replica.context.peers.list_validators().filter_map(|(_, id, peer)| {
        let is_valid =
            |swap: Declaration| swap.validator == id && usize::from(swap.implementation) < implementation_count;
        let state = peer.swap_state.filter(|state| state.validator == id && state.declaration.is_none_or(is_valid))?;
        // A paused validator cannot withdraw its claim.
        let is_following = replica.context.tip.height.saturating_sub(peer.finalized_height) < SILENT_HEIGHT_COUNT;
        Some(SwapState { needs_only_swap: state.needs_only_swap && is_following, ..state })
    });
    let mut states = Vec::from_iter(announced.chain(replica.build_swap_state()));
    states.sort_unstable_by_key(|state| state.validator);
    states
}

/// An observer gets no votes, and in a halt a validator may sign none, so the announced swaps count too.
fn list_pending_declarations(replica: &Replica, states: &[SwapState]) -> Vec<Declaration> {
    let announced = states.iter().filter_map(|state| state.declaration);
    let later = announced.filter(|declaration| replica.evidence.is_new_declaration(&replica.context, declaration));
    let declarations = replica.evidence.list_declarations().chain(later);
    BTreeMap::from_iter(declarations.map(|declaration| (declaration.validator, declaration))).into_values().collect()
}

fn collect_sorted<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items: Vec<T> = items.collect();
    items.sort_unstable();
    items
}
