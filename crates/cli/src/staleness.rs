//! `--allow-stale`, with which a read of the current state skips the read barrier (K33).

use std::time::Duration;

use anyhow::Result;
use qledger_client::{Client, ClientError};
use qledger_types::Height;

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
