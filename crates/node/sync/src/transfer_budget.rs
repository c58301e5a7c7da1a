//! Bounds the bytes of the block transfers that share a node's link, so that each one finishes (Y13).

use std::pin::pin;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// One full block, or the first ranges of twelve.
const MAX_RESERVED_BYTES: usize = 48 << 20;
/// A transfer is slow once it is `SLOW_TRANSFER_DELAY` behind this rate.
const MIN_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const SLOW_TRANSFER_DELAY: Duration = Duration::from_secs(3);
/// This many slow transfers continue outside the budget, so that a stalling peer does not delay the others.
const MAX_SLOW_TRANSFERS: usize = 4;

/// Transfers start in the order of their requests.
pub struct TransferBudget {
    bytes: Semaphore,
    slow_transfers: Semaphore,
}

impl Default for TransferBudget {
    fn default() -> Self {
        Self { bytes: Semaphore::new(MAX_RESERVED_BYTES), slow_transfers: Semaphore::new(MAX_SLOW_TRANSFERS) }
    }
}

impl TransferBudget {
    pub(crate) async fn reserve_bytes(&self, byte_count: usize) -> Reservation<'_> {
        let permit = self.bytes.acquire_many(byte_count.min(MAX_RESERVED_BYTES) as u32).await.ok();
        Reservation { budget: self, permit, slow_time: Some(Instant::now() + SLOW_TRANSFER_DELAY) }
    }
}

pub(crate) struct Reservation<'a> {
    budget: &'a TransferBudget,
    permit: Option<SemaphorePermit<'a>>,
    /// `None` once `permit` is that of a slow transfer.
    slow_time: Option<Instant>,
}

impl Reservation<'_> {
    /// Awaits `transfer`, which receives the next `byte_count` of the reserved bytes.
    pub async fn receive_bytes<T>(&mut self, byte_count: usize, transfer: impl Future<Output = T>) -> T {
        let mut transfer = pin!(transfer);
        let Some(slow_time) = self.slow_time else { return transfer.await };
        let budget = self.budget;
        let acquire_slow_permit = async {
            tokio::time::sleep_until(slow_time).await;
            budget.slow_transfers.acquire().await.ok()
        };
        tokio::select! {
            biased;
            output = &mut transfer => {
                self.slow_time = Some(slow_time + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND));
                output
            }
            permit = acquire_slow_permit => {
                (self.permit, self.slow_time) = (permit, None);
                transfer.await
            }
        }
    }
}
