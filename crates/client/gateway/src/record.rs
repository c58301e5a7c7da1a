//! What the journal keeps about one payment, and the one ledger order that belongs to it.

use qledger_client::{Payment, TransactionOutcome};
use qledger_schema::{ReceiptView, StatementEntry};
use qledger_types::{
    AccountId, Action, Hash, Height, OrderId, PaymentId, ReceiptPosition, Reference, TransactionId, TransactionKind,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

use crate::commitment::compute_message_hash;
use crate::fence::{Fence, is_fence, to_claimed_reference, to_payment_reference, truncate_to_second};
use crate::instruction::{Instruction, format_time};
use crate::journal::Debit;
use crate::offsetting::Offset;
use crate::reason::{self, Reason};

pub const OPEN_PAYMENT_INVARIANT: &str = "an open payment has a transfer and an order time";
const CANCEL_MESSAGE: &str = "the payer's bank cancelled the order";

/// Depends only on the payer's BIC of 8 characters and its id, so an altered resend competes with the original.
pub fn derive_reference(payer_bic: &str, id: &str) -> Reference {
    let digest = Sha256::digest(["qledger-gateway-reference-v1", payer_bic, id].join("\0"));
    to_payment_reference(Reference(std::array::from_fn(|index| digest[index])))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
}

impl Transfer {
    pub fn from_entry(account: AccountId, entry: &StatementEntry) -> Option<Self> {
        let counterparty =
            entry.counterparty.filter(|_| matches!(entry.kind, TransactionKind::Transfer | TransactionKind::Leg))?;
        let is_debit = entry.direction == qledger_schema::Direction::Debit;
        let (from, to) = if is_debit { (account, counterparty) } else { (counterparty, account) };
        Some(Self { from, to, amount: entry.amount.0 })
    }
}

/// Only `Submitted` signs, and a record enters it once. From then on, only a fence can replace its order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    AwaitingApproval,
    Queued,
    /// Being offered to the payee, or submitted to the ledger.
    Submitted,
    /// Another bank's payment that this bank has accepted.
    Accepted,
    /// Another bank's payment that this bank has refused. A lost journal may have accepted it, so the ledger decides it.
    Refused,
    Final,
}

impl Stage {
    pub fn is_incoming(self) -> bool {
        matches!(self, Self::Accepted | Self::Refused)
    }
}

/// Identifies a verified receipt, which `qledger receipt` turns into a proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerReceipt {
    #[schema(value_type = String)]
    pub transaction_id: TransactionId,
    pub height: Height,
    /// Among the block's receipts.
    pub index: u32,
    pub block_time: String,
}

impl LedgerReceipt {
    pub fn from_entry(entry: &StatementEntry) -> Self {
        Self {
            transaction_id: entry.id,
            height: entry.height,
            index: entry.index,
            block_time: format_time(entry.time_ms),
        }
    }
}

/// A settlement if it has no `reason`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    pub reason: Option<Reason>,
    pub receipt: Option<LedgerReceipt>,
}

impl Decision {
    /// `entry` is a transfer, a leg or a cancel.
    pub fn from_entry(entry: &StatementEntry) -> Self {
        let reason = (entry.kind == TransactionKind::Cancel).then(|| Reason::new(reason::CANCELLED, CANCEL_MESSAGE));
        Self { reason, receipt: Some(LedgerReceipt::from_entry(entry)) }
    }
}

