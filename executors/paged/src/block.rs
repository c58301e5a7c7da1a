//! Executes a block (E6) against the committed state, which it only reads.

use anyhow::Result;
use bytemuck::{Pod, Zeroable};
use hashbrown::hash_table::{Entry, HashTable};

use crate::hash_set::compute_keyed_hash;
use crate::hashing::{Tag, hash_values};
use crate::mapped::{MappedArray, PREFETCH_DISTANCE, prefetch_record};
use crate::records::{Account, Body, ChainId, Change, Receipt, TransactionId};
use crate::rules::{Kind, execute_transaction, validate_body};
use crate::window::Window;
use crate::workers::Workers;
use crate::working_set::WorkingSet;

const SCREEN_TASK_BODIES: usize = 512;

pub struct Block<'a> {
    pub chain_id: &'a ChainId,
    pub height: u64,
    pub time_ms: u64,
    pub body_count: usize,
}

#[derive(Clone, Copy)]
struct Candidate {
    id: TransactionId,
    /// `None` if the body is skipped (E7).
    kind: Option<Kind>,
}

/// The hash input of E5, after its tag.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct TransactionHashInput {
    chain_id: ChainId,
    body: Body,
}

/// Holds the outputs of the last block. Its buffers are reused, so that they cause no page faults.
#[derive(Default)]
pub struct BlockExecutor {
    bodies: MappedArray<Body>,
    candidates: Vec<Candidate>,
    working_set: WorkingSet,
    receipts: MappedArray<Receipt>,
}

impl BlockExecutor {
    /// `read_bodies` fills its argument with the next bodies of the block. Earlier ones are hashed meanwhile.
    pub fn execute_block(
        &mut self,
        workers: &Workers,
        accounts: &[Account],
        window: &Window,
        block: &Block,
        mut read_bodies: impl FnMut(&mut [Body]) -> Result<()> + Send,
    ) -> Result<()> {
        self.bodies.resize(block.body_count)?;
        self.candidates.resize(block.body_count, Candidate { id: TransactionId::zeroed(), kind: None });
        let batches = self.bodies.chunks_mut(SCREEN_TASK_BODIES).map(|batch| read_bodies(batch).map(|()| batch));
        let tasks = batches.zip(self.candidates.chunks_mut(SCREEN_TASK_BODIES));
        workers.try_run_tasks(block.body_count, tasks, |(batch, candidates)| {
            batch.map(|bodies| screen_bodies(window, block, bodies, candidates))
        })?;
        let bodies = &*self.bodies;
        let load_accounts = || self.working_set.load_accounts(workers, accounts, bodies);
        workers.join_tasks(bodies.len(), load_accounts, || skip_duplicates(&mut self.candidates)).0?;

        self.receipts.resize(bodies.len())?;
        let receipts = &mut *self.receipts;
        let mut receipt_count = 0;
        for (body_index, (body, candidate)) in bodies.iter().zip(&self.candidates).enumerate() {
            if let Some(kind) = candidate.kind {
                prefetch_record(bodies, body_index + PREFETCH_DISTANCE);
                prefetch_record(receipts, receipt_count + PREFETCH_DISTANCE);
                let mut view = self.working_set.get_view(body_index);
                receipts[receipt_count] = execute_transaction(&mut view, body, kind, candidate.id, block.time_ms);
                receipt_count += 1;
            }
        }
        self.receipts.resize(receipt_count)?;
        self.working_set.retain_changes()
    }

    pub fn get_receipts(&self) -> &[Receipt] {
        &self.receipts
    }

    pub fn get_changes(&self) -> &[Change] {
        self.working_set.get_changes()
    }
}

/// Computes the transaction ids and applies E7, except for duplicates within the block.
fn screen_bodies(window: &Window, block: &Block, bodies: &[Body], candidates: &mut [Candidate]) {
    let inputs = bodies.iter().map(|&body| TransactionHashInput { chain_id: *block.chain_id, body });
    hash_values(Tag::Transaction, inputs, |index, digest| {
        let body = &bodies[index];
        let id = TransactionId::new(body.expiry_height, bytemuck::pod_read_unaligned(&digest[..24]));
        candidates[index] = Candidate { id, kind: validate_body(body, block.height) };
        // The cache miss overlaps with the hashing of later bodies.
        if let Some(hashes) = window.get_hash_set(body.expiry_height) {
            hashes.prefetch_slots(&id.hash);
        }
    });
    for Candidate { id, kind } in candidates {
        if window.get_hash_set(id.get_expiry()).is_some_and(|hashes| hashes.contains_hash(&id.hash)) {
            *kind = None;
        }
    }
}

/// E7.4 for hashes that an earlier body of the same block added.
fn skip_duplicates(candidates: &mut [Candidate]) {
    let mut executed_indexes = HashTable::<u32>::with_capacity(candidates.len());
    for index in 0..candidates.len() {
        let Candidate { id, kind: Some(_) } = candidates[index] else { continue };
        let is_equal = |other: &u32| candidates[*other as usize].id == id;
        let rehash_entry = |other: &u32| compute_keyed_hash(&candidates[*other as usize].id.hash);
        match executed_indexes.entry(compute_keyed_hash(&id.hash), is_equal, rehash_entry) {
            Entry::Occupied(_) => candidates[index].kind = None,
            Entry::Vacant(entry) => {
                entry.insert(index as u32);
            }
        }
    }
}
