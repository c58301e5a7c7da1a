//! Covers what the vectors are too small to reach: parallel subtrees, table migration and mapped arrays.

mod common;
#[path = "common/reference.rs"]
mod reference;

use std::collections::{BTreeMap, HashSet};

use common::{Executor, FAILURE, IMPORT};
use reference::{compute_commitment, compute_window_root, hash_parts};

const APPLY: u8 = 3;
const EXECUTE: u8 = 4;
const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
/// Just below 2^13 leaves, so that opened accounts add a tree level.
const ACCOUNT_COUNT: u64 = 65_530;

/// The state that results from the executor's reported write sets (E17).
#[derive(Clone)]
struct ReferenceState {
    height: u64,
    accounts: Vec<u8>,
    buckets: BTreeMap<u64, Vec<u8>>,
}

impl ReferenceState {
    fn apply_write_set(&mut self, changes: &[u8], ids: &[u8]) {
        self.height += 1;
        for change in changes.chunks(52) {
            let offset = 48 * u32::from_le_bytes(change[..4].try_into().unwrap()) as usize;
            self.accounts.resize(self.accounts.len().max(offset + 48), 0);
            self.accounts[offset..offset + 48].copy_from_slice(&change[4..]);
        }
        for id in ids.chunks(32) {
            self.buckets.entry(u64::from_be_bytes(id[..8].try_into().unwrap())).or_default().extend(&id[8..]);
        }
        self.buckets.remove(&self.height);
    }

    fn compute_root(&self) -> Vec<u8> {
        let accounts_root = compute_commitment(2, &self.accounts, 48, 8);
        hash_parts(&[&[5], &self.height.to_le_bytes(), &accounts_root, &compute_window_root(&self.buckets)])
    }

    fn spawn_executor(&self, thread_count: u32) -> Executor {
        let mut bytes = b"QLEDGERC\x01\0\0\0".to_vec();
        bytes.extend((self.buckets.len() as u32).to_le_bytes());
        bytes.extend([self.height, self.accounts.len() as u64 / 48].map(u64::to_le_bytes).as_flattened());
        bytes.resize(4096, 0);
        bytes.extend(&self.accounts);
        for (&expiry_height, hashes) in &self.buckets {
            bytes.extend([expiry_height, hashes.len() as u64 / 24].map(u64::to_le_bytes).as_flattened());
            bytes.extend(hashes);
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        let mut executor = Executor::spawn_process(1, thread_count, &[0; 32]);
        let reply = executor.send_request(IMPORT, file.path().to_str().unwrap().as_bytes());
        assert_eq!(reply, (IMPORT, self.compute_root()));
        executor
    }
}

/// Encodes a block in which each serial number yields one distinct body. Every tenth opens an account.
fn encode_block(height: u64, serial_numbers: &[u64]) -> Vec<u8> {
    let mut payload = [&height.to_le_bytes()[..], &[0; 8], &[1], &(serial_numbers.len() as u32).to_le_bytes()].concat();
    for &serial_number in serial_numbers {
        let mut body = [0; 112];
        body[..2].copy_from_slice(&[1, if serial_number % 10 == 0 { 2 } else { 1 }]);
        body[4..8].copy_from_slice(&((serial_number * 7919 % ACCOUNT_COUNT) as u32).to_le_bytes());
        body[8] = 1;
        body[16] = if serial_number % 16 == 0 { 100 } else { 200 };
        body[32..40].copy_from_slice(&serial_number.to_le_bytes());
        body[80..84].copy_from_slice(&((serial_number * 104_729 % ACCOUNT_COUNT) as u32).to_le_bytes());
        payload.extend(body);
    }
    payload
}

#[test]
fn matches_reference_roots_across_commit_discard_apply_and_import() {
    let accounts = [&[0; 32][..], &1000u64.to_le_bytes(), &[0; 8]].concat().repeat(ACCOUNT_COUNT as usize);
    let mut state = ReferenceState { height: 0, accounts, buckets: BTreeMap::new() };
    let (mut executor, mut replica) = (state.spawn_executor(4), state.spawn_executor(2));
    let mut committed_serial_numbers = HashSet::new();

    // Overlapping ranges replay committed bodies, which are skipped, and discarded bodies, which execute.
    let blocks = [
        (0..9000, DISCARD),
        (0..6400, COMMIT),
        (6000..6700, COMMIT),
        (3000..3100, DISCARD),
        (6500..9000, DISCARD),
        (0..9000, COMMIT),
        (8000..60_000, DISCARD),
        (8500..100_000, COMMIT),
        (99_000..104_000, DISCARD),
        (99_500..101_000, COMMIT),
    ];
    for (range, outcome) in blocks {
        let serial_numbers: Vec<u64> = range.clone().chain(range.clone().take(10)).collect();
        let request = encode_block(state.height + 1, &serial_numbers);
        let (reply_type, reply) = executor.send_request(EXECUTE, &request);
        assert_eq!(reply_type, EXECUTE);
        let receipt_count = range.clone().filter(|number| !committed_serial_numbers.contains(number)).count();
        assert_eq!(reply[96..100], (receipt_count as u32).to_le_bytes(), "{range:?}");

        let (receipts, changes) = reply[104..].split_at(receipt_count * 104);
        let ids: Vec<u8> = receipts.chunks(104).flat_map(|receipt| &receipt[..32]).copied().collect();
        let mut next_state = state.clone();
        next_state.apply_write_set(changes, &ids);
        assert_eq!(reply[..32], next_state.compute_root(), "{range:?}");
        assert_eq!(reply[32..64], compute_commitment(6, receipts, 104, 8), "{range:?}");
        assert_eq!(reply[64..96], compute_commitment(7, changes, 52, 8), "{range:?}");
        assert_eq!(executor.send_request(outcome, &[]), (outcome, vec![]));

        if outcome == COMMIT {
            state = next_state;
            committed_serial_numbers.extend(range);
            let request = [&state.height.to_le_bytes(), &reply[100..104], &reply[96..100], changes, &ids].concat();
            assert_eq!(replica.send_request(APPLY, &request), (APPLY, reply[..32].to_vec()));
        }
    }

    let request = encode_block(state.height + 1, &(98_000..103_000).collect::<Vec<_>>());
    let expected_reply = state.spawn_executor(1).send_request(EXECUTE, &request);
    assert_ne!(expected_reply.0, FAILURE);
    for mut process in [executor, replica, state.spawn_executor(4)] {
        assert!(process.send_request(EXECUTE, &request) == expected_reply, "reply differs from a fresh import's");
        assert!(process.wait_for_exit().success());
    }
}
