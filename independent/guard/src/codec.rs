//! The Borsh subset of formats.md. Decoding is canonical: a decoded value encodes to the same bytes.

use crate::error::Result;

/// Bit 31 of a list's length, which announces an optional field after the list.
const LIST_FLAG: u32 = 1 << 31;
const MAX_LIST_ITEMS: usize = 8192;
const MAX_STRING_BYTES: usize = 4096;

pub struct Reader<'a> {
    remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Reader { remaining: bytes }
    }

    pub fn read<T: Codec>(&mut self) -> Result<T> {
        T::read_from(self)
    }

    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        let (bytes, rest) = (self.remaining.split_at_checked(length))
            .ok_or_else(|| error!("truncated input: {length} bytes expected, {} remain", self.remaining.len()))?;
        self.remaining = rest;
        Ok(bytes)
    }

    /// Reads a `[u8]` without copying it.
    pub fn read_byte_list(&mut self) -> Result<&'a [u8]> {
        let length: u32 = self.read()?;
        self.read_bytes(length as usize)
    }

    /// Reads a value, and also returns its encoding.
    pub fn read_with_bytes<T: Codec>(&mut self) -> Result<(T, &'a [u8])> {
        let start = self.remaining;
        let value = self.read()?;
        Ok((value, start.split_at(start.len() - self.remaining.len()).0))
    }

    pub fn read_if<T: Codec>(&mut self, is_present: bool) -> Result<Option<T>> {
        is_present.then(|| self.read()).transpose()
    }

    /// Consumes `prefix` if the input starts with it.
    pub fn skip_prefix(&mut self, prefix: &[u8]) -> bool {
        self.remaining.strip_prefix(prefix).map(|rest| self.remaining = rest).is_some()
    }

    /// Reads a list, and whether bit 31 of its length is set.
    pub fn read_flagged_list<T: Codec>(&mut self) -> Result<(Vec<T>, bool)> {
        let length: u32 = self.read()?;
        Ok((self.read_items((length & !LIST_FLAG) as usize)?, length & LIST_FLAG != 0))
    }

    /// The vector grows with the decoded items, so a false `count` allocates nothing.
    pub fn read_items<T: Codec>(&mut self, count: usize) -> Result<Vec<T>> {
        ensure!(count <= MAX_LIST_ITEMS, "a list has {count} items, above {MAX_LIST_ITEMS}");
        (0..count).map(|_| self.read()).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.remaining.is_empty()
    }

    pub fn expect_end(&self) -> Result<()> {
        ensure!(self.is_empty(), "the input has {} trailing bytes", self.remaining.len());
        Ok(())
    }
}

pub trait Codec: Sized {
    fn read_from(reader: &mut Reader) -> Result<Self>;

    fn write_to(&self, output: &mut Vec<u8>);

    fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let mut reader = Reader::new(bytes);
        let value = reader.read()?;
        reader.expect_end()?;
        Ok(value)
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.write_to(&mut output);
        output
    }
}

/// Formats a value's encoding for a refusal's reason.
pub fn format_hex(value: &impl Codec) -> String {
    value.to_bytes().iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn write_flagged_list<T: Codec>(items: &[T], is_flagged: bool, output: &mut Vec<u8>) {
    (items.len() as u32 | if is_flagged { LIST_FLAG } else { 0 }).write_to(output);
    items.iter().for_each(|item| item.write_to(output));
}

/// Writes a field whose presence a flag elsewhere announces.
pub fn write_if_present<T: Codec>(value: &Option<T>, output: &mut Vec<u8>) {
    if let Some(value) = value {
        value.write_to(output);
    }
}

impl<const N: usize> Codec for [u8; N] {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let mut array = [0; N];
        array.copy_from_slice(reader.read_bytes(N)?);
        Ok(array)
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }
}

macro_rules! implement_integer_codec {
    ($($integer:ty),*) => {$(
        impl Codec for $integer {
            fn read_from(reader: &mut Reader) -> Result<Self> {
                reader.read().map(Self::from_le_bytes)
            }

            fn write_to(&self, output: &mut Vec<u8>) {
                output.extend_from_slice(&self.to_le_bytes());
            }
        }
    )*};
}
implement_integer_codec!(u8, u16, u32, u64);

impl Codec for bool {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let byte: u8 = reader.read()?;
        ensure!(byte <= 1, "a boolean or option tag is {byte}, expected 0 or 1");
        Ok(byte == 1)
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        output.push(u8::from(*self));
    }
}

impl Codec for String {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let bytes = reader.read_byte_list()?;
        ensure!(bytes.len() <= MAX_STRING_BYTES, "a string has {} bytes, above {MAX_STRING_BYTES}", bytes.len());
        String::from_utf8(bytes.to_vec()).map_err(|_| error!("a string is not UTF-8"))
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        (self.len() as u32).write_to(output);
        output.extend_from_slice(self.as_bytes());
    }
}

impl<T: Codec> Codec for Option<T> {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let is_present = reader.read()?;
        reader.read_if(is_present)
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        self.is_some().write_to(output);
        write_if_present(self, output);
    }
}

impl<T: Codec> Codec for Vec<T> {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let count: u32 = reader.read()?;
        reader.read_items(count as usize)
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        write_flagged_list(self, false, output);
    }
}

impl<A: Codec, B: Codec> Codec for (A, B) {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        Ok((reader.read()?, reader.read()?))
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        self.0.write_to(output);
        self.1.write_to(output);
    }
}

/// Defines structures that are encoded as their fields in order.
macro_rules! define_structs {
    ($($(#[$attribute:meta])* struct $name:ident {
        $($(#[$field_attribute:meta])* $field:ident: $type:ty),* $(,)?
    })*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub struct $name { $($(#[$field_attribute])* pub $field: $type),* }

        impl $crate::codec::Codec for $name {
            fn read_from(reader: &mut $crate::codec::Reader) -> $crate::error::Result<Self> {
                Ok(Self { $($field: reader.read()?),* })
            }

            fn write_to(&self, output: &mut Vec<u8>) {
                $($crate::codec::Codec::write_to(&self.$field, output);)*
            }
        }
    )*};
}

/// Defines enums that are encoded as the variant's index and then its fields.
macro_rules! define_enums {
    ($($(#[$attribute:meta])* enum $name:ident {
        $($(#[$variant_attribute:meta])* $index:literal => $variant:ident $(($($field:ident: $type:ty),*))?),* $(,)?
    })*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub enum $name { $($(#[$variant_attribute])* $variant $(($($type),*))?),* }

        impl $crate::codec::Codec for $name {
            fn read_from(reader: &mut $crate::codec::Reader) -> $crate::error::Result<Self> {
                match reader.read::<u8>()? {
                    $($index => Ok(Self::$variant $(($(reader.read::<$type>()?),*))?),)*
                    index => Err(error!("{} has no variant {index}", stringify!($name))),
                }
            }

            fn write_to(&self, output: &mut Vec<u8>) {
                match self {
                    $(Self::$variant $(($($field),*))? => {
                        output.push($index);
                        $($($crate::codec::Codec::write_to($field, output);)*)?
                    })*
                }
            }
        }
    )*};
}
