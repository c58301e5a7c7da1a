//! The node's own record of what it has verified in the archive.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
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
    /// Without an intact copy it is empty, and the uploader recovers the volumes from the store.
    pub fn load(data_directory: &Path) -> Result<Self> {
        for path in FILE_NAMES.map(|name| data_directory.join(name)) {
            match std::fs::read(&path).map(|bytes| Self::decode_file(&bytes)) {
                Ok(Some(catalog)) => return catalog.with_context(|| format!("cannot decode {}", path.display())),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    return Err(error).with_context(|| format!("cannot read {}", path.display()));
                }
                _ => tracing::warn!(path = %path.display(), "ignoring a damaged copy of the archive catalog"),
            }
        }
        Ok(Self::default())
    }

    /// Returns `None` if the hash does not match.
    pub fn decode_file(bytes: &[u8]) -> Option<Result<Self>> {
        let (_, content) = bytes.split_first_chunk().filter(|(hash, content)| compute_hash(content).0 == **hash)?;
        Some(match content {
            [CATALOG_VERSION, fields @ ..] => borsh::from_slice(fields).map_err(Into::into),
            _ => Err(anyhow!("the catalog is not of version {CATALOG_VERSION}")),
        })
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
