//! The structures of formats.md, messages.md and forks.md, with their encodings.

mod block;
mod membership;
mod operation;
mod vote;

pub use block::*;
pub use membership::*;
pub use operation::*;
pub use vote::*;

use crate::codec::{Codec, Reader};
use crate::crypto::Signature;
use crate::error::Result;

/// The flags in the encoded epoch of a header or membership.
const BIT_63: u64 = 1 << 63;
const BIT_62: u64 = 1 << 62;

fn read_flagged_epoch(reader: &mut Reader) -> Result<(u64, bool, bool)> {
    let word: u64 = reader.read()?;
    Ok((word & !(BIT_63 | BIT_62), word & BIT_63 != 0, word & BIT_62 != 0))
}

fn write_flagged_epoch(epoch: u64, has_bit_63: bool, has_bit_62: bool, output: &mut Vec<u8>) {
    (epoch | if has_bit_63 { BIT_63 } else { 0 } | if has_bit_62 { BIT_62 } else { 0 }).write_to(output);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed<T> {
    pub payload: T,
    pub signature: Signature,
}

impl<T: Codec> Codec for Signed<T> {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        Ok(Signed { payload: reader.read()?, signature: reader.read()? })
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        self.payload.write_to(output);
        self.signature.write_to(output);
    }
}
