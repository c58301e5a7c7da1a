//! Measures storage alone, in a temporary directory: `measure_storage RECEIPTS_PER_BLOCK BLOCK_COUNT BACKLOG_TRANSACTIONS`.
//!
//! The state has 16 accounts, so its update and the write sets cost almost nothing.

#[path = "../tests/support/mod.rs"]
mod support;

use std::fs;
use std::time::Instant;

use qledger_storage::{Ledger, MAX_STATEMENT_PAGE, OrderOutcome, StorageEvent};
use qledger_types::{LaneTip, MAX_BATCH_TRANSACTIONS, OrderId, SigningRecord};
use support::orders::{build_order, compute_time_ms};
use support::*;

/// CPU nanoseconds of the threads whose name is `name`.
fn sum_thread_time(name: &str) -> f64 {
    let read_time = |entry: fs::DirEntry| {
        fs::read_to_string(entry.path().join("comm")).ok().filter(|comm| comm.trim() == name)?;
        fs::read_to_string(entry.path().join("schedstat")).ok()?.split(' ').next()?.parse::<f64>().ok()
    };
    fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(read_time).sum()
}

fn measure_lookup(label: &str, ledger: &Ledger, orders: Vec<OrderId>, is_hit: bool) {
    let start = Instant::now();
    for chunk in orders.chunks(1000) {
        let outcomes = ledger.find_orders(chunk).unwrap().outcomes;
        assert!(outcomes.iter().all(|outcome| matches!(outcome, OrderOutcome::Executed(_)) == is_hit));
    }
    println!("{label}: {:?} per order", start.elapsed() / orders.len() as u32);
}

fn measure_history(node: &Node, chain: &Chain, receipt_count: u64) {
    let (ledger, height) = (node.open_ledger(chain), chain.tip.height);
    let mut latencies = Vec::new();
    for block in (1..=height).map(|height| chain.get_block(height)) {
        block.batches.iter().for_each(|batch| ledger.store_batch(batch.clone()));
        let start = Instant::now();
        ledger.queue_commit(block.finalized.clone(), block.tip.clone()).unwrap();
        node.wait_for_event(StorageEvent::Committed { height: block.tip.height });
        latencies.push(start.elapsed());
        wait_for_index(&ledger);
    }
    latencies.sort();
    println!("commit: median {:?}, maximum {:?}", latencies[latencies.len() / 2], latencies[latencies.len() - 1]);
    let file_count = height / 256 * 2 + height % 256 / 16;
    wait_until("the runs are merged", || node.list_files("index").len() as u64 == file_count);
    println!(
        "index thread: {:.0} ns of CPU per transfer",
        sum_thread_time("ledger-index") / (receipt_count * height) as f64
    );

    let list_misses = |height| (0..100_000).map(|seed| build_order(seed, compute_time_ms(height))).collect();
    let list_hits = |height| chain.get_receipts(height).iter().filter_map(|receipt| receipt.get_order_id()).collect();
    measure_lookup("open miss", &ledger, list_misses(height), false);
    measure_lookup("open hit", &ledger, list_hits(height - 1), true);
    measure_lookup("sealed miss", &ledger, list_misses(1), false);
    measure_lookup("sealed hit", &ledger, list_hits(1), true);
    for account in [0, 2] {
        let (start, mut entry_count) = (Instant::now(), 0);
        while let page_length @ 1.. =
            ledger.read_statement(account, entry_count + 1, MAX_STATEMENT_PAGE).unwrap().entries.len()
        {
            entry_count += page_length as u64;
        }
        println!("statement of {entry_count} entries: {:?}", start.elapsed());
    }
}

fn measure_backlog(node: &Node, chain: &Chain, transaction_count: u64) {
    let start = Instant::now();
    let (ledger, mut tip) = (node.open_ledger(chain), LaneTip::EMPTY);
    println!("restart: {:?}, from the checkpoint at {}", start.elapsed(), ledger.get_statistics().checkpoint_height);
    for _ in 0..transaction_count / MAX_BATCH_TRANSACTIONS as u64 {
        let batch = build_batch(1, tip, MAX_BATCH_TRANSACTIONS);
        tip = get_lane_tip(&batch);
        ledger.store_batch(batch);
    }
    ledger.sync_batches(1);
    node.wait_for_event(StorageEvent::BatchesSynced { ordinal: 1 });
    println!(
        "batch writer: {:.0} ns of CPU per transaction",
        sum_thread_time("ledger-batches") / transaction_count as f64
    );
    drop(ledger);
    let start = Instant::now();
    let batch_count = node.open_ledger(chain).list_unfinalized_batches().unwrap().len();
    println!("restart with {batch_count} unfinalized batches: {:?}", start.elapsed());
}

fn main() {
    let arguments: Vec<u64> = std::env::args().skip(1).filter_map(|argument| argument.parse().ok()).collect();
    let [receipt_count @ (1..), block_count @ (32..4096), backlog_count] = arguments[..] else {
        eprintln!("usage: measure_storage RECEIPTS_PER_BLOCK BLOCK_COUNT BACKLOG_TRANSACTIONS, with 32 to 4095 blocks");
        std::process::exit(2);
    };
    let (mut chain, mut node) = (Chain::with_bounded_supply(), Node::new());
    node.settings.state_thread_count = 4;
    for height in 1..=block_count {
        let orders = (0..receipt_count).map(|index| build_order(height << 32 | index << 1, compute_time_ms(height)));
        chain.append_orders(&Vec::from_iter(orders), false);
    }
    measure_history(&node, &chain, receipt_count);
    measure_backlog(&node, &chain, backlog_count);
    let (mut file, start) = (node.build_options(&chain).directory.open_signing_record().unwrap().0, Instant::now());
    (0..100).for_each(|height| file.write_value(&SigningRecord { height, ..SigningRecord::default() }).unwrap());
    println!("signing record: {:?} per write", start.elapsed() / 100);
}
