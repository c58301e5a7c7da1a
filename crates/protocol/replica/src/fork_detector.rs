//! Compares this node's chain with its peers', and stops the node on a conflicting certificate (`spec/forks.md`).

#[cfg(test)]
mod tests;

use std::sync::Arc;

use qledger_quorum::{is_at_least_one_third, verify_certificate};
use qledger_types::{Certificate, ChainMessage, Fork, Height, Membership, Message, Phase, PublicKey};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, InvalidInput, StoredCertificate, Timer};

const COMPARISON_INTERVAL_MS: u64 = 1000;
/// Further messages are dropped, and the periodic comparison repeats them.
const MAX_PENDING_LOADS: usize = 64;

pub(crate) struct ForkDetector {
    fork: Option<Arc<Fork>>,
    pending_load_count: usize,
    next_comparison_ms: u64,
    last_compared_peer: PublicKey,
}

impl ForkDetector {
    pub fn new(context: &Context, stored: Option<Arc<Fork>>) -> Self {
        Self {
            fork: stored.filter(|fork| fork.own.height > context.get_membership().get_restart_height()),
            pending_load_count: 0,
            next_comparison_ms: 0,
            last_compared_peer: context.public_key,
        }
    }

    pub fn get_fork_height(&self) -> Option<Height> {
        self.fork.as_ref().map(|fork| fork.own.height)
    }

    /// F1 and F4: sends the tip, or both certificates of the fork.
    pub fn send_chain(&self, context: &Context, outbox: &mut Outbox, peer: PublicKey) {
        let tip = &context.tip;
        if let Some(fork) = &self.fork {
            for certificate in [&fork.own, &fork.other] {
                send_search(
                    outbox,
                    peer,
                    certificate.clone(),
                    certificate.height.saturating_sub(1),
                    certificate.height,
                );
            }
        } else if tip.height > 0 && context.peers.get_validator_id(&peer).is_some() {
            let value = qledger_types::Value { block_hash: tip.block_hash, result: tip.result };
            outbox.send_message(peer, Message::Chain(ChainMessage::Head { height: tip.height, value }));
        }
    }

    pub fn compare_periodically(&mut self, context: &Context, outbox: &mut Outbox) {
        if outbox.timers.poll_timer(Timer::ChainComparison, self.next_comparison_ms) {
            self.next_comparison_ms = outbox.timers.start_timer(Timer::ChainComparison, COMPARISON_INTERVAL_MS);
            let peers = context.peers.list_validators().map(|(key, _, _)| key);
            if let Some(peer) = peers.min_by_key(|key| (*key <= self.last_compared_peer, *key)) {
                self.last_compared_peer = peer;
                self.send_chain(context, outbox, peer);
            }
        }
    }

    pub fn receive_message(&mut self, context: &Context, outbox: &mut Outbox, peer: PublicKey, message: ChainMessage) {
        let ((height, value), tip) = (message.get_claim(), &context.tip);
        if self.fork.is_some() {
            if matches!(message, ChainMessage::Head { .. }) {
                self.send_chain(context, outbox, peer);
            }
        } else if (1..=tip.height).contains(&height) && (value.block_hash, value.result) != (tip.block_hash, tip.result)
        {
            self.load_certificate(outbox, height, ForkSearch { peer, step: Step::Compare(message) });
        }
    }

    fn load_certificate(&mut self, outbox: &mut Outbox, height: Height, search: ForkSearch) {
        if self.pending_load_count < MAX_PENDING_LOADS {
            self.pending_load_count = self.pending_load_count.saturating_add(1);
            outbox.push_effect(Effect::LoadCertificate { height, search });
        }
    }

    /// F2 and F3. If the peer `is_suspect`, only its certificate of the first height that differs is verified.
    pub fn continue_search(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        search: ForkSearch,
        stored: Option<StoredCertificate>,
        is_suspect: bool,
    ) -> Result<(), InvalidInput> {
        self.pending_load_count = self.pending_load_count.saturating_sub(1);
        let (Some(StoredCertificate { certificate: own, membership }), peer) = (stored, search.peer) else {
            return Ok(());
        };
        match search.step {
            Step::Send { common_height, conflict_height } => {
                send_search(outbox, peer, own, common_height, conflict_height)
            }
            Step::Compare(ChainMessage::Head { height, value }) => {
                if value != own.value {
                    send_search(outbox, peer, own, 0, height);
                }
            }
            Step::Compare(ChainMessage::Search { certificate: other, common_height, conflict_height }) => {
                if other.value == own.value {
                    self.bisect_heights(outbox, peer, own.height, conflict_height.min(context.tip.height));
                    return Ok(());
                }
                let is_first_conflict = own.height.saturating_sub(common_height) <= 1;
                let outcome = if is_first_conflict || !is_suspect {
                    proves_fork(context, &membership, &other)
                } else {
                    Ok(false)
                };
                if matches!(outcome, Ok(true)) {
                    let fork = self.fork.insert(Arc::new(Fork { own, other: *other }));
                    outbox.push_effect(Effect::StoreFork(Arc::clone(fork)));
                    context.peers.list_validators().for_each(|(key, _, _)| self.send_chain(context, outbox, key));
                } else if !is_first_conflict {
                    self.bisect_heights(outbox, peer, common_height, own.height);
                } else if outcome.is_ok() && common_height < own.height {
                    // The signers may still be current on the peer's branch. Equal heights mark the last message.
                    let height = own.height;
                    send_search(outbox, peer, own, height, height);
                }
                outcome?;
            }
        }
        Ok(())
    }

    fn bisect_heights(&mut self, outbox: &mut Outbox, peer: PublicKey, common_height: Height, conflict_height: Height) {
        if common_height < conflict_height {
            let height = common_height.saturating_add(1).midpoint(conflict_height);
            self.load_certificate(
                outbox,
                height,
                ForkSearch { peer, step: Step::Send { common_height, conflict_height } },
            );
        }
    }
}

/// What the replica does with a loaded certificate. The caller returns it unchanged.
#[derive(Debug, Clone)]
pub struct ForkSearch {
    pub(crate) peer: PublicKey,
    step: Step,
}

#[derive(Debug, Clone)]
enum Step {
    Compare(ChainMessage),
    Send { common_height: Height, conflict_height: Height },
}

fn send_search(
    outbox: &mut Outbox,
    peer: PublicKey,
    certificate: Certificate,
    common_height: Height,
    conflict_height: Height,
) {
    let search = ChainMessage::Search { certificate: Box::new(certificate), common_height, conflict_height };
    outbox.send_message(peer, Message::Chain(search));
}

/// F3. Former keys may have leaked, so they alone must not be able to stop the network.
fn proves_fork(context: &Context, membership: &Membership, other: &Certificate) -> Result<bool, InvalidInput> {
    verify_certificate(membership, &*context.verifier, other)?;
    let current = context.get_membership();
    let signers = other.endorsements.iter().filter_map(|endorsement| {
        let (former, validator) =
            (membership.get_active(endorsement.validator)?, current.get_active(endorsement.validator)?);
        (former.key == validator.key).then_some(endorsement.validator)
    });
    Ok(other.phase == Phase::Precommit
        && other.height > context.get_membership().get_restart_height()
        && is_at_least_one_third(current.sum_validator_stakes(signers), current.sum_stake()))
}
