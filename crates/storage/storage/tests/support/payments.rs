//! Blocks whose receipts belong to their transactions, so that storage derives them.

use std::sync::Arc;

use qledger_types::testing::derive_validator_key;
use qledger_types::*;
use zerocopy::FromZeros;

use super::{Chain, build_id, get_lane_tip};

/// The index key of this payment's unique body equals that of [`COLLIDING_PAYMENT`]'s bodies of version 1.
pub const INVOICE_PAYMENT: PaymentId = PaymentId { from: 1, reference: Reference(*b"invoice-06067454") };
pub const COLLIDING_PAYMENT: PaymentId = PaymentId { from: 7, reference: Reference(*b"transfer00419154") };

/// A settled receipt. Only a release has an id.
pub fn build_payment_receipt(payment: PaymentId, kind: TransactionKind, is_unique: bool) -> Receipt {
    let mut receipt = Receipt { from: payment.from.into(), reference: payment.reference, ..Receipt::new_zeroed() };
    (receipt.kind, receipt.is_unique) = (kind as u8, u16::from(is_unique).into());
    if kind == TransactionKind::Release {
        receipt.id = TransactionId::new(0, &compute_payment_hashes([payment].into_iter())[0]);
    }
    receipt
}

impl Chain {
    /// Appends a block without batches, and gives an id to each of `receipts` but a release.
    pub fn append_receipts(&mut self, mut receipts: Vec<Receipt>) {
        let height = self.tip.height + 1;
        for (index, receipt) in (0..).zip(&mut receipts) {
            if receipt.kind != TransactionKind::Release as u8 {
                receipt.id = build_id(height, height * 1_000_003 + index);
            }
        }
        let body = Body { cut: Vec::new(), operations: Vec::new(), transaction_count: None };
        self.append_outputs(body, Vec::new(), Outputs::new(receipts.as_slice().into(), [].as_slice().into()));
    }

    /// Every block has `repeat_count` transfers of [`COLLIDING_PAYMENT`]. Block 20 ends with the hold of
    /// [`INVOICE_PAYMENT`], and block 40 with its release. The state has version 1, so no checkpoint may follow a hold
    /// that `is_unique`.
    pub fn with_colliding_payments(last_height: Height, repeat_count: usize, is_unique: bool) -> Self {
        let mut chain = Self::new(0);
        for height in 1..=last_height {
            let mut receipts =
                vec![build_payment_receipt(COLLIDING_PAYMENT, TransactionKind::Transfer, false); repeat_count];
            receipts.extend(
                (height == 20).then(|| build_payment_receipt(INVOICE_PAYMENT, TransactionKind::Hold, is_unique)),
            );
            receipts.extend(
                (height == 40).then(|| build_payment_receipt(INVOICE_PAYMENT, TransactionKind::Release, false)),
            );
            chain.append_receipts(receipts);
        }
        chain
    }

    /// Has `receipt_count` receipts, in batches of lane 0 with the sizes 1, 7 and 150 in turn. Every 41st receipt has no
    /// transaction, every 37th transaction is followed by a skipped one, and rows 100 to 199 are a bulk.
    pub fn append_payment_block(&mut self, receipt_count: u64, operations: Vec<Operation>) {
        let (chain_id, outputs) = (self.genesis.compute_chain_id(), self.build_outputs(receipt_count, 10));
        let (mut receipts, mut transactions) = (outputs.get_receipts().to_vec(), Vec::new());
        for (index, receipt) in receipts.iter_mut().enumerate().filter(|(index, _)| index % 41 != 40) {
            let random = Hash::from_value(HashTag::Transaction, &receipt.id.0).0;
            let action = Action::Transfer { to: receipt.to.get(), amount: random[0].into() };
            let (key, reference) = (self.state.accounts[0].key, Reference(*random.last_chunk().unwrap()));
            let body = TransactionBody::new(0, key, action, reference, receipt.id.get_expiry_height());
            let signature = match index {
                100..199 => Signature::CONTINUED,
                _ => Signature(zerocopy::transmute!([receipt.id.0; 2])),
            };
            (receipt.id, receipt.reference, receipt.kind, receipt.amount) =
                (body.compute_id(&chain_id), reference, body.kind, body.amount);
            transactions.push(Transaction { body, signature });
            if index % 37 == 36 {
                transactions
                    .push(Transaction { body: TransactionBody { expiry_or_creation: 0.into(), ..body }, signature });
            }
        }
        let (mut tip, mut batches, mut rest) = (self.tip.registry.progress.lane_tips[0], Vec::new(), &transactions[..]);
        while !rest.is_empty() {
            let rows = rest.split_off(..rest.len().min([1, 7, 150][batches.len() % 3])).unwrap();
            let batch = Batch::seal(&chain_id, &derive_validator_key(0), 0, tip, rows.into());
            tip = get_lane_tip(&batch);
            batches.push(Arc::new(batch));
        }
        let body = Body { cut: vec![LaneCut { lane: 0, tip }], operations, transaction_count: None };
        self.append_outputs(body, batches, Outputs::new(receipts.as_slice().into(), outputs.get_changes().into()));
    }
}
