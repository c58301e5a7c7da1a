//! Pieces: the checksummed ranges of immutable files from which a checkpoint's chunks are assembled.

use std::borrow::Cow;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qledger_types::{Account, Hold};

use crate::{Mapping, StateError};

/// An account or a hold slot.
pub(crate) type RecordBytes = [u8; RECORD_BYTES];
pub(crate) const RECORD_BYTES: usize = size_of::<Account>();
/// An account's key rarely changes, so the rest of the record, its value, is also stored alone.
pub(crate) const KEY_BYTES: usize = std::mem::offset_of!(Account, balance);
pub(crate) const VALUE_BYTES: usize = RECORD_BYTES - KEY_BYTES;
/// Set in a change's index if a whole record follows, and not only a value.
const WHOLE_RECORD_FLAG: u16 = 1 << 15;

const _: () = assert!(size_of::<Hold>() == RECORD_BYTES && KEY_BYTES == size_of::<qledger_types::PublicKey>());
const _: () = assert!(crate::shard::SHARD_ACCOUNTS <= WHOLE_RECORD_FLAG as usize);

/// Asks the owner of a checkpoint to restore `range` of the file at `path`.
pub struct RepairRequest<'a> {
    pub path: &'a Path,
    pub range: Range<usize>,
    /// Present if the file was deleted or replaced, so that only this mapping still holds it.
    pub unlinked_content: Option<&'a Mapping>,
}

pub type RepairHandler = Arc<dyn Fn(RepairRequest) + Send + Sync>;

pub(crate) struct MappedFile {
    pub path: PathBuf,
    /// Locked during a repair.
    inode: Mutex<u64>,
    pub mapping: Mapping,
}

impl MappedFile {
    pub fn open(path: &Path) -> Result<Arc<Self>, StateError> {
        File::open(path).and_then(|file| Self::from_file(&file, path)).map_err(StateError::wrap_io(path))
    }

    pub fn from_file(file: &File, path: &Path) -> std::io::Result<Arc<Self>> {
        Ok(Arc::new(Self { path: path.to_owned(), inode: file.metadata()?.ino().into(), mapping: Mapping::new(file)? }))
    }

    /// Whether `path` still names the mapped file, with its original length.
    pub fn is_linked(&self) -> bool {
        let inode = self.inode.lock();
        let identity = self.path.metadata().ok().map(|metadata| (metadata.ino(), metadata.len() as usize));
        identity == Some((*inode, self.mapping.count_bytes()))
    }

