//! Outcomes and statements, against a scan of the chain.

use std::fs;
use std::path::Path;

use qledger_storage::{Ledger, LocatedReceipt, Outcome, StatementEntry, StorageError};
use qledger_types::AccountId;

use crate::support::*;

fn list_receipts(chain: &Chain) -> impl Iterator<Item = LocatedReceipt> {
    (1..=chain.tip.height).flat_map(|height| {
        (0..).zip(chain.get_receipts(height)).map(move |(index, &receipt)| LocatedReceipt { height, index, receipt })
    })
}

fn read_whole_statement(ledger: &Ledger, account: AccountId) -> Result<Vec<StatementEntry>, StorageError> {
    let mut entries = Vec::new();
    loop {
        let page = ledger.read_statement(account, entries.len() as u64 + 1, 333)?.entries;
        entries.extend_from_slice(&page);
        if page.len() < 333 {
            return Ok(entries);
        }
    }
}

/// Panics on a wrong answer.
fn check_lookups(ledger: &Ledger, chain: &Chain) -> Result<(), StorageError> {
    let height = chain.tip.height;
    let mut cases: Vec<_> =
        list_receipts(chain).map(|located| (located.receipt.id, Outcome::Executed(located))).collect();
    cases.push(cases[0]);
    // The index key of an executed id, with another hash.
    for (mut id, _) in [cases[0], cases[cases.len() - 2]] {
        id.0[31] ^= 1;
        cases.push((id, if id.get_expiry_height() > height { Outcome::Unexpired } else { Outcome::Expired }));
    }
    cases.extend([1, height].map(|expiry| (build_id(expiry, 1), Outcome::Expired)));
    cases.extend([0, height + 1, u64::MAX].map(|expiry| (build_id(expiry, 1), Outcome::Unexpired)));
    for (id, expected) in cases {
        assert_eq!(ledger.find_transaction(&id)?, (height, expected));
    }
    for account in [0, 1, 2, ACCOUNT_COUNT - 1, ACCOUNT_COUNT, u32::MAX] {
        let is_entry = |LocatedReceipt { receipt, .. }: &LocatedReceipt| {
            receipt.is_settled() && (receipt.from == account || receipt.to == account)
        };
        let expected = (1..).zip(list_receipts(chain).filter(is_entry));
        let expected: Vec<_> = expected.map(|(entry_count, located)| StatementEntry { entry_count, located }).collect();
        assert_eq!(read_whole_statement(ledger, account)?, expected);
    }
    assert_eq!(ledger.read_statement(0, u64::MAX, 9)?.entries, []);
    Ok(())
}

fn build_chain() -> Chain {
    let mut chain = Chain::new(0);
    for height in 1..=280 {
        chain.append_block([0, 3, 40][height % 3], [0, 1, 20, 1023][height % 4], Vec::new());
    }
    chain.append_block(600, 5, Vec::new());
    chain
}

#[test]
fn answers_are_the_same_across_merges_restarts_and_a_rebuild() {
    let (chain, mut node) = (build_chain(), Node::new());
    node.settings.checkpoint_interval = 17;
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=281);
    check_lookups(&ledger, &chain).unwrap();
    // The run of 256 heights has a filter file.
    node.wait_for_runs(&[256, 256, 16]);
    wait_until("the checkpoint is written", || ledger.get_statistics().checkpoint_height == 272);
    check_lookups(&ledger, &chain).unwrap();
    drop(ledger);
    check_lookups(&node.open_ledger(&chain), &chain).unwrap();

    fs::remove_dir_all(node.build_path("index")).unwrap();
    let ledger = node.open_ledger(&chain);
    wait_until("the index is rebuilt", || check_lookups(&ledger, &chain).is_ok());
}

#[test]
fn a_damaged_or_lagging_index_changes_no_answer() {
    let damages: [fn(&Path); 3] =
        [|path| flip_bit(path, 50), |path| truncate_file(path, 1), |path| fs::remove_file(path).unwrap()];
    for damage_file in damages {
        let (chain, node) = (Chain::new(46), Node::new());
        let ledger = node.open_ledger(&chain);
        node.commit_blocks(&ledger, &chain, 1..=46);
        node.wait_for_runs(&[16, 16]);
        // Stops the indexer, so that the damaged run stays unindexed.
        ledger.flush_and_stop();
        damage_file(&node.list_files("index")[0]);
        check_lookups(&ledger, &chain).unwrap();
        assert_eq!(ledger.get_statistics().unindexed_height_count, 16);
    }
}

#[test]
fn a_restart_indexes_the_newest_heights_before_any_lookup() {
    let (mut chain, node) = (Chain::new(16), Node::new());
    (0..15).for_each(|_| chain.append_block(5000, 10, Vec::new()));
    node.commit_blocks(&node.open_ledger(&chain), &chain, 1..=16);
    let ledger = node.open_ledger(&chain);
    node.wait_for_runs(&[16]);
    node.commit_blocks(&ledger, &chain, 17..=31);
    drop(ledger);
    assert_eq!(node.open_ledger(&chain).get_statistics().unindexed_height_count, 0);
}

#[test]
fn a_damaged_block_makes_its_lifetime_unknown_until_it_is_inserted_again() {
    let (chain, node) = (Chain::new(70), Node::new());
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=70);
    let id = chain.get_receipts(7)[1].id;
    damage_pattern(&node.build_path("blocks/000000000001.log"), id.get_hash());
    let outcomes = find_transactions(&ledger, &[id, build_id(7, 1), build_id(6, 1)]);
    assert_eq!(outcomes, [Outcome::Unknown, Outcome::Unknown, Outcome::Expired]);
    assert_eq!((ledger.get_block(7).unwrap(), ledger.list_history_gaps()), (None, vec![7..=7]));
    ledger.insert_block(&chain.get_block(7).finalized).unwrap();
    check_lookups(&ledger, &chain).unwrap();
    drop(ledger);
    check_lookups(&node.open_ledger(&chain), &chain).unwrap();
}

#[test]
fn an_unexpired_id_of_a_damaged_block_is_unknown() {
    let (chain, node) = (Chain::new(70), Node::new());
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=70);
    let mut ids = (1..=64).flat_map(|height| chain.get_receipts(height)).map(|receipt| receipt.id);
    let id = ids.find(|id| id.get_expiry_height() > 70).unwrap();
    damage_pattern(&node.build_path("blocks/000000000001.log"), id.get_hash());
    let outcomes = find_transactions(&ledger, &[id, build_id(id.get_expiry_height(), 1)]);
    assert_eq!(outcomes, [Outcome::Unknown; 2]);
}
