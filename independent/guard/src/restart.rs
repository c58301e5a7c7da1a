//! Operators' approvals of a restart manifest (F6, U10).

use std::collections::BTreeSet;

use crate::crypto::{Domain, Key, is_signature_valid, label};
use crate::error::Result;
use crate::formats::{Approval, ApprovedRestart, Membership};
use crate::quorum::{Voter, check_quorum};

const MAX_APPROVALS: usize = 2048;
const MAX_MANIFEST_BLOCK_IDS: usize = 256;
const MAX_MANIFEST_ENTRIES: usize = 2048;
const MAX_INCARNATION: u64 = 1 << 53;

/// Returns the active validators whose operator has signed `message`. Each attests its own implementation.
/// Only the first approval of an operator key counts, and an invalid or unknown one is ignored.
fn list_approving_voters(membership: &Membership, approvals: &[Approval], message: &[u8]) -> Result<Vec<Voter>> {
    ensure!(approvals.len() <= MAX_APPROVALS, "there are {} approvals, above {MAX_APPROVALS}", approvals.len());
    let mut pending_keys: BTreeSet<&Key> =
        membership.list_active_validators().map(|(_, validator)| &validator.entry.operator_key).collect();
    // A batch would hold a copy of the message for each signature, and could not name an invalid one.
    let is_counted =
        |(key, signature): &&Approval| pending_keys.remove(key) && is_signature_valid(key, signature, message);
    let approving_keys: BTreeSet<&Key> = approvals.iter().filter(is_counted).map(|(key, _)| key).collect();
    Ok(membership.list_plain_voters(|_, validator| approving_keys.contains(&validator.entry.operator_key)))
}

/// F6.
pub fn verify_restart(domain: &Domain, membership: &Membership, approved: &ApprovedRestart) -> Result<()> {
    let manifest = &approved.manifest;
    let (incarnation, current_incarnation) = (manifest.incarnation, membership.get_incarnation());
    ensure!(
        incarnation > current_incarnation && incarnation <= MAX_INCARNATION,
        "F6: the manifest has incarnation {incarnation}, expected above {current_incarnation} and at most 2^53"
    );
    ensure!(
        manifest.discarded_heads.len().max(manifest.common_ancestors.len()) <= MAX_MANIFEST_BLOCK_IDS
            && manifest.known_blocks.len().max(manifest.record_ids.len()) <= MAX_MANIFEST_ENTRIES,
        "F6: a list of the manifest exceeds its limit"
    );
    let message = domain.build_message(label::RESTART, manifest);
    let voters = list_approving_voters(membership, &approved.approvals, &message)?;
    if !voters.is_empty() && voters.len() == membership.list_active_validators().count() {
        return Ok(());
    }
    check_quorum(membership, &voters).map_err(|cause| error!("F6: the manifest is not approved: {cause}"))
}
