//! Fetches the finalized chain from every honest node, verifies and replays it, and checks the history against it.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use qledger_client::{ClientError, RawClient};
use qledger_execution::{ExecutorProcess, Program};
use qledger_load::genesis_state::INITIAL_BALANCE;
use qledger_quorum::verify_finality;
use qledger_registry::{build_tip, check_block};
use qledger_replica::NodeState;
use qledger_schema::{AccountView, BlockView, ErrorCode, Outcome};
use qledger_types::{
    AccountId, Block, ChainTip, ChainVerifier, ExecutionResult, Genesis, Hash, Height, Operation, Outputs, Receipt,
    Transaction, ValidatorId, WindowKey,
};
use serde::Serialize;
use tokio::runtime::Runtime;

use super::{BYZANTINE_REFERENCE_PREFIX, History, Promise, decode_reference};

const MAX_CONCURRENT_REQUESTS: usize = 16;
/// Every node's block is compared. Certificates and receipts are checked for this many per height, in rotation.
const SAMPLED_NODE_COUNT: usize = 8;
const REPLAY_THREAD_COUNT: usize = 2;
/// How long a node may refuse one read because it is behind, as it does while it fetches a block's transactions.
const PENDING_READ_TIMEOUT: Duration = Duration::from_secs(120);
const PENDING_READ_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, Default, Serialize)]
pub struct Summary {
    pub height: Height,
    pub checked_node_count: usize,
    /// The honest nodes that did not serve their chain at the end, and so were not checked.
    pub unchecked_nodes: Vec<usize>,
    pub sent: u64,
    pub settled: u64,
    pub rejected: u64,
    pub expired: u64,
    pub unresolved: u64,
    /// Copies of a transaction that reached a block and were skipped.
    pub skipped: u64,
    pub account_read_count: usize,
}

#[derive(Clone)]
struct Source {
    node_index: usize,
    client: RawClient,
    height: Height,
}

pub(super) struct Checker<'a> {
    runtime: &'a Runtime,
    history: &'a Mutex<History>,
    chain_id: Hash,
    tip: ChainTip,
    replay: ExecutorProcess,
    /// Whether each transaction has a receipt in the chain, by submission.
    is_executed: Vec<Vec<bool>>,
    /// The answers that clients received before the checker started, by submission.
    outcomes: Vec<Vec<Outcome>>,
    reads_by_height: BTreeMap<Height, Vec<(usize, AccountView)>>,
    /// The balance and entry count, at `tip`, of each account that was read.
    read_accounts: HashMap<AccountId, (u64, u64)>,
    /// The keys that the replay has sealed.
    sealed_range: Option<std::ops::Range<WindowKey>>,
    summary: Summary,
}

/// The release of a hold has none. The replay checks its receipt.
fn has_transaction(receipt: &Receipt) -> bool {
    receipt.get_kind() != Some(qledger_types::TransactionKind::Release)
}

/// Repeats `fetch` while the node is behind, or its read barrier is late. Returns that error after
/// [`PENDING_READ_TIMEOUT`].
pub(super) async fn retry_pending_read<T>(
    client: &RawClient,
    fetch: &impl AsyncFn(&RawClient) -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    let deadline = Instant::now() + PENDING_READ_TIMEOUT;
    let is_pending = |code| matches!(code, ErrorCode::HeightNotReached | ErrorCode::Partitioned | ErrorCode::Syncing);
    loop {
        match fetch(client).await {
            Err(error) if error.get_code().is_some_and(is_pending) && Instant::now() < deadline => {
                tokio::time::sleep(PENDING_READ_INTERVAL).await;
            }
            answer => return answer,
        }
    }
}

impl Summary {
    /// Fails if a check had no input, so that its success would mean nothing.
    pub fn check_coverage(&self) -> Result<()> {
        ensure!(
            self.unchecked_nodes.is_empty(),
            "the honest nodes {:?} did not answer the checker",
            self.unchecked_nodes
        );
        ensure!(self.settled > 0, "no transfer settled");
        ensure!(self.account_read_count > 0, "no account read was answered");
        Ok(())
    }
}

