//! The durable record of every attempt of one batch, and of its result.
//!
//! The file is a [`Header`], then frames: a `u32` length, a `u32` CRC-32 and a Borsh [`Entry`]. An append syncs its
//! frame, then syncs the header's `committed_length`. Bytes beyond that length were never acted on and are
//! overwritten. Damage below it is an error, because dropping a transaction that was sent would pay its row again.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io::{BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{AccountId, Hash, TransactionId, encode};

use super::attempt::{Attempt, Request, Resolution};
use super::batch::{Order, Registration, RowId};
use super::input::Payment;
use super::labels::{LabelDigest, compute_label_digest};

const MAGIC: [u8; 8] = *b"QLEDGERP";
/// Version 1 has only the first two kinds of [`Entry`], and version 2 the first seven.
const VERSION: u32 = 3;
const HEADER_BYTES: u64 = 60;
const FRAME_PREFIX_BYTES: u64 = 8;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    magic: [u8; 8],
    version: u32,
    chain_id: Hash,
    committed_length: u64,
    /// The result of [`compute_check`], which exposes damage.
    check: u64,
}

fn compute_check(version: u32, committed_length: u64) -> u64 {
    !committed_length ^ if version < 3 { 0 } else { u64::from(version) }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SignedRow {
    pub payment: Payment,
    pub transaction_bytes: [u8; 176],
    pub replaced_index: Option<usize>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Entry {
    Signed(Vec<SignedRow>),
    /// The form of `Decided` in version 1.
    Resolved(Vec<(usize, Resolution)>),
    BatchId(String),
    /// The form of `Labelled` in version 2.
    Ordered(Vec<(Order, Option<usize>)>),
    /// By attempt index.
    Decided(Vec<(usize, Resolution, Option<TransactionId>)>),
    Registration(Registration),
    /// The form of `Marked` in version 2, for the senders of the registration.
    Registered,
    /// The ledger has the markers of these senders.
    Marked(BTreeSet<AccountId>),
    /// The journal holds every row of the file whose markers have this `deadline_ms`.
    FileVersion(u64),
    /// By attempt index.
    Labels(Vec<(usize, LabelDigest)>),
    /// Each with its [`Attempt::replaced_index`], and its label unless it inherits one. `is_cancel` is `--cancel`.
    Labelled {
        orders: Vec<(Order, Option<usize>, Option<LabelDigest>)>,
        is_cancel: bool,
    },
    /// Added rows for which this release has checked that the ledger has a version.
    VersionedRows(Vec<RowId>),
    /// The `deadline_ms` of each of these rows' label markers on the ledger.
    LabelMarkers(Vec<(RowId, u64)>),
}

pub struct Journal {
    file: File,
    chain_id: Hash,
    committed_length: u64,
    attempts: Vec<Attempt>,
    batch_id: Option<String>,
    /// The frame of `batch_id`, until an entry follows that may depend on that id.
    unused_id_frame: Option<Range<u64>>,
    registration: Option<Registration>,
    marked_senders: BTreeSet<AccountId>,
    file_deadlines: BTreeSet<u64>,
    /// The number of attempts before the registration, which are those of the first file.
    first_attempt_count: usize,
    versioned_rows: HashSet<RowId>,
    label_markers: HashMap<RowId, u64>,
}

/// Whether a run may have sent a transaction from the journal at `path`. True for an unreadable, damaged or locked file.
pub fn may_hold_attempts(path: &Path) -> bool {
    match File::open(path) {
        Ok(file) => !Journal::read_file(file)
            .is_ok_and(|journal| journal.attempts.is_empty() && journal.file.try_lock().is_ok()),
        Err(error) => error.kind() != std::io::ErrorKind::NotFound,
    }
}

impl Journal {
    fn new(file: File, chain_id: Hash, committed_length: u64) -> Self {
        let (attempts, batch_id, registration, marked_senders, file_deadlines, first_attempt_count) =
            Default::default();
        Self {
            file,
            chain_id,
            committed_length,
            attempts,
            batch_id,
            unused_id_frame: None,
            registration,
            marked_senders,
            file_deadlines,
            first_attempt_count,
            versioned_rows: HashSet::new(),
            label_markers: HashMap::new(),
        }
    }

    /// Creates the journal if it does not exist, and locks it until it is dropped. `path` must be absolute.
    pub fn open(path: &Path, chain_id: Hash, batch_id: &str) -> Result<Self> {
        let mut journal = Self::open_without_storing_id(path, chain_id, batch_id)?;
        journal.store_batch_id(batch_id)?;
        Ok(journal)
    }

    /// Like [`Self::open`], but the caller must call [`Self::store_batch_id`] before it appends an order.
    pub fn open_without_storing_id(path: &Path, chain_id: Hash, batch_id: &str) -> Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        file.try_lock().context("cannot lock it; is another `qledger pay` using it?")?;
        let journal =
            if file.metadata()?.len() == 0 { Self::new(file, chain_id, HEADER_BYTES) } else { Self::read_file(file)? };
        ensure!(journal.chain_id == chain_id, "it is for chain {}, expected {chain_id}", journal.chain_id);
        // A killed run may have written its last header without syncing it.
        journal.write_header(journal.committed_length)?;
        qledger_files::sync_parent(path)?;
        journal.check_batch_id(batch_id).map(|()| journal)
    }

    pub fn check_batch_id(&self, batch_id: &str) -> Result<()> {
        if let Some(actual) = &self.batch_id {
            ensure!(actual == batch_id, "it is for batch id {actual:?}, expected {batch_id:?}");
        }
        Ok(())
    }

    /// A stored id is never replaced: even without attempts, it may be that of a batch that another copy has paid.
    pub fn store_batch_id(&mut self, batch_id: &str) -> Result<()> {
        if self.batch_id.is_none() {
            self.append_entry(Entry::BatchId(batch_id.into()))?;
        }
        Ok(())
    }

    /// Removes the id, unless an entry depends on it. The ledger must have shown that no batch has that id.
    pub fn remove_unused_id(&mut self) -> Result<()> {
        let Some(frame) = self.unused_id_frame.take() else { return Ok(()) };
        // These are results and labels of version 1. If a crash loses them, the next run obtains them again.
        let mut later_frames = vec![0; usize::try_from(self.committed_length - frame.end)?];
        self.file.read_exact_at(&mut later_frames, frame.end)?;
        self.write_header(frame.start)?;
        (self.batch_id, self.committed_length) = (None, frame.start);
        self.file.write_all_at(&later_frames, frame.start)?;
        self.file.sync_data()?;
        self.committed_length += later_frames.len() as u64;
        self.write_header(self.committed_length)
    }

    /// Takes no lock, and writes nothing.
    pub fn read_file(file: File) -> Result<Self> {
        Self::read_until(file, |_| false)
    }

    /// Like [`Self::read_file`], but ignores the frames after the first one with which `is_sufficient` holds.
    pub fn read_until(file: File, is_sufficient: fn(&Self) -> bool) -> Result<Self> {
        let mut reader = BufReader::new(file.try_clone()?);
        let header = Header::deserialize_reader(&mut reader).ok().filter(|header| header.magic == MAGIC);
        let Header { version, chain_id, committed_length, check, .. } = header.context("it is no payment journal")?;
        ensure!((1..=VERSION).contains(&version), "its version is {version}, expected 1 to {VERSION}");
        ensure!(check == compute_check(version, committed_length), "its header is damaged");
        let mut journal = Self::new(file, chain_id, committed_length);
        let mut offset = HEADER_BYTES;
        while offset < committed_length && !is_sufficient(&journal) {
            let length = journal.replay_frame(&mut reader, offset);
            offset += length.with_context(|| format!("it is damaged or truncated at offset {offset}"))?;
        }
        Ok(journal)
    }

    /// Returns the frame's length.
    fn replay_frame(&mut self, reader: &mut impl Read, offset: u64) -> Result<u64> {
        let (length, checksum) = <(u32, u32)>::deserialize_reader(reader)?;
        let mut payload = Vec::new();
        reader.take(length.into()).read_to_end(&mut payload)?;
        ensure!(
            payload.len() == length as usize && crc32fast::hash(&payload) == checksum,
            "the frame fails its checksum"
        );
        let frame_length = FRAME_PREFIX_BYTES + u64::from(length);
        self.apply_frame(borsh::from_slice(&payload)?, offset..offset + frame_length)?;
        Ok(frame_length)
    }

    fn apply_frame(&mut self, entry: Entry, frame: Range<u64>) -> Result<()> {
        match entry {
            Entry::BatchId(_) => self.unused_id_frame = Some(frame),
            Entry::Resolved(_) | Entry::Decided(_) | Entry::Labels(_) => {}
            _ => self.unused_id_frame = None,
        }
        self.apply_entry(entry)
    }

    fn apply_entry(&mut self, entry: Entry) -> Result<()> {
        match entry {
            Entry::Signed(rows) => {
                for SignedRow { payment, transaction_bytes, replaced_index } in rows {
                    let request =
                        Request::Version1((&payment).into(), Box::new(zerocopy::transmute!(transaction_bytes)));
                    let label = Some(compute_label_digest(&payment.reference));
                    self.attempts.push(Attempt { label, ..Attempt::new(request, replaced_index) });
                }
            }
            Entry::Ordered(orders) => {
                self.add_orders(orders.into_iter().map(|(order, index)| (order, index, None)), false)
            }
            Entry::Labelled { orders, is_cancel } => self.add_orders(orders.into_iter(), is_cancel),
            Entry::Resolved(results) => {
                let results = results.into_iter().map(|(index, resolution)| (index, resolution, None));
                self.apply_entry(Entry::Decided(results.collect()))?;
            }
            Entry::Decided(results) => {
                for (index, resolution, receipt_id) in results {
                    let attempt = self.attempts.get_mut(index).with_context(|| format!("no attempt {index}"))?;
                    (attempt.resolution, attempt.receipt_id) = (Some(resolution), receipt_id);
                }
            }
            Entry::BatchId(batch_id) => self.batch_id = Some(batch_id),
            Entry::Registration(registration) => {
                (self.registration, self.first_attempt_count) = (Some(registration), self.attempts.len());
            }
            Entry::Registered => {
                self.marked_senders.extend(self.registration.iter().flat_map(Registration::get_senders))
            }
            Entry::Marked(senders) => self.marked_senders.extend(senders),
            Entry::Labels(labels) => {
                for (index, label) in labels {
                    self.attempts.get_mut(index).with_context(|| format!("no attempt {index}"))?.label = Some(label);
                }
            }
            Entry::FileVersion(deadline_ms) => _ = self.file_deadlines.insert(deadline_ms),
            Entry::VersionedRows(rows) => self.versioned_rows.extend(rows),
            Entry::LabelMarkers(markers) => self.label_markers.extend(markers),
        }
        Ok(())
    }

    fn add_orders(
        &mut self,
        orders: impl Iterator<Item = (Order, Option<usize>, Option<LabelDigest>)>,
        is_cancel: bool,
    ) {
        for (order, replaced_index, label) in orders {
            let replaced = replaced_index.and_then(|index| self.attempts.get(index));
            self.attempts.push(Attempt {
                label: replaced.and_then(|attempt| attempt.label).or(label),
                is_cancel_pending: is_cancel && replaced.and_then(Attempt::get_rejection_height).is_some(),
                ..Attempt::new(Request::Unique(order), replaced_index)
            });
        }
    }

    fn write_header(&self, committed_length: u64) -> Result<()> {
        let (chain_id, check) = (self.chain_id, compute_check(VERSION, committed_length));
        let header = Header { magic: MAGIC, version: VERSION, chain_id, committed_length, check };
        self.file.write_all_at(&encode(&header), 0)?;
        Ok(self.file.sync_data()?)
    }

    /// The entry is durable when this returns.
    pub fn append_entry(&mut self, entry: Entry) -> Result<()> {
        let payload = encode(&entry);
        let frame = [encode(&(u32::try_from(payload.len())?, crc32fast::hash(&payload))), payload].concat();
        self.file.write_all_at(&frame, self.committed_length)?;
        self.file.sync_data()?;
        // Advanced first, so that no later append overwrites a frame that a failed header write may have committed.
        let offset = self.committed_length;
        self.committed_length += frame.len() as u64;
        self.apply_frame(entry, offset..self.committed_length)?;
        self.write_header(self.committed_length)
    }

    pub fn get_chain_id(&self) -> Hash {
        self.chain_id
    }

    pub fn get_batch_id(&self) -> Option<&str> {
        self.batch_id.as_deref()
    }

    /// Also returns whether the ledger has its markers.
    pub fn get_registration(&self) -> (Option<Registration>, bool) {
        (self.registration.clone(), !self.marked_senders.is_empty())
    }

    pub fn has_marker(&self, sender: AccountId) -> bool {
        self.marked_senders.contains(&sender)
    }

    pub fn get_label_markers(&self) -> &HashMap<RowId, u64> {
        &self.label_markers
    }

    pub fn has_file_version(&self, deadline_ms: u64) -> bool {
        self.file_deadlines.contains(&deadline_ms)
    }

    /// Those of `rows` that neither the first file nor a saved version has.
    pub fn list_unversioned_rows(&self, rows: &[RowId]) -> Vec<RowId> {
        let first_rows: HashSet<_> = self.get_first_attempts().iter().map(Attempt::get_row).collect();
        let is_added = |row: &RowId| !first_rows.is_empty() && !first_rows.contains(row);
        rows.iter().copied().filter(|row| is_added(row) && !self.versioned_rows.contains(row)).collect()
    }

    pub fn get_first_attempts(&self) -> &[Attempt] {
        &self.attempts[..self.first_attempt_count]
    }

    pub fn list_senders(&self) -> BTreeSet<AccountId> {
        self.attempts.iter().map(|attempt| attempt.get_row().from).collect()
    }

    pub fn get_attempts(&self) -> &[Attempt] {
        &self.attempts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uncommitted_tail_is_ignored_and_any_committed_damage_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let payment = Payment { from: 1, to: 2, amount: 3, reference: "a".into() };
        let attempt =
            Attempt::new(Request::Version1((&payment).into(), Box::new(zerocopy::transmute!([7u8; 176]))), None);
        let row = SignedRow { payment, transaction_bytes: [7; 176], replaced_index: None };
        let mut journal = Journal::open(&path, Hash::ZERO, "batch").unwrap();
        journal.append_entry(Entry::Signed(vec![row])).unwrap();
        assert!(Journal::open(&path, Hash::ZERO, "batch").is_err(), "the journal is locked");
        drop(journal);
        let bytes = std::fs::read(&path).unwrap();

        std::fs::write(&path, [&bytes, &b"torn frame"[..]].concat()).unwrap();
        let entry = Entry::Resolved(vec![(0, Resolution::Expired)]);
        Journal::open(&path, Hash::ZERO, "batch").unwrap().append_entry(entry).unwrap();
        let expected =
            [Attempt { resolution: Some(Resolution::Expired), label: Some(compute_label_digest("a")), ..attempt }];
        assert_eq!(Journal::open(&path, Hash::ZERO, "batch").unwrap().get_attempts(), expected);

        for offset in 1..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            for content in [&damaged, &bytes[..offset]] {
                std::fs::write(&path, content).unwrap();
                assert!(Journal::open(&path, Hash::ZERO, "batch").is_err(), "offset {offset}");
            }
        }
    }

    #[test]
    fn id_is_removed_only_if_no_attempt_follows_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let payment = Payment { from: 1, to: 2, amount: 3, reference: "a".into() };
        let order = Order { row: (&payment).into(), generation: 0, unused_through: None };
        let row = SignedRow { payment, transaction_bytes: [7; 176], replaced_index: None };
        let mut journal = Journal::open_without_storing_id(&path, Hash::ZERO, "refused").unwrap();
        journal.append_entry(Entry::Signed(vec![row])).unwrap();
        journal.store_batch_id("refused").unwrap();
        journal.append_entry(Entry::Decided(vec![(0, Resolution::Expired, None)])).unwrap();
        drop(journal);
        Journal::open(&path, Hash::ZERO, "refused").unwrap().remove_unused_id().unwrap();

        let mut journal = Journal::open(&path, Hash::ZERO, "used").unwrap();
        assert_eq!(journal.get_attempts()[0].resolution, Some(Resolution::Expired));
        journal.append_entry(Entry::Labelled { orders: vec![(order, Some(0), None)], is_cancel: false }).unwrap();
        journal.remove_unused_id().unwrap();
        assert_eq!(Journal::read_file(File::open(&path).unwrap()).unwrap().get_batch_id(), Some("used"));
    }
}
