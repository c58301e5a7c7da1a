//! A faulty validator: the production node, plus a crafted chain of one-transaction batches in its own lane.
//!
//! Usage: `faulty-lane-owner NODE_TOML QLEDGER_PROGRAM SIGNAL_DIRECTORY BATCH_COUNT forked|unforked`
//!
//! 1. Once `SIGNAL_DIRECTORY/send` exists, it sends batches `BATCH_COUNT` down to 2, and then creates `sent`. With
//!    `forked`, each peer receives another batch `BATCH_COUNT`.
//! 2. Once `SIGNAL_DIRECTORY/link` exists, its next proposal makes every peer fetch batch 1. With `forked`, it names that
//!    batch and has a wrong `transaction_count`. With `unforked`, it validly takes all batches, which no correct proposer
//!    does (C29). It then creates `linked`, and sends nothing but batch 1 from then on.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use qledger_execution::Program;
use qledger_node::key_file::read_key;
use qledger_node::{Config, Interceptor};
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{
    Action, Batch, Block, Body, ChainTip, ChainVerifier, Hash, LaneCut, LaneTip, Message, OrderId, Proposal, PublicKey,
    Reference, SecretKey, Signable, TransactionBody, ValidatorId,
};

const BATCHES_PER_MS: u64 = 3;
const MAX_BATCHES_PER_STEP: u64 = 1500;

struct State {
    /// Batches 2 to `BATCH_COUNT - 1` that are not sent yet, in ascending order.
    unsent_batches: Vec<Arc<Batch>>,
    last_send_ms: Option<u64>,
    tip: Option<Arc<ChainTip>>,
    has_proposed: bool,
}

struct FaultyLaneOwner {
    chain_id: Hash,
    key: SecretKey,
    lane: ValidatorId,
    signal_directory: PathBuf,
    first_batch: Arc<Batch>,
    /// The lane tip and the `transaction_count` of its proposal.
    proposed_cut: (LaneTip, u32),
    /// Each peer with its batch `BATCH_COUNT`.
    last_batches: Vec<(PublicKey, Arc<Batch>)>,
    state: Mutex<State>,
}

fn get_lane_tip(batch: &Batch) -> LaneTip {
    LaneTip { sequence: batch.get_header().sequence, hash: batch.compute_hash() }
}

impl FaultyLaneOwner {
    fn has_signal(&self, name: &str) -> bool {
        self.signal_directory.join(name).exists()
    }

    fn create_signal(&self, name: &str) {
        std::fs::write(self.signal_directory.join(name), "").expect("SIGNAL_DIRECTORY is writable");
    }

    fn send_due_batches(&self, state: &mut State, now_ms: u64, effects: &mut Vec<Effect>) {
        if state.unsent_batches.is_empty() || !self.has_signal("send") {
            return;
        }
        let Some(last_send_ms) = state.last_send_ms.replace(now_ms) else {
            let send_last = |(peer, batch): &(PublicKey, Arc<Batch>)| Effect::Send {
                peer: *peer,
                message: Message::Batch(batch.clone()),
            };
            return effects.extend(self.last_batches.iter().map(send_last));
        };
        let due_count = ((now_ms - last_send_ms) * BATCHES_PER_MS).min(MAX_BATCHES_PER_STEP) as usize;
        for batch in state.unsent_batches.drain(state.unsent_batches.len().saturating_sub(due_count)..).rev() {
            let send_batch = |(peer, _): &(_, _)| Effect::Send { peer: *peer, message: Message::Batch(batch.clone()) };
            effects.extend(self.last_batches.iter().map(send_batch));
        }
        if state.unsent_batches.is_empty() {
            self.create_signal("sent");
        }
    }

    /// A block with `proposed_cut`, for the slot of `original`.
    fn build_proposal(&self, tip: &ChainTip, original: &Proposal, time_ms: u64) -> Message {
        let cut = vec![LaneCut { lane: self.lane, tip: self.proposed_cut.0 }];
        let body = Body { cut, operations: Vec::new(), transaction_count: Some(self.proposed_cut.1) };
        let header = qledger_registry::build_header(tip, &ChainVerifier(self.chain_id), original.round, time_ms, &body);
        let (header, _) = header.expect("the body passes the registry's checks");
        let proposal = Proposal { block_hash: header.compute_hash(), ..*original }.sign(&self.chain_id, &self.key);
        Message::Proposal { proposal, block: Arc::new(Block { header, body }), justification: None }
    }
}

