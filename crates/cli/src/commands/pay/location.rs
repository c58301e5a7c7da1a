//! Finds the journal of a batch, and what else this machine has recorded about it.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qledger_types::{AccountId, Hash, HashTag, Reference};

use super::batch::RowId;
use super::input::PaymentRow;
use super::journal::Journal;
use crate::files::{check_version, read_json, replace_shared_file};

const EXTENSION: &str = "pay-journal";

pub fn get_default_path(input_path: &Path) -> PathBuf {
    input_path.with_added_extension(EXTENSION)
}

/// An empty file, such as a failed copy, is a lost journal.
pub fn has_journal(path: &Path) -> bool {
    path.metadata().is_ok_and(|metadata| metadata.len() > 0)
}

/// The default journals in `directory`, or the links of a state directory. An unreadable directory has none.
pub fn list_journal_paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let paths = directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| *path == get_default_path(&path.with_extension("")))
}

pub fn has_sender(senders: &BTreeSet<AccountId>, rows: &[PaymentRow]) -> bool {
    rows.iter().any(|row| senders.contains(&row.payment.from))
}

fn format_batch_name(batch_id: &str) -> String {
    format!("{}.{EXTENSION}", Reference::from(Hash::from_value(HashTag::BatchReference, &batch_id)))
}

/// `FILE.pay-journal` belongs to the first batch of that file name. Each later one has its own journal beside it.
pub fn find_journal(input_path: &Path, state_directory: &Path, batch_id: &str, rows: &[PaymentRow]) -> Result<PathBuf> {
    let (default_path, name) = (get_default_path(input_path), format_batch_name(batch_id));
    let batch_path = input_path.with_added_extension(&name);
    let own_path = match read_journal(&default_path)? {
        _ if has_journal(&batch_path) => batch_path,
        Some(journal) if journal.get_batch_id().is_some_and(|other_id| other_id != batch_id) => batch_path,
        Some(journal) if !journal.get_attempts().is_empty() => {
            if journal.get_batch_id().is_none() {
                check_unchanged(input_path, &default_path)?;
            }
            return Ok(default_path);
        }
        _ => default_path,
    };
    // A run that was refused leaves a journal without attempts, which must not hide the one that paid.
    let has_attempts = |path: &Path| {
        let journal = read_journal(path)?.filter(|journal| journal.get_batch_id() == Some(batch_id));
        anyhow::Ok(journal.is_some_and(|journal| !journal.get_attempts().is_empty()))
    };
    match state_directory.join(&name).canonicalize() {
        Ok(path) if path != own_path && !has_attempts(&own_path)? && has_attempts(&path)? => {
            let senders = read_journal(&path)?.as_ref().map(Journal::list_senders).unwrap_or_default();
            check_shared_sender(&senders, Some(&path), rows).map(|()| path)
        }
        _ => Ok(own_path),
    }
}

/// A file of other senders is either their own batch or a mistake. As a correction, it would close the journal's rows.
fn check_shared_sender(senders: &BTreeSet<AccountId>, journal_path: Option<&Path>, rows: &[PaymentRow]) -> Result<()> {
    ensure!(
        senders.is_empty() || has_sender(senders, rows),
        "this machine has used this batch id for another file, from the accounts {:?}. Nothing was sent. If this file \
         corrects that one, add --journal {}. If it was already sent under another --batch-id, use exactly that id, \
         because this one pays it again. Only if it is another sender's batch with no other id, name a new --journal",
        Vec::from_iter(senders.iter().take(16)),
        journal_path.map_or("with that file's journal".into(), Path::to_string_lossy)
    );
    Ok(())
}

/// Fails if this machine has used `batch_id` for a file without a sender of `rows`. Unlike [`find_journal`], it also
/// covers a journal that was moved, or whose link was replaced.
pub fn check_earlier_senders(state_directory: &Path, batch_id: &str, rows: &[PaymentRow]) -> Result<()> {
    // Earlier releases wrote only the link.
    for path in list_journal_paths(state_directory).filter_map(|path| path.canonicalize().ok()) {
        let prefix = File::open(&path)
            .ok()
            .and_then(|file| Journal::read_until(file, |journal| journal.get_batch_id().is_some()).ok());
        if prefix.is_some_and(|prefix| prefix.get_batch_id() == Some(batch_id))
            && let Some(journal) = read_journal(&path)?
        {
            check_shared_sender(&journal.list_senders(), Some(&path), rows)?;
        }
    }
    let Some(record) = SenderRecord::from_batch_id(state_directory, batch_id, &[]).read_stored()? else {
        return Ok(());
    };
    ensure!(
        !record.has_unknown_senders,
        "an earlier release has used this batch id on this machine, but no linked journal has its rows, so its senders \
         are unknown. Nothing was sent. If this file is a version of that batch, check --from, and add --journal with \
         that journal. Only if that run sent nothing, or this is another sender's batch, name a new --journal"
    );
    check_shared_sender(&record.senders, None, rows)
}

