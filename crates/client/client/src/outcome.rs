//! The outcome of an order, and the only functions that derive one from proofs (O7).

use std::fmt::Display;

use qledger_schema::{ErrorDetail, ReceiptView, is_named_by_hold};
use qledger_types::{Action, TransactionKind};

use crate::Payment;

/// The most leg indexes in one message.
const MAX_NAMED_LEGS: usize = 16;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TransactionOutcome {
    /// Settled or rejected, and proved. Another signing of the order may have produced the receipt.
    Executed(ReceiptView),
    /// This proved cancel has the order's key, so the order did not settle and never will.
    Cancelled(ReceiptView),
    /// The caller's error: an order with other fields or another creation time has used the reference, and may be paid.
    /// This is that order's proved receipt, or this order's `duplicate` receipt if no node supplied the other.
    Mismatch(ReceiptView),
    /// A verified proof of absence shows that the order was never executed, and never will be.
    Expired,
    /// The client's own check shows that these bytes are malformed or wrongly signed, so no block can execute them.
    Refused(ErrorDetail),
    /// It may have settled, or may yet. Send the same order again, or cancel it.
    /// A node's refusal has no proof, so it appears only as the `reason`.
    Unknown { reason: String },
}

impl TransactionOutcome {
    pub fn is_settled(&self) -> bool {
        matches!(self, Self::Executed(receipt) if receipt.reason.is_none())
    }

    /// Whether the order is proved to be rejected, cancelled or expired, so that a new order may pay the same debt.
    pub fn allows_new_order(&self) -> bool {
        matches!(self, Self::Executed(_) | Self::Cancelled(_) | Self::Expired) && !self.is_settled()
    }

    pub fn get_receipt(&self) -> Option<&ReceiptView> {
        match self {
            Self::Executed(receipt) | Self::Cancelled(receipt) | Self::Mismatch(receipt) => Some(receipt),
            Self::Expired | Self::Refused(_) | Self::Unknown { .. } => None,
        }
    }

    pub fn from_error(error: impl Display) -> Self {
        Self::Unknown { reason: format!("outcome unknown: {error}") }
    }
}

/// What is proved about one order.
#[derive(Debug, Clone, Default)]
pub struct OrderEvidence {
    /// Its own receipt (O5).
    pub receipt: Option<ReceiptView>,
    /// Whether it has a proof of absence (O6).
    pub is_absent: bool,
    /// A receipt with its sender and reference, but not its key (O8).
    pub other_receipt: Option<ReceiptView>,
    /// Whether an earlier rule version may have paid it.
    pub precedes_upgrade: bool,
    /// The action in the body of [`Self::get_result`], if that is known.
    pub receipt_action: Option<Action>,
    /// For a post or void that its hold names (W9): the hold's release, and then the post or void that caused it.
    pub release: Vec<ReceiptView>,
}

impl OrderEvidence {
    /// The own receipt, or the settlement of the same order under an earlier rule version.
    pub fn get_result(&self) -> Option<&ReceiptView> {
        let earlier = self.get_other_settlement().filter(|other| other.created_ms.is_none() && self.precedes_upgrade);
        self.receipt.as_ref().or(earlier)
    }

    /// Whether the order needs no further answer.
    pub fn is_final(&self) -> bool {
        self.is_absent || self.get_result().is_some()
    }

    pub(crate) fn get_other_settlement(&self) -> Option<&ReceiptView> {
        self.other_receipt.as_ref().filter(|other| is_settlement(other))
    }
}

/// A cancel settles too, but pays nothing.
pub(crate) fn is_settlement(receipt: &ReceiptView) -> bool {
    receipt.reason.is_none() && receipt.kind != TransactionKind::Cancel
}

