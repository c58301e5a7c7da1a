//! The batch log.

use std::sync::Arc;

use qledger_storage::{Ledger, MissingBatches, StorageError, StorageEvent};
use qledger_types::{Batch, BatchHeader, LaneTip};

use crate::support::*;

fn list_headers(batches: &[Arc<Batch>]) -> Vec<BatchHeader> {
    batches.iter().map(|batch| batch.get_header().content).collect()
}

fn store_and_sync(node: &Node, ledger: &Ledger, batches: &[Arc<Batch>]) {
    for batch in batches {
        ledger.store_batch(Arc::clone(batch));
        assert_eq!(ledger.load_batch(&batch.compute_hash()).unwrap().as_ref(), Some(batch));
    }
    ledger.sync_batches(batches.len() as u64);
    node.wait_for_event(StorageEvent::BatchesSynced { ordinal: batches.len() as u64 });
}

#[test]
fn a_backlog_beyond_the_cache_survives_commits_and_restarts() {
    let (chain, mut node, backlog) = (Chain::new(140), Node::new(), build_lane(20));
    (node.settings.batch_cache_bytes, node.settings.batch_segment_bytes) = (0, 20_000);
    let ledger = node.open_ledger(&chain);
    store_and_sync(&node, &ledger, &backlog);
    let sum_bytes = || node.list_files("batches").iter().map(|path| path.metadata().unwrap().len()).sum::<u64>();
    let byte_count = sum_bytes();
    store_and_sync(&node, &ledger, &backlog);
    assert_eq!(sum_bytes(), byte_count, "each batch is written once");

    ledger.drop_batches(&[backlog[19].compute_hash()]);
    assert_eq!(ledger.load_batch(&backlog[19].compute_hash()).unwrap(), None);
    node.commit_blocks(&ledger, &chain, 1..=140);
    drop(ledger);
    let ledger = node.open_ledger(&chain);
    assert_eq!(ledger.list_unfinalized_batches().unwrap(), list_headers(&backlog[..19]));
    assert_eq!(ledger.load_batch(&backlog[0].compute_hash()).unwrap().as_ref(), Some(&backlog[0]));
}

/// A deletion is not synced, so a power loss can leave both copies.
#[test]
fn a_dropped_batch_that_is_stored_again_survives_restarts_and_is_finalized() {
    for is_deletion_lost in [false, true] {
        let (chain, node) = (Chain::new(1), Node::new());
        let batches = &chain.get_block(1).batches;
        store_and_sync(&node, &node.open_ledger(&chain), batches);
        let first_path = &node.list_files("batches")[0];
        let bytes_before_deletion = std::fs::read(first_path).unwrap();

        let ledger = node.open_ledger(&chain);
        ledger.drop_batches(&Vec::from_iter(batches.iter().map(|batch| batch.compute_hash())));
        store_and_sync(&node, &ledger, batches);
        drop(ledger);
        if is_deletion_lost {
            std::fs::write(first_path, bytes_before_deletion).unwrap();
        }

        let ledger = node.open_ledger(&chain);
        assert_eq!(ledger.list_unfinalized_batches().unwrap(), list_headers(batches));
        node.commit_blocks(&ledger, &chain, 1..=1);
        drop(ledger);
        let ledger = node.open_ledger(&chain);
        assert_eq!(ledger.list_unfinalized_batches().unwrap(), []);
        assert_eq!(ledger.read_block_batches(1).unwrap().as_ref(), Some(batches));
    }
}

#[test]
fn recovery_omits_exactly_the_torn_and_damaged_batches() {
    let (chain, node, backlog) = (Chain::new(0), Node::new(), build_lane(6));
    store_and_sync(&node, &node.open_ledger(&chain), &backlog);
    let path = &node.list_files("batches")[0];
    // The first record's header, the third's payload, and the last's tail.
    flip_bit(path, 12);
    damage_pattern(path, &backlog[2].get_header().signature.0);
    truncate_file(path, 1);
    let ledger = node.open_ledger(&chain);
    assert_eq!(ledger.list_unfinalized_batches().unwrap(), [1, 3, 4].map(|index| backlog[index].get_header().content));
    store_and_sync(&node, &ledger, &backlog);
    drop(ledger);
    assert_eq!(node.open_ledger(&chain).list_unfinalized_batches().unwrap().len(), 6);
}

