//! Damage under a running ledger, with and without a read that finds it.

mod support;

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use qledger_storage::{Ledger, Outcome, StorageError, StorageEvent};
use qledger_types::{Operation, encode};

use crate::support::*;

/// Has checkpoints at heights 48 and 64, a sealed block segment, and evidence at height 2.
fn start_scrubbed_ledger() -> (Chain, Node, Arc<Ledger>) {
    let (mut chain, mut node) = (Chain::new(1), Node::new());
    chain.append_block(3, 10, vec![Operation::Evidence(chain.build_evidence(1))]);
    (3..=70).for_each(|_| chain.append_block(3, 10, Vec::new()));
    node.settings.checkpoint_interval = 1;
    (node.settings.scrub_interval_ms, node.settings.scrub_bytes_per_second) = (5, 2_000_000_000);
    let ledger = node.open_ledger(&chain);
    node.commit_through_checkpoint(&ledger, &chain, 64);
    node.commit_blocks(&ledger, &chain, 65..=70);
    assert_eq!(ledger.get_statistics().damaged_record_count, 0, "concurrent writes are not damage");
    (chain, node, ledger)
}

#[test]
fn the_scrub_lists_damaged_blocks_and_batches_as_missing() {
    let (chain, node, ledger) = start_scrubbed_ledger();
    let (path, batch) = (node.build_path("batches/000000000000.log"), &chain.get_block(69).batches[1]);
    damage_pattern(&path, &batch.get_header().signature.0);
    wait_until("the batch is missing", || ledger.get_statistics().incomplete_block_count == 1);
    assert_eq!(ledger.list_missing_batches(9).unwrap()[0].tip, get_lane_tip(batch));

    damage_pattern(&node.build_path("blocks/000000000001.log"), chain.get_receipts(7)[0].id.get_hash());
    let open_path = node.build_path("blocks/000000000001.open");
    wait_until("the block is missing", || ledger.list_history_gaps() == [7..=7] && open_path.exists());
    wait_until("the segment is missing", || {
        // A scan that has opened the file restores it from its descriptor.
        _ = fs::remove_file(&open_path);
        ledger.list_history_gaps() == [1..=64]
    });
}

#[test]
fn the_scrub_lists_a_block_as_missing_whose_receipts_derive_from_a_damaged_batch() {
    let (mut chain, mut node) = (Chain::new(0), Node::new());
    (0..3).for_each(|_| chain.append_payment_block(9, Vec::new()));
    node.settings.scrub_interval_ms = 5;
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=3);
    for height in [1, 2] {
        damage_pattern(
            &node.list_files("batches")[0],
            &chain.get_block(height).batches[0].get_transactions()[0].signature.0,
        );
    }
    wait_until("the blocks are missing", || ledger.list_history_gaps() == [1..=2]);
}

#[test]
fn the_scrub_restores_index_runs_heads_and_evidence() {
    let (chain, node, ledger) = start_scrubbed_ledger();
    let find_run =
        || node.list_files("index").into_iter().find(|path| path.to_string_lossy().contains("/000000000001-16-"));
    node.wait_for_runs(&[16; 4]);
    for path in [find_run().unwrap(), node.build_path("checkpoints/000000000064.head")] {
        let original = fs::read(&path).unwrap();
        flip_bit(&path, 100);
        wait_until("the file is restored", || fs::read(&path).is_ok_and(|bytes| bytes == original));
    }
    assert!(matches!(find_transactions(&ledger, &[chain.get_receipts(1)[0].id])[0], Outcome::Executed(_)));

    let (path, evidence) = (node.build_path("membership.log"), encode(&chain.build_evidence(1)));
    damage_pattern(&path, &encode(&ledger.list_transitions(0, 1).unwrap()[0]));
    damage_pattern(&path, &evidence);
    wait_until("the transition is missing", || ledger.find_missing_transition() == Some(1));
    wait_until("the evidence is restored", || memchr::memmem::find(&fs::read(&path).unwrap(), &evidence).is_some());
    drop(ledger);
    assert!(node.open_ledger(&chain).has_evidence(2));
}

/// Returns whether the file exists. Callers repeat it, because the scrub can write new parity between its two steps.
fn damage_without_parity(path: &Path, damage_file: impl FnOnce(fs::File) -> io::Result<()>) -> bool {
    _ = fs::remove_file(path.with_added_extension("parity"));
    fs::File::options().write(true).open(path).and_then(damage_file).is_ok()
}

