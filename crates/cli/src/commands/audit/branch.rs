//! Selects the network's branch in a store that has two. The audit still confirms its last block.

use anyhow::{Result, bail, ensure};
use qledger_archive::{ArchiveListing, Branch};
use qledger_client::ClientError;
use qledger_storage::SEGMENT_HEIGHTS;
use qledger_types::{Genesis, Height};

use super::Arguments;
use super::source::Source;
use crate::connection::run_async;
use crate::output::print_progress;
use crate::trust::build_stateless_client;

/// Returns the last height to audit, at most `last_height`, and its branch. `None` if the store has only one block there,
/// or neither the listed nodes nor the trusted header select a branch.
pub fn select_branch(
    arguments: &Arguments,
    genesis: &Genesis,
    source: &mut Source,
    last_height: Height,
) -> Result<Option<(Height, Branch)>> {
    let Source::Store(listing) = source else { return Ok(None) };
    let (mut found, header_error) = match run_async(find_network_branch(arguments, genesis, listing, last_height)) {
        Ok(found) => (found, None),
        Err(error) => (None, Some(error.downcast::<ClientError>()?)),
    };
    let mut witness = "the listed nodes'";
    if found.is_none() {
        (found, witness) = (find_shorter_trusted_branch(arguments, listing)?, "the trusted header's");
    }
    if let (None, Some(error)) = (&found, header_error)
        && let Some(height) = find_undecided_height(arguments, listing, last_height)?
    {
        bail!(
            "the store has two histories at height {height}, and the listed nodes select neither ({error}); \
             list a node that serves the archived heights, or give a --trusted-header of the last height to audit"
        );
    }
    let Some((height, branch)) = found else { return Ok(None) };
    if !listing.has_conflict(height)? {
        return Ok(None);
    }
    ensure!(
        arguments.to_height.is_none_or(|to_height| to_height <= height),
        "the store has {witness} history up to height {height}, expected --to-height {last_height}"
    );
    print_progress!("the store has two histories at height {height}; auditing {witness}");
    Ok(Some((height.min(last_height), branch)))
}

/// The last block, at most `last_height`, that ends a segment and is the listed nodes'. `None` also if no node answers.
/// Fails with a `ClientError` if they answer, but do not serve a header.
async fn find_network_branch(
    arguments: &Arguments,
    genesis: &Genesis,
    listing: &mut ArchiveListing,
    last_height: Height,
) -> Result<Option<(Height, Branch)>> {
    let Ok(client) = build_stateless_client(&arguments.network, genesis) else { return Ok(None) };
    let stored_height = listing.find_last_height()?.unwrap_or(0);
    let Ok(latest) = client.get_latest_header().await else { return Ok(None) };
    let segment_count = last_height.min(stored_height).min(latest.height).div_ceil(SEGMENT_HEIGHTS);
    // A binary search would take a missing or damaged pack for the end of the branch.
    let heights = (1..=segment_count).rev().map(|segment| segment.saturating_mul(SEGMENT_HEIGHTS).min(last_height));
    for height in heights.filter(|height| *height <= latest.height) {
        let header = client.get_header(height).await?;
        if let Some(branch) = listing.find_branch(height, header.block_hash)? {
            return Ok(Some((height, branch)));
        }
    }
    Ok(None)
}

/// A requested height at which the store has two blocks, unless the trusted header is at a stored height above the fork.
fn find_undecided_height(
    arguments: &Arguments,
    listing: &mut ArchiveListing,
    last_height: Height,
) -> Result<Option<Height>> {
    let stored_height = listing.find_last_height()?.unwrap_or(0);
    let trusted = arguments.network.trusted_header.filter(|trusted| (1..=stored_height).contains(&trusted.height));
    let last_height = last_height.min(stored_height);
    for segment in arguments.from_height.div_ceil(SEGMENT_HEIGHTS)..=last_height.div_ceil(SEGMENT_HEIGHTS) {
        let height = segment.saturating_mul(SEGMENT_HEIGHTS).min(last_height);
        if listing.has_conflict(height)? {
            return Ok(match trusted {
                Some(trusted) if trusted.height >= height || listing.has_conflict(trusted.height)? => None,
                _ => Some(height),
            });
        }
    }
    Ok(None)
}

/// The trusted header's block, if the store has it and its last block descends from another one.
fn find_shorter_trusted_branch(
    arguments: &Arguments,
    listing: &mut ArchiveListing,
) -> Result<Option<(Height, Branch)>> {
    let Some(trusted) = arguments.network.trusted_header.filter(|trusted| trusted.height > 0) else { return Ok(None) };
    if !listing.has_conflict(trusted.height)? || !listing.trace_longest_branch(trusted.height)? {
        return Ok(None);
    }
    let longest = listing.read_block(trusted.height)?;
    if longest.is_none_or(|(finalized, _)| finalized.block.header.compute_hash() == trusted.block_hash) {
        return Ok(None);
    }
    Ok(listing.find_branch(trusted.height, trusted.block_hash)?.map(|branch| (trusted.height, branch)))
}
