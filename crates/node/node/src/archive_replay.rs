//! Compares a ledger with the archive store, and advances it by the store's certified blocks and checkpoints (AR18, AR19).
//!
//! The store is as untrusted as a peer: everything is verified from the ledger's own tip and membership.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_archive::{ArchiveConfig, BlockSource, StoredCheckpoint};
use qledger_quorum::{verify_finality, verify_restart, verify_transition};
use qledger_registry::{build_tip, check_block};
use qledger_storage::{ArchivedBlock, Ledger, LedgerOptions, SEGMENT_HEIGHTS, Snapshot, StorageError};
use qledger_sync::has_former_keys;
use qledger_types::{
    Batch, BlockId, CertifiedHeader, ChainTip, ChainVerifier, FinalizedBlock, Genesis, Height, Incarnation, Membership,
    MembershipTransition, Operation, RestartManifest, TrustedHeader,
};

use crate::Config;
use crate::kept_branch::{KeptBranch, trace_ancestors};
use crate::restart::read_restart;
use crate::state_sync::CONFIRMED_FILE_NAME;

/// Up to this distance, blocks are preferred to a checkpoint: their hashes link them, and they leave no gap.
const MAX_REPLAYED_HEIGHTS: u64 = 16_384;
const DOWNLOAD_FILE_NAME: &str = "archived-checkpoint.partial";

/// Two different blocks have valid certificates at `height`.
#[derive(Debug, thiserror::Error)]
#[error(
    "the chain has forked: archive_store shows two different certified blocks at height {height}. The node selects \
     neither; follow docs/operating/recovery.md"
)]
pub struct ArchiveConflict {
    pub height: Height,
}

/// What the store holds above a ledger's head.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LaterBlocks {
    None,
    /// The block of `height` is certified. `is_replayable` if the store alone can advance the ledger.
    Certified {
        height: Height,
        is_replayable: bool,
    },
    /// Objects are named after later heights, but they are damaged, or no known membership certifies them.
    Unverified,
}

/// The verified transitions from the genesis on.
struct Epochs {
    first: Membership,
    transitions: Vec<MembershipTransition>,
}

impl Epochs {
    fn get_membership(&self, epoch: u64) -> Option<&Membership> {
        let Some(index) = epoch.checked_sub(1) else { return Some(&self.first) };
        self.transitions.get(index as usize).map(|transition| &transition.membership)
    }

    /// A certificate of an epoch that has ended below its height is of former keys.
    fn is_certified(
        &self,
        verifier: &ChainVerifier,
        CertifiedHeader { header, certificate }: &CertifiedHeader,
    ) -> bool {
        let end = self.transitions.get(header.membership_epoch as usize);
        end.is_none_or(|end| end.certified.header.height >= header.height)
            && (self.get_membership(header.membership_epoch))
                .is_some_and(|membership| verify_finality(membership, verifier, header, certificate).is_ok())
    }
}

/// The manifest whose first block is that of `transition`.
fn get_manifest(transition: &MembershipTransition) -> Option<RestartManifest> {
    let manifest = &transition.membership.restart.as_ref()?.manifest;
    (manifest.get_first_height() == transition.certified.header.height).then(|| manifest.clone())
}

fn is_block_certified(membership: &Membership, verifier: &ChainVerifier, finalized: &FinalizedBlock) -> bool {
    let FinalizedBlock { block, certificate, .. } = finalized;
    block.header.body_hash == block.body.compute_hash()
        && verify_finality(membership, verifier, &block.header, certificate).is_ok()
}

pub struct ArchiveReplay {
    source: BlockSource,
    genesis: Arc<Genesis>,
    verifier: ChainVerifier,
    trusted_header: Option<TrustedHeader>,
    data_dir: PathBuf,
    /// Of the adopted manifest, and of those of the ledger and the store, as of the last [`Self::load_epochs`].
    kept_branches: Vec<KeptBranch>,
    /// The heights of the checkpoints whose every copy failed to install.
    damaged_checkpoints: Vec<Height>,
}

