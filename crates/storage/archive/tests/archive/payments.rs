//! Payment lookups that reach the archive.

use qledger_storage::Outcome;
use qledger_types::TransactionKind;

use crate::fixture::*;
use crate::support::payments::*;
use crate::support::*;

fn commit_new_blocks(fixture: &Fixture, chain: &Chain) {
    fixture.node.commit_blocks(&fixture.ledger, chain, fixture.ledger.get_height() + 1..=chain.tip.height);
}

/// Prunes at least the heights below `KEPT_HEIGHT`, and extends `chain` by the blocks that this takes.
fn create_pruned_fixture(chain: &mut Chain) -> Fixture {
    let (node, config) = build_node();
    let mut fixture = Fixture::attach_ledger(node.open_ledger(chain), node, config);
    // Pruning stops at the older checkpoint.
    wait_until("two volumes are pruned", || {
        chain.append_block(40, 10, Vec::new());
        commit_new_blocks(&fixture, chain);
        fixture.upload_history();
        fixture.ledger.get_oldest_height() >= Some(KEPT_HEIGHT)
    });
    fixture
}

#[test]
fn test_bug_101_colliding_key_hides_no_archived_payment() {
    // The key has over 2^18 archived postings.
    let fixture = create_pruned_fixture(&mut Chain::with_colliding_payments(KEPT_HEIGHT - 1, 1100, false));
    for (payment, expected) in [(COLLIDING_PAYMENT, [Some(1), None]), (INVOICE_PAYMENT, [Some(20), Some(40)])] {
        wait_until("the lookup reaches height 1", || {
            let Ok(lookup) = fixture.view.find_payments(&[payment]) else { return false };
            let record = lookup.records[0];
            let heights = [record.result, record.release].map(|located| located.map(|located| located.height));
            assert!(lookup.known_from > 20 || heights == expected, "{heights:?} from {}", lookup.known_from);
            lookup.known_from == 1
        });
    }
    let release = fixture.view.find_payments(&[INVOICE_PAYMENT]).unwrap().records[0].release.unwrap();
    assert_eq!(find_outcome(&fixture.view, &release.receipt.id), Ok(Outcome::Executed(release)));
}

#[test]
fn test_bug_325_stored_settlement_needs_no_archive() {
    let mut chain = build_chain(KEPT_HEIGHT);
    let fixture = create_pruned_fixture(&mut chain);
    chain.append_receipts(vec![build_payment_receipt(INVOICE_PAYMENT, TransactionKind::Hold, true)]);
    commit_new_blocks(&fixture, &chain);
    let (lookup, needs_archive) = fixture.view.read_without_archive(|view| view.find_payments(&[INVOICE_PAYMENT]));
    assert_eq!((lookup.unwrap().records[0].result.unwrap().height, needs_archive), (chain.tip.height, false));

    let lookup = fixture.view.find_payments(&[INVOICE_PAYMENT, find_payment(1)]).unwrap();
    let heights: Vec<_> = lookup.records.iter().map(|record| record.result.unwrap().height).collect();
    assert_eq!((lookup.known_from, heights), (1, vec![chain.tip.height, 1]));
}
