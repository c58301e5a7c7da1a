//! Batch ids that differ only in case or are displayed alike. They have different references (K22).
//!
//! An id is never normalized: earlier releases accepted every form, and their batches would be paid again.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use qledger_client::{CheckOptions, Client, Payment, TransactionOutcome};
use qledger_types::{AccountId, Hash, HashTag};

use super::attempt::Attempt;
use super::batch::Registration;
use super::input::PaymentRow;
use super::journal::Journal;
use super::location::{has_journal, has_sender, list_journal_paths};
use super::sender::Sender;
use super::unrecorded::allows_earlier_releases;
use crate::sending::SenderKeys;

/// Every release sends a marker for this many of a file's lowest senders.
const MARKED_SENDER_COUNT: usize = 16;
/// The top 24 bits of an id marker's `deadline_ms`. The other bits are a digest of the exact id.
const ID_MARKER_PREFIX: u64 = 0xff_fffe;
const ID_DIGEST_BITS: u32 = 40;

/// The ledger has no batch with exactly this id, and the id is refused for a new one.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct RefusedIdError(pub String);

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

/// The upper case expands letters such as `ß`, and the lower case of `İ` has a redundant dot.
fn fold_case(text: &str) -> String {
    text.to_lowercase().to_uppercase().to_lowercase().replace("i\u{307}", "i")
}

/// Replaces each non-ASCII character with its prototype of UTS #39. `batch-1` and `batch-l` stay distinct.
fn replace_confusables(text: &str) -> String {
    let replace_character =
        |character: char| match String::from_iter(unicode_security::skeleton(&character.to_string())) {
            _ if character.is_ascii() => character.to_string(),
            // UTS #39 merges sigma with omicron, and several Thai consonants, which their readers distinguish.
            _ if matches!(character, '\u{3c3}' | '\u{e01}'..='\u{e2e}') => character.to_string(),
            // The prototype of `I` is `l`.
            prototype if prototype == "l" && character.is_uppercase() => "I".into(),
            prototype => prototype,
        };
    text.chars().map(replace_character).collect()
}

/// Ids that share one of these forms are equivalent. A lower-case ASCII id is its own only form.
///
/// The cases of a letter can have different prototypes, as `N` and `v` for Greek nu, so no single form suffices.
fn list_folded_ids(batch_id: &str) -> BTreeSet<String> {
    let decomposed_id =
        DecomposingNormalizerBorrowed::new_nfkd().normalize(&canonicalize_batch_id(batch_id)).into_owned();
    [fold_case(&decomposed_id), decomposed_id]
        .iter()
        .map(|id| canonicalize_batch_id(&fold_case(&replace_confusables(id))))
        .collect()
}

fn are_ids_equivalent(first_id: &str, second_id: &str) -> bool {
    !list_folded_ids(first_id).is_disjoint(&list_folded_ids(second_id))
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

/// Returns whether the journal at `own_path`, or one in `directories` with a sender of `rows`, has attempts under exactly
/// `batch_id`. If none has, it fails if any has attempts under an equivalent id. A `chain_id` excludes the journals of
/// other chains. `is_named` is whether `--journal` gave `own_path`, which declares other senders' batches unrelated.
pub fn check_journaled_ids(
    own_path: &Path,
    is_named: bool,
    directories: &[&Path],
    chain_id: Option<Hash>,
    batch_id: &str,
    rows: &[PaymentRow],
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
            Some(used_id) if used_id != batch_id => {
                let may_be_related = journal.as_ref().is_none_or(|journal| is_related(journal, rows));
                if !is_named || path == own_path || may_be_related {
                    conflict = Some((path, describe_equivalent_id(batch_id, Some(used_id))));
                }
            }
            _ if journal
                .as_ref()
                .is_some_and(|journal| path == own_path || has_sender(&journal.list_senders(), rows)) =>
            {
                return Ok(true);
            }
            _ => {}
        }
    }
    match conflict {
        Some((path, message)) => bail!("{message}. The existing batch has the journal {}", path.display()),
        None => Ok(false),
    }
}

/// Whether `journal` has a sender of `rows`, or the recipient and amount of one, as after a wrong `--from`.
fn is_related(journal: &Journal, rows: &[PaymentRow]) -> bool {
    let credits: HashSet<_> = rows.iter().map(|row| (row.payment.to, row.payment.amount)).collect();
    let mut journaled_rows = journal.get_attempts().iter().map(Attempt::get_row);
    has_sender(&journal.list_senders(), rows) || journaled_rows.any(|row| credits.contains(&(row.to, row.amount)))
}

