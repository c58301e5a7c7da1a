//! Reads a node's own volume again before its release (AR4), one object at a time, so that an outage costs no progress.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use qledger_storage::{Ledger, is_packed_without_batches};
use qledger_types::Height;

use crate::format::{ObjectReference, Volume, build_index_part_name};
use crate::store::{ArchiveError, Store, decode_object};

/// After a longer pause, the earlier reads say little about the store.
const MAX_PAUSE: Duration = Duration::from_hours(1);

#[derive(Clone, Copy)]
enum ObjectKind {
    SegmentList,
    PackList,
    Pack,
    IndexList,
    IndexPart(u32),
}

pub struct ReleaseCheck {
    volume: Volume,
    /// A stack of the objects that are known and not verified yet.
    pending: Vec<(ObjectKind, ObjectReference)>,
    progress_time: Instant,
}

impl ReleaseCheck {
    pub fn new(volume: Volume, ledger: &Ledger) -> Self {
        let lists = vec![(ObjectKind::IndexList, volume.index_parts), (ObjectKind::SegmentList, volume.segments)];
        let pending = if ledger.list_stored_heights().overlaps(&volume.get_heights()) { lists } else { Vec::new() };
        Self { volume, pending, progress_time: Instant::now() }
    }

    pub fn is_resumable(&self, volume: &Volume) -> bool {
        self.volume == *volume && self.progress_time.elapsed() < MAX_PAUSE
    }

    pub fn is_finished(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns the number of bytes read, and can be repeated after an error. That is [`ArchiveError::Damaged`] unless
    /// the object holds all that the ledger would prune.
    pub fn verify_next_object(&mut self, store: &Store, ledger: &Ledger, first_required: Height) -> Result<usize> {
        let Some(&(kind, reference)) = self.pending.last() else { return Ok(0) };
        let name = match kind {
            ObjectKind::Pack => reference.build_pack_name(),
            ObjectKind::IndexPart(index) => build_index_part_name(&self.volume.segments, index),
            _ => reference.build_list_name(),
        };
        let (bytes, stored) = (store.verify_object(&name, &reference.hash)?, ledger.list_stored_heights());
        let decode_list = || decode_object::<Vec<ObjectReference>>(&name, &bytes).map(Vec::into_iter);
        let children: Vec<_> = match kind {
            ObjectKind::SegmentList => decode_list()?
                .filter(|segment| stored.overlaps(&segment.get_heights()))
                .map(|segment| (ObjectKind::PackList, segment))
                .collect(),
            ObjectKind::PackList => decode_list()?.map(|pack| (ObjectKind::Pack, pack)).collect(),
            ObjectKind::IndexList => (0..).map(ObjectKind::IndexPart).zip(decode_list()?).collect(),
            ObjectKind::IndexPart(_) => Vec::new(),
            ObjectKind::Pack => {
                let (blocks, incomplete) =
                    (decode_object::<Vec<Vec<u8>>>(&name, &bytes)?, ledger.list_incomplete_heights());
                for (height, block) in reference.get_heights().zip(blocks) {
                    if !stored.contains(&height) || !is_packed_without_batches(&block) {
                        continue;
                    }
                    // Unreadable batches are listed as incomplete too, but the disk may hold their only copy.
                    ledger.check_readable(height..height + 1)?;
                    // Backfill can complete a block after it was archived without its batches.
                    if !incomplete.contains(&height) {
                        bail!(ArchiveError::Damaged(name));
                    }
                    if height >= first_required {
                        bail!(describe_missing_height(height));
                    }
                }
                Vec::new()
            }
        };
        self.pending.pop();
        self.pending.extend(children.into_iter().rev());
        self.progress_time = Instant::now();
        Ok(bytes.len())
    }
}

pub fn describe_missing_height(height: Height) -> String {
    format!(
        "no peer supplies the missing block or batches of height {height}, so no later height is pruned. Start a node \
         that has them. If none exists, set archive_store.first_required_height above that height"
    )
}
