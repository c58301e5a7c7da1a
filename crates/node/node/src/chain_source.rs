//! The ledger as executors read it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use qledger_execution::{ChainSource, StateExport, StateSize};
use qledger_replica::ExecutionRequest;
use qledger_state::{BlockInput, BranchChanges, Layout, PartialExport, Witness};
use qledger_storage::{CandidateBlock, Ledger};
use qledger_types::{Batch, FinalizedBlock, Hash, Height, ORDER_RULE_VERSION, Outputs, WriteSet};

/// All executors of a node share one, and so each export and witness.
pub struct LedgerSource {
    pub ledger: Arc<Ledger>,
    export: Mutex<Weak<PartialExport>>,
    /// With its block's hash.
    witness: Mutex<Option<(Hash, Arc<Witness>)>>,
}

fn measure_layout(layout: &Layout) -> StateSize {
    StateSize {
        account_count: layout.account_count,
        hash_count: layout.buckets.iter().chain(layout.get_payment_buckets()).map(|bucket| bucket.hash_count).sum(),
        hold_slot_count: layout.extension.as_ref().map_or(0, |extension| extension.slot_count),
        largest_bucket_count: layout.count_largest_bucket(),
    }
}

impl LedgerSource {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        Self { ledger, export: Mutex::default(), witness: Mutex::default() }
    }

    fn export_full_state(&self) -> Result<StateExport> {
        let merged = self.ledger.get_state().export_write_set();
        let file = merged.checkpoint.prepare_import()?;
        Ok(StateExport {
            is_partial: false,
            checkpoint_size: measure_layout(&merged.checkpoint.get_manifest().layout),
            checkpoint_path: file.get_path().into(),
            checkpoint_height: merged.checkpoint.get_height(),
            checkpoint_root: merged.checkpoint.get_state_root(),
            verify_file: Box::new(move || Ok(merged.checkpoint.verify_import(&file)?)),
            write_set: merged.write_set,
            state_root: merged.state_root,
        })
    }

    fn export_partial_state(&self) -> Result<StateExport> {
        let mut shared = self.export.lock();
        let export = shared.upgrade().map_or_else(|| self.ledger.get_state().export_partial().map(Arc::new), Ok)?;
        *shared = Arc::downgrade(&export);
        Ok(StateExport {
            is_partial: true,
            checkpoint_size: measure_layout(&export.layout),
            checkpoint_path: export.get_path().into(),
            checkpoint_height: export.layout.height,
            checkpoint_root: export.state_root,
            write_set: WriteSet { new_height: export.layout.height, ..WriteSet::default() },
            state_root: export.state_root,
            verify_file: Box::new(move || Ok(export.verify_file()?)),
        })
    }
}

impl ChainSource for LedgerSource {
    fn export_state(&self) -> Result<StateExport> {
        if self.ledger.get_head().tip.registry.membership.get_rule_version() < ORDER_RULE_VERSION {
            return self.export_full_state();
        }
        self.export_partial_state()
    }

    fn wait_for_state(&self, height: Height, timeout: Duration) -> bool {
        self.ledger.get_state().wait_for_height(height, timeout)
    }

    fn build_witness(&self, request: &ExecutionRequest, batches: &[Arc<Batch>]) -> Result<Option<Arc<Witness>>> {
        let mut cached = self.witness.lock();
        if cached.as_ref().is_none_or(|(block_hash, _)| *block_hash != request.block_hash) {
            let batches = Vec::from_iter(batches.iter().map(|batch| batch.get_transactions()));
            let (chain_id, settings) = (self.ledger.get_chain_id(), request.settings.as_ref());
            let block =
                BlockInput { chain_id, height: request.height, time_ms: request.time_ms, settings, batches: &batches };
            let previous = cached.take().and_then(|(_, witness)| Arc::into_inner(witness));
            let Some(witness) = self.ledger.get_state().build_witness(&block, previous)? else { return Ok(None) };
            *cached = Some((request.block_hash, Arc::new(witness)));
        }
        Ok(cached.as_ref().map(|(_, witness)| Arc::clone(witness)))
    }

    fn list_branch_changes(&self, height: Height) -> BranchChanges {
        self.ledger.get_state().list_branch_changes(height)
    }

    fn measure_state(&self) -> StateSize {
        let state = self.ledger.get_state();
        let (hash_count, (summary, holds)) = (state.count_window_hashes(), state.get_holds());
        StateSize {
            account_count: summary.account_count,
            hash_count,
            hold_slot_count: holds.get_slot_count(),
            largest_bucket_count: state.count_largest_bucket(),
        }
    }

    fn load_block(&self, height: Height) -> Result<Option<Arc<FinalizedBlock>>> {
        if height > self.ledger.get_height() {
            return Ok(None);
        }
        self.ledger.get_block(height)?.with_context(|| format!("block {height} is pruned or damaged")).map(Some)
    }

    fn check_outputs(
        &self,
        request: &ExecutionRequest,
        batches: Vec<Arc<Batch>>,
        outputs: Arc<Outputs>,
        state_root: Hash,
    ) -> Result<Option<Result<(), String>>> {
        let (height, time_ms, settings) = (request.height, request.time_ms, request.settings.clone());
        let witness =
            self.witness.lock().clone().filter(|(hash, _)| *hash == request.block_hash).map(|(_, witness)| witness);
        Ok(self.ledger.prepare_commit(CandidateBlock {
            height,
            time_ms,
            settings,
            batches,
            outputs,
            state_root,
            witness,
        })?)
    }

    fn load_batch(&self, hash: &Hash) -> Result<Option<Arc<Batch>>> {
        Ok(self.ledger.load_batch(hash)?)
    }
}
