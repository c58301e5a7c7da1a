//! A lane owner and relay that sends batches only to some validators, and answers no request for them.

use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{Message, PublicKey};
use serde::{Deserialize, Serialize};

pub const WITHHELD_BATCH_MESSAGE: &str = "withheld an own batch";
pub const WITHHELD_RELAY_MESSAGE: &str = "withheld a relayed batch";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Withholding {
    pub receivers: Vec<PublicKey>,
}

impl Withholding {
    fn rewrite_effect(&self, effect: Effect) -> Vec<Effect> {
        match &effect {
            Effect::SendBatches { .. } => Vec::new(),
            Effect::Send { message, .. } | Effect::Broadcast(message) if let Some(batch) = message.get_batch() => {
                eprintln!("{WITHHELD_BATCH_MESSAGE}");
                self.receivers
                    .iter()
                    .map(|&peer| Effect::Send { peer, message: Message::Batch(batch.clone()) })
                    .collect()
            }
            _ => vec![effect],
        }
    }
}

impl Interceptor for Withholding {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        replica.step(now, event).into_iter().flat_map(|effect| self.rewrite_effect(effect)).collect()
    }

    fn select_relay_targets(&self, mut targets: Vec<PublicKey>) -> Vec<PublicKey> {
        eprintln!("{WITHHELD_RELAY_MESSAGE}");
        targets.retain(|target| self.receivers.contains(target));
        targets
    }
}
