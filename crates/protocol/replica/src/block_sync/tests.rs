use std::sync::Arc;

use qledger_types::testing::{DEFAULT_STAKES, build_block, build_certificate};
use qledger_types::{Outputs, Records, Value};

use super::*;
use crate::test_context::{build_context, collect_effects};

struct Fixture {
    context: Context,
    block_sync: BlockSync,
}

impl Fixture {
    /// Validator 3, to which each of `claimants` has claimed `height`.
    fn new(claimants: &[ValidatorId], height: Height) -> Self {
        let (mut context, mut block_sync) = (build_context(&DEFAULT_STAKES, 3), BlockSync::default());
        for id in claimants {
            context.peers.get_mut(&context.get_key(*id)).unwrap().record_position(height, 0, None);
        }
        block_sync.record_claim(height);
        Self { context, block_sync }
    }

    fn request_blocks(&mut self, time_ms: u64) -> Vec<(Height, PublicKey)> {
        self.context.now.monotonic_ms = time_ms;
        let effects =
            collect_effects(&self.context, |outbox| self.block_sync.request_blocks(&self.context, outbox, None, 250));
        let select_request =
            |effect| if let Effect::FetchBlock { peer, height } = effect { Some((height, peer)) } else { None };
        effects.into_iter().filter_map(select_request).collect()
    }

    fn requests_state(&mut self, time_ms: u64) -> bool {
        self.context.now.monotonic_ms = time_ms;
        !collect_effects(&self.context, |outbox| self.block_sync.request_state(&self.context, outbox)).is_empty()
    }

    fn receive_state(&mut self, height: Option<Height>) -> Vec<Effect> {
        collect_effects(&self.context, |outbox| self.block_sync.receive_fetched_state(&self.context, outbox, height))
    }
}

#[test]
fn next_block_is_requested_after_the_own_wait_and_then_from_another_peer() {
    let mut fixture = Fixture::new(&[0, 1], 1);
    assert_eq!(fixture.request_blocks(0), []);
    let [(1, first_peer)] = fixture.request_blocks(250)[..] else { panic!("expected one request") };
    assert_eq!(fixture.request_blocks(249 + HEDGE_DELAY_MS), []);
    assert!(matches!(fixture.request_blocks(250 + HEDGE_DELAY_MS)[..], [(1, peer)] if peer != first_peer));
}

/// Blocks are verified only when they are taken.
fn build_unverified_block(context: &Context) -> Box<FinalizedBlock> {
    let parent = Value { block_hash: context.tip.block_hash, result: context.tip.result };
    let (block, value) = build_block(context.get_membership(), 1, parent, 1);
    let certificate = build_certificate(&context.chain_id, context.get_membership(), 1, value);
    let outputs = Arc::new(Outputs::new(Records::default(), Records::default()));
    Box::new(FinalizedBlock { block, certificate, proposal: None, outputs })
}

/// Returns how many of 200 blocks each of validators 0 to 2 is asked for, if they reply after `reply_times_ms`.
fn count_requests(round_trips_ms: [u64; 3], reply_times_ms: [u64; 3]) -> [usize; 3] {
    let mut fixture = Fixture::new(&[0, 1, 2], 200);
    let keys = [0, 1, 2].map(|id| fixture.context.get_key(id));
    for (key, round_trip_ms) in keys.iter().zip(round_trips_ms) {
        fixture.context.peers.get_mut(key).unwrap().round_trip_ms = Some(round_trip_ms);
    }
    let (block, mut counts, mut replies) = (build_unverified_block(&fixture.context), [0; 3], BTreeSet::new());
    for time_ms in 0.. {
        for (height, peer) in fixture.request_blocks(time_ms) {
            let index = keys.iter().position(|key| *key == peer).unwrap();
            counts[index] += 1;
            replies.insert((time_ms + reply_times_ms[index], height, peer));
        }
        for (_, height, peer) in Vec::from_iter(replies.extract_if(.., |(reply_ms, ..)| *reply_ms <= time_ms)) {
            fixture.block_sync.receive_fetched_block(&fixture.context, peer, height, Some(block.clone()));
        }
        while fixture.block_sync.fetched.contains_key(&fixture.context.get_height()) {
            Arc::make_mut(&mut fixture.context.tip).height += 1;
            fixture.block_sync.start_height(fixture.context.get_height());
        }
        if fixture.context.tip.height == 200 {
            break;
        }
    }
    counts
}

#[test]
fn blocks_are_requested_from_the_peers_that_reply_soonest() {
    assert!(count_requests([20, 60, 80], [25, 65, 85])[0] > 180);
    // The nearest peer stays just below the hedge delay.
    assert!(count_requests([20, 60, 80], [HEDGE_DELAY_MS - 1, 65, 85])[0] <= FETCH_WINDOW as usize);
}

