//! The effects and checks of each transaction kind, under all rule versions (E9, E10, V14 to V16, V30, V43, V58 to V60).
//!
//! There is no validation pass. A transaction mutates the ledger with wrapping arithmetic, and each mutation records
//! the checks that it violates. `status.rs` then selects the status, and the caller restores its savepoint.
//!
//! A method returns `None` if it cannot continue, for example without a recipient. It has then recorded that
//! violation, and every one that takes precedence over it.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::block::Block;
use crate::layout::{
    Account, Attributes, Body, Counters, Hold, MAX_ACCOUNTS, RECORD_RETENTION_MS, Receipt, RecordTarget, RuleVersion,
};
use crate::ledger::Ledger;
use crate::receipts::{create_receipt, create_release_receipt};
use crate::status::{Status, Violations};
use crate::transaction::{Kind, Metadata};

const CAUSE_POST: u16 = 1;
const CAUSE_VOID: u16 = 2;
/// The bits of `returns` that hold a receipt index (V57).
const RECEIPT_INDEX_BITS: u32 = 20;

/// Applies the effects of an authenticated transaction and emits its receipts. An error is the status code of its
/// rejection; the ledger then holds partial effects, which the caller must roll back.
/// A leg of a net group takes only step 1 of V60.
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
    mutation.violations.select_status(kind, block.version).map_or(Ok(()), Err)
}

/// V60, step 2. Completes the receipt that [`apply_transaction`] emitted at `receipt_index`.
pub fn debit_net_leg(ledger: &mut Ledger, block: &Block, body: &Body, receipt_index: usize) -> Result<(), u8> {
    let Some(&receipt) = ledger.receipts.get(receipt_index) else { return Ok(()) };
    let mut mutation = Mutation { ledger, block, body, violations: Violations::default(), receipt };
    mutation.update_sender(Update::Debit(body.value.get()));
    mutation.ledger.receipts.get_mut(receipt_index).into_iter().for_each(|receipt| *receipt = mutation.receipt);
    mutation.violations.select_status(Kind::Leg, block.version).map_or(Ok(()), Err)
}

/// V16. Returns the released hold. A record only leaves its slot (V39).
pub fn release_hold(ledger: &mut Ledger, version: RuleVersion, slot_index: u32, cause: u16) -> Option<Hold> {
    let hold = ledger.holds.take_hold(slot_index).filter(|hold| !hold.is_record())?;
    let entry = write_entry(ledger, version, hold.from.get(), Update::Credit(hold.amount.get()))?;
    ledger.receipts.push(create_release_receipt(&hold, cause, entry.asset, entry.counters));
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
    Grant { balance: u64, has_credit: bool },
}

