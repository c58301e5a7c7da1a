//! The ledger as executors read it.

use std::sync::Arc;

use anyhow::{Context, Result};
use qledger_execution::{ChainSource, StateExport};
use qledger_storage::Ledger;
use qledger_types::{Batch, FinalizedBlock, Hash, Height};

pub struct LedgerSource(pub Arc<Ledger>);

impl ChainSource for LedgerSource {
    fn export_state(&self) -> Result<StateExport> {
        let merged = self.0.get_state().export_write_set();
        Ok(StateExport {
            checkpoint_path: merged.checkpoint.get_path().into(),
            checkpoint_height: merged.checkpoint.get_height(),
            checkpoint_root: merged.checkpoint.get_state_root(),
            pin: Box::new(merged.checkpoint),
            write_set: merged.write_set,
            state_root: merged.state_root,
        })
    }

    fn load_block(&self, height: Height) -> Result<Option<Arc<FinalizedBlock>>> {
        if height > self.0.get_height() {
            return Ok(None);
        }
        self.0.get_block(height)?.with_context(|| format!("block {height} is pruned or damaged")).map(Some)
    }

    fn load_batch(&self, hash: &Hash) -> Result<Arc<Batch>> {
        self.0.load_batch(hash)?.with_context(|| format!("batch {hash} is missing or damaged"))
    }
}
