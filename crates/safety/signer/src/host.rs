//! What every caller of a signer shares. Safety does not depend on it.

use std::sync::Arc;

use qledger_types::MembershipTransition;

use crate::{Refusal, Request, Response};

/// Passes `request` to `call`, after any membership transitions that the signer has missed in a restart or state sync.
/// `load_transition` returns the transition into an epoch.
pub fn call_with_memberships<E>(
    request: Request,
    mut call: impl FnMut(Request) -> Result<Response, E>,
    mut load_transition: impl FnMut(u64) -> Option<MembershipTransition>,
) -> Result<Response, E> {
    let mut supplied_epoch = 0;
    loop {
        let response = call(request.clone())?;
        let Err(Refusal::MissingMembership { epoch }) = response.result else { return Ok(response) };
        let Some(transition) = (epoch > supplied_epoch).then(|| load_transition(epoch)).flatten() else {
            return Ok(response);
        };
        supplied_epoch = epoch;
        let MembershipTransition { certified, membership } = transition;
        call(Request::EnterHeight { parent: Arc::new(certified), membership: Some(Arc::new(membership)) })?;
    }
}
