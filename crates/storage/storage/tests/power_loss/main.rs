//! Whatever storage reports as durable survives the loss of everything that is not synced, at every sync.
#![cfg(target_os = "linux")]

mod disk;
mod io_errors;
mod parity;
mod read_outage;
#[path = "../support/mod.rs"]
mod support;

use std::ops::RangeInclusive;
use std::sync::Arc;

use disk::Disk;
use qledger_storage::{DataDirectory, Ledger, LedgerOptions, Result, StorageError, StorageEvent};
use qledger_types::{Batch, Height, Operation, SigningRecord};
use support::{Chain, Node, build_lane, wait_until};

/// The blocks at these heights hold evidence, and therefore a membership transition.
const EVIDENCE_HEIGHTS: [Height; 2] = [3, 7];

/// A result on which the node acts, for example by sending a vote or a receipt.
#[derive(Debug, Clone)]
enum Report {
    /// The record restarts at this height or above.
    SigningRecord(Height),
    UnfinalizedBatches(Vec<Arc<Batch>>),
    /// The ledger restarts at this height or above.
    Head(Height),
    Block(Height),
    BlockBatches(Height),
    Evidence(Height),
    Transition {
        epoch: u64,
    },
    Checkpoint(Height),
}

fn build_chain(last_height: Height) -> Chain {
    let mut chain = Chain::new(0);
    for height in 1..=last_height {
        let offender = EVIDENCE_HEIGHTS.iter().position(|other| *other == height);
        let operations = offender.map(|offender| Operation::Evidence(chain.build_evidence(offender as u16)));
        if height.is_multiple_of(3) {
            chain.append_payment_block(9, Vec::from_iter(operations));
        } else {
            chain.append_block(3, 10, Vec::from_iter(operations));
        }
    }
    chain
}

fn is_report_kept(report: &Report, directory: &DataDirectory, ledger: &Ledger, chain: &Chain) -> bool {
    match report {
        Report::SigningRecord(height) => {
            directory.open_signing_record().unwrap().1.is_some_and(|record| record.height >= *height)
        }
        Report::UnfinalizedBatches(batches) => {
            let headers = ledger.list_unfinalized_batches().unwrap();
            batches.iter().all(|batch| headers.contains(&batch.get_header().content))
        }
        Report::Head(height) => ledger.get_height() >= *height,
        Report::Block(height) => ledger.get_block(*height).unwrap() == Some(chain.get_block(*height).finalized.clone()),
        Report::BlockBatches(height) => {
            ledger.read_block_batches(*height).unwrap().as_ref() == Some(&chain.get_block(*height).batches)
        }
        Report::Evidence(height) => ledger.has_evidence(*height),
        Report::Transition { epoch } => ledger.list_transitions(epoch - 1, 1).unwrap().len() == 1,
        Report::Checkpoint(height) => ledger.get_statistics().checkpoint_height >= *height,
    }
}

struct Scenario<'a> {
    chain: &'a Chain,
    node: Node,
    disk: Arc<Disk>,
}

impl<'a> Scenario<'a> {
    /// Checkpoints are due every 16 heights, and a batch segment holds two or three batches.
    fn new(chain: &'a Chain, failing_sync_index: Option<usize>) -> Self {
        let mut node = Node::new();
        (node.settings.checkpoint_interval, node.settings.batch_segment_bytes) = (1, 10_000);
        Self { chain, disk: Disk::new(node.root.path(), failing_sync_index), node }
    }

    /// Records each event on the thread that emits it, and therefore before that thread's next sync.
    fn build_options(&self) -> Result<LedgerOptions> {
        let directory = DataDirectory::open(&self.node.build_path(""), self.chain.genesis.compute_chain_id())?;
        let (disk, options) = (Arc::clone(&self.disk), self.node.build_options_with(directory, self.chain));
        let forward_event = options.on_event;
        let record_event = move |event| {
            let reports = match event {
                StorageEvent::BatchesSynced { ordinal } => vec![Report::UnfinalizedBatches(build_lane(ordinal as _))],
                StorageEvent::Committed { height } => {
                    vec![Report::Head(height), Report::Block(height), Report::BlockBatches(height)]
                }
                StorageEvent::Failed(_) => Vec::new(),
            };
            reports.into_iter().for_each(|report| disk.record_report(report));
            forward_event(event);
        };
        Ok(LedgerOptions { on_event: Arc::new(record_event), ..options })
    }

