//! A restart without a remount after a failed sync, and reads that the disk fails.

use std::fs;

use qledger_state::{Checkpoint, PartialCheckpoint};
use qledger_storage::{Ledger, StorageError};

use crate::support::{build_lane, get_lane_tip, wait_until};
use crate::{EVIDENCE_HEIGHTS, Report, Scenario, build_chain};

#[test]
fn a_restart_after_each_failed_sync_reports_only_what_reaches_the_disk() {
    let chain = build_chain(16);
    for failing_sync_index in 0.. {
        let scenario = Scenario::new(&chain, Some(failing_sync_index));
        if scenario.run_validator().is_ok() {
            return assert!(failing_sync_index > 16);
        }
        let ledger = Ledger::open(scenario.build_options().unwrap()).unwrap().unwrap();
        let (height, batch_count) = (ledger.get_height(), 9);
        let headers = ledger.list_unfinalized_batches().unwrap();
        let mut batches = build_lane(batch_count);
        batches.retain(|batch| headers.contains(&batch.get_header().content));
        let mut reports = vec![Report::UnfinalizedBatches(batches), Report::Head(height)];
        reports.extend((1..=height).flat_map(|height| [Report::Block(height), Report::BlockBatches(height)]));
        for (epoch, height) in (1..).zip(EVIDENCE_HEIGHTS).filter(|(_, other)| *other <= height) {
            reports.extend([Report::Evidence(height), Report::Transition { epoch }]);
        }
        reports.into_iter().for_each(|report| scenario.disk.record_report(report));
        scenario.node.events.try_iter().for_each(drop);
        if height < 16 {
            scenario.commit_blocks(&ledger, height + 1..=16).unwrap();
            // Without the checkpoint, the replay would restore the membership log.
            scenario.wait_for_checkpoint(&ledger, 16).unwrap();
        }
        drop(ledger);
        scenario.check_images(1);
    }
}

#[test]
fn a_resumed_download_writes_the_chunks_again_whose_sync_failed() {
    let mut chain = build_chain(0);
    chain.append_block(2000, 10, Vec::new());
    let scenario = Scenario::new(&chain, None);
    let options = scenario.build_options().unwrap();
    let (mut snapshot, state_root) = (chain.write_snapshot(&options), chain.tip.result.state_root);
    let source = Checkpoint::open(&snapshot.path, &state_root, 1).unwrap();
    snapshot.path.set_file_name("partial");
    let open_download = || PartialCheckpoint::open(&snapshot.path, source.get_manifest(), &state_root).unwrap();
    for is_sync_failing in [true, false] {
        let download = open_download();
        for index in download.list_missing_chunks(1).unwrap() {
            download.write_chunk(index, &source.read_chunk(index).unwrap().unwrap()).unwrap();
        }
        if is_sync_failing {
            scenario.disk.fail_next_sync();
        }
        assert_eq!(download.sync_file().is_err(), is_sync_failing);
    }
    drop(Ledger::open_snapshot(options, snapshot).unwrap());
    scenario.disk.record_report(Report::Checkpoint(1));
    scenario.check_images(1);
}

#[test]
fn a_block_on_a_bad_sector_is_listed_as_missing() {
    let mut chain = build_chain(1);
    chain.append_block(200, 10, Vec::new());
    chain.append_block(3, 10, Vec::new());
    let scenario = Scenario::new(&chain, None);
    let ledger = scenario.node.open_ledger(&chain);
    scenario.node.commit_blocks(&ledger, &chain, 1..=3);
    let path = scenario.node.build_path("blocks/000000000001.open");
    let offset = memchr::memmem::find(&fs::read(&path).unwrap(), chain.get_receipts(2)[100].id.get_hash()).unwrap();
    scenario.disk.fail_reads(&path, offset);
    assert_eq!(ledger.get_block(2), Err(StorageError::BlockUnavailable { height: 2 }));
    assert_eq!(ledger.list_history_gaps(), [2..=2]);
    assert_eq!(ledger.list_required_gaps(true).unwrap(), [2..=2]);
    ledger.insert_block(&chain.get_block(2).finalized).unwrap();
    assert_eq!(ledger.list_history_gaps(), []);
    drop(ledger);
    assert_eq!(scenario.node.open_ledger(&chain).get_block(2), Ok(Some(chain.get_block(2).finalized.clone())));
}

