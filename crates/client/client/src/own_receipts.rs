//! The receipts of a block that the token may read: all of them, or those of a member (K32).

use std::sync::Arc;

use qledger_schema::{ReceiptView, decode_own_receipts};
use qledger_types::{Height, Receipt};

use crate::{Client, ClientError, RawClient};

/// Each is proved.
#[derive(Clone)]
pub(crate) enum ReadableReceipts {
    All(Arc<Vec<Receipt>>),
    /// By ascending index. Nothing proves that the node has omitted none.
    Own {
        receipts: Vec<(u32, Receipt)>,
        proved_count: Option<u32>,
    },
}

impl ReadableReceipts {
    /// `None` only if the block is proved to end before `index`.
    pub fn get_receipt(&self, node: &RawClient, height: Height, index: u32) -> Result<Option<Receipt>, ClientError> {
        match self {
            Self::All(receipts) => Ok(receipts.get(index as usize).copied()),
            Self::Own { proved_count: Some(count), .. } if index >= *count => Ok(None),
            Self::Own { receipts, .. } => match receipts.binary_search_by_key(&index, |(index, _)| *index) {
                Ok(position) => Ok(Some(receipts[position].1)),
                Err(_) => Err(node.reject_response(format!("it omits receipt {index} of block {height}"))),
            },
        }
    }

    /// Ends with the block.
    pub fn list_views(
        &self,
        node: &RawClient,
        height: Height,
        indexes: std::ops::Range<u32>,
    ) -> Result<Vec<ReceiptView>, ClientError> {
        let get_view =
            |index| Ok(self.get_receipt(node, height, index)?.map(|found| ReceiptView::new(height, index, &found)));
        indexes.map_while(|index| get_view(index).transpose()).collect()
    }

    pub fn list_receipts(self) -> Vec<(u32, Receipt)> {
        match self {
            Self::All(receipts) => (0..).zip(receipts.iter().copied()).collect(),
            Self::Own { receipts, .. } => receipts,
        }
    }
}

impl Client {
    pub(crate) async fn fetch_readable_receipts(
        &self,
        node: &RawClient,
        height: Height,
    ) -> Result<ReadableReceipts, ClientError> {
        match self.fetch_receipts(node, height).await {
            Err(error) if error.is_forbidden() => {}
            result => return result.map(ReadableReceipts::All),
        }
        let root = self.fetch_header(node, height).await?.result.receipts_root;
        let bytes = node.with_min_height(height).get_bytes(&format!("/v1/blocks/{height}/receipts?own=true")).await?;
        let build_error = || node.reject_response(format!("the receipts do not match the root of height {height}"));
        let proof = decode_own_receipts(&bytes).ok_or_else(build_error)?;
        if proof.receipts.is_empty() {
            return Ok(ReadableReceipts::Own { receipts: Vec::new(), proved_count: None });
        }
        let receipts = proof.verify_receipts(&root).ok_or_else(build_error)?;
        Ok(ReadableReceipts::Own { receipts, proved_count: Some(proof.receipt_count) })
    }
}