impl ArchiveReplay {
    /// Sends no request.
    pub fn open(config: &Config, store: &ArchiveConfig, genesis: Arc<Genesis>) -> Result<Self> {
        let chain_id = genesis.compute_chain_id();
        Ok(Self {
            source: BlockSource::open(store, chain_id)?,
            genesis,
            verifier: ChainVerifier(chain_id),
            trusted_header: config.trusted_header,
            data_dir: config.data_dir.clone(),
            kept_branches: Vec::new(),
            damaged_checkpoints: Vec::new(),
        })
    }

    /// Whether the operators may have abandoned this block, whose certificate is then no proof of finality.
    fn is_abandoned(&self, certified: &CertifiedHeader) -> bool {
        self.may_be_discarded(certified.into(), certified.header.incarnation)
    }

    /// No checkpoint may replace such a tip, because the directory would then hold two branches.
    fn is_tip_abandoned(&self, tip: &ChainTip) -> bool {
        self.may_be_discarded(tip.into(), tip.registry.membership.get_incarnation())
    }

    fn may_be_discarded(&self, id: BlockId, incarnation: Incarnation) -> bool {
        self.kept_branches.iter().any(|branch| branch.may_exclude_block(id, incarnation))
    }

    /// The incarnation of a manifest that evidently discards `tip`, as of the last [`Self::replay_store`].
    pub fn find_discarding_incarnation(&self, tip: &ChainTip) -> Option<Incarnation> {
        let (id, incarnation) = (tip.into(), tip.registry.membership.get_incarnation());
        let mut manifests = self.kept_branches.iter().map(|branch| &branch.manifest);
        Some(manifests.find(|manifest| manifest.discards_block(id, incarnation))?.incarnation)
    }

    /// By the names of the store's objects. 0 if it has none.
    pub fn find_last_height(&mut self) -> Result<Height> {
        Ok(self.source.find_last_height()?.unwrap_or(0))
    }

    /// The highest unverified incarnation of the store's manifests. 0 if it has none, and the maximum if one is damaged.
    pub fn find_last_incarnation(&mut self) -> Result<Incarnation> {
        self.source.take_damaged_names();
        let highest = self.source.list_manifests()?.iter().map(|manifest| manifest.incarnation).max();
        Ok(if self.source.take_damaged_names().is_empty() { highest.unwrap_or(0) } else { Incarnation::MAX })
    }

    /// `last_height` is from [`Self::find_last_height`].
    pub fn find_later_blocks(&mut self, ledger: &Ledger, last_height: Height) -> Result<LaterBlocks> {
        let tip = Arc::clone(&ledger.get_head().tip);
        if last_height <= tip.height {
            return Ok(LaterBlocks::None);
        }
        let epochs = self.load_epochs(Some(ledger))?;
        if self.find_child(&tip)?.is_some() {
            return Ok(LaterBlocks::Certified { height: tip.height + 1, is_replayable: true });
        }
        if let Some(checkpoint) = self.find_checkpoints(&epochs, &tip, tip.height + 1)?.first() {
            return Ok(LaterBlocks::Certified { height: checkpoint.get_head().tip.height, is_replayable: true });
        }
        let headers = self.source.list_headers(last_height)?;
        if headers.is_empty() {
            return Ok(LaterBlocks::Unverified);
        }
        if let Some(later_blocks) = self.classify_headers(&epochs, &tip, headers) {
            return Ok(later_blocks);
        }
        // A discarded branch reaches `last_height`, so the kept one can end anywhere below it.
        self.source.take_damaged_names();
        let get_segment_index = |height: Height| (height - 1) / SEGMENT_HEIGHTS;
        for index in (get_segment_index(tip.height + 1)..=get_segment_index(last_height)).rev() {
            let headers = self.source.list_segment_headers(index * SEGMENT_HEIGHTS + 1)?;
            if let Some(later_blocks) = self.classify_headers(&epochs, &tip, headers) {
                return Ok(later_blocks);
            }
        }
        Ok(if self.source.take_damaged_names().is_empty() { LaterBlocks::None } else { LaterBlocks::Unverified })
    }

