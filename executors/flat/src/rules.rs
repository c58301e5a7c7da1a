//! The effects and checks of each transaction kind, under all rule versions (E9, E10, V14 to V16, V30).
//!
//! There is no validation pass. A transaction mutates the ledger with wrapping arithmetic, and each mutation records
//! the checks that it violates. `status.rs` then selects the status, and the caller restores its savepoint.
//!
//! A method returns `None` if it cannot continue, for example without a recipient. It has then recorded that
//! violation, and every one that takes precedence over it.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use zerocopy::FromZeros;

use crate::block::Block;
use crate::layout::{Account, Attributes, Body, Counters, Hold, MAX_ACCOUNTS, Receipt, RuleVersion};
use crate::ledger::Ledger;
use crate::receipts::{create_receipt, create_release_receipt};
use crate::status::{Status, Violations};
use crate::transaction::{Kind, Metadata};

const CAUSE_POST: u16 = 1;
const CAUSE_VOID: u16 = 2;

/// Applies the effects of an authenticated transaction and emits its receipts. An error is the status code of its
/// rejection; the ledger then holds partial effects, which the caller must roll back.
#[inline]
pub fn apply_transaction(ledger: &mut Ledger, block: &Block, body: &Body, metadata: &Metadata) -> Result<(), u8> {
    // A malformed body has no effect and no receipt.
    let Some(kind) = metadata.kind else { return Ok(()) };
    let mut violations = Violations::default();
    violations.insert_if(block.is_past_deadline(body.deadline_ms.get()), Status::DeadlinePassed);
    violations.insert_if(metadata.has_unusable_key, Status::UnusableKey);
    violations.insert_if(body.value == 0, Status::ZeroAmount);
    let mut mutation = Mutation { ledger, block, body, violations, receipt: create_receipt(body, metadata) };
    mutation.apply_effects(kind);
    mutation.ledger.receipts.push(mutation.receipt);
    mutation.violations.select_status(kind).map_or(Ok(()), Err)
}

/// V16. Returns the released hold.
pub fn release_hold(ledger: &mut Ledger, slot_index: u32, cause: u16) -> Option<Hold> {
    let hold = ledger.holds.take_hold(slot_index)?;
    let entry = write_entry(ledger, RuleVersion::Two, hold.from.get(), Update::Credit(hold.amount.get()))?;
    ledger.receipts.push(create_release_receipt(&hold, cause, entry.counters));
    Some(hold)
}

/// What an entry does to an account, apart from incrementing its entry count.
#[derive(Clone, Copy)]
enum Update<'a> {
    None,
    Debit(u64),
    Credit(u64),
    Key(&'a [u8; 32]),
    Attributes { mask: u16, bits: u16 },
    Initialize(&'a Account),
}

struct Entry {
    /// From before the entry. Zero under rule version 1.
    attributes: Attributes,
    has_wrapped: bool,
    counters: Counters,
}

/// The only writer of accounts in a block. Returns `None` if account `id` does not exist.
#[inline(always)]
fn write_entry(ledger: &mut Ledger, version: RuleVersion, id: u32, update: Update) -> Option<Entry> {
    let account = ledger.accounts.modify_record(id)?;
    let (attributes, mut balance, mut has_wrapped) = (account.get_attributes(), account.balance.get(), false);
    match update {
        Update::None => {}
        Update::Debit(amount) => (balance, has_wrapped) = balance.overflowing_sub(amount),
        Update::Credit(amount) => (balance, has_wrapped) = balance.overflowing_add(amount),
        Update::Key(key) => account.key = *key,
        Update::Attributes { mask, bits } => account.set_attributes(Attributes(attributes.0 & !mask | bits)),
        Update::Initialize(initial) => (*account, balance) = (*initial, initial.balance.get()),
    }
    account.balance.set(balance);
    let counters = Counters { balance: balance.into(), entry_count: account.increment_entry_count(version).into() };
    // Under rule version 1, an increment can carry into the bits that an upgrade reads as attributes.
    if account.get_attributes() != attributes {
        ledger.opened_counts.record_change(attributes, account.get_attributes());
    }
    let attributes = if version == RuleVersion::One { Attributes(0) } else { attributes };
    Some(Entry { attributes, has_wrapped, counters })
}

/// One transaction in progress.
struct Mutation<'a> {
    ledger: &'a mut Ledger,
    block: &'a Block<'a>,
    body: &'a Body,
    violations: Violations,
    receipt: Receipt,
}

