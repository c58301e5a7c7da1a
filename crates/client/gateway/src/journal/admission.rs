//! Decides whether an id is new, and journals it. Nothing is signed or accepted before this has been committed.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use qledger_types::{AccountId, ReceiptPosition, Reference, TransactionKind};

use super::database::Database;
use super::entries::{Cursor, Debit};
use super::payments::{PaymentRow, encode_record};
use crate::error::{ErrorCode, GatewayError};
use crate::fence::{Fence, select_result};
use crate::instruction::format_time;
use crate::iso20022::find_instruction_id;
use crate::reason::{self, Reason};
use crate::record::{Record, Stage};

/// The journal's record of the id, which is the first one. A new record with an `unchecked_debit` is not yet journaled.
pub type Admission = Result<Record, GatewayError>;

/// A payment that may be new.
pub struct Candidate(Record, PaymentRow);

impl Candidate {
    pub fn new(record: Record) -> Self {
        let row = encode_record(&record);
        Self(record, row)
    }
}

/// What the journal must contain to show that an id that it lacks was never paid.
pub struct HistoryRequirement {
    pub account: AccountId,
    /// The highest entry number that this process knew at its start or has indexed since, or why it knows none.
    pub entry_number: Result<u64, String>,
    /// Whether `start_after_entry` omits some entries.
    pub is_partial: bool,
}

