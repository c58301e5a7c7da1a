//! Proves a block of the store that no hash links to the ledger, because the store lacks the blocks above it (AR14).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::Result;
use qledger_storage::Ledger;
use qledger_types::{Height, Value};

use crate::listing::ArchiveListing;
use crate::volume_check::{Certification, SignatureCheck, is_block_of_value};

/// The certificates whose voters one search collects.
const MAX_CERTIFICATES: usize = 256;

/// The highest of the store's blocks in `heights` that its certificate, or the votes for its descendants, prove.
pub fn find_proved_value(
    listing: &mut ArchiveListing,
    ledger: &Ledger,
    check: &SignatureCheck,
    heights: RangeInclusive<Height>,
) -> Result<Option<(Height, Value)>> {
    let last_height = listing.find_last_height_up_to(*heights.end())?.unwrap_or(0);
    // The ledger knows the hash of a gap's last block, which no certificate overrides.
    if !(*heights.start()..*heights.end()).contains(&last_height) || listing.has_conflict(last_height)? {
        return Ok(None);
    }
    let (current, own_key) = (&ledger.get_head().tip.registry.membership, ledger.get_node_key());
    let (mut voter_stakes, mut expected_value) = (BTreeMap::new(), None);
    for height in (*heights.start()..=last_height).rev().take(MAX_CERTIFICATES) {
        // An honest validator votes only for a child of a finalized block.
        if 3 * voter_stakes.values().sum::<u128>() >= u128::from(current.sum_stake())
            || own_key.is_some_and(|key| voter_stakes.contains_key(&key))
        {
            return Ok(expected_value.map(|value| (height, value)));
        }
        let block = listing.find_copy(height, |block| {
            let value = expected_value.unwrap_or(block.finalized.certificate.value);
            Ok(is_block_of_value(&block.finalized, height, value) && check(ledger, block)? != Certification::Invalid)
        })?;
        let Some(block) = block else { break };
        let (header, certificate) = (&block.finalized.block.header, &block.finalized.certificate);
        match check(ledger, &block)? {
            Certification::Conclusive => return Ok(Some((height, certificate.value))),
            Certification::FormerKeys => {}
            Certification::Ambiguous | Certification::Invalid => break,
        }
        let Some(membership) = ledger.read_membership(header.membership_epoch)? else { break };
        voter_stakes.extend(certificate.endorsements.iter().filter_map(|endorsement| {
            let key = membership.get_active(endorsement.validator)?.key;
            Some((key, u128::from(current.get_active(current.find_by_key(&key)?)?.stake)))
        }));
        expected_value = Some(Value { block_hash: header.parent_hash, result: header.parent_result });
    }
    Ok(None)
}
