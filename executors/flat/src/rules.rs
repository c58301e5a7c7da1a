//! The transaction rules E7 to E10, and the receipt of E12.

use anyhow::Result;
use zerocopy::FromZeros;

use crate::accounts::Accounts;
use crate::array::{Array, PREFETCH_DISTANCE};
use crate::layout::{Account, Body, Counters, MAX_ACCOUNTS, MAX_LIFETIME, Receipt, TransactionHash, TransactionId};
use crate::parallel::run_pipeline;
use crate::window::Window;

const BODY_VERSION: u8 = 1;
const STATUS_SETTLED: u8 = 0;
const BODIES_PER_BATCH: usize = 1024;
const NO_RECIPIENT: u32 = u32::MAX;

/// E6.
pub struct Block<'a> {
    pub height: u64,
    pub time_ms: u64,
    pub bodies: &'a [Body],
}

#[derive(Clone, Copy, PartialEq)]
enum Operation {
    Transfer { to: u32 },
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

/// Processes the bodies of `block` in order (E6). `hashes[i]` is the `transaction_hash` of `block.bodies[i]`.
pub fn process_bodies(
    block: &Block,
    hashes: &[TransactionHash],
    accounts: &mut Accounts,
    window: &mut Window,
    receipts: &mut Array<Receipt>,
) -> Result<()> {
    let expiry_heights = block.bodies.iter().map(|body| body.expiry_height.get());
    window.reserve_slots(expiry_heights.filter(|&expiry_height| is_within_lifetime(expiry_height, block.height)))?;
    receipts.set_len(0);
    // E7 never reads an account and E9 never reads the window, so the two stages can overlap.
    let batches = (0..block.bodies.len()).step_by(BODIES_PER_BATCH).map(|first_index| {
        let indexes = first_index..block.bodies.len().min(first_index + BODIES_PER_BATCH);
        let mut batch = Vec::with_capacity(indexes.len());
        batch.extend(indexes.filter_map(|index| Some((index, admit_body(block, hashes, index, window)?))));
        batch
    });
    run_pipeline(batches, |batch| {
        for (index, operation) in batch {
            receipts.push(execute_body(block, hashes, index, operation, accounts));
        }
    });
    Ok(())
}

/// Returns `None` if the body at `index` is skipped (E7). Otherwise appends its hash to the window (E8).
fn admit_body(block: &Block, hashes: &[TransactionHash], index: usize, window: &mut Window) -> Option<Operation> {
    if let Some(next_body) = block.bodies.get(index + PREFETCH_DISTANCE) {
        window.prefetch_hash(next_body.expiry_height.get(), &hashes[index + PREFETCH_DISTANCE]);
    }
    let body = &block.bodies[index];
    // E7.1.
    let operation = parse_operation(body)?;
    // E7.2 and E7.3.
    if !is_within_lifetime(body.expiry_height.get(), block.height) {
        return None;
    }
    // E7.4.
    window.get_or_create_bucket(body.expiry_height.get()).insert_hash(&hashes[index]).then_some(operation)
}

/// Rejects (E9) or settles (E10) the admitted body at `index`, and returns its receipt (E8).
fn execute_body(
    block: &Block,
    hashes: &[TransactionHash],
    index: usize,
    operation: Operation,
    accounts: &mut Accounts,
) -> Receipt {
    if let Some(next_body) = block.bodies.get(index + PREFETCH_DISTANCE) {
        accounts.prefetch_account(next_body.from.get());
        accounts.prefetch_account(next_body.get_recipient_id());
    }
    let body = &block.bodies[index];
    let mut receipt = create_receipt(body, &hashes[index], operation);
    match check_transaction(body, operation, block.time_ms, accounts) {
        Ok(()) => settle_transaction(body, operation, accounts, &mut receipt),
        Err(rejection) => receipt.status = rejection as u8,
    }
    receipt
}

/// Returns `None` if `body` is malformed (E4).
fn parse_operation(body: &Body) -> Option<Operation> {
    if body.version != BODY_VERSION || body.reserved != [0; 2] {
        return None;
    }
    match body.kind {
        1 if body.target[4..] == [0; 28] => Some(Operation::Transfer { to: body.get_recipient_id() }),
        2 => Some(Operation::OpenAccount),
        3 if body.amount.get() == 0 => Some(Operation::RotateKey),
        _ => None,
    }
}

fn is_within_lifetime(expiry_height: u64, height: u64) -> bool {
    expiry_height.checked_sub(height).is_some_and(|remaining| remaining < MAX_LIFETIME)
}

/// E9: returns the first check that holds.
fn check_transaction(body: &Body, operation: Operation, time_ms: u64, accounts: &Accounts) -> Result<(), Rejection> {
    let (amount, deadline_ms) = (body.amount.get(), body.deadline_ms.get());
    let sender = accounts.get_account(body.from.get()).ok_or(Rejection::UnknownSender)?;
    reject_if(sender.key != body.key, Rejection::WrongKey)?;
    reject_if(deadline_ms != 0 && time_ms > deadline_ms, Rejection::DeadlinePassed)?;
    let check_funds = || {
        reject_if(amount == 0, Rejection::ZeroAmount)?;
        reject_if(amount > sender.balance.get(), Rejection::InsufficientFunds)
    };
    match operation {
        Operation::Transfer { to } => {
            let recipient = accounts.get_account(to).ok_or(Rejection::UnknownRecipient)?;
            reject_if(to == body.from.get(), Rejection::SelfTransfer)?;
            check_funds()?;
            reject_if(recipient.balance.get().checked_add(amount).is_none(), Rejection::BalanceOverflow)
        }
        Operation::OpenAccount => {
            check_funds()?;
            reject_if(accounts.get_count() == MAX_ACCOUNTS, Rejection::AccountLimit)
        }
        Operation::RotateKey => Ok(()),
    }
}

fn reject_if(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Err(rejection) } else { Ok(()) }
}

