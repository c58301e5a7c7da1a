//! Pruning and reading with an intact archive.

use std::fs;
use std::time::{Duration, Instant};

use qledger_archive::ArchiveListing;
use qledger_storage::{Ledger, Outcome};
use qledger_types::{Hash, HashTag};

use crate::fixture::*;
use crate::support::*;

#[test]
fn pruned_history_is_answered_before_and_after_a_restart() {
    let mut fixture = Fixture::create(|_| {});
    let first_files = ["blocks", "batches", "index"].map(|name| fixture.node.list_files(name).remove(0));
    assert!(first_files[2].to_str().unwrap().contains("000000000001-16-"));
    fixture.prune_history();
    wait_until("the first files are deleted", || first_files.iter().all(|path| !path.exists()));
    fixture.check_history().unwrap();
    let fixture = fixture.restart_node();
    assert_eq!(fixture.ledger.list_history_gaps(), [], "backfill must not fetch pruned heights");
    fixture.check_history().unwrap();
    assert_eq!(fixture.archive.get_statistics().error_count, 0);
}

#[test]
fn the_ledger_itself_never_reads_the_archive() {
    let fixture = Fixture::create_pruned();
    fs::remove_dir_all(fixture.get_directory()).unwrap();
    let lookup = fixture.ledger.find_payments(&[find_payment(1), find_payment(KEPT_HEIGHT)]).unwrap();
    let heights: Vec<_> = lookup.records.iter().map(|record| record.result.map(|result| result.height)).collect();
    assert_eq!((lookup.known_from, heights), (KEPT_HEIGHT, vec![None, Some(KEPT_HEIGHT)]));
    assert_eq!(find_outcome(&fixture.ledger, &CHAIN.get_receipts(1)[0].id), Ok(Outcome::Unknown));
    assert_eq!(fixture.ledger.get_block(1), Ok(None));
    assert_eq!(fixture.archive.get_statistics().error_count, 0);
}

#[test]
fn history_younger_than_a_day_is_uploaded_but_kept_by_default() {
    let mut fixture =
        Fixture::create(|config| config.local_seconds = qledger_archive::ArchiveConfig::default().local_seconds);
    fixture.upload_history();
    let fixture = fixture.restart_node();
    let statistics = fixture.archive.get_statistics();
    assert_eq!((statistics.uploaded_height, statistics.released_height), (LAST_HEIGHT, 0));
    assert_eq!(fixture.ledger.find_payments(&[find_payment(1)]).unwrap().known_from, 1);
}

#[test]
fn two_nodes_share_one_archive() {
    let first = Fixture::create_pruned();
    let mut second =
        Fixture::create(|config| (config.directory, config.volume_heights) = (Some(first.get_directory()), 256));
    second.prune_history();
    first.check_history().and(second.check_history()).unwrap();
}

#[test]
fn uploads_are_paced() {
    let mut fixture = Fixture::create(|config| (config.bytes_per_second, config.local_seconds) = (300_000, 9));
    let start_time = Instant::now();
    fixture.upload_history();
    let byte_count: u64 = fixture.list_objects("").iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(byte_count > 500_000 && start_time.elapsed() >= Duration::from_millis(byte_count / 300));
}

#[test]
fn listing_finds_blocks_and_checkpoints_without_a_catalog() {
    let fixture = Fixture::create_pruned();
    let mut listing = ArchiveListing::open(&fixture.config, fixture.ledger.get_chain_id()).unwrap();
    assert_eq!(listing.find_last_height().unwrap(), Some(LAST_HEIGHT));
    for (height, expected) in (1..=LAST_HEIGHT).map(|height| (height, CHAIN.get_block(height))) {
        assert_eq!(
            listing.read_block(height).unwrap(),
            Some(((*expected.finalized).clone(), expected.batches.clone()))
        );
    }
    let path = fixture.node.root.path().join("checkpoint");
    assert_eq!(listing.list_checkpoint_heights().unwrap(), [LAST_HEIGHT]);
    assert_eq!(listing.download_checkpoint(LAST_HEIGHT, &path).unwrap().unwrap().tip, CHAIN.tip);
    assert_eq!(fs::read(path).unwrap(), CHAIN.state.encode_checkpoint());
}

