//! Reconciling the page cache with the disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// A multiple of the largest folio, which the kernel evicts only as a whole.
const REWRITE_STEP_BYTES: u64 = 2 << 20;

/// Drops clean, unmapped pages, so that the next read reaches the disk. A `length` of 0 extends to the end of the file.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn evict_pages(file: &File, offset: u64, length: u64) {
    // SAFETY: the descriptor is open and no memory is passed.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::posix_fadvise(std::os::fd::AsRawFd::as_raw_fd(file), offset as _, length as _, libc::POSIX_FADV_DONTNEED);
    }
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
        file.read_exact_at(&mut bytes, start)?;
        // Discards the block mappings that the file system cached with the failed write.
        evict_pages(file, start, REWRITE_STEP_BYTES);
        file.write_all_at(&bytes, start)?;
    }
    file.sync_data()
}