    /// `None` if every header above `tip` is abandoned.
    fn classify_headers(
        &self,
        epochs: &Epochs,
        tip: &ChainTip,
        mut headers: Vec<CertifiedHeader>,
    ) -> Option<LaterBlocks> {
        headers.retain(|certified| certified.header.height > tip.height && !self.is_abandoned(certified));
        match headers.iter().find(|certified| epochs.is_certified(&self.verifier, certified)) {
            Some(certified) => Some(LaterBlocks::Certified { height: certified.header.height, is_replayable: false }),
            None => (!headers.is_empty()).then_some(LaterBlocks::Unverified),
        }
    }

    /// Fails with [`ArchiveConflict`] if current keys have certified another block at `height` than the ledger has.
    pub fn compare_block(&mut self, ledger: &Ledger, height: Height) -> Result<()> {
        let Some(own_value) = ledger.read_finalized_value(height, false)? else { return Ok(()) };
        let current = Arc::clone(&ledger.get_head().tip.registry.membership);
        let mut others = self.source.list_headers(height)?;
        others.retain(|other| other.certificate.value != own_value);
        if !others.is_empty() {
            self.load_epochs(Some(ledger))?;
        }
        for other @ CertifiedHeader { header, certificate } in &others {
            if !self.is_abandoned(other)
                && let Some(membership) = ledger.read_membership(header.membership_epoch)?
                && !has_former_keys(&membership, &current)
            {
                let is_certified = verify_finality(&membership, &self.verifier, header, certificate).is_ok();
                ensure!(!is_certified, ArchiveConflict { height });
            }
        }
        Ok(())
    }

    /// Advances the data directory as far as the store allows, and returns its ledger. No other ledger may be open.
    /// Every step is durable by itself, so an interrupted replay continues at the next call.
    pub fn replay_store(&mut self, options: &LedgerOptions) -> Result<Option<Arc<Ledger>>> {
        let mut ledger = Ledger::open(options.clone()).context("cannot open the ledger")?;
        // Discards the listing of an earlier call.
        self.find_last_height()?;
        loop {
            let tip =
                ledger.as_ref().map_or_else(|| self.genesis.build_tip().into(), |open| open.get_head().tip.clone());
            if let Some(open) = &ledger {
                let copies = self.source.list_ancestor_roots(tip.height)?;
                copies.into_iter().try_for_each(|roots| open.import_ancestors(roots))?;
            }
            let epochs = self.load_epochs(ledger.as_deref())?;
            let has_child = ledger.is_some() && self.find_child(&tip)?.is_some();
            let min_height = tip.height + if has_child { MAX_REPLAYED_HEIGHTS } else { 1 };
            let mut checkpoints = self.find_checkpoints(&epochs, &tip, min_height)?;
            if checkpoints.is_empty() && !has_child {
                checkpoints = self.find_trusted_checkpoints(&epochs, &tip)?;
            }
            match &ledger {
                _ if !checkpoints.is_empty() => {
                    drop(ledger);
                    ledger = self.install_checkpoint(options, &epochs, &checkpoints)?;
                }
                Some(open) if has_child => self.commit_blocks(open, tip)?,
                _ => return Ok(ledger),
            }
        }
    }

    /// The only certified block of the next height.
    fn find_child(&mut self, tip: &ChainTip) -> Result<Option<ArchivedBlock>> {
        let verifier = &self.verifier;
        let is_valid = |copy: &ArchivedBlock| is_block_certified(&tip.registry.membership, verifier, &copy.finalized);
        let mut blocks = self.source.list_blocks(tip.height + 1, is_valid)?;
        blocks.retain(|copy| !self.is_abandoned(&copy.finalized.build_certified_header()));
        // The store can have the first block of an incarnation before it has that transition.
        let incarnation = blocks.iter().map(|copy| copy.finalized.block.header.incarnation).max();
        blocks.retain(|copy| Some(copy.finalized.block.header.incarnation) == incarnation);
        for copy in &blocks {
            let header = &copy.finalized.block.header;
            let is_child = (header.parent_hash, header.parent_result) == (tip.block_hash, tip.result);
            ensure!(is_child, ArchiveConflict { height: tip.height });
        }
        ensure!(blocks.len() < 2, ArchiveConflict { height: tip.height + 1 });
        Ok(blocks.pop())
    }

