//! A file that holds one value and replaces it with a single `fdatasync`.
//!
//! Writes alternate between two slots. Every sector has its own checksum and generation, which tells a torn write
//! (valid sectors of mixed generations: it was never acknowledged, so the other slot is current) from damage (an
//! invalid sector: the newest value may be lost, so neither slot is trusted).

use std::fs::{self, File, Metadata};
use std::io;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_files::{evict_pages, rename_durably};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::error::{IoContext, Result, StorageError};
use crate::files::{allow_missing, compute_checksum};

const SECTOR_DATA_BYTES: usize = 492;
/// One page, so that writing a slot never rewrites the other.
const MIN_SLOT_SECTORS: usize = 8;
const PAGE_BYTES: usize = MIN_SLOT_SECTORS * size_of::<Sector>();

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Sector {
    checksum: [u8; 4],
    slot_sector_count: U32,
    value_length: U32,
    /// 0 in a sector that has held no value.
    generation: U64,
    data: [u8; SECTOR_DATA_BYTES],
}

impl Sector {
    fn compute_checksum(&self, sector_index: usize) -> [u8; 4] {
        compute_checksum(&[&(sector_index as u64).to_le_bytes(), &self.as_bytes()[4..]])
    }
}

fn count_sectors(value_length: usize) -> usize {
    value_length.div_ceil(SECTOR_DATA_BYTES).max(1)
}

/// Returns the slot's generation and value, unless it is unused or torn.
fn decode_slot(slot: &[Sector]) -> Option<(u64, Vec<u8>)> {
    let (generation, value_length) = (slot[0].generation, slot[0].value_length.get() as usize);
    let sectors = slot.get(..count_sectors(value_length))?;
    let is_complete = generation != 0 && sectors.iter().all(|sector| sector.generation == generation);
    is_complete.then(|| (generation.get(), sectors.iter().flat_map(|sector| sector.data).take(value_length).collect()))
}

/// Writes page by page. A larger write makes Linux cache a larger folio, all of which each later write marks as dirty.
fn write_durably(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    for (page, offset) in bytes.chunks(PAGE_BYTES).zip((offset..).step_by(PAGE_BYTES)) {
        file.write_all_at(page, offset)?;
    }
    file.sync_data()
}

pub struct RecordFile<T> {
    path: PathBuf,
    /// `None` while the file is missing or damaged.
    file: Option<File>,
    slot_sector_count: usize,
    current_slot: usize,
    generation: u64,
    failure: Option<StorageError>,
    value_type: PhantomData<fn(T)>,
}

impl<T: BorshSerialize + BorshDeserialize> RecordFile<T> {
    fn new(path: PathBuf) -> Self {
        Self {
            path,
            file: None,
            slot_sector_count: 0,
            current_slot: 0,
            generation: 0,
            failure: None,
            value_type: PhantomData,
        }
    }

    pub(crate) fn open(path: PathBuf) -> Result<(Self, Option<T>)> {
        let bytes = allow_missing(fs::read(&path)).map_read_error(&path)?;
        let mut record = Self::new(path);
        let Some(bytes) = bytes else { return Ok((record, None)) };
        let value = record.decode_file(&bytes).and_then(|value| borsh::from_slice(&value).ok());
        match value {
            // The value may be only in the page cache. After a failed sync Linux marks those pages as clean, so a sync
            // alone would not store it.
            Some(_) => write_durably(record.open_file()?, &bytes, 0).map_write_error(&record.path)?,
            None => tracing::warn!(path = %record.path.display(), "ignoring a damaged record"),
        }
        Ok((record, value))
    }

    /// Returns the encoded value, which may not be durable, and leaves the file unchanged. The next write replaces it.
    pub(crate) fn read_for_replacement(path: PathBuf) -> Result<(Self, Option<Vec<u8>>)> {
        let bytes = allow_missing(fs::read(&path)).map_read_error(&path)?;
        let mut record = Self::new(path);
        let value = bytes.and_then(|bytes| record.decode_file(&bytes));
        Ok((record, value))
    }

