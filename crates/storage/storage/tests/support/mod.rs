//! A deterministic chain, and a node's storage in a temporary directory.
#![allow(dead_code, reason = "each test binary uses a part")]

pub mod order_model;
pub mod orders;
pub mod payments;

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use qledger_state::testing::{ModelState, build_account};
use qledger_storage::{DataDirectory, Ledger, LedgerOptions, Outcome, Snapshot, StorageEvent, StorageSettings};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_validator_key};
use qledger_types::*;
use zerocopy::FromZeros;

pub const ACCOUNT_COUNT: u32 = 16;
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub fn build_id(expiry: Height, seed: u64) -> TransactionId {
    let mut id = TransactionId(Hash::from_value(HashTag::Transaction, &seed).0);
    id.0[..8].copy_from_slice(&expiry.to_be_bytes());
    id
}

pub fn build_batch(lane: ValidatorId, parent: LaneTip, transaction_count: usize) -> Arc<Batch> {
    let mut transaction = Transaction::new_zeroed();
    transaction.body.amount = parent.sequence.into();
    let transactions = vec![transaction; transaction_count].as_slice().into();
    Arc::new(Batch::seal(&Hash::ZERO, &derive_validator_key(lane), lane, parent, transactions))
}

pub fn get_lane_tip(batch: &Batch) -> LaneTip {
    LaneTip { sequence: batch.get_header().sequence, hash: batch.compute_hash() }
}

/// Batches of lane 1, which no block of a [`Chain`] finalizes.
pub fn build_lane(batch_count: usize) -> Vec<Arc<Batch>> {
    let first = build_batch(1, LaneTip::EMPTY, 400);
    let batches = std::iter::successors(Some(first), |parent| Some(build_batch(1, get_lane_tip(parent), 30)));
    batches.take(batch_count).collect()
}

pub struct TestBlock {
    pub finalized: Arc<FinalizedBlock>,
    pub tip: Arc<ChainTip>,
    pub batches: Vec<Arc<Batch>>,
}

pub struct Chain {
    pub genesis: Arc<Genesis>,
    pub genesis_state: ModelState,
    pub state: ModelState,
    pub tip: Arc<ChainTip>,
    /// A new block's time is its height plus this.
    pub time_offset_ms: u64,
    /// Replaces `state` from the first block of version 4 on.
    pub order_model: Option<order_model::OrderModel>,
    blocks: Vec<TestBlock>,
}

impl Chain {
    /// Every block has three receipts. Every fourth has two batches in each of two lanes.
    pub fn new(height: Height) -> Self {
        let mut chain = Self::from_account(build_account(0));
        (0..height).for_each(|_| chain.append_block(3, 10, Vec::new()));
        chain
    }

    /// Every account of its genesis equals `account`.
    fn from_account(account: Account) -> Self {
        Self::from_accounts(vec![account; ACCOUNT_COUNT as usize])
    }

    pub fn from_accounts(accounts: Vec<Account>) -> Self {
        let state = ModelState::new(accounts);
        let genesis = Arc::new(build_genesis(&DEFAULT_STAKES, state.compute_root(), state.accounts.len() as u64));
        let tip = Arc::new(genesis.build_tip());
        Self {
            genesis,
            genesis_state: state.clone(),
            state,
            tip,
            time_offset_ms: 0,
            order_model: None,
            blocks: Vec::new(),
        }
    }

    pub fn get_block(&self, height: Height) -> &TestBlock {
        &self.blocks[height as usize - 1]
    }

    pub fn get_receipts(&self, height: Height) -> &[Receipt] {
        self.get_block(height).finalized.outputs.get_receipts()
    }

    /// Account 0 pays the others in turn. Every fifth transfer is rejected.
    fn build_outputs(&self, receipt_count: u64, lifetime: u64) -> Outputs {
        let (height, mut accounts) = (self.tip.height + 1, self.state.accounts.clone());
        let receipts = (0..receipt_count).map(|index| {
            let (seed, mut receipt) = (height * 1_000_003 + index, Receipt::new_zeroed());
            let to = 1 + seed as usize % (accounts.len() - 1);
            (receipt.id, receipt.to) = (build_id(height + lifetime, seed), (to as u32).into());
            if seed % 5 == 0 {
                receipt.status = 7;
            } else {
                [0, to].into_iter().for_each(|id| accounts[id].entry_count = accounts[id].entry_count + 1);
                (receipt.from_entry_count, receipt.to_entry_count) =
                    (accounts[0].entry_count.into(), accounts[to].entry_count.into());
            }
            receipt
        });
        let receipts = receipts.collect();
        Outputs::new(
            receipts,
            (0..).zip(accounts).map(|(id, account)| AccountChange { id: u32::into(id), account }).collect(),
        )
    }