/// The journal stores it as JSON, so a new field needs a default.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Record {
    pub reference: Reference,
    pub instruction: Instruction,
    pub payer_bic: String,
    /// This and `transfer` are absent if the directory refused the instruction.
    pub payee_bic: Option<String>,
    pub transfer: Option<Transfer>,
    /// The order's creation time: the bank's `created_at`, or for a held payment the time of its release marker.
    pub created_ms: u64,
    /// It was held, and `created_ms` is not yet the time of its release marker.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_marker: bool,
    #[serde(default, skip_serializing_if = "Fence::is_none")]
    pub fence: Fence,
    /// It was released for a net group.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offset: Option<Offset>,
    /// That of its message hash. Absent if the directory refused the instruction.
    pub salt: Option<Hash>,
    /// For a return, the receipt of its payment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returns: Option<ReceiptPosition>,
    /// For an incoming payment, the ids of the order and of the claimed order, which this gateway has derived from the offer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offered_transaction_ids: Option<[TransactionId; 2]>,
    /// The entry of a lost journal's transfer with its reference, accounts and amount. The message is not yet compared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unchecked_debit: Option<Box<StatementEntry>>,
    pub deadline_ms: Option<u64>,
    pub stage: Stage,
    /// When the record entered its stage.
    pub stage_time_ms: u64,
    /// The payer's gateway sends a cancel instead of the order, so that the ledger proves the rejection.
    pub cancel_reason: Option<Reason>,
    /// The name of the token that approved or declined it.
    pub approver: Option<String>,
    pub decision: Option<Decision>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Pending,
    Settled,
    Rejected,
}

#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct PaymentStatus {
    pub id: String,
    /// `settled` and `rejected` are final. A `pending` payment may have settled, or may yet.
    pub status: Status,
    pub stage: Stage,
    /// The reference of its ledger order, in which a fence may have set the last bit.
    #[schema(value_type = String)]
    pub reference: Reference,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<LedgerReceipt>,
}

impl PaymentStatus {
    pub fn new(id: &str, reference: Reference, stage: Stage, decision: Option<Decision>) -> Self {
        let (status, reason, receipt) = match decision {
            None => (Status::Pending, None, None),
            Some(Decision { reason: None, receipt }) => (Status::Settled, None, receipt),
            Some(Decision { reason, receipt }) => (Status::Rejected, reason, receipt),
        };
        Self { id: id.into(), status, stage, reference, reason, receipt }
    }
}

pub fn build_duplicate_reason() -> Reason {
    Reason::new(reason::DUPLICATE, "a payment with another amount, currency, payee or message has used this id")
}

/// `order` under its payment's reference, and under the claimed one.
pub fn list_order_variants(order: Payment) -> [Payment; 2] {
    [to_payment_reference, to_claimed_reference]
        .map(|convert| Payment { id: PaymentId { reference: convert(order.id.reference), ..order.id }, ..order })
}

impl Record {
    /// The only place that turns a payment into a ledger order. `None` if the directory refused it, or its time is unknown.
    pub fn build_order(&self) -> Option<Payment> {
        let Transfer { to, amount, .. } = self.transfer?;
        let action = Action::build_transfer(to, amount, compute_message_hash(self), self.returns);
        Some(Payment { action, ..self.build_plain_order()? })
    }

    /// The order without its message hash and link, for a leg, or a lookup that needs no body. It has the same key.
    pub fn build_plain_order(&self) -> Option<Payment> {
        let Transfer { from, to, amount } = self.transfer.filter(|_| !self.needs_marker)?;
        let order = Payment::new(from, self.get_order_reference(), Action::Transfer { to, amount });
        let created_at_ms = Some(truncate_to_second(self.created_ms));
        Some(Payment { created_at_ms, deadline_ms: self.deadline_ms.unwrap_or(0), ..order })
    }

    /// Whether `entry` is that of its order, or of that order's cancel.
    pub fn has_order_of(&self, (account, entry): &Debit) -> bool {
        let order = OrderId { from: *account, reference: entry.reference, created_ms: entry.id.get_created_ms() };
        self.build_plain_order().and_then(|own| own.get_order_id().ok()) == Some(order)
    }

    pub fn get_order_reference(&self) -> Reference {
        if self.fence == Fence::Claimed { to_claimed_reference(self.reference) } else { self.reference }
    }

    /// The plain order under the payment's reference, and the claimed one.
    pub fn list_possible_orders(&self) -> [Payment; 2] {
        list_order_variants(self.build_plain_order().expect(OPEN_PAYMENT_INVARIANT))
    }

    pub fn get_amount(&self) -> u128 {
        self.transfer.map_or(0, |transfer| transfer.amount.into())
    }