/// The replies of all peers share a link that carries one block per `TRANSFER_MS`, so a full window takes over 1 s.
#[test]
fn test_bug_980_saturated_link_carries_few_duplicate_blocks() {
    const TRANSFER_MS: u64 = 200;
    const BLOCK_COUNT: u64 = 200;
    let mut fixture = Fixture::new(&[0, 1, 2], BLOCK_COUNT);
    let (block, mut replies) = (build_unverified_block(&fixture.context), BTreeSet::new());
    let (mut time_ms, mut link_free_ms, mut request_count) = (0, 0, 0);
    while fixture.context.tip.height < BLOCK_COUNT {
        for (height, peer) in fixture.request_blocks(time_ms) {
            (link_free_ms, request_count) = (link_free_ms.max(time_ms) + TRANSFER_MS, request_count + 1);
            replies.insert((link_free_ms, height, peer));
        }
        for (_, height, peer) in Vec::from_iter(replies.extract_if(.., |(reply_ms, ..)| *reply_ms <= time_ms)) {
            fixture.block_sync.receive_fetched_block(&fixture.context, peer, height, Some(block.clone()));
        }
        while fixture.block_sync.fetched.contains_key(&fixture.context.get_height()) {
            Arc::make_mut(&mut fixture.context.tip).height += 1;
            fixture.block_sync.start_height(fixture.context.get_height());
        }
        time_ms += 10;
    }
    assert!(request_count <= BLOCK_COUNT * 5 / 4, "{request_count} requests for {BLOCK_COUNT} blocks");
}

#[test]
fn hedge_delay_grows_only_while_a_third_of_the_stake_replies_slowly() {
    let (mut context, mut block_sync) = (build_context(&[(0, 1), (1, 1), (2, 1), (3, 1)], 3), BlockSync::default());
    for (validator, reply_count, reply_ms, expected_ms) in [
        (0, FETCH_WINDOW, 900, HEDGE_DELAY_MS),
        (1, 1, 900, 900 * HEDGE_REPLY_FACTOR),
        (2, 1, 10, HEDGE_DELAY_MS),
        (1, FETCH_WINDOW, 20_000, MAX_HEDGE_DELAY_MS),
    ] {
        (0..reply_count).for_each(|_| block_sync.record_block_reply(&context, context.get_key(validator), reply_ms));
        assert_eq!(block_sync.compute_hedge_delay_ms(&context), expected_ms, "{validator}, {reply_ms}");
    }
    context.now.monotonic_ms += SLOW_REPLY_TTL_MS;
    assert_eq!(block_sync.compute_hedge_delay_ms(&context), HEDGE_DELAY_MS);
}

/// Validators 0 and 1 are nearest, and end each request without a valid block before it would be repeated.
#[test]
fn two_peers_that_fail_in_turn_do_not_exclude_a_slower_one() {
    for (delay_ms, is_reconnecting, has_invalid_block) in
        [(HEDGE_DELAY_MS - 1, false, false), (50, false, false), (50, true, false), (50, true, true)]
    {
        let mut fixture = Fixture::new(&[0, 1, 2], 1);
        let keys = [0, 1, 2].map(|id| fixture.context.get_key(id));
        for (key, round_trip_ms) in keys.iter().zip([5, 5, 60]) {
            fixture.context.peers.get_mut(key).unwrap().round_trip_ms = Some(round_trip_ms);
        }
        fixture.request_blocks(0);
        let (mut time_ms, mut asked_peers) = (250, Vec::new());
        for _ in 0..3 {
            let [(1, peer)] = fixture.request_blocks(time_ms)[..] else { panic!("expected one request") };
            asked_peers.push(peer);
            time_ms += delay_ms;
            fixture.context.now.monotonic_ms = time_ms;
            let reply = has_invalid_block.then(|| build_unverified_block(&fixture.context));
            fixture.block_sync.receive_fetched_block(&fixture.context, peer, 1, reply);
            assert!(!matches!(fixture.block_sync.take_fetched_block(&fixture.context), Some(Ok(_))));
            if is_reconnecting {
                fixture.block_sync.reset_peer(&peer);
            }
        }
        assert!(asked_peers.contains(&keys[2]), "{:?}", (delay_ms, is_reconnecting, has_invalid_block));
    }
}

#[test]
fn largest_claim_prompts_one_window_of_requests_and_no_state_sync() {
    let mut fixture = Fixture::new(&[1], Height::MAX);
    assert!(fixture.request_blocks(0).into_iter().map(|(height, _)| height).eq(1..=FETCH_WINDOW));
    assert!(!fixture.requests_state(0));
}

