//! Restarts, checkpoints and damaged blocks.

use std::fs;
use std::sync::Arc;

use qledger_storage::{Ledger, LedgerOptions, RecordedEvidence, StorageError, StorageEvent};
use qledger_types::{Operation, encode};

use crate::support::*;

#[test]
fn a_restart_restores_the_head_blocks_transitions_and_evidence() {
    let (mut chain, node) = (Chain::new(70), Node::new());
    let evidence = chain.build_evidence(1);
    chain.append_block(700, 10, vec![Operation::Evidence(evidence.clone())]);
    chain.append_block(0, 10, Vec::new());
    node.commit_blocks(&node.open_ledger(&chain), &chain, 1..=72);
    for is_log_damaged in [false, true] {
        if is_log_damaged {
            flip_bit(&node.build_path("membership.log"), 100);
            truncate_file(&node.build_path("membership.log"), 1);
        }
        let ledger = node.open_ledger(&chain);
        assert_eq!(ledger.get_head().tip, chain.tip);
        for height in 1..=72 {
            let expected = &chain.get_block(height).finalized;
            assert_eq!(ledger.get_block(height).unwrap().as_ref(), Some(expected));
            assert_eq!(ledger.read_encoded_block(height).unwrap(), Some(encode(expected)));
            assert_eq!(ledger.get_block_summary(height).unwrap(), Some((&**expected).into()));
        }
        assert!([0, 73, u64::MAX].iter().all(|height| ledger.get_block(*height).unwrap().is_none()));
        assert_eq!(ledger.list_evidence(), [RecordedEvidence { height: 71, evidence: evidence.clone() }]);
        assert_eq!(ledger.list_transitions(0, 9).unwrap()[0].membership, *chain.tip.registry.membership);
        assert_eq!(ledger.list_transitions(u64::MAX, 9).unwrap(), []);
        let proof = ledger.prove_receipt(71, 699).unwrap().unwrap();
        let receipts_root = chain.get_block(71).tip.result.receipts_root;
        assert_eq!(proof.open(699), Some((chain.get_receipts(71)[699], receipts_root)));
        assert_eq!(ledger.read_receipts(71, 650..9999).unwrap().unwrap(), chain.get_receipts(71)[650..]);
        assert_eq!(ledger.read_receipts(71, 9000..9999).unwrap().unwrap(), []);
    }
}

#[test]
fn a_torn_tail_or_a_flipped_bit_anywhere_leaves_a_correct_prefix() {
    let (chain, node) = (Chain::new(3), Node::new());
    node.commit_blocks(&node.open_ledger(&chain), &chain, 1..=3);
    let path = node.build_path("blocks/000000000001.open");
    let original = fs::read(&path).unwrap();
    let mut recovered_heights = std::collections::BTreeSet::new();
    for (case, offset) in (0..original.len()).step_by(67).enumerate() {
        fs::write(&path, if case % 2 == 0 { &original[..offset] } else { &original }).unwrap();
        if case % 2 == 1 {
            flip_bit(&path, offset);
        }
        let ledger = node.open_ledger(&chain);
        recovered_heights.insert(ledger.get_height());
        if ledger.get_height() < 3 {
            node.commit_blocks(&ledger, &chain, ledger.get_height() + 1..=3);
        }
        drop(ledger);
        let ledger = node.open_ledger(&chain);
        assert_eq!(
            (&ledger.get_head().tip, ledger.list_missing_batches(9).unwrap()),
            (&chain.tip, vec![]),
            "offset {offset}"
        );
        (1..=3).for_each(|height| {
            assert_eq!(ledger.get_block(height).unwrap().unwrap(), chain.get_block(height).finalized)
        });
    }
    assert_eq!(Vec::from_iter(recovered_heights), [0, 1, 2, 3]);
}

#[test]
fn test_bug_3461_replay_leaves_only_its_last_due_checkpoint_to_the_first_commit() {
    let (mut chain, mut node) = (Chain::new(0), Node::new());
    for receipt_count in [50_000, 50_000, 0] {
        chain.time_offset_ms += 1000;
        chain.append_block(receipt_count, 10, Vec::new());
    }
    node.commit_blocks(&node.open_ledger(&chain), &chain, 1..=2);
    // Heights 1 and 2 are now due.
    node.settings.checkpoint_interval = 1;
    let ledger = node.open_ledger(&chain);
    let list_heights = || Vec::from_iter(ledger.list_checkpoints().iter().map(|served| served.head.tip.height));
    assert_eq!(list_heights(), [0]);
    node.commit_blocks(&ledger, &chain, 3..=3);
    wait_until("the last due checkpoint is written", || list_heights() == [2, 0]);
}