#[test]
fn missing_and_damaged_batches_are_listed_and_inserted_later() {
    let (chain, node) = (Chain::new(200), Node::new());
    let (ledger, block) = (node.open_ledger(&chain), chain.get_block(1));
    let build_missing =
        |lane, index: usize, count| MissingBatches { height: 1, lane, tip: get_lane_tip(&block.batches[index]), count };
    ledger.store_batch(Arc::clone(&block.batches[1]));
    ledger.queue_commit(Arc::clone(&block.finalized), Arc::clone(&block.tip)).unwrap();
    node.commit_blocks(&ledger, &chain, 2..=200);
    drop(ledger);

    let ledger = node.open_ledger(&chain);
    assert_eq!(ledger.list_missing_batches(9).unwrap(), [build_missing(0, 0, 1), build_missing(2, 3, 2)]);
    assert_eq!(ledger.read_block_batches(1).unwrap(), None);
    let foreign_batch = build_batch(3, LaneTip::EMPTY, 1);
    ledger.insert_batches(1, &[block.batches.as_slice(), &[Arc::clone(&foreign_batch)]].concat()).unwrap();
    assert_eq!(ledger.load_batch(&foreign_batch.compute_hash()).unwrap(), None);
    assert_eq!(ledger.read_block_batches(1).unwrap().as_ref(), Some(&block.batches));

    let old_batch = &chain.get_block(5).batches[2];
    assert_eq!(ledger.read_batch_chain(5, old_batch.compute_hash()).next(), Some(Ok(Arc::clone(old_batch))));
    damage_pattern(&node.list_files("batches")[1], &block.batches[3].get_header().signature.0);
    assert_eq!(ledger.read_block_batches(1).unwrap(), None);
    assert_eq!(ledger.list_missing_batches(9).unwrap(), [build_missing(2, 3, 2)]);
    ledger.insert_batches(1, &block.batches).unwrap();
    assert_eq!(ledger.read_block_batches(1).unwrap().as_ref(), Some(&block.batches));
    assert_eq!(ledger.get_statistics().incomplete_block_count, 0);
}

#[test]
fn a_full_disk_is_fatal_and_nothing_is_reported_durable() {
    for relative_path in ["batches/000000000000.log", "blocks/000000000001.open"] {
        let (chain, node) = (Chain::new(1), Node::new());
        let (ledger, block) = (node.open_ledger(&chain), chain.get_block(1));
        std::os::unix::fs::symlink("/dev/full", node.build_path(relative_path)).unwrap();
        block.batches.iter().for_each(|batch| ledger.store_batch(Arc::clone(batch)));
        let commit_block = || ledger.queue_commit(Arc::clone(&block.finalized), Arc::clone(&block.tip));
        // The batch writer may have failed already.
        _ = commit_block();
        let event = node.events.recv_timeout(TIMEOUT).unwrap();
        assert!(
            matches!(&event, StorageEvent::Failed(StorageError::Write { path, .. }) if path.ends_with(relative_path))
        );
        ledger.sync_batches(1);
        assert!(commit_block().is_err());
        ledger.flush_and_stop();
        assert_eq!((ledger.get_height(), node.events.try_iter().count()), (0, 0));
    }
}

fn count_thread_read_bytes() -> u64 {
    let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counters.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

#[test]
fn test_bug_412_chain_of_old_batches_reads_the_manifest_once() {
    let (mut chain, node) = (Chain::new(0), Node::new());
    chain.append_payment_block(30_000, Vec::new());
    (0..200).for_each(|_| chain.append_block(3, 10, Vec::new()));
    let (ledger, batches) = (node.open_ledger(&chain), &chain.get_block(1).batches);
    node.commit_blocks(&ledger, &chain, 1..=201);
    let tip_hash = batches.last().unwrap().compute_hash();
    assert_eq!(ledger.load_batch(&tip_hash), Ok(None));
    let start_count = count_thread_read_bytes();
    assert!(ledger.read_batch_chain(1, tip_hash).map(Result::unwrap).eq(batches.iter().rev().cloned()));
    let read_bytes = count_thread_read_bytes() - start_count;
    let log_bytes: u64 = node.list_files("batches").iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(read_bytes < 2 * log_bytes, "read {read_bytes} bytes of a log of {log_bytes}");
}
