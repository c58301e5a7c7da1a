//! Compares a partial state with a full one on blocks whose witnesses span many segments and tiles.

mod common;

use common::Executor;
use graviola::hashing::{Hash, Sha256};
use std::collections::BTreeMap;

const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const EXECUTE: u8 = 11;
const EXECUTE_PARTIAL: u8 = 13;
/// The encoding of the base point of Ed25519.
const KEY: [u8; 32] = *b"Xfffffffffffffffffffffffffffffff";
const TIME_MS: u64 = 1_000_000;
const BALANCE: u64 = 1000;
/// Opened accounts take the count across 2^17, the end of a tile.
const ACCOUNT_COUNT: usize = (1 << 17) - 1003;

type Account = [u8; 48];

/// E14 and E15, by recursion.
fn compute_root(accounts: &[Account]) -> Vec<u8> {
    let message = if accounts.len() <= 8 {
        [&[0], accounts.as_flattened()].concat()
    } else {
        let (left, right) = accounts.split_at(accounts.len().next_power_of_two() / 2);
        [vec![1], compute_root(left), compute_root(right)].concat()
    };
    Sha256::hash(&message).as_ref().to_vec()
}

/// X15, for the `width` leaves that start with `accounts`.
fn encode_proof(accounts: &[Account], leaf_mask: u32, width: usize) -> Vec<u8> {
    let accounts = &accounts[..accounts.len().min(8 * width)];
    if accounts.is_empty() {
        Vec::new()
    } else if leaf_mask & ((1 << width) - 1) == 0 {
        compute_root(accounts)
    } else if width == 1 {
        accounts.as_flattened().to_vec()
    } else {
        let (half, right) = (width / 2, accounts.get(4 * width..).unwrap_or_default());
        [encode_proof(accounts, leaf_mask, half), encode_proof(right, leaf_mask >> half, half)].concat()
    }
}

fn encode_witness(accounts: &[Account], ids: impl Iterator<Item = usize>) -> Vec<u8> {
    let mut leaf_masks = BTreeMap::<usize, u8>::new();
    ids.for_each(|id| *leaf_masks.entry(id / 64).or_default() |= 1 << (id / 8 % 8));
    let mut witness = (leaf_masks.len() as u32).to_le_bytes().to_vec();
    for (&branch_index, &leaf_mask) in &leaf_masks {
        witness.extend((branch_index as u32).to_le_bytes().into_iter().chain([leaf_mask]));
    }
    for (branch_index, leaf_mask) in leaf_masks {
        witness.extend(encode_proof(&accounts[64 * branch_index..], leaf_mask.into(), 8));
    }
    witness
}

fn encode_checkpoint(accounts: &[Account], is_partial: bool) -> Vec<u8> {
    let account_count = accounts.len() as u64;
    let mut checkpoint = if is_partial { b"QLEDGERP" } else { b"QLEDGERC" }.to_vec();
    checkpoint.extend([4, 0, account_count, 0, account_count * BALANCE].map(u64::to_le_bytes).as_flattened());
    if is_partial {
        checkpoint.resize(4096 + 16_384, 0);
        checkpoint.extend(accounts.chunks(64).flat_map(compute_root));
    } else {
        checkpoint.resize(4096, 0);
        checkpoint.extend(accounts.as_flattened());
    }
    checkpoint
}

/// Returns the payload of type 11 and the witness. Every `open_interval`th body opens an account, and a third of the
/// others lacks funds.
fn generate_block(accounts: &[Account], height: u64, body_count: usize, open_interval: usize) -> [Vec<u8>; 2] {
    let mut request = [&height.to_le_bytes()[..], &TIME_MS.to_le_bytes(), &[1]].concat();
    // The body count, the window settings, and one issuer without members.
    request.extend([body_count as u32, 60_000, 1000, u32::MAX, 0, 0, 0, 1, 0, 0].map(u32::to_le_bytes).as_flattened());
    let mut ids = vec![accounts.len() - 1];
    for index in 0..body_count {
        let from = (index * 7919 + height as usize) % accounts.len();
        let (to, opens_account) = ((from + 50_021) % accounts.len(), (index + 1) % open_interval == 0);
        let mut body = [0; 112];
        body[..2].copy_from_slice(&[4, 1 + u8::from(opens_account)]);
        body[4..8].copy_from_slice(&(from as u32).to_le_bytes());
        body[8..16].copy_from_slice(&if index % 3 == 0 && !opens_account { 10 * BALANCE } else { 1 }.to_le_bytes());
        body[16..24].copy_from_slice(&TIME_MS.to_le_bytes());
        body[32..48].copy_from_slice([height, index as u64].map(u64::to_le_bytes).as_flattened());
        body[48..80].copy_from_slice(&KEY);
        if opens_account {
            body[80..].copy_from_slice(&KEY);
        } else {
            body[80..84].copy_from_slice(&(to as u32).to_le_bytes());
        }
        request.extend(body);
        ids.extend([from, to]);
    }
    [request, encode_witness(accounts, ids.into_iter())]
}

