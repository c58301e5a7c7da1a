//! The whole state and its transitions: execute, commit, discard and apply.

use std::io::Read;

use anyhow::{Result, ensure};
use zerocopy::IntoBytes;

use crate::hashing::{Tag, hash_tagged, truncate_digest};
use crate::ledger::Ledger;
use crate::merkle::{commit_records, commit_salted_receipts};
use crate::parallel::Schedule;
use crate::payments::Payments;
use crate::pending_payments::PendingPayments;
use crate::pipeline::{BlockStream, Pipeline, release_expired_holds};
use crate::records::{
    Account, Change, Digest, HEIGHT_LIMIT, Hold, MemberCounts, Receipt, RuleVersion, Summary, WindowEntry,
};
use crate::window::Window;

/// The outputs of the last executed block (V20). The buffers are reused, which avoids page faults.
#[derive(Default)]
pub struct Outputs {
    pub summary: Summary,
    pub receipts: Vec<Receipt>,
    pub changes: Vec<Change<Account>>,
    pub hold_changes: Vec<Change<Hold>>,
}

/// E17 and V23. The fields that version 1 lacks are 0 or empty there.
pub struct WriteSet<'a> {
    pub version: RuleVersion,
    pub new_height: u64,
    pub payments_after: u64,
    pub changes: &'a [Change<Account>],
    pub ids: &'a [WindowEntry],
    pub payments: &'a [WindowEntry],
    pub hold_changes: &'a [Change<Hold>],
}

pub struct State {
    /// The committed height, also while a block is pending.
    height: u64,
    ledger: Ledger,
    window: Window,
    payments: Payments,
    pipeline: Pipeline,
    /// The ledger's `version`, `supply` and `opened_counts` before the pending block.
    undo_values: Option<(RuleVersion, i128, MemberCounts)>,
    pub outputs: Outputs,
}

impl State {
    pub fn new(height: u64, ledger: Ledger, window: Window, payments: Payments) -> Self {
        Self {
            height,
            ledger,
            window,
            payments,
            pipeline: Pipeline::default(),
            undo_values: None,
            outputs: Outputs::default(),
        }
    }

    pub fn get_version(&self) -> RuleVersion {
        self.ledger.version
    }

    /// Returns `state_root`. No block may be pending.
    pub fn compute_root(&mut self, schedule: Schedule) -> Digest {
        let payments_after = self.payments.get_payments_after();
        let window_roots = schedule.run_both(
            || self.window.compute_root(self.height, schedule),
            || self.payments.compute_root(payments_after, schedule),
        );
        self.window.commit_block(self.height);
        self.hash_state(self.height, payments_after, window_roots)
    }

    /// Executes a block in place (E6, V11), leaves it pending and returns the execution result.
    pub fn execute_block(&mut self, chain_id: &Digest, block: BlockStream<impl Read + Send>) -> Result<[Digest; 3]> {
        let (header, height, body_count) = (&block.header, block.header.height, block.body_count);
        ensure!(height == self.height + 1, "block height {height} is not the state's height {} plus 1", self.height);
        ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");
        self.undo_values = Some((self.ledger.version, self.ledger.supply, self.ledger.opened_counts.clone()));
        self.select_version(header.version)?;
        let Self { ledger, window, payments, pipeline, outputs, .. } = self;
        // Memory is reserved before the bodies, so applying a plan is infallible.
        ledger.accounts.reserve_records(body_count)?;
        let mut payments_after = payments.get_payments_after();
        if header.version >= RuleVersion::V2 {
            ledger.holds.reserve_slots(body_count)?;
            payments.reserve_hashes(body_count)?;
            ledger.pending_payments = PendingPayments::with_capacity(body_count);
            payments_after = payments_after.max(height.saturating_sub(header.settings.max_lifetime));
        }
        let salt = truncate_digest(&hash_tagged(Tag::Salt, &[&height.to_le_bytes(), &ledger.accounts.get_root()]));

        outputs.receipts.clear();
        outputs.hold_changes.clear();
        release_expired_holds(ledger, &mut outputs.receipts, header);
        pipeline.process_bodies(ledger, window, payments, &mut outputs.receipts, chain_id, block)?;
        window.check_hash_counts()?;
        outputs.summary =
            Summary { salt, supply: (ledger.supply as u64).into(), payments_after: payments_after.into() };
        Ok(self.finish_block(height, payments_after))
    }

