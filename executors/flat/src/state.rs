//! The state (E1) and its transitions: execute, commit, discard and apply.

use anyhow::{Result, ensure};

use crate::accounts::Accounts;
use crate::array::Array;
use crate::bucket::Bucket;
use crate::hashing::{Tag, hash_bodies, hash_parts};
use crate::layout::{
    Change, Digest, ExecutionResult, HEIGHT_LIMIT, MAX_LIFETIME, Receipt, TransactionHash, TransactionId,
};
use crate::merkle::MerkleTree;
use crate::parallel::join_tasks;
use crate::rules::{Block, process_bodies};
use crate::window::Window;

pub struct State {
    /// The committed height. A pending block is at `height + 1`.
    height: u64,
    accounts: Accounts,
    window: Window,
    // Per-block buffers, kept across blocks to avoid page faults.
    hashes: Array<TransactionHash>,
    receipts: Array<Receipt>,
    changes: Array<Change>,
    receipts_tree: MerkleTree<Receipt, 8>,
    changes_tree: MerkleTree<Change, 8>,
}

impl State {
    pub fn new(height: u64, accounts: Accounts, window: Window) -> Self {
        Self {
            height,
            accounts,
            window,
            hashes: Array::default(),
            receipts: Array::default(),
            changes: Array::default(),
            receipts_tree: MerkleTree::new(Tag::Receipts),
            changes_tree: MerkleTree::new(Tag::WriteSet),
        }
    }

    /// Returns the `state_root` of a state without a pending block.
    pub fn compute_committed_root(&self) -> Digest {
        self.compute_root(self.height)
    }

    /// E16 at `height`, which is the committed or the pending height. The latter omits the bucket that E11 removes.
    fn compute_root(&self, height: u64) -> Digest {
        let window_root = self.window.compute_root(height + 1, self.height + MAX_LIFETIME);
        hash_parts(&[&[Tag::State as u8], &height.to_le_bytes(), &self.accounts.compute_root(), &window_root])
    }

    /// Returns the receipts and changes of the last executed block.
    pub fn get_outputs(&self) -> (&[Receipt], &[Change]) {
        (&self.receipts, &self.changes)
    }

    /// Executes `block` in place. The next transition must be `commit_block` or `discard_block`.
    pub fn execute_block(&mut self, chain_id: &Digest, block: &Block) -> Result<ExecutionResult> {
        let height = block.height;
        ensure!(height == self.height + 1, "block height {height} is not the state's height {} plus 1", self.height);
        ensure!(height < HEIGHT_LIMIT, "block height {height} is not below 2^63");

        self.hashes.set_len(block.bodies.len());
        hash_bodies(chain_id, block.bodies, &mut self.hashes);
        process_bodies(block, &self.hashes, &mut self.accounts, &mut self.window, &mut self.receipts)?;

        let (write_set_digest, receipts_root) = join_tasks(
            || {
                self.accounts.finish_block(&mut self.changes);
                self.changes_tree.update_suffix(&self.changes, 0)
            },
            || {
                self.window.visit_dirty_buckets(Bucket::update_root);
                self.receipts_tree.update_suffix(&self.receipts, 0)
            },
        );
        Ok(ExecutionResult { state_root: self.compute_root(height), receipts_root, write_set_digest })
    }

    pub fn commit_block(&mut self) {
        self.height += 1;
        self.accounts.commit_block();
        self.window.commit_block(self.height);
    }

    pub fn discard_block(&mut self) {
        self.accounts.discard_block();
        self.window.discard_block();
    }

    /// E17. After an error the state is unusable (X2).
    pub fn apply_write_set(&mut self, new_height: u64, changes: &[Change], ids: &[TransactionId]) -> Result<Digest> {
        ensure!(new_height > self.height, "new_height {new_height} is not above the state's height {}", self.height);
        ensure!(new_height < HEIGHT_LIMIT, "new_height {new_height} is not below 2^63");
        let (accounts_result, window_result) =
            join_tasks(|| self.accounts.apply_changes(changes), || self.window.apply_ids(self.height, new_height, ids));
        accounts_result.and(window_result)?;
        self.height = new_height;
        Ok(self.compute_committed_root())
    }
}
