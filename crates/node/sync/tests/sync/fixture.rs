//! A finalized chain, ledgers that hold it, and a transport to mock peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qledger_registry::{build_header, build_tip};
use qledger_state::testing::{ModelState, build_account, build_receipt};
use qledger_storage::{DataDirectory, Ledger, LedgerOptions, StorageSettings};
use qledger_sync::protocol::{Request, Status, encode_response};
use qledger_sync::{
    Server, SyncOptions, SyncProgress, SyncSettings, SyncedState, Transport, serve_requests, sync_state,
};
use qledger_types::testing::{
    DEFAULT_STAKES, build_certificate, build_genesis, derive_operator_key, derive_validator_key,
};
use qledger_types::{
    AccountChange, Action, Batch, Block, Body, ChainTip, ChainVerifier, Declaration, Evidence, FinalizedBlock, Genesis,
    Hash, Height, LaneCut, LaneTip, Membership, Operation, Outputs, Proposal, PublicKey, Reference, Signable,
    TransactionBody, Value,
};
use tempfile::TempDir;

pub const CHECKPOINT_INTERVAL: Height = 4;
/// The one block that holds evidence.
pub const EVIDENCE_HEIGHT: Height = 3;
/// A chain with this seed never changes its membership.
pub const STATIC_SEED: u64 = 2000;
/// The blocks of a chain with this seed exceed one range.
pub const LARGE_BLOCK_SEED: u64 = 3000;
/// The blocks of a chain with this seed have one receipt, and never change the membership.
pub const SMALL_BLOCK_SEED: u64 = 4000;
/// The blocks of a chain with this seed fill `BUCKET_COUNT` buckets.
pub const MANY_BUCKETS_SEED: u64 = 5000;
pub const BUCKET_COUNT: u64 = 900;
/// Three account chunks.
pub const ACCOUNT_COUNT: u64 = 66_000;
/// With `RECEIPTS_PER_BLOCK`, enough that a ledger writes a checkpoint in every interval.
pub const BLOCK_INTERVAL_MS: u64 = 1000;
const RECEIPTS_PER_BLOCK: u64 = 12_500;
/// Only reached when a test fails.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct ChainEntry {
    pub finalized: Arc<FinalizedBlock>,
    pub tip: Arc<ChainTip>,
    pub batches: Vec<Arc<Batch>>,
}

/// The membership changes at every height that is a multiple of 3 or 8.
pub struct TestChain {
    directory: TempDir,
    pub genesis: Arc<Genesis>,
    pub verifier: Arc<ChainVerifier>,
    /// From height 1 on.
    pub entries: Vec<ChainEntry>,
    ledger_count: AtomicU64,
}

impl TestChain {
    pub fn new(last_height: Height) -> Self {
        Self::with_seed(last_height, 0)
    }

    /// Chains of different seeds share their genesis and their signers, and differ from height 1 on.
    pub fn with_seed(last_height: Height, seed: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut model = ModelState::new((0..ACCOUNT_COUNT).map(build_account).collect());
        let summary = qledger_state::write_genesis(&directory.path().join("genesis"), &model.accounts).unwrap();
        let genesis = Arc::new(build_genesis(&DEFAULT_STAKES, summary.state_root, ACCOUNT_COUNT));
        let verifier = Arc::new(ChainVerifier(genesis.compute_chain_id()));
        let (mut entries, mut tip) = (Vec::new(), Arc::new(genesis.build_tip()));
        for _ in 0..last_height {
            let entry = build_entry(&verifier, &tip, &mut model, seed);
            tip = Arc::clone(&entry.tip);
            entries.push(entry);
        }
        Self { directory, genesis, verifier, entries, ledger_count: AtomicU64::new(0) }
    }

    pub fn get_entry(&self, height: Height) -> &ChainEntry {
        &self.entries[height as usize - 1]
    }

    pub fn build_ledger_options(&self) -> LedgerOptions {
        let path = self.directory.path().join(format!("node-{}", self.ledger_count.fetch_add(1, Ordering::Relaxed)));
        LedgerOptions {
            directory: DataDirectory::open(&path, self.verifier.0).unwrap(),
            genesis: Arc::clone(&self.genesis),
            genesis_checkpoint: Some(self.directory.path().join("genesis")),
            settings: StorageSettings {
                checkpoint_interval: CHECKPOINT_INTERVAL,
                state_thread_count: 1,
                ..Default::default()
            },
            on_event: Arc::new(|_| {}),
        }
    }

    pub async fn open_ledger(&self, height: Height) -> Arc<Ledger> {
        let ledger = Ledger::open(self.build_ledger_options()).unwrap().unwrap();
        self.advance_ledger(&ledger, height, true).await;
        ledger
    }

