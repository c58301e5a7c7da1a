//! Waits for the terminal results of a request's transactions.
//!
//! Nothing is registered. A lookup is complete up to its height, and the request then examines each later block in
//! turn, through an index that all requests share. So no block can fall between a lookup and its wait.

use std::sync::Arc;
use std::time::Duration;

use qledger_storage::{Ledger, LocatedReceipt, Outcome};
use qledger_types::{Receipt, TransactionId};
use tokio::time::Instant;

use crate::admission::Lookup;
use crate::budget::Reservation;
use crate::context::Context;
use crate::error::ApiResult;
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
        context.check_sealing()?;
        let wait = Duration::from_millis(wait_ms.min(context.config.limits.max_wait_ms.into()));
        let _reservation =
            member.resources.waiting_transactions.reserve_units(if wait.is_zero() { 0 } else { transaction_count })?;
        Ok(Self { deadline: Instant::now() + wait, _reservation })
    }

    /// Advances `lookup` until nothing is pending or the deadline passes. A failed read ends the wait early, because
    /// `pending` at the height reached is still true.
    pub async fn wait_for_results(self, context: &Context, ledger: &Arc<Ledger>, lookup: &mut Lookup) {
        let mut pending_indexes: Vec<usize> = (0..lookup.ids.len()).collect();
        loop {
            pending_indexes.retain(|index| matches!(lookup.verdicts[*index], Ok(Outcome::Unexpired)));
            if pending_indexes.is_empty()
                || Instant::now() >= self.deadline
                || !context.wait_while_following(ledger, lookup.height + 1, self.deadline).await.unwrap_or(false)
                || advance_lookup(context, ledger, lookup, &pending_indexes).await.is_err()
            {
                return;
            }
        }
    }
}

/// Changes the verdicts and the height together or not at all, so that no receipt lies above the answer's height.
async fn advance_lookup(
    context: &Context,
    ledger: &Arc<Ledger>,
    lookup: &mut Lookup,
    pending_indexes: &[usize],
) -> ApiResult<()> {
    let height = lookup.height + 1;
    if let Some(block) = context.id_indexes.get_index(ledger, &context.submission_workers, height).await?
        && apply_next_block(lookup, pending_indexes, |id| block.find_receipt(id))
    {
        return Ok(());
    }
    let (ledger, ids) = (Arc::clone(ledger), pending_indexes.iter().map(|index| lookup.ids[*index]).collect());
    let later = context.submission_workers.run_blocking(move || Lookup::read_ledger(&ledger, ids)).await?;
    pending_indexes.iter().zip(later.verdicts).for_each(|(index, verdict)| lookup.verdicts[*index] = verdict);
    lookup.height = later.height;
    Ok(())
}

/// Returns false and changes nothing if a transaction expires in this block. Only the ledger says `expired`, because
/// only it knows whether its history is complete.
fn apply_next_block(
    lookup: &mut Lookup,
    pending_indexes: &[usize],
    find_receipt: impl Fn(&TransactionId) -> Option<(u32, Receipt)>,
) -> bool {
    let height = lookup.height + 1;
    let receipts: Vec<_> = pending_indexes.iter().map(|index| find_receipt(&lookup.ids[*index])).collect();
    let mut answers = pending_indexes.iter().zip(&receipts);
    if answers.any(|(index, receipt)| receipt.is_none() && lookup.ids[*index].get_expiry_height() <= height) {
        return false;
    }
    for (index, found) in pending_indexes.iter().zip(receipts) {
        if let Some((receipt_index, receipt)) = found {
            lookup.verdicts[*index] = Ok(Outcome::Executed(LocatedReceipt { height, index: receipt_index, receipt }));
        }
    }
    lookup.height = height;
    true
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;

    #[test]
    fn no_receipt_is_stored_above_the_lookup_height() {
        let [settling, expiring] = [9, 1].map(|expiry_height| {
            let mut id = TransactionId::ZERO;
            id.0[7] = expiry_height;
            id
        });
        let verdicts = vec![Ok(Outcome::Unexpired), Ok(Outcome::Unexpired)];
        let mut lookup = Lookup { height: 0, ids: vec![settling, expiring], verdicts };
        let find_receipt = |id: &TransactionId| (*id == settling).then(|| (0, Receipt::new_zeroed()));

        assert!(!apply_next_block(&mut lookup, &[0, 1], find_receipt));
        assert!(matches!((lookup.height, &lookup.verdicts[0]), (0, Ok(Outcome::Unexpired))));
        assert!(apply_next_block(&mut lookup, &[0], find_receipt));
        assert!(matches!((lookup.height, &lookup.verdicts[0]), (1, Ok(Outcome::Executed(_)))));
    }
}