    /// Collects the pending block's changes and returns its execution result (E16, V21, V22).
    fn finish_block(&mut self, height: u64, payments_after: u64) -> [Digest; 3] {
        let Ledger { version, accounts, holds, pending_payments, .. } = &mut self.ledger;
        let Outputs { summary, receipts, changes, hold_changes } = &mut self.outputs;
        let schedule = Schedule::from_record_count(receipts.len());
        let mut hash_changes = || {
            accounts.finish_block(changes, schedule);
            commit_records(Tag::Changes, changes, schedule)
        };
        let hash_hold_changes = || {
            holds.finish_block(hold_changes, schedule);
            commit_records(Tag::Changes, hold_changes, schedule)
        };
        let hash_write_set = || match version {
            RuleVersion::V1 => hash_changes(),
            RuleVersion::V2 | RuleVersion::V3 => {
                let (changes_root, hold_changes_root) = schedule.run_both(hash_changes, hash_hold_changes);
                hash_tagged(Tag::WriteSet, &[summary.as_bytes(), &changes_root, &hold_changes_root])
            }
        };
        let hash_receipts = || match version {
            RuleVersion::V1 => commit_records(Tag::Receipts, receipts, schedule),
            RuleVersion::V2 | RuleVersion::V3 => commit_salted_receipts(receipts, &summary.salt, schedule),
        };
        let hash_payments = || {
            self.payments.append_pending_bucket(height, pending_payments.get_hashes());
            self.payments.compute_root(payments_after, schedule)
        };
        let hash_windows = || schedule.run_both(|| self.window.compute_root(height, schedule), hash_payments);
        let (write_set_digest, (window_roots, receipts_root)) =
            schedule.run_both(hash_write_set, || schedule.run_both(hash_windows, hash_receipts));
        *pending_payments = PendingPayments::with_capacity(0);
        [self.hash_state(height, payments_after, window_roots), receipts_root, write_set_digest]
    }

    pub fn commit_block(&mut self) {
        self.height += 1;
        self.undo_values = None;
        self.ledger.accounts.commit_block();
        self.ledger.holds.commit_block();
        self.payments.commit_block(self.outputs.summary.payments_after.get());
        self.window.commit_block(self.height);
    }

    pub fn discard_block(&mut self) {
        let Self { height, ledger, window, payments, outputs, undo_values, .. } = self;
        if let Some(values) = undo_values.take() {
            (ledger.version, ledger.supply, ledger.opened_counts) = values;
        }
        let schedule = Schedule::from_record_count(outputs.receipts.len());
        schedule.run_both(
            || schedule.run_both(|| window.discard_block(schedule), || payments.discard_block(*height + 1)),
            || {
                ledger.accounts.discard_block(schedule);
                ledger.holds.discard_block(&outputs.hold_changes, schedule);
            },
        );
    }

    /// Applies a write set and returns the new `state_root`. After an error the state is unusable.
    pub fn apply_write_set(&mut self, write_set: &WriteSet) -> Result<Digest> {
        let &WriteSet { version, new_height, payments_after, changes, ids, payments, hold_changes } = write_set;
        ensure!(new_height > self.height, "new_height {new_height} is not above the state's height {}", self.height);
        ensure!(new_height < HEIGHT_LIMIT, "new_height {new_height} is not below 2^63");
        self.select_version(version)?;
        let ledger = &mut self.ledger;
        let schedule = Schedule::from_record_count(changes.len().max(ids.len()));
        let ((window_result, payments_result), account_totals) = schedule.run_both(
            || {
                schedule.run_both(
                    || self.window.apply_ids(new_height, version.get_window_span(), ids, schedule),
                    || self.payments.apply_payments(self.height, new_height, payments_after, payments),
                )
            },
            || ledger.accounts.apply_changes(changes, schedule),
        );
        let account_totals = window_result.and(payments_result).and(account_totals)?;
        ledger.opened_counts.add_counts(&account_totals.member_counts);
        ledger.supply += account_totals.amount;
        ledger.supply += ledger.holds.apply_changes(hold_changes, ledger.accounts.get_record_count())?;
        self.check_supply()?;
        self.height = new_height;
        Ok(self.compute_root(schedule))
    }

    /// Upgrades a state of version 1 if the request's `version` is higher (V6, V27).
    fn select_version(&mut self, version: RuleVersion) -> Result<()> {
        ensure!(version >= self.ledger.version, "a request of rule version 1 is not allowed on a state of version 2");
        self.ledger.version = version.get_state_version();
        self.check_supply()
    }

    fn check_supply(&self) -> Result<()> {
        let Ledger { version, supply, .. } = self.ledger;
        ensure!(version == RuleVersion::V1 || u64::try_from(supply).is_ok(), "supply {supply} exceeds 2^64 - 1");
        Ok(())
    }

    fn hash_state(&self, height: u64, payments_after: u64, (window_root, payments_root): (Digest, Digest)) -> Digest {
        let Ledger { version, accounts, holds, supply, .. } = &self.ledger;
        let auxiliary_root = match version {
            RuleVersion::V1 => window_root,
            RuleVersion::V2 | RuleVersion::V3 => {
                let integers = [*supply as u64, payments_after].map(u64::to_le_bytes);
                hash_tagged(Tag::Auxiliary, &[&window_root, &payments_root, &holds.get_root(), integers.as_bytes()])
            }
        };
        hash_tagged(Tag::State, &[&height.to_le_bytes(), &accounts.get_root(), &auxiliary_root])
    }
}
