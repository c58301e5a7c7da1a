//! The state of one transaction during its submission.

use parking_lot::Mutex;
use qledger_types::{Transaction, TransactionId, TransactionKind};
use tokio::sync::Notify;

use crate::{Payment, TransactionOutcome};

/// Whose requests carry a transaction.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Sharing {
    /// Those of its own call.
    #[default]
    Exclusive,
    /// Those of a batch of calls.
    Shared,
    /// None: it has left its batch after a permanent refusal, so that its call gets an error of its own.
    Detached,
}

/// What is known so far about one transaction. The concurrent requests of one call share it.
pub(crate) struct Tracker {
    pub id: TransactionId,
    pub transaction: Transaction,
    /// False in a bulk or group, where a refusal may be due to another transaction.
    pub is_single: bool,
    /// Its caller can sign its bulk again without the other senders and kinds, so a refusal ends its submission.
    pub is_divisible: bool,
    /// Its caller can sign each row of its bulk alone. Markers must stay in one block (K22).
    pub is_isolatable: bool,
    pub progress: Mutex<Progress>,
    /// Notified when its batch no longer sends it.
    pub closed: Notify,
}

#[derive(Default)]
pub(crate) struct Progress {
    pub outcome: Option<TransactionOutcome>,
    /// Counts the reports of `expired` after the expiry height was certified.
    pub expiry_report_count: usize,
    pub history_refusal_count: usize,
    /// No node supplies a receipt, so the sender's statement must decide.
    pub needs_statement: bool,
    /// A node has answered with something other than `pending`.
    pub has_answer: bool,
    pub sharing: Sharing,
}

impl Tracker {
    pub fn is_open(&self) -> bool {
        let progress = self.progress.lock();
        progress.outcome.is_none() && !progress.needs_statement && progress.sharing != Sharing::Detached
    }

    /// The payment, if other bytes may have given it a result.
    pub fn get_undecided_payment(&self) -> Option<Payment> {
        let progress = self.progress.lock();
        let is_undecided = match &progress.outcome {
            Some(TransactionOutcome::Executed(receipt)) => {
                receipt.defers_to_reference() || (receipt.defers_to_hold() && receipt.kind != TransactionKind::Cancel)
            }
            Some(TransactionOutcome::Refused(_)) => false,
            _ => progress.has_answer,
        };
        is_undecided.then(|| Payment::from_body(&self.transaction.body)).flatten()
    }

    pub fn set_outcome(&self, outcome: TransactionOutcome) {
        self.progress.lock().outcome = Some(outcome);
    }
}
