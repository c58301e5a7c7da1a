use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_types::Signable;
use qledger_types::testing::{DEFAULT_STAKES, derive_validator_key};

use super::*;
use crate::test_context::{CHAIN_ID, build_context, collect_effects};

const NONCE: u64 = 9;
const OBSERVER: ValidatorId = 1000;
const NO_PRECOMMIT: Option<Height> = Some(0);
const UNDECIDED: Result<Height, ReadRefusal> = Err(ReadRefusal::Undecided { height: 0 });

/// One barrier component whose peers answer after `round_trips_ms`, with `bounds`.
struct Fixture {
    context: Context,
    component: ReadBarrier,
    round_trips_ms: Vec<u64>,
    bounds: Vec<Option<Height>>,
    deliveries: BTreeMap<u64, Vec<(PublicKey, ReadMessage)>>,
    start_times_ms: Vec<u64>,
    results: Vec<(u64, Result<Height, ReadRefusal>)>,
    query_counts: Vec<u64>,
    relayed_nonce: Option<Hash>,
}

impl Fixture {
    fn new(stakes: &[(u8, u64)], own_id: ValidatorId) -> Self {
        Self {
            context: build_context(stakes, own_id),
            component: ReadBarrier::new(NONCE, Hash::ZERO),
            round_trips_ms: vec![2; stakes.len()],
            bounds: vec![NO_PRECOMMIT; stakes.len()],
            deliveries: BTreeMap::new(),
            start_times_ms: Vec::new(),
            results: Vec::new(),
            query_counts: vec![0; stakes.len()],
            relayed_nonce: None,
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
        let effects = collect_effects(context, |outbox| {
            for (peer, message) in self.deliveries.remove(&now_ms).unwrap_or_default() {
                self.component.receive_message(context, outbox, peer, message);
            }
            self.component.advance_barriers(context, outbox, Some(context.tip.height));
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
                Effect::Send { message: Message::RecoveryQuery { nonce }, .. } => self.relayed_nonce = Some(nonce),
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
    fixture.bounds[..2].fill(Some(1));
    fixture.component.request_barrier();
    fixture.advance_time(300);
    Arc::make_mut(&mut fixture.context.tip).height = 1;
    fixture.run_millisecond();
    assert_eq!(fixture.results, [(300, Ok(1))]);
}

/// Validators 1 and 2 deny their precommits for height 1. Validator 0 has precommitted it, has finalized it, or recovers.
#[test]
fn denied_precommit_does_not_hide_the_block_that_ends_a_halt() {
    let undecided = Err(ReadRefusal::Undecided { height: 1 });
    for (honest_bound, expected) in [(Some(1), Ok(1)), (Some(2), undecided), (None, undecided)] {
        for own_id in [3, OBSERVER] {
            let mut fixture = Fixture::new(&DEFAULT_STAKES, own_id);
            fixture.advance_time(fixture.context.get_halt_age_ms());
            fixture.bounds[0] = honest_bound;
            fixture.component.request_barrier();
            fixture.advance_time(READ_TIMEOUT_MS - 1);
            Arc::make_mut(&mut fixture.context.tip).height = 1;
            fixture.advance_time(2);
            let results = Vec::from_iter(fixture.results.iter().map(|(_, result)| *result));
            assert_eq!(results, [expected], "own_id {own_id}, honest_bound {honest_bound:?}");
        }
    }
}

#[test]
fn liars_and_dead_peers_delay_only_the_first_barrier() {
    let mut fixture = Fixture::with_equal_stakes(16);
    fixture.bounds[1] = Some(Height::MAX);
    fixture.bounds[2] = Some(1);
    fixture.bounds[3] = None;
    fixture.silence_peer(4);
    assert_eq!(fixture.run_barrier(), (22, Ok(0)));
    for _ in 0..50 {
        assert_eq!(fixture.run_barrier(), (2, Ok(0)));
    }
}

/// Validator 1 may vote with the other side, and deny it.
#[test]
fn no_minority_confirms_a_read() {
    let stakes = [(0, 30), (3, 4), (0, 32), (1, 20), (2, 11), (3, 3)];
    for (first_absent_id, reached_stake) in [(2 as ValidatorId, 34), (3, 66)] {
        let refusal = ReadRefusal::CutOff { height: 0, reached_stake, total_stake: 100 };
        let (mut silent, mut disconnected) = (Fixture::new(&stakes, 0), Fixture::new(&stakes, 0));
        for id in first_absent_id..6 {
            silent.silence_peer(id.into());
            disconnected.context.peers.disconnect_peer(&disconnected.context.get_key(id));
        }
        assert_eq!(silent.run_barrier(), (READ_TIMEOUT_MS, Err(refusal)));
        assert_eq!(disconnected.run_barrier(), (0, Err(refusal)));
        assert!(refusal.to_string().contains("its height 0"));
    }
}

#[test]
fn supermajority_confirms_reads_in_one_round_trip_during_a_halt() {
    let mut fixture = Fixture::new(&DEFAULT_STAKES, 3);
    [1, 2].into_iter().for_each(|id| fixture.context.peers.disconnect_peer(&fixture.context.get_key(id)));
    fixture.advance_time(fixture.context.get_halt_age_ms());
    assert_eq!(fixture.run_barrier(), (2, Ok(0)));
}

#[test]
fn precommits_block_reads_only_from_a_third_of_the_stake() {
    let mut fixture = Fixture::with_equal_stakes(12);
    fixture.bounds[1..4].fill(Some(1));
    assert_eq!(fixture.run_barrier().1, Ok(0));
    fixture.bounds[4] = Some(1);
    assert_eq!(fixture.run_barrier(), (READ_TIMEOUT_MS, UNDECIDED));
}

/// Four regions of 80 validators, with a read in every millisecond.
#[test]
fn continuous_reads_among_320_validators_stay_within_the_query_budget() {
    let mut fixture = Fixture::with_equal_stakes(320);
    fixture.round_trips_ms = (0..320).map(|id| [1, 80, 60, 20][id / 80]).collect();
    fixture.bounds[1] = Some(Height::MAX);
    fixture.silence_peer(2);
    (0..3).for_each(|_| assert_eq!(fixture.run_barrier().1, Ok(0)));
    fixture.query_counts.fill(0);
    for _ in 0..10_000 {
        fixture.component.request_barrier();
        fixture.run_millisecond();
    }
    // The earliest read of a barrier arrived just after the start of the previous one.
    let latencies_ms = fixture.start_times_ms.iter().zip(&fixture.results[1..]).map(|(start, (end, _))| end - start);
    assert_eq!(latencies_ms.skip(2).max(), Some(70 + 60), "the barrier interval plus the third region's round trip");
    assert!(fixture.results.iter().all(|(_, result)| *result == Ok(0)));
    assert!(fixture.query_counts.iter().sum::<u64>() <= 10 * QUERIES_PER_SECOND + 320);
    let far_query_count: u64 = fixture.query_counts[80..160].iter().sum();
    assert!(far_query_count <= fixture.results.len() as u64, "{far_query_count} queries to the farthest region");
}

/// Starts a barrier at an observer that reaches only validator 0. Returns the nonce that it asks to relay.
fn start_relayed_barrier(fixture: &mut Fixture) -> Hash {
    for id in 1..4 {
        let key = fixture.context.get_key(id);
        fixture.context.peers.disconnect_peer(&key);
    }
    fixture.relayed_nonce = None;
    fixture.component.request_barrier();
    fixture.advance_time(2 * MAX_REPEAT_DELAY_MS);
    fixture.relayed_nonce.unwrap()
}

fn sign_statement(id: ValidatorId, nonce: Hash, change: fn(&mut RecoveryStatement)) -> Signed<RecoveryStatement> {
    let key = derive_validator_key(id);
    let mut statement = RecoveryStatement {
        nonce,
        responder: key.get_public_key(),
        height: 1,
        round: 0,
        lock_round: None,
        is_abstaining: false,
    };
    change(&mut statement);
    statement.sign(&CHAIN_ID, &key)
}

/// Relays a statement of every validator, and returns the result of the open barrier.
fn relay_statements(
    fixture: &mut Fixture,
    nonce: Hash,
    change: fn(&mut RecoveryStatement),
) -> Result<Height, ReadRefusal> {
    for id in 0..4 {
        fixture.component.receive_statement(&fixture.context, &sign_statement(id, nonce, change)).unwrap();
    }
    fixture.advance_time(READ_TIMEOUT_MS);
    fixture.results.pop().unwrap().1
}

#[test]
fn test_bug_944_relayed_statements_confirm_only_without_a_precommit_above_the_tip() {
    let mut fixture = Fixture::new(&DEFAULT_STAKES, OBSERVER);
    let mut run_barrier = |change| {
        let nonce = start_relayed_barrier(&mut fixture);
        relay_statements(&mut fixture, nonce, change)
    };
    assert_eq!(run_barrier(|_| {}), Ok(0));
    assert_eq!(run_barrier(|statement| statement.lock_round = Some(0)), UNDECIDED);
    assert_eq!(run_barrier(|statement| statement.height = 2), UNDECIDED);
    assert_eq!(run_barrier(|statement| statement.is_abstaining = true), UNDECIDED);
}

#[test]
fn test_bug_1058_combined_nonce_confirms_only_the_barrier_that_it_includes() {
    let mut fixture = Fixture::new(&DEFAULT_STAKES, OBSERVER);
    let first_nonces = [Hash::ZERO, start_relayed_barrier(&mut fixture)];
    fixture.component.receive_relayed_nonces(0, &first_nonces);
    assert_eq!(relay_statements(&mut fixture, combine_nonces(&first_nonces), |_| {}), Ok(0));
    for nonces in [&first_nonces[..], &[Hash::ZERO]] {
        start_relayed_barrier(&mut fixture);
        fixture.component.receive_relayed_nonces(0, nonces);
        let result = relay_statements(&mut fixture, combine_nonces(nonces), |_| {});
        assert!(matches!(result, Err(ReadRefusal::CutOff { .. })), "{result:?}");
    }
}

#[test]
fn test_bug_944_relay_cannot_replay_predict_or_forge_statements() {
    let mut fixture = Fixture::new(&DEFAULT_STAKES, OBSERVER);
    let first_nonce = start_relayed_barrier(&mut fixture);
    let signature = sign_statement(0, first_nonce, |_| {}).signature;
    let forged = Signed { signature, ..sign_statement(1, first_nonce, |_| {}) };
    assert!(fixture.component.receive_statement(&fixture.context, &forged).is_err());
    assert_eq!(relay_statements(&mut fixture, first_nonce, |_| {}), Ok(0));
    // The nonce of the first barrier, with the sequence number of the third.
    let mut predicted_nonce = first_nonce;
    predicted_nonce.0[8] = 3;
    for nonce in [first_nonce, predicted_nonce] {
        start_relayed_barrier(&mut fixture);
        assert!(matches!(relay_statements(&mut fixture, nonce, |_| {}), Err(ReadRefusal::CutOff { .. })));
    }
}