    /// Returns at a gap. Also returns at the trusted header and at a new epoch, where checkpoints and manifests become usable.
    fn commit_blocks(&mut self, ledger: &Ledger, mut tip: Arc<ChainTip>) -> Result<()> {
        while let Some(ArchivedBlock { mut finalized, batches }) = self.find_child(&tip)? {
            let header = &finalized.block.header;
            let registry = check_block(&tip, &self.verifier, &finalized.block)
                .with_context(|| format!("certified block {} of archive_store is invalid", header.height))?;
            let next_tip = Arc::new(build_tip(header, finalized.certificate.value.result, registry));
            let trusted = self.trusted_header.filter(|trusted| trusted.height == next_tip.height);
            if let Some(trusted) = trusted {
                ensure!(
                    trusted.block_hash == next_tip.block_hash,
                    "archive_store conflicts with trusted_header {trusted}"
                );
            }
            self.select_batches(&tip, &finalized, &batches).into_iter().for_each(|batch| ledger.store_batch(batch));
            // The certificate does not cover it.
            Arc::make_mut(&mut finalized).proposal = None;
            ledger.queue_commit(finalized, Arc::clone(&next_tip))?;
            let is_new_epoch = next_tip.registry.membership.epoch != tip.registry.membership.epoch;
            tip = next_tip;
            if trusted.is_some() || is_new_epoch {
                break;
            }
        }
        ledger.wait_until_committed(tip.height).context("cannot store the blocks of archive_store")
    }

    /// The validly signed batches that the hash chains of the block's cut reach, parents first.
    fn select_batches(&self, parent: &ChainTip, finalized: &FinalizedBlock, batches: &[Arc<Batch>]) -> Vec<Arc<Batch>> {
        let mut by_hash: HashMap<_, _> = batches.iter().map(|batch| (batch.compute_hash(), batch)).collect();
        let (lane_tips, mut selected) = (&parent.registry.progress.lane_tips, Vec::new());
        for cut in &finalized.block.body.cut {
            let (mut hash, parent_sequence) =
                (cut.tip.hash, lane_tips.get(usize::from(cut.lane)).map_or(0, |lane_tip| lane_tip.sequence));
            while let Some(batch) = by_hash.remove(&hash)
                && let header = batch.get_header()
                && header.sequence > parent_sequence
                && header.is_signed_by(&header.signer, &self.verifier)
            {
                hash = header.parent;
                selected.push(Arc::clone(batch));
            }
        }
        selected.reverse();
        selected
    }

    /// The ledger's transitions, and then those of the store that extend them.
    fn load_epochs(&mut self, ledger: Option<&Ledger>) -> Result<Epochs> {
        let transitions = ledger.map_or(Ok(Vec::new()), |ledger| ledger.list_transitions(0, usize::MAX))?;
        let mut epochs = Epochs { first: self.genesis.build_membership(), transitions };
        let tip = ledger.map(|ledger| Arc::clone(&ledger.get_head().tip));
        let adopted = read_restart(&self.data_dir)?.map(|stored| stored.get_manifest().clone());
        let head = tip.as_deref().map_or_else(|| (&self.genesis.build_tip()).into(), BlockId::from);
        self.kept_branches.clear();
        for manifest in adopted.into_iter().chain(epochs.transitions.iter().filter_map(get_manifest)) {
            self.add_manifest(manifest, head)?;
        }
        // The store has these before their transitions, which it gets only with a checkpoint.
        let mut stored_manifests = self.source.list_manifests()?;
        stored_manifests.sort_by_key(|manifest| Reverse(manifest.incarnation));
        loop {
            let last = epochs.transitions.last().map_or(&epochs.first, |transition| &transition.membership);
            // A discarded branch can have later epochs than the manifest's.
            for manifest in stored_manifests.extract_if(.., |manifest| manifest.membership_epoch <= last.epoch) {
                if manifest.incarnation > last.get_incarnation()
                    && let Some(membership) = epochs.get_membership(manifest.membership_epoch)
                    && !has_former_keys(membership, last)
                    && self.has_first_block(&manifest, membership, None)?
                {
                    self.add_manifest(manifest, head)?;
                }
            }
            let mut candidates = self.source.list_transitions(last.epoch + 1)?;
            candidates.retain(|transition| {
                !self.is_abandoned(&transition.certified) && verify_transition(last, &self.verifier, transition).is_ok()
            });
            let incarnation = candidates.iter().map(|transition| transition.certified.header.incarnation).max();
            candidates.retain(|transition| Some(transition.certified.header.incarnation) == incarnation);
            let Some(next) = candidates.pop() else { return Ok(epochs) };
            let (height, value) = (next.certified.header.height, next.certified.certificate.value);
            if let Some(other) = candidates.iter().find(|other| other.certified.certificate.value != value) {
                if let Some(index) = self.find_later_manifest(&stored_manifests, last)? {
                    self.add_manifest(stored_manifests.remove(index), head)?;
                    continue;
                }
                return Err(ArchiveConflict { height: height.min(other.certified.header.height) }.into());
            }
            // The ledger's own epoch cannot have ended below its head.
            let is_passed = |tip: &Arc<ChainTip>| tip.registry.membership.epoch == last.epoch && height <= tip.height;
            ensure!(!tip.as_ref().is_some_and(is_passed), ArchiveConflict { height });
            if let Some(manifest) = get_manifest(&next) {
                self.add_manifest(manifest, head)?;
            }
            epochs.transitions.push(next);
        }
    }

