//! Rule version 3 (V27 to V30) and its requests (X4, X10).

mod common;

use common::{Executor, FAILURE, IMPORT};
use ring::digest::{SHA256, digest};

const EXECUTE: u8 = 4;
const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const APPLY_2: u8 = 7;
const EXECUTE_2: u8 = 8;
const EXECUTE_3: u8 = 9;

const TRANSFER: u8 = 1;
const OPEN_ACCOUNT: u8 = 2;
const ROTATE_KEY: u8 = 3;
const FREEZE: u8 = 7;
const LEG: u8 = 14;

const MEMBER_ID: u16 = 1;
const ADMITTED: u16 = 1 << 15;

type Body = [u8; 112];

/// Encodes a body from account 0 whose `target` is account 1. `reference` is little-endian.
fn encode_body(version: u8, kind: u8, value: u64, reference: u128) -> Body {
    let mut body = [0; 112];
    body[..3].copy_from_slice(&[version, kind, if version == 1 { 0 } else { 100 }]);
    body[8..16].copy_from_slice(&value.to_le_bytes());
    body[16] = 100;
    body[32..48].copy_from_slice(&reference.to_le_bytes());
    body[80] = 1;
    body
}

/// Encodes an execute request with outputs. Account 0 is the account of the only member.
fn encode_block(request_type: u8, height: u64, bodies: &[Body]) -> Vec<u8> {
    let settings = [1024, 0, u32::MAX, 1, 0, 0].map(u32::to_le_bytes);
    let settings = if request_type == EXECUTE { &[] } else { settings.as_flattened() };
    let body_count = (bodies.len() as u32).to_le_bytes();
    [&height.to_le_bytes()[..], &[0; 8], &[1], &body_count, settings, bodies.as_flattened()].concat()
}

