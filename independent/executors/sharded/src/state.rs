//! The whole state and its transitions: execute, commit, discard and apply.

use std::collections::VecDeque;
use std::io::Read;

use anyhow::{Context, Result, bail, ensure};
use zerocopy::IntoBytes;

use crate::accounts::{Accounts, AccountsUndo};
use crate::attestation::build_attestation;
use crate::block::BlockHeader;
use crate::branch_tree::BranchChange;
use crate::hashing::{Tag, hash_tagged, truncate_digest};
use crate::id_window::{Bounds, IdWindow};
use crate::ledger::Ledger;
use crate::merkle::{
    SEALED_KEYS_PER_LEAF, commit_blinded_receipts, commit_groups, commit_records, commit_salted_receipts,
};
use crate::parallel::{Schedule, drop_in_background};
use crate::payments::Payments;
use crate::pending_keys::PendingKeys;
use crate::pending_payments::PendingPayments;
use crate::pipeline::{BlockStream, Pipeline, Windows};
use crate::records::{
    Account, Change, Digest, HEIGHT_LIMIT, Hold, MAX_ASSETS, MAX_PENDING_BLOCKS, MemberCounts, OpenedCounts, Receipt,
    RuleVersion, Summary, TIME_LIMIT_MS, WindowEntry, WindowKey,
};
use crate::table::TableUndo;
use crate::window::Window;

/// The outputs of the last executed block (V20, V46). The buffers are reused, which avoids page faults.
#[derive(Default)]
pub struct Outputs {
    pub summary: Summary,
    pub receipts: Vec<Receipt>,
    pub changes: Vec<Change<Account>>,
    pub hold_changes: Vec<Change<Hold>>,
    /// `seal_start` and `seal_end`.
    pub seal_range: [WindowKey; 2],
    pub sealed_keys: Vec<WindowKey>,
}

/// E17, V23, V48 and X17.
pub struct WriteSet<'a> {
    pub version: RuleVersion,
    pub new_height: u64,
    pub account_update: AccountUpdate<'a>,
    pub hold_changes: &'a [Change<Hold>],
    pub window_update: WindowUpdate<'a>,
}

pub enum AccountUpdate<'a> {
    Full(&'a [Change<Account>]),
    Partial { account_count: u64, supply: u64, opened_counts: &'a OpenedCounts, branch_changes: &'a [BranchChange] },
}

pub enum WindowUpdate<'a> {
    /// Under version 1, `payments_after` is 0 and `payments` is empty.
    ReplayAndPayments {
        payments_after: u64,
        ids: &'a [WindowEntry],
        payments: &'a [WindowEntry],
    },
    Ids {
        bounds: Bounds,
        carry_second: u64,
        additions: &'a [WindowKey],
    },
}

/// The windows' part of `auxiliary_root`.
enum WindowRoots {
    ReplayAndPayments { window_root: Digest, payments_root: Digest, payments_after: u64 },
    Ids(Digest, Bounds),
}

/// What reverts a pending block, beside the windows' own undo logs.
struct BlockUndo {
    parent_root: Digest,
    version: RuleVersion,
    supply: i128,
    opened_counts: MemberCounts,
    accounts: AccountsUndo,
    /// `None` under version 1.
    holds: Option<TableUndo<Hold>>,
}

pub struct State {
    /// The committed height, also while a block is pending.
    height: u64,
    /// The `state_root` after the newest pending block, if any. Zero until the first `compute_root`.
    root: Digest,
    ledger: Ledger,
    /// `window` and `payments` are empty once an upgrade to version 4 is committed.
    window: Window,
    payments: Payments,
    /// Present exactly if the ledger's version is 4.
    id_window: Option<IdWindow>,
    pipeline: Pipeline,
    /// Oldest first. A full state has at most one pending block.
    pending_blocks: VecDeque<BlockUndo>,
    pub outputs: Outputs,
}