impl<'a> Checker<'a> {
    pub fn new(
        runtime: &'a Runtime,
        history: &'a Mutex<History>,
        genesis: &Genesis,
        unpatched: &Program,
        checkpoint_path: &Path,
    ) -> Result<Self> {
        let chain_id = genesis.compute_chain_id();
        let mut replay = ExecutorProcess::start(unpatched, &chain_id, REPLAY_THREAD_COUNT, Some(checkpoint_path))?;
        replay.import_checkpoint(checkpoint_path)?;
        let locked = history.lock();
        let outcomes: Vec<_> = locked.submissions.iter().map(|submission| submission.outcomes.clone()).collect();
        let mut reads_by_height = BTreeMap::<_, Vec<_>>::new();
        for read in &locked.account_reads {
            reads_by_height.entry(read.1.height).or_default().push(read.clone());
        }
        Ok(Self {
            runtime,
            history,
            chain_id,
            tip: genesis.build_tip(),
            replay,
            is_executed: outcomes.iter().map(|outcomes| vec![false; outcomes.len()]).collect(),
            outcomes,
            reads_by_height,
            read_accounts: locked.account_reads.iter().map(|(_, view)| (view.id, (INITIAL_BALANCE, 0))).collect(),
            sealed_range: None,
            summary: Summary {
                sent: locked.sent_count,
                unresolved: locked.unresolved_count,
                account_read_count: locked.account_reads.len(),
                ..Summary::default()
            },
        })
    }

    /// An error means that the chain could not be checked to its end. Violations go to the history.
    pub fn check_history(mut self) -> Result<Summary> {
        let sources = self.list_sources();
        let height = sources.iter().map(|source| source.height).max().context("no honest node answers")?;
        (self.summary.height, self.summary.checked_node_count) = (height, sources.len());
        self.check_reads();
        while self.tip.height < height {
            let height = self.tip.height + 1;
            self.check_block(&sources, height).with_context(|| format!("height {height}"))?;
            self.check_reads();
        }
        self.check_missing_receipts();
        self.check_unknown_outcomes();
        self.check_stored_evidence(&sources)?;
        if let Some((height, _)) = self.reads_by_height.first_key_value() {
            self.add_violation(Promise::Reads, format!("a read showed height {height}, which no node has now"));
        }
        Ok(self.summary)
    }

    fn add_violation(&self, promise: Promise, detail: String) {
        self.history.lock().add_violation(promise, detail);
    }

    fn list_sources(&mut self) -> Vec<Source> {
        let clients: Vec<_> = {
            let history = self.history.lock();
            let honest = history.nodes.iter().enumerate().filter(|(_, node)| !node.is_byzantine);
            honest.map(|(node_index, node)| (node_index, node.client.clone())).collect()
        };
        let requests = clients.into_iter().map(async |(node_index, client)| {
            let status = client.get_status().await.ok().filter(|status| status.state != NodeState::Syncing);
            status.map(|status| Source { node_index, client, height: status.height }).ok_or(node_index)
        });
        let answers = self.run_requests(requests).into_iter();
        answers.filter_map(|answer| answer.map_err(|index| self.summary.unchecked_nodes.push(index)).ok()).collect()
    }

    fn run_requests<T>(&self, requests: impl Iterator<Item = impl Future<Output = T>>) -> Vec<T> {
        self.runtime.block_on(stream::iter(requests).buffered(MAX_CONCURRENT_REQUESTS).collect())
    }

    /// The answers of the `sources` that store this part of the history.
    fn fetch_all<T>(
        &self,
        sources: &[Source],
        fetch: impl AsyncFn(&RawClient) -> Result<T, ClientError>,
    ) -> Result<Vec<(usize, T)>> {
        let requests =
            sources.iter().map(async |source| (source.node_index, retry_pending_read(&source.client, &fetch).await));
        let mut answers = Vec::new();
        for (node_index, answer) in self.run_requests(requests) {
            match answer {
                Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => {}
                answer => answers.push((node_index, answer.with_context(|| format!("node {node_index}"))?)),
            }
        }
        Ok(answers)
    }

    /// Like [`Self::fetch_all`], for data of `height` that every node with a complete history must store.
    fn fetch_durable<T>(
        &self,
        sources: &[Source],
        height: Height,
        fetch: impl AsyncFn(&RawClient) -> Result<T, ClientError>,
    ) -> Result<Vec<(usize, T)>> {
        let answers = self.fetch_all(sources, fetch)?;
        let mut history = self.history.lock();
        for &Source { node_index, .. } in sources {
            if !history.nodes[node_index].may_lack_history && answers.iter().all(|(index, _)| *index != node_index) {
                history.add_violation(Promise::Finality, format!("node {node_index} has lost block {height}"));
            }
        }
        Ok(answers)
    }

