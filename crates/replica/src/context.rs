//! What every component may read. Only [`crate::Replica`] changes it.

use std::sync::Arc;

use qledger_types::{Certificate, ChainTip, Hash, Height, Membership, PublicKey, SignatureVerifier, ValidatorId};

use crate::peers::Peers;
use crate::{Now, Settings};

/// Finality counts as halted after this many block intervals without a block, plus [`HALT_MARGIN_MS`].
const HALT_INTERVAL_COUNT: u64 = 2;
const HALT_MARGIN_MS: u64 = 1500;

pub(crate) struct Context {
    pub chain_id: Hash,
    pub public_key: PublicKey,
    /// `None` for an observer.
    pub validator: Option<ValidatorId>,
    pub settings: Settings,
    pub verifier: Arc<dyn SignatureVerifier>,
    pub now: Now,
    pub tip: Arc<ChainTip>,
    pub durable_height: Height,
    /// The monotonic time at which this process finalized `tip`, or started.
    pub finalized_at_ms: u64,
    pub peers: Peers,
}

impl Context {
    pub fn get_membership(&self) -> &Arc<Membership> {
        &self.tip.registry.membership
    }

    /// Returns [`PublicKey::ZERO`], which no peer has, if `validator` is not in the membership.
    pub fn get_key(&self, validator: ValidatorId) -> PublicKey {
        self.get_membership().validators.get(usize::from(validator)).map_or(PublicKey::ZERO, |member| member.key)
    }

    /// The height being decided.
    pub fn get_height(&self) -> Height {
        self.tip.height.saturating_add(1)
    }

    /// F6: a stored certificate may be of an abandoned branch, whose votes would make their signers abstain (C19).
    pub fn record_stored_votes(&mut self, certificate: &Certificate) {
        let fork_height = self.settings.resolved_fork_height;
        if fork_height == 0 || certificate.height > fork_height.saturating_add(1) {
            certificate.list_votes().for_each(|vote| self.peers.record_vote(&vote));
        }
    }

    /// Whether this node sends its votes to collectors (`spec/collectors.md`).
    pub fn uses_collectors(&self) -> bool {
        self.validator.is_some() && self.peers.count_members() as u64 > self.settings.max_direct_voters
    }

    /// The time without a block from which finality counts as halted.
    pub fn get_halt_age_ms(&self) -> u64 {
        let interval_ms = u64::from(self.get_membership().parameters.block_interval_ms);
        interval_ms.saturating_mul(HALT_INTERVAL_COUNT).saturating_add(HALT_MARGIN_MS)
    }

    pub fn is_halted(&self) -> bool {
        self.now.monotonic_ms >= self.finalized_at_ms.saturating_add(self.get_halt_age_ms())
    }
}

/// What consensus tells the other components about its current round.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RoundView {
    /// The proposers of the current and the next round.
    pub proposers: [ValidatorId; 2],
    pub has_proposal: bool,
    /// The rounds of this height whose proposed block no supermajority prevoted.
    pub failed_block_count: u32,
    /// The tip was proposed before it was due.
    pub is_parent_early: bool,
    /// The monotonic time at which the height's block is due.
    pub due_ms: u64,
}