    /// Commits the blocks up to `last_height`, and waits for each checkpoint.
    pub async fn advance_ledger(&self, ledger: &Ledger, last_height: Height, with_batches: bool) {
        for height in ledger.get_height() + 1..=last_height {
            let entry = self.get_entry(height);
            for batch in entry.batches.iter().filter(|_| with_batches) {
                ledger.store_batch(Arc::clone(batch));
            }
            ledger.queue_commit(Arc::clone(&entry.finalized), Arc::clone(&entry.tip)).unwrap();
            let has_checkpoint =
                || ledger.list_checkpoints().first().is_some_and(|newest| newest.head.tip.height == height);
            wait_until(|| ledger.get_height() == height && (height % CHECKPOINT_INTERVAL != 0 || has_checkpoint()))
                .await;
        }
    }

    pub async fn open_server(&self, height: Height) -> Arc<Server> {
        Arc::new(Server::new(self.open_ledger(height).await))
    }

    /// With short delays. The request timeout stays long, so that a busy machine does not make an honest peer stall.
    pub fn build_sync_options(&self, local_height: Option<Height>) -> SyncOptions {
        SyncOptions {
            transitions: Vec::new(),
            genesis: Arc::clone(&self.genesis),
            verifier: self.verifier.clone(),
            get_local_height: Box::new(move || local_height),
            local_checkpoint: None,
            restart: None,
            download_directory: self.directory.path().to_owned(),
            settings: SyncSettings { discovery_timeout_ms: 30_000, thread_count: 2, ..Default::default() },
        }
    }

    /// Checks that `synced` is this chain at `height`, by opening a ledger on it.
    pub fn install_synced(&self, synced: Option<SyncedState>, height: Height) -> Arc<Ledger> {
        let synced = synced.expect("a checkpoint was downloaded");
        let expected =
            if height == 0 { self.genesis.build_tip() } else { ChainTip::clone(&self.get_entry(height).tip) };
        assert_eq!(synced.tip, expected);
        assert_eq!(synced.transitions.len() as u64, expected.registry.membership.epoch);
        let options = LedgerOptions { genesis_checkpoint: None, ..self.build_ledger_options() };
        let ledger = Ledger::open_snapshot(options, synced).unwrap();
        assert_eq!(ledger.get_state().get_summary().state_root, expected.result.state_root);
        ledger
    }
}

fn build_entry(verifier: &ChainVerifier, parent: &ChainTip, model: &mut ModelState, seed: u64) -> ChainEntry {
    let (chain_id, height, key) = (&verifier.0, parent.height + 1, derive_validator_key(1));
    let (mut lane_tip, mut batches) = (parent.registry.progress.lane_tips[1], Vec::new());
    for amount in 1..=3 {
        let action = Action::Transfer { to: 1, amount };
        let transaction =
            TransactionBody::new(0, key.get_public_key(), action, Reference::ZERO, height).sign(chain_id, &key);
        let batch = Batch::seal(chain_id, &key, 1, lane_tip, [transaction].into_iter().collect());
        lane_tip = LaneTip { sequence: lane_tip.sequence + 1, hash: batch.compute_hash() };
        batches.push(Arc::new(batch));
    }
    let mut body =
        Body { cut: vec![LaneCut { lane: 1, tip: lane_tip }], operations: Vec::new(), transaction_count: None };
    if height.is_multiple_of(3) || height.is_multiple_of(8) {
        let declaration = Declaration { validator: 0, implementation: 0, sequence: height };
        body.operations.push(Operation::Declaration(declaration.sign(chain_id, &derive_operator_key(0))));
    }
    if height == EVIDENCE_HEIGHT {
        let sign_proposal = |byte| {
            let proposal = Proposal { height: 1, round: 0, proposer: 1, block_hash: Hash([byte; 32]) };
            Box::new(proposal.sign(chain_id, &key))
        };
        let evidence = Evidence::DoubleProposal { first: sign_proposal(1), second: sign_proposal(2) };
        body.operations.push(Operation::Evidence(evidence));
    }
    if seed == STATIC_SEED || seed == SMALL_BLOCK_SEED {
        body.operations.clear();
    }
    let build_change = |id: u32| AccountChange { id: id.into(), account: build_account(seed + height) };
    let receipt_count = match seed {
        SMALL_BLOCK_SEED => 1,
        LARGE_BLOCK_SEED => 8 * RECEIPTS_PER_BLOCK,
        _ => RECEIPTS_PER_BLOCK,
    };
    let bucket_count = if seed == MANY_BUCKETS_SEED { BUCKET_COUNT } else { 3 };
    let receipts = (0..receipt_count)
        .map(|index| build_receipt(height + 100 + index % bucket_count, height << 32 | index))
        .collect();
    let outputs = Outputs::new(receipts, [5, 40_000, 65_999].map(build_change).into_iter().collect());
    let result = outputs.build_result(model.apply_outputs(&outputs));
    let (header, registry) = build_header(parent, verifier, 0, height * BLOCK_INTERVAL_MS, &body).unwrap();
    let value = Value { block_hash: header.compute_hash(), result };
    let certificate = build_certificate(chain_id, &parent.registry.membership, height, value);
    let tip = Arc::new(build_tip(&header, result, registry));
    let finalized = FinalizedBlock {
        block: Arc::new(Block { header, body }),
        certificate,
        proposal: None,
        outputs: Arc::new(outputs),
    };
    ChainEntry { finalized: Arc::new(finalized), tip, batches }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    qledger_test_support::poll_async("the condition", TEST_TIMEOUT, async || condition()).await;
}

