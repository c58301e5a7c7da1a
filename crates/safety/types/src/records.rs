//! A list of fixed-size records kept in its wire form, so that decoding it is one copy.

use std::io;
use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub trait Record: FromBytes + IntoBytes + Immutable + KnownLayout + Unaligned + Copy {}
impl<T: FromBytes + IntoBytes + Immutable + KnownLayout + Unaligned + Copy> Record for T {}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("length {length} is not a multiple of the record size {record_size}")]
pub struct RecordLengthError {
    pub length: usize,
    pub record_size: usize,
}

/// Encoded as a Borsh byte list.
#[derive(Clone, PartialEq, Eq)]
pub struct Records<T> {
    bytes: Vec<u8>,
    record_type: PhantomData<T>,
}

impl<T: Record> Records<T> {
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, RecordLengthError> {
        if !bytes.len().is_multiple_of(size_of::<T>()) {
            return Err(RecordLengthError { length: bytes.len(), record_size: size_of::<T>() });
        }
        Ok(Self { bytes, record_type: PhantomData })
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    pub fn extend_from_slice(&mut self, records: &[T]) {
        self.bytes.extend_from_slice(records.as_bytes());
    }
}

impl<T> Default for Records<T> {
    fn default() -> Self {
        Self { bytes: Vec::new(), record_type: PhantomData }
    }
}

impl<T: Record> From<&[T]> for Records<T> {
    fn from(records: &[T]) -> Self {
        Self { bytes: records.as_bytes().to_vec(), record_type: PhantomData }
    }
}

impl<T: Record> FromIterator<T> for Records<T> {
    fn from_iter<I: IntoIterator<Item = T>>(records: I) -> Self {
        let mut list = Self::default();
        records.into_iter().for_each(|record| list.extend_from_slice(&[record]));
        list
    }
}

impl<T: Record> std::ops::Deref for Records<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        <[T]>::ref_from_bytes(&self.bytes).expect("the length is a multiple of the record size")
    }
}

impl<T: Record> std::fmt::Debug for Records<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "[{} records]", self.len())
    }
}

impl<T> BorshSerialize for Records<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes.serialize(writer)
    }
}

impl<T: Record> BorshDeserialize for Records<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_bytes(Vec::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}
