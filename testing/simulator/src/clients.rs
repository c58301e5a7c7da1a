//! Clients that submit transfers, and retry only where the replica is allowed to lose one.

use std::collections::BTreeMap;

use qledger_replica::Event;
use qledger_types::{
    Action, ChainTip, OrderId, PaymentId, PublicKey, Records, Reference, Signature, Transaction, TransactionBody,
    TransactionId,
};

use crate::Checked;
use crate::checker::Checker;
use crate::node::NodeIndex;
use crate::world::{Task, World, trace};

const MAX_SUBMISSION_GAP_MS: u64 = 500;
const RETRY_DELAY_MS: u64 = 2000;
/// New transfers keep arriving for this long after the heal time.
const TRAILING_LOAD_MS: u64 = 500;
/// The documented bound on the floor's step in one block is the greater of these.
const MAX_FLOOR_STEP_INTERVALS: u64 = 5;
const MAX_FLOOR_STEP_MS: u64 = 1250;
/// Distinguishes the transfers of a flood. All others have the amount 1.
pub const FLOOD_AMOUNT: u64 = 2;

struct Submission {
    transaction: Transaction,
    id: TransactionId,
    node: NodeIndex,
    incarnation: u64,
    time_ms: u64,
    /// An observer cannot check what becomes of its forwards.
    is_at_observer: bool,
}

pub struct Clients {
    rule_version: u16,
    /// Of a new order: the latest block's time, or the floor during the pause after an upgrade.
    created_ms: u64,
    /// Of the latest block. `None` before the first block of rule version 4.
    floor_ms: Option<u64>,
    /// The floor that the latest upgrade or restart has set, or 0.
    raised_floor_ms: u64,
    transaction_count: u64,
    pending: BTreeMap<Reference, Submission>,
}

impl Clients {
    pub fn new(genesis: &ChainTip) -> Self {
        let (rule_version, created_ms) = (genesis.registry.membership.get_rule_version(), genesis.time_ms);
        Self {
            rule_version,
            created_ms,
            floor_ms: None,
            raised_floor_ms: 0,
            transaction_count: 0,
            pending: BTreeMap::new(),
        }
    }

    /// The upgrade to rule version 4 expires every pending transaction, and a restart those of earlier seconds (F13).
    /// Both raise the floor to the current time, so the next orders lack a full lifetime above it, and a clock jump can
    /// expire them (V41). Returns their count. Any other order must get a receipt.
    pub fn follow_block(&mut self, checker: &Checker, tip: &ChainTip, floor_ms: Option<u64>) -> usize {
        let membership = &checker.get_tip_at(tip.height - 1).registry.membership;
        self.rule_version = tip.registry.membership.get_rule_version();
        self.created_ms = tip.time_ms.max(floor_ms.unwrap_or(0));
        // F13: none of them can execute before the upgrade, which expires them.
        if tip.registry.membership.restart.is_some() && self.rule_version < qledger_types::ORDER_RULE_VERSION {
            self.pending.clear();
        }
        let previous_floor_ms = std::mem::replace(&mut self.floor_ms, floor_ms);
        let (Some(floor_ms), Some(rules)) = (floor_ms, &membership.rules) else { return 0 };
        let get_created_ms = |pending: &Submission| pending.transaction.body.get_created_ms().unwrap_or(0);
        let records_restart = tip.registry.membership.get_restart_height() == tip.height;
        let Some(previous_floor_ms) = previous_floor_ms.filter(|_| !records_restart) else {
            if tip.height > 1 || records_restart {
                self.raised_floor_ms = floor_ms;
            }
            self.pending.retain(|_, pending| get_created_ms(pending) >= floor_ms);
            return 0;
        };
        let interval_ms = u64::from(membership.parameters.block_interval_ms);
        if floor_ms > previous_floor_ms + MAX_FLOOR_STEP_MS.max(MAX_FLOOR_STEP_INTERVALS * interval_ms) {
            return 0;
        }
        let expired_ms = previous_floor_ms..floor_ms.min(self.raised_floor_ms + u64::from(rules.max_lifetime_ms));
        let pending_count = self.pending.len();
        self.pending.retain(|_, pending| {
            !expired_ms.contains(&get_created_ms(pending)) || checker.find_receipt_height(&pending.id).is_some()
        });
        pending_count - self.pending.len()
    }

