//! Nodes whose disk lacks blocks, or is older than their archive.

use std::fs;
use std::time::Duration;

use qledger_archive::{ArchiveConfig, Uploader};
use qledger_storage::{Ledger, LedgerOptions, StorageError};
use qledger_types::Height;

use crate::fixture::*;
use crate::support::*;

fn backfill_blocks(ledger: &Ledger, first_height: Height, last_height: Height) {
    (first_height..=last_height)
        .rev()
        .for_each(|height| ledger.insert_block(&CHAIN.get_block(height).finalized).unwrap());
    for height in first_height..=last_height {
        let block = CHAIN.get_block(height);
        let find_parent =
            |lane| block.batches.iter().map(|batch| batch.get_header()).find(|header| header.lane == lane);
        let sequences = block.finalized.block.body.cut.iter().map(|cut| find_parent(cut.lane).unwrap().sequence - 1);
        ledger.insert_parent_sequences(height, &Vec::from_iter(sequences)).unwrap();
        ledger.insert_batches(height, &block.batches).unwrap();
    }
    wait_for_index(ledger);
}

/// A node that has synced the last state, and holds `catalog` as its own.
fn replace_disk(config: &ArchiveConfig, catalog: Option<Vec<u8>>) -> Fixture {
    let node = Node::new();
    let options = LedgerOptions { genesis_checkpoint: None, ..node.build_options(&CHAIN) };
    let ledger = Ledger::open_snapshot(options.clone(), CHAIN.write_snapshot(&options)).unwrap();
    catalog.iter().for_each(|bytes| fs::write(node.build_path("archive-catalog"), bytes).unwrap());
    backfill_blocks(&ledger, KEPT_HEIGHT, LAST_HEIGHT);
    Fixture::attach_ledger(ledger, node, ArchiveConfig { local_seconds: 0, ..config.clone() })
}

fn delete_segment(fixture: Fixture, first_height: Height) -> Fixture {
    fixture.ledger.flush_and_stop();
    fs::remove_file(fixture.node.build_path(&format!("blocks/{first_height:012}.log"))).unwrap();
    fs::remove_dir_all(fixture.node.build_path("index")).unwrap();
    fixture.restart_node()
}

