//! A network fault of an honest node: it loses the relayed copies of Byzantine validators' first proposals.
//!
//! A relayed copy can otherwise overtake the proposer's own, and give the node the other side's block.

use std::collections::BTreeMap;

use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{Message, PublicKey, ValidatorId};

pub(super) struct RelayLoss {
    pub proposer_keys: BTreeMap<ValidatorId, PublicKey>,
}

impl Interceptor for RelayLoss {
    fn step_replica(&self, replica: &mut Replica, now: Now, event: Event) -> Vec<Effect> {
        let is_lost = matches!(&event, Event::Message { peer, message: Message::Proposal { proposal, .. } }
            if proposal.round == 0 && self.proposer_keys.get(&proposal.proposer).is_some_and(|key| key != peer));
        replica.step(now, if is_lost { Event::Tick } else { event })
    }
}
