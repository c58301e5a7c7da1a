//! Reads the blocks above a node's head from the packs of all writers (AR18). The caller verifies certificates.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use qledger_storage::{ArchivedBlock, Head, read_packed_header, unpack_block};
use qledger_types::{CertifiedHeader, Hash, Height, MembershipTransition, RestartManifest, SubtreeRoot, Value};

use crate::config::ArchiveConfig;
use crate::format::{
    ANCESTOR_DIRECTORY, CHECKPOINT_DIRECTORY, CheckpointDescriptor, ObjectReference, RESTART_DIRECTORY,
    TRANSITION_DIRECTORY, build_pack_directory,
};
use crate::store::{ArchiveError, Store, decode_object, wait_for_future};
use crate::{ArchiveListing, listing};

/// An unverified checkpoint of the store.
pub struct StoredCheckpoint(CheckpointDescriptor);

impl StoredCheckpoint {
    pub fn get_head(&self) -> &Head {
        &self.0.head
    }
}

pub struct BlockSource {
    listing: ArchiveListing,
    chain_id: Hash,
    /// The directory of the current segment, and its packs.
    segment: (String, Vec<ObjectReference>),
    /// For each intact pack of that segment that was read, by its hash, the value that it claims at each height.
    pack_values: BTreeMap<Hash, BTreeMap<Height, Value>>,
    cached_pack: Option<(Hash, Vec<Vec<u8>>)>,
    damaged_names: RefCell<BTreeSet<String>>,
}

impl BlockSource {
    /// Sends no request.
    pub fn open(config: &ArchiveConfig, chain_id: Hash) -> Result<Self> {
        let listing = ArchiveListing::open(config, chain_id)?;
        let (segment, pack_values, cached_pack, damaged_names) = Default::default();
        Ok(Self { listing, chain_id, segment, pack_values, cached_pack, damaged_names })
    }

    /// The objects that reads have skipped since the last call. They may have held any block or manifest.
    pub fn take_damaged_names(&mut self) -> BTreeSet<String> {
        self.damaged_names.take()
    }

    fn get_store(&self) -> &Store {
        &self.listing.store
    }

    /// The highest height of any pack or checkpoint, by their names. Later reads list the packs again.
    pub fn find_last_height(&mut self) -> Result<Option<Height>> {
        self.segment.0.clear();
        Ok(self.listing.find_last_height()?.max(self.listing.list_checkpoint_heights()?.pop()))
    }

    /// The unverified headers of the store's highest height, one for each certificate. They differ in their value after
    /// a fork. Empty if the store is empty, or every object of that height is damaged.
    pub fn list_highest_headers(&mut self) -> Result<Vec<CertifiedHeader>> {
        self.find_last_height()?.map_or(Ok(Vec::new()), |height| self.list_headers(height))
    }

    /// The distinct unverified headers of `height` in the intact packs and checkpoints.
    pub fn list_headers(&mut self, height: Height) -> Result<Vec<CertifiedHeader>> {
        let checkpoints = self.list_checkpoints(height)?;
        let mut candidates: Vec<_> = checkpoints.into_iter().filter_map(|stored| stored.0.head.certified).collect();
        for pack in self.list_packs(height)? {
            match self.read_packed_block(pack, height)?.and_then(read_packed_header) {
                Some(certified) => candidates.push(certified),
                None => _ = self.damaged_names.get_mut().insert(pack.build_pack_name()),
            }
        }
        let mut headers = Vec::new();
        for candidate in candidates {
            if candidate.header.height == height && !headers.contains(&candidate) {
                headers.push(candidate);
            }
        }
        Ok(headers)
    }

    /// The unverified headers in the intact packs of the segment of `height`, with repetitions. Reads each pack once.
    pub fn list_segment_headers(&mut self, height: Height) -> Result<Vec<CertifiedHeader>> {
        let mut headers = Vec::new();
        for pack in self.get_store().list_references(&build_pack_directory(height))? {
            let blocks = pack.get_heights().zip(self.load_pack(pack)?);
            let intact = Vec::from_iter(blocks.filter_map(|(height, bytes)| {
                read_packed_header(bytes).filter(|certified| certified.header.height == height)
            }));
            if intact.len() as u64 <= pack.last_height.saturating_sub(pack.first_height) {
                self.damaged_names.get_mut().insert(pack.build_pack_name());
            }
            headers.extend(intact);
        }
        Ok(headers)
    }

    /// One copy of each value at `height` that has a copy which satisfies `is_valid`. Prefers a copy with its batches.
    pub fn list_blocks(
        &mut self,
        height: Height,
        is_valid: impl Fn(&ArchivedBlock) -> bool,
    ) -> Result<Vec<ArchivedBlock>> {
        let has_batches = |block: &ArchivedBlock| block.batches.len() >= block.finalized.block.body.cut.len();
        let (chain_id, mut blocks) = (self.chain_id, Vec::<ArchivedBlock>::new());
        for pack in self.list_packs(height)? {
            let Some(value) = self.read_value(pack, height)? else { continue };
            let index = blocks.iter().position(|block| block.finalized.certificate.value == value);
            if index.is_some_and(|index| has_batches(&blocks[index])) {
                continue;
            }
            let unpacked = self.read_packed_block(pack, height)?.and_then(|bytes| unpack_block(&chain_id, bytes));
            let copy = unpacked.map(|(finalized, batches)| ArchivedBlock { finalized: finalized.into(), batches });
            match (copy.filter(|copy| copy.finalized.block.header.height == height && is_valid(copy)), index) {
                (Some(copy), Some(index)) => blocks[index] = copy,
                (copy, _) => blocks.extend(copy),
            }
        }
        Ok(blocks)
    }

