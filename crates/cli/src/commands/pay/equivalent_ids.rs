//! Batch ids that are displayed alike but have different bytes, and so different references (K22).
//!
//! An id is never normalized: earlier releases accepted every form, and their batches would be paid again.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use qledger_client::{CheckOptions, Payment, TransactionOutcome};
use qledger_types::Hash;

use super::batch::Registration;
use super::journal::Journal;
use super::location::{get_default_path, has_journal};
use super::sender::Sender;
use super::unrecorded::allows_earlier_releases;

/// Every release sends a marker for this many of a file's lowest senders.
const MARKED_SENDER_COUNT: usize = 16;

fn canonicalize_batch_id(batch_id: &str) -> String {
    let ignorable_set = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let map_character = |character: char| match character {
        '\u{2010}'..='\u{2013}' | '\u{2212}' => Some('-'),
        _ if character.is_whitespace() => Some(' '),
        _ if character.is_control() || ignorable_set.contains(character) => None,
        _ => Some(character),
    };
    let visible_text: String = batch_id.chars().filter_map(map_character).collect();
    ComposingNormalizerBorrowed::new_nfc().normalize(visible_text.trim()).into()
}

fn are_ids_equivalent(first_id: &str, second_id: &str) -> bool {
    canonicalize_batch_id(first_id) == canonicalize_batch_id(second_id)
}

pub fn check_new_batch_id(batch_id: &str) -> Result<()> {
    let canonical_id = canonicalize_batch_id(batch_id);
    ensure!(
        !canonical_id.is_empty(),
        "--batch-id \"{}\" has no visible character, expected at least one. Nothing was sent",
        batch_id.escape_default()
    );
    ensure!(
        canonical_id == batch_id,
        "--batch-id \"{}\" is ambiguous: it is displayed like \"{canonical_id}\", but has other code points, so each would \
         pay the file. Nothing was sent. Expected Unicode form NFC, ASCII spaces and hyphens, and no invisible \
         character such as a byte order mark",
        batch_id.escape_default()
    );
    Ok(())
}

/// The default journals in `directory`, or the links of a state directory. An unreadable directory has none.
fn list_journal_paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let paths = directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| *path == get_default_path(&path.with_extension("")))
}

/// Returns whether a journal at `own_path` or in `directories` has attempts under exactly `batch_id`. If none has, it
/// fails if one has attempts under an equivalent id. A `chain_id` excludes the journals of other chains.
pub fn check_journaled_ids(
    own_path: &Path,
    directories: &[&Path],
    chain_id: Option<Hash>,
    batch_id: &str,
) -> Result<bool> {
    let other_paths: BTreeSet<PathBuf> = directories.iter().flat_map(|path| list_journal_paths(path)).collect();
    let mut conflict = None;
    for path in std::iter::once(own_path).chain(other_paths.iter().map(PathBuf::as_path)) {
        let read_until = |is_sufficient| {
            has_journal(path).then(|| Journal::read_until(File::open(path).ok()?, is_sufficient).ok()).flatten()
        };
        let Some(prefix) = read_until(|journal| journal.get_batch_id().is_some()).filter(|prefix| {
            chain_id.is_none_or(|chain_id| chain_id == prefix.get_chain_id())
                && prefix.get_batch_id().is_some_and(|id| are_ids_equivalent(id, batch_id))
        }) else {
            continue;
        };
        // A journal that is damaged after its id may have attempts.
        let journal = read_until(|_| false);
        match journal.as_ref().unwrap_or(&prefix).get_batch_id() {
            _ if journal.as_ref().is_some_and(|journal| journal.get_attempts().is_empty()) => {}
            Some(used_id) if used_id != batch_id => conflict = Some((path, describe_equivalent_id(batch_id, used_id))),
            _ if journal.is_some() => return Ok(true),
            _ => {}
        }
    }
    match conflict {
        Some((path, message)) => bail!("{message}. The existing batch has the journal {}", path.display()),
        None => Ok(false),
    }
}

/// The checks of `batch_id` that need no network.
pub fn check_id_offline(input_path: &Path, journal_path: &Path, batch_id: &str) -> Result<()> {
    let directories = Vec::from_iter([input_path, journal_path].into_iter().filter_map(Path::parent));
    if check_journaled_ids(journal_path, &directories, None, batch_id)? {
        return Ok(());
    }
    check_new_batch_id(batch_id).context("only an existing batch can have this id")
}

fn describe_equivalent_id(batch_id: &str, used_id: &str) -> String {
    format!(
        "--batch-id \"{}\" is ambiguous: an existing batch has the id \"{}\", which is displayed alike. Nothing was \
         sent. A file that was already sent needs exactly the code points of its first --batch-id, because any other id \
         pays it again. Only a batch that was never sent may get a visibly different --batch-id",
        batch_id.escape_default(),
        used_id.escape_default()
    )
}

/// The ledger has only hashes of ids, so a lookup can cover only the forms that common tools produce.
fn list_equivalent_ids(batch_id: &str) -> BTreeSet<String> {
    let canonical_id = canonicalize_batch_id(batch_id);
    let decomposed_id = DecomposingNormalizerBorrowed::new_nfd().normalize(&canonical_id).into_owned();
    [canonical_id.replace(' ', "\u{a0}"), canonical_id.replace(" - ", " \u{2013} "), decomposed_id, canonical_id]
        .into_iter()
        .flat_map(|id| [format!("\u{feff}{id}"), id])
        .filter(|id| id != batch_id)
        .collect()
}

impl Sender {
    /// Fails if a sender has the marker of a batch with an equivalent id, which an earlier release may have accepted.
    pub async fn check_equivalent_ids(&self, registration: &Registration) -> Result<()> {
        if !allows_earlier_releases(&self.client.get_window()?) {
            return Ok(());
        }
        let (unused_through, equivalent_ids) = (self.get_bound().await?, list_equivalent_ids(&self.batch_id));
        let senders = registration.get_senders().iter().take(MARKED_SENDER_COUNT);
        let (ids, mut markers): (Vec<_>, Vec<_>) = senders
            .flat_map(|from| equivalent_ids.iter().map(move |id| (*from, id)))
            .map(|(from, id)| (id, Payment { unused_through, ..registration.build_marker(from, id) }))
            .unzip();
        let outcomes = self.client.check_payments(&mut markers, CheckOptions::ALWAYS_LOOK_UP).await?;
        match ids.into_iter().zip(outcomes).find_map(|(id, outcome)| Some((id, outcome?))) {
            Some((_, TransactionOutcome::Unknown { reason })) => bail!(reason),
            Some((used_id, _)) => bail!(describe_equivalent_id(&self.batch_id, used_id)),
            None => Ok(()),
        }
    }
}
