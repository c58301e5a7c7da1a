//! The one entrance for signing a row. At most one of its generations settles, even if a node hides a rejection (K25).
//!
//! This release signs a generation only if the window or every listed node excludes its rejection. A copy that runs
//! 04284e4 also signs with its sender's marker as the bound. So a copy that signs a later generation first settles a
//! fence, unless that marker precedes the rejection. Each reads the other's entry after it has settled its own, so at
//! least one of them stops.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use qledger_client::{CheckOptions, Payment, SentPayments, TransactionOutcome};
use qledger_types::{AccountId, Action, Height, Reference, TransactionKind};

use super::attempt::Attempt;
use super::batch::{Order, build_alias_search, derive_fence_reference, derive_marker_reference};
use super::sender::Sender;
use super::unique::Candidate;
use crate::sending::SenderKeys;

const MAX_CONCURRENT_STATEMENTS: usize = 16;

/// One entry for each order. `None` until it is decided.
type Outcomes = Vec<Option<TransactionOutcome>>;

impl Sender {
    /// Signs `build_request` of each candidate's payment. An outcome may be that of another generation of its row.
    pub async fn decide_generations(
        &self,
        candidates: &[Candidate],
        keys: &SenderKeys,
        build_payment: impl Fn(&Order) -> Payment,
        build_request: fn(Payment) -> Payment,
    ) -> Result<Vec<TransactionOutcome>> {
        let orders = Vec::from_iter(candidates.iter().map(|(order, _)| *order));
        let mut payments = Vec::from_iter(orders.iter().map(build_payment));
        let fence_result = self.fence_earlier_generations(candidates, keys).await;
        let mut outcomes = self.find_earlier_settlements(&orders).await?;
        if let Err(error) = fence_result {
            for (_, outcome) in orders.iter().zip(&mut outcomes).filter(|(order, _)| order.generation > 0) {
                outcome.get_or_insert_with(|| TransactionOutcome::from_error(format!("{error:#}")));
            }
        }
        let find_alias = build_alias_search(&orders, &self.batch_id, true);
        let options = CheckOptions { find_alias: Some(&find_alias), ..CheckOptions::default() };

        let mut is_decided = outcomes.iter().map(Option::is_some);
        payments.retain(|_| is_decided.next() == Some(false));
        let get_key = |from| keys.get_key(from);
        let mut sent = self.client.decide_payments(&payments, &get_key, build_request, options).await.into_iter();
        Ok(outcomes.into_iter().filter_map(|outcome| outcome.or_else(|| sent.next())).collect())
    }

    async fn list_cancels(
        &self,
        senders: impl IntoIterator<Item = &AccountId>,
        reference: Reference,
    ) -> Result<Vec<Payment>> {
        let unused_through = self.get_bound().await?;
        let build_cancel = |from: &_| Payment { unused_through, ..Payment::new(*from, reference, Action::Cancel) };
        Ok(senders.into_iter().map(build_cancel).collect())
    }

    /// Settles the fence of each sender whose missing marker follows a rejection. That marker would otherwise stop its retry.
    pub async fn fence_late_markers(&self, markers: &[Payment], keys: &SenderKeys) -> Result<()> {
        let get_rejected_sender = |attempt: &Attempt| attempt.get_rejection_height().map(|_| attempt.get_row().from);
        let rejected =
            HashSet::<_>::from_iter(self.journal.lock().get_attempts().iter().filter_map(get_rejected_sender));
        let senders =
            Vec::from_iter(markers.iter().map(|marker| marker.id.from).filter(|from| rejected.contains(from)));
        let fences = self.list_cancels(&senders, derive_fence_reference(&self.batch_id)).await?;
        self.settle_cancels(&fences, keys).await.map(drop)
    }

