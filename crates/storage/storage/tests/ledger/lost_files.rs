//! Whole files that are deleted, under a stopped or a running node.

use std::fs;

use qledger_storage::{Ledger, LedgerOptions, RECENT_HISTORY_MS};
use qledger_types::LaneTip;

use crate::support::*;

/// Its first 130 blocks are two days older than the last 10.
fn build_old_chain() -> Chain {
    let mut chain = Chain::new(130);
    chain.time_offset_ms = 2 * RECENT_HISTORY_MS;
    (0..10).for_each(|_| chain.append_block(3, 10, Vec::new()));
    chain
}

#[test]
fn test_bug_309_pruning_node_survives_the_loss_of_any_checkpoint_file() {
    let (mut chain, mut node) = (Chain::new(0), Node::new());
    (0..96).for_each(|_| chain.append_block(200, 1000, Vec::new()));
    (node.settings.checkpoint_interval, node.settings.retain_heights) = (1, Some(1));
    let ledger = node.open_ledger(&chain);
    node.commit_through_checkpoint(&ledger, &chain, 96);
    wait_until("history is pruned", || ledger.get_oldest_height() == Some(65));
    drop(ledger);
    let paths = qledger_state::list_checkpoint_files(&node.build_path("checkpoints/000000000096.manifest")).unwrap();
    assert!(paths.iter().any(|path| path.metadata().unwrap().len() > 20_000));
    for path in paths {
        fs::remove_file(&path).unwrap();
        let ledger = Ledger::open(LedgerOptions { genesis_checkpoint: None, ..node.build_options(&chain) }).unwrap();
        assert_eq!(ledger.map(|ledger| ledger.get_height()), Some(96), "{}", path.display());
    }
}

#[test]
fn test_bug_836_node_that_once_pruned_survives_the_loss_of_any_checkpoint_file() {
    let (mut chain, mut node) = (Chain::new(0), Node::new());
    (0..128).for_each(|_| chain.append_block(200, 1000, Vec::new()));
    (node.settings.checkpoint_interval, node.settings.retain_heights) = (1, Some(1));
    let ledger = node.open_ledger(&chain);
    node.commit_through_checkpoint(&ledger, &chain, 96);
    wait_until("history is pruned", || ledger.get_oldest_height() == Some(65));
    drop(ledger);
    node.settings.retain_heights = None;
    node.commit_through_checkpoint(&node.open_ledger(&chain), &chain, 128);
    for path in qledger_state::list_checkpoint_files(&node.build_path("checkpoints/000000000128.manifest")).unwrap() {
        fs::remove_file(&path).unwrap();
        let ledger = Ledger::open(node.build_options(&chain)).unwrap();
        assert_eq!(ledger.map(|ledger| ledger.get_statistics().checkpoint_height), Some(128), "{}", path.display());
    }
}

#[test]
fn test_bug_311_new_batch_at_the_location_of_a_lost_one_is_not_served() {
    let (chain, node) = (Chain::new(1), Node::new());
    node.commit_blocks(&node.open_ledger(&chain), &chain, 1..=1);
    fs::remove_file(node.list_files("batches").pop().unwrap()).unwrap();
    let ledger = node.open_ledger(&chain);
    ledger.store_batch(build_batch(1, LaneTip::EMPTY, 1));
    assert_eq!(ledger.read_batch_chain(1, chain.get_block(1).batches[0].compute_hash()).next(), None);
}

#[test]
fn test_bug_313_lost_oldest_segment_is_required() {
    let (chain, mut node) = (build_old_chain(), Node::new());
    node.settings.checkpoint_interval = 4;
    let ledger = node.open_ledger(&chain);
    node.commit_through_checkpoint(&ledger, &chain, 128);
    node.commit_blocks(&ledger, &chain, 129..=140);
    ledger.record_history_start(chain.tip.time_ms).unwrap();
    drop(ledger);
    fs::remove_file(node.build_path("blocks/000000000001.log")).unwrap();
    assert_eq!(node.open_ledger(&chain).list_required_gaps(false).unwrap(), [1..=64]);
}

#[test]
fn test_bug_314_deleted_active_files_are_written_again() {
    let (chain, node) = (Chain::new(70), Node::new());
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=10);
    for path in ["batches", "blocks"].map(|name| node.list_files(name)).concat() {
        fs::remove_file(path).unwrap();
    }
    node.commit_blocks(&ledger, &chain, 11..=70);
    drop(ledger);
    let ledger = node.open_ledger(&chain);
    for height in 1..=70 {
        assert_eq!(ledger.read_block_batches(height).unwrap().as_ref(), Some(&chain.get_block(height).batches));
    }
}

#[test]
fn test_bug_321_blocks_stored_during_the_first_state_sync_require_no_old_history() {
    let (chain, node) = (build_old_chain(), Node::new());
    let options = node.build_options(&chain);
    let ledger = Ledger::open(options.clone()).unwrap().unwrap();
    node.commit_blocks(&ledger, &chain, 1..=5);
    ledger.record_history_start(chain.tip.time_ms).unwrap();
    drop(ledger);
    let ledger = Ledger::open_snapshot(options.clone(), chain.write_snapshot(&options)).unwrap();
    while let Some(gap) = ledger.list_required_gaps(false).unwrap().pop() {
        ledger.insert_block(&chain.get_block(*gap.end()).finalized).unwrap();
        ledger.record_history_start(chain.tip.time_ms).unwrap();
    }
    assert_eq!(ledger.list_required_gaps(true).unwrap(), [6..=129]);
}
