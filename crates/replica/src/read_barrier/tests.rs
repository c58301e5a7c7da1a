use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_types::testing::DEFAULT_STAKES;

use super::*;
use crate::test_context::{build_context, collect_effects};

const NONCE: u64 = 9;
const OBSERVER: ValidatorId = 1000;
const NO_PRECOMMIT: Option<PrecommitBound> = Some(PrecommitBound { height: 1, rounds: None });
const UNDECIDED: Result<Height, ReadRefusal> = Err(ReadRefusal::Undecided { height: 0 });

fn build_precommit(height: Height, round: Round) -> Option<PrecommitBound> {
    let rounds = PrecommitRounds { first_round: round, last_round: round, may_have_swapped: false };
    Some(PrecommitBound { height, rounds: Some(rounds) })
}

/// One barrier component whose peers answer after `round_trips_ms`, with `bounds`.
struct Fixture {
    context: Context,
    component: ReadBarrier,
    round_trips_ms: Vec<u64>,
    bounds: Vec<Option<PrecommitBound>>,
    deliveries: BTreeMap<u64, Vec<(PublicKey, ReadMessage)>>,
    start_times_ms: Vec<u64>,
    results: Vec<(u64, Result<Height, ReadRefusal>)>,
    query_counts: Vec<u64>,
}

impl Fixture {
    fn new(stakes: &[(u8, u64)], own_id: ValidatorId) -> Self {
        Self {
            context: build_context(stakes, own_id),
            component: ReadBarrier::new(NONCE),
            round_trips_ms: vec![2; stakes.len()],
            bounds: vec![NO_PRECOMMIT; stakes.len()],
            deliveries: BTreeMap::new(),
            start_times_ms: Vec::new(),
            results: Vec::new(),
            query_counts: vec![0; stakes.len()],
        }
    }

    fn with_equal_stakes(validator_count: usize) -> Self {
        Self::new(&Vec::from_iter((0..validator_count).map(|id| ((id % 4) as u8, 1))), 0)
    }

    fn silence_peer(&mut self, id: usize) {
        self.round_trips_ms[id] = 1 << 40;
    }

    fn run_millisecond(&mut self) {
        let (context, now_ms) = (&self.context, self.context.now.monotonic_ms);
        let position = SigningPosition { height: context.get_height(), lock_round: None, has_pending_swap: false };
        let effects = collect_effects(context, |outbox| {
            for (peer, message) in self.deliveries.remove(&now_ms).unwrap_or_default() {
                self.component.receive_message(context, outbox, peer, message);
            }
            self.component.advance_barriers(context, outbox, Some(position));
        });
        for effect in effects {
            match effect {
                Effect::StartReads { .. } => self.start_times_ms.push(now_ms),
                Effect::FinishReads { result, .. } => self.results.push((now_ms, result)),
                Effect::Send { peer, message: Message::Read(ReadMessage::Query { nonce, sequence }) } => {
                    let id = usize::from(context.peers.get_validator_id(&peer).unwrap());
                    let answer = ReadMessage::Answer { nonce, sequence, bound: self.bounds[id] };
                    self.deliveries.entry(now_ms + self.round_trips_ms[id]).or_default().push((peer, answer));
                    self.query_counts[id] += 1;
                }
                effect => panic!("unexpected {effect:?}"),
            }
        }
        self.context.now.monotonic_ms += 1;
    }

    fn advance_time(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_millisecond());
    }

    /// Returns the duration and the result of one barrier.
    fn run_barrier(&mut self) -> (u64, Result<Height, ReadRefusal>) {
        let index = self.start_times_ms.len();
        self.component.request_barrier();
        while self.results.len() <= index {
            self.run_millisecond();
        }
        (self.results[index].0 - self.start_times_ms[index], self.results[index].1)
    }
}

#[test]
fn validator_and_observer_confirm_the_tip_in_one_round_trip() {
    for own_id in [0, 3, OBSERVER] {
        assert_eq!(Fixture::new(&DEFAULT_STAKES, own_id).run_barrier(), (2, Ok(0)));
    }
}

