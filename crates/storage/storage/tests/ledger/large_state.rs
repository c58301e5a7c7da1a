//! A state over 64 MiB, which is stored as groups of parts with keys and values apart.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use qledger_state::testing::build_account;
use qledger_state::{PartialCheckpoint, list_checkpoint_files};
use qledger_storage::{Ledger, LedgerOptions, Snapshot};
use qledger_types::{AccountChange, Height};

use crate::support::*;

const SHARD_ACCOUNTS: u32 = 32_768;
const LARGE_ACCOUNT_COUNT: u32 = 43 * SHARD_ACCOUNTS + 5;
const STATE_BYTES: u64 = 48 * LARGE_ACCOUNT_COUNT as u64;
const LAST_HEIGHT: Height = 80;

/// Before each checkpoint, one block changes a sixth of the balances, except in shard 1, and one key.
static CHAIN: LazyLock<Chain> = LazyLock::new(|| {
    let mut chain = Chain::from_accounts((0..LARGE_ACCOUNT_COUNT.into()).map(build_account).collect());
    for height in 1..=LAST_HEIGHT {
        let ids = (0..LARGE_ACCOUNT_COUNT).step_by(6).filter(|id| height % 16 == 1 && id / SHARD_ACCOUNTS != 1);
        let build_change = |id: u32| {
            let mut account = if id == 0 { build_account(height << 32) } else { chain.state.accounts[id as usize] };
            account.balance = height.into();
            AccountChange { id: id.into(), account }
        };
        chain.append_changes(ids.map(build_change).collect());
    }
    chain
});

fn count_bytes(paths: &[PathBuf]) -> u64 {
    paths.iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum()
}

fn create_pruning_node() -> Node {
    let mut node = Node::new();
    (node.settings.checkpoint_interval, node.settings.retain_heights) = (1, Some(1));
    (node.settings.scrub_interval_ms, node.settings.scrub_bytes_per_second) = (100, 2_000_000_000);
    node
}

fn wait_for_redundancy(ledger: &Ledger) {
    let has_redundancy = |path: &PathBuf| {
        path.with_added_extension("parity").exists()
            && qledger_state::get_group_path(path).with_added_extension("copy").exists()
    };
    wait_until("every file has its redundancy", || {
        ledger.get_state().get_checkpoint().list_files().all(has_redundancy)
    });
}

fn open_without_genesis(node: &Node) -> Option<Arc<Ledger>> {
    Ledger::open(LedgerOptions { genesis_checkpoint: None, ..node.build_options(&CHAIN) }).unwrap()
}

fn assert_final_state(ledger: &Ledger) {
    let bytes = ledger.get_state().get_checkpoint().stream_bytes().collect::<Result<Vec<_>, _>>().unwrap().concat();
    assert!(bytes == CHAIN.state.encode_checkpoint());
    let ids = Vec::from_iter((0..LARGE_ACCOUNT_COUNT).rev().step_by(997));
    let expected = ids.iter().map(|id| Some(CHAIN.state.accounts[*id as usize])).collect();
    assert_eq!(ledger.read_accounts(&ids).unwrap(), (LAST_HEIGHT, expected));
}

#[test]
fn a_pruning_node_frees_old_values_and_survives_the_loss_of_any_file() {
    let mut node = create_pruning_node();
    wait_for_redundancy(&node.open_ledger(&CHAIN));
    // A step of the scrub keeps a replaced checkpoint until the next block.
    node.settings.scrub_interval_ms = u32::MAX.into();
    let ledger = node.open_ledger(&CHAIN);
    node.commit_through_checkpoint(&ledger, &CHAIN, LAST_HEIGHT);
    // The group of the genesis values goes too, although shard 1 never changed.
    let is_genesis_values = |path: &PathBuf| path.to_string_lossy().contains("000000000000.1");
    wait_until("the genesis values are deleted", || !node.list_files("checkpoints").iter().any(is_genesis_values));
    drop(ledger);
    // Groups of this size have only a few parts, so their copies take a third.
    let stored_bytes = count_bytes(&node.list_files("checkpoints"));
    assert!(stored_bytes < 2 * STATE_BYTES, "{stored_bytes} bytes");

    let paths = list_checkpoint_files(&node.build_path("checkpoints/000000000080.manifest")).unwrap();
    // One file of every group is lost at once: the first, and then the last.
    for paths in [Vec::from_iter(paths.iter().rev()), Vec::from_iter(&paths)] {
        let by_group = paths.into_iter().map(|path| (qledger_state::get_group_path(path), path));
        std::collections::BTreeMap::from_iter(by_group).values().for_each(|path| fs::remove_file(path).unwrap());
        assert_final_state(&open_without_genesis(&node).unwrap());
    }
}

