//! Stores a large state as the parts of an incremental checkpoint. Keys and values are in different parts, so a rewrite
//! of values frees the old ones, and no file is too large for a group's redundancy.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::layout::{ChunkKind, ChunkRange};
use crate::manifest_file::{ManifestFile, StoredPiece};
use crate::part_name::{MAX_GROUP_PARTS, MAX_PART_BYTES, build_part_suffix};
use crate::piece::{self, Piece, PieceKind, RECORD_BYTES};
use crate::workers::Workers;
use crate::{Checkpoint, Layout, StateError, read_layout};

/// A state up to this size stays one E18 file.
const MAX_WHOLE_STATE_BYTES: usize = 64 << 20;
/// The most chunks that are on the disk twice while a file is consumed.
const CONSUMED_STEP_CHUNKS: usize = 128;

enum Content {
    Missing,
    Written {
        checksum: u32,
    },
    /// The local checkpoint has the same bytes.
    Shared(Piece),
}

struct Extent {
    file_index: usize,
    kind: PieceKind,
    offset: usize,
    length: usize,
    content: Mutex<Content>,
}

/// The manifest is at `path`, and each part at `path` with the part's suffix added.
pub(crate) struct SplitState {
    path: PathBuf,
    layout: Layout,
    /// The suffix and the length of each part.
    parts: Vec<(String, usize)>,
    /// By chunk.
    extents: Vec<Vec<Extent>>,
    /// A checkpoint in the directory that this state will be installed in. Keys that it has are not written again.
    pub local_checkpoint: Option<Arc<Checkpoint>>,
}

impl Layout {
    pub(crate) fn is_split(&self) -> bool {
        self.count_file_bytes() > MAX_WHOLE_STATE_BYTES
    }
}

fn get_file_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn count_piece_bytes(chunk: &ChunkRange, kind: PieceKind) -> usize {
    kind.get_record_bytes().map_or(chunk.bytes.len(), |bytes| chunk.bytes.len() / RECORD_BYTES * bytes)
}

/// The files beside `path` whose names extend its name.
fn list_added_files(path: &Path) -> io::Result<Vec<PathBuf>> {
    let prefix = [path.file_name().unwrap_or_default().as_encoded_bytes(), b"."].concat();
    let entries = fs::read_dir(path.parent().unwrap_or(path))?.collect::<io::Result<Vec<_>>>()?;
    let is_added = |entry: &&fs::DirEntry| entry.file_name().as_encoded_bytes().starts_with(&prefix);
    Ok(entries.iter().filter(is_added).map(fs::DirEntry::path).collect())
}

/// Deletes the state at `path`, whole or split, that was not installed. It may be absent.
pub fn remove_download(path: &Path) -> Result<(), StateError> {
    remove_parts(path, &[])?;
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.map_err(StateError::wrap_io(path)),
    }
}

pub(crate) fn remove_parts(path: &Path, kept_paths: &[PathBuf]) -> Result<(), StateError> {
    let paths = list_added_files(path).map_err(StateError::wrap_io(path))?;
    let mut unused_paths = paths.iter().filter(|path| !kept_paths.iter().any(|kept| kept.as_os_str() == *path));
    unused_paths.try_for_each(|path| fs::remove_file(path).map_err(StateError::wrap_io(path)))
}

impl SplitState {
    /// Keeps the parts that an earlier call left. Those of the accounts are the same for every height.
    pub fn open(path: &Path, layout: &Layout) -> Result<Self, StateError> {
        let chunks = layout.list_chunks();
        let (mut parts, mut extents) = (Vec::new(), Vec::from_iter(chunks.iter().map(|_| Vec::new())));
        let is_account: fn(ChunkKind) -> bool = |kind| kind == ChunkKind::Accounts;
        let is_hold = |kind| kind == ChunkKind::Holds;
        // Pieces that are freed at different times share no group.
        let columns = [
            (is_account, PieceKind::Keys),
            (is_account, PieceKind::Values),
            (ChunkKind::is_bucket, PieceKind::Bytes),
            (is_hold, PieceKind::Keys),
            (is_hold, PieceKind::Values),
        ];
        let mut first_group_number = 0;
        for (is_member, kind) in columns {
            let (first_index, mut offset) = (parts.len(), MAX_PART_BYTES);
            for (chunk, extents) in chunks.iter().zip(&mut extents).filter(|(chunk, _)| is_member(chunk.kind)) {
                if offset >= MAX_PART_BYTES {
                    let number = parts.len() - first_index;
                    let group_number = first_group_number + number / MAX_GROUP_PARTS;
                    parts.push((build_part_suffix(group_number, number % MAX_GROUP_PARTS), 0));
                    offset = 0;
                }
                let (file_index, length) = (parts.len() - 1, count_piece_bytes(chunk, kind));
                extents.push(Extent { file_index, kind, offset, length, content: Content::Missing.into() });
                offset += length;
                parts[file_index].1 = offset;
            }
            first_group_number += (parts.len() - first_index).div_ceil(MAX_GROUP_PARTS);
        }
        let state = Self { path: path.into(), layout: layout.clone(), parts, extents, local_checkpoint: None };
        remove_parts(path, &Vec::from_iter((0..state.parts.len()).map(|index| state.build_part_path(index))))?;
        state.write_manifest()?;
        Ok(state)
    }

