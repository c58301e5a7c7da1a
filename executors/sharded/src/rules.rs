//! The transaction rules, E7 to E10.

use crate::accounts::Accounts;
use crate::records::{
    Account, AccountEntry, Body, MAX_ACCOUNTS, MAX_LIFETIME, Receipt, TransactionHash, TransactionId,
};
use crate::window::Window;

const BODY_VERSION: u8 = 1;
const STATUS_SETTLED: u8 = 0;
/// A receipt's `to` when there is no recipient (E12).
const NO_RECIPIENT: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub struct BlockHeader {
    pub height: u64,
    pub time_ms: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Transfer,
    OpenAccount,
    RotateKey,
}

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

/// The receipt fields that depend on the outcome.
struct Outcome {
    status: u8,
    to: u32,
    sender: AccountEntry,
    recipient: AccountEntry,
}

/// Returns `None` if the body is skipped (E7). Otherwise appends its hash to the window (E8) and returns its kind.
#[inline]
pub fn admit_body(
    window: &mut Window,
    height: u64,
    body: &Body,
    hash: &TransactionHash,
    fingerprint: u32,
) -> Option<Kind> {
    // E7.1.
    let kind = parse_kind(body)?;
    // E7.2 and E7.3. The height is below 2^63, so the sum cannot overflow.
    let expiry = body.expiry_height.get();
    if expiry < height || expiry >= height + MAX_LIFETIME {
        return None;
    }
    // E7.4 and E8.
    window.insert_hash(expiry, hash, fingerprint).then_some(kind)
}

/// Settles or rejects an admitted body and returns its receipt (E8).
#[inline]
pub fn execute_body(accounts: &mut Accounts, time_ms: u64, kind: Kind, body: &Body, hash: &TransactionHash) -> Receipt {
    let outcome = settle_transaction(accounts, time_ms, kind, body).unwrap_or_else(|rejection| Outcome {
        status: rejection as u8,
        to: if kind == Kind::Transfer { body.get_recipient_id() } else { NO_RECIPIENT },
        sender: AccountEntry::default(),
        recipient: AccountEntry::default(),
    });
    // E12.
    Receipt {
        transaction_id: TransactionId { expiry_height: body.expiry_height.get().into(), hash: *hash },
        reference: body.reference,
        kind: body.kind,
        status: outcome.status,
        reserved: [0; 6],
        from: body.from,
        to: outcome.to.into(),
        amount: body.amount,
        sender: outcome.sender,
        recipient: outcome.recipient,
    }
}

/// Returns the body's kind, or `None` if the body is malformed (E4).
#[inline]
fn parse_kind(body: &Body) -> Option<Kind> {
    if body.version != BODY_VERSION || body.reserved != [0; 2] {
        return None;
    }
    match body.kind {
        1 if body.target[4..] == [0; 28] => Some(Kind::Transfer),
        2 => Some(Kind::OpenAccount),
        3 if body.amount.get() == 0 => Some(Kind::RotateKey),
        _ => None,
    }
}

/// Runs the checks of E9 in order and then, if none holds, applies E10.
#[inline]
fn settle_transaction(accounts: &mut Accounts, time_ms: u64, kind: Kind, body: &Body) -> Result<Outcome, Rejection> {
    let (from, amount, deadline_ms) = (body.from.get(), body.amount.get(), body.deadline_ms.get());
    let sender = accounts.get_account(from).ok_or(Rejection::UnknownSender)?;
    reject_if(sender.key != body.key, Rejection::WrongKey)?;
    reject_if(deadline_ms != 0 && time_ms > deadline_ms, Rejection::DeadlinePassed)?;

    let (to, sender, recipient) = match kind {
        Kind::Transfer => {
            let to = body.get_recipient_id();
            let recipient = accounts.get_account(to).ok_or(Rejection::UnknownRecipient)?;
            reject_if(to == from, Rejection::SelfTransfer)?;
            let sender_balance = compute_debited_balance(sender, amount)?;
            let recipient_balance = recipient.balance.get().checked_add(amount).ok_or(Rejection::BalanceOverflow)?;
            let sender_entry = record_entry(accounts.modify_account(from), sender_balance);
            (to, sender_entry, record_entry(accounts.modify_account(to), recipient_balance))
        }
        Kind::OpenAccount => {
            let sender_balance = compute_debited_balance(sender, amount)?;
            reject_if(accounts.get_account_count() == MAX_ACCOUNTS, Rejection::AccountLimit)?;
            let sender_entry = record_entry(accounts.modify_account(from), sender_balance);
            let mut opened_account = Account { key: body.target, balance: 0.into(), entry_count: 0.into() };
            let recipient_entry = record_entry(&mut opened_account, amount);
            (accounts.append_account(opened_account), sender_entry, recipient_entry)
        }
        Kind::RotateKey => {
            let sender = accounts.modify_account(from);
            sender.key = body.target;
            (NO_RECIPIENT, record_entry(sender, sender.balance.get()), AccountEntry::default())
        }
    };
    Ok(Outcome { status: STATUS_SETTLED, to, sender, recipient })
}

fn reject_if(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Err(rejection) } else { Ok(()) }
}

/// E9, statuses 6 and 7.
fn compute_debited_balance(sender: &Account, amount: u64) -> Result<u64, Rejection> {
    reject_if(amount == 0, Rejection::ZeroAmount)?;
    sender.balance.get().checked_sub(amount).ok_or(Rejection::InsufficientFunds)
}

/// Sets the balance and increments the entry count modulo 2^64 (E10).
fn record_entry(account: &mut Account, balance: u64) -> AccountEntry {
    account.balance.set(balance);
    account.entry_count.set(account.entry_count.get().wrapping_add(1));
    AccountEntry { balance: account.balance, entry_count: account.entry_count }
}
