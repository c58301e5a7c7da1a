//! Proposes two blocks for one slot, and votes for each towards the validators that received it.
//!
//! The attackers coordinate through the chain alone: after a transfer of [`SIGNAL_AMOUNT`] is finalized, they attack
//! round 0 of the first height at which one of them proposes a block.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use qledger_node::Interceptor;
use qledger_registry::{build_header, select_proposer};
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{
    Block, ChainTip, ChainVerifier, Choice, FinalizedBlock, Hash, Height, Message, Operation, Phase, Proposal,
    PublicKey, Signable, Signed, ValidatorId, Value, Vote,
};
use serde::{Deserialize, Serialize};

use super::Identity;

/// Above any amount of the ordinary load.
pub const SIGNAL_AMOUNT: u64 = 31_337;
const RECORD_FILE_NAME: &str = "equivocation.jsonl";
/// A late second block is sent once this many later blocks are finalized.
const REVEAL_DELAY_BLOCKS: Height = 2;

/// When the second block is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    /// To the second side, while the others get the first block.
    Simultaneous,
    /// To one validator, after the first block is finalized.
    AfterFinality,
    /// Like `AfterFinality`, at a height whose proposer is Byzantine.
    BeforeByzantineProposal,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Equivocation {
    pub byzantine: BTreeSet<ValidatorId>,
    pub second_side: BTreeSet<ValidatorId>,
    pub timing: Timing,
    /// Hides all evidence from the replica, so that its blocks contain none.
    pub omits_evidence: bool,
}

/// What an attacker has sent, so that the scenario can assert that the fault happened.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EquivocationRecord {
    Proposals {
        height: Height,
        block_hashes: [Hash; 2],
        reveal_height: Height,
    },
    Votes {
        block_hash: Hash,
    },
    /// Received by the proposer, for the attacked slot.
    HonestPrevote {
        validator: ValidatorId,
        block_hash: Hash,
    },
}

pub fn read_records(node_directory: &Path) -> Result<Vec<EquivocationRecord>> {
    let text = match std::fs::read_to_string(node_directory.join(RECORD_FILE_NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text?,
    };
    let complete_lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    Ok(complete_lines.map(serde_json::from_str).collect::<Result<_, _>>()?)
}

/// A prevoted value, and the proposal that the vote carried.
type Prevote = (Value, Option<Signed<Proposal>>);

pub(super) struct Equivocator(Mutex<Attacker>);

struct Attacker {
    plan: Equivocation,
    identity: Identity,
    record_file: File,
    is_signalled: bool,
    finalized_height: Height,
    /// Withheld until its parent is finalized (C7), because its slot can then become the attacked one.
    early_proposal: Option<Message>,
    /// The parent of the attacked height.
    parent: Option<Arc<ChainTip>>,
    /// The hash of the first block and the proposal of the second, on the proposer.
    second_proposal: Option<(Hash, Message)>,
    is_revealed: bool,
    /// Honest prevotes of round 0 by height and side. They may arrive before this node knows the attacked height.
    honest_prevotes: BTreeMap<(Height, bool), Prevote>,
    has_answered: bool,
}

impl Equivocator {
    pub fn new(plan: Equivocation, identity: Identity, node_directory: &Path) -> Result<Self> {
        Ok(Self(Mutex::new(Attacker {
            plan,
            identity,
            record_file: File::create(node_directory.join(RECORD_FILE_NAME))?,
            is_signalled: false,
            finalized_height: 0,
            early_proposal: None,
            parent: None,
            second_proposal: None,
            is_revealed: false,
            honest_prevotes: BTreeMap::new(),
            has_answered: false,
        })))
    }
}

impl Interceptor for Equivocator {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        let mut attacker = self.0.lock();
        let event = attacker.inspect_event(event);
        let mut effects = Vec::new();
        replica.step(now, event).into_iter().for_each(|effect| attacker.rewrite_effect(effect, &mut effects));
        attacker.send_double_votes(&mut effects);
        effects
    }
}

impl Attacker {
    fn write_record(&mut self, record: &EquivocationRecord) {
        let line = serde_json::to_string(record).expect("a record has only string keys") + "\n";
        self.record_file.write_all(line.as_bytes()).expect("the node's directory is writable");
    }

