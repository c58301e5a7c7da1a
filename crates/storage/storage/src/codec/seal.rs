//! The outputs that rule version 4 adds: the range of a block's seal, and its sealed keys.

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{IdHash, MAX_BLOCK_SEALED_KEYS, OutputSummary, Outputs, ReceiptScheme, Records, WindowKey};

use crate::varint::{Decoder, Encoder};

/// A sorted hash is stored as the increase of its first two bytes, and its other bytes.
type HashSuffix = [u8; 14];

/// The first two variants have the encoding of an `Option<OutputSummary>`, which earlier releases stored.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum StoredSummary {
    Version1,
    Version2(OutputSummary),
    Version4 { summary: OutputSummary, seal_start: WindowKey, seal_end: WindowKey },
}

impl StoredSummary {
    pub fn from_outputs(outputs: &Outputs) -> Self {
        match (outputs.get_summary().copied(), outputs.get_seal()) {
            (None, _) => Self::Version1,
            (Some(summary), None) => Self::Version2(summary),
            (Some(summary), Some(seal)) => Self::Version4 { summary, seal_start: seal.start, seal_end: seal.end },
        }
    }

    pub fn get_receipt_scheme(self) -> ReceiptScheme {
        match self {
            Self::Version1 => ReceiptScheme::Grouped,
            Self::Version2(summary) => ReceiptScheme::Salted(summary.salt),
            Self::Version4 { summary, .. } => ReceiptScheme::Blinded(summary.salt),
        }
    }

    pub fn get_summary(self) -> Option<OutputSummary> {
        match self {
            Self::Version1 => None,
            Self::Version2(summary) | Self::Version4 { summary, .. } => Some(summary),
        }
    }
}

pub fn encode_sealed_keys(keys: &[WindowKey]) -> Vec<u8> {
    let (mut bytes, mut previous_second) = (Vec::with_capacity(size_of::<IdHash>() * keys.len()), 0);
    for bucket in keys.chunk_by(|left, right| left.get_second() == right.get_second()) {
        let (second, mut previous_prefix) = (bucket[0].get_second(), 0);
        bytes.write_delta(second, std::mem::replace(&mut previous_second, second));
        bytes.write_varint(bucket.len());
        for key in bucket {
            let IdHash([high, low, suffix @ ..]) = key.get_id_hash();
            let prefix = u16::from_be_bytes([high, low]);
            bytes.write_varint(prefix.wrapping_sub(std::mem::replace(&mut previous_prefix, prefix)));
            bytes.extend_from_slice(&suffix);
        }
    }
    bytes
}

pub fn decode_sealed_keys(mut bytes: &[u8]) -> Option<Records<WindowKey>> {
    let (mut keys, mut second) = (Records::default(), 0);
    while !bytes.is_empty() {
        second = bytes.read_delta(second)?;
        let mut prefix = 0u16;
        for _ in 0..bytes.read_varint::<usize>()? {
            prefix = prefix.wrapping_add(bytes.read_varint()?);
            let suffix: HashSuffix = bytes.read_fixed()?;
            let mut hash = IdHash::ZERO;
            hash.0[..2].copy_from_slice(&prefix.to_be_bytes());
            hash.0[2..].copy_from_slice(&suffix);
            keys.extend_from_slice(&[WindowKey::new(second, &hash)]);
        }
    }
    (keys.len() <= MAX_BLOCK_SEALED_KEYS).then_some(keys)
}

#[cfg(test)]
mod tests {
    use qledger_types::{OrderId, Reference, compute_window_keys};

    use super::*;

    fn list_keys(key_count: u32, second_count: u32) -> Vec<WindowKey> {
        let build_order = |from: u32| {
            let created_ms = 1_801_407_600_000 + u64::from(from % second_count) * 1000;
            OrderId { from, reference: Reference::ZERO, created_ms }
        };
        compute_window_keys((0..key_count).map(build_order))
    }

    #[test]
    fn keys_in_any_order_are_restored_and_a_truncated_list_is_not() {
        for (key_count, second_count) in [(0, 1), (1, 1), (40, 1), (40, 40), (300, 7)] {
            let mut keys = list_keys(key_count, second_count);
            for _ in 0..2 {
                let bytes = encode_sealed_keys(&keys);
                assert_eq!(decode_sealed_keys(&bytes).as_deref(), Some(&keys[..]));
                for length in 0..bytes.len() {
                    assert!(decode_sealed_keys(&bytes[..length]).is_none_or(|prefix| prefix.len() < keys.len()));
                }
                keys.sort_unstable();
            }
        }
    }

    #[test]
    fn sorted_keys_of_a_busy_second_take_15_bytes_each() {
        let mut keys = list_keys(15_000, 1);
        keys.sort_unstable();
        assert!(encode_sealed_keys(&keys).len() < 15 * keys.len() + 16);
    }
}
