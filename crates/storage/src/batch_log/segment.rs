//! The batch log's files: reading, recovering and writing them.

use std::borrow::Cow;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{Batch, BatchHeader, Hash, LaneTip};

use crate::error::{Result, StorageError};
use crate::files::build_numbered_path;
use crate::log_file::{Extent, LogFile};
use crate::monitor::Monitor;

pub const EXTENSION: &str = "log";
/// Unsynced bytes after which writeback starts. Less would rewrite the same partial page many times.
const WRITEBACK_BYTES: u64 = 256 << 10;

/// Ordered as the batches were stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchLocation {
    pub segment: u64,
    pub extent: Extent,
}

pub fn build_path(directory: &Path, segment: u64) -> PathBuf {
    build_numbered_path(directory, segment, EXTENSION)
}

pub fn is_unfinalized(lane_tips: &[LaneTip], lane: u16, sequence: u64) -> bool {
    lane_tips.get(usize::from(lane)).is_none_or(|tip| sequence > tip.sequence)
}

/// The Borsh encoding of `batch` in two parts, so that plain transactions are written without a copy.
fn encode_batch(batch: &Batch) -> (Vec<u8>, Cow<'_, [u8]>) {
    let (length, rows) = qledger_types::transaction_list::encode_parts(batch.get_transactions());
    (qledger_types::encode(&(batch.get_header(), length)), rows)
}

pub fn compute_extent(batch: &Batch, offset: u64) -> Extent {
    let key_length = qledger_types::encode(&batch.get_header().content).len();
    let (prefix, rows) = encode_batch(batch);
    Extent::new(offset, key_length, prefix.len() + rows.len())
}

pub fn read_batch(directory: &Path, location: BatchLocation, hash: &Hash) -> Result<Batch> {
    let path = build_path(directory, location.segment);
    let batch = LogFile::open(&path, false)?.map(|file| file.read_value::<Batch>(location.extent)).transpose()?;
    batch
        .filter(|batch| batch.compute_hash() == *hash)
        .ok_or(StorageError::Damaged { path, offset: location.extent.offset })
}

pub fn delete_batch(directory: &Path, location: BatchLocation) -> Result<()> {
    let file = LogFile::open(&build_path(directory, location.segment), true)?;
    file.map_or(Ok(()), |file| file.delete_record(location.extent))
}

/// Lists a segment's batches. The replica votes on the unfinalized ones without reading them, so their checksums
/// are verified here; nothing is decoded or hashed. A segment is synced before the next one is created, so only the
/// last can have had a failed sync.
pub fn recover_segment(
    directory: &Path,
    segment: u64,
    is_last: bool,
    lane_tips: &[LaneTip],
    monitor: &Monitor,
) -> Result<Vec<(BatchHeader, BatchLocation)>> {
    let Some(file) = LogFile::open(&build_path(directory, segment), true)? else { return Ok(Vec::new()) };
    let mut batches = Vec::new();
    let scan = file.scan_records::<BatchHeader>(monitor)?;
    if is_last {
        file.recover_tail(0, scan.end)?;
    } else {
        file.sync_data()?;
    }
    for (header, extent) in scan.records {
        if (is_last || is_unfinalized(lane_tips, header.lane, header.sequence))
            && monitor.filter_damage(file.read_payload(extent))?.is_none()
        {
            file.delete_record(extent)?;
        } else {
            batches.push((header, BatchLocation { segment, extent }));
        }
    }
    Ok(batches)
}

/// Writes batches at ascending locations.
#[derive(Default)]
pub struct SegmentWriter {
    current: Option<(u64, LogFile)>,
    is_dirty: bool,
    bytes_since_writeback: u64,
}

impl SegmentWriter {
    pub fn write_batch(&mut self, directory: &Path, location: BatchLocation, batch: &Batch) -> Result<()> {
        let file = match &self.current {
            Some((segment, file)) if *segment == location.segment => file,
            _ => {
                self.sync_data()?;
                let file = LogFile::create(&build_path(directory, location.segment))?;
                &self.current.insert((location.segment, file)).1
            }
        };
        let (prefix, rows) = encode_batch(batch);
        file.write_record(location.extent.offset, &batch.get_header().content, &[&prefix, &rows])?;
        self.is_dirty = true;
        self.bytes_since_writeback += u64::from(location.extent.payload_length);
        if self.bytes_since_writeback >= WRITEBACK_BYTES {
            self.bytes_since_writeback = 0;
            file.start_writeback();
        }
        Ok(())
    }

    pub fn sync_data(&mut self) -> Result<()> {
        if let Some((_, file)) = self.current.as_ref().filter(|_| self.is_dirty) {
            file.sync_data()?;
        }
        (self.is_dirty, self.bytes_since_writeback) = (false, 0);
        Ok(())
    }
}