    fn get_attacked_height(&self) -> Option<Height> {
        self.parent.as_ref().map(|parent| parent.height + 1)
    }

    /// The other validators, each with whether it is on the second side.
    fn list_peers(&self) -> Vec<(PublicKey, bool)> {
        let others = (0..).zip(&self.identity.genesis.validators).filter(|(id, _)| *id != self.identity.validator);
        others.map(|(id, validator)| (validator.key, self.plan.second_side.contains(&id))).collect()
    }

    fn inspect_event(&mut self, mut event: Event) -> Event {
        let Event::Message { message, .. } = &mut event else { return event };
        match message {
            Message::Vote { vote, proposal } => {
                if let (0, Phase::Prevote, Choice::Value(value)) = (vote.round, vote.phase, vote.choice)
                    && !self.plan.byzantine.contains(&vote.validator)
                {
                    let key = (vote.height, self.plan.second_side.contains(&vote.validator));
                    self.honest_prevotes.entry(key).or_insert_with(|| (value, proposal.clone()));
                    if self.second_proposal.is_some() && Some(vote.height) == self.get_attacked_height() {
                        let (validator, block_hash) = (vote.validator, value.block_hash);
                        self.write_record(&EquivocationRecord::HonestPrevote { validator, block_hash });
                    }
                }
                proposal.take_if(|_| self.plan.omits_evidence);
                event
            }
            Message::Operation(Operation::Evidence(_)) | Message::LateProposal(_) if self.plan.omits_evidence => {
                Event::Tick
            }
            _ => event,
        }
    }

    fn rewrite_effect(&mut self, effect: Effect, effects: &mut Vec<Effect>) {
        match effect {
            Effect::Broadcast(message) if self.is_early_proposal(&message) => self.early_proposal = Some(message),
            Effect::Broadcast(message) if self.is_in_attacked_slot(&message) => {
                self.send_by_side(&self.list_peers(), &message, effects);
            }
            Effect::Send { peer, message } if self.is_in_attacked_slot(&message) => {
                let recipients = Vec::from_iter(self.list_peers().into_iter().filter(|(key, _)| *key == peer));
                self.send_by_side(&recipients, &message, effects);
            }
            Effect::Commit { ref finalized, ref tip } => {
                self.follow_commit(finalized, tip, effects);
                effects.push(effect);
                if let Some(message) = self.early_proposal.take() {
                    self.rewrite_effect(Effect::Broadcast(message), effects);
                }
            }
            effect => effects.push(effect),
        }
    }

    fn is_early_proposal(&self, message: &Message) -> bool {
        matches!(message, Message::Proposal { proposal, .. } if proposal.height == self.finalized_height + 2)
    }

    fn is_in_attacked_slot(&self, message: &Message) -> bool {
        let (height, round) = match message {
            Message::Proposal { proposal, .. } => (proposal.height, proposal.round),
            Message::Vote { vote, .. } if self.plan.timing == Timing::Simultaneous => (vote.height, vote.round),
            _ => return false,
        };
        round == 0 && Some(height) == self.get_attacked_height()
    }

    /// Sends each recipient its side's proposal. The replica's own votes and relayed proposals are withheld.
    fn send_by_side(&mut self, recipients: &[(PublicKey, bool)], first: &Message, effects: &mut Vec<Effect>) {
        let Message::Proposal { proposal, block, .. } = first else { return };
        if proposal.proposer != self.identity.validator {
            return;
        }
        if self.second_proposal.is_none() {
            self.second_proposal = Some((proposal.block_hash, self.build_second_proposal(proposal, block)));
        }
        for &(peer, is_second_side) in recipients {
            let is_split = is_second_side && self.plan.timing == Timing::Simultaneous;
            let second = is_split.then(|| self.reveal_second_proposal(proposal.height)).flatten();
            effects.push(Effect::Send { peer, message: second.unwrap_or_else(|| first.clone()) });
        }
    }

