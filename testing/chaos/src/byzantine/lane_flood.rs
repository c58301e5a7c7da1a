//! Follows consensus, and also fills its own lane and forwards to all others, whatever their quotas (C32).

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use qledger_load::keys::{TestKey, derive_public_key};
use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{Batch, LaneTip, MAX_BATCH_TRANSACTIONS, Message, Records, Transaction, sign_bulk};

use super::Identity;
use crate::harness::{build_rejected_body, get_unix_time_ms};

/// With one full batch and one forward in each interval, each is about 80,000 transactions per second.
const SEND_INTERVAL_MS: u64 = 50;
const SENDER: u32 = 0;

pub(super) struct LaneFlooder {
    identity: Identity,
    /// The flood runs while this file exists.
    signal_path: PathBuf,
    sends_forwards: bool,
    /// The lane's last batch, and the time of the next one.
    state: Mutex<(LaneTip, u64)>,
}

impl LaneFlooder {
    pub fn new(signal_path: PathBuf, sends_forwards: bool, identity: Identity) -> Self {
        Self { identity, signal_path, sends_forwards, state: Mutex::new((LaneTip::EMPTY, 0)) }
    }

    /// A bulk whose transactions are rejected. Each still takes an entry of the window.
    fn sign_transactions(&self) -> Records<Transaction> {
        let (key, created_ms) = (derive_public_key(SENDER), get_unix_time_ms());
        let bodies = Vec::from_iter((0..MAX_BATCH_TRANSACTIONS).map(|_| build_rejected_body(SENDER, key, created_ms)));
        sign_bulk(&self.identity.chain_id, &TestKey::new(SENDER), &bodies)
            .expect("a test key signs")
            .into_iter()
            .collect()
    }
}

impl Interceptor for LaneFlooder {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        // The replica must not seal batches of its own into the lane.
        let mut effects = replica.step(now, event);
        effects.retain(|effect| !matches!(effect, Effect::SealBatch(_)));
        let (tip, next_send_ms) = &mut *self.state.lock();
        if now.monotonic_ms >= *next_send_ms && self.signal_path.exists() {
            *next_send_ms = now.monotonic_ms + SEND_INTERVAL_MS;
            let Identity { chain_id, validator, key, .. } = &self.identity;
            let batch = Batch::seal(chain_id, key, *validator, *tip, self.sign_transactions());
            *tip = LaneTip { sequence: tip.sequence + 1, hash: batch.compute_hash() };
            effects.push(Effect::Broadcast(Message::Batch(Arc::new(batch))));
            if self.sends_forwards {
                effects.push(Effect::Broadcast(Message::Forward(self.sign_transactions())));
            }
        }
        effects
    }
}
