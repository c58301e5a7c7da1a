//! What a client has verified: the memberships from genesis on, and recent headers.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_quorum::{verify_finality, verify_transition};
use qledger_types::{
    CertifiedHeader, ChainVerifier, ExecutionResult, Genesis, Hash, Header, Height, MAX_LIFETIME, Membership,
    MembershipTransition,
};

use crate::ProofError;

const MAX_CACHED_HEADERS: usize = 4 * MAX_LIFETIME as usize;

/// A finalized height. Height 0 is genesis.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifiedHeader {
    pub height: Height,
    pub block_hash: Hash,
    pub time_ms: u64,
    pub result: ExecutionResult,
    membership_epoch: u64,
    /// The parent's hash and result.
    parent: Option<(Hash, ExecutionResult)>,
}

impl VerifiedHeader {
    fn new(header: &Header, result: ExecutionResult) -> Self {
        let parent = Some((header.parent_hash, header.parent_result));
        let Header { height, time_ms, membership_epoch, .. } = *header;
        Self { height, block_hash: header.compute_hash(), time_ms, result, membership_epoch, parent }
    }
}

pub(crate) struct VerifiedChain {
    verifier: ChainVerifier,
    genesis_header: VerifiedHeader,
    genesis_membership: Arc<Membership>,
    /// Entry `e` ends epoch `e` and holds the membership of epoch `e + 1`.
    transitions: Vec<(CertifiedHeader, Arc<Membership>)>,
    headers: BTreeMap<Height, VerifiedHeader>,
}

/// Verifies one epoch's headers without borrowing the chain, so that no lock is held during signature checks.
pub(crate) struct EpochVerifier {
    verifier: ChainVerifier,
    pub membership: Arc<Membership>,
    first_height: Height,
    last_height: Height,
}

impl EpochVerifier {
    pub fn verify_header(&self, certified: &CertifiedHeader) -> Result<VerifiedHeader, ProofError> {
        let CertifiedHeader { header, certificate } = certified;
        // Validators that have left must not be able to sign for later heights.
        if !(self.first_height..=self.last_height).contains(&header.height) {
            return Err(ProofError::OutsideEpoch { height: header.height, epoch: self.membership.epoch });
        }
        verify_finality(&self.membership, &self.verifier, header, certificate)?;
        Ok(VerifiedHeader::new(header, certificate.value.result))
    }
}

impl VerifiedChain {
    pub fn new(genesis: &Genesis) -> Result<Self, ProofError> {
        qledger_registry::check_genesis(genesis)?;
        let tip = genesis.build_tip();
        let (block_hash, time_ms, result) = (tip.block_hash, tip.time_ms, tip.result);
        Ok(Self {
            verifier: ChainVerifier(block_hash),
            genesis_header: VerifiedHeader {
                height: 0,
                block_hash,
                time_ms,
                result,
                membership_epoch: 0,
                parent: None,
            },
            genesis_membership: tip.registry.membership,
            transitions: Vec::new(),
            headers: BTreeMap::new(),
        })
    }

    pub fn from_transitions(genesis: &Genesis, transitions: &[MembershipTransition]) -> Result<Self, ProofError> {
        let mut chain = Self::new(genesis)?;
        transitions.iter().try_for_each(|transition| chain.append_transition(transition))?;
        Ok(chain)
    }

    pub fn get_latest_epoch(&self) -> u64 {
        self.transitions.len() as u64
    }

    pub fn get_latest_membership(&self) -> &Arc<Membership> {
        self.transitions.last().map_or(&self.genesis_membership, |(_, membership)| membership)
    }

    /// Ignores a transition into an epoch that is already known.
    pub fn append_transition(&mut self, transition: &MembershipTransition) -> Result<(), ProofError> {
        if transition.membership.epoch > self.get_latest_epoch() {
            verify_transition(self.get_latest_membership(), &self.verifier, transition)?;
            self.transitions.push((transition.certified.clone(), Arc::new(transition.membership.clone())));
            // A cached header above the epoch's end was signed by a membership that had already been replaced.
            self.headers.retain(|height, _| *height <= transition.certified.header.height);
        }
        Ok(())
    }

    /// The transitions that lead from genesis to `epoch`.
    pub fn list_transitions(&self, epoch: u64) -> Vec<MembershipTransition> {
        let transitions = self.transitions.iter().take_while(|(_, membership)| membership.epoch <= epoch).cloned();
        transitions
            .map(|(certified, membership)| MembershipTransition {
                certified,
                membership: Arc::unwrap_or_clone(membership),
            })
            .collect()
    }

    pub fn build_verifier(&self, epoch: u64) -> Result<EpochVerifier, ProofError> {
        let (first_height, membership) = match epoch.checked_sub(1) {
            None => (1, &self.genesis_membership),
            Some(index) => {
                let (certified, membership) =
                    self.transitions.get(index as usize).ok_or(ProofError::UnknownEpoch(epoch))?;
                (certified.header.height.saturating_add(1), membership)
            }
        };
        let last_height = self.get_last_height(epoch);
        Ok(EpochVerifier { verifier: self.verifier, membership: Arc::clone(membership), first_height, last_height })
    }

    /// `Height::MAX` until a transition has ended `epoch`.
    fn get_last_height(&self, epoch: u64) -> Height {
        self.transitions.get(epoch as usize).map_or(Height::MAX, |(last, _)| last.header.height)
    }

    pub fn get_header(&self, height: Height) -> Option<VerifiedHeader> {
        if height == 0 { Some(self.genesis_header) } else { self.headers.get(&height).copied() }
    }

    /// Verifies `header` without signature checks, if it or its child is cached.
    pub fn match_header(&self, header: &Header) -> Option<VerifiedHeader> {
        let cached = self.get_header(header.height).map(|cached| (cached.block_hash, cached.result));
        let (block_hash, result) = cached.or_else(|| self.get_header(header.height.checked_add(1)?)?.parent)?;
        Some(VerifiedHeader::new(header, result)).filter(|verified| verified.block_hash == block_hash)
    }

    /// Fails if a transition that was appended after the header's verification excludes it.
    pub fn insert_header(&mut self, header: VerifiedHeader) -> Result<(), ProofError> {
        if header.height > self.get_last_height(header.membership_epoch) {
            return Err(ProofError::OutsideEpoch { height: header.height, epoch: header.membership_epoch });
        }
        if self.headers.len() >= MAX_CACHED_HEADERS {
            self.headers.pop_first();
        }
        self.headers.insert(header.height, header);
        Ok(())
    }
}
