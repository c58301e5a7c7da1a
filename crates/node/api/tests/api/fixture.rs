//! A node without consensus: a test decides when a block is finalized and what it holds.

#[path = "clock.rs"]
pub mod clock;
#[path = "../../../../storage/storage/tests/support/order_model.rs"]
mod order_model;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use qledger_api::{ApiConfig, ApiServer, BoxFuture, Limits, NodeHandle, SyncProgress};
use qledger_client::{Client, ClientError, ClientOptions, ConnectionOptions, RawClient, StateLocation};
use qledger_registry::{build_header, build_tip};
use qledger_replica::{NodeState, ReplicaStatus, VoteSummary};
use qledger_schema::{ErrorCode, Outcome};
use qledger_state::StateError;
use qledger_state::testing::ModelState;
use qledger_storage::{DataDirectory, Ledger, LedgerOptions, Snapshot, StorageSettings};
use qledger_types::testing::{DEFAULT_STAKES, build_certificate, build_genesis};
use qledger_types::*;
use tempfile::TempDir;

use self::order_model::OrderModel;

pub const ACCOUNT_COUNT: u32 = 20;
pub const INITIAL_BALANCE: u64 = 1 << 58;
pub const LONG_WAIT: Duration = Duration::from_secs(30);

pub const LIFETIME_MS: u64 = 1_024_000;
/// Block `h` has this time plus `h` seconds, unless one of its bodies needs a later one. Its floor is always
/// [`compute_floor_ms`].
pub static START_MS: LazyLock<u64> = LazyLock::new(|| UNIX_EPOCH.elapsed().unwrap().as_secs() * 1000);

pub fn compute_floor_ms(height: Height) -> u64 {
    *START_MS + height * 1000 - LIFETIME_MS
}

/// The creation time of an order that blocks up to `expiry` can execute, and whose key that block seals.
pub fn compute_created_ms(expiry: Height) -> u64 {
    compute_floor_ms(expiry) - 1
}

pub fn build_rules() -> Rules {
    Rules { max_lifetime_ms: LIFETIME_MS as u32, ..Rules::default() }
}

pub fn derive_key(id: AccountId) -> SecretKey {
    SecretKey::from_seed(&[id as u8; 32])
}

pub fn get_code<T: std::fmt::Debug>(result: Result<T, ClientError>) -> ErrorCode {
    let error = result.unwrap_err();
    error.get_code().unwrap_or_else(|| panic!("expected an API error, got {error}"))
}

pub async fn wait_until(condition: impl AsyncFnMut() -> bool) {
    qledger_test_support::poll_async("the condition", LONG_WAIT, condition).await;
}

pub struct TestNode {
    pub genesis: Arc<Genesis>,
    pub chain_id: Hash,
    pub ledger: Arc<Ledger>,
    /// After this many calls `get_ledger` returns `None`, as when a state sync starts.
    pub remaining_ledger_calls: AtomicU64,
    /// Each `get_ledger` call first finalizes a block, so that two calls never see the same height.
    pub advances_on_ledger_calls: AtomicBool,
    pub intake: Mutex<Vec<Transaction>>,
    pub is_intake_open: AtomicBool,
    pub is_fetching_history: AtomicBool,
    /// The benchmark turns it off, to time the API alone.
    pub verifies_signatures: AtomicBool,
    pub verified_count: AtomicU64,
    /// The transactions passed to `find_invalid_signatures`.
    pub searched_count: AtomicU64,
    /// Holding it stalls every verification, and reports a verification backlog.
    pub verification_lock: Arc<tokio::sync::RwLock<()>>,
    /// Holding it stalls every search for invalid signatures.
    pub search_lock: Arc<tokio::sync::Mutex<()>>,
    pub barrier_result: Mutex<Result<Height, String>>,
    /// The validators from this one on sign each read certificate.
    pub first_read_signer: AtomicU64,
    pub failure: Mutex<Option<String>>,
    status: Mutex<Arc<ReplicaStatus>>,
    pub model: Mutex<OrderModel>,
    /// Is added to the time and the floor of each later block.
    pub time_offset_ms: AtomicU64,
    reference_count: AtomicU64,
    pub directory: TempDir,
}

impl NodeHandle for TestNode {
    fn get_replica_status(&self) -> Option<Arc<ReplicaStatus>> {
        Some(Arc::clone(&self.status.lock()))
    }

