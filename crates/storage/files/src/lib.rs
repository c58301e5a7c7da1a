//! Operating system calls that several crates share: durable and atomic file operations, and thread priority.
//!
//! Callers add the path to an error.

mod free_space;
mod page_cache;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

pub use free_space::{allocate_file, check_free_space};
pub use page_cache::{evict_pages, read_around_bad_sectors, rewrite_durably};

/// Syncs a file or a directory.
pub fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes the creation or renaming of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    sync_path(path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new(".")))
}

/// The content of `source` must already be synced.
pub fn rename_durably(source: &Path, target: &Path) -> io::Result<()> {
    fs::rename(source, target)?;
    sync_parent(target)
}

/// Writes `path` with `.tmp` appended and renames it, so that neither a reader nor a crash sees a partial file.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    rename_durably(&temporary_path, path)
}

/// Starts writing dirty pages without waiting, so that a later sync has little left to do. A `length` of 0 extends
/// to the end of the file.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn start_writeback(file: &File, offset: usize, length: usize) {
    // Without a WAIT flag the call consumes no I/O error, so the next sync still reports it.
    #[cfg(target_os = "linux")]
    let _ = sync_file_range(file, offset, length, libc::SYNC_FILE_RANGE_WRITE);
}

/// Waits for the file's previous writeback, and starts the next. Another file's sync then queues behind no more than
/// what was written between two calls. Makes nothing durable.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn throttle_writeback(file: &File) -> io::Result<()> {
    // The wait consumes an I/O error, which no later sync would report. Other errors mean that the call is unsupported.
    #[cfg(target_os = "linux")]
    if let Err(error) = sync_file_range(file, 0, 0, libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE)
        && matches!(error.raw_os_error(), Some(libc::EIO | libc::ENOSPC | libc::EDQUOT))
    {
        return Err(error);
    }
    Ok(())
}

#[cfg(target_os = "linux")]
fn sync_file_range(file: &File, offset: usize, length: usize, flags: libc::c_uint) -> io::Result<()> {
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(file);
    // SAFETY: the descriptor is open and no memory is passed.
    match unsafe { libc::sync_file_range(descriptor, offset as _, length as _, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Adds `nice_increment` to the calling thread's nice value. An unprivileged thread cannot undo this, and threads that
/// it starts inherit the value. Does nothing outside Linux, where the nice value belongs to the whole process.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn lower_thread_priority(nice_increment: i32) {
    // SAFETY: the call accesses no memory. A failure leaves the priority unchanged, which is harmless.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::nice(nice_increment);
    }
}

/// Creates `path` and its missing ancestors durably, under `umask` instead of the process's. Does nothing where a thread
/// cannot have its own umask, as under a seccomp filter that denies `unshare`.
pub fn create_directories_with_umask(path: &Path, umask: u32) -> io::Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
    if missing.is_empty() {
        return Ok(());
    }
    let create_directories = || {
        if set_thread_umask(umask).is_err() {
            return Ok(());
        }
        std::fs::create_dir_all(path)?;
        missing.iter().copied().try_for_each(sync_parent)
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, create_directories)?;
        thread.join().expect("create_directories does not panic")
    })
}

/// Also detaches the calling thread from the process's working directory.
#[cfg(target_os = "linux")]
fn set_thread_umask(umask: u32) -> io::Result<()> {
    // SAFETY: the call accesses no memory.
    if unsafe { libc::unshare(libc::CLONE_FS) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: `umask` takes an integer and cannot fail.
    unsafe { libc::umask(umask) };
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn set_thread_umask(_umask: u32) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
