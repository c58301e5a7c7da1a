//! Fuzzer-chosen edits of a valid encoding. They reach code behind hashes and checksums that raw bytes cannot.

use arbitrary::Arbitrary;
use borsh::{BorshDeserialize, BorshSerialize};

/// Every offset is taken modulo the current length.
#[derive(Debug, Clone, Arbitrary)]
pub enum Mutation {
    Add {
        offset: u16,
        addend: u8,
    },
    /// Writes an extreme integer: 0 or the maximum.
    Fill {
        offset: u16,
        length: u8,
        is_maximum: bool,
    },
    Overwrite {
        offset: u16,
        bytes: Vec<u8>,
    },
    Insert {
        offset: u16,
        bytes: Vec<u8>,
    },
    Remove {
        offset: u16,
        length: u8,
    },
    Copy {
        source: u16,
        offset: u16,
        length: u16,
    },
    Truncate {
        offset: u16,
    },
}

pub fn apply_mutations(original: &[u8], mutations: &[Mutation]) -> Vec<u8> {
    let mut output = original.to_vec();
    for mutation in mutations {
        let total_length = output.len();
        let clamp_range = |offset: &u16, length: usize| {
            let start = usize::from(*offset) % (total_length + 1);
            start..total_length.min(start + length)
        };
        match mutation {
            Mutation::Add { offset, addend } => {
                output[clamp_range(offset, 1)].iter_mut().for_each(|byte| *byte = byte.wrapping_add(*addend));
            }
            Mutation::Fill { offset, length, is_maximum } => {
                output[clamp_range(offset, 1 << (length % 6))].fill(if *is_maximum { u8::MAX } else { 0 });
            }
            Mutation::Overwrite { offset, bytes } => {
                drop(output.splice(clamp_range(offset, bytes.len()), bytes.clone()))
            }
            Mutation::Insert { offset, bytes } => drop(output.splice(clamp_range(offset, 0), bytes.clone())),
            Mutation::Remove { offset, length } => drop(output.drain(clamp_range(offset, usize::from(*length)))),
            Mutation::Copy { source, offset, length } => {
                let bytes = output[clamp_range(source, usize::from(*length % 4097))].to_vec();
                output.splice(clamp_range(offset, bytes.len()), bytes);
            }
            Mutation::Truncate { offset } => output.truncate(clamp_range(offset, 0).start),
        }
    }
    output
}

/// Panics if `bytes` decodes but is not the value's only encoding, because hashes and signatures cover encodings.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let value = borsh::from_slice(bytes).ok()?;
    assert_eq!(qledger_types::encode(&value), bytes, "a value has two encodings");
    Some(value)
}

pub fn mutate_value<T: BorshSerialize + BorshDeserialize>(value: &T, mutations: &[Mutation]) -> Option<T> {
    decode_canonical(&apply_mutations(&qledger_types::encode(value), mutations))
}
