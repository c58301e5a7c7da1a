//! A payment's view as text, as JSON and as an exit status (W8).

use std::process::ExitCode;

use qledger_schema::{PaymentState, PaymentView, ReceiptView};
use qledger_types::{AccountId, TransactionKind};

use crate::output::{REFERENCE_USED_STATUS, UNKNOWN_OUTCOME_STATUS, format_variant, print_json, print_line};

pub fn print_json_view(receipt: &ReceiptView, view: &PaymentView) -> anyhow::Result<()> {
    #[derive(serde::Serialize)]
    struct Document<'a> {
        #[serde(flatten)]
        receipt: &'a ReceiptView,
        view: &'a PaymentView,
    }
    print_json(&Document { receipt, view })
}

pub fn get_lookup_status(view: &PaymentView) -> ExitCode {
    match view.state {
        _ if view.duplicate.is_some_and(|duplicate| !duplicate.is_retry) => REFERENCE_USED_STATUS.into(),
        PaymentState::Settled | PaymentState::Posted => ExitCode::SUCCESS,
        PaymentState::Voided if view.operation == TransactionKind::Void.get_name() => ExitCode::SUCCESS,
        PaymentState::Held | PaymentState::Unknown => UNKNOWN_OUTCOME_STATUS.into(),
        PaymentState::Rejected | PaymentState::Cancelled | PaymentState::Voided | PaymentState::Expired => {
            ExitCode::FAILURE
        }
    }
}

/// Prints no balance, because its reader may be a third party.
pub fn print_public_view(view: &PaymentView) {
    print_line!("{} {}\n{}", view.operation, describe_state(view), describe_fields(view, None));
}

pub fn describe_state(view: &PaymentView) -> String {
    let (state, position) = (format_variant(&view.state), format!("in block {} at index {}", view.height, view.index));
    match (&view.reason, view.released_height) {
        _ if view.state == PaymentState::Unknown => format!("recorded {position}"),
        (Some(reason), _) => format!("{state} ({reason}) {position}"),
        (_, Some(height)) if height != view.height => format!("{state} in block {height}, created {position}"),
        _ => format!("{state} {position}"),
    }
}

/// The balances come from `receipt`.
pub fn describe_fields(view: &PaymentView, receipt: Option<&ReceiptView>) -> String {
    // The balances after one leg are not those after its group.
    let receipt = receipt.filter(|_| view.legs.is_empty());
    let describe_account = |account: AccountId| match receipt {
        Some(receipt)
            if account == receipt.from
                && receipt.from_entry_count > 0
                && let Some(balance) = receipt.from_balance =>
        {
            format!("account {account}, balance {balance}")
        }
        Some(receipt)
            if Some(account) == receipt.to
                && receipt.to_entry_count > 0
                && let Some(balance) = receipt.to_balance =>
        {
            format!("account {account}, balance {balance}")
        }
        _ => format!("account {account}"),
    };
    let mut fields = vec![("id", view.id.to_string())];
    if view.hold_reference.is_some() {
        let amounts = [("paid", view.paid), ("held", view.held), ("returned", view.returned)];
        fields.extend(amounts.into_iter().filter_map(|(label, amount)| Some((label, amount?.to_string()))));
    } else if view.payer.or(view.payee).is_some() {
        fields.push(("amount", view.amount.to_string()));
    }
    fields.extend((view.asset != 0).then(|| ("asset", view.asset.to_string())));
    let parties = [("from", view.payer), ("to", view.payee), ("for", view.account)];
    let signer = Some(view.from).filter(|from| parties.iter().all(|(_, account)| *account != Some(*from)));
    for (label, account) in parties.into_iter().chain([("by", signer)]) {
        fields.extend(account.map(|account| (label, describe_account(account))));
    }
    fields.extend(view.hold_reference.filter(|hold| *hold != view.reference).map(|hold| ("hold", hold.to_string())));
    for leg in &view.legs {
        let reason = leg.reason.as_ref().map(|reason| format!(", {reason}")).unwrap_or_default();
        let payee = leg.to.map(describe_account).unwrap_or_default();
        fields.push(("leg", format!("{} to {payee}{reason}, id {}", leg.amount, leg.id)));
    }
    let lines = String::from_iter(fields.iter().map(|(label, value)| format!("  {label:<7} {value}\n")));
    format!("  {}\n{lines}  {} with reference {}", view.summary, view.operation, view.reference)
}
