//! Repair of checkpoint files on a node that has no history, no genesis file and no peer.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use qledger_storage::{Ledger, LedgerOptions};

use crate::support::*;

/// The offset of account 0's key in a whole checkpoint.
const KEY_OFFSET: usize = 4096;
const DAMAGE_KINDS: [fn(&Path); 3] = [
    |path| flip_bit(path, path.metadata().unwrap().len() as usize - 1),
    |path| fs::write(path, []).unwrap(),
    |path| fs::remove_file(path).unwrap(),
];

fn open_without_genesis(node: &Node, chain: &Chain) -> Arc<Ledger> {
    Ledger::open(LedgerOptions { genesis_checkpoint: None, ..node.build_options(chain) }).unwrap().unwrap()
}

/// Returns the files of its newest checkpoint, which is at height 48.
fn create_node(chain: &Chain) -> (Node, Vec<PathBuf>) {
    let mut node = Node::new();
    node.settings.checkpoint_interval = 1;
    node.commit_through_checkpoint(&node.open_ledger(chain), chain, 48);
    node.list_files("blocks").iter().for_each(|path| fs::remove_file(path).unwrap());
    let paths = qledger_state::list_checkpoint_files(&node.build_path("checkpoints/000000000048.manifest")).unwrap();
    assert!(paths.len() >= 4, "{paths:?}");
    (node, paths)
}

#[test]
fn a_start_repairs_any_file() {
    let chain = Chain::new(48);
    let (node, paths) = create_node(&chain);
    for path in paths {
        let expected = fs::read(&path).unwrap();
        for damage_file in DAMAGE_KINDS {
            damage_file(&path);
            let ledger = open_without_genesis(&node, &chain);
            assert_eq!((ledger.get_height(), ledger.get_statistics().damaged_record_count), (48, 1));
            assert!(fs::read(&path).unwrap() == expected, "{}", path.display());
        }
    }
}

#[test]
fn serving_a_sync_or_an_import_repairs_any_file() {
    let chain = Chain::new(48);
    let (node, paths) = create_node(&chain);
    let ledger = open_without_genesis(&node, &chain);
    let checkpoint = ledger.get_state().get_checkpoint();
    for path in paths {
        let expected = fs::read(&path).unwrap();
        for (damage_file, is_import) in DAMAGE_KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
            damage_file(&path);
            let actual = match is_import {
                true => fs::read(checkpoint.prepare_import().unwrap().get_path()).unwrap(),
                false => checkpoint.stream_bytes().collect::<Result<Vec<_>, _>>().unwrap().concat(),
            };
            assert!(actual == chain.state.encode_checkpoint(), "{}", path.display());
            checkpoint.verify_metadata().unwrap();
            assert!(fs::read(&path).unwrap() == expected && !ledger.is_state_damaged(), "{}", path.display());
        }
    }
}

#[test]
fn reads_and_the_next_checkpoints_repair_what_they_need() {
    let chain = Chain::new(96);
    let (node, _) = create_node(&chain);
    let (ledger, path) = (open_without_genesis(&node, &chain), node.build_path("checkpoints/000000000000.state"));
    let expected = ledger.read_accounts(&[0]).unwrap();
    flip_bit(&path, KEY_OFFSET);
    assert_eq!(ledger.read_accounts(&[0]).unwrap(), expected);
    node.commit_through_checkpoint(&ledger, &chain, 64);
    flip_bit(&path, KEY_OFFSET);
    // Every block changes every account, so only a checkpoint's rewrite depends on the stored key.
    node.commit_through_checkpoint(&ledger, &chain, 96);
    assert_eq!((ledger.get_statistics().damaged_record_count, ledger.is_state_damaged()), (2, false));
}

#[test]
fn outputs_are_not_refused_for_a_damaged_neighbour_of_their_account() {
    let mut chain = Chain::new(48);
    let (node, _) = create_node(&chain);
    let ledger = open_without_genesis(&node, &chain);
    let change = qledger_types::AccountChange { id: 1.into(), account: qledger_state::testing::build_account(7) };
    let outputs = qledger_types::Outputs::new(Default::default(), [change].into_iter().collect());
    flip_bit(&node.build_path("checkpoints/000000000000.state"), KEY_OFFSET);
    ledger.get_state().apply_outputs(49, &outputs, &chain.state.apply_outputs(&outputs)).unwrap();
}

#[test]
fn the_scrub_protects_a_download_and_repairs_it_and_its_parity() {
    let (chain, mut node) = (Chain::new(3), Node::new());
    (node.settings.scrub_interval_ms, node.settings.scrub_bytes_per_second) = (5, 2_000_000_000);
    let options = node.build_options(&chain);
    let ledger = Ledger::open_snapshot(options.clone(), chain.write_snapshot(&options)).unwrap();
    let paths = ["state", "state.parity"].map(|name| node.build_path(&format!("checkpoints/000000000003.{name}")));
    wait_until("the parity is written", || paths[1].exists());
    for (path, offset) in paths.iter().flat_map(|path| [(path, 9), (path, KEY_OFFSET)]) {
        let expected = fs::read(path).unwrap();
        flip_bit(path, offset);
        wait_until("the file is restored", || fs::read(path).unwrap() == expected);
    }
    assert!(!ledger.is_state_damaged());
}

#[test]
fn damaged_import_file_is_detected_and_replaced() {
    let chain = Chain::new(48);
    let whole = Node::new();
    let mut options = whole.build_options(&chain);
    (options.settings.scrub_interval_ms, options.settings.scrub_bytes_per_second) = (5, 2_000_000_000);
    let ledger = Ledger::open(options).unwrap();
    wait_until("the parity is written", || whole.build_path("checkpoints/000000000000.state.parity").exists());
    drop(ledger);
    // A whole checkpoint is imported directly, and a manifest through a temporary file.
    for node in [whole, create_node(&chain).0] {
        let ledger = node.open_ledger(&chain);
        let checkpoint = ledger.get_state().get_checkpoint();
        let file = checkpoint.prepare_import().unwrap();
        flip_bit(file.get_path(), KEY_OFFSET);
        assert!(checkpoint.verify_import(&file).is_err());
        checkpoint.verify_import(&checkpoint.prepare_import().unwrap()).unwrap();
    }
}
