//! Recognizes the store that a node's catalog describes (AR20). A name determines an object's content, so the node's own
//! objects identify it: a store of an earlier release or a complete copy passes, and an outdated copy does not.

use std::path::{Path, PathBuf};

use qledger_types::Hash;

use crate::catalog::Catalog;
use crate::config::ArchiveConfig;
use crate::format::{BLOCK_DIRECTORY, ObjectReference};
use crate::history::ArchivedHistory;
use crate::store::{ArchiveError, ArchiveResult, Store};

/// Any one suffices, so that a single lost object does not stop the uploads.
fn list_identifying_objects(catalog: &Catalog) -> Vec<ObjectReference> {
    match catalog.volumes.iter().rfind(|volume| volume.is_released).or(catalog.volumes.first()) {
        Some(volume) => vec![volume.segments, volume.index_parts],
        None => catalog.pending_segments.iter().take(2).copied().collect(),
    }
}

/// A mount point at or above `directory` that `fstab` declares and `mounts` lacks.
fn find_absent_mount(directory: &Path, fstab: &str, mounts: &str) -> Option<PathBuf> {
    let list_mount_points = |table: &str| -> Vec<PathBuf> {
        let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
        entries.filter_map(|line| Some(line.split_whitespace().nth(1)?.replace("\\040", " ").into())).collect()
    };
    let mounted = list_mount_points(mounts);
    // A chroot has no entry for its root.
    let is_absent = |path: &PathBuf| path.parent().is_some() && directory.starts_with(path) && !mounted.contains(path);
    list_mount_points(fstab).into_iter().find(is_absent)
}

/// Without a catalog, only the host's configuration distinguishes an empty mount point from a new store.
fn check_mount(store: &Store) -> ArchiveResult<()> {
    let [Ok(fstab), Ok(mounts)] = ["/etc/fstab", "/proc/self/mounts"].map(std::fs::read_to_string) else {
        return Ok(());
    };
    match store.resolve_directory()?.and_then(|directory| find_absent_mount(&directory, &fstab, &mounts)) {
        Some(path) if store.list_names(BLOCK_DIRECTORY)?.is_empty() => Err(ArchiveError::Unavailable(format!(
            "archive_store.directory is in {}, which /etc/fstab lists and which is not mounted",
            path.display()
        ))),
        _ => Ok(()),
    }
}

fn check_identity(store: &Store, catalog: &Catalog) -> ArchiveResult<()> {
    let (lists, mut request_error) = (list_identifying_objects(catalog), None);
    let Some(first_list) = lists.first() else { return check_mount(store) };
    for list in &lists {
        match store.has_object(&list.build_list_name()) {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            Err(error) => request_error = Some(error),
        }
    }
    Err(request_error.unwrap_or_else(|| {
        ArchiveError::Unavailable(format!(
            "archive_store is not the store that this node wrote: it lacks {}. Mount or configure that store, or \
             copy all of its objects",
            first_list.build_list_name()
        ))
    }))
}

/// The same as [`ArchivedHistory::check_store_identity`], for a node that may be stopped.
pub fn check_store_identity(config: &ArchiveConfig, chain_id: &Hash, data_directory: &Path) -> anyhow::Result<()> {
    Ok(check_identity(&Store::open(config, chain_id)?, &Catalog::load(data_directory)?)?)
}

impl ArchivedHistory {
    /// Fails as in an outage if the store is an empty mount point, another bucket or an outdated copy.
    pub fn check_store_identity(&self) -> ArchiveResult<()> {
        check_identity(&self.store, &self.get_catalog())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bug_3083_declared_mount_point_must_be_mounted() {
        let fstab = "/dev/a / ext4\n# /dev/b /srv ext4\n/dev/c none swap\nhost:/x\t/mnt/my\\040store/ nfs nofail 0 0\n";
        let find_mount = |directory: &str, mounts| find_absent_mount(Path::new(directory), fstab, mounts);
        for directory in ["/mnt/my store", "/mnt/my store/ledger"] {
            assert_eq!(find_mount(directory, "/dev/a / ext4"), Some("/mnt/my store".into()));
            assert_eq!(find_mount(directory, "host:/x /mnt/my\\040store nfs4 rw 0 0"), None);
        }
        assert_eq!([find_mount("/srv/store", ""), find_mount("/mnt/my store-2", "")], [None, None]);
    }
}
