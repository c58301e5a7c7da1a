//! The state without its accounts, as an executor imports it (X13) and catches up with it (X17).

use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use qledger_types::{Account, Hash, Height, MAX_MEMBERS};
use tempfile::TempPath;
use zerocopy::IntoBytes;

use crate::export::{WRITE_SPAN_BYTES, compute_file_checksum, create_import_file};
use crate::piece::RECORD_BYTES;
use crate::shard::{BRANCH_DEPTH, SHARD_BRANCHES};
use crate::state::Head;
use crate::{CertifiedState, Layout, StateError, StateSummary};

const BRANCH_ACCOUNTS: u64 = 8 << BRANCH_DEPTH;

/// By member id, the opened count (V5).
pub type OpenedCounts = [u32; MAX_MEMBERS + 1];

/// The member against whose quota `account` counts.
#[inline]
pub(crate) fn find_opening_member(account: &Account) -> Option<usize> {
    account.is_opened_by_member().then(|| account.get_member())?.map(usize::from)
}

/// What the accounts of a partial state need to reach `summary`.
pub struct BranchChanges {
    pub summary: StateSummary,
    pub opened_counts: Arc<OpenedCounts>,
    /// Each is a little-endian branch index and its root, ascending.
    pub records: Vec<[u8; 36]>,
}

/// A partial checkpoint. It stays on disk while this value exists.
pub struct PartialExport {
    path: TempPath,
    checksum: u32,
    pub layout: Layout,
    pub state_root: Hash,
}

impl PartialExport {
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn verify_file(&self) -> Result<(), StateError> {
        if compute_file_checksum(&self.path).map_err(StateError::wrap_io(&self.path))? != self.checksum {
            let reason = "it changed after it was written".into();
            return Err(StateError::InvalidCheckpoint { path: self.path.to_path_buf(), reason });
        }
        Ok(())
    }
}

impl CertifiedState {
    /// Maps each shard's branches in parallel. No delta may be unmerged, so the caller holds `windows`.
    fn map_branches<T: Send>(
        &self,
        head: &Head,
        after_height: Option<Height>,
        build_item: impl Fn(usize, &Hash) -> T + Sync,
    ) -> Vec<Vec<T>> {
        let branch_count = head.summary.account_count.div_ceil(BRANCH_ACCOUNTS) as usize;
        self.workers.map_items(&Vec::from_iter(0..head.shards.len()), |index| {
            let shard = head.shards[*index].read();
            (index * SHARD_BRANCHES..branch_count.min((index + 1) * SHARD_BRANCHES))
                .filter(|branch| after_height.is_none_or(|height| shard.is_branch_changed(*branch, height)))
                .map(|branch| build_item(branch, shard.get_node(BRANCH_DEPTH, branch)))
                .collect()
        })
    }

    /// The branches that changed after `height`, which is at least the height at which this state was opened.
    pub fn list_branch_changes(&self, height: Height) -> BranchChanges {
        let _windows = self.shared.windows.lock();
        let head = self.shared.head.read();
        let encode_change = |branch: usize, root: &Hash| {
            let mut record = [0; 36];
            record[..4].copy_from_slice(&(branch as u32).to_le_bytes());
            record[4..].copy_from_slice(&root.0);
            record
        };
        let records = self.map_branches(&head, Some(height), encode_change).concat();
        BranchChanges { summary: head.summary, opened_counts: Arc::clone(&head.opened_counts), records }
    }

    /// Writes the current height beside the checkpoint, without a sync. Blocks wait only for the copy of the roots.
    pub fn export_partial(&self) -> Result<PartialExport, StateError> {
        let windows = self.shared.windows.lock();
        let head = self.shared.head.read();
        let (frozen, roots) = (windows.freeze_buckets(), self.map_branches(&head, None, |_, root| *root));
        let (summary, checkpoint, holds) = (head.summary, Arc::clone(&head.checkpoint), head.holds.clone());
        // A larger supply fails the upgrade (V6), which the node's check enforces.
        let (opened_counts, supply) = (Arc::clone(&head.opened_counts), head.supply.try_into().unwrap_or(u64::MAX));
        drop((head, windows));

        let layout = frozen.build_layout(&summary, holds.get_slot_count());
        let file = create_import_file(checkpoint.get_path())?;
        let root_bytes = roots.iter().map(|roots| roots.as_bytes().len()).sum::<usize>();
        let byte_count = layout.count_file_bytes() - layout.account_count as usize * RECORD_BYTES + root_bytes;
        qledger_files::check_free_space(file.as_file(), byte_count as u64).map_err(StateError::wrap_io(file.path()))?;
        let (mut writer, mut hasher) =
            (BufWriter::with_capacity(WRITE_SPAN_BYTES, file.as_file()), crc32fast::Hasher::new());
        let mut write_bytes = |bytes: &[u8]| {
            hasher.update(bytes);
            writer.write_all(bytes).map_err(StateError::wrap_io(file.path()))
        };
        write_bytes(&layout.encode_partial_header(supply))?;
        write_bytes(&qledger_types::encode(&*opened_counts))?;
        roots.into_iter().try_for_each(|roots| write_bytes(roots.as_bytes()))?;
        for (kind, bucket) in frozen.list_bucket_kinds() {
            write_bytes(&bucket.size.encode_header())?;
            bucket.read_hashes(kind, &checkpoint, &mut write_bytes)?;
        }
        holds.list_slots().try_for_each(|slot| write_bytes(slot.as_bytes()))?;
        writer.flush().map_err(StateError::wrap_io(file.path()))?;
        drop(writer);
        let (path, checksum) = (file.into_temp_path(), hasher.finalize());
        Ok(PartialExport { path, checksum, layout, state_root: summary.state_root })
    }
}
