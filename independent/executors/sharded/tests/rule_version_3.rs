//! Covers rule version 3: V27 to V30, X4 and X10.

mod support;

use sha2::{Digest, Sha256};
use support::Executor;

const EXECUTE_V1: u8 = 4;
const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const APPLY_V2: u8 = 7;
const EXECUTE_V2: u8 = 8;
const EXECUTE_V3: u8 = 9;

const MEMBER_ACCOUNT: u8 = 0;
/// Belongs to member 1, which has not admitted it.
const CUSTOMER_ACCOUNT: u8 = 1;
const EXPIRY_HEIGHT: u8 = 10;
/// The Ed25519 base point, which is usable (V18).
const KEY: [u8; 32] = {
    let mut key = [0x66; 32];
    key[0] = 0x58;
    key
};

type Body = [u8; 112];

/// Encodes two accounts with a balance of 100 each, at height 0.
fn encode_checkpoint(format_version: u8) -> Vec<u8> {
    let mut checkpoint = [&b"QLEDGERC"[..], &[format_version], &[0; 15], &[2]].concat();
    checkpoint.resize(4096, 0);
    checkpoint[40] = if format_version == 1 { 0 } else { 200 };
    for attributes in [0u16, 1] {
        checkpoint.extend([&KEY[..], &100u64.to_le_bytes(), &[0; 6], &attributes.to_le_bytes()].concat());
    }
    checkpoint
}

fn start_executor(hello_version: u32, format_version: u8) -> Executor {
    let (executor, state_root) =
        Executor::start_with_checkpoint(hello_version, 2, &[0; 32], &encode_checkpoint(format_version));
    assert!(state_root.is_some());
    executor
}

/// `reference` is the first byte of the body's reference.
fn encode_body(version: u8, kind: u8, from: u8, to: u8, value: u64, reference: u8) -> Body {
    let mut body = [0; 112];
    body[..5].copy_from_slice(&[version, kind, if version == 2 { EXPIRY_HEIGHT } else { 0 }, 0, from]);
    body[8..16].copy_from_slice(&value.to_le_bytes());
    body[48..80].copy_from_slice(&KEY);
    (body[16], body[32], body[80]) = (EXPIRY_HEIGHT, reference, to);
    body
}

fn encode_transfer(version: u8, reference: u8) -> Body {
    encode_body(version, 1, MEMBER_ACCOUNT, CUSTOMER_ACCOUNT, 1, reference)
}

fn encode_freeze(value: u64, reference: u8) -> Body {
    encode_body(2, 7, MEMBER_ACCOUNT, CUSTOMER_ACCOUNT, value, reference)
}

fn encode_block(request_type: u8, height: u64, bodies: &[Body]) -> Vec<u8> {
    let settings = [100, 0, u32::MAX, 1, MEMBER_ACCOUNT.into(), 0].map(u32::to_le_bytes);
    let settings = if request_type == EXECUTE_V1 { &[] } else { settings.as_flattened() };
    let body_count = (bodies.len() as u32).to_le_bytes();
    [&height.to_le_bytes()[..], &[0; 8], &[1], &body_count, settings, bodies.as_flattened()].concat()
}

fn execute_and_discard(executor: &mut Executor, request_type: u8, height: u64, bodies: &[Body]) -> Vec<u8> {
    let reply = executor.send_request(request_type, &encode_block(request_type, height, bodies)).unwrap();
    executor.send_request(DISCARD, &[]).unwrap();
    reply
}

fn execute_and_commit(executor: &mut Executor, request_type: u8, height: u64, bodies: &[Body]) -> Vec<u8> {
    let reply = executor.send_request(request_type, &encode_block(request_type, height, bodies)).unwrap();
    executor.send_request(COMMIT, &[]).unwrap();
    reply
}

/// Returns the receipts and changes of a reply of type 8 or 9 that has no hold changes.
fn split_outputs(reply: &[u8]) -> (&[[u8; 104]], &[[u8; 52]]) {
    let receipt_count = u32::from_le_bytes(reply[128..132].try_into().unwrap()) as usize;
    let (receipts, changes) = reply[140..].split_at(104 * receipt_count);
    (receipts.as_chunks().0, changes.as_chunks().0)
}

fn list_statuses(reply: &[u8]) -> Vec<u8> {
    split_outputs(reply).0.iter().map(|receipt| receipt[49]).collect()
}

