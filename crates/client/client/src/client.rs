//! The verifying client, and its reads of headers, memberships, accounts and blocks.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use qledger_schema::{AccountView, ErrorCode, EvidenceEntry, HaltReport};
use qledger_types::{AccountId, CertifiedHeader, ChainVerifier, Genesis, Hash, Height, Membership, Receipt};

use crate::lease::Lease;
use crate::{
    ChainState, ClientError, ClientOptions, EvidenceProof, NodeSet, RECEIPT_PROOF_VERSION, RawClient, RequestKind,
    VerifiedHeader,
};

/// Accepts only what it can verify against its genesis and its stored head. Clones share their connections and caches.
/// A read of the current state is linearizable, or fails (K33).
#[derive(Clone)]
pub struct Client {
    pub(crate) node_set: Arc<NodeSet>,
    genesis: Arc<Genesis>,
    chain_id: Hash,
    pub(crate) state: Arc<ChainState>,
    pub(crate) last_survey: Arc<OnceLock<Mutex<crate::survey::SurveyRecord>>>,
    pub(crate) survey_lease: Arc<Lease>,
    pub(crate) coalescer: Arc<crate::coalescing::Coalescer>,
    /// The node whose answer last replaced the head.
    pub(crate) head_source: Arc<Mutex<Option<RawClient>>>,
    pub(crate) hash_chain_lease: Arc<Lease>,
    pub(crate) header_locks: Arc<crate::headers::HeaderLocks>,
    pub(crate) receipt_cache: Arc<crate::fetch::ReceiptCache>,
    pub(crate) allows_stale_reads: bool,
}

impl Client {
    pub fn new(genesis: Genesis, urls: &[String], options: ClientOptions) -> Result<Self, ClientError> {
        let (chain_id, state) =
            (genesis.compute_chain_id(), ChainState::open(&genesis, &options.state)?.with_timeout(options.timeout));
        let block_interval = Duration::from_millis(genesis.parameters.block_interval_ms.into());
        Ok(Self {
            node_set: Arc::new(NodeSet::new(chain_id, block_interval, urls, options)?),
            chain_id,
            genesis: Arc::new(genesis),
            state: Arc::new(state),
            last_survey: Arc::default(),
            coalescer: Arc::default(),
            survey_lease: Arc::default(),
            head_source: Arc::default(),
            hash_chain_lease: Arc::default(),
            header_locks: Arc::default(),
            receipt_cache: Arc::default(),
            allows_stale_reads: false,
        })
    }

    /// Fetches the genesis from any node, and checks that its hash is `chain_id`.
    pub async fn connect(chain_id: Hash, urls: &[String], options: ClientOptions) -> Result<Self, ClientError> {
        let fetch_genesis = |node: RawClient| async move {
            let genesis = node.get_genesis().await?.genesis;
            match genesis.compute_chain_id() {
                actual if actual == chain_id => Ok(genesis),
                actual => {
                    Err(ClientError::Config(format!("{} serves chain {actual}, expected {chain_id}", node.get_url())))
                }
            }
        };
        // The block interval is not known yet, and no read depends on it.
        let node_set = NodeSet::new(chain_id, Duration::from_secs(1), urls, options.clone())?;
        Self::new(node_set.run_hedged(RequestKind::Read, fetch_genesis).await?, urls, options)
    }

    /// A clone whose reads of the current state skip the read barrier, so that they work in a halt or a partition. They
    /// never move backward, but may lack final blocks: pass an answer's height to [`Self::get_block_age`].
    pub fn with_stale_reads(&self) -> Self {
        Self { allows_stale_reads: true, ..self.clone() }
    }

    /// The time since the block at `height`, by this machine's clock.
    pub async fn get_block_age(&self, height: Height) -> Result<Duration, ClientError> {
        let time_ms = self.get_header(height).await?.time_ms;
        Ok(Duration::from_millis(crate::payment::get_clock_ms().saturating_sub(time_ms)))
    }

