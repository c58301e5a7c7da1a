//! Matches the rows of a payment file, which may have been edited, with the attempts of earlier runs.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail};
use qledger_types::Hash;

use super::input::{Payment, PaymentRow};
use super::journal::{Attempt, Journal};

pub const JOURNAL_SUFFIX: &str = ".pay-journal";

/// Returns the index of each row's current attempt. Equal rows are separate payments.
///
/// A payment that may have settled must still be in the file: an edited row cannot be told from a new one.
pub fn match_attempts(rows: &[PaymentRow], attempts: &[Attempt]) -> Result<Vec<Option<usize>>> {
    let replaced: HashSet<_> = attempts.iter().filter_map(|attempt| attempt.replaced_index).collect();
    let mut indexes: Vec<_> = (0..attempts.len()).rev().filter(|index| !replaced.contains(index)).collect();
    // Rows take attempts from the end of each list, so those that may have settled are matched first.
    indexes.sort_by_key(|index| attempts[*index].may_have_settled());
    let mut unmatched = HashMap::<&Payment, Vec<usize>>::with_capacity(indexes.len());
    indexes.into_iter().for_each(|index| unmatched.entry(&attempts[index].payment).or_default().push(index));

    let matches = rows.iter().map(|row| unmatched.get_mut(&row.payment).and_then(Vec::pop)).collect();
    let missing: Vec<_> =
        unmatched.into_values().flatten().filter(|index| attempts[*index].may_have_settled()).collect();
    if let Some(first_index) = missing.iter().min() {
        bail!(
            "the file no longer has {} of the payments that an earlier run signed, and that settled or still may. The \
             first is: {}. Nothing was sent. Restore those rows, and put corrections and new batches in a file of \
             another name",
            missing.len(),
            attempts[*first_index].payment
        );
    }
    Ok(matches)
}

/// Catches a file that was saved under another name, and so lost its journal.
pub fn check_sibling_journals(journal_path: &Path, chain_id: Hash, rows: &[PaymentRow]) -> Result<()> {
    let mut lines = HashMap::new();
    for entry in std::fs::read_dir(journal_path.parent().context("the journal has no parent directory")?)? {
        let path = entry?.path();
        if path == journal_path || !path.to_string_lossy().ends_with(JOURNAL_SUFFIX) || path.metadata()?.len() == 0 {
            continue;
        }
        let name = path.display();
        let sibling = File::open(&path).map_err(Into::into).and_then(Journal::read_file);
        let sibling = sibling.with_context(|| format!("cannot compare with journal {name}; --new-batch skips that"))?;
        if sibling.get_chain_id() != chain_id {
            continue;
        }
        if lines.is_empty() {
            lines.extend(rows.iter().rev().map(|row| (&row.payment, row.line)));
        }
        let mut attempts = sibling.get_attempts().iter().filter(|attempt| attempt.may_have_settled());
        if let Some(line) = attempts.find_map(|attempt| lines.get(&attempt.payment)) {
            bail!(
                "line {line} equals a payment in {name}. Nothing was sent. If this file is a copy of that batch, add \
                 --journal {name}. To pay the same rows again, add --new-batch"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::journal::Resolution;
    use super::*;

    fn build_payment(amount: u64) -> Payment {
        Payment { from: 0, to: 1, amount, reference: String::new() }
    }

    #[test]
    fn rows_may_move_and_only_failed_rows_may_change() {
        let settled = Some(Resolution::Settled { height: 1, index: 0 });
        let expired = Some(Resolution::Expired);
        let attempts = [(5, expired.clone(), None), (5, settled, Some(0)), (6, None, None), (6, expired, None)].map(
            |(amount, resolution, replaced_index)| Attempt {
                payment: build_payment(amount),
                transaction_bytes: [0; 176],
                replaced_index,
                resolution,
            },
        );
        let match_amounts = |amounts: &[u64]| {
            let rows = amounts.iter().map(|amount| PaymentRow { line: 2, payment: build_payment(*amount) });
            match_attempts(&rows.collect::<Vec<_>>(), &attempts)
        };
        assert_eq!(match_amounts(&[6, 5, 5, 6, 7]).unwrap(), [Some(2), Some(1), None, Some(3), None]);
        assert_eq!(match_amounts(&[5, 6]).unwrap(), [Some(1), Some(2)]);
        assert!(match_amounts(&[5, 60]).unwrap_err().to_string().contains("amount 6,"));
        assert!(match_amounts(&[50, 6]).unwrap_err().to_string().contains("amount 5,"));
    }
}
