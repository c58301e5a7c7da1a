//! Reads released volumes again, so that damage is found while the store's backup still has the object (AR13).

use std::hash::{BuildHasher, RandomState};

use crate::format::{ObjectReference, build_index_part_name};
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
}

#[derive(Default)]
pub struct ArchiveScrub {
    volume_index: Option<usize>,
    /// The current volume's objects that are known and not read yet.
    pending: Vec<(ObjectKind, ObjectReference)>,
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
            }
        }
        let Some((kind, reference)) = self.pending.pop() else { return Ok(0) };
        let name = match kind {
            ObjectKind::Pack => reference.build_pack_name(),
            ObjectKind::IndexPart(segments, index) => build_index_part_name(&segments, index),
            _ => reference.build_list_name(),
        };
        let bytes = archive.store.verify_object(&name, &reference.hash)?;
        if !matches!(kind, ObjectKind::Pack | ObjectKind::IndexPart(..)) {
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