/// Makes any later damage to a checkpoint file exceed what can be repaired.
fn remove_parity(node: &Node) {
    let paths = node.list_files("checkpoints").into_iter();
    paths.filter(|path| path.extension().unwrap() == "parity").for_each(|path| fs::remove_file(path).unwrap());
}

#[test]
fn a_damaged_checkpoint_falls_back_to_the_previous_one() {
    check_fallback("checkpoints/000000000048.manifest", 50);
    // The account records that changed after height 32.
    check_fallback("checkpoints/000000000048.1.part", 5);
}

fn check_fallback(damaged_path: &str, offset: usize) {
    let (chain, mut node) = (Chain::new(50), Node::new());
    node.settings.checkpoint_interval = 1;
    let ledger = node.open_ledger(&chain);
    node.commit_through_checkpoint(&ledger, &chain, 16);
    let imported = ledger.get_state().export_write_set().checkpoint;
    [32, 48].into_iter().for_each(|height| node.commit_through_checkpoint(&ledger, &chain, height));
    node.commit_blocks(&ledger, &chain, 49..=49);
    let path = imported.get_path().to_owned();
    assert!(path.ends_with("000000000016.manifest") && path.exists(), "a checkpoint in use is kept");
    drop(imported);
    node.commit_blocks(&ledger, &chain, 50..=50);
    wait_until("the unused checkpoint is deleted", || !path.exists());
    drop(ledger);

    let open_without_genesis =
        || Ledger::open(LedgerOptions { genesis_checkpoint: None, ..node.build_options(&chain) }).unwrap();
    remove_parity(&node);
    flip_bit(&node.build_path(damaged_path), offset);
    let ledger = open_without_genesis().unwrap();
    assert_eq!((&ledger.get_head().tip, ledger.get_statistics().checkpoint_height), (&chain.tip, 32));
    drop(ledger);
    remove_parity(&node);
    flip_bit(&node.build_path("checkpoints/000000000032.head"), 30);
    flip_bit(&node.build_path("checkpoints/000000000000.state"), 4100);
    assert!(open_without_genesis().is_none(), "the node needs a state sync");
    assert_eq!(node.open_ledger(&chain).get_head().tip, chain.tip);
}

#[test]
fn a_restart_survives_damage_to_any_checkpoint_file_and_leaves_no_unused_file() {
    let chain = Chain::new(81);
    for file_index in 0.. {
        let mut node = Node::new();
        node.settings.checkpoint_interval = 1;
        node.commit_through_checkpoint(&node.open_ledger(&chain), &chain, 80);
        remove_parity(&node);
        let Some(path) = node.list_files("checkpoints").into_iter().nth(file_index) else {
            return assert!(file_index > 8);
        };
        fs::write(&path, "damage").unwrap();
        let ledger = node.open_ledger(&chain);
        node.commit_blocks(&ledger, &chain, 81..=81);
        wait_until("the checkpoint is written again", || ledger.get_statistics().checkpoint_height == 80);
        let names = ["000000000000.state", "000000000064.manifest", "000000000080.manifest"];
        let kept_paths = names.map(|name| node.build_path("checkpoints").join(name));
        let mut expected = std::collections::BTreeSet::from(kept_paths.clone());
        for path in kept_paths {
            expected.extend(qledger_state::list_checkpoint_files(&path).unwrap_or_default());
            expected.insert(path.with_extension("head"));
        }
        expected.extend(Vec::from_iter(expected.iter().map(|path| path.with_added_extension("parity"))));
        wait_until("unused files are deleted", || {
            node.list_files("checkpoints").iter().all(|path| expected.contains(path))
        });
    }
}

#[test]
fn damage_to_a_shared_file_asks_for_a_state_sync_instead_of_replaying_a_long_history() {
    let (chain, mut node) = (Chain::new(320), Node::new());
    node.settings.checkpoint_interval = 1;
    node.commit_through_checkpoint(&node.open_ledger(&chain), &chain, 304);
    remove_parity(&node);
    // The checkpoints at heights 288 and 304 both need these values.
    flip_bit(&node.build_path("checkpoints/000000000288.1.part"), 5);
    _ = fs::remove_file(node.build_path("checkpoints/000000000272.head"));
    assert!(Ledger::open(node.build_options(&chain)).unwrap().is_none());
    let ledger = Ledger::open_with_full_replay(node.build_options(&chain)).unwrap().unwrap();
    assert_eq!(ledger.get_height(), 304, "a full replay needs no peer");
}

