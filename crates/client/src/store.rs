//! The files that carry a verified chain from one process to the next (`spec/client.md`).

use std::fs::{self, DirBuilder, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use qledger_files::{sync_parent, sync_path, write_atomically};
use qledger_types::{CertifiedHeader, Hash, Height, MembershipTransition};
use serde::{Deserialize, Serialize};

use crate::ClientError;

pub(crate) const STATE_VERSION: u32 = 1;
const HEAD_FILE_NAME: &str = "head.jsonl";
/// Above the length of a [`HeadSummary`] line.
const SUMMARY_BUFFER_BYTES: usize = 256;

/// The first line of the head file. It shows whether the file has changed, without parsing a certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeadSummary {
    pub version: u32,
    pub height: Height,
    pub block_hash: Hash,
    pub transition_count: u64,
}

pub(crate) struct Store {
    pub directory: PathBuf,
}

/// Creates `path` and its missing ancestors, owner-only and durably.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|path| !path.as_os_str().is_empty() && !path.exists()).collect();
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    missing.into_iter().try_for_each(sync_parent)
}

/// Replaces `path` atomically, without a lock or a sync.
pub(crate) fn replace_file(path: &Path, document: &impl Serialize) -> io::Result<File> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    file.write_all(&serde_json::to_vec(document)?)?;
    Ok(file.persist(path)?)
}

impl Store {
    fn access_file<T>(&self, name: &str, access: impl FnOnce(&Path) -> io::Result<T>) -> Result<T, ClientError> {
        let path = self.directory.join(name);
        access(&path).map_err(|error| ClientError::State { path, reason: error.to_string() })
    }

    /// Excludes other processes until the returned file is dropped.
    pub fn acquire_lock(&self) -> Result<File, ClientError> {
        self.access_file("lock", |path| {
            let file = File::options().append(true).create(true).open(path)?;
            file.lock().map(|()| file)
        })
    }

    /// Needs no lock, because the head file is replaced atomically.
    pub fn read_summary(&self) -> Result<Option<HeadSummary>, ClientError> {
        self.access_file(HEAD_FILE_NAME, |path| {
            let file = match File::open(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            let mut line = String::new();
            BufReader::with_capacity(SUMMARY_BUFFER_BYTES, file).read_line(&mut line)?;
            let summary: serde_json::Value = serde_json::from_str(&line)?;
            if summary["version"] != STATE_VERSION {
                return Err(io::Error::other(format!("version is {}, expected {STATE_VERSION}", summary["version"])));
            }
            Ok(Some(serde_json::from_value(summary)?))
        })
    }

    pub fn read_head(&self) -> Result<CertifiedHeader, ClientError> {
        self.access_file(HEAD_FILE_NAME, |path| {
            // The writer may have been killed between its rename and its directory sync.
            sync_path(&self.directory)?;
            Ok(serde_json::from_str(fs::read_to_string(path)?.lines().nth(1).unwrap_or_default())?)
        })
    }

    pub fn write_head(&self, summary: &HeadSummary, head: &CertifiedHeader) -> Result<(), ClientError> {
        self.access_file(HEAD_FILE_NAME, |path| {
            let text = format!("{}\n{}\n", serde_json::to_string(summary)?, serde_json::to_string(head)?);
            write_atomically(path, text.as_bytes())
        })
    }

    /// The transition into `epoch`.
    pub fn read_transition(&self, epoch: u64) -> Result<MembershipTransition, ClientError> {
        self.access_file(&format!("transition-{epoch}.json"), |path| Ok(serde_json::from_slice(&fs::read(path)?)?))
    }

    pub fn write_transition(&self, transition: &MembershipTransition) -> Result<(), ClientError> {
        let name = format!("transition-{}.json", transition.membership.epoch);
        self.access_file(&name, |path| write_atomically(path, &serde_json::to_vec(transition)?))
    }

    /// The path of a conflict that any process has saved.
    pub fn find_conflict(&self) -> Result<Option<PathBuf>, ClientError> {
        self.access_file("", |directory| {
            for entry in fs::read_dir(directory)? {
                let name = entry?.file_name();
                if name.to_str().is_some_and(|name| name.starts_with("conflict-") && name.ends_with(".json")) {
                    return Ok(Some(directory.join(name)));
                }
            }
            Ok(None)
        })
    }

    /// Returns the path of the new file. The caller need not hold the lock.
    pub fn write_conflict(&self, headers: &[CertifiedHeader; 2]) -> Result<PathBuf, ClientError> {
        let [first, second] = headers.each_ref().map(|certified| certified.header.compute_hash().to_string());
        let document = serde_json::json!({ "version": STATE_VERSION, "certified_headers": headers });
        self.access_file(&format!("conflict-{first:.16}-{second:.16}.json"), |path| {
            replace_file(path, &document)?.sync_all()?;
            sync_parent(path).map(|()| path.to_owned())
        })
    }
}
