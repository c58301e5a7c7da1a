//! Writes the new files of a checkpoint at an even rate.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::StateError;
use crate::piece::{MappedFile, Piece, PieceKind};

pub const PART_EXTENSION: &str = "part";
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

/// Removes its files on drop, unless [`Self::publish_manifest`] was called.
pub(crate) struct PartWriter<'a> {
    manifest_path: &'a Path,
    pacing: &'a Pacing,
    seconds_per_byte: f64,
    step_start: Instant,
    paths: Vec<PathBuf>,
}

impl<'a> PartWriter<'a> {
    pub fn new(manifest_path: &'a Path, pacing: &'a Pacing, expected_bytes: usize) -> Self {
        let seconds_per_byte =
            (pacing.duration.as_secs_f64() / expected_bytes.max(1) as f64).min(1.0 / MIN_BYTES_PER_SECOND);
        Self { manifest_path, pacing, seconds_per_byte, step_start: Instant::now(), paths: Vec::new() }
    }

    /// Writes and syncs one file with a piece for each of `contents`, whose slices are concatenated.
    pub fn write_part(&mut self, kind: PieceKind, contents: &[Vec<&[u8]>]) -> Result<Vec<Piece>, StateError> {
        if contents.is_empty() {
            return Ok(Vec::new());
        }
        let path = self.manifest_path.with_extension(format!("{}.{PART_EXTENSION}", self.paths.len()));
        let file = File::create_new(&path).map_err(StateError::wrap_io(&path))?;
        self.paths.push(path.clone());
        let (mut buffer, mut extents, mut end) = (Vec::with_capacity(2 * STEP_BYTES), Vec::new(), 0);
        for slices in contents {
            let (offset, mut hasher) = (end, crc32fast::Hasher::new());
            for slice in slices.iter().flat_map(|slice| slice.chunks(STEP_BYTES)) {
                hasher.update(slice);
                buffer.extend_from_slice(slice);
                end += slice.len();
                if buffer.len() >= STEP_BYTES {
                    self.write_step(&file, &path, &buffer[..STEP_BYTES])?;
                    buffer.drain(..STEP_BYTES);
                }
            }
            extents.push((offset, (end - offset) as u32, hasher.finalize()));
        }
        self.write_step(&file, &path, &buffer)?;
        let mapped = file.sync_data().and_then(|()| MappedFile::from_file(&file, &path));
        let file = mapped.map_err(StateError::wrap_io(&path))?;
        let build_piece =
            |(offset, length, checksum)| Piece { file: Arc::clone(&file), kind, offset, length, checksum };
        Ok(extents.into_iter().map(build_piece).collect())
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
