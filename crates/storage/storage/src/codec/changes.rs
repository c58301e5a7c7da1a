//! Account changes, predicted from the block's receipts and its senders' keys.

use qledger_state::prefetch_value;
use qledger_types::{Account, AccountChange, AccountId, Entry, MemberId, PublicKey, Receipt, Records};

use super::groups::RowDelta;
use crate::varint::{Decoder, Encoder};

const HAS_KEY: u64 = 1;
const HAS_WORDS: u64 = 2;
const FLAG_BITS: u32 = 2;
/// How many accounts ahead the receipts are prefetched.
const PREFETCH_DISTANCE: usize = 16;

#[derive(Clone, Copy, Default)]
struct Prediction<'a> {
    /// The balance, the entry count and the attributes.
    words: [u64; 3],
    key: Option<&'a PublicKey>,
}

/// Where an account's prediction comes from.
#[derive(Clone, Copy)]
struct Source {
    account: AccountId,
    /// Twice the receipt index of its last entry, plus 1 if that is the recipient's.
    entry_index: u32,
    /// The last receipt with its key, or `u32::MAX`.
    key_index: u32,
}

struct Predictor<'a> {
    receipts: &'a [Receipt],
    sender_keys: &'a [Option<PublicKey>],
    /// By ascending account, like a block's changes.
    sources: Vec<Source>,
    next_index: usize,
}

impl<'a> Predictor<'a> {
    fn new(receipts: &'a [Receipt], sender_keys: &'a [Option<PublicKey>]) -> Self {
        let mut sources = Vec::with_capacity(2 * receipts.len());
        for (index, (receipt, sender_key)) in (0..).zip(receipts.iter().zip(sender_keys)) {
            receipt.list_entries().enumerate().for_each(|(side, Entry { account, .. })| {
                let key_index = if sender_key.is_some() && receipt.from == account { index } else { u32::MAX };
                sources.push(Source { account, entry_index: 2 * index + side as u32, key_index });
            });
        }
        // The sort is stable, so each account's entries stay in order.
        radsort::sort_by_key(&mut sources, |source| source.account);
        sources.dedup_by(|later, merged| {
            let is_same_account = later.account == merged.account;
            if is_same_account {
                let key_index = if later.key_index == u32::MAX { merged.key_index } else { later.key_index };
                *merged = Source { key_index, ..*later };
            }
            is_same_account
        });
        Self { receipts, sender_keys, sources, next_index: 0 }
    }

    fn predict_account(&mut self, account: AccountId) -> Prediction<'a> {
        if self.sources.get(self.next_index).is_none_or(|source| source.account != account) {
            let Ok(index) = self.sources.binary_search_by_key(&account, |source| source.account) else {
                return Prediction::default();
            };
            self.next_index = index;
        }
        if let Some(later) = self.sources.get(self.next_index + PREFETCH_DISTANCE) {
            prefetch_value(&self.receipts[later.entry_index as usize / 2]);
            self.sender_keys.get(later.key_index as usize).into_iter().for_each(prefetch_value);
        }
        let Source { entry_index, key_index, .. } = self.sources[self.next_index];
        self.next_index += 1;
        let receipt = &self.receipts[entry_index as usize / 2];
        let [balance, entry_count] = match entry_index % 2 {
            0 => [receipt.from_balance, receipt.from_entry_count],
            _ => [receipt.to_balance, receipt.to_entry_count],
        };
        Prediction {
            words: [balance.get(), entry_count.get(), 0],
            key: self.sender_keys.get(key_index as usize).and_then(Option::as_ref),
        }
    }
}

pub fn encode_changes(
    bytes: &mut Vec<u8>,
    changes: &[AccountChange],
    receipts: &[Receipt],
    sender_keys: &[Option<PublicKey>],
) {
    let (mut predictor, mut previous_id) = (Predictor::new(receipts, sender_keys), 0);
    for AccountChange { id, account: Account { key, balance, entry_count, attributes } } in changes {
        let prediction = predictor.predict_account(id.get());
        let words = [balance.get(), entry_count.get_bits(), attributes.get().into()];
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
    let (mut predictor, mut changes) = (Predictor::new(receipts, sender_keys), Records::default());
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