    fn get_status_age(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    fn has_peer(&self) -> bool {
        true
    }

    fn is_fetching_history(&self) -> bool {
        self.is_fetching_history.load(Ordering::SeqCst)
    }

    fn list_observers(&self) -> Vec<qledger_types::PublicKey> {
        Vec::new()
    }

    fn list_keys(&self) -> (qledger_types::PublicKey, Vec<qledger_types::PublicKey>) {
        (qledger_types::PublicKey::ZERO, Vec::new())
    }

    fn find_restart(&self, _: u64) -> qledger_storage::Result<Option<qledger_types::RestartNotice>> {
        Ok(None)
    }

    fn get_sync_progress(&self) -> Option<SyncProgress> {
        None
    }

    fn get_ledger(&self) -> Option<Arc<Ledger>> {
        let decrement = |count: u64| count.checked_sub(1);
        self.remaining_ledger_calls.fetch_update(Ordering::SeqCst, Ordering::SeqCst, decrement).ok()?;
        if self.advances_on_ledger_calls.load(Ordering::SeqCst) {
            finalize_supply_change(self);
        }
        Some(Arc::clone(&self.ledger))
    }

    fn confirm_read_height(&self) -> BoxFuture<Result<u64, String>> {
        Box::pin(std::future::ready(self.barrier_result.lock().clone()))
    }

    fn certify_read(&self, proof: ReadProof) -> BoxFuture<Result<ReadCertificate, String>> {
        let signers = self.first_read_signer.load(Ordering::SeqCst) as ValidatorId..DEFAULT_STAKES.len() as ValidatorId;
        let certificate =
            proof.derive_claim([7; 16]).map(|claim| testing::build_read_certificate(&self.chain_id, claim, signers));
        Box::pin(std::future::ready(certificate.ok_or("the proof is invalid".into())))
    }

    fn get_failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }

    fn verify_signatures(&self, transactions: Arc<Records<Transaction>>) -> BoxFuture<bool> {
        let is_skipped = !self.verifies_signatures.load(Ordering::SeqCst);
        let (is_valid, lock) = (is_skipped || self.has_valid_signatures(&transactions), self.verification_lock.clone());
        self.verified_count.fetch_add(transactions.len() as u64, Ordering::SeqCst);
        Box::pin(async move {
            drop(lock.read().await);
            is_valid
        })
    }

    fn has_verification_backlog(&self) -> bool {
        self.verification_lock.try_read().is_err()
    }

    fn find_invalid_signatures(&self, transactions: Arc<Records<Transaction>>) -> BoxFuture<Vec<usize>> {
        self.searched_count.fetch_add(transactions.len() as u64, Ordering::SeqCst);
        let validity = split_units(&transactions).flat_map(|unit| vec![self.has_valid_signatures(unit); unit.len()]);
        let indexes = validity.enumerate().filter_map(|(index, is_valid)| (!is_valid).then_some(index)).collect();
        let lock = Arc::clone(&self.search_lock);
        Box::pin(async move {
            drop(lock.lock().await);
            indexes
        })
    }

    fn send_intake(&self, transactions: Records<Transaction>) -> bool {
        let is_open = self.is_intake_open.load(Ordering::SeqCst);
        if is_open {
            self.intake.lock().extend_from_slice(&transactions);
        }
        is_open
    }

    fn send_declaration(&self, _: qledger_types::Signed<qledger_types::Declaration>) -> BoxFuture<bool> {
        Box::pin(async { true })
    }

    fn render_metrics(&self) -> String {
        "qledger_test 1\n".into()
    }
}

impl TestNode {
    pub fn new() -> Arc<Self> {
        Self::with_rules(build_rules())
    }

    /// Below version 4, its blocks have the outputs of rule version 1.
    pub fn with_rules(rules: Rules) -> Arc<Self> {
        Self::build_node(None, Some(rules), StorageSettings::default())
    }

    /// Has the latest state of `source` without its blocks, as after a state sync.
    pub fn from_snapshot(source: &Self) -> Arc<Self> {
        Self::build_node(Some(source), source.genesis.rules.clone(), StorageSettings::default())
    }

    pub fn with_settings(settings: StorageSettings) -> Arc<Self> {
        Self::build_node(None, Some(build_rules()), settings)
    }

