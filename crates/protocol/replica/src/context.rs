//! What every component may read. Only [`crate::Replica`] changes it.

use std::sync::Arc;

use qledger_consensus::MAX_CLOCK_LEAD_MS;
use qledger_types::{
    ApprovedRestart, Certificate, ChainTip, Hash, Height, Incarnation, Membership, PublicKey, Signable,
    SignatureVerifier, Signed, ValidatorId,
};

use crate::peers::Peers;
use crate::{Now, Settings};

/// Finality counts as halted after this many block intervals without a block, plus [`HALT_MARGIN_MS`].
const HALT_INTERVAL_COUNT: u64 = 2;
const HALT_MARGIN_MS: u64 = 1500;
/// A route that has delivered no new message for this long is no longer used.
const ROUTE_TTL_MS: u64 = 10_000;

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

    /// C19: keeps the votes of a stored certificate, to return them to their signers.
    pub fn record_stored_votes(&mut self, certificate: &Certificate) {
        certificate.list_votes().for_each(|vote| self.peers.record_vote(&vote));
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.get_membership().get_incarnation()
    }

    /// Whether `key` has signed a proposal, vote, timeout, statement or rejoin in the current incarnation (F5).
    pub fn is_signed_by<T: Signable>(&self, signed: &Signed<T>, key: &PublicKey) -> bool {
        signed.is_signed_in(self.get_incarnation(), key, &*self.verifier)
    }

    /// The manifest that the current height's block must record.
    pub fn get_pending_restart(&self) -> Option<&ApprovedRestart> {
        self.get_membership().restart.as_deref().filter(|restart| restart.manifest.base.height == self.tip.height)
    }

    /// F13: the lowest time of a restart's first block, or 0 at any other height. Its second is above that of every order
    /// in a block that this node can have prevoted before the adoption.
    pub fn compute_min_block_time_ms(&self) -> u64 {
        if self.get_pending_restart().is_none() {
            return 0;
        }
        // Derived from the monotonic clock, so that the correction of a clock that was ahead extends no wait.
        let start_ms = self.now.unix_ms.saturating_sub(self.now.monotonic_ms.saturating_sub(self.finalized_at_ms));
        let max_created_ms = start_ms.saturating_add(MAX_CLOCK_LEAD_MS).saturating_add(self.settings.restart_delay_ms);
        (max_created_ms / 1000).saturating_add(1).saturating_mul(1000)
    }

    /// The monotonic time at which the wall clock reaches [`Self::compute_min_block_time_ms`], or else the current one.
    pub fn compute_min_due_ms(&self) -> u64 {
        self.now.monotonic_ms.saturating_add(self.compute_min_block_time_ms().saturating_sub(self.now.unix_ms))
    }

    /// Whether this node sends its votes to collectors (`spec/collectors.md`).
    pub fn uses_collectors(&self) -> bool {
        self.validator.is_some() && self.peers.count_members() as u64 > self.settings.max_direct_voters
    }

    /// R9: whether `validator` is connected, and has not left a probe unanswered.
    pub fn is_reachable(&self, validator: ValidatorId) -> bool {
        self.peers
            .get_peer(&self.get_key(validator))
            .is_some_and(|peer| !peer.probe.has_timed_out(self.now.monotonic_ms))
    }

    /// R10: the reachable peer through which this node receives the messages of the unreachable `signer`.
    pub fn find_route(&self, signer: ValidatorId) -> Option<ValidatorId> {
        let (route, time_ms) = *self.peers.routes.get(&signer)?;
        let is_usable = self.now.monotonic_ms < time_ms.saturating_add(ROUTE_TTL_MS)
            && self.validator.is_some_and(|own| own != signer)
            && !self.is_reachable(signer)
            && self.is_reachable(route);
        is_usable.then_some(route)
    }

    /// Each signer that has a route, with that route.
    pub fn list_routes(&self) -> impl Iterator<Item = (ValidatorId, ValidatorId)> {
        self.peers.routes.keys().filter_map(|signer| Some((*signer, self.find_route(*signer)?)))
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
