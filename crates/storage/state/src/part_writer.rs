//! Writes the new files of a checkpoint at an even rate.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::StateError;
use crate::part_name::{MAX_GROUP_PARTS, MAX_PART_BYTES, build_part_suffix};
use crate::piece::{MappedFile, Piece, PieceKind};

/// The parts that one kind of content is spread over, which is the inverse of their redundancy.
const TARGET_PART_COUNT: usize = 16;
/// Each part costs two syncs.
const MIN_PART_BYTES: usize = 1 << 20;
/// The most checkpoint data that another file's sync can have to wait for.
const STEP_BYTES: usize = 256 << 10;
/// A small checkpoint is not delayed to fill its duration.
const MIN_BYTES_PER_SECOND: f64 = 4e6;

/// Controls a running checkpoint job. The default applies no delay.
#[derive(Default)]
pub struct Pacing {
    /// The time over which the job spreads its writes.
    pub duration: Duration,
    /// Ends all delays.
    pub is_urgent: AtomicBool,
    pub is_cancelled: AtomicBool,
}

struct OpenPart {
    file: File,
    path: PathBuf,
    /// The offset, length and checksum of each piece.
    extents: Vec<(usize, u32, u32)>,
    length: usize,
    /// The end of the part that is not written yet.
    buffer: Vec<u8>,
}

/// The new pieces of one kind. They fill parts of about equal length, in groups of their own.
pub(crate) struct PieceList {
    kind: PieceKind,
    part_bytes: usize,
    part_count: usize,
    group_number: usize,
    open_part: Option<OpenPart>,
    pieces: Vec<Piece>,
}

impl PieceList {
    pub fn new(kind: PieceKind, expected_bytes: usize) -> Self {
        let part_bytes = expected_bytes.div_ceil(TARGET_PART_COUNT).clamp(MIN_PART_BYTES, MAX_PART_BYTES);
        Self { kind, part_bytes, part_count: 0, group_number: 0, open_part: None, pieces: Vec::new() }
    }
}

/// Removes its files on drop, unless [`Self::publish_manifest`] was called.
pub(crate) struct PartWriter<'a> {
    manifest_path: &'a Path,
    pacing: &'a Pacing,
    seconds_per_byte: f64,
    step_start: Instant,
    group_count: usize,
    paths: Vec<PathBuf>,
}

impl<'a> PartWriter<'a> {
    pub fn new(manifest_path: &'a Path, pacing: &'a Pacing, expected_bytes: usize) -> Self {
        let seconds_per_byte =
            (pacing.duration.as_secs_f64() / expected_bytes.max(1) as f64).min(1.0 / MIN_BYTES_PER_SECOND);
        Self { manifest_path, pacing, seconds_per_byte, step_start: Instant::now(), group_count: 0, paths: Vec::new() }
    }

    /// Writes and syncs a piece for each of `contents`, whose slices are concatenated.
    pub fn write_pieces(&mut self, kind: PieceKind, contents: &[Vec<&[u8]>]) -> Result<Vec<Piece>, StateError> {
        let mut list = PieceList::new(kind, contents.iter().flatten().map(|slice| slice.len()).sum());
        contents.iter().try_for_each(|slices| self.append_piece(&mut list, slices))?;
        self.finish_pieces(list)
    }

    fn create_part(&mut self, list: &mut PieceList) -> Result<OpenPart, StateError> {
        let part_index = list.part_count % MAX_GROUP_PARTS;
        if part_index == 0 {
            (list.group_number, self.group_count) = (self.group_count, self.group_count + 1);
        }
        list.part_count += 1;
        let path = self.manifest_path.with_extension(build_part_suffix(list.group_number, part_index));
        let file = File::create_new(&path).map_err(StateError::wrap_io(&path))?;
        self.paths.push(path.clone());
        Ok(OpenPart { file, path, extents: Vec::new(), length: 0, buffer: Vec::with_capacity(2 * STEP_BYTES) })
    }

    pub fn append_piece(&mut self, list: &mut PieceList, slices: &[&[u8]]) -> Result<(), StateError> {
        let mut part = list.open_part.take().map_or_else(|| self.create_part(list), Ok)?;
        let (offset, mut hasher) = (part.length, crc32fast::Hasher::new());
        for slice in slices.iter().flat_map(|slice| slice.chunks(STEP_BYTES)) {
            hasher.update(slice);
            part.buffer.extend_from_slice(slice);
            part.length += slice.len();
            if part.buffer.len() >= STEP_BYTES {
                self.write_step(&part.file, &part.path, &part.buffer[..STEP_BYTES])?;
                part.buffer.drain(..STEP_BYTES);
            }
        }
        part.extents.push((offset, (part.length - offset) as u32, hasher.finalize()));
        if part.length >= list.part_bytes {
            return self.close_part(list, part);
        }
        list.open_part = Some(part);
        Ok(())
    }

    fn close_part(&mut self, list: &mut PieceList, part: OpenPart) -> Result<(), StateError> {
        self.write_step(&part.file, &part.path, &part.buffer)?;
        let mapped = part.file.sync_data().and_then(|()| MappedFile::from_file(&part.file, &part.path));
        let (file, kind) = (mapped.map_err(StateError::wrap_io(&part.path))?, list.kind);
        let build_piece =
            |(offset, length, checksum)| Piece { file: Arc::clone(&file), kind, offset, length, checksum };
        list.pieces.extend(part.extents.into_iter().map(build_piece));
        Ok(())
    }

    /// Returns the synced pieces, in the order in which they were appended.
    pub fn finish_pieces(&mut self, mut list: PieceList) -> Result<Vec<Piece>, StateError> {
        list.open_part.take().map_or(Ok(()), |part| self.close_part(&mut list, part))?;
        Ok(list.pieces)
    }

    fn write_step(&mut self, mut file: &File, path: &Path, bytes: &[u8]) -> Result<(), StateError> {
        if self.pacing.is_cancelled.load(Ordering::Relaxed) {
            return Err(StateError::Cancelled);
        }
        let written = file.write_all(bytes).and_then(|()| qledger_files::throttle_writeback(file));
        written.map_err(StateError::wrap_io(path))?;
        if !self.pacing.is_urgent.load(Ordering::Relaxed) {
            let duration = Duration::from_secs_f64(bytes.len() as f64 * self.seconds_per_byte);
            std::thread::sleep(duration.saturating_sub(self.step_start.elapsed()));
        }
        self.step_start = Instant::now();
        Ok(())
    }

    /// The parts' names become durable before the manifest that lists them.
    pub fn publish_manifest(mut self, bytes: &[u8]) -> io::Result<()> {
        if !std::mem::take(&mut self.paths).is_empty() {
            qledger_files::sync_parent(self.manifest_path)?;
        }
        qledger_files::write_atomically(self.manifest_path, bytes)
    }
}

impl Drop for PartWriter<'_> {
    fn drop(&mut self) {
        // The next start deletes a part that remains.
        self.paths.iter().for_each(|path| _ = fs::remove_file(path));
    }
}
