//! The derivation of a header and of the next registry (M1, M2).

use std::borrow::Cow;

use super::block_limit::{BurstPool, compute_block_limit};
use super::operations::RegistryUpdate;
use super::schedule::Schedule;
use crate::codec::{Codec, format_hex};
use crate::crypto::{Hash, hash_value, tag};
use crate::error::Result;
use crate::formats::*;
use crate::membership::HashedMembership;

const PROTOCOL_VERSION: u16 = 1;
const MAX_OPERATIONS: usize = 512;
const MAX_OPERATION_BYTES: usize = 512 << 10;

/// A block with its result, and the registry that it commits to.
pub struct Parent<'a> {
    pub id: BlockId,
    pub time_ms: u64,
    pub membership: &'a HashedMembership,
    pub progress: &'a Progress,
}

pub struct Derivation<'a> {
    pub header: Header,
    pub next_membership: Cow<'a, Membership>,
    pub next_progress: Progress,
}

impl Progress {
    /// M1.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let rule_version = genesis.rules.as_ref().map_or(1, |rules| rules.settings.version);
        Progress {
            lane_tips: vec![LaneTip::default(); genesis.validators.len()],
            penalties: vec![Penalty::default(); genesis.validators.len()],
            burst_usage: (genesis.version >= 3 || rule_version >= 4).then_some(0),
            ..Progress::default()
        }
    }
}

impl<'a> Parent<'a> {
    /// Derives the header of the child that has `body`, `round` and `time_ms`.
    pub fn derive_header(
        &self,
        chain_id: Hash,
        thread_count: usize,
        body: &Body,
        round: u32,
        time_ms: u64,
    ) -> Result<Derivation<'a>> {
        let membership = &self.membership.membership;
        let height = self.id.height.checked_add(1).ok_or_else(|| error!("the height overflows"))?;
        ensure!(time_ms > self.time_ms, "M2: time_ms {time_ms} does not exceed the parent's {}", self.time_ms);
        self.check_body_limits(body)?;
        ensure!(
            body.cut.is_empty() || membership.restart.is_none() || membership.get_rule_version() >= 4,
            "F13: the cut must be empty after a restart until rule version 4, but has {} lanes under version {}",
            body.cut.len(),
            membership.get_rule_version()
        );

        let progress = self.advance_lane_tips(&body.cut)?;
        let mut update =
            RegistryUpdate { chain_id, thread_count, height, membership: Cow::Borrowed(membership), progress };
        if body.operations.iter().any(|operation| !matches!(operation, Operation::Rejoin(_))) {
            update.membership.to_mut().epoch = membership.epoch.saturating_add(1);
        }
        for (index, operation) in body.operations.iter().enumerate() {
            if let Operation::Restart(approved) = operation {
                ensure!(
                    index == 0 && approved.manifest.base == self.id && body.cut.is_empty(),
                    "F5: a restart must be the first operation of its base's child, which has no batches"
                );
            }
            update.apply_operation(operation).map_err(|cause| error!("operation {index}: {cause}"))?;
        }
        let RegistryUpdate { membership: next_membership, progress: mut next_progress, .. } = update;

        next_progress.penalties =
            Schedule { membership, progress: self.progress, height }.compute_next_penalties(round)?;
        next_progress.penalties.resize(next_membership.validators.len(), Penalty::default());
        next_progress.lane_tips.resize(next_membership.validators.len(), LaneTip::default());
        next_progress.burst_usage = self.compute_next_burst_usage(body, &next_membership);
        let ancestors = (membership.get_rule_version() >= 4).then(|| {
            let empty = Accumulator { first_height: self.id.height, ..Accumulator::default() };
            let accumulator = next_progress.accumulator.get_or_insert(empty);
            accumulator.append_block(&self.id);
            accumulator.compute_ancestors()
        });

        let header = Header {
            version: PROTOCOL_VERSION,
            height,
            round,
            time_ms,
            parent_hash: self.id.value.block_hash,
            parent_result: self.id.value.result,
            body_hash: hash_value(tag::BODY, body),
            membership_epoch: membership.epoch,
            next_membership_hash: match &next_membership {
                Cow::Borrowed(_) => self.membership.hash,
                Cow::Owned(changed) => hash_value(tag::MEMBERSHIP, changed),
            },
            next_progress_hash: hash_value(tag::PROGRESS, &next_progress),
            incarnation: next_membership.get_incarnation(),
            ancestors,
        };
        Ok(Derivation { header, next_membership, next_progress })
    }

    pub fn compute_block_limit(&self, body: &Body) -> u64 {
        compute_block_limit(&self.membership.membership, self.progress.burst_usage, body.transaction_count.is_some())
    }

    fn check_body_limits(&self, body: &Body) -> Result<()> {
        ensure!(
            body.operations.len() <= MAX_OPERATIONS && body.operations.to_bytes().len() <= MAX_OPERATION_BYTES,
            "M2: the block has over {MAX_OPERATIONS} operations, or over {MAX_OPERATION_BYTES} bytes of them"
        );
        if let Some(count) = body.transaction_count {
            ensure!(self.progress.burst_usage.is_some(), "M2: a transaction_count needs consensus version 2");
            let limit = self.compute_block_limit(body);
            ensure!(u64::from(count) <= limit, "M2: transaction_count {count} exceeds the block limit {limit}");
        }
        Ok(())
    }

    fn advance_lane_tips(&self, cut: &[(u16, LaneTip)]) -> Result<Progress> {
        ensure!(cut.is_sorted_by(|left, right| left.0 < right.0), "M2: the cut's lanes do not ascend strictly");
        let mut progress = self.progress.clone();
        for &(lane, tip) in cut {
            self.membership.membership.get_active_validator(lane)?;
            let finalized =
                progress.lane_tips.get_mut(usize::from(lane)).ok_or_else(|| error!("lane {lane} has no tip"))?;
            ensure!(
                tip.sequence > finalized.sequence,
                "M2: the cut does not advance lane {lane} beyond {}",
                finalized.sequence
            );
            *finalized = tip;
        }
        Ok(progress)
    }

    fn compute_next_burst_usage(&self, body: &Body, next_membership: &Membership) -> Option<u64> {
        if let Some(usage) = self.progress.burst_usage {
            let pool = BurstPool::from_membership(&self.membership.membership);
            return Some(pool.compute_next_usage(usage, body.transaction_count));
        }
        let is_upgrade = |operation: &Operation| {
            matches!(operation, Operation::Change(Change { action: Action::UpgradeConsensus, .. }, _))
        };
        (next_membership.get_rule_version() >= 4 || body.operations.iter().any(is_upgrade))
            .then(|| BurstPool::from_membership(next_membership).capacity)
    }
}

/// Succeeds if the headers are equal, and otherwise names the fields that differ.
pub fn compare_headers(actual: &Header, derived: &Header) -> Result<()> {
    let mut differences = Vec::new();
    macro_rules! compare_fields {
        ($($field:ident),*) => {$(
            if actual.$field != derived.$field {
                let (actual, derived) = (format_hex(&actual.$field), format_hex(&derived.$field));
                differences.push(format!("{} is encoded as {actual}, expected {derived}", stringify!($field)));
            }
        )*};
    }
    if actual != derived {
        compare_fields!(version, height, parent_hash, parent_result, body_hash, membership_epoch);
        compare_fields!(next_membership_hash, next_progress_hash, incarnation, ancestors);
        return Err(error!(
            "C6: the header of height {} is not the derived one: {}",
            actual.height,
            differences.join("; ")
        ));
    }
    Ok(())
}
