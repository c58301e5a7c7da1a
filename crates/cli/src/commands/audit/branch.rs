//! Finds an audit's anchor: a block of the source that the listed nodes or the trusted header prove (AR10).

use anyhow::{Result, bail};
use qledger_client::{Client, ClientError};
use qledger_storage::SEGMENT_HEIGHTS;
use qledger_types::{Genesis, Height, TrustedHeader};

use super::source::Source;
use crate::connection::{NetworkArguments, run_async};
use crate::trust::{build_stateless_client, convert_header, is_pruned, read_with_halt_fallback};

#[derive(Default)]
pub struct Anchor {
    /// The trusted header, if the source has its block.
    pub trusted_block: Option<TrustedHeader>,
    /// A block of the source that the listed nodes serve.
    pub node_block: Option<TrustedHeader>,
    /// Why the listed nodes prove no later block.
    node_failure: String,
    /// Whether a search has verified a header of the listed nodes.
    pub has_node_header: bool,
    /// Whether the last search got each header that it needed, unless the nodes had pruned it.
    pub is_search_complete: bool,
    /// A height above the audited ones whose block the source lacks, so that no later block can be the anchor.
    pub gap_height: Option<Height>,
    /// The lowest known height at which the source has a block, but not that of the listed nodes.
    pub mismatch_height: Option<Height>,
    /// Whether a search starts at the highest possible height, instead of the last audited one.
    starts_at_max_height: bool,
}

impl Anchor {
    pub fn from_trusted_header(trusted: Option<TrustedHeader>, source: &mut Source) -> Result<Self> {
        let trusted_block = match trusted.filter(|trusted| trusted.height > 0) {
            Some(trusted) => source.select_block(trusted)?.and(Some(trusted)),
            None => None,
        };
        Ok(Self { trusted_block, ..Self::default() })
    }

    pub fn from_source_end(gap_height: Option<Height>) -> Self {
        Self { gap_height, starts_at_max_height: true, ..Self::default() }
    }

    /// The higher one of the two proved blocks.
    pub fn get_block(&self) -> Option<TrustedHeader> {
        self.node_block.into_iter().chain(self.trusted_block).max_by_key(|block| block.height)
    }

    pub fn get_height(&self) -> Height {
        self.get_block().map_or(0, |block| block.height)
    }

    /// Looks for a block of the listed nodes, unless `node_block` has already reached `last_height`.
    pub fn query_nodes(
        &mut self,
        network: &NetworkArguments,
        genesis: &Genesis,
        source: &mut Source,
        last_height: Height,
    ) -> Result<()> {
        if self.node_block.is_some_and(|block| block.height >= last_height) {
            return Ok(());
        }
        (self.is_search_complete, self.node_failure) = match build_stateless_client(network, genesis) {
            Err(error) => (false, format!("{error:#}")),
            Ok(client) => {
                let result = run_async(find_network_block(&client, source, last_height, self));
                self.has_node_header |= client.get_verified_height() > 0;
                match result {
                    Ok(block) => {
                        self.node_block = block.or(self.node_block);
                        (true, "no later block of the source is theirs".into())
                    }
                    Err(error) => {
                        error.downcast::<ClientError>().map(|error| (is_pruned(&error), error.to_string()))?
                    }
                }
            }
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
    let latest = read_with_halt_fallback(client, async |client| client.get_latest_header().await).await?;
    let max_height = anchor.gap_height.map_or(stored_height, |height| height - 1).min(latest.height);
    let start_height = if anchor.starts_at_max_height { max_height } else { last_height.min(max_height) };
    let (mut height, mut step) = (start_height, SEGMENT_HEIGHTS);
    while height < max_height
        && let Err(error) = client.get_header(height).await
    {
        // If a listed node is stopped, each pruned height costs a timeout.
        let next_height = if is_pruned(&error) { height.saturating_add(step) } else { max_height };
        (height, step) = (next_height.min(max_height), step.saturating_mul(2));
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
