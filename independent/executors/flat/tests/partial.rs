//! Compares a partial state that stacks large blocks on several threads with a full one that commits each at once.

#[path = "common/accounts.rs"]
mod accounts;
mod common;

use std::collections::VecDeque;

use accounts::Accounts;
use common::{Executor, FAILURE, IMPORT};

const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const EXECUTE_4: u8 = 11;
const EXECUTE_PARTIAL: u8 = 13;
const ACCOUNT_COUNT: usize = 60_003;
/// Only multiples of this id create holds, and every witness has them for the releases (X14).
const HOLD_SENDER_STEP: u64 = 301;

fn draw_number(state: &mut u64, limit: u64) -> u64 {
    *state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
    (*state >> 32) % limit
}

fn get_time_ms(height: u64) -> u64 {
    1_000_000 + 700 * height
}

/// Returns transfers, holds and openings. Many reuse the payment id of a bucket that is open, sealed or removed.
fn create_bodies(state: &mut u64, height: u64, account_count: usize) -> Vec<[u8; 112]> {
    let body_count = [0, 20, 300, 1500][draw_number(state, 4) as usize];
    let create_body = |_| {
        let mut body = [0; 112];
        body[..2].copy_from_slice(&[4, [2, 11, 1, 1, 1, 1][draw_number(state, 6) as usize]]);
        let step = if body[1] == 11 { HOLD_SENDER_STEP } else { 20 };
        body[4..8].copy_from_slice(&((draw_number(state, ACCOUNT_COUNT as u64) / step * step) as u32).to_le_bytes());
        body[8] = draw_number(state, 9) as u8;
        body[16..24].copy_from_slice(&(get_time_ms(height) - draw_number(state, 1500)).to_le_bytes());
        body[80..84].copy_from_slice(&(draw_number(state, account_count as u64 + 99) as u32).to_le_bytes());
        if body[1] == 11 {
            body[84..92].copy_from_slice(&get_time_ms(height + draw_number(state, 4)).to_le_bytes());
        }
        body
    };
    (0..body_count).map(create_body).collect()
}

fn encode_block(height: u64, bodies: &[[u8; 112]]) -> Vec<u8> {
    let header = [height, get_time_ms(height)].map(u64::to_le_bytes);
    let settings = [bodies.len() as u32, 1500, u32::MAX, u32::MAX, 0, u32::MAX, 0, 1, 0, 0].map(u32::to_le_bytes);
    [header.as_flattened(), &[1], settings.as_flattened(), bodies.as_flattened()].concat()
}

fn import_state(accounts: &Accounts, is_partial: bool) -> Executor {
    let (file, mut executor) = (accounts.write_checkpoint(is_partial), Executor::spawn_process(4, 4, &[0; 32]));
    assert_eq!(executor.send_request(IMPORT, file.path().to_str().unwrap().as_bytes()).0, IMPORT);
    executor
}

#[test]
fn stacked_blocks_match_full_state() {
    let mut committed = Accounts::new(ACCOUNT_COUNT);
    let (mut full, mut partial) = (import_state(&committed, false), import_state(&committed, true));
    let (mut state, mut height, mut pending) = (1, 0, VecDeque::<(Vec<u8>, Vec<u8>, Accounts)>::new());
    while height < 80 {
        // The upgrade must be committed before the next block.
        let max_pending_count = if height == 0 { 1 } else { 8 };
        match draw_number(&mut state, 8) {
            0..4 if pending.len() < max_pending_count => {
                let mut accounts = pending.back().map_or(&committed, |block| &block.2).clone();
                let block_height = height + pending.len() as u64 + 1;
                let bodies = create_bodies(&mut state, block_height, accounts.count);
                let request = encode_block(block_height, &bodies);
                let witness = accounts.encode_witness(&bodies, (0..ACCOUNT_COUNT).step_by(HOLD_SENDER_STEP as usize));
                let (reply_type, reply) = partial.send_request(EXECUTE_PARTIAL, &[&request[..], &witness].concat());
                assert_eq!(reply_type, EXECUTE_PARTIAL, "{}", String::from_utf8_lossy(&reply));
                accounts.apply_reply(&reply);
                pending.push_back((request, reply, accounts));
            }
            4 => {
                for _ in 0..draw_number(&mut state, pending.len() as u64 + 1) {
                    assert_eq!(partial.send_request(DISCARD, &[]).0, DISCARD);
                    pending.pop_back();
                }
            }
            _ if pending.len() >= max_pending_count / 2 => {
                let Some((request, reply, accounts)) = pending.pop_front() else { continue };
                (committed, height) = (accounts, height + 1);
                assert!(full.send_request(EXECUTE_4, &request).1 == reply, "the replies differ at height {height}");
                assert_eq!([&mut full, &mut partial].map(|executor| executor.send_request(COMMIT, &[]).0), [COMMIT; 2]);
            }
            _ => {}
        }
    }
    assert!(committed.count > ACCOUNT_COUNT + 128, "account_count {} fills no new branch", committed.count);
    assert!(full.wait_for_exit().success() && partial.wait_for_exit().success());
}

#[test]
fn corrupt_proof_in_large_witness_is_failure() {
    let accounts = Accounts::new(ACCOUNT_COUNT);
    let witness = accounts.encode_witness(&[], 0..ACCOUNT_COUNT);
    for offset in [witness.len() / 100, witness.len() / 2, witness.len() - 1] {
        let (mut executor, mut witness) = (import_state(&accounts, true), witness.clone());
        witness[offset] ^= 1;
        let (reply_type, message) = executor.send_request(EXECUTE_PARTIAL, &[encode_block(1, &[]), witness].concat());
        assert_eq!(reply_type, FAILURE, "offset {offset}");
        assert!(String::from_utf8_lossy(&message).contains("does not give its root"), "offset {offset}");
    }
}

/// The account counts end in each leaf of a branch. A panic would abort the process without a reply.
#[test]
fn mutated_witness_is_failure() {
    let mut state = 1;
    for account_count in (1..200).step_by(7).flat_map(|count| [count; 8]) {
        let accounts = Accounts::new(account_count);
        let ids = [(); 3].map(|()| draw_number(&mut state, account_count as u64) as usize);
        let mut witness = accounts.encode_witness(&[], ids);
        // Most mutations are in the entries.
        let limit = [9, 4 + 5 * witness[0] as usize, witness.len()][draw_number(&mut state, 3) as usize];
        let offset = draw_number(&mut state, limit as u64) as usize;
        match draw_number(&mut state, 6) {
            0 => witness.truncate(offset),
            1 => witness.push(0),
            _ => witness[offset] ^= 1 << draw_number(&mut state, 8),
        }
        let mut executor = import_state(&accounts, true);
        let (reply_type, _) = executor.send_request(EXECUTE_PARTIAL, &[&encode_block(1, &[])[..], &witness].concat());
        assert_eq!((reply_type, executor.wait_for_exit().code()), (FAILURE, Some(1)), "account_count {account_count}");
    }
}