    fn check_block(&mut self, sources: &[Source], height: Height) -> Result<()> {
        let mut sources: Vec<_> = sources.iter().filter(|source| source.height >= height).cloned().collect();
        let rotation = height as usize * SAMPLED_NODE_COUNT % sources.len();
        sources.rotate_left(rotation);
        let views = self.fetch_durable(&sources, height, async |client| client.get_block(height).await)?;
        for (node_index, view) in &views {
            self.history.lock().record_block(*node_index, height, view.hash, view.state_root);
        }
        let mut next_tip = None;
        for (node_index, view) in views.iter().take(SAMPLED_NODE_COUNT) {
            let verified = self.verify_block(view).inspect_err(|error| {
                self.add_violation(Promise::Finality, format!("height {height} of node {node_index}: {error:#}"));
            })?;
            next_tip.get_or_insert(verified);
        }
        let next_tip = next_tip.context("no node stores the block")?;
        for operation in views[0].1.body.iter().flat_map(|body| &body.operations) {
            if let Operation::Evidence(evidence) = operation {
                self.check_accusation(evidence.get_offender(), &format!("block {height}"));
            }
        }

        let transactions = self.fetch_transactions(&sources, height)?;
        let records_restart = next_tip.registry.membership.get_restart_height() == height;
        let settings = self.tip.build_block_settings(next_tip.time_ms, records_restart);
        let (result, outputs) =
            self.replay.execute_block(height, next_tip.time_ms, settings.as_ref(), &[&transactions], true)?;
        self.replay.commit_block()?;
        let outputs = outputs.context("the replay returned no outputs")?;
        if let Some((node_index, view)) = views.iter().find(|(_, view)| get_result(view) != result) {
            let actual = get_result(view);
            let detail =
                format!("height {height}: node {node_index} finalized {actual:?}, the replay gives {result:?}");
            self.add_violation(Promise::Validity, detail);
            return Err(anyhow!("later blocks build on another state than the replay's"));
        }
        let sampled = &sources[..sources.len().min(SAMPLED_NODE_COUNT)];
        let chain_id = self.chain_id;
        for (node_index, receipts) in
            self.fetch_durable(sampled, height, async |client| client.get_block_receipts(&chain_id, height).await)?
        {
            if receipts != outputs.get_receipts() {
                self.add_violation(Promise::Receipts, format!("node {node_index} has other receipts at {height}"));
            }
        }
        let executed_count = outputs.get_receipts().iter().filter(|receipt| has_transaction(receipt)).count();
        self.summary.skipped += (transactions.len() - executed_count) as u64;
        self.tip = next_tip;
        self.check_outputs(&outputs);
        Ok(())
    }

    /// Returns the tip after `view`.
    fn verify_block(&self, view: &BlockView) -> Result<ChainTip> {
        let (Some(header), Some(body), Some(certificate)) = (&view.header, &view.body, &view.certificate) else {
            return Err(anyhow!("the header, the body or the certificate is missing"));
        };
        let verifier = ChainVerifier(self.chain_id);
        let registry = check_block(&self.tip, &verifier, &Block { header: header.clone(), body: body.clone() })?;
        verify_finality(&self.tip.registry.membership, &verifier, header, certificate)?;
        let is_certified = (view.hash, get_result(view)) == (certificate.value.block_hash, certificate.value.result);
        ensure!(is_certified, "the hash or the roots are not those of the certificate");
        Ok(build_tip(header, certificate.value.result, registry))
    }

    /// A node that caught up from certified outputs may lack a block's transactions.
    fn fetch_transactions(&self, sources: &[Source], height: Height) -> Result<Vec<Transaction>> {
        for source in sources.chunks(1) {
            let fetch = async |client: &RawClient| client.get_block_transactions(&self.chain_id, height).await;
            if let Some((_, transactions)) = self.fetch_all(source, fetch)?.pop() {
                return Ok(transactions);
            }
        }
        Err(anyhow!("no node stores the block's transactions"))
    }

    fn check_accusation(&self, offender: ValidatorId, location: &str) {
        let mut history = self.history.lock();
        if !history.former_byzantine_nodes.contains(&usize::from(offender)) {
            history.add_violation(
                Promise::NoFalseAccusation,
                format!("{location} has evidence against validator {offender}"),
            );
        }
    }

    /// Also covers the evidence that no block has recorded yet.
    fn check_stored_evidence(&self, sources: &[Source]) -> Result<()> {
        for (node_index, list) in self.fetch_all(sources, async |client| client.get_evidence().await)? {
            list.evidence.iter().for_each(|entry| self.check_accusation(entry.offender, &format!("node {node_index}")));
        }
        Ok(())
    }

