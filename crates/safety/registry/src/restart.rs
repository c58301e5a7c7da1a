//! Which restart manifests a node adopts, and which of its blocks it then keeps (F7 to F9 in `spec/forks.md`).

use qledger_quorum::{VerificationError, verify_restart, verify_restart_proof};
use qledger_types::{BlockId, Height, Incarnation, Membership, RestartManifest, RestartNotice, SignatureVerifier};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RestartError {
    #[error(transparent)]
    Verification(#[from] VerificationError),
    #[error("incarnation {actual} is superseded by the adopted manifest of incarnation {adopted}")]
    Superseded { actual: Incarnation, adopted: Incarnation },
    #[error(
        "the manifest could discard this node's head {0}, which it does not name; if the chain is still halted, propose \
         a new manifest with this node's URL as --node, or its data_dir as --source"
    )]
    UnnamedHead(Box<BlockId>),
    #[error("the manifest's membership_hash is not the one that its base commits to")]
    WrongMembership,
}

/// Returns whether the node must replace `adopted` by `notice`. `head` is its newest block, and `membership` the one
/// that `head` commits to. A manifest that it has already adopted is no error, so that applying it can be repeated.
pub fn check_notice(
    membership: &Membership,
    verifier: &dyn SignatureVerifier,
    head: BlockId,
    adopted: Option<&RestartNotice>,
    notice: &RestartNotice,
) -> Result<bool, RestartError> {
    let manifest = &notice.approved.manifest;
    if membership.restart.as_ref().is_some_and(|finalized| finalized.manifest == *manifest) {
        return Ok(false);
    }
    if let Some(adopted) = adopted.filter(|adopted| adopted.approved.manifest.incarnation >= manifest.incarnation) {
        let adopted_manifest = &adopted.approved.manifest;
        // Of two manifests with one incarnation, a quorum of signers follows at most one.
        let adds_proof =
            adopted_manifest.incarnation == manifest.incarnation && notice.proof.is_some() && adopted.proof.is_none();
        if adopted_manifest == manifest && (!adds_proof || head == manifest.base) {
            return Ok(false);
        }
        if !adds_proof {
            return Err(RestartError::Superseded {
                actual: manifest.incarnation,
                adopted: adopted_manifest.incarnation,
            });
        }
    }
    verify_restart(membership, verifier, &notice.approved)?;
    match &notice.proof {
        Some(proof) => verify_restart_proof(verifier, manifest, proof)?,
        // Otherwise a manifest that was signed, but not needed, could revert every later block.
        None if !manifest.covers_head(head) => return Err(RestartError::UnnamedHead(head.into())),
        None => {}
    }
    if head == manifest.base && membership.compute_hash() != manifest.membership_hash {
        return Err(RestartError::WrongMembership);
    }
    Ok(true)
}

/// The height up to which a node whose `head` is discarded keeps its blocks: the highest lower one that the manifest
/// names as kept and that the node `is_stored`, or else 0.
pub fn select_kept_height(manifest: &RestartManifest, head: BlockId, is_stored: impl Fn(BlockId) -> bool) -> Height {
    let kept = manifest.common_ancestors.iter().chain([&manifest.base]);
    kept.filter(|id| id.height < head.height && is_stored(**id)).map(|id| id.height).max().unwrap_or(0)
}
