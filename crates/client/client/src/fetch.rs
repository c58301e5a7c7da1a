//! Fetches accounts and receipts from one node, and returns only what their proofs establish.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use qledger_schema::{AccountView, ErrorCode, ReceiptView};
use qledger_types::{AccountId, Hash, Height, Receipt, ReceiptScheme, Salt, TransactionId};

use crate::lease::Lease;
use crate::proof::{verify_account, verify_claimed_account, verify_receipt};
use crate::{Client, ClientError, RawClient};

/// For more receipts of one block than this, downloading all of its receipts is cheaper than a proof for each.
const MAX_PROOFS_PER_BLOCK: usize = 16;
const MAX_CACHED_RECEIPT_LISTS: usize = 4;

/// Keyed by height, `receipts_root` and node URL. Concurrent calls share a download from one node, and a hedged request
/// does not wait for the download that it bypasses.
pub(crate) type ReceiptCache = Mutex<BTreeMap<(Height, Hash, String), Arc<(Lease, OnceLock<Arc<Vec<Receipt>>>)>>>;

/// A node's unverified statement that a transaction's receipt is at this position.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ReceiptClaim {
    pub id: TransactionId,
    pub height: Height,
    pub index: u32,
}

impl ReceiptClaim {
    pub fn new(&ReceiptView { id, height, index, .. }: &ReceiptView) -> Self {
        Self { id, height, index }
    }
}

impl Client {
    /// The inner error is [`ClientError::NoAccount`], which is proved.
    pub(crate) async fn fetch_account(
        &self,
        node: &RawClient,
        id: AccountId,
    ) -> Result<(Height, Result<AccountView, ClientError>), ClientError> {
        let (proved_id, account) = match node.get_account(id, true).await {
            // Ids are consecutive, and the proof of any account commits to their count.
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => (0, node.get_account(0, true).await?),
            result => (id, result?),
        };
        let (height, node) = (account.height, &node.with_local_reads(true));
        node.check_min_height(height)?;
        let header = self.fetch_header(node, height).await?;
        if let Some(certificate) = account.certificate.as_ref().filter(|_| proved_id == id) {
            let claim = self.verify_read(node, certificate, &header.result.state_root).await?;
            verify_claimed_account(claim, id, &account).map_err(|error| node.reject_response(error))?;
            return Ok((height, Ok(account)));
        }
        verify_account(&header, proved_id, &account).map_err(|error| node.reject_response(error))?;
        let account_count = account.proof.as_ref().map_or(0, |proof| proof.accounts.record_count);
        if proved_id == id {
            Ok((height, Ok(account)))
        } else if u64::from(id) >= account_count {
            Ok((height, Err(ClientError::NoAccount { id, account_count, height })))
        } else {
            Err(node.reject_response(format!("the node denies account {id}, which exists at height {height}")))
        }
    }

    pub(crate) async fn fetch_receipts(
        &self,
        node: &RawClient,
        height: Height,
    ) -> Result<Arc<Vec<Receipt>>, ClientError> {
        let root = self.fetch_header(node, height).await?.result.receipts_root;
        // From rule version 2 on, every empty list has the same root.
        let schemes = [ReceiptScheme::Grouped, ReceiptScheme::Salted(Salt::ZERO)];
        if height == 0 || schemes.iter().any(|scheme| scheme.compute_root(&[]) == root) {
            return Ok(Arc::default());
        }
        let cell = {
            let mut lists = self.receipt_cache.lock();
            let cell = Arc::clone(lists.entry((height, root, node.get_url().into())).or_default());
            if lists.len() > MAX_CACHED_RECEIPT_LISTS {
                lists.pop_first();
            }
            cell
        };
        let (lease, list) = &*cell;
        let download = async {
            let (scheme, receipts) =
                node.with_min_height(height).get_salted_receipts(&self.get_chain_id(), height).await?;
            if scheme.compute_root(&receipts) != root {
                return Err(node.reject_response(format!("the receipts do not match the root of height {height}")));
            }
            Ok(Arc::clone(list.get_or_init(|| receipts.into())))
        };
        lease.get_or_compute(self.node_set.options.timeout / 2, || list.get().cloned(), Box::pin(download)).await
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
            // The release of a hold has expiry height 0. It is no transaction, so no lookup finds it.
            let has_release = group.iter().any(|claim| claim.id.get_expiry_height() == 0);
            let list = match group.len() {
                ..=MAX_PROOFS_PER_BLOCK if !has_release => None,
                _ => Some(self.fetch_readable_receipts(node, header.height).await?),
            };
            for ReceiptClaim { id, height, index } in group {
                let receipt = if let Some(list) = &list {
                    list.get_receipt(node, *height, *index)?
                } else {
                    let status = node.with_min_height(*height).get_transaction(id, true, Duration::ZERO).await?;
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
