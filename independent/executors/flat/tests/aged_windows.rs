//! Covers windows with many or large buckets: cached nodes, shared import buffers, late tables and bulk indexing.

mod common;
#[path = "common/reference.rs"]
mod reference;

use std::collections::{BTreeMap, HashMap, HashSet};

use common::{Executor, FAILURE, IMPORT};
use reference::{compute_commitment, compute_window_root, hash_parts};

const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const APPLY: u8 = 7;
const EXECUTE: u8 = 8;
const INITIAL_HEIGHT: u64 = 1000;
const MAX_LIFETIME: u64 = 400;
const STATUS_DUPLICATE: u8 = 10;

type Buckets = BTreeMap<u64, Vec<u8>>;

/// A unique transfer of 0 from account 0. It is rejected, so it changes only the windows.
#[derive(Clone, Copy)]
struct Payment {
    reference: u64,
    expiry_height: u64,
}

impl Payment {
    fn encode_body(self) -> [u8; 112] {
        let mut body = [0; 112];
        body[..2].copy_from_slice(&[2, 1]);
        body[2..4].copy_from_slice(&((self.expiry_height - INITIAL_HEIGHT) as u16).to_le_bytes());
        body[16..24].copy_from_slice(&self.expiry_height.to_le_bytes());
        body[32..40].copy_from_slice(&self.reference.to_le_bytes());
        body
    }

    fn compute_transaction_hash(self) -> Vec<u8> {
        hash_parts(&[&[8], &[0; 32], &self.encode_body()])[..24].to_vec()
    }

    fn compute_payment_hash(self) -> Vec<u8> {
        hash_parts(&[&[0x0B], &[0; 4], &self.encode_body()[32..48]])[..24].to_vec()
    }
}

#[derive(Clone, Default)]
struct ReferenceState {
    height: u64,
    replay_buckets: Buckets,
    payment_buckets: Buckets,
    /// The expiry height and reference of every executed payment.
    executed: HashSet<(u64, u64)>,
    /// The height that last consumed each reference.
    consumed_heights: HashMap<u64, u64>,
}

impl ReferenceState {
    /// Returns `is_duplicate` for each receipt, then the encoded ids and payments of the write set.
    fn execute_block(&mut self, payments: &[Payment]) -> (Vec<bool>, Vec<u8>, Vec<u8>) {
        let (mut duplicates, mut ids, mut consumed) = (Vec::new(), Vec::new(), Vec::new());
        let (height, payments_after) = (self.height + 1, self.height - MAX_LIFETIME);
        for &payment in payments {
            let Payment { reference, expiry_height } = payment;
            if expiry_height < height || !self.executed.insert((expiry_height, reference)) {
                continue;
            }
            let hash = payment.compute_transaction_hash();
            self.replay_buckets.entry(expiry_height).or_default().extend(&hash);
            ids.extend(expiry_height.to_be_bytes().into_iter().chain(hash));
            let is_duplicate = self.consumed_heights.get(&reference).is_some_and(|&key| key > payments_after);
            duplicates.push(is_duplicate);
            if !is_duplicate {
                let hash = payment.compute_payment_hash();
                self.consumed_heights.insert(reference, height);
                self.payment_buckets.entry(height).or_default().extend(&hash);
                consumed.extend(height.to_be_bytes().into_iter().chain(hash));
            }
        }
        self.height = height;
        self.replay_buckets.remove(&height);
        self.payment_buckets.remove(&(height - MAX_LIFETIME));
        (duplicates, ids, consumed)
    }

    fn compute_root(&self) -> Vec<u8> {
        let [window_root, payments_root] = [&self.replay_buckets, &self.payment_buckets].map(compute_window_root);
        let (holds_root, payments_after) = (compute_commitment(0x0C, &[], 48, 8), self.height - MAX_LIFETIME);
        let auxiliary_root =
            hash_parts(&[&[0x0A], &window_root, &payments_root, &holds_root, &[0; 8], &payments_after.to_le_bytes()]);
        hash_parts(&[&[5], &self.height.to_le_bytes(), &compute_commitment(2, &[0; 48], 48, 8), &auxiliary_root])
    }

