//! A block must state the exact number of its transactions (C6).

use qledger_replica::Event;
use qledger_types::testing::derive_validator_key;
use qledger_types::{Batch, Body, Choice, LaneCut, LaneTip, Message, Records, Transaction};

use crate::fixture::{BOOT_UNIX_MS, CHAIN_ID, Fixture, Options, build_block, compute_value};

#[test]
fn block_with_a_wrong_transaction_count_gets_a_nil_prevote() {
    for declared_count in [1, 2, 3] {
        let mut options = Options::default();
        options.tip.registry.progress.burst_usage = Some(0);
        let mut fixture = Fixture::boot_validator(2, options);
        fixture.complete_recovery();
        let transactions = Records::from_bytes(vec![1; 2 * size_of::<Transaction>()]).unwrap();
        let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(3), 3, LaneTip::EMPTY, transactions);
        let cut = vec![LaneCut { lane: 3, tip: LaneTip { sequence: 1, hash: batch.compute_hash() } }];
        let body = Body { cut, operations: Vec::new(), transaction_count: Some(declared_count) };
        let block = build_block(&fixture.tip, 2, BOOT_UNIX_MS, body);
        fixture.deliver_message(3, Message::Batch(batch.into()));
        fixture.deliver_proposal(&block);
        fixture.deliver_event(Event::BatchesSynced { ordinal: 1 });
        let expected = if declared_count == 2 { Choice::Value(compute_value(&block)) } else { Choice::Nil };
        assert_eq!(Vec::from_iter(fixture.take_votes().iter().map(|vote| vote.choice)), [expected]);
    }
}