/// The index has three levels and several parts, and statement pages end at their size limit.
#[test]
fn large_volume_is_searched_completely() {
    let (mut chain, (node, mut config)) = (Chain::new(0), build_node());
    (1..=96).for_each(|height| chain.append_block(if height <= 64 { 12_000 } else { 3 }, 2, Vec::new()));
    config.volume_heights = 64;
    let mut fixture = Fixture::attach_ledger(node.open_ledger(&chain), node, config);
    for height in 1..=96 {
        fixture.node.commit_blocks(&fixture.ledger, &chain, height..=height);
    }
    fixture.upload_history();
    wait_until("the volume is pruned", || {
        chain.append_block(0, 2, Vec::new());
        fixture.node.commit_blocks(&fixture.ledger, &chain, chain.tip.height..=chain.tip.height);
        fixture.ledger.get_oldest_height() == Some(65)
    });
    assert!(fixture.list_objects("index").len() > 1);
    let mut receipts = Vec::new();
    while let page @ [_, ..] = &fixture.view.read_statement(0, receipts.len() as u64 + 1, 60_000).unwrap().entries[..] {
        receipts.extend(page.iter().map(|entry| entry.located.receipt));
    }
    let expected = (1..=96).flat_map(|height| chain.get_receipts(height)).filter(|receipt| receipt.is_settled());
    assert!(receipts.iter().eq(expected));
    for receipt in receipts.iter().step_by(101) {
        let outcome = find_outcome(&fixture.view, &receipt.id).unwrap();
        assert!(matches!(outcome, Outcome::Executed(located) if located.receipt == *receipt));
    }
}

#[test]
fn gap_delays_the_upload_until_backfill_is_abandoned_and_is_then_reported() {
    let (node, config) = build_node();
    node.commit_blocks(&node.open_ledger(&CHAIN), &CHAIN, 1..=70);
    let options = node.build_options(&CHAIN);
    let snapshot = build_chain(160).write_snapshot(&options);
    let mut fixture = Fixture::attach_ledger(Ledger::open_snapshot(options, snapshot).unwrap(), node, config);
    (150..=160).rev().for_each(|height| fixture.ledger.insert_block(&CHAIN.get_block(height).finalized).unwrap());
    fixture.node.commit_through_checkpoint(&fixture.ledger, &CHAIN, LAST_HEIGHT);
    fixture.upload_history();
    assert_eq!(fixture.archive.get_statistics().uploaded_height, 64);

    fixture.abandon_missing_history();
    fixture.prune_history();
    assert_eq!((fixture.view.list_history_gaps(), fixture.check_payments()), (vec![71..=149], 150));
    for height in (1..=70).chain(150..=LAST_HEIGHT) {
        assert_eq!(fixture.view.get_block(height).unwrap().as_ref(), Some(&CHAIN.get_block(height).finalized));
    }
    assert_eq!((fixture.view.get_block(100), fixture.view.read_block_batches(151)), (Ok(None), Ok(None)));
    assert_eq!(find_outcome(&fixture.view, &CHAIN.get_receipts(100)[0].id), Ok(Outcome::Unknown));
}

#[test]
fn name_of_a_catalog_backup_spans_all_released_volumes() {
    let paths = Fixture::create_pruned().list_objects("catalogs");
    let spans: Vec<_> = paths.iter().map(|path| &path.file_name().unwrap().to_str().unwrap()[..25]).collect();
    // Each volume causes one backup when it is finished, and one when it is released.
    assert_eq!(spans, [0, 128, 128, 256].map(|last_height| format!("000000000001-{last_height:012}")));
}

/// The catalog's hashes cover every pack, list and index page. A change needs a new version and a reader for this one.
#[test]
fn format_version_1_is_frozen() {
    let catalog = fs::read(Fixture::create_pruned().node.build_path("archive-catalog")).unwrap();
    assert_eq!(
        Hash::from_parts(HashTag::Header, &[&catalog]).to_string(),
        "cfd84af5cf35c1ed780c8c2b80a2669275bcdd1e93ca14fec4ea8d7003f5d6b0"
    );
}
