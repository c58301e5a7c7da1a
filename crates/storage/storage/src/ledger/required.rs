//! The blocks and the evidence that the node must hold (Y9, Y10).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use qledger_types::{Evidence, Height, Membership, ValidatorId};
use rangemap::RangeSet;

use super::{Ledger, Stores};
use crate::directory::HISTORY_START_FILE;
use crate::error::Result;
use crate::record_file::RecordFile;

/// The history that a node fetches by default: one day.
pub const RECENT_HISTORY_MS: u64 = 24 * 60 * 60 * 1000;

/// The offender, and whether it is a double vote instead of a double proposal.
pub type Offence = (ValidatorId, bool);

/// The offences that `next` records and `previous` does not.
pub fn list_new_offences(previous: &Membership, next: &Membership) -> BTreeSet<Offence> {
    let list_offences = |membership: &Membership| -> BTreeSet<Offence> {
        let flags = (0..).zip(&membership.validators).flat_map(|(id, validator)| {
            [validator.has_double_proposal.then_some((id, false)), validator.has_double_vote.then_some((id, true))]
        });
        flags.flatten().collect()
    };
    &list_offences(next) - &list_offences(previous)
}

#[derive(Default)]
struct EvidenceScan {
    /// The transitions up to this epoch have been examined.
    epoch: u64,
    /// By height, the epoch that the block began.
    missing: BTreeMap<Height, u64>,
}

pub(super) struct RequiredHistory {
    /// The lowest height that the node has maintained, or `Height::MAX` before it first follows the chain.
    start: Mutex<(RecordFile<Height>, Height)>,
    /// Whether this ledger created that record.
    is_new: bool,
    /// The last heights of the gaps that no peer can fill.
    unavailable_heights: Mutex<BTreeSet<Height>>,
    /// The blocks with a batch that every validator and connected peer lacked at the last request.
    unavailable_batch_heights: Mutex<RangeSet<Height>>,
    /// The blocks in the required gaps at the start of the latest backfill pass.
    pub(super) unfetched_block_count: AtomicU64,
    evidence_scan: Mutex<EvidenceScan>,
}

impl RequiredHistory {
    pub(super) fn open(stores: &Stores) -> Result<Self> {
        let (mut file, stored) =
            RecordFile::read_for_replacement(stores.options.directory.get_path().join(HISTORY_START_FILE))?;
        let stored = stored.and_then(|bytes| borsh::from_slice(&bytes).ok());
        let start = stored.or(stores.blocks.get_coverage().first_height).unwrap_or(Height::MAX);
        if stored.is_none() {
            file.write_value(&start)?;
        }
        let (unavailable_heights, unfetched_block_count, evidence_scan) = Default::default();
        Ok(Self {
            start: Mutex::new((file, start)),
            is_new: stored.is_none(),
            unavailable_heights,
            unavailable_batch_heights: Mutex::default(),
            unfetched_block_count,
            evidence_scan,
        })
    }
}

impl Ledger {
    fn compute_history_start(&self) -> Height {
        let height = self.get_height();
        let newest_start = self.list_stored_heights().get(&height).map_or(height + 1, |heights| heights.start);
        let recorded_start = self.shared.required.start.lock().1;
        recorded_start.min(newest_start).max(self.shared.retention_floor.load(Ordering::Relaxed))
    }

    /// Records durably that the node maintains the consecutive blocks below its head. It does nothing while the head is
    /// a day behind `now_ms`, because a joiner stores the chain's first blocks until its state sync ends.
    pub fn record_history_start(&self, now_ms: u64) -> Result<()> {
        let is_following = now_ms.saturating_sub(self.get_head().tip.time_ms) < RECENT_HISTORY_MS;
        if is_following { self.extend_history_start(self.compute_history_start()) } else { Ok(()) }
    }

    /// Records durably that the node also maintains the retained blocks from `height` on.
    pub fn extend_history_start(&self, height: Height) -> Result<()> {
        let (mut recorded, monitor) = (self.shared.required.start.lock(), &self.shared.stores.monitor);
        let start = height.min(recorded.1).max(self.shared.retention_floor.load(Ordering::Relaxed));
        if recorded.1 != start {
            let _guard = monitor.begin_write()?;
            monitor.escalate_write_error(recorded.0.write_value(&start))?;
            recorded.1 = start;
        }
        Ok(())
    }

    /// Extends the history start to the first archived height, if the catalog is older than that record: it is from an
    /// earlier release, or a copy. Otherwise that height can be one that a joiner stored during its state sync.
    pub fn adopt_archive_start(&self) -> Result<()> {
        let archived = self.shared.stores.archive.get().map(|archive| archive.list_heights()).unwrap_or_default();
        let first = archived.first().filter(|_| self.shared.required.is_new);
        first.map_or(Ok(()), |heights| self.extend_history_start(heights.start))
    }