#[test]
fn test_bug_105_version_1_body_with_any_nonzero_reference_byte_is_skipped() {
    let mut executor = start_executor(3, 1);
    let empty_reply = execute_and_discard(&mut executor, EXECUTE_V3, 1, &[]);
    for (kind, value) in [(1, 1), (2, 1), (3, 0)] {
        let mut body = encode_body(1, kind, MEMBER_ACCOUNT, CUSTOMER_ACCOUNT, value, 0);
        if kind != 1 {
            body[80..].copy_from_slice(&KEY);
        }
        assert_eq!(list_statuses(&execute_and_discard(&mut executor, EXECUTE_V3, 1, &[body])), [0]);
        for offset in 32..48 {
            let mut body = body;
            body[offset] = 1;
            let reply = execute_and_discard(&mut executor, EXECUTE_V3, 1, &[body]);
            assert_eq!(reply, empty_reply, "kind {kind}, offset {offset}");
            assert_eq!(list_statuses(&execute_and_discard(&mut executor, EXECUTE_V2, 1, &[body])), [0]);
            let reply = execute_and_discard(&mut executor, EXECUTE_V1, 1, &[body]);
            let (receipt_count, status) = (reply[96], reply[104 + 49]);
            assert_eq!((receipt_count, status), (1, 0));
        }
    }
    executor.assert_exit_code(0);
}

#[test]
fn test_bug_105_only_unique_bodies_check_and_consume_the_zero_reference() {
    let mut executor = start_executor(3, 2);
    let bodies = [(1, 1), (2, 2), (1, 3), (2, 4)]
        .map(|(version, amount)| encode_body(version, 1, MEMBER_ACCOUNT, CUSTOMER_ACCOUNT, amount, 0));
    assert_eq!(list_statuses(&execute_and_commit(&mut executor, EXECUTE_V3, 1, &bodies)), [0, 0, 0, 10]);
    executor.assert_exit_code(0);
}

#[test]
fn test_bug_105_skipped_body_separates_legs() {
    let mut legs = [0, 1].map(|leg_index| {
        let mut leg = encode_body(2, 14, MEMBER_ACCOUNT, CUSTOMER_ACCOUNT, 1, leg_index);
        (leg[84], leg[86]) = (leg_index, 2);
        leg
    });
    let group_hash = Sha256::digest([&[0x20], &legs[0][..88], &legs[1][..88]].concat());
    legs.iter_mut().for_each(|leg| leg[88..].copy_from_slice(&group_hash[..24]));
    let mut executor = start_executor(3, 2);
    let reply = execute_and_discard(&mut executor, EXECUTE_V3, 1, &[encode_transfer(1, 9), legs[0], legs[1]]);
    assert_eq!(list_statuses(&reply), [0, 0]);
    let reply = execute_and_discard(&mut executor, EXECUTE_V3, 1, &[legs[0], encode_transfer(1, 9), legs[1]]);
    assert!(list_statuses(&reply).is_empty());
    executor.assert_exit_code(0);
}

#[test]
fn test_bug_115_allowed_freeze_values_depend_on_the_rule_version() {
    let mut executor = start_executor(3, 2);
    let empty_reply = execute_and_discard(&mut executor, EXECUTE_V2, 1, &[]);
    for (request_type, allowed_values) in [(EXECUTE_V3, &[0, 1, 2, 3, 4, 6, 8, 9][..]), (EXECUTE_V2, &[0, 1, 2, 3])] {
        for value in (0..=32).chain([0x104, 0x1_0004, 0x1_0000_0004, u64::MAX]) {
            let reply = execute_and_discard(&mut executor, request_type, 1, &[encode_freeze(value, 1)]);
            assert_eq!(reply != empty_reply, allowed_values.contains(&value), "type {request_type}, value {value}");
        }
    }
    executor.assert_exit_code(0);
}

#[test]
fn test_bug_115_freeze_keeps_the_masked_flag() {
    let mut executor = start_executor(3, 2);
    for prior_flags in 0..4u16 {
        let (debits, credits) = (prior_flags & 1, prior_flags & 2);
        for (value, expected_flags) in
            [(0u16, 0), (1, 1), (2, 2), (3, 3), (4, debits), (6, debits | 2), (8, credits), (9, credits | 1)]
        {
            let bodies = [encode_freeze(prior_flags.into(), 1), encode_freeze(value.into(), 2)];
            let reply = execute_and_discard(&mut executor, EXECUTE_V3, 1, &bodies);
            let (receipts, changes) = split_outputs(&reply);
            let expected_attributes = 0x8001 | expected_flags << 12;
            assert_eq!(changes[1][50..], expected_attributes.to_le_bytes(), "flags {prior_flags}, value {value}");
            assert_eq!((changes[0][44], changes[1][44]), (2, 2), "entry counts");
            assert_eq!(receipts[1][52..54], value.to_le_bytes(), "detail");
        }
    }
    executor.assert_exit_code(0);
}