enum ReturnCheck {
    NoReturn,
    /// With the position of the original's receipt.
    Passed(ReceiptPosition),
    Refused(Reason),
    /// The answer depends on the result of a pending payment or return, so no final one is proved.
    Undecided(&'static str),
    /// It is too large if the lost returns with these entry numbers belong to its payment.
    MayExceed(Vec<u64>),
}

pub fn build_reuse_error(id: &str, cause: String) -> GatewayError {
    ErrorCode::IdReused.build_error(format!("id {id:?} belongs to a payment with another {cause}"))
}

fn build_wait_error(cause: &str) -> GatewayError {
    ErrorCode::Unavailable.build_error(format!("the gateway cannot yet exclude that this id was paid: {cause}"))
}

fn compare_with_first(first: &Record, candidate: &Record) -> Admission {
    let Some(field) = first.instruction.find_difference(&candidate.instruction) else { return Ok(first.clone()) };
    let status = format!("{:?}", first.build_status().status).to_lowercase();
    Err(build_reuse_error(&first.instruction.id, format!("{field}, which is {status}")))
}

/// The journal has lost the payment that `entry` settled or cancelled.
fn recover_decision(mut candidate: Record, (account, entry): &Debit) -> Result<Candidate, GatewayError> {
    // It is settled if the caller has compared the message.
    if !candidate.is_settled() {
        candidate.adopt_debit(*account, entry);
    }
    let error = build_reuse_error(&candidate.instruction.id, "amount or payee, which is settled".into());
    let is_match = candidate.is_settled() || candidate.unchecked_debit.is_some();
    (is_match || entry.kind == TransactionKind::Cancel).then(|| Candidate::new(candidate)).ok_or(error)
}

impl Database {
    /// Returns one admission for each of `candidates`, which are this bank's payments and other banks' offers.
    pub fn admit_records(
        &mut self,
        bic: &str,
        history: &[HistoryRequirement],
        candidates: Vec<Candidate>,
    ) -> Result<Vec<Admission>> {
        let offered_records = candidates.iter().map(|Candidate(record, _)| record);
        let mut records = self.load_records(offered_records.clone().map(|record| record.reference))?;
        let new_payments =
            offered_records.filter(|record| record.payer_bic == bic && !records.contains_key(&record.reference));
        let debits = self.list_debits(new_payments.map(|record| record.reference))?;
        let history_gap = self.find_history_gap(history)?;
        let (journal_time_ms, missing_marker) = (self.load_creation_time()?, self.describe_missing_marker(history)?);
        let is_fencing = self.is_fencing(history)?;
        let is_partial = history.iter().any(|requirement| requirement.is_partial);
        let (mut admissions, mut rows) = (Vec::<Admission>::new(), Vec::new());
        let (mut new_indexes, mut returned_amounts) = (HashMap::<_, usize>::new(), HashMap::new());
        let mut reoffered_references = HashSet::new();
        for Candidate(mut candidate, row) in candidates {
            let find_in_batch = || admissions[*new_indexes.get(&candidate.reference)?].as_ref().ok();
            if let Some(first) = records.get(&candidate.reference).or_else(find_in_batch) {
                let mut admission = compare_with_first(first, &candidate);
                if let Ok(record) = &mut admission
                    && record.stage.is_incoming()
                    && record.created_ms < candidate.created_ms
                {
                    if candidate.decision.is_some() {
                        // The later order is invalid. Its refusal does not decide the first one.
                        *record = candidate;
                    } else {
                        // The payer has lost its journal, and may now pay until the later order expires.
                        (record.created_ms, record.salt) = (candidate.created_ms, candidate.salt);
                        record.offered_transaction_ids = candidate.offered_transaction_ids;
                        records.insert(record.reference, record.clone());
                        reoffered_references.insert(record.reference);
                    }
                }
                admissions.push(admission);
                continue;
            }
            let is_outgoing = candidate.payer_bic == bic;
            let debits = debits.get(&candidate.reference);
            let admission = if let Some(debit) = debits.and_then(|debits| select_result(debits)) {
                recover_decision(candidate, debit)
            } else if let Some(gap) = history_gap.as_ref().filter(|_| is_outgoing) {
                Err(build_wait_error(gap))
            } else if is_outgoing && candidate.created_ms < journal_time_ms && (candidate.is_held() || is_partial) {
                // The statement may lack its entries, or it may have had an order without being held.
                Err(ErrorCode::CannotExclude.build_error(format!(
                    "created_at precedes the journal's start at {}, so this id may have an unknown order",
                    format_time(journal_time_ms)
                )))
            } else if let Some(cause) = missing_marker.as_ref().filter(|_| is_outgoing) {
                Err(build_wait_error(cause))
            } else {
                // For a held payment, its marker's adoption decides this.
                if candidate.stage == Stage::Submitted && (is_fencing || debits.is_some()) {
                    candidate.fence = Fence::Required;
                }
                match self.check_return(&candidate, &mut returned_amounts)? {
                    ReturnCheck::NoReturn if candidate.fence == Fence::Required => Ok(Candidate::new(candidate)),
                    ReturnCheck::NoReturn => Ok(Candidate(candidate, row)),
                    ReturnCheck::Passed(position) => {
                        Ok(Candidate::new(Record { returns: Some(position), ..candidate }))
                    }
                    ReturnCheck::Refused(reason) => {
                        candidate.refuse_payment(reason);
                        Ok(Candidate::new(candidate))
                    }
                    ReturnCheck::Undecided(cause) => {
                        Err(ErrorCode::Unavailable.build_error(format!("{cause} in this journal; resend the return")))
                    }
                    ReturnCheck::MayExceed(numbers) => Err(ErrorCode::CannotExclude.build_error(format!(
                        "the journal has lost {} returns that may belong to the payment in return_of, such as entry {}; \
                         resend those first",
                        numbers.len(),
                        numbers[0]
                    ))),
                }
            };
            let admission = admission.map(|Candidate(record, row)| {
                if record.unchecked_debit.is_none() {
                    new_indexes.insert(record.reference, admissions.len());
                    rows.push(row);
                }
                record
            });
            admissions.push(admission);
        }
        self.store_rows(&rows)?;
        self.store_records(reoffered_references.iter().map(|reference| &records[reference]))?;
        Ok(admissions)
    }

    fn load_creation_time(&mut self) -> Result<u64> {
        self.query_rows("SELECT created_ms FROM journal", &[])?[0][0].to_unsigned()
    }

    /// No order that an earlier journal has signed, or that a restore has removed from this one, has a later time.
    pub fn load_earlier_orders_end(&mut self) -> Result<u64> {
        self.query_rows("SELECT earlier_orders_end_ms FROM journal", &[])?[0][0].to_unsigned()
    }

    /// Whether such an order may still settle.
    pub fn is_fencing(&mut self, history: &[HistoryRequirement]) -> Result<bool> {
        let end_ms = self.load_earlier_orders_end()?;
        Ok(self.find_unexcluded_account(history, end_ms)?.is_some())
    }

    pub fn describe_missing_marker(&mut self, history: &[HistoryRequirement]) -> Result<Option<String>> {
        let account = self.find_unexcluded_account(history, 1)?;
        Ok(account.map(|account| format!("the journal is new, and has no journal marker of account {account}")))
    }

