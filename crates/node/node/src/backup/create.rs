//! Copies a data directory without a lock, so that the copy equals one after a crash.
//!
//! Logs only grow, and checkpoint files never change. So it suffices to copy each directory before those that it refers
//! to, in a pass during which the node has deleted nothing that the copy needs. Each pass copies only what has changed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use qledger_storage::{
    Archive, BATCH_DIRECTORY, BLOCK_DIRECTORY, CHECKPOINT_DIRECTORY, DataDirectory, INDEX_DIRECTORY,
};
use qledger_types::{Genesis, Hash, Height, Incarnation};

use super::file_list::{
    FileEntry, FileList, LIST_FILE_NAME, PARTIAL_DIRECTORY, SourceVersion, build_backup_name, copy_prefix,
    list_backups, list_names, remove_if_present, sync_directories,
};
use super::restore::{PARTIAL_MARKER, SOURCE_MARKER, check_no_partial_restore};
use crate::Config;
use crate::restart::{StoredHead, read_restart};

const MAX_PASS_COUNT: usize = 32;
/// The data directory's own files.
const TOP_DIRECTORY: &str = "";
/// Each refers only to later ones. A replay of the blocks derives what `membership.log` and the catalog then lack.
const COPY_ORDER: [&str; 5] = [INDEX_DIRECTORY, CHECKPOINT_DIRECTORY, TOP_DIRECTORY, BLOCK_DIRECTORY, BATCH_DIRECTORY];
/// The signing record, which no copy may replace, what changes with every block, and what describes another copy.
const OMITTED_FILES: [&str; 8] = [
    "signing",
    crate::guard::RECORD_FILE_NAME,
    crate::signer::MEMBERSHIP_FILE_NAME,
    "proposals",
    "lost-proposals",
    LIST_FILE_NAME,
    PARTIAL_MARKER,
    SOURCE_MARKER,
];

pub struct BackupSummary {
    pub path: PathBuf,
    pub height: Height,
    pub copied_bytes: u64,
    pub shared_bytes: u64,
}

struct BackupWriter<'a> {
    source: &'a Path,
    target: PathBuf,
    previous: Option<(PathBuf, FileList)>,
    /// What `target` holds.
    files: BTreeMap<PathBuf, FileEntry>,
    /// The last block that `source` is known to have had before the current pass.
    start_height: Height,
    copied_bytes: u64,
    shared_bytes: u64,
}

impl BackupWriter<'_> {
    fn list_files(&self, directory: &str) -> Result<Vec<PathBuf>> {
        let path = self.source.join(directory);
        let names = match list_names(&path) {
            // An earlier release may not have created it.
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            names => names.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let is_copied = |file: &PathBuf| {
            // A file that is deleted by now stays listed, so that the pass notices.
            let is_regular = self.source.join(file).metadata().ok().is_none_or(|metadata| metadata.is_file());
            is_regular
                && file.extension() != Some("tmp".as_ref())
                && !OMITTED_FILES.iter().any(|name| file == Path::new(name))
        };
        Ok(names.into_iter().map(|name| Path::new(directory).join(name)).filter(is_copied).collect())
    }

    fn remove_copy(&mut self, file: &Path) -> io::Result<()> {
        self.files.remove(file);
        remove_if_present(&self.target.join(file))
    }

    /// Reads the previous backup's file, so that damage does not spread to every later backup.
    fn link_previous_copy(&self, file: &Path, version: SourceVersion) -> Option<FileEntry> {
        let (directory, list) = self.previous.as_ref()?;
        let (entry, path) = (list.files.get(file).filter(|entry| entry.source == version)?, directory.join(file));
        (entry.matches_file(&path).ok()? && fs::hard_link(&path, self.target.join(file)).is_ok()).then_some(*entry)
    }

    /// Returns false if the node has deleted or truncated the file, or has overwritten it during the copy.
    fn update_copy(&mut self, file: &Path) -> io::Result<bool> {
        let source = match File::open(self.source.join(file)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return self.remove_copy(file).map(|()| false),
            source => source?,
        };
        let version = SourceVersion::from(&source.metadata()?);
        if self.files.get(file).is_some_and(|entry| entry.source == version) {
            return Ok(true);
        }
        self.remove_copy(file)?;
        let entry = match self.link_previous_copy(file, version) {
            Some(entry) => {
                self.shared_bytes += version.length;
                entry
            }
            None => match copy_prefix(&source, version.length, &self.target.join(file)) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                    return self.remove_copy(file).map(|()| false);
                }
                checksum => {
                    self.copied_bytes += version.length;
                    FileEntry { source: version, checksum: checksum? }
                }
            },
        };
        self.files.insert(file.into(), entry);
        // Any prefix of a log is valid, but a record file is overwritten.
        let is_log = file.extension().is_some_and(|extension| extension == "log" || extension == "open");
        Ok(is_log || SourceVersion::from(&source.metadata()?) == version)
    }

    /// Returns whether `target` is consistent.
    fn run_pass(&mut self, chain_id: Hash) -> Result<bool> {
        let first_segment = self.list_files(BLOCK_DIRECTORY)?.into_iter().next();
        let mut is_consistent = true;
        for directory in COPY_ORDER {
            let files = self.list_files(directory)?;
            let is_deleted =
                |file: &&PathBuf| file.parent() == Some(directory.as_ref()) && files.binary_search(file).is_err();
            for file in self.files.keys().filter(is_deleted).cloned().collect::<Vec<_>>() {
                self.remove_copy(&file).with_context(|| format!("cannot remove the copy of {}", file.display()))?;
            }
            for file in files {
                let is_copied = self.update_copy(&file).with_context(|| {
                    format!("cannot copy {} to {}", self.source.join(&file).display(), self.target.display())
                })?;
                // The node rebuilds a missing run of the index.
                is_consistent &= is_copied || directory == INDEX_DIRECTORY;
            }
        }
        // Pruning deletes the first segment, and then batches that the copied blocks may need.
        if !is_consistent || first_segment.is_some_and(|file| !self.source.join(file).exists()) {
            return Ok(false);
        }
        // The blocks above a new gap need the checkpoint of a state sync, which this pass may not have listed.
        let Some(heights) = Archive::open(&self.target, chain_id)?.list_stored_heights().pop() else { return Ok(true) };
        Ok(*heights.start() <= std::mem::replace(&mut self.start_height, *heights.end()) + 1)
    }
}

