//! Executes prefixes of a saved block with one executor.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qledger_execution::{ExecutorProcess, Program};
use qledger_node::admin::{ADMIN_VERSION, DisputeExport};
use qledger_types::{ExecutionResult, IdHash, Outputs, Records, Transaction};

use crate::files::{check_version, read_json};

const THREAD_COUNT: usize = 4;

pub struct SavedBlock {
    directory: PathBuf,
    pub export: DisputeExport,
    pub transactions: Records<Transaction>,
}

impl SavedBlock {
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join("dispute.json");
        let export: DisputeExport = read_json(&path)?;
        check_version(&path, export.version, ADMIN_VERSION)?;
        let transactions = Records::from_bytes(read_file(&directory.join(&export.transactions_path))?)?;
        Ok(Self { directory: std::path::absolute(directory)?, export, transactions })
    }
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// The error is the executor's failure.
pub type Execution = Result<(ExecutionResult, Outputs), String>;

pub fn get_result(execution: &Execution) -> Option<ExecutionResult> {
    execution.as_ref().ok().map(|(result, _)| *result)
}

pub struct Replayer<'a> {
    block: &'a SavedBlock,
    program: &'a Program,
    /// At the parent state. `None` before the first execution and after a failure.
    process: Option<ExecutorProcess>,
}

impl<'a> Replayer<'a> {
    pub fn new(block: &'a SavedBlock, program: &'a Program) -> Self {
        Self { block, program, process: None }
    }

    fn start_process(&self) -> Result<ExecutorProcess> {
        let SavedBlock { directory, export, .. } = self.block;
        let checkpoint_path = directory.join(&export.checkpoint_path);
        let mut process = ExecutorProcess::start(self.program, &export.chain_id, THREAD_COUNT, Some(&checkpoint_path))?;
        let mut root = process.import_checkpoint(&checkpoint_path)?;
        // The export does not state its buckets' sizes, so the checkpoint's length bounds them.
        process.set_largest_bucket_count(checkpoint_path.metadata()?.len() / size_of::<IdHash>() as u64);
        for (index, path) in export.write_set_paths.iter().enumerate() {
            let rule_version = export.write_set_versions.get(index).copied().unwrap_or(1);
            root = process.apply_encoded_write_set(rule_version, &read_file(&directory.join(path))?)?;
        }
        let expected = export.parent_state_root;
        ensure!(root == expected, "before the block its state root is {root}, expected {expected}");
        Ok(process)
    }

    /// Executes a block of the first `transaction_count` transactions.
    pub fn execute_prefix(&mut self, transaction_count: usize) -> Execution {
        let mut execute = || {
            let mut process = self.process.take().map_or_else(|| self.start_process(), Ok)?;
            let (export, prefix) = (&self.block.export, &self.block.transactions[..transaction_count]);
            let (result, outputs) =
                process.execute_block(export.height, export.time_ms, export.settings.as_ref(), &[prefix], true)?;
            self.process = process.discard_block().ok().map(|()| process);
            anyhow::Ok((result, outputs.context("it returned no outputs")?))
        };
        execute().map_err(|error| format!("{error:#}"))
    }
}
