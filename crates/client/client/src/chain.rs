//! What a client has verified: the memberships from genesis on, and recent headers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qledger_quorum::{VerificationError, verify_finality, verify_transition};
use qledger_types::{
    AncestorRoot, BlockId, CertifiedHeader, ChainVerifier, ExecutionResult, Genesis, Hash, Header, Height, Membership,
    MembershipTransition, Value,
};

use crate::ProofError;
use crate::ancestry::{Proofs, ProvedLeaves, Relation};

/// A client follows at least this many parent hashes to a header from before the accumulator (K5).
const MIN_LINK_LENGTH: u64 = 2048;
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
    pub(crate) ancestors: Option<AncestorRoot>,
}

impl VerifiedHeader {
    fn new(header: &Header, result: ExecutionResult) -> Self {
        let parent = Some((header.parent_hash, header.parent_result));
        let Header { height, time_ms, membership_epoch, ancestors, .. } = *header;
        Self { height, block_hash: header.compute_hash(), time_ms, result, membership_epoch, parent, ancestors }
    }

    /// The caller must have verified the certificate.
    fn from_certified(certified: &CertifiedHeader) -> Self {
        Self::new(&certified.header, certified.certificate.value.result)
    }

    /// Whether its accumulator has the block at `height`.
    pub(crate) fn commits_to(&self, height: Height) -> bool {
        self.ancestors.is_some_and(|ancestors| (ancestors.first_height..self.height).contains(&height))
    }

