//! A plain executor of the part of rule version 4 that the tests of storage and the API use.
#![allow(dead_code, reason = "each test binary uses a part")]

use std::collections::{BTreeMap, HashMap};

use qledger_state::testing::ModelState;
use qledger_types::merkle::{self, BUCKET_GROUP_SIZE, GROUP_SIZE};
use qledger_types::*;
use zerocopy::{FromZeros, IntoBytes};

const STATUS_INSUFFICIENT_FUNDS: u8 = 7;
const STATUS_GROUP_FAILED: u8 = 25;

#[derive(Clone)]
pub struct OrderModel {
    /// The height and the accounts.
    pub base: ModelState,
    pub max_sealed_keys: usize,
    /// The floor and the seal cursor. `None` before the first block of version 4.
    bounds: Option<(u64, WindowKey)>,
    buckets: BTreeMap<Second, Vec<IdHash>>,
    /// The seconds of the buckets that hold or held each hash.
    seconds: HashMap<IdHash, Vec<Second>>,
    slots: Vec<Hold>,
}

impl OrderModel {
    pub fn new(base: ModelState) -> Self {
        let (bounds, buckets, seconds, slots) = Default::default();
        Self { base, max_sealed_keys: MAX_BLOCK_SEALED_KEYS, bounds, buckets, seconds, slots }
    }

    /// A block of rule version 1. Returns its outputs and its state root.
    pub fn execute_earlier_block(&mut self, chain_id: &Hash, transactions: &[Transaction]) -> (Outputs, Hash) {
        assert!(self.bounds.is_none(), "the state has version 4");
        let (previous, mut receipts) = (self.base.accounts.clone(), Vec::new());
        transactions.iter().for_each(|transaction| self.execute_body(chain_id, &transaction.body, &mut receipts));
        let outputs = Outputs::new(receipts[..].into(), self.list_changes(&previous));
        let state_root = self.base.apply_outputs(&outputs);
        (outputs, state_root)
    }

    /// The floor rises to `next_floor_ms`, at any speed. Returns the outputs and the state root.
    pub fn execute_block(
        &mut self,
        chain_id: &Hash,
        time_ms: u64,
        next_floor_ms: u64,
        transactions: &[Transaction],
    ) -> (Outputs, Hash) {
        let (floor_ms, seal_start) = self.bounds.unwrap_or(match self.base.height {
            0 => (0, WindowKey::ZERO),
            _ => (time_ms + UPGRADE_PAUSE_MS, WindowKey::from_second((time_ms + MAX_CLOCK_SKEW_MS) / 1000 + 1)),
        });
        let (previous, previous_slots, mut receipts) = (self.base.accounts.clone(), self.slots.clone(), Vec::new());
        let is_same_group = |left: &Transaction, _: &Transaction| matches!(left.body.parse_action(), Ok(Action::Leg { leg_index, leg_count, .. }) if leg_index + 1 < leg_count);
        for legs in transactions.chunk_by(is_same_group) {
            let get_key = |Transaction { body, .. }: &Transaction| {
                let order = body
                    .get_order_id()
                    .filter(|order| (floor_ms..=time_ms + MAX_CLOCK_SKEW_MS).contains(&order.created_ms))?;
                let (key, sender) = (order.compute_key(), self.base.accounts.get(order.from as usize)?);
                let is_used =
                    self.seconds.get(&key.get_id_hash()).is_some_and(|seconds| seconds.contains(&key.get_second()));
                (sender.key == body.key && !is_used).then_some(key)
            };
            if let Some(keys) = legs.iter().map(get_key).collect::<Option<Vec<_>>>() {
                self.execute_legs(chain_id, legs, &keys, &mut receipts);
            }
        }
        let floor_ms = floor_ms.max(next_floor_ms);
        let seal = self.seal_keys(seal_start, floor_ms);
        (self.base.height, self.bounds) = (self.base.height + 1, Some((floor_ms, seal.end)));
        let changed_slots =
            (0..).zip(&self.slots).filter(|(index, slot)| previous_slots.get(*index as usize) != Some(slot));
        let extension = OutputExtension {
            summary: OutputSummary { salt: Salt([7; 16]), supply: self.compute_supply(), window_floor: floor_ms },
            hold_changes: changed_slots
                .map(|(index, slot)| HoldChange { slot_index: u32::into(index), hold: *slot })
                .collect(),
        };
        (Outputs::with_seal(receipts[..].into(), self.list_changes(&previous), extension, seal), self.compute_root())
    }

