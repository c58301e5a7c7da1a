//! Tests rule version 3 (V27 to V30, X10) through the protocol.

mod common;

use common::Executor;

const COMMIT: u8 = 5;
const DISCARD: u8 = 6;
const EXECUTE: u8 = 4;
const EXECUTE_2: u8 = 8;
const EXECUTE_3: u8 = 9;
const BALANCE: u64 = 1000;
const NOT_AUTHORIZED: u8 = 15;
/// The attributes of an admitted, unfrozen account of member 1.
const ADMITTED_ATTRIBUTES: u16 = 0x8001;

type Body = [u8; 112];

/// Encodes two accounts with zero keys at height 0. Account 1 belongs to member 1, whose authority is account 0.
fn encode_checkpoint(format_version: u8, balance: u64) -> Vec<u8> {
    let mut checkpoint = b"QLEDGERC".to_vec();
    checkpoint.resize(4096, 0);
    (checkpoint[8], checkpoint[24]) = (format_version, 2);
    if format_version > 1 {
        checkpoint[40..48].copy_from_slice(&(2 * balance).to_le_bytes());
    }
    for member in [0, 1] {
        checkpoint.extend([0, 0, 0, 0, balance, member << 48].map(u64::to_le_bytes).as_flattened());
    }
    checkpoint
}

fn start_executor(format_version: u8, balance: u64) -> Executor {
    let mut executor = Executor::start_process(3, &[7; 32], 1);
    executor.import_checkpoint(&encode_checkpoint(format_version, balance)).unwrap();
    executor
}

/// Encodes a body from account 0 with a zero reference. A transfer pays 1 to account 1.
fn encode_version_1_body(kind: u8) -> Body {
    let mut body = [0; 112];
    (body[0], body[1], body[8], body[16], body[80]) = (1, kind, u8::from(kind != 3), 10, 1);
    body
}

/// Encodes a freeze of account 1 by account 0.
fn encode_freeze(value: u64, reference: u8) -> Body {
    let mut body = [0; 112];
    (body[0], body[1], body[2], body[16], body[32], body[80]) = (2, 7, 10, 10, reference, 1);
    body[8..16].copy_from_slice(&value.to_le_bytes());
    body
}

fn execute_block(executor: &mut Executor, request_type: u8, height: u64, bodies: &[Body]) -> Option<Vec<u8>> {
    let mut request = [&height.to_le_bytes()[..], &[0; 8], &[1], &(bodies.len() as u32).to_le_bytes()].concat();
    if request_type != EXECUTE {
        // `max_lifetime`, `hold_quota`, `issuer`, `member_count`, and member 1's `account` and `account_quota`.
        request.extend([100, 0, u32::MAX, 1, 0, 0].map(u32::to_le_bytes).as_flattened());
    }
    request.extend(bodies.as_flattened());
    executor.send_request(request_type, &request)
}

/// A reply of type 8 or 9 with outputs (X9).
#[derive(Debug, PartialEq)]
struct ExecuteReply(Vec<u8>);

impl ExecuteReply {
    fn get_receipts(&self) -> &[[u8; 104]] {
        let receipt_count = u32::from_le_bytes(self.0[128..132].try_into().unwrap());
        &self.0[140..].as_chunks().0[..receipt_count as usize]
    }

    fn list_statuses_and_details(&self) -> Vec<(u8, u64)> {
        let decode_receipt = |receipt: &[u8; 104]| (receipt[49], u16::from_le_bytes([receipt[52], receipt[53]]).into());
        self.get_receipts().iter().map(decode_receipt).collect()
    }

    /// Returns the attributes and the entry count of each changed account.
    fn list_changes(&self) -> Vec<(u16, u64)> {
        let changes = self.0[140 + 104 * self.get_receipts().len()..].chunks(52);
        let entry_words = changes.map(|change| u64::from_le_bytes(change[44..].try_into().unwrap()));
        entry_words.map(|word| ((word >> 48) as u16, word & (u64::MAX >> 16))).collect()
    }
}

/// Executes `bodies` at height 1 and discards the block.
fn simulate_block(executor: &mut Executor, request_type: u8, bodies: &[Body]) -> ExecuteReply {
    let reply = execute_block(executor, request_type, 1, bodies).unwrap();
    executor.send_request(DISCARD, &[]).unwrap();
    ExecuteReply(reply)
}

#[test]
fn test_bug_105_skips_version_1_body_with_any_nonzero_reference_byte() {
    let mut executor = start_executor(2, BALANCE);
    let empty_block_reply = simulate_block(&mut executor, EXECUTE_3, &[]);
    for kind in 1..=3 {
        for offset in 32..48 {
            let mut body = encode_version_1_body(kind);
            body[offset] = 1;
            let reply = simulate_block(&mut executor, EXECUTE_3, &[body]);
            assert_eq!(reply, empty_block_reply, "kind {kind}, offset {offset}");
            assert_eq!(simulate_block(&mut executor, EXECUTE_2, &[body]).get_receipts().len(), 1);
        }
    }
    executor.assert_exit(true);
}