    /// A valid block without transactions, so that its root differs too.
    fn build_second_proposal(&self, first_proposal: &Proposal, first_block: &Block) -> Message {
        let Identity { chain_id, key, .. } = &self.identity;
        let parent = self.parent.as_ref().expect("the attacked height has a parent");
        let mut body = first_block.body.clone();
        body.cut.clear();
        body.transaction_count = body.transaction_count.and(Some(0));
        let (header, _) = build_header(parent, &ChainVerifier(*chain_id), 0, first_block.header.time_ms + 1, &body)
            .expect("a valid block stays valid without its cut");
        let proposal = Proposal { block_hash: header.compute_hash(), ..*first_proposal }.sign(chain_id, key);
        Message::Proposal { proposal, block: Arc::new(Block { header, body }), justification: None }
    }

    fn reveal_second_proposal(&mut self, reveal_height: Height) -> Option<Message> {
        let (first_hash, message) = self.second_proposal.clone()?;
        if let Message::Proposal { proposal, .. } = &message
            && !std::mem::replace(&mut self.is_revealed, true)
        {
            let block_hashes = [first_hash, proposal.block_hash];
            self.write_record(&EquivocationRecord::Proposals { height: proposal.height, block_hashes, reveal_height });
        }
        Some(message)
    }

    fn follow_commit(&mut self, finalized: &FinalizedBlock, tip: &Arc<ChainTip>, effects: &mut Vec<Effect>) {
        self.finalized_height = tip.height;
        let is_proposer_byzantine = self.plan.byzantine.contains(&select_proposer(&tip.registry, tip.height + 1, 0));
        // The proposer may decline round 0, and the next Byzantine proposer then attacks instead.
        let was_proposed = self.second_proposal.is_some()
            || finalized.block.header.round == 0
            || [false, true].iter().any(|side| self.honest_prevotes.contains_key(&(tip.height, *side)));
        self.parent.take_if(|parent| parent.height + 1 == tip.height && !was_proposed);
        let Some(attacked_height) = self.get_attacked_height() else {
            self.is_signalled |= finalized.outputs.get_receipts().iter().any(|receipt| receipt.amount == SIGNAL_AMOUNT);
            self.parent = (self.is_signalled && is_proposer_byzantine).then(|| Arc::clone(tip));
            return;
        };
        let is_due = tip.height >= attacked_height + REVEAL_DELAY_BLOCKS
            && is_proposer_byzantine == (self.plan.timing == Timing::BeforeByzantineProposal);
        if is_due && !self.is_revealed {
            let recipient = self.list_peers().into_iter().find(|(_, is_second_side)| *is_second_side);
            let delivery = recipient.zip(self.reveal_second_proposal(tip.height + 1));
            effects.extend(delivery.map(|((peer, _), message)| Effect::Send { peer, message }));
        }
    }

    /// Once both sides have prevoted, answers each with a prevote and a precommit for its value.
    fn send_double_votes(&mut self, effects: &mut Vec<Effect>) {
        let Some(height) = self.get_attacked_height().filter(|_| self.plan.timing == Timing::Simultaneous) else {
            return;
        };
        let get_prevote = |side| Some((side, self.honest_prevotes.get(&(height, side))?.clone()));
        // An earlier answer could finalize one side's block before the other side has prevoted.
        let (false, Some(first), Some(second)) = (self.has_answered, get_prevote(false), get_prevote(true)) else {
            return;
        };
        self.has_answered = true;
        for (side, (value, proposal)) in [first, second] {
            let Identity { chain_id, validator, ref key, .. } = self.identity;
            let (choice, attested) = (Choice::Value(value), self.identity.build_full_attested_set());
            for (phase, proposal) in [(Phase::Prevote, proposal), (Phase::Precommit, None)] {
                let vote = Vote { height, round: 0, phase, choice, validator, attested, declaration: None };
                let message = Message::Vote { vote: vote.sign(&chain_id, key), proposal };
                let recipients = self.list_peers().into_iter().filter(|(_, is_second_side)| *is_second_side == side);
                effects.extend(recipients.map(|(peer, _)| Effect::Send { peer, message: message.clone() }));
            }
            self.write_record(&EquivocationRecord::Votes { block_hash: value.block_hash });
        }
    }
}