#[test]
fn the_scrub_withdraws_an_older_checkpoint_and_reports_the_newest() {
    let (chain, node, ledger) = start_scrubbed_ledger();
    let path = node.build_path("checkpoints/000000000048.manifest");
    let flipped_byte = fs::read(&path).unwrap()[50] ^ 4;
    let write_flipped_byte = |file: fs::File| file.write_all_at(&[flipped_byte], 50);
    wait_until("the older checkpoint is withdrawn", || {
        damage_without_parity(&path, write_flipped_byte) && ledger.list_checkpoints().len() == 1
    });
    assert!(path.exists() && !ledger.is_state_damaged());
    let path = node.build_path("checkpoints/000000000064.0.part");
    wait_until("the state is damaged", || {
        damage_without_parity(&path, |file| file.set_len(0)) && ledger.is_state_damaged()
    });
    drop(ledger);
    assert_eq!(node.open_ledger(&chain).get_head().tip, chain.tip);
}

#[test]
fn the_scrub_keeps_to_its_rate() {
    let (mut chain, mut node) = (Chain::new(0), Node::new());
    chain.append_block(5000, 10, Vec::new());
    (node.settings.scrub_interval_ms, node.settings.scrub_bytes_per_second) = (1, 30_000_000);
    node.commit_blocks(&node.open_ledger(&chain), &chain, 1..=1);
    let (start, ledger) = (std::time::Instant::now(), node.open_ledger(&chain));
    wait_until("15 MB are scrubbed", || ledger.get_statistics().scrubbed_bytes > 15_000_000);
    assert!(start.elapsed().as_millis() >= 500, "{:?}", start.elapsed());
}

#[test]
fn a_checkpoint_written_from_a_damaged_one_does_not_fail_the_ledger() {
    let (mut chain, mut node) = (Chain::new(0), Node::new());
    (1..=32).for_each(|_| chain.append_block(3, 100, Vec::new()));
    node.settings.checkpoint_interval = 1;
    let ledger = node.open_ledger(&chain);
    node.commit_through_checkpoint(&ledger, &chain, 16);
    // The changed records, which only the next checkpoint reads.
    flip_bit(&node.build_path("checkpoints/000000000016.1.part"), 5);
    fs::remove_file(node.build_path("checkpoints/000000000016.1.part.parity")).unwrap();
    node.commit_blocks(&ledger, &chain, 17..=32);
    wait_until("the state is damaged", || ledger.is_state_damaged());
    drop(ledger);
    assert!(!node.events.try_iter().any(|event| matches!(event, StorageEvent::Failed(_))));
    assert_eq!(node.open_ledger(&chain).get_head().tip, chain.tip);
}

#[test]
fn admission_gets_an_error_instead_of_a_damaged_key() {
    let (chain, node) = (Chain::new(0), Node::new());
    let ledger = node.open_ledger(&chain);
    flip_bit(&node.build_path("checkpoints/000000000000.state"), 4100);
    assert!(matches!(ledger.read_accounts(&[0]), Err(StorageError::StateDamaged(_))) && ledger.is_state_damaged());
}

/// The repair of a batch also replaces its ancestors, but an intact block still derives its receipts from the old copies.
#[test]
fn test_bug_1064_the_scrub_verifies_batches_that_only_a_block_refers_to() {
    let (mut chain, mut node) = (Chain::new(0), Node::new());
    (0..32).for_each(|_| chain.append_payment_block(9, Vec::new()));
    node.settings.checkpoint_interval = 1;
    let ledger = node.open_ledger(&chain);
    node.commit_through_checkpoint(&ledger, &chain, 32);
    wait_until("the blocks are indexed", || ledger.get_statistics().unindexed_height_count == 0);
    let path = node.list_files("batches").remove(0);
    for height in [1, 2] {
        let batches = &chain.get_block(height).batches;
        // The record's key, from which no receipt is derived.
        damage_pattern(&path, &encode(&batches[0].get_header().content));
        assert_eq!(ledger.read_block_batches(height).unwrap(), None);
        damage_pattern(&path, &batches[0].get_transactions()[0].signature.0);
        ledger.insert_batches(height, batches).unwrap();
    }
    assert_eq!(ledger.list_history_gaps(), []);
    drop(ledger);
    node.settings.scrub_interval_ms = 5;
    let ledger = node.open_ledger(&chain);
    wait_until("the blocks are missing", || ledger.list_history_gaps() == [1..=2]);
}
