//! The conditions for skipping a body that do not depend on a window or an account (E7, V9, V12, V28, V37, V40).

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::body::Body;
use crate::hashing::{Tag, start_hash, truncate_digest};
use crate::ledger_view::Block;
use crate::records::{MAX_CLOCK_SKEW_MS, MAX_LIFETIME, RuleVersion};

/// Returns whether a well-formed `body` passes E7.2, E7.3 and V28, or V12.2 to V12.4 if it is unique, or V40.1 and
/// V40.2. `window_floor` is `payments_after`, or `floor_ms` under rule version 4.
#[inline]
pub fn is_eligible(body: &Body, block: &Block, window_floor: u64) -> bool {
    match (block.version == RuleVersion::Four, body.get_created_ms()) {
        (true, Some(created_ms)) => {
            created_ms >= window_floor && created_ms.saturating_sub(block.time_ms) <= MAX_CLOCK_SKEW_MS
        }
        (false, None) => is_within_lifetime(body, block, window_floor),
        _ => false,
    }
}

#[inline]
fn is_within_lifetime(body: &Body, block: &Block, payments_after: u64) -> bool {
    let expiry_height = body.expiry_height.get();
    let expires_within = |lifetime| expiry_height.checked_sub(block.height).is_some_and(|distance| distance < lifetime);
    if !body.is_unique() {
        return expires_within(MAX_LIFETIME) && (block.version < RuleVersion::Three || body.reference == [0; 16]);
    }
    let unused_through = expiry_height.checked_sub(body.lifetime.get().into());
    block.version >= RuleVersion::Two
        && expires_within(block.settings.max_lifetime)
        && unused_through.is_some_and(|height| (payments_after..block.height).contains(&height))
}

/// Returns the group that starts at the first of `bodies` (V9, V37).
pub fn find_group(bodies: &[Body]) -> Option<&[Body]> {
    let first_leg = bodies.first()?.decode_action()?.get_leg()?;
    let group = bodies.get(..first_leg.leg_count.get().into())?;
    let mut context = start_hash(Tag::Group);
    for (leg_index, body) in group.iter().enumerate() {
        let leg = body.decode_action()?.get_leg()?;
        if usize::from(leg.leg_index.get()) != leg_index
            || leg.leg_count.get() != first_leg.leg_count.get()
            || leg.group_hash != first_leg.group_hash
            || body.get_created_ms() != group.first()?.get_created_ms()
            || body.is_net_leg() != group.first()?.is_net_leg()
        {
            return None;
        }
        context.update(bytemuck::bytes_of(body).first_chunk::<88>()?);
    }
    (truncate_digest(context.finish()) == first_leg.group_hash).then_some(group)
}
