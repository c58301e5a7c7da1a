//! Batch ids that are displayed alike but have different bytes, and so different references (K22).
//!
//! An id is never normalized: earlier releases accepted every form, and their batches would be paid again.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use qledger_client::{CheckOptions, Payment, TransactionOutcome};

use super::batch::Registration;
use super::sender::Sender;
use super::unrecorded::allows_earlier_releases;

/// Every release sends a marker for this many of a file's lowest senders.
const MARKED_SENDER_COUNT: usize = 16;

/// Two ids are equivalent if this returns the same text for both.
pub fn canonicalize_batch_id(batch_id: &str) -> String {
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

pub fn check_new_batch_id(batch_id: &str) -> Result<()> {
    let canonical_id = canonicalize_batch_id(batch_id);
    ensure!(
        canonical_id == batch_id,
        "--batch-id \"{}\" is ambiguous: it is displayed like \"{canonical_id}\", but has other code points, so each would \
         pay the file. Nothing was sent. Expected Unicode form NFC, ASCII spaces and hyphens, and no invisible \
         character such as a byte order mark",
        batch_id.escape_default()
    );
    Ok(())
}

pub fn describe_equivalent_id(batch_id: &str, used_id: &str) -> String {
    format!(
        "--batch-id \"{}\" is ambiguous: an existing batch has the id \"{}\", which is displayed alike. Nothing was \
         sent. Continue that batch with exactly its code points, and give a new batch a visibly different --batch-id",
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