    /// The caller's next checksum shows whether the repair succeeded.
    pub fn repair_range(&self, range: Range<usize>, handler: &RepairHandler) {
        let (mut inode, path) = (self.inode.lock(), self.path.as_path());
        // After any other error the file may be intact, while the mapping has zeros for each page that failed a read.
        let is_unlinked = match path.metadata() {
            Ok(metadata) => metadata.ino() != *inode,
            Err(error) => error.kind() == std::io::ErrorKind::NotFound,
        };
        handler(RepairRequest { path, range, unlinked_content: is_unlinked.then_some(&self.mapping) });
        if let Ok(file) = File::open(path)
            && let Ok(metadata) = file.metadata()
            && self.mapping.replace_file(&file).is_ok()
        {
            *inode = metadata.ino();
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum PieceKind {
    /// Records or hashes that are appended to the chunk.
    Bytes,
    /// A new value for each record of the chunk.
    Values,
    /// A sequence of [`append_change`] entries.
    Changes,
    /// The key of each record of the chunk. A piece of values follows.
    Keys,
}

impl PieceKind {
    /// The bytes that a piece of this kind has for each record, if it holds one part of every record.
    pub fn get_record_bytes(self) -> Option<usize> {
        match self {
            Self::Keys => Some(KEY_BYTES),
            Self::Values => Some(VALUE_BYTES),
            Self::Bytes | Self::Changes => None,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Piece {
    pub file: Arc<MappedFile>,
    pub kind: PieceKind,
    pub offset: usize,
    pub length: u32,
    pub checksum: u32,
}

pub(crate) fn append_change(output: &mut Vec<u8>, index: usize, record: &RecordBytes, is_whole: bool) {
    let (flag, start) = if is_whole { (WHOLE_RECORD_FLAG, 0) } else { (0, KEY_BYTES) };
    output.extend((index as u16 | flag).to_le_bytes());
    output.extend_from_slice(&record[start..]);
}

/// Passes each index, and whether the whole record changed, to `visit_change`.
/// Returns `None` if `changes` is malformed.
pub(crate) fn apply_changes(
    chunk: &mut [u8],
    mut changes: &[u8],
    mut visit_change: impl FnMut((usize, bool)),
) -> Option<()> {
    let records = chunk.as_chunks_mut::<RECORD_BYTES>().0;
    while let Some((header, rest)) = changes.split_first_chunk() {
        let header = u16::from_le_bytes(*header);
        let (index, is_whole) = (usize::from(header & !WHOLE_RECORD_FLAG), header & WHOLE_RECORD_FLAG != 0);
        let target = &mut records.get_mut(index)?[if is_whole { 0 } else { KEY_BYTES }..];
        let source;
        (source, changes) = rest.split_at_checked(target.len())?;
        target.copy_from_slice(source);
        visit_change((index, is_whole));
    }
    changes.is_empty().then_some(())
}

pub(crate) fn apply_values(records: &mut [u8], values: &[u8]) {
    for (record, value) in records.as_chunks_mut::<RECORD_BYTES>().0.iter_mut().zip(values.as_chunks::<VALUE_BYTES>().0)
    {
        record[KEY_BYTES..].copy_from_slice(value);
    }
}

pub(crate) fn apply_keys(records: &mut [u8], keys: &[u8]) {
    for (record, key) in records.as_chunks_mut::<RECORD_BYTES>().0.iter_mut().zip(keys.as_chunks::<KEY_BYTES>().0) {
        record[..KEY_BYTES].copy_from_slice(key);
    }
}

/// The content of the base's piece of `kind`.
pub(crate) fn extract_piece(kind: PieceKind, chunk: &[u8]) -> Cow<'_, [u8]> {
    fn extract_field<const START: usize, const LENGTH: usize>(chunk: &[u8]) -> Vec<u8> {
        let get_field = |record: &RecordBytes| *record[START..].first_chunk().expect("the field lies in the record");
        Vec::<[u8; LENGTH]>::from_iter(chunk.as_chunks().0.iter().map(get_field)).into_flattened()
    }
    match kind {
        PieceKind::Keys => extract_field::<0, KEY_BYTES>(chunk).into(),
        PieceKind::Values => extract_field::<KEY_BYTES, VALUE_BYTES>(chunk).into(),
        PieceKind::Bytes | PieceKind::Changes => chunk.into(),
    }
}

/// Merges the piece that `output` holds from `piece_start` on into the chunk that starts at `chunk_start`.
pub(crate) fn merge_piece(kind: PieceKind, output: &mut Vec<u8>, chunk_start: usize, piece_start: usize) {
    match kind {
        PieceKind::Keys => {
            let record_count = (output.len() - piece_start) / KEY_BYTES;
            output.resize(piece_start + record_count * RECORD_BYTES, 0);
            let records = &mut output[piece_start..];
            // From the end, so that no key is overwritten before it has moved.
            for index in (0..record_count).rev() {
                let key: [u8; KEY_BYTES] = records.as_chunks().0[index];
                records.as_chunks_mut::<RECORD_BYTES>().0[index][..KEY_BYTES].copy_from_slice(&key);
            }
        }
        PieceKind::Values => {
            let (records, values) = output.split_at_mut(piece_start);
            apply_values(&mut records[chunk_start..], values);
            output.truncate(piece_start);
        }
        PieceKind::Bytes | PieceKind::Changes => {}
    }
}

impl Piece {
    pub fn locate_bytes(&self) -> Range<usize> {
        self.offset..self.offset + self.length as usize
    }

    /// Appends the piece's bytes to `output`, and verifies that copy.
    pub fn append_to(&self, output: &mut Vec<u8>) -> Result<(), String> {
        let start = output.len();
        self.file.mapping.append_range(self.locate_bytes(), output);
        if crc32fast::hash(&output[start..]) != self.checksum {
            return Err(self.describe_damage());
        }
        Ok(())
    }

    fn describe_damage(&self) -> String {
        format!("{} is damaged in the {} bytes at offset {}", self.file.path.display(), self.length, self.offset)
    }
}

/// Splits a chunk's pieces into those of its base and its later changes.
pub(crate) fn split_pieces(pieces: &[Piece]) -> (&[Piece], &[Piece]) {
    pieces.split_at(pieces.iter().take_while(|piece| piece.kind != PieceKind::Changes).count())
}

/// Replaces `output` with the chunk's base.
pub(crate) fn read_base(pieces: &[Piece], output: &mut Vec<u8>) -> Result<(), String> {
    output.clear();
    append_base(pieces, output)
}

/// Works in steps that stay in the first-level cache, because a start reads the whole state through it.
fn append_interleaved(keys: &Piece, values: &Piece, output: &mut Vec<u8>) -> Result<(), String> {
    const STEP_RECORDS: usize = 256;
    let record_count = keys.length as usize / KEY_BYTES;
    if values.kind != PieceKind::Values || values.length as usize != record_count * VALUE_BYTES {
        return Err(values.describe_damage());
    }
    let (mut key_bytes, mut value_bytes) = ([0; STEP_RECORDS * KEY_BYTES], [0; STEP_RECORDS * VALUE_BYTES]);
    let (mut records, mut hashers) = ([0; STEP_RECORDS * RECORD_BYTES], [(); 2].map(|()| crc32fast::Hasher::new()));
    output.reserve(record_count * RECORD_BYTES);
    for start in (0..record_count).step_by(STEP_RECORDS) {
        let count = STEP_RECORDS.min(record_count - start);
        let fields = [(keys, &mut key_bytes[..], KEY_BYTES), (values, &mut value_bytes[..], VALUE_BYTES)];
        for ((piece, bytes, field_bytes), hasher) in fields.into_iter().zip(&mut hashers) {
            let bytes = &mut bytes[..count * field_bytes];
            piece.file.mapping.copy_bytes(piece.offset + start * field_bytes, bytes);
            hasher.update(bytes);
        }
        apply_keys(&mut records, &key_bytes[..count * KEY_BYTES]);
        apply_values(&mut records, &value_bytes[..count * VALUE_BYTES]);
        output.extend_from_slice(&records[..count * RECORD_BYTES]);
    }
    let mut checksums = [keys, values].into_iter().zip(hashers.map(crc32fast::Hasher::finalize));
    checksums
        .find(|(piece, actual)| piece.checksum != *actual)
        .map_or(Ok(()), |(piece, _)| Err(piece.describe_damage()))
}

pub(crate) fn append_base(pieces: &[Piece], output: &mut Vec<u8>) -> Result<(), String> {
    let chunk_start = output.len();
    if let [keys, values] = split_pieces(pieces).0
        && keys.kind == PieceKind::Keys
    {
        return append_interleaved(keys, values, output);
    }
    for piece in split_pieces(pieces).0 {
        let start = output.len();
        piece.append_to(output)?;
        merge_piece(piece.kind, output, chunk_start, start);
    }
    Ok(())
}

/// Turns the base at the end of `output`, which starts at `range.start`, into the whole chunk at `range`.
pub(crate) fn complete_chunk(
    pieces: &[Piece],
    range: Range<usize>,
    output: &mut Vec<u8>,
    mut visit_change: impl FnMut((usize, bool)),
) -> Result<(), String> {
    output.resize(range.end, 0);
    for piece in split_pieces(pieces).1 {
        piece.append_to(output)?;
        let (records, changes) = output[range.start..].split_at_mut(range.len());
        apply_changes(records, changes, &mut visit_change).ok_or_else(|| piece.describe_damage())?;
        output.truncate(range.end);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bug_3201_failed_stat_does_not_replace_the_file_with_its_mapping() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("checkpoints");
        std::fs::create_dir(&directory).unwrap();
        std::fs::write(directory.join("0.part"), [1]).unwrap();
        let file = MappedFile::open(&directory.join("0.part")).unwrap();
        let build_handler = |is_unlinked: bool| -> RepairHandler {
            Arc::new(move |request| assert_eq!(request.unlinked_content.is_some(), is_unlinked))
        };
        std::fs::remove_dir_all(&directory).unwrap();
        file.repair_range(0..1, &build_handler(true));
        // `stat` now fails with `ELOOP`, which says as little about the file as `EIO`.
        std::os::unix::fs::symlink(&directory, &directory).unwrap();
        file.repair_range(0..1, &build_handler(false));
    }
}
