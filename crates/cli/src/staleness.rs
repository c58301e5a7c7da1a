//! Reads of the current state that skip the read barrier: `--allow-stale`, and checks before a submission (K33).

use std::time::Duration;

use anyhow::Result;
use qledger_client::{Client, ClientError};
use qledger_schema::AccountView;
use qledger_types::{AccountId, Height};

use crate::output::print_progress;

#[derive(clap::Args)]
pub struct StalenessArguments {
    /// Answer even in a halt or a partition, from a state that may lack final blocks, and report its height and age
    #[arg(long)]
    allow_stale: bool,
}

impl StalenessArguments {
    pub fn configure_client(&self, client: Client) -> Client {
        if self.allow_stale { client.with_stale_reads() } else { client }
    }

    /// With `--allow-stale`, reports and returns the age of an answer from `height`.
    pub async fn report_age(&self, client: &Client, height: Height) -> Result<Option<Duration>> {
        Ok(if self.allow_stale { Some(report_stale_height(client, height).await?) } else { None })
    }
}

/// Returns the age of the block at `height`.
pub async fn report_stale_height(client: &Client, height: Height) -> Result<Duration, ClientError> {
    let age = client.get_block_age(height).await?;
    print_progress!(
        "warning: no supermajority confirms that the listed nodes are current, so a later block may exist; the answer \
         is from height {height}, which is {:.1} s old",
        age.as_secs_f64()
    );
    Ok(age)
}

/// Applies `check` to an account that the chain checks again later. It succeeds without the read barrier, and so also in
/// a halt. It fails on a stale answer only if no current one arrives, because the node may lack a block that is final.
pub async fn check_recent_account<T>(
    client: &Client,
    id: AccountId,
    check: impl Fn(Result<AccountView, ClientError>) -> Result<T>,
) -> Result<T> {
    let is_proved = |answer: &Result<_, _>| matches!(answer, Ok(_) | Err(ClientError::NoAccount { .. }));
    let stale_answer = client.with_stale_reads().get_account(id).await;
    let may_be_outdated = is_proved(&stale_answer);
    let result = check(stale_answer);
    if result.is_err()
        && may_be_outdated
        && let Ok(answer) = tokio::time::timeout(client.get_step_timeout() / 2, Box::pin(client.get_account(id))).await
        && is_proved(&answer)
    {
        return check(answer);
    }
    result
}
