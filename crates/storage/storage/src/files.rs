//! File system primitives.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::error::{IoContext, Result, StorageError};

/// The most data of a copy that another file's sync can have to wait for.
const COPY_STEP_BYTES: u64 = 1 << 20;

pub fn compute_checksum(parts: &[&[u8]]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize().to_le_bytes()
}

/// Maps `NotFound` to `None`.
pub fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub fn remove_file(path: &Path) -> Result<()> {
    allow_missing(fs::remove_file(path)).map(drop).map_write_error(path)
}

/// A file that ends before `offset + length` is damaged.
pub fn read_bytes(file: &File, path: &Path, offset: u64, length: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    match file.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            Err(StorageError::Damaged { path: path.into(), offset })
        }
        Err(error) if error.raw_os_error() == Some(libc::EIO) => {
            Err(StorageError::Unreadable { path: path.into(), offset })
        }
        result => result.map(|()| bytes).map_read_error(path),
    }
}

/// Replaces `target` with a synced copy of `source`. The caller syncs the directory.
pub fn copy_file(source: &File, source_path: &Path, target: &Path) -> Result<()> {
    let length = source.metadata().map_read_error(source_path)?.len();
    write_in_steps(target, length, |offset, bytes| source.read_exact_at(bytes, offset).map_read_error(source_path))
}

/// Replaces `target` with `length` synced bytes, which `fill_step` supplies by offset. The caller syncs the directory.
pub fn write_in_steps(
    target: &Path,
    length: u64,
    mut fill_step: impl FnMut(u64, &mut [u8]) -> Result<()>,
) -> Result<()> {
    let temporary_path = target.with_added_extension("tmp");
    let (file, mut bytes) = (File::create(&temporary_path).map_write_error(&temporary_path)?, Vec::new());
    for offset in (0..length).step_by(COPY_STEP_BYTES as usize) {
        bytes.resize(COPY_STEP_BYTES.min(length - offset) as usize, 0);
        fill_step(offset, &mut bytes)?;
        // Writeback alone leaves the data in the disk's cache, all of which the next sync of any file must flush.
        file.write_all_at(&bytes, offset).and_then(|()| file.sync_data()).map_write_error(&temporary_path)?;
        qledger_files::evict_pages(&file, offset, COPY_STEP_BYTES);
    }
    file.sync_data().and_then(|()| fs::rename(&temporary_path, target)).map_write_error(target)
}

/// Makes the next reads of the file reach the disk. They report a file that cannot be opened.
pub fn evict_file(path: &Path) {
    if let Ok(file) = File::open(path) {
        qledger_files::evict_pages(&file, 0, 0);
    }
}

pub fn list_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .map_read_error(directory)
}

pub fn build_numbered_path(directory: &Path, number: u64, extension: &str) -> PathBuf {
    directory.join(format!("{number:012}.{extension}"))
}

/// The numbers of the files named `NUMBER.extension`, ascending.
pub fn list_numbers(directory: &Path, extension: &str) -> Result<Vec<u64>> {
    let parse_number =
        |path: &PathBuf| path.file_name()?.to_str()?.strip_suffix(extension)?.strip_suffix('.')?.parse().ok();
    let mut numbers: Vec<u64> = list_paths(directory)?.iter().filter_map(parse_number).collect();
    numbers.sort_unstable();
    Ok(numbers)
}
