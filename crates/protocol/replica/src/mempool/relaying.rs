//! Sends the own lane's batches through relays, and avoids those that acknowledge them late (C28).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qledger_mempool::{RelayGroup, build_relay_groups, compute_group_size};
use qledger_types::{Batch, Message, RelayedBatch, ValidatorId};

use super::View;
use crate::context::Context;
use crate::outbox::Outbox;

/// An avoided relay is tried again this long after its last batch.
const OBSERVATION_LIFETIME_MS: u64 = 15_000;
const MAX_UNACKNOWLEDGED_COUNT: usize = 256;

#[derive(Default)]
struct RelayRecord {
    /// The sequence number and sending time of each unacknowledged batch, oldest first.
    unacknowledged: VecDeque<(u64, u64)>,
    last_sent_ms: u64,
    last_delay_ms: u64,
}

#[derive(Default)]
pub(super) struct Relays {
    records: BTreeMap<ValidatorId, RelayRecord>,
}

impl Relays {
    pub fn record_acknowledgement(&mut self, now_ms: u64, relay: ValidatorId, sequence: u64) {
        let Some(record) = self.records.get_mut(&relay) else { return };
        while let Some((_, sent_ms)) = record.unacknowledged.pop_front_if(|(sent, _)| *sent <= sequence) {
            record.last_delay_ms = now_ms.saturating_sub(sent_ms);
        }
    }

    /// How long `relay` takes to acknowledge a batch, or 0 without an observation.
    fn estimate_delay_ms(&self, context: &Context, relay: ValidatorId) -> u64 {
        // A lane is active for only a few seconds, so its owner starts without observations.
        if context.peers.late_voters.contains(&relay) {
            return u64::MAX;
        }
        let (now_ms, Some(record)) = (context.now.monotonic_ms, self.records.get(&relay)) else { return 0 };
        let wait_ms = record.unacknowledged.front().map_or(0, |(_, sent_ms)| now_ms.saturating_sub(*sent_ms));
        wait_ms.max(record.last_delay_ms)
    }

    /// `proposer` receives its copy directly, so that no relay can keep the batch out of the next block.
    pub fn send_batch(&mut self, view: View, outbox: &mut Outbox, batch: &Arc<Batch>, proposer: ValidatorId) {
        let (header, now_ms) = (batch.get_header(), view.context.now.monotonic_ms);
        self.records.retain(|_, record| now_ms < record.last_sent_ms.saturating_add(OBSERVATION_LIFETIME_MS));
        let others = view.lanes.get_active_ids().iter().filter(|id| **id != proposer);
        let groups = build_relay_groups(
            others.filter_map(|id| Some((view.get_round_trip_ms(*id)?, *id))).collect(),
            compute_group_size(view.lanes.get_active_count()) as usize,
            header.sequence.wrapping_add(header.lane.into()),
            |relay| self.estimate_delay_ms(view.context, relay),
        );
        // The farthest group is first, because it decides when the batch has arrived everywhere.
        for RelayGroup { relay, targets } in groups.into_iter().rev() {
            if !targets.is_empty() {
                let record = self.records.entry(relay).or_default();
                record.last_sent_ms = now_ms;
                record.unacknowledged.push_back((header.sequence, now_ms));
                record.unacknowledged.truncate(MAX_UNACKNOWLEDGED_COUNT);
            }
            let relayed = RelayedBatch { targets, batch: Arc::clone(batch) };
            outbox.send_message(view.context.get_key(relay), Message::RelayedBatch(relayed));
        }
        // The proposer is last, so that a slow link does not let it cut a batch that the relays lack.
        if proposer != header.lane {
            outbox.send_message(view.context.get_key(proposer), Message::Batch(Arc::clone(batch)));
        }
    }
}
