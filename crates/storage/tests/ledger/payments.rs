//! The payment lookup of admission, while the index is incomplete.

use std::fs;
use std::sync::Arc;

use qledger_storage::{Ledger, PAYMENT_HORIZON_MS, StorageError};
use qledger_types::Height;

use crate::support::*;

/// Returns `known_from`, and the height of the result of a payment that block `height` settled.
fn find_payment(ledger: &Ledger, chain: &Chain, height: Height) -> Result<(Height, Option<Height>), StorageError> {
    let payment = chain.get_receipts(height).iter().find_map(|receipt| receipt.get_decided_payment()).unwrap();
    let lookup = ledger.find_local_payments(&[payment])?;
    Ok((lookup.known_from, lookup.records[0].result.map(|result| result.height)))
}

/// Deletes the first `run_count` runs of 16 heights, of a chain of 70 blocks whose block 50 is `gap_ms` after block 49.
fn delete_runs(run_count: usize, gap_ms: u64) -> (Chain, Node, Arc<Ledger>) {
    let (mut chain, node) = (Chain::new(0), Node::new());
    for height in 1..=70 {
        chain.time_offset_ms = if height > 49 { gap_ms } else { 0 };
        chain.append_payment_block(2, Vec::new());
    }
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=70);
    node.wait_for_runs(&[16; 4]);
    // Stops the indexer, so that the deleted runs stay unindexed.
    ledger.flush_and_stop();
    node.list_files("index")[..run_count].iter().for_each(|path| fs::remove_file(path).unwrap());
    // A search that opens a deleted run drops it.
    _ = ledger.read_statement(0, 1, 1000);
    assert_eq!(ledger.get_statistics().unindexed_height_count, 16 * run_count as u64);
    (chain, node, ledger)
}

#[test]
fn a_few_unindexed_blocks_are_read() {
    for gap_ms in [0, PAYMENT_HORIZON_MS] {
        let (chain, _node, ledger) = delete_runs(2, gap_ms);
        assert_eq!(find_payment(&ledger, &chain, 3), Ok((1, Some(3))));
    }
}

#[test]
fn many_unindexed_blocks_of_the_last_day_fail_the_lookup() {
    let (chain, _node, ledger) = delete_runs(3, 0);
    assert_eq!(find_payment(&ledger, &chain, 3), Err(StorageError::IndexLagging { unindexed_height_count: 48 }));
}

#[test]
fn many_unindexed_blocks_before_the_last_day_count_as_missing_history() {
    let (chain, _node, ledger) = delete_runs(3, PAYMENT_HORIZON_MS);
    assert_eq!(find_payment(&ledger, &chain, 3), Ok((49, None)));
    assert_eq!(find_payment(&ledger, &chain, 49), Ok((49, Some(49))));
}

#[test]
fn backfilled_blocks_are_indexed_before_they_are_stored() {
    let (mut chain, node) = (Chain::new(0), Node::new());
    (0..70).for_each(|_| chain.append_payment_block(2, Vec::new()));
    let options = node.build_options(&chain);
    let snapshot = chain.write_snapshot(&options);
    let ledger = Ledger::open_snapshot(options, snapshot).unwrap();
    for height in (1..=70).rev() {
        ledger.insert_block(&chain.get_block(height).finalized).unwrap();
        assert_eq!(ledger.get_statistics().unindexed_height_count, 0);
        assert_eq!(find_payment(&ledger, &chain, height), Ok((height, Some(height))));
    }
}
