//! Four API servers over one in-memory chain with real certificates, each with a switchable fault.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{StatusCode, Uri};
use parking_lot::Mutex;
use qledger_load::bench::Target;
use qledger_load::genesis_state::INITIAL_BALANCE;
use qledger_schema::*;
use qledger_types::merkle::{self, RecordTree};
use qledger_types::testing::{DEFAULT_STAKES, build_certificate, build_genesis};
use qledger_types::*;
use serde_json::{json, to_vec};
use tokio::sync::watch;
use zerocopy::FromZeros;

pub const ACCOUNT_COUNT: u32 = 64;
const BLOCK_INTERVAL_MS: u32 = 50;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Fault {
    #[default]
    None,
    NeverAnswers,
    /// By 200 ms, which is four block intervals.
    AnswersLate,
    RefusesSubmissions,
    /// Answers `pending` and forgets the transactions.
    DropsSubmissions,
    /// Answers only after the execution, whatever `wait_ms` is, so that every answer has an index.
    ReportsWrongIndexes,
    /// Answers `expired`, and executes the transactions.
    ReportsExpiry,
    LimitsRate,
}

#[derive(Default)]
pub struct Chain {
    pub faults: [Fault; 4],
    pub is_halted: bool,
    /// While it is true, an executed transaction is answered as `pending`.
    pub hides_executions: bool,
    first_transfer: Option<(TransactionId, TransactionBody)>,
    pub waiting_count: usize,
    pub max_waiting_count: usize,
    /// Transactions refused by [`Fault::LimitsRate`].
    pub limited_count: usize,
    /// By block: the number of later blocks when its receipts were first served.
    pub receipt_lags: HashMap<Height, u64>,
    backlog: Vec<(TransactionId, TransactionBody)>,
    outcomes: HashMap<TransactionId, Outcome>,
    accounts: Vec<Account>,
    blocks: Vec<(BlockView, Vec<Receipt>)>,
}

pub struct Network {
    pub chain: Mutex<Chain>,
    genesis: Genesis,
    height: watch::Sender<Height>,
    /// While it is true, requests for a block's receipts wait.
    pub withholds_receipts: watch::Sender<bool>,
}

impl Network {
    pub fn start(runtime: &tokio::runtime::Runtime) -> (Arc<Self>, Target) {
        let mut genesis = build_genesis(&DEFAULT_STAKES, Hash::ZERO, ACCOUNT_COUNT.into());
        (genesis.parameters.block_interval_ms, genesis.rules) = (BLOCK_INTERVAL_MS, Some(Rules::default()));
        genesis.version = 2;
        let account = Account { balance: INITIAL_BALANCE.into(), ..Account::new_zeroed() };
        let chain = Chain { accounts: vec![account; ACCOUNT_COUNT as usize], ..Chain::default() };
        let (height, withholds_receipts) = (watch::Sender::new(0), watch::Sender::new(false));
        let network = Arc::new(Self { chain: chain.into(), genesis: genesis.clone(), height, withholds_receipts });
        network.finalize_block();
        let producer = network.clone();
        runtime.spawn(async move {
            loop {
                tokio::time::sleep(Duration::from_millis(BLOCK_INTERVAL_MS.into())).await;
                producer.finalize_block();
            }
        });
        let urls = (0..4).map(|node_index| {
            let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            let router = Router::new().fallback(answer_request).layer(DefaultBodyLimit::disable());
            runtime.spawn(axum::serve(listener, router.with_state((network.clone(), node_index))).into_future());
            url
        });
        let target = Target::new(genesis, urls.collect());
        (network, target)
    }

    /// Executes the first transfer a second time.
    pub fn replay_first_transfer(&self) {
        let chain = &mut *self.chain.lock();
        chain.backlog.push(chain.first_transfer.unwrap());
    }

