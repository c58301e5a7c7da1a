//! The transaction rules E7 to E10, and the receipt fields of E12.

use bytemuck::Zeroable;

use crate::records::{Account, Body, MAX_ACCOUNTS, MAX_LIFETIME, Receipt, TransactionId};

const BODY_VERSION: u8 = 1;
const NO_RECIPIENT: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Transfer,
    OpenAccount,
    RotateKey,
}

/// The non-zero statuses of E9.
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

#[derive(Clone, Copy)]
pub enum Role {
    Sender = 0,
    Recipient = 1,
}

/// The accounts as one transaction sees them, with every effect of the transactions before it (E6).
pub trait AccountView {
    fn get_account_count(&self) -> usize;
    /// Returns `None` if the id in `role` is at least the account count.
    fn get_account(&self, role: Role) -> Option<Account>;
    /// Replaces an account that `get_account` returned.
    fn set_account(&mut self, role: Role, account: Account);
    fn append_account(&mut self, account: Account);
}

/// Returns the kind of `body`, or `None` if E7.1, E7.2 or E7.3 skips it in the block at `height`. The caller
/// checks E7.4.
pub fn validate_body(body: &Body, height: u64) -> Option<Kind> {
    // E7.1: malformed bodies, as E4 defines them.
    if body.version != BODY_VERSION || body.reserved != [0; 2] {
        return None;
    }
    let kind = match body.kind {
        1 if body.target[4..] == [0; 28] => Kind::Transfer,
        2 => Kind::OpenAccount,
        3 if body.amount == 0 => Kind::RotateKey,
        _ => return None,
    };
    // E7.2, then E7.3.
    let remaining_heights = body.expiry_height.checked_sub(height)?;
    (remaining_heights < MAX_LIFETIME).then_some(kind)
}

/// E8: executes a body that E7 did not skip, and returns its receipt.
#[inline]
pub fn execute_transaction(
    accounts: &mut impl AccountView,
    body: &Body,
    kind: Kind,
    transaction_id: TransactionId,
    time_ms: u64,
) -> Receipt {
    let mut receipt = Receipt {
        transaction_id,
        reference: body.reference,
        kind: body.kind,
        from: body.from,
        to: if kind == Kind::Transfer { body.get_recipient_id() } else { NO_RECIPIENT },
        amount: body.amount,
        ..Receipt::zeroed()
    };
    if let Err(rejection) = settle_transaction(accounts, body, kind, time_ms, &mut receipt) {
        receipt.status = rejection as u8;
    }
    receipt
}

/// Runs the checks of E9 in order, then the effects of E10. No write precedes the last check.
#[inline]
fn settle_transaction(
    accounts: &mut impl AccountView,
    body: &Body,
    kind: Kind,
    time_ms: u64,
    receipt: &mut Receipt,
) -> Result<(), Rejection> {
    let mut sender = accounts.get_account(Role::Sender).ok_or(Rejection::UnknownSender)?;
    reject_if(sender.key != body.key, Rejection::WrongKey)?;
    reject_if(body.deadline_ms != 0 && time_ms > body.deadline_ms, Rejection::DeadlinePassed)?;
    let recipient = match kind {
        Kind::Transfer => {
            let mut recipient = accounts.get_account(Role::Recipient).ok_or(Rejection::UnknownRecipient)?;
            reject_if(body.get_recipient_id() == body.from, Rejection::SelfTransfer)?;
            sender.balance = debit_balance(sender.balance, body.amount)?;
            recipient.balance = recipient.balance.checked_add(body.amount).ok_or(Rejection::BalanceOverflow)?;
            recipient.entry_count = recipient.entry_count.wrapping_add(1);
            accounts.set_account(Role::Recipient, recipient);
            Some(recipient)
        }
        Kind::OpenAccount => {
            sender.balance = debit_balance(sender.balance, body.amount)?;
            let new_id = accounts.get_account_count();
            reject_if(new_id == MAX_ACCOUNTS, Rejection::AccountLimit)?;
            let recipient = Account { key: body.target, balance: body.amount, entry_count: 1 };
            accounts.append_account(recipient);
            receipt.to = new_id as u32;
            Some(recipient)
        }
        Kind::RotateKey => {
            sender.key = body.target;
            None
        }
    };
    sender.entry_count = sender.entry_count.wrapping_add(1);
    accounts.set_account(Role::Sender, sender);

    receipt.sender_balance = sender.balance;
    receipt.sender_entry_count = sender.entry_count;
    if let Some(recipient) = recipient {
        receipt.recipient_balance = recipient.balance;
        receipt.recipient_entry_count = recipient.entry_count;
    }
    Ok(())
}

/// E9 statuses 6 and 7. Returns `balance - amount`.
fn debit_balance(balance: u64, amount: u64) -> Result<u64, Rejection> {
    reject_if(amount == 0, Rejection::ZeroAmount)?;
    balance.checked_sub(amount).ok_or(Rejection::InsufficientFunds)
}

fn reject_if(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Err(rejection) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A state of `MAX_ACCOUNTS` accounts, which is too large for a conformance vector.
    struct FullState {
        write_count: usize,
    }

    impl AccountView for FullState {
        fn get_account_count(&self) -> usize {
            MAX_ACCOUNTS
        }

        fn get_account(&self, _role: Role) -> Option<Account> {
            Some(Account { balance: 10, ..Account::zeroed() })
        }

        fn set_account(&mut self, _role: Role, _account: Account) {
            self.write_count += 1;
        }

        fn append_account(&mut self, _account: Account) {
            self.write_count += 1;
        }
    }

    #[test]
    fn rejects_open_account_at_the_account_limit() {
        for (amount, expected_status) in [(0, 6), (11, 7), (10, 9)] {
            let mut state = FullState { write_count: 0 };
            let body = Body { amount, ..Body::zeroed() };
            let receipt = execute_transaction(&mut state, &body, Kind::OpenAccount, TransactionId::zeroed(), 0);
            assert_eq!((receipt.status, receipt.to, state.write_count), (expected_status, NO_RECIPIENT, 0));
        }
    }
}
