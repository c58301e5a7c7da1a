//! Decodes peers' messages and queues them, within a byte budget per peer and channel and a control message rate.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use bytes::Bytes;
use qledger_network::{BoxFuture, Channel, Handler, Role};
use qledger_replica::Event;
use qledger_types::{BatchHeader, Message, PublicKey};

use crate::control_limiter::ControlLimiter;
use crate::inbox::Input;
use crate::ingress_budget::IngressBudgets;
use crate::node::Node;
use crate::sync_server::SyncServer;
use crate::verification::Refusal;

pub struct Ingress {
    node: Arc<Node>,
    sync_server: SyncServer,
    budgets: IngressBudgets,
    control_limiter: ControlLimiter,
}

impl Ingress {
    pub fn new(node: Arc<Node>, sync_server: SyncServer) -> Self {
        Self { node, sync_server, budgets: IngressBudgets::default(), control_limiter: ControlLimiter::new() }
    }

    /// Anyone can replay a finalized batch, so it must not use its owner's budget.
    fn is_finalized(&self, header: &BatchHeader) -> bool {
        self.node.get_ledger().is_some_and(|ledger| {
            let head = ledger.get_head();
            head.tip
                .registry
                .progress
                .lane_tips
                .get(usize::from(header.lane))
                .is_some_and(|tip| header.sequence <= tip.sequence)
        })
    }

    /// Whether an invalid batch of `signer` would have a consequence: its relay is not penalized for it.
    fn is_accountable(&self, signer: &PublicKey) -> bool {
        self.node.network.get_role(signer) == Role::Validator && !self.node.verification.is_penalized(signer)
    }

    async fn receive_message(&self, peer: PublicKey, is_bulk: bool, bytes: Bytes) {
        let node = &self.node;
        let role = node.network.get_role(&peer);
        let is_validator = role == Role::Validator;
        // Only validators and listed observers may use verification time.
        if is_bulk && (!role.is_served() || node.verification.is_penalized(&peer)) {
            return;
        }
        if !is_bulk {
            let delay = self.control_limiter.reserve_delay(is_validator.then_some(peer), bytes.len(), Instant::now());
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
        }
        let permit = self.budgets.reserve_bytes(peer, is_bulk, bytes.len()).await;
        match borsh::from_slice::<Message>(&bytes) {
            Err(error) => node.peer_log.record_invalid_input(&peer, &format!("malformed message: {error}")),
            Ok(message) if message.is_bulk() != is_bulk => {
                node.peer_log.record_invalid_input(&peer, "message on the wrong connection");
            }
            // A status is enough to start fetching blocks, which prove themselves (N18).
            Ok(message) if !role.is_served() && !matches!(message, Message::Status(_)) => {}
            Ok(Message::Certification(message)) => node.read_certifier.receive_message(peer, message, permit),
            Ok(Message::Batch(_) | Message::RelayedBatch(_)) if !is_validator => {}
            Ok(Message::RelayedBatch(relayed)) if !self.is_accountable(&relayed.batch.get_header().signer) => {}
            Ok(Message::RelayedBatch(relayed)) if self.is_finalized(relayed.batch.get_header()) => {}
            Ok(message) if is_bulk => {
                let (permit, mut owner_permit) = (self.budgets.reserve_decoded(peer, permit, &message).await, None);
                if let Message::RelayedBatch(relayed) = &message {
                    let header = relayed.batch.get_header();
                    // Neither a forged header nor a replayed batch may use the owner's budget. The verification pool
                    // penalizes the sender of a forged one.
                    if node.verification.verify_header(&relayed.batch) {
                        node.batch_relay.relay_batch(node, peer, relayed);
                        if node.verification.is_known_batch(&relayed.batch) {
                            return;
                        }
                        owner_permit = self.budgets.try_reserve_relayed(header.signer, &message);
                        if owner_permit.is_none() {
                            return;
                        }
                    }
                }
                // N20: no replica would get the result, and the signatures would take cores from the ledger's start.
                if !node.inbox.has_replica.load(Ordering::SeqCst) {
                    return;
                }
                let (node, generation) = (node.clone(), node.verification.get_generation());
                self.node.verification.verify_message(peer, message, move |verdict| match verdict {
                    Ok(mut message) => {
                        drop(owner_permit);
                        message.verifier_generation = generation;
                        node.inbox.send_bulk(Event::Bulk { peer, message }, permit)
                    }
                    Err(Refusal::Invalid(offender, reason)) => node.peer_log.record_invalid_input(&offender, &reason),
                    Err(Refusal::DisputedBatch(header)) => node.inbox.send_bulk(Event::BatchRefused(header), permit),
                });
            }
            Ok(message) => node.inbox.send_control(Input::Event(Event::Message { peer, message }, Some(permit))),
        }
    }
}

impl Handler for Ingress {
    fn handle_connected(&self, peer: PublicKey) {
        self.node.inbox.send_control(Input::Event(Event::PeerConnected(peer), None));
    }

    fn handle_disconnected(&self, peer: PublicKey) {
        self.budgets.remove_unused();
        self.node.inbox.send_control(Input::Event(Event::PeerDisconnected(peer), None));
    }

    fn handle_message(&self, peer: PublicKey, channel: Channel, message: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(self.receive_message(peer, channel == Channel::Bulk, message))
    }

    fn handle_request(&self, peer: PublicKey, request: Bytes) -> BoxFuture<'_, Result<Bytes, String>> {
        // The ledger is served before its replica has started. The mesh checks `peer` again before it responds.
        if let Some(ledger) = self.node.get_ledger() {
            self.node.connect_validators(&ledger.get_head().tip.registry.membership);
        }
        Box::pin(self.sync_server.serve_request(peer, request))
    }
}
