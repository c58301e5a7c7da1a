//! What became of an order: the only interpretation of receipts (`spec/payment-view.md`).

use qledger_types::{AccountId, AssetId, Height, Reference, TransactionId, TransactionKind as Kind};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Amount, ReceiptView, ReleaseCause};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    Settled,
    Rejected,
    Cancelled,
    /// An open hold. Nothing is paid yet.
    Held,
    /// A hold that was paid, in whole or in part.
    Posted,
    Voided,
    /// A hold that passed its expiry time.
    Expired,
    /// The receipts that decide it are not available.
    Unknown,
}

/// One of the sender's legs of a group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LegView {
    pub id: TransactionId,
    pub reference: Reference,
    pub to: Option<AccountId>,
    pub amount: Amount,
    pub reason: Option<String>,
}

/// A transaction that had no effect, and whose order has the result of another signing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DuplicateView {
    pub id: TransactionId,
    pub height: Height,
    pub index: u32,
    /// False if its fields differ from the result's. Its own order was then not executed.
    pub is_retry: bool,
}

/// What became of an order. `id`, `height` and `index` are those of its result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentView {
    pub state: PaymentState,
    /// One line for people. Do not parse it.
    pub summary: String,
    /// The kind, or a more exact name such as `unfreeze`, `freeze_debits` or `release_on_expiry` (W4).
    pub operation: String,
    /// Why it was rejected.
    pub reason: Option<String>,
    pub id: TransactionId,
    pub height: Height,
    pub index: u32,
    /// The account that signed.
    pub from: AccountId,
    pub reference: Reference,
    /// The account that the money leaves.
    pub payer: Option<AccountId>,
    /// The account that the money reaches.
    pub payee: Option<AccountId>,
    /// The account that an operation without money changes.
    pub account: Option<AccountId>,
    /// What was ordered or reserved. See `paid` for what was paid.
    pub amount: Amount,
    /// Of the amounts. Absent for asset 0.
    #[serde(default, skip_serializing_if = "crate::transaction::is_default_asset")]
    pub asset: AssetId,
    /// Like `held` and `returned`, it is null if it is not known.
    pub paid: Option<Amount>,
    pub held: Option<Amount>,
    pub returned: Option<Amount>,
    pub hold_reference: Option<Reference>,
    pub released_height: Option<Height>,
    /// For a group, all legs of `from`.
    pub legs: Vec<LegView>,
    /// Present if the transaction that was looked up only repeated the reference.
    pub duplicate: Option<DuplicateView>,
    /// False if a hold's release or a group's other legs could not be read.
    pub is_complete: bool,
}

impl PaymentView {
    /// `related` holds the receipts of W1, or is `None` if they are not available (W7).
    pub fn new(result: &ReceiptView, related: Option<&[ReceiptView]>) -> Self {
        let &ReceiptView { id, height, index, from, to, reference, amount, kind, .. } = result;
        let (payer, payee, account) = match kind {
            Kind::SetCredit if result.is_repayment => (to, None, None),
            Kind::Fund | Kind::SetCredit => (None, to, None),
            Kind::Defund => (to, None, None),
            Kind::OpenMemberAccount | Kind::Freeze | Kind::ReplaceKey => (None, None, to),
            Kind::RotateKey | Kind::JoinMember => (None, None, Some(from)),
            Kind::Cancel | Kind::RecordBatch => (None, None, None),
            Kind::Transfer | Kind::Leg | Kind::OpenAccount | Kind::Hold | Kind::Post | Kind::Void | Kind::Release => {
                (Some(from), to, None)
            }
        };
        let mut view = Self {
            state: PaymentState::Settled,
            summary: String::new(),
            operation: result.get_operation().into(),
            reason: result.reason.clone(),
            id,
            height,
            index,
            from,
            reference,
            payer,
            payee,
            account,
            amount,
            asset: result.asset,
            paid: Some(Amount(0)),
            held: Some(Amount(0)),
            returned: Some(Amount(0)),
            hold_reference: None,
            released_height: None,
            legs: Vec::new(),
            duplicate: None,
            is_complete: related.is_some() || result.locate_related().is_none(),
        };
        if kind == Kind::Leg {
            view.set_legs(related.filter(|legs| !legs.is_empty()).unwrap_or(std::slice::from_ref(result)));
        }
        match kind {
            _ if result.defers_to_reference() => view.set_unknown(),
            _ if result.defers_to_hold() && related.unwrap_or_default().is_empty() => view.set_unknown(),
            _ if result.reason.is_some() => view.state = PaymentState::Rejected,
            Kind::Cancel => view.state = PaymentState::Cancelled,
            Kind::Hold | Kind::Post | Kind::Void | Kind::Release => view.set_hold(result, related.unwrap_or_default()),
            _ => view.paid = Some(view.amount),
        }
        view.summary = view.build_summary(result);
        view
    }

