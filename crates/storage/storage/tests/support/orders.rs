//! Blocks of rule version 4, and the outcomes that a scan of them gives.

use std::sync::Arc;

use qledger_storage::{Ledger, LocatedReceipt, OrderOutcome, Outcome};
use qledger_types::testing::derive_validator_key;
use qledger_types::*;

use super::order_model::OrderModel;
use super::{ACCOUNT_COUNT, Chain, get_lane_tip};

pub const START_MS: u64 = 1_800_000_000_000;
pub const BLOCK_INTERVAL_MS: u64 = 40_000;
pub const LIFETIME_MS: u64 = 200_000;
/// Every block of [`Chain::append_order_block`] has an order with this payment id.
pub const REPEATED_PAYMENT: PaymentId = PaymentId { from: 3, reference: Reference([3; 16]) };

pub fn compute_time_ms(height: Height) -> u64 {
    START_MS + height * BLOCK_INTERVAL_MS
}

/// For an even `seed`, the reference is a UUIDv7 of `created_ms`.
pub fn build_order(seed: u64, created_ms: u64) -> OrderId {
    let random = u128::from_le_bytes(*Hash::from_value(HashTag::Leaf, &seed).0.first_chunk().unwrap()) >> 66;
    let version = if seed.is_multiple_of(2) { 0x7000_8000 } else { 0x4000_8000 };
    let reference = Reference((u128::from(created_ms) << 80 | version << 48 | random).to_be_bytes());
    OrderId { from: (seed % u64::from(ACCOUNT_COUNT)) as u32, reference, created_ms }
}

impl Chain {
    /// Its supply fits a state of version 4.
    pub fn with_bounded_supply() -> Self {
        Self::from_account(Account::new(PublicKey::ZERO, 1 << 40))
    }

    /// Four blocks of version 1, and then those of [`Self::append_order_block`].
    pub fn with_orders(last_height: Height) -> Self {
        let mut chain = Self::with_bounded_supply();
        (1..=4).for_each(|_| chain.append_block(3, 10, Vec::new()));
        (5..=last_height).for_each(|_| chain.append_order_block(6));
        chain
    }

    /// The orders' times reach from the floor to the skew. Every 16th block seals only two keys.
    pub fn append_order_block(&mut self, order_count: u64) {
        let height = self.tip.height + 1;
        let time_ms = compute_time_ms(height);
        let offsets_ms = [0, MAX_CLOCK_SKEW_MS, LIFETIME_MS, LIFETIME_MS + 1, LIFETIME_MS + MAX_CLOCK_SKEW_MS];
        let build =
            |index: u64| build_order(height << 20 | index, time_ms - LIFETIME_MS + offsets_ms[index as usize % 5]);
        let repeated =
            OrderId { from: REPEATED_PAYMENT.from, reference: REPEATED_PAYMENT.reference, created_ms: time_ms };
        self.append_orders(&Vec::from_iter((1..order_count).map(build).chain([repeated])), height.is_multiple_of(16));
    }

    pub fn append_orders(&mut self, orders: &[OrderId], is_partly_sealed: bool) {
        let (chain_id, height) = (self.genesis.compute_chain_id(), self.tip.height + 1);
        let build_transfer = |order: &OrderId| {
            let action = Action::Transfer { to: (order.from + 1) % ACCOUNT_COUNT, amount: 5 };
            let body = TransactionBody::from_order(*order, PublicKey::ZERO, action);
            Transaction { body, signature: Signature(zerocopy::transmute!([body.compute_id(&chain_id).0; 2])) }
        };
        let (transactions, time_ms) = (Vec::from_iter(orders.iter().map(build_transfer)), compute_time_ms(height));
        let (mut tip, mut batches) = (self.tip.registry.progress.lane_tips[0], Vec::new());
        for rows in transactions.chunks(MAX_BATCH_TRANSACTIONS) {
            batches.push(Arc::new(Batch::seal(&chain_id, &derive_validator_key(0), 0, tip, rows.into())));
            tip = get_lane_tip(&batches[batches.len() - 1]);
        }
        let model = self.order_model.get_or_insert_with(|| OrderModel::new(self.state.clone()));
        model.max_sealed_keys = if is_partly_sealed { 2 } else { MAX_BLOCK_SEALED_KEYS };
        let (outputs, state_root) = model.execute_block(&chain_id, time_ms, time_ms - LIFETIME_MS, &transactions);
        let cut = Vec::from_iter(batches.first().map(|_| LaneCut { lane: 0, tip }));
        self.time_offset_ms = time_ms - height;
        self.append_result(Body { cut, operations: Vec::new(), transaction_count: None }, batches, outputs, state_root);
    }

