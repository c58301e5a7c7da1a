//! The verifying client: failover and reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use qledger_schema::{AccountView, BlockView, EvidenceEntry, HaltReport, StatementEntry, StatementPage};
use qledger_types::merkle::{GROUP_SIZE, commit_records};
use qledger_types::{
    AccountId, CertifiedHeader, ChainVerifier, Genesis, Hash, HashTag, Height, Membership, Receipt, TransactionId,
};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout_at};

use crate::chain::VerifiedChain;
pub use crate::chain::VerifiedHeader;
use crate::proof::{verify_account, verify_receipt};
use crate::{ClientError, ConnectionOptions, EvidenceProof, RECEIPT_PROOF_VERSION, RawClient, ReceiptProof};

/// The pause after every node has been tried once.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(250);
/// For more receipts of one block than this, downloading all of its receipts is cheaper than a proof for each.
const MAX_PROOFS_PER_BLOCK: usize = 16;
const MAX_CACHED_RECEIPT_LISTS: usize = 4;

#[derive(Clone)]
pub struct ClientOptions {
    pub connection: ConnectionOptions,
    /// For one call, over all nodes and retries. In a proof of expiry it applies to each block.
    pub timeout: Duration,
    /// An earlier process's [`Client::get_verified_height`], so that a restart does not move backward either.
    pub min_height: Height,
    /// With `None`, the default, the client proves `expired` from the receipts of up to 1,024 blocks. With a count of
    /// at least 2, that many nodes' reports replace the proof, so that many lying nodes can cause a second payment.
    pub expiry_confirmation_count: Option<usize>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        let (connection, timeout) = (ConnectionOptions::default(), Duration::from_secs(30));
        Self { connection, timeout, min_height: 0, expiry_confirmation_count: None }
    }
}

/// A node's unverified statement that a transaction's receipt is at this position.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ReceiptClaim {
    pub id: TransactionId,
    pub height: Height,
    pub index: u32,
}

pub(crate) struct NodeSet {
    pub nodes: Vec<RawClient>,
    /// The node that is tried first.
    pub preferred_index: AtomicUsize,
    pub verified_height: AtomicU64,
    pub options: ClientOptions,
}

impl NodeSet {
    fn new(urls: &[String], options: ClientOptions) -> Result<Self, ClientError> {
        if let Some(count @ ..2) = options.expiry_confirmation_count {
            return Err(ClientError::Config(format!("expiry_confirmation_count is {count}, expected at least 2")));
        }
        let mut nodes: Vec<_> =
            urls.iter().map(|url| RawClient::new(url, &options.connection)).collect::<Result<_, _>>()?;
        // A repeated URL must not count as a second confirmation.
        let mut distinct_urls = BTreeSet::new();
        nodes.retain(|node| distinct_urls.insert(node.get_url().to_owned()));
        if nodes.is_empty() {
            return Err(ClientError::Config("at least one node URL is required".into()));
        }
        Ok(Self { nodes, preferred_index: 0.into(), verified_height: options.min_height.into(), options })
    }

    /// The node at `index`, asked for at least the verified height.
    pub fn get_node(&self, index: usize) -> RawClient {
        self.nodes[index].with_min_height(self.verified_height.load(Ordering::Acquire))
    }

    /// Tries one node after another until the timeout. An error that is not retryable, such as `not_found`, has no
    /// proof, so it is returned only after the other nodes had their turn.
    pub async fn run_with_failover<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(RawClient) -> F,
    ) -> Result<T, ClientError> {
        let timeout = self.options.timeout;
        let deadline = Instant::now() + timeout;
        let mut last_error = String::from("no answer");
        while Instant::now() < deadline {
            let first_index = self.preferred_index.load(Ordering::Relaxed);
            let (mut final_error, mut wrong_chain_count) = (None, 0);
            for index in (first_index..).take(self.nodes.len()).map(|index| index % self.nodes.len()) {
                match timeout_at(deadline, attempt(self.get_node(index))).await {
                    Ok(Ok(value)) => {
                        self.preferred_index.store(index, Ordering::Relaxed);
                        return Ok(value);
                    }
                    Ok(Err(error @ ClientError::WrongChain { .. })) => {
                        wrong_chain_count += 1;
                        if wrong_chain_count == self.nodes.len() {
                            return Err(error);
                        }
                        last_error = error.to_string();
                    }
                    Ok(Err(error)) if error.is_retryable() => last_error = error.to_string(),
                    Ok(Err(error)) => final_error = Some(error),
                    Err(_) => {
                        self.preferred_index.store((index + 1) % self.nodes.len(), Ordering::Relaxed);
                        break;
                    }
                }
            }
            if let Some(error) = final_error {
                return Err(error);
            }
            sleep(RETRY_DELAY).await;
        }
        Err(ClientError::Timeout { timeout, last_error })
    }
}

