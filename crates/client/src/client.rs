//! The verifying client, and its reads of headers, memberships, accounts and receipts.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use qledger_schema::{AccountView, EvidenceEntry, HaltReport};
use qledger_types::{AccountId, ChainVerifier, Genesis, Hash, Height, Membership, Receipt, TransactionId};

use crate::chain::VerifiedChain;
use crate::fetch::{ReceiptCache, extract_certified};
use crate::node_set::NodeSet;
use crate::proof::verify_receipt;
use crate::{
    ClientError, ClientOptions, EvidenceProof, RECEIPT_PROOF_VERSION, RawClient, ReceiptProof, VerifiedHeader,
};

/// Accepts only what it can verify against its genesis. Clones share their connections, caches and height.
#[derive(Clone)]
pub struct Client {
    pub(crate) node_set: Arc<NodeSet>,
    genesis: Arc<Genesis>,
    chain_id: Hash,
    pub(crate) chain: Arc<Mutex<VerifiedChain>>,
    pub(crate) receipt_cache: Arc<ReceiptCache>,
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
            receipt_cache: Arc::default(),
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
        self.node_set.run_with_failover(|node| async move { self.fetch_latest_header(&node).await }).await
    }

    /// Waits, up to the timeout, for `height` to be finalized.
    pub async fn get_header(&self, height: Height) -> Result<VerifiedHeader, ClientError> {
        self.node_set.run_with_failover(|node| async move { self.fetch_header(&node, height).await }).await
    }

    /// The membership that votes on the next block.
    pub async fn get_membership(&self) -> Result<Arc<Membership>, ClientError> {
        self.get_latest_header().await?;
        Ok(Arc::clone(self.chain.lock().get_latest_membership()))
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
}