    pub fn append_block(&mut self, receipt_count: u64, lifetime: u64, operations: Vec<Operation>) {
        let (height, mut body, mut batches) =
            (self.tip.height + 1, Body { cut: Vec::new(), operations, transaction_count: None }, Vec::new());
        for lane in [0, 2].into_iter().filter(|_| height % 4 == 1) {
            let mut tip = self.tip.registry.progress.lane_tips[usize::from(lane)];
            for transaction_count in [1, 30] {
                let batch = build_batch(lane, tip, transaction_count);
                tip = get_lane_tip(&batch);
                batches.push(batch);
            }
            body.cut.push(LaneCut { lane, tip });
        }
        self.append_outputs(body, batches, self.build_outputs(receipt_count, lifetime));
    }

    /// Appends a block without receipts.
    pub fn append_changes(&mut self, changes: Records<AccountChange>) {
        let body = Body { cut: Vec::new(), operations: Vec::new(), transaction_count: None };
        self.append_outputs(body, Vec::new(), Outputs::new(Records::default(), changes));
    }

    fn append_outputs(&mut self, body: Body, batches: Vec<Arc<Batch>>, outputs: Outputs) {
        let state_root = self.state.apply_outputs(&outputs);
        self.append_result(body, batches, outputs, state_root);
    }

    fn append_result(&mut self, body: Body, batches: Vec<Arc<Batch>>, outputs: Outputs, state_root: Hash) {
        let (height, outputs) = (self.tip.height + 1, Arc::new(outputs));
        let verifier = ChainVerifier(self.genesis.compute_chain_id());
        let (header, registry) =
            qledger_registry::build_header(&self.tip, &verifier, 0, height + self.time_offset_ms, &body).unwrap();
        let value = Value { block_hash: header.compute_hash(), result: outputs.build_result(state_root) };
        // Storage verifies no signature.
        let certificate = Certificate { height, round: 0, phase: Phase::Precommit, value, endorsements: Vec::new() };
        self.tip = Arc::new(qledger_registry::build_tip(&header, value.result, registry));
        let finalized =
            FinalizedBlock { block: Arc::new(Block { header, body }), certificate, proposal: None, outputs };
        self.blocks.push(TestBlock { finalized: Arc::new(finalized), tip: Arc::clone(&self.tip), batches });
    }

    pub fn build_evidence(&self, proposer: ValidatorId) -> Evidence {
        let sign_proposal = |byte| {
            let proposal = Proposal { height: 1, round: 0, proposer, block_hash: Hash([byte; 32]) };
            Box::new(proposal.sign(&self.genesis.compute_chain_id(), &derive_validator_key(proposer)))
        };
        Evidence::DoubleProposal { first: sign_proposal(1), second: sign_proposal(2) }
    }

    /// A snapshot of the chain's tip.
    pub fn write_snapshot(&self, options: &LedgerOptions) -> Snapshot {
        let path = options.directory.get_download_directory().join("snapshot");
        let checkpoint =
            self.order_model.as_ref().map_or_else(|| self.state.encode_checkpoint(), |model| model.encode_checkpoint());
        fs::write(&path, checkpoint).unwrap();
        let FinalizedBlock { block, certificate, .. } = &*self.get_block(self.tip.height).finalized;
        let certified = Some(CertifiedHeader { header: block.header.clone(), certificate: certificate.clone() });
        Snapshot { path, tip: (*self.tip).clone(), certified, transitions: Vec::new() }
    }
}

pub struct Node {
    pub root: tempfile::TempDir,
    pub settings: StorageSettings,
    pub events: mpsc::Receiver<StorageEvent>,
    sender: mpsc::Sender<StorageEvent>,
}

impl Node {
    pub fn new() -> Self {
        let (sender, events) = mpsc::channel();
        // Without a scrub, a test decides which read finds its damage.
        let settings = StorageSettings {
            block_cache_bytes: 0,
            scrub_interval_ms: u32::MAX.into(),
            state_thread_count: 1,
            ..StorageSettings::default()
        };
        Self { root: tempfile::tempdir().unwrap(), settings, events, sender }
    }

    pub fn build_path(&self, relative_path: &str) -> PathBuf {
        self.root.path().join("data").join(relative_path)
    }