/// Imports two accounts at height 0, the second with `attributes`. Returns the reply's type.
fn import_accounts(executor: &mut Executor, format_version: u8, balance: u64, attributes: u16) -> u8 {
    let mut bytes = b"QLEDGERC".to_vec();
    bytes.resize(4096, 0);
    (bytes[8], bytes[24]) = (format_version, 2);
    if format_version > 1 {
        bytes[40..48].copy_from_slice(&(2 * balance).to_le_bytes());
    }
    for attributes in [0, attributes] {
        bytes.extend([&[0; 32][..], &balance.to_le_bytes(), &[0; 6], &attributes.to_le_bytes()].concat());
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    executor.send_request(IMPORT, file.path().to_str().unwrap().as_bytes()).0
}

fn spawn_executor(format_version: u8, attributes: u16) -> Executor {
    let mut executor = Executor::spawn_process(3, 1, &[0; 32]);
    assert_eq!(import_accounts(&mut executor, format_version, 1000, attributes), IMPORT);
    executor
}

/// The reply to a request of type 8 or 9 (X9).
#[derive(Debug, PartialEq)]
struct ExecuteReply(Vec<u8>);

impl ExecuteReply {
    fn get_receipts(&self) -> &[[u8; 104]] {
        let receipt_count = u32::from_le_bytes(self.0[128..132].try_into().unwrap());
        &self.0[140..].as_chunks().0[..receipt_count as usize]
    }

    fn get_changes(&self) -> &[[u8; 52]] {
        self.0[140 + size_of_val(self.get_receipts())..].as_chunks().0
    }

    fn get_statuses(&self) -> Vec<u8> {
        self.get_receipts().iter().map(|receipt| receipt[49]).collect()
    }
}

/// Executes a block, then sends `outcome`, which is `COMMIT` or `DISCARD`.
fn execute_block(executor: &mut Executor, request_type: u8, height: u64, bodies: &[Body], outcome: u8) -> ExecuteReply {
    let (reply_type, reply) = executor.send_request(request_type, &encode_block(request_type, height, bodies));
    assert_eq!(reply_type, request_type, "{}", String::from_utf8_lossy(&reply));
    assert_eq!(executor.send_request(outcome, &[]), (outcome, vec![]));
    ExecuteReply(reply)
}

/// Executes and discards a block at height 1.
fn simulate_block(executor: &mut Executor, request_type: u8, bodies: &[Body]) -> ExecuteReply {
    execute_block(executor, request_type, 1, bodies, DISCARD)
}

fn assert_execute_failure(mut executor: Executor, request_type: u8, height: u64, expected_message: &str) {
    let (reply_type, reply) = executor.send_request(request_type, &encode_block(request_type, height, &[]));
    assert_eq!(reply_type, FAILURE);
    let message = String::from_utf8(reply).unwrap();
    assert!(message.contains(expected_message), "message {message:?} does not contain {expected_message:?}");
    assert!(!executor.wait_for_exit().success());
}

#[test]
fn test_bug_105_skips_version_1_body_with_nonzero_reference() {
    let executor = &mut spawn_executor(1, 0);
    let empty_reply = simulate_block(executor, EXECUTE_3, &[]);
    for (kind, value) in [(TRANSFER, 1), (OPEN_ACCOUNT, 1), (ROTATE_KEY, 0)] {
        for byte_index in 0..16 {
            let bodies = [encode_body(1, kind, value, 1 << (8 * byte_index))];
            assert_eq!(simulate_block(executor, EXECUTE_3, &bodies), empty_reply, "kind {kind}, byte {byte_index}");
            assert_eq!(simulate_block(executor, EXECUTE_2, &bodies).get_receipts().len(), 1);
            assert_eq!(simulate_block(executor, EXECUTE, &bodies).0[96..100], 1u32.to_le_bytes());
        }
    }
}

#[test]
fn test_bug_105_executes_zero_reference_without_payment_id() {
    let executor = &mut spawn_executor(2, 0);
    let bodies = [(1, 1, 0), (2, 2, 0), (1, 3, 0), (2, 4, 0), (2, 5, 7), (2, 6, 7)]
        .map(|(version, amount, reference)| encode_body(version, TRANSFER, amount, reference));
    let reply = simulate_block(executor, EXECUTE_3, &bodies);
    assert_eq!(reply.get_statuses(), [0, 0, 0, 10, 0, 10]);
    assert_eq!(reply, simulate_block(executor, EXECUTE_2, &bodies));
}

#[test]
fn test_bug_105_skips_legs_separated_by_skipped_body() {
    let executor = &mut spawn_executor(2, 0);
    let mut legs = [0, 1].map(|leg_index| {
        let mut leg = encode_body(2, LEG, 1, u128::from(leg_index));
        (leg[84], leg[86]) = (leg_index, 2);
        leg
    });
    let group_hash = digest(&SHA256, &[&[0x20], &legs[0][..88], &legs[1][..88]].concat());
    legs.iter_mut().for_each(|leg| leg[88..].copy_from_slice(&group_hash.as_ref()[..24]));
    let skipped_body = encode_body(1, TRANSFER, 1, 7);
    assert_eq!(simulate_block(executor, EXECUTE_3, &[skipped_body, legs[0], legs[1]]).get_statuses(), [0, 0]);
    assert!(simulate_block(executor, EXECUTE_3, &[legs[0], skipped_body, legs[1]]).get_receipts().is_empty());
}

#[test]
fn test_bug_115_applies_freeze_mask() {
    for flags in 0..4 {
        let executor = &mut spawn_executor(2, MEMBER_ID | flags << 12);
        let masked_cases = [(4, flags & 1), (6, flags | 2), (8, flags & 2), (9, flags | 1)];
        for (value, expected_flags) in [[(0, 0), (1, 1), (2, 2), (3, 3)], masked_cases].concat() {
            let reply = simulate_block(executor, EXECUTE_3, &[encode_body(2, FREEZE, value, 1)]);
            assert_eq!(reply.get_statuses(), [0]);
            assert_eq!(reply.get_receipts()[0][52..54], [value as u8, 0]);
            let (changes, expected_attributes) = (reply.get_changes(), MEMBER_ID | ADMITTED | expected_flags << 12);
            assert_eq!(changes[1][50..], expected_attributes.to_le_bytes(), "flags {flags}, value {value}");
            changes.iter().for_each(|change| assert_eq!(change[44..50], [1, 0, 0, 0, 0, 0], "entry_count"));
        }
    }
}

#[test]
fn test_bug_115_keeps_flag_written_in_same_block() {
    let bodies = [encode_body(2, FREEZE, 9, 1), encode_body(2, FREEZE, 6, 2)];
    let reply = simulate_block(&mut spawn_executor(2, MEMBER_ID), EXECUTE_3, &bodies);
    assert_eq!(reply.get_changes()[1][50..], (MEMBER_ID | ADMITTED | 3 << 12).to_le_bytes());
}

#[test]
fn test_bug_115_skips_malformed_freeze_values() {
    let executor = &mut spawn_executor(2, MEMBER_ID);
    let empty_reply = simulate_block(executor, EXECUTE_2, &[]);
    for value in (4..=32).chain([1 << 8 | 4, 1 << 16 | 6, 1 << 32 | 8, 1 << 63 | 9, u64::MAX]) {
        let bodies = [encode_body(2, FREEZE, value, 1)];
        assert_eq!(simulate_block(executor, EXECUTE_2, &bodies), empty_reply, "value {value}");
        if ![4, 6, 8, 9].contains(&value) {
            assert_eq!(simulate_block(executor, EXECUTE_3, &bodies), empty_reply, "value {value}");
        }
    }
}

#[test]
fn test_bug_115_reports_mask_of_rejected_freeze() {
    let reply = simulate_block(&mut spawn_executor(2, 0), EXECUTE_3, &[encode_body(2, FREEZE, 9, 1)]);
    assert_eq!(reply.get_statuses(), [18]);
    assert_eq!(reply.get_receipts()[0][52..54], [9, 0]);
    assert!(reply.get_changes().is_empty());
}

#[test]
fn rejects_unusable_key() {
    // The `target` encodes the identity point (V18).
    let reply = simulate_block(&mut spawn_executor(2, 0), EXECUTE_3, &[encode_body(2, ROTATE_KEY, 0, 1)]);
    assert_eq!(reply.get_statuses(), [11]);
}

#[test]
fn upgrades_version_1_state_only_on_commit() {
    let (mut executor, bodies) = (spawn_executor(1, 0), [encode_body(1, TRANSFER, 1, 0)]);
    let version_1_reply = simulate_block(&mut executor, EXECUTE, &bodies);
    let version_2_reply = simulate_block(&mut executor, EXECUTE_2, &bodies);
    assert_eq!(simulate_block(&mut executor, EXECUTE_3, &bodies), version_2_reply);
    assert_eq!(simulate_block(&mut executor, EXECUTE, &bodies), version_1_reply);
    assert_eq!(execute_block(&mut executor, EXECUTE_3, 1, &bodies, COMMIT), version_2_reply);
    assert_execute_failure(executor, EXECUTE, 2, "no request of rule version 1");
}

#[test]
fn fails_upgrade_on_supply_overflow() {
    let mut executor = Executor::spawn_process(3, 1, &[0; 32]);
    assert_eq!(import_accounts(&mut executor, 1, 1 << 63, 0), IMPORT);
    assert_execute_failure(executor, EXECUTE_3, 1, "cannot upgrade");
}

#[test]
fn interleaves_versions_2_and_3() {
    let (mut executor, mut replica) = (spawn_executor(2, MEMBER_ID), spawn_executor(2, MEMBER_ID));
    for (height, request_type) in (1..).zip([EXECUTE_2, EXECUTE_3, EXECUTE_2, EXECUTE_3]) {
        let bodies = [encode_body(2, TRANSFER, height, 0), encode_body(2, FREEZE, height % 4, height.into())];
        let expected_reply = execute_block(&mut replica, EXECUTE_2, height, &bodies, COMMIT);
        assert_eq!(execute_block(&mut executor, request_type, height, &bodies, COMMIT), expected_reply);
    }
}

#[test]
fn applies_write_set_after_version_3_block() {
    let executor = &mut spawn_executor(2, 0);
    execute_block(executor, EXECUTE_3, 1, &[], COMMIT);
    let reply = execute_block(executor, EXECUTE_3, 2, &[encode_body(1, TRANSFER, 1, 0)], DISCARD);
    let (heights, counts) = ([2, 0].map(u64::to_le_bytes), [2, 1, 0, 0].map(u32::to_le_bytes));
    let (changes, id) = (reply.get_changes().as_flattened(), &reply.get_receipts()[0][..32]);
    let request = [heights.as_flattened(), counts.as_flattened(), changes, id].concat();
    assert_eq!(executor.send_request(APPLY_2, &request), (APPLY_2, reply.0[..32].to_vec()));
}

#[test]
fn rejects_type_9_after_hello_with_lower_version() {
    for version in [1, 2] {
        let mut executor = Executor::spawn_process(version, 1, &[0; 32]);
        assert_eq!(import_accounts(&mut executor, 1, 1000, 0), IMPORT);
        assert_execute_failure(executor, EXECUTE_3, 1, &format!("type 9 after hello with version {version}"));
    }
}

#[test]
fn rejects_checkpoint_format_version_3() {
    let mut executor = Executor::spawn_process(3, 1, &[0; 32]);
    assert_eq!(import_accounts(&mut executor, 3, 1000, 0), FAILURE);
    assert!(!executor.wait_for_exit().success());
}