    fn find_unexcluded_account(&mut self, history: &[HistoryRequirement], time_ms: u64) -> Result<Option<AccountId>> {
        for HistoryRequirement { account, .. } in history {
            if self.load_cursor(*account, Cursor::EarlierOrdersExcluded)? < time_ms {
                return Ok(Some(*account));
            }
        }
        Ok(None)
    }

    pub fn find_history_gap(&mut self, history: &[HistoryRequirement]) -> Result<Option<String>> {
        for HistoryRequirement { account, entry_number, .. } in history {
            let indexed_number = self.load_cursor(*account, Cursor::IndexedEntry)?;
            match entry_number {
                Ok(required_number) if indexed_number >= *required_number => {}
                Ok(required_number) => {
                    return Ok(Some(format!(
                        "the journal has {indexed_number} of the {required_number} entries of account {account}"
                    )));
                }
                Err(cause) => return Ok(Some(format!("account {account}: {cause}"))),
            }
        }
        Ok(None)
    }

    /// Adds a valid return to `returned_amounts`, the totals by original payment in this transaction.
    fn check_return(
        &mut self,
        candidate: &Record,
        returned_amounts: &mut HashMap<Reference, u128>,
    ) -> Result<ReturnCheck> {
        let (Some(reference), Some(transfer)) =
            (candidate.derive_original_reference(), candidate.get_payable_transfer())
        else {
            return Ok(ReturnCheck::NoReturn);
        };
        // The answer must not reveal a payment to a third bank, or a held one, which its payee has not been offered.
        let original = self.load_record(reference)?.filter(|record| {
            let accounts = record.transfer.map(|original| (original.to, original.from));
            accounts == Some((transfer.from, transfer.to))
                && record.instruction.return_of.is_none()
                && !record.is_held()
        });
        if original.as_ref().is_some_and(|record| record.decision.is_none()) {
            return Ok(ReturnCheck::Undecided("the payment in return_of is still pending"));
        }
        let get_settlement = |record: Record| Some((record.instruction, record.transfer?, record.decision?.receipt?));
        let Some((instruction, original, receipt)) = original.filter(Record::is_settled).and_then(get_settlement)
        else {
            return Ok(ReturnCheck::Refused(Reason::new(
                reason::NO_ORIGINAL,
                "the journal has no settled payment with the id in return_of",
            )));
        };
        if let Some(name) = instruction.find_mismatched_identifier(
            find_instruction_id(&candidate.instruction).as_deref(),
            candidate.instruction.end_to_end_id.as_deref(),
            candidate.instruction.uetr.as_deref(),
        ) {
            let message = format!("the payment with the id in return_of does not have the return's {name}");
            return Ok(ReturnCheck::Refused(Reason::new(reason::NO_ORIGINAL, message)));
        }
        let position = ReceiptPosition { height: receipt.height, index: receipt.index };
        if candidate.stage == Stage::Accepted && candidate.returns != Some(position) {
            let message = format!("the return's order does not name the payment's receipt, {position}");
            return Ok(ReturnCheck::Refused(Reason::new(reason::NO_ORIGINAL, message)));
        }
        let returned_amount = match returned_amounts.get(&reference) {
            Some(amount) => *amount,
            None => self.sum_returns(reference)?,
        } + u128::from(transfer.amount);
        if returned_amount > original.amount.into() {
            // The offering gateway learns first that a return is rejected, and has counted those that are not.
            if candidate.stage == Stage::Accepted
                && self.sum_settled_returns(reference)? + u128::from(transfer.amount) <= original.amount.into()
            {
                return Ok(ReturnCheck::Undecided("another return of the payment in return_of is still pending"));
            }
            let message = format!(
                "the returns would total {returned_amount} minor units, but the payment has {}",
                original.amount
            );
            return Ok(ReturnCheck::Refused(Reason::new(reason::WRONG_AMOUNT, message)));
        }
        // An entry does not name the payment that it returns. Only this bank's own returns are debits.
        let mut lost_returns = self.list_lost_returns(transfer)?;
        lost_returns.retain(|entry| entry.height >= position.height);
        let lost_amount: u128 = lost_returns.iter().map(|entry| u128::from(entry.amount.0)).sum();
        if returned_amount + lost_amount > original.amount.into() {
            return Ok(ReturnCheck::MayExceed(lost_returns.iter().map(|entry| entry.entry).collect()));
        }
        returned_amounts.insert(reference, returned_amount);
        Ok(ReturnCheck::Passed(position))
    }
}
