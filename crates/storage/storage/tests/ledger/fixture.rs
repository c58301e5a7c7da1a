//! The committed data directory of each format version, which every later version must open or migrate.
//!
//! To add the fixture of a new format version, run this test with `QLEDGER_WRITE_FIXTURE` set to a new directory.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use qledger_storage::{DataDirectory, FORMAT_VERSION, Ledger, LedgerOptions, Outcome, RecordedEvidence, StorageEvent};
use qledger_types::{Batch, Genesis, Height, Operation, SigningRecord};

use crate::support::*;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const EVIDENCE_HEIGHT: Height = 6;
const CHECKPOINT_HEIGHT: Height = 16;
const LAST_HEIGHT: Height = 18;

/// One block longer than the fixture.
fn build_chain(version: u32) -> Chain {
    let mut chain = if version >= 4 { Chain::with_bounded_supply() } else { Chain::new(0) };
    (1..EVIDENCE_HEIGHT).for_each(|_| chain.append_block(3, 10, Vec::new()));
    chain.append_block(3, 10, vec![Operation::Evidence(chain.build_evidence(1))]);
    for height in EVIDENCE_HEIGHT + 1..=LAST_HEIGHT + 1 {
        match (version, height) {
            (4.., _) => chain.append_order_block(11),
            (2.., 10 | LAST_HEIGHT) => chain.append_payment_block(210, Vec::new()),
            _ if height > LAST_HEIGHT => chain.append_payment_block(9, Vec::new()),
            _ => chain.append_block(3, 10, Vec::new()),
        }
    }
    chain
}

fn build_signing_record() -> SigningRecord {
    SigningRecord { height: LAST_HEIGHT + 1, round: 2, abstain_through: 2, ..SigningRecord::default() }
}

fn build_pending_batch(chain: &Chain) -> Arc<Batch> {
    build_batch(1, chain.tip.registry.progress.lane_tips[1], 2)
}

fn write_fixture(chain: &Chain, destination: &Path) {
    let mut node = Node::new();
    node.settings.checkpoint_interval = 1;
    let options = node.build_options(chain);
    let ledger = Ledger::open(options.clone()).unwrap().unwrap();
    node.commit_through_checkpoint(&ledger, chain, CHECKPOINT_HEIGHT);
    node.commit_blocks(&ledger, chain, CHECKPOINT_HEIGHT + 1..=LAST_HEIGHT);
    ledger.store_batch(build_pending_batch(chain));
    ledger.sync_batches(1);
    node.wait_for_event(StorageEvent::BatchesSynced { ordinal: 1 });
    options.directory.open_signing_record().unwrap().0.write_value(&build_signing_record()).unwrap();
    options
        .directory
        .open_operations()
        .unwrap()
        .0
        .write_value(&vec![Operation::Evidence(chain.build_evidence(2))])
        .unwrap();
    ledger.flush_and_stop();
    copy_directory(&node.build_path(""), destination);
}

#[test]
fn each_fixture_opens_whole_and_accepts_the_next_block() {
    if let Some(destination) = std::env::var_os("QLEDGER_WRITE_FIXTURE") {
        write_fixture(&build_chain(FORMAT_VERSION), destination.as_ref());
    }
    (1..=FORMAT_VERSION).for_each(check_fixture);
}

fn check_fixture(version: u32) {
    let (chain, node) = (build_chain(version), Node::new());
    copy_directory(format!("{FIXTURE_DIRECTORY}/version-{version}").as_ref(), &node.build_path(""));
    let index_files = node.list_files("index");
    let options = LedgerOptions { genesis_checkpoint: None, ..node.build_options(&chain) };
    assert_eq!(options.directory.open_signing_record().unwrap().1, Some(build_signing_record()));
    let operations = options.directory.open_operations().unwrap().1;
    assert_eq!(operations, Some(vec![Operation::Evidence(chain.build_evidence(2))]));

    let ledger = Ledger::open(options).unwrap().unwrap();
    assert_eq!(ledger.get_head().tip, chain.get_block(LAST_HEIGHT).tip);
    assert_eq!(ledger.list_unfinalized_batches().unwrap(), [build_pending_batch(&chain).get_header().content]);
    let evidence = RecordedEvidence { height: EVIDENCE_HEIGHT, evidence: chain.build_evidence(1) };
    assert_eq!(ledger.list_evidence(), [evidence]);
    assert_eq!(ledger.list_transitions(0, 9).unwrap()[0].membership, *chain.tip.registry.membership);
    for height in 1..=LAST_HEIGHT {
        let expected = chain.get_block(height);
        assert_eq!(ledger.get_block(height).unwrap().as_ref(), Some(&expected.finalized));
        assert_eq!(ledger.read_block_batches(height).unwrap().as_ref(), Some(&expected.batches));
        for receipt in chain.get_receipts(height) {
            let outcomes = find_transactions(&ledger, &[receipt.id]);
            assert!(matches!(outcomes[0], Outcome::Executed(located) if located.height == height));
        }
    }
    if version >= 4 {
        orders::check_orders(&ledger, &chain);
    }
    let statistics = ledger.get_statistics();
    assert_eq!((statistics.checkpoint_height, statistics.damaged_record_count), (CHECKPOINT_HEIGHT, 0));
    assert!(
        !index_files.is_empty() && index_files.iter().all(|path| path.exists() == (version >= 2)),
        "only outdated runs are rebuilt"
    );
    assert_eq!(fs::read(node.build_path("format")).unwrap()[8..12], FORMAT_VERSION.to_le_bytes());
    node.commit_blocks(&ledger, &chain, LAST_HEIGHT + 1..=LAST_HEIGHT + 1);
    assert_eq!(ledger.get_state().get_summary().state_root, chain.tip.result.state_root);
}

/// A devnet node of that release wrote the directory. It has a transfer and a hold on each side of its whole checkpoint
/// of rule version 2 at height 48.
#[test]
fn a_whole_checkpoint_of_release_d329190_becomes_the_base_of_incremental_ones() {
    let (directory, mut node) = (Path::new(FIXTURE_DIRECTORY).join("release-d329190"), Node::new());
    let genesis: Genesis = serde_json::from_slice(&fs::read(directory.join("genesis.json")).unwrap()).unwrap();
    copy_directory(&directory.join("data"), &node.build_path(""));
    node.settings.checkpoint_interval = 1;
    // The first replay writes the checkpoint from which the second starts.
    for expected_heights in [&[64, 48][..], &[64]] {
        let directory = DataDirectory::open(&node.build_path(""), genesis.compute_chain_id()).unwrap();
        let options = node.build_options_with(directory, &Chain::new(0));
        let options = LedgerOptions { genesis: genesis.clone().into(), genesis_checkpoint: None, ..options };
        let ledger = Ledger::open(options).unwrap().unwrap();
        let heights = Vec::from_iter(ledger.list_checkpoints().iter().map(|served| served.head.tip.height));
        assert_eq!((heights.as_slice(), ledger.get_statistics().damaged_record_count), (expected_heights, 0));
        assert!((1..=81).all(|height| ledger.get_block(height).unwrap().is_some()));
        let read_amounts = |id| {
            let read = ledger.read_account(id, false).unwrap().0;
            (read.account.unwrap().balance.get(), read.held)
        };
        assert_eq!([1, 3, 4].map(read_amounts), [(1_000_000_200, 0), (999_999_893, 7), (999_999_893, 7)]);
    }
}
