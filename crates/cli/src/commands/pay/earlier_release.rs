//! Refuses a batch that an earlier release may have paid, whose rows had other references (O13).

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use qledger_types::{Hash, HashTag, PaymentId, Reference};

use super::batch::parse_id;
use super::old_journal::{OldJournal, derive_row_reference};
use super::run::Run;
use crate::sending::format_time;

const JOURNAL_EXTENSION: &str = "pay-journal";
/// Every new batch of an upgraded chain makes these lookups, and one receipt suffices.
const MAX_SAMPLED_ROWS: usize = 256;
const ADVICE: &str = "Find its unpaid rows with `qledger pay --print-journal` and the senders' statements, and pay only \
                      those in a new batch";

pub async fn check_new_batch(run: &Run, input_path: &Path, batch_id: &str, created_ms: u64) -> Result<()> {
    let Some(upgrade_ms) = run.client.get_upgrade_time_ms() else { return Ok(()) };
    ensure!(
        created_ms > upgrade_ms,
        "the batch was created before the upgrade to rule version 4 at {}, so an earlier release may have paid it. \
         {ADVICE}",
        format_time(upgrade_ms)
    );
    let id_forms = BTreeSet::from([batch_id.into(), batch_id.to_ascii_lowercase(), batch_id.to_ascii_uppercase()]);
    if let Some(path) = find_journal(run, input_path, batch_id, &id_forms) {
        bail!(
            "{} shows that an earlier release has sent this file. {ADVICE}. If the file is a new batch, move that journal",
            path.display()
        );
    }
    if let Some(receipt) = run.client.find_references(&list_payment_ids(run, &id_forms)).await?.iter().flatten().next()
    {
        let (from, height) = (receipt.from, receipt.height);
        bail!("an earlier release has used batch id {batch_id:?} for account {from}, in block {height}. {ADVICE}");
    }
    Ok(())
}

fn derive_marker_reference(batch_id: &str) -> Reference {
    Hash::from_value(HashTag::BatchReference, &batch_id).into()
}

/// Each sender's marker, and the first orders of some rows, which a node may still have after it has pruned the markers.
fn list_payment_ids(run: &Run, id_forms: &BTreeSet<String>) -> Vec<PaymentId> {
    let (senders, mut ids) = (run.list_senders(), Vec::new());
    for batch_id in id_forms {
        let reference = derive_marker_reference(batch_id);
        ids.extend(senders.iter().map(|&from| PaymentId { from, reference }));
        // From the last row, which is pruned last.
        for row in run.rows.iter().rev().step_by(run.rows.len().div_ceil(MAX_SAMPLED_ROWS)) {
            let reference = derive_row_reference(batch_id, (row.from, row.to, row.amount, 0), 0);
            ids.push(PaymentId { from: row.from, reference });
        }
    }
    ids
}

/// Earlier releases kept a journal beside the file, which may have been renamed since, and linked it in the state directory.
fn find_journal(run: &Run, input_path: &Path, batch_id: &str, id_forms: &BTreeSet<String>) -> Option<PathBuf> {
    let state_directory = run.client.get_state_directory();
    let format_link_name = |id: &String| format!("{}.{JOURNAL_EXTENSION}", derive_marker_reference(id));
    let mut link_paths = id_forms.iter().filter_map(|id| Some(state_directory?.join(format_link_name(id))));
    // The link's name identifies the batch, even if its journal is deleted.
    if let Some(path) = link_paths.find(|path| path.is_symlink()) {
        return Some(path);
    }
    let directories = input_path.parent().into_iter().chain(state_directory);
    let entries = directories.filter_map(|directory| directory.read_dir().ok()).flatten().flatten();
    let mut paths = entries.map(|entry| entry.path()).filter(|path| {
        path.extension().is_some_and(|extension| extension == JOURNAL_EXTENSION)
            && path.metadata().is_ok_and(|metadata| metadata.len() > 0)
    });
    paths.find(|path| {
        // `FILE.pay-journal`, or `FILE.HASH.pay-journal` for a later batch of that file name.
        let is_of_this_file = [path.with_extension(""), path.with_extension("").with_extension("")]
            .iter()
            .any(|file_path| file_path == input_path);
        OldJournal::read_file(path).map_or(is_of_this_file, |journal| {
            journal.has_attempts()
                && journal.chain_id == run.client.get_chain_id()
                && may_be_same_batch(journal.batch_id.as_deref(), batch_id, is_of_this_file)
        })
    })
}

/// The first release had no ids, and later ones accepted ids that a user can no longer give. Only the file name identifies
/// such a batch.
fn may_be_same_batch(journal_id: Option<&str>, batch_id: &str, is_of_this_file: bool) -> bool {
    let fold_id =
        |id: &str| Vec::from_iter(id.bytes().filter(u8::is_ascii_graphic).map(|byte| byte.to_ascii_lowercase()));
    journal_id.is_some_and(|id| fold_id(id) == fold_id(batch_id))
        || (is_of_this_file && journal_id.is_none_or(|id| parse_id(id).is_err()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn journal_matches_a_similar_id_anywhere_and_an_unusable_id_only_by_its_file() {
        for (journal_id, expected) in [
            (Some("Rent-01"), [true, true]),
            (Some("\u{feff}rent\u{200b}-01"), [true, true]),
            (Some("L\u{f6}hne-01"), [false, true]),
            (None, [false, true]),
            (Some("rent-02"), [false, false]),
        ] {
            let actual = [false, true].map(|is_of_this_file| may_be_same_batch(journal_id, "rent-01", is_of_this_file));
            assert_eq!(actual, expected, "{journal_id:?}");
        }
    }
}
