//! The data directory: its lock, its identity and its layout.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use qledger_files::{sync_parent, sync_path, write_atomically};
use qledger_types::{DisputedBlock, Hash, Operation, SigningRecord, StoredProposal};

use crate::checkpoints::HEAD_EXTENSION;
use crate::error::{IoContext, Result, StorageError};
use crate::files::{allow_missing, compute_checksum, list_numbers, list_paths, remove_file};
use crate::membership_log::FILE_NAME as MEMBERSHIP_FILE;
use crate::monitor::Counters;
use crate::record_file::RecordFile;

/// The version of every format in `spec/storage.md`. The records of version 1 stay readable in place.
pub const FORMAT_VERSION: u32 = 4;

pub const BATCH_DIRECTORY: &str = "batches";
pub const BLOCK_DIRECTORY: &str = "blocks";
pub const CHECKPOINT_DIRECTORY: &str = "checkpoints";
pub const INDEX_DIRECTORY: &str = "index";
/// Format version 3 had an index of pruned payment ids here.
const PRUNED_PAYMENT_DIRECTORY: &str = "pruned-payments";
pub const HISTORY_START_FILE: &str = "history-start";
const DOWNLOAD_DIRECTORY: &str = "download";
const DISPUTED_BLOCK_FILE: &str = "disputed-block";
pub const FORMAT_FILE: &str = "format";
const FORMAT_MAGIC: &[u8; 8] = b"QLEDGERD";
const IDENTITY_BYTES: usize = 48;

/// An exclusively locked data directory. The lock ends with this value or with the process.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    chain_id: Hash,
    pub(crate) counters: Arc<Counters>,
    _lock: File,
}

fn encode_identity(version: u32, chain_id: &Hash) -> Vec<u8> {
    let fields = [FORMAT_MAGIC.as_slice(), &version.to_le_bytes(), &chain_id.0].concat();
    // Two copies, so that one damaged byte does not cost the whole directory.
    [fields.as_slice(), &compute_checksum(&[&fields])].concat().repeat(2)
}

/// Checks the format version and the chain id. Returns the version, or `None` if one copy is damaged.
pub fn check_identity(path: &Path, chain_id: &Hash) -> Result<Option<u32>> {
    let build_error = |reason| Err(StorageError::Format { path: path.into(), reason });
    let format_path = path.join(FORMAT_FILE);
    let bytes = allow_missing(fs::read(&format_path)).map_read_error(&format_path)?.unwrap_or_default();
    let mut identities =
        bytes.chunks_exact(IDENTITY_BYTES).filter_map(|copy| borsh::from_slice::<([u8; 44], [u8; 4])>(copy).ok());
    let fields = identities.find(|(fields, checksum)| compute_checksum(&[fields]) == *checksum);
    match fields.and_then(|(fields, _)| borsh::from_slice::<([u8; 8], u32, Hash)>(&fields).ok()) {
        None => {
            build_error(format!("the file `{FORMAT_FILE}` is missing or damaged; use a backup or an empty directory"))
        }
        Some((_, version, _)) if !(1..=FORMAT_VERSION).contains(&version) => {
            build_error(format!("its format version is {version}, expected 1 to {FORMAT_VERSION}"))
        }
        Some((_, _, stored_chain_id)) if stored_chain_id != *chain_id => {
            build_error(format!("its chain id is {stored_chain_id}, expected {chain_id}"))
        }
        Some((_, version, _)) => Ok((bytes == encode_identity(version, chain_id)).then_some(version)),
    }
}

/// The directory itself stays if it is a mount point.
fn remove_pruned_payments(directory: &Path) -> Result<()> {
    if directory.exists() {
        list_paths(directory)?.iter().filter(|path| !path.is_dir()).try_for_each(|path| remove_file(path))?;
        _ = fs::remove_dir(directory);
    }
    Ok(())
}