    pub fn build_transaction(&mut self) -> Transaction {
        self.build_transfer(1)
    }

    pub fn build_flood(&mut self, transaction_count: usize) -> Records<Transaction> {
        (0..transaction_count).map(|_| self.build_transfer(FLOOD_AMOUNT)).collect()
    }

    fn build_transfer(&mut self, amount: u64) -> Transaction {
        self.transaction_count += 1;
        let reference = Reference(u128::from(self.transaction_count).to_be_bytes());
        let (key, action) = (PublicKey::ZERO, Action::Transfer { to: 1, amount });
        let body = match self.rule_version {
            1 => TransactionBody::new(0, key, action, reference, 1024),
            2 | 3 => TransactionBody::new_unique(PaymentId { from: 0, reference }, key, action, 0, 1024),
            _ => TransactionBody::from_order(OrderId { from: 0, reference, created_ms: self.created_ms }, key, action),
        };
        // Transaction signatures are verified before the replica, which never reads them.
        Transaction { body, signature: Signature::ZERO }
    }

    /// Whether a client waits for `transaction` at `node`.
    pub fn is_pending_at(&self, transaction: &Transaction, node: NodeIndex) -> bool {
        self.pending.get(&transaction.body.reference).is_some_and(|pending| pending.node == node)
    }

    pub fn find_pending(&self) -> Option<(Reference, NodeIndex)> {
        self.pending.first_key_value().map(|(reference, pending)| (*reference, pending.node))
    }
}

impl World {
    pub fn submit_transactions(&mut self) -> Checked {
        let delay_ms = self.rng.u64(1..=MAX_SUBMISSION_GAP_MS);
        self.schedule_task(delay_ms, Task::SubmitTransactions);
        self.clients.pending.retain(|_, pending| self.checker.find_receipt_height(&pending.id).is_none());

        let node = self.rng.usize(..self.nodes.len());
        let status = self
            .get_status(node)
            .filter(|status| status.caught_up_height.is_some() && self.nodes[node].is_responsive());
        let Some(status) = status else { return Ok(()) };
        if status.intake_capacity == 0 {
            self.coverage.add_count(crate::Counter::IntakeRefused, !self.nodes[node].is_byzantine);
            return Ok(());
        }
        let is_at_observer = status.validator.is_none();
        let retries = self.clients.pending.values().filter(|pending| self.needs_retry(pending));
        let mut transactions: Vec<Transaction> = retries.map(|pending| pending.transaction).collect();
        if self.now_ms < self.scenario.heal_ms + TRAILING_LOAD_MS || self.is_loaded_during_cuts(node) {
            transactions.extend((0..self.rng.u8(1..=4)).map(|_| self.clients.build_transaction()));
        }
        for transaction in transactions.iter().copied() {
            let (id, incarnation) = (transaction.body.compute_id(&self.chain_id), self.nodes[node].incarnation);
            let pending = Submission { transaction, id, node, incarnation, time_ms: self.now_ms, is_at_observer };
            self.clients.pending.insert(transaction.body.reference, pending);
        }
        if transactions.is_empty() {
            return Ok(());
        }
        let references = transactions.iter().map(|transaction| u128::from_be_bytes(transaction.body.reference.0));
        trace!(self, "node {node} accepts the references {:x?}", Vec::from_iter(references));
        self.step_node(node, Event::Intake(transactions[..].into()))
    }

    /// A transaction that an honest validator has accepted must finalize without a retry, unless it crashes.
    fn needs_retry(&self, pending: &Submission) -> bool {
        let entry_node = &self.nodes[pending.node];
        self.now_ms >= pending.time_ms + RETRY_DELAY_MS
            && (pending.is_at_observer
                || entry_node.is_byzantine
                || entry_node.incarnation != pending.incarnation
                || self.checker.get_membership().get_active(entry_node.validator).is_none())
    }
}
