//! The blocks and the evidence that the node must hold (Y9, Y10).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use qledger_types::{Evidence, Height, Membership, ValidatorId};

use super::{Ledger, PAYMENT_HORIZON_MS, Stores};
use crate::error::Result;
use crate::record_file::RecordFile;

const FILE_NAME: &str = "history-start";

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
    /// The last heights of the gaps that no peer can fill.
    unavailable_heights: Mutex<BTreeSet<Height>>,
    evidence_scan: Mutex<EvidenceScan>,
}

impl RequiredHistory {
    pub(super) fn open(stores: &Stores) -> Result<Self> {
        let (mut file, stored) = RecordFile::read_for_replacement(stores.options.directory.get_path().join(FILE_NAME))?;
        let stored = stored.and_then(|bytes| borsh::from_slice(&bytes).ok());
        let start = stored.or(stores.blocks.get_coverage().first_height).unwrap_or(Height::MAX);
        if stored.is_none() {
            file.write_value(&start)?;
        }
        let (unavailable_heights, evidence_scan) = Default::default();
        Ok(Self { start: Mutex::new((file, start)), unavailable_heights, evidence_scan })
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
        let (start, monitor) = (self.compute_history_start(), &self.shared.stores.monitor);
        let is_following = now_ms.saturating_sub(self.get_head().tip.time_ms) < PAYMENT_HORIZON_MS;
        let mut recorded = self.shared.required.start.lock();
        if is_following && recorded.1 != start {
            let _guard = monitor.begin_write()?;
            monitor.escalate_write_error(recorded.0.write_value(&start))?;
            recorded.1 = start;
        }
        Ok(())
    }

    /// The gaps that backfill must close, ascending: those of the last day, and above the recorded start or an
    /// archived height. With `needs_whole_history`, all within retention. May read the disk.
    pub fn list_required_gaps(&self, needs_whole_history: bool) -> Result<Vec<RangeInclusive<Height>>> {
        let start = self.compute_history_start();
        let archived = self.shared.stores.archive.get().map(|archive| archive.list_heights()).unwrap_or_default();
        let start = match needs_whole_history || !self.is_horizon_covered(start)? {
            true => 1,
            false => archived.first().map_or(start, |heights| heights.start.min(start)),
        };
        let gaps = self.list_history_gaps().into_iter().map(|gap| start.max(*gap.start())..=*gap.end());
        Ok(gaps.filter(|gap| !gap.is_empty()).collect())
    }

    pub fn get_node_key(&self) -> Option<qledger_types::PublicKey> {
        self.shared.stores.options.settings.node_key
    }

    /// Replaces the set of missing heights that every validator and connected peer has reported as absent.
    pub fn set_unavailable_heights(&self, heights: BTreeSet<Height>) {
        *self.shared.required.unavailable_heights.lock() = heights;
    }

    pub fn is_height_unavailable(&self, height: Height) -> bool {
        self.shared.required.unavailable_heights.lock().contains(&height)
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