    fn check_outputs(&mut self, outputs: &Outputs) {
        let mut history = self.history.lock();
        for (index, receipt) in (0..).zip(outputs.get_receipts()).filter(|(_, receipt)| has_transaction(receipt)) {
            if let Err((promise, detail)) = self.check_receipt(&mut history, index, receipt) {
                history.add_violation(promise, format!("receipt {index} of height {}: {detail}", self.tip.height));
            }
        }
        if let Some(seal) = outputs.get_seal() {
            self.sealed_range.get_or_insert(seal.start..seal.end).end = seal.end;
        }
        for change in outputs.get_changes() {
            if let Some(counters) = self.read_accounts.get_mut(&change.id.get()) {
                *counters = (change.account.balance.get(), change.account.entry_count.get());
            }
        }
    }

    fn check_receipt(&mut self, history: &mut History, index: u32, receipt: &Receipt) -> Result<(), (Promise, String)> {
        let is_byzantine = receipt.reference.0.starts_with(BYZANTINE_REFERENCE_PREFIX) && !receipt.is_settled();
        if history.has_byzantine_transactions && is_byzantine {
            return Ok(());
        }
        let is_match = |sent: &Transaction| {
            sent.body.reference == receipt.reference && sent.body.compute_id(&self.chain_id) == receipt.id
        };
        if let Some(position) = history.injected_transactions.iter().position(is_match) {
            history.injected_transactions.swap_remove(position);
            return Ok(());
        }
        let submissions = &history.submissions[..self.outcomes.len()];
        let named = Some(decode_reference(&receipt.reference)).filter(|&(index, offset)| {
            submissions.get(index).and_then(|submission| submission.transactions.get(offset)).is_some_and(is_match)
        });
        // The triggers of seeded bugs have their own references.
        let search_submissions = || {
            let mut submissions = submissions.iter().enumerate();
            submissions
                .find_map(|(index, submission)| Some((index, submission.transactions.iter().position(is_match)?)))
        };
        let Some((submission_index, offset)) = named.or_else(search_submissions) else {
            return Err((Promise::ExactlyOnce, "no client sent this transaction".into()));
        };
        if std::mem::replace(&mut self.is_executed[submission_index][offset], true) {
            return Err((Promise::ExactlyOnce, format!("{submission_index}/{offset} has an earlier receipt")));
        }
        *(if receipt.is_settled() { &mut self.summary.settled } else { &mut self.summary.rejected }) += 1;
        let expected = Outcome::Executed { height: self.tip.height, index, status: receipt.status };
        match self.outcomes[submission_index][offset] {
            answered if answered == expected || answered == Outcome::Pending => Ok(()),
            answered => Err((Promise::Receipts, format!("the client received {answered:?}, expected {expected:?}"))),
        }
    }

    fn check_reads(&mut self) {
        for (node_index, view) in self.reads_by_height.remove(&self.tip.height).unwrap_or_default() {
            let expected = self.read_accounts[&view.id];
            if (view.balance.0, view.entry_count) != expected {
                let detail =
                    format!("node {node_index} served {view:?}, expected balance and entry count {expected:?}");
                self.add_violation(Promise::Reads, detail);
            }
        }
    }

    fn check_unknown_outcomes(&self) {
        let mut history = self.history.lock();
        for node_index in history.nodes_with_unknown_outcome.clone() {
            if !history.nodes[node_index].may_lack_history {
                let detail = format!("node {node_index} answered `unknown`, although it has the whole history");
                history.add_violation(Promise::Receipts, detail);
            }
        }
    }

    /// Checks the answers for transactions that have no receipt in the chain.
    fn check_missing_receipts(&mut self) {
        let mut history = self.history.lock();
        for (submission_index, (outcomes, is_executed)) in self.outcomes.iter().zip(&self.is_executed).enumerate() {
            for (offset, outcome) in outcomes.iter().enumerate().filter(|(offset, _)| !is_executed[*offset]) {
                let order = history.submissions[submission_index].transactions[offset].body.get_order_id();
                let is_sealed = || {
                    order
                        .zip(self.sealed_range.as_ref())
                        .is_some_and(|(order, range)| range.contains(&order.compute_key()))
                };
                match outcome {
                    Outcome::Pending => {}
                    Outcome::Expired if is_sealed() => self.summary.expired += 1,
                    _ => history.add_violation(
                        Promise::Receipts,
                        format!("the client received {outcome:?} for {submission_index}/{offset}, which no block has"),
                    ),
                }
            }
        }
    }
}

fn get_result(view: &BlockView) -> ExecutionResult {
    let &BlockView { state_root, receipts_root, write_set_digest, .. } = view;
    ExecutionResult { state_root, receipts_root, write_set_digest }
}
