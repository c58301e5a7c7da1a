//! A certificate's endorsements, as a bitmap of validators, their attested sets and their signatures.

use qledger_types::{Endorsement, ImplementationSet, ValidatorId};

use crate::varint::{Decoder, Encoder};

/// Returns `None` unless the endorsements ascend and carry no declaration.
pub fn encode_endorsements(endorsements: &[Endorsement]) -> Option<Vec<u8>> {
    let is_ascending = endorsements.is_sorted_by(|left, right| left.validator < right.validator);
    if !is_ascending || endorsements.iter().any(|endorsement| endorsement.declaration.is_some()) {
        return None;
    }
    let (mut bytes, mut bitmap) = (Vec::new(), vec![0; usize::from(endorsements.last()?.validator) / 8 + 1]);
    for Endorsement { validator, .. } in endorsements {
        bitmap[usize::from(validator / 8)] |= 1 << (validator % 8);
    }
    bytes.write_varint(bitmap.len());
    bytes.extend(bitmap);
    for Endorsement { attested, signature, .. } in endorsements {
        bytes.push(attested.0);
        bytes.extend(signature.0);
    }
    Some(bytes)
}

pub fn decode_endorsements(mut bytes: &[u8]) -> Option<Vec<Endorsement>> {
    let bitmap_length = bytes.read_varint()?;
    let bitmap = bytes.split_off(..bitmap_length)?;
    let validators = (0..8 * bitmap.len()).filter(|index| bitmap[index / 8] >> (index % 8) & 1 == 1);
    let read_endorsement = |index| {
        let (validator, attested) = (ValidatorId::try_from(index).ok()?, ImplementationSet(bytes.read_fixed()?));
        Some(Endorsement { validator, attested, declaration: None, signature: bytes.read_fixed()? })
    };
    validators.map(read_endorsement).collect::<Option<_>>().filter(|_| bytes.is_empty())
}
