//! The state (E1, V1) and its transitions: execute, commit, discard and apply.

use anyhow::{Context, Result, ensure};
use zerocopy::{FromZeros, IntoBytes};

use crate::admission::{Admission, is_within_lifetime};
use crate::block::{Block, BlockExecution};
use crate::hashing::{Tag, hash_parts, truncate_digest};
use crate::layout::{
    Account, Change, Digest, ExecutionResult, HEIGHT_LIMIT, Hold, Receipt, RuleVersion, Summary, TransactionId,
};
use crate::ledger::{Ledger, Savepoint};
use crate::merkle::MerkleTree;
use crate::parallel::{join_tasks, run_pipeline};
use crate::payments::Payments;
use crate::receipts::compute_salted_root;
use crate::transaction::{Metadata, compute_metadata};
use crate::window::Window;

/// E17 and V23. Under rule version 1, the last three fields are zero or empty.
pub struct WriteSet<'a> {
    pub version: RuleVersion,
    pub new_height: u64,
    pub changes: &'a [Change<Account>],
    pub ids: &'a [TransactionId],
    pub payments_after: u64,
    pub payments: &'a [TransactionId],
    pub hold_changes: &'a [Change<Hold>],
}

/// An executed block, which must be passed to `commit_block` or `discard_block` before any other transition.
pub struct PendingBlock {
    pub result: ExecutionResult,
    /// Zero under rule version 1.
    pub summary: Summary,
    version: RuleVersion,
    savepoint: Savepoint,
}

pub struct State {
    /// The committed version, 1 or 2 (V27), and height. A pending block is at `height + 1`.
    version: RuleVersion,
    height: u64,
    ledger: Ledger,
    window: Window,
    payments: Payments,
    // Per-block buffers, kept across blocks to avoid page faults.
    metadata: Vec<Metadata>,
    receipts_tree: MerkleTree<Receipt, 8>,
}

impl State {
    pub fn new(version: RuleVersion, height: u64, ledger: Ledger, window: Window, payments: Payments) -> Self {
        let receipts_tree = MerkleTree::new(Tag::Receipts);
        Self { version, height, ledger, window, payments, metadata: Vec::new(), receipts_tree }
    }

    /// Returns the `state_root` of a state without a pending block.
    pub fn compute_committed_root(&mut self) -> Result<Digest> {
        let payments_after = self.payments.get_payments_after();
        let roots = join_tasks(|| self.window.compute_root(self.height), || self.payments.compute_root(payments_after));
        self.compute_root(self.version, self.height, payments_after, roots)
    }

    /// E16 and V21, for the committed or the pending block. The latter omits the buckets that its commit removes.
    fn compute_root(
        &self,
        version: RuleVersion,
        height: u64,
        payments_after: u64,
        (window_root, payments_root): (Digest, Digest),
    ) -> Result<Digest> {
        let auxiliary_root = if version == RuleVersion::One {
            window_root
        } else {
            let roots = [window_root, payments_root, self.ledger.holds.slots.compute_root()];
            let totals = [self.get_supply()?, payments_after].map(u64::to_le_bytes);
            hash_parts(Tag::Auxiliary, [roots.as_bytes(), totals.as_bytes()])
        };
        Ok(hash_parts(Tag::State, [&height.to_le_bytes()[..], &self.ledger.accounts.compute_root(), &auxiliary_root]))
    }

    fn get_supply(&self) -> Result<u64> {
        let supply = self.ledger.supply;
        u64::try_from(supply).ok().with_context(|| format!("supply {supply} exceeds 2^64 - 1"))
    }

    /// V6.
    fn check_version(&self, version: RuleVersion) -> Result<()> {
        ensure!(version >= self.version, "a state of version 2 accepts no request of rule version 1");
        if version > self.version {
            self.get_supply().context("cannot upgrade the state")?;
        }
        Ok(())
    }

    /// Returns the receipts, changes and hold changes of the pending block.
    pub fn get_outputs(&self) -> (&[Receipt], &[Change<Account>], &[Change<Hold>]) {
        (&self.ledger.receipts, self.ledger.accounts.get_changes(), self.ledger.holds.slots.get_changes())
    }

    /// Executes `block` in place.
    pub fn execute_block(&mut self, chain_id: &Digest, block: &Block) -> Result<PendingBlock> {
        let (version, height) = (block.version.get_state_version(), block.height);
        ensure!(height == self.height + 1, "block height {height} is not the state's height {} plus 1", self.height);
        ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");
        self.check_version(version)?;

        let savepoint = self.ledger.create_savepoint();
        self.process_bodies(chain_id, block)?;
        let summary = if version == RuleVersion::One { Summary::new_zeroed() } else { self.create_summary(block)? };
        let result = self.compute_result(block, &summary)?;
        Ok(PendingBlock { result, summary, version, savepoint })
    }

