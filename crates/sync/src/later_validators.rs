//! Tells an observer from a validator that has joined or rotated its key above this node's height (F7).

use qledger_quorum::verify_transition;
use qledger_types::{ChainVerifier, Hash, Membership, MembershipTransition, PublicKey};

use crate::Transport;
use crate::protocol::{Failure, Request, decode_payload};
use crate::transport::{HISTORY_TIMEOUT_MS, request_payload, run_blocking};
use crate::trust::check_transition_count;

/// Advances `membership` through the transitions of `peer`. Returns whether it is a validator after the last of them.
pub async fn verify_later_validator(
    transport: &impl Transport,
    chain_id: Hash,
    peer: PublicKey,
    membership: &mut Membership,
) -> Result<bool, Failure> {
    loop {
        let request = Request::Transitions { after_epoch: membership.epoch };
        let transitions: Vec<MembershipTransition> =
            match request_payload(transport, peer, request, HISTORY_TIMEOUT_MS).await {
                Err(Failure::Absent) => return Ok(membership.find_by_key(&peer).is_some()),
                payload => decode_payload(&payload?)?,
            };
        check_transition_count(&transitions)?;
        let first = membership.clone();
        let verify_next = move |previous: Membership, transition: MembershipTransition| {
            verify_transition(&previous, &ChainVerifier(chain_id), &transition).map_err(Failure::from_invalid)?;
            Ok::<_, Failure>(transition.membership)
        };
        *membership = run_blocking(move || transitions.into_iter().try_fold(first, verify_next)).await?;
    }
}
