//! What a joiner has verified, starting from genesis and its ledger's transitions (Y4, Y5).

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_quorum::{verify_finality, verify_transition};
use qledger_types::{
    CertifiedHeader, ChainTip, FinalizedBlock, Genesis, Height, Membership, MembershipTransition, Registry,
    RestartManifest, SignatureVerifier,
};

use crate::protocol::{Failure, MAX_TRANSITIONS, Offer};

pub(crate) struct VerifiedTip {
    pub tip: ChainTip,
    pub certified: Option<CertifiedHeader>,
}

pub(crate) struct TrustedChain {
    verifier: Arc<dyn SignatureVerifier>,
    /// By epoch.
    memberships: Vec<Arc<Membership>>,
    /// The last block of each epoch that has ended.
    epoch_ends: Vec<CertifiedHeader>,
    pub tips: BTreeMap<Height, VerifiedTip>,
    restart: Option<RestartManifest>,
}

impl TrustedChain {
    /// `transitions` are already verified, and lead into the epochs from 1 on.
    pub fn new(
        genesis: &Genesis,
        transitions: Vec<MembershipTransition>,
        verifier: Arc<dyn SignatureVerifier>,
    ) -> Self {
        let tip = genesis.build_tip();
        let (mut memberships, mut epoch_ends) = (vec![Arc::clone(&tip.registry.membership)], Vec::new());
        for transition in transitions {
            memberships.push(Arc::new(transition.membership));
            epoch_ends.push(transition.certified);
        }
        let tips = BTreeMap::from([(0, VerifiedTip { tip, certified: None })]);
        Self { verifier, memberships, epoch_ends, tips, restart: None }
    }

    pub fn with_restart(self, restart: Option<RestartManifest>) -> Self {
        Self { restart, ..self }
    }

    /// A peer that has not adopted the manifest still offers its discarded branch, with valid certificates.
    pub fn is_discarded(&self, offer: &Offer) -> bool {
        matches!(offer, Offer::Certified { certified, .. } if self.is_header_discarded(certified))
    }

    fn is_header_discarded(&self, certified: &CertifiedHeader) -> bool {
        self.restart.as_ref().is_some_and(|restart| restart.discards_header(certified))
    }

    /// Forgets the offers that were verified before a transition showed that their epoch had ended. Returns their heights.
    pub fn remove_refuted_tips(&mut self) -> Vec<Height> {
        let is_refuted = |height: &Height, verified: &mut VerifiedTip| {
            let epoch = verified.certified.as_ref().map(|certified| certified.header.membership_epoch as usize);
            epoch.and_then(|epoch| self.epoch_ends.get(epoch)).is_some_and(|end| end.header.height < *height)
        };
        self.tips.extract_if(.., is_refuted).map(|(height, _)| height).collect()
    }

    pub fn get_latest_membership(&self) -> &Arc<Membership> {
        &self.memberships[self.memberships.len() - 1]
    }

    /// `transitions` answers a request for those after `after_epoch`. Ones that are already known are skipped.
    pub fn extend_epochs(&mut self, after_epoch: u64, transitions: Vec<MembershipTransition>) -> Result<(), Failure> {
        check_transition_count(&transitions)?;
        let known_count = self.get_latest_membership().epoch - after_epoch;
        for transition in transitions.into_iter().skip(known_count as usize) {
            if self.is_header_discarded(&transition.certified) {
                return Err(Failure::from_invalid("a restart manifest has discarded this transition"));
            }
            verify_transition(self.get_latest_membership(), &*self.verifier, &transition)
                .map_err(Failure::from_invalid)?;
            self.memberships.push(Arc::new(transition.membership));
            self.epoch_ends.push(transition.certified);
        }
        Ok(())
    }

