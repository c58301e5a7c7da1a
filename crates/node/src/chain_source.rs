//! The ledger as executors read it.

use std::sync::Arc;

use anyhow::{Context, Result};
use qledger_execution::{ChainSource, StateExport, StateSize};
use qledger_replica::ExecutionRequest;
use qledger_storage::{CandidateBlock, Ledger};
use qledger_types::{Batch, FinalizedBlock, Hash, Height, Outputs};

pub struct LedgerSource(pub Arc<Ledger>);

impl ChainSource for LedgerSource {
    fn export_state(&self) -> Result<StateExport> {
        let merged = self.0.get_state().export_write_set();
        let file = merged.checkpoint.prepare_import()?;
        let layout = &merged.checkpoint.get_manifest().layout;
        let checkpoint_size = StateSize {
            account_count: layout.account_count,
            hash_count: layout.buckets.iter().chain(layout.get_payment_buckets()).map(|bucket| bucket.hash_count).sum(),
            hold_slot_count: layout.extension.as_ref().map_or(0, |extension| extension.slot_count),
        };
        Ok(StateExport {
            checkpoint_size,
            checkpoint_path: file.get_path().into(),
            checkpoint_height: merged.checkpoint.get_height(),
            checkpoint_root: merged.checkpoint.get_state_root(),
            verify_file: Box::new(move || Ok(merged.checkpoint.verify_import(&file)?)),
            write_set: merged.write_set,
            state_root: merged.state_root,
        })
    }

    fn measure_state(&self) -> StateSize {
        let state = self.0.get_state();
        let (hash_count, (summary, holds)) = (state.count_window_hashes(), state.get_holds());
        StateSize { account_count: summary.account_count, hash_count, hold_slot_count: holds.get_slot_count() }
    }

    fn load_block(&self, height: Height) -> Result<Option<Arc<FinalizedBlock>>> {
        if height > self.0.get_height() {
            return Ok(None);
        }
        self.0.get_block(height)?.with_context(|| format!("block {height} is pruned or damaged")).map(Some)
    }

    fn check_outputs(
        &self,
        request: &ExecutionRequest,
        batches: Vec<Arc<Batch>>,
        outputs: Arc<Outputs>,
        state_root: Hash,
    ) -> Result<Option<Result<(), String>>> {
        let (height, time_ms, settings) = (request.height, request.time_ms, request.settings.clone());
        Ok(self.0.prepare_commit(CandidateBlock { height, time_ms, settings, batches, outputs, state_root })?)
    }

    fn load_batch(&self, hash: &Hash) -> Result<Option<Arc<Batch>>> {
        Ok(self.0.load_batch(hash)?)
    }
}