    /// The view of `duplicate`, which repeated the reference of this result (W6).
    pub fn with_duplicate(self, duplicate: &ReceiptView, is_retry: bool) -> Self {
        let &ReceiptView { id, height, index, .. } = duplicate;
        let relation = if is_retry { "it repeats the order" } else { "its reference belongs to a different order" };
        let summary = format!("This transaction had no effect: {relation} in block {}. {}", self.height, self.summary);
        Self { duplicate: Some(DuplicateView { id, height, index, is_retry }), summary, ..self }
    }

    fn set_unknown(&mut self) {
        (self.state, self.paid, self.held, self.returned) = (PaymentState::Unknown, None, None, None);
        self.is_complete = false;
    }

    fn set_legs(&mut self, group: &[ReceiptView]) {
        let build_leg = |leg: &ReceiptView| {
            let &ReceiptView { id, reference, to, amount, .. } = leg;
            LegView { id, reference, to, amount, reason: leg.reason.clone() }
        };
        self.legs = group.iter().filter(|leg| leg.from == self.from).map(build_leg).collect();
        self.amount = Amount(self.legs.iter().fold(0, |sum, leg| leg.amount.0.saturating_add(sum)));
        self.payee = self.payee.filter(|payee| self.legs.iter().all(|leg| leg.to == Some(*payee)));
        if self.reason.as_deref() == Some("group_failed") {
            let mut reasons = self.legs.iter().filter_map(|leg| leg.reason.clone());
            self.reason = reasons.find(|reason| reason != "group_failed").or(self.reason.take());
        }
    }

    fn set_hold(&mut self, result: &ReceiptView, related: &[ReceiptView]) {
        let find_receipt = |kind| related.iter().chain([result]).find(|receipt| receipt.kind == kind);
        let release = find_receipt(Kind::Release);
        let hold = release.or(find_receipt(Kind::Hold));
        self.hold_reference = hold.map(|hold| hold.reference);
        self.released_height = release.map(|release| release.height);
        self.amount = hold.unwrap_or(result).amount;
        let (state, paid) = match (find_receipt(Kind::Post), release.and_then(|release| release.cause)) {
            (Some(post), _) => (PaymentState::Posted, post.amount),
            (_, Some(ReleaseCause::Expiry)) => (PaymentState::Expired, Amount(0)),
            (_, Some(ReleaseCause::Void)) => (PaymentState::Voided, Amount(0)),
            _ if result.kind == Kind::Void => (PaymentState::Voided, Amount(0)),
            (_, None) if self.is_complete => return (self.state, self.held) = (PaymentState::Held, Some(self.amount)),
            _ => return self.set_unknown(),
        };
        (self.state, self.paid) = (state, Some(paid));
        self.returned = hold.map(|hold| Amount(hold.amount.0.saturating_sub(paid.0)));
    }

