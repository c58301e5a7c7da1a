//! What a proof reveals of a receipt's balances and entry counts (V22, V64).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian};

use crate::{Hash, HashTag, Opening, Receipt, Salt};

/// The bytes of a receipt before its balances and entry counts.
pub const PUBLIC_RECEIPT_BYTES: usize = 72;
/// Of a blinder, and also of one party's balance and entry count.
const SIDE_BYTES: usize = 16;
pub(crate) const SIDE_DIGEST_BYTES: usize = 20;

/// The first byte of an [`Opening`] of V22 that holds the `balances_digest`. A lower one is that of V64: its bits 0
/// and 1 are set for a concealed sender and recipient.
const CONCEALED_BALANCES: u8 = 4;
/// The first byte of an [`Opening`] of V22 that holds the salt.
const SALTED_BALANCES: u8 = 5;

/// A flag for the sender's balance and entry count, and one for the recipient's.
pub type Sides = [bool; 2];

/// `N` must be the sum of the lengths of `parts`, or more for zero padding.
pub(crate) fn concatenate_parts<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    let (mut bytes, mut offset) = ([0; N], 0);
    for part in parts {
        bytes[offset..offset + part.len()].copy_from_slice(part);
        offset += part.len();
    }
    bytes
}

/// The input of V64's `blinders`.
pub(crate) fn encode_position(salt: &Salt, index: u32) -> [u8; 20] {
    concatenate_parts(&[&salt.0, &index.to_le_bytes()])
}

/// The input of V22's `balances_digest`.
pub(crate) fn encode_balances(salt: &Salt, index: u32, receipt: &Receipt) -> [u8; 52] {
    concatenate_parts(&[&encode_position(salt, index), &receipt.as_bytes()[PUBLIC_RECEIPT_BYTES..]])
}

/// The input of the digest of `side`: 0 for the sender, and 1 for the recipient.
pub(crate) fn encode_side(blinder: &[u8], receipt: &Receipt, side: usize) -> [u8; 2 * SIDE_BYTES] {
    concatenate_parts(&[&blinder[..SIDE_BYTES], get_side(receipt, side)])
}

pub(crate) fn get_blinder(blinders: &Hash, side: usize) -> &[u8] {
    &blinders.0[side * SIDE_BYTES..][..SIDE_BYTES]
}

fn get_side(receipt: &Receipt, side: usize) -> &[u8] {
    &receipt.as_bytes()[PUBLIC_RECEIPT_BYTES + side * SIDE_BYTES..][..SIDE_BYTES]
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

impl Receipt {
    /// Sets the balance and the entry count of each side to zero that is not in `readable`.
    pub fn conceal_sides(mut self, readable: Sides) -> Self {
        let sides = self.as_mut_bytes()[PUBLIC_RECEIPT_BYTES..].chunks_mut(SIDE_BYTES);
        sides.zip(readable).filter(|(_, is_readable)| !is_readable).for_each(|(bytes, _)| bytes.fill(0));
        self
    }
}

impl Opening {
    /// Opens both sides of every receipt of a block of V22.
    pub fn from_salt(salt: &Salt) -> Self {
        Self(concatenate_parts(&[&[SALTED_BALANCES], &salt.0]))
    }

    /// Opens both sides of one receipt of a block of V64.
    pub(crate) fn from_position(salt: &Salt, index: u32) -> Self {
        let blinders = Hash::from_parts(HashTag::Blinders, &[&encode_position(salt, index)]);
        let padding = [0; SIDE_DIGEST_BYTES - SIDE_BYTES];
        Self(concatenate_parts(&[&[0], get_blinder(&blinders, 0), &padding, get_blinder(&blinders, 1)]))
    }

    /// Conceals both sides, by the 32 bytes (V22) or 40 bytes (V64) that follow the receipt's public part in its leaf.
    pub fn from_digest(digest: &[u8]) -> Option<Self> {
        let form = match digest.len() {
            32 => CONCEALED_BALANCES,
            40 => 0b11,
            _ => return None,
        };
        Some(Self(concatenate_parts(&[&[form], digest])))
    }

    /// The inverse of [`Self::from_digest`].
    pub fn get_digest(&self) -> Option<&[u8]> {
        match self.0[0] {
            CONCEALED_BALANCES => Some(&self.0[1..33]),
            0b11 => Some(&self.0[1..]),
            _ => None,
        }
    }

    /// The inverse of [`Self::from_salt`].
    pub fn get_salt(&self) -> Option<Salt> {
        (self.0[0] == SALTED_BALANCES).then(|| Salt(concatenate_parts(&[&self.0[1..17]])))
    }

    /// Whether no bit is set that the leaf does not depend on.
    fn is_canonical(&self, receipt: &Receipt) -> bool {
        match self.0[0] {
            SALTED_BALANCES => is_zero(&self.0[17..]),
            CONCEALED_BALANCES => is_zero(&self.0[33..]) && is_zero(&receipt.as_bytes()[PUBLIC_RECEIPT_BYTES..]),
            form @ 0..=0b11 => self.0[1..].chunks(SIDE_DIGEST_BYTES).enumerate().all(|(side, field)| {
                is_zero(if form >> side & 1 == 1 { get_side(receipt, side) } else { &field[SIDE_BYTES..] })
            }),
            _ => false,
        }
    }
}

/// A receipt of rule version 2 or later, with what its leaf needs. A concealed side of `receipt` is zero.
#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct OpenedReceipt {
    pub index: little_endian::U32,
    pub receipt: Receipt,
    pub opening: Opening,
}

impl OpenedReceipt {
    /// Replaces each side that is not in `readable` by its digest. A salt would open the whole block, so a receipt of
    /// V22 loses both sides.
    pub fn conceal_sides(mut self, readable: Sides) -> Self {
        if let Some(salt) = self.opening.get_salt() {
            let digest =
                Hash::from_parts(HashTag::Balances, &[&encode_balances(&salt, self.index.get(), &self.receipt)]);
            self.opening = Opening(concatenate_parts(&[&[CONCEALED_BALANCES], &digest.0]));
            return Self { receipt: self.receipt.conceal_sides([false; 2]), ..self };
        }
        let [form, fields @ ..] = &mut self.opening.0;
        for (side, field) in fields.chunks_mut(SIDE_DIGEST_BYTES).enumerate() {
            if !readable[side] && *form < CONCEALED_BALANCES && *form >> side & 1 == 0 {
                let digest = Hash::from_parts(HashTag::Side, &[&encode_side(field, &self.receipt, side)]);
                field.copy_from_slice(&digest.0[..SIDE_DIGEST_BYTES]);
                *form |= 1 << side;
            }
        }
        Self { receipt: self.receipt.conceal_sides(readable), ..self }
    }

    /// `None` if the opening is malformed, or a concealed side is not zero.
    pub fn compute_leaf(&self) -> Option<Hash> {
        let opening = self.opening.is_canonical(&self.receipt).then(|| self.conceal_sides([false; 2]).opening)?;
        let public_part = &self.receipt.as_bytes()[..PUBLIC_RECEIPT_BYTES];
        Some(Hash::from_parts(HashTag::Leaf, &[public_part, opening.get_digest()?]))
    }
}

impl BorshSerialize for OpenedReceipt {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for OpenedReceipt {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        <[u8; size_of::<Self>()]>::deserialize_reader(reader).map(|bytes| zerocopy::transmute!(bytes))
    }
}