impl DataDirectory {
    /// Creates the directory if necessary, locks it, and checks its format version and chain id.
    pub fn open(path: &Path, chain_id: Hash) -> Result<Arc<Self>> {
        fs::create_dir_all(path).map_write_error(path)?;
        // Locking the directory itself leaves no lock file that could be deleted under a running node.
        let lock = File::open(path).map_read_error(path)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(StorageError::Locked { path: path.into() }),
            Err(TryLockError::Error(error)) => return Err(error).map_write_error(path),
        }
        let is_new = !Self::is_initialized(path);
        let counters = Arc::<Counters>::default();
        let version = if is_new { None } else { check_identity(path, &chain_id)? };
        // Raised before any newer record is written, which an older program would discard as damaged.
        if version != Some(FORMAT_VERSION) {
            let format_path = path.join(FORMAT_FILE);
            if !is_new && version.is_none() {
                counters.report_damage(&StorageError::Damaged { path: format_path.clone(), offset: 0 });
            }
            write_atomically(&format_path, &encode_identity(FORMAT_VERSION, &chain_id))
                .map_write_error(&format_path)?;
        }
        remove_pruned_payments(&path.join(PRUNED_PAYMENT_DIRECTORY))?;
        // A killed process may have left directory entries that are not durable yet.
        for name in [BATCH_DIRECTORY, BLOCK_DIRECTORY, CHECKPOINT_DIRECTORY, INDEX_DIRECTORY, DOWNLOAD_DIRECTORY] {
            let subdirectory = path.join(name);
            fs::create_dir_all(&subdirectory).map_write_error(&subdirectory)?;
            sync_path(&subdirectory).map_write_error(&subdirectory)?;
        }
        sync_path(path).map_write_error(path)?;
        // A parent that cannot be opened, as with mode 0711, is synced with its whole file system.
        match sync_parent(path) {
            Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => sync_file_system(&lock),
            result => result,
        }
        .map_write_error(path)?;
        let directory = Self { path: path.into(), chain_id, counters, _lock: lock };
        directory.finish_discard()?;
        Ok(Arc::new(directory))
    }

    /// Whether a node has ever started on `path`.
    pub fn is_initialized(path: &Path) -> bool {
        path.join(FORMAT_FILE).exists() || path.join(BLOCK_DIRECTORY).exists()
    }

    /// Deletes the blocks, and the indexes and checkpoints that derive from them. No ledger may be open.
    pub fn remove_history(&self) -> Result<()> {
        for name in [CHECKPOINT_DIRECTORY, INDEX_DIRECTORY, BLOCK_DIRECTORY] {
            let directory = self.path.join(name);
            let is_genesis = |path: &PathBuf| {
                path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"000000000000."))
            };
            list_paths(&directory)?.iter().filter(|path| !is_genesis(path)).try_for_each(|path| remove_file(path))?;
            sync_path(&directory).map_write_error(&directory)?;
        }
        remove_file(&self.path.join(HISTORY_START_FILE))
    }

    /// Deletes every file of the ledger, before those of a backup are copied in. No ledger may be open.
    pub fn clear_ledger_files(&self) -> Result<()> {
        for name in [BATCH_DIRECTORY, BLOCK_DIRECTORY, CHECKPOINT_DIRECTORY, INDEX_DIRECTORY] {
            let directory = self.path.join(name);
            list_paths(&directory)?.iter().try_for_each(|path| remove_file(path))?;
            sync_path(&directory).map_write_error(&directory)?;
        }
        [HISTORY_START_FILE, MEMBERSHIP_FILE].into_iter().try_for_each(|name| remove_file(&self.path.join(name)))
    }

    /// The height of the newest checkpoint, or 0. After a state sync, it is above every stored block.
    pub fn find_checkpoint_height(&self) -> Result<qledger_types::Height> {
        Ok(list_numbers(&self.path.join(CHECKPOINT_DIRECTORY), HEAD_EXTENSION)?.pop().unwrap_or(0))
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_chain_id(&self) -> Hash {
        self.chain_id
    }

    /// Scratch space for state sync, on the same file system as the checkpoints.
    pub fn get_download_directory(&self) -> PathBuf {
        self.path.join(DOWNLOAD_DIRECTORY)
    }

    /// The value is `None` if the record is missing or damaged.
    pub fn open_signing_record(&self) -> Result<(RecordFile<SigningRecord>, Option<SigningRecord>)> {
        RecordFile::open(self.path.join("signing"))
    }

    #[expect(clippy::type_complexity, reason = "the same pair as open_signing_record")]
    pub fn open_operations(&self) -> Result<(RecordFile<Vec<Operation>>, Option<Vec<Operation>>)> {
        let path = self.path.join("operations");
        let (file, operations) = RecordFile::open(path.clone())?;
        if operations.is_none() && path.exists() {
            self.report_damage(&format_args!("{} is damaged; submit pending operations again", path.display()));
        }
        Ok((file, operations))
    }

    /// Logs and counts damage in a file of this directory.
    pub fn report_damage(&self, error: &dyn std::fmt::Display) {
        self.counters.report_damage(error);
    }

    /// Opens the record file `name`, whose value is a format version and a list of proposals.
    #[expect(clippy::type_complexity, reason = "the same pair as open_signing_record")]
    pub fn open_proposals(
        &self,
        name: &str,
        expected_version: u32,
    ) -> Result<(RecordFile<(u32, Vec<StoredProposal>)>, Vec<StoredProposal>)> {
        let path = self.path.join(name);
        match RecordFile::<(u32, _)>::open(path.clone())? {
            (file, Some((version, proposals))) if version == expected_version => Ok((file, proposals)),
            (_, Some((version, _))) => {
                let reason = format!("its format version is {version}, expected {expected_version}");
                Err(StorageError::Format { path, reason })
            }
            (file, None) => {
                if path.exists() {
                    self.report_damage(&format_args!("{} is damaged; its proposals are dropped", path.display()));
                }
                Ok((file, Vec::new()))
            }
        }
    }

    pub fn open_disputed_block(&self) -> Result<(RecordFile<DisputedBlock>, Option<DisputedBlock>)> {
        let path = self.path.join(DISPUTED_BLOCK_FILE);
        let (file, block) = RecordFile::open(path.clone())?;
        if block.is_none() && path.exists() {
            self.report_damage(&format_args!("{} is damaged; its block is dropped", path.display()));
        }
        Ok((file, block))
    }
}

fn sync_file_system(file: &File) -> std::io::Result<()> {
    // SAFETY: the descriptor is open.
    let status = unsafe { libc::syncfs(std::os::fd::AsRawFd::as_raw_fd(file)) };
    if status == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) }
}