#[test]
fn one_state_sync_runs_at_a_time_and_is_retried_after_a_delay() {
    assert!(!Fixture::new(&[0], 31).requests_state(0));
    let mut fixture = Fixture::new(&[0], 32);
    assert!(fixture.requests_state(0) && !fixture.requests_state(60_000));
    assert!(fixture.receive_state(None).is_empty());
    assert!(!fixture.requests_state(64_999) && fixture.requests_state(65_000));
}

#[test]
fn test_bug_3043_overtaken_download_is_repeated_only_at_a_larger_lag() {
    for (network_height, expects_request) in [(1999, false), (2000, true)] {
        let mut fixture = Fixture::new(&[0], network_height);
        assert!(fixture.requests_state(0));
        Arc::make_mut(&mut fixture.context.tip).height = 1000;
        fixture.receive_state(None);
        assert_eq!(fixture.requests_state(60_000), expects_request, "network height {network_height}");
    }
}

#[test]
fn overtaken_download_does_not_count_after_the_node_has_caught_up() {
    let mut fixture = Fixture::new(&[0], 1000);
    assert!(fixture.requests_state(0));
    Arc::make_mut(&mut fixture.context.tip).height = 1000;
    fixture.receive_state(None);
    assert!(!fixture.requests_state(60_000));
    fixture.context.peers.get_mut(&fixture.context.get_key(0)).unwrap().record_position(1032, 0, None);
    fixture.block_sync.record_claim(1032);
    assert!(fixture.requests_state(60_000));
}

#[test]
fn test_bug_3471_block_requests_pause_only_while_the_download_advances() {
    let mut fixture = Fixture::new(&[0], 1000);
    assert!(fixture.requests_state(0));
    // The last two reports follow a move to another checkpoint.
    for (time_ms, percent) in [(0, 0), (900, 2), (1800, 10), (2000, 0), (2700, 11)] {
        fixture.context.now.monotonic_ms = time_ms;
        fixture.block_sync.record_download_progress(&fixture.context, percent);
        assert_eq!(fixture.request_blocks(time_ms + 99), [], "after {time_ms} ms");
    }
    assert_eq!(fixture.request_blocks(2800).len(), FETCH_WINDOW as usize);
}

#[test]
fn pruned_history_starts_a_state_sync_at_a_small_lag() {
    let mut fixture = Fixture::new(&[0], 20);
    let (height, peer) = fixture.request_blocks(0)[0];
    assert!(!fixture.requests_state(0));
    fixture.block_sync.receive_fetched_block(&fixture.context, peer, height, None);
    assert!(fixture.requests_state(0));
}

/// The other validators have rotated their keys since this node's tip.
#[test]
fn history_that_only_a_minority_reports_as_pruned_starts_a_state_sync_after_a_delay() {
    for has_advanced in [false, true] {
        let mut fixture = Fixture::new(&[1], 100);
        let (height, peer) = fixture.request_blocks(0)[0];
        fixture.block_sync.receive_fetched_block(&fixture.context, peer, height, None);
        assert!(!fixture.requests_state(4999));
        if has_advanced {
            fixture.block_sync.start_height(2);
        }
        assert_eq!(fixture.requests_state(5000), !has_advanced);
    }
}

#[test]
fn state_is_installed_only_above_the_tip() {
    let mut fixture = Fixture::new(&[0], 100);
    Arc::make_mut(&mut fixture.context.tip).height = 64;
    assert!(matches!(fixture.receive_state(Some(64))[..], [Effect::DiscardState]));
    assert!(matches!(fixture.receive_state(Some(65))[..], [Effect::InstallState]));
}

#[test]
fn test_bug_822_request_to_a_stalled_validator_delays_no_other_request() {
    let mut fixture = Fixture::new(&[0], 1000);
    let [staller, source] = [0, 1].map(|id| fixture.context.get_key(id));
    let block = build_unverified_block(&fixture.context);
    assert_eq!(fixture.request_blocks(0).len(), FETCH_WINDOW as usize);
    for height in 1..=2 * FETCH_WINDOW {
        // The staller is asked first, because it is the only claimant.
        let time_ms = HEDGE_DELAY_MS + 10 * height;
        let early_requests = fixture.request_blocks(time_ms);
        assert_eq!(early_requests, Vec::from_iter((height > FETCH_WINDOW).then_some((height, staller))));
        fixture.context.peers.get_mut(&source).unwrap().record_position(height, 0, None);
        assert_eq!(fixture.request_blocks(time_ms + 1), [(height, source)]);
        fixture.block_sync.receive_fetched_block(&fixture.context, source, height, Some(block.clone()));
        assert_eq!(fixture.block_sync.unreported, Vec::from_iter((height == 1).then_some(staller)));
        Arc::make_mut(&mut fixture.context.tip).height = height;
        fixture.block_sync.start_height(height + 1);
    }
}