impl Interceptor for FaultyLaneOwner {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        let state = &mut *self.state.lock();
        if state.has_proposed {
            let Event::Message { peer, message: Message::BatchRequest(_) } = event else {
                replica.step(now, Event::Tick);
                return Vec::new();
            };
            return vec![Effect::Send { peer, message: Message::Batch(self.first_batch.clone()) }];
        }
        // The replica must not seal batches of its own into the lane.
        let is_forward = matches!(&event, Event::Bulk { message, .. } if format!("{message:?}").contains("Forward"));
        let mut effects = replica.step(now, if is_forward { Event::Tick } else { event });
        for effect in &effects {
            match effect {
                Effect::Commit { tip, .. } => state.tip = Some(tip.clone()),
                Effect::Broadcast(Message::Proposal { proposal, block, .. }) if self.has_signal("link") => {
                    if let Some(tip) = state.tip.as_ref().filter(|tip| tip.height + 1 == proposal.height) {
                        let message = self.build_proposal(tip, proposal, block.header.time_ms);
                        state.has_proposed = true;
                        self.create_signal("linked");
                        return vec![Effect::Broadcast(message)];
                    }
                }
                _ => {}
            }
        }
        self.send_due_batches(state, now.monotonic_ms, &mut effects);
        effects
    }
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [config_path, program_path, signal_directory, batch_count, shape] = &arguments[..] else {
        bail!("expected NODE_TOML QLEDGER_PROGRAM SIGNAL_DIRECTORY BATCH_COUNT forked|unforked");
    };
    let mut config = Config::load(config_path.as_ref())?;
    let genesis = config.load_genesis()?;
    for name in &genesis.implementations {
        config.executors.entry(name.clone()).or_insert(Program::from_binary(program_path.into(), name));
    }
    config.guard.get_or_insert(Program::from_guard_binary(program_path.into()));
    let (chain_id, key) =
        (genesis.compute_chain_id(), read_key(config.key_path.as_deref().context("key_path is not set")?)?);
    let lane = genesis.build_membership().find_by_key(&key.get_public_key()).context("the key is not in genesis")?;
    // Well-formed and validly signed, but below the floor, so every executor skips it.
    let sign_transaction = |amount| {
        let action = Action::Transfer { to: 1, amount };
        let order = OrderId { from: 0, reference: Reference::ZERO, created_ms: 1 };
        TransactionBody::from_order(order, key.get_public_key(), action).sign(&chain_id, &key)
    };
    let seal_batch =
        |parent, transaction| Arc::new(Batch::seal(&chain_id, &key, lane, parent, [transaction].into_iter().collect()));
    let (transaction, mut batches, mut parent) = (sign_transaction(1), Vec::new(), LaneTip::EMPTY);
    for _ in 1..batch_count.parse::<u64>()? {
        batches.push(seal_batch(parent, transaction));
        parent = get_lane_tip(&batches[batches.len() - 1]);
    }
    let peers = (0..).zip(&genesis.validators).filter(|(id, _)| *id != lane);
    let seal_last =
        |id: ValidatorId| seal_batch(parent, sign_transaction(if shape == "forked" { id.into() } else { 0 }));
    let last_batches = peers.map(|(id, validator)| (validator.key, seal_last(id))).collect();
    let first_batch = batches.remove(0);
    let proposed_cut = match shape.as_str() {
        "forked" => (get_lane_tip(&first_batch), 2),
        _ => (get_lane_tip(&seal_last(0)), batch_count.parse()?),
    };
    let state = Mutex::new(State { unsent_batches: batches, last_send_ms: None, tip: None, has_proposed: false });
    let signal_directory = signal_directory.into();
    qledger_node::run_with(
        config,
        Arc::new(FaultyLaneOwner {
            chain_id,
            key,
            lane,
            signal_directory,
            first_batch,
            proposed_cut,
            last_batches,
            state,
        }),
    )
}
