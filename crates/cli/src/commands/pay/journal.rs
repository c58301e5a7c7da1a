//! The durable record of every transaction that `pay` signed, and of its result.
//!
//! The file is a [`Header`], then frames: a `u32` length, a `u32` CRC-32 and a Borsh [`Entry`]. An append syncs its
//! frame, then syncs the header's `committed_length`. Bytes beyond that length were never acted on and are
//! overwritten. Damage below it is an error, because dropping a transaction that was sent would pay its row again.

use std::fs::File;
use std::io::{BufReader, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{Hash, Height, Transaction, encode};

use super::input::Payment;

const MAGIC: [u8; 8] = *b"QLEDGERP";
const VERSION: u32 = 1;
const HEADER_BYTES: u64 = 60;
const FRAME_PREFIX_BYTES: u64 = 8;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    magic: [u8; 8],
    version: u32,
    chain_id: Hash,
    committed_length: u64,
    /// The complement of `committed_length`, which exposes damage to it.
    length_complement: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Resolution {
    Settled { height: Height, index: u32 },
    Rejected { height: Height, index: u32, reason: String },
    Expired,
}

/// One signed transaction for one payment.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub payment: Payment,
    pub transaction_bytes: [u8; size_of::<Transaction>()],
    /// The index of the rejected or expired attempt that this one replaces.
    pub replaced_index: Option<usize>,
    #[borsh(skip)]
    pub resolution: Option<Resolution>,
}

impl Attempt {
    pub fn get_transaction(&self) -> Transaction {
        zerocopy::transmute!(self.transaction_bytes)
    }

    pub fn may_have_settled(&self) -> bool {
        matches!(self.resolution, None | Some(Resolution::Settled { .. }))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Entry {
    Signed(Vec<Attempt>),
    /// By attempt index.
    Resolved(Vec<(usize, Resolution)>),
}

pub struct Journal {
    file: File,
    chain_id: Hash,
    committed_length: u64,
    attempts: Vec<Attempt>,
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
    /// Creates the journal if it does not exist, and locks it until it is dropped. `path` must be absolute.
    pub fn open(path: &Path, chain_id: Hash) -> Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        file.try_lock().context("cannot lock it; is another `qledger pay` using it?")?;
        let journal = if file.metadata()?.len() == 0 {
            Self { file, chain_id, committed_length: HEADER_BYTES, attempts: Vec::new() }
        } else {
            Self::read_file(file)?
        };
        ensure!(journal.chain_id == chain_id, "it is for chain {}, expected {chain_id}", journal.chain_id);
        // A killed run may have written its last header without syncing it.
        journal.write_header(journal.committed_length)?;
        qledger_files::sync_parent(path)?;
        Ok(journal)
    }

    /// Takes no lock, and writes nothing.
    pub fn read_file(file: File) -> Result<Self> {
        let mut reader = BufReader::new(file.try_clone()?);
        let header = Header::deserialize_reader(&mut reader).ok().filter(|header| header.magic == MAGIC);
        let Header { version, chain_id, committed_length, length_complement, .. } =
            header.context("it is no payment journal")?;
        ensure!(version == VERSION, "its version is {version}, expected {VERSION}");
        ensure!(committed_length == !length_complement, "its header is damaged");
        let mut journal = Self { file, chain_id, committed_length, attempts: Vec::new() };
        let mut offset = HEADER_BYTES;
        while offset < committed_length {
            let length = journal.replay_frame(&mut reader);
            offset += length.with_context(|| format!("it is damaged or truncated at offset {offset}"))?;
        }
        Ok(journal)
    }

    /// Returns the frame's length.
    fn replay_frame(&mut self, reader: &mut impl Read) -> Result<u64> {
        let (length, checksum) = <(u32, u32)>::deserialize_reader(reader)?;
        let mut payload = Vec::new();
        reader.take(length.into()).read_to_end(&mut payload)?;
        ensure!(
            payload.len() == length as usize && crc32fast::hash(&payload) == checksum,
            "the frame fails its checksum"
        );
        self.apply_entry(borsh::from_slice(&payload)?)?;
        Ok(FRAME_PREFIX_BYTES + u64::from(length))
    }

    fn apply_entry(&mut self, entry: Entry) -> Result<()> {
        match entry {
            Entry::Signed(attempts) => self.attempts.extend(attempts),
            Entry::Resolved(resolutions) => {
                for (index, resolution) in resolutions {
                    let attempt = self.attempts.get_mut(index).with_context(|| format!("no attempt {index}"))?;
                    attempt.resolution = Some(resolution);
                }
            }
        }
        Ok(())
    }

    fn write_header(&self, committed_length: u64) -> Result<()> {
        let (chain_id, length_complement) = (self.chain_id, !committed_length);
        let header = Header { magic: MAGIC, version: VERSION, chain_id, committed_length, length_complement };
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
        self.committed_length += frame.len() as u64;
        self.apply_entry(entry)?;
        self.write_header(self.committed_length)
    }

    pub fn get_chain_id(&self) -> Hash {
        self.chain_id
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
        let attempt = Attempt { payment, transaction_bytes: [7; 176], replaced_index: None, resolution: None };
        let mut journal = Journal::open(&path, Hash::ZERO).unwrap();
        journal.append_entry(Entry::Signed(vec![attempt.clone()])).unwrap();
        assert!(Journal::open(&path, Hash::ZERO).is_err(), "the journal is locked");
        drop(journal);
        let bytes = std::fs::read(&path).unwrap();

        std::fs::write(&path, [&bytes, &b"torn frame"[..]].concat()).unwrap();
        let entry = Entry::Resolved(vec![(0, Resolution::Expired)]);
        Journal::open(&path, Hash::ZERO).unwrap().append_entry(entry).unwrap();
        let expected = [Attempt { resolution: Some(Resolution::Expired), ..attempt }];
        assert_eq!(Journal::open(&path, Hash::ZERO).unwrap().get_attempts(), expected);

        for offset in 1..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            for content in [&damaged, &bytes[..offset]] {
                std::fs::write(&path, content).unwrap();
                assert!(Journal::open(&path, Hash::ZERO).is_err(), "offset {offset}");
            }
        }
    }
}
