//! The inputs of `auxiliary_root` (V21, V47). They prove the supply, the holds and the floor.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Hash, HashTag, Height, WindowKey, encode};

/// Encoded in place of `payments_after`, which is below 2^63, in a state of version 4.
const FLOOR_MARKER: u64 = u64::MAX;

/// The part of an [`AuxiliaryState`] that depends on the state's version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum WindowBounds {
    /// Rule versions 2 and 3.
    Payments { payments_root: Hash, payments_after: Height },
    /// Rule version 4.
    Floor { floor_ms: u64, seal_cursor: WindowKey },
}

/// Its encoding has 112 bytes: `window_root`, `payments_root`, `holds_root`, `supply` and `payments_after`. In version 4,
/// `seal_cursor` and `floor_ms` replace `payments_root`, and 2^64 - 1 replaces `payments_after`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AuxiliaryState {
    pub window_root: Hash,
    pub holds_root: Hash,
    pub supply: u64,
    pub bounds: WindowBounds,
}

impl AuxiliaryState {
    pub fn compute_root(&self) -> Hash {
        let Self { window_root, holds_root, supply, bounds } = *self;
        match bounds {
            WindowBounds::Payments { payments_root, payments_after } => {
                Hash::from_value(HashTag::Auxiliary, &(window_root, payments_root, holds_root, supply, payments_after))
            }
            WindowBounds::Floor { floor_ms, seal_cursor } => {
                Hash::from_value(HashTag::SealedAuxiliary, &(window_root, holds_root, supply, floor_ms, seal_cursor))
            }
        }
    }

    /// `None` in a state of version 4.
    pub fn get_payments_after(&self) -> Option<Height> {
        let WindowBounds::Payments { payments_after, .. } = self.bounds else { return None };
        Some(payments_after)
    }

    /// `None` before version 4.
    pub fn get_floor_ms(&self) -> Option<u64> {
        let WindowBounds::Floor { floor_ms, .. } = self.bounds else { return None };
        Some(floor_ms)
    }

    /// `None` before version 4.
    pub fn get_seal_cursor(&self) -> Option<WindowKey> {
        let WindowBounds::Floor { seal_cursor, .. } = self.bounds else { return None };
        Some(seal_cursor)
    }
}

impl BorshSerialize for AuxiliaryState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (middle, last) = match self.bounds {
            WindowBounds::Payments { payments_root, payments_after } => (encode(&payments_root), payments_after),
            WindowBounds::Floor { floor_ms, seal_cursor } => (encode(&(seal_cursor, floor_ms)), FLOOR_MARKER),
        };
        writer.write_all(&self.window_root.0)?;
        writer.write_all(&middle)?;
        borsh::to_writer(writer, &(self.holds_root, self.supply, last))
    }
}

impl BorshDeserialize for AuxiliaryState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (window_root, middle, holds_root, supply, last): (_, Hash, _, _, u64) =
            BorshDeserialize::deserialize_reader(reader)?;
        let bounds = if last == FLOOR_MARKER {
            let (seal_cursor, floor_ms) = borsh::from_slice(&middle.0)?;
            WindowBounds::Floor { floor_ms, seal_cursor }
        } else {
            WindowBounds::Payments { payments_root: middle, payments_after: last }
        };
        Ok(Self { window_root, holds_root, supply, bounds })
    }
}