impl State {
    pub fn new(height: u64, ledger: Ledger, window: Window, payments: Payments, id_window: Option<IdWindow>) -> Self {
        Self {
            height,
            root: Digest::default(),
            ledger,
            window,
            payments,
            id_window,
            pipeline: Pipeline::default(),
            pending_blocks: VecDeque::new(),
            outputs: Outputs::default(),
        }
    }

    pub fn get_version(&self) -> RuleVersion {
        self.ledger.version
    }

    pub fn is_partial(&self) -> bool {
        matches!(self.ledger.accounts, Accounts::Partial(..))
    }

    pub fn has_pending_block(&self) -> bool {
        !self.pending_blocks.is_empty()
    }

    /// Returns the reply to `attest` (X18), directly after the execution of version 4 that returned `result`.
    pub fn attest_block(&self, result: &[Digest; 3], name: &str) -> Result<[Digest; 3]> {
        let (undo, input) =
            self.pending_blocks.back().zip(self.pipeline.get_input()).context("no block of version 4 is pending")?;
        Ok(build_attestation(undo.parent_root, input, result, name))
    }

    /// Computes, stores and returns `state_root`. No block may be pending.
    pub fn compute_root(&mut self, schedule: Schedule) -> Digest {
        let window_roots = self.compute_window_roots(schedule);
        self.root = self.hash_state(self.height, window_roots);
        self.root
    }

    fn compute_window_roots(&mut self, schedule: Schedule) -> WindowRoots {
        if let Some(id_window) = &mut self.id_window {
            return WindowRoots::Ids(id_window.compute_root(schedule), id_window.get_bounds());
        }
        let payments_after = self.payments.get_payments_after();
        let (window_root, payments_root) = schedule.run_both(
            || self.window.compute_root(self.height, schedule),
            || self.payments.compute_root(payments_after, schedule),
        );
        self.window.commit_block(self.height);
        WindowRoots::ReplayAndPayments { window_root, payments_root, payments_after }
    }

    /// Executes a block in place (E6, V11, V39), leaves it pending and returns the execution result.
    pub fn execute_block(&mut self, chain_id: &Digest, block: BlockStream<impl Read + Send>) -> Result<[Digest; 3]> {
        let BlockStream { header, body_count, .. } = block;
        let BlockHeader { version, height, time_ms, .. } = **header;
        ensure!(
            self.pending_blocks.len() < MAX_PENDING_BLOCKS,
            "MAX_PENDING_BLOCKS ({MAX_PENDING_BLOCKS}) blocks are pending"
        );
        ensure!(
            self.pending_blocks.iter().all(|undo| undo.version == RuleVersion::V4),
            "a pending block upgrades the state"
        );
        let parent_height = self.height + self.pending_blocks.len() as u64;
        ensure!(height == parent_height + 1, "block height {height} is not the state's height {parent_height} plus 1");
        ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");
        ensure!(version < RuleVersion::V4 || time_ms < TIME_LIMIT_MS, "time_ms {time_ms} is not below 2^63");
        let (previous_version, supply, opened_counts) =
            (self.ledger.version, self.ledger.supply, self.ledger.opened_counts.clone());
        self.select_version(version)?;
        let Self { ledger, window, payments, id_window, pipeline, outputs, .. } = self;
        if version == RuleVersion::V4 && id_window.is_none() {
            let (bounds, carry_second) = Bounds::from_first_block(header);
            *id_window = Some(IdWindow::from_payments(bounds, carry_second, payments)?);
        }
        // Memory is reserved before the bodies, so applying a plan is infallible.
        if let Accounts::Full(table) = &mut ledger.accounts {
            table.reserve_records(body_count)?;
        }
        if version >= RuleVersion::V2 {
            // A set credit can also create its asset's supply record.
            ledger.holds.reserve_slots(body_count + MAX_ASSETS)?;
        }
        let mut payments_after = payments.get_payments_after();
        match version {
            RuleVersion::V1 => {}
            RuleVersion::V2 | RuleVersion::V3 => {
                payments.reserve_hashes(body_count)?;
                ledger.pending_payments = PendingPayments::with_capacity(body_count);
                payments_after = payments_after.max(height.saturating_sub(header.settings.max_lifetime));
            }
            RuleVersion::V4 => ledger.pending_keys = PendingKeys::with_capacity(body_count),
        }
        let salt = truncate_digest(&hash_tagged(Tag::Salt, &[&height.to_le_bytes(), &ledger.accounts.get_root()]));

        outputs.receipts.clear();
        outputs.hold_changes.clear();
        let windows = id_window.as_mut().map_or(Windows::ReplayAndPayments(window, payments), Windows::Ids);
        pipeline.process_bodies(ledger, windows, &mut outputs.receipts, chain_id, block)?;
        window.check_hash_counts()?;
        outputs.summary = Summary { salt, supply: (ledger.supply as u64).into(), window_bound: payments_after.into() };
        let (result, accounts, holds) = self.finish_block(header, payments_after)?;
        let parent_root = std::mem::replace(&mut self.root, result[0]);
        self.pending_blocks.push_back(BlockUndo {
            parent_root,
            version: previous_version,
            supply,
            opened_counts,
            accounts,
            holds,
        });
        Ok(result)
    }

