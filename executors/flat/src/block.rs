//! Executes the admitted transactions of a block: it mutates the ledger, and restores a savepoint on a rejection.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use std::ops::Range;

use crate::layout::{Body, MAX_BLOCK_EXPIRIES, Receipt, RuleVersion};
use crate::ledger::Ledger;
use crate::payments::Payments;
use crate::receipts::create_receipt;
use crate::rules::{apply_transaction, release_hold};
use crate::settings::Settings;
use crate::status::Status;
use crate::transaction::{Kind, Metadata};

const UNITS_PER_PREFETCH: usize = 64;

/// E6 and V10.
pub struct Block<'a> {
    pub version: RuleVersion,
    pub height: u64,
    pub time_ms: u64,
    /// No rule of version 1 reads the settings.
    pub settings: Settings<'a>,
    pub bodies: &'a [Body],
}

impl Block<'_> {
    /// Returns whether the block is later than `deadline_ms`, where 0 means no deadline.
    #[inline]
    pub fn is_past_deadline(&self, deadline_ms: u64) -> bool {
        deadline_ms != 0 && self.time_ms > deadline_ms
    }
}

pub struct BlockExecution<'a> {
    pub block: &'a Block<'a>,
    pub metadata: &'a [Metadata],
    pub ledger: &'a mut Ledger,
    pub payments: &'a mut Payments,
}

impl BlockExecution<'_> {
    /// V11, step 1.
    pub fn release_expired_holds(&mut self) {
        const CAUSE_EXPIRY: u16 = 3;
        for _ in 0..MAX_BLOCK_EXPIRIES {
            let Some(slot_index) = self.ledger.holds.find_expired_slot(self.block.time_ms) else { break };
            release_hold(self.ledger, slot_index, CAUSE_EXPIRY);
        }
    }

    /// Executes admitted groups and single bodies, which are given as index ranges.
    pub fn execute_units(&mut self, units: &[Range<usize>]) {
        for chunk in units.chunks(UNITS_PER_PREFETCH) {
            self.prefetch_state(chunk);
            chunk.iter().for_each(|indexes| self.execute_unit(indexes.clone()));
        }
    }

    #[inline]
    fn execute_unit(&mut self, indexes: Range<usize>) {
        match self.block.bodies.get(indexes.clone()).zip(self.metadata.get(indexes)) {
            // V17 reduces to V13 to V15 for a group of one leg.
            Some(([body], [metadata])) => self.execute_transaction(body, metadata),
            Some((bodies, metadata)) => self.execute_group(bodies, metadata),
            None => {}
        }
    }

    /// Uses short loops, because TLB misses overlap only if their instructions are in flight together.
    fn prefetch_state(&self, units: &[Range<usize>]) -> Option<()> {
        let indexes = units.first()?.start..units.last()?.end;
        let transactions = self.block.bodies.get(indexes.clone())?.iter().zip(self.metadata.get(indexes)?);
        let Ledger { accounts, holds, .. } = &*self.ledger;
        for (body, _) in transactions.clone() {
            accounts.prefetch_record(body.from.get());
            accounts.prefetch_record(body.get_target_id());
        }
        for (_, metadata) in transactions.clone().filter(|(body, _)| body.is_unique()) {
            self.payments.prefetch_hash(&metadata.payment_hash);
        }
        let slot_indexes: Vec<_> = transactions
            .filter_map(|(body, metadata)| match metadata.kind? {
                Kind::Hold => holds.find_slot(body.from.get(), body.reference),
                Kind::Post | Kind::Void => holds.find_slot(body.from.get(), body.get_hold_reference()),
                _ => None,
            })
            .collect();
        for hold in slot_indexes.into_iter().filter_map(|slot_index| holds.slots.get_record(slot_index)) {
            accounts.prefetch_record(hold.to.get());
        }
        Some(())
    }

    #[inline]
    fn execute_transaction(&mut self, body: &Body, metadata: &Metadata) {
        let savepoint = self.ledger.create_savepoint();
        let result = self.authenticate_sender(body, metadata);
        if let Err(status) = result.and_then(|()| apply_transaction(self.ledger, self.block, body, metadata)) {
            self.ledger.restore_savepoint(&savepoint);
            self.emit_rejection(body, metadata, status);
        }
    }

    /// V17, steps 2 to 4.
    fn execute_group(&mut self, bodies: &[Body], metadata: &[Metadata]) {
        let (savepoint, legs) = (self.ledger.create_savepoint(), bodies.iter().zip(metadata));
        let mut results: Vec<_> = legs.clone().map(|(body, entry)| self.authenticate_sender(body, entry)).collect();
        let is_settled = results.iter().all(Result::is_ok)
            && legs.clone().zip(&mut results).all(|((body, entry), result)| {
                *result = apply_transaction(self.ledger, self.block, body, entry);
                result.is_ok()
            });
        if !is_settled {
            self.ledger.restore_savepoint(&savepoint);
            for ((body, entry), result) in legs.zip(results) {
                self.emit_rejection(body, entry, result.err().unwrap_or(Status::GroupFailed as u8));
            }
        }
    }

    /// V13. A consumed payment id is outside the ledger, so it survives the rollback of its transaction.
    #[inline]
    fn authenticate_sender(&mut self, body: &Body, metadata: &Metadata) -> Result<(), u8> {
        let status = match self.ledger.accounts.get_record(body.from.get()) {
            None => Status::UnknownSender,
            Some(sender) if sender.key != body.key => Status::WrongKey,
            Some(_) if body.is_unique() && !self.payments.insert_hash(&metadata.payment_hash) => Status::Duplicate,
            Some(_) => return Ok(()),
        };
        Err(status as u8)
    }

    fn emit_rejection(&mut self, body: &Body, metadata: &Metadata, status: u8) {
        self.ledger.receipts.push(Receipt { status, ..create_receipt(body, metadata) });
    }
}
