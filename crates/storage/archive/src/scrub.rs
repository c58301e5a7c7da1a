//! Reads released volumes, checkpoints and catalogs again, so that damage is found while the store's backup still has the object (AR13).

use std::hash::{BuildHasher, RandomState};

use qledger_storage::is_packed_without_batches;
use qledger_types::Height;

use crate::format::{
    CATALOG_DIRECTORY, CHECKPOINT_DIRECTORY, CheckpointDescriptor, ObjectReference, build_checkpoint_part_name,
    build_index_part_name,
};
use crate::history::ArchivedHistory;
use crate::store::{ArchiveResult, decode_object};

const MAX_STEP_OBJECTS: usize = 8;
const MAX_STEP_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
enum ObjectKind {
    SegmentList,
    PackList,
    Pack,
    /// With the volume's list of segments.
    IndexList(ObjectReference),
    IndexPart(ObjectReference, u32),
    Checkpoint,
    CheckpointPart,
    Catalog,
}

#[derive(Default)]
pub struct ArchiveScrub {
    /// A height of the last verified pack that lacks batches.
    pub(crate) incomplete_height: Option<Height>,
    volume_index: Option<usize>,
    /// The current volume's objects that are known and not read yet.
    pending: Vec<(ObjectKind, ObjectReference)>,
    /// The store's checkpoints and catalogs that this pass has not reached.
    checkpoints: Vec<ObjectReference>,
    catalogs: Vec<ObjectReference>,
}

/// Removes up to `count` of `remaining`. If it is empty, lists `directory` into it first, from a random object on.
fn take_references(
    archive: &ArchivedHistory,
    directory: &str,
    remaining: &mut Vec<ObjectReference>,
    count: usize,
) -> ArchiveResult<Vec<ObjectReference>> {
    if remaining.is_empty() {
        *remaining = archive.store.list_references(directory)?;
        let offset = (RandomState::new().hash_one(0) as usize).checked_rem(remaining.len());
        remaining.rotate_left(offset.unwrap_or(0));
    }
    Ok(remaining.split_off(remaining.len().saturating_sub(count)))
}

impl ArchiveScrub {
    /// Verifies up to `MAX_STEP_OBJECTS` objects, and none after `MAX_STEP_BYTES`.
    pub fn run_step(&mut self, archive: &ArchivedHistory) -> ArchiveResult<()> {
        let mut byte_count = 0;
        for _ in 0..MAX_STEP_OBJECTS {
            byte_count += self.verify_next_object(archive)?;
            if byte_count >= MAX_STEP_BYTES {
                break;
            }
        }
        Ok(())
    }

    /// Returns the object's length. The first volume is random, so that a node that restarts often reaches all of them.
    /// The order is descending, so that new volumes cannot keep a pass from ending.
    fn verify_next_object(&mut self, archive: &ArchivedHistory) -> ArchiveResult<usize> {
        if self.pending.is_empty() {
            let catalog = archive.get_catalog();
            let volumes: Vec<_> = catalog.volumes.iter().filter(|volume| volume.is_released).collect();
            let index = self.volume_index.map_or_else(
                || RandomState::new().hash_one(0) as usize,
                |index| (index + volumes.len()).saturating_sub(1),
            );
            self.volume_index = index.checked_rem(volumes.len());
            if let Some(volume) = self.volume_index.map(|index| volumes[index]) {
                let index_list = (ObjectKind::IndexList(volume.segments), volume.index_parts);
                self.pending = vec![index_list, (ObjectKind::SegmentList, volume.segments)];
                // A node writes about two catalogs for each volume.
                let catalogs = take_references(archive, CATALOG_DIRECTORY, &mut self.catalogs, 2)?;
                self.pending.extend(catalogs.into_iter().map(|reference| (ObjectKind::Catalog, reference)));
                let checkpoints = take_references(archive, CHECKPOINT_DIRECTORY, &mut self.checkpoints, 1)?;
                self.pending.extend(checkpoints.into_iter().map(|reference| (ObjectKind::Checkpoint, reference)));
            }
        }
        let Some((kind, reference)) = self.pending.pop() else { return Ok(0) };
        let name = match kind {
            ObjectKind::Pack => reference.build_pack_name(),
            ObjectKind::IndexPart(segments, index) => build_index_part_name(&segments, index),
            ObjectKind::Checkpoint => reference.build_name(CHECKPOINT_DIRECTORY),
            ObjectKind::CheckpointPart => build_checkpoint_part_name(reference.first_height, &reference.hash),
            ObjectKind::Catalog => reference.build_name(CATALOG_DIRECTORY),
            _ => reference.build_list_name(),
        };
        let bytes = archive.store.verify_object(&name, &reference.hash)?;
        if let ObjectKind::Pack = kind {
            if decode_object::<Vec<Vec<u8>>>(&name, &bytes)?.iter().any(|block| is_packed_without_batches(block)) {
                self.incomplete_height = Some(reference.first_height);
            }
        } else if let ObjectKind::Checkpoint = kind {
            let hashes = decode_object::<CheckpointDescriptor>(&name, &bytes)?.part_hashes.into_iter();
            self.pending.extend(hashes.map(|hash| (ObjectKind::CheckpointPart, ObjectReference { hash, ..reference })));
        } else if matches!(kind, ObjectKind::SegmentList | ObjectKind::PackList | ObjectKind::IndexList(_)) {
            let child_kinds = (0..).map(|index| match kind {
                ObjectKind::SegmentList => ObjectKind::PackList,
                ObjectKind::IndexList(segments) => ObjectKind::IndexPart(segments, index),
                _ => ObjectKind::Pack,
            });
            self.pending.extend(child_kinds.zip(decode_object::<Vec<ObjectReference>>(&name, &bytes)?));
        }
        Ok(bytes.len())
    }
}
