//! What one receipt says about its order, and where the receipts are that say the rest (W1, W4).

use std::ops::Range;

use qledger_types::{Action, PaymentId, Reference, STATUS_DUPLICATE, TransactionKind as Kind, get_rejection_reason};

use crate::{ReceiptView, ReleaseCause};

/// Starts the random reference of a post or void whose order is named by its hold (W9).
pub const HOLD_ORDER_PREFIX: &[u8] = b"qlhold";

pub fn is_named_by_hold(reference: &Reference) -> bool {
    reference.0.starts_with(HOLD_ORDER_PREFIX)
}

/// Where a result's related receipts are.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Related {
    /// In the result's block.
    Indexes(Range<u32>),
    /// Look the payment id up, and call [`ReceiptView::locate_release`].
    Release,
    /// Read the body, and call [`ReceiptView::locate_group`].
    Group,
}

impl ReceiptView {
    pub fn get_payment_id(&self) -> PaymentId {
        PaymentId { from: self.from, reference: self.reference }
    }

    pub fn is_duplicate(&self) -> bool {
        self.reason.as_deref() == get_rejection_reason(STATUS_DUPLICATE)
    }

    /// Whether it describes only one signing, because it did not consume its reference (V13).
    pub fn defers_to_reference(&self) -> bool {
        self.unique && matches!(self.reason.as_deref(), Some("unknown_sender" | "wrong_key" | "duplicate"))
    }

    /// Whether another signing of its post or void, with another random reference, can have settled or still can (W9).
    pub fn defers_to_hold(&self) -> bool {
        let is_conclusive =
            matches!(self.reason.as_deref(), None | Some("zero_amount" | "exceeds_hold" | "hold_expired"));
        let is_release = matches!(self.kind, Kind::Post | Kind::Void);
        is_named_by_hold(&self.reference) && (self.kind == Kind::Cancel || (is_release && !is_conclusive))
    }

    pub fn get_operation(&self) -> &'static str {
        match (self.frozen.map(|flags| (flags.debits, flags.credits)), self.cause) {
            (Some((Some(false), Some(false))), _) => "unfreeze",
            (Some((Some(true), Some(false))), _) => "freeze_debits_only",
            (Some((Some(false), Some(true))), _) => "freeze_credits_only",
            (Some((Some(true), None)), _) => "freeze_debits",
            (Some((Some(false), None)), _) => "unfreeze_debits",
            (Some((None, Some(true))), _) => "freeze_credits",
            (Some((None, Some(false))), _) => "unfreeze_credits",
            (_, Some(ReleaseCause::Post)) => "release_on_post",
            (_, Some(ReleaseCause::Void)) => "release_on_void",
            (_, Some(ReleaseCause::Expiry)) => "release_on_expiry",
            _ if self.is_return => "return",
            _ if self.is_net => "net_leg",
            _ if self.is_repayment => "repay_credit",
            _ => self.kind.get_name(),
        }
    }

    /// `None` for a kind whose receipt omits a field of its action, other than the message hash of a transfer.
    pub fn extract_action(&self) -> Option<Action> {
        let amount = self.amount.0;
        Some(match self.kind {
            Kind::Transfer if !self.is_return => Action::Transfer { to: self.to?, amount },
            Kind::Fund => Action::Fund { to: self.to?, amount },
            Kind::Defund => Action::Defund { to: self.to?, amount },
            Kind::JoinMember => Action::JoinMember { member: self.member? },
            Kind::Freeze => self.frozen?.build_action(self.to?)?,
            Kind::Cancel => Action::Cancel,
            _ => return None,
        })
    }

    /// [`Self::extract_action`], if that suffices for a comparison with `order`.
    pub fn extract_comparable_action(&self, order: Action) -> Option<Action> {
        self.extract_action().filter(|_| self.kind != Kind::Transfer || order.get_message_hash().is_none())
    }

    /// `None` if its view depends on no other receipt.
    pub fn locate_related(&self) -> Option<Related> {
        match self.kind {
            Kind::Leg if !self.defers_to_reference() => Some(Related::Group),
            _ if self.reason.is_some() => None,
            Kind::Hold => Some(Related::Release),
            Kind::Post | Kind::Void => Some(Related::Indexes(self.index.saturating_sub(1)..self.index)),
            _ => (self.cause == Some(ReleaseCause::Post)).then(|| Related::Indexes(self.index + 1..self.index + 2)),
        }
    }

    /// The indexes of this leg's group. `action` is that of its body.
    pub fn locate_group(&self, action: Action) -> Option<Range<u32>> {
        let Action::Leg { leg_index, leg_count, .. } = action else { return None };
        self.index.checked_sub(leg_index.into()).map(|start| start..start + u32::from(leg_count))
    }

    /// The indexes of `release` and of the post or void that caused it, or `None` if it did not release this hold.
    pub fn locate_release(&self, release: &Self) -> Option<Range<u32>> {
        let is_later = (release.height, release.index) > (self.height, self.index);
        release.list_release_indexes().filter(|_| is_later && release.get_payment_id() == self.get_payment_id())
    }

    /// The indexes of this release and of the post or void that caused it, or `None` for another kind.
    pub fn list_release_indexes(&self) -> Option<Range<u32>> {
        Some(self.index..self.index.checked_add(if self.cause? == ReleaseCause::Expiry { 1 } else { 2 })?)
    }
}
