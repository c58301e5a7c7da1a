//! The held descendants of a batch whose stored copy is lost (C30).

use qledger_mempool::{BatchSource, Lanes};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{BatchHeader, Hash, LaneTip};

fn build_header(parent: LaneTip, payload_byte: u8) -> BatchHeader {
    BatchHeader {
        lane: 1,
        sequence: parent.sequence + 1,
        parent: parent.hash,
        signer: derive_validator_key(1).get_public_key(),
        transaction_count: 1,
        payload_hash: Hash([payload_byte; 32]),
    }
}

fn get_tip(header: &BatchHeader) -> LaneTip {
    LaneTip { sequence: header.sequence, hash: header.compute_hash() }
}

fn build_branch() -> Vec<LaneTip> {
    std::iter::successors(Some(LaneTip::EMPTY), |parent| Some(get_tip(&build_header(*parent, 0)))).take(5).collect()
}

/// Holds batches 1 to 4, loses 1 and 2, and returns the orphans of a block with `tip`.
fn list_orphans(tip: LaneTip) -> Vec<Hash> {
    let mut registry = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip().registry;
    let (mut lanes, branch) = (Lanes::new(&registry, 1000, None, &[]), build_branch());
    for parent in &branch[..4] {
        assert!(lanes.admit_batch(&build_header(*parent, 0), BatchSource::Owner).is_some());
    }
    lanes.forget_batches(&[branch[1].hash, branch[2].hash].into());
    registry.progress.lane_tips[1] = tip;
    lanes.finalize_tips(&registry, None).into_iter().flat_map(|(_, orphans)| orphans.certain).collect()
}

#[test]
fn test_bug_902_other_branch_orphans_the_descendants_of_a_lost_batch() {
    let branch = build_branch();
    assert_eq!(list_orphans(get_tip(&build_header(LaneTip::EMPTY, 1))), [branch[3].hash, branch[4].hash]);
}

#[test]
fn finalized_lost_batch_orphans_no_descendant() {
    build_branch()[1..].iter().for_each(|tip| assert_eq!(list_orphans(*tip), [], "{tip:?}"));
}
