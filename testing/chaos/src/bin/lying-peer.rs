//! A faulty validator: the production node, but a bad source of blocks.
//!
//! Usage: `lying-peer CONFIG QLEDGER MODE`
//!
//! Modes: `correct` changes nothing. `stall` answers no block request. `claim-and-stall` also overstates `finalized_height` in its status messages.

use std::sync::Arc;

use anyhow::{Result, bail};
use qledger_execution::Program;
use qledger_node::{Config, Interceptor};
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_sync::protocol::Request;
use qledger_types::{Message, PublicKey};

struct LyingPeer {
    height_offset: u64,
    is_stalling: bool,
}

impl Interceptor for LyingPeer {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        let mut effects = replica.step(now, event);
        for effect in &mut effects {
            if let Effect::Send { message: Message::Status(status), .. } | Effect::Broadcast(Message::Status(status)) =
                effect
            {
                status.finalized_height = status.finalized_height.saturating_add(self.height_offset);
            }
        }
        effects
    }

    fn serve_request(&self, _peer: PublicKey, request: &[u8], serve: &dyn Fn(&[u8]) -> Vec<u8>) -> Option<Vec<u8>> {
        (!self.is_stalling || !matches!(Request::decode_bytes(request), Ok(Request::Block { .. })))
            .then(|| serve(request))
    }
}

fn main() -> Result<()> {
    let [config_path, program_path, mode] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        bail!("expected the arguments CONFIG QLEDGER MODE")
    };
    let mut config = Config::load(config_path.as_ref())?;
    for name in &config.load_genesis()?.implementations {
        config.executors.entry(name.clone()).or_insert(Program::from_binary(program_path.into(), name));
    }
    config.guard.get_or_insert(Program::from_guard_binary(program_path.into()));
    let height_offset = if mode == "claim-and-stall" { 1000 } else { 0 };
    qledger_node::run_with(config, Arc::new(LyingPeer { height_offset, is_stalling: mode != "correct" }))
}
