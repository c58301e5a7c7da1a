//! Reads the journal that `pay` wrote before rule version 4. Nothing writes one any more.
//!
//! The file is a [`Header`], then frames: a `u32` length, a `u32` CRC-32 and a Borsh [`Entry`]. Bytes beyond
//! `committed_length` were never acted on.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use qledger_types::{AccountId, Hash, HashTag, Height, Reference, Transaction, TransactionId};

const MAGIC: [u8; 8] = *b"QLEDGERP";
const LAST_VERSION: u32 = 3;
const HEADER_BYTES: u64 = 60;
const FRAME_PREFIX_BYTES: u64 = 8;

#[derive(BorshDeserialize)]
struct Header {
    magic: [u8; 8],
    version: u32,
    chain_id: Hash,
    committed_length: u64,
    check: u64,
}

/// `from`, `to`, `amount`, and the number of earlier rows with those three.
type RowId = (AccountId, AccountId, u64, u32);
/// The row, its generation, and a height through which its reference was unused.
type Order = (RowId, u32, Option<Height>);
/// The index of the attempt that another one replaces.
type ReplacedIndex = Option<u64>;
/// `from`, `to`, `amount` and the label, then the signed transaction.
type SignedRow = ((AccountId, AccountId, u64, String), [u8; 176], ReplacedIndex);

#[derive(BorshDeserialize)]
enum Resolution {
    Settled { height: Height, index: u32 },
    Rejected { height: Height, index: u32, reason: String },
    Expired,
}

#[derive(BorshDeserialize)]
#[expect(dead_code, reason = "a report needs only some entries, but the others must decode")]
enum Entry {
    Signed(Vec<SignedRow>),
    Resolved(Vec<(u64, Resolution)>),
    BatchId(String),
    Ordered(Vec<(Order, ReplacedIndex)>),
    Decided(Vec<(u64, Resolution, Option<TransactionId>)>),
    Registration(u64, Vec<AccountId>),
    Registered,
    Marked(BTreeSet<AccountId>),
    FileVersion(u64),
    Labels(Vec<(u64, u64)>),
    Labelled(Vec<(Order, ReplacedIndex, Option<u64>)>, bool),
    VersionedRows(Vec<RowId>),
    LabelMarkers(Vec<(RowId, u64)>),
}

/// `generation` is the number of the row's rejected orders.
pub fn derive_row_reference(batch_id: &str, row: RowId, generation: u32) -> Reference {
    Hash::from_value(HashTag::RowReference, &(batch_id, row, generation)).into()
}

struct Attempt {
    row: RowId,
    /// `None` under rule version 1.
    generation: Option<u32>,
    transaction_id: Option<TransactionId>,
    resolution: Option<Resolution>,
}

pub struct OldJournal {
    pub chain_id: Hash,
    /// The first release had no batch ids.
    pub batch_id: Option<String>,
    attempts: Vec<Attempt>,
}

impl OldJournal {
    pub fn read_file(path: &Path) -> Result<Self> {
        let read = || Self::decode(BufReader::new(File::open(path)?));
        read().with_context(|| format!("cannot read journal {}", path.display()))
    }

    fn decode(mut reader: impl Read) -> Result<Self> {
        let header = Header::deserialize_reader(&mut reader).ok().filter(|header| header.magic == MAGIC);
        let Header { version, chain_id, committed_length, check, .. } = header.context("it is no payment journal")?;
        ensure!((1..=LAST_VERSION).contains(&version), "its version is {version}, expected 1 to {LAST_VERSION}");
        let expected_check = !committed_length ^ if version < 3 { 0 } else { u64::from(version) };
        ensure!(check == expected_check, "its header is damaged");
        let (mut journal, mut offset) = (Self { chain_id, batch_id: None, attempts: Vec::new() }, HEADER_BYTES);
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
        let build_attempt = |(row, generation, _): Order| Attempt {
            row,
            generation: Some(generation),
            transaction_id: None,
            resolution: None,
        };
        match entry {
            Entry::Signed(rows) => self.attempts.extend(rows.into_iter().map(|((from, to, amount, _), bytes, _)| {
                let transaction: Transaction = zerocopy::transmute!(bytes);
                let transaction_id = Some(transaction.body.compute_id(&self.chain_id));
                Attempt { row: (from, to, amount, 0), generation: None, transaction_id, resolution: None }
            })),
            Entry::Ordered(orders) => self.attempts.extend(orders.into_iter().map(|order| build_attempt(order.0))),
            Entry::Labelled(orders, _) => self.attempts.extend(orders.into_iter().map(|order| build_attempt(order.0))),
            Entry::Resolved(results) => {
                let results = results.into_iter().map(|(index, resolution)| (index, resolution, None));
                self.apply_entry(Entry::Decided(results.collect()))?;
            }
            Entry::Decided(results) => {
                for (index, resolution, receipt_id) in results {
                    let attempt = self.attempts.get_mut(usize::try_from(index)?);
                    let attempt = attempt.with_context(|| format!("it decides attempt {index}, which it lacks"))?;
                    attempt.resolution = Some(resolution);
                    attempt.transaction_id = receipt_id.or(attempt.transaction_id);
                }
            }
            Entry::BatchId(batch_id) => self.batch_id = Some(batch_id),
            _ => {}
        }
        Ok(())
    }

    pub fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    /// One CSV line per attempt, in the order in which they were made.
    pub fn write_report(&self, output: impl Write) -> Result<()> {
        let mut writer = csv::Writer::from_writer(output);
        let header = "from,to,amount,status,reason,height,index,transaction_id,payment_reference";
        writer.write_record(header.split(','))?;
        for Attempt { row, generation, transaction_id, resolution } in &self.attempts {
            let (status, reason, position) = match resolution {
                Some(Resolution::Settled { height, index }) => ("settled", "", Some((height, index))),
                Some(Resolution::Rejected { height, index, reason }) => {
                    ("rejected", reason.as_str(), Some((height, index)))
                }
                Some(Resolution::Expired) => ("expired", "", None),
                None => ("unknown", "", None),
            };
            let reference = self
                .batch_id
                .as_ref()
                .zip(*generation)
                .map(|(batch_id, generation)| derive_row_reference(batch_id, *row, generation).to_string());
            let ((from, to, amount, _), (height, index)) = (row, position.unzip());
            let id = transaction_id.map(|id| id.to_string());
            writer.serialize((from, to, amount, status, reason, height, index, id, reference))?;
        }
        Ok(writer.flush()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION_1: &[u8] = include_bytes!("../../../tests/fixtures/pay-version-1/batch.csv.pay-journal");
    const VERSION_3: &[u8] = include_bytes!("../../../tests/fixtures/pay-version-3/batch.csv.pay-journal");

    #[test]
    fn uncommitted_tail_is_ignored_and_any_committed_damage_is_an_error() {
        for bytes in [VERSION_1, VERSION_3] {
            assert!(OldJournal::decode([bytes, b"torn frame"].concat().as_slice()).unwrap().has_attempts());
            for offset in 0..bytes.len() {
                assert!(OldJournal::decode(&bytes[..offset]).is_err(), "length {offset}");
                let mut damaged = bytes.to_vec();
                damaged[offset] ^= 1;
                // No checksum covers the chain id.
                assert_eq!(OldJournal::decode(damaged.as_slice()).is_ok(), (12..44).contains(&offset), "{offset}");
            }
        }
    }
}