    /// Each receipt of version 4 up to `last_height`, with its order.
    pub fn list_own_receipts(&self, last_height: Height) -> Vec<(OrderId, LocatedReceipt)> {
        let locate_receipts = |height| {
            let receipts = (0..).zip(self.get_receipts(height));
            receipts.filter_map(move |(index, &receipt)| {
                Some((receipt.get_order_id()?, LocatedReceipt { height, index, receipt }))
            })
        };
        (1..=last_height).flat_map(locate_receipts).collect()
    }

    /// Every paid order up to `last_height`, and an unpaid one of the same time for each, with their outcomes.
    pub fn list_outcomes(&self, last_height: Height) -> Vec<(OrderId, OrderOutcome)> {
        let outputs = |height: Height| &self.get_block(height).finalized.outputs;
        let scan_seals = |order: OrderId| {
            let (key, floor_ms) = (order.compute_key(), outputs(last_height).get_floor_ms().unwrap());
            let mut seals = (1..=last_height).filter_map(|height| Some((height, outputs(height).get_seal()?)));
            match seals.find(|(_, seal)| key < seal.end && order.created_ms < floor_ms) {
                None => OrderOutcome::Open,
                Some((height, seal)) if seal.start <= key => OrderOutcome::Absent { height },
                Some(_) => OrderOutcome::BeforeUpgrade,
            }
        };
        let paid = self.list_own_receipts(last_height);
        let times_ms = paid.iter().map(|(order, _)| order.created_ms).chain([0, START_MS, u64::MAX]);
        let unpaid = (0..).zip(times_ms).map(|(seed, created_ms)| build_order(seed, created_ms));
        let outcomes = paid.iter().map(|(order, located)| (*order, OrderOutcome::Executed(*located)));
        outcomes.chain(unpaid.map(|order| (order, scan_seals(order)))).collect()
    }
}

/// Repeats the lookup for the orders that a time limit left unsearched, as a client does.
pub fn find_orders(ledger: &Ledger, orders: &[OrderId]) -> Vec<OrderOutcome> {
    let mut outcomes = vec![OrderOutcome::Unsearched; orders.len()];
    super::wait_until("every order is searched", || {
        let (orders, mut remaining): (Vec<_>, Vec<_>) = (orders.iter().copied().zip(&mut outcomes))
            .filter(|(_, outcome)| **outcome == OrderOutcome::Unsearched)
            .unzip();
        remaining
            .iter_mut()
            .zip(ledger.find_orders(&orders).unwrap().outcomes)
            .for_each(|(outcome, found)| **outcome = found);
        !outcomes.contains(&OrderOutcome::Unsearched)
    });
    outcomes
}

/// Compares the lookups by order, by id and by reference with a scan of `chain`, and verifies every proof of absence.
pub fn check_orders(ledger: &Ledger, chain: &Chain) {
    let (orders, expected): (Vec<_>, Vec<_>) = chain.list_outcomes(ledger.get_height()).into_iter().unzip();
    for ((order, outcome), expected) in orders.iter().zip(find_orders(ledger, &orders)).zip(expected) {
        assert_eq!(outcome, expected, "{order:?}");
        if let OrderOutcome::Absent { height } = outcome {
            let proof = ledger.prove_absence(height, &[*order]).unwrap().unwrap();
            let verified = proof.verify(&chain.get_block(height).tip.result.write_set_digest).unwrap();
            assert!(verified.is_absent(&order.compute_key()), "{order:?}");
        }
    }
    let paid = chain.list_own_receipts(ledger.get_height());
    for (order, located) in paid.iter().step_by(7) {
        assert_eq!(ledger.find_transaction(&located.receipt.id).unwrap().1, Outcome::Executed(*located));
        let first =
            paid.iter().find(|(other, _)| other.get_payment_id() == order.get_payment_id()).map(|(_, first)| *first);
        super::wait_until("the reference is found", || {
            ledger.find_payments(&[order.get_payment_id()]).unwrap().records[0].result == first
        });
    }
}
