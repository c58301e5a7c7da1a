//! Headers, bodies, batch headers and the progress.

use super::{Certificate, ExecutionResult, Operation, StagedAction, read_flagged_epoch, write_flagged_epoch};
use crate::codec::{Codec, Reader, write_flagged_list, write_if_present};
use crate::crypto::{Hash, Key};
use crate::error::Result;

const ACCUMULATOR_MARKER: [u8; 4] = [0xFF; 4];
const STAGED_MARKER: [u8; 4] = [0xFE, 0xFF, 0xFF, 0xFF];

define_structs! {
    #[derive(Copy, Default)]
    struct LaneTip { sequence: u64, hash: Hash }

    #[derive(Copy, Default)]
    struct Penalty { miss_count: u8, until_height: u64 }

    #[derive(Copy)]
    struct Ancestors { first_height: u64, root: Hash }

    struct BatchHeader {
        lane: u16,
        sequence: u64,
        parent: Hash,
        signer: Key,
        transaction_count: u32,
        payload_hash: Hash,
    }

    struct Block { header: Header, body: Body }

    struct CertifiedHeader { header: Header, certificate: Certificate }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub version: u16,
    pub height: u64,
    pub round: u32,
    pub time_ms: u64,
    pub parent_hash: Hash,
    pub parent_result: ExecutionResult,
    pub body_hash: Hash,
    pub membership_epoch: u64,
    pub next_membership_hash: Hash,
    pub next_progress_hash: Hash,
    pub incarnation: u64,
    pub ancestors: Option<Ancestors>,
}

impl Codec for Header {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let (version, height, round, time_ms) = (reader.read()?, reader.read()?, reader.read()?, reader.read()?);
        let (parent_hash, parent_result, body_hash) = (reader.read()?, reader.read()?, reader.read()?);
        let (membership_epoch, has_incarnation, has_ancestors) = read_flagged_epoch(reader)?;
        let (next_membership_hash, next_progress_hash) = reader.read()?;
        let incarnation = reader.read_if(has_incarnation)?;
        ensure!(incarnation != Some(0), "a header encodes incarnation 0");
        Ok(Header {
            version,
            height,
            round,
            time_ms,
            parent_hash,
            parent_result,
            body_hash,
            membership_epoch,
            next_membership_hash,
            next_progress_hash,
            incarnation: incarnation.unwrap_or(0),
            ancestors: reader.read_if(has_ancestors)?,
        })
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        self.version.write_to(output);
        self.height.write_to(output);
        self.round.write_to(output);
        self.time_ms.write_to(output);
        self.parent_hash.write_to(output);
        self.parent_result.write_to(output);
        self.body_hash.write_to(output);
        write_flagged_epoch(self.membership_epoch, self.incarnation != 0, self.ancestors.is_some(), output);
        self.next_membership_hash.write_to(output);
        self.next_progress_hash.write_to(output);
        if self.incarnation != 0 {
            self.incarnation.write_to(output);
        }
        write_if_present(&self.ancestors, output);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Body {
    pub cut: Vec<(u16, LaneTip)>,
    pub transaction_count: Option<u32>,
    pub operations: Vec<Operation>,
}

impl Codec for Body {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let (cut, has_count) = reader.read_flagged_list()?;
        Ok(Body { cut, transaction_count: reader.read_if(has_count)?, operations: reader.read()? })
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        write_flagged_list(&self.cut, self.transaction_count.is_some(), output);
        write_if_present(&self.transaction_count, output);
        self.operations.write_to(output);
    }
}

/// The ancestor accumulator (H2). It has one peak for each set bit of `leaf_count`, the highest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Accumulator {
    pub first_height: u64,
    pub leaf_count: u64,
    pub peaks: Vec<Hash>,
}

impl Codec for Accumulator {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let (first_height, leaf_count): (u64, u64) = reader.read()?;
        Ok(Accumulator { first_height, leaf_count, peaks: reader.read_items(leaf_count.count_ones() as usize)? })
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        (self.first_height, self.leaf_count).write_to(output);
        self.peaks.iter().for_each(|peak| peak.write_to(output));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub accumulator: Option<Accumulator>,
    pub staged_actions: Vec<StagedAction>,
    pub lane_tips: Vec<LaneTip>,
    pub excused_heights: Vec<(u16, u64)>,
    pub penalties: Vec<Penalty>,
    /// Present exactly under consensus version 2.
    pub burst_usage: Option<u64>,
}

impl Codec for Progress {
    fn read_from(reader: &mut Reader) -> Result<Self> {
        let has_accumulator = reader.skip_prefix(&ACCUMULATOR_MARKER);
        let accumulator = reader.read_if(has_accumulator)?;
        let has_staged_actions = reader.skip_prefix(&STAGED_MARKER);
        let staged_actions = read_non_empty_list_if(reader, has_staged_actions)?;
        let (lane_tips, has_excused_heights) = reader.read_flagged_list()?;
        let excused_heights = read_non_empty_list_if(reader, has_excused_heights)?;
        let (penalties, has_burst_usage) = reader.read_flagged_list()?;
        let burst_usage = reader.read_if(has_burst_usage)?;
        Ok(Progress { accumulator, staged_actions, lane_tips, excused_heights, penalties, burst_usage })
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        if let Some(accumulator) = &self.accumulator {
            ACCUMULATOR_MARKER.write_to(output);
            accumulator.write_to(output);
        }
        if !self.staged_actions.is_empty() {
            STAGED_MARKER.write_to(output);
            self.staged_actions.write_to(output);
        }
        write_flagged_list(&self.lane_tips, !self.excused_heights.is_empty(), output);
        if !self.excused_heights.is_empty() {
            self.excused_heights.write_to(output);
        }
        write_flagged_list(&self.penalties, self.burst_usage.is_some(), output);
        write_if_present(&self.burst_usage, output);
    }
}

fn read_non_empty_list_if<T: Codec>(reader: &mut Reader, is_present: bool) -> Result<Vec<T>> {
    let items: Vec<T> = reader.read_if(is_present)?.unwrap_or_default();
    ensure!(items.is_empty() != is_present, "the progress announces a list that is empty");
    Ok(items)
}
