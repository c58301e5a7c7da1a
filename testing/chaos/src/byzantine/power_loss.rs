//! An honest node with slow batch syncs, whose power fails and takes the unsynced batches with it.

use std::collections::VecDeque;
use std::path::PathBuf;

use parking_lot::Mutex;
use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_signer::Request;
use qledger_types::{BatchHeader, Choice, Hash, Message, Phase, ValidatorId};
use serde::{Deserialize, Serialize};

/// Followed by the height and hash of the block that the signer is locked on.
pub const LOCK_MESSAGE: &str = "the signer is locked on";
/// The node has stopped, and its batch log is as a power loss would leave it.
pub const POWER_LOST_MESSAGE: &str = "lost power";
const FINAL_SYNC_ORDINAL: u64 = u64::MAX;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum PowerLossTrigger {
    /// A block of this validator that cuts its own lane has a prevote quorum. Only that validator locks it.
    OwnBlockLocked(ValidatorId),
    FileExists(PathBuf),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PowerLoss {
    pub sync_delay_ms: u64,
    pub trigger: PowerLossTrigger,
    /// The disk also loses the unfinalized batches that it has synced.
    pub loses_synced_batches: bool,
}

#[derive(Default)]
struct State {
    /// The due time and ordinal of each sync that has not started.
    delayed_syncs: VecDeque<(u64, u64)>,
    synced_ordinal: u64,
    unfinalized_batches: Vec<(u64, BatchHeader)>,
    /// The latest block that the triggering validator proposed with its own lane.
    trigger_hash: Option<Hash>,
    /// The last batches of that block's lanes.
    trigger_tips: Vec<Hash>,
    locked_hash: Option<Hash>,
    has_lost_power: bool,
}

pub struct PowerLossNode {
    plan: PowerLoss,
    validator: ValidatorId,
    state: Mutex<State>,
}

impl PowerLossNode {
    pub fn new(plan: PowerLoss, validator: ValidatorId) -> Self {
        Self { plan, validator, state: Mutex::default() }
    }

    fn inspect_proposal(&self, state: &mut State, message: &Message) {
        if let Message::Proposal { proposal, block, .. } = message
            && let PowerLossTrigger::OwnBlockLocked(owner) = self.plan.trigger
            && proposal.proposer == owner
            && block.body.cut.iter().any(|cut| cut.lane == owner)
        {
            state.trigger_hash = Some(proposal.block_hash);
            state.trigger_tips = block.body.cut.iter().map(|cut| cut.tip.hash).collect();
        }
    }

    /// The triggering validator stops after its signer has locked, and the others after their prevote.
    fn is_trigger(&self, state: &State, effect: &Effect) -> bool {
        let PowerLossTrigger::OwnBlockLocked(owner) = self.plan.trigger else { return false };
        let choice = match effect {
            Effect::Sign(request) if let Request::SignPrecommit { vote, .. } = &**request => {
                (self.validator != owner).then_some(vote.choice)
            }
            Effect::Broadcast(Message::Vote { vote, .. })
            | Effect::Send { message: Message::Vote { vote, .. }, .. } => (vote.validator == self.validator
                && (vote.phase == Phase::Precommit) == (self.validator == owner))
                .then_some(vote.choice),
            _ => None,
        };
        matches!(choice, Some(Choice::Value(value)) if Some(value.block_hash) == state.trigger_hash)
    }

    fn lose_power(&self, state: &mut State) -> [Effect; 2] {
        state.has_lost_power = true;
        let last_kept_ordinal = if self.plan.loses_synced_batches { 0 } else { state.synced_ordinal };
        let lost = state.unfinalized_batches.iter().filter(|(ordinal, _)| *ordinal > last_kept_ordinal);
        let mut batches = Vec::from_iter(lost.map(|(_, header)| header.compute_hash()));
        if self.plan.loses_synced_batches {
            // `unfinalized_batches` lacks those that the node loaded at its start.
            state.trigger_tips.retain(|hash| !batches.contains(hash));
            batches.append(&mut state.trigger_tips);
        }
        [Effect::DropBatches { batches, resubmit: false }, Effect::SyncBatches { ordinal: FINAL_SYNC_ORDINAL }]
    }
}

impl Interceptor for PowerLossNode {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        let state = &mut *self.state.lock();
        match &event {
            Event::BatchesSynced { ordinal: FINAL_SYNC_ORDINAL } => eprintln!("{POWER_LOST_MESSAGE}"),
            Event::BatchesSynced { ordinal } => state.synced_ordinal = state.synced_ordinal.max(*ordinal),
            Event::Message { message, .. } => self.inspect_proposal(state, message),
            Event::Signer(response)
                if let Some(lock) = response.status.lock
                    && state.locked_hash != Some(lock.value.block_hash) =>
            {
                state.locked_hash = Some(lock.value.block_hash);
                eprintln!("{LOCK_MESSAGE} {} {}", response.status.height, lock.value.block_hash);
            }
            _ => {}
        }
        if state.has_lost_power {
            // The node would otherwise spin on an expired timer.
            replica.step(now, Event::Tick);
            return Vec::new();
        }
        if matches!(&self.plan.trigger, PowerLossTrigger::FileExists(path) if path.exists()) {
            return self.lose_power(state).into();
        }
        let mut effects = Vec::new();
        while let Some((_, ordinal)) = state.delayed_syncs.pop_front_if(|(due_ms, _)| *due_ms <= now.monotonic_ms) {
            effects.push(Effect::SyncBatches { ordinal });
        }
        for effect in replica.step(now, event) {
            match &effect {
                _ if self.is_trigger(state, &effect) => {
                    if let Effect::Broadcast(message) | Effect::Send { message, .. } = effect
                        && matches!(&message, Message::Vote { vote, .. } if vote.phase == Phase::Prevote)
                    {
                        effects.push(Effect::Broadcast(message));
                    }
                    effects.extend(self.lose_power(state));
                    break;
                }
                Effect::SyncBatches { ordinal } => {
                    state.delayed_syncs.push_back((now.monotonic_ms.saturating_add(self.plan.sync_delay_ms), *ordinal));
                    continue;
                }
                Effect::StoreBatch { batch, ordinal } => {
                    state.unfinalized_batches.push((*ordinal, batch.get_header().content));
                }
                Effect::Commit { tip, .. } => state.unfinalized_batches.retain(|(_, header)| {
                    header.sequence > tip.registry.progress.lane_tips[usize::from(header.lane)].sequence
                }),
                Effect::Broadcast(message) => self.inspect_proposal(state, message),
                _ => {}
            }
            effects.push(effect);
        }
        effects
    }
}
