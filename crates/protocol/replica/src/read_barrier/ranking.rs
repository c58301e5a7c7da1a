//! Which validators a barrier asks first (L5).

use std::collections::BTreeMap;

use qledger_quorum::is_supermajority;
use qledger_types::{Height, ValidatorId};

use super::answers::confirms_height;
use super::list_connected;
use crate::context::Context;

/// One spare validator is asked per this many required ones, so that a few slow ones delay no barrier.
const REQUIRED_PER_SPARE: usize = 24;

#[derive(Default, Clone, Copy)]
struct PeerRecord {
    round_trip_ms: u64,
    /// The sequence number and time of the oldest unanswered query.
    unanswered: Option<(u64, u64)>,
    /// Its answer delayed a barrier that others confirmed, and it has not confirmed the tip since.
    is_demoted: bool,
}

#[derive(Default)]
pub(super) struct PeerRanking(BTreeMap<ValidatorId, PeerRecord>);

impl PeerRanking {
    pub fn record_query(&mut self, peer: ValidatorId, sequence: u64, now_ms: u64) {
        self.0.entry(peer).or_default().unanswered.get_or_insert((sequence, now_ms));
    }

    pub fn record_answer(&mut self, context: &Context, peer: ValidatorId, sequence: u64, bound: Option<Height>) {
        let record = self.0.entry(peer).or_default();
        if let Some((_, query_ms)) = record.unanswered.take_if(|(oldest, _)| *oldest <= sequence) {
            record.round_trip_ms = context.now.monotonic_ms.saturating_sub(query_ms);
        }
        record.is_demoted &= !confirms_height(bound, context.tip.height);
    }

    pub fn demote_peer(&mut self, peer: ValidatorId) {
        self.0.entry(peer).or_default().is_demoted = true;
    }

    /// Returns the nearest validators that are a supermajority with `own_id`, some spares, and the longest round trip
    /// of the required ones.
    pub fn select_nearest(
        &self,
        context: &Context,
        own_id: Option<ValidatorId>,
        sequence: u64,
    ) -> (Vec<ValidatorId>, u64) {
        let rank_peer = |id| {
            let record = self.0.get(&id).copied().unwrap_or_default();
            let wait_ms =
                record.unanswered.map_or(0, |(_, query_ms)| context.now.monotonic_ms.saturating_sub(query_ms));
            (record.is_demoted, record.round_trip_ms.max(wait_ms), id)
        };
        let mut ranked: Vec<_> = list_connected(context).map(rank_peer).collect();
        ranked.sort_unstable();
        let mut ranked = ranked.into_iter();

        let membership = context.get_membership();
        let (mut stake, total_stake) = (membership.sum_validator_stakes(own_id), membership.sum_stake());
        let (mut selected, mut max_round_trip_ms) = (Vec::new(), 0);
        while !is_supermajority(stake, total_stake)
            && let Some((_, round_trip_ms, id)) = ranked.next()
        {
            stake = stake.saturating_add(membership.sum_validator_stakes([id]));
            max_round_trip_ms = round_trip_ms.max(max_round_trip_ms);
            selected.push(id);
        }
        if !selected.is_empty() {
            let mut others = ranked.map(|(_, _, id)| id);
            selected.extend(others.by_ref().take(selected.len() / REQUIRED_PER_SPARE));
            // One more in rotation, which keeps every round trip measured.
            selected.extend(sequence.checked_rem(others.len() as u64).and_then(|index| others.nth(index as usize)));
        }
        (selected, max_round_trip_ms)
    }
}
