//! Which nodes can execute the newest rules.

use std::collections::BTreeMap;

use qledger_types::{Message, PublicKey, RuleSupport};

use crate::context::Context;
use crate::outbox::Outbox;

#[derive(Default)]
pub struct Upgrades {
    /// The latest announcement of this node and of each connected peer.
    announcements: BTreeMap<PublicKey, RuleSupport>,
}

impl Upgrades {
    pub fn announce_support(&mut self, context: &Context, outbox: &mut Outbox, support: RuleSupport) {
        if self.announcements.insert(context.public_key, support) != Some(support) {
            self.build_message(context).into_iter().for_each(|message| outbox.broadcast_message(message));
        }
    }

    /// `None` once the chain runs the rules that this node would announce.
    pub fn build_message(&self, context: &Context) -> Option<Message> {
        self.get_support(context, &context.public_key).map(Message::RuleSupport)
    }

    /// `None` once the chain runs the announced rules, because the node then stops announcing changes.
    pub fn get_support(&self, context: &Context, key: &PublicKey) -> Option<RuleSupport> {
        let support = self.announcements.get(key).copied();
        support.filter(|support| support.rule_version > context.get_membership().get_rule_version())
    }

    pub fn record_support(&mut self, peer: PublicKey, support: RuleSupport) {
        self.announcements.insert(peer, support);
    }

    pub fn forget_peer(&mut self, peer: &PublicKey) {
        self.announcements.remove(peer);
    }
}