/// Creates the record of `batch_id` unless it exists. It must precede this run's journal and link, so that a link
/// without a record is always that of an earlier release.
pub fn create_sender_record(state_directory: &Path, batch_id: &str) -> Result<()> {
    let mut record = SenderRecord::from_batch_id(state_directory, batch_id, &[]);
    if record.path.try_exists()? {
        return Ok(());
    }
    let link_path = state_directory.join(format_batch_name(batch_id));
    if let Ok(target) = link_path.read_link() {
        let journal = read_journal(&target).ok().flatten().filter(|journal| journal.get_batch_id() == Some(batch_id));
        record.senders = journal.as_ref().map(Journal::list_senders).unwrap_or_default();
        // A journal without attempts may have replaced the one that paid, or its link.
        record.has_unknown_senders = record.senders.is_empty();
    }
    record.save_senders()
}

fn read_journal(path: &Path) -> Result<Option<Journal>> {
    let journal = has_journal(path).then(|| Journal::read_file(File::open(path)?));
    journal.transpose().with_context(|| format!("cannot use journal {}", path.display()))
}

/// A journal without a batch id describes only the file that its last run read. A newer one may be the next batch.
fn check_unchanged(input_path: &Path, journal_path: &Path) -> Result<()> {
    let (input, journal, name) = (input_path.metadata()?, journal_path.metadata()?, journal_path.display());
    ensure!(
        (input.ctime(), input.ctime_nsec()) <= (journal.mtime(), journal.mtime_nsec()),
        "{name} has no batch id, and the payment file was written after it. Nothing was sent. If this is the batch \
         of that journal, add --journal {name}. If it is a new batch, move that journal and its result file away"
    );
    Ok(())
}

/// The readable journals that [`link_journal`] has linked, one at a time.
pub fn read_linked_journals(state_directory: &Path) -> impl Iterator<Item = Journal> {
    list_journal_paths(state_directory).filter_map(|path| read_journal(&path).ok()?)
}

/// Lets a copy of the file elsewhere on this machine find the journal.
pub fn link_journal(journal_path: &Path, state_directory: &Path, batch_id: &str) -> Result<()> {
    let link_path = state_directory.join(format_batch_name(batch_id));
    match link_path.read_link() {
        Ok(target) if target == journal_path => return Ok(()),
        // The previous journal may be the only one with attempts, which the check of equivalent ids must still find.
        Ok(target) => {
            let digest = Hash::from_value(HashTag::BatchReference, &(batch_id, target.as_os_str().as_encoded_bytes()));
            replace_link(&state_directory.join(format!("{}.{EXTENSION}", Reference::from(digest))), &target)?;
        }
        Err(_) => {}
    }
    replace_link(&link_path, journal_path)
}

fn replace_link(link_path: &Path, target: &Path) -> Result<()> {
    let directory = link_path.parent().context("link_path has no parent directory")?;
    let create_link = |path: &Path| std::os::unix::fs::symlink(target, path);
    tempfile::Builder::new().make_in(directory, create_link)?.persist(link_path)?;
    Ok(qledger_files::sync_parent(link_path)?)
}

/// The senders with which this machine first sent a batch. The ledger finds a batch only by its sender.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct SenderRecord {
    #[serde(skip)]
    path: PathBuf,
    version: u32,
    senders: BTreeSet<AccountId>,
    /// An earlier release has linked a journal of the batch, which is lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_unknown_senders: bool,
}

impl SenderRecord {
    pub fn new(state_directory: &Path, batch_id: &str, rows: &[RowId]) -> Self {
        let mut credits = Vec::from_iter(rows.iter().map(|row| (row.to, row.amount)));
        credits.sort_unstable();
        let name = Reference::from(Hash::from_value(HashTag::BatchContent, &(batch_id, credits)));
        let senders = rows.iter().map(|row| row.from).collect();
        Self {
            path: state_directory.join(format!("batch-{name}.json")),
            version: 1,
            senders,
            has_unknown_senders: false,
        }
    }

    /// A record that every file of the batch finds, whatever its recipients and amounts.
    pub fn from_batch_id(state_directory: &Path, batch_id: &str, rows: &[RowId]) -> Self {
        Self { senders: rows.iter().map(|row| row.from).collect(), ..Self::new(state_directory, batch_id, &[]) }
    }

    fn read_stored(&self) -> Result<Option<Self>> {
        if !self.path.try_exists()? {
            return Ok(None);
        }
        let stored: Self = read_json(&self.path)?;
        check_version(&self.path, stored.version, self.version)?;
        Ok(Some(stored))
    }

    pub fn check_senders(&self) -> Result<()> {
        let Some(Self { senders: stored_senders, .. }) = self.read_stored()? else { return Ok(()) };
        ensure!(
            stored_senders == self.senders,
            "this batch id was already used for the same recipients and amounts, from the accounts {:?}. Correct the \
             sender, or give a new batch a new --batch-id",
            Vec::from_iter(stored_senders.iter().take(16))
        );
        Ok(())
    }

    pub fn save_senders(&self) -> Result<()> {
        let result = replace_shared_file(&self.path, &serde_json::to_vec(self)?);
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }
}
