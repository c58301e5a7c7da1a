//! What is known about the orders of one request, and how the ledger or a later block adds to it.

use std::ops::Range;
use std::sync::Arc;

use qledger_schema::{ErrorCode, Refusal};
use qledger_storage::{Ledger, LocatedReceipt, OrderOutcome};
use qledger_types::{
    Height, ORDER_RULE_VERSION, OrderId, PublicKey, Receipt, STATUS_DUPLICATE, TransactionId, TransactionKind,
};

use crate::access::{Owner, is_party};
use crate::block_cache::{OrderKey, ReceiptIndex};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};

/// How often keys are read before the lookup accepts that a block came between them and the outcomes.
const MAX_KEY_READS: usize = 3;

/// `Ok(OrderOutcome::Open)` is `pending`.
pub type Verdict = Result<OrderOutcome, Refusal>;

#[derive(Clone, Copy)]
pub struct SubmittedBody {
    pub id: TransactionId,
    pub key: PublicKey,
}

/// Every verdict holds at `height`.
#[derive(Clone, Default)]
pub struct Lookup {
    pub height: Height,
    /// 0 before the first block of rule version 4.
    pub floor_ms: u64,
    pub orders: Vec<OrderId>,
    pub verdicts: Vec<Verdict>,
    /// One for each order of a submission, and else empty.
    pub bodies: Vec<SubmittedBody>,
    /// The indexes of each submitted group.
    pub groups: Vec<Range<usize>>,
    /// Whether the node's backfill was still fetching when the request began.
    pub is_fetching_history: bool,
}

impl Lookup {
    /// Under an earlier rule version, every verdict is a refusal (O4).
    pub fn new(ledger: &Ledger, orders: Vec<OrderId>, is_fetching_history: bool) -> Self {
        let tip = Arc::clone(&ledger.get_head().tip);
        let is_upgraded = tip.registry.membership.get_rule_version() >= ORDER_RULE_VERSION;
        let verdict = if is_upgraded { Ok(OrderOutcome::Open) } else { Err(Refusal::RuleVersion) };
        Self {
            height: tip.height,
            verdicts: vec![verdict; orders.len()],
            orders,
            is_fetching_history,
            ..Self::default()
        }
    }

    pub fn is_open(&self, index: usize) -> bool {
        matches!(self.verdicts[index], Ok(OrderOutcome::Open))
    }

    /// An open order that is not executable only waits for its proof of absence.
    pub fn is_executable(&self, index: usize) -> bool {
        self.is_open(index) && self.orders[index].created_ms >= self.floor_ms
    }

    pub fn list_open_indexes(&self) -> Vec<usize> {
        (0..self.orders.len()).filter(|index| self.is_open(*index)).collect()
    }

    /// Gives `refusal` to the executable orders among `indexes`.
    pub fn refuse_orders(&mut self, indexes: Range<usize>, refusal: Refusal) {
        for index in indexes {
            if self.is_executable(index) {
                self.verdicts[index] = Err(refusal);
            }
        }
    }

