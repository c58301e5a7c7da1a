//! A disk that keeps only what was synced.
//!
//! This binary defines `fsync` and `fdatasync`, so the linker binds the standard library's calls to them instead of the
//! C library's. A sync of a file records its content, and a sync of a directory records its entries: POSIX guarantees
//! no more than that after a power loss.

use std::collections::BTreeMap;
use std::ffi::{OsString, c_int};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;

use crate::Report;

type Inode = u64;

static DISKS: Mutex<Vec<Weak<Disk>>> = Mutex::new(Vec::new());

#[derive(Clone, Copy)]
struct Entry {
    inode: Inode,
    is_directory: bool,
}

/// The synced state, and everything that was reported durable before the next sync.
#[derive(Clone, Default)]
pub struct Image {
    files: BTreeMap<Inode, Arc<[u8]>>,
    directories: BTreeMap<Inode, BTreeMap<OsString, Entry>>,
    pub reports: Vec<Report>,
}

impl Image {
    fn write_directory(&self, inode: Inode, path: &Path) {
        for (name, entry) in self.directories.get(&inode).into_iter().flatten() {
            let path = path.join(name);
            if entry.is_directory {
                fs::create_dir(&path).unwrap();
                self.write_directory(entry.inode, &path);
            } else {
                fs::write(&path, self.files.get(&entry.inode).map_or(&[][..], |bytes| bytes)).unwrap();
            }
        }
    }
}

#[derive(Default)]
struct State {
    current: Image,
    /// The image before each sync.
    previous: Vec<Image>,
    /// An open file keeps its inode number from being reused.
    open_files: BTreeMap<Inode, File>,
    ignores_syncs: bool,
    failing_sync_index: Option<usize>,
}

impl State {
    fn open_entry(&mut self, path: &Path) -> Option<Entry> {
        let file = File::open(path).ok()?;
        let metadata = file.metadata().unwrap();
        self.open_files.insert(metadata.ino(), file);
        Some(Entry { inode: metadata.ino(), is_directory: metadata.is_dir() })
    }

    /// Returns whether the sync succeeds.
    fn record_sync(&mut self, path: &Path) -> bool {
        if self.ignores_syncs {
            return true;
        }
        self.previous.push(self.current.clone());
        let Entry { inode, is_directory } = self.open_entry(path).unwrap();
        // Linux marks the pages of a failed sync as clean, so a later sync stores nothing unless they are written again.
        // Here, the modification time holds that mark.
        if self.failing_sync_index == Some(self.previous.len() - 1) {
            self.open_files[&inode].set_modified(UNIX_EPOCH).unwrap();
            return false;
        }
        if is_directory {
            let entries = fs::read_dir(path).unwrap().map(Result::unwrap);
            let entries = entries.filter_map(|entry| Some((entry.file_name(), self.open_entry(&entry.path())?)));
            let entries = entries.collect();
            self.current.directories.insert(inode, entries);
        } else if path.metadata().unwrap().modified().unwrap() != UNIX_EPOCH {
            self.current.files.insert(inode, fs::read(path).unwrap().into());
        }
        true
    }
}

/// Records the syncs of `root` and of everything below it.
pub struct Disk {
    root: PathBuf,
    state: Mutex<State>,
}

impl Disk {
    /// The sync with the zero-based `failing_sync_index` returns `EIO` and stores nothing.
    pub fn new(root: &Path, failing_sync_index: Option<usize>) -> Arc<Self> {
        let state = Mutex::new(State { failing_sync_index, ..State::default() });
        let disk = Arc::new(Self { root: root.canonicalize().unwrap(), state });
        DISKS.lock().push(Arc::downgrade(&disk));
        disk
    }

    pub fn fail_next_sync(&self) {
        let mut state = self.state.lock();
        state.failing_sync_index = Some(state.previous.len());
    }

    pub fn record_report(&self, report: Report) {
        self.state.lock().current.reports.push(report);
    }

    /// Leaves what `write` syncs in the page cache only, as a process does that is killed before its syncs.
    pub fn ignore_syncs(&self, write: impl FnOnce()) {
        self.state.lock().ignores_syncs = true;
        write();
        self.state.lock().ignores_syncs = false;
    }

    /// What a power loss leaves before each sync, and then now.
    pub fn list_images(&self) -> Vec<Image> {
        let state = self.state.lock();
        state.previous.iter().chain([&state.current]).cloned().collect()
    }

    /// Writes `image` into the empty directory `output_directory`.
    pub fn write_image(&self, image: &Image, output_directory: &Path) {
        image.write_directory(self.root.metadata().unwrap().ino(), output_directory);
    }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = fs::read_link(&link).unwrap();
    let disk = DISKS.lock().iter().filter_map(Weak::upgrade).find(|disk| path.starts_with(&disk.root));
    if disk.is_none_or(|disk| disk.state.lock().record_sync(&link)) {
        return 0;
    }
    // SAFETY: the pointer is to this thread's `errno`.
    unsafe { *libc::__errno_location() = libc::EIO };
    -1
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