    fn spawn_executor(&self, thread_count: u32) -> Executor {
        let mut bytes = b"QLEDGERC\x02\0\0\0".to_vec();
        bytes.extend((self.replay_buckets.len() as u32).to_le_bytes());
        let fields = [self.height, 1, self.payment_buckets.len() as u64, 0, self.height - MAX_LIFETIME];
        bytes.extend(fields.map(u64::to_le_bytes).as_flattened());
        bytes.resize(4096 + 48, 0);
        for (&key, hashes) in self.replay_buckets.iter().chain(&self.payment_buckets) {
            bytes.extend([key, hashes.len() as u64 / 24].map(u64::to_le_bytes).as_flattened());
            bytes.extend(hashes);
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        let mut executor = Executor::spawn_process(2, thread_count, &[0; 32]);
        let reply = executor.send_request(IMPORT, file.path().to_str().unwrap().as_bytes());
        assert_eq!(reply, (IMPORT, self.compute_root()));
        executor
    }
}

fn encode_block(height: u64, payments: &[Payment]) -> Vec<u8> {
    let counts = [payments.len() as u32, MAX_LIFETIME as u32, 0, u32::MAX, 0].map(u32::to_le_bytes);
    let mut payload = [&height.to_le_bytes()[..], &[0; 8], &[1], counts.as_flattened()].concat();
    payload.extend(payments.iter().flat_map(|payment| payment.encode_body()));
    payload
}

/// Imports `payment_count` payments, then compares `block_count` blocks of `block_size` with the reference.
fn check_blocks(payment_count: u64, block_count: u64, block_size: u64) {
    // Every other expiry height starts without a bucket, and one bucket holds a tenth of the hashes.
    let create_payment = |reference: u64| {
        let offset = if reference.is_multiple_of(10) { 300 } else { 2 + reference % 199 * 2 };
        Payment { reference, expiry_height: INITIAL_HEIGHT + offset }
    };
    let mut state = ReferenceState { height: INITIAL_HEIGHT - MAX_LIFETIME, ..Default::default() };
    for payment in (0..payment_count).map(create_payment) {
        let key = state.height + 1 + payment.reference * MAX_LIFETIME / payment_count;
        state.replay_buckets.entry(payment.expiry_height).or_default().extend(payment.compute_transaction_hash());
        state.payment_buckets.entry(key).or_default().extend(payment.compute_payment_hash());
        state.executed.insert((payment.expiry_height, payment.reference));
        state.consumed_heights.insert(payment.reference, key);
    }
    state.height = INITIAL_HEIGHT;
    let (mut executor, mut replica) = (state.spawn_executor(4), state.spawn_executor(1));

    for block_index in 0..block_count {
        // Replays, imported payment ids under another expiry height, and new payments.
        let payments: Vec<_> = (block_index * block_size..(block_index + 1) * block_size)
            .map(|number| match (number % 3, number * 7919 % payment_count) {
                (0, reference) => create_payment(reference),
                (1, reference) => Payment { reference, expiry_height: state.height + 1 + number * 31 % MAX_LIFETIME },
                _ => Payment { reference: payment_count + number, expiry_height: state.height + MAX_LIFETIME },
            })
            .collect();
        let mut next_state = state.clone();
        let (duplicates, ids, consumed) = next_state.execute_block(&payments);
        let (expected_root, request) = (next_state.compute_root(), encode_block(next_state.height, &payments));
        let (reply_type, reply) = executor.send_request(EXECUTE, &request);
        assert_ne!(reply_type, FAILURE, "block {block_index}");
        assert_eq!(reply[..32], expected_root, "block {block_index}");
        let statuses = reply[140..].chunks(104).map(|receipt| receipt[49] == STATUS_DUPLICATE);
        assert!(statuses.eq(duplicates), "duplicates of block {block_index} differ");

        let outcome = if block_index % 4 == 1 { DISCARD } else { COMMIT };
        assert_eq!(executor.send_request(outcome, &[]), (outcome, vec![]));
        if outcome == COMMIT {
            state = next_state;
            let heights = [state.height, state.height - MAX_LIFETIME].map(u64::to_le_bytes);
            let counts = [0, ids.len() / 32, consumed.len() / 32, 0].map(|count| (count as u32).to_le_bytes());
            let request = [heights.as_flattened(), counts.as_flattened(), &ids, &consumed].concat();
            assert_eq!(replica.send_request(APPLY, &request), (APPLY, expected_root));
            // The next block then depends on what `apply` indexed.
            std::mem::swap(&mut executor, &mut replica);
        }
    }
    assert!(executor.wait_for_exit().success() && replica.wait_for_exit().success());
}

#[test]
fn matches_reference_while_many_buckets_shift() {
    check_blocks(800, 300, 3);
}

#[test]
fn matches_reference_after_importing_large_windows() {
    check_blocks(400_000, 5, 54_000);
}
