//! Finds an audit's anchor: a block of the source that the listed nodes or the trusted header prove (AR10).

use anyhow::{Result, bail};
use qledger_client::{Client, ClientError};
use qledger_schema::ErrorCode;
use qledger_storage::SEGMENT_HEIGHTS;
use qledger_types::{Genesis, Height, TrustedHeader};

use super::source::Source;
use crate::connection::{NetworkArguments, run_async};
use crate::trust::{build_stateless_client, check_trusted_hash, convert_header, read_with_halt_fallback};

pub struct Anchor {
    pub block: Option<TrustedHeader>,
    /// Why the listed nodes prove no later block.
    node_failure: String,
    /// A height above the audited ones whose block the source lacks, so that no later block can be the anchor.
    pub gap_height: Option<Height>,
    /// The lowest known height at which the source has a block, but not that of the listed nodes.
    pub mismatch_height: Option<Height>,
}

impl Anchor {
    pub fn from_trusted_header(trusted: Option<TrustedHeader>, source: &mut Source) -> Result<Self> {
        let block = match trusted.filter(|trusted| trusted.height > 0) {
            Some(trusted) => source.select_block(trusted)?.and(Some(trusted)),
            None => None,
        };
        Ok(Self { block, node_failure: String::new(), gap_height: None, mismatch_height: None })
    }

    /// Fails if the listed nodes, which may have pruned the anchor, prove the store's other branch at its height.
    pub fn check_other_branch(&self, network: &NetworkArguments, genesis: &Genesis, source: &mut Source) -> Result<()> {
        if let Some(trusted) = self.block
            && source.has_other_branch(trusted)?
        {
            let mut network_anchor = Self::from_trusted_header(None, source)?;
            network_anchor.query_nodes(network, genesis, source, trusted.height)?;
            if let Some(block) = network_anchor.block
                && let ancestor = source.trace_ancestors(block, trusted.height)?
                && ancestor.height == trusted.height
            {
                check_trusted_hash(trusted, ancestor.block_hash)?;
            }
        }
        Ok(())
    }

    pub fn get_height(&self) -> Height {
        self.block.map_or(0, |block| block.height)
    }

    /// Looks for a higher block in the listed nodes' history, unless the anchor already proves `last_height`.
    pub fn query_nodes(
        &mut self,
        network: &NetworkArguments,
        genesis: &Genesis,
        source: &mut Source,
        last_height: Height,
    ) -> Result<()> {
        if self.get_height() >= last_height {
            return Ok(());
        }
        self.node_failure = match build_stateless_client(network, genesis) {
            Err(error) => format!("{error:#}"),
            Ok(client) => match run_async(find_network_block(&client, source, last_height, self)) {
                Ok(block) => {
                    self.block = block.filter(|block| block.height > self.get_height()).or(self.block);
                    "no later block of the source is theirs".into()
                }
                Err(error) => error.downcast::<ClientError>()?.to_string(),
            },
        };
        Ok(())
    }

    /// The end of an error message about a height above the anchor, with its leading separator.
    pub fn describe_failure(&self) -> String {
        let causes = match (self.gap_height, self.node_failure.as_str()) {
            (None, "") => String::new(),
            (None, failure) => format!(" ({failure})"),
            (Some(height), "") => format!(" (block {height} is damaged or missing)"),
            (Some(height), failure) => format!(" (block {height} is damaged or missing; {failure})"),
        };
        format!(
            "{causes}; list a node that serves the source's heights, or give a --trusted-header of the last height to audit"
        )
    }
}

/// Fails with a `ClientError` if the nodes do not serve a header that the search needs. Sets `anchor.mismatch_height`.
async fn find_network_block(
    client: &Client,
    source: &mut Source,
    last_height: Height,
    anchor: &mut Anchor,
) -> Result<Option<TrustedHeader>> {
    let stored_height = source.find_last_height()?.unwrap_or(0);
    let latest = read_with_halt_fallback(client, async || client.get_latest_header().await).await?;
    let max_height = anchor.gap_height.map_or(stored_height, |height| height - 1).min(latest.height);
    let (mut height, mut step) = (last_height.min(max_height), SEGMENT_HEIGHTS);
    let is_pruned = |error: ClientError| error.get_code() == Some(ErrorCode::HistoryUnavailable);
    while height < max_height && client.get_header(height).await.is_err_and(is_pruned) {
        (height, step) = (height.saturating_add(step).min(max_height), step.saturating_mul(2));
    }
    // A binary search would take a missing pack for the end of the branch.
    while height > 0 {
        let block = convert_header(&client.get_header(height).await?);
        if source.select_block(block)?.is_some() {
            return Ok(Some(block));
        }
        if source.read_header(height)?.is_some_and(|header| header.compute_hash() != block.block_hash) {
            anchor.mismatch_height = Some(height);
        }
        // That pack may hold the nodes' block, so a lower anchor would hide the damage.
        if let Source::Store(listing) = source
            && height <= last_height
            && let Some(damaged_height) = listing.find_damaged_pack(height)?
        {
            bail!("the audit FAILED at height {damaged_height}: the pack of this block is damaged");
        }
        height = (height - 1) / SEGMENT_HEIGHTS * SEGMENT_HEIGHTS;
    }
    Ok(None)
}
