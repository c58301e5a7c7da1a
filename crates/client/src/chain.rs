//! What a client has verified: the memberships from genesis on, and recent headers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qledger_quorum::{VerificationError, verify_finality, verify_transition};
use qledger_types::{
    CertifiedHeader, ChainVerifier, ExecutionResult, Genesis, Hash, Header, Height, Membership, MembershipTransition,
};

use crate::ProofError;

/// A header of retired keys needs a hash chain up to this length. Beyond it, witnesses suffice.
pub(crate) const MAX_REQUIRED_LINK_LENGTH: u64 = 2048;
/// Besides the head and the hash chain (K5).
const MAX_CACHED_HEADERS: usize = 4096;
const MAX_CACHED_CERTIFICATES: usize = 256;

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

    /// The caller must have verified the certificate.
    fn from_certified(certified: &CertifiedHeader) -> Self {
        Self::new(&certified.header, certified.certificate.value.result)
    }

    fn is_parent_of(&self, child: &Self) -> bool {
        child.parent == Some((self.block_hash, self.result))
    }
}

pub(crate) struct VerifiedChain {
    verifier: ChainVerifier,
    genesis_header: VerifiedHeader,
    genesis_membership: Arc<Membership>,
    /// Entry `e` ends epoch `e` and holds the membership of epoch `e + 1`.
    transitions: Vec<(CertifiedHeader, Arc<Membership>)>,
    /// The certificates of lower epochs prove nothing, because former keys can forge them.
    first_trusted_epoch: u64,
    headers: BTreeMap<Height, VerifiedHeader>,
    /// The heights of the headers that may be evicted, in the order of insertion.
    eviction_queue: VecDeque<Height>,
    /// The verified certificates of the highest headers, as evidence in a conflict.
    certificates: BTreeMap<Height, Arc<CertifiedHeader>>,
    /// No answer relies on a header above this height, so a transition discards such a header without a conflict.
    pub committed_height: Height,
    /// The head before the first of the surveys that have not succeeded. It is not yet compared with later heads (K3).
    pub uncompared_head: Option<Arc<CertifiedHeader>>,
    /// The highest header of the last successful survey. The next one compares it, because calls advance the head (K3).
    pub surveyed_head: Option<Arc<CertifiedHeader>>,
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

/// Whether a third of the stake of `membership` has keys that `latest` no longer uses. Below that, former keys and a
/// Byzantine third together form no quorum.
fn is_retired(membership: &Membership, latest: &Membership) -> bool {
    let (mut retired_stake, mut total_stake) = (0, 0);
    for (index, validator) in membership.validators.iter().enumerate() {
        let current = latest.validators.get(index).map(|validator| &validator.entry);
        total_stake += u128::from(validator.entry.stake);
        if current.is_none_or(|current| current.stake == 0 || current.key != validator.entry.key) {
            retired_stake += u128::from(validator.entry.stake);
        }
    }
    3 * retired_stake >= total_stake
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
            first_trusted_epoch: 0,
            headers: BTreeMap::new(),
            eviction_queue: VecDeque::new(),
            certificates: BTreeMap::new(),
            committed_height: 0,
            uncompared_head: None,
            surveyed_head: None,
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

    /// The last height and the membership of each ended epoch, in order.
    pub fn list_epoch_ends(&self) -> impl Iterator<Item = (Height, &Arc<Membership>)> {
        let later_memberships = self.transitions.iter().map(|(_, membership)| membership);
        let heights = self.transitions.iter().map(|(certified, _)| certified.header.height);
        heights.zip(std::iter::once(&self.genesis_membership).chain(later_memberships))
    }

    /// The height of the last block under rule version 1, if the chain was upgraded.
    pub fn find_upgrade_height(&self) -> Option<Height> {
        self.find_last_height_before(2)
    }

    /// The height of the last block under a version below `rule_version`, if an upgrade has ended those versions.
    pub fn find_last_height_before(&self, rule_version: u16) -> Option<Height> {
        if self.get_latest_membership().get_rule_version() < rule_version {
            return None;
        }
        let epoch_count =
            self.list_epoch_ends().take_while(|(_, ended)| ended.get_rule_version() < rule_version).count();
        Some(self.transitions[..epoch_count].last()?.0.header.height)
    }

    /// The highest cached header whose time is at most `time_ms`.
    pub fn find_header_at(&self, time_ms: u64) -> Option<VerifiedHeader> {
        self.headers.values().rev().chain([&self.genesis_header]).find(|header| header.time_ms <= time_ms).copied()
    }

    /// The highest verified header.
    pub fn get_head(&self) -> VerifiedHeader {
        self.headers.last_key_value().map_or(self.genesis_header, |(_, header)| *header)
    }

    /// `None` at genesis.
    pub fn get_certified_head(&self) -> Option<Arc<CertifiedHeader>> {
        self.certificates.last_key_value().map(|(_, certified)| Arc::clone(certified))
    }

    /// Keeps an earlier head that is still uncompared.
    pub fn mark_head_uncompared(&mut self) {
        self.uncompared_head = self.uncompared_head.take().or_else(|| self.get_certified_head());
    }

    /// The lowest cached certificate from `height` on.
    pub fn find_certified_from(&self, height: Height) -> Option<Arc<CertifiedHeader>> {
        self.certificates.range(height..).next().map(|(_, certified)| Arc::clone(certified))
    }

    /// The lowest height whose certificate suffices. A lower header needs a hash chain to a higher one.
    pub fn get_first_trusted_height(&self) -> Height {
        let last_retired_height =
            self.first_trusted_epoch.checked_sub(1).map_or(0, |epoch| self.get_last_height(epoch));
        self.get_head().height.min(last_retired_height.saturating_add(1))
    }

    /// The length of the longest hash chain. It covers the bound of every recent order.
    pub fn get_max_link_length(&self) -> u64 {
        MAX_REQUIRED_LINK_LENGTH.max(self.get_latest_membership().get_max_lifetime().map_or(0, u64::from))
    }

    /// What the last transition up to `height` certifies. It identifies the history of memberships up to there.
    pub fn find_transition_value(&self, height: Height) -> Option<qledger_types::Value> {
        let (certified, _) = self.transitions.iter().rfind(|(certified, _)| certified.header.height <= height)?;
        Some(certified.certificate.value)
    }

    /// A transition into a known epoch is compared with the known one.
    pub fn append_transition(&mut self, transition: &MembershipTransition) -> Result<(), ProofError> {
        let (certified, epoch) = (&transition.certified, transition.certified.header.membership_epoch);
        let known = self.transitions.get(epoch as usize).map(|(known, _)| known);
        if known.is_some_and(|known| {
            known.header == certified.header && known.certificate.value == certified.certificate.value
        }) {
            return Ok(());
        }
        verify_transition(&self.build_verifier(epoch)?.membership, &self.verifier, transition)?;
        self.append_verified_transition(transition)
    }

    /// Checks everything except the signatures.
    pub fn append_verified_transition(&mut self, transition: &MembershipTransition) -> Result<(), ProofError> {
        let MembershipTransition { certified, membership } = transition;
        let (header, epoch) = (VerifiedHeader::from_certified(certified), certified.header.membership_epoch);
        if header.block_hash != certified.certificate.value.block_hash
            || membership.compute_hash() != certified.header.next_membership_hash
            || header.height < self.build_verifier(epoch)?.first_height
        {
            return Err(VerificationError::WrongMembership(header.height).into());
        }
        if let Some((known, _)) = self.transitions.get(epoch as usize) {
            let is_equal = known.certificate.value == certified.certificate.value;
            return if is_equal { Ok(()) } else { Err(ProofError::from_conflict(known, certified)) };
        }
        if self.get_head().height.min(self.committed_height) > header.height {
            return Err(self.build_conflict(header.height + 1, certified));
        }
        self.headers.retain(|height, _| *height <= header.height);
        self.certificates.retain(|height, _| *height <= header.height);
        self.insert_certified(header, certified)?;
        self.transitions.push((certified.clone(), Arc::new(membership.clone())));
        let is_epoch_retired =
            |epoch: &u64| self.build_verifier(*epoch).is_ok_and(|former| is_retired(&former.membership, membership));
        if let Some(last_retired_epoch) = (self.first_trusted_epoch..=epoch).rev().find(is_epoch_retired) {
            self.first_trusted_epoch = last_retired_epoch + 1;
            let first_height = self.get_first_trusted_height();
            self.headers = self.headers.split_off(&first_height);
            self.certificates = self.certificates.split_off(&first_height);
        }
        self.eviction_queue.retain(|height| self.headers.contains_key(height));
        Ok(())
    }

    /// The transitions that lead from `first_epoch` to `last_epoch`.
    pub fn list_transitions(&self, first_epoch: u64, last_epoch: u64) -> Vec<MembershipTransition> {
        let transitions = self.transitions.iter().take(last_epoch as usize).skip(first_epoch as usize).cloned();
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

    /// Whether a known membership has certified `certified`, in any branch.
    pub fn has_valid_certificate(&self, certified: &CertifiedHeader) -> bool {
        let verifier = self.build_verifier(certified.header.membership_epoch);
        verifier.and_then(|verifier| verifier.verify_header(certified)).is_ok()
    }

    /// Like [`Self::check_consistency`], and requires that a header of retired keys, or its child, is cached.
    pub fn check_trust(&self, header: VerifiedHeader, certified: &CertifiedHeader) -> Result<(), ProofError> {
        self.check_consistency(header, certified)?;
        if header.height < self.get_first_trusted_height() && self.match_header(&certified.header).is_none() {
            return Err(ProofError::RetiredKeys(header.height));
        }
        Ok(())
    }

    /// Fails if `header` contradicts a transition, or the cached header of its own or an adjacent height.
    fn check_consistency(&self, header: VerifiedHeader, certified: &CertifiedHeader) -> Result<(), ProofError> {
        let height = header.height;
        if height > self.get_last_height(header.membership_epoch) {
            return Err(ProofError::OutsideEpoch { height, epoch: header.membership_epoch });
        }
        for (_, cached) in self.headers.range(height.saturating_sub(1)..=height.saturating_add(1)) {
            if !(*cached == header || cached.is_parent_of(&header) || header.is_parent_of(cached)) {
                return Err(self.build_conflict(cached.height, certified));
            }
        }
        Ok(())
    }

    /// Pairs `certified` with the lowest cached certificate that vouches for the cached header at `height`.
    fn build_conflict(&self, height: Height, certified: &CertifiedHeader) -> ProofError {
        let known = self.find_certified_from(height).expect("the head has a certificate");
        ProofError::from_conflict(&known, certified)
    }

    /// `header` must be the result of verifying `certified`.
    pub fn insert_certified(&mut self, header: VerifiedHeader, certified: &CertifiedHeader) -> Result<(), ProofError> {
        self.check_consistency(header, certified)?;
        // A head that only former keys certify needs a hash chain like any other, once a later header is known.
        let head = self.get_head();
        if head.membership_epoch < self.first_trusted_epoch && header.height > head.height.saturating_add(1) {
            self.headers.clear();
            self.eviction_queue.clear();
        }
        self.certificates.entry(header.height).or_insert_with(|| Arc::new(certified.clone()));
        if self.certificates.len() > MAX_CACHED_CERTIFICATES {
            self.certificates.pop_first();
        }
        self.insert_header(header);
        Ok(())
    }

    /// Like [`Self::match_header`], and caches the result.
    pub fn insert_matching(&mut self, header: &Header) -> Option<VerifiedHeader> {
        self.match_header(header).inspect(|header| self.insert_header(*header))
    }

    fn insert_header(&mut self, header: VerifiedHeader) {
        let is_new = self.headers.insert(header.height, header).is_none();
        // A link of the hash chain stays until the next retirement, because it costs every link above it.
        let link_depth = self.get_first_trusted_height().checked_sub(header.height);
        let is_link =
            self.first_trusted_epoch > 0 && link_depth.is_some_and(|depth| depth <= self.get_max_link_length());
        if is_new && !is_link {
            self.eviction_queue.push_back(header.height);
        }
        while self.eviction_queue.len() > MAX_CACHED_HEADERS
            && let Some(height) = self.eviction_queue.pop_front()
        {
            if height == self.get_head().height {
                self.eviction_queue.push_back(height);
            } else {
                self.headers.remove(&height);
            }
        }
    }
}