#[test]
fn the_scrub_restores_a_damaged_group_copy_and_a_deleted_part() {
    let node = create_pruning_node();
    let ledger = node.open_ledger(&CHAIN);
    wait_for_redundancy(&ledger);
    let damage_kinds: [(_, fn(&Path)); 2] =
        [("0.part.copy", |path| flip_bit(path, 70_000)), ("0-1.part", |path| fs::remove_file(path).unwrap())];
    for (suffix, damage_file) in damage_kinds {
        let path = node.build_path(&format!("checkpoints/000000000000.{suffix}"));
        let expected = fs::read(&path).unwrap();
        damage_file(&path);
        wait_until("the file is restored", || fs::read(&path).is_ok_and(|actual| actual == expected));
    }
    assert!(!ledger.is_state_damaged());
}

#[test]
fn a_lost_genesis_part_is_copied_again_from_the_genesis_file() {
    let mut node = Node::new();
    node.settings.checkpoint_interval = 1;
    node.commit_through_checkpoint(&node.open_ledger(&CHAIN), &CHAIN, 16);
    fs::remove_file(node.build_path("checkpoints/000000000000.0-1.part")).unwrap();
    node.list_files("blocks").iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(node.open_ledger(&CHAIN).get_height(), 16);
}

#[test]
fn only_an_intact_genesis_file_in_the_download_directory_is_consumed() {
    for (is_intact, is_linked) in [(true, false), (true, true), (false, false)] {
        let node = Node::new();
        let (options, path) = (node.build_options(&CHAIN), node.build_path("download/genesis.checkpoint"));
        let original_path = options.genesis_checkpoint.clone().unwrap();
        if is_linked { fs::hard_link(&original_path, &path) } else { fs::rename(&original_path, &path) }.unwrap();
        if !is_intact {
            flip_bit(&path, 5000);
        }
        let ledger = Ledger::open(LedgerOptions { genesis_checkpoint: Some(path), ..options }).unwrap();
        assert_eq!(ledger.is_some(), is_intact);
        assert_eq!(count_bytes(&node.list_files("download")), if is_intact { 0 } else { 4096 + STATE_BYTES });
        assert_eq!(count_bytes(&[original_path]), if is_linked { 4096 + STATE_BYTES } else { 0 });
    }
}

#[test]
fn a_download_resumes_and_shares_the_unchanged_keys_of_the_local_state() {
    let source_node = Node::new();
    let source_options = source_node.build_options(&CHAIN);
    let snapshot = CHAIN.write_snapshot(&source_options);
    let source = Ledger::open_snapshot(source_options, snapshot.clone()).unwrap().get_state().get_checkpoint();
    for has_state in [false, true] {
        let node = Node::new();
        let local = has_state.then(|| node.open_ledger(&CHAIN).get_state().get_checkpoint());
        let (options, path) = (node.build_options(&CHAIN), node.build_path("download/checkpoint.partial"));
        let open_download = || {
            let download = PartialCheckpoint::open(&path, source.get_manifest(), &source.get_state_root());
            download.unwrap().with_local_checkpoint(local.clone())
        };
        let write_chunk = |download: &PartialCheckpoint, index| {
            download.write_chunk(index, &source.read_chunk(index).unwrap().unwrap()).unwrap();
        };
        let download = open_download();
        (0..20).for_each(|index| write_chunk(&download, index));
        assert_eq!(PartialCheckpoint::read_height(&path), Some(LAST_HEIGHT));
        let download = open_download();
        let missing_indexes = download.list_missing_chunks(2).unwrap();
        assert_eq!(missing_indexes, Vec::from_iter(20..download.count_chunks()));
        missing_indexes.into_iter().for_each(|index| write_chunk(&download, index));
        download.sync_file().unwrap();
        // The values, and the part with the key that changed.
        let expected_bytes = if has_state { STATE_BYTES / 3 + (16 << 20) } else { STATE_BYTES };
        assert!((expected_bytes..expected_bytes + 4096).contains(&count_bytes(&node.list_files("download"))));
        assert_final_state(&Ledger::open_snapshot(options, Snapshot { path, ..snapshot.clone() }).unwrap());
        assert_eq!(node.list_files("download"), Vec::<PathBuf>::new());
        assert_final_state(&open_without_genesis(&node).unwrap());
    }
}