impl Mutation<'_> {
    /// V15.
    #[inline(always)]
    fn apply_effects(&mut self, kind: Kind) -> Option<()> {
        let (body, to, amount) = (self.body, self.receipt.to.get(), self.receipt.amount.get());
        match kind {
            Kind::Transfer | Kind::Leg => self.transfer_amount(to, amount),
            Kind::OpenAccount => {
                self.update_sender(Update::Debit(amount))?;
                self.open_account(amount, Attributes(0))
            }
            Kind::RotateKey => self.update_sender(Update::Key(&body.target)).map(drop),
            Kind::Cancel => self.update_sender(Update::None).map(drop),
            Kind::OpenMemberAccount => self.open_member_account(self.receipt.detail.get()),
            Kind::JoinMember => self.join_member(self.receipt.detail.get()),
            Kind::Freeze => {
                // V29: bits 0 and 1 of `value` are the flags, and bits 2 and 3 select the flags to keep.
                let (value, shift) = (self.receipt.detail.get(), Attributes::DEBITS_FROZEN.trailing_zeros());
                let mask = (!value.wrapping_shr(2) & 0b11).wrapping_shl(shift);
                let bits = (value & 0b11).wrapping_shl(shift) | Attributes::ADMITTED;
                self.administer_account(to, Update::Attributes { mask, bits })
            }
            Kind::ReplaceKey => self.administer_account(to, Update::Key(&body.target)),
            Kind::Fund => self.set_supply(self.ledger.supply.wrapping_add(amount.into()), to, Update::Credit(amount)),
            Kind::Defund => self.set_supply(self.ledger.supply.wrapping_sub(amount.into()), to, Update::Debit(amount)),
            Kind::Hold => self.create_hold(to, amount),
            Kind::Post => {
                let hold = self.close_hold(CAUSE_POST)?;
                self.violations.insert_if(self.block.is_past_deadline(hold.expires_ms.get()), Status::HoldExpired);
                self.violations.insert_if(amount > hold.amount.get(), Status::ExceedsHold);
                self.transfer_amount(hold.to.get(), amount)
            }
            Kind::Void => {
                self.close_hold(CAUSE_VOID)?;
                self.update_sender(Update::None).map(drop)
            }
        }
    }

    #[inline(always)]
    fn update_account(&mut self, id: u32, update: Update) -> Option<Entry> {
        let entry = write_entry(self.ledger, self.block.version, id, update)?;
        let (flag, frozen_status, wrapped_status) = match update {
            Update::Debit(_) => (Attributes::DEBITS_FROZEN, Status::DebitsFrozen, Status::InsufficientFunds),
            Update::Credit(_) => (Attributes::CREDITS_FROZEN, Status::CreditsFrozen, Status::BalanceOverflow),
            _ => return Some(entry),
        };
        self.violations.insert_if(entry.attributes.has_flag(flag), frozen_status);
        self.violations.insert_if(entry.has_wrapped, wrapped_status);
        Some(entry)
    }

    /// Returns the sender's previous attributes.
    #[inline(always)]
    fn update_sender(&mut self, update: Update) -> Option<Attributes> {
        let entry = self.update_account(self.body.from.get(), update)?;
        self.receipt.sender = entry.counters;
        Some(entry.attributes)
    }

    /// Returns the recipient's previous attributes.
    #[inline(always)]
    fn update_recipient(&mut self, to: u32, update: Update) -> Option<Attributes> {
        let entry = self.update_account(to, update);
        let entry = self.violations.require_value(entry, Status::UnknownRecipient)?;
        self.violations.insert_if(self.body.from == to, Status::SelfTransfer);
        (self.receipt.to, self.receipt.recipient) = (to.into(), entry.counters);
        Some(entry.attributes)
    }

    #[inline(always)]
    fn transfer_amount(&mut self, to: u32, amount: u64) -> Option<()> {
        self.update_sender(Update::Debit(amount))?;
        self.update_recipient(to, Update::Credit(amount)).map(drop)
    }

    fn open_account(&mut self, balance: u64, attributes: Attributes) -> Option<()> {
        let mut account = Account { key: self.body.target, balance: balance.into(), ..Account::new_zeroed() };
        account.set_attributes(attributes);
        let id = self.ledger.accounts.append_record(MAX_ACCOUNTS);
        let id = self.violations.require_value(id, Status::AccountLimit)?;
        self.update_recipient(id, Update::Initialize(&account)).map(drop)
    }

    /// Writes the entry of a sender that acts as `authority`: the account of `member`, or of the issuer if that is 0.
    fn update_authority(&mut self, authority: Option<u32>, member: u16) -> Option<()> {
        let sender_member = self.update_sender(Update::None)?.get_member();
        self.violations.insert_if(authority != Some(self.body.from.get()), Status::NotAuthorized);
        self.violations.insert_if(sender_member != 0 && sender_member != member, Status::NotAuthorized);
        Some(())
    }

    fn open_member_account(&mut self, member: u16) -> Option<()> {
        let settings = self.violations.require_value(self.block.settings.get_member(member), Status::UnknownMember)?;
        self.update_authority(Some(settings.account.get()), member)?;
        let opened_count = self.ledger.opened_counts.get_count(member);
        self.violations.insert_if(opened_count >= settings.account_quota.get(), Status::AccountQuota);
        self.open_account(0, Attributes(member | Attributes::OPENED | Attributes::ADMITTED))
    }

    fn join_member(&mut self, member: u16) -> Option<()> {
        let settings = self.violations.require_value(self.block.settings.get_member(member), Status::UnknownMember)?;
        let mask = Attributes::MEMBER | Attributes::OPENED | Attributes::ADMITTED;
        let bits = if settings.account == self.body.from { member | Attributes::ADMITTED } else { member };
        let previous = self.update_sender(Update::Attributes { mask, bits })?;
        self.violations.insert_if(previous.get_member() != 0, Status::HasMember);
        Some(())
    }

    /// A freeze or a key replacement by the member of `to`.
    fn administer_account(&mut self, to: u32, update: Update) -> Option<()> {
        let member = self.update_recipient(to, update)?.get_member();
        self.violations.insert_if(member == 0, Status::NoMember);
        self.violations.insert_if(self.block.settings.is_authority(to), Status::NotAuthorized);
        self.update_authority(self.block.settings.get_member(member).map(|settings| settings.account.get()), member)
    }

    /// A fund or a defund, whose `update` of account `to` results in `supply`.
    fn set_supply(&mut self, supply: u128, to: u32, update: Update) -> Option<()> {
        self.ledger.supply = supply;
        self.violations.insert_if(u64::try_from(supply).is_err(), Status::SupplyOverflow);
        self.update_authority(Some(self.block.settings.issuer), 0)?;
        let member = self.update_recipient(to, update)?.get_member();
        self.violations.insert_if(member == 0, Status::NoMember);
        Some(())
    }

    fn create_hold(&mut self, to: u32, amount: u64) -> Option<()> {
        let Body { from, reference, .. } = *self.body;
        let pool = self.update_sender(Update::Debit(amount))?.get_hold_pool();
        let expires_ms = self.body.get_hold_expiry_ms();
        let Self { ledger: Ledger { accounts, holds, .. }, violations, block, .. } = self;
        let recipient = violations.require_value(accounts.get_record(to), Status::UnknownRecipient)?;
        violations.insert_if(from == to, Status::SelfTransfer);
        violations.insert_if(recipient.get_attributes().has_flag(Attributes::CREDITS_FROZEN), Status::CreditsFrozen);
        violations.insert_if(block.is_past_deadline(expires_ms.get()), Status::HoldExpired);
        // The index maps a hold id to one slot, so it cannot store a second hold even temporarily.
        violations.require_value(holds.find_slot(from.get(), reference).is_none().then_some(()), Status::HoldExists)?;
        let (to, amount, member) = (to.into(), amount.into(), pool.into());
        let hold = Hold { from, to, reference, amount, expires_ms, member, reserved: [0; 6] };
        violations.require_value(holds.store_hold(hold), Status::HoldQuota)?;
        violations.insert_if(holds.get_hold_count(pool) > block.settings.hold_quota, Status::HoldQuota);
        Some(())
    }

    /// Releases the hold that a post or a void names.
    fn close_hold(&mut self, cause: u16) -> Option<Hold> {
        let slot_index = self.ledger.holds.find_slot(self.body.from.get(), self.body.get_hold_reference());
        let hold = slot_index.and_then(|slot_index| release_hold(self.ledger, slot_index, cause));
        let hold = self.violations.require_value(hold, Status::UnknownHold)?;
        self.receipt.to = hold.to;
        Some(hold)
    }
}
