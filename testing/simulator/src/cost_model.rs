//! Delays from distance, bandwidth and CPU time, to compare designs before they cost machine time.
//!
//! Each node has four FIFO resources: its uplink, its downlink, one core for messages and one for transactions.
//! Control messages use bandwidth but do not queue for it, because they have their own connection.

use qledger_types::{FinalizedBlock, Message, encode};

use crate::node::NodeIndex;

/// A batch's signed header with the framing, or an upper estimate of a forward's.
const BULK_OVERHEAD_BYTES: u64 = 220;

/// Node `i` is in region `i % round_trips_ms.len()`.
#[derive(Debug, Clone)]
pub struct CostModel {
    pub round_trips_ms: Vec<Vec<u64>>,
    pub link_bytes_per_second: u64,
    /// What one connection carries per round trip.
    pub window_bytes: u64,
    /// The kernel's and TLS's time for one message, on each side.
    pub message_us: u64,
    /// One signature that is verified alone.
    pub signature_us: u64,
    /// One signature among many.
    pub batched_signature_us: u64,
    pub execution_ns_per_transaction: u64,
    /// Control messages lengthen a link's queue only up to this. Beyond it, the bulk connection keeps its share.
    pub max_control_queue_us: u64,
}

impl Default for CostModel {
    /// Four regions of 4-core machines, as in `journal/scaling.md`.
    fn default() -> Self {
        Self {
            round_trips_ms: vec![vec![1, 20, 60, 80], vec![20, 1, 40, 60], vec![60, 40, 1, 20], vec![80, 60, 20, 1]],
            link_bytes_per_second: 150_000_000,
            window_bytes: 1_200_000,
            message_us: 75,
            signature_us: 40,
            batched_signature_us: 3,
            execution_ns_per_transaction: 2000,
            max_control_queue_us: u64::MAX,
        }
    }
}

/// What one message demands of each receiver.
#[derive(Debug, Clone, Copy)]
pub struct MessageCost {
    is_bulk: bool,
    byte_count: u64,
    signature_count: u64,
}

impl MessageCost {
    pub fn new(message: &Message) -> Self {
        let transactions = match message {
            Message::Forward(transactions) => Some(&transactions[..]),
            _ => message.get_batch().map(|batch| batch.get_transactions()),
        };
        if let Some(transactions) = transactions {
            let byte_count = size_of_val(transactions) as u64 + BULK_OVERHEAD_BYTES;
            return Self { is_bulk: true, byte_count, signature_count: transactions.len() as u64 };
        }
        let byte_count = encode(message).len() as u64;
        // The unsigned messages are shorter than a signature, and long ones consist mostly of signatures.
        let signature_count =
            if matches!(message, Message::HeldTips(_) | Message::Lane(_)) { 0 } else { byte_count / 70 };
        Self { is_bulk: false, byte_count, signature_count }
    }

    /// The reply to a block request.
    pub fn from_block(finalized: &FinalizedBlock) -> Self {
        let byte_count =
            encode(&(&finalized.block, &finalized.certificate)).len() + size_of_val(finalized.outputs.get_receipts());
        Self { is_bulk: true, byte_count: byte_count as u64, signature_count: 0 }
    }
}

/// The times, in microseconds, from which a node's resources are free.
#[derive(Debug, Clone, Default)]
pub struct Resources {
    /// Replaces the model's `link_bytes_per_second`.
    link_bytes_per_second: Option<u64>,
    pub extra_delay_ms: u64,
    pub cpu_time_percent: Option<u64>,
    pub uplink_us: u64,
    bulk_connections_us: rustc_hash::FxHashMap<NodeIndex, u64>,
    pub downlink_us: u64,
    message_core_us: u64,
    transaction_core_us: u64,
    pub traffic: Traffic,
}

impl Resources {
    pub fn scale_cpu_time(&self, duration: u64) -> u64 {
        duration * self.cpu_time_percent.unwrap_or(100) / 100
    }
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_control_count: u64,
    pub received_bulk_count: u64,
}

/// A bulk message's reservation of a link, and of the resource after it: its connection, or the transaction core.
#[derive(Debug, Clone, Copy)]
pub struct Reservation {
    /// The node whose uplink is reserved, or `None` for the receiver's downlink.
    pub sender: Option<NodeIndex>,
    link_end_us: u64,
    next_duration_us: u64,
    pub end_us: u64,
}

/// Occupies a resource for `duration_us` from `start_us` or later, and returns the end.
fn reserve_time(free_us: &mut u64, start_us: u64, duration_us: u64) -> u64 {
    *free_us = start_us.max(*free_us) + duration_us;
    *free_us
}

impl CostModel {
    /// Only the links cost time.
    pub fn build_bandwidth_only() -> Self {
        Self {
            round_trips_ms: vec![vec![0]],
            message_us: 0,
            signature_us: 0,
            batched_signature_us: 0,
            execution_ns_per_transaction: 0,
            max_control_queue_us: 1_000_000,
            ..Self::default()
        }
    }