struct Entry {
    /// From before the entry. Zero under rule version 1.
    attributes: Attributes,
    /// These two are zero before rule version 4.
    asset: u8,
    has_credit: bool,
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
        Update::Grant { balance: new_balance, has_credit } => {
            balance = new_balance;
            account.set_credit_flag(has_credit);
        }
    }
    account.balance.set(balance);
    let counters = Counters { balance: balance.into(), entry_count: account.increment_entry_count(version).into() };
    let (asset, has_credit) = (account.get_asset(version), account.has_credit(version));
    // Under rule version 1, an increment can carry into the bits that an upgrade reads as attributes.
    if account.get_attributes() != attributes {
        ledger.opened_counts.record_change(attributes, account.get_attributes());
    }
    let attributes = if version == RuleVersion::One { Attributes(0) } else { attributes };
    Some(Entry { attributes, asset, has_credit, has_wrapped, counters })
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
    /// V15 and V59.
    #[inline(always)]
    fn apply_effects(&mut self, kind: Kind) -> Option<()> {
        let (body, to, amount) = (self.body, self.receipt.to.get(), self.receipt.amount.get());
        match kind {
            Kind::Leg if body.is_net() => self.credit_net_leg(to, amount),
            Kind::Leg => self.transfer_amount(to, amount),
            Kind::Transfer => {
                let (payment, known_heights) = (body.get_returned_payment(), 1..self.block.height);
                let is_unknown = payment != 0 && !known_heights.contains(&payment.wrapping_shr(RECEIPT_INDEX_BITS));
                self.violations.insert_if(is_unknown, Status::UnknownPayment);
                self.transfer_amount(to, amount)
            }
            Kind::OpenAccount => {
                self.violations.insert_if(self.block.settings.is_perimeter_closed, Status::NotAuthorized);
                self.update_sender(Update::Debit(amount))?;
                self.open_account(amount, self.receipt.asset, Attributes(0))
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
            Kind::Fund => self.issue_amount(to, amount.into(), Update::Credit(amount)),
            Kind::Defund => self.issue_amount(to, i128::from(amount).wrapping_neg(), Update::Debit(amount)),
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
            Kind::RecordBatch => self.create_record(),
            Kind::SetCredit => self.set_credit(to),
        }
    }

    #[inline(always)]
    fn update_account(&mut self, id: u32, update: Update) -> Option<Entry> {
        let entry = write_entry(self.ledger, self.block.version, id, update)?;
        self.receipt.asset = entry.asset;
        match update {
            Update::Debit(_) => {
                self.check_payer(entry.attributes);
                let uses_locked_credit = entry.has_credit && entry.counters.balance < self.get_locked_amount(id);
                self.violations.insert_if(entry.has_wrapped || uses_locked_credit, Status::InsufficientFunds);
            }
            Update::Credit(_) => {
                self.check_payee(entry.attributes);
                self.violations.insert_if(entry.has_wrapped, Status::BalanceOverflow);
            }
            _ => {}
        }
        Some(entry)
    }

    #[inline(always)]
    fn check_payer(&mut self, attributes: Attributes) {
        let Block { settings, version, .. } = self.block;
        let is_suspended = *version == RuleVersion::Four && settings.is_suspended(attributes.get_member());
        self.violations.insert_if(is_suspended, Status::MemberSuspended);
        self.violations.insert_if(settings.is_outside_perimeter(attributes), Status::SenderNotAdmitted);
        self.violations.insert_if(attributes.has_flag(Attributes::DEBITS_FROZEN), Status::DebitsFrozen);
    }

    #[inline(always)]
    fn check_payee(&mut self, attributes: Attributes) {
        self.violations.insert_if(self.block.settings.is_outside_perimeter(attributes), Status::RecipientNotAdmitted);
        self.violations.insert_if(attributes.has_flag(Attributes::CREDITS_FROZEN), Status::CreditsFrozen);
    }

    #[inline(always)]
    fn check_assets(&mut self, sender_asset: u8, recipient_asset: u8) {
        self.violations.insert_if(sender_asset != recipient_asset, Status::AssetMismatch);
    }

    /// V55.
    #[cold]
    fn get_locked_amount(&self, id: u32) -> u64 {
        let Some(credit) = self.ledger.holds.get_credit(id) else { return 0 };
        let limit = if self.block.is_past_deadline(credit.expires_ms.get()) { 0 } else { credit.limit.get() };
        credit.total.get().saturating_sub(limit)
    }

    /// Returns the sender's previous attributes, and leaves its asset in the receipt.
    #[inline(always)]
    fn update_sender(&mut self, update: Update) -> Option<Attributes> {
        let entry = self.update_account(self.body.from.get(), update)?;
        self.receipt.sender = entry.counters;
        Some(entry.attributes)
    }

    /// Returns the recipient's previous attributes, and leaves its asset in the receipt.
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
        let sender_asset = self.receipt.asset;
        self.update_recipient(to, Update::Credit(amount))?;
        self.check_assets(sender_asset, self.receipt.asset);
        Some(())
    }

    /// V60, step 1.
    fn credit_net_leg(&mut self, to: u32, amount: u64) -> Option<()> {
        let sender = *self.ledger.accounts.get_record(self.body.from.get())?;
        self.check_payer(sender.get_attributes());
        self.update_recipient(to, Update::Credit(amount))?;
        self.check_assets(sender.get_asset(self.block.version), self.receipt.asset);
        Some(())
    }

    fn open_account(&mut self, balance: u64, asset: u8, attributes: Attributes) -> Option<()> {
        let account = Account::new(self.body.target, balance, asset, attributes);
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
        let asset = self.body.value.get().wrapping_shr(u16::BITS) as u8;
        self.violations.insert_if(self.block.settings.get_issuer(asset).is_none(), Status::UnknownAsset);
        self.open_account(0, asset, Attributes(member | Attributes::OPENED | Attributes::ADMITTED))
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
        let asset = self.receipt.asset;
        self.update_authority(self.block.settings.get_member(member).map(|settings| settings.account.get()), member)?;
        self.receipt.asset = asset;
        Some(())
    }

    /// Writes the entries of the issuer and of account `to`, whose `update` adds `difference` to its balance.
    fn issue_amount(&mut self, to: u32, difference: i128, update: Update) -> Option<()> {
        let asset = self.ledger.accounts.get_record(to).map_or(0, |account| account.get_asset(self.block.version));
        self.update_authority(self.block.settings.get_issuer(asset), 0)?;
        let member = self.update_recipient(to, update)?.get_member();
        self.violations.insert_if(member == 0, Status::NoMember);
        let previous = if asset == 0 { self.ledger.supply } else { self.ledger.holds.get_supply(asset).into() };
        let supply = previous.wrapping_add_signed(difference);
        self.violations.insert_if(u64::try_from(supply).is_err(), Status::SupplyOverflow);
        if asset == 0 {
            self.ledger.supply = supply;
        } else if difference != 0 {
            self.violations.require_value(self.ledger.holds.store_supply(asset, supply as u64), Status::RecordLimit)?;
        }
        Some(())
    }

    /// V59.
    fn set_credit(&mut self, to: u32) -> Option<()> {
        let balance = self.ledger.accounts.get_record(to).map_or(0, |account| account.balance.get());
        let previous = self.ledger.holds.get_credit(to).map_or(0, |credit| credit.total.get());
        let granted = self.body.value.get().max(previous.saturating_sub(balance));
        (self.receipt.amount, self.receipt.detail) =
            (granted.abs_diff(previous).into(), u16::from(granted < previous).into());
        let update =
            Update::Grant { balance: balance.wrapping_add(granted).wrapping_sub(previous), has_credit: granted > 0 };
        self.issue_amount(to, i128::from(granted).wrapping_sub(previous.into()), update)?;
        if granted == 0 {
            self.ledger.holds.remove_credit(to);
            return Some(());
        }
        let record = Hold::new_credit_record(to, granted, self.body.value, self.body.get_expiry_ms());
        self.violations.require_value(self.ledger.holds.store_credit(record), Status::RecordLimit)
    }

    fn create_hold(&mut self, to: u32, amount: u64) -> Option<()> {
        let Body { from, reference, .. } = *self.body;
        let pool = self.update_sender(Update::Debit(amount))?.get_hold_pool();
        let (expires_ms, asset) = (self.body.get_expiry_ms(), self.receipt.asset);
        let recipient =
            *self.violations.require_value(self.ledger.accounts.get_record(to), Status::UnknownRecipient)?;
        self.violations.insert_if(from == to, Status::SelfTransfer);
        self.check_payee(recipient.get_attributes());
        self.check_assets(asset, recipient.get_asset(self.block.version));
        self.violations.insert_if(self.block.is_past_deadline(expires_ms.get()), Status::HoldExpired);
        let (to, amount, member) = (to.into(), amount.into(), pool.into());
        self.fill_slot(Hold { from, to, reference, amount, expires_ms, member, reserved: [asset, 0, 0, 0, 0, 0] })
    }

    /// V34.
    fn create_record(&mut self) -> Option<()> {
        let member = self.update_sender(Update::None)?.get_hold_pool().into();
        let RecordTarget { record_id: reference, digest_head: to, digest_tail: reserved, .. } =
            self.body.get_record_target();
        // V40 bounds `created_ms`, so the sum does not wrap.
        let expires_ms = self.body.get_created_ms().wrapping_add(RECORD_RETENTION_MS).into();
        self.fill_slot(Hold { from: self.body.from, to, reference, amount: 0.into(), expires_ms, member, reserved })
    }

    /// Stores a hold or a record.
    fn fill_slot(&mut self, hold: Hold) -> Option<()> {
        let Self { ledger: Ledger { holds, .. }, violations, block, .. } = self;
        // The index maps an id to one slot, so it cannot store a second one even temporarily.
        if let Some(slot_index) = holds.find_slot(hold.from.get(), hold.reference) {
            violations.insert_if(holds.is_record(slot_index), Status::RecordExists);
            return violations.require_value(None, Status::HoldExists);
        }
        let pool_count = violations.require_value(holds.store_hold(hold), Status::HoldQuota)?;
        violations.insert_if(pool_count > block.settings.hold_quota, Status::HoldQuota);
        Some(())
    }

    /// Releases the hold that a post or a void names.
    fn close_hold(&mut self, cause: u16) -> Option<Hold> {
        let slot_index = self.ledger.holds.find_slot(self.body.from.get(), self.body.get_hold_reference());
        let is_record = slot_index.is_some_and(|slot_index| self.ledger.holds.is_record(slot_index));
        self.violations.insert_if(is_record, Status::RecordExists);
        let hold = slot_index.and_then(|slot_index| release_hold(self.ledger, self.block.version, slot_index, cause));
        let hold = self.violations.require_value(hold, Status::UnknownHold)?;
        self.receipt.to = hold.to;
        Some(hold)
    }
}
