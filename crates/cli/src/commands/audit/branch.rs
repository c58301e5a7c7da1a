//! Selects the network's branch in a store that has two. The audit still confirms its last block.

use anyhow::{Result, ensure};
use qledger_archive::{ArchiveListing, Branch};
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
    // A client's connections end with the runtime of `run_async`.
    let fetch_block_hash = |height| {
        run_async(async {
            let client = build_stateless_client(&arguments.network, genesis)?;
            let is_final = client.get_latest_header().await?.height >= height;
            Ok(if is_final { Some(client.get_header(height).await.map(|header| header.block_hash)) } else { None })
        })
    };
    // A binary search for the last segment that ends with the nodes' block. That is usually the store's last one.
    let mut segment = last_height.div_ceil(SEGMENT_HEIGHTS);
    let (mut segments, mut found, mut witness) = (1..segment + 1, None, "the listed nodes'");
    while !segments.is_empty() {
        let height = segment.saturating_mul(SEGMENT_HEIGHTS).min(last_height);
        let Ok(block_hash) = fetch_block_hash(height) else { break };
        match block_hash {
            Some(Ok(hash)) => match listing.find_branch(height, hash)? {
                Some(branch) => (segments.start, found) = (segment + 1, Some((height, branch))),
                // The store may start, or have a gap, below the audited heights.
                None if height < arguments.from_height && listing.read_block(height)?.is_none() => {
                    segments.start = segment + 1;
                }
                None => segments.end = segment,
            },
            // The nodes have pruned that height, and thus every lower one.
            Some(Err(_)) => segments.start = segment + 1,
            None => segments.end = segment,
        }
        segment = segments.start.midpoint(segments.end);
    }
    if found.is_none() {
        (found, witness) = (find_shorter_trusted_branch(arguments, listing)?, "the trusted header's");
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