    fn open_file(&mut self) -> Result<&File> {
        let file = File::options().write(true).open(&self.path).map_write_error(&self.path)?;
        // Reading the file has cached large folios.
        evict_pages(&file, 0, 0);
        Ok(self.file.insert(file))
    }

    fn decode_file(&mut self, bytes: &[u8]) -> Option<Vec<u8>> {
        let sectors = <[Sector]>::ref_from_bytes(bytes).ok()?;
        self.slot_sector_count = sectors.first()?.slot_sector_count.get() as usize;
        let is_intact = sectors.len() == 2 * self.slot_sector_count
            && sectors.iter().enumerate().all(|(index, sector)| sector.checksum == sector.compute_checksum(index));
        if !is_intact {
            return None;
        }
        // Includes torn generations, whose sectors must not complete a later write.
        self.generation = sectors.iter().map(|sector| sector.generation.get()).max()?;
        let slots = sectors.chunks(self.slot_sector_count).enumerate();
        let ((_, value), slot_index) = slots.filter_map(|(index, slot)| Some((decode_slot(slot)?, index))).max()?;
        self.current_slot = slot_index;
        Some(value)
    }

    /// Returns once `value` is durable. After one error, every later write fails too.
    pub fn write_value(&mut self, value: &T) -> Result<()> {
        self.write_with_metadata(|_| qledger_types::encode(value)).map(drop)
    }

    /// `encode_value` gets the metadata of the file that will hold the value. Returns the metadata after the write.
    pub(crate) fn write_with_metadata(&mut self, encode_value: impl FnMut(&Metadata) -> Vec<u8>) -> Result<Metadata> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let result = self.write_bytes(encode_value).map_write_error(&self.path);
        result.inspect_err(|error| self.failure = Some(error.clone()))
    }

    fn write_bytes(&mut self, mut encode_value: impl FnMut(&Metadata) -> Vec<u8>) -> io::Result<Metadata> {
        if self.generation == u64::MAX {
            // Generations restart only in a new file.
            (self.file, self.generation) = (None, 0);
        }
        self.generation += 1;
        if let Some(file) = &self.file
            && let value = encode_value(&file.metadata()?)
            && count_sectors(value.len()) <= self.slot_sector_count
        {
            self.current_slot ^= 1;
            let first_index = self.current_slot * self.slot_sector_count;
            let sectors = self.encode_sectors(&value, first_index, count_sectors(value.len()));
            write_durably(file, &sectors, (first_index * size_of::<Sector>()) as u64)?;
            return file.metadata();
        }
        let temporary_path = self.path.with_added_extension("tmp");
        let file = File::create(&temporary_path)?;
        let value = encode_value(&file.metadata()?);
        self.slot_sector_count = (2 * count_sectors(value.len())).next_power_of_two().max(MIN_SLOT_SECTORS);
        self.current_slot = 0;
        write_durably(&file, &self.encode_sectors(&value, 0, 2 * self.slot_sector_count), 0)?;
        rename_durably(&temporary_path, &self.path)?;
        self.file.insert(file).metadata()
    }

    /// Sectors beyond the value are encoded as unused.
    fn encode_sectors(&self, value: &[u8], first_index: usize, sector_count: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(sector_count * size_of::<Sector>());
        let mut chunks = value.chunks(SECTOR_DATA_BYTES);
        for index in first_index..first_index + sector_count {
            let mut sector = Sector::new_zeroed();
            sector.slot_sector_count = (self.slot_sector_count as u32).into();
            if let Some(chunk) = chunks.next() {
                sector.value_length = (value.len() as u32).into();
                sector.generation = self.generation.into();
                sector.data[..chunk.len()].copy_from_slice(chunk);
            }
            sector.checksum = sector.compute_checksum(index);
            bytes.extend_from_slice(sector.as_bytes());
        }
        bytes
    }
}
