//! What is missing from history, how it is inserted later, and the batches of finalized blocks.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use qledger_types::{Batch, Block, FinalizedBlock, Hash, Height, MembershipTransition, Value};
use rangemap::RangeSet;

use super::{Ledger, Shared};
use crate::batch_log::BatchLocation;
use crate::block_log::RecordKind;
use crate::codec::encode_outputs;
use crate::error::{Result, StorageError};
use crate::manifest::{Manifest, MissingBatches};
use crate::monitor::ReadOutcome;

impl Shared {
    /// Applies `update` to the block's manifest and stores any change. A block without a manifest gets one if earlier
    /// blocks determine where its hash chains end.
    fn update_manifest(&self, height: Height, update: impl FnOnce(&mut Manifest)) -> Result<Option<Manifest>> {
        let has_manifest = self.stores.blocks.read_manifest(height)?.is_some();
        let parent_sequences = if has_manifest { None } else { self.search_parent_sequences(height, 0)? };
        self.write_manifest(height, parent_sequences.as_deref(), update)
    }

    fn write_manifest(
        &self,
        height: Height,
        parent_sequences: Option<&[u64]>,
        update: impl FnOnce(&mut Manifest),
    ) -> Result<Option<Manifest>> {
        let mut pending_manifests = self.pending_manifests.lock();
        let Some(summary) = self.get_block_summary(height)? else { return Ok(None) };
        let stored = self.stores.blocks.read_manifest(height)?;
        let build_manifest = || Some(Manifest::from_parent_sequences(&summary.block.body, parent_sequences?));
        let is_unreadable = self.stores.blocks.is_unreadable(height, RecordKind::Manifest);
        let pending = pending_manifests.remove(&height).filter(|_| is_unreadable);
        let Some(mut manifest) = pending.or_else(|| stored.clone()).or_else(build_manifest) else { return Ok(None) };
        update(&mut manifest);
        if is_unreadable && !manifest.is_complete() {
            // The stored manifest may locate the only copies.
            pending_manifests.insert(height, manifest.clone());
        } else if stored.as_ref() != Some(&manifest) {
            self.stores.monitor.escalate_write_error(self.append_manifest(height, None, &manifest))?;
        }
        Ok(Some(manifest))
    }

    /// Passes the intact ones of the `located` batches of block `height` to `visit_batch`, and returns whether all are
    /// intact. From then on the others are listed as missing, and so is the block if a receipt was derived from them.
    /// The stored manifest forgets only damaged ones.
    pub(super) fn read_located_batches<'a>(
        &self,
        height: Height,
        located: impl IntoIterator<Item = &'a (Hash, BatchLocation)>,
        mut visit_batch: impl FnMut(Arc<Batch>),
    ) -> Result<bool> {
        let (mut missing_hashes, mut read_error) = (Vec::new(), None);
        for (hash, location) in located {
            match self.batches.read_batch(*location, hash)? {
                ReadOutcome::Found(batch) => visit_batch(batch),
                ReadOutcome::Absent => missing_hashes.push(hash),
                ReadOutcome::Unreadable(error) => {
                    missing_hashes.push(hash);
                    read_error = Some(error);
                }
            }
        }
        if !missing_hashes.is_empty() {
            // The block's record keeps the old locations. Decoding it first leaves the damage detectable after a crash.
            self.stores.blocks.read_block(height)?;
            let forget_batches =
                |manifest: &mut Manifest| missing_hashes.iter().for_each(|hash| manifest.forget_batch(hash));
            match read_error {
                Some(error) => self.list_unreadable_batches(height, &error, forget_batches)?,
                None => _ = self.update_manifest(height, forget_batches)?,
            }
        }
        Ok(missing_hashes.is_empty())
    }

    /// Lists the damaged batches of block `height` as missing.
    pub(super) fn verify_batches(&self, height: Height) -> Result<()> {
        let manifest = self.stores.blocks.read_manifest(height)?;
        self.read_located_batches(height, manifest.iter().flat_map(Manifest::list_located), drop).map(drop)
    }
}

impl Ledger {
    /// Increases whenever damage removes a block, even if backfill restores it.
    pub fn count_lost_blocks(&self) -> u64 {
        self.shared.stores.blocks.get_coverage().loss_count
    }