    pub fn build_options_at(&self, root: &Path, chain: &Chain) -> LedgerOptions {
        let directory = DataDirectory::open(&root.join("data"), chain.genesis.compute_chain_id()).unwrap();
        self.build_options_with(directory, chain)
    }

    /// The genesis checkpoint is beside `directory`.
    pub fn build_options_with(&self, directory: Arc<DataDirectory>, chain: &Chain) -> LedgerOptions {
        let (genesis_path, sender) = (directory.get_path().with_file_name("genesis.state"), self.sender.clone());
        if !genesis_path.exists() {
            fs::write(&genesis_path, chain.genesis_state.encode_checkpoint()).unwrap();
        }
        LedgerOptions {
            directory,
            genesis: Arc::clone(&chain.genesis),
            genesis_checkpoint: Some(genesis_path),
            settings: self.settings.clone(),
            on_event: Arc::new(move |event| _ = sender.send(event)),
        }
    }

    pub fn build_options(&self, chain: &Chain) -> LedgerOptions {
        self.build_options_at(self.root.path(), chain)
    }

    pub fn open_ledger(&self, chain: &Chain) -> Arc<Ledger> {
        Ledger::open(self.build_options(chain)).unwrap().unwrap()
    }

    pub fn wait_for_event(&self, expected: StorageEvent) {
        loop {
            match self.events.recv_timeout(TIMEOUT).unwrap() {
                event if event == expected => return,
                StorageEvent::Failed(error) => panic!("storage failed before {expected:?}: {error}"),
                _ => {}
            }
        }
    }

    /// Stores the batches, commits the blocks, and waits until they are published and indexed.
    pub fn commit_blocks(&self, ledger: &Ledger, chain: &Chain, heights: RangeInclusive<Height>) {
        for block in heights.clone().map(|height| chain.get_block(height)) {
            block.batches.iter().for_each(|batch| ledger.store_batch(Arc::clone(batch)));
            ledger.queue_commit(Arc::clone(&block.finalized), Arc::clone(&block.tip)).unwrap();
        }
        self.wait_for_event(StorageEvent::Committed { height: *heights.end() });
        wait_for_index(ledger);
    }

    /// Waits for each checkpoint of an idle chain, because one that falls due during another is skipped.
    pub fn commit_through_checkpoint(&self, ledger: &Ledger, chain: &Chain, last_height: Height) {
        let period = 16 * self.settings.checkpoint_interval;
        while ledger.get_height() < last_height {
            let height = (ledger.get_height() + 1).next_multiple_of(period).min(last_height);
            self.commit_blocks(ledger, chain, ledger.get_height() + 1..=height);
            wait_until("the checkpoint is written", || ledger.get_statistics().checkpoint_height == height);
        }
    }

    /// Waits until the index files, in name order, span `expected_spans` heights.
    pub fn wait_for_runs(&self, expected_spans: &[u64]) {
        let parse_span = |path: &PathBuf| {
            let name = path.file_name()?.to_str().filter(|name| !name.ends_with(".tmp"))?;
            name.split('-').nth(1)?.parse().ok()
        };
        wait_until("the runs are merged", || {
            self.list_files("index").iter().map(parse_span).eq(expected_spans.iter().copied().map(Some))
        });
    }

    pub fn list_files(&self, relative_path: &str) -> Vec<PathBuf> {
        let mut paths: Vec<_> =
            fs::read_dir(self.build_path(relative_path)).unwrap().map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }
}

pub fn wait_until(description: &str, condition: impl FnMut() -> bool) {
    qledger_test_support::poll_blocking(description, TIMEOUT, condition);
}

pub fn find_transactions(ledger: &Ledger, ids: &[TransactionId]) -> Vec<Outcome> {
    ids.iter().map(|id| ledger.find_transaction(id).unwrap().1).collect()
}

pub fn wait_for_index(ledger: &Ledger) {
    wait_until("every height is indexed", || ledger.get_statistics().unindexed_height_count == 0);
}

pub fn flip_bit(path: &Path, offset: usize) {
    use std::os::unix::fs::FileExt;
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << (offset % 8)], offset as u64).unwrap();
}

/// Flips a bit in the last occurrence of `pattern`.
pub fn damage_pattern(path: &Path, pattern: &[u8]) {
    flip_bit(path, memchr::memmem::rfind(&fs::read(path).unwrap(), pattern).unwrap());
}

pub fn truncate_file(path: &Path, removed_byte_count: u64) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() - removed_byte_count).unwrap();
}

pub fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &destination.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
        }
    }
}
