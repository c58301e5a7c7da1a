//! An observer has no lane, so it relays its intake to the validators that list it (C32).

use qledger_mempool::ForwardRole;
use qledger_types::{MAX_BATCH_TRANSACTIONS, Message, Transaction};

use super::Mempool;
use crate::Timer;
use crate::context::Context;
use crate::outbox::Outbox;

const RELAY_INTERVAL_MS: u64 = 10;
/// Also bounds what waits while no validator can take it.
const MAX_UNRELAYED_COUNT: u64 = 65_536;

impl Mempool {
    pub(super) fn compute_relay_capacity(&self, context: &Context) -> u64 {
        if self.list_receivers(context).is_empty() { 0 } else { MAX_UNRELAYED_COUNT }
    }

    pub(super) fn relay_intake(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.intake.get_count() == 0
            || !outbox.timers.poll_timer(Timer::Seal, self.intake.get_seal_time_ms(RELAY_INTERVAL_MS))
        {
            return;
        }
        let Some(receiver) = outbox.select_peer(&self.list_receivers(context)) else { return };
        for part in qledger_types::pack_units(
            &self.intake.drain_transactions(context.now.monotonic_ms, 0).to_forward,
            MAX_BATCH_TRANSACTIONS,
        ) {
            outbox.send_message(receiver, Message::Forward(part.into()));
        }
    }

    /// An observer's transactions count as local ones, but cannot use the headroom that is kept for local clients.
    pub fn receive_relay(&mut self, context: &Context, transactions: &[Transaction]) {
        let unsealed_count = self.intake.get_count();
        if context
            .validator
            .is_some_and(|lane| self.lanes.accepts_forwards(ForwardRole::Receiver, lane, unsealed_count))
        {
            self.intake.add_local(transactions);
        }
    }
}