    /// The heights within retention, up to the head, whose blocks were skipped by a state sync, or are damaged
    /// or unreadable. Ascending.
    pub fn list_history_gaps(&self) -> Vec<RangeInclusive<Height>> {
        let retained = self.shared.get_retained_heights(self.get_height());
        let available = self.list_available_heights();
        // A view also covers the archived heights.
        let oldest = available.first().filter(|_| self.view.is_some());
        let first_height = oldest.map_or(retained.start, |oldest| oldest.start.min(retained.start));
        self.subtract_unreadable(available)
            .gaps(&(first_height..retained.end))
            .map(|gap| gap.start..=gap.end - 1)
            .collect()
    }

    /// The gaps that [`Self::insert_block`] can fill, ascending: those within retention, and below it those of the archive.
    /// A gap ends before each archived range, which no peer may have, and whose first block links the gap's last one.
    pub fn list_insertable_gaps(&self) -> Vec<RangeInclusive<Height>> {
        let retained = self.shared.get_retained_heights(self.get_height());
        let mut known = self.subtract_unreadable(self.list_stored_heights());
        let (mut first_height, mut archived_starts) = (retained.start, Vec::new());
        if let Some(archive) = self.shared.stores.archive.get() {
            let mut archived = archive.list_heights();
            archived_starts.extend(archived.iter().map(|heights| heights.start));
            archived.remove(retained.start..Height::MAX);
            (first_height, known) = (1, &known | &archived);
        }
        let mut gaps = Vec::new();
        for gap in known.gaps(&(first_height..retained.end)) {
            let inner_starts = archived_starts.iter().copied().filter(|start| (gap.start + 1..gap.end).contains(start));
            let mut start = gap.start;
            for end in inner_starts.chain([gap.end]) {
                gaps.push(start..=end - 1);
                start = end;
            }
        }
        gaps
    }

    pub fn get_retention_floor(&self) -> Height {
        self.shared.get_retained_heights(self.get_height()).start
    }

    /// What this ledger's chain has finalized at `height`, if it has that block or its child. With `reads_archive` those
    /// can be archived, and later calls without it know the result of a missing height too. May read the disk.
    pub fn read_finalized_value(&self, height: Height, reads_archive: bool) -> Result<Option<Value>> {
        let get_parent_value =
            |child: &Block| Value { block_hash: child.header.parent_hash, result: child.header.parent_result };
        let (tip, archived_values) = (Arc::clone(&self.get_head().tip), &self.shared.archived_values);
        if height == tip.height {
            return Ok(Some(Value { block_hash: tip.block_hash, result: tip.result }));
        }
        if let Some(child) = self.shared.get_block_summary(height + 1)? {
            return Ok(Some(get_parent_value(&child.block)));
        }
        if let Some(summary) = self.shared.get_block_summary(height)? {
            return Ok(Some(summary.certificate.value));
        }
        let known_value = archived_values.lock().get(&height).copied();
        let Some(archive) = self.shared.stores.archive.get().filter(|_| reads_archive && known_value.is_none()) else {
            return Ok(known_value);
        };
        let Some(child) = archive.read_block(height + 1)? else {
            return Ok(archive.read_block(height)?.map(|block| block.finalized.certificate.value));
        };
        let (value, archived) = (get_parent_value(&child.finalized.block), archive.list_heights());
        let mut archived_values = archived_values.lock();
        archived_values.insert(height, value);
        archived_values.retain(|height, _| !archived.contains(height));
        Ok(Some(value))
    }

    /// Lets [`Self::insert_block`] store a block inside a gap. The caller has proved that this chain finalized `value`.
    pub fn record_finalized_value(&self, height: Height, value: Value) {
        self.shared.archived_values.lock().insert(height, value);
    }

    /// Stores the last block of a gap, after checking it against its neighbours. The caller verifies the certificate's
    /// signatures.
    pub fn insert_block(&self, finalized: &FinalizedBlock) -> Result<()> {
        let (height, archive) = (finalized.block.header.height, self.shared.stores.archive.get());
        if height < self.get_retention_floor() && archive.is_none_or(|archive| archive.list_heights().contains(&height))
        {
            return Err(StorageError::InvalidInput(format!("cannot insert block {height}: it is below retention")));
        }
        self.store_past_block(finalized, false)
    }

    /// Stores an archived block again, until the next pruning, so that backfill fetches its batches. Reads the archive.
    pub fn restore_archived_block(&self, finalized: &FinalizedBlock) -> Result<()> {
        self.store_past_block(finalized, true)
    }

