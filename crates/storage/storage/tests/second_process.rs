//! Another process on the same data directory: it holds the lock, and is killed in the middle of commits.

mod support;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use qledger_storage::{DataDirectory, Ledger, Outcome, StorageError};
use support::{Chain, Node};

const ROOT_VARIABLE: &str = "QLEDGER_STORAGE_TEST_ROOT";
const LAST_HEIGHT: u64 = 300;

/// Prints each published height. Keeps the lock until standard input ends.
fn run_child(root: &Path, node: &Node, chain: &Chain) {
    let ledger = Ledger::open(node.build_options_at(root, chain)).unwrap().unwrap();
    for height in ledger.get_height() + 1..=LAST_HEIGHT {
        node.commit_blocks(&ledger, chain, height..=height);
        eprintln!("{height}");
    }
    eprintln!("{LAST_HEIGHT}");
    assert_eq!(std::io::stdin().lines().count(), 0);
}

#[test]
fn a_second_process_is_refused_and_a_kill_loses_no_published_height() {
    let (chain, mut node) = (Chain::new(LAST_HEIGHT), Node::new());
    node.settings.checkpoint_interval = 1;
    if let Some(root) = std::env::var_os(ROOT_VARIABLE) {
        return run_child(root.as_ref(), &node, &chain);
    }
    for kill_height in [1, 16, 33, 64, 100, 128] {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .arg("--nocapture")
            .env(ROOT_VARIABLE, node.root.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stderr.take().unwrap()).lines();
        let mut heights = lines.map_while(|line| line.unwrap().parse::<u64>().ok());
        let height = heights.find(|height| *height >= kill_height).unwrap();
        let second_open = DataDirectory::open(&node.build_path(""), chain.genesis.compute_chain_id());
        child.kill().unwrap();
        child.wait().unwrap();
        assert!(matches!(second_open, Err(StorageError::Locked { .. })));

        let (height, ledger) = (heights.fold(height, u64::max), node.open_ledger(&chain));
        assert!(ledger.get_height() >= height);
        let outcomes = support::find_transactions(&ledger, &[chain.get_receipts(height)[0].id]);
        assert!(matches!(outcomes[0], Outcome::Executed(located) if located.height == height));
        assert_eq!(ledger.read_block_batches(height).unwrap().as_ref(), Some(&chain.get_block(height).batches));
    }
}