/// The node has checkpoints at heights 16 and 32, no parity, and no block to replay.
fn create_node_without_blocks(chain: &Chain) -> Node {
    let mut node = Node::new();
    node.settings.checkpoint_interval = 1;
    node.commit_through_checkpoint(&node.open_ledger(chain), chain, 32);
    node.list_files("blocks").iter().for_each(|path| fs::remove_file(path).unwrap());
    remove_parity(&node);
    node
}

#[test]
fn the_only_copy_of_the_state_is_kept_and_opens_after_a_repair() {
    let chain = Chain::new(32);
    for file_index in 0.. {
        let node = create_node_without_blocks(&chain);
        let expected_paths = node.list_files("checkpoints");
        let Some(path) = expected_paths.get(file_index) else { return assert!(file_index > 8) };
        for genesis_checkpoint in [None, Some(node.root.path().join("genesis.state"))] {
            let original = fs::read(path).unwrap();
            fs::write(path, "damage").unwrap();
            match Ledger::open(LedgerOptions { genesis_checkpoint, ..node.build_options(&chain) }).unwrap() {
                Some(ledger) => assert_eq!(ledger.get_head().tip, chain.tip),
                None => assert_eq!(node.list_files("checkpoints"), expected_paths, "damaged {}", path.display()),
            }
            fs::write(path, original).unwrap();
            assert_eq!(node.open_ledger(&chain).get_head().tip, chain.tip);
        }
    }
}

#[test]
fn only_an_intact_genesis_file_replaces_its_damaged_copy_under_later_checkpoints() {
    let chain = Chain::new(32);
    let node = create_node_without_blocks(&chain);
    let copy_path = node.build_path("checkpoints/000000000000.state");
    flip_bit(&copy_path, 4100);
    let (expected_bytes, wrong_path) = (fs::read(&copy_path).unwrap(), node.root.path().join("wrong.state"));
    fs::write(&wrong_path, "damage").unwrap();
    let options = LedgerOptions { genesis_checkpoint: Some(wrong_path), ..node.build_options(&chain) };
    assert!(Ledger::open(options).unwrap().is_none());
    assert!(fs::read(&copy_path).is_ok_and(|bytes| bytes == expected_bytes), "the damaged copy was not kept");
    assert_eq!(node.open_ledger(&chain).get_head().tip, chain.tip);
}

#[test]
fn load_brings_the_checkpoint_forward() {
    let (mut chain, mut node) = (Chain::new(2), Node::new());
    node.settings.checkpoint_interval = 2;
    chain.time_offset_ms = 600;
    chain.append_block(50_000, 0, Vec::new());
    chain.append_block(0, 0, Vec::new());
    let ledger = node.open_ledger(&chain);
    node.commit_through_checkpoint(&ledger, &chain, 4);
    assert_eq!(ledger.list_checkpoints().iter().map(|served| served.head.tip.height).collect::<Vec<_>>(), [4, 0]);
}

#[test]
fn an_account_read_matches_its_head_during_commits() {
    let (chain, node) = (Chain::new(100), Node::new());
    let ledger = node.open_ledger(&chain);
    let reader_ledger = Arc::clone(&ledger);
    let reader = std::thread::spawn(move || {
        loop {
            let (read, head) = reader_ledger.read_account(0, true).unwrap();
            assert_eq!((read.summary.height, read.summary.state_root), (head.tip.height, head.tip.result.state_root));
            assert!(reader_ledger.get_height() >= head.tip.height);
            if head.tip.height == 100 {
                return read.account;
            }
        }
    });
    node.commit_blocks(&ledger, &chain, 1..=100);
    assert_eq!(reader.join().unwrap(), Some(chain.state.accounts[0]));
}

#[test]
fn refuses_a_wrong_genesis_file_and_a_block_out_of_order() {
    let (chain, node) = (Chain::new(2), Node::new());
    let (ledger, block) = (node.open_ledger(&chain), chain.get_block(2));
    ledger.queue_commit(Arc::clone(&block.finalized), Arc::clone(&block.tip)).unwrap();
    node.wait_for_event(StorageEvent::Failed(StorageError::InvalidInput(
        "block 2 does not extend the stored height 0".into(),
    )));
    drop(ledger);
    fs::remove_dir_all(node.build_path("checkpoints")).unwrap();
    flip_bit(&node.root.path().join("genesis.state"), 4100);
    assert!(Ledger::open(node.build_options(&chain)).unwrap().is_none(), "the node needs a state sync");
    let options = node.build_options(&chain);
    fs::remove_file(node.root.path().join("genesis.state")).unwrap();
    assert!(Ledger::open(options).unwrap().is_none(), "the node needs a state sync");
}
