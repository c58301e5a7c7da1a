//! Bugs of `journal/simulation.md` that simulated scenarios reach too rarely to serve as their tests.

use std::sync::Arc;

use qledger_registry::select_proposer;
use qledger_replica::{Effect, Event};
use qledger_types::testing::derive_validator_key;
use qledger_types::{Batch, HeldTip, LaneTip, Message, Records, Transaction};

use crate::fixture::{BOOT_UNIX_MS, CHAIN_ID, Fixture, Options, build_empty_block, build_genesis_tip};

#[test]
fn holder_reports_the_announced_branch() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    let (lane, owner_key) = (1, derive_validator_key(1));
    let branches = [1, 2].map(|byte| {
        let transactions = Records::from_bytes(vec![byte; size_of::<Transaction>()]).unwrap();
        let batch = Arc::new(Batch::seal(&CHAIN_ID, &owner_key, lane, LaneTip::EMPTY, transactions));
        fixture.deliver_message(lane, Message::Batch(Arc::clone(&batch)));
        LaneTip { sequence: 1, hash: batch.compute_hash() }
    });

    for lane_head in branches {
        fixture.deliver_lane_head(lane, lane_head);
        // A new connection prompts a report.
        let effects = fixture.replica.step(fixture.now, Event::PeerConnected(owner_key.get_public_key()));
        let reported = effects.into_iter().find_map(|effect| match effect {
            Effect::Send { message: Message::HeldTips(tips), .. } => Some(tips),
            _ => None,
        });
        assert_eq!(reported, Some(vec![HeldTip::new(lane, lane_head)]));
    }
}

#[test]
fn proposer_does_not_repropose_a_block_of_a_later_round() {
    let tip = build_genesis_tip();
    let mut fixture = Fixture::boot_validator(select_proposer(&tip.registry, 1, 2), Options::default());
    fixture.complete_recovery();
    assert_eq!(fixture.get_status().round, 2);

    // While the replica waits for tip reports, the prevote of validator 0 makes round 3's block the disputed one.
    let block = build_empty_block(&tip, 3, BOOT_UNIX_MS);
    let proposal = fixture.deliver_proposal(&block);
    for validator in [proposal.proposer, 0] {
        fixture.deliver_failed_prevote(validator, &block);
    }
    assert_eq!(fixture.get_status().round, 3);
    assert_eq!(fixture.take_proposed_blocks(), []);
}
