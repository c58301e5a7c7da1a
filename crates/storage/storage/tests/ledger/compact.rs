//! The compact formats: exact reads, their size, and receipts that depend on batches.

use std::fs;
use std::sync::Arc;

use qledger_storage::{Archive, Ledger, MemberOutputs, Outcome, StorageEvent, pack_block, unpack_block};
use qledger_types::testing::derive_validator_key;
use qledger_types::*;
use zerocopy::FromBytes;

use crate::support::*;

fn build_chain(receipt_counts: &[u64]) -> Chain {
    let mut chain = Chain::new(0);
    receipt_counts.iter().for_each(|count| chain.append_payment_block(*count, Vec::new()));
    chain
}

fn check_block(ledger: &Ledger, chain: &Chain, height: Height) {
    assert_eq!(ledger.get_block(height).unwrap().as_ref(), Some(&chain.get_block(height).finalized));
    let receipts = chain.get_receipts(height);
    for (start, length) in (0..=receipts.len()).flat_map(|start| [(start, 1), (start, 70)]) {
        let stored = ledger.read_receipts(height, start as u32..(start + length) as u32).unwrap().unwrap();
        assert_eq!(stored, receipts[start..receipts.len().min(start + length)]);
    }
}

#[test]
fn a_block_reads_back_exactly_with_all_some_or_none_of_its_batches() {
    let chain = build_chain(&[1, 64, 65, 400]);
    for stored_per_pair in 0..=2 {
        let node = Node::new();
        let ledger = node.open_ledger(&chain);
        for block in (1..=4).map(|height| chain.get_block(height)) {
            let stored = block.batches.rchunks(2).flat_map(|pair| pair.iter().rev().take(stored_per_pair));
            stored.for_each(|batch| ledger.store_batch(Arc::clone(batch)));
            ledger.queue_commit(Arc::clone(&block.finalized), Arc::clone(&block.tip)).unwrap();
        }
        drop(ledger);
        let ledger = node.open_ledger(&chain);
        (1..=4).for_each(|height| check_block(&ledger, &chain, height));
    }
}

#[test]
fn member_outputs_need_batches_only_if_the_member_has_a_changed_account() {
    let (mut chain, node) = (Chain::new(0), Node::new());
    // The high bits of account 9 are flags.
    for (account, attributes) in [(3, 5), (9, 0xD005), (4, 6)] {
        chain.state.accounts[account].attributes = u16::into(attributes);
    }
    [400, 3].into_iter().for_each(|count| chain.append_payment_block(count, Vec::new()));
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=2);
    // Only block 2 is cached.
    for height in [1, 2] {
        let receipts = (0..).zip(chain.get_receipts(height).iter().copied());
        let receipts = receipts.filter(|(_, receipt)| receipt.is_settled() && [3, 9].contains(&receipt.to.get()));
        let expected = MemberOutputs { accounts: vec![3, 9], receipts: receipts.collect() };
        assert!(height == 2 || expected.receipts.len() > 20);
        assert_eq!(ledger.read_member_outputs(height, 5).unwrap(), Some(expected));
    }
    fs::remove_file(&node.list_files("batches")[0]).unwrap();
    assert_eq!(ledger.read_member_outputs(1, 7).unwrap(), Some(MemberOutputs::default()));
    assert_eq!(ledger.read_member_outputs(1, 5).unwrap(), None);
}

#[test]
fn a_certificate_reads_back_exactly_and_takes_65_bytes_per_voter() {
    let chain = Chain::new(1);
    let build_endorsement = |validator: u16| Endorsement {
        validator,
        attested: ImplementationSet(validator as u8),
        declaration: None,
        signature: build_arbitrary(validator.into()),
    };
    let ascending = Vec::from_iter((0..320).filter(|id| id % 3 != 1).map(build_endorsement));
    let (mut declared, descending) = (ascending.clone(), ascending.iter().rev().cloned().collect());
    let declaration = Declaration { validator: 8, implementation: 1, sequence: 1 };
    declared[5].declaration = Some(declaration.sign(&Hash::ZERO, &derive_validator_key(8)));
    let lengths = [Vec::new(), ascending, declared, descending].map(|endorsements| {
        let (node, mut finalized) = (Node::new(), (*chain.get_block(1).finalized).clone());
        finalized.certificate.endorsements = endorsements;
        node.open_ledger(&chain).queue_commit(Arc::new(finalized.clone()), Arc::clone(&chain.tip)).unwrap();
        let archive = Archive::open(&node.build_path(""), chain.genesis.compute_chain_id()).unwrap();
        assert_eq!(archive.read_block(1).unwrap(), Some(finalized));
        node.list_files("blocks")[0].metadata().unwrap().len()
    });
    assert!(lengths[1] - lengths[0] <= 213 * 65 + 60, "the lengths are {lengths:?}");
}

