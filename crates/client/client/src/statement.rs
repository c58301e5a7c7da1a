//! Statement pages, proved entry by entry.

use qledger_schema::{AccountView, StatementEntry, StatementPage};
use qledger_types::AccountId;
use tokio::time::Instant;

use crate::fetch::ReceiptClaim;
use crate::{Client, ClientError, RawClient};

impl Client {
    /// Up to `limit` entries, each proved, and numbered from `after_entry + 1` without a gap. The page ends early once
    /// half of the timeout has passed: continue until `next_after_entry` is `None`.
    pub async fn get_statement(
        &self,
        id: AccountId,
        after_entry: u64,
        limit: usize,
    ) -> Result<StatementPage, ClientError> {
        let page = self.limit_call(self.read_statement_page(id, after_entry, limit)).await?;
        let StatementPage { entry_count, height, .. } = page;
        if after_entry > entry_count {
            return Err(ClientError::Config(format!(
                "after_entry is {after_entry}, but account {id} has only {entry_count} entries at height {height}"
            )));
        }
        Ok(page)
    }

    async fn read_statement_page(
        &self,
        id: AccountId,
        after_entry: u64,
        limit: usize,
    ) -> Result<StatementPage, ClientError> {
        let page_deadline = Instant::now() + self.get_step_timeout() / 2;
        let AccountView { height, entry_count, .. } = self.get_account(id).await?;
        let (first_index, min_height) = (self.node_set.select_page_node(), self.get_verified_height());
        let expected_count = entry_count.saturating_sub(after_entry).min(limit as u64) as usize;
        let attempt = |index| async move {
            let (node, start) = (self.node_set.get_node(index).with_min_height(min_height), Instant::now());
            let mut entries = node.with_min_height(height).get_statement(id, after_entry, limit).await?.entries;
            entries.truncate(limit);
            entries.retain(|entry| entry.height <= height);
            if entries.is_empty() && after_entry < entry_count {
                return Err(node.reject_response(format!("the statement omits entry {}", after_entry + 1)));
            }
            let mut last_entry = after_entry;
            for block_entries in entries.chunk_by(|left, right| left.height == right.height) {
                self.verify_entries(&node, id, last_entry, block_entries).await?;
                last_entry += block_entries.len() as u64;
                if Instant::now() >= page_deadline {
                    break;
                }
            }
            entries.truncate((last_entry - after_entry) as usize);
            self.node_set.record_page(index, entries.len(), entries.len() < expected_count, start.elapsed());
            if index != first_index {
                self.node_set.record_page(first_index, 0, true, start.elapsed());
            }
            let next_after_entry = (last_entry < entry_count).then_some(last_entry);
            Ok(StatementPage { account: id, height, entry_count, entries, next_after_entry })
        };
        let page = self.node_set.run_hedged_page(first_index, attempt).await?;
        self.save_head().await.map(|()| page)
    }

    /// Proves that `entries`, which share one height, follow `last_entry`.
    pub(crate) async fn verify_entries(
        &self,
        node: &RawClient,
        id: AccountId,
        mut last_entry: u64,
        entries: &[StatementEntry],
    ) -> Result<(), ClientError> {
        let header = self.fetch_header(node, entries[0].height).await?;
        let claims: Vec<_> = entries
            .iter()
            .map(|entry| ReceiptClaim { id: entry.id, height: entry.height, index: entry.index })
            .collect();
        let receipts = self.fetch_claimed_receipts(node, &claims).await?;
        for (entry, receipt) in entries.iter().zip(&receipts) {
            let is_party = receipt.find_entry(id).is_some();
            if receipt.find_entry(id).is_some_and(|entry| entry.entry_count == 0) {
                return Err(node.reject_response(format!(
                    "the proof of entry {} conceals its balance; before rule version 4 only an auditor's token proves one",
                    entry.entry
                )));
            }
            let proved = StatementEntry::new(id, header.height, entry.index, header.time_ms, receipt);
            if !is_party || proved != *entry || last_entry.checked_add(1) != Some(proved.entry) {
                return Err(node.reject_response(format!("the statement entry after {last_entry} is wrong or missing")));
            }
            last_entry = proved.entry;
        }
        Ok(())
    }
}
