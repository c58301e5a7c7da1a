//! A faulty validator: the production node, plus full batches with duplicate transactions in its own lane.
//!
//! Usage: `faulty-duplicator NODE_TOML QLEDGER_PROGRAM SIGNAL_DIRECTORY next-batch|same-batch [BATCH_COUNT]`
//!
//! Every third row is a duplicate. With `next-batch` it is in the batch after that of its original.
//! Once `SIGNAL_DIRECTORY/send` exists, it sends batches `BATCH_COUNT` down to 2. Once `link` exists, it sends batch 1.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use qledger_chaos::harness::{build_rejected_body, get_unix_time_ms};
use qledger_execution::Program;
use qledger_load::keys::sign_bodies;
use qledger_node::key_file::read_key;
use qledger_node::{Config, Interceptor};
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{Batch, LaneTip, Message, PublicKey};

const DEFAULT_BATCH_COUNT: usize = 60;
const TRIPLES_PER_BATCH: usize = 1365;
const SEND_INTERVAL_MS: u64 = 250;

struct FaultyDuplicator {
    signal_directory: PathBuf,
    /// The unsent batches in ascending order, and the time of the next send.
    state: Mutex<(Vec<Arc<Batch>>, u64)>,
}

impl Interceptor for FaultyDuplicator {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        // The replica must not seal batches of its own into the lane.
        let is_forward = matches!(&event, Event::Bulk { message, .. } if format!("{message:?}").contains("Forward"));
        let mut effects = replica.step(now, if is_forward { Event::Tick } else { event });
        let (batches, next_send_ms) = &mut *self.state.lock();
        let signal_name = if batches.len() > 1 { "send" } else { "link" };
        if now.monotonic_ms >= *next_send_ms && self.signal_directory.join(signal_name).exists() {
            *next_send_ms = now.monotonic_ms + SEND_INTERVAL_MS;
            effects.extend(batches.pop().map(|batch| Effect::Broadcast(Message::Batch(batch))));
        }
        effects
    }
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [config_path, program_path, signal_directory, placement, batch_count @ ..] = &arguments[..] else {
        bail!("expected NODE_TOML QLEDGER_PROGRAM SIGNAL_DIRECTORY next-batch|same-batch [BATCH_COUNT]");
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
    let (mut batches, mut parent, mut previous_pairs) = (Vec::new(), LaneTip::EMPTY, None);
    for _ in 0..batch_count.first().map_or(Ok(DEFAULT_BATCH_COUNT), |count| count.parse())? {
        let build_pair = |_| [0, 1].map(|from| build_rejected_body(from, PublicKey::ZERO, get_unix_time_ms()));
        let bodies = Vec::from_iter((0..TRIPLES_PER_BATCH).flat_map(build_pair));
        let pairs = sign_bodies(&chain_id, &bodies).as_chunks::<2>().0.to_vec();
        let originals =
            previous_pairs.replace(pairs.clone()).filter(|_| placement == "next-batch").unwrap_or(pairs.clone());
        let rows = pairs.iter().zip(&originals).flat_map(|(pair, original)| [pair[0], pair[1], original[0]]);
        let batch = Batch::seal(&chain_id, &key, lane, parent, rows.collect());
        parent = LaneTip { sequence: parent.sequence + 1, hash: batch.compute_hash() };
        batches.push(Arc::new(batch));
    }
    let state = Mutex::new((batches, 0));
    qledger_node::run_with(config, Arc::new(FaultyDuplicator { signal_directory: signal_directory.into(), state }))
}
