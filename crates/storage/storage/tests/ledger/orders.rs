//! The outcomes of orders, against a scan of the chain.

use std::fs;

use qledger_storage::{Ledger, OrderOutcome, pack_block, unpack_block};
use qledger_types::*;

use crate::support::orders::*;
use crate::support::*;

#[test]
fn outcomes_are_the_same_across_the_upgrade_merges_restarts_and_a_rebuild() {
    let (chain, mut node) = (Chain::with_orders(290), Node::new());
    node.settings.checkpoint_interval = 17;
    let ledger = node.open_ledger(&chain);
    for height in [5, 8, 16, 17, 20, 48, 272, 290] {
        node.commit_blocks(&ledger, &chain, ledger.get_height() + 1..=height);
        check_orders(&ledger, &chain);
    }
    wait_until("the checkpoint is written", || ledger.get_statistics().checkpoint_height == 272);
    drop(ledger);
    check_orders(&node.open_ledger(&chain), &chain);
    fs::remove_dir_all(node.build_path("index")).unwrap();
    let ledger = node.open_ledger(&chain);
    wait_for_index(&ledger);
    check_orders(&ledger, &chain);
    assert_eq!(ledger.get_statistics().damaged_record_count, 0);
}

#[test]
fn restart_loads_the_window_from_the_index() {
    let (chain, mut node) = (Chain::with_orders(34), Node::new());
    node.settings.checkpoint_interval = 1;
    node.commit_through_checkpoint(&node.open_ledger(&chain), &chain, 32);
    let ledger = node.open_ledger(&chain);
    let (orders, expected): (Vec<_>, Vec<_>) = chain.list_outcomes(32).into_iter().unzip();
    let window = ledger.get_window().1.unwrap();
    let outcomes = ledger.find_open_orders(&orders).unwrap().outcomes;
    for ((order, outcome), expected) in orders.iter().zip(&outcomes).zip(expected) {
        assert_eq!(*outcome, if window.is_closed(&order.compute_key()) { OrderOutcome::Unsearched } else { expected });
    }
    assert!(outcomes.iter().filter(|outcome| matches!(outcome, OrderOutcome::Executed(_))).count() > 20);
}

/// A missing block may turn an outcome into `Unknown`, but into no other.
#[test]
fn gap_after_a_state_sync_gives_no_wrong_outcome_and_backfill_closes_it() {
    let (chain, node) = (Chain::with_orders(70), Node::new());
    node.commit_blocks(&node.open_ledger(&chain), &chain, 1..=25);
    let options = node.build_options(&chain);
    let snapshot = Chain::with_orders(64).write_snapshot(&options);
    let ledger = Ledger::open_snapshot(options, snapshot).unwrap();
    let count_unknown = |ledger: &Ledger| {
        let (orders, expected): (Vec<_>, Vec<_>) = chain.list_outcomes(ledger.get_height()).into_iter().unzip();
        let pairs =
            find_orders(ledger, &orders).into_iter().zip(expected).filter(|(outcome, expected)| outcome != expected);
        let is_in_gap = |height| (26..=64).contains(&height) && ledger.get_block(height).unwrap().is_none();
        pairs
            .inspect(|pair| match *pair {
                (OrderOutcome::Unknown, OrderOutcome::Executed(located)) => {
                    assert!(is_in_gap(located.height), "{pair:?}")
                }
                (OrderOutcome::Unknown, OrderOutcome::Absent { height }) => assert!(is_in_gap(height), "{pair:?}"),
                _ => panic!("{pair:?}"),
            })
            .count()
    };
    assert!(count_unknown(&ledger) > 300);
    node.commit_blocks(&ledger, &chain, 65..=70);
    drop(ledger);
    let ledger = node.open_ledger(&chain);
    for height in (26..=64).rev() {
        assert!(count_unknown(&ledger) > 0);
        ledger.insert_block(&chain.get_block(height).finalized).unwrap();
    }
    check_orders(&ledger, &chain);
}

#[test]
fn own_receipt_of_a_repeated_reference_needs_no_other_block() {
    let (chain, mut node) = (Chain::with_orders(200), Node::new());
    node.settings.batch_segment_bytes = 4096;
    let ledger = node.open_ledger(&chain);
    (1..=200).for_each(|height| node.commit_blocks(&ledger, &chain, height..=height));
    ledger.flush_and_stop();
    let (order, located) = *chain.list_own_receipts(100).last().unwrap();
    assert_eq!((order.get_payment_id(), located.receipt.status), (REPEATED_PAYMENT, STATUS_DUPLICATE));
    // Reading a receipt of another batch segment would report damage.
    let signature = chain.get_block(100).batches[0].get_transactions().last().unwrap().signature;
    let is_other = |path: &std::path::PathBuf| memchr::memmem::find(&fs::read(path).unwrap(), &signature.0).is_none();
    let others = Vec::from_iter(node.list_files("batches").into_iter().filter(is_other));
    assert!(others.len() > 20);
    others.iter().for_each(|path| fs::write(path, []).unwrap());
    assert_eq!(ledger.find_orders(&[order]).unwrap().outcomes, [OrderOutcome::Executed(located)]);
    assert_eq!(ledger.get_statistics().damaged_record_count, 0);
}

#[test]
fn packed_block_keeps_its_seal_and_yields_no_damaged_one() {
    let chain = Chain::with_orders(40);
    let (chain_id, TestBlock { finalized, batches, .. }) = (chain.genesis.compute_chain_id(), chain.get_block(40));
    assert!(finalized.outputs.get_seal().unwrap().keys.len() > 2);
    let bytes = pack_block(&chain_id, finalized, batches);
    assert_eq!(unpack_block(&chain_id, &bytes), Some(((**finalized).clone(), batches.clone())));
    for offset in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1 << (offset % 8);
        assert!(unpack_block(&chain_id, &damaged).is_none_or(|(decoded, _)| decoded.outputs == finalized.outputs));
    }
}

#[test]
fn an_order_takes_under_130_bytes_without_its_key() {
    let (mut chain, node) = (Chain::with_bounded_supply(), Node::new());
    for height in 1..=16 {
        // The floor passes each order in its own block.
        let created_ms = compute_time_ms(height) - LIFETIME_MS - 1000;
        chain.append_orders(
            &Vec::from_iter((0..2000).map(|index| build_order(height << 20 | index << 1, created_ms + index / 2))),
            false,
        );
    }
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=16);
    node.wait_for_runs(&[16]);
    for (name, max_bytes) in [("batches", 85), ("blocks", 25), ("index", 20)] {
        let byte_count: u64 = node.list_files(name).iter().map(|path| path.metadata().unwrap().len()).sum();
        assert!(byte_count <= max_bytes * 32_000, "{name} takes {} bytes per order", byte_count / 32_000);
    }
}

#[test]
fn start_removes_the_pruned_payments_of_format_version_3() {
    let (chain, node) = (Chain::new(0), Node::new());
    drop(node.open_ledger(&chain));
    fs::create_dir(node.build_path("pruned-payments")).unwrap();
    fs::write(node.build_path("pruned-payments/000000000001-16-1.v3.run"), [0; 4096]).unwrap();
    drop(node.open_ledger(&chain));
    assert!(!node.build_path("pruned-payments").exists());
}
