//! Compares a partial state with a full one, at sizes beyond the conformance vectors: X12 to X16, X18 and V64.

#[path = "support/commitments.rs"]
mod commitments;
#[path = "support/sparse_state.rs"]
mod sparse_state;
mod support;

use std::collections::VecDeque;

use commitments::{commit_records, hash_parts};
use sparse_state::{COMMIT, EXECUTE_FULL, EXECUTE_PARTIAL, SparseState, encode_block, encode_body, encode_recipient};
use support::Executor;

const DISCARD: u8 = 6;
const ATTEST: u8 = 14;
const MAX_PENDING_BLOCKS: usize = 8;
const LIFETIME_MS: u32 = 6000;

fn start_executor(state: &SparseState, is_partial: bool, thread_count: u32) -> (Executor, Option<Vec<u8>>) {
    let mut checkpoint = Vec::new();
    state.write_checkpoint(&mut checkpoint, is_partial, 0, 0);
    Executor::start_with_checkpoint(4, thread_count, &[0; 32], &checkpoint)
}

/// Checks the `receipts_root` in `reply` (V64), and the attestation of `block` (X18).
fn check_commitments(executor: &mut Executor, parent_root: &[u8], block: &[u8], reply: &[u8]) {
    let (salt, receipt_count) = (&reply[96..112], u32::from_le_bytes(reply[176..180].try_into().unwrap()));
    let mut leaf_inputs = Vec::new();
    for (index, receipt) in (0..receipt_count).zip(reply[192..].chunks(104)) {
        leaf_inputs.extend(&receipt[..72]);
        let blinders = hash_parts(&[&[0x43], salt, &index.to_le_bytes()]);
        for (blinder, entry) in blinders.chunks(16).zip(receipt[72..].chunks(16)) {
            leaf_inputs.extend(&hash_parts(&[&[0x44], blinder, entry])[..20]);
        }
    }
    assert_eq!(reply[32..64], commit_records(0x0E, &leaf_inputs, 112, 1));
    let input_digest = hash_parts(&[b"qledger-input", &block[..16], &block[17..]]);
    let tag = hash_parts(&[b"qledger-attestation", parent_root, &input_digest, &reply[..96], b"sharded"]);
    assert_eq!(executor.send_request(ATTEST, &[]), Some([parent_root, &input_digest, &tag].concat()));
}

/// Executes, commits and discards at random. The full state executes each block only when it is committed.
fn compare_random_blocks(account_count: u32, thread_count: u32, round_count: u64) {
    let mut seed = u64::from(account_count);
    let mut generate_below = |bound: u64| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (seed >> 33) % bound
    };
    let initial_state = SparseState::new(account_count);
    let (mut partial, partial_root) = start_executor(&initial_state, true, thread_count);
    let (mut full, full_root) = start_executor(&initial_state, false, thread_count);
    let mut committed_root = full_root.unwrap();
    assert_eq!(partial_root.unwrap(), committed_root);
    // The Ed25519 base point.
    let mut usable_key = [0x66; 32];
    usable_key[0] = 0x58;
    let (mut states, mut pending_blocks, mut height) = (VecDeque::from([initial_state]), VecDeque::new(), 0);
    for round in 0..round_count {
        // The first discard removes the accounts that the first block appended.
        let action = if round == 1 { 2 } else { generate_below(4) };
        if pending_blocks.is_empty() || (action < 2 && pending_blocks.len() < MAX_PENDING_BLOCKS) {
            height += 1;
            let (mut state, time_ms) = (states.back().unwrap().clone(), 10_000 + 700 * height);
            let body_count = if round == 0 { 3000 } else { [0, 10, 200, 3000][generate_below(4) as usize] };
            let create_body = |_| {
                // Few senders and references repeat each id hash in several buckets.
                let (from, created_ms, reference) =
                    (generate_below(3) as u32, time_ms - generate_below(7000), generate_below(3000).into());
                let to = generate_below(u64::from(state.account_count) + 5) as u32;
                match generate_below(20) {
                    0 => encode_body(2, from, 1, created_ms, reference, usable_key),
                    1 => encode_body(11, from, 1, created_ms, reference, encode_recipient(to)),
                    _ => encode_body(1, from, 1, created_ms, reference, encode_recipient(to)),
                }
            };
            let bodies: Vec<_> = (0..body_count).map(create_body).collect();
            let block = encode_block(height, time_ms, LIFETIME_MS, &bodies);
            let reply =
                partial.send_request(EXECUTE_PARTIAL, &[&block[..], &state.encode_witness(&bodies)].concat()).unwrap();
            // The other blocks leave their digest unused.
            if round % 3 != 2 {
                let parent_root =
                    pending_blocks.back().map_or(&committed_root[..], |(_, reply): &(_, Vec<u8>)| &reply[..32]);
                check_commitments(&mut partial, parent_root, &block, &reply);
            }
            state.apply_reply(&reply);
            states.push_back(state);
            pending_blocks.push_back((block, reply));
        } else if action == 2 {
            partial.send_request(DISCARD, &[]).unwrap();
            height -= 1;
            states.pop_back();
            pending_blocks.pop_back();
        } else {
            let (block, reply) = pending_blocks.pop_front().unwrap();
            assert!(full.send_request(EXECUTE_FULL, &block).unwrap() == reply, "the replies differ in round {round}");
            check_commitments(&mut full, &committed_root, &block, &reply);
            committed_root = reply[..32].to_vec();
            full.send_request(COMMIT, &[]).unwrap();
            partial.send_request(COMMIT, &[]).unwrap();
            states.pop_front();
        }
    }
    partial.assert_exit_code(0);
}

#[test]
fn pending_blocks_with_repeated_ids_match_a_full_state() {
    compare_random_blocks(3, 1, 600);
}

#[test]
fn accounts_that_cross_a_shard_of_branches_match_a_full_state() {
    compare_random_blocks((1 << 21) - 10, 4, 60);
}

#[test]
fn a_witness_with_any_changed_byte_is_a_failure() {
    let state = SparseState::new(250_003);
    let bodies: Vec<_> = (0..2500).map(|index| encode_body(1, 100 * index, 1, 0, 0, encode_recipient(7))).collect();
    let (block, witness) = (encode_block(1, 0, 0, &bodies), state.encode_witness(&bodies));
    // The count, the first and the last entries, and a sample of the proofs.
    let entries_end = 4 + 5 * usize::from(u16::from_le_bytes([witness[0], witness[1]]));
    for offset in (0..14).chain(entries_end - 5..entries_end).chain((0..witness.len()).rev().step_by(29_989)) {
        let mut changed_witness = witness.clone();
        changed_witness[offset] ^= 0x21;
        let (mut executor, _) = start_executor(&state, true, 4);
        assert_eq!(
            executor.send_request(EXECUTE_PARTIAL, &[&block[..], &changed_witness].concat()),
            None,
            "offset {offset}"
        );
        executor.assert_exit_code(1);
    }
    assert!(start_executor(&state, true, 4).0.send_request(EXECUTE_PARTIAL, &[block, witness].concat()).is_some());
}
