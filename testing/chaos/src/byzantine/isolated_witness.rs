//! An honest node that alone receives a proposer's second block, and is cut off from then on.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use qledger_node::Interceptor;
use qledger_replica::{Effect, Event, Now, Replica};
use qledger_types::{Height, Message, Proposal, Signable};

use super::Identity;

pub const SECOND_PROPOSAL_MESSAGE: &str = "received the second proposal and lost all connections";

pub(super) struct IsolatedWitness {
    offender: Identity,
    signal_path: PathBuf,
    /// The first height of which the replica had seen no proposal when the file at `signal_path` appeared.
    first_height: OnceLock<Height>,
    is_isolated: AtomicBool,
}

impl IsolatedWitness {
    pub fn new(offender: Identity, signal_path: PathBuf) -> Self {
        Self { offender, signal_path, first_height: OnceLock::new(), is_isolated: AtomicBool::new(false) }
    }

    fn must_replace(&self, proposal: &Proposal) -> bool {
        self.signal_path.exists()
            && proposal.height >= *self.first_height.get_or_init(|| proposal.height + 2)
            && proposal.proposer == self.offender.validator
    }
}

impl Interceptor for IsolatedWitness {
    fn step_replica(&self, replica: &mut Replica, now: Now, mut event: Event) -> Vec<Effect> {
        match &mut event {
            Event::Message { .. } | Event::Bulk { .. } | Event::BlockFetched { .. }
                if self.is_isolated.load(Ordering::Relaxed) =>
            {
                return Vec::new();
            }
            Event::Message { message: Message::Vote { proposal: Some(proposal), .. }, .. }
                if self.must_replace(proposal) =>
            {
                return Vec::new();
            }
            Event::Message { message: Message::Proposal { proposal, block, justification: None }, .. }
                if self.must_replace(proposal) =>
            {
                Arc::make_mut(block).header.time_ms += 1;
                let second = Proposal { block_hash: block.header.compute_hash(), ..proposal.content };
                *proposal = second.sign(&self.offender.chain_id, &self.offender.key);
                self.is_isolated.store(true, Ordering::Relaxed);
                eprintln!("{SECOND_PROPOSAL_MESSAGE}");
            }
            _ => {}
        }
        let mut effects = replica.step(now, event);
        if self.is_isolated.load(Ordering::Relaxed) {
            effects.retain(|effect| !matches!(effect, Effect::Send { .. } | Effect::Broadcast(_)));
        }
        effects
    }
}
