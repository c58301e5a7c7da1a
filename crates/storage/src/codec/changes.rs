//! Account changes, predicted from the block's receipts and its senders' keys.

use hashbrown::HashMap;
use qledger_state::prefetch_value;
use qledger_types::{Account, AccountChange, AccountId, MemberId, PublicKey, Receipt, Records};

use super::groups::RowDelta;
use crate::varint::{Decoder, Encoder};

const HAS_KEY: u64 = 1;
const HAS_WORDS: u64 = 2;
const FLAG_BITS: u32 = 2;
/// Changes that are looked up in one loop, so that their cache misses overlap.
const PREFETCH_BATCH_SIZE: usize = 32;

#[derive(Clone, Copy, Default)]
struct Prediction<'a> {
    /// The balance, the entry count and the attributes.
    words: [u64; 3],
    key: Option<&'a PublicKey>,
}

struct Predictor<'a> {
    receipts: &'a [Receipt],
    sender_keys: &'a [Option<PublicKey>],
    /// The receipt indexes of each account's last entry and last known key. Indexes keep the table in the CPU cache.
    indexes: HashMap<AccountId, (u32, u32)>,
}

impl<'a> Predictor<'a> {
    /// `account_count` is an estimate.
    fn new(receipts: &'a [Receipt], sender_keys: &'a [Option<PublicKey>], account_count: usize) -> Self {
        let mut indexes = HashMap::with_capacity(account_count);
        for (index, (receipt, sender_key)) in (0..).zip(receipts.iter().zip(sender_keys)) {
            receipt.list_entries().for_each(|entry| {
                let (entry_index, key_index) = indexes.entry(entry.account).or_insert((index, u32::MAX));
                *entry_index = index;
                if sender_key.is_some() && receipt.from == entry.account {
                    *key_index = index;
                }
            });
        }
        Self { receipts, sender_keys, indexes }
    }

    fn prefetch_account(&self, account: AccountId) {
        if let Some((entry_index, key_index)) = self.indexes.get(&account).copied() {
            prefetch_value(&self.receipts[entry_index as usize]);
            self.sender_keys.get(key_index as usize).into_iter().for_each(prefetch_value);
        }
    }

    fn predict_account(&self, account: AccountId) -> Prediction<'a> {
        let Some((entry_index, key_index)) = self.indexes.get(&account).copied() else { return Prediction::default() };
        let entry = self.receipts[entry_index as usize].list_entries().filter(|entry| entry.account == account).last();
        let words = entry.map_or([0; 3], |entry| [entry.balance, entry.entry_count, 0]);
        Prediction { words, key: self.sender_keys.get(key_index as usize).and_then(Option::as_ref) }
    }
}

pub fn encode_changes(
    bytes: &mut Vec<u8>,
    changes: &[AccountChange],
    receipts: &[Receipt],
    sender_keys: &[Option<PublicKey>],
) {
    let (predictor, mut previous_id) = (Predictor::new(receipts, sender_keys, changes.len()), 0);
    let prefetch_batch =
        |batch: &&[AccountChange]| batch.iter().for_each(|change| predictor.prefetch_account(change.id.get()));
    let changes = changes.chunks(PREFETCH_BATCH_SIZE).inspect(prefetch_batch).flatten();
    for AccountChange { id, account: Account { key, balance, entry_count, attributes } } in changes {
        let prediction = predictor.predict_account(id.get());
        let words = [balance.get(), entry_count.get(), attributes.get().into()];
        let (has_key, has_words) = (prediction.key != Some(key), prediction.words != words);
        let id_difference = u64::from(id.get().wrapping_sub(std::mem::replace(&mut previous_id, id.get())));
        bytes.write_varint(
            (id_difference << FLAG_BITS) + u64::from(has_key) * HAS_KEY + u64::from(has_words) * HAS_WORDS,
        );
        if has_key {
            bytes.extend_from_slice(&key.0);
        }
        if has_words {
            RowDelta::write_words(bytes, [false; 2], &words, &prediction.words);
        }
    }
}

/// Passes each change's id, stored key and stored row to `visit`.
fn visit_changes(
    mut bytes: &[u8],
    mut visit: impl FnMut(AccountId, Option<PublicKey>, Option<RowDelta<3>>) -> Option<()>,
) -> Option<()> {
    let mut id = 0u32;
    while !bytes.is_empty() {
        let code: u64 = bytes.read_varint()?;
        id = id.wrapping_add((code >> FLAG_BITS) as u32);
        let key = if code & HAS_KEY == 0 { None } else { Some(bytes.read_fixed()?) };
        let delta = if code & HAS_WORDS == 0 { None } else { Some(RowDelta::read_from(&mut bytes)?) };
        visit(id, key, delta)?;
    }
    Some(())
}

fn build_account(key: PublicKey, words: [u64; 3]) -> Account {
    Account { key, balance: words[0].into(), entry_count: words[1].into(), attributes: (words[2] as u16).into() }
}

pub fn decode_changes(
    bytes: &[u8],
    receipts: &[Receipt],
    sender_keys: &[Option<PublicKey>],
) -> Option<Records<AccountChange>> {
    let (predictor, mut changes) = (Predictor::new(receipts, sender_keys, 2 * receipts.len()), Records::default());
    visit_changes(bytes, |id, key, delta| {
        let prediction = predictor.predict_account(id);
        let words = delta.map_or(prediction.words, |delta| delta.apply_to(&prediction.words));
        let account = build_account(key.or(prediction.key.copied())?, words);
        changes.extend_from_slice(&[AccountChange { id: id.into(), account }]);
        Some(())
    })?;
    Some(changes)
}

/// The changed accounts of `member`. Needs no receipt, because the attributes are always predicted as 0.
pub fn list_member_accounts(bytes: &[u8], member: MemberId) -> Option<Vec<AccountId>> {
    let mut accounts = Vec::new();
    visit_changes(bytes, |id, _, delta| {
        let words = delta.map_or([0; 3], |delta| delta.apply_to(&[0; 3]));
        accounts.extend((build_account(PublicKey([0; 32]), words).get_member() == Some(member)).then_some(id));
        Some(())
    })?;
    Some(accounts)
}
