//! Who is penalized for a relayed batch, and which queued batches are cancelled.

use qledger_types::testing::derive_validator_key;
use qledger_types::{Batch, RelayedBatch};

use super::*;

const OWNER: u16 = 0;
const RELAY: PublicKey = PublicKey([1; 32]);

/// Queues a relayed batch with a malformed transaction, whose header is signed for `chain_id`. Returns its position.
fn push_invalid_batch(queue: &mut Queue, chain_id: Hash, parent: LaneTip) -> LaneTip {
    let transactions = Records::from_bytes(vec![0; size_of::<Transaction>()]).unwrap();
    let batch = Arc::new(Batch::seal(&chain_id, &derive_validator_key(OWNER), OWNER, parent, transactions));
    let tip = LaneTip { sequence: parent.sequence + 1, hash: batch.compute_hash() };
    let message = Message::RelayedBatch(RelayedBatch { targets: Vec::new(), batch });
    queue.push_work(Some(RELAY), Work::Message { message, callback: Box::new(drop) });
    tip
}

#[test]
fn owner_is_penalized_for_the_payload_and_the_relay_for_a_forged_header() {
    let checker = super::tests::build_checker(Hash::ZERO);
    for (chain_id, expected_penalties) in [(Hash::ZERO, [true, false]), (Hash([1; 32]), [false, true])] {
        let mut queue = Queue::default();
        push_invalid_batch(&mut queue, chain_id, LaneTip::EMPTY);
        let group = queue.take_group().unwrap();
        let results = checker.check_group(&[&group.jobs[0].work]);
        queue.finish_group(group, results);
        let keys = [derive_validator_key(OWNER).get_public_key(), RELAY];
        assert_eq!(keys.map(|key| queue.is_penalized(Some(key))), expected_penalties);
    }
}

#[test]
fn finalized_batch_and_its_copy_leave_the_queue() {
    let mut queue = Queue::default();
    let [finalized, _] = [(); 2].map(|()| push_invalid_batch(&mut queue, Hash::ZERO, LaneTip::EMPTY));
    let unfinalized = push_invalid_batch(&mut queue, Hash::ZERO, finalized);
    queue.cancel_finalized(&[finalized]);
    assert_eq!([finalized, unfinalized].map(|batch| queue.has_batch(batch.hash)), [false, true]);
    assert_eq!((queue.waiting_count, queue.take_group().unwrap().jobs.len()), (1, 1));
}
