//! Follows consensus, and also broadcasts votes for future slots and messages near the size limit.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{
    Block, Body, Choice, Hash, HeldTip, ImplementationSet, LaneCut, LaneTip, MAX_MESSAGE_BYTES, Message, Phase,
    Proposal, Round, Signable, Vote,
};

use super::Identity;

const BURST_INTERVAL_MS: u64 = 100;
const VOTES_PER_BURST: u32 = 100;
const LARGE_MESSAGE_BYTES: usize = MAX_MESSAGE_BYTES * 3 / 4;
const FIRST_ROUND: Round = 1000;

pub(super) struct Flooder {
    identity: Identity,
    /// The flood runs while this file exists.
    signal_path: PathBuf,
    next_burst_ms: AtomicU64,
}

impl Flooder {
    pub fn new(signal_path: PathBuf, identity: Identity) -> Self {
        Self { identity, signal_path, next_burst_ms: AtomicU64::new(0) }
    }

    fn build_burst(&self, current_height: u64, burst_index: u32) -> Vec<Message> {
        let Identity { genesis, chain_id, validator, key } = &self.identity;
        let first_round = FIRST_ROUND + burst_index * VOTES_PER_BURST;
        let build_vote = |round: Round| {
            let (height, attested) = (current_height + u64::from(round % 3), ImplementationSet::default());
            let (phase, choice, validator) = (Phase::Prevote, Choice::Nil, *validator);
            let vote = Vote { height, round, phase, choice, validator, attested, declaration: None };
            Message::Vote { vote: vote.sign(chain_id, key), proposal: None }
        };
        let mut messages = Vec::from_iter((first_round..first_round + VOTES_PER_BURST).map(build_vote));
        let (verifier, tip) = (qledger_types::ChainVerifier(*chain_id), LaneTip { sequence: 0, hash: Hash::ZERO });
        let header = qledger_registry::build_header(&genesis.build_tip(), &verifier, 0, u64::MAX, &Body::default());
        match header {
            // A proposal for a future round cannot be checked yet, so a receiver may keep it.
            Ok((header, _)) if burst_index.is_multiple_of(2) => {
                let cut = vec![LaneCut { lane: 0, tip }; LARGE_MESSAGE_BYTES / size_of::<LaneCut>()];
                let block_hash = header.compute_hash();
                let proposal =
                    Proposal { height: current_height, round: first_round, proposer: *validator, block_hash };
                let block =
                    Arc::new(Block { header, body: Body { cut, operations: Vec::new(), transaction_count: None } });
                messages.push(Message::Proposal { proposal: proposal.sign(chain_id, key), block, justification: None });
            }
            _ => {
                messages.push(Message::HeldTips(vec![HeldTip::new(0, tip); LARGE_MESSAGE_BYTES / size_of::<HeldTip>()]))
            }
        }
        messages
    }
}

impl Interceptor for Flooder {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        let mut effects = replica.step(now, event);
        if now.monotonic_ms >= self.next_burst_ms.load(Ordering::Relaxed) {
            self.next_burst_ms.store(now.monotonic_ms + BURST_INTERVAL_MS, Ordering::Relaxed);
            if self.signal_path.exists() {
                let burst_index = (now.monotonic_ms / BURST_INTERVAL_MS) as u32;
                let messages = self.build_burst(replica.get_status(now).finalized_height + 1, burst_index);
                effects.extend(messages.into_iter().map(Effect::Broadcast));
            }
        }
        effects
    }
}