    fn finalize_block(&self) {
        let chain = &mut *self.chain.lock();
        if chain.is_halted {
            return;
        }
        let height = chain.blocks.len() as u64 + 1;
        let mut receipts = Vec::new();
        for (id, body) in std::mem::take(&mut chain.backlog) {
            chain.first_transfer.get_or_insert((id, body));
            assert_eq!(qledger_client::get_reference_time(body.reference), Some(body.get_created_ms().unwrap()));
            let Ok(Action::Transfer { to, amount }) = body.parse_action() else { panic!("{body:?} is no transfer") };
            let [sender, recipient] = chain.accounts.get_disjoint_mut([body.from.get() as usize, to as usize]).unwrap();
            (sender.balance, sender.entry_count) = (sender.balance - amount, sender.entry_count + 1);
            (recipient.balance, recipient.entry_count) = (recipient.balance + amount, recipient.entry_count + 1);
            chain.outcomes.insert(id, Outcome::Executed { height, index: receipts.len() as u32, status: 0 });
            receipts.push(Receipt {
                id,
                reference: body.reference,
                from: body.from,
                to: to.into(),
                amount: body.amount,
                from_balance: sender.balance,
                from_entry_count: sender.entry_count.into(),
                to_balance: recipient.balance,
                to_entry_count: recipient.entry_count.into(),
                ..Receipt::new_zeroed()
            });
        }
        let accounts_root = merkle::commit_records(HashTag::Accounts, &chain.accounts, merkle::GROUP_SIZE);
        let state_root = merkle::compute_state_root(height, &accounts_root, &Hash::ZERO);
        let result = Outputs::new(receipts[..].into(), Records::default()).build_result(state_root);
        let (chain_id, membership) = (self.genesis.compute_chain_id(), self.genesis.build_membership());
        let parent = chain.blocks.last().map(|(block, _)| block.certificate.as_ref().unwrap().value);
        let parent = parent.unwrap_or(Value { block_hash: chain_id, result: self.genesis.build_tip().result });
        let header = Header {
            version: PROTOCOL_VERSION,
            height,
            round: 0,
            time_ms: height,
            parent_hash: parent.block_hash,
            parent_result: parent.result,
            body_hash: Hash::ZERO,
            membership_epoch: 0,
            next_membership_hash: membership.compute_hash(),
            next_progress_hash: Hash::ZERO,
            incarnation: 0,
            ancestors: None,
        };
        let hash = header.compute_hash();
        let block = BlockView {
            height,
            hash,
            time_ms: height,
            state_root,
            receipts_root: result.receipts_root,
            write_set_digest: result.write_set_digest,
            receipt_count: Some(receipts.len() as u64),
            header: Some(header),
            body: None,
            certificate: Some(build_certificate(&chain_id, &membership, height, Value { block_hash: hash, result })),
        };
        chain.blocks.push((block, receipts));
        self.height.send_replace(height);
    }

    async fn submit_batch(&self, fault: Fault, body: &[u8], wait_ms: u64) -> Vec<u8> {
        let chain_id = self.genesis.compute_chain_id();
        let transactions = decode_records::<Transaction>(&chain_id, body).unwrap().1;
        let ids: Vec<_> = transactions.iter().map(|transaction| transaction.body.compute_id(&chain_id)).collect();
        if matches!(fault, Fault::None | Fault::AnswersLate | Fault::ReportsWrongIndexes | Fault::ReportsExpiry) {
            let mut next_block = {
                let chain = &mut *self.chain.lock();
                for (id, transaction) in ids.iter().zip(transactions) {
                    chain.outcomes.entry(*id).or_insert_with(|| {
                        chain.backlog.push((*id, transaction.body));
                        Outcome::Pending
                    });
                }
                chain.waiting_count += usize::from(wait_ms > 0);
                chain.max_waiting_count = chain.max_waiting_count.max(chain.waiting_count);
                self.height.subscribe()
            };
            let wait = if fault == Fault::ReportsWrongIndexes { Duration::MAX } else { Duration::from_millis(wait_ms) };
            let _ = tokio::time::timeout(wait, next_block.changed()).await;
            self.chain.lock().waiting_count -= usize::from(wait_ms > 0);
        }
        let mut chain = self.chain.lock();
        chain.limited_count += if fault == Fault::LimitsRate { ids.len() } else { 0 };
        let results = ids.iter().map(|id| match (fault, chain.outcomes.get(id).copied().unwrap_or(Outcome::Pending)) {
            (Fault::RefusesSubmissions, _) => Outcome::Refused(Refusal::BacklogFull),
            (Fault::LimitsRate, _) => Outcome::Refused(Refusal::OpeningBudget),
            (Fault::ReportsExpiry, _) => Outcome::Expired,
            (_, Outcome::Executed { .. }) if chain.hides_executions => Outcome::Pending,
            (Fault::ReportsWrongIndexes, Outcome::Executed { height, index, status }) => {
                Outcome::Executed { height, index: index + 1, status }
            }
            (_, outcome) => outcome,
        });
        encode_records(&chain_id, chain.blocks.len() as u64, &Vec::from_iter(results.map(SubmissionResult::from)))
    }

