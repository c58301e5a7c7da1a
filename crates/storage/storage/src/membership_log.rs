//! Membership transitions and recorded evidence. Retention never deletes them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qledger_types::{Block, Evidence, Genesis, Height, LIFETIME_LIMIT, MembershipTransition, Operation, encode};

use crate::error::Result;
use crate::log_file::{Extent, LogFile};
use crate::monitor::Monitor;

pub const FILE_NAME: &str = "membership.log";

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RecordedEvidence {
    /// The height of the block that recorded it.
    pub height: Height,
    pub evidence: Evidence,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Key {
    Transition { epoch: u64 },
    Evidence { height: Height },
}

#[derive(Default)]
struct Contents {
    transitions: BTreeMap<u64, Extent>,
    evidence: BTreeMap<Height, Vec<Evidence>>,
    end: u64,
    /// The largest window of any membership so far.
    window_heights: u64,
}

impl Contents {
    fn insert_transition(&mut self, epoch: u64, extent: Extent, transition: &MembershipTransition) {
        self.transitions.insert(epoch, extent);
        self.window_heights = self.window_heights.max(transition.membership.get_window_heights());
    }
}

pub struct MembershipLog {
    file: LogFile,
    monitor: Arc<Monitor>,
    contents: Mutex<Contents>,
}

/// The intact transitions in `data_directory`, by the epoch that each begins. They can be above the ledger's state.
/// Writes nothing, so a ledger may be open.
pub fn read_stored_transitions(data_directory: &Path) -> Result<BTreeMap<u64, MembershipTransition>> {
    let mut transitions = BTreeMap::new();
    let Some(file) = LogFile::open(&data_directory.join(FILE_NAME), false)? else { return Ok(transitions) };
    let monitor = Monitor::new(Arc::new(drop), Arc::default());
    for (key, extent) in file.scan_records(&monitor)?.records {
        if let Key::Transition { epoch: epoch @ 1.. } = key {
            transitions.extend(monitor.filter_damage(file.read_value(extent))?.map(|transition| (epoch, transition)));
        }
    }
    Ok(transitions)
}

/// Copies the log to `target`, and deletes the records of the blocks above `kept_height`. Repeating it changes nothing.
pub fn discard_records(data_directory: &Path, target: &Path, kept_height: Height, monitor: &Monitor) -> Result<()> {
    let Some(file) = LogFile::open(&data_directory.join(FILE_NAME), true)? else { return Ok(()) };
    crate::discard::copy_once(file.get_path(), target)?;
    for (key, extent) in file.scan_records(monitor)?.records {
        let height = match key {
            Key::Evidence { height } => Some(height),
            Key::Transition { .. } => (monitor.filter_damage(file.read_value::<MembershipTransition>(extent))?)
                .map(|transition| transition.certified.header.height),
        };
        if height.is_none_or(|height| height > kept_height) {
            file.delete_record(extent)?;
        }
    }
    file.sync_data()
}

impl MembershipLog {
    pub fn open(data_directory: &Path, genesis: &Genesis, monitor: Arc<Monitor>) -> Result<Self> {
        let file = LogFile::create(&data_directory.join(FILE_NAME))?;
        let scan = file.scan_records(&monitor)?;
        file.recover_tail(0, scan.end)?;
        let mut contents = Contents {
            end: scan.end,
            window_heights: genesis.build_membership().get_window_heights(),
            ..Contents::default()
        };
        for (key, extent) in scan.records {
            match (key, monitor.filter_damage(file.read_payload(extent))?) {
                (_, None) => file.delete_record(extent)?,
                (Key::Transition { epoch }, _) => contents.insert_transition(epoch, extent, &file.read_value(extent)?),
                (Key::Evidence { height }, _) => _ = contents.evidence.insert(height, file.read_value(extent)?),
            }
        }
        Ok(Self { file, monitor, contents: Mutex::new(contents) })
    }

    /// Reads the log from the disk, forgets damaged transitions, and writes damaged evidence again. Returns its length.
    pub fn scrub_records(&self) -> Result<u64> {
        // Appends start at `end`, so they need not wait for the reads.
        let (end, mut lost_transitions, mut lost_evidence) = {
            let contents = self.contents.lock();
            (contents.end, contents.transitions.clone(), contents.evidence.clone())
        };
        self.file.evict_pages();
        let scan = self.file.scan_prefix(end, &self.monitor)?;
        if scan.end < end {
            self.monitor.report_damaged_header(self.file.get_path(), scan.end);
        }
        for (key, extent) in scan.records {
            match (key, self.monitor.filter_damage(self.file.read_payload(extent))?) {
                (_, None) => self.file.delete_record(extent)?,
                (Key::Transition { epoch }, _) => _ = lost_transitions.remove(&epoch),
                (Key::Evidence { height }, _) => _ = lost_evidence.remove(&height),
            }
        }
        let mut contents = self.contents.lock();
        self.file.restore_if_deleted(self.file.get_path(), &self.monitor)?;
        contents.transitions.retain(|epoch, _| !lost_transitions.contains_key(epoch));
        for (height, evidence) in lost_evidence {
            contents.end =
                self.file.write_record(contents.end, &Key::Evidence { height }, &[&encode(&evidence)])?.get_end();
            self.file.sync_data()?;
        }
        Ok(end)
    }

    /// Appends and syncs the transitions that are not stored yet.
    pub fn append_transitions(&self, transitions: &[MembershipTransition]) -> Result<()> {
        let _guard = self.monitor.begin_write()?;
        let mut contents = self.contents.lock();
        self.file.restore_if_deleted(self.file.get_path(), &self.monitor)?;
        for transition in transitions {
            let epoch = transition.membership.epoch;
            if !contents.transitions.contains_key(&epoch) {
                let extent =
                    self.file.write_record(contents.end, &Key::Transition { epoch }, &[&encode(transition)])?;
                contents.end = extent.get_end();
                contents.insert_transition(epoch, extent, transition);
            }
        }
        self.file.sync_data()
    }

    /// Appends and syncs the block's evidence, if it has any that is not stored yet.
    pub fn append_evidence(&self, block: &Block) -> Result<()> {
        let select_evidence = |operation: &Operation| match operation {
            Operation::Evidence(evidence) => Some(evidence.clone()),
            _ => None,
        };
        self.append_proofs(block.header.height, block.body.operations.iter().filter_map(select_evidence).collect())
    }

    pub fn append_proofs(&self, height: Height, evidence: Vec<Evidence>) -> Result<()> {
        let _guard = self.monitor.begin_write()?;
        let mut contents = self.contents.lock();
        if evidence.is_empty() || contents.evidence.contains_key(&height) {
            return Ok(());
        }
        contents.end =
            self.file.write_record(contents.end, &Key::Evidence { height }, &[&encode(&evidence)])?.get_end();
        contents.evidence.insert(height, evidence);
        self.file.restore_if_deleted(self.file.get_path(), &self.monitor)?;
        self.file.sync_data()
    }

    /// The transition to the membership of `epoch`.
    pub fn read_transition(&self, epoch: u64) -> Result<Option<MembershipTransition>> {
        let Some(extent) = self.contents.lock().transitions.get(&epoch).copied() else { return Ok(None) };
        let transition = self.monitor.filter_damage(self.file.read_value(extent))?;
        if transition.is_none() {
            self.contents.lock().transitions.remove(&epoch);
        }
        Ok(transition)
    }

    pub fn find_missing_epoch(&self, last_epoch: u64) -> Option<u64> {
        let contents = self.contents.lock();
        (1..=last_epoch).find(|epoch| !contents.transitions.contains_key(epoch))
    }

    /// No transaction up to `last_epoch` had a longer lifetime than this.
    pub fn get_longest_lifetime(&self, last_epoch: u64) -> u64 {
        let is_complete = self.find_missing_epoch(last_epoch).is_none();
        if is_complete { self.contents.lock().window_heights } else { LIFETIME_LIMIT }
    }

    pub fn has_evidence(&self, height: Height) -> bool {
        self.contents.lock().evidence.contains_key(&height)
    }

    pub fn list_evidence(&self, last_height: Height) -> Vec<RecordedEvidence> {
        let contents = self.contents.lock();
        let records = contents.evidence.range(..=last_height);
        records
            .flat_map(|(&height, list)| list.iter().cloned().map(move |evidence| RecordedEvidence { height, evidence }))
            .collect()
    }
}
