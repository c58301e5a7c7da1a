//! Supplies the verified chain with the proofs of ancestry that it asks for (K3).

use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::select_ok;
use qledger_types::{AncestryProof, Height, MAX_PROVED_HEIGHTS};

use crate::ancestry::{Proofs, has_link};
use crate::chain::VerifiedChain;
use crate::{Client, ClientError, ProofError, RawClient, RequestKind};

/// A step needs a further proof only if a concurrent call or process has moved the head.
const MAX_PROOF_REQUESTS: usize = 8;

impl Client {
    /// Runs `step` with the proofs that came inside the answers of `node`, and requests one only if those do not suffice.
    /// That proof also links `later_heights`, for the caller's next steps.
    pub(crate) async fn run_with_proofs(
        &self,
        node: &RawClient,
        later_heights: &[Height],
        step: impl Fn(&mut VerifiedChain, &Proofs) -> Result<(), ProofError>,
    ) -> Result<Result<(), ProofError>, ClientError> {
        let (mut proofs, mut requested) = (node.list_proofs(), Vec::new());
        loop {
            let result = {
                let mut chain = self.state.chain.lock();
                let (previous_head, result) = (chain.get_head(), step(&mut chain, &proofs));
                if chain.get_head() != previous_head {
                    *self.head_source.lock() = Some(node.clone());
                }
                result
            };
            match result {
                Err(ProofError::Unproved(pair))
                    if !requested.contains(&pair) && requested.len() < MAX_PROOF_REQUESTS =>
                {
                    requested.push(pair);
                    let proof = self.fetch_proof(node, pair, later_heights).boxed().await?;
                    node.insert_proof(Arc::clone(&proof));
                    proofs.push(proof);
                }
                result => return Ok(result),
            }
        }
    }

    /// `node` may lag behind a cached header of the higher height, so the node that supplied the head is asked too.
    async fn fetch_proof(
        &self,
        node: &RawClient,
        pair: [Height; 2],
        later_heights: &[Height],
    ) -> Result<Arc<AncestryProof>, ClientError> {
        let heights = &Vec::from_iter(pair.iter().chain(later_heights).copied().take(MAX_PROVED_HEIGHTS));
        let descendant = self.state.chain.lock().get_header(pair[1]);
        let head_source = self.head_source.lock().clone();
        let head_source = head_source.filter(|source| descendant.is_some() && source.get_url() != node.get_url());
        let request_proof = |source: RawClient| async move {
            let proof = Arc::new(source.get_ancestry(heights).await?);
            if descendant.is_some_and(|descendant| !has_link(&proof, pair[0], &descendant)) {
                return Err(source.reject_response(ProofError::Unproved(pair)));
            }
            Ok(proof)
        };
        let requests = std::iter::once(node.clone()).chain(head_source).map(|source| request_proof(source).boxed());
        select_ok(requests).await.map(|(proof, _)| proof)
    }

    /// Runs `step`, and repeats it with proofs from any node if the stored head or the caller's header needs one.
    pub(crate) async fn run_with_any_proof<F: Future<Output = Result<(), ClientError>> + Send>(
        &self,
        step: impl Fn(Vec<Arc<AncestryProof>>) -> F + Sync,
    ) -> Result<(), ClientError> {
        let first_pair = match step(Vec::new()).await {
            Err(ClientError::Proof(ProofError::Unproved(pair))) => pair,
            result => return result,
        };
        let step = &step;
        let attempt = |node: RawClient| async move {
            let (mut pair, mut proofs) = (first_pair, Vec::new());
            loop {
                proofs.push(Arc::new(node.get_ancestry(&pair).await?));
                match step(proofs.clone()).await {
                    Err(ClientError::Proof(ProofError::Unproved(next))) if next != pair => pair = next,
                    Err(ClientError::Proof(error @ ProofError::Unproved(_))) => return Err(node.reject_response(error)),
                    result => return Ok(result),
                }
            }
        };
        self.node_set.run_hedged(RequestKind::Read, attempt).boxed().await?
    }

    /// Adopts what other processes have verified. Without a change it costs one short read.
    pub(crate) async fn load_head(&self) -> Result<(), ClientError> {
        self.run_with_any_proof(|proofs| self.state.load_head(proofs)).await
    }

    /// Makes the head durable. It writes once for each new head, however many calls rely on it.
    pub(crate) async fn save_head(&self) -> Result<(), ClientError> {
        self.save_through(self.state.get_head().height).await
    }

    /// Like [`Self::save_head`], but any stored head from the verified `height` on suffices.
    pub(crate) async fn save_through(&self, height: Height) -> Result<(), ClientError> {
        self.run_with_any_proof(|proofs| self.state.save_through(height, proofs)).await
    }
}
