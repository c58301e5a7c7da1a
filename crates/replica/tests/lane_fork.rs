//! A holder of both branches of a forked lane reports the one that the owner announces (C28).

use std::sync::Arc;

use qledger_replica::{Boot, Effect, Event, Now, Replica, Settings};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{Batch, ChainVerifier, Hash, HeldTip, LaneTip, Message, PeerStatus, Records, Transaction};

#[test]
fn holder_reports_the_announced_branch() {
    let genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1);
    let (chain_id, now) = (genesis.compute_chain_id(), Now { monotonic_ms: 0, unix_ms: 5000 });
    let boot = Boot {
        chain_id,
        key: derive_validator_key(0),
        settings: Settings::default(),
        verifier: Arc::new(ChainVerifier(chain_id)),
        tip: genesis.build_tip(),
        tip_certificate: None,
        signing_record: None,
        batches: Vec::new(),
        operations: Vec::new(),
        nonce: 0,
    };
    let (mut replica, _) = Replica::new(boot, now);
    let (lane, owner_key) = (1, derive_validator_key(1));
    let peer = owner_key.get_public_key();
    replica.step(now, Event::PeerConnected(peer));
    let branches = [1, 2].map(|byte| {
        let transactions = Records::from_bytes(vec![byte; size_of::<Transaction>()]).unwrap();
        let batch = Arc::new(Batch::seal(&chain_id, &owner_key, lane, LaneTip::EMPTY, transactions));
        replica.step(now, Event::Message { peer, message: Message::Batch(Arc::clone(&batch)) });
        LaneTip { sequence: 1, hash: batch.compute_hash() }
    });

    for lane_head in branches {
        let status = PeerStatus { finalized_height: 0, round: 0, lane_head, is_diverged: false };
        replica.step(now, Event::Message { peer, message: Message::Status(status) });
        // A new connection prompts a report.
        let reported = replica.step(now, Event::PeerConnected(peer)).into_iter().find_map(|effect| match effect {
            Effect::Send { message: Message::HeldTips(tips), .. } => Some(tips),
            _ => None,
        });
        assert_eq!(reported, Some(vec![HeldTip::new(lane, lane_head)]));
    }
}