fn apply_changes(accounts: &mut Vec<Account>, reply: &[u8]) {
    let read_u32 = |bytes: &[u8]| u32::from_le_bytes(*bytes.first_chunk().unwrap()) as usize;
    let changes = &reply[192 + 104 * read_u32(&reply[176..])..][..52 * read_u32(&reply[180..])];
    for change in changes.chunks(52) {
        accounts.resize(accounts.len().max(read_u32(change) + 1), [0; 48]);
        accounts[read_u32(change)].copy_from_slice(&change[4..]);
    }
}

#[test]
fn partial_state_matches_full_state_across_pending_blocks_and_discards() {
    let account: Account = [&KEY[..], &BALANCE.to_le_bytes(), &[0; 8]].concat().try_into().unwrap();
    let mut accounts = vec![account; ACCOUNT_COUNT];
    let mut full = Executor::start_process(4, &[7; 32], 2);
    let state_root = full.import_checkpoint(&encode_checkpoint(&accounts, false)).unwrap();
    let checkpoint = encode_checkpoint(&accounts, true);
    let mut steps = Vec::new();
    for (height, (body_count, open_interval)) in (1..).zip([(700, 1000), (20_000, 1), (0, 1), (9000, 50)]) {
        let [request, witness] = generate_block(&accounts, height, body_count, open_interval);
        let reply = full.send_request(EXECUTE, &request).unwrap();
        full.send_request(COMMIT, &[]).unwrap();
        apply_changes(&mut accounts, &reply);
        steps.push(([request, witness].concat(), reply));
    }
    full.assert_exit(true);
    assert_eq!(accounts.len(), ACCOUNT_COUNT + 20_180);

    for thread_count in [1, 4] {
        let mut partial = Executor::start_process(4, &[7; 32], thread_count);
        assert_eq!(partial.import_checkpoint(&checkpoint).unwrap(), state_root);
        for committed_count in 0..steps.len() {
            for (request, expected_reply) in &steps[committed_count..] {
                assert!(partial.send_request(EXECUTE_PARTIAL, request).unwrap() == *expected_reply);
            }
            partial.send_request(COMMIT, &[]).unwrap();
            for _ in committed_count + 1..steps.len() {
                partial.send_request(DISCARD, &[]).unwrap();
            }
        }
        let [request, mut witness] = generate_block(&accounts, 5, 3000, 3001);
        partial.send_request(EXECUTE_PARTIAL, &[request.as_slice(), &witness].concat()).unwrap();
        partial.send_request(DISCARD, &[]).unwrap();
        let middle_index = witness.len() / 2;
        witness[middle_index] ^= 1;
        assert_eq!(partial.send_request(EXECUTE_PARTIAL, &[request, witness].concat()), None);
        assert!(partial.failure_message.contains("does not give its root"), "{}", partial.failure_message);
        partial.assert_exit(false);
    }
}

#[test]
fn attest_describes_large_and_small_blocks_also_after_unattested_ones() {
    const ATTEST: u8 = 14;
    let hash_parts = |parts: &[&[u8]]| Sha256::hash(&parts.concat()).as_ref().to_vec();
    let account: Account = [&KEY[..], &BALANCE.to_le_bytes(), &[0; 8]].concat().try_into().unwrap();
    for thread_count in [1, 2, 4] {
        let mut accounts = vec![account; 5000];
        let mut executor = Executor::start_process(4, &[7; 32], thread_count);
        let mut parent_root = executor.import_checkpoint(&encode_checkpoint(&accounts, true)).unwrap();
        for (height, (body_count, is_attested)) in (1..).zip([(9000, true), (8000, false), (700, true), (3, true)]) {
            let [request, witness] = generate_block(&accounts, height, body_count, 50);
            let reply = executor.send_request(EXECUTE_PARTIAL, &[request.as_slice(), &witness].concat()).unwrap();
            if is_attested {
                let input_digest = hash_parts(&[b"qledger-input", &request[..16], &request[17..]]);
                let tag = hash_parts(&[b"qledger-attestation", &parent_root, &input_digest, &reply[..96], b"tree"]);
                assert_eq!(executor.send_request(ATTEST, &[]), Some([parent_root, input_digest, tag].concat()));
            }
            apply_changes(&mut accounts, &reply);
            parent_root = reply[..32].to_vec();
        }
        assert_eq!(executor.send_request(ATTEST, &[]), None);
        executor.assert_exit(false);
    }
}