#[test]
fn a_transfer_takes_under_150_bytes_without_its_key() {
    let (chain, node) = (build_chain(&[2000; 16]), Node::new());
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=16);
    node.wait_for_runs(&[16]);
    for (name, max_bytes) in [("batches", 102), ("blocks", 12), ("index", 24)] {
        let byte_count: u64 = node.list_files(name).iter().map(|path| path.metadata().unwrap().len()).sum();
        assert!(byte_count <= max_bytes * 32_000, "{name} takes {} bytes per transfer", byte_count / 32_000);
    }
}

#[test]
fn a_block_with_a_damaged_transaction_is_missing_until_it_is_inserted_again() {
    let (chain, node) = (build_chain(&[300, 300]), Node::new());
    let (ledger, block, receipt) = (node.open_ledger(&chain), chain.get_block(1), chain.get_receipts(1)[90]);
    node.commit_blocks(&ledger, &chain, 1..=2);
    damage_pattern(&node.list_files("batches")[0], &block.batches[2].get_transactions()[82].signature.0);
    assert_eq!(find_transactions(&ledger, &[receipt.id]), [Outcome::Unknown]);
    assert_eq!(ledger.list_history_gaps(), [1..=1]);
    ledger.insert_block(&block.finalized).unwrap();
    check_block(&ledger, &chain, 1);
    assert_eq!(ledger.read_block_batches(1).unwrap(), None);
    ledger.insert_batches(1, &block.batches).unwrap();
    assert_eq!(ledger.read_block_batches(1).unwrap().as_ref(), Some(&block.batches));
}

#[test]
fn no_receipt_is_derived_from_another_batch_at_the_same_location() {
    let (chain, node, other_node) = (build_chain(&[1, 1]), Node::new(), Node::new());
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=2);
    let mut transaction = chain.get_block(1).batches[0].get_transactions()[0];
    transaction.body.reference.0[0] ^= 1;
    let batch = Batch::seal(&Hash::ZERO, &derive_validator_key(0), 0, LaneTip::EMPTY, [transaction][..].into());
    let other_ledger = other_node.open_ledger(&chain);
    other_ledger.store_batch(Arc::new(batch));
    other_ledger.sync_batches(1);
    other_node.wait_for_event(StorageEvent::BatchesSynced { ordinal: 1 });
    fs::copy(&other_node.list_files("batches")[0], &node.list_files("batches")[0]).unwrap();
    assert_eq!(ledger.read_receipts(1, 0..1).unwrap(), None);
}

/// Each 4-byte word is all zeros, all ones or random.
fn build_arbitrary<T: FromBytes>(seed: u64) -> T {
    let build_word = |index: usize| {
        let random = Hash::from_value(HashTag::Leaf, &(seed, index as u64)).0;
        [[0; 4], [0xFF; 4], *random.last_chunk().unwrap()][usize::from(random[0]) % 3]
    };
    T::read_from_bytes(&Vec::from_iter((0..size_of::<T>() / 4).flat_map(build_word))).ok().unwrap()
}

#[test]
fn a_packed_block_keeps_arbitrary_records_and_yields_no_damaged_output() {
    let transactions: Records<Transaction> = (0..130).map(build_arbitrary).collect();
    let mut receipts: Vec<Receipt> = (200..330).map(build_arbitrary).collect();
    let mut changes: Vec<AccountChange> = (400..530).map(build_arbitrary).collect();
    for index in (0..130).step_by(2) {
        (receipts[index].id, receipts[index].status) = (transactions[index * 7 % 130].body.compute_id(&Hash::ZERO), 0);
        changes[index].id = receipts[index].from;
    }
    let extension = OutputExtension {
        summary: OutputSummary::from_bytes(&[7; 32]),
        hold_changes: (600..603).map(build_arbitrary).collect(),
    };
    let mut finalized = (*Chain::new(1).get_block(1).finalized).clone();
    finalized.outputs = Arc::new(Outputs::with_extension(receipts[..].into(), changes[..].into(), Some(extension)));
    finalized.certificate.value.result = finalized.outputs.build_result(Hash::ZERO);
    let batches = vec![Arc::new(Batch::seal(&Hash::ZERO, &derive_validator_key(0), 0, LaneTip::EMPTY, transactions))];
    let bytes = pack_block(&Hash::ZERO, &finalized, &batches);
    assert_eq!(unpack_block(&Hash::ZERO, &bytes), Some((finalized.clone(), batches.clone())));
    for offset in (0..bytes.len()).step_by(7) {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1 << (offset % 8);
        if let Some((decoded, decoded_batches)) = unpack_block(&Hash::ZERO, &damaged) {
            assert_eq!(
                (&decoded.outputs, decoded_batches[0].get_transactions()),
                (&finalized.outputs, batches[0].get_transactions())
            );
        }
    }
}