#[test]
fn answer_to_an_earlier_query_or_process_is_ignored() {
    let mut fixture = Fixture::new(&DEFAULT_STAKES, 3);
    fixture.run_barrier().1.unwrap();
    for id in 0..3 {
        fixture.silence_peer(id.into());
        for (nonce, sequence) in [(NONCE, 1), (NONCE + 1, 2), (NONCE, 3)] {
            let answer = ReadMessage::Answer { nonce, sequence, bound: NO_PRECOMMIT };
            fixture.deliveries.entry(10).or_default().push((fixture.context.get_key(id), answer));
        }
    }
    let refusal = ReadRefusal::CutOff { height: 0, reached_stake: 7, total_stake: 100 };
    assert_eq!(fixture.run_barrier(), (READ_TIMEOUT_MS, Err(refusal)));
}

#[test]
fn disconnected_node_refuses_at_once() {
    let mut fixture = Fixture::new(&DEFAULT_STAKES, 1);
    [0, 2, 3].into_iter().for_each(|id| fixture.context.peers.disconnect_peer(&fixture.context.get_key(id)));
    assert_eq!(fixture.run_barrier(), (0, Err(ReadRefusal::CutOff { height: 0, reached_stake: 20, total_stake: 100 })));
}

#[test]
fn denied_precommit_does_not_hide_a_block_that_is_about_to_arrive() {
    let mut fixture = Fixture::new(&DEFAULT_STAKES, 3);
    fixture.bounds[..2].fill(build_precommit(1, 0));
    fixture.component.request_barrier();
    fixture.advance_time(300);
    Arc::make_mut(&mut fixture.context.tip).height = 1;
    fixture.run_millisecond();
    assert_eq!(fixture.results, [(300, Ok(1))]);
}

/// Validators 1 and 2 deny their precommits for height 1. Validator 0 has precommitted it, has finalized it, or recovers.
#[test]
fn denied_precommit_does_not_hide_the_block_that_ends_a_halt() {
    for honest_bound in [build_precommit(1, 5), Some(PrecommitBound { height: 2, rounds: None }), None] {
        for own_id in [3, OBSERVER] {
            let mut fixture = Fixture::new(&DEFAULT_STAKES, own_id);
            fixture.advance_time(fixture.context.get_halt_age_ms());
            fixture.bounds[0] = honest_bound;
            fixture.component.request_barrier();
            fixture.advance_time(READ_FALLBACK_DELAY_MS - 1);
            Arc::make_mut(&mut fixture.context.tip).height = 1;
            fixture.advance_time(2);
            let results = Vec::from_iter(fixture.results.iter().map(|(_, result)| *result));
            assert_eq!(results, [Ok(1)], "own_id {own_id}, honest_bound {honest_bound:?}");
        }
    }
}

#[test]
fn liars_and_dead_peers_delay_only_the_first_barrier() {
    let mut fixture = Fixture::with_equal_stakes(16);
    fixture.bounds[1] = build_precommit(u64::MAX, 0);
    fixture.bounds[2] = build_precommit(1, 0);
    fixture.bounds[3] = None;
    fixture.silence_peer(4);
    assert_eq!(fixture.run_barrier(), (22, Ok(0)));
    for _ in 0..50 {
        assert_eq!(fixture.run_barrier(), (2, Ok(0)));
    }
}

#[test]
fn minority_that_every_quorum_needs_answers_during_a_halt() {
    let mut fixture = Fixture::new(&DEFAULT_STAKES, 3);
    fixture.context.peers.disconnect_peer(&fixture.context.get_key(0));
    assert_eq!(fixture.run_barrier(), (READ_FALLBACK_DELAY_MS, Ok(0)));
    fixture.advance_time(fixture.context.get_halt_age_ms());
    assert_eq!(fixture.run_barrier(), (READ_FALLBACK_DELAY_MS, Ok(0)));
}

