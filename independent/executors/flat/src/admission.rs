//! Decides which bodies execute: group recognition (V9, V37) and the skip conditions that do not depend on the
//! ledger (E7, V12, V17 step 1, V40 conditions 1 and 2).

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use std::ops::Range;

use zerocopy::IntoBytes;

use crate::array::PREFETCH_DISTANCE;
use crate::block::Block;
use crate::hashing::{Tag, hash_parts, truncate_digest};
use crate::layout::{Body, MAX_CLOCK_SKEW_MS, MAX_LIFETIME, RuleVersion};
use crate::transaction::{Kind, Metadata};
use crate::window::Window;

const UNITS_PER_BATCH: usize = 256;
/// The length of the part of a leg that `group_hash` covers.
const LEG_PREFIX_BYTES: usize = 88;

/// Returns whether `body` passes conditions 2 and 3 of E7, or 2 to 4 of V12.
#[inline]
pub fn is_within_lifetime(body: &Body, block: &Block, payments_after: u64) -> bool {
    let expiry_height = body.expiry_height.get();
    let Some(remaining_heights) = expiry_height.checked_sub(block.height) else { return false };
    if !body.is_unique() {
        return remaining_heights < MAX_LIFETIME;
    }
    let Some(unused_through) = expiry_height.checked_sub(body.lifetime.get().into()) else { return false };
    remaining_heights < block.settings.max_lifetime && (payments_after..block.height).contains(&unused_through)
}

/// Returns whether `body` passes condition 2 of V40.
#[inline]
fn is_within_time_range(body: &Body, block: &Block, floor_ms: u64) -> bool {
    (floor_ms..=block.time_ms.saturating_add(MAX_CLOCK_SKEW_MS)).contains(&body.get_created_ms())
}

/// The part of the state that admission reads.
pub enum Criteria<'a> {
    /// Rule versions 1 to 3. Admission appends to the replay window (E8), which needs a reserved slot for each body
    /// that is within its lifetime.
    Expiry {
        window: &'a mut Window,
        payments_after: u64,
    },
    CreationTime {
        floor_ms: u64,
    },
}

/// Yields batches of units. A unit is the index range of one group or of one other body.
pub struct Admission<'a> {
    pub block: &'a Block<'a>,
    pub metadata: &'a [Metadata],
    pub criteria: Criteria<'a>,
    pub next_index: usize,
}

impl Iterator for Admission<'_> {
    type Item = Vec<Range<usize>>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut units = Vec::with_capacity(UNITS_PER_BATCH);
        while units.len() < UNITS_PER_BATCH
            && let Some((body, metadata)) = self.get_transaction(self.next_index)
        {
            let start = self.next_index;
            if let Criteria::Expiry { window, .. } = &self.criteria
                && let Some((next_body, next_metadata)) = self.get_transaction(start.wrapping_add(PREFETCH_DISTANCE))
            {
                window.prefetch_hash(next_body.expiry_height.get(), &next_metadata.hash);
            }
            let (body_count, is_admitted) = match metadata.kind {
                None => (1, false),
                Some(Kind::Leg) => self.admit_group(start).unwrap_or((1, false)),
                Some(_) => (1, self.admit_body(body, metadata)),
            };
            self.next_index = start.saturating_add(body_count);
            if is_admitted {
                units.push(start..self.next_index);
            }
        }
        (!units.is_empty()).then_some(units)
    }
}

impl<'a> Admission<'a> {
    #[inline]
    fn get_transaction(&self, index: usize) -> Option<(&'a Body, &'a Metadata)> {
        self.block.bodies.get(index).zip(self.metadata.get(index))
    }

    #[inline]
    fn admit_body(&mut self, body: &Body, metadata: &Metadata) -> bool {
        match &mut self.criteria {
            Criteria::Expiry { window, payments_after } => {
                is_within_lifetime(body, self.block, *payments_after)
                    && window.insert_hash(body.expiry_height.get(), &metadata.hash)
            }
            Criteria::CreationTime { floor_ms } => is_within_time_range(body, self.block, *floor_ms),
        }
    }

    /// Returns the leg count and whether the legs were admitted, or `None` if no group starts at `start`.
    fn admit_group(&mut self, start: usize) -> Option<(usize, bool)> {
        let first_body = self.block.bodies.get(start)?;
        let first = first_body.get_leg_target();
        let indexes = start..start.checked_add(first.leg_count.get().into())?;
        let bodies = self.block.bodies.get(indexes.clone())?;
        let mut legs = bodies.iter().zip(self.metadata.get(indexes)?);
        let is_sequence = legs.clone().enumerate().all(|(index, (body, metadata))| {
            let leg = body.get_leg_target();
            metadata.kind == Some(Kind::Leg)
                && usize::from(leg.leg_index.get()) == index
                && (leg.leg_count, leg.group_hash) == (first.leg_count, first.group_hash)
                && (self.block.version < RuleVersion::Four
                    || (body.get_created_ms(), body.is_net()) == (first_body.get_created_ms(), first_body.is_net()))
        });
        let prefixes = bodies.iter().filter_map(|body| body.as_bytes().get(..LEG_PREFIX_BYTES));
        if !is_sequence || truncate_digest(&hash_parts(Tag::Group, prefixes)) != first.group_hash {
            return None;
        }
        let is_executable = legs.clone().all(|(body, metadata)| match &self.criteria {
            Criteria::Expiry { window, payments_after } => {
                is_within_lifetime(body, self.block, *payments_after)
                    && !window.contains_hash(body.expiry_height.get(), &metadata.hash)
            }
            Criteria::CreationTime { .. } => true,
        });
        // The legs differ in `leg_index`, so no insertion can make a later one fail.
        Some((bodies.len(), is_executable && legs.all(|(body, metadata)| self.admit_body(body, metadata))))
    }
}