    /// Succeeds once no copy can settle a generation that precedes one of `candidates`.
    async fn fence_earlier_generations(&self, candidates: &[Candidate], keys: &SenderKeys) -> Result<()> {
        // The lowest height at which each sender had a direct predecessor rejected. Its signer fenced the earlier ones.
        let mut rejection_heights = BTreeMap::<AccountId, Height>::new();
        for (order, index) in candidates.iter().filter(|(order, _)| order.generation > 0) {
            let height = index.and_then(|index| self.journal.lock().get_attempts()[index].get_rejection_height());
            let lowest = rejection_heights.entry(order.row.from).or_insert(Height::MAX);
            *lowest = height.unwrap_or(0).min(*lowest);
        }
        if rejection_heights.is_empty() {
            return Ok(());
        }
        let mut markers = self.list_cancels(rejection_heights.keys(), derive_marker_reference(&self.batch_id)).await?;
        let outcomes = self.client.check_payments(&mut markers, CheckOptions::ALWAYS_LOOK_UP).await?;
        for marker in outcomes.iter().filter_map(|outcome| outcome.as_ref()?.get_receipt()) {
            if marker.kind == TransactionKind::Cancel && marker.height < rejection_heights[&marker.from] {
                rejection_heights.remove(&marker.from);
            }
        }
        let fences = self.list_cancels(rejection_heights.keys(), derive_fence_reference(&self.batch_id)).await?;
        let fence_heights = self.settle_cancels(&fences, keys).await?;
        ensure!(fence_heights.len() == fences.len(), "another payment has used the reference of the batch's fence");
        let checks = Vec::from_iter(
            fence_heights.iter().map(|(from, height)| self.check_late_marker(*from, rejection_heights[from], *height)),
        );
        stream::iter(checks).buffer_unordered(MAX_CONCURRENT_STATEMENTS).try_collect().await
    }

    /// Fails while a marker between the rejection and the fence is a usable bound.
    async fn check_late_marker(&self, from: AccountId, rejection_height: Height, fence_height: Height) -> Result<()> {
        let window = self.client.get_window()?;
        let heights = rejection_height.max(window.payments_after).max(1)..fence_height;
        if heights.is_empty() {
            return Ok(());
        }
        let find_marker = |sent: &SentPayments| sent.find_receipt(&derive_marker_reference(&self.batch_id));
        let marker = self.client.read_sent_payments(from, heights.start - 1, fence_height, find_marker).await?;
        let Some(marker) = marker.filter(|marker| heights.contains(&marker.height)) else { return Ok(()) };
        Err(anyhow!(
            "another copy of the batch, which did not see a rejection, may pay a row of account {from} until height {}. \
             Run the same command again after that height",
            marker.height + Height::from(window.max_lifetime) + 1
        ))
    }

    /// Returns the height at which each sender's cancel settled, now or earlier. It omits a sender with another result.
    async fn settle_cancels(&self, cancels: &[Payment], keys: &SenderKeys) -> Result<HashMap<AccountId, Height>> {
        let mut heights = HashMap::new();
        for outcome in self.client.send_payments(cancels, &|from| keys.get_key(from)).await {
            match outcome {
                TransactionOutcome::Cancelled(receipt) => _ = heights.insert(receipt.from, receipt.height),
                TransactionOutcome::Unknown { reason } => return Err(anyhow!(reason)),
                _ => {}
            }
        }
        Ok(heights)
    }

    /// A node that hid a rejection from another copy may have made it settle that generation.
    async fn find_earlier_settlements(&self, orders: &[Order]) -> Result<Outcomes> {
        let (unused_through, mut outcomes) = (self.get_bound().await?, vec![None; orders.len()]);
        for generation in 0..orders.iter().map(|order| order.generation).max().unwrap_or(0) {
            let (mut payments, open): (Vec<_>, Vec<_>) = (orders.iter().zip(&mut outcomes))
                .filter(|(order, outcome)| order.generation > generation && outcome.is_none())
                .map(|(order, outcome)| (Order { generation, unused_through, ..*order }, outcome))
                .map(|(order, outcome)| (order.build_payment(&self.batch_id), outcome))
                .unzip();
            let results = self.client.check_payments(&mut payments, CheckOptions::ALWAYS_LOOK_UP).await?;
            for (outcome, found) in open.into_iter().zip(results) {
                *outcome = found.filter(TransactionOutcome::is_settled);
            }
        }
        Ok(outcomes)
    }
}
