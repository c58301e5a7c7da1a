//! A validator on both sides of a partition: it votes on one, and denies its precommits on the other.

use std::path::PathBuf;

use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{Message, PublicKey, ReadMessage};
use serde::{Deserialize, Serialize};

pub const PRECOMMITS_DENIED_MESSAGE: &str = "denied every precommit in a read answer";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SplitBrain {
    /// The validator is honest unless this file exists.
    pub signal_path: PathBuf,
    /// They get every message. All other peers get only false read answers.
    pub majority_peers: Vec<PublicKey>,
}

impl Interceptor for SplitBrain {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        let effects = replica.step(now, event);
        if !self.signal_path.exists() {
            return effects;
        }
        let rewrite_effect = |effect| match effect {
            Effect::Broadcast(message) => {
                self.majority_peers.iter().map(|&peer| Effect::Send { peer, message: message.clone() }).collect()
            }
            Effect::Send { peer, message } if !self.majority_peers.contains(&peer) => {
                let Message::Read(ReadMessage::Answer { nonce, sequence, .. }) = message else { return Vec::new() };
                eprintln!("{PRECOMMITS_DENIED_MESSAGE}");
                let answer = ReadMessage::Answer { nonce, sequence, bound: Some(0) };
                vec![Effect::Send { peer, message: Message::Read(answer) }]
            }
            effect => vec![effect],
        };
        effects.into_iter().flat_map(rewrite_effect).collect()
    }
}
