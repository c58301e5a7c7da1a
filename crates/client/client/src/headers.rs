//! Fetches headers and membership transitions from one node, and verifies them against the known chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use qledger_schema::{BlockView, ErrorCode};
use qledger_types::{CertifiedHeader, Height};

use crate::chain::Link;
use crate::lease::Lease;
use crate::{Client, ClientError, ProofError, RawClient, VerifiedHeader};

/// The headers of a hash chain that are requested at once.
const LINK_WINDOW_SIZE: u64 = 32;
const MAX_HEADER_LOCKS: usize = 64;

/// Keyed by height and node URL. Concurrent calls share one download and one signature check, and a hedged request does
/// not wait for the node that it bypasses.
pub(crate) type HeaderLocks = Mutex<BTreeMap<(Height, String), Arc<Lease>>>;

impl Client {
    pub(crate) async fn fetch_latest_header(&self, node: &RawClient) -> Result<VerifiedHeader, ClientError> {
        Ok(self.fetch_latest_block(node).await?.0)
    }

    /// The certified header is `None` at the genesis.
    pub(crate) async fn fetch_latest_block(
        &self,
        node: &RawClient,
    ) -> Result<(VerifiedHeader, Option<CertifiedHeader>), ClientError> {
        let (block, node) = (node.get_latest_block().await, &node.with_local_reads(true));
        // After a restart, the chain may be below this client's head.
        if block.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::HeightNotReached)) {
            self.check_restarts(node).boxed().await?;
        }
        let certified =
            Some(block?).filter(|block| block.height > 0).map(|block| extract_certified(node, block)).transpose()?;
        let header = match &certified {
            None => self.fetch_header(node, 0).await?,
            Some(certified) => self.verify_header(node, certified).await?,
        };
        node.check_min_height(header.height)?;
        Ok((header, certified))
    }

    pub(crate) async fn fetch_header(&self, node: &RawClient, height: Height) -> Result<VerifiedHeader, ClientError> {
        self.load_header(node, height, fetch_certified(node, height)).await
    }

    /// Returns the cached header of `height`, or else verifies the result of `source`, which must have that height.
    pub(crate) async fn load_header(
        &self,
        node: &RawClient,
        height: Height,
        source: impl Future<Output = Result<CertifiedHeader, ClientError>>,
    ) -> Result<VerifiedHeader, ClientError> {
        let get_cached = || self.state.chain.lock().get_header(height);
        if let Some(header) = get_cached() {
            return Ok(header);
        }
        let lease = self.get_header_lease(height, node.get_url().into());
        let fetch_header = Box::pin(async { self.verify_header(node, &source.await?).await });
        lease.get_or_compute(self.node_set.options.stall_timeout, get_cached, fetch_header).await
    }

    /// Waits at the node until the head has reached `height`. Its latest header also shows how many later blocks are final.
    pub(crate) async fn fetch_head_through(&self, node: &RawClient, height: Height) -> Result<(), ClientError> {
        let lease = self.get_header_lease(height, format!("{}/latest", node.get_url()));
        let get_cached = || (self.state.get_head().height >= height).then_some(());
        let node = node.with_min_height(height.max(self.get_verified_height()));
        let fetch_header = Box::pin(self.fetch_latest_header(&node).map_ok(drop));
        lease.get_or_compute(self.node_set.options.stall_timeout, get_cached, fetch_header).await
    }

    fn get_header_lease(&self, height: Height, source: String) -> Arc<Lease> {
        let mut locks = self.header_locks.lock();
        if locks.len() >= MAX_HEADER_LOCKS {
            locks.pop_first();
        }
        Arc::clone(locks.entry((height, source)).or_default())
    }

    /// Skips the signature checks if the header or its child is cached.
    pub(crate) async fn verify_header(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<VerifiedHeader, ClientError> {
        let matched = self.state.chain.lock().insert_matching(&certified.header);
        match matched.filter(|header| header.result == certified.certificate.value.result) {
            Some(header) => Ok(header),
            None => self.verify_certified(node, certified).await,
        }
    }

    /// Always checks the certificate.
    pub(crate) async fn verify_certified(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<VerifiedHeader, ClientError> {
        let header = self.verify_and_explain(node, certified).boxed().await?;
        self.confirm_certified(node, header, certified).boxed().await
    }

    /// Verifies the block that a trusted header names, or its child. One that precedes the accumulator needs no hash
    /// chain. It is then not cached, because the trusted hash does not commit to its result.
    pub(crate) async fn verify_trusted(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<(), ClientError> {
        let header = self.verify_and_explain(node, certified).boxed().await?;
        match self.link_header(node, header, certified).boxed().await? {
            Ok(()) | Err(ProofError::Unlinked(_)) => Ok(()),
            Err(error) => Err(self.reject_proof(node, error)),
        }
    }

    async fn verify_and_explain(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<VerifiedHeader, ClientError> {
        match self.verify_certificate(node, certified).await {
            Err(error @ ClientError::InvalidResponse { .. }) => Err(self.explain_rejection(node, error).await),
            result => result,
        }
    }

    /// Caches `header`, the result of verifying `certified`, once a proof or a hash chain links it to the head.
    async fn confirm_certified(
        &self,
        node: &RawClient,
        header: VerifiedHeader,
        certified: &CertifiedHeader,
    ) -> Result<VerifiedHeader, ClientError> {
        let mut result = self.link_header(node, header, certified).await?;
        let (linkable_height, max_length) = {
            let chain = self.state.chain.lock();
            (chain.get_first_linkable_height(), chain.get_max_link_length())
        };
        if matches!(result, Err(ProofError::Unlinked(height)) if linkable_height.saturating_sub(height) <= max_length) {
            Box::pin(self.fetch_hash_chain(node, header.height.saturating_add(1), linkable_height)).await?;
            result = self.link_header(node, header, certified).await?;
        }
        result.map(|()| header).map_err(|error| self.reject_proof(node, error))
    }

    async fn link_header(
        &self,
        node: &RawClient,
        header: VerifiedHeader,
        certified: &CertifiedHeader,
    ) -> Result<Result<(), ProofError>, ClientError> {
        self.run_with_proofs(node, &[], |chain, proofs| {
            chain.insert_certified(header, certified, Link::Required(proofs))
        })
        .await
    }

    pub(crate) fn reject_proof(&self, node: &RawClient, error: ProofError) -> ClientError {
        self.state.convert_error(error, |error| node.reject_response(error))
    }

    /// Checks the certificate under the membership of its epoch, whether or not those keys are retired.
    async fn verify_certificate(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<VerifiedHeader, ClientError> {
        if certified.header.incarnation > self.state.chain.lock().get_latest_membership().get_incarnation() {
            self.check_restarts(node).boxed().await?;
        }
        let epoch = certified.header.membership_epoch;
        let known_epoch = self.state.chain.lock().get_latest_epoch();
        self.fetch_transitions(node, known_epoch, epoch).await?;
        let reject_proof = |error| self.reject_proof(node, error);
        let verifier = self.state.chain.lock().build_verifier(epoch).map_err(reject_proof)?;
        let header = verifier.verify_header(certified).map_err(reject_proof)?;
        // The header ends its epoch. The transition records that, so that this membership certifies no later height.
        if certified.header.next_membership_hash != verifier.membership.compute_hash() {
            self.fetch_transitions(node, known_epoch.max(epoch), epoch + 1).await?;
            let transition = self.state.chain.lock().list_transitions(epoch, epoch + 1).remove(0);
            if transition.certified.certificate.value != certified.certificate.value {
                let error = self.state.chain.lock().build_refutation(&transition.certified, certified);
                return Err(reject_proof(error));
            }
        }
        Ok(header)
    }

    async fn fetch_transitions(&self, node: &RawClient, mut epoch: u64, last_epoch: u64) -> Result<(), ClientError> {
        while epoch < last_epoch {
            let transitions = node.get_transitions(epoch).await?.transitions;
            let epochs = transitions.iter().map(|transition| transition.certified.header.membership_epoch);
            if transitions.is_empty() || !epochs.eq((epoch..).take(transitions.len())) {
                return Err(node.reject_response(format!("no transition follows membership epoch {epoch}")));
            }
            let heights = Vec::from_iter(transitions.iter().map(|transition| transition.certified.header.height));
            for (index, transition) in transitions.iter().enumerate() {
                let result = self
                    .run_with_proofs(node, &heights[index..], |chain, proofs| {
                        chain.append_transition(transition, proofs)
                    })
                    .await?;
                result.map_err(|error| self.reject_proof(node, error))?;
                epoch += 1;
            }
        }
        Ok(())
    }

    /// A certificate also fails if the node serves another chain, or a history with other membership transitions.
    async fn explain_rejection(&self, node: &RawClient, error: ClientError) -> ClientError {
        if let Ok(status) = node.with_min_height(0).get_status().await
            && status.chain_id != self.get_chain_id()
        {
            let (url, actual, expected) = (node.get_url().into(), status.chain_id, self.get_chain_id());
            return ClientError::WrongChain { url, actual, expected };
        }
        let known_epoch = self.state.chain.lock().get_latest_epoch();
        self.fetch_transitions(node, 0, known_epoch).await.err().filter(ClientError::is_fatal).unwrap_or(error)
    }

    /// Caches the headers from `trusted_height` down to `first_height`, each verified by its child's parent hash.
    async fn fetch_hash_chain(
        &self,
        node: &RawClient,
        first_height: Height,
        trusted_height: Height,
    ) -> Result<(), ClientError> {
        let is_missing = |height: &Height| self.state.chain.lock().get_header(*height).is_none();
        let mut next_height = trusted_height;
        while let Some(highest) = (first_height..=next_height).rev().find(is_missing) {
            next_height = highest;
            // Concurrent calls share a window, and wait only briefly for a slow node.
            let Some(_guard) = self.hash_chain_lease.acquire_or_wait(self.node_set.options.stall_timeout).await else {
                continue;
            };
            next_height = highest.saturating_sub(LINK_WINDOW_SIZE).max(first_height - 1);
            let heights = (next_height + 1..=highest).rev().filter(is_missing);
            let mut links = FuturesOrdered::from_iter(heights.map(|height| fetch_certified(node, height)));
            while let Some(certified) = links.try_next().await? {
                let height = certified.header.height;
                if height == trusted_height {
                    let header = self.verify_certificate(node, &certified).await?;
                    let result = self.link_header(node, header, &certified).await?;
                    result.map_err(|error| self.reject_proof(node, error))?;
                } else if self.state.chain.lock().insert_matching(&certified.header).is_none() {
                    return Err(
                        node.reject_response(format!("block {height} is no ancestor of block {trusted_height}"))
                    );
                }
            }
        }
        Ok(())
    }
}

/// Waits at the node for `height`. The result is unverified.
pub(crate) async fn fetch_certified(node: &RawClient, height: Height) -> Result<CertifiedHeader, ClientError> {
    let certified = extract_certified(node, node.with_min_height(height).get_block(height).await?)?;
    match certified.header.height {
        actual if actual == height => Ok(certified),
        actual => Err(node.reject_response(format!("the header has height {actual}, expected {height}"))),
    }
}

fn extract_certified(node: &RawClient, block: BlockView) -> Result<CertifiedHeader, ClientError> {
    let certified = block.header.zip(block.certificate);
    let (header, certificate) = certified.ok_or_else(|| node.reject_response("the block has no certificate"))?;
    Ok(CertifiedHeader { header, certificate })
}
