//! Blocks of several ranges (Y13).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use qledger_sync::protocol::{
    BLOCK_RANGE_BYTES, Failure, MAX_BLOCK_BYTES, MAX_RESPONSE_BYTES, Request, Status, encode_block_range,
    encode_response,
};
use qledger_sync::{TransferBudget, Transport, request_block_bytes};
use qledger_types::{MAX_VALIDATORS, MembershipTransition, PublicKey, encode};

use crate::fixture::*;

const TIMEOUT_MS: u64 = 60_000;

/// Returns the result and the request count. `respond` maps a range's index to the response.
async fn fetch_ranges(
    respond: impl Fn(u32) -> Vec<u8> + Send + Sync + 'static,
) -> (Result<bytes::Bytes, Failure>, usize) {
    let responder: Responder = Arc::new(move |request| match request {
        Request::Block { index, .. } => Some(respond(index)),
        _ => None,
    });
    let transport = MockTransport::new([responder]);
    let result = request_block_bytes(&*transport, build_peer_key(0), 1, TIMEOUT_MS).await;
    (result, transport.requests.lock().len())
}

fn build_range_response(block_length: usize, range_length: usize) -> Vec<u8> {
    encode_response(Status::Found, &[encode(&(block_length as u32)), vec![0; range_length]].concat())
}

#[tokio::test]
async fn server_supplies_a_block_of_several_ranges() {
    let chain = TestChain::with_seed(1, LARGE_BLOCK_SEED);
    let transport = MockTransport::new([build_honest_responder(&chain.open_server(1).await)]);
    let bytes = request_block_bytes(&*transport, build_peer_key(0), 1, TIMEOUT_MS).await.unwrap();
    assert!(bytes == encode(&chain.get_entry(1).finalized));
    assert!(transport.requests.lock().len() >= 2, "the block has only {} bytes", bytes.len());
}

#[tokio::test(start_paused = true)]
async fn request_count_is_one_per_4_mib() {
    for (length, expected_count) in [(1, 1), (4 << 20, 1), ((4 << 20) + 1, 2), (8 << 20, 2)] {
        let block = vec![7; length];
        let respond = move |index| encode_response(Status::Found, &encode_block_range(&block, index).unwrap());
        let (result, request_count) = fetch_ranges(respond).await;
        assert_eq!((result.unwrap().len(), request_count), (length, expected_count));
    }
}

#[tokio::test(start_paused = true)]
async fn false_lengths_are_rejected() {
    const FULL: usize = BLOCK_RANGE_BYTES;
    // The block length and the range length of ranges 0 and 1.
    for (lengths, expected) in [
        ([(MAX_BLOCK_BYTES + 1, FULL); 2], "134217729 bytes, and the limit is 134217728"),
        ([(10, 11); 2], "range 0 has 11 bytes, expected 10"),
        ([(FULL + 5, 1); 2], "range 0 has 1 bytes, expected 4194304"),
        ([(FULL + 5, FULL), (FULL + 5, 4)], "range 1 has 4 bytes, expected 5"),
        ([(FULL + 5, FULL), (FULL + 6, 6)], "changed from 4194309 to 4194310"),
    ] {
        let respond = move |index| build_range_response(lengths[index as usize].0, lengths[index as usize].1);
        let failure = fetch_ranges(respond).await.0.map(|bytes| bytes.len()).unwrap_err();
        assert!(failure.to_string().contains(expected), "{failure}");
    }
}

#[tokio::test(start_paused = true)]
async fn refused_range_is_retried_until_the_timeout() {
    for (has_recovery, expected) in [(true, Ok(2 * BLOCK_RANGE_BYTES)), (false, Err(Failure::Timeout(TIMEOUT_MS)))] {
        let is_available = AtomicBool::new(false);
        let respond = move |index| match index == 0 || is_available.swap(has_recovery, Ordering::Relaxed) {
            true => build_range_response(2 * BLOCK_RANGE_BYTES, BLOCK_RANGE_BYTES),
            false => encode_response(Status::Refused, b"busy"),
        };
        assert_eq!(fetch_ranges(respond).await.0.map(|bytes| bytes.len()), expected);
    }
}

#[test]
fn largest_transition_fits_one_response() {
    let chain = TestChain::new(1);
    let entry = chain.get_entry(1);
    let (mut certified, mut membership) = (entry.finalized.build_certified_header(), chain.genesis.build_membership());
    let mut validator = membership.validators[0].clone();
    validator.former_keys = vec![PublicKey::ZERO; qledger_registry::MAX_FORMER_KEYS];
    (validator.entry.name, validator.entry.address) = ("n".repeat(64), "a".repeat(255));
    membership.validators = vec![validator; MAX_VALIDATORS];
    certified.certificate.endorsements = vec![certified.certificate.endorsements[0].clone(); MAX_VALIDATORS];
    let response = encode_response(Status::Found, &encode(&vec![MembershipTransition { certified, membership }]));
    assert!((BLOCK_RANGE_BYTES..=MAX_RESPONSE_BYTES).contains(&response.len()), "{} bytes", response.len());
}

const FULL_BLOCK_BYTES: usize = 11 * BLOCK_RANGE_BYTES;

/// Serves full blocks over a link of 100 Mbit/s that all responses share equally. Peer 1 sends only range 0.
#[derive(Default)]
struct LimitedLink {
    link: tokio::sync::Mutex<()>,
    budget: TransferBudget,
}

impl Transport for LimitedLink {
    fn list_peers(&self) -> Vec<PublicKey> {
        vec![build_peer_key(0), build_peer_key(1)]
    }

    async fn request(&self, peer: PublicKey, request: Vec<u8>) -> Result<bytes::Bytes, String> {
        if peer == build_peer_key(1) && request != (Request::Block { height: 1, index: 0 }).encode_bytes() {
            std::future::pending::<()>().await;
        }
        for _ in 0..16 {
            let _link = self.link.lock().await;
            tokio::time::sleep(Duration::from_millis(21)).await;
        }
        Ok(build_range_response(FULL_BLOCK_BYTES, BLOCK_RANGE_BYTES).into())
    }

    fn get_transfer_budget(&self, _: qledger_types::Height) -> Option<&TransferBudget> {
        Some(&self.budget)
    }
}

/// Fetches a block from each of `peers` at once. Returns the second in which each fetch succeeded.
async fn measure_fetch_seconds(peers: &[PublicKey]) -> Vec<Option<u64>> {
    let (link, start_time) = (LimitedLink::default(), tokio::time::Instant::now());
    let fetch_block = async |peer: &PublicKey| {
        request_block_bytes(&link, *peer, 1, 10_000).await.ok().map(|_| start_time.elapsed().as_secs())
    };
    futures_util::future::join_all(peers.iter().map(fetch_block)).await
}

#[tokio::test(start_paused = true)]
async fn test_bug_403_full_blocks_cross_a_limited_link_one_after_another() {
    let seconds = measure_fetch_seconds(&[build_peer_key(0); 8]).await;
    assert_eq!(seconds, [6, 9, 12, 16, 19, 22, 26, 29].map(Some));
}

#[tokio::test(start_paused = true)]
async fn stalled_transfer_returns_its_budget_before_its_timeout() {
    assert_eq!(measure_fetch_seconds(&[build_peer_key(1), build_peer_key(0)]).await, [None, Some(7)]);
}
