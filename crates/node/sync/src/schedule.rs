//! Which chunks to request from which peer.

use std::collections::{BTreeMap, BTreeSet};

use qledger_state::MAX_CHUNK_BYTES;
use qledger_types::PublicKey;

use crate::request_list::MAX_LIST_REQUESTS;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct DownloadSize {
    pub chunk_count: usize,
    pub byte_count: usize,
}

/// The unit of a request is a group: ascending chunks that together are no larger than one full chunk.
pub(crate) struct Schedule {
    pub total: DownloadSize,
    pub verified: DownloadSize,
    chunk_lengths: Vec<usize>,
    /// The missing chunks of each incomplete group, by the group's number.
    groups: BTreeMap<u32, Vec<u32>>,
    /// The incomplete groups that are not in flight.
    unrequested: BTreeSet<u32>,
    /// The start time of each request, also of those whose group another peer has since delivered.
    in_flight: BTreeMap<(u32, PublicKey), u64>,
}

impl Schedule {
    /// Forms about `min_group_count` groups or more, so that a small state is spread over the sources too.
    pub fn new(chunk_lengths: Vec<usize>, missing: BTreeSet<u32>, min_group_count: usize) -> Self {
        let max_group_length = missing.len().div_ceil(min_group_count).min(MAX_LIST_REQUESTS);
        let total = DownloadSize { chunk_count: chunk_lengths.len(), byte_count: chunk_lengths.iter().sum() };
        let (mut verified, mut groups, mut group_bytes) = (total, Vec::<Vec<u32>>::new(), 0);
        for index in missing {
            let length = chunk_lengths[index as usize];
            verified.chunk_count -= 1;
            verified.byte_count -= length;
            group_bytes += length;
            match groups.last_mut() {
                Some(group) if group_bytes <= MAX_CHUNK_BYTES && group.len() < max_group_length => group.push(index),
                _ => {
                    groups.push(vec![index]);
                    group_bytes = length;
                }
            }
        }
        let groups = BTreeMap::from_iter((0..).zip(groups));
        let unrequested = groups.keys().copied().collect();
        Self { total, verified, chunk_lengths, groups, unrequested, in_flight: BTreeMap::new() }
    }

    pub fn is_complete(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn count_requests(&self) -> usize {
        self.in_flight.len()
    }

    pub fn count_peer_requests(&self, peer: &PublicKey) -> usize {
        self.in_flight.keys().filter(|(_, other)| other == peer).count()
    }

    /// The peers with a request that started at least `delay_ms` ago.
    pub fn list_late_peers(&self, now_ms: u64, delay_ms: u64) -> impl Iterator<Item = PublicKey> {
        self.in_flight.iter().filter(move |(_, start_ms)| now_ms - **start_ms >= delay_ms).map(|((_, peer), _)| *peer)
    }

    /// Takes an unrequested group, or else one for which every request is late and none went to `peer`.
    /// Returns its number and its missing chunks.
    pub fn assign_group(&mut self, now_ms: u64, hedge_delay_ms: u64, peer: PublicKey) -> Option<(u32, Vec<u32>)> {
        let can_hedge = |group: &u32| {
            self.list_requests(*group).all(|(other, start_ms)| other != peer && now_ms - start_ms >= hedge_delay_ms)
        };
        let group = self.unrequested.first().copied().or_else(|| self.groups.keys().copied().find(can_hedge))?;
        self.unrequested.remove(&group);
        self.in_flight.insert((group, peer), now_ms);
        Some((group, self.groups[&group].clone()))
    }

    /// `stored_indexes` ascend.
    pub fn finish_request(&mut self, group: u32, peer: PublicKey, stored_indexes: &[u32]) {
        self.in_flight.remove(&(group, peer));
        let Some(missing) = self.groups.get_mut(&group) else { return };
        for index in missing.extract_if(.., |index| stored_indexes.binary_search(index).is_ok()) {
            self.verified.chunk_count += 1;
            self.verified.byte_count += self.chunk_lengths[index as usize];
        }
        if missing.is_empty() {
            self.groups.remove(&group);
        } else if self.list_requests(group).next().is_none() {
            self.unrequested.insert(group);
        }
    }

    fn list_requests(&self, group: u32) -> impl Iterator<Item = (PublicKey, u64)> {
        let range = (group, PublicKey::ZERO)..=(group, PublicKey([u8::MAX; 32]));
        self.in_flight.range(range).map(|((_, peer), start_ms)| (*peer, *start_ms))
    }
}