    /// Collects the pending block's changes and returns its execution result (E16, V21, V22, V47, V64) and undo logs.
    fn finish_block(
        &mut self,
        header: &BlockHeader,
        payments_after: u64,
    ) -> Result<([Digest; 3], AccountsUndo, Option<TableUndo<Hold>>)> {
        let Ledger { version, accounts, holds, pending_payments, pending_keys, .. } = &mut self.ledger;
        let Outputs { summary, receipts, changes, hold_changes, seal_range, sealed_keys } = &mut self.outputs;
        let (height, schedule) = (header.height, Schedule::from_record_count(receipts.len()));
        let hash_changes = || {
            accounts.finish_block(changes, schedule).map(|undo| (undo, commit_records(Tag::Changes, changes, schedule)))
        };
        let hash_hold_changes = || {
            (*version >= RuleVersion::V2).then(|| {
                (holds.finish_block(hold_changes, schedule), commit_records(Tag::Changes, hold_changes, schedule))
            })
        };
        let hash_receipts = || match version {
            RuleVersion::V1 => commit_records(Tag::Receipts, receipts, schedule),
            RuleVersion::V4 => commit_blinded_receipts(receipts, &summary.salt, schedule),
            _ => commit_salted_receipts(receipts, &summary.salt, schedule),
        };
        // Also returns `sealed_root` under version 4.
        let hash_windows = || -> Result<_> {
            if let Some(id_window) = &mut self.id_window {
                let seal_start = id_window.get_bounds().seal_cursor;
                id_window.finish_block(header, pending_keys.get_keys(), sealed_keys)?;
                *seal_range = [seal_start, id_window.get_bounds().seal_cursor];
                let seal_schedule = Schedule::from_record_count(sealed_keys.len() / 4);
                let sealed_root = commit_groups::<_, SEALED_KEYS_PER_LEAF>(Tag::SealedKeys, sealed_keys, seal_schedule);
                return Ok((
                    WindowRoots::Ids(id_window.compute_root(schedule), id_window.get_bounds()),
                    Some(sealed_root),
                ));
            }
            let hash_payments = || {
                self.payments.append_pending_bucket(height, pending_payments.get_hashes());
                self.payments.compute_root(payments_after, schedule)
            };
            let (window_root, payments_root) =
                schedule.run_both(|| self.window.compute_root(height, schedule), hash_payments);
            Ok((WindowRoots::ReplayAndPayments { window_root, payments_root, payments_after }, None))
        };
        let ((window_result, receipts_root), (accounts_result, holds_result)) = schedule.run_both(
            || schedule.run_both(hash_windows, hash_receipts),
            || schedule.run_both(hash_changes, hash_hold_changes),
        );
        let ((window_roots, sealed_root), (accounts_undo, changes_root)) = (window_result?, accounts_result?);
        let (holds_undo, hold_changes_root) = holds_result.unzip();
        if let WindowRoots::Ids(_, bounds) = window_roots {
            summary.window_bound.set(bounds.floor_ms);
        }
        let changes_digest = hold_changes_root.map_or(changes_root, |hold_changes_root| {
            hash_tagged(Tag::WriteSet, &[summary.as_bytes(), &changes_root, &hold_changes_root])
        });
        let write_set_digest = sealed_root.map_or(changes_digest, |sealed_root| {
            hash_tagged(Tag::SealedWriteSet, &[seal_range.as_bytes(), &sealed_root, &changes_digest])
        });
        (*pending_payments, *pending_keys) = (PendingPayments::with_capacity(0), PendingKeys::with_capacity(0));
        Ok(([self.hash_state(height, window_roots), receipts_root, write_set_digest], accounts_undo, holds_undo))
    }

