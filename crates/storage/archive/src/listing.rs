//! Reads an archive without a catalog. Only damage is detected here: the caller verifies certificates.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use qledger_storage::{ArchivedBlock, Head, unpack_block};
use qledger_types::{Batch, FinalizedBlock, Hash, Header, Height, TrustedHeader};
use rangemap::RangeMap;

use crate::config::ArchiveConfig;
use crate::format::{
    BLOCK_DIRECTORY, CHECKPOINT_DIRECTORY, CheckpointDescriptor, GROUP_HEIGHTS, ObjectReference,
    build_checkpoint_part_name, build_pack_directory,
};
use crate::history::ArchivedHistory;
use crate::store::{ArchiveError, ArchiveResult, Store, decode_object, wait_for_future};

pub struct ArchiveListing {
    pub(crate) store: Arc<Store>,
    chain_id: Hash,
    /// The last listing of a segment's packs.
    packs: Vec<ObjectReference>,
    /// The blocks of the last pack read.
    packed_blocks: BTreeMap<Height, Vec<u8>>,
    cached_pack: Option<ObjectReference>,
    /// Restricts the reads of its heights.
    pub branch: Branch,
}

/// For each height, a pack with the block of one hash chain.
#[derive(Clone, Default)]
pub struct Branch(RangeMap<Height, ObjectReference>);

type BlockWithBatches = (FinalizedBlock, Vec<Arc<Batch>>);

pub(crate) fn download_parts(store: &Store, descriptor: &CheckpointDescriptor, path: &Path) -> Result<()> {
    let mut file = File::create(path)?;
    for hash in &descriptor.part_hashes {
        let name = build_checkpoint_part_name(descriptor.head.tip.height, hash);
        file.write_all(&wait_for_future(store.read_object(&name, None, hash))?)?;
    }
    Ok(())
}

impl ArchivedHistory {
    /// Whether the store's blocks link `descendant` down to `header`. Reads each of them.
    pub fn has_uploaded_chain(&self, chain_id: Hash, header: &Header, descendant: TrustedHeader) -> Result<bool> {
        let (mut listing, mut expected_hash) =
            (ArchiveListing::new(Arc::clone(&self.store), chain_id), descendant.block_hash);
        for height in (header.height + 1..=descendant.height).rev() {
            let is_match = |copy: &ArchivedBlock| Ok(copy.finalized.block.header.compute_hash() == expected_hash);
            let Some(child) = listing.find_copy(height, is_match)? else { return Ok(false) };
            expected_hash = child.finalized.block.header.parent_hash;
        }
        Ok(expected_hash == header.compute_hash())
    }
}

impl ArchiveListing {
    pub fn open(config: &ArchiveConfig, chain_id: Hash) -> Result<Self> {
        Ok(Self::new(Arc::new(Store::open(config, &chain_id)?), chain_id))
    }

    pub(crate) fn new(store: Arc<Store>, chain_id: Hash) -> Self {
        Self {
            store,
            chain_id,
            packs: Vec::new(),
            packed_blocks: BTreeMap::new(),
            cached_pack: None,
            branch: Branch::default(),
        }
    }

    fn read_value<T: borsh::BorshDeserialize>(&self, name: &str, hash: &Hash) -> ArchiveResult<T> {
        decode_object(name, &wait_for_future(self.store.read_object(name, None, hash))?)
    }

    pub fn find_last_height(&self) -> Result<Option<Height>> {
        self.find_last_height_up_to(Height::MAX)
    }

    pub(crate) fn find_last_height_up_to(&self, max_height: Height) -> Result<Option<Height>> {
        let is_above = |group: &&String| group.parse::<u64>().is_ok_and(|index| index > max_height / GROUP_HEIGHTS);
        for group in self.store.list_names(BLOCK_DIRECTORY)?.iter().rev().skip_while(is_above) {
            let names = self.store.list_names(&format!("{BLOCK_DIRECTORY}/{group}"))?;
            for start in names.iter().rev().filter_map(|name| name.parse().ok()).filter(|start| *start <= max_height) {
                let mut packs = self.store.list_references(&build_pack_directory(start))?;
                packs.retain(|pack| pack.first_height <= max_height);
                if let Some(height) = packs.iter().map(|pack| pack.last_height.min(max_height)).max() {
                    return Ok(Some(height));
                }
            }
        }
        Ok(None)
    }

    /// Ascending.
    pub fn list_checkpoint_heights(&self) -> Result<Vec<Height>> {
        let mut heights: Vec<_> =
            self.store.list_references(CHECKPOINT_DIRECTORY)?.iter().map(|file| file.first_height).collect();
        heights.sort_unstable();
        heights.dedup();
        Ok(heights)
    }

    fn unpack_cached(&self, height: Height) -> Option<BlockWithBatches> {
        unpack_block(&self.chain_id, self.packed_blocks.get(&height)?).filter(|(finalized, batches)| {
            finalized.block.header.height == height && batches.len() >= finalized.block.body.cut.len()
        })
    }

    /// Returns `None` unless some writer stored an intact copy with its batches.
    pub fn read_block(&mut self, height: Height) -> Result<Option<BlockWithBatches>> {
        match self.branch.0.get(&height).copied() {
            Some(pack) => self.read_from_pack(pack, height),
            None => self.find_block(height, |_| true),
        }
    }

    fn read_from_pack(&mut self, pack: ObjectReference, height: Height) -> Result<Option<BlockWithBatches>> {
        Ok(if self.load_pack(pack)? { self.unpack_cached(height) } else { None })
    }