    fn wait_for_event(&self, expected: StorageEvent) -> Result<()> {
        match self.node.events.recv_timeout(support::TIMEOUT).unwrap() {
            StorageEvent::Failed(error) => return Err(error),
            event => assert_eq!(event, expected),
        }
        Ok(())
    }

    /// Requests no sync of the batches, so the commit must.
    fn commit_blocks(&self, ledger: &Ledger, heights: RangeInclusive<Height>) -> Result<()> {
        for (height, block) in heights.map(|height| (height, self.chain.get_block(height))) {
            block.batches.iter().for_each(|batch| ledger.store_batch(Arc::clone(batch)));
            ledger.queue_commit(Arc::clone(&block.finalized), Arc::clone(&block.tip))?;
            self.wait_for_event(StorageEvent::Committed { height })?;
            if let Some(index) = EVIDENCE_HEIGHTS.iter().position(|other| *other == height) {
                self.disk.record_report(Report::Evidence(height));
                self.disk.record_report(Report::Transition { epoch: index as u64 + 1 });
            }
        }
        Ok(())
    }

    fn wait_for_checkpoint(&self, ledger: &Ledger, height: Height) -> Result<()> {
        let mut failure = None;
        wait_until("the checkpoint is written or has failed", || {
            failure = ledger.list_unfinalized_batches().err();
            failure.is_some() || ledger.get_statistics().checkpoint_height == height
        });
        failure.map_or(Ok(()), Err)?;
        self.disk.record_report(Report::Checkpoint(height));
        Ok(())
    }

    /// What a validator writes: signing records, unfinalized batches, and blocks with their checkpoints.
    fn run_validator(&self) -> Result<()> {
        let options = self.build_options()?;
        let (mut signing_file, _) = options.directory.open_signing_record()?;
        for record in (1..=3).map(|height| SigningRecord { height, ..SigningRecord::default() }) {
            signing_file.write_value(&record)?;
            self.disk.record_report(Report::SigningRecord(record.height));
        }
        let ledger = Ledger::open(options)?.unwrap();
        // One sync within a segment, and one that spans several.
        for ordinal in [2, 3, 9] {
            build_lane(ordinal).into_iter().for_each(|batch| ledger.store_batch(batch));
            ledger.sync_batches(ordinal as u64);
            self.wait_for_event(StorageEvent::BatchesSynced { ordinal: ordinal as u64 })?;
        }
        for height in (16..=self.chain.tip.height).step_by(16) {
            self.commit_blocks(&ledger, height - 15..=height)?;
            self.wait_for_checkpoint(&ledger, height)?;
        }
        Ok(())
    }

    /// Restarts a ledger on each of the last `image_count` images, and checks every report that preceded it.
    fn check_images(&self, image_count: usize) {
        let images = self.disk.list_images();
        for (sync_index, image) in images.iter().enumerate().rev().take(image_count) {
            let restarted = Node::new();
            self.disk.write_image(image, restarted.root.path());
            // The genesis checkpoint is not the ledger's to sync.
            _ = std::fs::remove_file(restarted.root.path().join("genesis.state"));
            let options = restarted.build_options(self.chain);
            let ledger = Ledger::open(options.clone()).unwrap().unwrap();
            for report in &image.reports {
                let is_kept = is_report_kept(report, &options.directory, &ledger, self.chain);
                assert!(is_kept, "a power loss before sync {sync_index} loses {:.80}", format!("{report:?}"));
            }
        }
    }
}

#[test]
fn a_power_loss_keeps_signing_records_batches_blocks_and_checkpoints() {
    // Spans two block segments.
    let chain = build_chain(80);
    let scenario = Scenario::new(&chain, None);
    scenario.run_validator().unwrap();
    scenario.check_images(usize::MAX);
}

#[test]
fn each_failed_sync_is_fatal_and_is_not_reported_durable() {
    let chain = build_chain(16);
    for failing_sync_index in 0.. {
        let scenario = Scenario::new(&chain, Some(failing_sync_index));
        let result = scenario.run_validator();
        let sync_count = scenario.disk.list_images().len() - 1;
        if failing_sync_index >= sync_count {
            assert!(result.is_ok() && sync_count > 16, "{result:?} after {sync_count} syncs");
            return;
        }
        let error: StorageError = result.expect_err(&format!("sync {failing_sync_index} failed"));
        assert!(error.to_string().contains("Input/output error"), "sync {failing_sync_index}: {error}");
        scenario.check_images(1);
    }
}

