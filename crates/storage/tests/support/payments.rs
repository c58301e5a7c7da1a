//! Blocks whose receipts belong to their transactions, so that storage derives them.

use std::sync::Arc;

use qledger_types::testing::derive_validator_key;
use qledger_types::*;

use super::{Chain, get_lane_tip};

impl Chain {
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
                transactions.push(Transaction { body: TransactionBody { expiry_height: 0.into(), ..body }, signature });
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