#[test]
fn the_filters_find_every_payment_and_exclude_their_runs() {
    let (chain, mut node) = (build_chain(&[2; 1300]), Node::new());
    // Limits runs to 256 heights.
    node.settings.retain_heights = Some(2000);
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=1300);
    node.wait_for_runs(&[&[256; 10][..], &[16]].concat());
    wait_until("the filters are written", || {
        node.list_files("index").iter().all(|path| path.metadata().unwrap().len() > 0)
    });
    let paths = node.list_files("index");
    // Stops the indexer, so that a deleted run stays unindexed.
    ledger.flush_and_stop();
    let receipts = (1..=1300).flat_map(|height| chain.get_receipts(height));
    let (payments, expected): (Vec<_>, Vec<_>) =
        receipts.filter_map(|receipt| Some((receipt.get_decided_payment()?, *receipt))).unzip();
    let records = ledger.find_payments(&payments).unwrap().records;
    assert!(expected.len() > 2000 && records.iter().map(|record| record.result.unwrap().receipt).eq(expected));

    // A search of the deleted run would report damage.
    fs::remove_file(&paths[1]).unwrap();
    let lookup = ledger.find_payments(&[PaymentId { from: 1, ..payments[0] }]).unwrap();
    assert_eq!(
        (lookup.known_from, lookup.records[0].result, ledger.get_statistics().damaged_record_count),
        (1, None, 0)
    );
}

#[test]
fn test_bug_1064_any_read_of_a_damaged_transaction_repairs_the_batch_and_the_block() {
    let chain = build_chain(&[300, 300]);
    let block = chain.get_block(1);
    let hash = block.batches[2].compute_hash();
    type Reader<'a> = &'a dyn Fn(&Ledger) -> bool;
    let readers: [(&str, Reader); 4] = [
        ("read_block_batches", &|ledger| ledger.read_block_batches(1).unwrap().is_some()),
        ("read_batch_chain", &|ledger| ledger.read_batch_chain(1, hash).next().is_some()),
        ("load_batch", &|ledger| ledger.load_batch(&hash).unwrap().is_some()),
        ("read_receipts", &|ledger| ledger.read_receipts(1, 0..u32::MAX).unwrap().is_some()),
    ];
    let mut failed_readers = Vec::new();
    for (name, is_readable) in readers {
        let node = Node::new();
        let ledger = node.open_ledger(&chain);
        node.commit_blocks(&ledger, &chain, 1..=2);
        wait_until("the blocks are indexed", || ledger.get_statistics().unindexed_height_count == 0);
        damage_pattern(&node.list_files("batches")[0], &block.batches[2].get_transactions()[82].signature.0);
        assert!(!is_readable(&ledger), "{name}");
        // As backfill does, supplies only what the ledger lists as missing.
        if ledger.list_history_gaps() == [1..=1] {
            ledger.insert_block(&block.finalized).unwrap();
        }
        if ledger.list_incomplete_heights().contains(&1) {
            ledger.insert_batches(1, &block.batches).unwrap();
        }
        drop(ledger);
        let archive = Archive::open(&node.build_path(""), chain.genesis.compute_chain_id()).unwrap();
        if archive.read_block(1).ok().flatten().as_ref() != Some(&*block.finalized)
            || archive.read_block_batches(1).ok().flatten().as_ref() != Some(&block.batches)
        {
            failed_readers.push(name);
        }
    }
    assert_eq!(failed_readers, [""; 0]);
}

#[test]
fn test_bug_1142_a_batch_whose_commit_finds_it_damaged_is_listed_as_missing() {
    let (chain, mut node) = (build_chain(&[300, 300]), Node::new());
    (node.settings.batch_cache_bytes, node.settings.scrub_interval_ms) = (0, 3_600_000);
    let (ledger, block) = (node.open_ledger(&chain), chain.get_block(1));
    block.batches.iter().for_each(|batch| ledger.store_batch(Arc::clone(batch)));
    ledger.sync_batches(1);
    node.wait_for_event(StorageEvent::BatchesSynced { ordinal: 1 });
    damage_pattern(&node.list_files("batches")[0], &block.batches[2].get_transactions()[82].signature.0);
    node.commit_blocks(&ledger, &chain, 1..=2);
    assert!(ledger.list_incomplete_heights().contains(&1));
    ledger.insert_batches(1, &block.batches).unwrap();
    assert_eq!(ledger.read_block_batches(1).unwrap().as_ref(), Some(&block.batches));
}

#[test]
fn test_bug_1099_a_replaced_record_does_not_restore_a_damaged_block() {
    let (chain, node) = (build_chain(&[300, 300]), Node::new());
    let damage_transaction = |height| {
        damage_pattern(
            &node.list_files("batches")[0],
            &chain.get_block(height).batches[2].get_transactions()[82].signature.0,
        );
    };
    let ledger = node.open_ledger(&chain);
    node.commit_blocks(&ledger, &chain, 1..=2);
    drop(ledger);
    // The damage ends the replay, so both blocks get a second record.
    damage_transaction(1);
    let ledger = node.open_ledger(&chain);
    assert_eq!(ledger.get_height(), 0);
    node.commit_blocks(&ledger, &chain, 1..=2);
    wait_until("the blocks are indexed", || ledger.get_statistics().unindexed_height_count == 0);
    damage_transaction(2);
    assert_eq!(ledger.read_block_batches(2).unwrap(), None);
    assert_eq!(ledger.list_history_gaps(), [2..=2]);
    let archive = Archive::open(&node.build_path(""), chain.genesis.compute_chain_id()).unwrap();
    assert_eq!(archive.list_stored_heights(), [1..=1]);
}
