//! Transactions, receipts and their status as JSON.

use qledger_types::{
    AccountId, Action, Hash, Height, MalformedTransaction, NO_ACCOUNT, PublicKey, Receipt, Reference, Signature,
    Transaction, TransactionBody, TransactionId, TransactionKind,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, MerkleProof};

/// A signed transaction. The fields are those of E4 in `spec/execution.md`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactionRequest {
    pub version: u8,
    pub chain_id: Hash,
    pub kind: TransactionKind,
    pub from: AccountId,
    /// Only in a transfer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<AccountId>,
    /// Only when opening an account or rotating a key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_key: Option<PublicKey>,
    /// "0" in a key rotation.
    pub amount: Amount,
    pub expiry_height: Height,
    /// The latest block time at which it can settle, in Unix milliseconds; 0 means none.
    #[serde(default)]
    pub deadline_ms: u64,
    pub reference: Reference,
    pub key: PublicKey,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("a transfer needs `to` and no `new_key`; open_account and rotate_key need `new_key` and no `to`")]
pub struct TargetError;

impl TransactionRequest {
    pub fn from_transaction(chain_id: Hash, transaction: &Transaction) -> Result<Self, MalformedTransaction> {
        let body = &transaction.body;
        let (kind, to, new_key) = match body.parse_action()? {
            Action::Transfer { to, .. } => (TransactionKind::Transfer, Some(to), None),
            Action::OpenAccount { key, .. } => (TransactionKind::OpenAccount, None, Some(key)),
            Action::RotateKey { key } => (TransactionKind::RotateKey, None, Some(key)),
        };
        Ok(Self {
            version: body.version,
            chain_id,
            kind,
            from: body.from.get(),
            to,
            new_key,
            amount: Amount(body.amount.get()),
            expiry_height: body.expiry_height.get(),
            deadline_ms: body.deadline_ms.get(),
            reference: body.reference,
            key: body.key,
            signature: transaction.signature,
        })
    }

    /// The result may still be malformed (E4).
    pub fn to_transaction(&self) -> Result<Transaction, TargetError> {
        let amount = self.amount.0;
        let action = match (self.kind, self.to, self.new_key) {
            (TransactionKind::Transfer, Some(to), None) => Action::Transfer { to, amount },
            (TransactionKind::OpenAccount, None, Some(key)) => Action::OpenAccount { key, amount },
            (TransactionKind::RotateKey, None, Some(key)) => Action::RotateKey { key },
            _ => return Err(TargetError),
        };
        let body = TransactionBody {
            version: self.version,
            amount: amount.into(),
            deadline_ms: self.deadline_ms.into(),
            ..TransactionBody::new(self.from, self.key, action, self.reference, self.expiry_height)
        };
        Ok(Transaction { body, signature: self.signature })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransactionState {
    /// No terminal result yet. It does not say that any node holds the transaction.
    Pending,
    Settled,
    Rejected,
    Expired,
    /// This node lacks the history to know.
    Unknown,
}

/// A receipt (E12) and its position in the chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptView {
    pub id: TransactionId,
    pub height: Height,
    /// The index among the block's receipts.
    pub index: u32,
    /// `settled` or `rejected`.
    pub status: TransactionState,
    /// Why it was rejected: a name of E9.
    pub reason: Option<String>,
    pub kind: TransactionKind,
    pub reference: Reference,
    pub from: AccountId,
    pub to: Option<AccountId>,
    pub amount: Amount,
    pub from_balance: Amount,
    pub from_entry_count: u64,
    pub to_balance: Amount,
    pub to_entry_count: u64,
}

impl ReceiptView {
    pub fn new(height: Height, index: u32, receipt: &Receipt) -> Self {
        Self {
            id: receipt.id,
            height,
            index,
            status: if receipt.is_settled() { TransactionState::Settled } else { TransactionState::Rejected },
            reason: receipt.get_rejection_reason().map(String::from),
            // A body of any other kind is skipped without a receipt (E7).
            kind: TransactionKind::from_code(receipt.kind).unwrap_or(TransactionKind::Transfer),
            reference: receipt.reference,
            from: receipt.from.get(),
            to: Some(receipt.to.get()).filter(|to| *to != NO_ACCOUNT),
            amount: Amount(receipt.amount.get()),
            from_balance: Amount(receipt.from_balance.get()),
            from_entry_count: receipt.from_entry_count.get(),
            to_balance: Amount(receipt.to_balance.get()),
            to_entry_count: receipt.to_entry_count.get(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionStatus {
    pub id: TransactionId,
    pub status: TransactionState,
    /// The node's finalized height. The receipt has its own.
    pub height: Height,
    pub receipt: Option<ReceiptView>,
    /// Leads from the receipt to the `receipts_root` of its block. Present with `proof=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<MerkleProof>,
}