    pub fn get_chain_id(&self) -> Hash {
        self.chain_id
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// For a caller that sends its own requests under this client's failover policy.
    pub fn get_node_set(&self) -> &NodeSet {
        &self.node_set
    }

    /// This chain's state directory, unless the state is in memory.
    pub fn get_state_directory(&self) -> Option<&Path> {
        self.state.get_directory()
    }

    /// Whether any listed node has answered any request of this client.
    pub fn has_node_answer(&self) -> bool {
        self.node_set.list_indexes(0).any(|index| self.node_set.get_node(index).has_answered())
    }

    /// The highest height verified so far. No later call answers from below it.
    pub fn get_verified_height(&self) -> Height {
        self.state.get_head().height.max(self.node_set.options.min_height)
    }

    /// The result is at least as high as every block that was final at the call.
    pub async fn get_latest_header(&self) -> Result<VerifiedHeader, ClientError> {
        self.limit_call(async move {
            if !self.prepare_call().await? || !self.allows_stale_reads {
                self.read_highest(|node| async move { Ok((self.fetch_latest_header(&node).await?.height, ())) })
                    .await?;
            }
            let head = self.state.get_head();
            self.save_head().await.map(|()| head)
        })
        .await
    }

    /// Waits, up to the timeout, for `height` to be finalized.
    pub async fn get_header(&self, height: Height) -> Result<VerifiedHeader, ClientError> {
        let kind = if height > self.state.get_head().height { RequestKind::NextBlock } else { RequestKind::Read };
        let header = self.run_call(kind, |node| async move { self.fetch_header(&node, height).await }).await?;
        self.node_set.record_verified_height(height);
        Ok(header)
    }

    /// Checks that `certified`, which comes from a proof or an archive, is in the history of the listed nodes.
    /// Returns their latest header.
    pub async fn confirm_header(&self, certified: &CertifiedHeader) -> Result<VerifiedHeader, ClientError> {
        self.limit_call(async move {
            let (latest, height) = (self.get_latest_header().await?, certified.header.height);
            self.state.chain.lock().check_kept(certified, false)?;
            // The source of `certified` may be one block ahead. A block from before the accumulator has no proof, so it
            // is compared with the nodes' own, unless every node has pruned that.
            if height <= latest.height.saturating_add(1)
                && !latest.commits_to(height)
                && let Err(error) = self.get_header(height).await
                && error.get_code() != Some(ErrorCode::HistoryUnavailable)
            {
                return Err(error);
            }
            self.run_with_any_proof(|proofs| async move { self.state.check_header(certified, Some(&proofs)) }).await?;
            Ok(self.state.get_head())
        })
        .await
    }

    /// The membership that votes on the next block.
    pub async fn get_membership(&self) -> Result<Arc<Membership>, ClientError> {
        self.get_latest_header().await?;
        Ok(Arc::clone(self.state.chain.lock().get_latest_membership()))
    }

    /// One node's evidence, each with the unverified height that recorded it, and the membership that names the
    /// offenders. A node can omit evidence, but cannot invent any.
    pub async fn list_evidence(&self) -> Result<(Arc<Membership>, Vec<(EvidenceProof, Option<Height>)>), ClientError> {
        let attempt = |node: RawClient| async move {
            let entries = node.get_evidence().await?.evidence;
            let membership = self.get_recent_membership().await?;
            let (version, chain_id) = (RECEIPT_PROOF_VERSION, self.chain_id);
            let mut proofs = Vec::new();
            for EvidenceEntry { evidence, recorded_height, .. } in entries {
                let chain = self.state.chain.lock();
                let verify_in = |epoch: u64| {
                    let signers = chain.build_verifier(epoch)?.membership;
                    qledger_registry::verify_evidence(&signers, &ChainVerifier(chain_id), &evidence)?;
                    Ok::<_, crate::ProofError>(epoch)
                };
                let verdicts = chain.list_last_epochs().into_iter().map(verify_in);
                let epoch = verdicts.reduce(|first, next| first.or_else(|error| next.map_err(|_| error)));
                let epoch = epoch.expect("a chain has an epoch").map_err(|error| node.reject_response(error))?;
                let transitions = chain.list_transitions(0, epoch);
                proofs.push((EvidenceProof { version, chain_id, evidence, transitions }, recorded_height));
            }
            Ok((membership, proofs))
        };
        self.run_call(RequestKind::Download, attempt).await
    }

    /// One node's view of the current votes. It cannot be verified.
    pub async fn get_halt_report(&self) -> Result<HaltReport, ClientError> {
        self.node_set.run_hedged(RequestKind::Read, |node| async move { node.get_halt().await }).await
    }

    /// Fails with [`ClientError::NoAccount`] if a proof shows that `id` does not exist. No proof covers `held`, so it is
    /// `None` unless two listed nodes report the same sum, or the only listed one reports it (W11).
    pub async fn get_account(&self, id: AccountId) -> Result<AccountView, ClientError> {
        let held_by_url = &Mutex::new(HashMap::new());
        let attempt = |node: RawClient| async move {
            let (height, account) = self.fetch_account(&node, id).await?;
            held_by_url
                .lock()
                .insert(node.get_url().to_owned(), account.as_ref().ok().and_then(|account| account.held));
            Ok((height, account))
        };
        let account = self.read_highest(attempt).await.map_err(|error| match error {
            // Only a proved absence may have this code.
            ClientError::Api { url, detail } if detail.code == ErrorCode::NotFound => {
                ClientError::InvalidResponse { url, reason: format!("{detail}, without a proof") }
            }
            error => error,
        })??;
        let report_count = held_by_url.lock().values().filter(|held| **held == account.held).count();
        Ok(AccountView { held: account.held.filter(|_| report_count >= self.node_set.count_nodes().min(2)), ..account })
    }

    /// Waits, up to the timeout, for `height` to be finalized.
    pub async fn get_block_receipts(&self, height: Height) -> Result<Vec<Receipt>, ClientError> {
        self.share_block_receipts(height).await.map(Arc::unwrap_or_clone)
    }

    /// Like [`Self::get_block_receipts`], without copying the cached list.
    pub async fn share_block_receipts(&self, height: Height) -> Result<Arc<Vec<Receipt>>, ClientError> {
        self.limit_call(async move {
            self.get_header(height).await?;
            self.run_call(RequestKind::Download, |node| async move { self.fetch_receipts(&node, height).await }).await
        })
        .await
    }
}