    /// Replaces whatever is known about the orders at `indexes`.
    pub fn forbid_orders(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.verdicts[*index] = Err(Refusal::Forbidden));
    }

    /// A block skips every leg of a group if it would skip one (V44).
    fn refuse_skipped_groups(&mut self) {
        for group_index in 0..self.groups.len() {
            let legs = self.groups[group_index].clone();
            let cause = self.verdicts[legs.clone()].iter().find_map(|verdict| match verdict {
                Ok(OrderOutcome::Executed(_) | OrderOutcome::Unknown) => Some(Refusal::UsedReference),
                verdict => verdict.err(),
            });
            cause.inspect(|refusal| self.refuse_orders(legs, *refusal));
        }
    }

    /// Brings the open orders to the ledger's height, and checks their bodies' keys. Reads the disk only for receipts.
    pub fn read_window(&mut self, ledger: &Ledger) -> ApiResult<()> {
        let indexes = self.list_open_indexes();
        let orders = Vec::from_iter(indexes.iter().map(|index| self.orders[*index]));
        let senders = Vec::from_iter(orders.iter().take(self.bodies.len()).map(|order| order.from));
        let mut read_count = 0;
        let (found, refusals) = loop {
            let (state_height, accounts) = ledger.read_accounts(&senders)?;
            let refusals = Vec::from_iter(accounts.iter().zip(&indexes).map(|(account, index)| match account {
                None => Some(Refusal::UnknownSender),
                Some(account) => (account.key != self.bodies[*index].key).then_some(Refusal::WrongKey),
            }));
            // A block may execute a body and then replace its key. A resend must get its receipt, not `wrong_key`.
            if refusals.iter().any(Option::is_some) {
                ledger.wait_until_published(state_height)?;
            }
            let found = ledger.find_open_orders(&orders)?;
            read_count += 1;
            // A wait examines only the blocks above `found.height` for new keys.
            if found.height <= state_height || read_count == MAX_KEY_READS {
                break (found, refusals);
            }
        };
        (self.height, self.floor_ms) = (found.height, found.window.map_or(0, |window| window.floor_ms));
        indexes.iter().zip(found.outcomes).for_each(|(index, outcome)| self.verdicts[*index] = Ok(outcome));
        for (index, refusal) in indexes.into_iter().zip(refusals) {
            refusal.inspect(|refusal| self.refuse_orders(index..index + 1, *refusal));
        }
        self.refuse_skipped_groups();
        Ok(())
    }

    /// Applies the block after `self.height` to the orders at `open_indexes`.
    pub fn apply_next_block(&mut self, open_indexes: &[usize], block: &ReceiptIndex<OrderKey>) {
        (self.height, self.floor_ms) = (self.height + 1, block.outputs.get_floor_ms().unwrap_or(0));
        for index in open_indexes.iter().copied() {
            let order = &self.orders[index];
            if let Some(located) = block.find_receipt(self.height, order.into()) {
                self.verdicts[index] = Ok(OrderOutcome::Executed(located));
            } else if order.created_ms < self.floor_ms {
                if block.outputs.get_seal().is_some_and(|seal| order.compute_key() < seal.end) {
                    self.verdicts[index] = Ok(OrderOutcome::Unsearched);
                }
            } else if block
                .new_keys
                .get(&order.from)
                .zip(self.bodies.get(index))
                .is_some_and(|(key, body)| *key != body.key)
            {
                self.verdicts[index] = Err(Refusal::WrongKey);
            }
        }
        self.refuse_skipped_groups();
    }

    /// Brings every order without an outcome or a refusal to the ledger's height. Reads the disk and the archive.
    pub fn read_history(&mut self, ledger: &Ledger) -> ApiResult<()> {
        let indexes = self.list_undecided_indexes();
        let found = ledger.find_orders(&Vec::from_iter(indexes.iter().map(|index| self.orders[*index])))?;
        (self.height, self.floor_ms) = (found.height, found.window.map_or(0, |window| window.floor_ms));
        indexes.into_iter().zip(found.outcomes).for_each(|(index, outcome)| self.verdicts[index] = Ok(outcome));
        self.refuse_skipped_groups();
        Ok(())
    }

    fn list_undecided_indexes(&self) -> Vec<usize> {
        let is_undecided = |index: &usize| self.is_open(*index) || needs_history(&self.verdicts[*index]);
        (0..self.orders.len()).filter(is_undecided).collect()
    }

    /// Whether the window has left an order to [`Self::read_history`].
    pub fn needs_history(&self) -> bool {
        self.verdicts.iter().any(needs_history)
    }

    /// Calls [`Self::read_history`] on a worker, unless the window has decided every order.
    pub async fn complete_from_history(&mut self, context: &Context, ledger: &Arc<Ledger>) -> ApiResult<()> {
        if self.needs_history() {
            let lookup = self.clone();
            let read = move |ledger: &Ledger| {
                let mut lookup = lookup.clone();
                lookup.read_history(ledger).map(|()| lookup)
            };
            *self = context.read_history(&context.history_workers, Arc::clone(ledger), read).await?;
        }
        Ok(())
    }

    /// The orders at `indexes` whose reference has settled under another time, if a block could execute them after it has
    /// forgotten that (O17). Reads the disk, but not the archive. `clock_ms` is the node's time.
    pub fn find_repeated_orders(
        &self,
        ledger: &Ledger,
        indexes: impl Iterator<Item = usize>,
        clock_ms: u64,
    ) -> ApiResult<Vec<usize>> {
        // The first block of version 4 sets its floor above every current time (V35).
        if self.floor_ms == 0 {
            return Ok(Vec::new());
        }
        // A block rejects the repeat of a settlement that has half of its lifetime left, which gives the client a proof.
        // This node's floor is stale if it is cut off, so its clock also bounds that time.
        let lifetime_ms = ledger
            .get_head()
            .tip
            .registry
            .membership
            .rules
            .as_ref()
            .map_or(0, |rules| u64::from(rules.max_lifetime_ms));
        let recent_ms = self.floor_ms.max(clock_ms.saturating_sub(lifetime_ms)).midpoint(clock_ms.max(self.floor_ms));
        let indexes =
            indexes.filter(|index| self.is_executable(*index) && !is_dated_by_reference(&self.orders[*index]));
        let settlements = self.find_local_settlements(ledger, indexes.collect())?.into_iter();
        let is_repeated = |(index, other): &(usize, LocatedReceipt)| {
            let limit_ms = recent_ms.min(self.orders[*index].created_ms);
            other.receipt.get_order_id().is_none_or(|other| other.get_second() < limit_ms / 1000)
        };
        Ok(settlements.filter(is_repeated).map(|(index, _)| index).collect())
    }

    /// Fails rather than omit a block of the last day that the node is about to fetch.
    fn find_local_settlements(&self, ledger: &Ledger, indexes: Vec<usize>) -> ApiResult<Vec<(usize, LocatedReceipt)>> {
        if self.is_fetching_history && !indexes.is_empty() {
            check_recent_blocks(ledger)?;
        }
        let mut found = self.find_reference_results(ledger.get_local_ledger(), indexes)?;
        found.retain(|(_, located)| located.receipt.is_settled() && !is_cancel(&located.receipt));
        Ok(found)
    }

    fn find_reference_results(&self, ledger: &Ledger, indexes: Vec<usize>) -> ApiResult<Vec<(usize, LocatedReceipt)>> {
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let payments = Vec::from_iter(indexes.iter().map(|index| self.orders[*index].get_payment_id()));
        let results = ledger.find_payments(&payments)?.records.into_iter().map(|record| record.result);
        Ok(indexes.into_iter().zip(results).filter_map(|(index, result)| Some((index, result?))).collect())
    }

    /// Whether the order's receipt is a cancel that means "nothing was paid" only after [`Self::find_other_receipts`].
    pub fn is_unchecked_cancel(&self, index: usize) -> bool {
        let Ok(OrderOutcome::Executed(own)) = &self.verdicts[index] else { return false };
        is_cancel(&own.receipt) && own.receipt.status != STATUS_DUPLICATE && !is_dated_by_reference(&self.orders[index])
    }

    /// The extra receipts of O8 that `owner` may read, each with the index of its order, ascending. Reads the disk.
    pub fn find_other_receipts(
        &self,
        ledger: &Ledger,
        owner: Option<&Owner>,
    ) -> ApiResult<Vec<(usize, LocatedReceipt)>> {
        let indexes =
            Vec::from_iter((0..self.orders.len()).filter(|index| needs_other_receipt(&self.verdicts[*index])));
        // A search by reference reads every volume of the archive, which an expired payment file must not wait for.
        let is_expired_list = indexes.len() > 1
            && indexes.iter().all(|index| matches!(self.verdicts[*index], Ok(OrderOutcome::Absent { .. })));
        let ledger = if is_expired_list { ledger.get_local_ledger() } else { ledger };
        let mut found = self.find_reference_results(ledger, indexes)?;
        let may_be_repeated = |index: &usize| {
            self.is_unchecked_cancel(*index)
                || (self.verdicts[*index] == Err(Refusal::UsedReference)
                    && !is_dated_by_reference(&self.orders[*index]))
        };
        let indexes = (0..self.orders.len()).filter(may_be_repeated).collect();
        found.extend(self.find_local_settlements(ledger, indexes)?);
        found.retain(|(_, located)| located.height <= self.height);
        if let Some(owner) = owner {
            // PR3 gives a member the result of a foreign sender's order, but no other payment of that sender.
            let mut sides = owner.check_parties(ledger, found.iter().map(|(_, other)| &other.receipt))?.into_iter();
            found.retain(|(_, other)| sides.next().is_some_and(|sides| is_party(&other.receipt, sides)));
        }
        found.sort_unstable_by_key(|(index, _)| *index);
        Ok(found)
    }
}