/// The checks of `batch_id` that need no network. `is_named` is whether `--journal` gave `journal_path`.
pub fn check_id_offline(
    input_path: &Path,
    journal_path: &Path,
    is_named: bool,
    client: Option<&Client>,
    batch_id: &str,
    rows: &[PaymentRow],
) -> Result<()> {
    let journal = File::open(journal_path).ok().and_then(|file| Journal::read_file(file).ok());
    if let Some(journal) = journal.as_ref().filter(|_| is_named) {
        journal.check_batch_id(batch_id).with_context(|| format!("cannot use journal {}", journal_path.display()))?;
    }
    let is_version_1 =
        journal.is_some_and(|journal| journal.get_batch_id().is_none() && !journal.get_attempts().is_empty());
    let directories = [input_path.parent(), journal_path.parent(), client.and_then(Client::get_state_directory)];
    let directories = Vec::from_iter(directories.into_iter().flatten());
    check_journaled_ids(journal_path, is_named, &directories, client.map(Client::get_chain_id), batch_id, rows)
        .and_then(|is_known| if is_known || is_version_1 { Ok(()) } else { check_new_batch_id(batch_id) })
        .context("only an existing batch can have this id, and --dry-run does not read the ledger")
}

/// `used_id` is `None` if only its hash is known.
fn describe_equivalent_id(batch_id: &str, used_id: Option<&str>) -> String {
    let used_id = used_id.map_or("another id".into(), |id| format!("the id \"{}\"", id.escape_default()));
    format!(
        "--batch-id \"{}\" is ambiguous: an existing batch has {used_id}, which differs only in case or is displayed \
         alike. No row was sent. A file that was already sent needs exactly the code points of its first --batch-id, \
         because any other id pays it again. Only a batch that was never sent may get a visibly different --batch-id",
        batch_id.escape_default()
    )
}

/// The ledger has only hashes of ids, so a lookup can cover only the forms that common tools produce.
fn list_equivalent_ids(batch_id: &str) -> BTreeSet<String> {
    let canonical_id = canonicalize_batch_id(batch_id);
    let decomposed_id = DecomposingNormalizerBorrowed::new_nfd().normalize(&canonical_id).into_owned();
    let (lower_case_id, upper_case_id) = (canonical_id.to_lowercase(), canonical_id.to_uppercase());
    let capitalized_id = upper_case_id.chars().take(1).chain(lower_case_id.chars().skip(1)).collect();
    [canonical_id.replace(' ', "\u{a0}"), canonical_id.replace(" - ", " \u{2013} "), decomposed_id, canonical_id]
        .into_iter()
        .flat_map(|id| [format!("\u{feff}{id}"), id])
        .chain([lower_case_id, upper_case_id, capitalized_id])
        .filter(|id| id != batch_id)
        .collect()
}