#[test]
fn test_bug_105_executes_zero_reference_without_payment_id() {
    let mut executor = start_executor(2, BALANCE);
    let mut bodies = [encode_version_1_body(1), encode_freeze(0, 0), encode_version_1_body(1), encode_freeze(0, 1)];
    bodies[2][8] = 2; // A different amount gives a different transaction hash.
    let reply = simulate_block(&mut executor, EXECUTE_3, &bodies);
    assert_eq!(reply.list_statuses_and_details(), [(0, 0); 4]);
    assert_eq!(reply, simulate_block(&mut executor, EXECUTE_2, &bodies));
    executor.assert_exit(true);
}

#[test]
fn test_bug_115_keeps_masked_flag_from_earlier_body() {
    // Each `value`, and the expected freeze bits for the initial freeze bits 0 to 3.
    let masked_cases = [(4, [0, 1, 0, 1]), (6, [2, 3, 2, 3]), (8, [0, 0, 2, 2]), (9, [1, 1, 3, 3])];
    let unmasked_cases = [(0, [0; 4]), (1, [1; 4]), (2, [2; 4]), (3, [3; 4])];
    let mut executor = start_executor(2, BALANCE);
    for (value, expected_flags) in [masked_cases, unmasked_cases].concat() {
        for (initial_flags, expected_flags) in (0..).zip(expected_flags) {
            let bodies = [encode_freeze(initial_flags, 1), encode_freeze(value, 2)];
            let reply = simulate_block(&mut executor, EXECUTE_3, &bodies);
            assert_eq!(reply.list_statuses_and_details(), [(0, initial_flags), (0, value)]);
            let expected_changes = [(0, 2), (ADMITTED_ATTRIBUTES | (expected_flags << 12), 2)];
            assert_eq!(reply.list_changes(), expected_changes, "value {value}, initial_flags {initial_flags}");
        }
    }
    executor.assert_exit(true);
}

#[test]
fn test_bug_115_skips_freeze_value_that_is_malformed_in_rule_version() {
    let mut executor = start_executor(2, BALANCE);
    let empty_block_reply = simulate_block(&mut executor, EXECUTE_3, &[]);
    for (request_type, allowed_values) in [(EXECUTE_2, &[0, 1, 2, 3][..]), (EXECUTE_3, &[0, 1, 2, 3, 4, 6, 8, 9])] {
        for value in (0..=32).chain([(1 << 16) + 4, (1 << 32) + 9, u64::MAX]) {
            let reply = simulate_block(&mut executor, request_type, &[encode_freeze(value, 1)]);
            let is_executed = reply != empty_block_reply;
            assert_eq!(is_executed, allowed_values.contains(&value), "request_type {request_type}, value {value}");
        }
    }
    executor.assert_exit(true);
}

#[test]
fn test_bug_115_reports_mask_in_detail_of_rejected_freeze() {
    let mut executor = start_executor(2, BALANCE);
    let mut body = encode_freeze(9, 1);
    body[4] = 1; // `from` is not the member's account.
    let reply = simulate_block(&mut executor, EXECUTE_3, &[body]);
    assert_eq!(reply.list_statuses_and_details(), [(NOT_AUTHORIZED, 9)]);
    assert!(reply.list_changes().is_empty());
    executor.assert_exit(true);
}

#[test]
fn upgrade_to_version_3_leaves_state_of_version_2() {
    for (format_version, first_request_type) in [(1, EXECUTE), (2, EXECUTE_2)] {
        let [expected_replies, replies] = [EXECUTE_2, EXECUTE_3].map(|upgrade_type| {
            let mut executor = start_executor(format_version, BALANCE);
            let mut replies = Vec::new();
            for (height, request_type) in (1..).zip([first_request_type, upgrade_type, EXECUTE_2, upgrade_type]) {
                let bodies = [encode_version_1_body(1), encode_freeze(height % 4, height as u8)];
                replies.push(execute_block(&mut executor, request_type, height, &bodies).unwrap());
                executor.send_request(COMMIT, &[]).unwrap();
            }
            assert_eq!(execute_block(&mut executor, EXECUTE, 5, &[]), None);
            executor.assert_exit(false);
            replies
        });
        assert_eq!(replies, expected_replies, "format_version {format_version}");
    }
}

#[test]
fn discard_reverts_upgrade_from_version_1_to_3() {
    let mut executor = start_executor(1, BALANCE);
    let bodies = [encode_version_1_body(1), encode_freeze(9, 1)];
    let expected_reply = execute_block(&mut executor, EXECUTE, 1, &bodies).unwrap();
    executor.send_request(DISCARD, &[]).unwrap();
    simulate_block(&mut executor, EXECUTE_3, &bodies);
    assert_eq!(execute_block(&mut executor, EXECUTE, 1, &bodies), Some(expected_reply));
    executor.assert_exit(true);
}

#[test]
fn upgrade_to_version_3_fails_on_supply_overflow() {
    let mut executor = start_executor(1, 1 << 63);
    assert_eq!(execute_block(&mut executor, EXECUTE_3, 1, &[]), None);
    assert!(executor.failure_message.contains("cannot upgrade"), "{}", executor.failure_message);
    executor.assert_exit(false);
}

#[test]
fn import_rejects_format_version_3() {
    let mut executor = Executor::start_process(3, &[7; 32], 1);
    assert_eq!(executor.import_checkpoint(&encode_checkpoint(3, BALANCE)), None);
    assert!(executor.failure_message.contains("the format version is 3"), "{}", executor.failure_message);
    executor.assert_exit(false);
}
