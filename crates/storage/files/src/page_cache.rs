//! Reconciling the page cache with the disk.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// A multiple of the largest folio, which the kernel evicts only as a whole.
const REWRITE_STEP_BYTES: u64 = 2 << 20;
const SECTOR_BYTES: u64 = 4096;

/// Drops clean, unmapped pages, so that the next read reaches the disk. A `length` of 0 extends to the end of the file.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn evict_pages(file: &File, offset: u64, length: u64) {
    // SAFETY: the descriptor is open and no memory is passed.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::posix_fadvise(std::os::fd::AsRawFd::as_raw_fd(file), offset as _, length as _, libc::POSIX_FADV_DONTNEED);
    }
}

/// Like `read_exact_at`, but a sector that fails twice with `EIO` reads as zeros. Returns those ranges of `output`.
pub fn read_around_bad_sectors(file: &File, output: &mut [u8], offset: u64) -> io::Result<Vec<Range<usize>>> {
    let is_readable = |output: &mut [u8], offset| match file.read_exact_at(output, offset) {
        Err(error) if error.raw_os_error() == Some(libc::EIO) => Ok(false),
        result => result.map(|()| true),
    };
    let mut bad_ranges = Vec::new();
    let mut start = if is_readable(output, offset)? { output.len() } else { 0 };
    while start < output.len() {
        let position = offset + start as u64;
        let end = output.len().min(start + (SECTOR_BYTES - position % SECTOR_BYTES) as usize);
        if !is_readable(&mut output[start..end], position)? {
            output[start..end].fill(0);
            bad_ranges.push(start..end);
        }
        start = end;
    }
    Ok(bad_ranges)
}

/// Makes what the file reads as, from `offset` on, durable, also if an earlier process failed to sync it.
///
/// Linux marks the pages of a failed sync as clean: they stay readable, and no later sync writes them.
pub fn rewrite_durably(file: &File, offset: u64) -> io::Result<()> {
    // Dirty pages cannot be evicted.
    file.sync_data()?;
    let (length, mut bytes) = (file.metadata()?.len(), Vec::new());
    for start in (offset - offset % REWRITE_STEP_BYTES..length).step_by(REWRITE_STEP_BYTES as usize) {
        bytes.resize(REWRITE_STEP_BYTES.min(length - start) as usize, 0);
        let bad_ranges = read_around_bad_sectors(file, &mut bytes, start)?;
        // Discards the block mappings that the file system cached with the failed write.
        evict_pages(file, start, REWRITE_STEP_BYTES);
        // A bad sector is not in the page cache, so it has nothing to write.
        let mut index = 0;
        for skipped in bad_ranges.into_iter().chain(std::iter::once(bytes.len()..bytes.len())) {
            file.write_all_at(&bytes[index..skipped.start], start + index as u64)?;
            index = skipped.end;
        }
    }
    file.sync_data()
}
