//! The file of the signing record, which survives a power loss during a write (U2).
//!
//! It is a sequence of slots, two of each capacity: 4 KiB, 4 KiB, 8 KiB, 8 KiB, and so on up to 8 MiB. A slot holds
//! `checksum (32) ‖ generation u64 ‖ length u32 ‖ value`. A write takes the first slot that fits and is not the
//! current one. So it never touches the current value, needs one `fdatasync`, and the file grows only with its values.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use crate::codec::Codec;
use crate::crypto::{Hash, hash_parts};
use crate::error::Result;

const MIN_SLOT_BYTES: usize = 4096;
const SLOT_COUNT: usize = 24;
const SLOT_HEADER_BYTES: usize = 44;
/// The checksum covers this and the chain id, so a file of another format or chain reads as empty.
const FORMAT_NAME: &[u8] = b"qledger-guard-record-1";

define_structs! {
    struct SlotHeader { checksum: Hash, generation: u64, length: u32 }
}

struct Entry {
    offset: u64,
    generation: u64,
    value: Vec<u8>,
}

pub struct RecordFile {
    file: File,
    chain_id: Hash,
    current: Option<Entry>,
}

/// Lists each slot's offset and the most bytes of its value.
fn list_slots() -> impl Iterator<Item = (u64, usize)> {
    (0..SLOT_COUNT).map(|index| MIN_SLOT_BYTES << (index / 2)).scan(0, |end, slot_bytes| {
        let offset = *end;
        *end += slot_bytes as u64;
        Some((offset, slot_bytes - SLOT_HEADER_BYTES))
    })
}

impl RecordFile {
    pub fn load_from(file: File, chain_id: Hash) -> Result<Self> {
        let mut record_file = RecordFile { file, chain_id, current: None };
        for (offset, capacity) in list_slots() {
            let entry = match record_file.read_slot(offset, capacity) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => None,
                result => result.map_err(|cause| error!("cannot read the record on descriptor 3: {cause}"))?,
            };
            record_file.current = record_file.current.into_iter().chain(entry).max_by_key(|entry| entry.generation);
        }
        // An earlier process may have ended between its write and its sync.
        if record_file.current.is_some() {
            record_file.file.sync_data().map_err(|cause| error!("cannot sync the record: {cause}"))?;
        }
        Ok(record_file)
    }

    pub fn get_value(&self) -> Option<&[u8]> {
        self.current.as_ref().map(|entry| entry.value.as_slice())
    }

    /// Writes and syncs `value`, unless it is the stored one.
    pub fn store_value(&mut self, value: Vec<u8>) -> Result<()> {
        if self.get_value() == Some(&value) {
            return Ok(());
        }
        let current_offset = self.current.as_ref().map(|entry| entry.offset);
        let (offset, _) = (list_slots()
            .find(|&(offset, capacity)| value.len() <= capacity && Some(offset) != current_offset))
        .ok_or_else(|| error!("the record has {} bytes, above the largest slot", value.len()))?;
        let generation = self.current.as_ref().map_or(Some(0), |entry| entry.generation.checked_add(1));
        let generation = generation.ok_or_else(|| error!("the record's generation overflows"))?;
        let checksum = self.compute_checksum(generation, &value);
        let mut bytes = SlotHeader { checksum, generation, length: value.len() as u32 }.to_bytes();
        bytes.extend_from_slice(&value);
        (self.file.write_all_at(&bytes, offset).and_then(|()| self.file.sync_data()))
            .map_err(|cause| error!("cannot write and sync the record: {cause}"))?;
        self.current = Some(Entry { offset, generation, value });
        Ok(())
    }

    fn read_slot(&self, offset: u64, capacity: usize) -> io::Result<Option<Entry>> {
        let mut header_bytes = [0; SLOT_HEADER_BYTES];
        self.file.read_exact_at(&mut header_bytes, offset)?;
        let header = SlotHeader::from_bytes(&header_bytes).ok().filter(|header| header.length as usize <= capacity);
        let Some(SlotHeader { checksum, generation, length }) = header else { return Ok(None) };
        let mut value = vec![0; length as usize];
        self.file.read_exact_at(&mut value, offset + SLOT_HEADER_BYTES as u64)?;
        Ok((self.compute_checksum(generation, &value) == checksum).then_some(Entry { offset, generation, value }))
    }

    fn compute_checksum(&self, generation: u64, value: &[u8]) -> Hash {
        hash_parts(&[FORMAT_NAME, &self.chain_id, &generation.to_le_bytes(), value])
    }
}
