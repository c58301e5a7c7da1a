//! The batch log's files: reading, recovering and writing them.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{Batch, BatchHeader, Hash, LaneTip, Signature, Signed, Transaction};

use crate::codec::{self, BatchAddress, DecodeError, DecodeResult, GROUP_ROWS, TransactionSource};
use crate::error::{Result, StorageError};
use crate::files::build_numbered_path;
use crate::log_file::{Extent, LogFile, append_record_header};
use crate::monitor::{Monitor, ReadOutcome};

pub const EXTENSION: &str = "log";
/// Follows the header in a record's key. Format version 1 had none, and its payload is the Borsh encoding of the batch.
const RECORD_VERSION: u8 = 2;
const KEY_BYTES: usize = 111;
/// Reading one group of a payload up to this size costs as much as reading all of it.
const SMALL_PAYLOAD_BYTES: u64 = 12 << 10;

/// The key of a record of either version.
struct RecordKey(BatchHeader);

impl BorshDeserialize for RecordKey {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, mut version) = (BatchHeader::deserialize_reader(reader)?, Vec::new());
        reader.read_to_end(&mut version)?;
        matches!(version[..], [] | [RECORD_VERSION]).then_some(Self(header)).ok_or(io::ErrorKind::InvalidData.into())
    }
}

/// Ordered as the batches were stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchLocation {
    pub segment: u64,
    pub extent: Extent,
}

impl BatchLocation {
    /// `None` for a record of format version 1, whose rows cannot be read singly.
    pub fn get_address(&self) -> Option<BatchAddress> {
        let Extent { offset, key_length, payload_length } = self.extent;
        (key_length as usize == KEY_BYTES).then_some([self.segment, offset, payload_length.into()])
    }
}

pub fn build_path(directory: &Path, segment: u64) -> PathBuf {
    build_numbered_path(directory, segment, EXTENSION)
}

pub fn is_unfinalized(lane_tips: &[LaneTip], lane: u16, sequence: u64) -> bool {
    lane_tips.get(usize::from(lane)).is_none_or(|tip| sequence > tip.sequence)
}

pub struct EncodedBatch {
    pub location: BatchLocation,
    pub batch: Arc<Batch>,
    /// The result of `encode_transactions`. In the payload, it follows the header's signature.
    pub rows: Vec<u8>,
}

pub fn compute_extent(offset: u64, rows: &[u8]) -> Extent {
    Extent::new(offset, KEY_BYTES, size_of::<Signature>() + rows.len())
}

fn open_segment(directory: &Path, location: BatchLocation) -> Result<LogFile> {
    let path = build_path(directory, location.segment);
    LogFile::open(&path, false)?.ok_or(StorageError::Damaged { path, offset: location.extent.offset })
}

fn decode_batch(RecordKey(content): RecordKey, payload: &[u8]) -> Option<Batch> {
    let (signature, rows) = payload.split_first_chunk()?;
    let transactions = codec::decode_transactions(rows, content.transaction_count as usize).ok()?;
    Batch::from_parts(Signed { content, signature: Signature(*signature) }, transactions).ok()
}

pub fn read_batch(directory: &Path, location: BatchLocation, hash: &Hash) -> Result<Batch> {
    let (file, extent) = (open_segment(directory, location)?, location.extent);
    let batch = match location.get_address() {
        Some(_) => decode_batch(file.read_key(extent)?, &file.read_payload(extent)?),
        None => Some(file.read_value(extent)?),
    };
    batch.filter(|batch| batch.compute_hash() == *hash).ok_or_else(|| file.build_damage_error(extent.offset))
}

/// A batch's address, and the index of a group in that batch.
type GroupKey = (BatchAddress, usize);

/// Reads single groups of transactions, and keeps the last file, payload and group. In any order of rows, it reads each
/// large payload at most once and decodes each group at most twice.
pub struct RowReader<'a> {
    directory: &'a Path,
    /// Whether the caller needs most rows of each batch, so that one read of the payload is cheaper.
    is_sequential: bool,
    file: Option<(u64, LogFile)>,
    payload: Option<(BatchAddress, Vec<u8>)>,
    visited_batches: HashSet<BatchAddress>,
    group_key: Option<GroupKey>,
    group: Vec<Transaction>,
    /// The rows are kept from a group's second use. Earlier releases stored spans that alternate between batches.
    visited_groups: HashMap<GroupKey, Option<Vec<Transaction>>>,
}

