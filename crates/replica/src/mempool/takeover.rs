//! Decides who takes the transactions of a lane that a rotation or removal has cleared (C26).
//!
//! Any validator may hold only a prefix of the lane, so each holder takes, in its turn, what the earlier ones have not.

use std::collections::{BTreeMap, BTreeSet};

use qledger_types::{BatchHeader, Hash, LaneMessage, LaneTip, Message, Validator, ValidatorId};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, Timer};

/// The validators that take each batch.
const SUCCESSOR_COUNT: usize = 2;
/// The turn of the holder after the first successors, and the time between later turns.
const FALLBACK_DELAY_MS: u64 = 1000;
const TURN_INTERVAL_MS: u64 = 250;
/// How long the former owner keeps its batches for a restart with the new key. They prevent pruning of the batch log.
const OWNER_RETENTION_MS: u64 = 3_600_000;

struct ClearedLane {
    /// The preferred branch, oldest first.
    branch: Vec<LaneTip>,
    turn_ms: u64,
}

#[derive(Default)]
pub(super) struct Takeovers {
    /// By lane, and the epoch that cleared it.
    cleared: BTreeMap<(ValidatorId, u64), ClearedLane>,
    /// By lane and sender, its latest claim's epoch and sequence number. A claim may arrive before its block.
    claims: BTreeMap<(ValidatorId, ValidatorId), (u64, u64)>,
    /// The own lane's batches of a former key, which this process takes as intake.
    inherited: Vec<Hash>,
    /// The own lane's cleared batches, with the end of their retention.
    retained: Option<(u64, Vec<Hash>)>,
    /// By lane, the cleared batches of a node that is no successor, until it has caught up: a later rotation may give it that lane.
    unassigned: BTreeMap<ValidatorId, Vec<Hash>>,
}

/// This node's index among the connected, voting validators after the owner of `lane`, in cyclic id order.
fn find_rank(context: &Context, lane: ValidatorId) -> Option<usize> {
    let others = context.get_membership().list_active().filter(|(id, _)| *id != lane);
    let (later, earlier): (Vec<_>, Vec<_>) = others.partition(|(id, _)| *id > lane);
    (later.into_iter().chain(earlier).map(|(_, validator)| validator.key))
        .filter(|key| *key == context.public_key || context.peers.get_peer(key).is_some_and(|peer| !peer.cannot_vote))
        .position(|key| key == context.public_key)
}

impl Takeovers {
    /// `stored` are the batches from before a restart.
    pub fn new(context: &Context, stored: &[BatchHeader]) -> Self {
        let list_former_batches = |is_own: &dyn Fn(&Validator) -> bool| {
            let is_selected = |batch: &&BatchHeader| {
                let owner = context.get_membership().get_active(batch.lane).filter(|owner| is_own(owner));
                owner.is_some_and(|owner| owner.key != batch.signer && owner.former_keys.contains(&batch.signer))
            };
            Vec::from_iter(stored.iter().filter(is_selected).map(BatchHeader::compute_hash))
        };
        let key = context.public_key;
        let retained = list_former_batches(&|owner| owner.key != key && owner.former_keys.contains(&key));
        Self {
            inherited: list_former_batches(&|owner| owner.key == key),
            retained: (!retained.is_empty())
                .then(|| (context.now.monotonic_ms.saturating_add(OWNER_RETENTION_MS), retained)),
            ..Self::default()
        }
    }

    /// Keeps those of `orphans` that are in `branch` until this node's turn, and returns whether it takes the others.
    pub fn clear_lane(
        &mut self,
        context: &Context,
        lane: ValidatorId,
        mut branch: Vec<LaneTip>,
        orphans: &mut Vec<Hash>,
    ) -> bool {
        // Peers no longer serve the former key, and the owner may be the only holder.
        if context.validator == Some(lane) {
            let end_ms = context.now.monotonic_ms.saturating_add(OWNER_RETENTION_MS);
            self.retained.get_or_insert((end_ms, Vec::new())).1.append(orphans);
        }
        let Some(rank) = find_rank(context, lane) else {
            self.unassigned.entry(lane).or_default().append(orphans);
            return false;
        };
        let mut remaining = BTreeSet::from_iter(orphans.iter().copied());
        branch.retain(|batch| remaining.remove(&batch.hash));
        orphans.retain(|hash| remaining.contains(hash));
        let delay_ms = (rank.checked_sub(SUCCESSOR_COUNT))
            .map_or(0, |turn| TURN_INTERVAL_MS.saturating_mul(turn as u64).saturating_add(FALLBACK_DELAY_MS));
        let turn_ms = context.now.monotonic_ms.saturating_add(delay_ms);
        self.cleared.insert((lane, context.get_membership().epoch), ClearedLane { branch, turn_ms });
        rank < SUCCESSOR_COUNT
    }

    pub fn record_claim(&mut self, context: &Context, sender: ValidatorId, lane: ValidatorId, claim: (u64, u64)) {
        if usize::from(lane) < context.get_membership().validators.len() {
            self.claims.insert((lane, sender), claim);
        }
    }

    /// Takes the batches that fewer than [`SUCCESSOR_COUNT`] validators have claimed, of each lane whose turn has come.
    pub fn take_due_batches(&mut self, context: &Context, outbox: &mut Outbox, is_caught_up: bool) {
        for (lane, batches) in
            self.unassigned.extract_if(.., |_, _| is_caught_up).filter(|(_, batches)| !batches.is_empty())
        {
            outbox.push_effect(Effect::DropBatches { batches, resubmit: context.validator == Some(lane) });
        }
        // Until then the node seals nothing, and does not know which transactions have executed.
        if is_caught_up && !self.inherited.is_empty() {
            outbox.push_effect(Effect::DropBatches { batches: std::mem::take(&mut self.inherited), resubmit: true });
        }
        if let Some((_, batches)) =
            self.retained.take_if(|(end_ms, _)| outbox.timers.poll_timer(Timer::Forward, *end_ms))
        {
            outbox.push_effect(Effect::DropBatches { batches, resubmit: false });
        }
        let is_due = |_: &_, cleared: &mut ClearedLane| outbox.timers.poll_timer(Timer::Forward, cleared.turn_ms);
        for ((lane, epoch), ClearedLane { branch, .. }) in Vec::from_iter(self.cleared.extract_if(.., is_due)) {
            let claims = self.claims.range((lane, 0)..=(lane, ValidatorId::MAX)).map(|(_, claim)| claim);
            let mut sequences = Vec::from_iter(claims.filter(|claim| claim.0 == epoch).map(|claim| claim.1));
            sequences.sort_unstable();
            let claimed_sequence = sequences.into_iter().nth_back(SUCCESSOR_COUNT - 1).unwrap_or(0);
            let (claimed, unclaimed) = branch.split_at(branch.partition_point(|tip| tip.sequence <= claimed_sequence));
            for (batches, resubmit) in [(claimed, false), (unclaimed, true)] {
                if !batches.is_empty() {
                    let batches = batches.iter().map(|batch| batch.hash).collect();
                    outbox.push_effect(Effect::DropBatches { batches, resubmit });
                }
            }
            if let Some(&LaneTip { sequence, .. }) = unclaimed.last() {
                outbox.broadcast_message(Message::Lane(LaneMessage::Takeover { lane, epoch, sequence }));
            }
        }
    }
}