/// Validators 1 and 2 deny their precommits for height 1, and validator 0 is disconnected, as after its key rotation.
#[test]
fn disconnected_voter_does_not_hide_the_block_that_ends_a_halt() {
    let mut fixture = Fixture::new(&DEFAULT_STAKES, 3);
    fixture.advance_time(fixture.context.get_halt_age_ms());
    fixture.context.peers.disconnect_peer(&fixture.context.get_key(0));
    fixture.component.request_barrier();
    fixture.advance_time(200);
    Arc::make_mut(&mut fixture.context.tip).height = 1;
    fixture.advance_time(READ_FALLBACK_DELAY_MS);
    assert_eq!(Vec::from_iter(fixture.results.iter().map(|(_, result)| *result)), [Ok(1)]);
}

/// Validators 0 and 1 are all of two implementations, but the others can swap to those.
#[test]
fn two_small_implementations_do_not_exclude_a_quorum_with_swaps() {
    let mut fixture = Fixture::new(&[(2, 5), (3, 5), (0, 30), (0, 30), (1, 30)], 0);
    (2..5).for_each(|id| fixture.silence_peer(id));
    assert!(matches!(fixture.run_barrier().1, Err(ReadRefusal::CutOff { reached_stake: 10, .. })));
}

#[test]
fn precommits_block_reads_only_if_one_round_may_have_a_quorum() {
    for (rounds, expected) in [([3, 3, 5], Ok(0)), ([3, 4, 5], Ok(0)), ([3, 3, 3], UNDECIDED)] {
        let mut fixture = Fixture::new(&DEFAULT_STAKES, 3);
        fixture.bounds[..3].copy_from_slice(&rounds.map(|round| build_precommit(1, round)));
        assert_eq!(fixture.run_barrier().1, expected, "{rounds:?}");
    }
}

#[test]
fn silent_validator_may_have_completed_a_quorum() {
    let mut fixture = Fixture::new(&DEFAULT_STAKES, 3);
    fixture.bounds[..2].fill(build_precommit(1, 3));
    assert_eq!(fixture.run_barrier().1, Ok(0));
    fixture.silence_peer(2);
    assert_eq!(fixture.run_barrier(), (READ_TIMEOUT_MS, UNDECIDED));
}

#[test]
fn bound_covers_every_round_that_this_process_did_not_observe() {
    let observe_locks = |lock_rounds: &[Option<Round>]| {
        let extend = |bound, &lock_round| {
            Some(extend_bound(bound, SigningPosition { height: 1, lock_round, has_pending_swap: false }))
        };
        lock_rounds.iter().fold(None, extend)?.rounds.map(|rounds| rounds.first_round..=rounds.last_round)
    };
    assert_eq!(observe_locks(&[None]), None);
    assert_eq!(observe_locks(&[None, Some(3), Some(3), Some(5)]), Some(3..=5));
    assert_eq!(observe_locks(&[Some(3), Some(5)]), Some(0..=5));
}

/// Four regions of 80 validators, with a read in every millisecond.
#[test]
fn continuous_reads_among_320_validators_stay_within_the_query_budget() {
    let mut fixture = Fixture::with_equal_stakes(320);
    fixture.round_trips_ms = (0..320).map(|id| [1, 80, 60, 20][id / 80]).collect();
    fixture.bounds[1] = build_precommit(u64::MAX, 0);
    fixture.silence_peer(2);
    (0..3).for_each(|_| assert_eq!(fixture.run_barrier().1, Ok(0)));
    fixture.query_counts.fill(0);
    for _ in 0..10_000 {
        fixture.component.request_barrier();
        fixture.run_millisecond();
    }
    // The earliest read of a barrier arrived just after the start of the previous one.
    let latencies_ms = fixture.start_times_ms.iter().zip(&fixture.results[1..]).map(|(start, (end, _))| end - start);
    assert_eq!(latencies_ms.skip(2).max(), Some(139 + 60), "the barrier interval plus the third region's round trip");
    assert!(fixture.results.iter().all(|(_, result)| *result == Ok(0)));
    assert!(fixture.query_counts.iter().sum::<u64>() <= 10 * QUERIES_PER_SECOND + 320);
    let far_query_count: u64 = fixture.query_counts[80..160].iter().sum();
    assert!(far_query_count <= fixture.results.len() as u64, "{far_query_count} queries to the farthest region");
}