    fn add_manifest(&mut self, manifest: RestartManifest, head: BlockId) -> Result<()> {
        if !self.kept_branches.iter().any(|branch| branch.manifest == manifest) {
            self.kept_branches.push(KeptBranch::read(&mut self.source, manifest, head)?);
        }
        Ok(())
    }

    /// The index of one of `manifests` that has taken effect in a later epoch than `last`, in which the chain has forked.
    /// No transition leads to that epoch yet, so the operators of `last` must have approved it (F6).
    fn find_later_manifest(&mut self, manifests: &[RestartManifest], last: &Membership) -> Result<Option<usize>> {
        for (index, manifest) in manifests.iter().enumerate() {
            let mut transitions = self.source.list_transitions(manifest.membership_epoch)?.into_iter();
            if manifest.incarnation > last.get_incarnation()
                && let Some(next) = transitions.find(|next| next.membership.compute_hash() == manifest.membership_hash)
                && self.has_first_block(manifest, &next.membership, Some(last))?
            {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Whether the store has a block that contains `manifest`, that `membership` certified, and that is not abandoned.
    /// The operators of `approver` must have approved it too.
    fn has_first_block(
        &mut self,
        manifest: &RestartManifest,
        membership: &Membership,
        approver: Option<&Membership>,
    ) -> Result<bool> {
        let verifier = &self.verifier;
        let blocks = self.source.list_blocks(manifest.get_first_height(), |copy| {
            let Some(Operation::Restart(restart)) = copy.finalized.block.body.operations.first() else { return false };
            restart.manifest == *manifest
                && approver.is_none_or(|approver| verify_restart(approver, verifier, restart).is_ok())
                && is_block_certified(membership, verifier, &copy.finalized)
        })?;
        Ok(blocks.iter().any(|copy| !self.is_abandoned(&copy.finalized.build_certified_header())))
    }

    /// The certified copies of the highest checkpoint from `min_height` on. None skips an unreached trusted header.
    fn find_checkpoints(&self, epochs: &Epochs, tip: &ChainTip, min_height: Height) -> Result<Vec<StoredCheckpoint>> {
        if self.is_tip_abandoned(tip) {
            return Ok(Vec::new());
        }
        let unreached = self.trusted_header.filter(|trusted| trusted.height > tip.height);
        let heights = min_height..unreached.map_or(Height::MAX, |trusted| trusted.height);
        for height in self.source.list_checkpoint_heights()?.into_iter().rev() {
            if !heights.contains(&height) || self.damaged_checkpoints.contains(&height) {
                continue;
            }
            let mut copies = self.source.list_checkpoints(height)?;
            copies.retain(|copy| self.is_checkpoint_certified(epochs, copy));
            let Some(first) = copies.first().map(|copy| &copy.get_head().tip) else { continue };
            ensure!(copies.iter().all(|copy| copy.get_head().tip == *first), ArchiveConflict { height });
            // Block times increase along a chain.
            ensure!(first.time_ms > tip.time_ms, ArchiveConflict { height: tip.height });
            return Ok(copies);
        }
        Ok(Vec::new())
    }

    /// The certified copies of the lowest checkpoint that parent hashes link to the unreached trusted header. Records that
    /// header as confirmed, because the ledger will lack its block. Empty above the genesis: `tip` may be of another branch.
    fn find_trusted_checkpoints(&mut self, epochs: &Epochs, tip: &ChainTip) -> Result<Vec<StoredCheckpoint>> {
        let unreached = self.trusted_header.filter(|trusted| tip.height == 0 && trusted.height > 0);
        let Some(trusted) = unreached.filter(|_| !self.is_tip_abandoned(tip)) else { return Ok(Vec::new()) };
        for height in self.source.list_checkpoint_heights()? {
            if height < trusted.height || self.damaged_checkpoints.contains(&height) {
                continue;
            }
            let mut copies = self.source.list_checkpoints(height)?;
            copies.retain(|copy| self.is_checkpoint_certified(epochs, copy));
            let Some(first) = copies.first().map(|copy| Arc::clone(&copy.get_head().tip)) else { continue };
            ensure!(copies.iter().all(|copy| copy.get_head().tip == first), ArchiveConflict { height });
            ensure!(first.time_ms > tip.time_ms, ArchiveConflict { height: tip.height });
            let ancestors = trace_ancestors(&mut self.source, (&*first).into(), trusted.height)?;
            let block_hash = ancestors.get(&trusted.height).map(|ancestor| ancestor.value.block_hash);
            let Some(block_hash) = block_hash.or((height == trusted.height).then_some(first.block_hash)) else { break };
            ensure!(block_hash == trusted.block_hash, "archive_store conflicts with trusted_header {trusted}");
            let path = self.data_dir.join(CONFIRMED_FILE_NAME);
            qledger_files::write_atomically(&path, trusted.to_string().as_bytes())
                .with_context(|| format!("cannot write {}", path.display()))?;
            return Ok(copies);
        }
        Ok(Vec::new())
    }

    fn is_checkpoint_certified(&self, epochs: &Epochs, checkpoint: &StoredCheckpoint) -> bool {
        let head = checkpoint.get_head();
        let membership = &*head.tip.registry.membership;
        head.is_consistent()
            && epochs.get_membership(membership.epoch) == Some(membership)
            && (head.certified.as_ref())
                .is_some_and(|own| !self.is_abandoned(own) && epochs.is_certified(&self.verifier, own))
    }

    /// Returns the previous ledger if every copy is damaged.
    fn install_checkpoint(
        &mut self,
        options: &LedgerOptions,
        epochs: &Epochs,
        copies: &[StoredCheckpoint],
    ) -> Result<Option<Arc<Ledger>>> {
        let path = options.directory.get_download_directory().join(DOWNLOAD_FILE_NAME);
        for copy in copies {
            let (tip, certified) = (ChainTip::clone(&copy.get_head().tip), copy.get_head().certified.clone());
            let (height, transitions) =
                (tip.height, epochs.transitions[..tip.registry.membership.epoch as usize].into());
            tracing::info!(height, "installing a checkpoint of the archive store");
            if self.source.download_checkpoint(copy, &path)? {
                match Ledger::open_snapshot(
                    options.clone(),
                    Snapshot { path: path.clone(), tip, certified, transitions },
                ) {
                    Err(StorageError::Damaged { .. } | StorageError::StateDamaged(_)) => {}
                    installed => return Ok(Some(installed.context("cannot install the archived checkpoint")?)),
                }
            }
            tracing::warn!(height, "a checkpoint of the archive store is damaged");
            self.damaged_checkpoints.push(height);
        }
        // An installation that fails has moved the file.
        _ = std::fs::remove_file(&path);
        Ok(Ledger::open(options.clone())?)
    }
}
