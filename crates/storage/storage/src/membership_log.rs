//! Membership transitions and recorded evidence. Retention never deletes them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qledger_types::{Block, Evidence, Genesis, Height, LIFETIME_LIMIT, MembershipTransition, Operation, encode};

use crate::error::Result;
use crate::log_file::{Extent, LogFile, Scan};
use crate::monitor::{Monitor, ReadOutcome};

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
    /// A failed read may have left a record out of `transitions` or `evidence`.
    needs_reread: bool,
    /// The records that were reported as unreadable. They stay in the log after their replacement.
    unreadable_offsets: BTreeSet<u64>,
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
            let transition = monitor.classify_read(file.read_value(extent))?.into_found();
            transitions.extend(transition.map(|transition| (epoch, transition)));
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
        let contents = Contents {
            end: scan.end,
            window_heights: genesis.build_membership().get_window_heights(),
            ..Contents::default()
        };
        let log = Self { file, monitor, contents: Mutex::new(contents) };
        let is_complete = log.load_records(scan)?;
        log.contents.lock().needs_reread = !is_complete;
        Ok(log)
    }

    /// Deletes the record if it is damaged, and leaves an unreadable one to [`Self::reread_records`].
    fn read_record<T>(&self, extent: Extent, read: impl Fn(&LogFile, Extent) -> Result<T>) -> Result<Option<T>> {
        match self.monitor.classify_read(read(&self.file, extent))? {
            ReadOutcome::Found(value) => return Ok(Some(value)),
            ReadOutcome::Absent => {
                if let Ok(_guard) = self.monitor.begin_write() {
                    self.monitor.escalate_write_error(self.file.delete_record(extent))?;
                }
            }
            ReadOutcome::Unreadable(error) => {
                if self.contents.lock().unreadable_offsets.insert(extent.offset) {
                    self.monitor.report_unreadable(&error);
                }
            }
        }
        Ok(None)
    }

    /// Loads the records of `scan` whose keys are not loaded. Returns whether it has read all of them.
    fn load_records(&self, scan: Scan<Key>) -> Result<bool> {
        let mut is_complete = scan.is_complete;
        for (key, extent) in scan.records {
            let loaded = match key {
                Key::Transition { epoch } if !self.contents.lock().transitions.contains_key(&epoch) => self
                    .read_record(extent, LogFile::read_value)?
                    .map(|transition| self.contents.lock().insert_transition(epoch, extent, &transition)),
                Key::Evidence { height } if !self.has_evidence(height) => self
                    .read_record(extent, LogFile::read_value)?
                    .map(|evidence| _ = self.contents.lock().evidence.insert(height, evidence)),
                _ => Some(()),
            };
            is_complete &= loaded.is_some();
        }
        Ok(is_complete)
    }

    /// Loads the records that failed reads left out. Returns whether none is left out any more.
    pub fn reread_records(&self) -> Result<bool> {
        let mut contents = self.contents.lock();
        let (end, needs_reread) = (contents.end, std::mem::take(&mut contents.needs_reread));
        drop(contents);
        if !needs_reread {
            return Ok(true);
        }
        let result = self.file.scan_prefix(end, &self.monitor).and_then(|scan| self.load_records(scan));
        self.contents.lock().needs_reread |= result != Ok(true);
        result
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
            match (key, self.read_record(extent, LogFile::read_payload)?) {
                (_, None) => {}
                (Key::Transition { epoch }, _) => _ = lost_transitions.remove(&epoch),
                (Key::Evidence { height }, _) => _ = lost_evidence.remove(&height),
            }
        }
        let mut contents = self.contents.lock();
        self.file.restore_if_deleted(self.file.get_path(), &self.monitor)?;
        contents.transitions.retain(|epoch, _| !lost_transitions.contains_key(epoch));
        contents.needs_reread |= !lost_transitions.is_empty();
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
        let transition = self.read_record(extent, LogFile::read_value)?;
        if transition.is_none() {
            let mut contents = self.contents.lock();
            contents.transitions.remove(&epoch);
            contents.needs_reread = true;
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
