//! Executes the admitted transactions of a block: it mutates the ledger, and restores a savepoint on a rejection.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use std::ops::Range;

use crate::id_window::{Addition, IdWindow};
use crate::layout::{Body, MAX_BLOCK_EXPIRIES, Receipt, RuleVersion};
use crate::ledger::Ledger;
use crate::payments::Payments;
use crate::receipts::create_receipt;
use crate::rules::{apply_transaction, debit_net_leg, release_hold};
use crate::settings::Settings;
use crate::status::Status;
use crate::transaction::{Kind, Metadata};

const UNITS_PER_PREFETCH: usize = 64;

/// E6, V10 and V38.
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

/// The window that remembers payment ids. It is outside the ledger, so an id survives the rollback of its transaction.
pub enum UsedIds<'a> {
    /// Rule versions 1 to 3.
    ByHeight(&'a mut Payments),
    BySecond(&'a mut IdWindow),
}

pub struct BlockExecution<'a> {
    pub block: &'a Block<'a>,
    pub metadata: &'a [Metadata],
    pub ledger: &'a mut Ledger,
    pub used_ids: UsedIds<'a>,
}

impl BlockExecution<'_> {
    /// V11 and V39, step 1.
    pub fn release_expired_holds(&mut self) {
        const CAUSE_EXPIRY: u16 = 3;
        for _ in 0..MAX_BLOCK_EXPIRIES {
            let Some(slot_index) = self.ledger.holds.find_expired_slot(self.block.time_ms) else { break };
            release_hold(self.ledger, self.block.version, slot_index, CAUSE_EXPIRY);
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
            // A group of one leg behaves like any other body (V17, V44), unless it is net.
            Some(([body], [metadata])) if !body.is_net() => self.execute_transaction(body, metadata),
            Some((bodies, metadata)) => self.execute_group(bodies, metadata),
            None => {}
        }
    }

    /// Uses short loops, because TLB misses overlap only if their instructions are in flight together.
    fn prefetch_state(&self, units: &[Range<usize>]) -> Option<()> {
        let indexes = units.first()?.start..units.last()?.end;
        let transactions = self.block.bodies.get(indexes.clone())?.iter().zip(self.metadata.get(indexes)?);
        let Ledger { accounts, holds, .. } = &*self.ledger;
        let ids = transactions.clone().flat_map(|(body, _)| [body.from.get(), body.get_target_id()]);
        ids.clone().for_each(|id| accounts.prefetch_offset(id));
        ids.for_each(|id| accounts.prefetch_record(id));
        for (_, metadata) in transactions.clone().filter(|(body, _)| body.is_unique()) {
            match &self.used_ids {
                UsedIds::ByHeight(payments) => payments.prefetch_hash(&metadata.payment_hash),
                UsedIds::BySecond(window) => window.prefetch_hash(metadata.get_id_hash()),
            }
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
        let Some(result) = self.authenticate_sender(body, metadata) else { return };
        if let Err(status) = result.and_then(|()| apply_transaction(self.ledger, self.block, body, metadata)) {
            self.ledger.restore_savepoint(&savepoint);
            self.emit_rejection(body, metadata, status);
        }
    }

    /// V17, steps 2 to 4, V44 and V60.
    fn execute_group(&mut self, bodies: &[Body], metadata: &[Metadata]) {
        let (savepoint, legs) = (self.ledger.create_savepoint(), bodies.iter().zip(metadata));
        let Some(mut results) = self.authenticate_legs(bodies, metadata) else { return };
        let first_receipt = self.ledger.receipts.len();
        let is_settled = results.iter().all(Result::is_ok)
            && legs.clone().zip(&mut results).all(|((body, entry), result)| {
                *result = apply_transaction(self.ledger, self.block, body, entry);
                result.is_ok()
            })
            && (bodies.iter().zip(&mut results).enumerate().filter(|(_, (body, _))| body.is_net())).all(
                |(index, (body, result))| {
                    *result = debit_net_leg(self.ledger, self.block, body, first_receipt.wrapping_add(index));
                    result.is_ok()
                },
            );
        if !is_settled {
            self.ledger.restore_savepoint(&savepoint);
            for ((body, entry), result) in legs.zip(results) {
                self.emit_rejection(body, entry, result.err().unwrap_or(Status::GroupFailed as u8));
            }
        }
    }

    /// Returns `None` if a leg is skipped, and then removes the id hashes of the earlier legs (V44, step 1).
    fn authenticate_legs(&mut self, bodies: &[Body], metadata: &[Metadata]) -> Option<Vec<Result<(), u8>>> {
        let savepoint = if let UsedIds::BySecond(window) = &self.used_ids { window.create_savepoint() } else { 0 };
        let results: Option<_> =
            bodies.iter().zip(metadata).map(|(body, entry)| self.authenticate_sender(body, entry)).collect();
        if let (None, UsedIds::BySecond(window)) = (&results, &mut self.used_ids) {
            window.restore_savepoint(savepoint);
        }
        results
    }

    /// V13, or V40 from condition 3 on. Returns `None` if the body is skipped, and an error if it is rejected.
    #[inline]
    fn authenticate_sender(&mut self, body: &Body, metadata: &Metadata) -> Option<Result<(), u8>> {
        let has_sender_key = self.ledger.accounts.get_record(body.from.get()).map(|sender| sender.key == body.key);
        let is_duplicate = match (&mut self.used_ids, has_sender_key) {
            (UsedIds::ByHeight(_), None) => return Some(Err(Status::UnknownSender as u8)),
            (UsedIds::ByHeight(_), Some(false)) => return Some(Err(Status::WrongKey as u8)),
            (UsedIds::ByHeight(payments), _) => body.is_unique() && !payments.insert_hash(&metadata.payment_hash),
            (UsedIds::BySecond(_), None | Some(false)) => return None,
            (UsedIds::BySecond(window), _) => {
                match window.add_hash(body.get_created_ms() / 1000, metadata.get_id_hash()) {
                    Addition::Skipped => return None,
                    addition => addition == Addition::Duplicate,
                }
            }
        };
        Some(if is_duplicate { Err(Status::Duplicate as u8) } else { Ok(()) })
    }

    fn emit_rejection(&mut self, body: &Body, metadata: &Metadata, status: u8) {
        let sender = self.ledger.accounts.get_record(body.from.get());
        let asset = sender.map_or(0, |sender| sender.get_asset(self.block.version));
        self.ledger.receipts.push(Receipt { status, asset, ..create_receipt(body, metadata) });
    }
}
