//! Verifies one group with the required verifiers, and bisects it if it fails (`spec/verifiers.md`).

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qledger_quorum::Verifiers;
use qledger_types::{
    Batch, BatchHeader, Hash, MAX_BATCH_TRANSACTIONS, Message, SignatureLibrary, SignedPayload, Transaction,
    check_unit, split_units,
};

use super::disagreements::Disagreements;
use super::{CheckResult, VerifierSetting, Work};
use crate::Interceptor;
use crate::metrics::Metrics;

/// Splitting eight ways instead of two bounds the cost of a job in which every signature is invalid.
const SPLIT_FACTOR: usize = 8;
const VERIFIERS: [Verifiers; 2] = [Verifiers::First, Verifiers::Second];

fn get_other(verifier: Verifiers) -> Verifiers {
    if verifier == Verifiers::First { Verifiers::Second } else { Verifiers::First }
}

pub struct Checker {
    chain_id: Hash,
    setting: VerifierSetting,
    interceptor: Arc<dyn Interceptor>,
    pub(super) batch_verifiers: Mutex<Verifiers>,
    pub(super) disagreements: Disagreements,
}

impl Checker {
    pub fn new(chain_id: Hash, setting: VerifierSetting, interceptor: Arc<dyn Interceptor>, metrics: &Metrics) -> Self {
        let batch_verifiers = Mutex::new(setting.select_intake_verifiers());
        let disagreements = Disagreements::new(metrics.verifier_disagreements.clone());
        Self { chain_id, setting, interceptor, batch_verifiers, disagreements }
    }

    pub(super) fn check_group(&self, group: &[&Work]) -> Vec<CheckResult> {
        let check_work = |work: &&Work| {
            check_form(work).map_or_else(|reason| self.assign_blame(work, reason), |()| CheckResult::Valid)
        };
        let mut results = Vec::from_iter(group.iter().map(check_work));
        let headers: Vec<_> = group.iter().map(|work| work.get_batch().map(build_header_payload)).collect();
        let (batch_verifiers, intake_verifiers) =
            (*self.batch_verifiers.lock(), self.setting.select_intake_verifiers());
        for verifier in VERIFIERS {
            let needs_check = |index: &usize| {
                let required = if headers[*index].is_some() { batch_verifiers } else { intake_verifiers };
                results[*index] == CheckResult::Valid && required.includes(verifier)
            };
            let unchecked = Vec::from_iter((0..group.len()).filter(needs_check));
            let is_valid = |indexes: &[usize]| {
                let transactions = indexes.iter().flat_map(|index| group[*index].get_transactions());
                self.run_verifier(verifier, transactions, indexes.iter().flat_map(|index| &headers[*index]))
            };
            for position in find_invalid(&unchecked, &is_valid) {
                let index = unchecked[position];
                results[index] = self.classify_rejection(verifier, group[index], headers[index].as_ref());
            }
        }
        results
    }

    /// `verifier` is `First` or `Second`.
    fn run_verifier<'a>(
        &self,
        verifier: Verifiers,
        transactions: impl IntoIterator<Item = &'a Transaction>,
        headers: impl IntoIterator<Item = &'a SignedPayload>,
    ) -> bool {
        let library =
            if verifier == Verifiers::First { SignatureLibrary::Builtin } else { SignatureLibrary::Independent };
        self.interceptor.verify_signatures(
            library,
            &self.chain_id,
            &Vec::from_iter(transactions),
            &Vec::from_iter(headers),
        )
    }

    /// SV5: an honest peer may have accepted `work` with the other verifier.
    fn classify_rejection(&self, rejecting: Verifiers, work: &Work, header: Option<&SignedPayload>) -> CheckResult {
        // The search for the invalid signatures of intake reports a disagreement.
        if matches!(work, Work::Intake { .. }) {
            return CheckResult::InvalidIntake;
        }
        if !self.run_verifier(get_other(rejecting), work.get_transactions(), header) {
            return self.assign_blame(work, "a transaction's signature is invalid".into());
        }
        self.record_disagreement(rejecting, work.get_transactions(), work.get_batch());
        CheckResult::Disputed
    }

    fn record_disagreement(&self, rejecting: Verifiers, transactions: &[Transaction], batch: Option<&Batch>) {
        // An operator that has chosen one verifier knows that the other is faulty.
        if self.setting.select_intake_verifiers() != Verifiers::Both {
            return;
        }
        self.disagreements.record_disagreement(|| {
            let rejected = split_units(transactions).collect::<Vec<_>>();
            let is_valid = |units: &[&[Transaction]]| self.run_verifier(rejecting, units.iter().copied().flatten(), []);
            let subject = find_first_invalid(&rejected, &is_valid).and_then(|unit| unit.last()).map_or_else(
                || "a batch header or a combination of signatures".into(),
                |signed| {
                    let id = signed.body.compute_id(&self.chain_id);
                    format!("signature {} by key {} of transaction {id}", signed.signature, signed.body.key)
                },
            );
            let location = batch.map(Batch::get_header).map_or(String::new(), |header| {
                format!(" in batch {} of lane {}", header.sequence, header.lane)
            });
            let (accepting, rejecting) = (get_other(rejecting).get_name(), rejecting.get_name());
            format!(
                "the signature verifiers disagree: the {accepting} accepts and the {rejecting} rejects {subject}{location}. \
                 See docs/operating/halt-runbook.md#the-signature-verifiers-disagree"
            )
        });
    }

    pub(super) fn verify_header(&self, batch: &Batch) -> bool {
        self.setting.select_vote_library().verify_payloads(&self.chain_id, &[&build_header_payload(batch)])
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

    pub(super) fn find_invalid_transactions(&self, transactions: &[Transaction]) -> Vec<usize> {
        let locate_unit = |end: &mut usize, unit: &[Transaction]| Some(std::mem::replace(end, *end + unit.len())..*end);
        let mut units: Vec<_> = split_units(transactions).scan(0, locate_unit).collect();
        let (required, mut invalid_indexes) = (self.setting.select_intake_verifiers(), Vec::new());
        for verifier in VERIFIERS.into_iter().filter(|verifier| required.includes(*verifier)) {
            let is_valid = |part: &[Range<usize>]| {
                self.run_verifier(verifier, part.iter().flat_map(|unit| &transactions[unit.clone()]), [])
            };
            for position in find_invalid(&units, &is_valid).into_iter().rev() {
                let unit = units.remove(position);
                if self.run_verifier(get_other(verifier), &transactions[unit.clone()], []) {
                    self.record_disagreement(verifier, &transactions[unit.clone()], None);
                }
                invalid_indexes.extend(unit);
            }
        }
        invalid_indexes.sort_unstable();
        invalid_indexes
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

/// Costs about two checks of `items`, however many are invalid.
fn find_first_invalid<'a, T>(items: &'a [T], is_valid: &impl Fn(&[T]) -> bool) -> Option<&'a T> {
    match items.chunks(items.len().div_ceil(SPLIT_FACTOR).max(1)).find(|part| !is_valid(part))? {
        [item] => Some(item),
        part => find_first_invalid(part, is_valid),
    }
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
