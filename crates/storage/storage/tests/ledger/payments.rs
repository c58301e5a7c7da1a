//! The lookup by reference: with an incomplete index, and with repeated references.

use std::fs;
use std::sync::Arc;

use qledger_storage::{Ledger, Outcome, RECENT_HISTORY_MS, StorageError};
use qledger_types::Height;

use crate::support::payments::*;
use crate::support::*;

/// Returns `known_from`, and the height of the result of a payment that block `height` settled.
fn find_payment(ledger: &Ledger, chain: &Chain, height: Height) -> Result<(Height, Option<Height>), StorageError> {
    let payment = chain.get_receipts(height).iter().find_map(|receipt| receipt.get_decided_payment()).unwrap();
    let lookup = ledger.find_payments(&[payment])?;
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
    for gap_ms in [0, RECENT_HISTORY_MS] {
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
    let (chain, _node, ledger) = delete_runs(3, RECENT_HISTORY_MS);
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

/// Repeats a search that reaches its limit for one request.
fn complete_search<T>(mut search: impl FnMut() -> Result<T, StorageError>) -> T {
    let mut results = std::iter::repeat_with(&mut search).take(1000);
    results.find(|result| !matches!(result, Err(StorageError::PaymentSearchIncomplete))).expect("no progress").unwrap()
}

#[test]
fn test_bug_101_colliding_key_hides_neither_a_result_nor_a_release() {
    let (chain, node) = (Chain::with_colliding_payments(50, 100, true), Node::new());
    let ledger = node.open_ledger(&chain);
    let release_id = chain.get_receipts(40)[100].id;
    // Each lookup continues the scan of the previous one.
    for last_height in [19, 20, 39, 50] {
        node.commit_blocks(&ledger, &chain, ledger.get_height() + 1..=last_height);
        let lookup = complete_search(|| ledger.find_payments(&[INVOICE_PAYMENT, COLLIDING_PAYMENT]));
        let [invoice, colliding] = lookup.records[..] else { panic!("expected 2 records") };
        let positions = [invoice.result, invoice.release, colliding.result]
            .map(|located| located.map(|located| (located.height, located.index)));
        let expected = [(20, 100), (40, 100), (1, 0)].map(|position| (position.0 <= last_height).then_some(position));
        assert_eq!((lookup.known_from, positions), (1, expected));
        let (_, outcome) = complete_search(|| ledger.find_transaction(&release_id));
        assert_eq!(outcome, invoice.release.map_or(Outcome::Unexpired, Outcome::Executed));
    }
}

#[test]
fn test_bug_502_receipts_of_a_colliding_key_are_read_once() {
    let (chain, node) = (Chain::with_colliding_payments(96, 50, false), Node::new());
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=96);
    ledger.flush_and_stop();
    let expected = complete_search(|| ledger.find_payments(&[INVOICE_PAYMENT]));
    assert!(expected.records[0].release.is_some());
    // A read of a block above 64 would report damage.
    fs::write(node.list_files("blocks").last().unwrap(), []).unwrap();
    assert_eq!(ledger.find_payments(&[INVOICE_PAYMENT]), Ok(expected));
    assert_eq!(ledger.get_statistics().damaged_record_count, 0);
    assert_eq!(ledger.read_receipts(70, 0..1), Ok(None));
}

#[test]
fn settled_body_of_version_1_outranks_an_earlier_cancel() {
    use qledger_types::TransactionKind::{Cancel, Transfer};
    let (mut chain, node) = (Chain::new(0), Node::new());
    let kinds = [(Cancel, true), (Transfer, false)];
    chain
        .append_receipts(kinds.map(|(kind, is_unique)| build_payment_receipt(INVOICE_PAYMENT, kind, is_unique)).into());
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=1);
    assert_eq!(ledger.find_payments(&[INVOICE_PAYMENT]).unwrap().records[0].result.unwrap().index, 1);
}
