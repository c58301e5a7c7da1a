//! A vote collector that relays no proposal, withholds half of its certificates and forges the others.

use std::sync::Arc;

use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{CollectorMessage, Hash, Message};

pub const CERTIFICATE_FORGED_MESSAGE: &str = "forged a collected certificate";

pub(super) struct CorruptCollector;

impl Interceptor for CorruptCollector {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        let mut effects = replica.step(now, event);
        effects.retain_mut(|effect| match effect {
            Effect::Send { message: Message::Proposal { .. }, .. } => false,
            Effect::Send { peer, message: Message::Collector(CollectorMessage::Collected(collected)) } => {
                eprintln!("{CERTIFICATE_FORGED_MESSAGE}");
                Arc::make_mut(collected).certificate.value.result.state_root = Hash::ZERO;
                peer.0[0].is_multiple_of(2)
            }
            _ => true,
        });
        effects
    }
}