impl Sender {
    /// Fails if one of `senders` has the marker of an equivalent id, which an earlier release may have accepted.
    pub async fn check_equivalent_ids(&self, registration: &Registration, senders: &[AccountId]) -> Result<()> {
        if senders.is_empty() || !allows_earlier_releases(&self.client.get_window()?) {
            return Ok(());
        }
        let (unused_through, equivalent_ids) = (self.get_bound().await?, list_equivalent_ids(&self.batch_id));
        let senders = senders.iter().take(MARKED_SENDER_COUNT);
        let (ids, mut markers): (Vec<_>, Vec<_>) = senders
            .flat_map(|from| equivalent_ids.iter().map(move |id| (*from, id)))
            .map(|(from, id)| (id, Payment { unused_through, ..registration.build_marker(from, id) }))
            .unzip();
        let outcomes = self.client.check_payments(&mut markers, CheckOptions::ALWAYS_LOOK_UP).await?;
        for (used_id, outcome) in ids.into_iter().zip(outcomes) {
            match outcome {
                Some(TransactionOutcome::Unknown { reason }) => bail!(reason),
                // An id marker may be this batch's own, which `find_missing_id_markers` decides.
                Some(outcome) if !self.is_id_marker(&outcome).await? => {
                    bail!(RefusedIdError(describe_equivalent_id(&self.batch_id, Some(used_id))))
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The id markers that the ledger lacks. Each consumes the marker reference of a folded form of the id, so consensus
    /// admits one of several equivalent ids for each sender. Fails if another id has one of those references.
    pub async fn find_missing_id_markers(
        &self,
        registration: &Registration,
        senders: &[AccountId],
    ) -> Result<Vec<Payment>> {
        let hash = Hash::from_value(HashTag::BatchContent, &self.batch_id);
        let digest = u64::from_le_bytes(*hash.0.first_chunk().expect("a digest has 32 bytes"));
        let deadline_ms = (ID_MARKER_PREFIX << ID_DIGEST_BITS) | (digest % (1 << ID_DIGEST_BITS));
        let (unused_through, mut markers) = (self.get_bound().await?, Vec::new());
        for folded_id in list_folded_ids(&self.batch_id).iter().filter(|id| **id != self.batch_id) {
            let build_marker =
                |from: &_| Payment { unused_through, deadline_ms, ..registration.build_marker(*from, folded_id) };
            markers.extend(senders.iter().map(build_marker));
        }
        if markers.is_empty() {
            return Ok(markers);
        }
        let outcomes = self.client.check_payments(&mut markers, CheckOptions::ALWAYS_LOOK_UP).await?;
        outcomes.iter().flatten().try_for_each(|outcome| self.check_id_marker(outcome))?;
        Ok(markers
            .into_iter()
            .zip(outcomes)
            .filter_map(|(marker, outcome)| outcome.is_none().then_some(marker))
            .collect())
    }

    pub async fn send_id_markers(&self, markers: &[Payment], keys: &SenderKeys) -> Result<()> {
        let outcomes = self.client.send_payments(markers, &|from| keys.get_key(from)).await;
        outcomes.iter().try_for_each(|outcome| self.check_id_marker(outcome))
    }

    fn check_id_marker(&self, outcome: &TransactionOutcome) -> Result<()> {
        match outcome {
            TransactionOutcome::Cancelled(_) => Ok(()),
            TransactionOutcome::Unknown { reason } => bail!("cannot record --batch-id on the ledger: {reason}"),
            _ => bail!(RefusedIdError(describe_equivalent_id(&self.batch_id, None))),
        }
    }

    /// Fails if `outcome`, the result of this batch's own marker reference, is the id marker of an equivalent id.
    pub async fn check_own_reference(&self, outcome: &TransactionOutcome) -> Result<()> {
        ensure!(!self.is_id_marker(outcome).await?, RefusedIdError(describe_equivalent_id(&self.batch_id, None)));
        Ok(())
    }

    async fn is_id_marker(&self, outcome: &TransactionOutcome) -> Result<bool> {
        let TransactionOutcome::Mismatch(receipt) = outcome else { return Ok(false) };
        let bodies = self.client.get_bodies(&[(receipt.height, receipt.id)]).await?;
        Ok(bodies[&receipt.id].deadline_ms.get() >> ID_DIGEST_BITS == ID_MARKER_PREFIX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_equivalent_only_by_case_or_non_ascii_confusables() {
        for (first_id, second_id) in [
            ("payroll-01", "PayRoll-01"),
            ("payroll-01", "p\u{430}yroll-\u{ff10}1"),
            ("BILL", "\u{412}\u{406}LL"),
            ("nov", "no\u{3bd}"),
            ("\u{412}\u{41d}", "\u{432}\u{43d}"),
            ("Stra\u{df}e", "STRASSE"),
            ("\u{130}zmir", "izmir"),
            ("\u{39f}\u{3a3}", "\u{3bf}\u{3c2}"),
            ("a-\u{3a3}", "a-\u{3c3}"),
        ] {
            assert!(are_ids_equivalent(first_id, second_id), "{first_id} and {second_id}");
        }
        for (first_id, second_id) in [("a-1", "a-l"), ("a-I", "a-l"), ("a-n", "a-v"), ("l\u{f6}hne", "lohne")] {
            assert!(!are_ids_equivalent(first_id, second_id), "{first_id} and {second_id}");
        }
    }

    /// Such an id needs no id marker.
    #[test]
    fn lower_case_ascii_id_is_its_own_only_form() {
        let batch_id = String::from_iter(('!'..='~').filter(|character| !character.is_ascii_uppercase()));
        assert_eq!(list_folded_ids(&batch_id), BTreeSet::from([batch_id]));
    }
}
