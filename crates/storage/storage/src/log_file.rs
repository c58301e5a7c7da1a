//! The append-only file of checksummed records that underlies every log.
//!
//! A record has a small key, which a scan reads, and a payload with one checksum per page, so that a part of it can
//! be read and verified alone.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use qledger_files::{evict_pages, read_around_bad_sectors, rewrite_durably, start_writeback, sync_parent};

use crate::codec::{DecodeError, DecodeResult};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{allow_missing, compute_checksum, copy_file, read_bytes};
use crate::monitor::Monitor;

const LIVE_MARKER: &[u8; 8] = b"\xC5QLRlive";
const DELETED_MARKER: &[u8; 8] = b"\xC5QLRgone";
const HEADER_BYTES: usize = 20;
const MAX_KEY_BYTES: usize = 236;
const PAGE_BYTES: usize = 4096;
/// Smaller payloads are copied, to be written with one system call.
const COPY_LIMIT_BYTES: usize = 64 << 10;
const IO_CHUNK_BYTES: usize = 2 << 20;

/// The position and size of a record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub offset: u64,
    pub key_length: u32,
    pub payload_length: u32,
}

impl Extent {
    pub fn new(offset: u64, key_length: usize, payload_length: usize) -> Self {
        Self { offset, key_length: key_length as u32, payload_length: payload_length as u32 }
    }

    fn get_table_offset(&self) -> u64 {
        self.offset + HEADER_BYTES as u64 + u64::from(self.key_length)
    }

    fn get_payload_offset(&self) -> u64 {
        self.get_table_offset() + 4 * u64::from(self.payload_length).div_ceil(PAGE_BYTES as u64)
    }

    pub fn get_end(&self) -> u64 {
        self.get_payload_offset() + u64::from(self.payload_length)
    }

    /// Covers the offset, so that a copy of a record elsewhere is not a record.
    fn compute_checksum(&self, key: &[u8]) -> [u8; 4] {
        compute_checksum(&[&qledger_types::encode(self), key])
    }
}

pub struct Scan<K> {
    pub records: Vec<(K, Extent)>,
    /// The end of the last record. Anything after it is a torn tail.
    pub end: u64,
    /// False if an unreadable sector may hide records.
    pub is_complete: bool,
}

pub struct LogFile {
    path: PathBuf,
    /// Replaced by [`Self::restore_if_deleted`].
    file: RwLock<File>,
}

fn append_page_checksums(parts: &[&[u8]], table: &mut Vec<u8>) {
    let (mut hasher, mut page_length) = (crc32fast::Hasher::new(), 0);
    for mut part in parts.iter().copied() {
        while !part.is_empty() {
            let (prefix, rest) = part.split_at(part.len().min(PAGE_BYTES - page_length));
            hasher.update(prefix);
            (part, page_length) = (rest, (page_length + prefix.len()) % PAGE_BYTES);
            if page_length == 0 {
                table.extend(std::mem::take(&mut hasher).finalize().to_le_bytes());
            }
        }
    }
    if page_length > 0 {
        table.extend(hasher.finalize().to_le_bytes());
    }
}

/// Appends to `bytes` all that precedes the payload `parts` in a record at `offset`.
pub fn append_record_header(bytes: &mut Vec<u8>, offset: u64, key: &impl BorshSerialize, parts: &[&[u8]]) -> Extent {
    let key = qledger_types::encode(key);
    let extent = Extent::new(offset, key.len(), parts.iter().map(|part| part.len()).sum());
    bytes.extend(qledger_types::encode(&(
        LIVE_MARKER,
        extent.key_length,
        extent.payload_length,
        extent.compute_checksum(&key),
    )));
    bytes.extend(key);
    append_page_checksums(parts, bytes);
    extent
}

impl LogFile {
    /// Returns `None` if the file does not exist.
    pub fn open(path: &Path, is_writable: bool) -> Result<Option<Self>> {
        let file = allow_missing(File::options().read(true).write(is_writable).open(path)).map_read_error(path)?;
        Ok(file.map(|file| Self { path: path.into(), file: RwLock::new(file) }))
    }