    pub fn build_node(source: Option<&Self>, rules: Option<Rules>, settings: StorageSettings) -> Arc<Self> {
        clock::start_clock();
        let directory = TempDir::new().unwrap();
        let build_account = |id| Account {
            key: derive_key(id).get_public_key(),
            balance: INITIAL_BALANCE.into(),
            entry_count: 0.into(),
            attributes: 0.into(),
        };
        let model = ModelState::new((0..ACCOUNT_COUNT).map(build_account).collect());
        let checkpoint_path = directory.path().join("genesis.checkpoint");
        std::fs::write(&checkpoint_path, model.encode_checkpoint()).unwrap();
        let genesis = build_genesis(&DEFAULT_STAKES, model.compute_root(), ACCOUNT_COUNT.into());
        let version = if rules.is_some() { GENESIS_VERSION } else { genesis.version };
        let genesis = Arc::new(Genesis { version, rules, ..genesis });
        let chain_id = genesis.compute_chain_id();
        let options = LedgerOptions {
            directory: DataDirectory::open(&directory.path().join("data"), chain_id).unwrap(),
            genesis: Arc::clone(&genesis),
            genesis_checkpoint: Some(checkpoint_path),
            settings,
            on_event: Arc::new(drop),
        };
        let ledger = match source {
            None => Ledger::open(options).unwrap().unwrap(),
            Some(source) => {
                let (head, path) = (source.ledger.get_head(), directory.path().join("snapshot"));
                std::fs::write(&path, source.model.lock().encode_checkpoint()).unwrap();
                let (tip, certified) = (ChainTip::clone(&head.tip), head.certified.clone());
                Ledger::open_snapshot(options, Snapshot { path, tip, certified, transitions: Vec::new() }).unwrap()
            }
        };
        let status = ReplicaStatus {
            contradicted_implementations: Vec::new(),
            diagnoses: Default::default(),
            violation: None,
            state: NodeState::Live,
            caught_up_height: Some(0),
            finalized_height: 0,
            network_height: 0,
            fork_height: None,
            requires_manifest: false,
            signer_head: None,
            record_id: None,
            round: 0,
            finality_age_ms: 0,
            membership: Arc::new(genesis.build_membership()),
            validator: Some(0),
            implementation: Some(0),
            has_consensus_version_2: true,
            is_abstaining: false,
            voting_error: None,
            executors: Vec::new(),
            connected_validators: vec![1, 2, 3],
            diverged_validators: Vec::new(),
            silent_validators: Vec::new(),
            staged: Vec::new(),
            declarations: Vec::new(),
            swap_states: Vec::new(),
            is_swap_revoked: false,
            program_versions: Default::default(),
            backlog_count: 0,
            intake_capacity: 100_000_000,
            spare_error: None,
            queue_age_ms: None,
            is_unserved: false,
            current_votes: VoteSummary { height: 1, results: Vec::new(), missing_validators: Vec::new() },
            previous_votes: None,
            disputes: Vec::new(),
            disputed_block: None,
            pending_operations: Vec::new(),
        };
        Arc::new(Self {
            genesis,
            chain_id,
            ledger,
            remaining_ledger_calls: u64::MAX.into(),
            advances_on_ledger_calls: false.into(),
            intake: Mutex::default(),
            is_fetching_history: false.into(),
            is_intake_open: true.into(),
            verifies_signatures: true.into(),
            verified_count: 0.into(),
            verification_lock: Arc::default(),
            search_lock: Arc::default(),
            barrier_result: Mutex::new(Ok(0)),
            searched_count: AtomicU64::new(0),
            first_read_signer: AtomicU64::new(0),
            failure: Mutex::default(),
            status: Mutex::new(Arc::new(status)),
            model: Mutex::new(source.map_or_else(|| OrderModel::new(model), |source| source.model.lock().clone())),
            time_offset_ms: 0.into(),
            reference_count: 0.into(),
            directory,
        })
    }

    fn has_valid_signatures(&self, transactions: &[Transaction]) -> bool {
        SignatureLibrary::default().verify_transactions(&self.chain_id, transactions)
    }

    pub fn update_status(&self, update: impl FnOnce(&mut ReplicaStatus)) {
        update(Arc::make_mut(&mut self.status.lock()));
    }

