//! The state (E1, V1, V31, X12) and its transitions: execute, commit, discard and apply.

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use zerocopy::{FromZeros, IntoBytes};

use crate::admission::{Admission, Criteria, is_within_lifetime};
use crate::array::Array;
use crate::block::{Block, BlockExecution, UsedIds};
use crate::branches::FrameReader;
use crate::hashing::{Tag, hash_parts, truncate_digest};
use crate::id_window::IdWindow;
use crate::layout::{
    Account, Change, Digest, ExecutionResult, HEIGHT_LIMIT, Hold, MAX_PENDING_BLOCKS, Receipt, RuleVersion, Summary,
    WindowKey,
};
use crate::ledger::{AccountChanges, Ledger, Savepoint};
use crate::merkle::MerkleTree;
use crate::parallel::{join_tasks, run_pipeline};
use crate::receipts::compute_salted_root;
use crate::transaction::{Metadata, compute_metadata};
use crate::windows::{WindowChanges, WindowRoots, Windows};

/// A body costs about as much as this many sealed keys.
const SEALED_KEYS_PER_ITEM: usize = 16;

/// E17, V23, V48 and X17.
pub struct WriteSet<'a> {
    pub version: RuleVersion,
    pub new_height: u64,
    pub changes: AccountChanges<'a>,
    /// Empty under rule version 1.
    pub hold_changes: &'a [Change<Hold>],
    pub window_changes: WindowChanges<'a>,
}

/// The lists of V46.
pub struct Outputs<'a> {
    pub receipts: &'a [Receipt],
    pub changes: &'a [Change<Account>],
    pub hold_changes: &'a [Change<Hold>],
    pub sealed_keys: &'a [WindowKey],
}

/// An executed block that is neither committed nor discarded.
#[derive(Clone, Copy)]
pub struct PendingBlock {
    pub result: ExecutionResult,
    /// X18.
    pub parent_root: Digest,
    /// Zero under rule version 1.
    pub summary: Summary,
    /// `seal_start` and `seal_end` (V42). Zero before rule version 4.
    pub seal_range: [WindowKey; 2],
    version: RuleVersion,
    body_count: usize,
    savepoint: Savepoint,
}

pub struct State {
    /// The committed version, 1, 2 (V27) or 4, the height and the root. The other fields include the pending blocks.
    version: RuleVersion,
    height: u64,
    root: Digest,
    /// Oldest first.
    pending_blocks: VecDeque<PendingBlock>,
    ledger: Ledger,
    windows: Windows,
    // Per-block buffers, kept across blocks to avoid page faults.
    metadata: Vec<Metadata>,
    receipts_tree: MerkleTree<Receipt, 8>,
    sealed_keys: Array<WindowKey>,
    sealed_tree: MerkleTree<WindowKey, 16>,
}

impl State {
    pub fn new(version: RuleVersion, height: u64, ledger: Ledger, windows: Windows) -> Self {
        let (receipts_tree, sealed_tree) = (MerkleTree::new(Tag::Receipts), MerkleTree::new(Tag::SealedKeys));
        let (root, pending_blocks, metadata, sealed_keys) = Default::default();
        Self {
            version,
            height,
            root,
            pending_blocks,
            ledger,
            windows,
            metadata,
            receipts_tree,
            sealed_keys,
            sealed_tree,
        }
    }

    pub fn is_partial(&self) -> bool {
        self.ledger.accounts.is_partial()
    }

    pub fn has_pending_block(&self) -> bool {
        !self.pending_blocks.is_empty()
    }

    /// Returns the body count of the newest pending block, which decides whether its discard runs in parallel.
    pub fn get_pending_body_count(&self) -> usize {
        self.pending_blocks.back().map_or(0, |pending| pending.body_count)
    }

    /// Stores and returns the `state_root` of a state without a pending block.
    pub fn compute_committed_root(&mut self) -> Result<Digest> {
        let roots = self.windows.compute_roots(self.height, self.windows.payments.get_payments_after());
        self.root = self.compute_root(self.version, self.height, &roots)?;
        Ok(self.root)
    }

    /// E16, V21 and V47, for the committed or the pending block.
    fn compute_root(&self, version: RuleVersion, height: u64, roots: &WindowRoots) -> Result<Digest> {
        let auxiliary_root = match roots {
            WindowRoots::ByHeight { window_root, .. } if version == RuleVersion::One => *window_root,
            _ => roots.compute_auxiliary_root(&self.ledger.holds.slots.compute_root(), self.get_supply()?),
        };
        Ok(hash_parts(Tag::State, [&height.to_le_bytes()[..], &self.ledger.accounts.compute_root(), &auxiliary_root]))
    }

