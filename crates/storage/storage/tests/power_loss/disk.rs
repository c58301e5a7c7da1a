//! A disk that keeps only what was synced.
//!
//! This binary defines `fsync` and `fdatasync`, so the linker binds the standard library's calls to them instead of the
//! C library's. A sync of a file records its content, and a sync of a directory records its entries: POSIX guarantees
//! no more than that after a power loss.
//!
//! Linux marks the pages of a failed sync as clean, so a later sync does not store them unless they are written again.
//! `pwrite64` is defined here to track that, and `pread64` to simulate a bad sector, which a write replaces.
//! `pread64` and `read` also simulate an outage, which changes no byte.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsString, c_int, c_void};
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::Report;

type Inode = u64;

const PAGE_BYTES: usize = 4096;

/// By file, the indexes of the pages that a failed sync left clean but unwritten.
static UNWRITTEN_PAGES: Mutex<BTreeMap<Inode, BTreeSet<usize>>> = Mutex::new(BTreeMap::new());
/// By file, an offset at which every read fails.
static BAD_OFFSETS: Mutex<BTreeMap<Inode, i64>> = Mutex::new(BTreeMap::new());
static DISKS: Mutex<Vec<Weak<Disk>>> = Mutex::new(Vec::new());
static OUTAGES: Mutex<Vec<Weak<Outage>>> = Mutex::new(Vec::new());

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
        let is_successful = self.failing_sync_index != Some(self.previous.len() - 1);
        if !is_directory {
            self.store_pages(inode, fs::read(path).unwrap(), is_successful);
        } else if is_successful {
            let entries = fs::read_dir(path).unwrap().map(Result::unwrap);
            let entries = entries.filter_map(|entry| Some((entry.file_name(), self.open_entry(&entry.path())?)));
            let entries = entries.collect();
            self.current.directories.insert(inode, entries);
        }
        is_successful
    }

    fn store_pages(&mut self, inode: Inode, mut cached: Vec<u8>, is_successful: bool) {
        let mut stored = self.current.files.get(&inode).map_or(Vec::new(), |bytes| bytes.to_vec());
        stored.resize(cached.len(), 0);
        let mut unwritten_pages = UNWRITTEN_PAGES.lock();
        let unwritten = unwritten_pages.entry(inode).or_default();
        for (index, (cached, stored)) in cached.chunks_mut(PAGE_BYTES).zip(stored.chunks(PAGE_BYTES)).enumerate() {
            if unwritten.contains(&index) {
                cached.copy_from_slice(stored);
            } else if !is_successful && cached != stored {
                unwritten.insert(index);
            }
        }
        if is_successful {
            self.current.files.insert(inode, cached.into());
        }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let open_files = &self.state.get_mut().open_files;
        UNWRITTEN_PAGES.lock().retain(|inode, _| !open_files.contains_key(inode));
        BAD_OFFSETS.lock().retain(|inode, _| !open_files.contains_key(inode));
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

    pub fn fail_reads(&self, path: &Path, offset: usize) {
        let inode = self.state.lock().open_entry(path).unwrap().inode;
        BAD_OFFSETS.lock().insert(inode, offset as i64);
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

/// Fails some reads of the files below `root` with `EIO`, until it is dropped.
pub struct Outage {
    root: PathBuf,
    failing_read_indexes: Range<usize>,
    read_count: AtomicUsize,
}

impl Outage {
    pub fn new(root: &Path, failing_read_indexes: Range<usize>) -> Arc<Self> {
        let outage = Arc::new(Self { root: root.canonicalize().unwrap(), failing_read_indexes, read_count: 0.into() });
        let mut outages = OUTAGES.lock();
        outages.retain(|other| other.strong_count() > 0);
        outages.push(Arc::downgrade(&outage));
        outage
    }

    pub fn get_read_count(&self) -> usize {
        self.read_count.load(Ordering::Relaxed)
    }
}

fn is_read_failing(descriptor: c_int) -> bool {
    let Ok(path) = fs::read_link(format!("/proc/self/fd/{descriptor}")) else { return false };
    // Locked to the end, so that no upgraded reference prolongs a dropped outage.
    let outages = OUTAGES.lock();
    let outage = outages.iter().filter_map(Weak::upgrade).find(|outage| path.starts_with(&outage.root));
    outage
        .is_some_and(|outage| outage.failing_read_indexes.contains(&outage.read_count.fetch_add(1, Ordering::Relaxed)))
}

fn get_inode(descriptor: c_int) -> Inode {
    fs::metadata(format!("/proc/self/fd/{descriptor}")).unwrap().ino()
}

fn return_io_error() -> c_int {
    // SAFETY: the pointer is to this thread's `errno`.
    unsafe { *libc::__errno_location() = libc::EIO };
    -1
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, buffer: *const c_void, length: usize, offset: i64) -> isize {
    let pages = offset as usize / PAGE_BYTES..(offset as usize + length).div_ceil(PAGE_BYTES);
    if let Some(unwritten) = UNWRITTEN_PAGES.lock().get_mut(&get_inode(descriptor)) {
        unwritten.retain(|index| !pages.contains(index));
    }
    let is_replaced =
        |inode: &Inode, bad: &i64| *inode == get_inode(descriptor) && (offset..offset + length as i64).contains(bad);
    BAD_OFFSETS.lock().retain(|inode, bad| !is_replaced(inode, bad));
    // SAFETY: the caller's arguments are passed on unchanged.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, buffer, length, offset) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, buffer: *mut c_void, length: usize, offset: i64) -> isize {
    if BAD_OFFSETS.lock().get(&get_inode(descriptor)).is_some_and(|bad| (offset..offset + length as i64).contains(bad))
        || is_read_failing(descriptor)
    {
        return return_io_error() as isize;
    }
    // SAFETY: the caller's arguments are passed on unchanged.
    unsafe { libc::syscall(libc::SYS_pread64, descriptor, buffer, length, offset) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(descriptor: c_int, buffer: *mut c_void, length: usize) -> isize {
    if is_read_failing(descriptor) {
        return return_io_error() as isize;
    }
    // SAFETY: the caller's arguments are passed on unchanged.
    unsafe { libc::syscall(libc::SYS_read, descriptor, buffer, length) as isize }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = fs::read_link(&link).unwrap();
    let disk = DISKS.lock().iter().filter_map(Weak::upgrade).find(|disk| path.starts_with(&disk.root));
    if disk.is_none_or(|disk| disk.state.lock().record_sync(&link)) {
        return 0;
    }
    // A temporary file is truncated before it is used again, which discards its pages.
    if path.extension().is_some_and(|extension| extension == "tmp") {
        UNWRITTEN_PAGES.lock().remove(&get_inode(descriptor));
    }
    return_io_error()
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