    /// Returns the offer's height, or `None` if verifying it needs a later membership than those verified.
    pub fn verify_offer(&mut self, offer: &Offer) -> Result<Option<Height>, Failure> {
        let Offer::Certified { certified, progress } = offer else {
            return Ok(Some(0));
        };
        let CertifiedHeader { header, certificate } = &**certified;
        let (height, epoch) = (header.height, header.membership_epoch as usize);
        let Some(membership) = self.memberships.get(epoch) else {
            return Ok(None);
        };
        if let Some(VerifiedTip { tip, .. }) = self.tips.get(&height) {
            if (tip.block_hash, tip.result) != (header.compute_hash(), certificate.value.result) {
                return Err(Failure::Invalid(format!("the offer contradicts the certificate of height {height}")));
            }
            return Ok(Some(height));
        }
        let reject = |reason: String| Failure::Invalid(format!("the offer of height {height} is false: {reason}"));
        if let Some(end) = self.epoch_ends.get(epoch).filter(|end| end.header.height < height) {
            return Err(reject(format!("epoch {epoch} ended at height {}", end.header.height)));
        }
        verify_finality(membership, &*self.verifier, header, certificate).map_err(|error| reject(error.to_string()))?;
        if progress.compute_hash() != header.next_progress_hash {
            return Err(reject("its progress does not match next_progress_hash".into()));
        }
        let candidates = &self.memberships[epoch..self.memberships.len().min(epoch + 2)];
        let Some(next) = candidates.iter().find(|next| next.compute_hash() == header.next_membership_hash) else {
            return if candidates.len() == 1 {
                Ok(None)
            } else {
                Err(reject("next_membership_hash is unknown".into()))
            };
        };
        let registry = Registry { membership: Arc::clone(next), progress: progress.clone() };
        let tip = qledger_registry::build_tip(header, certificate.value.result, registry);
        self.tips.insert(height, VerifiedTip { tip, certified: Some((**certified).clone()) });
        Ok(Some(height))
    }

    /// For a block at or below a verified tip, whose epoch is therefore known.
    pub fn verify_block(&self, finalized: &FinalizedBlock) -> Result<(), Failure> {
        let epoch = finalized.block.header.membership_epoch;
        verify_block(self.memberships.get(epoch as usize).map(Arc::as_ref), &*self.verifier, finalized)
    }

    /// The transitions into every epoch up to `last_epoch`.
    pub fn list_transitions(&self, last_epoch: u64) -> Vec<MembershipTransition> {
        let build_transition = |(certified, membership): (&CertifiedHeader, &Arc<Membership>)| MembershipTransition {
            certified: certified.clone(),
            membership: Membership::clone(membership),
        };
        self.epoch_ends.iter().zip(&self.memberships[1..]).take(last_epoch as usize).map(build_transition).collect()
    }
}

pub(crate) fn check_transition_count(transitions: &[MembershipTransition]) -> Result<(), Failure> {
    if !(1..=MAX_TRANSITIONS).contains(&transitions.len()) {
        let count = transitions.len();
        return Err(Failure::Invalid(format!("it holds {count} transitions, expected 1 to {MAX_TRANSITIONS}")));
    }
    Ok(())
}

/// `membership` is that of the epoch which the header names, if that epoch exists.
pub(crate) fn verify_block(
    membership: Option<&Membership>,
    verifier: &dyn SignatureVerifier,
    finalized: &FinalizedBlock,
) -> Result<(), Failure> {
    let FinalizedBlock { block, certificate, outputs, .. } = finalized;
    let epoch = block.header.membership_epoch;
    let membership =
        membership.ok_or_else(|| Failure::Invalid(format!("the block names the unknown epoch {epoch}")))?;
    verify_finality(membership, verifier, &block.header, certificate).map_err(Failure::from_invalid)?;
    if block.body.compute_hash() != block.header.body_hash || !outputs.matches_result(&certificate.value.result) {
        return Err(Failure::from_invalid("the block's body or outputs do not match its certificate"));
    }
    Ok(())
}