#[test]
fn a_power_loss_keeps_a_snapshot_and_backfilled_history() {
    let chain = build_chain(9);
    let source = Node::new();
    let source_ledger = source.open_ledger(&chain);
    source.commit_blocks(&source_ledger, &chain, 1..=9);
    let transitions = source_ledger.list_transitions(0, 2).unwrap();

    let scenario = Scenario::new(&chain, None);
    let (options, disk) = (scenario.build_options().unwrap(), &scenario.disk);
    let mut snapshot = chain.write_snapshot(&options);
    snapshot.transitions = transitions[..1].to_vec();
    let ledger = Ledger::open_snapshot(options, snapshot).unwrap();
    disk.record_report(Report::Checkpoint(9));
    disk.record_report(Report::Transition { epoch: 1 });
    ledger.insert_transitions(&transitions).unwrap();
    disk.record_report(Report::Transition { epoch: 2 });
    ledger.insert_evidence(&chain.get_block(EVIDENCE_HEIGHTS[0]).finalized.block).unwrap();
    disk.record_report(Report::Evidence(EVIDENCE_HEIGHTS[0]));
    for height in (1..=9).rev() {
        ledger.insert_block(&chain.get_block(height).finalized).unwrap();
        disk.record_report(Report::Block(height));
    }
    for height in 1..=9 {
        ledger.insert_batches(height, &chain.get_block(height).batches).unwrap();
        disk.record_report(Report::BlockBatches(height));
    }
    scenario.check_images(usize::MAX);
}

#[test]
fn a_restart_syncs_what_a_killed_process_left_in_the_page_cache() {
    let chain = build_chain(5);
    let scenario = Scenario::new(&chain, None);
    let (node, disk) = (&scenario.node, &scenario.disk);
    let options = node.build_options(&chain);
    let (mut signing_file, _) = options.directory.open_signing_record().unwrap();
    signing_file.write_value(&SigningRecord::default()).unwrap();
    disk.ignore_syncs(|| {
        signing_file.write_value(&SigningRecord { height: 1, ..SigningRecord::default() }).unwrap();
        let ledger = Ledger::open(options.clone()).unwrap().unwrap();
        node.commit_blocks(&ledger, &chain, 1..=5);
        build_lane(3).into_iter().for_each(|batch| ledger.store_batch(batch));
    });
    drop(options);

    let options = node.build_options(&chain);
    let record = options.directory.open_signing_record().unwrap().1.unwrap();
    let ledger = Ledger::open(options).unwrap().unwrap();
    assert_eq!((record.height, ledger.get_height(), ledger.list_unfinalized_batches().unwrap().len()), (1, 5, 3));
    disk.record_report(Report::SigningRecord(record.height));
    disk.record_report(Report::UnfinalizedBatches(build_lane(3)));
    disk.record_report(Report::Head(5));
    disk.record_report(Report::BlockBatches(5));
    scenario.check_images(1);
}

#[test]
fn a_restart_writes_a_signing_record_again_whose_sync_failed() {
    let chain = build_chain(0);
    let scenario = Scenario::new(&chain, None);
    let directory = scenario.build_options().unwrap().directory;
    let (mut signing_file, _) = directory.open_signing_record().unwrap();
    signing_file.write_value(&SigningRecord::default()).unwrap();
    scenario.disk.fail_next_sync();
    signing_file.write_value(&SigningRecord { height: 1, ..SigningRecord::default() }).unwrap_err();

    let record = directory.open_signing_record().unwrap().1.unwrap();
    assert_eq!(record.height, 1, "the page cache holds the record");
    scenario.disk.record_report(Report::SigningRecord(record.height));
    scenario.check_images(1);
}

#[test]
fn a_restart_syncs_the_name_of_a_signing_record_that_a_killed_process_created() {
    let chain = build_chain(0);
    let scenario = Scenario::new(&chain, None);
    let open_record = || scenario.build_options().unwrap().directory.open_signing_record().unwrap();
    let (mut signing_file, _) = open_record();
    scenario.disk.ignore_syncs(|| signing_file.write_value(&SigningRecord::default()).unwrap());
    scenario.disk.record_report(Report::SigningRecord(open_record().1.unwrap().height));
    scenario.check_images(1);
}
