//! Finds the volumes that a restored, replaced or damaged catalog lacks, in the store's catalogs (AR12). Those only name
//! candidates: a volume is adopted once all of it is verified against the node's own chain.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use qledger_storage::{Ledger, RemoteHistory};
use qledger_types::{Hash, Height, encode};
use rangemap::RangeSet;

use crate::catalog::Catalog;
use crate::format::{CATALOG_DIRECTORY, ObjectReference, Volume, compute_hash};
use crate::history::ArchivedHistory;
use crate::listing::ArchiveListing;
use crate::store::{ArchiveError, wait_for_future};
use crate::uploader::DAMAGE_RETRY_INTERVAL;
use crate::volume_check::{SignatureCheck, VolumeCheck};

/// Only the newest catalogs list unreleased volumes, which their names do not span.
const NEWEST_CATALOG_COUNT: usize = 64;
const CERTIFICATE_RETRY_INTERVAL: Duration = Duration::from_hours(1);

/// The greatest is tried first: the highest volume, the longest, and then the one that lacks the fewest batches.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    last_height: Height,
    first_height: Reverse<Height>,
    /// 0 until the volume is verified.
    incomplete_count: Reverse<u64>,
    volume_hash: Hash,
}

struct Candidate {
    volume: Volume,
    check: Option<Box<VolumeCheck>>,
    /// When a damaged object is read again.
    retry_time: Instant,
    /// When the last block's certificate is checked again, since backfill may supply its membership.
    certificate_time: Instant,
}

struct UnreadCatalog {
    reference: ObjectReference,
    is_newest: bool,
    retry_time: Instant,
}

#[derive(Default)]
pub struct VolumeRecovery {
    has_searched_packs: bool,
    /// Ascending by last height. `None` until the store is listed.
    unread_catalogs: Option<Vec<UnreadCatalog>>,
    candidates: BTreeMap<Priority, Candidate>,
    known_volumes: HashSet<Hash>,
    /// The heights that a catalog of the store has released.
    released_heights: RangeSet<Height>,
    /// The last height of another branch in the store. Up to it, a certificate does not identify the ledger's branch.
    pub fork_height: Height,
}

fn list_missing_heights(archive: &ArchivedHistory, ledger: &Ledger) -> RangeSet<Height> {
    let published = 1..ledger.get_height() + 1;
    (&ledger.list_stored_heights() | &archive.list_heights()).gaps(&published).collect()
}

/// Makes backfill fetch the blocks above the store's last one in each gap. They may exist only on a peer's disk, and
/// the store has no catalog before its first volume ends.
fn require_upload_backlog(archive: &ArchivedHistory, ledger: &Ledger, missing: &RangeSet<Height>) -> Result<()> {
    let listing = ArchiveListing::new(Arc::clone(&archive.store), ledger.get_chain_id());
    for gap in missing.overlapping(ledger.get_retention_floor()..Height::MAX) {
        if let Some(height) = listing.find_last_height_up_to(gap.end - 1)?.filter(|height| gap.contains(height)) {
            return Ok(ledger.extend_history_start(height + 1)?);
        }
    }
    Ok(())
}

