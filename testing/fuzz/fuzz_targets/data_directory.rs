//! Damages the batch log, the block log and the other stored files. Data may be lost, but no read may be wrong.
#![no_main]

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use qledger_fuzz::mutation::{Mutation, apply_mutations};
use qledger_fuzz::storage_fixture::{Chain, Node};
use qledger_storage::{Archive, Ledger, Outcome};
use qledger_types::{Height, Operation};

const CHECKPOINT_HEIGHT: Height = 16;
const COMMITTED_HEIGHT: Height = 20;

/// Its last block is not committed, so that block's batches stay unfinalized.
static CHAIN: LazyLock<Chain> = LazyLock::new(|| {
    let mut chain = Chain::new(COMMITTED_HEIGHT - 1);
    chain.append_block(3, 10, vec![Operation::Evidence(chain.build_evidence(1))]);
    chain.append_block(3, 10, Vec::new());
    chain
});

/// The relative path and content of each file of an intact data directory.
static FILES: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let mut node = Node::new();
    node.settings.checkpoint_interval = 1;
    node.settings.batch_segment_bytes = 16 << 10;
    let ledger = node.open_ledger(&CHAIN);
    node.commit_through_checkpoint(&ledger, &CHAIN, CHECKPOINT_HEIGHT);
    node.commit_blocks(&ledger, &CHAIN, CHECKPOINT_HEIGHT + 1..=COMMITTED_HEIGHT);
    CHAIN.get_block(COMMITTED_HEIGHT + 1).batches.iter().for_each(|batch| ledger.store_batch(batch.clone()));
    ledger.flush_and_stop();
    let root = node.build_path("");
    let read_file = |path: PathBuf| (path.strip_prefix(&root).unwrap().to_owned(), fs::read(&path).unwrap());
    // `format` sorts first and is never mutated, because damage to it refuses the whole directory.
    let mut files = Vec::from_iter(list_files(&root).into_iter().map(read_file));
    files.sort_by_key(|(path, _)| (path != Path::new("format"), path.clone()));
    files
});

fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

fn check_ledger(ledger: &Ledger) {
    assert_eq!(ledger.get_head().tip.height, ledger.get_height());
    for header in ledger.list_unfinalized_batches().unwrap() {
        let batch = ledger.load_batch(&header.compute_hash()).unwrap();
        assert!(batch.is_none_or(|batch| batch.get_header().content == header));
    }
    for height in 1..=ledger.get_height() {
        let expected = CHAIN.get_block(height);
        assert!(height < ledger.get_height() || ledger.get_head().tip == expected.tip);
        assert!(ledger.get_block(height).unwrap().is_none_or(|block| block == expected.finalized));
        let receipts = CHAIN.get_receipts(height);
        assert!(ledger.read_receipts(height, 0..3).unwrap().is_none_or(|stored| stored == receipts));
        match ledger.find_transaction(&receipts[0].id).unwrap().1 {
            Outcome::Unknown if ledger.get_block(height).unwrap().is_none() => {}
            Outcome::Executed(located) => assert_eq!((located.height, located.receipt), (height, receipts[0])),
            outcome => panic!("a receipt of height {height} reads as {outcome:?}"),
        }
    }
}

libfuzzer_sys::fuzz_target!(|damage: Vec<(u8, Option<Mutation>)>| {
    let node = Node::new();
    for (index, (relative_path, original)) in FILES.iter().enumerate() {
        let selected = damage.iter().filter(|(selector, _)| usize::from(*selector) % (FILES.len() - 1) + 1 == index);
        // `None` deletes the file.
        let Some(mutations) = selected.map(|(_, mutation)| mutation.clone()).collect::<Option<Vec<_>>>() else {
            continue;
        };
        let path = node.root.path().join("data").join(relative_path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, apply_mutations(original, &mutations)).unwrap();
    }
    let options = node.build_options(&CHAIN);
    let archive = Archive::open(&node.build_path(""), CHAIN.genesis.compute_chain_id()).unwrap();
    for (height, expected) in (1..=COMMITTED_HEIGHT).map(|height| (height, CHAIN.get_block(height))) {
        assert!(archive.read_block(height).unwrap().is_none_or(|block| block == *expected.finalized));
        assert!(archive.read_block_batches(height).ok().flatten().is_none_or(|batches| batches == expected.batches));
    }
    // `None` means that the node needs a state sync.
    match Ledger::open(options).unwrap() {
        Some(ledger) => {
            assert!(!damage.is_empty() || ledger.get_height() == COMMITTED_HEIGHT);
            check_ledger(&ledger);
        }
        None => assert!(!damage.is_empty(), "an intact directory is refused"),
    }
});
