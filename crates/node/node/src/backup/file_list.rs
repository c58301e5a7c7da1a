//! `backup.json`, which lists a backup's files with their checksums, and the copying that computes them.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qledger_types::{Hash, Height, Incarnation};
use serde::{Deserialize, Serialize};

pub const LIST_FILE_NAME: &str = "backup.json";
/// The backup that is being written.
pub const PARTIAL_DIRECTORY: &str = "partial";
const LIST_VERSION: u32 = 1;
const COPY_STEP_BYTES: usize = 2 << 20;

/// Changes whenever the node writes or replaces a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceVersion {
    pub length: u64,
    inode: u64,
    modified_seconds: i64,
    modified_nanoseconds: i64,
}

impl From<&Metadata> for SourceVersion {
    fn from(metadata: &Metadata) -> Self {
        Self {
            length: metadata.len(),
            inode: metadata.ino(),
            modified_seconds: metadata.mtime(),
            modified_nanoseconds: metadata.mtime_nsec(),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileEntry {
    pub source: SourceVersion,
    /// The CRC-32 of the content.
    pub checksum: u32,
}

impl FileEntry {
    /// Whether the file at `path` has this entry's content.
    pub fn matches_file(&self, path: &Path) -> io::Result<bool> {
        let file = File::open(path)?;
        Ok(file.metadata()?.len() == self.source.length
            && read_chunks(&file, self.source.length, |_| Ok(()))? == self.checksum)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileList {
    pub chain_id: Hash,
    pub height: Height,
    /// By the path within the data directory.
    pub files: BTreeMap<PathBuf, FileEntry>,
}

#[derive(Serialize, Deserialize)]
struct ListFile<T> {
    version: u32,
    /// The CRC-32 of `backup` as compact JSON.
    checksum: u32,
    backup: T,
}

impl FileList {
    pub fn compute_checksum(&self) -> Result<u32> {
        Ok(crc32fast::hash(&serde_json::to_vec(self)?))
    }

    pub fn encode_file(&self) -> Result<Vec<u8>> {
        Ok(serde_json::to_vec(&ListFile { version: LIST_VERSION, checksum: self.compute_checksum()?, backup: self })?)
    }

    fn decode_file(bytes: &[u8]) -> Result<Self> {
        let ListFile { version, checksum, backup } = serde_json::from_slice::<ListFile<Self>>(bytes)?;
        ensure!(version == LIST_VERSION, "version is {version}, expected {LIST_VERSION}");
        ensure!(checksum == backup.compute_checksum()?, "its checksum does not match");
        for path in backup.files.keys() {
            let is_inside = path.components().all(|component| matches!(component, Component::Normal(_)));
            ensure!(is_inside, "the path {} is outside the backup", path.display());
        }
        Ok(backup)
    }

    pub fn load(backup_path: &Path) -> Result<Self> {
        let path = backup_path.join(LIST_FILE_NAME);
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::decode_file(&bytes).with_context(|| format!("the backup is damaged: {}", path.display()))
    }

    pub fn check_chain(&self, backup_path: &Path, chain_id: Hash) -> Result<()> {
        let path = backup_path.display();
        ensure!(self.chain_id == chain_id, "{path} is a backup of chain {}, expected {chain_id}", self.chain_id);
        Ok(())
    }
}

/// Names sort by incarnation first, because a restart can discard higher blocks than its branch has.
pub fn build_backup_name(incarnation: Incarnation, height: Height, unix_ms: u64) -> String {
    format!("{incarnation:016}-{height:012}-{unix_ms:013}")
}

/// The incarnation and the height, if the last component of `path` is a result of [`build_backup_name`].
pub fn parse_backup_name(path: &Path) -> Option<(Incarnation, Height)> {
    let name = path.file_name()?.to_str()?;
    let numbers = Vec::from_iter(name.split('-').map_while(|number| number.parse().ok()));
    let [incarnation, height, unix_ms] = numbers[..] else { return None };
    (build_backup_name(incarnation, height, unix_ms) == name).then_some((incarnation, height))
}

pub fn has_backup_name(path: &Path) -> bool {
    parse_backup_name(path).is_some()
}

/// The highest backup of the latest incarnation in `directory`.
pub fn find_latest_backup(directory: &Path) -> Result<Option<PathBuf>> {
    let names = list_names(directory).with_context(|| format!("cannot read {}", directory.display()))?;
    Ok(names.into_iter().rfind(|name| has_backup_name(name)).map(|name| directory.join(name)))
}

/// The backups in `directory`, in the order of their creation.
pub fn list_backups(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut names = list_names(directory).with_context(|| format!("cannot read {}", directory.display()))?;
    names.retain(|name| has_backup_name(name));
    names.sort_by_key(|name| name.to_str()?.rsplit('-').next()?.parse::<u64>().ok());
    Ok(names.into_iter().map(|name| directory.join(name)).collect())
}

/// Ascending.
pub fn list_names(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().into()));
    let mut names = names.collect::<io::Result<Vec<PathBuf>>>()?;
    names.sort_unstable();
    Ok(names)
}

pub fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Passes the first `length` bytes to `visit_chunk`, and returns their CRC-32.
fn read_chunks(mut file: &File, length: u64, mut visit_chunk: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<u32> {
    let (mut hasher, mut chunk) = (crc32fast::Hasher::new(), Vec::new());
    for offset in (0..length).step_by(COPY_STEP_BYTES) {
        chunk.resize((length - offset).min(COPY_STEP_BYTES as u64) as usize, 0);
        file.read_exact(&mut chunk)?;
        hasher.update(&chunk);
        visit_chunk(&chunk)?;
    }
    Ok(hasher.finalize())
}

/// Copies the first `length` bytes to a new, synced file, and returns their CRC-32. The caller syncs the directory.
pub fn copy_prefix(source: &File, length: u64, target_path: &Path) -> io::Result<u32> {
    // A new file, because an existing one may be a hard link into another backup.
    let mut target = File::create_new(target_path)?;
    let checksum = read_chunks(source, length, |chunk| {
        target.write_all(chunk)?;
        // On the node's own disk, a long queue of writes would delay its syncs.
        qledger_files::throttle_writeback(&target)
    })?;
    target.sync_data().map(|()| checksum)
}

/// Makes the entries of `root` and of each directory of `list` durable.
pub fn sync_directories(root: &Path, list: &FileList) -> Result<()> {
    let directories: std::collections::BTreeSet<_> =
        list.files.keys().flat_map(|path| path.ancestors().skip(1)).collect();
    directories
        .into_iter()
        .map(|directory| root.join(directory))
        .try_for_each(|path| qledger_files::sync_path(&path).with_context(|| format!("cannot sync {}", path.display())))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_list(path: &str) -> FileList {
        let source = SourceVersion { length: 3, inode: 4, modified_seconds: 5, modified_nanoseconds: 6 };
        FileList { chain_id: Hash::ZERO, height: 7, files: [(path.into(), FileEntry { source, checksum: 8 })].into() }
    }

    #[test]
    fn no_changed_bit_or_truncation_decodes_to_another_list() {
        let list = build_list("blocks/000000000001.log");
        let bytes = list.encode_file().unwrap();
        assert_eq!(FileList::decode_file(&bytes).unwrap(), list);
        for bit_index in 0..8 * bytes.len() {
            let mut changed = bytes.clone();
            changed[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(FileList::decode_file(&changed).ok().is_none_or(|decoded| decoded == list), "bit {bit_index}");
            assert!(FileList::decode_file(&bytes[..bit_index / 8]).is_err());
        }
    }

    #[test]
    fn path_outside_the_backup_is_refused() {
        for path in ["../key", "/key", "blocks/../../key"] {
            let error = FileList::decode_file(&build_list(path).encode_file().unwrap()).unwrap_err();
            assert!(error.to_string().contains("outside the backup"), "{error}");
        }
    }
}
