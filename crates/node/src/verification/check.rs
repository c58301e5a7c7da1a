//! Verifies one group, and bisects it if it fails.

use qledger_types::{
    Batch, BatchHeader, Hash, MAX_BATCH_TRANSACTIONS, Message, SignatureLibrary, SignedPayload, Transaction,
    check_unit, split_units,
};

use super::{CheckResult, Work};

/// Splitting eight ways instead of two bounds the cost of a job in which every signature is invalid.
const SPLIT_FACTOR: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Checker {
    pub chain_id: Hash,
    pub library: SignatureLibrary,
}

impl Checker {
    pub fn check_group(&self, group: &[&Work]) -> Vec<CheckResult> {
        let mut results = vec![CheckResult::Valid; group.len()];
        let mut well_formed = Vec::with_capacity(group.len());
        for (index, work) in group.iter().enumerate() {
            match check_form(work) {
                Ok(()) => well_formed.push(index),
                Err(reason) => results[index] = self.assign_blame(work, reason),
            }
        }
        let headers: Vec<_> = group.iter().map(|work| work.get_batch().map(build_header_payload)).collect();
        let is_valid = |indexes: &[usize]| {
            let transactions = indexes.iter().flat_map(|index| group[*index].get_transactions());
            self.library.verify_together(
                &self.chain_id,
                transactions,
                indexes.iter().flat_map(|index| &headers[*index]),
            )
        };
        for position in find_invalid(&well_formed, &is_valid) {
            let index = well_formed[position];
            results[index] = match group[index] {
                Work::Message { .. } => self.assign_blame(group[index], "a transaction's signature is invalid".into()),
                Work::Intake { .. } => CheckResult::InvalidIntake,
            };
        }
        results
    }

    pub fn verify_header(&self, batch: &Batch) -> bool {
        self.library.verify_payloads(&self.chain_id, &[&build_header_payload(batch)])
    }

    /// `reason` applies unless the header's signature is invalid. A relay has checked only that signature.
    fn assign_blame(&self, work: &Work, reason: String) -> CheckResult {
        let Some(batch) = work.get_batch() else { return CheckResult::InvalidMessage(reason) };
        let BatchHeader { lane, sequence, signer, .. } = batch.get_header().content;
        if !self.verify_header(batch) {
            CheckResult::InvalidMessage(format!("batch {sequence} of lane {lane} has an invalid signature"))
        } else if matches!(work, Work::Message { message: Message::RelayedBatch(_), .. }) {
            CheckResult::InvalidPayload(signer, reason)
        } else {
            CheckResult::InvalidMessage(reason)
        }
    }

    pub fn find_invalid_transactions(&self, transactions: &[Transaction]) -> Vec<usize> {
        let locate_unit = |end: &mut usize, unit: &[Transaction]| Some(std::mem::replace(end, *end + unit.len())..*end);
        let units: Vec<_> = split_units(transactions).scan(0, locate_unit).collect();
        let is_valid = |part: &[std::ops::Range<usize>]| {
            self.library.verify_transactions(&self.chain_id, part.iter().flat_map(|unit| &transactions[unit.clone()]))
        };
        find_invalid(&units, &is_valid).into_iter().flat_map(|index| units[index].clone()).collect()
    }
}

fn build_header_payload(batch: &Batch) -> SignedPayload {
    batch.get_header().build_payload(batch.get_header().signer)
}

/// Everything except signatures. The API checks the form of intake itself.
fn check_form(work: &Work) -> Result<(), String> {
    if matches!(work, Work::Intake { .. }) {
        return Ok(());
    }
    let transactions = work.get_transactions();
    if transactions.len() > MAX_BATCH_TRANSACTIONS {
        return Err(format!(
            "{} transactions in a message, expected at most {MAX_BATCH_TRANSACTIONS}",
            transactions.len()
        ));
    }
    split_units(transactions).try_for_each(check_unit).map_err(|error| error.to_string())
}

/// Returns the ascending indexes of the invalid items.
fn find_invalid<T>(items: &[T], is_valid: &impl Fn(&[T]) -> bool) -> Vec<usize> {
    if is_valid(items) { Vec::new() } else { split_invalid(items, is_valid) }
}

/// Like [`find_invalid`], for items that are known to include an invalid one.
fn split_invalid<T>(items: &[T], is_valid: &impl Fn(&[T]) -> bool) -> Vec<usize> {
    if items.len() <= 1 {
        return (0..items.len()).collect();
    }
    let part_length = items.len().div_ceil(SPLIT_FACTOR);
    let search_part = |(start, part)| find_invalid(part, is_valid).into_iter().map(move |index| start + index);
    (0..).step_by(part_length).zip(items.chunks(part_length)).flat_map(search_part).collect()
}
