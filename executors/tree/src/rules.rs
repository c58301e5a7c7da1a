//! The transaction rules (E4, E7 to E10) and the receipt (E12).

use crate::records::{Account, Body, MAX_ACCOUNTS, MAX_LIFETIME, Receipt, TransactionId, U32, U64};
use crate::working_set::{Role, WorkingSet};
use bytemuck::Zeroable;

pub const TRANSFER: u8 = 1;
const OPEN_ACCOUNT: u8 = 2;
const ROTATE_KEY: u8 = 3;
const NO_RECIPIENT: u32 = u32::MAX;

/// The statuses of E9.
enum Rejection {
    UnknownSender = 1,
    WrongKey = 2,
    DeadlinePassed = 3,
    UnknownRecipient = 4,
    SelfTransfer = 5,
    ZeroAmount = 6,
    InsufficientFunds = 7,
    BalanceOverflow = 8,
    AccountLimit = 9,
}

/// E4.
fn is_well_formed(body: &Body) -> bool {
    body.version == 1
        && body.reserved == [0; 2]
        && match body.kind {
            TRANSFER => body.target[4..] == [0; 28],
            OPEN_ACCOUNT => true,
            ROTATE_KEY => body.amount.get() == 0,
            _ => false,
        }
}

/// Returns whether `body` passes E7.1 to E7.3. `Window::append_ids` implements E7.4 and E8, which do not depend
/// on any account.
pub fn is_eligible(body: &Body, height: u64) -> bool {
    is_well_formed(body) && (height..height + MAX_LIFETIME).contains(&body.expiry_height.get())
}

/// Executes a body that E7 does not skip, and returns its receipt (E12).
#[inline]
pub fn execute_transaction(
    accounts: &mut WorkingSet,
    body_index: usize,
    body: &Body,
    transaction_id: TransactionId,
    time_ms: u64,
) -> Receipt {
    let mut receipt = Receipt {
        transaction_id,
        reference: body.reference,
        kind: body.kind,
        from: body.from,
        to: U32::new(if body.kind == TRANSFER { body.get_recipient_id() } else { NO_RECIPIENT }),
        amount: body.amount,
        ..Receipt::zeroed()
    };
    if let Err(rejection) = settle_transaction(accounts, body_index, body, time_ms, &mut receipt) {
        receipt.status = rejection as u8;
    }
    receipt
}

/// Runs the checks of E9 in order, then the effects of E10. Nothing is modified before the last check.
#[inline]
fn settle_transaction(
    accounts: &mut WorkingSet,
    body_index: usize,
    body: &Body,
    time_ms: u64,
    receipt: &mut Receipt,
) -> Result<(), Rejection> {
    let (amount, deadline_ms) = (body.amount.get(), body.deadline_ms.get());
    let sender_index =
        accounts.find_record(body_index, Role::Sender, body.from.get()).ok_or(Rejection::UnknownSender)?;
    let sender = accounts.get_account(sender_index);
    reject_if(sender.key != body.key, Rejection::WrongKey)?;
    reject_if(deadline_ms != 0 && time_ms > deadline_ms, Rejection::DeadlinePassed)?;

    let (sender_balance, credit) = match body.kind {
        TRANSFER => {
            let to = body.get_recipient_id();
            let recipient_index =
                accounts.find_record(body_index, Role::Recipient, to).ok_or(Rejection::UnknownRecipient)?;
            reject_if(to == body.from.get(), Rejection::SelfTransfer)?;
            let sender_balance = compute_debited_balance(sender, amount)?;
            let recipient = accounts.get_account(recipient_index);
            let recipient_balance = recipient.balance.get().checked_add(amount).ok_or(Rejection::BalanceOverflow)?;
            (sender_balance, Some((recipient_index, recipient_balance)))
        }
        OPEN_ACCOUNT => {
            let sender_balance = compute_debited_balance(sender, amount)?;
            reject_if(accounts.get_account_count() == MAX_ACCOUNTS, Rejection::AccountLimit)?;
            receipt.to = U32::new(accounts.get_account_count());
            (sender_balance, Some((accounts.open_account(body.target), amount)))
        }
        // ROTATE_KEY: E7.1 has excluded every other kind.
        _ => {
            let sender = accounts.modify_account(sender_index);
            sender.key = body.target;
            (sender.balance.get(), None)
        }
    };

    (receipt.sender_balance, receipt.sender_entry_count) =
        post_entry(accounts.modify_account(sender_index), sender_balance);
    if let Some((recipient_index, recipient_balance)) = credit {
        (receipt.recipient_balance, receipt.recipient_entry_count) =
            post_entry(accounts.modify_account(recipient_index), recipient_balance);
    }
    Ok(())
}

fn reject_if(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Err(rejection) } else { Ok(()) }
}

/// E9, statuses 6 and 7.
fn compute_debited_balance(sender: &Account, amount: u64) -> Result<u64, Rejection> {
    reject_if(amount == 0, Rejection::ZeroAmount)?;
    sender.balance.get().checked_sub(amount).ok_or(Rejection::InsufficientFunds)
}

/// Sets the balance, increments the entry count modulo 2^64 (E10), and returns both.
fn post_entry(account: &mut Account, balance: u64) -> (U64, U64) {
    account.balance = U64::new(balance);
    account.entry_count = U64::new(account.entry_count.get().wrapping_add(1));
    (account.balance, account.entry_count)
}
