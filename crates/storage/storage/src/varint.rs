//! LEB128 integers in byte buffers.

use integer_encoding::VarInt;
use zerocopy::FromBytes;

pub const MAX_VARINT_BYTES: usize = 10;

pub trait Encoder {
    fn write_varint(&mut self, value: impl VarInt);

    /// Writes the wrapping difference `value - base` in zigzag form.
    #[inline]
    fn write_delta(&mut self, value: u64, base: u64) {
        self.write_varint(value.wrapping_sub(base) as i64);
    }
}

impl Encoder for Vec<u8> {
    #[inline]
    fn write_varint(&mut self, value: impl VarInt) {
        // A fixed length avoids a call to `memcpy`.
        let offset = self.len();
        self.extend_from_slice(&[0; MAX_VARINT_BYTES]);
        let length = value.encode_var(&mut self[offset..]);
        self.truncate(offset + length);
    }
}

/// Each method returns `None` if the input is truncated or out of range.
pub trait Decoder {
    fn read_varint<T: TryFrom<u64>>(&mut self) -> Option<T>;

    fn read_fixed<T: FromBytes>(&mut self) -> Option<T>;

    #[inline]
    fn read_delta(&mut self, base: u64) -> Option<u64> {
        let code: u64 = self.read_varint()?;
        Some(base.wrapping_add((code >> 1) ^ (code & 1).wrapping_neg()))
    }
}

impl Decoder for &[u8] {
    /// The library's decoder is not inlined, and took a fifth of the time to decode a receipt.
    #[inline]
    fn read_varint<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let mut value = 0;
        for (index, byte) in self.iter().take(MAX_VARINT_BYTES).enumerate() {
            value |= u64::from(byte & 0x7F) << (7 * index);
            if byte & 0x80 == 0 {
                *self = &self[index + 1..];
                return T::try_from(value).ok().filter(|_| index < MAX_VARINT_BYTES - 1 || *byte < 2);
            }
        }
        None
    }

    #[inline]
    fn read_fixed<T: FromBytes>(&mut self) -> Option<T> {
        let (value, rest) = T::read_from_prefix(self).ok()?;
        *self = rest;
        Some(value)
    }
}