impl<'a> RowReader<'a> {
    pub fn new(directory: &'a Path, is_sequential: bool) -> Self {
        Self {
            directory,
            is_sequential,
            file: None,
            payload: None,
            visited_batches: HashSet::new(),
            group_key: None,
            group: Vec::new(),
            visited_groups: HashMap::new(),
        }
    }

    fn read_group(&mut self, address: BatchAddress, row_index: usize) -> Result<&[Transaction]> {
        let key = (address, row_index / GROUP_ROWS);
        if self.group_key != Some(key) && self.visited_groups.get(&key).is_none_or(Option::is_none) {
            self.group_key = None;
            self.load_group(address, row_index)?;
            self.group_key = Some(key);
            self.visited_groups.entry(key).and_modify(|rows| *rows = Some(self.group.clone())).or_default();
        }
        Ok(self.visited_groups[&key].as_ref().unwrap_or(&self.group))
    }

    fn load_group(&mut self, address: BatchAddress, row_index: usize) -> Result<()> {
        let [segment, offset, payload_length] = address;
        let extent = Extent::new(offset, KEY_BYTES, payload_length as usize);
        let file = match &self.file {
            Some((open_segment, file)) if *open_segment == segment => file,
            _ => &self.file.insert((segment, open_segment(self.directory, BatchLocation { segment, extent })?)).1,
        };
        self.payload.take_if(|(other_address, _)| *other_address != address);
        let is_first_use = self.visited_batches.insert(address);
        if self.payload.is_none() && (self.is_sequential && is_first_use || payload_length <= SMALL_PAYLOAD_BYTES) {
            self.payload = Some((address, file.read_payload(extent)?));
        }
        let read_range = |range: Range<usize>| {
            let range = size_of::<Signature>() + range.start..size_of::<Signature>() + range.end;
            match &self.payload {
                Some((_, payload)) => codec::build_slice_reader(payload)(range),
                None => Ok(file.read_range(extent, range)?.into()),
            }
        };
        file.map_decode_error(extent, codec::read_transaction_group(read_range, row_index, &mut self.group))
    }
}

impl TransactionSource for RowReader<'_> {
    fn read_rows(
        &mut self,
        address: BatchAddress,
        mut rows: Range<usize>,
        output: &mut Vec<Transaction>,
    ) -> DecodeResult<()> {
        while !rows.is_empty() {
            let group = self.read_group(address, rows.start)?;
            let offset = rows.start % GROUP_ROWS;
            let row_count = rows.len().min(GROUP_ROWS - offset);
            output.extend_from_slice(group.get(offset..offset + row_count).ok_or(DecodeError::Malformed)?);
            rows.start += row_count;
        }
        Ok(())
    }
}

pub fn delete_batch(directory: &Path, location: BatchLocation) -> Result<()> {
    let file = LogFile::open(&build_path(directory, location.segment), true)?;
    file.map_or(Ok(()), |file| file.delete_record(location.extent))
}

pub struct RecoveredBatch {
    pub header: BatchHeader,
    pub location: BatchLocation,
    pub is_unreadable: bool,
}

/// Lists a segment's batches, and returns whether no unreadable sector hides others. The replica votes on the unfinalized ones without reading them, so their checksums
/// are verified here; nothing is decoded or hashed. A segment is synced before the next one is created, so only the
/// last can have had a failed sync.
pub fn recover_segment(
    directory: &Path,
    segment: u64,
    is_last: bool,
    lane_tips: &[LaneTip],
    monitor: &Monitor,
) -> Result<(Vec<RecoveredBatch>, bool)> {
    let Some(file) = LogFile::open(&build_path(directory, segment), true)? else { return Ok((Vec::new(), true)) };
    let mut batches = Vec::new();
    let (scan, is_tail_unreadable) = file.scan_readable::<RecordKey>(u64::MAX, monitor)?;
    if is_tail_unreadable {
        monitor.report_damaged_header(file.get_path(), scan.end);
    }
    if is_last {
        // Nothing is appended to this segment again, so an unreadable tail can stay.
        file.recover_tail(0, if is_tail_unreadable { u64::MAX } else { scan.end })?;
    } else {
        file.sync_data()?;
    }
    for (RecordKey(header), extent) in scan.records {
        let mut is_unreadable = false;
        if is_last || is_unfinalized(lane_tips, header.lane, header.sequence) {
            match monitor.classify_read(file.read_payload(extent))? {
                ReadOutcome::Found(_) => {}
                ReadOutcome::Absent => {
                    file.delete_record(extent)?;
                    continue;
                }
                ReadOutcome::Unreadable(error) => {
                    monitor.report_unreadable(&error);
                    is_unreadable = true;
                }
            }
        }
        batches.push(RecoveredBatch { header, location: BatchLocation { segment, extent }, is_unreadable });
    }
    Ok((batches, scan.is_complete))
}