    /// Commits the oldest pending block.
    pub fn commit_block(&mut self) -> Result<()> {
        let previous_version = self.pending_blocks.pop_front().context("no block is pending")?.version;
        self.height += 1;
        if let Some(id_window) = &mut self.id_window {
            id_window.commit_block()?;
            if previous_version != RuleVersion::V4 {
                self.drop_earlier_windows()?;
            }
        } else {
            self.payments.commit_block(self.outputs.summary.window_bound.get());
            self.window.commit_block(self.height);
        }
        Ok(())
    }

    /// Reverts the newest pending block.
    pub fn discard_block(&mut self) -> Result<()> {
        let Self { height, root, ledger, window, payments, id_window, outputs, pending_blocks, .. } = self;
        let undo = pending_blocks.pop_back().context("no block is pending")?;
        *root = undo.parent_root;
        (ledger.version, ledger.supply, ledger.opened_counts) = (undo.version, undo.supply, undo.opened_counts);
        let schedule = Schedule::from_record_count(outputs.receipts.len());
        let discard_windows = || {
            match id_window {
                Some(id_window) if undo.version == RuleVersion::V4 => id_window.discard_block()?,
                // An upgrade only reads the earlier windows.
                Some(_) => drop_in_background(id_window.take()),
                None => {
                    schedule.run_both(|| window.discard_block(schedule), || payments.discard_block(*height + 1));
                }
            }
            Ok(())
        };
        let (window_result, ledger_result) = schedule.run_both(discard_windows, || {
            ledger.accounts.discard_block(undo.accounts)?;
            undo.holds.map_or(Ok(()), |undo| ledger.holds.discard_block(undo))
        });
        ledger_result.and(window_result)
    }

