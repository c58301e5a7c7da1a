//! Passes restart manifests to the peers that lack them (F7).

use qledger_storage::{Ledger, StorageError};
use qledger_types::{Incarnation, PublicKey, RestartNotice, RestartProof};

use crate::Transport;
use crate::history::read_membership;
use crate::protocol::{Request, decode_payload};
use crate::transport::{QUERY_TIMEOUT_MS, request_payload};

/// The first restart of the ledger's chain above `after_incarnation`, with its proof. The requester's operator keys
/// may have been replaced before a later one. Reads the disk only if there is one.
pub fn find_restart(ledger: &Ledger, after_incarnation: Incarnation) -> Result<Option<RestartNotice>, StorageError> {
    let mut restart = ledger.get_head().tip.registry.membership.restart.clone();
    let mut notice = None;
    while let Some(approved) = restart.filter(|restart| restart.manifest.incarnation > after_incarnation) {
        let epoch = approved.manifest.membership_epoch;
        let Some((membership, first)) = read_membership(ledger, epoch)?.zip(ledger.list_transitions(epoch, 1)?.pop())
        else {
            break;
        };
        restart = membership.restart.clone();
        notice = Some(RestartNotice {
            approved: *approved,
            proof: Some(RestartProof { membership, certified: first.certified }),
        });
    }
    Ok(notice)
}

/// The unverified answer of `peer`. `None` if it has no later restart, or the request failed.
pub async fn request_restart(
    transport: &impl Transport,
    peer: PublicKey,
    after_incarnation: Incarnation,
) -> Option<RestartNotice> {
    let payload = request_payload(transport, peer, Request::Restart { after_incarnation }, QUERY_TIMEOUT_MS).await;
    decode_payload(&payload.ok()?).ok()
}