/// Like [`recover_segment`], but it reads no payload and writes nothing.
pub fn scan_segment(
    directory: &Path,
    segment: u64,
    monitor: &Monitor,
) -> Result<(Vec<(BatchHeader, BatchLocation)>, bool)> {
    let Some(file) = LogFile::open(&build_path(directory, segment), false)? else { return Ok((Vec::new(), true)) };
    let (scan, _) = file.scan_readable::<RecordKey>(u64::MAX, monitor)?;
    let batches = scan.records.into_iter().map(|(key, extent)| (key.0, BatchLocation { segment, extent }));
    Ok((batches.collect(), scan.is_complete))
}

/// Writes batches at ascending locations.
#[derive(Default)]
pub struct SegmentWriter {
    current: Option<(u64, LogFile)>,
    is_dirty: bool,
}

impl SegmentWriter {
    /// Writes adjacent records of one segment with one system call.
    pub fn write_batches(&mut self, directory: &Path, batches: &[EncodedBatch]) -> Result<()> {
        let (Some(EncodedBatch { location, .. }), Some(last)) = (batches.first(), batches.last()) else {
            return Ok(());
        };
        let file = match &self.current {
            Some((segment, file)) if *segment == location.segment => file,
            _ => {
                self.sync_data()?;
                let file = LogFile::create(&build_path(directory, location.segment))?;
                &self.current.insert((location.segment, file)).1
            }
        };
        let mut bytes = Vec::with_capacity((last.location.extent.get_end() - location.extent.offset) as usize);
        for EncodedBatch { location, batch, rows } in batches {
            let Signed { content, signature } = batch.get_header();
            let parts = [signature.0.as_slice(), rows];
            let extent = append_record_header(&mut bytes, location.extent.offset, &(content, RECORD_VERSION), &parts);
            assert_eq!(extent, location.extent);
            parts.into_iter().for_each(|part| bytes.extend_from_slice(part));
        }
        self.is_dirty = true;
        file.write_bytes(&bytes, location.extent.offset)
    }

    pub fn restore_if_deleted(&self, monitor: &Monitor) -> Result<()> {
        self.current.iter().try_for_each(|(_, file)| file.restore_if_deleted(file.get_path(), monitor))
    }

    /// Leaves less for the next sync.
    pub fn start_writeback(&self) {
        self.current.iter().filter(|_| self.is_dirty).for_each(|(_, file)| file.start_writeback());
    }

    pub fn sync_data(&mut self) -> Result<()> {
        if let Some((_, file)) = self.current.as_ref().filter(|_| self.is_dirty) {
            file.sync_data()?;
        }
        self.is_dirty = false;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::derive_validator_key;
    use zerocopy::FromZeros;

    use super::*;

    #[test]
    fn test_bug_413_rows_that_alternate_between_batches_are_read_at_most_twice() {
        let (directory, mut offset) = (tempfile::tempdir().unwrap(), 0);
        let batches = [1, 2].map(|amount| {
            let mut transaction = Transaction::new_zeroed();
            (transaction.body.amount, transaction.signature) = (u64::into(amount), Signature([1; 64]));
            let transactions = vec![transaction; 1000];
            let rows = codec::encode_transactions(&transactions);
            let batch = Batch::seal(&Hash::ZERO, &derive_validator_key(0), 0, LaneTip::EMPTY, transactions[..].into());
            let extent = compute_extent(offset, &rows);
            offset = extent.get_end();
            EncodedBatch { location: BatchLocation { segment: 0, extent }, batch: Arc::new(batch), rows }
        });
        SegmentWriter::default().write_batches(directory.path(), &batches).unwrap();
        let mut reader = RowReader::new(directory.path(), true);
        for row_index in 0..GROUP_ROWS {
            if row_index == 2 {
                std::fs::write(build_path(directory.path(), 0), []).unwrap();
            }
            for EncodedBatch { location, batch, .. } in &batches {
                let (rows, mut output) = (row_index..row_index + 1, Vec::new());
                assert!(reader.read_rows(location.get_address().unwrap(), rows.clone(), &mut output).is_ok());
                assert_eq!(output, batch.get_transactions()[rows]);
            }
        }
    }
}
