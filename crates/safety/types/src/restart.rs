//! The restart manifest, which alone abandons a block (`spec/forks.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Approval, CertifiedHeader, ChainTip, Domain, Hash, Header, Height, MAX_VALIDATORS, Membership, Signable,
    TrustedHeader, Value,
};

/// 0 until the first restart. Each manifest names a higher one.
pub type Incarnation = u64;

/// Keeps an incarnation exact as a JSON number.
pub const MAX_INCARNATION: Incarnation = 1 << 53;
/// The limit for `discarded_heads` and for `common_ancestors`.
pub const MAX_MANIFEST_BLOCKS: usize = 256;
/// With full lists and an approval for each validator, a manifest still fits in a block's operations.
pub const MAX_KNOWN_BLOCKS: usize = 2048;

/// A finalized value with its height. Height 0 has the chain id as its block hash.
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
#[serde(deny_unknown_fields)]
pub struct BlockId {
    pub height: Height,
    pub value: Value,
}

impl BlockId {
    pub fn from_parent(child: &Header) -> Self {
        let value = Value { block_hash: child.parent_hash, result: child.parent_result };
        Self { height: child.height.saturating_sub(1), value }
    }
}

impl From<&ChainTip> for BlockId {
    fn from(tip: &ChainTip) -> Self {
        Self { height: tip.height, value: Value { block_hash: tip.block_hash, result: tip.result } }
    }
}

impl From<&CertifiedHeader> for BlockId {
    fn from(certified: &CertifiedHeader) -> Self {
        Self { height: certified.header.height, value: certified.certificate.value }
    }
}

impl From<BlockId> for TrustedHeader {
    fn from(id: BlockId) -> Self {
        Self { height: id.height, block_hash: id.value.block_hash }
    }
}

impl std::fmt::Display for BlockId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        TrustedHeader::from(*self).fmt(formatter)
    }
}

/// A block that existed when a manifest was proposed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KnownBlock {
    /// The hash of its height and value (H1).
    pub leaf: Hash,
    /// Up to this height, hashes prove that its branch is the kept one.
    pub kept_height: Height,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestartManifest {
    pub incarnation: Incarnation,
    /// The last block that is kept. The first block of `incarnation` is its child.
    pub base: BlockId,
    /// The epoch and the hash of the membership that `base` commits to.
    pub membership_epoch: u64,
    pub membership_hash: Hash,
    /// The heads that the operators abandon.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_MANIFEST_BLOCKS>")]
    pub discarded_heads: Vec<BlockId>,
    /// The ancestors of `base` at which discarded branches begin. A node keeps its blocks up to one of them.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_MANIFEST_BLOCKS>")]
    pub common_ancestors: Vec<BlockId>,
    /// Every collected head, and the latest ancestors of `base` and of each discarded head.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_KNOWN_BLOCKS>")]
    pub known_blocks: Vec<KnownBlock>,
    /// The ids of signing records that existed before this manifest, and so have not signed in it (G13).
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_VALIDATORS>")]
    pub record_ids: Vec<Hash>,
}

impl Signable for RestartManifest {
    const DOMAIN: Domain = Domain::Restart;
}

impl RestartManifest {
    /// The height of the incarnation's first block.
    pub fn get_first_height(&self) -> Height {
        self.base.height.saturating_add(1)
    }

    /// The height up to which the branch of `head` is proved to be kept. `None` if the manifest does not name `head`.
    pub fn find_kept_height(&self, head: BlockId) -> Option<Height> {
        let leaf = head.compute_leaf();
        let is_kept = head.height == 0 || head == self.base || self.common_ancestors.contains(&head);
        let known = self.known_blocks.iter().find(|known| known.leaf == leaf);
        is_kept.then_some(head.height).or(known.map(|known| known.kept_height))
    }

    /// F8: whether the operators have signed `head`, and so every block that its node could discard.
    pub fn covers_head(&self, head: BlockId) -> bool {
        self.find_kept_height(head).is_some()
    }

    /// Whether the manifest names the block as the base or as one of its ancestors.
    pub fn keeps_block(&self, block_hash: &Hash) -> bool {
        self.common_ancestors.iter().chain([&self.base]).any(|kept| kept.value.block_hash == *block_hash)
    }

    /// Whether the block `id` of `incarnation` is evidently abandoned. A block below the base can be abandoned too.
    pub fn discards_block(&self, id: BlockId, incarnation: Incarnation) -> bool {
        let is_replaced = |kept: &BlockId| kept.height == id.height && *kept != id;
        incarnation < self.incarnation
            && (id.height > self.base.height
                || self.discarded_heads.contains(&id)
                || self.common_ancestors.iter().chain([&self.base]).any(is_replaced))
    }

    pub fn discards_header(&self, certified: &CertifiedHeader) -> bool {
        self.discards_block(certified.into(), certified.header.incarnation)
    }

    /// Whether `id` lies at a height that both the kept branch and a discarded one have, and is not named as kept.
    pub fn may_discard_block(&self, id: BlockId, incarnation: Incarnation) -> bool {
        incarnation < self.incarnation
            && self.common_ancestors.iter().any(|ancestor| ancestor.height < id.height)
            && !self.keeps_block(&id.value.block_hash)
    }

    pub fn may_discard_header(&self, certified: &CertifiedHeader) -> bool {
        self.may_discard_block(certified.into(), certified.header.incarnation)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApprovedRestart {
    pub manifest: RestartManifest,
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_VALIDATORS>")]
    pub approvals: Vec<Approval>,
}

/// Proves that a quorum of validators has followed a manifest.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct RestartProof {
    /// The one with the manifest's `membership_hash`.
    pub membership: Membership,
    /// The incarnation's first block.
    pub certified: CertifiedHeader,
}

/// What a node passes to a peer of an earlier incarnation.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct RestartNotice {
    pub approved: ApprovedRestart,
    /// `None` until the incarnation's first block is final.
    pub proof: Option<RestartProof>,
}
