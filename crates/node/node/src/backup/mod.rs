//! `qledger node backup` and `qledger node restore` (`spec/storage.md`, "Backups").

mod create;
mod file_list;
mod restore;

use std::path::Path;

use anyhow::Result;
use qledger_storage::{Archive, DataDirectory};
use qledger_types::{Hash, Height};

pub use self::create::{BackupSummary, create_backup};
pub use self::file_list::list_backups;
use self::file_list::{FileList, LIST_FILE_NAME, has_backup_name};
pub(crate) use self::restore::check_no_partial_restore;
pub use self::restore::restore_data_directory;

/// The height of the last block in a data directory or a backup, or 0. Takes no lock.
pub(crate) fn find_stored_height(directory: &Path, chain_id: Hash) -> Result<Height> {
    if !DataDirectory::is_initialized(directory) {
        return Ok(0);
    }
    Ok(Archive::open(directory, chain_id)?.list_stored_heights().last().map_or(0, |heights| *heights.end()))
}

/// Whether `directory` is a backup that lacks blocks of its file list, or whose list is lost. Its head is at `head_height`.
pub fn is_incomplete_backup(directory: &Path, head_height: Height) -> bool {
    let is_backup = has_backup_name(directory) || directory.join(LIST_FILE_NAME).exists();
    is_backup && !FileList::load(directory).is_ok_and(|list| list.height <= head_height)
}
