//! Fetches headers, accounts and receipts from one node, and returns only what their proofs establish.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use qledger_schema::{AccountView, BlockView};
use qledger_types::merkle::{GROUP_SIZE, commit_records};
use qledger_types::{AccountId, CertifiedHeader, Hash, HashTag, Height, Receipt, TransactionId};
use tokio::sync::OnceCell;

use crate::proof::{verify_account, verify_receipt};
use crate::{Client, ClientError, RawClient, VerifiedHeader};

/// For more receipts of one block than this, downloading all of its receipts is cheaper than a proof for each.
const MAX_PROOFS_PER_BLOCK: usize = 16;
const MAX_CACHED_RECEIPT_LISTS: usize = 4;

/// Keyed by height and `receipts_root`, so that a list is never returned for another header of its height.
pub(crate) type ReceiptCache = Mutex<BTreeMap<(Height, Hash), Arc<OnceCell<Arc<Vec<Receipt>>>>>>;

/// A node's unverified statement that a transaction's receipt is at this position.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ReceiptClaim {
    pub id: TransactionId,
    pub height: Height,
    pub index: u32,
}

impl Client {
    pub(crate) async fn fetch_account(&self, node: &RawClient, id: AccountId) -> Result<AccountView, ClientError> {
        let account = node.get_account(id, true).await?;
        node.check_min_height(account.height)?;
        let header = self.fetch_header(node, account.height).await?;
        verify_account(&header, id, &account).map_err(|error| node.reject_response(error))?;
        Ok(account)
    }

    pub(crate) async fn fetch_latest_header(&self, node: &RawClient) -> Result<VerifiedHeader, ClientError> {
        let header = match node.get_latest_block().await? {
            BlockView { height: 0, .. } => self.fetch_header(node, 0).await?,
            block => self.verify_header(node, &extract_certified(node, block)?).await?,
        };
        node.check_min_height(header.height)?;
        Ok(header)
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

    /// Skips the signature checks if the header or its child is cached.
    async fn verify_header(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<VerifiedHeader, ClientError> {
        let matched = self.chain.lock().match_header(&certified.header);
        let Some(header) = matched else { return self.verify_certified(node, certified).await };
        self.chain.lock().insert_header(header).map_err(|error| node.reject_response(error))?;
        Ok(header)
    }

    /// Always checks the certificate. If that fails, asks for the node's chain id to explain why.
    pub(crate) async fn verify_certified(
        &self,
        node: &RawClient,
        certified: &CertifiedHeader,
    ) -> Result<VerifiedHeader, ClientError> {
        let result = self.verify_certificate(node, certified).await;
        if let Err(ClientError::InvalidResponse { .. }) = result
            && let Ok(status) = node.with_min_height(0).get_status().await
            && status.chain_id != self.get_chain_id()
        {
            let (url, actual, expected) = (node.get_url().into(), status.chain_id, self.get_chain_id());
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
        let reject_response = |error| node.reject_response(error);
        let verifier = self.chain.lock().build_verifier(epoch).map_err(reject_response)?;
        let header = verifier.verify_header(certified).map_err(reject_response)?;
        // The header ends its epoch. The transition records that, so that this membership certifies no later height.
        if certified.header.next_membership_hash != verifier.membership.compute_hash() {
            self.fetch_transitions(node, epoch + 1).await?;
        }
        // Under one lock, so that no call finds a cached header above the verified height.
        let mut chain = self.chain.lock();
        chain.insert_header(header).map_err(reject_response)?;
        self.node_set.verified_height.fetch_max(header.height, Ordering::AcqRel);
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
            let mut lists = self.receipt_cache.lock();
            let cell = Arc::clone(lists.entry((height, root)).or_default());
            if lists.len() > MAX_CACHED_RECEIPT_LISTS {
                lists.pop_first();
            }
            cell
        };
        let download = || async {
            let receipts = node.with_min_height(height).get_block_receipts(&self.get_chain_id(), height).await?;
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

pub(crate) fn extract_certified(node: &RawClient, block: BlockView) -> Result<CertifiedHeader, ClientError> {
    let certified = block.header.zip(block.certificate);
    let (header, certificate) = certified.ok_or_else(|| node.reject_response("the block has no certificate"))?;
    Ok(CertifiedHeader { header, certificate })
}
