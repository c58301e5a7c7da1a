//! Which chunk to request from which peer.

use std::collections::{BTreeMap, BTreeSet};

use qledger_types::PublicKey;

pub(crate) struct Schedule {
    pub chunk_count: usize,
    missing: BTreeSet<u32>,
    /// Missing, and not in flight.
    unrequested: BTreeSet<u32>,
    /// The start time of each request, also of those whose chunk another peer has since delivered.
    in_flight: BTreeMap<(u32, PublicKey), u64>,
}

impl Schedule {
    pub fn new(chunk_count: usize, missing: BTreeSet<u32>) -> Self {
        Self { chunk_count, unrequested: missing.clone(), missing, in_flight: BTreeMap::new() }
    }

    pub fn count_missing(&self) -> usize {
        self.missing.len()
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

    /// Takes an unrequested chunk, or else one for which every request is late and none went to `peer`.
    pub fn assign_chunk(&mut self, now_ms: u64, hedge_delay_ms: u64, peer: PublicKey) -> Option<u32> {
        let can_hedge = |index: &u32| {
            self.list_requests(*index).all(|(other, start_ms)| other != peer && now_ms - start_ms >= hedge_delay_ms)
        };
        let index = self.unrequested.first().copied().or_else(|| self.missing.iter().copied().find(can_hedge))?;
        self.unrequested.remove(&index);
        self.in_flight.insert((index, peer), now_ms);
        Some(index)
    }

    pub fn finish_request(&mut self, index: u32, peer: PublicKey, is_stored: bool) {
        self.in_flight.remove(&(index, peer));
        if is_stored {
            self.missing.remove(&index);
            self.unrequested.remove(&index);
        } else if self.missing.contains(&index) && self.list_requests(index).next().is_none() {
            self.unrequested.insert(index);
        }
    }

    fn list_requests(&self, index: u32) -> impl Iterator<Item = (PublicKey, u64)> {
        let range = (index, PublicKey::ZERO)..=(index, PublicKey([u8::MAX; 32]));
        self.in_flight.range(range).map(|((_, peer), start_ms)| (*peer, *start_ms))
    }
}