/// Returns the response, or `None` to stall forever.
pub type Responder = Arc<dyn Fn(Request) -> Option<Vec<u8>> + Send + Sync>;

pub fn build_honest_responder(server: &Arc<Server>) -> Responder {
    let server = Arc::clone(server);
    Arc::new(move |request| Some(server.serve_request(build_peer_key(0), &request.encode_bytes())))
}

/// Passes each payload that `server` finds through `mutate`, which returns `None` to stall.
pub fn build_lying_responder(
    server: &Arc<Server>,
    mutate: impl Fn(Request, Vec<u8>) -> Option<Vec<u8>> + Send + Sync + 'static,
) -> Responder {
    let server = Arc::clone(server);
    Arc::new(move |request| {
        let response = server.serve_request(build_peer_key(0), &request.encode_bytes());
        match request.open_response(&response.clone().into()) {
            Ok(payload) => Some(encode_response(Status::Found, &mutate(request, payload.to_vec())?)),
            Err(_) => Some(response),
        }
    })
}

pub fn build_peer_key(index: u8) -> PublicKey {
    PublicKey([index; 32])
}

#[derive(Default)]
pub struct MockTransport {
    responders: Mutex<BTreeMap<PublicKey, Responder>>,
    /// How long each peer takes to answer a chunk request.
    pub chunk_delays: Mutex<BTreeMap<PublicKey, Duration>>,
    pub block_delays: Mutex<BTreeMap<PublicKey, Duration>>,
    pub batch_delays: Mutex<BTreeMap<PublicKey, Duration>>,
    /// Only the first request of each list.
    pub requests: Mutex<Vec<Request>>,
    pub latest_epoch: AtomicU64,
    pub is_lagging: AtomicBool,
}

impl MockTransport {
    pub fn new(responders: impl IntoIterator<Item = Responder>) -> Arc<Self> {
        let responders = (0..).map(build_peer_key).zip(responders).collect();
        Arc::new(Self { responders: Mutex::new(responders), ..Self::default() })
    }

    pub fn connect_peer(&self, index: u8, responder: Responder) {
        self.responders.lock().insert(build_peer_key(index), responder);
    }

    pub fn connect_validator(&self, validator: u16, responder: Responder) {
        self.responders.lock().insert(derive_validator_key(validator).get_public_key(), responder);
    }

    pub fn disconnect_peer(&self, index: u8) {
        self.responders.lock().remove(&build_peer_key(index));
    }

    pub fn count_chunk_requests(&self) -> usize {
        self.requests.lock().iter().filter(|request| matches!(request, Request::Chunk { .. })).count()
    }
}

impl Transport for MockTransport {
    fn list_peers(&self) -> Vec<PublicKey> {
        self.responders.lock().keys().copied().collect()
    }

    async fn request(&self, peer: PublicKey, bytes: Vec<u8>) -> Result<Bytes, String> {
        // The delay of a list is that of its first request.
        let mut first_request = None;
        serve_requests(&bytes, |bytes| {
            first_request = Request::decode_bytes(bytes).ok();
            None
        });
        let request = first_request.ok_or("the request is malformed")?;
        self.requests.lock().push(request);
        let responder = self.responders.lock().get(&peer).cloned().ok_or("the peer is not connected")?;
        let delay = match request {
            Request::Chunk { .. } => self.chunk_delays.lock().get(&peer).copied(),
            Request::Block { .. } => self.block_delays.lock().get(&peer).copied(),
            Request::Batches { .. } => self.batch_delays.lock().get(&peer).copied(),
            _ => None,
        };
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
        }
        match serve_requests(&bytes, |bytes| responder(Request::decode_bytes(bytes).unwrap())) {
            Some(response) => Ok(response.into()),
            None => std::future::pending().await,
        }
    }

    fn is_lagging_validator(&self) -> bool {
        self.is_lagging.load(Ordering::Relaxed)
    }

    fn update_membership(&self, membership: &Membership) {
        self.latest_epoch.store(membership.epoch, Ordering::Relaxed);
    }
}

pub struct RunningSync {
    pub task: tokio::task::JoinHandle<Option<SyncedState>>,
    progress: tokio::sync::watch::Receiver<SyncProgress>,
}

impl RunningSync {
    pub fn start(transport: &Arc<impl Transport>, options: SyncOptions) -> Self {
        let (sender, progress) = tokio::sync::watch::channel(SyncProgress::default());
        let sync = sync_state(Arc::clone(transport), options, sender);
        Self { task: tokio::spawn(async { sync.await.unwrap() }), progress }
    }

    pub fn get_progress(&self) -> SyncProgress {
        self.progress.borrow().clone()
    }

    pub async fn wait_for_result(&mut self) -> Option<SyncedState> {
        tokio::time::timeout(TEST_TIMEOUT, &mut self.task).await.expect("the sync finished").unwrap()
    }
}
