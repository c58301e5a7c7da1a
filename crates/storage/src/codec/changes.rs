//! Account changes, predicted from the block's receipts and its senders' keys.

use hashbrown::HashMap;
use qledger_types::{Account, AccountChange, AccountId, PublicKey, Receipt, Records};

use super::groups::RowDelta;
use crate::varint::{Decoder, Encoder};

const HAS_KEY: u64 = 1;
const HAS_WORDS: u64 = 2;
const FLAG_BITS: u32 = 2;

#[derive(Clone, Copy, Default)]
struct Prediction<'a> {
    /// The balance, the entry count and the attributes.
    words: [u64; 3],
    key: Option<&'a PublicKey>,
}

fn predict_accounts<'a>(
    receipts: &[Receipt],
    sender_keys: &'a [Option<PublicKey>],
) -> HashMap<AccountId, Prediction<'a>> {
    let mut predictions = HashMap::<_, Prediction>::with_capacity(receipts.len());
    for (receipt, sender_key) in receipts.iter().zip(sender_keys) {
        for (entry, key) in receipt.list_entries().zip([sender_key.as_ref(), None]) {
            let prediction = predictions.entry(entry.account).or_default();
            *prediction = Prediction { words: [entry.balance, entry.entry_count, 0], key: key.or(prediction.key) };
        }
    }
    predictions
}

pub fn encode_changes(
    bytes: &mut Vec<u8>,
    changes: &[AccountChange],
    receipts: &[Receipt],
    sender_keys: &[Option<PublicKey>],
) {
    let (predictions, mut previous_id) = (predict_accounts(receipts, sender_keys), 0);
    for AccountChange { id, account: Account { key, balance, entry_count, attributes } } in changes {
        let prediction = predictions.get(&id.get()).copied().unwrap_or_default();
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

pub fn decode_changes(
    mut bytes: &[u8],
    receipts: &[Receipt],
    sender_keys: &[Option<PublicKey>],
) -> Option<Records<AccountChange>> {
    let (predictions, mut changes, mut id) = (predict_accounts(receipts, sender_keys), Records::default(), 0u32);
    while !bytes.is_empty() {
        let code: u64 = bytes.read_varint()?;
        id = id.wrapping_add((code >> FLAG_BITS) as u32);
        let Prediction { mut words, key } = predictions.get(&id).copied().unwrap_or_default();
        let key = if code & HAS_KEY == 0 { *key? } else { bytes.read_fixed()? };
        if code & HAS_WORDS != 0 {
            words = RowDelta::read_from(&mut bytes)?.apply_to(&words);
        }
        let account = Account {
            key,
            balance: words[0].into(),
            entry_count: words[1].into(),
            attributes: (words[2] as u16).into(),
        };
        changes.extend_from_slice(&[AccountChange { id: id.into(), account }]);
    }
    Some(changes)
}