#[test]
fn test_bug_304_no_volume_is_released_above_a_gap_that_backfill_can_close() {
    let mut fixture = delete_segment(Fixture::create(|_| {}), 129);
    fixture.upload_history();
    assert_eq!(fixture.archive.get_statistics().released_height, 128);
    backfill_blocks(&fixture.ledger, 129, 192);
    // Ends the pending volume, which the fixture's chain does not fill.
    fixture.config.volume_heights = 64;
    let mut fixture = fixture.restart_node();
    fixture.prune_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_305_absent_object_removes_no_volume_that_the_disk_lacks() {
    let mut source = Fixture::create(|config| config.local_seconds = 9);
    source.upload_history();
    let mut fixture = replace_disk(&source.config, fs::read(source.node.build_path("archive-catalog")).ok());
    let (path, moved_path) = (source.list_objects("blocks").remove(0), source.node.root.path().join("object"));
    fs::rename(&path, &moved_path).unwrap();
    fixture.upload_history();
    assert_eq!(fixture.view.get_block(1), Err(StorageError::ArchiveUnavailable));
    fs::rename(&moved_path, &path).unwrap();
    fixture.restart_node().check_history().unwrap();
}

#[test]
fn test_bug_306_absent_or_outdated_catalog_is_completed_from_the_store() {
    let mut source = Fixture::create(|_| {});
    let mut catalogs = vec![None];
    while source.uploader.run_step().unwrap() {
        catalogs.push(fs::read(source.node.build_path("archive-catalog")).ok());
    }
    for catalog in catalogs {
        let mut fixture = replace_disk(&source.config, catalog);
        fixture.upload_history();
        fixture.check_history().unwrap();
    }
}

#[test]
fn test_bug_307_catalog_with_a_gap_is_completed_from_another_of_the_store() {
    let source = Fixture::create_pruned();
    let mut other = delete_segment(Fixture::create(|_| {}), 65);
    other.uploader.backfill_timeout = Some(Duration::ZERO);
    other.prune_history();
    let mut fixture = replace_disk(&source.config, fs::read(other.node.build_path("archive-catalog")).ok());
    let mut objects =
        ["blocks", "lists", "index", "catalogs"].map(|kind| other.list_objects(kind)).concat().into_iter();
    let copy_object = |path: std::path::PathBuf| {
        let target = source.get_directory().join(path.strip_prefix(other.get_directory()).unwrap());
        fs::create_dir_all(target.parent().unwrap()).and_then(|()| fs::copy(path, target)).map(drop)
    };
    objects.try_for_each(copy_object).unwrap();
    fixture.upload_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_315_blocks_below_a_volume_that_starts_inside_a_segment_are_archived() {
    let mut fixture = delete_segment(Fixture::create(|config| config.volume_heights = 64), 1);
    fixture.uploader = Uploader::new(&fixture.archive, &fixture.ledger, true);
    backfill_blocks(&fixture.ledger, 2, 64);
    fixture.upload_history();
    backfill_blocks(&fixture.ledger, 1, 1);
    fixture.upload_history();
    assert_eq!(
        qledger_storage::RemoteHistory::list_released_heights(&*fixture.archive).first(),
        Some(&(1..KEPT_HEIGHT))
    );
    fixture.prune_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_316_pending_segments_without_blocks_or_index_do_not_stop_the_uploader() {
    let mut fixture = Fixture::create(|_| {});
    fixture.uploader.run_step().unwrap();
    let mut fixture = delete_segment(fixture, 1);
    fixture.uploader.backfill_timeout = Some(Duration::ZERO);
    fixture.upload_history();
    let statistics = fixture.archive.get_statistics();
    assert!(statistics.released_height == KEPT_HEIGHT - 1 && statistics.error_count > 0, "{statistics:?}");
}

#[test]
fn test_bug_317_unreadable_object_is_damage_and_no_outage() {
    let make_unreadable = |fixture: &Fixture| {
        let path = fixture.list_objects("blocks").remove(0);
        fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
    };
    let mut fixture = Fixture::create(|config| config.local_seconds = 9);
    fixture.upload_history();
    make_unreadable(&fixture);
    fixture.config.local_seconds = 0;
    let mut fixture = fixture.restart_node();
    fixture.prune_history();
    make_unreadable(&fixture);
    (0..2).for_each(|_| assert_eq!(fixture.view.get_block(1), Err(StorageError::ArchiveUnavailable)));
    assert_eq!(fixture.view.get_block(200).unwrap().as_ref(), Some(&CHAIN.get_block(200).finalized));
}

#[test]
fn test_bug_323_node_with_one_checkpoint_searches_its_archive() {
    let source = Fixture::create_pruned();
    replace_disk(&source.config, fs::read(source.node.build_path("archive-catalog")).ok()).check_history().unwrap();
}

#[test]
fn test_bug_306_catalog_of_another_branch_is_not_adopted() {
    let (other_chain, (node, config)) = (Chain::new(LAST_HEIGHT), build_node());
    let mut source = Fixture::attach_ledger(node.open_ledger(&other_chain), node, config);
    source.node.commit_through_checkpoint(&source.ledger, &other_chain, LAST_HEIGHT);
    source.prune_history();
    let mut fixture = replace_disk(&source.config, None);
    fixture.ledger.set_unavailable_heights([KEPT_HEIGHT - 1].into());
    fixture.upload_history();
    assert!((1..KEPT_HEIGHT).all(|height| fixture.view.get_block(height) == Ok(None)));
}

#[test]
fn test_bug_302_archived_blocks_determine_the_batches_of_the_first_backfilled_one() {
    let (source, node) = (Fixture::create_pruned(), Node::new());
    let options = LedgerOptions { genesis_checkpoint: None, ..node.build_options(&CHAIN) };
    let ledger = Ledger::open_snapshot(options.clone(), CHAIN.write_snapshot(&options)).unwrap();
    (KEPT_HEIGHT..=LAST_HEIGHT)
        .rev()
        .for_each(|height| ledger.insert_block(&CHAIN.get_block(height).finalized).unwrap());
    let mut fixture = Fixture::attach_ledger(ledger, node, source.config.clone());
    assert_eq!(fixture.ledger.find_missing_batches(KEPT_HEIGHT), Ok(None));
    fixture.upload_history();
    for height in KEPT_HEIGHT..=LAST_HEIGHT {
        fixture.ledger.insert_batches(height, &CHAIN.get_block(height).batches).unwrap();
    }
    fixture.check_history().unwrap();
}