    /// `legs` are a group, or one other body.
    fn execute_legs(&mut self, chain_id: &Hash, legs: &[Transaction], keys: &[WindowKey], receipts: &mut Vec<Receipt>) {
        let is_duplicate = |key: &WindowKey| {
            self.seconds.get(&key.get_id_hash()).into_iter().flatten().any(|second| self.buckets.contains_key(second))
        };
        let statuses = Vec::from_iter(
            keys.iter().map(|key| if is_duplicate(key) { STATUS_DUPLICATE } else { STATUS_GROUP_FAILED }),
        );
        for ((Transaction { body, .. }, key), status) in legs.iter().zip(keys).zip(&statuses) {
            self.buckets.entry(key.get_second()).or_default().push(key.get_id_hash());
            self.seconds.entry(key.get_id_hash()).or_default().push(key.get_second());
            if statuses.contains(&STATUS_DUPLICATE) {
                receipts.push(Receipt { status: *status, ..build_receipt(chain_id, body) });
            } else {
                self.execute_body(chain_id, body, receipts);
            }
        }
    }

    fn execute_body(&mut self, chain_id: &Hash, body: &TransactionBody, receipts: &mut Vec<Receipt>) {
        let (mut receipt, from, action) =
            (build_receipt(chain_id, body), body.from.get(), body.parse_action().unwrap());
        let find_slot =
            |reference| self.slots.iter().position(|slot| slot.get_slot_id() == Some(PaymentId { from, reference }));
        let slot_index = match action {
            Action::RecordBatch { record_id: reference, .. } | Action::Void { hold_reference: reference } => {
                find_slot(reference)
            }
            _ => None,
        };
        receipt.status = match (action, slot_index) {
            (_, Some(index)) if self.slots[index].get_record().is_some() => STATUS_RECORD_EXISTS,
            (Action::Void { .. }, None) => STATUS_UNKNOWN_HOLD,
            _ if receipt.amount > self.base.accounts[from as usize].balance => STATUS_INSUFFICIENT_FUNDS,
            _ => 0,
        };
        if !receipt.is_settled() {
            return receipts.push(receipt);
        }
        match action {
            Action::Transfer { .. } | Action::Leg { .. } | Action::Cancel => {}
            Action::RotateKey { key } => self.base.accounts[from as usize].key = key,
            Action::Hold { .. } => {
                let Receipt { from, to, reference, amount, .. } = receipt;
                self.slots.push(Hold { from, to, reference, amount, ..Hold::new_zeroed() });
            }
            Action::RecordBatch { record_id, digest } => {
                let created_ms = receipt.id.get_created_ms();
                self.slots.push(BatchRecord { from, record_id, digest, created_ms, member: 0 }.build_slot());
            }
            Action::Void { .. } => {
                let hold = std::mem::replace(&mut self.slots[slot_index.unwrap()], Hold::new_zeroed());
                let (Hold { from, to, reference, amount, .. }, id) =
                    (hold, hold.get_id().unwrap().compute_release_id());
                let (kind, detail) = (TransactionKind::Release as u8, 2.into());
                receipts.push(self.post_entries(Receipt {
                    id,
                    reference,
                    kind,
                    detail,
                    from,
                    to,
                    amount,
                    ..Receipt::new_zeroed()
                }));
                receipt.to = to;
            }
            _ => panic!("the test executor does not implement {action:?}"),
        }
        receipts.push(self.post_entries(receipt));
    }