    fn store_past_block(&self, finalized: &FinalizedBlock, reads_archive: bool) -> Result<()> {
        let FinalizedBlock { block, certificate, outputs, .. } = finalized;
        let (height, tip, stores) = (block.header.height, Arc::clone(&self.get_head().tip), &self.shared.stores);
        let build_error = |reason| Err(StorageError::InvalidInput(format!("cannot insert block {height}: {reason}")));
        if !(1..=tip.height).contains(&height) {
            return build_error("it is the genesis or above the head");
        }
        let Some(Value { block_hash, result }) = self.read_finalized_value(height, reads_archive)? else {
            return build_error("its child is not stored");
        };
        if block.header.compute_hash() != block_hash || block.header.body_hash != block.body.compute_hash() {
            return build_error("its header or body is not the finalized one");
        }
        if (certificate.height, certificate.value.block_hash, certificate.value.result) != (height, block_hash, result)
            || !outputs.matches_result(&result)
        {
            return build_error("its certificate or outputs do not match the finalized result");
        }
        let guard = self.shared.insertion_lock.lock();
        if !stores.blocks.has_block(height) {
            stores.monitor.escalate_write_error(stores.blocks.check_link(height - 1, &block.header))?;
            self.shared.insert_open_orders(height, outputs);
            let encoded_outputs = encode_outputs(&self.get_chain_id(), outputs, &[]);
            // Lookups stop while many stored blocks are unindexed. A damaged block may still have its run.
            if !stores.index.subtract_indexed(RangeSet::from_iter(std::iter::once(height..height + 1))).is_empty() {
                stores.monitor.escalate_write_error(stores.index.index_block(height, outputs.get_receipts()))?;
            }
            let result = stores.memberships.append_evidence(block);
            stores.monitor.escalate_write_error(
                result.and_then(|()| stores.blocks.append_records(height, Some((finalized, &encoded_outputs)), None)),
            )?;
            drop(guard);
            self.shared.trigger_maintenance();
            // A damaged batch may have caused the loss of the block, and the surviving manifest still locates it.
            self.shared.verify_batches(height)?;
        }
        Ok(())
    }

    /// The first epoch whose transition was lost to damage.
    pub fn find_missing_transition(&self) -> Option<u64> {
        self.shared.stores.memberships.find_missing_epoch(self.get_head().tip.registry.membership.epoch)
    }

    /// Stores transitions that the caller has verified.
    pub fn insert_transitions(&self, transitions: &[MembershipTransition]) -> Result<()> {
        let stores = &self.shared.stores;
        stores.monitor.escalate_write_error(stores.memberships.append_transitions(transitions))
    }

    /// Whether the evidence of the block at `height` is stored.
    pub fn has_evidence(&self, height: Height) -> bool {
        self.shared.stores.memberships.has_evidence(height)
    }

    /// Stores the evidence of a block that the caller has verified as finalized.
    pub fn insert_evidence(&self, block: &Block) -> Result<()> {
        let stores = &self.shared.stores;
        stores.monitor.escalate_write_error(stores.memberships.append_evidence(block))
    }

    /// The stored blocks that lack a batch.
    pub fn list_incomplete_heights(&self) -> RangeSet<Height> {
        let mut heights = self.shared.list_readable_heights(self.get_height());
        self.shared.stores.blocks.get_coverage().with_batches.into_iter().for_each(|range| heights.remove(range));
        heights
    }

    /// The incomplete blocks whose parent sequences are known, so that [`Self::insert_batches`] can complete them.
    pub fn list_heights_awaiting_batches(&self) -> RangeSet<Height> {
        &self.list_incomplete_heights() & &self.shared.stores.blocks.get_coverage().with_manifest
    }

    /// The result of [`Self::find_missing_batches`] for the oldest incomplete blocks.
    pub fn list_missing_batches(&self, limit: usize) -> Result<Vec<MissingBatches>> {
        let (mut missing, mut heights) = (Vec::new(), self.list_incomplete_heights().into_iter().flatten());
        while missing.len() < limit
            && let Some(height) = heights.next()
        {
            missing.extend(self.find_missing_batches(height)?.into_iter().flatten());
        }
        missing.truncate(limit);
        Ok(missing)
    }

