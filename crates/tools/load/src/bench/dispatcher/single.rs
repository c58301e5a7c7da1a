//! Sends each row by its own call of the verifying client, which signs, routes and hedges it.

use std::sync::Arc;

use qledger_client::{Payment, TransactionOutcome};
use qledger_types::get_rejection_reason;

use super::Dispatcher;
use crate::bench::transfer::UNKNOWN_ID;
use crate::bench::{Execution, TransferResult};

impl Dispatcher {
    pub(super) fn start_payment(&mut self, row: usize) {
        let body = self.transfers[self.transfers[row].original_row].transaction.body;
        let payment = Payment::from_body(&body).expect("the signer builds well-formed transfers");
        (self.transfers[row].submission_count, self.transfers[row].is_awaited) = (1, true);
        self.counters.request_count += 1;
        let (run, returned_calls) = (self.run.clone(), self.returned_calls.clone());
        tokio::spawn(async move {
            let key = Arc::new(run.keys.get_key(payment.id.from));
            let outcome = run.payment_client.send_payment(&payment, key).await;
            returned_calls.lock().push((row, run.get_elapsed_us(), outcome));
        });
    }

    pub(super) fn record_returned_calls(&mut self) {
        let calls = std::mem::take(&mut *self.returned_calls.lock());
        calls.into_iter().for_each(|(row, returned_us, outcome)| self.record_call(row, returned_us, outcome));
    }

    fn record_call(&mut self, row: usize, returned_us: u64, outcome: TransactionOutcome) {
        let receipt = match outcome {
            TransactionOutcome::Executed(receipt) => receipt,
            TransactionOutcome::Expired => return self.record_result(row, TransferResult::Expired, None),
            outcome => {
                match outcome {
                    TransactionOutcome::Unknown { reason } => self.counters.last_error = Some(reason),
                    _ => self.run.record_violation(|| format!("the new payment of row {row} was {outcome:?}")),
                }
                self.counters.failed_request_count += 1;
                self.abandoned_count += 1;
                return;
            }
        };
        let original_row = self.transfers[row].original_row;
        let known_id = std::mem::replace(&mut self.transfers[original_row].id, receipt.id);
        if ![UNKNOWN_ID, receipt.id].contains(&known_id) {
            self.run.record_violation(|| format!("row {row} has the receipts of {known_id} and of {}", receipt.id));
        }
        let status = (0..=u8::MAX).find(|status| get_rejection_reason(*status) == receipt.reason.as_deref());
        let execution = Execution { height: receipt.height, index: receipt.index, status: status.unwrap_or(u8::MAX) };
        self.record_result(row, TransferResult::Executed(execution), None);
        self.transfers[row].resolved_us = returned_us;
    }
}
