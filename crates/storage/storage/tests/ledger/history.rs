//! Snapshots, backfill, retention and the read-only archive.

use std::sync::Arc;

use qledger_storage::{Archive, Ledger, LedgerOptions, Outcome, StorageError, StorageEvent};
use qledger_types::FinalizedBlock;

use crate::support::*;

#[test]
fn a_snapshot_keeps_older_history_and_backfill_closes_the_gap() {
    let (mut chain, node) = (Chain::new(150), Node::new());
    let options = node.build_options(&chain);
    let ledger = Ledger::open(options.clone()).unwrap().unwrap();
    node.commit_blocks(&ledger, &chain, 1..=20);
    drop(ledger);
    let snapshot = chain.write_snapshot(&options);
    flip_bit(&snapshot.path, 4100);
    assert!(matches!(Ledger::open_snapshot(options.clone(), snapshot), Err(StorageError::Damaged { .. })));
    assert_eq!(Ledger::open(options.clone()).unwrap().unwrap().get_height(), 20);
    let ledger = Ledger::open_snapshot(options.clone(), chain.write_snapshot(&options)).unwrap();
    (0..3).for_each(|_| chain.append_block(3, 10, Vec::new()));
    node.commit_blocks(&ledger, &chain, 151..=153);
    drop((ledger, options));

    let ledger = node.open_ledger(&chain);
    assert_eq!((&ledger.get_head().tip, ledger.list_history_gaps()), (&chain.tip, vec![21..=150]));
    let ids =
        [chain.get_receipts(20)[0].id, chain.get_receipts(21)[0].id, chain.get_receipts(150)[0].id, build_id(99, 1)];
    use Outcome::{Executed, Expired, Unknown};
    assert!(matches!(find_transactions(&ledger, &ids)[..], [Executed(_), Unknown, Unknown, Unknown]));
    let unexecuted_id = build_id(ids[2].get_expiry_height(), 1);
    assert_eq!(find_transactions(&ledger, &[unexecuted_id]), [Unknown]);

    let outputs = Arc::clone(&chain.get_block(149).finalized.outputs);
    assert!(ledger.insert_block(&FinalizedBlock { outputs, ..(*chain.get_block(150).finalized).clone() }).is_err());
    assert!(ledger.insert_block(&chain.get_block(149).finalized).is_err());
    for height in (21..=150).rev() {
        // Every fourth block has batches. The lowest stored one lacks its lanes' earlier tips.
        let expected_heights =
            (height + 1..=150).filter(|height| height % 4 == 1).skip(1).flat_map(|height| [height; 2]);
        assert!(ledger.list_missing_batches(999).unwrap().iter().map(|missing| missing.height).eq(expected_heights));
        ledger.insert_block(&chain.get_block(height).finalized).unwrap();
    }
    while let Some(missing) = ledger.list_missing_batches(1).unwrap().pop() {
        assert_eq!(missing.count, 2);
        ledger.insert_batches(missing.height, &chain.get_block(missing.height).batches).unwrap();
    }
    wait_for_index(&ledger);
    assert!(matches!(find_transactions(&ledger, &ids)[..], [Executed(_), Executed(_), Executed(_), Expired]));

    let archive = Archive::open(&node.build_path(""), ledger.get_chain_id()).unwrap();
    assert_eq!(archive.list_stored_heights(), [1..=153]);
    for (height, block) in (1..=153).map(|height| (height, chain.get_block(height))) {
        assert_eq!(archive.read_block(height).unwrap().as_ref(), Some(&*block.finalized));
        assert_eq!(archive.read_block_batches(height).unwrap().as_ref(), Some(&block.batches));
    }
}

/// Two chains that share their first 5 blocks.
fn build_branches(height: u64) -> [Chain; 2] {
    [0, 1].map(|time_offset_ms| {
        let mut chain = Chain::new(5);
        chain.time_offset_ms = time_offset_ms;
        (5..height).for_each(|_| chain.append_block(3, 10, Vec::new()));
        chain
    })
}

#[test]
fn test_bug_894_gap_that_closes_on_another_hash_stops_the_ledger() {
    let ([abandoned, kept], node) = (build_branches(12), Node::new());
    let options = node.build_options(&kept);
    node.commit_blocks(&Ledger::open(options.clone()).unwrap().unwrap(), &abandoned, 1..=10);
    let ledger = Ledger::open_snapshot(options.clone(), kept.write_snapshot(&options)).unwrap();
    ledger.insert_block(&kept.get_block(12).finalized).unwrap();
    let expected = StorageError::HistoryMismatch { height: 10 };
    assert_eq!(ledger.insert_block(&kept.get_block(11).finalized), Err(expected.clone()));
    node.wait_for_event(StorageEvent::Failed(expected));
    assert_eq!(ledger.list_history_gaps(), [11..=11]);
}

