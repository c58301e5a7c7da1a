//! A batch that no block includes is dropped once its transactions have expired (C30).

use qledger_mempool::{BatchSource, Lanes};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{BatchHeader, Hash, MAX_LIFETIME};

#[test]
fn batch_without_a_parent_is_dropped_at_the_second_check() {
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
    let dropped = (1..=3 * MAX_LIFETIME).find_map(|height| {
        let (lane, orphans) = lanes.finalize_tips(&registry).pop()?;
        Some((height, lane, orphans.certain))
    });
    assert_eq!(dropped, Some((2 * MAX_LIFETIME, 1, vec![header.compute_hash()])));
    assert_eq!(lanes.get_backlog_count(), 0);
}
