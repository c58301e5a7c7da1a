//! Bugs of `journal/simulation.md` that simulated scenarios reach too rarely to serve as their tests.

use std::sync::Arc;

use qledger_registry::{build_header, select_proposer};
use qledger_replica::{Boot, Effect, Event, Now, Replica, Settings};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::{
    Batch, Block, Body, ChainTip, ChainVerifier, Choice, Hash, HeldTip, ImplementationSet, LaneTip, Message,
    PeerStatus, Phase, Proposal, Records, RecoveryAnswer, Signable, SigningRecord, Transaction, ValidatorId, Vote,
};

const NOW: Now = Now { monotonic_ms: 0, unix_ms: 5000 };

fn build_genesis_tip() -> ChainTip {
    build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip()
}

/// Boots a validator at genesis, with its executors ready.
fn boot_replica(validator: ValidatorId) -> Replica {
    let tip = build_genesis_tip();
    let boot = Boot {
        chain_id: tip.block_hash,
        key: derive_validator_key(validator),
        settings: Settings::default(),
        verifier: Arc::new(ChainVerifier(tip.block_hash)),
        tip,
        tip_certificate: None,
        signing_record: Some(SigningRecord::default()),
        batches: Vec::new(),
        operations: Vec::new(),
        nonce: 0,
    };
    let (mut replica, effects) = Replica::new(boot, NOW);
    for effect in effects {
        if let Effect::StartExecutor { executor, .. } = effect {
            replica.step(NOW, Event::ExecutorReady(executor));
        }
    }
    replica
}

fn deliver_message(replica: &mut Replica, sender: ValidatorId, message: Message) -> Vec<Effect> {
    replica.step(NOW, Event::Message { peer: derive_validator_key(sender).get_public_key(), message })
}

#[test]
fn holder_reports_the_announced_branch() {
    let (mut replica, chain_id) = (boot_replica(0), build_genesis_tip().block_hash);
    let (lane, owner_key) = (1, derive_validator_key(1));
    let peer = owner_key.get_public_key();
    replica.step(NOW, Event::PeerConnected(peer));
    let branches = [1, 2].map(|byte| {
        let transactions = Records::from_bytes(vec![byte; size_of::<Transaction>()]).unwrap();
        let batch = Arc::new(Batch::seal(&chain_id, &owner_key, lane, LaneTip::EMPTY, transactions));
        replica.step(NOW, Event::Message { peer, message: Message::Batch(Arc::clone(&batch)) });
        LaneTip { sequence: 1, hash: batch.compute_hash() }
    });

    for lane_head in branches {
        let status = PeerStatus { finalized_height: 0, round: 0, lane_head, is_diverged: false };
        replica.step(NOW, Event::Message { peer, message: Message::Status(status) });
        // A new connection prompts a report.
        let reported = replica.step(NOW, Event::PeerConnected(peer)).into_iter().find_map(|effect| match effect {
            Effect::Send { message: Message::HeldTips(tips), .. } => Some(tips),
            _ => None,
        });
        assert_eq!(reported, Some(vec![HeldTip::new(lane, lane_head)]));
    }
}

#[test]
fn proposer_does_not_repropose_a_block_of_a_later_round() {
    let tip = build_genesis_tip();
    let chain_id = tip.block_hash;
    let [own_id, proposer] = [2, 3].map(|round| select_proposer(&tip.registry, 1, round));
    let mut replica = boot_replica(own_id);
    for peer in (0..4).filter(|peer| *peer != own_id) {
        replica.step(NOW, Event::PeerConnected(derive_validator_key(peer).get_public_key()));
        let answer = RecoveryAnswer {
            nonce: 0,
            finalized_height: 0,
            round: 0,
            has_record: true,
            is_abstaining: false,
            valid: None,
            disputed: None,
            latest_vote: None,
        };
        deliver_message(&mut replica, peer, Message::RecoveryAnswer(Box::new(answer)));
    }
    assert_eq!(replica.get_status(NOW).round, 2);

    // While the replica waits for tip reports, the prevote of validator 0 makes round 3's block the disputed one.
    let (header, _) = build_header(&tip, &ChainVerifier(chain_id), 3, NOW.unix_ms, &Body::default()).unwrap();
    let (block_hash, block) = (header.compute_hash(), Arc::new(Block { header, body: Body::default() }));
    let proposal =
        Proposal { height: 1, round: 3, proposer, block_hash }.sign(&chain_id, &derive_validator_key(proposer));
    let mut effects =
        deliver_message(&mut replica, proposer, Message::Proposal { proposal, block, justification: None });
    for validator in [proposer, 0] {
        let (phase, choice, attested) = (Phase::Prevote, Choice::Failed(block_hash), ImplementationSet::default());
        let vote = Vote { height: 1, round: 3, phase, choice, validator, attested, declaration: None };
        let vote = vote.sign(&chain_id, &derive_validator_key(validator));
        effects.extend(deliver_message(&mut replica, validator, Message::Vote { vote, proposal: None }));
    }
    assert_eq!(replica.get_status(NOW).round, 3);
    assert!(!effects.iter().any(|effect| matches!(effect, Effect::Broadcast(Message::Proposal { .. }))), "{effects:?}");
}
