//! The payment ids of pruned blocks.

use std::sync::Arc;

use qledger_storage::{Ledger, PAYMENT_HORIZON_MS, StorageError};
use qledger_types::{FinalizedBlock, Height, TransactionKind};

use crate::support::payments::*;
use crate::support::*;

/// Commits through `last_height`, with one payment in each block, and waits until the older segments are pruned.
fn extend_chain(chain: &mut Chain, node: &Node, ledger: &Ledger, last_height: Height) {
    (chain.tip.height..last_height).for_each(|_| chain.append_payment_block(2, Vec::new()));
    node.commit_through_checkpoint(ledger, chain, last_height);
    wait_until("the blocks are pruned", || ledger.get_oldest_height() == Some(last_height - 63));
}

/// Block times alone decide which payment ids are deleted.
fn create_pruned_ledger(chain: &mut Chain) -> (Node, Arc<Ledger>) {
    let mut node = Node::new();
    node.settings.min_payment_age_ms = 0;
    (node.settings.retain_heights, node.settings.checkpoint_interval) = (Some(1), 2);
    let ledger = node.open_ledger(chain);
    extend_chain(chain, &node, &ledger, 192);
    (node, ledger)
}

/// Returns `known_from`. Panics unless every pruned payment from that height on matches.
fn check_pruned_payments(chain: &Chain, ledger: &Ledger) -> Height {
    let heights = 1..ledger.get_oldest_height().unwrap();
    let find_payment = |height| chain.get_receipts(height).iter().find_map(|receipt| receipt.get_decided_payment());
    let payments: Vec<_> = heights.clone().map(|height| find_payment(height).unwrap()).collect();
    let lookup = ledger.find_pruned_payments(&payments, heights.end).unwrap();
    for (height, result) in heights.zip(lookup.results).filter(|(height, _)| *height >= lookup.known_from) {
        assert_eq!(result.map(|result| result.height), Some(height));
    }
    lookup.known_from
}

#[test]
fn test_bug_106_payment_ids_outlive_their_blocks_by_a_day() {
    let mut chain = Chain::new(0);
    let (node, ledger) = create_pruned_ledger(&mut chain);
    extend_chain(&mut chain, &node, &ledger, 384);
    drop(ledger);
    let ledger = node.open_ledger(&chain);
    assert_eq!((check_pruned_payments(&chain, &ledger), ledger.is_horizon_covered(321)), (1, Ok(false)));

    for last_height in [512, 576] {
        chain.time_offset_ms += PAYMENT_HORIZON_MS / 2;
        extend_chain(&mut chain, &node, &ledger, last_height);
    }
    // Block 384 is the last that is a day old.
    wait_until("the old runs are deleted", || {
        ledger.request_pruning();
        check_pruned_payments(&chain, &ledger) > 256
    });
    drop(ledger);
    let ledger = node.open_ledger(&chain);
    let known_from = check_pruned_payments(&chain, &ledger);
    assert!(known_from <= 384 && ledger.is_horizon_covered(known_from).unwrap(), "{known_from}");
    assert_eq!((ledger.is_horizon_covered(386), ledger.find_payment_gap()), (Ok(false), Ok(None)));
}

#[test]
fn damaged_payment_ids_are_a_gap_until_their_blocks_are_inserted() {
    let mut chain = Chain::new(0);
    let (node, ledger) = create_pruned_ledger(&mut chain);
    flip_bit(&node.list_files("pruned-payments")[1], 100);
    assert_eq!((check_pruned_payments(&chain, &ledger), ledger.is_horizon_covered(33)), (33, Ok(false)));
    assert_eq!(ledger.find_payment_gap(), Ok(Some(17..=32)));
    (17..=32).rev().for_each(|height| ledger.insert_pruned_block(&chain.get_block(height).finalized).unwrap());
    assert_eq!((check_pruned_payments(&chain, &ledger), ledger.find_payment_gap()), (1, Ok(None)));
}