/// The outcome of `payment`. The action [`Action::Cancel`] stands for an order whose fields are not known.
pub fn decide_outcome(payment: &Payment, evidence: &OrderEvidence) -> TransactionOutcome {
    let (action, receipt_action) = (payment.action, evidence.receipt_action);
    let release_fields = match if action == Action::Cancel { receipt_action } else { Some(action) } {
        Some(Action::Post { amount, .. }) => Some((TransactionKind::Post, amount)),
        Some(Action::Void { .. }) => Some((TransactionKind::Void, 0)),
        _ => None,
    };
    if let Some(first) = evidence.release.iter().find(|first| Some((first.kind, first.amount.0)) == release_fields) {
        return TransactionOutcome::Executed(first.clone());
    }
    let defer_to_hold = |cause: &str| {
        TransactionOutcome::from_error(format!(
            "this signing had no effect ({cause}), and no release of its hold is known. Post or void the hold again"
        ))
    };
    let Some(receipt) = evidence.get_result().cloned() else {
        return match evidence.get_other_settlement() {
            None if !evidence.is_absent => TransactionOutcome::from_error("the order has no known result"),
            Some(ReceiptView { from, reference, height, .. }) if !evidence.is_absent => {
                TransactionOutcome::from_error(format!(
                    "account {from} has paid reference {reference} under another creation time, in block {height}. This \
                     order is not sent again, and has a result once it is cancelled or has expired"
                ))
            }
            Some(other) => TransactionOutcome::Mismatch(other.clone()),
            None if is_named_by_hold(&payment.id.reference) && evidence.release.is_empty() => defer_to_hold("expired"),
            None => TransactionOutcome::Expired,
        };
    };
    let is_cancel = receipt.kind == TransactionKind::Cancel;
    let is_same_order =
        is_cancel || action == Action::Cancel || receipt_action.is_some_and(|first| action.is_retry_of(first));
    if receipt.is_duplicate() {
        TransactionOutcome::Mismatch(evidence.other_receipt.clone().unwrap_or(receipt))
    } else if !is_same_order && receipt_action.is_none() && receipt.kind == action.get_kind() {
        TransactionOutcome::from_error(format!(
            "the order has a result in block {}, whose transactions no listed node supplies",
            receipt.height
        ))
    } else if !is_same_order || receipt.get_payment_id() != payment.id {
        TransactionOutcome::Mismatch(receipt)
    } else if let Some(other) = evidence.get_other_settlement().filter(|_| is_cancel) {
        TransactionOutcome::Mismatch(other.clone())
    } else if receipt.defers_to_hold() && evidence.release.is_empty() {
        defer_to_hold(receipt.reason.as_deref().unwrap_or("cancelled"))
    } else if is_cancel {
        TransactionOutcome::Cancelled(receipt)
    } else {
        TransactionOutcome::Executed(receipt)
    }
}

/// The indexes of the legs that are neither cancelled nor expired.
pub(crate) fn list_unproved_legs(outcomes: &[TransactionOutcome]) -> Vec<usize> {
    let is_unpaid =
        |index: &usize| matches!(outcomes[*index], TransactionOutcome::Cancelled(_) | TransactionOutcome::Expired);
    (0..outcomes.len()).filter(|index| !is_unpaid(index)).collect()
}

/// Gives all `legs` of a group one result, although another group may have used some of their keys. If a leg is
/// `Executed`, `executed_group` holds the receipts of the group in which the first such leg was, or is empty.
pub fn decide_group(
    legs: &[Payment],
    outcomes: &[TransactionOutcome],
    executed_group: &[ReceiptView],
) -> Vec<TransactionOutcome> {
    use TransactionOutcome::{Cancelled, Executed, Expired, Mismatch};
    let find_outcome = |matches: fn(&&TransactionOutcome) -> bool| outcomes.iter().find(matches).cloned();
    let is_leg = |(leg, receipt): (&Payment, &ReceiptView)| {
        let has_equal_fields = matches!(leg.action, Action::Leg { to, amount, is_net, .. } if (Some(to), amount, is_net) == (receipt.to, receipt.amount.0, receipt.is_net));
        has_equal_fields && leg.id == receipt.get_payment_id() && !receipt.is_duplicate()
    };
    let outcome = match find_outcome(|outcome| matches!(outcome, Mismatch(_)))
        .or_else(|| find_outcome(|outcome| matches!(outcome, Executed(_))))
        .or_else(|| find_outcome(|outcome| matches!(outcome, Cancelled(_))))
        .or_else(|| find_outcome(|outcome| **outcome != Expired))
    {
        Some(Executed(first)) if executed_group.len() != legs.len() => TransactionOutcome::from_error(format!(
            "a leg was executed in block {}, whose receipts no listed node supplies",
            first.height
        )),
        Some(Executed(_)) if legs.iter().zip(executed_group).all(is_leg) => {
            return executed_group.iter().cloned().map(Executed).collect();
        }
        Some(Executed(first)) => Mismatch(first),
        Some(Cancelled(cancel)) => match list_unproved_legs(outcomes) {
            indexes if indexes.is_empty() => Cancelled(cancel),
            indexes => TransactionOutcome::from_error(format!(
                "account {} cancelled its leg in block {}, so this group can never settle. But another group with its \
                 reference may have paid {} of its legs, with the indexes {:?}{}. Repeat the call when every listed \
                 node answers, or after their senders have cancelled them or they have expired",
                cancel.from,
                cancel.height,
                indexes.len(),
                &indexes[..indexes.len().min(MAX_NAMED_LEGS)],
                if indexes.len() > MAX_NAMED_LEGS { " and others" } else { "" }
            )),
        },
        outcome => outcome.unwrap_or(Expired),
    };
    vec![outcome; legs.len()]
}
