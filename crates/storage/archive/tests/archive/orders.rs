//! Lookups of orders that reach the archive.

use std::fs;

use qledger_storage::OrderOutcome;

use crate::fixture::*;
use crate::support::orders::*;
use crate::support::*;

fn create_pruned_fixture(chain: &Chain) -> Fixture {
    let (node, config) = build_node();
    let mut fixture = Fixture::attach_ledger(node.open_ledger(chain), node, config);
    fixture.node.commit_through_checkpoint(&fixture.ledger, chain, LAST_HEIGHT);
    fixture.prune_history();
    fixture
}

#[test]
fn archived_orders_get_their_receipts_and_proofs_of_absence() {
    let chain = Chain::with_orders(LAST_HEIGHT);
    let fixture = create_pruned_fixture(&chain);
    check_orders(&fixture.view, &chain);
    for height in 1..=LAST_HEIGHT {
        assert_eq!(fixture.view.get_block(height).unwrap().as_ref(), Some(&chain.get_block(height).finalized));
    }
    assert_eq!(fixture.archive.get_statistics().error_count, 0);
}

#[test]
fn failed_archive_leaves_its_orders_unsearched_and_answers_the_others() {
    let chain = Chain::with_orders(LAST_HEIGHT);
    let fixture = create_pruned_fixture(&chain);
    fs::remove_dir_all(fixture.get_directory()).unwrap();
    let (orders, expected): (Vec<_>, Vec<_>) = chain.list_outcomes(LAST_HEIGHT).into_iter().unzip();
    fixture.view.find_open_orders(&orders).unwrap();
    assert_eq!(fixture.archive.get_statistics().error_count, 0, "admission must not read the archive");
    for (order, expected) in orders.into_iter().zip(expected) {
        let is_archived = match expected {
            OrderOutcome::Executed(located) => located.height < KEPT_HEIGHT,
            OrderOutcome::Absent { height } => height < KEPT_HEIGHT,
            outcome => outcome == OrderOutcome::BeforeUpgrade,
        };
        let outcomes = fixture.view.find_orders(&[order]).unwrap().outcomes;
        assert_eq!(outcomes, [if is_archived { OrderOutcome::Unsearched } else { expected }], "{order:?}");
    }
}