    pub fn build_status(&self) -> PaymentStatus {
        PaymentStatus::new(&self.instruction.id, self.reference, self.stage, self.decision.clone())
    }

    pub fn is_settled(&self) -> bool {
        self.decision.as_ref().is_some_and(|decision| decision.reason.is_none())
    }

    /// Whether it waits for an approver or for funds, and so has no order yet.
    pub fn is_held(&self) -> bool {
        matches!(self.stage, Stage::AwaitingApproval | Stage::Queued)
    }

    /// Its transfer, if that has settled or still can.
    pub fn get_payable_transfer(&self) -> Option<Transfer> {
        self.transfer.filter(|_| self.is_settled() || (self.decision.is_none() && self.cancel_reason.is_none()))
    }

    /// The reference of the payment that this one returns.
    pub fn derive_original_reference(&self) -> Option<Reference> {
        Some(derive_reference(self.payee_bic.as_ref()?, &self.instruction.return_of.as_ref()?.id))
    }

    pub fn set_decision(&mut self, decision: Decision) {
        (self.stage, self.decision) = (Stage::Final, Some(decision));
    }

    /// Takes the decision from a transfer or cancel with its reference, which the journal has lost. An entry has no
    /// message hash, so that of a matching transfer only becomes `unchecked_debit`.
    pub fn adopt_debit(&mut self, account: AccountId, entry: &StatementEntry) {
        let is_mismatch = self.transfer != Transfer::from_entry(account, entry);
        if entry.kind == TransactionKind::Transfer && !is_mismatch {
            self.unchecked_debit = Some(Box::new(entry.clone()));
            return;
        }
        let Decision { reason, receipt } = Decision::from_entry(entry);
        self.set_decision(Decision { reason: reason.or_else(|| is_mismatch.then(build_duplicate_reason)), receipt });
    }

    /// For a new record. A payer cancels the order, because a lost journal may have sent it. If the payment would be
    /// held, that order has the time of its release marker.
    pub fn refuse_payment(&mut self, reason: Reason) {
        self.needs_marker = self.is_held();
        self.stage = if self.stage.is_incoming() { Stage::Refused } else { Stage::Submitted };
        self.cancel_reason = Some(reason);
    }

    /// For a new record that has no order which the ledger could decide.
    pub fn reject_without_order(&mut self, reason: Reason) {
        self.set_decision(Decision { reason: Some(reason), receipt: None });
    }

    /// `Ok` for a settlement, and `None` if `outcome` proves nothing about this payment.
    pub fn interpret_outcome(&self, outcome: &TransactionOutcome) -> Option<Result<(), Reason>> {
        let build_unpaid =
            |code, message: &str| Some(Err(self.cancel_reason.clone().unwrap_or_else(|| Reason::new(code, message))));
        let Some(receipt @ ReceiptView { from, to, amount, kind, .. }) = outcome.get_receipt() else {
            let message = "the order expired: the ledger did not execute it within one lifetime of its creation time";
            return build_unpaid(reason::SETTLEMENT_TIMEOUT, message)
                .filter(|_| *outcome == TransactionOutcome::Expired);
        };
        // A receipt with another creation time is that of an earlier send, which a lost journal made.
        match kind {
            _ if receipt.is_duplicate() => None,
            _ if is_fence(*kind, receipt.id) => build_unpaid(
                reason::SETTLEMENT_TIMEOUT,
                "a fence has excluded the order: it was too old, or a send in another currency has used the id",
            ),
            TransactionKind::Cancel => build_unpaid(reason::CANCELLED, CANCEL_MESSAGE),
            TransactionKind::Transfer | TransactionKind::Leg
                if to.map(|to| Transfer { from: *from, to, amount: amount.0 }) == self.transfer =>
            {
                Some(receipt.reason.as_deref().map_or(Ok(()), |name| Err(Reason::from_rejection(name))))
            }
            _ => Some(Err(build_duplicate_reason())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reference_derivation_is_frozen() {
        assert_eq!(derive_reference("AAAADEFF", "pay-1").to_string(), "a6b79c51b33085681f7497fd9e72b3a4");
    }
}
