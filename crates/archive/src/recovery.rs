//! Finds the volumes that a restored, replaced or damaged catalog lacks, in the store's catalogs (AR12).

use std::cmp::Reverse;

use anyhow::{Context, Result};
use qledger_storage::Ledger;
use qledger_types::Height;
use rangemap::RangeSet;

use crate::catalog::Catalog;
use crate::format::{CATALOG_DIRECTORY, ObjectReference, Volume};
use crate::history::ArchivedHistory;
use crate::store::{ArchiveError, wait_for_future};

/// Only the newest catalogs list unreleased volumes, which their names do not span.
const NEWEST_CATALOG_COUNT: usize = 64;

impl ArchivedHistory {
    /// Adds each volume that has a height which is neither stored nor archived. After an error it keeps what it has
    /// found, and can be called again. Returns false if it waits for backfill to store a block that confirms a catalog.
    pub(crate) fn recover_volumes(
        &self,
        ledger: &Ledger,
        needs_whole_history: bool,
        is_backfilling: bool,
    ) -> Result<bool> {
        let published = 1..ledger.get_height() + 1;
        let (stored, mut archived) = (ledger.list_stored_heights(), self.get_catalog().list_heights());
        let mut missing: RangeSet<Height> = (&stored | &archived).gaps(&published).collect();
        if missing.is_empty() {
            return Ok(true);
        }
        let names = self.store.list_names(CATALOG_DIRECTORY)?;
        let mut references: Vec<_> = names.iter().filter_map(|name| ObjectReference::parse_file_name(name)).collect();
        references.sort_by_key(|reference| Reverse(reference.last_height));
        let (own_volumes, mut result) = (self.get_catalog().volumes.clone(), Ok(true));
        let (mut merged, mut has_fork) = (own_volumes.clone(), false);
        for (rank, reference) in references.iter().enumerate() {
            // The release of each volume wrote a catalog whose name ends with it.
            let is_useful = missing.first().is_some_and(|gap| {
                rank < NEWEST_CATALOG_COUNT
                    || gap.start <= reference.last_height && !archived.contains(&reference.last_height)
            });
            if !is_useful {
                continue;
            }
            let compare_catalog = |catalog: Catalog| {
                let Some(useful) = (&catalog.list_heights() & &missing).last().cloned() else { return Ok(None) };
                Ok(Some((self.compare_history(ledger, &catalog, useful.end - 1)?, catalog.volumes)))
            };
            let volumes = match self.read_catalog(reference).and_then(compare_catalog) {
                Ok(None) => continue,
                Ok(Some((Some(true), volumes))) => volumes,
                Ok(Some((Some(false), _))) => {
                    tracing::warn!(
                        name = reference.build_name(CATALOG_DIRECTORY),
                        "ignoring a catalog of another history"
                    );
                    has_fork = true;
                    continue;
                }
                Ok(Some((None, _))) if is_backfilling => {
                    result = result.map(|_| false);
                    break;
                }
                Ok(Some((None, _))) if has_fork => continue,
                Ok(Some((None, volumes))) => volumes,
                Err(error) => {
                    let is_outage = matches!(error.downcast_ref(), Some(ArchiveError::Unavailable(_)));
                    result = Err(error);
                    if is_outage { break } else { continue }
                }
            };
            for volume in volumes {
                if missing.overlaps(&volume.get_heights())
                    && insert_volume(&mut merged, volume, self.config.volume_heights)
                {
                    missing.remove(volume.get_heights());
                    archived.insert(volume.get_heights());
                }
            }
        }
        // A release permits pruning, which also ends the backfill of every lower height.
        let first_needed = missing.first().filter(|_| needs_whole_history).map_or(published.end, |gap| gap.start);
        let own_catalog = self.get_catalog();
        for volume in
            merged.iter_mut().filter(|volume| !own_catalog.get_volumes(&volume.get_heights()).contains(volume))
        {
            volume.is_released &= !stored.overlaps(&volume.get_heights()) && volume.get_heights().end <= first_needed;
        }
        if merged != own_volumes {
            tracing::info!(volume_count = merged.len(), "recovered archived volumes from the store's catalogs");
            self.update_catalog(|catalog| {
                catalog.volumes = merged;
                if catalog.pending_segments.iter().any(|segment| archived.overlaps(&segment.get_heights())) {
                    catalog.pending_segments.clear();
                }
            })?;
            ledger.request_pruning();
        }
        result
    }

    /// Whether `catalog` belongs to the ledger's history, and not to the other branch of a fork. `None` if no stored
    /// block determines one of its blocks from `min_height` on.
    fn compare_history(&self, ledger: &Ledger, catalog: &Catalog, min_height: Height) -> Result<Option<bool>> {
        let known: RangeSet<_> =
            ledger.list_stored_heights().into_iter().map(|range| range.start - 1..range.end).collect();
        let height = (&known & &catalog.list_heights()).last().map(|heights| heights.end - 1);
        let Some(height) = height.filter(|height| *height >= min_height) else { return Ok(None) };
        let expected_hash = match ledger.get_block_summary(height + 1)? {
            Some(child) => child.block.header.parent_hash,
            None => {
                let summary = ledger.get_block_summary(height)?;
                summary.with_context(|| format!("block {height} is not stored"))?.block.header.compute_hash()
            }
        };
        let archived = wait_for_future(self.fetch_block(&catalog.get_volumes(&(height..height + 1))[0], height))?;
        Ok(Some(archived.finalized.block.header.compute_hash() == expected_hash))
    }

    fn read_catalog(&self, reference: &ObjectReference) -> Result<Catalog> {
        let name = reference.build_name(CATALOG_DIRECTORY);
        let bytes = wait_for_future(self.store.read_object(&name, None, &reference.hash))?;
        let is_ordered = |catalog: &Catalog| {
            let lists = || catalog.volumes.iter().map(|volume| volume.segments);
            lists().all(|list| (1..=list.last_height).contains(&list.first_height) && list.last_height < Height::MAX)
                && lists().is_sorted_by(|left, right| left.last_height < right.first_height)
        };
        let catalog = Catalog::decode_file(&bytes).transpose()?.filter(is_ordered);
        Ok(catalog.ok_or(ArchiveError::Damaged(name))?)
    }
}

/// Inserts `volume` unless it overlaps part of another. One of at most `max_heights` replaces those that it contains,
/// because a gap splits a volume.
fn insert_volume(volumes: &mut Vec<Volume>, volume: Volume, max_heights: u64) -> bool {
    let heights = volume.get_heights();
    let start = volumes.partition_point(|other| other.get_heights().end <= heights.start);
    let end = volumes.partition_point(|other| other.get_heights().start < heights.end);
    let is_insertable = volumes[start..end].iter().map(Volume::get_heights).all(|other| {
        heights.start <= other.start && other.end <= heights.end && heights.end - heights.start <= max_heights
    });
    if is_insertable {
        volumes.splice(start..end, [volume]);
    }
    is_insertable
}
