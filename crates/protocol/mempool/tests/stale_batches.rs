//! A batch that no block includes is dropped once its transactions have expired (C31).

use qledger_mempool::{BatchSource, FloorSample, Lanes};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{BatchHeader, Hash, MAX_CLOCK_SKEW_MS};

const START_MS: u64 = 1_000_000;

#[test]
fn batch_without_a_parent_is_dropped_once_the_floor_passes_its_arrival() {
    let registry = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip().registry;
    let mut lanes = Lanes::new(&registry, 1000, None, &[]);
    let header = BatchHeader {
        lane: 1,
        sequence: u64::MAX,
        parent: Hash::ZERO,
        signer: derive_validator_key(1).get_public_key(),
        transaction_count: 1,
        payload_hash: Hash::ZERO,
    };
    assert_eq!(lanes.admit_batch(&header, BatchSource::Peer), Some(1));
    let mut finalize_block =
        |floor_ms, unix_ms| lanes.finalize_tips(&registry, Some(FloorSample { floor_ms, unix_ms })).pop();
    // Neither heights nor the clock make it stale, so it survives a halt of any length.
    for height in 0..10_000 {
        assert_eq!(finalize_block(height, START_MS + height * 3_600_000), None);
    }
    let max_created_ms = START_MS + 2 * MAX_CLOCK_SKEW_MS;
    assert_eq!(finalize_block(max_created_ms, u64::MAX), None);
    let (lane, orphans) = finalize_block(max_created_ms + 1, u64::MAX).unwrap();
    assert_eq!((lane, orphans.certain), (1, vec![header.compute_hash()]));
    assert_eq!(lanes.get_backlog_count(), 0);
}