type ReceiptCell = Arc<OnceCell<Arc<Vec<Receipt>>>>;

/// Accepts only what it can verify against its genesis. Clones share their connections, caches and height.
#[derive(Clone)]
pub struct Client {
    pub(crate) node_set: Arc<NodeSet>,
    genesis: Arc<Genesis>,
    chain_id: Hash,
    chain: Arc<Mutex<VerifiedChain>>,
    receipt_lists: Arc<Mutex<BTreeMap<Height, ReceiptCell>>>,
}

impl Client {
    pub fn new(genesis: Genesis, urls: &[String], options: ClientOptions) -> Result<Self, ClientError> {
        Self::from_node_set(genesis, NodeSet::new(urls, options)?)
    }

    /// Fetches the genesis from any node, and checks that its hash is `chain_id`.
    pub async fn connect(chain_id: Hash, urls: &[String], options: ClientOptions) -> Result<Self, ClientError> {
        let node_set = NodeSet::new(urls, options)?;
        let fetch_genesis = |node: RawClient| async move {
            let genesis = node.get_genesis().await?.genesis;
            match genesis.compute_chain_id() {
                actual if actual == chain_id => Ok(genesis),
                actual => {
                    Err(ClientError::Config(format!("{} serves chain {actual}, expected {chain_id}", node.get_url())))
                }
            }
        };
        Self::from_node_set(node_set.run_with_failover(fetch_genesis).await?, node_set)
    }

    fn from_node_set(genesis: Genesis, node_set: NodeSet) -> Result<Self, ClientError> {
        let chain = VerifiedChain::new(&genesis).map_err(|error| ClientError::Config(error.to_string()))?;
        Ok(Self {
            node_set: Arc::new(node_set),
            chain_id: genesis.compute_chain_id(),
            genesis: Arc::new(genesis),
            chain: Arc::new(Mutex::new(chain)),
            receipt_lists: Arc::default(),
        })
    }

