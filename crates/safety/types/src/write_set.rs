//! Certified write sets as executors apply them (E17, V23, V48, X6).

use zerocopy::IntoBytes;

use crate::{AccountChange, Height, HoldChange, Outputs, Second, TransactionId, WindowKey, encode};

/// What a write set of version 4 does to the window.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WindowChanges {
    pub floor_ms: u64,
    /// Used only if the state has an earlier version.
    pub carry_second: Second,
    pub seal_cursor: WindowKey,
    pub additions: Vec<WindowKey>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct WriteSet {
    pub new_height: Height,
    /// By strictly ascending id.
    pub changes: Vec<AccountChange>,
    pub transaction_ids: Vec<TransactionId>,
    /// `None` under rule version 1, which has neither payments nor holds.
    pub payments_after: Option<Height>,
    /// Each has the form of an id, with the height that consumed it as its expiry.
    pub payments: Vec<TransactionId>,
    /// By strictly ascending slot index.
    pub hold_changes: Vec<HoldChange>,
    /// Present under rule version 4, which has no `transaction_ids`, `payments_after` or `payments`.
    pub window: Option<WindowChanges>,
}

/// Keeps the last record of each key, in ascending order.
fn keep_latest<T: Copy>(records: &mut Vec<T>, get_key: impl Fn(&T) -> u32) {
    // The sort is stable and merges sorted runs.
    records.sort_by_key(&get_key);
    records.dedup_by(|later, kept| {
        let is_same_key = get_key(later) == get_key(kept);
        if is_same_key {
            *kept = *later;
        }
        is_same_key
    });
}

impl WriteSet {
    /// Merges the outputs of consecutive blocks, the last of which is at `new_height`. All must be
    /// [mergeable](Outputs::is_mergeable_with).
    pub fn merge_outputs<'a>(new_height: Height, blocks: impl ExactSizeIterator<Item = &'a Outputs>) -> Self {
        let mut merged = Self { new_height, ..Self::default() };
        let first_height = new_height + 1 - blocks.len() as u64;
        for (height, outputs) in (first_height..).zip(blocks) {
            merged.changes.extend_from_slice(outputs.get_changes());
            merged.hold_changes.extend_from_slice(outputs.get_hold_changes());
            if let Some((seal, floor_ms)) = outputs.get_seal().zip(outputs.get_floor_ms()) {
                let (carry_second, seal_cursor) = (seal.get_carry_second(), seal.end);
                let first = WindowChanges { floor_ms, carry_second, seal_cursor, additions: Vec::new() };
                assert!(height == first_height || merged.window.is_some(), "height {height} upgrades the state");
                let window = merged.window.get_or_insert(first);
                (window.floor_ms, window.seal_cursor) = (floor_ms, seal_cursor);
                window.additions.extend(outputs.get_additions());
                continue;
            }
            merged.transaction_ids.extend(outputs.get_receipts().iter().map(|receipt| receipt.id));
            merged.payments_after = outputs.get_payments_after();
            merged
                .payments
                .extend(outputs.compute_payment_hashes().iter().map(|hash| TransactionId::new(height, hash)));
        }
        keep_latest(&mut merged.changes, |change| change.id.get());
        keep_latest(&mut merged.hold_changes, |change| change.slot_index.get());
        merged
    }

    pub fn get_rule_version(&self) -> u16 {
        match (&self.window, self.payments_after) {
            (Some(_), _) => 4,
            (None, Some(_)) => 2,
            (None, None) => 1,
        }
    }

    /// The payload of an `apply` request is this header, then [`Self::list_sections`].
    pub fn encode_header(&self) -> Vec<u8> {
        let counts = [self.changes.len(), self.transaction_ids.len(), self.payments.len(), self.hold_changes.len()]
            .map(|count| count as u32);
        match (&self.window, self.payments_after) {
            (Some(WindowChanges { floor_ms, carry_second, seal_cursor, additions }), _) => {
                let counts = [counts[0], additions.len() as u32, counts[3]];
                encode(&(self.new_height, floor_ms, carry_second, seal_cursor, counts))
            }
            (None, None) => encode(&(self.new_height, counts[0], counts[1])),
            (None, Some(payments_after)) => encode(&(self.new_height, payments_after, counts)),
        }
    }

    pub fn list_sections(&self) -> [&[u8]; 4] {
        [
            self.changes.as_bytes(),
            self.transaction_ids.as_bytes(),
            self.window.as_ref().map_or(self.payments.as_bytes(), |window| window.additions.as_bytes()),
            self.hold_changes.as_bytes(),
        ]
    }

    pub fn count_bytes(&self) -> usize {
        self.encode_header().len() + self.list_sections().iter().map(|section| section.len()).sum::<usize>()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut payload = self.encode_header();
        self.list_sections().iter().for_each(|section| payload.extend_from_slice(section));
        payload
    }
}
