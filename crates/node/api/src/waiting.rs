//! Waits for the outcomes of a request's orders.
//!
//! Nothing is registered. A lookup is complete up to its height, and the request then examines each later block in
//! turn, through an index that all requests share. So no block can fall between a lookup and its wait.

use std::sync::Arc;
use std::time::Duration;

use qledger_storage::{Ledger, Outcome};
use qledger_types::{Height, TransactionId};
use tokio::time::Instant;

use crate::budget::Reservation;
use crate::context::Context;
use crate::error::ApiResult;
use crate::lookup::Lookup;
use crate::member::Member;

pub struct Wait {
    deadline: Instant,
    _reservation: Reservation,
}

impl Wait {
    /// Call it before admission, so that a refusal means that nothing was admitted.
    pub fn reserve_transactions(
        context: &Context,
        member: &Member,
        wait_ms: u64,
        transaction_count: usize,
    ) -> ApiResult<Self> {
        let wait = Duration::from_millis(wait_ms.min(context.config.limits.max_wait_ms.into()));
        let _reservation =
            member.resources.waiting_transactions.reserve_units(if wait.is_zero() { 0 } else { transaction_count })?;
        Ok(Self { deadline: Instant::now() + wait, _reservation })
    }

    /// Returns whether the ledger has passed `height` before the deadline.
    async fn wait_for_next_block(&self, context: &Context, ledger: &Ledger, height: Height) -> bool {
        Instant::now() < self.deadline
            && context.wait_while_following(ledger, height + 1, self.deadline).await.unwrap_or(false)
    }

    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// Advances `lookup` until no order is open or the deadline passes. A failed read ends the wait early, because
    /// `pending` at the height reached is still true.
    pub async fn wait_for_orders(self, context: &Context, ledger: &Arc<Ledger>, lookup: &mut Lookup) {
        let mut open_indexes = lookup.list_open_indexes();
        while !open_indexes.is_empty()
            && self.wait_for_next_block(context, ledger, lookup.height).await
            && advance_lookup(context, ledger, lookup, &open_indexes).await.is_ok()
        {
            open_indexes.retain(|index| lookup.is_open(*index));
        }
    }

    /// Advances `answer`, the outcome of `id` at a height, while it is `Unexpired`, and until the deadline.
    pub async fn wait_for_id(
        self,
        context: &Context,
        ledger: &Arc<Ledger>,
        id: TransactionId,
        mut answer: (Height, Outcome),
    ) -> ApiResult<(Height, Outcome)> {
        while answer.1 == Outcome::Unexpired && self.wait_for_next_block(context, ledger, answer.0).await {
            let height = answer.0 + 1;
            let block = context.id_indexes.get_index(ledger, &context.history_workers, height).await?;
            // Only the ledger says that an id has expired, because only it knows whether its history is complete.
            answer = match block
                .filter(|block| block.outputs.get_floor_ms().is_some_and(|floor_ms| floor_ms <= id.get_created_ms()))
            {
                Some(block) => (height, block.find_receipt(height, id).map_or(Outcome::Unexpired, Outcome::Executed)),
                None => find_transaction(context, ledger, id).await?,
            };
        }
        Ok(answer)
    }
}

/// An id that the node admitted lately was not in the window then, whichever blocks the node lacks.
pub async fn find_transaction(
    context: &Context,
    ledger: &Arc<Ledger>,
    id: TransactionId,
) -> ApiResult<(Height, Outcome)> {
    let is_admitted = context.intake_log.lock().contains_id(&id);
    let read = move |ledger: &Ledger| Ok(ledger.find_transaction(&id)?);
    Ok(match context.read_history(&context.history_workers, Arc::clone(ledger), read).await? {
        (height, Outcome::Unknown) if is_admitted => (height, Outcome::Unexpired),
        answer => answer,
    })
}

/// Changes the verdicts and the height together or not at all, so that no receipt lies above the answer's height.
async fn advance_lookup(
    context: &Context,
    ledger: &Arc<Ledger>,
    lookup: &mut Lookup,
    open_indexes: &[usize],
) -> ApiResult<()> {
    match context.order_indexes.get_index(ledger, &context.submission_workers, lookup.height + 1).await? {
        Some(block) => lookup.apply_next_block(open_indexes, &block),
        None => {
            let (ledger, mut later) = (Arc::clone(ledger), lookup.clone());
            *lookup =
                context.submission_workers.run_blocking(move || later.read_window(&ledger).map(|()| later)).await?;
        }
    }
    Ok(())
}
