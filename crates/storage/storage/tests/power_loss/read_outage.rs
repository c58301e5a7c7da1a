//! Reads fail for a while and no byte changes. Afterwards the ledger serves all of its history again, without a peer.

use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use qledger_storage::{DataDirectory, Ledger, Outcome, Result, StorageEvent};
use qledger_types::{Batch, Height};

use crate::disk::Outage;
use crate::support::{Chain, Node, build_lane, copy_directory, wait_until};
use crate::{EVIDENCE_HEIGHTS, build_chain};

/// Most of a case is the wait for the ledger's next reread.
const WORKER_COUNT: usize = 16;
/// A scan takes two failures for a bad sector, and reads on after it. The longer outage lasts until it is dropped.
const FAILURE_COUNTS: [usize; 2] = [2, usize::MAX / 2];

/// A stopped node with a checkpoint, blocks to replay, evidence and unfinalized batches.
struct History {
    chain: Chain,
    node: Node,
    unfinalized: Vec<Arc<Batch>>,
    parent_sequences: Vec<Vec<u64>>,
}

impl History {
    fn new(checkpoint_height: Height) -> Self {
        let (chain, mut node, unfinalized) = (build_chain(checkpoint_height + 3), Node::new(), build_lane(3));
        node.settings.checkpoint_interval = 1;
        let ledger = node.open_ledger(&chain);
        node.commit_through_checkpoint(&ledger, &chain, checkpoint_height);
        node.commit_blocks(&ledger, &chain, checkpoint_height + 1..=chain.tip.height);
        unfinalized.iter().for_each(|batch| ledger.store_batch(Arc::clone(batch)));
        let read_sequences = |height| ledger.read_parent_sequences(height).unwrap().unwrap();
        let parent_sequences = (1..=chain.tip.height).map(read_sequences).collect();
        drop(ledger);
        Self { chain, node, unfinalized, parent_sequences }
    }
}

/// A copy of a [`History`].
struct Case<'a> {
    chain: &'a Chain,
    unfinalized: &'a [Arc<Batch>],
    parent_sequences: &'a [Vec<u64>],
    node: Node,
}

impl Case<'_> {
    fn open_ledger(&self) -> Result<Option<Arc<Ledger>>> {
        let directory = DataDirectory::open(&self.node.build_path(""), self.chain.genesis.compute_chain_id())?;
        let mut options = self.node.build_options_with(directory, self.chain);
        options.genesis_checkpoint = None;
        Ledger::open(options)
    }

    fn begin_outage(&self, failing_read_indexes: Range<usize>) -> Arc<Outage> {
        Outage::new(&self.node.build_path(""), failing_read_indexes)
    }

    /// Returns whether every read succeeds. None may report a published block, batch or receipt as absent.
    fn read_history(&self, ledger: &Ledger) -> bool {
        let mut is_served = true;
        for height in 1..=ledger.get_height() {
            let expected = self.chain.get_block(height);
            let id = self.chain.get_receipts(height)[0].id;
            let results = [
                ledger.read_block_batches(height).map(|batches| batches.as_ref() == Some(&expected.batches)),
                ledger.get_block(height).map(|block| block.as_ref() == Some(&expected.finalized)),
                ledger.find_transaction(&id).map(|(_, outcome)| matches!(outcome, Outcome::Executed(_))),
            ];
            assert!(!results.contains(&Ok(false)), "height {height}: {results:?}");
            is_served &= results.iter().all(Result::is_ok);
            // Backfill does this although no peer has the batches.
            if ledger.list_incomplete_heights().contains(&height) {
                _ = ledger.insert_parent_sequences(height, &self.parent_sequences[height as usize - 1]);
                _ = ledger.find_missing_batches(height);
            }
        }
        let batches = self.unfinalized.iter().map(|batch| ledger.load_batch(&batch.compute_hash()));
        is_served
            & batches.zip(self.unfinalized).all(|(actual, expected)| actual == Ok(Some(Arc::clone(expected))))
            & ledger.list_transitions(0, 9).is_ok_and(|transitions| transitions.len() == EVIDENCE_HEIGHTS.len())
            & EVIDENCE_HEIGHTS.iter().all(|height| ledger.has_evidence(*height))
    }

    /// Opens the ledger again whenever a node would, and then once more.
    fn check_recovery(&self, mut ledger: Option<Arc<Ledger>>) {
        let is_recovered = |ledger: &Ledger| {
            ledger.get_head().tip == self.chain.tip
                && ledger.list_history_gaps().is_empty()
                && ledger.list_incomplete_heights().is_empty()
                && ledger.list_unfinalized_batches().unwrap().len() == self.unfinalized.len()
                && self.read_history(ledger)
        };
        wait_until("the whole history is served", || {
            ledger.take_if(|ledger| ledger.is_state_damaged() || ledger.can_resume_replay() == Ok(true));
            is_recovered(ledger.get_or_insert_with(|| self.open_ledger().unwrap().unwrap()))
        });
        drop(ledger);
        assert!(is_recovered(&self.open_ledger().unwrap().unwrap()));
        assert!(self.node.build_path("checkpoints/000000000000.state").exists(), "an audit starts from it");
        assert!(!self.node.events.try_iter().any(|event| matches!(event, StorageEvent::Failed(_))));
    }
}

