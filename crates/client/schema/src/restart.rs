//! What the author of a restart manifest, or a client of a discarded branch, reads from a node in any state.

use qledger_types::{BlockId, CertifiedHeader, Hash, Membership, PublicKey, RestartNotice};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestartView {
    pub chain_id: Hash,
    pub key: PublicKey,
    /// The keys of the connected nodes.
    pub peers: Vec<PublicKey>,
    /// The keys of the observers that the node admits, connected or not.
    pub observers: Vec<PublicKey>,
    /// `None` while the node has no state. It may be of a fork or of a discarded branch.
    pub head: Option<StoredHeadView>,
    /// The latest block that the node's signer has verified. It is not proved.
    pub signer_head: Option<BlockId>,
    /// The id of the signing record. `None` until the signer has answered.
    pub record_id: Option<Hash>,
    /// Whether the node's archive store may have later blocks than `head`.
    pub has_unread_store: bool,
    /// The first restart after the requested incarnation.
    pub notice: Option<RestartNotice>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoredHeadView {
    /// `None` at the genesis.
    pub certified: Option<CertifiedHeader>,
    /// The one that the head commits to.
    pub membership: Membership,
}
