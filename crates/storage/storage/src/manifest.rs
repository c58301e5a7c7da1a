//! A block's manifest: where its batches are in the batch log, and which are missing.

use borsh::BorshDeserialize;
use qledger_types::{Body, ChainTip, Hash, Height, LaneTip, ValidatorId};

use crate::batch_log::BatchLocation;
use crate::log_file::Extent;
use crate::varint::{Decoder, Encoder};

/// The first of every this many heights stores `lane_sequences`. It divides the heights of a segment.
pub const SEQUENCE_INTERVAL_HEIGHTS: u64 = 16;

/// A hash chain of finalized batches that this node lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MissingBatches {
    pub height: Height,
    pub lane: ValidatorId,
    /// The highest missing batch.
    pub tip: LaneTip,
    /// The number of missing batches: `tip` and its ancestors in this block.
    pub count: u64,
}

/// One lane's batches in one block.
#[derive(Debug, Clone, PartialEq, Eq, BorshDeserialize)]
struct Chain {
    lane: ValidatorId,
    /// The lane's finalized sequence number before the block.
    parent_sequence: u64,
    /// From the cut's tip downward.
    located: Vec<(Hash, BatchLocation)>,
    /// The batch below `located`. The chain is complete once its sequence number is `parent_sequence`.
    next: LaneTip,
}

impl Chain {
    fn count_missing(&self) -> u64 {
        self.next.sequence.saturating_sub(self.parent_sequence)
    }
}

/// Format version 1 stored its Borsh encoding.
#[derive(Debug, Clone, PartialEq, Eq, BorshDeserialize)]
pub struct Manifest {
    /// No earlier batch segment holds a batch of this or a later block. `None` for a backfilled block.
    pub first_segment: Option<u64>,
    /// Each lane's finalized sequence number after the block, from which the next manifest can be built. Empty in
    /// most manifests, because it follows from the parent's.
    pub lane_sequences: Vec<u64>,
    chains: Vec<Chain>,
}

pub fn list_lane_sequences(tip: &ChainTip) -> Vec<u64> {
    tip.registry.progress.lane_tips.iter().map(|lane_tip| lane_tip.sequence).collect()
}

/// Returns the lane's previous sequence number.
fn set_sequence(lane_sequences: &mut Vec<u64>, lane: ValidatorId, sequence: u64) -> u64 {
    lane_sequences.resize(lane_sequences.len().max(usize::from(lane) + 1), 0);
    std::mem::replace(&mut lane_sequences[usize::from(lane)], sequence)
}

impl Manifest {
    /// Locates nothing yet. `lane_sequences` are those before the block; absent lanes are empty.
    pub fn new(body: &Body, mut lane_sequences: Vec<u64>, first_segment: Option<u64>) -> Self {
        let mut chains = Vec::with_capacity(body.cut.len());
        for cut in &body.cut {
            let parent_sequence = set_sequence(&mut lane_sequences, cut.lane, cut.tip.sequence);
            chains.push(Chain { lane: cut.lane, parent_sequence, located: Vec::new(), next: cut.tip });
        }
        Self { first_segment, lane_sequences, chains }
    }

    /// For a backfilled block. `parent_sequences` has one entry for each of the cut.
    pub fn from_parent_sequences(body: &Body, parent_sequences: &[u64]) -> Self {
        let chains = body.cut.iter().zip(parent_sequences).map(|(cut, &parent_sequence)| Chain {
            lane: cut.lane,
            parent_sequence,
            located: Vec::new(),
            next: cut.tip,
        });
        Self { first_segment: None, lane_sequences: Vec::new(), chains: chains.collect() }
    }

    pub fn list_parent_sequences(&self) -> Vec<u64> {
        self.chains.iter().map(|chain| chain.parent_sequence).collect()
    }

    /// The finalized sequence numbers after the block, of the lanes for which this manifest states them.
    pub fn list_known_sequences(&self) -> Vec<(ValidatorId, u64)> {
        let tips = self.chains.iter().map(|chain| (chain.lane, chain.next.sequence + chain.located.len() as u64));
        tips.chain((0..).zip(self.lane_sequences.iter().copied())).collect()
    }