    /// Serves on a free loopback port until the test's runtime ends. Returns the address.
    pub async fn start_server(self: &Arc<Self>, config: ApiConfig) -> std::net::SocketAddr {
        let config = ApiConfig { listen_address: ([127, 0, 0, 1], 0).into(), ..config };
        let server = ApiServer::bind(&config, Arc::clone(&self.genesis), self.clone()).await.unwrap();
        let address = server.get_local_address();
        tokio::spawn(server.serve_requests(std::future::pending()));
        address
    }

    pub async fn serve_with_limits(self: &Arc<Self>, limits: Limits) -> RawClient {
        let address = self.start_server(ApiConfig { limits, ..ApiConfig::default() }).await;
        RawClient::new(&format!("http://{address}"), &ConnectionOptions::default()).unwrap()
    }

    pub async fn serve_api(self: &Arc<Self>) -> RawClient {
        self.serve_with_limits(Limits::default()).await
    }

    pub fn build_client(&self, nodes: &[&RawClient], timeout: Duration) -> Client {
        let urls: Vec<_> = nodes.iter().map(|node| node.get_url().to_owned()).collect();
        Client::new(
            Genesis::clone(&self.genesis),
            &urls,
            ClientOptions { timeout, state: StateLocation::Memory, ..Default::default() },
        )
        .unwrap()
    }

    fn generate_reference(&self) -> Reference {
        Reference(u128::from(self.reference_count.fetch_add(1, Ordering::SeqCst)).to_le_bytes())
    }

    pub fn sign_order(&self, order: OrderId, key: &SecretKey, action: Action) -> Transaction {
        TransactionBody::from_order(order, key.get_public_key(), action).sign(&self.chain_id, key)
    }

    /// A new order with the time of [`compute_created_ms`].
    pub fn sign_action(&self, from: AccountId, key: &SecretKey, action: Action, expiry: Height) -> Transaction {
        self.sign_order(
            OrderId { from, reference: self.generate_reference(), created_ms: compute_created_ms(expiry) },
            key,
            action,
        )
    }

    pub fn sign_transfer(&self, from: AccountId, to: AccountId, amount: u64) -> Transaction {
        self.sign_action(from, &derive_key(from), Action::Transfer { to, amount }, 1000)
    }

    /// Distinct transfers without signatures, for blocks that bypass admission.
    pub fn build_unsigned_transfers(&self, count: u32) -> Vec<Transaction> {
        let keys: Vec<_> = (0..ACCOUNT_COUNT).map(|id| derive_key(id).get_public_key()).collect();
        let build_transfer = |index: u32| {
            let (from, to) = (index % ACCOUNT_COUNT, (index + 1) % ACCOUNT_COUNT);
            let action = Action::Transfer { to, amount: u64::from(index) + 1 };
            let order = OrderId { from, reference: self.generate_reference(), created_ms: compute_created_ms(1000) };
            let body = TransactionBody::from_order(order, keys[from as usize], action);
            Transaction { body, signature: Signature::ZERO }
        };
        (0..count).map(build_transfer).collect()
    }

    pub async fn submit_batch(&self, node: &RawClient, transactions: &[Transaction], wait: Duration) -> Vec<Outcome> {
        node.submit_batch(&self.chain_id, transactions, wait).await.unwrap().outcomes
    }

    /// Waits for `count` admitted transactions, and finalizes them.
    pub async fn finalize_intake(&self, count: usize) {
        wait_until(async || self.intake.lock().len() >= count).await;
        let transactions = std::mem::take(&mut *self.intake.lock());
        self.finalize_block(&transactions, Vec::new()).await;
    }

    pub async fn finalize_empty_blocks(&self, count: usize) {
        for _ in 0..count {
            self.finalize_block(&[], Vec::new()).await;
        }
    }

    pub async fn finalize_block(&self, transactions: &[Transaction], operations: Vec<Operation>) {
        let rule_version = self.ledger.get_head().tip.registry.membership.get_rule_version();
        self.finalize_under_version(rule_version, transactions, operations).await;
    }

