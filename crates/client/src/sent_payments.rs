//! What an account has sent and settled, from its verified statement. No node can omit an entry of it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use qledger_schema::ReceiptView;
use qledger_types::{AccountId, Height, Receipt, Reference, TransactionKind};

use crate::{Client, ClientError};

const PAGE_ENTRIES: usize = 16_384;
/// Past either limit a statement is read again, instead of being continued.
const MAX_CACHED_SENDERS: usize = 64;
const MAX_CACHED_RECEIPTS: usize = 1 << 21;

pub(crate) type SentPaymentCache = parking_lot::Mutex<HashMap<AccountId, Arc<tokio::sync::Mutex<SentPayments>>>>;

/// Holds every settled transaction of one sender in the blocks after `after_height`, through `last_height`.
#[derive(Default)]
pub struct SentPayments {
    after_height: Height,
    last_height: Height,
    last_entry: u64,
    /// Each with its height and index.
    receipts: Vec<(Height, u32, Receipt)>,
    indexes_by_reference: HashMap<Reference, usize>,
    recipients_and_amounts: HashSet<(AccountId, u64)>,
}

impl SentPayments {
    /// The earliest settlement with `reference`, or else its earliest cancel (K18).
    pub fn find_receipt(&self, reference: &Reference) -> Option<ReceiptView> {
        let (height, index, receipt) = &self.receipts[*self.indexes_by_reference.get(reference)?];
        Some(ReceiptView::new(*height, *index, receipt))
    }

    pub fn has_payment(&self, to: AccountId, amount: u64) -> bool {
        self.recipients_and_amounts.contains(&(to, amount))
    }

    /// May include receipts from outside the requested heights.
    pub fn list_receipts(&self) -> impl Iterator<Item = ReceiptView> {
        self.receipts.iter().map(|(height, index, receipt)| ReceiptView::new(*height, *index, receipt))
    }

    fn insert_receipt(&mut self, height: Height, index: u32, receipt: Receipt) {
        if let Some(id) = receipt.get_decided_payment() {
            let first_index = self.indexes_by_reference.entry(id.reference).or_insert(self.receipts.len());
            let is_cancel = |receipt: &Receipt| receipt.kind == TransactionKind::Cancel as u8;
            if !is_cancel(&receipt) && self.receipts.get(*first_index).is_some_and(|(_, _, first)| is_cancel(first)) {
                *first_index = self.receipts.len();
            }
        }
        self.recipients_and_amounts.insert((receipt.to.get(), receipt.amount.get()));
        self.receipts.push((height, index, receipt));
    }
}

impl Client {
    /// Reads the statement of `sender` after `after_height` and through `last_height`, which must both be verified
    /// heights, and returns the result of `inspect`. The timeout applies to each page.
    pub async fn read_sent_payments<T>(
        &self,
        sender: AccountId,
        after_height: Height,
        last_height: Height,
        inspect: impl FnOnce(&SentPayments) -> T,
    ) -> Result<T, ClientError> {
        let cell = {
            let mut cache = self.sent_payment_cache.lock();
            if cache.len() >= MAX_CACHED_SENDERS {
                cache.retain(|id, cell| *id == sender || Arc::strong_count(cell) > 1);
            }
            Arc::clone(cache.entry(sender).or_default())
        };
        // The holder's future may no longer be polled, so a call that has waited long reads its own copy.
        let (mut shared, mut own) =
            (tokio::time::timeout(self.get_step_timeout() / 2, cell.lock()).await, SentPayments::default());
        let sent = shared.as_deref_mut().unwrap_or(&mut own);
        match Box::pin(self.extend_sent_payments(sent, sender, after_height, last_height)).await {
            Ok(()) | Err(ClientError::NoAccount { .. }) => {}
            Err(error) => return Err(error),
        }
        let result = inspect(sent);
        if sent.receipts.len() > MAX_CACHED_RECEIPTS {
            *sent = SentPayments::default();
        }
        Ok(result)
    }

    /// Like [`Self::read_sent_payments`], but the timeout applies to the whole statement.
    pub(crate) async fn read_statement_with_timeout<T>(
        &self,
        sender: AccountId,
        after_height: Height,
        last_height: Height,
        inspect: impl FnOnce(&SentPayments) -> T,
    ) -> Result<T, ClientError> {
        let timeout = self.node_set.options.timeout;
        let result = tokio::time::timeout(
            self.get_step_timeout(),
            self.read_sent_payments(sender, after_height, last_height, inspect),
        )
        .await;
        let last_error = format!("the statement of account {sender} after height {after_height} is incomplete");
        result.unwrap_or(Err(ClientError::Timeout { timeout, last_error }))
    }

    /// `sent` is consistent at every await, so a call that times out keeps its progress.
    async fn extend_sent_payments(
        &self,
        sent: &mut SentPayments,
        sender: AccountId,
        after_height: Height,
        last_height: Height,
    ) -> Result<(), ClientError> {
        if !(sent.after_height..=sent.last_height).contains(&after_height) {
            let last_entry =
                if after_height == 0 { 0 } else { self.get_balance_at(sender, after_height).await?.entry_count };
            *sent = SentPayments { after_height, last_height: after_height, last_entry, ..SentPayments::default() };
        }
        while sent.last_height < last_height {
            let (page, receipts) = self.read_statement_page(sender, sent.last_entry, PAGE_ENTRIES).await?;
            for (entry, receipt) in page.entries.iter().zip(receipts) {
                (sent.last_entry, sent.last_height) = (entry.entry, entry.height - 1);
                if receipt.from.get() == sender {
                    sent.insert_receipt(entry.height, entry.index, receipt);
                }
            }
            if page.next_after_entry.is_none() {
                sent.last_height = page.height;
            }
        }
        Ok(())
    }
}