    pub fn encode_compact(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.write_varint(self.first_segment.map_or(0, |segment| segment + 1));
        bytes.write_varint(self.lane_sequences.len());
        self.lane_sequences.iter().for_each(|sequence| bytes.write_varint(*sequence));
        for chain in &self.chains {
            let counts = [chain.lane.into(), chain.parent_sequence, chain.count_missing(), chain.located.len() as u64];
            counts.into_iter().for_each(|count| bytes.write_varint(count));
            if chain.count_missing() > 0 {
                bytes.extend(chain.next.hash.0);
            }
            for (hash, BatchLocation { segment, extent }) in &chain.located {
                bytes.extend(hash.0);
                bytes.write_delta(*segment, self.first_segment.unwrap_or(0));
                let fields = [extent.offset, extent.key_length.into(), extent.payload_length.into()];
                fields.into_iter().for_each(|field| bytes.write_varint(field));
            }
        }
        bytes
    }

    pub fn decode_compact(mut bytes: &[u8]) -> Option<Self> {
        let first_segment = bytes.read_varint::<u64>()?.checked_sub(1);
        let lane_sequences = (0..bytes.read_varint::<u16>()?).map(|_| bytes.read_varint()).collect::<Option<_>>()?;
        let mut chains = Vec::new();
        while !bytes.is_empty() {
            let (lane, parent_sequence, missing_count): (_, u64, u64) =
                (bytes.read_varint()?, bytes.read_varint()?, bytes.read_varint()?);
            let located_count: u32 = bytes.read_varint()?;
            let hash = if missing_count > 0 { Hash(bytes.read_fixed()?) } else { Hash::ZERO };
            let read_located = |_| {
                let (hash, segment) = (Hash(bytes.read_fixed()?), bytes.read_delta(first_segment.unwrap_or(0))?);
                let extent = Extent::new(bytes.read_varint()?, bytes.read_varint()?, bytes.read_varint()?);
                Some((hash, BatchLocation { segment, extent }))
            };
            let located = (0..located_count).map(read_located).collect::<Option<_>>()?;
            let next = LaneTip { sequence: parent_sequence.checked_add(missing_count)?, hash };
            chains.push(Chain { lane, parent_sequence, located, next });
        }
        Some(Self { first_segment, lane_sequences, chains })
    }

    /// Walks each chain down for as long as `locate_batch` returns a location and a parent hash.
    pub fn extend_chains(&mut self, mut locate_batch: impl FnMut(&Hash) -> Option<(BatchLocation, Hash)>) {
        for chain in &mut self.chains {
            while chain.count_missing() > 0
                && let Some((location, parent)) = locate_batch(&chain.next.hash)
            {
                chain.located.push((chain.next.hash, location));
                chain.next = LaneTip { sequence: chain.next.sequence - 1, hash: parent };
            }
        }
    }

    /// Marks the batch as missing, and its ancestors too, because only a batch names its parent.
    pub fn forget_batch(&mut self, hash: &Hash) {
        for chain in &mut self.chains {
            if let Some(index) = chain.located.iter().position(|(candidate, _)| candidate == hash) {
                chain.next =
                    LaneTip { sequence: chain.next.sequence + (chain.located.len() - index) as u64, hash: *hash };
                chain.located.truncate(index);
            }
        }
    }

    pub fn is_complete(&self) -> bool {
        self.chains.iter().all(|chain| chain.count_missing() == 0)
    }

    /// In execution order.
    pub fn list_located(&self) -> impl Iterator<Item = &(Hash, BatchLocation)> {
        self.chains.iter().flat_map(|chain| chain.located.iter().rev())
    }

    pub fn list_missing(&self, height: Height) -> impl Iterator<Item = MissingBatches> {
        self.chains
            .iter()
            .map(move |chain| MissingBatches {
                height,
                lane: chain.lane,
                tip: chain.next,
                count: chain.count_missing(),
            })
            .filter(|missing| missing.count > 0)
    }
}
