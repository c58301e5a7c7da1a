//! Covers a payment window that is too large for the conformance vectors: several log chunks and index partitions.

#[path = "support/commitments.rs"]
mod commitments;
mod support;

use std::ops::RangeInclusive;

use commitments::{commit_records, hash_parts};
use support::Executor;

const BUCKET_LENGTH: u64 = 701;
const IMPORTED_HEIGHT: u64 = 150;
const APPLIED_HEIGHT: u64 = 300;
const PAYMENTS_AFTER: u64 = 20;
const DUPLICATE_STATUS: u8 = 10;

fn encode_reference(height: u64, index: u64) -> Vec<u8> {
    [height.to_le_bytes(), index.to_le_bytes()].concat()
}

fn compute_bucket_hashes(height: u64) -> Vec<u8> {
    let compute_hash = |index| hash_parts(&[&[0x0B], &[0; 4], &encode_reference(height, index)]).into_iter().take(24);
    (0..BUCKET_LENGTH).flat_map(compute_hash).collect()
}

/// V21, for one zero account and the payment buckets of `heights`.
fn compute_state_root(heights: RangeInclusive<u64>) -> Vec<u8> {
    let encode_record =
        |height: u64| [&height.to_le_bytes()[..], &commit_records(3, &compute_bucket_hashes(height), 24, 256)].concat();
    let records: Vec<u8> = heights.clone().flat_map(encode_record).collect();
    let roots = [commit_records(4, &[], 40, 8), commit_records(4, &records, 40, 8), commit_records(0x0C, &[], 48, 8)];
    let auxiliary_root = hash_parts(&[&[0x0A], &roots.concat(), &[0; 8], &(heights.start() - 1).to_le_bytes()]);
    hash_parts(&[&[5], &heights.end().to_le_bytes(), &commit_records(2, &[0; 48], 48, 8), &auxiliary_root])
}

#[test]
fn imported_and_applied_payments_are_committed_and_consumed() {
    let header = [IMPORTED_HEIGHT, 1, IMPORTED_HEIGHT].map(u64::to_le_bytes);
    let mut checkpoint = [&b"QLEDGERC\x02"[..], &[0; 7], header.as_flattened()].concat();
    checkpoint.resize(4096 + 48, 0);
    for height in 1..=IMPORTED_HEIGHT {
        checkpoint.extend([height, BUCKET_LENGTH].map(u64::to_le_bytes).as_flattened());
        checkpoint.extend(compute_bucket_hashes(height));
    }
    let (mut executor, state_root) = Executor::start_with_checkpoint(2, 4, &[0; 32], &checkpoint);
    assert_eq!(state_root, Some(compute_state_root(1..=IMPORTED_HEIGHT)));

    let payment_count = (APPLIED_HEIGHT - IMPORTED_HEIGHT) * BUCKET_LENGTH;
    let mut write_set = [APPLIED_HEIGHT, PAYMENTS_AFTER, 0, payment_count].map(u64::to_le_bytes).concat();
    for height in IMPORTED_HEIGHT + 1..=APPLIED_HEIGHT {
        write_set
            .extend(compute_bucket_hashes(height).chunks(24).flat_map(|hash| [&height.to_be_bytes(), hash].concat()));
    }
    assert_eq!(executor.send_request(7, &write_set), Some(compute_state_root(PAYMENTS_AFTER + 1..=APPLIED_HEIGHT)));

    // One cancellation for each payment id of every height, and for one unused id per height.
    let ids: Vec<_> =
        (1..=APPLIED_HEIGHT).flat_map(|height| (0..=BUCKET_LENGTH).map(move |index| (height, index))).collect();
    let block_height = (APPLIED_HEIGHT + 1).to_le_bytes();
    let counts = [ids.len() as u32, 1000, 0, u32::MAX, 0].map(u32::to_le_bytes);
    let mut block = [&block_height[..], &[0; 8], &[1], counts.as_flattened()].concat();
    for &(height, index) in &ids {
        block.extend(
            [&[2, 4, 1, 0][..], &[0; 12], &block_height, &[0; 8], &encode_reference(height, index), &[0; 64]].concat(),
        );
    }
    let reply = executor.send_request(8, &block).unwrap();
    assert_eq!(reply[128..132], counts[0]);
    for (&(height, index), receipt) in ids.iter().zip(reply[140..].chunks(104)) {
        let expected_status = if height > PAYMENTS_AFTER && index < BUCKET_LENGTH { DUPLICATE_STATUS } else { 0 };
        assert_eq!(receipt[49], expected_status, "height {height}, index {index}");
    }
    executor.assert_exit_code(0);
}