    /// Returns false if `pack` is damaged.
    fn load_pack(&mut self, pack: ObjectReference) -> Result<bool> {
        if self.cached_pack != Some(pack) {
            match self.read_value::<Vec<Vec<u8>>>(&pack.build_pack_name(), &pack.hash) {
                Err(ArchiveError::Damaged(_)) => return Ok(false),
                blocks => self.packed_blocks = pack.get_heights().zip(blocks?).collect(),
            }
            self.cached_pack = Some(pack);
        }
        Ok(true)
    }

    /// The first intact copy whose block hash satisfies `is_match`.
    fn find_block(&mut self, height: Height, is_match: impl Fn(Hash) -> bool) -> Result<Option<BlockWithBatches>> {
        let block = self.find_copy(height, |block| Ok(is_match(block.finalized.block.header.compute_hash())))?;
        Ok(block.map(|block| (Arc::unwrap_or_clone(block.finalized), block.batches)))
    }

    /// The first intact copy that satisfies `is_match`. Its pack stays cached.
    pub(crate) fn find_copy(
        &mut self,
        height: Height,
        is_match: impl Fn(&ArchivedBlock) -> Result<bool>,
    ) -> Result<Option<ArchivedBlock>> {
        let select_copy = |copy: Option<BlockWithBatches>| {
            let Some((finalized, batches)) = copy else { return Ok(None) };
            let block = ArchivedBlock { finalized: Arc::new(finalized), batches };
            anyhow::Ok(is_match(&block)?.then_some(block))
        };
        if let Some(block) = select_copy(self.unpack_cached(height))? {
            return Ok(Some(block));
        }
        for pack in self.list_packs(height)? {
            if let Some(block) = select_copy(self.read_from_pack(pack, height)?)? {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }

    fn list_packs(&mut self, height: Height) -> Result<Vec<ObjectReference>> {
        if !self.packs.iter().any(|pack| pack.get_heights().contains(&height)) {
            self.packs = self.store.list_references(&build_pack_directory(height))?;
        }
        Ok(self.packs.iter().copied().filter(|pack| pack.get_heights().contains(&height)).collect())
    }

    /// Whether the last listed segment has any pack.
    pub(crate) fn has_listed_pack(&self) -> bool {
        !self.packs.is_empty()
    }

    /// Whether the store has two different blocks at `height`, as after a fork.
    pub fn has_conflict(&mut self, height: Height) -> Result<bool> {
        if self.list_packs(height)?.len() < 2 {
            return Ok(false);
        }
        let Some((first, _)) = self.find_block(height, |_| true)? else { return Ok(false) };
        Ok(self.find_block(height, |hash| hash != first.block.header.compute_hash())?.is_some())
    }

    /// Whether a stored block of `height`, or the parent of one above it, has another hash than `block_hash`.
    pub fn has_other_branch(&mut self, height: Height, block_hash: Hash) -> Result<bool> {
        let has_other_parent = |child: &ArchivedBlock| Ok(child.finalized.block.header.parent_hash != block_hash);
        Ok(self.find_block(height, |hash| hash != block_hash)?.is_some()
            || self.find_copy(height + 1, has_other_parent)?.is_some())
    }

    /// The first height, at most `height`, of a pack in that segment whose content does not match its name.
    pub fn find_damaged_pack(&mut self, height: Height) -> Result<Option<Height>> {
        for pack in self.store.list_references(&build_pack_directory(height))? {
            if pack.first_height <= height && !self.load_pack(pack)? {
                return Ok(Some(pack.first_height));
            }
        }
        Ok(None)
    }

    /// Adds the block to `branch`, and returns its parent's hash. `None` if the store has no intact copy.
    pub fn select_block(&mut self, height: Height, block_hash: Hash) -> Result<Option<Hash>> {
        let block = self.find_block(height, |hash| hash == block_hash)?;
        let Some(((finalized, _), pack)) = block.zip(self.cached_pack) else { return Ok(None) };
        self.branch.0.insert(height..height + 1, pack);
        Ok(Some(finalized.block.header.parent_hash))
    }

    fn read_parent_hash(&mut self, height: Height) -> Result<Option<Hash>> {
        Ok(self.read_block(height)?.map(|(finalized, _)| finalized.block.header.parent_hash))
    }

    /// Writes the checkpoint file of `height` to `path`, and returns its unverified head. `None` if every copy is damaged,
    /// or is not of the next block's parent.
    pub fn download_checkpoint(&mut self, height: Height, path: &Path) -> Result<Option<Head>> {
        let expected_hash = self.read_parent_hash(height + 1)?;
        let download_copy = |reference: &ObjectReference| {
            let descriptor: CheckpointDescriptor =
                self.read_value(&reference.build_name(CHECKPOINT_DIRECTORY), &reference.hash)?;
            if expected_hash.is_some_and(|expected| expected != descriptor.head.tip.block_hash) {
                return Ok(None);
            }
            download_parts(&self.store, &descriptor, path)?;
            anyhow::Ok(Some(descriptor.head))
        };
        for copy in self.store.list_references(CHECKPOINT_DIRECTORY)?.iter().filter(|copy| copy.first_height == height)
        {
            match download_copy(copy) {
                Ok(None) => {}
                Err(error) if matches!(error.downcast_ref(), Some(ArchiveError::Damaged(_))) => {}
                result => {
                    return result
                        .with_context(|| format!("cannot download checkpoint {height} to {}", path.display()));
                }
            }
        }
        Ok(None)
    }
}