#[test]
fn test_bug_3045_batch_on_a_bad_sector_is_replaced_with_its_block() {
    let chain = build_chain(4);
    let (scenario, block) = (Scenario::new(&chain, None), chain.get_block(3));
    let ledger = scenario.node.open_ledger(&chain);
    scenario.node.commit_blocks(&ledger, &chain, 1..=4);
    let (batch, paths) = (block.batches.last().unwrap(), scenario.node.list_files("batches"));
    let find_batch =
        |path| Some((path, memchr::memmem::find(&fs::read(path).unwrap(), &batch.get_header().signature.0)?));
    let (path, offset) = paths.iter().find_map(find_batch).unwrap();
    scenario.disk.fail_reads(path, offset);
    assert_eq!(ledger.read_block_batches(3), Err(StorageError::BlockUnavailable { height: 3 }));
    assert_eq!(ledger.list_required_gaps(true).unwrap(), [3..=3]);
    ledger.insert_block(&block.finalized).unwrap();
    assert_eq!(ledger.list_missing_batches(9).unwrap()[0].tip, get_lane_tip(batch));
    ledger.insert_batches(3, &block.batches).unwrap();
    assert!(ledger.list_incomplete_heights().is_empty());
    drop(ledger);
    let ledger = scenario.node.open_ledger(&chain);
    assert_eq!(ledger.get_block(3), Ok(Some(block.finalized.clone())));
    assert_eq!(ledger.read_block_batches(3), Ok(Some(block.batches.clone())));
}

#[test]
fn test_bug_3045_unfinalized_batch_on_a_bad_sector_is_stored_again() {
    let (chain, batches) = (build_chain(0), build_lane(1));
    let scenario = Scenario::new(&chain, None);
    scenario.node.open_ledger(&chain).store_batch(batches[0].clone());
    let path = scenario.node.build_path("batches/000000000000.log");
    scenario.disk.fail_reads(&path, path.metadata().unwrap().len() as usize - 1);
    let ledger = scenario.node.open_ledger(&chain);
    assert_eq!(ledger.list_unfinalized_batches().unwrap(), []);
    ledger.store_batch(batches[0].clone());
    drop(ledger);
    assert_eq!(scenario.node.open_ledger(&chain).load_batch(&batches[0].compute_hash()), Ok(Some(batches[0].clone())));
}

#[test]
fn test_bug_3045_index_run_on_a_bad_sector_is_rebuilt() {
    let chain = build_chain(16);
    let scenario = Scenario::new(&chain, None);
    let ledger = scenario.node.open_ledger(&chain);
    scenario.node.commit_blocks(&ledger, &chain, 1..=16);
    scenario.node.wait_for_runs(&[16]);
    scenario.disk.fail_reads(&scenario.node.list_files("index")[0], 0);
    wait_until("the run is dropped", || {
        ledger.read_statement(0, 1, 1).is_ok_and(|page| page.entries.len() == 1)
            && ledger.get_statistics().damaged_record_count > 0
    });
}

#[test]
fn test_bug_318_bad_sector_under_record_headers_costs_only_those_blocks() {
    let chain = build_chain(70);
    let scenario = Scenario::new(&chain, None);
    scenario.node.commit_through_checkpoint(&scenario.node.open_ledger(&chain), &chain, 64);
    scenario.disk.fail_reads(&scenario.node.build_path("blocks/000000000001.log"), 10);
    let ledger = scenario.node.open_ledger(&chain);
    let is_readable = |&height: &u64| match ledger.get_block(height) {
        Err(StorageError::BlockUnavailable { .. }) => false,
        block => block.unwrap().map(|_| true).expect("an unreadable block is not absent"),
    };
    let readable_count = (1..=64).filter(is_readable).count();
    assert_eq!(ledger.get_statistics().missing_block_count, 64 - readable_count as u64);
    assert!((48..64).contains(&readable_count), "{readable_count}");
}

#[test]
fn test_bug_319_bad_sector_in_the_last_batch_segment_does_not_prevent_a_start() {
    let chain = build_chain(16);
    let scenario = Scenario::new(&chain, None);
    scenario.node.commit_blocks(&scenario.node.open_ledger(&chain), &chain, 1..=15);
    scenario.disk.fail_reads(&scenario.node.build_path("batches/000000000000.log"), 1500);
    let ledger = scenario.node.open_ledger(&chain);
    assert_eq!(ledger.read_block_batches(1), Err(StorageError::BlockUnavailable { height: 1 }));
    assert!(ledger.list_incomplete_heights().contains(&1));
    assert_eq!(ledger.read_block_batches(13).unwrap().as_ref(), Some(&chain.get_block(13).batches));
}