    fn post_entries(&mut self, mut receipt: Receipt) -> Receipt {
        for Entry { account: id, balance_change, .. } in receipt.list_entries() {
            let account = &mut self.base.accounts[id as usize];
            account.balance = ((i128::from(account.balance.get()) + balance_change) as u64).into();
            account.entry_count = account.entry_count + 1;
            if receipt.from == id {
                (receipt.from_balance, receipt.from_entry_count) = (account.balance, account.entry_count.into());
            } else {
                (receipt.to_balance, receipt.to_entry_count) = (account.balance, account.entry_count.into());
            }
        }
        receipt
    }

    /// V42.
    fn seal_keys(&mut self, start: WindowKey, floor_ms: u64) -> Seal {
        let limit = WindowKey::from_second(floor_ms / 1000);
        let buckets = self.buckets.range(..floor_ms / 1000);
        let keys = buckets.flat_map(|(second, bucket)| bucket.iter().map(|hash| WindowKey::new(*second, hash)));
        let mut keys = Vec::from_iter(keys.filter(|key| *key >= start));
        keys.sort_unstable();
        let end = keys.get(self.max_sealed_keys).copied().unwrap_or(start.max(limit));
        self.buckets = self.buckets.split_off(&end.min(limit).get_second());
        Seal { start, end, keys: keys.into_iter().take(self.max_sealed_keys).collect() }
    }

    fn list_changes(&self, previous: &[Account]) -> Records<AccountChange> {
        let accounts = (0..).zip(&self.base.accounts).filter(|(id, account)| previous[*id as usize] != **account);
        accounts.map(|(id, account)| AccountChange { id: u32::into(id), account: *account }).collect()
    }

    fn compute_supply(&self) -> u64 {
        self.base
            .accounts
            .iter()
            .map(|account| account.balance.get())
            .chain(self.slots.iter().map(|slot| slot.amount.get()))
            .sum()
    }

    fn compute_root(&self) -> Hash {
        let (floor_ms, seal_cursor) = self.bounds.unwrap();
        let commit_bucket = |(second, hashes): (&Second, &Vec<IdHash>)| {
            (*second, merkle::commit_records(HashTag::Bucket, hashes, BUCKET_GROUP_SIZE))
        };
        let auxiliary = AuxiliaryState {
            window_root: merkle::compute_window_root(self.buckets.iter().map(commit_bucket)),
            holds_root: merkle::commit_records(HashTag::Holds, &self.slots, GROUP_SIZE),
            supply: self.compute_supply(),
            bounds: WindowBounds::Floor { floor_ms, seal_cursor },
        };
        let accounts_root = merkle::commit_records(HashTag::Accounts, &self.base.accounts, GROUP_SIZE);
        merkle::compute_state_root(self.base.height, &accounts_root, &auxiliary.compute_root())
    }

    pub fn encode_checkpoint(&self) -> Vec<u8> {
        let Some((floor_ms, seal_cursor)) = self.bounds else { return self.base.encode_checkpoint() };
        let (counts, earlier) =
            ([self.buckets.len(), 0, self.slots.len()].map(|count| count as u32), self.base.encode_checkpoint());
        // V49. The magic, the height and the account count are those of version 1.
        let mut file = [&earlier[..8], &encode(&(4u32, counts[0])), &earlier[16..32]].concat();
        file.extend(encode(&(counts[1], counts[2], self.compute_supply(), floor_ms, seal_cursor)));
        file.resize(4096, 0);
        file.extend_from_slice(self.base.accounts.as_bytes());
        for (second, hashes) in &self.buckets {
            file.extend(encode(&(second, hashes.len() as u64)));
            file.extend_from_slice(hashes.as_bytes());
        }
        file.extend_from_slice(self.slots.as_bytes());
        file
    }
}

/// A settled receipt without its entries.
fn build_receipt(chain_id: &Hash, body: &TransactionBody) -> Receipt {
    let (TransactionBody { reference, kind, from, .. }, action) = (*body, body.parse_action().unwrap());
    let (to, amount) = (action.get_to().unwrap_or(NO_ACCOUNT).into(), action.get_amount().into());
    let is_unique = body.get_created_ms().map_or(0, |_| u16::from(body.version)).into();
    Receipt { id: body.compute_id(chain_id), reference, kind, is_unique, from, to, amount, ..Receipt::new_zeroed() }
}
