//! Covers what the conformance vectors are too small for: several shards, list chunks and parallel blocks.

#[path = "support/commitments.rs"]
mod commitments;
mod support;

use commitments::{commit_records, hash_parts};
use support::Executor;

const SHARD_CAPACITY: u32 = 1 << 18;
const INITIAL_ACCOUNT_COUNT: u32 = SHARD_CAPACITY - 3;
const CHAIN_ID: [u8; 32] = [7; 32];
const EXPIRY: u64 = 9;

/// Encodes an execute request with outputs. From sequence number 3,000, every hundredth body opens an account.
fn encode_block(height: u64, sequence_numbers: std::ops::Range<u32>) -> Vec<u8> {
    let body_count = sequence_numbers.len() as u32;
    let mut payload = [&height.to_le_bytes()[..], &[0; 8], &[1], &body_count.to_le_bytes()].concat();
    for number in sequence_numbers {
        let mut body = [0; 112];
        body[..2].copy_from_slice(&[1, if number >= 3000 && number % 100 == 0 { 2 } else { 1 }]);
        body[4..8].copy_from_slice(&(number * 7919 % INITIAL_ACCOUNT_COUNT).to_le_bytes());
        body[8] = 1;
        body[16..24].copy_from_slice(&EXPIRY.to_le_bytes());
        body[80..84].copy_from_slice(&(SHARD_CAPACITY - 10 + number % 20).to_le_bytes());
        payload.extend(body);
    }
    payload
}

#[test]
fn roots_match_recomputation_across_shard_boundary() {
    let mut accounts = [&[0; 32][..], &1000u64.to_le_bytes(), &[0; 8]].concat().repeat(INITIAL_ACCOUNT_COUNT as usize);
    let mut checkpoint = [&b"QLEDGERC\x01"[..], &[0; 15], &INITIAL_ACCOUNT_COUNT.to_le_bytes()].concat();
    checkpoint.resize(4096, 0);
    checkpoint.extend(&accounts);
    let (mut executor, _) = Executor::start_with_checkpoint(1, 4, &CHAIN_ID, &checkpoint);
    let (mut follower, _) = Executor::start_with_checkpoint(1, 2, &CHAIN_ID, &checkpoint);
    let mut hashes = Vec::new();

    // Each block repeats 1,000 bodies of the previous one, which are skipped.
    for (height, sequence_numbers, expected_receipt_count) in
        [(1, 0..3000, 3000), (2, 2000..8000, 5000), (3, 7000..8001, 1)]
    {
        executor.send_request(4, &encode_block(height, 0..10_000)).unwrap();
        executor.send_request(6, &[]).unwrap();
        let reply = executor.send_request(4, &encode_block(height, sequence_numbers)).unwrap();
        executor.send_request(5, &[]).unwrap();

        assert_eq!(reply[96..100], (expected_receipt_count as u32).to_le_bytes());
        let (receipts, changes) = reply[104..].split_at(104 * expected_receipt_count);
        for change in changes.chunks(52) {
            let offset = 48 * u32::from_le_bytes(change[..4].try_into().unwrap()) as usize;
            accounts.splice(offset..accounts.len().min(offset + 48), change[4..].iter().copied());
        }
        hashes.extend(receipts.chunks(104).flat_map(|receipt| &receipt[8..32]));
        let window_record = [&EXPIRY.to_le_bytes()[..], &commit_records(3, &hashes, 24, 256)].concat();
        let subroots = [commit_records(2, &accounts, 48, 8), commit_records(4, &window_record, 40, 8)].concat();
        let state_root = hash_parts(&[&[5], &height.to_le_bytes(), &subroots]);
        let output_roots = [commit_records(6, receipts, 104, 8), commit_records(7, changes, 52, 8)].concat();
        assert_eq!(reply[..96], [&state_root[..], &output_roots].concat(), "height {height}");

        let mut write_set = [&height.to_le_bytes(), &reply[100..104], &reply[96..100], changes].concat();
        write_set.extend(receipts.chunks(104).flat_map(|receipt| &receipt[..32]));
        assert_eq!(follower.send_request(3, &write_set), Some(state_root), "height {height}");
    }
    assert!(accounts.len() / 48 > SHARD_CAPACITY as usize);
    executor.assert_exit_code(0);
    follower.assert_exit_code(0);
}
