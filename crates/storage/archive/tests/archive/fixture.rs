//! A chain of unique payments, and a ledger that has committed it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use qledger_archive::{ArchiveConfig, ArchivedHistory, Certification, Uploader};
use qledger_storage::{Ledger, LocatedReceipt, Outcome, StorageError};
use qledger_types::{Height, PaymentId, ReceiptScheme, ReceiptTree, TransactionId};

use crate::support::*;

pub const LAST_HEIGHT: Height = 320;
/// The first height after the two complete volumes.
pub const KEPT_HEIGHT: Height = 257;

pub static CHAIN: LazyLock<Chain> = LazyLock::new(|| build_chain(LAST_HEIGHT));

pub fn build_chain(last_height: Height) -> Chain {
    let mut chain = Chain::new(0);
    for height in 1..=last_height as usize {
        match [0, 3, 40][height % 3] {
            0 => chain.append_block(0, 10, Vec::new()),
            receipt_count => chain.append_payment_block(receipt_count, Vec::new()),
        }
    }
    chain
}

pub fn list_receipts() -> impl Iterator<Item = LocatedReceipt> {
    (1..=LAST_HEIGHT).flat_map(|height| {
        (0..).zip(CHAIN.get_receipts(height)).map(move |(index, &receipt)| LocatedReceipt { height, index, receipt })
    })
}

pub fn find_payment(height: Height) -> PaymentId {
    CHAIN.get_receipts(height).iter().find_map(|receipt| receipt.get_decided_payment()).unwrap()
}

pub fn find_outcome(view: &Ledger, id: &TransactionId) -> Result<Outcome, StorageError> {
    view.find_transaction(id).map(|(_, outcome)| outcome)
}

pub fn list_objects(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { list_objects(&path) } else { vec![path] }).collect();
    paths.sort();
    paths
}

pub struct Fixture {
    pub uploader: Uploader,
    pub view: Arc<Ledger>,
    pub ledger: Arc<Ledger>,
    pub archive: Arc<ArchivedHistory>,
    pub config: ArchiveConfig,
    pub node: Node,
}

pub fn build_node() -> (Node, ArchiveConfig) {
    let mut node = Node::new();
    (node.settings.checkpoint_interval, node.settings.batch_segment_bytes) = (2, 32 << 10);
    let directory = node.root.path().join("archive");
    fs::create_dir(&directory).unwrap();
    let directory = Some(directory);
    let defaults = ArchiveConfig::default();
    (
        node,
        ArchiveConfig { directory, local_seconds: 0, volume_heights: 128, checkpoint_interval_seconds: 0, ..defaults },
    )
}

/// The certificates of a [`Chain`] have no signatures, so only hashes link its blocks.
pub fn build_uploader(archive: &Arc<ArchivedHistory>, ledger: &Arc<Ledger>, needs_whole_history: bool) -> Uploader {
    Uploader::new(archive, ledger, needs_whole_history, Box::new(|_, _| Ok(Certification::Ambiguous)))
}

impl Fixture {
    /// Has uploaded nothing yet.
    pub fn create(edit_config: impl FnOnce(&mut ArchiveConfig)) -> Self {
        let (node, mut config) = build_node();
        edit_config(&mut config);
        let fixture = Self::attach_ledger(node.open_ledger(&CHAIN), node, config);
        fixture.node.commit_through_checkpoint(&fixture.ledger, &CHAIN, LAST_HEIGHT);
        fixture
    }

    pub fn create_pruned() -> Self {
        let mut fixture = Self::create(|_| {});
        fixture.prune_history();
        fixture
    }

    pub fn attach_ledger(ledger: Arc<Ledger>, node: Node, config: ArchiveConfig) -> Self {
        let archive = ArchivedHistory::open(&config, ledger.get_chain_id(), &node.build_path("")).unwrap();
        let (view, uploader) = (ledger.attach_archive(archive.clone()), build_uploader(&archive, &ledger, false));
        wait_for_index(&ledger);
        Self { uploader, view, ledger, archive, config, node }
    }

    pub fn restart_node(self) -> Self {
        let Self { view, ledger, config, node, .. } = self;
        drop((view, ledger));
        Self::attach_ledger(node.open_ledger(&CHAIN), node, config)
    }

    pub fn get_directory(&self) -> PathBuf {
        self.config.directory.clone().unwrap()
    }

    pub fn list_objects(&self, kind: &str) -> Vec<PathBuf> {
        list_objects(&self.get_directory().join(format!("{}/v1/{kind}", self.ledger.get_chain_id())))
    }

    /// Lets the uploader skip every missing block and batch, and release the volumes above them.
    pub fn abandon_missing_history(&mut self) {
        (self.uploader.backfill_timeout, self.uploader.first_required_height) = (Some(Duration::ZERO), LAST_HEIGHT);
    }

    pub fn upload_history(&mut self) {
        while self.uploader.run_step().unwrap() {}
    }

    pub fn prune_history(&mut self) {
        self.upload_history();
        wait_until("both volumes are pruned", || self.ledger.get_oldest_height() == Some(KEPT_HEIGHT));
    }

    /// Panics on a wrong answer.
    pub fn check_history(&self) -> Result<(), StorageError> {
        let view = &self.view;
        for height in 1..=LAST_HEIGHT {
            let (expected, receipts) = (CHAIN.get_block(height), CHAIN.get_receipts(height));
            assert_eq!(view.get_block(height)?.as_ref(), Some(&expected.finalized));
            assert_eq!(view.get_block_summary(height)?.unwrap().block, expected.finalized.block);
            assert_eq!(view.read_block_batches(height)?.as_ref(), Some(&expected.batches));
            assert_eq!(view.read_salted_receipts(height)?, Some((ReceiptScheme::Grouped, receipts.to_vec())));
            assert_eq!(
                view.prove_receipt(height, 1)?,
                ReceiptTree::new(ReceiptScheme::Grouped, receipts).build_proof(receipts, 1)
            );
        }
        for located in list_receipts() {
            assert_eq!(find_outcome(view, &located.receipt.id)?, Outcome::Executed(located));
        }
        assert_eq!(find_outcome(view, &build_id(20, 1))?, Outcome::Expired);
        for account in 0..=ACCOUNT_COUNT {
            let mut entries = Vec::new();
            while let page @ [_, ..] = &view.read_statement(account, entries.len() as u64 + 1, 333)?.entries[..] {
                entries.extend(page.iter().map(|entry| entry.located));
            }
            let expected = list_receipts().filter(|located| located.receipt.find_entry(account).is_some());
            assert_eq!(entries, expected.collect::<Vec<_>>());
        }
        assert_eq!((view.get_oldest_height(), view.list_history_gaps()), (Some(1), Vec::new()));
        if self.check_payments() == 1 { Ok(()) } else { Err(StorageError::ArchiveUnavailable) }
    }

    /// Looks up every payment, and returns `known_from`. Panics if a result from that height on is absent.
    pub fn check_payments(&self) -> Height {
        let (payments, expected): (Vec<_>, Vec<_>) =
            list_receipts().filter_map(|located| Some((located.receipt.get_decided_payment()?, located))).unzip();
        assert!(payments.len() > 3000);
        let lookup = self.view.find_payments(&payments).unwrap();
        for (record, expected) in lookup.records.iter().zip(expected) {
            assert!(record.result.map_or(expected.height < lookup.known_from, |result| result == expected));
        }
        lookup.known_from
    }
}