    fn get_supply(&self) -> Result<u64> {
        let supply = self.ledger.supply;
        u64::try_from(supply).ok().with_context(|| format!("supply {supply} exceeds 2^64 - 1"))
    }

    /// V6 and V35.
    fn check_version(&self, version: RuleVersion) -> Result<()> {
        let (state_number, request_number) = (self.version as u32, version as u32);
        ensure!(
            version >= self.version,
            "a state of version {state_number} accepts no request of rule version {request_number}"
        );
        if version > self.version {
            self.get_supply().context("cannot upgrade the state")?;
        }
        Ok(())
    }

    /// Returns the number of hashes that a request of `version` moves to a new window (V35).
    pub fn count_carried_hashes(&self, version: RuleVersion) -> usize {
        if version == RuleVersion::Four { self.windows.payments.get_hash_count() } else { 0 }
    }

    /// Returns the work of `block` in bodies, which decides whether it runs in parallel.
    pub fn estimate_item_count(&self, block: &Block) -> usize {
        let sealed_count = self.windows.id_window.as_ref().map_or(0, |window| window.estimate_sealed_count(block));
        block.bodies.len() + (self.count_carried_hashes(block.version) + sealed_count) / SEALED_KEYS_PER_ITEM
    }

    /// Returns the outputs of the block that was just executed.
    pub fn get_outputs(&self) -> Outputs<'_> {
        let Ledger { receipts, accounts, holds, .. } = &self.ledger;
        let (changes, hold_changes) = (accounts.get_changes(), holds.slots.get_changes());
        Outputs { receipts, changes, hold_changes, sealed_keys: &self.sealed_keys }
    }

    /// Executes `block` in place. A partial state reads its witness from `input`. After an error the state is unusable (X2).
    pub fn execute_block(&mut self, chain_id: &Digest, block: &Block, input: &mut FrameReader) -> Result<PendingBlock> {
        let (version, height) = (block.version.get_state_version(), block.height);
        let parent_height = self.height + self.pending_blocks.len() as u64;
        ensure!(self.pending_blocks.len() < MAX_PENDING_BLOCKS, "{MAX_PENDING_BLOCKS} blocks are already pending");
        ensure!(
            self.pending_blocks.iter().all(|pending| pending.version == self.version),
            "a pending block upgrades the state"
        );
        ensure!(height == parent_height + 1, "block height {height} is not its parent's height {parent_height} plus 1");
        ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");
        self.check_version(block.version)?;
        if version == RuleVersion::Four && self.version < version {
            self.windows.id_window = Some(IdWindow::from_upgrade(block, &self.windows.payments)?);
        }

        let savepoint = self.ledger.start_block();
        self.process_bodies(chain_id, block, input)?;
        self.ledger.accounts.check_witness()?;
        let summary = if version == RuleVersion::One { Summary::new_zeroed() } else { self.create_summary(block)? };
        let (result, seal_range) = (FromZeros::new_zeroed(), FromZeros::new_zeroed());
        let parent_root = self.pending_blocks.back().map_or(self.root, |parent| parent.result.state_root);
        let mut pending = PendingBlock {
            result,
            parent_root,
            summary,
            seal_range,
            version,
            body_count: block.bodies.len(),
            savepoint,
        };
        self.finish_block(block, &mut pending)?;
        self.pending_blocks.push_back(pending);
        Ok(pending)
    }

    /// V11 and V39, steps 1 and 2.
    fn process_bodies(&mut self, chain_id: &Digest, block: &Block, input: &mut FrameReader) -> Result<()> {
        let Self { ledger, windows: Windows { replay, payments, id_window }, metadata, .. } = self;
        let payments_after = payments.get_payments_after();
        metadata.resize(block.bodies.len(), Metadata::default());
        let live_bodies = block.bodies.iter().filter(|body| is_within_lifetime(body, block, payments_after));
        let prepare_window = || match id_window {
            Some(window) => window.prepare_block(block.bodies.len()),
            None => replay.reserve_slots(live_bodies.map(|body| body.expiry_height.get())),
        };
        let prepare_bodies = || join_tasks(prepare_window, || compute_metadata(chain_id, block, metadata)).0;
        let (witness_result, window_result) = join_tasks(|| ledger.accounts.load_witness(input), prepare_bodies);
        witness_result.and(window_result)?;

        let (criteria, used_ids) = match id_window {
            Some(window) => {
                (Criteria::CreationTime { floor_ms: window.get_bounds().floor_ms }, UsedIds::BySecond(window))
            }
            None => (Criteria::Expiry { window: replay, payments_after }, UsedIds::ByHeight(payments)),
        };
        let mut execution = BlockExecution { block, metadata, ledger, used_ids };
        execution.release_expired_holds();
        let admission = Admission { block, metadata, criteria, next_index: 0 };
        if block.version == RuleVersion::Four {
            // Without a replay window, admission is too cheap for a thread of its own.
            admission.for_each(|units| execution.execute_units(&units));
        } else {
            // Admission reads only the replay window, which execution never reads, so the two stages can overlap.
            run_pipeline(admission, |units| execution.execute_units(&units));
        }
        Ok(())
    }

    /// V20. The accounts tree must still be that of the parent state.
    fn create_summary(&self, block: &Block) -> Result<Summary> {
        let salt = hash_parts(Tag::Salt, [&block.height.to_le_bytes()[..], &self.ledger.accounts.compute_root()]);
        let min_payments_after = block.height.saturating_sub(block.settings.max_lifetime);
        Ok(Summary {
            salt: truncate_digest(&salt),
            supply: self.get_supply()?.into(),
            window_bound: self.windows.payments.get_payments_after().max(min_payments_after).into(),
        })
    }

    /// Updates every tree, and sets the commitments (E16, V21, V22, V47, V64). Under rule version 4 it also takes steps 3
    /// and 4 of V39, concurrently, and completes the summary with their results.
    fn finish_block(&mut self, block: &Block, pending: &mut PendingBlock) -> Result<()> {
        let Self { ledger: Ledger { accounts, holds, receipts, opened_counts, .. }, windows, sealed_keys, .. } = self;
        opened_counts.finish_block();
        let PendingBlock { summary, seal_range, .. } = pending;
        let hash_tables = || join_tasks(|| accounts.finish_block(), || holds.slots.finish_block());
        let hash_windows = || {
            sealed_keys.set_len(0);
            if let Some(window) = &mut windows.id_window {
                *seal_range = window.finish_block(block, sealed_keys);
                summary.window_bound.set(window.get_bounds().floor_ms);
            } else {
                join_tasks(|| windows.replay.update_roots(), || windows.payments.finish_block(block.height));
            }
            let roots = windows.compute_roots(block.height, summary.window_bound.get());
            (roots, self.sealed_tree.update_suffix(sealed_keys, 0))
        };
        let hash_receipts = || match block.version {
            RuleVersion::One => self.receipts_tree.update_suffix(receipts, 0),
            version => compute_salted_root(version, receipts, &summary.salt),
        };
        let ((window_roots, sealed_root), ((changes_root, hold_changes_root), receipts_root)) =
            join_tasks(hash_windows, || join_tasks(hash_tables, hash_receipts));
        let changes_digest = hash_parts(Tag::WriteSet, [summary.as_bytes(), &changes_root, &hold_changes_root]);
        let write_set_digest = match block.version {
            RuleVersion::One => changes_root,
            RuleVersion::Two | RuleVersion::Three => changes_digest,
            RuleVersion::Four => {
                hash_parts(Tag::SealedWriteSet, [seal_range.as_bytes(), &sealed_root, &changes_digest])
            }
        };
        let state_root = self.compute_root(block.version, block.height, &window_roots)?;
        pending.result = ExecutionResult { state_root, receipts_root, write_set_digest };
        Ok(())
    }

    /// Commits the oldest pending block, if any.
    pub fn commit_block(&mut self) {
        let Some(pending) = self.pending_blocks.pop_front() else { return };
        self.ledger.commit_block();
        self.windows.commit_block(self.height + 1, pending.summary.window_bound.get(), self.version);
        (self.version, self.height, self.root) = (pending.version, self.height + 1, pending.result.state_root);
    }

    /// Reverts the newest pending block, if any.
    pub fn discard_block(&mut self) {
        let Some(pending) = self.pending_blocks.pop_back() else { return };
        let height = self.height + self.pending_blocks.len() as u64 + 1;
        join_tasks(
            || self.ledger.discard_block(&pending.savepoint),
            || self.windows.discard_block(height, self.version),
        );
    }

    /// E17, V23 and V48. After an error the state is unusable (X2).
    pub fn apply_write_set(&mut self, write_set: &WriteSet) -> Result<Digest> {
        let WriteSet { version, new_height, changes, hold_changes, window_changes } = *write_set;
        ensure!(new_height > self.height, "new_height {new_height} is not above the state's height {}", self.height);
        ensure!(new_height < HEIGHT_LIMIT, "new_height {new_height} is not below 2^63");
        self.check_version(version)?;
        let (ledger_result, windows_result) = join_tasks(
            || self.ledger.apply_changes(version, changes, hold_changes),
            || self.windows.apply_changes(version, self.height, new_height, window_changes),
        );
        ledger_result.and(windows_result)?;
        (self.version, self.height) = (version, new_height);
        self.compute_committed_root()
    }
}