    fn build_part_path(&self, file_index: usize) -> PathBuf {
        self.path.with_added_extension(&self.parts[file_index].0)
    }

    /// The local checkpoint's piece with the keys of the chunk at `index`.
    fn find_local_keys(&self, index: usize, extent: &Extent) -> Option<&Piece> {
        let piece = self.local_checkpoint.as_ref()?.pieces.get(index)?.first()?;
        (extent.kind == PieceKind::Keys && piece.kind == PieceKind::Keys && piece.length as usize == extent.length)
            .then_some(piece)
    }

    /// The size of the absent parts that the `missing` chunks need, if the local checkpoint's keys have not changed.
    pub fn count_new_bytes(&self, missing: &[usize]) -> u64 {
        let list_extents = |&index: &usize| {
            self.extents[index].iter().filter(move |extent| self.find_local_keys(index, extent).is_none())
        };
        let file_indexes = BTreeSet::from_iter(missing.iter().flat_map(list_extents).map(|extent| extent.file_index));
        let absent_indexes = file_indexes.into_iter().filter(|index| !self.build_part_path(*index).exists());
        absent_indexes.map(|index| self.parts[index].1 as u64).sum()
    }

    /// Lists only the chunks that are written. Returns the paths of the own parts that it lists.
    fn write_manifest(&self) -> Result<Vec<PathBuf>, StateError> {
        let (mut file_indexes, mut file_names, mut own_paths) = (HashMap::new(), Vec::new(), Vec::new());
        let mut store_extent = |extent: &Extent| {
            let (path, is_own, offset, checksum) = match &*extent.content.lock() {
                Content::Missing => return None,
                Content::Written { checksum } => {
                    (self.build_part_path(extent.file_index), true, extent.offset, *checksum)
                }
                Content::Shared(piece) => (piece.file.path.clone(), false, piece.offset, piece.checksum),
            };
            let file_index = *file_indexes.entry(path).or_insert_with_key(|path| {
                own_paths.extend(is_own.then(|| path.clone()));
                file_names.push(get_file_name(path));
                file_names.len() as u32 - 1
            });
            Some(StoredPiece {
                file_index,
                kind: extent.kind,
                offset: offset as u64,
                length: extent.length as u32,
                checksum,
            })
        };
        let chunks =
            self.extents.iter().map(|extents| extents.iter().filter_map(&mut store_extent).collect()).collect();
        let manifest = ManifestFile { layout: self.layout.clone(), file_names, chunks };
        fs::write(&self.path, manifest.encode_file()).map_err(StateError::wrap_io(&self.path))?;
        Ok(own_paths)
    }

