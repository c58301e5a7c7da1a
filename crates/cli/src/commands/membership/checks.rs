//! Checks a change against the running network. The node that receives it repeats these checks.

use anyhow::{Context, Result};
use qledger_client::ClientError;
use qledger_registry::{AdmissionError, Authority};
use qledger_types::{Change, ChangeAction};

use super::{TIMEOUT, fetch_membership};
use crate::connection::{NetworkArguments, run_async};
use crate::output::print_progress;
use crate::staleness::check_recent_account;

const NO_ANSWER: &str = "cannot check the change against the network; --offline leaves the check to `submit`";

/// Checks the account that `action` names, with a verified read.
pub fn check_account(network: &NetworkArguments, action: &ChangeAction) -> Result<()> {
    let Some(authority) = Authority::from_action(action) else { return Ok(()) };
    let client = network.build_client(TIMEOUT)?;
    run_async(check_recent_account(&client, authority.account, |account| match account {
        Err(ClientError::NoAccount { id, .. }) => Err(AdmissionError::AbsentAccount(id).into()),
        account => Ok(authority.check_owner(account?.member)?),
    }))
}

pub fn check_before_approval(network: &NetworkArguments, change: &Change) -> Result<()> {
    let (_, membership) = fetch_membership(network).context(NO_ANSWER)?;
    if change.sequence <= membership.change_count {
        print_progress!("warning: change {} is already recorded, so this approval has no effect", change.sequence);
        return Ok(());
    }
    check_account(network, &change.action)
}
