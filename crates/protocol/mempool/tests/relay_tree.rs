//! The rotation of active lanes, and the limits of a relay (C27, C28).

use std::collections::BTreeSet;
use std::sync::Arc;

use qledger_mempool::{ROTATION_STEP_MS, RelayLimiter, SealQueue, build_relay_groups, list_rotation};
use qledger_types::testing::{build_genesis, derive_validator_key};
use qledger_types::{Batch, Hash, LaneTip, Records, RelayedBatch, Signature, Transaction, ValidatorId};

fn build_transactions(transaction_count: usize) -> Records<Transaction> {
    Records::from_bytes(vec![1; transaction_count * size_of::<Transaction>()]).unwrap()
}

#[test]
fn rotation_is_a_permutation_whose_prefixes_cover_all_regions() {
    for lane_count in 1..=400 {
        assert_eq!(BTreeSet::from_iter(list_rotation(lane_count, 1_800_000_000_000)).len() as u64, lane_count);
    }
    for step in 0..320 {
        let active = list_rotation(320, step * ROTATION_STEP_MS).take(8);
        assert_eq!(BTreeSet::from_iter(active.clone().map(|index| index / 80)).len(), 4);
        assert_eq!(BTreeSet::from_iter(active.map(|index| index % 4)).len(), 4);
    }
}

#[test]
fn members_relay_in_turn_unless_they_are_slower_than_their_group() {
    let list_relays = |delays_ms: [u64; 4]| {
        let build_groups = |index| {
            build_relay_groups((0..8).map(|id| (5, id)).collect(), 4, index, |id| delays_ms[usize::from(id) % 4])
        };
        [0, 1, 2, 3].map(|index| build_groups(index)[0].relay)
    };
    assert_eq!(list_relays([0, 6, 200, 7]), [0, 1, 3, 0]);
    assert_eq!(list_relays([900, 905, 910, 900]), [0, 1, 2, 3]);
}

#[test]
fn relay_serves_only_the_owner_within_its_limits() {
    let stakes: Vec<_> = (0..320).map(|id| ((id % 4) as u8, 1)).collect();
    let membership = build_genesis(&stakes, Hash::ZERO, 1).build_membership();
    let batch =
        Arc::new(Batch::seal(&Hash::ZERO, &derive_validator_key(1), 1, LaneTip::EMPTY, build_transactions(1800)));
    let mut limiter = RelayLimiter::default();
    let mut is_admitted = |sender, targets: Vec<ValidatorId>, now_ms| {
        let (peer, relayed) =
            (derive_validator_key(sender).get_public_key(), RelayedBatch { targets, batch: batch.clone() });
        limiter.admit_request(&membership, 60_000_000, now_ms, peer, &relayed).is_some()
    };
    assert!(!is_admitted(2, vec![3], 0));
    assert!(!is_admitted(1, vec![3, 3], 0));
    assert!(!is_admitted(1, (2..20).collect(), 0));
    // Each request costs 1,700 of a burst of 8,192, which refills at 2,105 per second.
    let mut count_admitted = |now_ms| (0..100).filter(|_| is_admitted(1, (2..19).collect(), now_ms)).count();
    assert_eq!([count_admitted(0), count_admitted(2000)], [5, 3]);
}

#[test]
fn seal_queue_splits_neither_a_forward_nor_a_bulk() {
    let mut bulks = build_transactions(6000).to_vec();
    for bulk in bulks.chunks_mut(3000) {
        bulk[..2999].iter_mut().for_each(|row| row.signature = Signature::CONTINUED);
    }
    let mut queue = SealQueue::default();
    [&build_transactions(4000)[..], &build_transactions(100), &bulks]
        .into_iter()
        .for_each(|list| queue.push_transactions(list));
    for expected_count in [4000, 3100, 3000] {
        assert_eq!(queue.pop_payload(usize::MAX).unwrap().len(), expected_count);
    }
    assert_eq!(queue.get_count(), 0);
}
