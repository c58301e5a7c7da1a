//! Recognizes the store that a node's catalog describes (AR20). A name determines an object's content, so the node's own
//! objects identify it: a store of an earlier release or a complete copy passes, and a copy without released heights does not.

use std::path::{Path, PathBuf};

use qledger_storage::Ledger;
use qledger_types::Hash;

use crate::catalog::Catalog;
use crate::config::ArchiveConfig;
use crate::format::{BLOCK_DIRECTORY, CHECKPOINT_DIRECTORY, ObjectReference};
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

    /// If the store lacks the catalog's last upload, it is a copy from before that. Removes all that it lacks from the
    /// catalog, so that it is uploaded again now, and not only at its release. Returns whether the catalog has changed.
    pub(crate) fn forget_absent_uploads(&self, ledger: &Ledger) -> anyhow::Result<bool> {
        let (catalog, has_list) =
            (self.get_catalog(), |list: &ObjectReference| self.store.has_object(&list.build_list_name()));
        let unreleased = || catalog.volumes.iter().filter(|volume| !volume.is_released);
        let last_list = catalog.pending_segments.last().or(unreleased().next_back().map(|volume| &volume.index_parts));
        let Some(last_list) = last_list else { return Ok(false) };
        if has_list(last_list)? {
            return Ok(false);
        }
        let (stored, incomplete) = (ledger.list_stored_heights(), ledger.list_incomplete_heights());
        let mut absent = Vec::new();
        for volume in unreleased() {
            // The store's packs may be the only copy of what the ledger lacks, so AR4 decides on such a volume.
            let heights = volume.get_heights();
            if stored.gaps(&heights).next().is_none()
                && !incomplete.overlaps(&heights)
                && ledger.check_readable(heights).is_ok()
                && !has_list(&volume.index_parts)?
            {
                absent.push(*volume);
            }
        }
        let cause = format!("archive_store is outdated or damaged: it lacks {}", last_list.build_list_name());
        anyhow::ensure!(!absent.is_empty() || !catalog.pending_segments.is_empty(), cause);
        let checkpoints = self.store.list_references(CHECKPOINT_DIRECTORY)?;
        // The store can have been unmounted during this step.
        self.check_store_identity()?;
        self.report_error(&format_args!("{cause}; uploading the missing heights again"));
        self.update_catalog(|catalog| {
            catalog.volumes.retain(|volume| !absent.contains(volume));
            catalog.pending_segments.clear();
            if checkpoints.iter().all(|checkpoint| checkpoint.first_height != catalog.checkpoint_height) {
                (catalog.checkpoint_height, catalog.checkpoint_time_ms) = (0, 0);
            }
        })?;
        Ok(true)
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