    /// Attaches the batches that reached the batch log after their block, and lists the others. Returns `None` if the
    /// block is absent, or needs [`Self::insert_parent_sequences`]. Reads the disk.
    pub fn find_missing_batches(&self, height: Height) -> Result<Option<Vec<MissingBatches>>> {
        let locate_batch = |hash: &Hash| self.shared.batches.locate_readable_batch(hash);
        let manifest = self.shared.update_manifest(height, |manifest| manifest.extend_chains(locate_batch))?;
        Ok(manifest.map(|manifest| manifest.list_missing(height).collect()))
    }

    /// For each entry of the block's cut, the lane's finalized sequence number before the block. Reads the disk.
    pub fn read_parent_sequences(&self, height: Height) -> Result<Option<Vec<u64>>> {
        Ok(self.read_manifest(height)?.as_ref().map(Manifest::list_parent_sequences))
    }

    /// Stores the result of [`Self::read_parent_sequences`] at an honest node.
    pub fn insert_parent_sequences(&self, height: Height, parent_sequences: &[u64]) -> Result<()> {
        let Some(summary) = self.shared.get_block_summary(height)? else { return Ok(()) };
        let cut = &summary.block.body.cut;
        if cut.len() != parent_sequences.len()
            || cut.iter().zip(parent_sequences).any(|(cut, sequence)| cut.tip.sequence <= *sequence)
        {
            return Err(StorageError::InvalidInput(format!(
                "parent_sequences do not precede the cut of block {height}"
            )));
        }
        self.shared.write_manifest(height, Some(parent_sequences), |_| {}).map(drop)
    }

    /// Stores those of `batches`, given in any order, that the block's hash chains reach, and syncs them.
    pub fn insert_batches(&self, height: Height, batches: &[Arc<Batch>]) -> Result<()> {
        let by_hash: HashMap<_, _> = batches.iter().map(|batch| (batch.compute_hash(), batch)).collect();
        let (log, current_height) = (&self.shared.batches, self.get_height());
        let store_batch = |hash: &Hash| {
            if let Some(batch) = by_hash.get(hash) {
                log.store_batch(Arc::clone(batch), Some(current_height));
            }
            log.locate_readable_batch(hash)
        };
        self.shared.update_manifest(height, |manifest| manifest.extend_chains(store_batch)).map(drop)
    }

    fn read_manifest(&self, height: Height) -> Result<Option<Manifest>> {
        if height > self.get_height() { Ok(None) } else { self.shared.stores.blocks.read_manifest(height) }
    }

    /// Reads the batch `hash` of the block at `height`, of any age, and then its ancestors, until one is absent.
    /// Reads the block's manifest at most once.
    pub fn read_batch_chain(&self, height: Height, hash: Hash) -> impl Iterator<Item = Result<Arc<Batch>>> {
        let (mut next_hash, mut locations) = (Some(hash), None::<HashMap<_, _>>);
        let mut read_batch = move |hash: Hash| {
            if let Some(batch) = self.load_batch(&hash)? {
                return Ok(Some(batch));
            }
            let locations = match &locations {
                Some(locations) => locations,
                None => locations
                    .insert(self.read_manifest(height)?.iter().flat_map(Manifest::list_located).copied().collect()),
            };
            let (located, mut found) = (locations.get(&hash).map(|location| (hash, *location)), None);
            self.shared.read_located_batches(height, &located, |batch| found = Some(batch))?;
            let may_be_unreadable = found.is_none() && (located.is_some() || locations.is_empty());
            if may_be_unreadable { self.confirm_absence(height, RecordKind::Manifest) } else { Ok(found) }
        };
        std::iter::from_fn(move || {
            let result = read_batch(next_hash.take()?).transpose()?;
            next_hash = result.as_ref().ok().map(|batch| batch.get_header().parent);
            Some(result)
        })
    }

    /// The block's batches in execution order, or `None` if any is missing. Fails if any is unreadable. Reads the disk.
    pub fn read_block_batches(&self, height: Height) -> Result<Option<Vec<Arc<Batch>>>> {
        let (manifest, mut batches) = (self.read_manifest(height)?.filter(Manifest::is_complete), Vec::new());
        let Some(manifest) = manifest else {
            return self.read_archived_or_confirm_absence(None, height, RecordKind::Manifest, |block| {
                (block.batches.len() >= block.finalized.block.body.cut.len()).then_some(block.batches)
            });
        };
        let is_intact =
            self.shared.read_located_batches(height, manifest.list_located(), |batch| batches.push(batch))?;
        if is_intact { Ok(Some(batches)) } else { self.confirm_absence(height, RecordKind::Manifest) }
    }
}