    /// Whether the head's time is [`RECENT_HISTORY_MS`] after that of `height`. False if that block is not stored.
    pub(super) fn is_day_before_head(&self, height: Height) -> Result<bool> {
        let (head_time_ms, summary) = (self.get_head().tip.time_ms, self.shared.get_block_summary(height)?);
        Ok(summary
            .is_some_and(|summary| head_time_ms.saturating_sub(summary.block.header.time_ms) >= RECENT_HISTORY_MS))
    }

    /// The lowest height whose block backfill must store: the history start, once that is a day before the head.
    fn find_required_start(&self) -> Result<Height> {
        let start = self.compute_history_start();
        Ok(if self.is_day_before_head(start)? { start } else { self.get_retention_floor() })
    }

    /// The gaps that backfill must close, ascending: those of the last day, and above the recorded start. With
    /// `needs_whole_history`, all whose last block it can verify. May read the disk.
    pub fn list_required_gaps(&self, needs_whole_history: bool) -> Result<Vec<RangeInclusive<Height>>> {
        let floor = self.get_retention_floor();
        let start = if needs_whole_history { 1 } else { self.find_required_start()? };
        let mut gaps = Vec::new();
        for gap in self.list_insertable_gaps().into_iter().map(|gap| start.max(*gap.start())..=*gap.end()) {
            if !gap.is_empty() && (*gap.end() >= floor || self.read_finalized_value(*gap.end(), false)?.is_some()) {
                gaps.push(gap);
            }
        }
        Ok(gaps)
    }

    /// The newest gap in the retained blocks of the last day that a peer may still fill. May read the disk.
    pub fn find_recent_gap(&self) -> Result<Option<RangeInclusive<Height>>> {
        let floor = self.get_retention_floor();
        let is_fillable = |gap: &RangeInclusive<Height>| *gap.end() >= floor && !self.is_height_unavailable(*gap.end());
        let Some(gap) = self.list_insertable_gaps().into_iter().rfind(is_fillable) else { return Ok(None) };
        Ok((!self.is_day_before_head(gap.end() + 1)?).then_some(gap))
    }

    pub fn get_node_key(&self) -> Option<qledger_types::PublicKey> {
        self.shared.stores.options.settings.node_key
    }

    /// Replaces the set of missing heights that every validator and connected peer has reported as absent.
    pub fn set_unavailable_heights(&self, heights: BTreeSet<Height>) {
        *self.shared.required.unavailable_heights.lock() = heights;
    }

    /// Records that of the `requested` blocks, the `unavailable` ones lack a batch that no validator or connected peer has.
    pub fn record_unavailable_batches(&self, requested: &[Height], unavailable: &[Height]) {
        let mut heights = self.shared.required.unavailable_batch_heights.lock();
        requested.iter().for_each(|&height| heights.remove(height..height + 1));
        heights.extend(unavailable.iter().map(|&height| height..height + 1));
    }

    pub fn has_unavailable_batch(&self, height: Height) -> bool {
        self.list_incomplete_heights().contains(&height)
            && self.shared.required.unavailable_batch_heights.lock().contains(&height)
    }

    pub fn set_unfetched_block_count(&self, block_count: u64) {
        self.shared.required.unfetched_block_count.store(block_count, Ordering::Relaxed);
    }

    pub fn is_height_unavailable(&self, height: Height) -> bool {
        // The archive's uploader may have inserted it since.
        !self.shared.stores.blocks.get_coverage().list_held_heights().contains(&height)
            && self.shared.required.unavailable_heights.lock().contains(&height)
    }

    /// The blocks whose evidence is not stored, each with the epoch that it began. Evidence marks its offender in the
    /// next membership, so the list is complete up to [`Self::find_missing_transition`]. May read the disk.
    pub fn list_missing_evidence(&self) -> Result<BTreeMap<Height, u64>> {
        let mut scan = self.shared.required.evidence_scan.lock();
        while let Some(transition) = self.list_transitions(scan.epoch, 1)?.pop()
            && let Some(previous) = self.read_membership(scan.epoch)?
        {
            scan.epoch += 1;
            if !list_new_offences(&previous, &transition.membership).is_empty() {
                scan.missing.insert(transition.certified.header.height, transition.membership.epoch);
            }
        }
        scan.missing.retain(|height, _| !self.has_evidence(*height));
        Ok(scan.missing.clone())
    }

    /// Stores the verified proofs of the offences that the block at `height` recorded.
    pub fn insert_proofs(&self, height: Height, evidence: Vec<Evidence>) -> Result<()> {
        let stores = &self.shared.stores;
        stores.monitor.escalate_write_error(stores.memberships.append_proofs(height, evidence))
    }
}