    /// The bytes that are already queued also move at the new rate. `reservations` are those of this node's links, each
    /// with its receiver, oldest first.
    pub fn set_link_rate<'a>(
        &self,
        resources: &mut Resources,
        now_ms: u64,
        bytes_per_second: Option<u64>,
        reservations: impl Iterator<Item = (NodeIndex, &'a mut Reservation)>,
    ) {
        let previous = std::mem::replace(&mut resources.link_bytes_per_second, bytes_per_second);
        let [old_rate, new_rate] = [previous, bytes_per_second].map(|rate| rate.unwrap_or(self.link_bytes_per_second));
        let now_us = now_ms * 1000;
        let rescale_time = |time_us: u64| now_us + time_us.saturating_sub(now_us) * old_rate / new_rate;
        resources.uplink_us = rescale_time(resources.uplink_us);
        resources.downlink_us = rescale_time(resources.downlink_us);
        resources.bulk_connections_us.clear();
        resources.transaction_core_us = now_us;
        for (receiver, reservation) in reservations {
            let free_us = match reservation.sender {
                Some(_) => resources.bulk_connections_us.entry(receiver).or_default(),
                None => &mut resources.transaction_core_us,
            };
            if reservation.link_end_us > now_us {
                reservation.link_end_us = rescale_time(reservation.link_end_us);
                reservation.end_us = reserve_time(free_us, reservation.link_end_us, reservation.next_duration_us);
            }
            *free_us = reservation.end_us.max(*free_us);
        }
    }

    fn compute_transfer_us(&self, resources: &Resources, cost: MessageCost) -> u64 {
        cost.byte_count * 1_000_000 / resources.link_bytes_per_second.unwrap_or(self.link_bytes_per_second)
    }

    fn reserve_link(&self, free_us: &mut u64, start_us: u64, transfer_us: u64, cost: MessageCost) -> u64 {
        let is_queued = cost.is_bulk || free_us.saturating_sub(start_us) <= self.max_control_queue_us;
        reserve_time(free_us, start_us, if is_queued { transfer_us } else { 0 })
    }

    /// Returns the milliseconds until the message reaches the downlink of `receiver`.
    pub fn charge_sender(
        &self,
        resources: &mut Resources,
        now_ms: u64,
        [sender, receiver]: [NodeIndex; 2],
        cost: MessageCost,
    ) -> (u64, Option<Reservation>) {
        resources.traffic.sent_bytes += cost.byte_count;
        let transfer_us = self.compute_transfer_us(resources, cost);
        let message_us = resources.scale_cpu_time(self.message_us);
        let written_us = reserve_time(&mut resources.message_core_us, now_ms * 1000, message_us);
        let queued_us = self.reserve_link(&mut resources.uplink_us, written_us, transfer_us, cost);
        let sent_us = if cost.is_bulk { queued_us } else { written_us + transfer_us };
        let region_count = self.round_trips_ms.len();
        let flight_us =
            self.round_trips_ms[sender % region_count][receiver % region_count] * 500 + resources.extra_delay_ms * 1000;
        let window_us = cost.byte_count * 2 * flight_us / self.window_bytes;
        let connection_us = resources.bulk_connections_us.entry(receiver).or_default();
        let sent_us = if cost.is_bulk { reserve_time(connection_us, sent_us, window_us) } else { sent_us };
        let reservation =
            Reservation { sender: Some(sender), link_end_us: queued_us, next_duration_us: window_us, end_us: sent_us };
        ((sent_us + flight_us).div_ceil(1000) - now_ms, cost.is_bulk.then_some(reservation))
    }

    /// Returns the milliseconds until the replica receives the message.
    pub fn charge_receiver(
        &self,
        resources: &mut Resources,
        now_ms: u64,
        cost: MessageCost,
    ) -> (u64, Option<Reservation>) {
        let (now_us, transfer_us) = (now_ms * 1000, self.compute_transfer_us(resources, cost));
        let downloaded_us = self.reserve_link(&mut resources.downlink_us, now_us, transfer_us, cost);
        let verification_us =
            cost.signature_count.min(1) * self.signature_us + cost.signature_count * self.batched_signature_us;
        let [message_us, verification_us] = [self.message_us, verification_us].map(|us| resources.scale_cpu_time(us));
        let end_us = if cost.is_bulk {
            resources.traffic.received_bulk_count += 1;
            let read_us = reserve_time(&mut resources.message_core_us, now_us, message_us).max(downloaded_us);
            reserve_time(&mut resources.transaction_core_us, read_us, verification_us)
        } else {
            resources.traffic.received_control_count += 1;
            reserve_time(&mut resources.message_core_us, now_us, message_us + verification_us)
        };
        let reservation =
            Reservation { sender: None, link_end_us: downloaded_us, next_duration_us: verification_us, end_us };
        (end_us / 1000 - now_ms, cost.is_bulk.then_some(reservation))
    }
}
