//! Which batches a proposer includes (C27).

use qledger_mempool::{Lanes, TipReports};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis};
use qledger_types::{BatchHeader, Hash, LaneTip, MAX_BATCH_TRANSACTIONS, Registry, ValidatorId};

/// Every lane's finalized tip has `finalized_sequence`, and lane `i` holds `batch_counts[i]` full batches beyond it.
fn build_lanes(finalized_sequence: u64, batch_counts: [u64; 4]) -> (Registry, Lanes) {
    let mut registry = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip().registry;
    registry.progress.lane_tips.fill(LaneTip { sequence: finalized_sequence, hash: Hash::ZERO });
    let mut headers = Vec::new();
    for ((lane, validator), batch_count) in registry.membership.list_active().zip(batch_counts) {
        let mut parent = Hash::ZERO;
        for sequence in finalized_sequence + 1..=finalized_sequence + batch_count {
            let (signer, transaction_count) = (validator.key, MAX_BATCH_TRANSACTIONS as u32);
            let header = BatchHeader { lane, sequence, parent, signer, transaction_count, payload_hash: Hash::ZERO };
            parent = header.compute_hash();
            headers.push(header);
        }
    }
    let lanes = Lanes::new(&registry, u64::from(u32::MAX), &headers);
    (registry, lanes)
}

/// The sequence number of each lane's cut and whether the block is full, when `reporters` hold every batch.
fn build_cut(registry: &Registry, lanes: &Lanes, reporters: &[ValidatorId]) -> (Vec<u64>, bool) {
    let mut reports = TipReports::default();
    reporters.iter().for_each(|reporter| reports.set_report(*reporter, 0, lanes.list_held_tips()));
    let cut = reports.build_cut(&registry.membership, lanes);
    (cut.lanes.iter().map(|cut| cut.tip.sequence).collect(), cut.is_full)
}

#[test]
fn a_long_lane_does_not_starve_the_others() {
    let (registry, lanes) = build_lanes(0, [500, 3, 1, 500]);
    assert_eq!(build_cut(&registry, &lanes, &[0, 1]), (vec![62, 3, 1, 62], true));
}

#[test]
fn batches_need_a_supermajority_of_holders() {
    let (registry, lanes) = build_lanes(0, [2, 2, 2, 2]);
    assert_eq!(build_cut(&registry, &lanes, &[0]), (vec![], false));
    assert_eq!(build_cut(&registry, &lanes, &[0, 3]), (vec![2; 4], false));
}

#[test]
fn reports_survive_the_wrap_of_their_32_bit_sequence() {
    let finalized_sequence = u64::from(u32::MAX) - 1;
    let (registry, lanes) = build_lanes(finalized_sequence, [5, 0, 0, 0]);
    assert_eq!(build_cut(&registry, &lanes, &[0, 1]), (vec![finalized_sequence + 5], false));
}