/// The lock ends with the returned file.
fn lock_output_directory(directory: &Path, data_dir: &Path) -> Result<File> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    ensure!(
        !directory.canonicalize()?.starts_with(data_dir.canonicalize()?) && !DataDirectory::is_initialized(directory),
        "--output {} is a backup or data directory, or is inside data_dir; expected a separate directory",
        directory.display()
    );
    let lock = File::open(directory).with_context(|| format!("cannot open {}", directory.display()))?;
    lock.try_lock().with_context(|| format!("another backup is writing to {}", directory.display()))?;
    qledger_files::sync_parent(directory)
        .with_context(|| format!("cannot sync the parent of {}", directory.display()))?;
    Ok(lock)
}

/// The latest incarnation whose branch has the directory's head. The base of an adopted manifest belongs to its branch.
fn find_incarnation(directory: &Path, genesis: &Genesis) -> Result<Incarnation> {
    let head = StoredHead::read(directory, genesis, None)?;
    let adopted = read_restart(directory)?.filter(|stored| stored.get_manifest().base == head.id);
    Ok(adopted.map_or(head.incarnation, |stored| stored.get_manifest().incarnation))
}

/// Adds a backup to `output_directory`. An interruption leaves only a partial one, which the next call deletes.
pub fn create_backup(config: &Config, output_directory: &Path) -> Result<BackupSummary> {
    crate::access::restrict_umask();
    let genesis = config.load_genesis()?;
    let (source, chain_id) = (&config.data_dir, genesis.compute_chain_id());
    ensure!(DataDirectory::is_initialized(source), "no node has started on data_dir {}", source.display());
    check_no_partial_restore(source)?;
    let start_height = super::find_stored_height(source, chain_id)?;
    let _lock = lock_output_directory(output_directory, source)?;
    // A backup with a damaged list shares no file.
    let previous =
        list_backups(output_directory)?.pop().and_then(|path| FileList::load(&path).ok().map(|list| (path, list)));
    previous.iter().try_for_each(|(path, list)| list.check_chain(path, chain_id))?;
    let target = output_directory.join(PARTIAL_DIRECTORY);
    if target.exists() {
        fs::remove_dir_all(&target).with_context(|| format!("cannot remove {}", target.display()))?;
    }
    for directory in COPY_ORDER {
        fs::create_dir_all(target.join(directory)).with_context(|| format!("cannot create {}", target.display()))?;
    }
    let mut writer = BackupWriter {
        source,
        target,
        previous,
        files: BTreeMap::new(),
        start_height,
        copied_bytes: 0,
        shared_bytes: 0,
    };
    let mut pass_count = 1;
    while !writer.run_pass(chain_id)? {
        if pass_count == MAX_PASS_COUNT {
            bail!(
                "the node deleted files during each of {MAX_PASS_COUNT} passes; use a faster --output, or stop the node"
            );
        }
        pass_count += 1;
    }
    let BackupWriter { target, files, copied_bytes, shared_bytes, .. } = writer;
    let list = FileList { chain_id, height: super::find_stored_height(&target, chain_id)?, files };
    sync_directories(&target, &list)?;
    let unix_ms = UNIX_EPOCH.elapsed()?.as_millis().try_into()?;
    let path = output_directory.join(build_backup_name(find_incarnation(&target, &genesis)?, list.height, unix_ms));
    qledger_files::write_atomically(&target.join(LIST_FILE_NAME), &list.encode_file()?)
        .and_then(|()| qledger_files::rename_durably(&target, &path))
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(BackupSummary { path, height: list.height, copied_bytes, shared_bytes })
}
