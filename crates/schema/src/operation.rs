//! What a receipt's transaction did, where its kind alone would mislead (W4).

use qledger_types::TransactionKind;

use crate::{Frozen, ReceiptView, ReleaseCause};

impl ReceiptView {
    pub fn get_operation(&self) -> &'static str {
        match (self.frozen, self.cause) {
            (Some(Frozen { debits: false, credits: false }), _) => "unfreeze",
            (Some(Frozen { debits: true, credits: false }), _) => "freeze_debits_only",
            (Some(Frozen { debits: false, credits: true }), _) => "freeze_credits_only",
            (_, Some(ReleaseCause::Post)) => "release_on_post",
            (_, Some(ReleaseCause::Void)) => "release_on_void",
            (_, Some(ReleaseCause::Expiry)) => "release_on_expiry",
            _ => TransactionKind::get_name(self.kind),
        }
    }
}