#[test]
fn test_bug_115_kept_flag_from_version_2_rejects_transfers() {
    let mut executor = start_executor(3, 2);
    execute_and_commit(&mut executor, EXECUTE_V2, 1, &[encode_freeze(1, 1)]);
    let debit = encode_body(2, 1, CUSTOMER_ACCOUNT, MEMBER_ACCOUNT, 1, 1);
    let reply = execute_and_commit(&mut executor, EXECUTE_V3, 2, &[encode_freeze(6, 2), debit, encode_transfer(2, 3)]);
    assert_eq!(list_statuses(&reply), [0, 12, 13]);
    executor.assert_exit_code(0);
}

#[test]
fn test_bug_115_rejected_freeze_has_the_mask_in_its_detail() {
    let mut executor = start_executor(3, 2);
    let unauthorized_freeze = encode_body(2, 7, CUSTOMER_ACCOUNT, CUSTOMER_ACCOUNT, 9, 1);
    let reply = execute_and_commit(&mut executor, EXECUTE_V3, 1, &[unauthorized_freeze]);
    let (receipts, changes) = split_outputs(&reply);
    assert_eq!((receipts[0][49], receipts[0][52], changes.len()), (15, 9, 0));
    executor.assert_exit_code(0);
}

#[test]
fn test_upgrade_from_version_1_is_undone_by_discard_and_kept_by_commit() {
    let mut executor = start_executor(3, 1);
    let bodies = [encode_transfer(1, 0), encode_transfer(2, 1)];
    let version_1_reply = execute_and_discard(&mut executor, EXECUTE_V1, 1, &bodies);
    execute_and_discard(&mut executor, EXECUTE_V3, 1, &bodies);
    assert_eq!(execute_and_discard(&mut executor, EXECUTE_V1, 1, &bodies), version_1_reply);
    let version_2_reply = execute_and_discard(&mut executor, EXECUTE_V2, 1, &bodies);
    assert_eq!(execute_and_commit(&mut executor, EXECUTE_V3, 1, &bodies), version_2_reply);
    assert_eq!(executor.send_request(EXECUTE_V1, &encode_block(EXECUTE_V1, 2, &[])), None);
    executor.assert_exit_code(1);
}

#[test]
fn test_upgrade_from_version_1_fails_on_supply_overflow() {
    let mut checkpoint = encode_checkpoint(1);
    checkpoint[4096 + 32..][..8].fill(0xFF);
    let (mut executor, state_root) = Executor::start_with_checkpoint(3, 1, &[0; 32], &checkpoint);
    assert!(state_root.is_some());
    assert_eq!(executor.send_request(EXECUTE_V3, &encode_block(EXECUTE_V3, 1, &[])), None);
    executor.assert_exit_code(1);
}

#[test]
fn test_upgrade_from_version_2_leaves_a_state_of_version_2() {
    let (mut executor, mut version_2_executor) = (start_executor(3, 2), start_executor(2, 2));
    for (height, request_type) in [(1, EXECUTE_V2), (2, EXECUTE_V3), (3, EXECUTE_V2), (4, EXECUTE_V3)] {
        let hold = encode_body(2, 11, CUSTOMER_ACCOUNT, MEMBER_ACCOUNT, 1, height);
        let mut bodies = vec![encode_transfer(2, height), hold];
        if request_type == EXECUTE_V2 {
            bodies.extend([encode_transfer(1, height), encode_freeze(9, 100 + height)]);
        }
        let expected_reply = execute_and_commit(&mut version_2_executor, EXECUTE_V2, height.into(), &bodies);
        assert_eq!(execute_and_commit(&mut executor, request_type, height.into(), &bodies), expected_reply);
    }
    let write_set = [5, 0, 0, 0].map(u64::to_le_bytes).concat();
    let expected_root = version_2_executor.send_request(APPLY_V2, &write_set).unwrap();
    assert_eq!(executor.send_request(APPLY_V2, &write_set), Some(expected_root));
    executor.assert_exit_code(0);
    version_2_executor.assert_exit_code(0);
}

#[test]
fn test_type_9_fails_after_hello_with_version_1_or_2() {
    for hello_version in [1, 2] {
        let mut executor = start_executor(hello_version, 1);
        assert_eq!(executor.send_request(EXECUTE_V3, &encode_block(EXECUTE_V3, 1, &[])), None);
        executor.assert_exit_code(1);
    }
}

#[test]
fn test_checkpoint_format_version_3_is_invalid() {
    let (executor, state_root) = Executor::start_with_checkpoint(3, 1, &[0; 32], &encode_checkpoint(3));
    assert_eq!(state_root, None);
    executor.assert_exit_code(1);
}