#[test]
fn test_bug_895_commit_below_a_stored_block_of_another_history_stops_the_ledger() {
    let ([abandoned, kept], node) = (build_branches(8), Node::new());
    let options = node.build_options(&kept);
    let ledger = Ledger::open_snapshot(options.clone(), abandoned.write_snapshot(&options)).unwrap();
    ledger.insert_block(&abandoned.get_block(8).finalized).unwrap();
    drop(ledger);
    node.list_files("checkpoints").iter().for_each(|path| std::fs::remove_file(path).unwrap());
    let ledger = Ledger::open(options).unwrap().unwrap();
    node.commit_blocks(&ledger, &kept, 1..=6);
    let block = kept.get_block(7);
    ledger.queue_commit(Arc::clone(&block.finalized), Arc::clone(&block.tip)).unwrap();
    node.wait_for_event(StorageEvent::Failed(StorageError::HistoryMismatch { height: 8 }));
    assert_eq!(ledger.get_height(), 6);
}

#[test]
fn a_backfilled_block_takes_its_lanes_sequence_numbers_from_several_earlier_manifests() {
    let (chain, node) = (Chain::new(30), Node::new());
    let options = node.build_options(&chain);
    // Of the heights with batches, 17 stores the sequence numbers, and 21 and 25 do not.
    node.commit_blocks(&Ledger::open(options.clone()).unwrap().unwrap(), &chain, 1..=27);
    let ledger = Ledger::open_snapshot(options.clone(), chain.write_snapshot(&options)).unwrap();
    (28..=30).rev().for_each(|height| ledger.insert_block(&chain.get_block(height).finalized).unwrap());
    let missing = ledger.list_missing_batches(9).unwrap();
    assert_eq!(
        Vec::from_iter(missing.iter().map(|chain| (chain.height, chain.lane, chain.count))),
        [(29, 0, 2), (29, 2, 2)]
    );
}

#[test]
fn an_empty_directory_needs_a_snapshot() {
    let (chain, node) = (Chain::new(5), Node::new());
    let options = LedgerOptions { genesis_checkpoint: None, ..node.build_options(&chain) };
    assert!(Ledger::open(options.clone()).unwrap().is_none());
    drop(Ledger::open_snapshot(options.clone(), chain.write_snapshot(&options)).unwrap());
    let ledger = Ledger::open(options).unwrap().unwrap();
    assert_eq!((&ledger.get_head().tip, ledger.get_oldest_height()), (&chain.tip, None));
    ledger.insert_block(&chain.get_block(5).finalized).unwrap();
    assert_eq!(ledger.list_history_gaps(), [1..=4]);
    ledger.flush_and_stop();
    assert!(matches!(ledger.insert_block(&chain.get_block(4).finalized), Err(StorageError::Stopped(_))));
    assert!(matches!(ledger.insert_transitions(&[]), Err(StorageError::Stopped(_))));
}

#[test]
fn an_archive_does_not_repair_what_it_reads() {
    let (chain, node) = (Chain::new(3), Node::new());
    node.commit_blocks(&node.open_ledger(&chain), &chain, 1..=3);
    let path = node.build_path("blocks/000000000001.open");
    damage_pattern(&path, chain.get_receipts(2)[0].id.get_hash());
    truncate_file(&path, 1);
    let bytes = std::fs::read(&path).unwrap();
    let archive = Archive::open(&node.build_path(""), chain.genesis.compute_chain_id()).unwrap();
    assert_eq!([1, 2, 3].map(|height| archive.read_block(height).unwrap().is_some()), [true, false, false]);
    assert_eq!(std::fs::read(&path).unwrap(), bytes);
}

#[test]
fn retention_deletes_blocks_batches_and_index_runs_only_when_set() {
    let (chain, mut node) = (Chain::new(300), Node::new());
    (node.settings.checkpoint_interval, node.settings.batch_segment_bytes) = (1, 20_000);
    let ledger = node.open_ledger(&chain);
    [144, 160].into_iter().for_each(|height| node.commit_through_checkpoint(&ledger, &chain, height));
    assert_eq!(ledger.get_oldest_height(), Some(1));
    drop(ledger);
    let first_files = ["blocks", "batches", "index"].map(|name| node.list_files(name).remove(0));

    node.settings.retain_heights = Some(150);
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 161..=300);
    wait_until("history is pruned", || {
        ledger.get_oldest_height() == Some(129) && first_files.iter().all(|path| !path.exists())
    });
    assert_eq!((ledger.get_block(128).unwrap(), ledger.list_history_gaps()), (None, vec![]));
    assert_eq!(find_transactions(&ledger, &[chain.get_receipts(128)[0].id]), [Outcome::Unknown]);
    assert_eq!(ledger.read_statement(0, 1, 1).unwrap().entries[0].located.height, 129);
    drop(ledger);
    let ledger = node.open_ledger(&chain);
    assert_eq!(ledger.get_head().tip, chain.tip);
    for height in 129..=300 {
        assert_eq!(ledger.read_block_batches(height).unwrap().as_ref(), Some(&chain.get_block(height).batches));
    }
}