    /// Storage does not compare `rule_version` with the membership's, so a test can put earlier blocks before an upgrade.
    pub async fn finalize_under_version(
        &self,
        rule_version: u16,
        transactions: &[Transaction],
        operations: Vec<Operation>,
    ) {
        let parent = Arc::clone(&self.ledger.get_head().tip);
        let height = parent.height + 1;
        let mut tip = parent.registry.progress.lane_tips[0];
        for chunk in transactions.chunks(MAX_BATCH_TRANSACTIONS) {
            let batch = Batch::seal(&self.chain_id, &testing::derive_validator_key(0), 0, tip, chunk.into());
            tip = LaneTip { sequence: tip.sequence + 1, hash: batch.compute_hash() };
            self.ledger.store_batch(Arc::new(batch));
        }
        let cut = transactions.first().map(|_| LaneCut { lane: 0, tip }).into_iter().collect();
        let latest_ms = transactions.iter().filter_map(|transaction| transaction.body.get_created_ms()).max();
        let time_ms = self.compute_next_time_ms().max(latest_ms.unwrap_or(0).saturating_sub(MAX_CLOCK_SKEW_MS));
        let floor_ms = compute_floor_ms(height) + self.time_offset_ms.load(Ordering::SeqCst);
        let (outputs, state_root) = match rule_version {
            ORDER_RULE_VERSION => self.model.lock().execute_block(&self.chain_id, time_ms, floor_ms, transactions),
            _ => self.model.lock().execute_earlier_block(&self.chain_id, transactions),
        };
        self.queue_block(Body { cut, operations, transaction_count: None }, time_ms, outputs, state_root);
        self.ledger.subscribe_height().wait_for(|published| *published >= height).await.unwrap();
        self.limit_index_lag();
    }

    /// Blocks on a tmpfs can outpace the indexer, and a node with over 32 unindexed heights answers `overloaded`.
    /// It blocks the thread, because the test may have frozen tokio's clock.
    fn limit_index_lag(&self) {
        const MAX_UNINDEXED_COUNT: u64 = 16;
        const INDEX_TIMEOUT: Duration = Duration::from_secs(120);
        let start_time = std::time::Instant::now();
        while self.ledger.get_statistics().unindexed_height_count > MAX_UNINDEXED_COUNT {
            assert!(start_time.elapsed() < INDEX_TIMEOUT, "the index still lags after {INDEX_TIMEOUT:?}");
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn compute_next_time_ms(&self) -> u64 {
        let parent = Arc::clone(&self.ledger.get_head().tip);
        (*START_MS + (parent.height + 1) * 1000 + self.time_offset_ms.load(Ordering::SeqCst)).max(parent.time_ms + 1)
    }

    pub fn queue_block(&self, body: Body, time_ms: u64, outputs: Outputs, state_root: Hash) {
        let result = outputs.build_result(state_root);
        let parent = Arc::clone(&self.ledger.get_head().tip);
        let height = parent.height + 1;
        let (header, registry) = build_header(&parent, &ChainVerifier(self.chain_id), 0, time_ms, &body).unwrap();
        let value = Value { block_hash: header.compute_hash(), result };
        let certificate = build_certificate(&self.chain_id, &parent.registry.membership, height, value);
        let tip = Arc::new(build_tip(&header, result, registry));
        let block = Arc::new(Block { header, body });
        let finalized = FinalizedBlock { block, certificate, proposal: None, outputs: Arc::new(outputs) };
        self.ledger.queue_commit(Arc::new(finalized), tip).unwrap();
    }
}

/// Finalizes a block whose supply equals its height.
fn finalize_supply_change(node: &TestNode) {
    let height = node.ledger.get_height() + 1;
    let summary = OutputSummary { supply: height, ..OutputSummary::from_bytes(&[0; 32]) };
    let extension = OutputExtension { summary, hold_changes: Records::default() };
    let outputs = Outputs::with_extension(Records::default(), Records::default(), Some(extension));
    let error = node.ledger.get_state().apply_outputs(height, &outputs, &Hash::ZERO).unwrap_err();
    let StateError::RootMismatch { actual: state_root, .. } = error else { panic!("unexpected error: {error}") };
    let body = Body { cut: Vec::new(), operations: Vec::new(), transaction_count: None };
    node.queue_block(body, node.compute_next_time_ms(), outputs, state_root);
    node.ledger.wait_until_published(height).unwrap();
    node.update_status(|status| status.finalized_height = height);
}

/// For requests that the typed client cannot make.
pub fn build_http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

/// Returns the HTTP status and the `error` object.
pub async fn read_error(request: reqwest::RequestBuilder) -> (u16, qledger_schema::ErrorDetail) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json::<qledger_schema::ErrorResponse>().await.unwrap().error)
}
