//! The peak memory of a lookup. It is that of the whole process, so this program has one test.

mod support;

use qledger_storage::StorageError;
use qledger_types::TransactionKind;
use support::payments::{COLLIDING_PAYMENT, INVOICE_PAYMENT, build_payment_receipt};
use support::{Chain, Node};

fn read_peak_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    field.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn test_bug_502_memory_does_not_grow_with_rows_times_repeats() {
    let (chain, node) = (Chain::with_colliding_payments(16, 256, false), Node::new());
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=16);
    let initial_kib = read_peak_kib();

    let records = ledger.find_payments(&[COLLIDING_PAYMENT; 4096]).unwrap().records;
    let positions: Vec<_> =
        records.iter().map(|record| record.result.map(|first| (first.height, first.index))).collect();
    assert_eq!(positions, [Some((1, 0)); 4096]);
    // This id has the key of those transfers.
    let release_id = build_payment_receipt(INVOICE_PAYMENT, TransactionKind::Release, false).id;
    let result = ledger.find_transaction(&release_id);
    assert!(matches!(result, Ok(_) | Err(StorageError::PaymentSearchIncomplete)), "{result:?}");

    let added_kib = read_peak_kib().saturating_sub(initial_kib);
    assert!(added_kib < 64 << 10, "the lookups took {added_kib} KiB, expected under 64 MiB");
}