    pub fn get_chain_id(&self) -> Hash {
        self.chain_id
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The highest height verified so far. No later call answers from below it.
    pub fn get_verified_height(&self) -> Height {
        self.node_set.verified_height.load(Ordering::Acquire)
    }

    pub async fn get_latest_header(&self) -> Result<VerifiedHeader, ClientError> {
        let attempt = |node: RawClient| async move { Ok(self.fetch_latest_block(&node).await?.0) };
        self.node_set.run_with_failover(attempt).await
    }

    /// Waits, up to the timeout, for `height` to be finalized.
    pub async fn get_header(&self, height: Height) -> Result<VerifiedHeader, ClientError> {
        self.node_set.run_with_failover(|node| async move { self.fetch_header(&node, height).await }).await
    }

    /// The membership that votes on the next block.
    pub async fn get_membership(&self) -> Result<Arc<Membership>, ClientError> {
        let attempt = |node: RawClient| async move {
            let (_, next_hash) = self.fetch_latest_block(&node).await?;
            let membership = Arc::clone(self.chain.lock().get_latest_membership());
            if next_hash.is_some_and(|hash| hash != membership.compute_hash()) {
                self.fetch_transitions(&node, membership.epoch + 1).await?;
            }
            Ok(Arc::clone(self.chain.lock().get_latest_membership()))
        };
        self.node_set.run_with_failover(attempt).await
    }

    /// One node's evidence, each with the unverified height that recorded it, and the membership that names the
    /// offenders. A node can omit evidence, but cannot invent any.
    pub async fn list_evidence(&self) -> Result<(Arc<Membership>, Vec<(EvidenceProof, Option<Height>)>), ClientError> {
        let attempt = |node: RawClient| async move {
            let entries = node.get_evidence().await?.evidence;
            let membership = self.get_membership().await?;
            let (version, chain_id) = (RECEIPT_PROOF_VERSION, self.chain_id);
            let mut proofs = Vec::new();
            for EvidenceEntry { evidence, recorded_height, .. } in entries {
                qledger_registry::verify_evidence(&membership, &ChainVerifier(chain_id), &evidence)
                    .map_err(|error| node.reject_response(error))?;
                let transitions = self.chain.lock().list_transitions(membership.epoch);
                proofs.push((EvidenceProof { version, chain_id, evidence, transitions }, recorded_height));
            }
            Ok((membership, proofs))
        };
        self.node_set.run_with_failover(attempt).await
    }

    /// One node's view of the current votes. It cannot be verified.
    pub async fn get_halt_report(&self) -> Result<HaltReport, ClientError> {
        self.node_set.run_with_failover(|node| async move { node.get_halt().await }).await
    }

    pub async fn get_account(&self, id: AccountId) -> Result<AccountView, ClientError> {
        self.node_set.run_with_failover(|node| async move { self.fetch_account(&node, id).await }).await
    }

    /// Up to `limit` entries, each proved, and numbered from `after_entry + 1` without a gap.
    pub async fn get_statement(
        &self,
        id: AccountId,
        after_entry: u64,
        limit: usize,
    ) -> Result<StatementPage, ClientError> {
        let attempt = |node: RawClient| async move {
            let AccountView { height, entry_count, .. } = self.fetch_account(&node, id).await?;
            let mut entries = node.with_min_height(height).get_statement(id, after_entry, limit).await?.entries;
            entries.retain(|entry| entry.height <= height);
            if entries.is_empty() && after_entry < entry_count {
                return Err(node.reject_response(format!("the statement omits entry {}", after_entry + 1)));
            }
            let claims: Vec<_> = entries
                .iter()
                .map(|entry| ReceiptClaim { id: entry.id, height: entry.height, index: entry.index })
                .collect();
            let mut last_entry = after_entry;
            for (entry, receipt) in entries.iter().zip(self.fetch_claimed_receipts(&node, &claims).await?) {
                last_entry = last_entry.wrapping_add(1);
                let time_ms = self.fetch_header(&node, entry.height).await?.time_ms;
                let is_party = receipt.is_settled() && (receipt.from == id || receipt.to == id);
                let proved = StatementEntry::new(id, entry.height, entry.index, time_ms, &receipt);
                if !is_party || proved != *entry || proved.entry != last_entry {
                    return Err(node.reject_response(format!("statement entry {last_entry} is wrong or missing")));
                }
            }
            let next_after_entry = (last_entry < entry_count).then_some(last_entry);
            Ok(StatementPage { account: id, height, entry_count, entries, next_after_entry })
        };
        self.node_set.run_with_failover(attempt).await
    }

    pub async fn get_block_receipts(&self, height: Height) -> Result<Vec<Receipt>, ClientError> {
        let attempt = |node: RawClient| async move { self.fetch_receipts(&node, height).await };
        self.node_set.run_with_failover(attempt).await.map(Arc::unwrap_or_clone)
    }

    /// Returns `None` if the nodes that answer have no receipt for `id`, which proves nothing.
    pub async fn get_receipt_proof(&self, id: &TransactionId) -> Result<Option<ReceiptProof>, ClientError> {
        let attempt = |node: RawClient| async move {
            let status = node.get_transaction(id, true, Duration::ZERO).await?;
            let Some((receipt, proof)) = status.receipt.zip(status.proof).filter(|(receipt, _)| receipt.id == *id)
            else {
                return Err(ClientError::NoReceipt);
            };
            let certified = extract_certified(&node, node.get_block(receipt.height).await?)?;
            // The certificate goes into the proof, so it is checked even if the header is cached.
            let header = self.verify_certified(&node, &certified).await?;
            verify_receipt(&header, &receipt, &proof).map_err(|error| node.reject_response(error))?;
            let transitions = self.chain.lock().list_transitions(certified.header.membership_epoch);
            let (version, chain_id) = (RECEIPT_PROOF_VERSION, self.chain_id);
            Ok(ReceiptProof { version, chain_id, receipt, proof, certified, transitions })
        };
        match self.node_set.run_with_failover(attempt).await {
            Err(ClientError::NoReceipt) => Ok(None),
            result => result.map(Some),
        }
    }

    async fn fetch_account(&self, node: &RawClient, id: AccountId) -> Result<AccountView, ClientError> {
        let account = node.get_account(id, true).await?;
        node.check_min_height(account.height)?;
        let header = self.fetch_header(node, account.height).await?;
        verify_account(&header, id, &account).map_err(|error| node.reject_response(error))?;
        Ok(account)
    }

    /// Also returns the header's `next_membership_hash`, unless it is genesis.
    async fn fetch_latest_block(&self, node: &RawClient) -> Result<(VerifiedHeader, Option<Hash>), ClientError> {
        let block = node.get_latest_block().await?;
        let (header, next_hash) = if block.height == 0 {
            (self.fetch_header(node, 0).await?, None)
        } else {
            let certified = extract_certified(node, block)?;
            (self.verify_header(node, &certified).await?, Some(certified.header.next_membership_hash))
        };
        node.check_min_height(header.height)?;
        Ok((header, next_hash))
    }

    pub(crate) async fn fetch_header(&self, node: &RawClient, height: Height) -> Result<VerifiedHeader, ClientError> {
        if let Some(header) = self.chain.lock().get_header(height) {
            return Ok(header);
        }
        let certified = extract_certified(node, node.with_min_height(height).get_block(height).await?)?;
        match certified.header.height {
            actual if actual == height => self.verify_header(node, &certified).await,
            actual => Err(node.reject_response(format!("the header has height {actual}, expected {height}"))),
        }
    }

    async fn verify_header(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<VerifiedHeader, ClientError> {
        let matched = self.chain.lock().match_header(&certified.header);
        let Some(header) = matched else { return self.verify_certified(node, certified).await };
        self.chain.lock().insert_header(header);
        Ok(header)
    }

    async fn verify_certified(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<VerifiedHeader, ClientError> {
        let result = self.verify_certificate(node, certified).await;
        if let Err(ClientError::InvalidResponse { .. }) = result
            && let Ok(status) = node.with_min_height(0).get_status().await
            && status.chain_id != self.chain_id
        {
            let (url, actual, expected) = (node.get_url().into(), status.chain_id, self.chain_id);
            return Err(ClientError::WrongChain { url, actual, expected });
        }
        result
    }

    async fn verify_certificate(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<VerifiedHeader, ClientError> {
        let epoch = certified.header.membership_epoch;
        self.fetch_transitions(node, epoch).await?;
        let verifier = self.chain.lock().build_verifier(epoch);
        let header = verifier.and_then(|verifier| verifier.verify_header(certified));
        let header = header.map_err(|error| node.reject_response(error))?;
        self.node_set.verified_height.fetch_max(header.height, Ordering::AcqRel);
        self.chain.lock().insert_header(header);
        Ok(header)
    }

    async fn fetch_transitions(&self, node: &RawClient, epoch: u64) -> Result<(), ClientError> {
        let get_known_epoch = || self.chain.lock().get_latest_epoch();
        while let Some(known_epoch) = Some(get_known_epoch()).filter(|known_epoch| *known_epoch < epoch) {
            for transition in node.get_transitions(known_epoch).await?.transitions {
                self.chain.lock().append_transition(&transition).map_err(|error| node.reject_response(error))?;
            }
            if get_known_epoch() == known_epoch {
                return Err(node.reject_response(format!("no transition follows membership epoch {known_epoch}")));
            }
        }
        Ok(())
    }

    pub(crate) async fn fetch_receipts(
        &self,
        node: &RawClient,
        height: Height,
    ) -> Result<Arc<Vec<Receipt>>, ClientError> {
        let root = self.fetch_header(node, height).await?.result.receipts_root;
        let matches_root = |receipts: &[Receipt]| commit_records(HashTag::Receipts, receipts, GROUP_SIZE) == root;
        if height == 0 || matches_root(&[]) {
            return Ok(Arc::default());
        }
        let cell = {
            let mut lists = self.receipt_lists.lock();
            let cell = Arc::clone(lists.entry(height).or_default());
            if lists.len() > MAX_CACHED_RECEIPT_LISTS {
                lists.pop_first();
            }
            cell
        };
        let download = || async {
            let receipts = node.with_min_height(height).get_block_receipts(&self.chain_id, height).await?;
            if !matches_root(&receipts) {
                return Err(node.reject_response(format!("the receipts do not match the root of height {height}")));
            }
            Ok(Arc::new(receipts))
        };
        cell.get_or_try_init(download).await.cloned()
    }

    /// Returns the proved receipt of each claim. `claims` should be sorted by height.
    pub(crate) async fn fetch_claimed_receipts(
        &self,
        node: &RawClient,
        claims: &[ReceiptClaim],
    ) -> Result<Vec<Receipt>, ClientError> {
        let mut receipts = Vec::with_capacity(claims.len());
        for group in claims.chunk_by(|left, right| left.height == right.height) {
            let header = self.fetch_header(node, group[0].height).await?;
            let list = match group.len() {
                ..=MAX_PROOFS_PER_BLOCK => None,
                _ => Some(self.fetch_receipts(node, header.height).await?),
            };
            for ReceiptClaim { id, height, index } in group {
                let receipt = if let Some(list) = &list {
                    list.get(*index as usize).copied()
                } else {
                    let status = node.get_transaction(id, true, Duration::ZERO).await?;
                    let proved = status.receipt.zip(status.proof).filter(|(view, _)| view.index == *index);
                    proved.and_then(|(view, proof)| verify_receipt(&header, &view, &proof).ok())
                };
                receipts.push(receipt.filter(|receipt| receipt.id == *id).ok_or_else(|| {
                    node.reject_response(format!("no proof places {id} at index {index} of height {height}"))
                })?);
            }
        }
        Ok(receipts)
    }
}

fn extract_certified(node: &RawClient, block: BlockView) -> Result<CertifiedHeader, ClientError> {
    let certified = block.header.zip(block.certificate);
    let (header, certificate) = certified.ok_or_else(|| node.reject_response("the block has no certificate"))?;
    Ok(CertifiedHeader { header, certificate })
}
