//! The files that carry a verified chain from one process to the next (`spec/client.md`).

use std::collections::HashSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use qledger_files::{sync_parent, sync_path};
use qledger_types::{CertifiedHeader, Hash, Height, MembershipTransition, TrustedHeader, Value};
use serde::{Deserialize, Serialize};

use crate::ClientError;

pub(crate) const STATE_VERSION: u32 = 1;
const PENDING_DIRECTORY_NAME: &str = "pending";
const HEAD_FILE_NAME: &str = "head.jsonl";
/// Above the length of a [`HeadSummary`] line.
const SUMMARY_BUFFER_BYTES: usize = 320;

/// The first line of the head file. It shows whether the file has changed, without parsing a certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeadSummary {
    pub version: u32,
    pub height: Height,
    pub block_hash: Hash,
    pub transition_count: u64,
    /// Random, and kept for as long as the file exists. Absent if an earlier release created it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lineage: Option<Hash>,
}

/// Shows that a trusted header was verified in the history whose last transition up to it has this value (K6).
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TrustedRecord {
    pub version: u32,
    pub transition: Option<Value>,
    /// That of the head file, whose later heads all descend from the trusted header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lineage: Option<Hash>,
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

fn write_temporary_file(directory: &Path, bytes: &[u8]) -> io::Result<tempfile::TempPath> {
    // A name must not recur, or a suspended writer could rename another's file.
    let mut file = tempfile::Builder::new().rand_bytes(16).tempfile_in(directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_data()?;
    Ok(file.into_temp_path())
}

/// Returns whether the file of an operation existed.
fn check_existence(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|()| true),
    }
}

fn parse_summary(line: &str) -> io::Result<HeadSummary> {
    let summary: serde_json::Value = serde_json::from_str(line)?;
    if summary["version"] != STATE_VERSION {
        return Err(io::Error::other(format!("version is {}, expected {STATE_VERSION}", summary["version"])));
    }
    Ok(serde_json::from_value(summary)?)
}

fn format_trusted_name(trusted: TrustedHeader) -> String {
    format!("trusted-{}-{}.json", trusted.height, trusted.block_hash)
}

impl Store {
    fn access_file<T>(&self, name: &str, access: impl FnOnce(&Path) -> io::Result<T>) -> Result<T, ClientError> {
        let path = self.directory.join(name);
        access(&path).map_err(|error| ClientError::State { path, reason: error.to_string() })
    }

    pub fn read_summary(&self) -> Result<Option<HeadSummary>, ClientError> {
        self.access_file(HEAD_FILE_NAME, |path| {
            let file = match File::open(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            let mut line = String::new();
            BufReader::with_capacity(SUMMARY_BUFFER_BYTES, file).read_line(&mut line)?;
            parse_summary(&line).map(Some)
        })
    }

    /// Both lines come from one read, because another process may replace the file at any time.
    pub fn read_head(&self) -> Result<(HeadSummary, CertifiedHeader), ClientError> {
        self.access_file(HEAD_FILE_NAME, |path| {
            let text = fs::read_to_string(path)?;
            // The writer may have been killed between its rename and its directory sync.
            sync_path(&self.directory)?;
            let (summary, head) = text.split_once('\n').unwrap_or((&text, ""));
            Ok((parse_summary(summary)?, serde_json::from_str(head)?))
        })
    }

    /// Returns false if the stored head is not `expected`, or another writer intervenes.
    ///
    /// Each writer deletes the others' temporary files before it compares the head. So a writer that was suspended
    /// after that comparison cannot rename its files over later ones, and none waits for another (K2).
    pub fn replace_head(
        &self,
        expected: Option<HeadSummary>,
        summary: &HeadSummary,
        head: &CertifiedHeader,
        transitions: &[MembershipTransition],
    ) -> Result<bool, ClientError> {
        let files = self.access_file(PENDING_DIRECTORY_NAME, |directory| {
            match DirBuilder::new().mode(0o700).create(directory) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
            // The head file is the commit record, so the transitions that it counts are renamed first.
            let mut files = Vec::new();
            for transition in transitions {
                let name = format!("transition-{}.json", transition.membership.epoch);
                files.push((name, write_temporary_file(directory, &serde_json::to_vec(transition)?)?));
            }
            let text = format!("{}\n{}\n", serde_json::to_string(summary)?, serde_json::to_string(head)?);
            files.push((HEAD_FILE_NAME.into(), write_temporary_file(directory, text.as_bytes())?));
            Ok(files)
        })?;
        // A writer that has already lost does not disturb the others.
        if self.read_summary()? != expected {
            return Ok(false);
        }
        let own_names = HashSet::<_>::from_iter(files.iter().filter_map(|(_, path)| path.file_name()));
        self.access_file(PENDING_DIRECTORY_NAME, |directory| {
            for entry in Vec::from_iter(fs::read_dir(directory)?) {
                let name = entry?.file_name();
                if !own_names.contains(&*name) {
                    check_existence(fs::remove_file(directory.join(name)))?;
                }
            }
            Ok(())
        })?;
        if self.read_summary()? != expected {
            return Ok(false);
        }
        let file_count = files.len();
        for (index, (name, temporary_path)) in files.into_iter().enumerate() {
            let rename_file = |path: &Path| {
                let is_renamed = check_existence(temporary_path.persist(path).map_err(Into::into))?;
                // The transitions share one sync, which shortens the time in which another writer can intervene.
                if index + 2 >= file_count { sync_path(&self.directory).map(|()| is_renamed) } else { Ok(is_renamed) }
            };
            if !self.access_file(&name, rename_file)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The transition into `epoch`.
    pub fn read_transition(&self, epoch: u64) -> Result<MembershipTransition, ClientError> {
        self.access_file(&format!("transition-{epoch}.json"), |path| Ok(serde_json::from_slice(&fs::read(path)?)?))
    }

    /// `None` if the record is missing or unreadable.
    pub fn read_trusted_record(&self, trusted: TrustedHeader) -> Option<TrustedRecord> {
        serde_json::from_slice(&fs::read(self.directory.join(format_trusted_name(trusted))).ok()?).ok()
    }

    pub fn write_trusted_record(&self, trusted: TrustedHeader, record: &TrustedRecord) -> Result<(), ClientError> {
        self.write_durably(&format_trusted_name(trusted), record).map(drop)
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

    /// Returns the path of the new file.
    pub fn write_conflict(&self, headers: &[CertifiedHeader; 2]) -> Result<PathBuf, ClientError> {
        let [first, second] = headers.each_ref().map(|certified| certified.header.compute_hash().to_string());
        let document = serde_json::json!({ "version": STATE_VERSION, "certified_headers": headers });
        self.write_durably(&format!("conflict-{first:.16}-{second:.16}.json"), &document)
    }

    fn write_durably(&self, name: &str, document: &impl Serialize) -> Result<PathBuf, ClientError> {
        self.access_file(name, |path| {
            replace_file(path, document)?.sync_all()?;
            sync_parent(path).map(|()| path.to_owned())
        })
    }
}
