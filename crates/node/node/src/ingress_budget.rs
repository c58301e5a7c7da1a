//! Bounds the bytes that each peer, and each owner behind relays, may have queued in this node.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use qledger_types::{MAX_MESSAGE_BYTES, Message, PublicKey};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A peer has at most 32 control messages in the queue, so its flood delays other peers' votes very little.
const CONTROL_BUDGET_BYTES: usize = MAX_MESSAGE_BYTES;
const MIN_CONTROL_COST_BYTES: usize = CONTROL_BUDGET_BYTES / 32;
/// About 11 full batches, enough for one lane to keep several verification threads busy.
const BULK_BUDGET_BYTES: usize = 8 << 20;
const MIN_BULK_COST_BYTES: usize = BULK_BUDGET_BYTES / 512;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Budget {
    Control(PublicKey),
    Bulk(PublicKey),
    /// This owner's batches from all relays together.
    Relayed(PublicKey),
}

/// An entry outlives its connection while permits are out.
#[derive(Default)]
pub struct IngressBudgets(Mutex<HashMap<Budget, Arc<Semaphore>>>);

/// The compact encoding of a transaction list can be 57 times shorter.
fn count_decoded_bytes(message: &Message) -> usize {
    match message {
        Message::Forward(transactions) => size_of_val(&transactions[..]),
        _ => message.get_batch().map_or(0, |batch| size_of_val(batch.get_transactions())),
    }
}

impl IngressBudgets {
    /// Also returns the permits that `length` bytes cost.
    fn get_semaphore(&self, budget: Budget, length: usize) -> (Arc<Semaphore>, u32) {
        let (minimum, total) = match budget {
            Budget::Control(_) => (MIN_CONTROL_COST_BYTES, CONTROL_BUDGET_BYTES),
            Budget::Bulk(_) | Budget::Relayed(_) => (MIN_BULK_COST_BYTES, BULK_BUDGET_BYTES),
        };
        let semaphore = self.0.lock().entry(budget).or_insert_with(|| Semaphore::new(total).into()).clone();
        (semaphore, length.clamp(minimum, total) as u32)
    }

    pub async fn reserve_bytes(&self, peer: PublicKey, is_bulk: bool, length: usize) -> OwnedSemaphorePermit {
        let budget = if is_bulk { Budget::Bulk(peer) } else { Budget::Control(peer) };
        let (semaphore, cost) = self.get_semaphore(budget, length);
        semaphore.acquire_many_owned(cost).await.expect("the semaphore is never closed")
    }

    /// Replaces the `permit` for a bulk message's encoding, if the decoded `message` is larger.
    pub async fn reserve_decoded(
        &self,
        peer: PublicKey,
        permit: OwnedSemaphorePermit,
        message: &Message,
    ) -> OwnedSemaphorePermit {
        let length = count_decoded_bytes(message);
        if length <= permit.num_permits() {
            return permit;
        }
        drop(permit);
        self.reserve_bytes(peer, true, length).await
    }

    /// Never waits, because that would block the relay's connection. A fetch recovers a dropped batch.
    pub fn try_reserve_relayed(&self, owner: PublicKey, message: &Message) -> Option<OwnedSemaphorePermit> {
        let (semaphore, cost) = self.get_semaphore(Budget::Relayed(owner), count_decoded_bytes(message));
        semaphore.try_acquire_many_owned(cost).ok()
    }

    pub fn remove_unused(&self) {
        self.0.lock().retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::derive_validator_key;
    use qledger_types::{Batch, Hash, LaneTip, MAX_BATCH_TRANSACTIONS, Records, Transaction};

    use super::*;

    const FULL_BATCH_BYTES: usize = MAX_BATCH_TRANSACTIONS * size_of::<Transaction>();

    fn build_full_batch() -> Message {
        let transactions = Records::from_bytes(vec![1; FULL_BATCH_BYTES]).unwrap();
        Message::Batch(Batch::seal(&Hash::ZERO, &derive_validator_key(0), 0, LaneTip::EMPTY, transactions).into())
    }

    #[tokio::test]
    async fn short_encoding_is_charged_its_decoded_size() {
        let budgets = IngressBudgets::default();
        let permit = budgets.reserve_bytes(PublicKey::ZERO, true, 12_770).await;
        let permit = budgets.reserve_decoded(PublicKey::ZERO, permit, &build_full_batch()).await;
        assert_eq!(permit.num_permits(), FULL_BATCH_BYTES);
    }

    #[test]
    fn owner_has_one_budget_over_all_relays() {
        let (budgets, batch) = (IngressBudgets::default(), build_full_batch());
        let permits: Vec<_> = (0..300).filter_map(|_| budgets.try_reserve_relayed(PublicKey::ZERO, &batch)).collect();
        assert_eq!(permits.len(), 11);
        assert!(budgets.try_reserve_relayed(PublicKey([1; 32]), &batch).is_some());
    }
}