    /// What the parts hold for a chunk, unverified. Evicts those pages. Keys that were never written are the local ones.
    pub fn read_chunk(&self, index: usize) -> Result<Option<Vec<u8>>, StateError> {
        // The last piece is never shared. Without this check, a new download would first read all local keys.
        if self.extents[index].last().is_some_and(|extent| !self.build_part_path(extent.file_index).exists()) {
            return Ok(None);
        }
        let mut chunk = Vec::new();
        for extent in &self.extents[index] {
            let (path, start) = (self.build_part_path(extent.file_index), chunk.len());
            chunk.resize(start + extent.length, 0);
            let read_extent = |file: File| {
                file.read_exact_at(&mut chunk[start..], extent.offset as u64)?;
                qledger_files::evict_pages(&file, extent.offset as u64, extent.length as u64);
                Ok(())
            };
            let is_present = match File::open(&path).and_then(read_extent) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => false,
                result => result.map(|()| true).map_err(StateError::wrap_io(&path))?,
            };
            match self.find_local_keys(index, extent) {
                Some(keys) if chunk[start..].iter().all(|byte| *byte == 0) => {
                    keys.file.mapping.copy_bytes(keys.offset, &mut chunk[start..]);
                }
                _ if !is_present => return Ok(None),
                _ => {}
            }
            piece::merge_piece(extent.kind, &mut chunk, 0, start);
        }
        Ok(Some(chunk))
    }

    pub fn write_chunk(&self, index: usize, chunk: &[u8]) -> Result<(), StateError> {
        for extent in &self.extents[index] {
            let (path, bytes) = (self.build_part_path(extent.file_index), piece::extract_piece(extent.kind, chunk));
            let checksum = crc32fast::hash(&bytes);
            let has_same_bytes = |piece: &&Piece| {
                piece.checksum == checksum && piece.file.mapping.copy_range(piece.locate_bytes()) == *bytes
            };
            if let Some(piece) = self.find_local_keys(index, extent).filter(has_same_bytes) {
                *extent.content.lock() = Content::Shared(piece.clone());
                continue;
            }
            let write_extent = || {
                let file = File::options().write(true).create(true).truncate(false).open(&path)?;
                let part_bytes = self.parts[extent.file_index].1 as u64;
                if file.metadata()?.len() != part_bytes {
                    qledger_files::allocate_file(&file, part_bytes)?;
                }
                file.write_all_at(&bytes, extent.offset as u64)?;
                qledger_files::start_writeback(&file, extent.offset, extent.length);
                Ok(())
            };
            write_extent().map_err(StateError::wrap_io(&path))?;
            *extent.content.lock() = Content::Written { checksum };
        }
        Ok(())
    }

    /// Call it once every chunk is written.
    pub fn sync_parts(&self) -> Result<(), StateError> {
        let paths = self.write_manifest()?;
        paths.iter().try_for_each(|path| qledger_files::sync_path(path).map_err(StateError::wrap_io(path)))
    }
}

/// Whether `path` is an E18 file that should be stored as parts.
pub fn needs_split(path: &Path) -> bool {
    read_layout(path).is_ok_and(|layout| layout.is_split())
}

/// Writes the E18 file at `source_path` as a split state at `path`, and verifies nothing. With `consumes_source`, it
/// truncates that file as it goes, so that the disk holds the state only once.
pub fn split_state_file(
    source_path: &Path,
    path: &Path,
    consumes_source: bool,
    thread_count: usize,
) -> Result<(), StateError> {
    let (layout, workers) = (read_layout(source_path)?, Workers::new(thread_count)?);
    let source = File::options().read(true).write(consumes_source).open(source_path);
    let (source, chunks) = (source.map_err(StateError::wrap_io(source_path))?, layout.list_chunks());
    let state = SplitState::open(path, &layout)?;
    let mut steps = Vec::from_iter((0..chunks.len()).step_by(CONSUMED_STEP_CHUNKS));
    if consumes_source {
        steps.reverse();
    }
    for first_index in steps {
        let copy_chunk = |bytes: &mut Vec<u8>, offset: usize| {
            let range = &chunks[first_index + offset].bytes;
            bytes.resize(range.len(), 0);
            source.read_exact_at(bytes, range.start as u64).map_err(StateError::wrap_io(source_path))?;
            state.write_chunk(first_index + offset, bytes)
        };
        let chunk_count = CONSUMED_STEP_CHUNKS.min(chunks.len() - first_index);
        workers.map_with_buffer(chunk_count, copy_chunk).into_iter().collect::<Result<(), _>>()?;
        if consumes_source {
            source.set_len(chunks[first_index].bytes.start as u64).map_err(StateError::wrap_io(source_path))?;
        }
    }
    state.sync_parts()
}

/// Moves the complete split state at `path` to the checkpoint `manifest_path`, durably.
pub fn install_split_state(path: &Path, manifest_path: &Path) -> Result<(), StateError> {
    let mut manifest = ManifestFile::read_file(path)?;
    let prefix = format!("{}.", get_file_name(path));
    for name in &mut manifest.file_names {
        // The other files are those of the local checkpoint.
        let Some(suffix) = name.strip_prefix(&prefix) else { continue };
        let part_path = manifest_path.with_extension(suffix);
        fs::rename(path.with_file_name(&name), &part_path).map_err(StateError::wrap_io(&part_path))?;
        *name = get_file_name(&part_path);
    }
    qledger_files::sync_parent(manifest_path)
        .and_then(|()| qledger_files::write_atomically(manifest_path, &manifest.encode_file()))
        .map_err(StateError::wrap_io(manifest_path))?;
    remove_download(path)
}