    pub(crate) fn compute_leaf(&self) -> Hash {
        BlockId { height: self.height, value: Value { block_hash: self.block_hash, result: self.result } }
            .compute_leaf()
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
    /// The head is the highest one. From the accumulator's first height on, the others are its ancestors.
    headers: BTreeMap<Height, VerifiedHeader>,
    leaves: ProvedLeaves,
    /// The heights of the headers that may be evicted, in the order of insertion.
    eviction_queue: VecDeque<Height>,
    /// The verified certificates of the highest headers, as evidence in a conflict.
    certificates: BTreeMap<Height, Arc<CertifiedHeader>>,
    /// No answer relies on a header above this height, so a transition discards such a header without a conflict.
    pub committed_height: Height,
    /// Whether the head is the genesis, or a transition on which nothing relies yet. It is replaced without a proof.
    pub is_head_provisional: bool,
    /// Above the latest epoch while a verified transition awaits its proof of descent.
    pub announced_epoch: u64,
}

/// How a header that is not adjacent to a cached one is linked to the head.
#[derive(Clone, Copy)]
pub(crate) enum Link<'a> {
    Required(&'a Proofs),
    /// Another process has proved that it descends from the head (K2).
    Stored,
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
                ancestors: None,
            },
            genesis_membership: tip.registry.membership,
            transitions: Vec::new(),
            first_trusted_epoch: 0,
            headers: BTreeMap::new(),
            eviction_queue: VecDeque::new(),
            certificates: BTreeMap::new(),
            committed_height: 0,
            leaves: ProvedLeaves::default(),
            is_head_provisional: true,
            announced_epoch: 0,
        })
    }

    pub fn from_transitions(genesis: &Genesis, transitions: &[MembershipTransition]) -> Result<Self, ProofError> {
        let mut chain = Self::new(genesis)?;
        transitions.iter().try_for_each(|transition| chain.append_transition(transition, &[]))?;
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

    /// The height of the last block under a version below `rule_version`, if an upgrade has ended those versions.
    pub fn find_last_height_before(&self, rule_version: u16) -> Option<Height> {
        if self.get_latest_membership().get_rule_version() < rule_version {
            return None;
        }
        let epoch_count =
            self.list_epoch_ends().take_while(|(_, ended)| ended.get_rule_version() < rule_version).count();
        Some(self.transitions[..epoch_count].last()?.0.header.height)
    }

    pub fn get_head(&self) -> VerifiedHeader {
        self.headers.last_key_value().map_or(self.genesis_header, |(_, header)| *header)
    }

    /// `None` at genesis.
    pub fn get_certified_head(&self) -> Option<Arc<CertifiedHeader>> {
        self.certificates.last_key_value().map(|(_, certified)| Arc::clone(certified))
    }

    /// The lowest cached certificate from `height` on.
    pub fn find_certified_from(&self, height: Height) -> Option<Arc<CertifiedHeader>> {
        self.certificates.range(height..).next().map(|(_, certified)| Arc::clone(certified))
    }

    /// The lowest height whose keys are not retired.
    pub fn get_first_trusted_height(&self) -> Height {
        let last_retired_height =
            self.first_trusted_epoch.checked_sub(1).map_or(0, |epoch| self.get_last_height(epoch));
        self.get_head().height.min(last_retired_height.saturating_add(1))
    }

    /// The lowest height that needs no hash chain: a proof links it, or its certificate suffices.
    pub fn get_first_linkable_height(&self) -> Height {
        let first_leaf_height = self.get_head().ancestors.map_or(Height::MAX, |ancestors| ancestors.first_height);
        self.get_first_trusted_height().min(first_leaf_height)
    }

    /// The length of the longest hash chain. It covers the bound of every recent order.
    pub fn get_max_link_length(&self) -> u64 {
        MIN_LINK_LENGTH.max(self.get_latest_membership().get_max_lifetime().map_or(0, u64::from))
    }

    /// What the last transition up to `height` certifies. It identifies the history of memberships up to there.
    pub fn find_transition_value(&self, height: Height) -> Option<qledger_types::Value> {
        let (certified, _) = self.transitions.iter().rfind(|(certified, _)| certified.header.height <= height)?;
        Some(certified.certificate.value)
    }

    /// A transition into a known epoch is compared with the known one.
    pub fn append_transition(&mut self, transition: &MembershipTransition, proofs: &Proofs) -> Result<(), ProofError> {
        let (certified, epoch) = (&transition.certified, transition.certified.header.membership_epoch);
        let known = self.transitions.get(epoch as usize).map(|(known, _)| known);
        if known.is_some_and(|known| {
            known.header == certified.header && known.certificate.value == certified.certificate.value
        }) {
            return Ok(());
        }
        verify_transition(&self.build_verifier(epoch)?.membership, &self.verifier, transition)?;
        self.append_verified_transition(transition, Link::Required(proofs))
    }

    /// Checks everything except the signatures.
    pub fn append_verified_transition(
        &mut self,
        transition: &MembershipTransition,
        link: Link,
    ) -> Result<(), ProofError> {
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
            return if is_equal { Ok(()) } else { Err(self.build_refutation(known, certified)) };
        }
        if self.get_head().height.min(self.committed_height) > header.height {
            return Err(self.build_conflict(header.height + 1, certified));
        }
        // Former keys may have forged those. The survey compares them again once it knows whether they are retired.
        self.discard_uncommitted_headers();
        self.announced_epoch = epoch + 1;
        let is_provisional = self.is_head_provisional || self.get_head().height == 0;
        self.insert_certified(header, certified, link)?;
        self.is_head_provisional = is_provisional;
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

    fn discard_uncommitted_headers(&mut self) {
        let last_height = self.transitions.last().map_or(0, |(last, _)| last.header.height).max(self.committed_height);
        if self.get_head().height <= last_height {
            return;
        }
        self.certificates.retain(|height, _| *height <= last_height);
        let head_height = self.certificates.last_key_value().map_or(0, |(height, _)| *height);
        self.headers.retain(|height, _| *height <= head_height);
        self.leaves = ProvedLeaves::default();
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

    /// Whether `header` is cached, or proved to be an ancestor of the head.
    pub fn contains_header(&self, certified: &CertifiedHeader) -> bool {
        let header = VerifiedHeader::from_certified(certified);
        self.match_header(&certified.header) == Some(header) || self.leaves.contains_header(&header)
    }

    /// Checks that `header`, which is not above the head, is in its history (K5).
    pub fn check_ancestor(
        &mut self,
        header: VerifiedHeader,
        certified: &CertifiedHeader,
        proofs: &Proofs,
    ) -> Result<(), ProofError> {
        self.check_manifests(certified)?;
        self.check_consistency(header, certified)?;
        if self.contains_header(certified) {
            return Ok(());
        }
        let (height, is_retired) = (header.height, header.height < self.get_first_trusted_height());
        match self.leaves.relate_lower(&self.get_head(), &header, &self.headers, proofs) {
            Relation::Unproved(heights) => Err(ProofError::Unproved(heights)),
            // Former keys can forge any number of such blocks, which must not stop a client.
            Relation::Diverged if is_retired && !self.is_doubtful(certified) => Err(ProofError::NotAncestor(height)),
            Relation::Diverged => Err(self.build_conflict(self.get_head().height, certified)),
            Relation::BeforeAccumulator if is_retired => Err(ProofError::Unlinked(height)),
            Relation::BeforeAccumulator | Relation::Linked => Ok(()),
        }
    }

    /// Checks that `header`, which is above the head, may replace it (K3). The caller must then do that.
    fn check_descendant(
        &mut self,
        header: VerifiedHeader,
        certified: &CertifiedHeader,
        link: Link,
    ) -> Result<(), ProofError> {
        self.check_consistency(header, certified)?;
        let head = self.get_head();
        if head.height == 0 || head.is_parent_of(&header) {
            return Ok(());
        }
        let keeps_headers = match link {
            _ if self.is_head_provisional => false,
            Link::Stored if header.commits_to(head.height) => true,
            Link::Stored => head.membership_epoch >= self.first_trusted_epoch,
            Link::Required(proofs) => match self.leaves.relate_higher(&head, &header, proofs) {
                Relation::Unproved(heights) => return Err(ProofError::Unproved(heights)),
                Relation::Diverged => return Err(self.build_conflict(head.height, certified)),
                Relation::Linked => true,
                // A head that only former keys certify needs a hash chain like any other.
                Relation::BeforeAccumulator => head.membership_epoch >= self.first_trusted_epoch,
            },
        };
        if !keeps_headers {
            self.headers.clear();
            self.eviction_queue.clear();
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
        // A cached header from before the accumulator may itself be of the discarded branch.
        if height == self.get_head().height || self.get_head().commits_to(height) {
            self.build_refutation(&known, certified)
        } else {
            ProofError::from_conflict(&known, certified)
        }
    }

    /// `header` must be the result of verifying `certified`.
    pub fn insert_certified(
        &mut self,
        header: VerifiedHeader,
        certified: &CertifiedHeader,
        link: Link,
    ) -> Result<(), ProofError> {
        match link {
            _ if header.height > self.get_head().height => self.check_descendant(header, certified, link)?,
            Link::Required(proofs) => self.check_ancestor(header, certified, proofs)?,
            Link::Stored => self.check_consistency(header, certified)?,
        }
        self.is_head_provisional = false;
        self.certificates.entry(header.height).or_insert_with(|| Arc::new(certified.clone()));
        if self.certificates.len() > MAX_CACHED_CERTIFICATES {
            self.certificates.pop_first();
        }
        self.insert_header(header);
        Ok(())
    }

    /// Adopts what another process has stored. `head` is known to descend from this chain's blocks up to `common_height`.
    pub fn import_head(
        &mut self,
        transitions: &[MembershipTransition],
        head: &CertifiedHeader,
        common_height: Height,
        proofs: &Proofs,
    ) -> Result<(), ProofError> {
        let link = if self.get_head().height <= common_height { Link::Stored } else { Link::Required(proofs) };
        let appended = transitions.iter().try_for_each(|transition| self.append_verified_transition(transition, link));
        let result = appended.and_then(|()| {
            let header = self.build_verifier(head.header.membership_epoch)?.verify_header(head)?;
            self.insert_certified(header, head, link)
        });
        match result {
            // An answer has relied on it.
            Err(ProofError::NotAncestor(_) | ProofError::Discarded { .. }) => {
                let own_head = self.get_certified_head().expect("the genesis refutes no header");
                return Err(ProofError::from_conflict(&own_head, head));
            }
            Err(ProofError::Unlinked(_)) => {}
            result => result?,
        }
        self.committed_height = self.committed_height.max(head.header.height);
        Ok(())
    }

    /// Like [`Self::match_header`], and caches the result.
    pub fn insert_matching(&mut self, header: &Header) -> Option<VerifiedHeader> {
        let header = self.match_header(header)?;
        self.insert_header(header);
        self.is_head_provisional = false;
        Some(header)
    }

    fn insert_header(&mut self, header: VerifiedHeader) {
        let is_new = self.headers.insert(header.height, header).is_none();
        // A link of the hash chain stays until the next retirement, because it costs every link above it.
        let link_depth = self.get_first_linkable_height().checked_sub(header.height);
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
