//! A lane's reserve admits a bounded number of transactions beyond its quota (C29).

use qledger_mempool::{Lanes, RESERVE_RENEWAL_HEIGHTS};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{BatchHeader, Hash, LaneTip, MAX_LIFETIME};

/// Every height without a renewal finalizes a batch, so none is held long enough for C30 to empty the lane.
#[test]
fn renewals_do_not_accumulate_in_a_lane_that_advances() {
    let mut registry = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip().registry;
    let mut lanes = Lanes::new(&registry, 1000, &[]);
    let signer = derive_validator_key(1).get_public_key();
    let mut initial_count = None;
    for height in 1..=4 * MAX_LIFETIME {
        loop {
            let LaneTip { sequence, hash: parent } = lanes.get_lane(1).unwrap().get_head();
            let (sequence, payload_hash) = (sequence + 1, Hash::ZERO);
            let header = BatchHeader { lane: 1, sequence, parent, signer, transaction_count: 100, payload_hash };
            let is_exempt = lanes.try_charge_reserve(&header);
            if lanes.admit_batch(&header, is_exempt).is_none() {
                break;
            }
        }
        let lane = lanes.get_lane(1).unwrap();
        let batch_count = lane.get_batch_count();
        assert!(batch_count <= *initial_count.get_or_insert(batch_count) + 1, "{batch_count} batches at {height}");
        let sequence = height - height / RESERVE_RENEWAL_HEIGHTS;
        registry.progress.lane_tips[1] = lane.get_preferred(sequence).unwrap();
        assert_eq!(lanes.finalize_tips(&registry), []);
    }
}
