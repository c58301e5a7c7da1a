//! The state of one transaction during its submission.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use qledger_types::{Hash, OrderId, Signature, Transaction, TransactionBody, TransactionId};
use tokio::sync::Notify;

use crate::bulks::{BulkScope, Signer};
use crate::evidence::Evidence;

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
    pub order: OrderId,
    pub body: TransactionBody,
    /// `None` for bytes that the caller has signed.
    pub signer: Option<Signer>,
    /// Set before its first request.
    pub signed_row: OnceLock<SignedRow>,
    /// Shared by the legs of a group. It is set once another body has a leg's key, so that no block executes the others.
    pub group_conflict: Option<Arc<OnceLock<()>>>,
    pub progress: Mutex<Progress>,
    /// Notified when its batch no longer sends it.
    pub closed: Notify,
}

pub(crate) struct SignedRow {
    /// `None` if the key has failed.
    pub signature: Option<Signature>,
    /// False in a bulk or group, where a refusal may be due to another transaction.
    pub is_single: bool,
    /// If set, a refusal ends its submission, and its call signs it again with this scope.
    pub retry_scope: Option<BulkScope>,
}

#[derive(Default)]
pub(crate) struct Progress {
    pub evidence: Option<Evidence>,
    pub sharing: Sharing,
}

impl Tracker {
    /// `body` must have version 4.
    pub fn new(chain_id: &Hash, body: TransactionBody, signer: Option<Signer>) -> Self {
        Self {
            id: body.compute_id(chain_id),
            order: body.get_order_id().expect("the body has version 4"),
            body,
            signer,
            signed_row: OnceLock::new(),
            group_conflict: None,
            progress: Mutex::default(),
            closed: Notify::new(),
        }
    }

    pub fn get_signer(&self) -> &Signer {
        self.signer.as_ref().expect("an unsigned transaction has a signer")
    }

    pub fn get_signed_row(&self) -> &SignedRow {
        self.signed_row.get().expect("signing precedes the first request")
    }

    pub fn build_transaction(&self) -> Transaction {
        let signature = self.get_signed_row().signature.expect("a transaction without a signature is not sent");
        Transaction { body: self.body, signature }
    }

    /// Whether the next transaction belongs to the same bulk or group.
    pub fn is_linked(&self) -> bool {
        self.build_transaction().is_linked()
    }

    /// Whether its signature also covers other calls' transactions, so that only its batch can send it.
    pub fn has_shared_signature(&self) -> bool {
        self.signed_row.get().is_some_and(|row| matches!(row.retry_scope, Some(BulkScope::Calls(_))))
    }

    pub fn is_open(&self) -> bool {
        let has_conflict = self.group_conflict.as_ref().is_some_and(|conflict| conflict.get().is_some());
        let progress = self.progress.lock();
        progress.evidence.is_none() && progress.sharing != Sharing::Detached && !has_conflict
    }
}
