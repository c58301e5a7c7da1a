//! The outcome of an order, and the only functions that derive one from receipts (K18).

use std::fmt::Display;

use qledger_schema::{ErrorDetail, ReceiptView};
use qledger_types::{Action, TransactionKind};

use crate::Payment;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TransactionOutcome {
    /// Settled or rejected, and proved. It is the order's first result, which another signing may have produced.
    Executed(ReceiptView),
    /// This proved cancel consumed the reference, so the payment did not settle and never will.
    Cancelled(ReceiptView),
    /// The caller's error: a payment with other fields consumed the reference. This is its proved receipt.
    Mismatch(ReceiptView),
    /// A body of version 1 that no reference links to another signing never settled, and never will (K19).
    Expired,
    /// The client's own check shows that these bytes are malformed or wrongly signed, so no block can execute them.
    Refused(ErrorDetail),
    /// It may have settled, or may yet. Send the same bytes or the same reference again, or cancel the reference.
    /// A node's refusal has no proof, so it appears only as the `reason`.
    Unknown { reason: String },
}

impl TransactionOutcome {
    pub fn is_settled(&self) -> bool {
        matches!(self, Self::Executed(receipt) if receipt.reason.is_none())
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

    /// The receipt that consumed the payment id, or else why the payment has no known result.
    pub(crate) fn into_payment_result(self) -> Result<ReceiptView, String> {
        match self {
            Self::Executed(receipt) | Self::Cancelled(receipt) | Self::Mismatch(receipt) => Ok(receipt),
            Self::Expired => Err("the transaction expired; send the payment again".into()),
            Self::Refused(detail) => Err(detail.to_string()),
            Self::Unknown { reason } => Err(reason),
        }
    }
}

/// The proved receipts that bear on one order.
#[derive(Clone, Copy, Default)]
pub struct OrderEvidence<'a> {
    /// The first result of its reference, or else the receipt of one signing.
    pub receipt: Option<&'a ReceiptView>,
    /// The action of the body of `receipt`, if that is known.
    pub receipt_action: Option<Action>,
    /// For a post or void that its hold names (W9): the hold's release, and then the post or void that caused it.
    pub release: &'a [ReceiptView],
}

/// The outcome of the order to do `action`. [`Action::Cancel`] stands for an order whose fields are not known.
pub fn decide_outcome(action: Action, evidence: OrderEvidence<'_>) -> TransactionOutcome {
    let OrderEvidence { receipt, receipt_action, release } = evidence;
    let release_fields = match if action == Action::Cancel { receipt_action } else { Some(action) } {
        Some(Action::Post { amount, .. }) => Some((TransactionKind::Post, amount)),
        Some(Action::Void { .. }) => Some((TransactionKind::Void, 0)),
        _ => None,
    };
    if let Some(first) = release.iter().find(|first| Some((first.kind, first.amount.0)) == release_fields) {
        return TransactionOutcome::Executed(first.clone());
    }
    let Some(receipt) = receipt.cloned() else {
        return TransactionOutcome::from_error("the order has no known result");
    };
    let (is_cancel, cause) =
        (receipt.kind == TransactionKind::Cancel, receipt.reason.as_deref().unwrap_or("cancelled"));
    let is_same_order =
        is_cancel || action == Action::Cancel || receipt_action.is_some_and(|first| action.is_retry_of(first));
    if receipt.is_duplicate() {
        TransactionOutcome::from_error("the payment has an earlier result, which no listed node supplies")
    } else if receipt.defers_to_reference() {
        TransactionOutcome::from_error(format!("this signing was rejected ({cause}), which leaves the reference open"))
    } else if !is_same_order && receipt_action.is_none() && receipt.kind == action.get_kind() {
        TransactionOutcome::from_error(format!(
            "the reference has a result in block {}, whose transactions no listed node supplies",
            receipt.height
        ))
    } else if !is_same_order {
        TransactionOutcome::Mismatch(receipt)
    } else if receipt.defers_to_hold() && release.is_empty() {
        TransactionOutcome::from_error(format!(
            "this signing had no effect ({cause}), and no release of its hold is known. Post or void the hold again"
        ))
    } else if is_cancel {
        TransactionOutcome::Cancelled(receipt)
    } else {
        TransactionOutcome::Executed(receipt)
    }
}

/// Gives a group one result, although the `outcomes` of its `legs` may come from different heights. If a leg has
/// settled, `settled_group` holds the receipts of the group in which the first such leg did, or is empty.
pub fn decide_group(
    legs: &[Payment],
    outcomes: &[TransactionOutcome],
    settled_group: &[ReceiptView],
) -> Vec<TransactionOutcome> {
    let Some(settled) = outcomes.iter().find(|outcome| outcome.is_settled()).and_then(|first| first.get_receipt())
    else {
        let cause = outcomes.iter().find(|outcome| outcome.get_receipt().is_some());
        let select_outcome =
            |outcome| cause.filter(|_| TransactionOutcome::get_receipt(outcome).is_none()).unwrap_or(outcome);
        return outcomes.iter().map(select_outcome).cloned().collect();
    };
    let is_leg = |(leg, receipt): (&Payment, &ReceiptView)| {
        let has_equal_fields = matches!(leg.action, Action::Leg { to, amount, .. } if (Some(to), amount) == (receipt.to, receipt.amount.0));
        has_equal_fields && leg.id == receipt.get_payment_id()
    };
    if settled_group.len() != legs.len() {
        let reason = format!("a leg settled in block {}, whose receipts no listed node supplies", settled.height);
        vec![TransactionOutcome::from_error(reason); legs.len()]
    } else if legs.iter().zip(settled_group).all(is_leg) {
        settled_group.iter().cloned().map(TransactionOutcome::Executed).collect()
    } else {
        let receipts = outcomes.iter().map(|outcome| outcome.get_receipt().unwrap_or(settled));
        receipts.cloned().map(TransactionOutcome::Mismatch).collect()
    }
}