    /// Opens the file, which is created if necessary, and syncs its directory.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.map_write_error(path)?;
        sync_parent(path).map_write_error(path)?;
        Ok(Self { path: path.into(), file: RwLock::new(file) })
    }

    /// Writes the file to `path`, its current name, again if that was deleted. The caller excludes concurrent appends.
    pub fn restore_if_deleted(&self, path: &Path, monitor: &Monitor) -> Result<()> {
        if matches!(path.try_exists(), Ok(false)) {
            copy_file(&self.file.read(), path, path)?;
            *self.file.write() = Self::create(path)?.file.into_inner();
            monitor.counters.report_repair(path);
        }
        Ok(())
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn build_damage_error(&self, offset: u64) -> StorageError {
        StorageError::Damaged { path: self.path.clone(), offset }
    }

    /// A record that does not decode is damaged.
    pub fn map_decode_error<T>(&self, extent: Extent, result: DecodeResult<T>) -> Result<T> {
        result.map_err(|error| match error {
            DecodeError::Malformed => self.build_damage_error(extent.offset),
            DecodeError::Storage(error) => error,
        })
    }

    /// Lists the records without reading their payloads. A damaged header costs only its own record.
    pub fn scan_records<K: BorshDeserialize>(&self, monitor: &Monitor) -> Result<Scan<K>> {
        self.scan_prefix(u64::MAX, monitor)
    }

    /// Like [`Self::scan_records`], for the file's first `max_length` bytes.
    pub fn scan_prefix<K: BorshDeserialize>(&self, max_length: u64, monitor: &Monitor) -> Result<Scan<K>> {
        match self.scan_readable(max_length, monitor)? {
            (scan, false) => Ok(scan),
            // An outage of the volume looks the same, and the caller would truncate confirmed records as a torn tail.
            (scan, true) => Err(StorageError::Unreadable { path: self.path.clone(), offset: scan.end }),
        }
    }

    /// Also returns whether a sector after the last record is unreadable, so that more records may follow.
    pub fn scan_readable<K: BorshDeserialize>(&self, max_length: u64, monitor: &Monitor) -> Result<(Scan<K>, bool)> {
        let file_length = self.file.read().metadata().map_read_error(&self.path)?.len().min(max_length);
        let (mut scan, mut offset) = (Scan { records: Vec::new(), end: 0, is_complete: true }, 0);
        let mut bad_end = 0;
        while offset < file_length {
            let Some((key, extent)) = self.read_header(offset, file_length, &mut bad_end)? else {
                offset = self.find_marker(offset + 1, file_length, &mut bad_end)?;
                continue;
            };
            if extent.get_end() > file_length {
                break;
            }
            if offset != scan.end {
                monitor.report_damaged_header(&self.path, scan.end);
                scan.is_complete &= bad_end <= scan.end;
            }
            scan.records.extend(key.map(|key| (key, extent)));
            (offset, scan.end) = (extent.get_end(), extent.get_end());
        }
        let is_tail_unreadable = bad_end > scan.end;
        scan.is_complete &= !is_tail_unreadable;
        Ok((scan, is_tail_unreadable))
    }

    /// Bad sectors read as zeros, and raise `bad_end` to their end.
    fn read_scanned_bytes(&self, offset: u64, length: u64, bad_end: &mut u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        let bad_ranges = read_around_bad_sectors(&self.file.read(), &mut bytes, offset).map_read_error(&self.path)?;
        *bad_end = bad_ranges.iter().map(|range| offset + range.end as u64).fold(*bad_end, u64::max);
        Ok(bytes)
    }

    /// Truncates a torn tail at `end`. Then makes the file durable from `synced_end` on, below which the caller knows
    /// that a sync succeeded.
    pub fn recover_tail(&self, synced_end: u64, end: u64) -> Result<()> {
        if self.file.read().metadata().map_read_error(&self.path)?.len() > end {
            tracing::info!(path = %self.path.display(), offset = end, "truncating a torn tail");
            self.file.read().set_len(end).map_write_error(&self.path)?;
        }
        rewrite_durably(&self.file.read(), synced_end).map_write_error(&self.path)
    }

    /// Makes the next reads reach the disk.
    pub fn evict_pages(&self) {
        evict_pages(&self.file.read(), 0, 0);
    }

    /// The key is `None` for a deleted record.
    fn read_header<K: BorshDeserialize>(
        &self,
        offset: u64,
        file_length: u64,
        bad_end: &mut u64,
    ) -> Result<Option<(Option<K>, Extent)>> {
        let length = (file_length - offset).min((HEADER_BYTES + MAX_KEY_BYTES) as u64);
        let bytes = self.read_scanned_bytes(offset, length, bad_end)?;
        let parse_header = || {
            let mut rest = bytes.as_slice();
            let (marker, key_length, payload_length, checksum) =
                <([u8; 8], u32, u32, [u8; 4])>::deserialize(&mut rest).ok()?;
            let extent = Extent { offset, key_length, payload_length };
            let key = rest.get(..key_length as usize).filter(|key| extent.compute_checksum(key) == checksum)?;
            match &marker {
                LIVE_MARKER => Some((Some(borsh::from_slice(key).ok()?), extent)),
                DELETED_MARKER => Some((None, extent)),
                _ => None,
            }
        };
        Ok(parse_header())
    }

    /// Returns the first offset from `offset` on at which a marker may start, or `file_length`.
    fn find_marker(&self, mut offset: u64, file_length: u64, bad_end: &mut u64) -> Result<u64> {
        let prefix = &LIVE_MARKER[..4];
        while offset + HEADER_BYTES as u64 <= file_length {
            let length = (file_length - offset).min(COPY_LIMIT_BYTES as u64);
            let bytes = self.read_scanned_bytes(offset, length, bad_end)?;
            if let Some(index) = memchr::memmem::find(&bytes, prefix) {
                return Ok(offset + index as u64);
            }
            offset += length - prefix.len() as u64;
        }
        Ok(file_length)
    }

    /// The payload is the concatenation of `parts`.
    pub fn write_record(&self, offset: u64, key: &impl BorshSerialize, parts: &[&[u8]]) -> Result<Extent> {
        let mut prefix = Vec::new();
        let extent = append_record_header(&mut prefix, offset, key, parts);
        if extent.payload_length as usize <= COPY_LIMIT_BYTES {
            parts.iter().for_each(|part| prefix.extend_from_slice(part));
            return self.write_bytes(&prefix, offset).map(|()| extent);
        }
        self.write_bytes(&prefix, offset)?;
        let mut offset = extent.get_payload_offset();
        for chunk in parts.iter().flat_map(|part| part.chunks(IO_CHUNK_BYTES)) {
            self.write_bytes(chunk, offset)?;
            offset += chunk.len() as u64;
            if chunk.len() == IO_CHUNK_BYTES {
                self.start_writeback();
            }
        }
        Ok(extent)
    }

    pub fn write_bytes(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.file.read().write_all_at(bytes, offset).map_write_error(&self.path)
    }

    /// Hides the record from later scans. Not synced: a record that reappears is deleted again.
    pub fn delete_record(&self, extent: Extent) -> Result<()> {
        self.write_bytes(DELETED_MARKER, extent.offset)
    }

    /// The caller verifies the key.
    pub fn read_key<K: BorshDeserialize>(&self, extent: Extent) -> Result<K> {
        let length = MAX_KEY_BYTES.min(extent.key_length as usize);
        let bytes = read_bytes(&self.file.read(), &self.path, extent.offset + HEADER_BYTES as u64, length)?;
        borsh::from_slice(&bytes).map_err(|_| self.build_damage_error(extent.offset))
    }

    pub fn read_payload(&self, extent: Extent) -> Result<Vec<u8>> {
        self.read_range(extent, 0..extent.payload_length as usize)
    }

    pub fn read_value<T: BorshDeserialize>(&self, extent: Extent) -> Result<T> {
        borsh::from_slice(&self.read_payload(extent)?).map_err(|_| self.build_damage_error(extent.offset))
    }

    /// Reads and verifies only the pages that hold `range` of the payload.
    pub fn read_range(&self, extent: Extent, range: Range<usize>) -> Result<Vec<u8>> {
        if range.start > range.end || range.end > extent.payload_length as usize {
            return Err(self.build_damage_error(extent.offset));
        }
        let pages = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
        let start = pages.start * PAGE_BYTES;
        let end = (pages.end * PAGE_BYTES).min(extent.payload_length as usize);
        let table_offset = extent.get_table_offset() + 4 * pages.start as u64;
        let read_span = |offset, length| read_bytes(&self.file.read(), &self.path, offset, length);
        // The first pages follow the table of checksums, so one system call reads both.
        let gap = (extent.get_payload_offset() - table_offset) as usize + start;
        let (mut bytes, separate_table) = match gap <= PAGE_BYTES {
            true => (read_span(table_offset, gap + end - start)?, None),
            false => {
                let table = read_span(table_offset, 4 * pages.len())?;
                (read_span(extent.get_payload_offset() + start as u64, end - start)?, Some(table))
            }
        };
        let first_page_offset = bytes.len() - (end - start);
        let checksums = separate_table.as_deref().unwrap_or(&bytes).chunks(4);
        let mut checked_pages = bytes[first_page_offset..].chunks(PAGE_BYTES).zip(checksums);
        if !checked_pages.all(|(page, checksum)| compute_checksum(&[page]) == checksum) {
            return Err(self.build_damage_error(extent.offset));
        }
        bytes.truncate(first_page_offset + range.end - start);
        bytes.drain(..first_page_offset + range.start - start);
        Ok(bytes)
    }

    pub fn start_writeback(&self) {
        start_writeback(&self.file.read(), 0, 0);
    }

    pub fn sync_data(&self) -> Result<()> {
        self.file.read().sync_data().map_write_error(&self.path)
    }
}
