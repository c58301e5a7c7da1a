//! A list followed by a value that older formats lack. Without the value, the encoding is that of the list.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

/// Set in the list's length if the value follows its items.
const EXTENSION_FLAG: u32 = 1 << 31;

pub(crate) fn encode_extended_list<T: BorshSerialize, V: BorshSerialize>(
    writer: &mut impl io::Write,
    items: &[T],
    value: Option<V>,
) -> io::Result<()> {
    (items.len() as u32 | if value.is_some() { EXTENSION_FLAG } else { 0 }).serialize(writer)?;
    items.iter().try_for_each(|item| item.serialize(writer))?;
    value.iter().try_for_each(|value| value.serialize(writer))
}

pub(crate) fn get_list_length(flagged_length: u32) -> usize {
    (flagged_length & !EXTENSION_FLAG) as usize
}

pub(crate) fn decode_extended_list<T: BorshDeserialize, V: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<(Vec<T>, Option<V>)> {
    let flagged_length = u32::deserialize_reader(reader)?;
    let length_bytes = (flagged_length & !EXTENSION_FLAG).to_le_bytes();
    let items = Vec::deserialize_reader(&mut length_bytes.chain(&mut *reader))?;
    Ok((items, (flagged_length & EXTENSION_FLAG != 0).then(|| V::deserialize_reader(reader)).transpose()?))
}