#[test]
fn test_bug_897_pruned_block_must_be_the_parent_of_an_indexed_one_after_a_restart() {
    let (mut chain, other_chain) = (Chain::new(0), Chain::new(32));
    let (node, ledger) = create_pruned_ledger(&mut chain);
    drop(ledger);
    std::fs::remove_file(&node.list_files("pruned-payments")[1]).unwrap();
    let ledger = node.open_ledger(&chain);
    assert_eq!(ledger.find_payment_gap(), Ok(Some(17..=32)));
    let (block, other_block) = (&*chain.get_block(32).finalized, &*other_chain.get_block(32).finalized);
    let other_outputs = FinalizedBlock { block: Arc::clone(&block.block), ..other_block.clone() };
    let other_header = FinalizedBlock { block: Arc::clone(&other_block.block), ..block.clone() };
    for refused in [other_block, &other_outputs, &other_header, &chain.get_block(31).finalized] {
        assert!(matches!(ledger.insert_pruned_block(refused), Err(StorageError::InvalidInput(_))));
    }
    ledger.insert_pruned_block(block).unwrap();
    assert_eq!(ledger.find_payment_gap(), Ok(Some(17..=31)));
}

#[test]
fn test_bug_912_jump_of_block_times_deletes_no_payment_id() {
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    // With the first offset, the local clock confirms the jump.
    for time_offset_ms in [0, now_ms] {
        let (mut chain, mut node) = (Chain::new(0), Node::new());
        (node.settings.retain_heights, node.settings.checkpoint_interval) = (Some(1), 2);
        let ledger = node.open_ledger(&chain);
        chain.time_offset_ms = time_offset_ms;
        extend_chain(&mut chain, &node, &ledger, 192);
        chain.time_offset_ms += 2 * PAYMENT_HORIZON_MS;
        extend_chain(&mut chain, &node, &ledger, 320);
        assert_eq!((check_pruned_payments(&chain, &ledger), ledger.is_horizon_covered(192)), (1, Ok(false)));
    }
}

#[test]
fn test_bug_912_last_day_is_measured_in_running_time() {
    let (mut chain, node) = (Chain::new(0), Node::new());
    for height in 1..=3000 {
        // `Chain` adds 1 ms for each height. Each jump counts as two intervals of 30 s.
        chain.time_offset_ms += if height % 1000 == 500 { PAYMENT_HORIZON_MS } else { 29_999 };
        chain.append_receipts(Vec::new());
    }
    let ledger = node.open_ledger(&chain);
    for (heights, horizon_height) in [(1..=2900, 23), (2901..=3000, 123)] {
        node.commit_blocks(&ledger, &chain, heights);
        let are_covered = [horizon_height + 1, horizon_height].map(|height| ledger.is_horizon_covered(height));
        assert_eq!(are_covered, [Ok(false), Ok(true)], "horizon_height {horizon_height}");
    }
}

#[test]
fn test_bug_912_joiner_needs_the_payment_ids_but_not_the_blocks_from_before_a_jump() {
    let (mut chain, node) = (Chain::new(0), Node::new());
    for height in 1..=140 {
        chain.time_offset_ms = if height > 130 { 2 * PAYMENT_HORIZON_MS } else { 0 };
        chain.append_payment_block(2, Vec::new());
    }
    node.commit_blocks(&node.open_ledger(&chain), &chain, 1..=5);
    let options = node.build_options(&chain);
    let ledger = Ledger::open_snapshot(options.clone(), chain.write_snapshot(&options)).unwrap();
    while let Some(gap) = ledger.list_required_gaps(false).unwrap().pop() {
        ledger.insert_block(&chain.get_block(*gap.end()).finalized).unwrap();
    }
    while let Some(gap) = ledger.find_payment_gap().unwrap() {
        ledger.insert_pruned_block(&chain.get_block(*gap.end()).finalized).unwrap();
    }
    let payments = [chain.get_receipts(50).iter().find_map(|receipt| receipt.get_decided_payment()).unwrap()];
    assert_eq!(ledger.find_local_payments(&payments).unwrap().known_from, 130);
    let lookup = ledger.find_pruned_payments(&payments, 130).unwrap();
    assert_eq!((lookup.known_from, lookup.results[0].map(|result| result.height)), (1, Some(50)));
}

#[test]
fn pruned_payment_with_the_same_key_is_no_match() {
    let mut chain = Chain::new(0);
    chain.append_receipts(vec![build_payment_receipt(COLLIDING_PAYMENT, TransactionKind::Transfer, false)]);
    let (_node, ledger) = create_pruned_ledger(&mut chain);
    let results = ledger.find_pruned_payments(&[COLLIDING_PAYMENT, INVOICE_PAYMENT], 129).unwrap().results;
    assert!(matches!(results[..], [Some(_), None]), "{results:?}");
}