    fn list_packs(&mut self, height: Height) -> Result<Vec<ObjectReference>> {
        let directory = build_pack_directory(height);
        if self.segment.0 != directory {
            let packs = self.get_store().list_references(&directory)?;
            (self.segment, self.pack_values) = ((directory, packs), BTreeMap::new());
        }
        Ok(self.segment.1.iter().copied().filter(|pack| pack.get_heights().contains(&height)).collect())
    }

    /// Reads each pack once, so that the copies of many writers cost no request per height.
    fn read_value(&mut self, pack: ObjectReference, height: Height) -> Result<Option<Value>> {
        if !self.pack_values.contains_key(&pack.hash) {
            let blocks = pack.get_heights().zip(self.load_pack(pack)?);
            let values =
                blocks.filter_map(|(height, bytes)| Some((height, read_packed_header(bytes)?.certificate.value)));
            let values = values.collect();
            self.pack_values.insert(pack.hash, values);
        }
        Ok(self.pack_values[&pack.hash].get(&height).copied())
    }

    fn read_packed_block(&mut self, pack: ObjectReference, height: Height) -> Result<Option<&[u8]>> {
        Ok(self.load_pack(pack)?.get((height - pack.first_height) as usize).map(Vec::as_slice))
    }

    /// A damaged pack has no blocks.
    fn load_pack(&mut self, pack: ObjectReference) -> Result<&[Vec<u8>]> {
        let cached = match self.cached_pack.take().filter(|(hash, _)| *hash == pack.hash) {
            Some(cached) => cached,
            None => match self.read_intact(&pack.build_pack_name(), &pack.hash)? {
                Some(blocks) => (pack.hash, blocks),
                None => return Ok(&[]),
            },
        };
        Ok(&self.cached_pack.insert(cached).1)
    }

    /// `None` if the object is damaged.
    fn read_intact<T: borsh::BorshDeserialize>(&self, name: &str, hash: &Hash) -> Result<Option<T>> {
        match wait_for_future(self.get_store().read_object(name, None, hash))
            .and_then(|bytes| decode_object(name, &bytes))
        {
            Err(ArchiveError::Damaged(_)) => {
                self.damaged_names.borrow_mut().insert(name.into());
                Ok(None)
            }
            value => Ok(Some(value?)),
        }
    }

    /// The intact objects of `directory` whose reference starts at `number`.
    fn read_numbered<T: borsh::BorshDeserialize>(&self, directory: &str, number: u64) -> Result<Vec<T>> {
        let references = self.get_store().list_references(directory)?;
        let matches = references.iter().filter(|reference| reference.first_height == number);
        matches.filter_map(|file| self.read_intact(&file.build_name(directory), &file.hash).transpose()).collect()
    }

    /// The unverified manifests whose first block was uploaded.
    pub fn list_manifests(&self) -> Result<Vec<RestartManifest>> {
        let files = self.get_store().list_references(RESTART_DIRECTORY)?;
        let read_file = |file: &ObjectReference| self.read_intact(&file.build_name(RESTART_DIRECTORY), &file.hash);
        files.iter().filter_map(|file| read_file(file).transpose()).collect()
    }

    /// The unverified transitions into `epoch`.
    pub fn list_transitions(&self, epoch: u64) -> Result<Vec<MembershipTransition>> {
        self.read_numbered(TRANSITION_DIRECTORY, epoch)
    }

    /// The unverified results of [`qledger_storage::Ledger::export_ancestors`] for the checkpoints of `height`.
    pub fn list_ancestor_roots(&self, height: Height) -> Result<Vec<Vec<SubtreeRoot>>> {
        self.read_numbered(ANCESTOR_DIRECTORY, height)
    }

    /// Ascending.
    pub fn list_checkpoint_heights(&self) -> Result<Vec<Height>> {
        self.listing.list_checkpoint_heights()
    }

    pub fn list_checkpoints(&self, height: Height) -> Result<Vec<StoredCheckpoint>> {
        let descriptors = self.read_numbered::<CheckpointDescriptor>(CHECKPOINT_DIRECTORY, height)?.into_iter();
        Ok(descriptors.filter(|descriptor| descriptor.head.tip.height == height).map(StoredCheckpoint).collect())
    }

    /// Writes the checkpoint's file to `path`. Returns false if a part is missing or damaged.
    pub fn download_checkpoint(&self, checkpoint: &StoredCheckpoint, path: &Path) -> Result<bool> {
        match listing::download_parts(self.get_store(), &checkpoint.0, path) {
            Err(error) if matches!(error.downcast_ref(), Some(ArchiveError::Damaged(_))) => Ok(false),
            result => result.map(|()| true),
        }
    }
}