    fn read_path(&self, path: &[&str]) -> Option<Vec<u8>> {
        let chain = self.chain.lock();
        let (chain_id, height) = (self.genesis.compute_chain_id(), chain.blocks.len() as u64);
        let get_block = |name: &str| chain.blocks.get(name.parse().unwrap_or(chain.blocks.len()).checked_sub(1)?);
        match path {
            ["status"] => to_vec(&json!({
                "state": "live", "height": height, "chain_id": chain_id, "network_name": "", "software_version": "",
                "block_hash": Hash::ZERO, "state_root": Hash::ZERO, "block_time_ms": 0, "network_height": height,
                "round": 0, "finality_age_ms": 0, "membership_epoch": 0, "is_abstaining": false, "executors": [],
                "connected_validator_count": 3, "diverged_validators": [], "backlog_count": chain.backlog.len(),
                "intake_capacity": 1_000_000, "dispute_count": 0,
            }))
            .ok(),
            ["blocks", name] => to_vec(&get_block(name)?.0).ok(),
            ["blocks", name, "receipts"] => Some(encode_records(&chain_id, height, &get_block(name)?.1)),
            ["accounts", id] => {
                let id: u32 = id.parse().ok()?;
                let accounts = RecordTree::new(&chain.accounts).build_proof(&chain.accounts, id as usize)?.into();
                let proof = Some(AccountProof { accounts, window_root: Hash::ZERO, credit: None });
                to_vec(&AccountView::new(id, height, &chain.accounts[id as usize], proof)).ok()
            }
            _ => None,
        }
    }
}

async fn answer_request(
    State((network, node_index)): State<(Arc<Network>, usize)>,
    uri: Uri,
    body: Bytes,
) -> Result<Vec<u8>, StatusCode> {
    let fault = network.chain.lock().faults[node_index];
    if fault == Fault::NeverAnswers {
        return std::future::pending().await;
    }
    if fault == Fault::AnswersLate {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    let get_parameter = |prefix: &str| {
        let mut pairs = uri.query().unwrap_or_default().split('&');
        pairs.find_map(|pair| pair.strip_prefix(prefix)?.parse().ok()).unwrap_or(0)
    };
    let min_height = get_parameter("min_height=");
    network.height.subscribe().wait_for(|height| *height >= min_height).await.unwrap();
    if uri.path().ends_with("/receipts") {
        network.withholds_receipts.subscribe().wait_for(|withholds| !withholds).await.unwrap();
        if let Some(height) = uri.path().split('/').nth(3).and_then(|name| name.parse().ok()) {
            let lag = network.height.borrow().saturating_sub(height);
            network.chain.lock().receipt_lags.entry(height).or_insert(lag);
        }
    }
    match Vec::from_iter(uri.path().split('/').skip(2))[..] {
        ["transactions", "batch"] => Ok(network.submit_batch(fault, &body, get_parameter("wait_ms=")).await),
        ref path => network.read_path(path).ok_or(StatusCode::NOT_FOUND),
    }
}