    fn build_summary(&self, result: &ReceiptView) -> String {
        let (amount, paid) = (self.amount, self.paid.unwrap_or_default());
        let name_account = |id: Option<AccountId>| id.map_or("several accounts".into(), |id| format!("account {id}"));
        let [payer, payee, account] = [self.payer, self.payee, self.account].map(name_account);
        let payment = format!("{paid} paid from {payer} to {payee}");
        let returned = self.returned.map_or("the amount".into(), |returned| returned.to_string());
        let member = result.member.unwrap_or_default();
        match (self.state, result.kind) {
            (PaymentState::Unknown, _) if result.is_duplicate() => {
                "This transaction had no effect: its reference has an earlier result, which may be a payment.".into()
            }
            (PaymentState::Unknown, _) if result.defers_to_reference() || result.defers_to_hold() => {
                let source = if result.defers_to_hold() { "hold" } else { "reference" };
                let cause = self.reason.as_deref().unwrap_or("cancelled");
                format!(
                    "This signing had no effect ({cause}). The order may settle through another: look its {source} up."
                )
            }
            (PaymentState::Unknown, _) => {
                format!("A hold of {amount} from {payer} for {payee}. This receipt alone shows no payment.")
            }
            (PaymentState::Rejected, _) => {
                let effect = if self.payer.or(self.payee).is_some() { "was paid" } else { "changed" };
                format!("Rejected ({}): nothing {effect}.", self.reason.as_deref().unwrap_or_default())
            }
            (PaymentState::Cancelled, _) => "The reference is cancelled: nothing was paid.".into(),
            (PaymentState::Held, _) => format!("{amount} held from {payer} for {payee}: nothing was paid yet."),
            (PaymentState::Posted, _) if self.returned.is_none() => format!("{payment}, out of a hold."),
            (PaymentState::Posted, _) => format!("{payment}, {returned} returned."),
            (PaymentState::Voided, _) => format!("Hold voided: nothing was paid, {returned} returned to {payer}."),
            (PaymentState::Expired, _) => format!("Hold expired: nothing was paid, {returned} returned to {payer}."),
            (_, Kind::Leg) if !self.is_complete => format!("{payment} in one leg of a group, which may have others."),
            (_, Kind::Leg) if self.legs.len() == 1 => format!("{payment} in 1 leg of a group."),
            (_, Kind::Leg) => format!("{payment} in {} legs of a group.", self.legs.len()),
            (_, Kind::OpenAccount) => format!("{payment}, which it opened."),
            (_, Kind::RecordBatch) => "A batch was recorded: nothing was paid.".into(),
            (_, Kind::Transfer) if result.is_return => format!("{payment}, as a return."),
            (_, Kind::SetCredit) if result.is_repayment => {
                format!("Credit limit set: {amount} taken back from {payer}.")
            }
            (_, Kind::SetCredit) => format!("Credit limit set: {amount} granted to {payee}."),
            (_, Kind::Fund) => format!("{amount} issued to {payee}."),
            (_, Kind::Defund) => format!("{amount} withdrawn from {payer}."),
            (_, Kind::OpenMemberAccount) => format!("Member {member} opened {account}."),
            (_, Kind::JoinMember) => format!("Member {member} was joined by {account}."),
            (_, Kind::RotateKey | Kind::ReplaceKey) => format!("The key of {account} was changed."),
            (_, Kind::Freeze) => match result.frozen.map_or((None, None), |flags| (flags.debits, flags.credits)) {
                (Some(false), Some(false)) => format!("Debits and credits of {account} unfrozen."),
                (Some(true), Some(false)) => format!("Debits of {account} frozen, credits allowed."),
                (Some(false), Some(true)) => format!("Credits of {account} frozen, debits allowed."),
                (Some(true), Some(true)) => format!("Debits and credits of {account} frozen."),
                (Some(true), None) => format!("Debits of {account} frozen, credits unchanged."),
                (Some(false), None) => format!("Debits of {account} unfrozen, credits unchanged."),
                (None, Some(true)) => format!("Credits of {account} frozen, debits unchanged."),
                (None, Some(false)) => format!("Credits of {account} unfrozen, debits unchanged."),
                (None, None) => format!("Debits and credits of {account} unchanged."),
            },
            _ => format!("{payment}."),
        }
    }
}