impl VolumeRecovery {
    /// Reads about one object, and returns its length, or `None` if there is nothing to do now.
    pub fn run_step(
        &mut self,
        archive: &ArchivedHistory,
        ledger: &Ledger,
        check: &SignatureCheck,
        needs_whole_history: bool,
        is_backfilling: bool,
    ) -> Result<Option<usize>> {
        let (missing, now) = (list_missing_heights(archive, ledger), Instant::now());
        if missing.is_empty() {
            *self = Self { fork_height: self.fork_height, ..Self::default() };
            return Ok(None);
        }
        if !self.has_searched_packs {
            require_upload_backlog(archive, ledger, &missing)?;
            self.has_searched_packs = true;
        }
        if self.read_next_catalog(archive, |catalog| catalog.is_newest)? {
            return Ok(Some(0));
        }
        let ledger_height = ledger.get_height();
        let useful = self.candidates.iter().rev().filter(|(priority, candidate)| {
            priority.last_height <= ledger_height && missing.overlaps(&candidate.volume.get_heights())
        });
        if let Some((priority, _)) = useful.clone().next() {
            // Backfill then fetches the blocks that link this volume.
            ledger.extend_history_start(priority.last_height + 1)?;
        }
        let is_linked =
            |height| height == ledger_height || !missing.contains(&height) || !missing.contains(&(height + 1));
        let next = useful.clone().find(|(priority, candidate)| {
            let is_certifiable = !is_backfilling && candidate.certificate_time <= now;
            candidate.retry_time <= now
                && (candidate.check.is_some() || is_linked(priority.last_height) || is_certifiable)
        });
        let Some((&priority, _)) = next else {
            // The release of each volume wrote a catalog whose name ends with it.
            let offered: RangeSet<_> = useful.map(|(_, candidate)| candidate.volume.get_heights()).collect();
            let is_useful = |height| missing.contains(&height) && !offered.contains(&height);
            return Ok(self
                .read_next_catalog(archive, |catalog| is_useful(catalog.reference.last_height))?
                .then_some(0));
        };
        let mut candidate = self.candidates.remove(&priority).expect("the key is from this map");
        let result = self.advance_candidate(archive, ledger, check, &mut candidate);
        let finished = candidate.check.as_ref().filter(|check| check.is_finished());
        match (&result, finished.map(|check| check.incomplete_heights.clone())) {
            (Ok(_), None) => _ = self.candidates.insert(priority, candidate),
            (Ok(_), Some(incomplete)) if incomplete.is_empty() || priority.incomplete_count.0 > 0 => {
                self.adopt_volume(archive, ledger, candidate.volume, &incomplete, needs_whole_history)
                    .inspect_err(|_| _ = self.candidates.insert(priority, candidate))?;
            }
            (Ok(_), Some(incomplete)) => {
                let incomplete_count = Reverse(incomplete.iter().map(|heights| heights.end - heights.start).sum());
                self.candidates.insert(Priority { incomplete_count, ..priority }, candidate);
            }
            (Err(error), _) if matches!(error.downcast_ref(), Some(ArchiveError::Damaged(_))) => {
                self.candidates.insert(priority, Candidate { retry_time: archive.report_damage(error), ..candidate });
                return Ok(Some(0));
            }
            (Err(error), _) if error.is::<ArchiveError>() => _ = self.candidates.insert(priority, candidate),
            // The ledger failed to link it, which must not delay the other candidates.
            (Err(_), _) if candidate.check.is_none() => {
                self.candidates.insert(priority, Candidate { retry_time: now + DAMAGE_RETRY_INTERVAL, ..candidate });
            }
            (Err(error), _) => {
                let name = candidate.volume.segments.build_list_name();
                tracing::warn!(name, error = format!("{error:#}"), "ignoring a volume in the store's catalogs");
                return Ok(Some(0));
            }
        }
        result.map(Some)
    }

    /// Adds the volumes of the highest catalog that `is_selected` to the candidates. Returns false if there is none.
    fn read_next_catalog(
        &mut self,
        archive: &ArchivedHistory,
        is_selected: impl Fn(&UnreadCatalog) -> bool,
    ) -> Result<bool> {
        let unread = match &mut self.unread_catalogs {
            Some(unread) => unread,
            unlisted => unlisted.insert(archive.list_catalogs()?),
        };
        let now = Instant::now();
        let Some(index) = unread.iter().rposition(|catalog| is_selected(catalog) && catalog.retry_time <= now) else {
            return Ok(false);
        };
        let catalog = match archive.read_catalog(&unread[index].reference) {
            Err(error) if !matches!(error.downcast_ref(), Some(ArchiveError::Unavailable(_))) => {
                unread[index].retry_time = archive.report_damage(&error);
                return Ok(true);
            }
            result => result?,
        };
        unread.remove(index);
        self.released_heights.extend(catalog.list_released_heights());
        for volume in catalog.volumes.into_iter().map(|volume| Volume { is_released: false, ..volume }) {
            let ObjectReference { first_height, last_height, .. } = volume.segments;
            let (first_height, volume_hash) = (Reverse(first_height), compute_hash(&encode(&volume)));
            if self.known_volumes.insert(volume_hash) {
                let priority = Priority { last_height, first_height, incomplete_count: Reverse(0), volume_hash };
                self.candidates
                    .insert(priority, Candidate { volume, check: None, retry_time: now, certificate_time: now });
            }
        }
        Ok(true)
    }

