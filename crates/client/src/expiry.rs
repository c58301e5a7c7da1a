//! Proves from the sender's statement that expired bytes never settled (K19).

use std::collections::{BTreeMap, HashMap};

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use qledger_types::{AccountId, Height, TransactionBody, TransactionId};

use crate::{Client, ClientError, Payment, SentPayments, TransactionOutcome};

const MAX_CONCURRENT_STATEMENTS: usize = 32;

impl Client {
    /// Returns the outcome of each of `bodies`, whose expiry heights must be verified.
    pub(crate) async fn decide_expired_bodies(
        &self,
        bodies: &[TransactionBody],
    ) -> Result<HashMap<TransactionId, TransactionOutcome>, ClientError> {
        let mut bodies_by_sender = BTreeMap::<AccountId, HashMap<TransactionId, TransactionBody>>::new();
        for body in bodies {
            bodies_by_sender.entry(body.from.get()).or_default().insert(body.compute_id(&self.get_chain_id()), *body);
        }
        let height = self.state.get_head().height;
        let reads =
            bodies_by_sender.into_iter().map(|(sender, bodies)| self.decide_sender(sender, bodies, height).boxed());
        let mut reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(MAX_CONCURRENT_STATEMENTS);
        let mut outcomes = HashMap::new();
        while let Some(found) = reads.try_next().await? {
            outcomes.extend(found);
        }
        Ok(outcomes)
    }

    async fn decide_sender(
        &self,
        sender: AccountId,
        bodies: HashMap<TransactionId, TransactionBody>,
        height: Height,
    ) -> Result<HashMap<TransactionId, TransactionOutcome>, ClientError> {
        let mut outcomes: HashMap<_, _> = bodies.keys().map(|id| (*id, TransactionOutcome::Expired)).collect();
        let after_height = bodies.values().map(|body| body.list_heights().start() - 1).fold(height, u64::min);
        let (ids, payments): (Vec<_>, Vec<_>) =
            bodies.iter().filter_map(|(id, body)| Some((*id, Payment::from_any_body(body)?))).unzip();
        let list_results = |sent: &SentPayments| {
            let receipts = sent.list_receipts().filter(|receipt| bodies.contains_key(&receipt.id));
            outcomes.extend(receipts.map(|receipt| (receipt.id, TransactionOutcome::Executed(receipt))));
            // Bodies of version 1 that repeat a reference are separate payments.
            let find_result = |(id, payment): (&TransactionId, &Payment)| {
                let receipt = sent.find_receipt(&payment.id.reference)?;
                (receipt.unique || bodies[id].is_unique()).then_some((payment.id, receipt))
            };
            ids.iter().zip(&payments).filter_map(find_result).collect()
        };
        // Other bytes may have paid the same reference.
        let results = self.read_sent_payments(sender, after_height, height, list_results).await?;
        let payment_outcomes = self.compare_results(&payments, &results, bodies).await?;
        for (id, outcome) in ids.into_iter().zip(payment_outcomes).filter_map(|(id, outcome)| Some((id, outcome?))) {
            if outcomes[&id] == TransactionOutcome::Expired {
                outcomes.insert(id, outcome);
            }
        }
        Ok(outcomes)
    }
}