/// E10. Checks 7 and 8 of E9 have passed, so no balance wraps.
fn settle_transaction(body: &Body, operation: Operation, accounts: &mut Accounts, receipt: &mut Receipt) {
    let amount = body.amount.get();
    let sender = accounts.modify_account(body.from.get());
    // The amount of a key rotation is 0 (E4).
    receipt.sender = post_entry(sender, sender.balance.get().wrapping_sub(amount));
    match operation {
        Operation::Transfer { to } => {
            let recipient = accounts.modify_account(to);
            receipt.recipient = post_entry(recipient, recipient.balance.get().wrapping_add(amount));
        }
        Operation::OpenAccount => {
            let mut recipient = Account { key: body.target, ..Account::new_zeroed() };
            receipt.recipient = post_entry(&mut recipient, amount);
            receipt.to = accounts.append_account(recipient).into();
        }
        Operation::RotateKey => sender.key = body.target,
    }
}

/// Sets the balance of `account` and increments its entry count modulo 2^64.
fn post_entry(account: &mut Account, new_balance: u64) -> Counters {
    account.balance.set(new_balance);
    account.entry_count.set(account.entry_count.get().wrapping_add(1));
    Counters { balance: account.balance, entry_count: account.entry_count }
}

/// E12: the fields that are known before the checks run.
fn create_receipt(body: &Body, hash: &TransactionHash, operation: Operation) -> Receipt {
    let to = if let Operation::Transfer { to } = operation { to } else { NO_RECIPIENT };
    Receipt {
        transaction_id: TransactionId { expiry_height: body.expiry_height.get().into(), hash: *hash },
        reference: body.reference,
        kind: body.kind,
        status: STATUS_SETTLED,
        from: body.from,
        to: to.into(),
        amount: body.amount,
        ..Receipt::new_zeroed()
    }
}
