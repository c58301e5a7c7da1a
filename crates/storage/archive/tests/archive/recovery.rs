//! Nodes whose disk lacks blocks, or is older than their archive.

use std::fs;
use std::time::Duration;

use qledger_archive::{ArchiveConfig, Certification, Uploader};
use qledger_storage::{Ledger, LedgerOptions, RemoteHistory, StorageError};
use qledger_types::Height;
use sha2::{Digest, Sha256};

use crate::fixture::*;
use crate::support::*;

fn backfill_blocks(ledger: &Ledger, first_height: Height, last_height: Height) {
    (first_height..=last_height)
        .rev()
        .for_each(|height| ledger.insert_block(&CHAIN.get_block(height).finalized).unwrap());
    backfill_batches(ledger, first_height, last_height);
}

fn backfill_batches(ledger: &Ledger, first_height: Height, last_height: Height) {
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

fn copy_objects(source: &Fixture, target: &Fixture) {
    for path in ["blocks", "lists", "index", "catalogs"].map(|kind| source.list_objects(kind)).concat() {
        let target_path = target.get_directory().join(path.strip_prefix(source.get_directory()).unwrap());
        fs::create_dir_all(target_path.parent().unwrap()).and_then(|()| fs::copy(path, target_path)).unwrap();
    }
}

fn archive_other_branch() -> Fixture {
    let (other_chain, (node, config)) = (Chain::new(LAST_HEIGHT), build_node());
    let mut source = Fixture::attach_ledger(node.open_ledger(&other_chain), node, config);
    source.node.commit_through_checkpoint(&source.ledger, &other_chain, LAST_HEIGHT);
    source.prune_history();
    source
}

/// A node that has synced the last state, and stores no block.
fn open_snapshot(node: Node, config: ArchiveConfig) -> Fixture {
    let options = LedgerOptions { genesis_checkpoint: None, ..node.build_options(&CHAIN) };
    Fixture::attach_ledger(
        Ledger::open_snapshot(options.clone(), CHAIN.write_snapshot(&options)).unwrap(),
        node,
        config,
    )
}

fn archive_without_batches() -> Fixture {
    let (node, config) = build_node();
    let mut fixture = open_snapshot(node, config);
    (1..=LAST_HEIGHT).rev().for_each(|height| fixture.ledger.insert_block(&CHAIN.get_block(height).finalized).unwrap());
    wait_for_index(&fixture.ledger);
    fixture.abandon_missing_history();
    fixture.upload_history();
    fixture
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
    other.abandon_missing_history();
    other.prune_history();
    let mut fixture = replace_disk(&source.config, fs::read(other.node.build_path("archive-catalog")).ok());
    copy_objects(&other, &source);
    fixture.upload_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_315_blocks_below_a_volume_that_starts_inside_a_segment_are_archived() {
    let mut fixture = delete_segment(Fixture::create(|config| config.volume_heights = 64), 1);
    fixture.uploader = build_uploader(&fixture.archive, &fixture.ledger, true);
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
    fixture.list_objects("blocks").iter().try_for_each(fs::remove_file).unwrap();
    let mut fixture = delete_segment(fixture, 1);
    fixture.abandon_missing_history();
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
    let source = archive_other_branch();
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

#[test]
fn test_bug_835_volume_below_a_gap_is_neither_served_nor_released() {
    let source = archive_other_branch();
    let mut fixture = open_snapshot(Node::new(), source.config.clone());
    fixture.ledger.set_unavailable_heights([LAST_HEIGHT].into());
    fixture.upload_history();
    assert!((1..KEPT_HEIGHT).all(|height| fixture.view.get_block(height) == Ok(None)));
    assert_eq!(fixture.ledger.list_required_gaps(false).unwrap(), [1..=LAST_HEIGHT]);
}

#[test]
fn test_bug_835_volume_with_an_incomplete_index_is_rebuilt_from_its_blocks() {
    let source = Fixture::create_pruned();
    let paths = source.list_objects("catalogs");
    let (last_path, mut content) = (paths.last().unwrap(), fs::read(paths.last().unwrap()).unwrap().split_off(32));
    paths.iter().try_for_each(fs::remove_file).unwrap();
    // Sets the first volume's `index_root`, which follows the version, the volume count and two references, to `None`.
    let offset = 1 + 4 + 2 * 48;
    content.splice(offset..offset + 62, [0]);
    let bytes = [&Sha256::digest(&content)[..], &content].concat();
    let hash = qledger_types::Hash(Sha256::digest(&bytes).into());
    fs::write(last_path.with_file_name(format!("{:012}-{:012}-{hash}", 1, 256)), bytes).unwrap();
    let mut fixture = replace_disk(&source.config, None);
    fixture.prune_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_835_block_with_an_invalid_signature_is_neither_adopted_nor_imported() {
    let source = Fixture::create_pruned();
    let mut fixture = replace_disk(&source.config, None);
    let check = Box::new(|_: &Ledger, block: &qledger_storage::ArchivedBlock| {
        Ok(if block.finalized.block.header.height == 200 { Certification::Invalid } else { Certification::Conclusive })
    });
    fixture.uploader = Uploader::new(&fixture.archive, &fixture.ledger, false, check);
    fixture.ledger.set_unavailable_heights([KEPT_HEIGHT - 1, 200].into());
    fixture.upload_history();
    let is_served = |height| fixture.view.get_block(height).unwrap().is_some();
    assert_eq!([1, 128, 199, 200, 201].map(is_served), [true, true, false, false, true]);
}

#[test]
fn test_bug_837_volume_with_batches_is_preferred() {
    let (mut source, other) = (Fixture::create(|config| config.local_seconds = 9), archive_without_batches());
    source.upload_history();
    copy_objects(&other, &source);
    let mut fixture = replace_disk(&source.config, None);
    fixture.upload_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_837_intact_volume_is_preferred() {
    let (source, other) = (Fixture::create_pruned(), archive_without_batches());
    fs::write(&source.list_objects("blocks")[0], "damaged").unwrap();
    fs::remove_file(other.list_objects("catalogs").pop().unwrap()).unwrap();
    copy_objects(&other, &source);
    let mut fixture = replace_disk(&source.config, None);
    fixture.upload_history();
    for height in 1..=LAST_HEIGHT {
        assert_eq!(fixture.view.get_block(height).unwrap().as_ref(), Some(&CHAIN.get_block(height).finalized));
    }
}

#[test]
fn test_bug_839_archived_blocks_from_before_a_state_sync_require_no_backfill() {
    let (mut chain, (node, config)) = (Chain::new(130), build_node());
    chain.time_offset_ms = 2 * qledger_storage::RECENT_HISTORY_MS;
    chain.append_block(3, 10, Vec::new());
    node.commit_blocks(&node.open_ledger(&chain), &chain, 1..=10);
    let options = node.build_options(&chain);
    let ledger = Ledger::open_snapshot(options.clone(), chain.write_snapshot(&options)).unwrap();
    [131, 130].iter().for_each(|height| ledger.insert_block(&chain.get_block(*height).finalized).unwrap());
    let mut fixture = Fixture::attach_ledger(ledger, node, config);
    fixture.upload_history();
    assert_eq!(fixture.archive.get_statistics().released_height, 10);
    assert_eq!(fixture.ledger.list_required_gaps(false).unwrap(), []);
}

#[test]
fn test_bug_842_segments_of_an_unfinished_volume_are_restored_from_the_store() {
    let mut source = Fixture::create(|config| config.volume_heights = 1024);
    source.upload_history();
    copy_objects(&archive_other_branch(), &source);
    let mut fixture = replace_disk(&source.config, None);
    fixture.ledger.set_unavailable_heights([KEPT_HEIGHT - 1].into());
    fixture.upload_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_838_gap_below_released_volumes_is_backfilled_and_archived() {
    let mut fixture = delete_segment(Fixture::create(|_| {}), 65);
    fixture.abandon_missing_history();
    fixture.prune_history();
    let Fixture { view, ledger, archive, config, node, .. } = fixture;
    drop((view, ledger));
    let ledger = node.open_ledger(&CHAIN);
    let (uploader, view) = (build_uploader(&archive, &ledger, true), ledger.attach_archive(archive.clone()));
    let mut fixture = Fixture { uploader, view, ledger, archive, config, node };
    fixture.upload_history();
    assert_eq!(fixture.ledger.list_required_gaps(true).unwrap(), [65..=128]);
    backfill_blocks(&fixture.ledger, 65, 128);
    assert_eq!(fixture.view.list_history_gaps(), [65..=128]);
    fixture.prune_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_838_released_volumes_without_batches_are_completed() {
    let source = archive_without_batches();
    let mut fixture = replace_disk(&source.config, fs::read(source.node.build_path("archive-catalog")).ok());
    fixture.upload_history();
    assert_eq!(fixture.view.read_block_batches(2), Ok(None));
    wait_until("the archive has every batch", || {
        fixture.uploader.run_scrub_step();
        fixture.upload_history();
        for heights in fixture.ledger.list_incomplete_heights() {
            backfill_batches(&fixture.ledger, heights.start, heights.end - 1);
        }
        fixture.upload_history();
        let has_batches =
            |height| fixture.archive.read_block(height).unwrap().is_some_and(|block| !block.batches.is_empty());
        has_batches(2) && has_batches(200) && fixture.archive.list_released_heights().first() == Some(&(1..KEPT_HEIGHT))
    });
    replace_disk(&source.config, fs::read(fixture.node.build_path("archive-catalog")).ok()).check_history().unwrap();
}

#[test]
fn test_bug_883_recovery_continues_during_the_delay_after_a_failed_step() {
    let source = Fixture::create_pruned();
    let byte_count: u64 = source.list_objects("blocks").iter().map(|path| path.metadata().unwrap().len()).sum();
    // The transfer of each segment then ends a step.
    let fixture = replace_disk(&ArchiveConfig { bytes_per_second: byte_count / 2, ..source.config.clone() }, None);
    fixture.ledger.set_unavailable_heights([KEPT_HEIGHT - 1].into());
    // Every step then fails to upload the last segment.
    let directory = source.list_objects("blocks").pop().unwrap().parent().unwrap().to_owned();
    fs::remove_dir_all(&directory).and_then(|()| fs::write(&directory, "not a directory")).unwrap();
    let _handle = build_uploader(&fixture.archive, &fixture.ledger, true).start_thread().unwrap();
    wait_until("the volumes are recovered", || matches!(fixture.view.get_block(1), Ok(Some(_))));
    // Each error starts one delay.
    assert_eq!(fixture.archive.get_statistics().error_count, 1);
}

#[test]
fn test_bug_1071_upload_continues_while_the_release_waits_for_a_gap() {
    let (node, config) = build_node();
    let fixture = open_snapshot(node, ArchiveConfig { volume_heights: 64, ..config });
    backfill_blocks(&fixture.ledger, 65, LAST_HEIGHT);
    fixture.ledger.set_unavailable_heights([64].into());
    let _handle = build_uploader(&fixture.archive, &fixture.ledger, true).start_thread().unwrap();
    wait_until("the last block is uploaded", || fixture.archive.get_statistics().uploaded_height == LAST_HEIGHT);
    // Each error starts one delay. With one upload step after each, there would be at least four.
    let statistics = fixture.archive.get_statistics();
    assert!((1..4).contains(&statistics.error_count), "error_count is {}", statistics.error_count);
    assert_eq!(statistics.released_height, 0);
}

#[test]
fn test_bug_1096_a_gap_is_required_if_a_working_store_has_a_block_in_it() {
    let mut chain = Chain::new(255);
    chain.time_offset_ms = 2 * qledger_storage::RECENT_HISTORY_MS;
    chain.append_block(3, 10, Vec::new());
    for has_packs in [false, true] {
        let (node, config) = build_node();
        let mut source = Fixture::attach_ledger(node.open_ledger(&chain), node, config);
        if has_packs {
            source.node.commit_through_checkpoint(&source.ledger, &chain, 64);
            source.upload_history();
        }
        let node = Node::new();
        let options = LedgerOptions { genesis_checkpoint: None, ..node.build_options(&chain) };
        let ledger = Ledger::open_snapshot(options.clone(), chain.write_snapshot(&options)).unwrap();
        [256, 255].iter().for_each(|height| ledger.insert_block(&chain.get_block(*height).finalized).unwrap());
        let mut fixture = Fixture::attach_ledger(ledger, node, source.config.clone());
        // Uploads the two blocks without their batches.
        fixture.uploader.backfill_timeout = Some(std::time::Duration::ZERO);
        let unmounted_directory = fixture.get_directory().with_extension("unmounted");
        fs::rename(fixture.get_directory(), &unmounted_directory).unwrap();
        assert!(fixture.uploader.run_step().is_err());
        fs::rename(unmounted_directory, fixture.get_directory()).unwrap();
        fixture.uploader.run_step().unwrap();
        // The whole gap is required until backfill has stored the block at the history start.
        assert_eq!(fixture.ledger.list_required_gaps(false).unwrap(), Vec::from_iter(has_packs.then_some(1..=254)));
    }
}

/// Runs steps until one fails, and returns its error.
fn upload_until_error(fixture: &mut Fixture) -> String {
    loop {
        match fixture.uploader.run_step() {
            Ok(had_work) => assert!(had_work, "the uploader is idle: {:?}", fixture.archive.get_statistics()),
            Err(error) => return error.to_string(),
        }
    }
}

#[test]
fn test_bug_3084_no_volume_is_released_above_a_gap_that_every_connected_peer_lacks() {
    let mut fixture = delete_segment(Fixture::create(|config| config.volume_heights = 64), 65);
    fixture.ledger.set_unavailable_heights([128].into());
    let message = upload_until_error(&mut fixture);
    assert!(message.contains("height 128") && message.contains("first_required_height"), "{message}");
    while fixture.archive.get_statistics().uploaded_height < LAST_HEIGHT {
        upload_until_error(&mut fixture);
    }
    assert_eq!(fixture.archive.get_statistics().released_height, 64);
    assert_eq!(fixture.ledger.list_required_gaps(false).unwrap(), [65..=128]);
    backfill_blocks(&fixture.ledger, 65, 128);
    fixture.prune_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_3084_volume_without_batches_is_not_released() {
    let (node, config) = build_node();
    let mut fixture = open_snapshot(node, config);
    (1..=LAST_HEIGHT).rev().for_each(|height| fixture.ledger.insert_block(&CHAIN.get_block(height).finalized).unwrap());
    wait_for_index(&fixture.ledger);
    fixture.uploader.backfill_timeout = Some(Duration::ZERO);
    assert!(upload_until_error(&mut fixture).contains("first_required_height"));
    assert_eq!(fixture.archive.get_statistics().released_height, 0);
    backfill_batches(&fixture.ledger, 1, LAST_HEIGHT);
    fixture.upload_history();
    assert_eq!(fixture.archive.read_block(1).unwrap().unwrap().batches, CHAIN.get_block(1).batches);
    assert_eq!(fixture.archive.get_statistics().released_height, KEPT_HEIGHT - 1);
}

#[test]
fn test_bug_3089_history_that_the_store_supplies_is_not_reported_as_lost() {
    let source = Fixture::create_pruned();
    let byte_count: u64 = source.list_objects("blocks").iter().map(|path| path.metadata().unwrap().len()).sum();
    for needs_whole_history in [false, true] {
        // The transfer of each segment then ends a step.
        let config = ArchiveConfig { bytes_per_second: byte_count / 2, ..source.config.clone() };
        let (node, _) = build_node();
        node.commit_blocks(&node.open_ledger(&CHAIN), &CHAIN, 1..=10);
        let options = node.build_options(&CHAIN);
        let ledger = Ledger::open_snapshot(options.clone(), CHAIN.write_snapshot(&options)).unwrap();
        backfill_blocks(&ledger, KEPT_HEIGHT, LAST_HEIGHT);
        let mut fixture = Fixture::attach_ledger(ledger, node, config);
        fixture.uploader = build_uploader(&fixture.archive, &fixture.ledger, needs_whole_history);
        fixture.ledger.set_unavailable_heights([128, KEPT_HEIGHT - 1].into());
        fixture.upload_history();
        assert_eq!((fixture.view.list_history_gaps(), fixture.archive.get_statistics().error_count), (Vec::new(), 0));
    }
}

#[test]
fn test_bug_3382_backfill_reaches_a_gap_below_an_unreleased_volume() {
    let mut source = delete_segment(Fixture::create(|config| config.local_seconds = u64::MAX), 65);
    source.abandon_missing_history();
    source.upload_history();
    // The import then stops in the middle of the volume above the gap.
    let config = ArchiveConfig { volume_heights: 64, ..source.config.clone() };
    let mut fixture = replace_disk(&config, fs::read(source.node.build_path("archive-catalog")).ok());
    fixture.upload_history();
    assert!(!fixture.ledger.list_stored_heights().contains(&129));
    let gaps = fixture.ledger.list_required_gaps(false).unwrap();
    assert!(gaps.iter().any(|gap| *gap.end() == 128), "{gaps:?}");
    fixture.ledger.insert_block(&CHAIN.get_block(128).finalized).unwrap();
}

#[test]
fn test_bug_3381_outdated_copy_of_the_store_gets_the_unreleased_uploads_again() {
    let mut fixture = Fixture::create(|config| config.local_seconds = u64::MAX);
    while fixture.archive.list_heights().is_empty() {
        assert!(fixture.uploader.run_step().unwrap());
    }
    let copied_paths = list_objects(&fixture.get_directory());
    fixture.upload_history();
    let expected_paths = list_objects(&fixture.get_directory());
    expected_paths.iter().filter(|path| !copied_paths.contains(path)).for_each(|path| fs::remove_file(path).unwrap());
    fixture.upload_history();
    assert_eq!(list_objects(&fixture.get_directory()), expected_paths);
    assert_eq!(fixture.archive.get_statistics().error_count, 1);
}

#[test]
fn test_bug_3546_upload_does_not_wait_for_batches_that_every_peer_lacks() {
    let (node, config) = build_node();
    let mut fixture = open_snapshot(node, ArchiveConfig { local_seconds: u64::MAX, ..config });
    (1..=LAST_HEIGHT).rev().for_each(|height| fixture.ledger.insert_block(&CHAIN.get_block(height).finalized).unwrap());
    wait_for_index(&fixture.ledger);
    fixture.upload_history();
    assert_eq!(fixture.archive.get_statistics().uploaded_height, 0);
    let heights = Vec::from_iter(1..=LAST_HEIGHT);
    fixture.ledger.record_unavailable_batches(&heights, &heights);
    fixture.upload_history();
    assert_eq!(fixture.archive.get_statistics().uploaded_height, LAST_HEIGHT);
}
