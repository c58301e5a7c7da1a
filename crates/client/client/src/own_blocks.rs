//! Follows a member's accounts without whole blocks. Entry numbers prove that no settlement is omitted (K32).

use std::collections::HashMap;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use qledger_types::{AccountId, Height, Receipt, visit_entries};

use crate::{Client, ClientError, RawClient, RequestKind};

const CONCURRENT_ACCOUNTS: usize = 64;
/// Each step reads every account once, so a reader that is behind takes several blocks.
const MAX_STEP_BLOCKS: u64 = 32;

/// A block's height, and receipts with their indexes.
pub(crate) type OwnBlock = (Height, Vec<(u32, Receipt)>);

/// The proved entry count of each account after the block at `height`.
pub(crate) struct EntryCounts {
    pub height: Height,
    counts: HashMap<AccountId, u64>,
}

impl EntryCounts {
    /// Whether `blocks` hold each entry between these counts and `later`, exactly once.
    fn leads_to(&self, blocks: &[OwnBlock], later: &Self) -> bool {
        let (mut counts, mut is_consecutive) = (self.counts.clone(), true);
        for (_, receipts) in blocks {
            visit_entries(receipts.iter().map(|(index, receipt)| (*index, receipt)), |_, _, entry| {
                if let Some(count) = counts.get_mut(&entry.account) {
                    *count += 1;
                    is_consecutive &= entry.entry_count == *count;
                }
            });
        }
        is_consecutive && counts == later.counts
    }
}

impl Client {
    pub(crate) async fn read_entry_counts(
        &self,
        accounts: &[AccountId],
        height: Height,
    ) -> Result<EntryCounts, ClientError> {
        let read_count = |id: AccountId| async move {
            Ok::<_, ClientError>((id, self.get_balance_at(id, height).await?.entry_count))
        };
        let counts = stream::iter(accounts.to_vec()).map(read_count).buffer_unordered(CONCURRENT_ACCOUNTS);
        Ok(EntryCounts { height, counts: counts.try_collect().await? })
    }

    /// The readable receipts of one or more blocks after `start`, through at most `last_height`, and the counts after them.
    /// Waits, up to the timeout, for the first block.
    pub(crate) async fn read_own_blocks(
        &self,
        start: &EntryCounts,
        last_height: Height,
    ) -> Result<(Vec<OwnBlock>, EntryCounts), ClientError> {
        let first_height = start.height + 1;
        self.prepare_blocks(first_height..=last_height).await?;
        let last_height =
            last_height.min(self.state.get_head().height).clamp(first_height, start.height + MAX_STEP_BLOCKS);
        let end = self.read_entry_counts(&Vec::from_iter(start.counts.keys().copied()), last_height).await?;
        let attempt = |node: RawClient| {
            let end = &end;
            async move {
                let node = &node;
                let fetch_block = |height| async move {
                    Ok::<_, ClientError>((height, self.fetch_readable_receipts(node, height).await?.list_receipts()))
                };
                let blocks = try_join_all((first_height..=last_height).map(fetch_block)).await?;
                let message = format!("it omits or conceals an entry in blocks {first_height} to {last_height}");
                start.leads_to(&blocks, end).then_some(blocks).ok_or_else(|| node.reject_response(message))
            }
        };
        let blocks = self.run_call(RequestKind::Download, attempt).await?;
        Ok((blocks, end))
    }
}
