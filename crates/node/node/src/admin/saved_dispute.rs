//! `saved-dispute/`: the inputs of the latest finalized dispute, whose checkpoint lasts only seconds under load.
//! The checkpoint's files are hard links, so saving them writes no state.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qledger_replica::VoteSummary;
use qledger_state::Checkpoint;
use qledger_types::{Hash, Height, ImplementationId};
use serde::{Deserialize, Serialize};

use super::DisputeExport;
use super::export::{find_checkpoint, find_latest_dispute, load_finalized_block, write_block};
use crate::chain_source::LedgerSource;
use crate::node::Node;

const DESCRIPTION_FILE: &str = "saved.json";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// One Byzantine prevote makes a dispute, so only a newly contradicted implementation causes an earlier save.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(600);
/// The links can keep a whole former state on disk.
const RETENTION_PERIOD: Duration = Duration::from_secs(7 * 86_400);

#[derive(Serialize, Deserialize)]
pub(super) struct SavedDispute {
    checkpoint_name: PathBuf,
    checkpoint_root: Hash,
    export: DisputeExport,
}

fn get_directory(node: &Node) -> PathBuf {
    node.config.data_dir.join("saved-dispute")
}

fn remove_directory(directory: &Path) -> Result<()> {
    if directory.try_exists()? {
        fs::remove_dir_all(directory)?;
    }
    Ok(())
}

impl SavedDispute {
    /// `None` if it is missing or damaged.
    pub fn load(node: &Node) -> Option<Self> {
        let bytes = fs::read(get_directory(node).join(DESCRIPTION_FILE)).ok()?;
        serde_json::from_slice(&bytes).ok()
    }

    /// Copies the files of [`write_block`], and opens the checkpoint.
    pub fn copy_block(self, node: &Node, output_directory: &Path) -> Result<(Arc<Checkpoint>, DisputeExport)> {
        let directory = get_directory(node);
        let checkpoint = Checkpoint::open(&directory.join(&self.checkpoint_name), &self.checkpoint_root, 1)?;
        for path in self.export.write_set_paths.iter().chain([&self.export.transactions_path]) {
            fs::copy(directory.join(path), output_directory.join(path))
                .with_context(|| format!("cannot copy {}", directory.join(path).display()))?;
        }
        Ok((Arc::new(checkpoint), self.export))
    }
}

fn save_dispute(node: &Node, source: &LedgerSource, votes: &VoteSummary) -> Result<()> {
    let (checkpoint, block) = (find_checkpoint(source, votes.height)?, load_finalized_block(source, votes)?);
    let directory = get_directory(node);
    // Only the latest dispute is exported, so the previous one has no further use.
    remove_directory(&directory)?;
    fs::create_dir(&directory)?;
    let get_name = |path: &Path| path.file_name().map(PathBuf::from).context("a checkpoint file has no name");
    for path in std::collections::BTreeSet::from_iter(checkpoint.list_files()) {
        fs::hard_link(path, directory.join(get_name(path)?))
            .with_context(|| format!("cannot link {}", path.display()))?;
    }
    let export = write_block(node, source, block, &checkpoint, &directory)?;
    for path in export.write_set_paths.iter().chain([&export.transactions_path]) {
        qledger_files::sync_path(&directory.join(path))?;
    }
    let (checkpoint_name, checkpoint_root) = (get_name(checkpoint.get_path())?, checkpoint.get_state_root());
    let description = serde_json::to_vec(&SavedDispute { checkpoint_name, checkpoint_root, export })?;
    qledger_files::write_atomically(&directory.join(DESCRIPTION_FILE), &description)?;
    Ok(qledger_files::sync_path(&node.config.data_dir)?)
}

struct Attempt {
    height: Height,
    /// `None` if an earlier process made the save.
    time: Option<Instant>,
    contradicted: Vec<ImplementationId>,
}

/// Returns the latest attempt afterwards.
fn update_directory(node: &Node, last: Option<Attempt>) -> Option<Attempt> {
    let directory = get_directory(node);
    let age = directory.metadata().and_then(|metadata| metadata.modified()).ok().and_then(|time| time.elapsed().ok());
    if age.is_some_and(|age| age > RETENTION_PERIOD) {
        _ = remove_directory(&directory);
    }
    let Some((status, ledger)) = node.get_status().zip(node.get_ledger()) else { return last };
    let Some(votes) = find_latest_dispute(&status).filter(|votes| votes.height <= ledger.get_height()) else {
        return last;
    };
    let (height, contradicted) = (votes.height, status.contradicted_implementations.clone());
    let is_due = last.as_ref().is_none_or(|last| {
        last.height != height
            && (last.contradicted != contradicted || last.time.is_none_or(|time| time.elapsed() >= MIN_SAVE_INTERVAL))
    });
    if !is_due {
        return last;
    }
    let is_saved = SavedDispute::load(node).is_some_and(|saved| saved.export.height == height);
    if !is_saved {
        match save_dispute(node, &LedgerSource::new(ledger), votes) {
            Ok(()) => tracing::info!(height, "saved a disputed block for `qledger dispute`"),
            Err(error) => tracing::info!(height, error = format!("{error:#}"), "cannot save a disputed block"),
        }
    }
    Some(Attempt { height, time: (!is_saved).then(Instant::now), contradicted })
}

pub async fn save_disputes(weak_node: Weak<Node>) {
    let mut last = None;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(node) = weak_node.upgrade() else { return };
        last = tokio::task::spawn_blocking(move || update_directory(&node, last)).await.unwrap_or_default();
    }
}