    /// Verifies the candidate's next object, or starts its check if its last block can be linked to the ledger.
    fn advance_candidate(
        &mut self,
        archive: &ArchivedHistory,
        ledger: &Ledger,
        check: &SignatureCheck,
        candidate: &mut Candidate,
    ) -> Result<usize> {
        if let Some(volume_check) = &mut candidate.check {
            return volume_check.verify_next_object(&archive.store, ledger, check);
        }
        let (volume, height) = (candidate.volume, candidate.volume.segments.last_height);
        let last_block = wait_for_future(archive.fetch_block(&volume, height))?;
        let claimed_value = last_block.finalized.certificate.value;
        let value = match ledger.read_finalized_value(height, true)? {
            None => check(ledger, &last_block)?.is_linked(height <= self.fork_height).then_some(claimed_value),
            own_value => own_value,
        };
        if value.is_some_and(|value| value != claimed_value) {
            self.fork_height = self.fork_height.max(height);
        }
        candidate.check = value.map(|value| Box::new(VolumeCheck::new(volume, value)));
        if value.is_none() {
            let cause = format!(
                "no block or certificate links the store's heights {:?} to this node's chain",
                volume.get_heights()
            );
            candidate.certificate_time = Instant::now() + CERTIFICATE_RETRY_INTERVAL;
            archive.report_error(&cause);
        }
        Ok(last_block.count_bytes())
    }

    fn adopt_volume(
        &self,
        archive: &ArchivedHistory,
        ledger: &Ledger,
        volume: Volume,
        incomplete_heights: &RangeSet<Height>,
        needs_whole_history: bool,
    ) -> Result<()> {
        let (mut volumes, heights) = (archive.get_catalog().volumes.clone(), volume.get_heights());
        // The volumes that it would replace may hold the batches that it lacks.
        let loses_batches = !(incomplete_heights & &archive.list_heights()).is_empty();
        if loses_batches || !insert_volume(&mut volumes, volume, archive.config.volume_heights) {
            return Ok(());
        }
        ledger.extend_history_start(heights.start)?;
        let (stored, mut missing) = (ledger.list_stored_heights(), list_missing_heights(archive, ledger));
        missing.remove(heights.clone());
        // A release permits pruning, which also ends the backfill of every lower height.
        let first_needed = missing.first().filter(|_| needs_whole_history).map_or(Height::MAX, |gap| gap.start);
        let is_releasable = |heights: Range<Height>| {
            heights.end <= first_needed && self.released_heights.overlaps(&heights) && !stored.overlaps(&heights)
        };
        volumes.iter_mut().for_each(|volume| volume.is_released |= is_releasable(volume.get_heights()));
        archive.update_catalog(|catalog| {
            catalog.volumes = volumes;
            let is_adopted =
                |segment: &ObjectReference| segment.first_height < heights.end && heights.start <= segment.last_height;
            if catalog.pending_segments.iter().any(is_adopted) {
                catalog.pending_segments.clear();
            }
        })?;
        tracing::info!(?heights, "recovered an archived volume from the store's catalogs");
        ledger.request_pruning();
        Ok(())
    }
}

impl ArchivedHistory {
    /// Returns when to read the object again.
    fn report_damage(&self, error: &anyhow::Error) -> Instant {
        self.report_error(error);
        self.record_failure();
        Instant::now() + DAMAGE_RETRY_INTERVAL
    }

    fn list_catalogs(&self) -> Result<Vec<UnreadCatalog>> {
        let (mut references, retry_time) = (self.store.list_references(CATALOG_DIRECTORY)?, Instant::now());
        references.sort_by_key(|reference| reference.last_height);
        let newest_index = references.len().saturating_sub(NEWEST_CATALOG_COUNT);
        let build_entry =
            |(index, reference)| UnreadCatalog { reference, is_newest: index >= newest_index, retry_time };
        Ok(references.into_iter().enumerate().map(build_entry).collect())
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
