//! Blocks and their finalized forms.

use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::extended_list::{decode_extended_list, encode_extended_list};
use crate::{
    AncestorRoot, Certificate, ExecutionResult, Hash, HashTag, Height, Incarnation, LaneTip, Membership, Operation,
    Outputs, Proposal, Registry, Round, Signed, ValidatorId,
};

pub const MAX_BLOCK_OPERATIONS: usize = 512;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Header {
    pub version: u16,
    pub height: Height,
    /// The round for which the block was built. A later round may propose it again.
    pub round: Round,
    pub time_ms: u64,
    pub parent_hash: Hash,
    pub parent_result: ExecutionResult,
    pub body_hash: Hash,
    /// The epoch of the membership that votes on this block.
    pub membership_epoch: u64,
    pub next_membership_hash: Hash,
    pub next_progress_hash: Hash,
    /// The incarnation in which its votes are signed. Absent before the first restart.
    #[serde(default, skip_serializing_if = "is_zero")]
    #[schema(value_type = u64, required = false)]
    pub incarnation: Incarnation,
    /// Commits to the earlier blocks and their results. Absent before rule version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ancestors: Option<AncestorRoot>,
}

fn is_zero(incarnation: &Incarnation) -> bool {
    *incarnation == 0
}

/// Set in the encoded `membership_epoch` if `incarnation` follows, so that headers of incarnation 0 keep their hashes.
const INCARNATION_FLAG: u64 = 1 << 63;
/// Likewise for `ancestors`.
const ANCESTORS_FLAG: u64 = 1 << 62;
const EPOCH_MASK: u64 = ANCESTORS_FLAG - 1;

impl BorshSerialize for Header {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let incarnation = NonZeroU64::new(self.incarnation);
        // An epoch from JSON is unchecked, and must not imitate the flag.
        let flagged_epoch = self.membership_epoch.min(EPOCH_MASK)
            | incarnation.map_or(0, |_| INCARNATION_FLAG)
            | self.ancestors.map_or(0, |_| ANCESTORS_FLAG);
        let Self { version, height, round, time_ms, parent_hash, parent_result, body_hash, .. } = self;
        borsh::to_writer(&mut *writer, &(version, height, round, time_ms, parent_hash, parent_result, body_hash))?;
        borsh::to_writer(&mut *writer, &(flagged_epoch, self.next_membership_hash, self.next_progress_hash))?;
        incarnation.iter().try_for_each(|incarnation| borsh::to_writer(&mut *writer, incarnation))?;
        self.ancestors.iter().try_for_each(|ancestors| borsh::to_writer(&mut *writer, ancestors))
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, height, round, time_ms, parent_hash, parent_result, body_hash) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (flagged_epoch, next_membership_hash, next_progress_hash): (u64, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let has_incarnation = flagged_epoch & INCARNATION_FLAG != 0;
        Ok(Self {
            version,
            height,
            round,
            time_ms,
            parent_hash,
            parent_result,
            body_hash,
            membership_epoch: flagged_epoch & EPOCH_MASK,
            next_membership_hash,
            next_progress_hash,
            incarnation: if has_incarnation { NonZeroU64::deserialize_reader(reader)?.get() } else { 0 },
            ancestors: (flagged_epoch & ANCESTORS_FLAG != 0)
                .then(|| AncestorRoot::deserialize_reader(reader))
                .transpose()?,
        })
    }
}

impl Header {
    /// The block hash.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashTag::Header, self)
    }
}

/// Includes a lane's batches after its finalized tip, up to and including `tip`.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct LaneCut {
    pub lane: ValidatorId,
    pub tip: LaneTip,
}

#[derive(Default, Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Body {
    /// In ascending lane order, which is also the order of execution.
    pub cut: Vec<LaneCut>,
    pub operations: Vec<Operation>,
    /// The transactions of the cut, for the burst pool (C6). Absent before consensus version 2.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transaction_count: Option<u32>,
}

impl Body {
    /// Whether the next height starts a membership epoch.
    pub fn changes_membership(&self) -> bool {
        self.operations.iter().any(Operation::changes_membership)
    }

    /// Whether this is the first block of an incarnation (F5).
    pub fn records_restart(&self) -> bool {
        matches!(self.operations.first(), Some(Operation::Restart(_)))
    }
}

impl BorshSerialize for Body {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        encode_extended_list(writer, &self.cut, self.transaction_count)?;
        borsh::to_writer(writer, &self.operations)
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (cut, transaction_count) = decode_extended_list(reader)?;
        let operations = crate::decode_bounded_list::<_, _, MAX_BLOCK_OPERATIONS>(reader)?;
        Ok(Self { cut, operations, transaction_count })
    }
}

impl Body {
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashTag::Body, self)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Block {
    pub header: Header,
    pub body: Body,
}

/// A header and the precommit certificate that finalized it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct CertifiedHeader {
    pub header: Header,
    pub certificate: Certificate,
}

/// Proves a membership to someone who trusts the one before it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct MembershipTransition {
    /// The last block of the previous epoch.
    pub certified: CertifiedHeader,
    pub membership: Membership,
}

/// What a node stores, and serves to peers, for each height. The transactions are stored apart, as batches.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalizedBlock {
    pub block: Arc<Block>,
    pub certificate: Certificate,
    /// The signed proposal of the certificate's round, if this node saw it. Exposes a second one at any later time.
    pub proposal: Option<Signed<Proposal>>,
    pub outputs: Arc<Outputs>,
}

impl FinalizedBlock {
    pub fn build_certified_header(&self) -> CertifiedHeader {
        CertifiedHeader { header: self.block.header.clone(), certificate: self.certificate.clone() }
    }
}

/// Everything that the next height builds on.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainTip {
    pub height: Height,
    pub block_hash: Hash,
    pub time_ms: u64,
    pub result: ExecutionResult,
    /// The registry of height `height + 1`.
    pub registry: Registry,
}

impl ChainTip {
    /// The settings of a next block whose time is `time_ms`. `None` under rule version 1.
    pub fn build_block_settings(&self, time_ms: u64, records_restart: bool) -> Option<crate::BlockSettings> {
        self.registry.membership.build_block_settings(self.time_ms, time_ms, records_restart)
    }
}