/// Calls `run_case` with outages that begin at every `step`th read, until it returns that its outage has not begun.
fn sweep_outages(history: &History, step: usize, run_case: impl Fn(&mut Case, Range<usize>) -> bool + Sync) {
    let History { chain, unfinalized, parent_sequences, .. } = history;
    let (source, next_index) = (history.node.build_path(""), AtomicUsize::new(0));
    let run_cases = || {
        let first_index = next_index.fetch_add(step, Ordering::Relaxed);
        FAILURE_COUNTS.into_iter().all(|failure_count| {
            let mut case = Case { chain, unfinalized, parent_sequences, node: Node::new() };
            copy_directory(&source, &case.node.build_path(""));
            run_case(&mut case, first_index..first_index + failure_count)
        })
    };
    std::thread::scope(|scope| (0..WORKER_COUNT).for_each(|_| _ = scope.spawn(|| while run_cases() {})));
    assert!(next_index.into_inner() > step * WORKER_COUNT, "no read has failed");
}

fn sweep_start_and_reads(history: &History, step: usize) {
    sweep_outages(history, step, |case, indexes| {
        let outage = case.begin_outage(indexes.clone());
        let ledger = case.open_ledger().ok().flatten();
        ledger.iter().for_each(|ledger| _ = case.read_history(ledger));
        let has_begun = outage.get_read_count() > indexes.start;
        drop(outage);
        case.check_recovery(ledger);
        has_begun
    });
}

#[test]
fn test_bug_3045_outage_at_each_read_of_a_start_or_a_client_loses_nothing() {
    sweep_start_and_reads(&History::new(16), 1);
}

#[test]
fn test_bug_3045_outage_in_a_sealed_segment_loses_nothing() {
    sweep_start_and_reads(&History::new(64), 23);
}

#[test]
fn test_bug_3121_outage_at_each_read_of_the_scrub_loses_nothing() {
    /// More than the reads of one pass over every kind of file.
    const SCRUB_READ_COUNT: usize = 200;
    sweep_outages(&History::new(16), 1, |case, indexes| {
        (case.node.settings.scrub_interval_ms, case.node.settings.scrub_bytes_per_second) = (50, 2_000_000_000);
        let ledger = case.open_ledger().unwrap().unwrap();
        let outage = case.begin_outage(indexes.clone());
        wait_until("the scrub has reached the outage", || outage.get_read_count() > indexes.start + 30);
        drop(outage);
        case.node.settings.scrub_interval_ms = u32::MAX.into();
        case.check_recovery(Some(ledger));
        indexes.start < SCRUB_READ_COUNT
    });
}

#[test]
fn test_bug_3200_unreadable_manifest_of_the_older_checkpoint_keeps_its_parts() {
    let History { chain, node, .. } = History::new(32);
    let (paths, path) = (node.list_files("checkpoints"), node.build_path("checkpoints/000000000016.manifest"));
    // Otherwise the start repairs the manifest.
    fs::remove_file(path.with_added_extension("parity")).unwrap();
    let _outage = Outage::new(&path, 0..usize::MAX);
    drop(node.open_ledger(&chain));
    let mut parts = paths.iter().filter(|path| path.extension() == Some("part".as_ref()));
    assert!(parts.all(|path| path.exists()));
}
