//! The balances and entry counts in a group of receipts. A busy account's are predicted from its previous entry.

use qledger_types::AccountId;

use super::groups::GROUP_ROWS;
use crate::varint::{Decoder, Encoder};

const MAX_ENTRIES: usize = 2 * GROUP_ROWS;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct EntryValues {
    pub balance: u64,
    pub entry_count: u64,
}

/// The entries of a group so far, two for each receipt that has any.
pub struct EntryHistory {
    entries: [EntryValues; MAX_ENTRIES],
    length: usize,
    /// By side, the balance of the last entry without a distance.
    base_balances: [u64; 2],
    /// For the encoder: by an 8-bit hash of the account, the index of the last entry.
    last_indexes: [u8; 256],
}

impl Default for EntryHistory {
    fn default() -> Self {
        let entries = [EntryValues::default(); MAX_ENTRIES];
        Self { entries, length: 0, base_balances: [0; 2], last_indexes: [u8::MAX; 256] }
    }
}

impl EntryHistory {
    /// For each side of the next receipt, the distance from the end of the history to an entry whose count is one less,
    /// or 0.
    pub fn find_distances(&mut self, accounts: [AccountId; 2], entries: [EntryValues; 2]) -> [u64; 2] {
        [0, 1].map(|side| {
            let slot = &mut self.last_indexes[(accounts[side].wrapping_mul(0x9E37_79B9) >> 24) as usize];
            let index = usize::from(std::mem::replace(slot, (self.length + side) as u8));
            let is_previous =
                index < self.length && self.entries[index].entry_count.wrapping_add(1) == entries[side].entry_count;
            if is_previous { (self.length - index) as u64 } else { 0 }
        })
    }

    fn append_entries(&mut self, entries: [EntryValues; 2]) {
        self.entries[self.length..][..2].copy_from_slice(&entries);
        self.length += 2;
    }

    pub fn write_entries(&mut self, bytes: &mut Vec<u8>, entries: [EntryValues; 2], distances: [u64; 2]) {
        for (side, EntryValues { balance, entry_count }) in entries.into_iter().enumerate() {
            if distances[side] == 0 {
                bytes.write_delta(balance, std::mem::replace(&mut self.base_balances[side], balance));
                bytes.write_varint(entry_count);
            } else {
                bytes.write_delta(balance, self.entries[self.length - distances[side] as usize].balance);
            }
        }
        self.append_entries(entries);
    }

    #[inline]
    pub fn read_entries(&mut self, bytes: &mut &[u8], distances: [u64; 2]) -> Option<[EntryValues; 2]> {
        let mut entries = [EntryValues::default(); 2];
        for (side, entry) in entries.iter_mut().enumerate() {
            *entry = if distances[side] == 0 {
                self.base_balances[side] = bytes.read_delta(self.base_balances[side])?;
                EntryValues { balance: self.base_balances[side], entry_count: bytes.read_varint()? }
            } else {
                let previous = self.entries[self.length.checked_sub(distances[side].try_into().ok()?)?];
                EntryValues {
                    balance: bytes.read_delta(previous.balance)?,
                    entry_count: previous.entry_count.wrapping_add(1),
                }
            };
        }
        self.append_entries(entries);
        Some(entries)
    }
}
