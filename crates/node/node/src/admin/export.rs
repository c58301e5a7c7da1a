//! Saves a disputed block with its pre-state.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_execution::ChainSource;
use qledger_replica::{ReplicaStatus, VoteSummary};
use qledger_state::Checkpoint;
use qledger_types::{Batch, BlockSettings, FinalizedBlock, Hash, Height, WriteSet};
use zerocopy::IntoBytes;

use super::saved_dispute::SavedDispute;
use super::{ADMIN_VERSION, DisputeExport};
use crate::chain_source::LedgerSource;
use crate::node::Node;

/// Eight full blocks stay below the limit on an `apply` request.
const BLOCKS_PER_WRITE_SET: usize = 8;

pub(super) struct DisputedBlock {
    height: Height,
    time_ms: u64,
    settings: Option<BlockSettings>,
    block_hash: Hash,
    batches: Vec<Arc<Batch>>,
    votes: VoteSummary,
}

fn require_block(source: &LedgerSource, height: Height) -> Result<Arc<FinalizedBlock>> {
    source.load_block(height)?.with_context(|| format!("block {height} is not stored yet; retry"))
}

fn read_block_time(source: &LedgerSource, height: Height) -> Result<u64> {
    let mut checkpoints = source.ledger.list_checkpoints().into_iter();
    match checkpoints.find(|served| served.checkpoint.get_height() == height) {
        Some(served) => Ok(served.head.tip.time_ms),
        None => Ok(require_block(source, height)?.block.header.time_ms),
    }
}

/// The block that halts the chain, or else the latest finalized one about whose result validators disagreed.
fn load_disputed_block(source: &LedgerSource, status: &ReplicaStatus) -> Result<DisputedBlock> {
    if let Some(request) = &status.disputed_block {
        return Ok(DisputedBlock {
            height: request.height,
            time_ms: request.time_ms,
            settings: request.settings.clone(),
            block_hash: request.block_hash,
            batches: request
                .batches
                .iter()
                .map(|hash| source.load_batch(hash)?.with_context(|| format!("batch {hash} is missing or damaged")))
                .collect::<Result<_>>()?,
            votes: status.current_votes.clone(),
        });
    }
    load_finalized_block(source, find_latest_dispute(status).context("the node knows of no dispute")?)
}

pub(super) fn find_latest_dispute(status: &ReplicaStatus) -> Option<&VoteSummary> {
    status.disputes.iter().max_by_key(|votes| votes.height)
}

pub(super) fn load_finalized_block(source: &LedgerSource, votes: &VoteSummary) -> Result<DisputedBlock> {
    let (height, finalized) = (votes.height, require_block(source, votes.height)?);
    let epoch = finalized.block.header.membership_epoch;
    let membership =
        source.ledger.read_membership(epoch)?.with_context(|| format!("the membership of epoch {epoch} is damaged"))?;
    let time_ms = finalized.block.header.time_ms;
    Ok(DisputedBlock {
        height,
        time_ms,
        settings: membership.build_block_settings(
            read_block_time(source, height - 1)?,
            time_ms,
            finalized.block.body.records_restart(),
        ),
        block_hash: finalized.certificate.value.block_hash,
        batches: source.ledger.read_block_batches(height)?.with_context(|| format!("block {height} lacks batches"))?,
        votes: votes.clone(),
    })
}

/// Holding the checkpoint keeps its files on disk.
pub(super) fn find_checkpoint(source: &LedgerSource, height: Height) -> Result<Arc<Checkpoint>> {
    let mut checkpoints = source.ledger.list_checkpoints().into_iter().map(|served| served.checkpoint);
    let checkpoint = checkpoints.find(|checkpoint| checkpoint.get_height() < height);
    checkpoint.with_context(|| format!("no checkpoint below the disputed height {height} remains"))
}

pub fn export_dispute(node: &Node, output_directory: &Path) -> Result<DisputeExport> {
    let name = output_directory.display();
    ensure!(output_directory.is_absolute(), "output_directory {name} is not absolute");
    let source = LedgerSource::new(node.get_ledger().context("the node has no state yet")?);
    let status = node.require_status()?;
    let create_output_directory = || {
        fs::create_dir_all(output_directory).with_context(|| format!("cannot create output_directory {name}"))?;
        ensure!(fs::read_dir(output_directory)?.next().is_none(), "output_directory {name} is not empty");
        Ok(())
    };
    let stored =
        load_disputed_block(&source, &status).and_then(|block| Ok((find_checkpoint(&source, block.height)?, block)));
    let (checkpoint, export) = match stored {
        Ok((checkpoint, block)) => {
            create_output_directory()?;
            let export = write_block(node, &source, block, &checkpoint, output_directory)?;
            (checkpoint, export)
        }
        Err(error) => {
            // It may precede the latest dispute, which one false prevote can cause.
            let saved = SavedDispute::load(node).filter(|_| status.disputed_block.is_none()).ok_or(error)?;
            create_output_directory()?;
            saved.copy_block(node, output_directory)?
        }
    };
    checkpoint.write_file(&output_directory.join(&export.checkpoint_path))?;
    fs::write(output_directory.join("dispute.json"), serde_json::to_vec_pretty(&export)?)?;
    Ok(export)
}

/// Writes the block's transactions, and the write sets that lead from `checkpoint` to its parent.
pub(super) fn write_block(
    node: &Node,
    source: &LedgerSource,
    block: DisputedBlock,
    checkpoint: &Checkpoint,
    output_directory: &Path,
) -> Result<DisputeExport> {
    let DisputedBlock { height, time_ms, settings, block_hash, batches, votes } = block;
    let mut export = DisputeExport {
        version: ADMIN_VERSION,
        chain_id: node.chain_id,
        height,
        time_ms,
        settings,
        block_hash,
        parent_state_root: checkpoint.get_state_root(),
        checkpoint_path: "checkpoint.bin".into(),
        write_set_paths: Vec::new(),
        write_set_versions: Vec::new(),
        transactions_path: "transactions.bin".into(),
        votes,
    };
    let heights: Vec<_> = (checkpoint.get_height() + 1..height).collect();
    for chunk in heights.chunks(BLOCKS_PER_WRITE_SET) {
        let blocks = chunk.iter().map(|height| require_block(source, *height)).collect::<Result<Vec<_>>>()?;
        for run in blocks.chunk_by(|left, right| left.outputs.is_mergeable_with(&right.outputs)) {
            let last = &run[run.len() - 1].certificate;
            let write_set = WriteSet::merge_outputs(last.height, run.iter().map(|finalized| &*finalized.outputs));
            let path = PathBuf::from(format!("write-set-{}.bin", last.height));
            fs::write(output_directory.join(&path), write_set.encode())?;
            export.write_set_paths.push(path);
            export.write_set_versions.push(write_set.get_rule_version());
            export.parent_state_root = last.value.result.state_root;
        }
    }
    let mut transactions = BufWriter::new(File::create(output_directory.join(&export.transactions_path))?);
    batches.iter().try_for_each(|batch| transactions.write_all(batch.get_transactions().as_bytes()))?;
    transactions.flush()?;
    Ok(export)
}
