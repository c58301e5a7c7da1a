//! The stages of block execution (E6), with buffers that are reused across blocks.

use crate::arena::WriteMode;
use crate::merkle::{Digest, Tag, commit_records, hash_concatenation};
use crate::parallel::{MIN_PARALLEL_RECORDS, join_tasks};
use crate::records::{Body, Change, MAX_LIFETIME, Receipt, TransactionId, read_records, reserve_prefix};
use crate::rules::{execute_transaction, is_eligible};
use crate::state::{State, compute_state_root};
use crate::working_set::WorkingSet;
use anyhow::Result;
use bytemuck::Zeroable;
use std::io::Read;

const BODIES_PER_TASK: usize = 1024;
const PREFETCH_DISTANCE: usize = 8;

pub struct Block {
    pub height: u64,
    pub time_ms: u64,
    pub body_count: usize,
}

pub struct Outputs<'a> {
    /// `state_root`, `receipts_root` and `write_set_digest`.
    pub execution_result: [Digest; 3],
    pub receipts: &'a [Receipt],
    pub changes: &'a [Change],
}

#[derive(Default)]
pub struct BlockExecutor {
    chain_id: [u8; 32],
    /// Overwritten with the receipts during execution.
    bodies: Vec<Body>,
    /// One id per body. An ineligible body has expiry 0, which is below every block height.
    ids: Vec<TransactionId>,
    executed_indexes: Vec<u32>,
    working_set: WorkingSet,
}

impl BlockExecutor {
    pub fn new(chain_id: [u8; 32]) -> Self {
        Self { chain_id, ..Self::default() }
    }

    /// Reads the bodies of `block` from `input` and executes them into a pending version of `state`.
    pub fn execute_block(&mut self, state: &mut State, block: &Block, input: &mut impl Read) -> Result<Outputs<'_>> {
        self.read_bodies(block, input)?;
        let Self { executed_indexes, working_set, .. } = self;
        let (bodies, ids) = (&mut self.bodies[..block.body_count], &self.ids[..block.body_count]);
        let State { tree, accounts, window, .. } = state;

        executed_indexes.clear();
        let ((), append_result) = join_tasks(
            block.body_count,
            || working_set.load_accounts(tree, *accounts, bodies),
            || window.append_ids(ids, block.height, false, |index| executed_indexes.push(index as u32)),
        );
        append_result?;

        let (receipts, window_root) = join_tasks(
            block.body_count,
            || execute_transactions(working_set, bodies, ids, executed_indexes, block.time_ms),
            // The range omits the bucket that E11 removes; it is deallocated at commit.
            || window.compute_root(block.height, block.height + MAX_LIFETIME - 1),
        );

        let changes = working_set.extract_changes();
        let (new_accounts, (receipts_root, write_set_digest)) = join_tasks(
            block.body_count,
            || tree.write_changes(*accounts, changes, WriteMode::CopyOnWrite),
            || (commit_records(Tag::Receipts, receipts), commit_records(Tag::WriteSet, changes)),
        );
        let new_accounts = *state.pending_accounts.insert(new_accounts?);
        let state_root = compute_state_root(block.height, &new_accounts, &window_root);
        Ok(Outputs { execution_result: [state_root, receipts_root, write_set_digest], receipts, changes })
    }

    /// Reads the bodies, while other threads compute the ids of those already read.
    fn read_bodies(&mut self, block: &Block, input: &mut impl Read) -> Result<()> {
        let bodies = reserve_prefix(&mut self.bodies, block.body_count);
        let ids = reserve_prefix(&mut self.ids, block.body_count);
        let chain_id = &self.chain_id;
        rayon::in_place_scope(|scope| {
            for (bodies, ids) in bodies.chunks_mut(BODIES_PER_TASK).zip(ids.chunks_mut(BODIES_PER_TASK)) {
                read_records(input, bodies, "transaction bodies")?;
                if bodies.len() < MIN_PARALLEL_RECORDS {
                    compute_ids(chain_id, block.height, bodies, ids);
                } else {
                    scope.spawn(move |_| compute_ids(chain_id, block.height, bodies, ids));
                }
            }
            Ok(())
        })
    }
}

/// Executes the bodies at `executed_indexes` in order. The receipts overwrite `bodies`: a receipt is smaller than a
/// body, so it never reaches an unread one.
fn execute_transactions<'a>(
    working_set: &mut WorkingSet,
    bodies: &'a mut [Body],
    ids: &[TransactionId],
    executed_indexes: &[u32],
    time_ms: u64,
) -> &'a [Receipt] {
    for (receipt_index, &body_index) in executed_indexes.iter().enumerate() {
        if let Some(&upcoming_index) = executed_indexes.get(receipt_index + PREFETCH_DISTANCE) {
            working_set.prefetch_accounts(upcoming_index as usize);
        }
        let body_index = body_index as usize;
        let receipt = execute_transaction(working_set, body_index, &bodies[body_index], ids[body_index], time_ms);
        cast_to_receipts(bodies, receipt_index + 1)[receipt_index] = receipt;
    }
    cast_to_receipts(bodies, executed_indexes.len())
}

fn cast_to_receipts(bodies: &mut [Body], receipt_count: usize) -> &mut [Receipt] {
    let bytes: &mut [u8] = bytemuck::cast_slice_mut(bodies);
    bytemuck::cast_slice_mut(&mut bytes[..receipt_count * size_of::<Receipt>()])
}

/// E5.
fn compute_ids(chain_id: &[u8; 32], height: u64, bodies: &[Body], ids: &mut [TransactionId]) {
    for (body, id) in bodies.iter().zip(ids) {
        *id = if is_eligible(body, height) {
            let [hash @ .., _, _, _, _, _, _, _, _] =
                hash_concatenation::<145>(Tag::Transaction, chain_id, bytemuck::bytes_of(body));
            TransactionId::new(body.expiry_height.get(), hash)
        } else {
            TransactionId::zeroed()
        };
    }
}
