//! The node's own record of what it has verified in the archive.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::Height;
use rangemap::RangeSet;

use crate::format::{ObjectReference, Volume, compute_hash};

/// Two copies, written in this order.
const FILE_NAMES: [&str; 2] = ["archive-catalog", "archive-catalog-copy"];
const CATALOG_VERSION: u8 = 1;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Catalog {
    /// Ascending and disjoint.
    pub volumes: Vec<Volume>,
    /// The consecutive segments of the volume that has no index yet.
    pub pending_segments: Vec<ObjectReference>,
    pub checkpoint_height: Height,
    pub checkpoint_time_ms: u64,
}

impl Catalog {
    pub fn load(data_directory: &Path) -> Result<Self> {
        let copies = FILE_NAMES.map(|name| std::fs::read(data_directory.join(name)));
        if copies.iter().all(|copy| copy.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound)) {
            return Ok(Self::default());
        }
        let path = data_directory.join(FILE_NAMES[0]);
        let (_, content) = (copies.iter().flatten().filter_map(|bytes| bytes.split_first_chunk()))
            .find(|(hash, content)| compute_hash(content).0 == **hash)
            .with_context(|| {
                format!("{} and its copy are damaged; restore it from catalogs/ in the archive", path.display())
            })?;
        ensure!(content.starts_with(&[CATALOG_VERSION]), "{} is not of version {CATALOG_VERSION}", path.display());
        Ok(borsh::from_slice(&content[1..])?)
    }

    pub fn encode_file(&self) -> Vec<u8> {
        let content = qledger_types::encode(&(CATALOG_VERSION, self));
        [&compute_hash(&content).0[..], &content].concat()
    }

    pub fn save_files(&self, data_directory: &Path) -> Result<()> {
        let bytes = self.encode_file();
        FILE_NAMES.iter().map(|name| data_directory.join(name)).try_for_each(|path| {
            qledger_files::write_atomically(&path, &bytes).with_context(|| format!("cannot write {}", path.display()))
        })
    }

    /// The volumes that overlap `heights`.
    pub fn get_volumes(&self, heights: &Range<Height>) -> &[Volume] {
        let volumes = &self.volumes[self.volumes.partition_point(|volume| volume.get_heights().end <= heights.start)..];
        &volumes[..volumes.partition_point(|volume| volume.get_heights().start < heights.end)]
    }

    pub fn list_heights(&self) -> RangeSet<Height> {
        self.volumes.iter().map(Volume::get_heights).collect()
    }

    pub fn list_released_heights(&self) -> RangeSet<Height> {
        self.volumes.iter().filter(|volume| volume.is_released).map(Volume::get_heights).collect()
    }

    pub fn list_uploaded_heights(&self) -> RangeSet<Height> {
        let mut heights = self.list_heights();
        heights.extend(self.pending_segments.iter().map(ObjectReference::get_heights));
        heights
    }
}