    /// V11, steps 1 and 2.
    fn process_bodies(&mut self, chain_id: &Digest, block: &Block) -> Result<()> {
        let Self { ledger, window, payments, metadata, .. } = self;
        let payments_after = payments.get_payments_after();
        metadata.resize(block.bodies.len(), Metadata::default());
        let live_bodies = block.bodies.iter().filter(|body| is_within_lifetime(body, block, payments_after));
        let (reservation, ()) = join_tasks(
            || window.reserve_slots(live_bodies.map(|body| body.expiry_height.get())),
            || compute_metadata(chain_id, block, metadata),
        );
        reservation?;

        let mut execution = BlockExecution { block, metadata, ledger, payments };
        execution.release_expired_holds();
        // Admission reads only the replay window, which execution never reads, so the two stages can overlap.
        run_pipeline(Admission { block, metadata, window, payments_after, next_index: 0 }, |units| {
            execution.execute_units(&units)
        });
        Ok(())
    }

    /// V20. The accounts tree must still be that of the committed state.
    fn create_summary(&self, block: &Block) -> Result<Summary> {
        let salt = hash_parts(Tag::Salt, [&block.height.to_le_bytes()[..], &self.ledger.accounts.compute_root()]);
        let min_payments_after = block.height.saturating_sub(block.settings.max_lifetime);
        Ok(Summary {
            salt: truncate_digest(&salt),
            supply: self.get_supply()?.into(),
            payments_after: self.payments.get_payments_after().max(min_payments_after).into(),
        })
    }

    /// Updates every tree, and returns the commitments of E16, or of V21 and V22.
    fn compute_result(&mut self, block: &Block, summary: &Summary) -> Result<ExecutionResult> {
        let Ledger { accounts, holds, receipts, .. } = &mut self.ledger;
        let hash_tables = || join_tasks(|| accounts.finish_block(), || holds.slots.finish_block());
        let payments_after = summary.payments_after.get();
        let hash_window = || {
            self.window.update_roots();
            self.window.compute_root(block.height)
        };
        let hash_payments = || {
            self.payments.finish_block(block.height);
            self.payments.compute_root(payments_after)
        };
        let hash_receipts = || match block.version {
            RuleVersion::One => self.receipts_tree.update_suffix(receipts, 0),
            RuleVersion::Two | RuleVersion::Three => compute_salted_root(receipts, &summary.salt),
        };
        let ((changes_root, hold_changes_root), (receipts_root, window_roots)) =
            join_tasks(hash_tables, || join_tasks(hash_receipts, || join_tasks(hash_window, hash_payments)));
        let write_set_digest = match block.version {
            RuleVersion::One => changes_root,
            RuleVersion::Two | RuleVersion::Three => {
                hash_parts(Tag::WriteSet, [summary.as_bytes(), &changes_root, &hold_changes_root])
            }
        };
        let state_root = self.compute_root(block.version, block.height, payments_after, window_roots)?;
        Ok(ExecutionResult { state_root, receipts_root, write_set_digest })
    }

    pub fn commit_block(&mut self, pending: &PendingBlock) {
        (self.version, self.height) = (pending.version, self.height + 1);
        self.ledger.commit_block();
        self.window.commit_block(self.height);
        self.payments.commit_block(self.height, pending.summary.payments_after.get());
    }

    pub fn discard_block(&mut self, pending: &PendingBlock) {
        join_tasks(|| self.ledger.discard_block(&pending.savepoint), || self.payments.discard_block(self.height + 1));
        self.window.discard_block();
    }

    /// E17 and V23. After an error the state is unusable (X2).
    pub fn apply_write_set(&mut self, write_set: &WriteSet) -> Result<Digest> {
        let WriteSet { version, new_height, changes, ids, payments_after, payments, hold_changes } = *write_set;
        ensure!(new_height > self.height, "new_height {new_height} is not above the state's height {}", self.height);
        ensure!(new_height < HEIGHT_LIMIT, "new_height {new_height} is not below 2^63");
        self.check_version(version)?;
        let apply_ids = || self.window.apply_ids(new_height, version.get_lifetime_limit(), ids);
        let apply_payments = || self.payments.apply_payments(self.height, new_height, payments_after, payments);
        let (ledger_result, (window_result, payments_result)) =
            join_tasks(|| self.ledger.apply_changes(changes, hold_changes), || join_tasks(apply_ids, apply_payments));
        ledger_result.and(window_result).and(payments_result)?;
        (self.version, self.height) = (version, new_height);
        self.compute_committed_root()
    }
}