/// Fails if the ledger lacks a block of the last day that a peer may supply.
pub fn check_recent_blocks(ledger: &Ledger) -> ApiResult<()> {
    let Some(gap) = ledger.get_local_ledger().find_recent_gap()? else { return Ok(()) };
    let message = format!(
        "the node is still fetching blocks {} to {}, so it cannot check whether the reference was paid under another \
         creation time; retry later, or ask another node",
        gap.start(),
        gap.end()
    );
    Err(ApiError::new(ErrorCode::Overloaded, message))
}

/// Whether the reference is a UUIDv7 of the order's second, so that the caller has not chosen the time.
fn is_dated_by_reference(order: &OrderId) -> bool {
    order.reference.get_uuid_time_ms().is_some_and(|time_ms| time_ms / 1000 == order.get_second())
}

fn is_cancel(receipt: &Receipt) -> bool {
    receipt.kind == TransactionKind::Cancel as u8
}

fn needs_history(verdict: &Verdict) -> bool {
    matches!(verdict, Ok(OrderOutcome::Unknown | OrderOutcome::Unsearched))
}

fn needs_other_receipt(verdict: &Verdict) -> bool {
    match verdict {
        Ok(OrderOutcome::Executed(located)) => located.receipt.status == STATUS_DUPLICATE,
        verdict => {
            matches!(verdict, Ok(OrderOutcome::Absent { .. } | OrderOutcome::BeforeUpgrade) | Err(Refusal::RuleVersion))
        }
    }
}
