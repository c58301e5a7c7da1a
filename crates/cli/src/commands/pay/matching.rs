//! Matches the rows of a payment file, which may have been edited, with the attempts of earlier runs.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail};

use super::attempt::Attempt;
use super::batch::RowId;

/// The index of each occurrence's current attempt.
///
/// Transactions of version 1 take the lowest free occurrences, those that may have settled first.
pub fn map_current_attempts(attempts: &[Attempt]) -> HashMap<RowId, usize> {
    let replaced: HashSet<_> = attempts.iter().filter_map(|attempt| attempt.replaced_index).collect();
    let (mut orders, mut transactions): (Vec<_>, Vec<_>) = (0..attempts.len())
        .filter(|index| !replaced.contains(index))
        .partition(|index| attempts[*index].get_order().is_some());
    // Of two attempts with one id, the map keeps the last.
    orders.sort_by_key(|&index| (attempts[index].may_have_settled(), Reverse(index)));
    transactions.sort_by_key(|index| !attempts[*index].may_have_settled());
    let mut indexes: HashMap<_, _> = orders.into_iter().map(|index| (attempts[index].get_row(), index)).collect();
    let mut last_rows = HashMap::new();
    for index in transactions {
        let row = last_rows.entry(attempts[index].get_row()).or_insert(attempts[index].get_row());
        while indexes.contains_key(row) {
            row.occurrence += 1;
        }
        indexes.insert(*row, index);
    }
    indexes
}

/// Returns the index of each row's current attempt. Equal rows are separate payments.
///
/// A payment that may have settled must still be in the file: an edited row cannot be told from a new one.
pub fn match_attempts(rows: &[RowId], attempts: &[Attempt]) -> Result<Vec<Option<usize>>> {
    let mut indexes = map_current_attempts(attempts);
    let matches = rows.iter().map(|row| indexes.remove(row)).collect();
    let missing: Vec<_> = indexes.into_values().filter(|index| attempts[*index].may_have_settled()).collect();
    if let Some(RowId { from, to, amount, .. }) = missing.iter().min().map(|index| attempts[*index].get_row()) {
        bail!(
            "the file no longer has {} of this batch's payments that settled or still may. The first is: from {from}, \
             to {to}, amount {amount}. Nothing was sent. Restore those rows, and give a new batch a new --batch-id",
            missing.len()
        );
    }
    Ok(matches)
}

/// The current attempts of the rows that the file no longer has, and that no marker of this journal has closed.
pub fn list_removed_attempts(rows: &[RowId], attempts: &[Attempt]) -> Result<Vec<usize>> {
    let superseded = attempts.iter().map(|attempt| attempt.replaced_index);
    let excluded: HashSet<_> = match_attempts(rows, attempts)?.into_iter().chain(superseded).flatten().collect();
    Ok((0..attempts.len()).filter(|index| !excluded.contains(index) && !attempts[*index].is_replaced()).collect())
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::super::attempt::{Request, Resolution};
    use super::*;

    fn build_row(amount: u64) -> RowId {
        RowId { from: 0, to: 1, amount, occurrence: 0 }
    }

    #[test]
    fn rows_may_move_and_only_failed_rows_may_change() {
        let settled = Some(Resolution::Settled { height: 1, index: 0 });
        let expired = Some(Resolution::Expired);
        let attempts = [(5, expired.clone(), None), (5, settled, Some(0)), (6, None, None), (6, expired, None)].map(
            |(amount, resolution, replaced_index)| {
                let request = Request::Version1(build_row(amount), Box::new(FromZeros::new_zeroed()));
                Attempt { resolution, ..Attempt::new(request, replaced_index) }
            },
        );
        let match_amounts = |amounts: &[u64]| {
            let count_earlier =
                |index: usize| amounts[..index].iter().filter(|other| **other == amounts[index]).count();
            let build_id =
                |index: usize| RowId { occurrence: count_earlier(index) as u32, ..build_row(amounts[index]) };
            match_attempts(&Vec::from_iter((0..amounts.len()).map(build_id)), &attempts)
        };
        assert_eq!(match_amounts(&[6, 5, 5, 6, 7]).unwrap(), [Some(2), Some(1), None, Some(3), None]);
        assert_eq!(match_amounts(&[5, 6]).unwrap(), [Some(1), Some(2)]);
        assert!(match_amounts(&[5, 60]).unwrap_err().to_string().contains("amount 6."));
        assert!(match_amounts(&[50, 6]).unwrap_err().to_string().contains("amount 5."));
    }
}