    /// Applies a write set and returns the new `state_root`. After an error the state is unusable.
    pub fn apply_write_set(&mut self, write_set: &WriteSet) -> Result<Digest> {
        let &WriteSet { version, new_height, ref account_update, hold_changes, ref window_update } = write_set;
        ensure!(new_height > self.height, "new_height {new_height} is not above the state's height {}", self.height);
        ensure!(new_height < HEIGHT_LIMIT, "new_height {new_height} is not below 2^63");
        self.select_version(version)?;
        let addition_count = match *window_update {
            WindowUpdate::ReplayAndPayments { ids, .. } => ids.len(),
            WindowUpdate::Ids { carry_second, additions, .. } => {
                if self.id_window.is_none() {
                    self.id_window = Some(IdWindow::from_payments(Bounds::default(), carry_second, &self.payments)?);
                    self.drop_earlier_windows()?;
                }
                additions.len()
            }
        };
        let ledger = &mut self.ledger;
        let change_count = match account_update {
            AccountUpdate::Full(changes) => changes.len(),
            AccountUpdate::Partial { branch_changes, .. } => branch_changes.len(),
        };
        let schedule = Schedule::from_record_count(change_count.max(addition_count));
        let update_windows = || match *window_update {
            WindowUpdate::ReplayAndPayments { payments_after, ids, payments } => {
                let (window_result, payments_result) = schedule.run_both(
                    || self.window.apply_ids(new_height, version.get_window_span(), ids, schedule),
                    || self.payments.apply_payments(self.height, new_height, payments_after, payments),
                );
                window_result.and(payments_result)
            }
            WindowUpdate::Ids { bounds, additions, .. } => {
                self.id_window.as_mut().expect("the state is upgraded").apply_additions(bounds, additions)
            }
        };
        let update_ledger = || {
            match (&mut ledger.accounts, account_update) {
                (Accounts::Full(table), AccountUpdate::Full(changes)) => {
                    let account_totals = table.apply_changes(changes, schedule)?;
                    let slot_totals = ledger.holds.apply_changes(hold_changes, table.get_record_count())?;
                    ledger.opened_counts.add_counts(&account_totals.member_counts);
                    ledger.supply += account_totals.get_supply(version) + slot_totals.get_supply(version);
                }
                (
                    Accounts::Partial(tree, _),
                    &AccountUpdate::Partial { account_count, supply, opened_counts, branch_changes },
                ) => {
                    tree.apply_changes(account_count, branch_changes)?;
                    ledger.holds.apply_changes(hold_changes, account_count)?;
                    (ledger.supply, ledger.opened_counts) =
                        (supply.into(), MemberCounts::from_opened_counts(opened_counts));
                }
                _ => bail!("the write set is for the other form of state"),
            }
            Ok(())
        };
        let (window_result, ledger_result) = schedule.run_both(update_windows, update_ledger);
        window_result.and(ledger_result)?;
        self.check_supply()?;
        self.height = new_height;
        Ok(self.compute_root(schedule))
    }

    /// Raises the ledger's version to that of the request's state (V6, V27, V35).
    fn select_version(&mut self, version: RuleVersion) -> Result<()> {
        let [request_number, state_number] = [version, self.ledger.version].map(|version| version as u32);
        ensure!(
            request_number >= state_number,
            "a request of rule version {request_number} is not allowed on a state of version {state_number}"
        );
        self.ledger.version = version.get_state_version();
        self.check_supply()
    }

    fn drop_earlier_windows(&mut self) -> Result<()> {
        let window = std::mem::replace(&mut self.window, Window::from_buckets(self.height, Vec::new()));
        drop_in_background((window, std::mem::replace(&mut self.payments, Payments::with_capacity(0, 0)?)));
        Ok(())
    }

    fn check_supply(&self) -> Result<()> {
        let Ledger { version, supply, .. } = self.ledger;
        ensure!(version == RuleVersion::V1 || u64::try_from(supply).is_ok(), "supply {supply} exceeds 2^64 - 1");
        Ok(())
    }

    fn hash_state(&self, height: u64, window_roots: WindowRoots) -> Digest {
        let Ledger { version, accounts, holds, supply, .. } = &self.ledger;
        let encode_integers = |window_bound: u64| [*supply as u64, window_bound].map(u64::to_le_bytes);
        let auxiliary_root = match window_roots {
            WindowRoots::ReplayAndPayments { window_root, .. } if *version == RuleVersion::V1 => window_root,
            WindowRoots::ReplayAndPayments { window_root, payments_root, payments_after } => {
                let integers = encode_integers(payments_after);
                hash_tagged(Tag::Auxiliary, &[&window_root, &payments_root, &holds.get_root(), integers.as_bytes()])
            }
            WindowRoots::Ids(window_root, Bounds { floor_ms, seal_cursor }) => {
                let integers = encode_integers(floor_ms);
                hash_tagged(
                    Tag::FloorAuxiliary,
                    &[&window_root, &holds.get_root(), integers.as_bytes(), seal_cursor.as_bytes()],
                )
            }
        };
        hash_tagged(Tag::State, &[&height.to_le_bytes(), &accounts.get_root(), &auxiliary_root])
    }
}
