//! Shares the workers' time equally among the peers with requests (N23), by start-time fair queuing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use qledger_types::PublicKey;

/// The mesh's request permits (N12, N14) bound its length.
pub(super) struct FairQueue<Request> {
    requests: VecDeque<(PublicKey, Request)>,
    /// The time that a peer has used beyond the least of all queued peers. An idle peer saves up no credit.
    debts: BTreeMap<PublicKey, Duration>,
    /// A peer is charged only afterwards, so it gets one worker at a time.
    active_peers: BTreeSet<PublicKey>,
}

impl<Request> FairQueue<Request> {
    pub fn new() -> Self {
        Self { requests: VecDeque::new(), debts: BTreeMap::new(), active_peers: BTreeSet::new() }
    }

    pub fn push_request(&mut self, peer: PublicKey, request: Request) {
        self.requests.push_back((peer, request));
    }

    /// The oldest request of the peers with the least debt. That peer's other requests wait for [`Self::charge_peer`].
    pub fn pop_request(&mut self) -> Option<(PublicKey, Request)> {
        let eligible = self.requests.iter().zip(0..).filter(|((peer, _), _)| !self.active_peers.contains(peer));
        let debts = eligible.map(|((peer, _), index)| (self.debts.get(peer).copied().unwrap_or_default(), index));
        let (least_debt, index) = debts.min()?;
        self.debts.retain(|_, debt| {
            *debt = debt.saturating_sub(least_debt);
            !debt.is_zero()
        });
        self.requests.remove(index).inspect(|(peer, _)| _ = self.active_peers.insert(*peer))
    }

    pub fn charge_peer(&mut self, peer: PublicKey, duration: Duration) {
        self.active_peers.remove(&peer);
        *self.debts.entry(peer).or_default() += duration;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_COST: Duration = Duration::from_millis(200);
    const CHUNK_COST: Duration = Duration::from_millis(1);
    const JOINER: PublicKey = PublicKey([100; 32]);

    /// Each served peer sends the same request again. Returns the peers in the order of service.
    fn serve_requests(queue: &mut FairQueue<Duration>, request_count: usize) -> Vec<PublicKey> {
        let serve_request = |_| {
            let (peer, cost) = queue.pop_request().unwrap();
            queue.charge_peer(peer, cost);
            queue.push_request(peer, cost);
            peer
        };
        (0..request_count).map(serve_request).collect()
    }

    #[test]
    fn test_bug_414_peer_takes_one_worker_at_a_time() {
        let (mut queue, flooder) = (FairQueue::new(), PublicKey([0; 32]));
        (0..4).for_each(|index| queue.push_request(flooder, index));
        assert_eq!([queue.pop_request(), queue.pop_request()], [Some((flooder, 0)), None]);
        queue.push_request(JOINER, 9);
        assert_eq!(queue.pop_request(), Some((JOINER, 9)));
        queue.charge_peer(flooder, BLOCK_COST);
        assert_eq!(queue.pop_request(), Some((flooder, 1)));
    }

    /// The joiner's earlier requests, which delayed nobody, do not count against it.
    #[test]
    fn joiner_gets_an_equal_share_beside_peers_that_request_full_blocks() {
        let mut queue = FairQueue::new();
        queue.push_request(JOINER, CHUNK_COST);
        serve_requests(&mut queue, 10_000);
        (0..10).for_each(|byte| queue.push_request(PublicKey([byte; 32]), BLOCK_COST));
        // Its last request counts towards the first of these five rounds.
        let served = serve_requests(&mut queue, 5 * (10 + 200) - 1);
        let count_served = |peer| served.iter().filter(|other| **other == peer).count();
        assert_eq!([JOINER, PublicKey([0; 32]), PublicKey([9; 32])].map(count_served), [5 * 200 - 1, 5, 5]);
    }
}
