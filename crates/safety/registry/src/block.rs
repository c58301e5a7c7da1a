//! Builds and checks the part of a block that does not depend on its batches (C6).

use std::sync::Arc;

use qledger_quorum::verify_restart;
use qledger_types::{
    Accumulator, Block, BlockId, Body, ChainTip, ChangeAction, ExecutionResult, Header, LaneTip, MAX_BLOCK_OPERATIONS,
    ORDER_RULE_VERSION, Operation, PROTOCOL_VERSION, Penalty, Progress, Registry, Round, SignatureVerifier,
    ValidatorId, encode,
};

use crate::excuses::update_excuses;
use crate::schedule::update_penalties;
use crate::{OperationError, record_operation};

/// Leaves room in one message for the block's cut and a certificate, at the validator limit.
pub const MAX_OPERATION_BYTES: usize = 512 << 10;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("time_ms {time_ms} does not exceed the parent's {parent_time_ms}")]
    Time { time_ms: u64, parent_time_ms: u64 },
    #[error("the cut is not in strictly ascending lane order")]
    CutOrder,
    #[error("the cut of lane {0} names no active validator or does not advance the lane")]
    Cut(ValidatorId),
    #[error("transaction_count {0} exceeds the block limit, or precedes consensus version 2")]
    TransactionCount(u32),
    #[error("the block holds over {MAX_BLOCK_OPERATIONS} operations or {MAX_OPERATION_BYTES} bytes of them")]
    OperationLimit,
    #[error("operation {index} is invalid: {error}")]
    Operation { index: usize, error: OperationError },
    #[error("the header is not the one that its parent, round, time and body determine")]
    Header,
    #[error("the block after the base of an adopted restart manifest lacks that manifest")]
    MissingRestart,
    #[error("the block has a cut, expected no batches in a restart's first block, or after it before rule version 4")]
    RestartCut,
}

/// F13: before rule version 4 no floor can void the earlier orders, so after a restart none executes until that version.
pub fn excludes_batches(membership: &qledger_types::Membership) -> bool {
    membership.restart.is_some() && membership.get_rule_version() < ORDER_RULE_VERSION
}

/// Returns the header for `body` on top of `parent`, and the registry of the following height.
pub fn build_header(
    parent: &ChainTip,
    verifier: &dyn SignatureVerifier,
    round: Round,
    time_ms: u64,
    body: &Body,
) -> Result<(Header, Registry), BlockError> {
    if time_ms <= parent.time_ms {
        return Err(BlockError::Time { time_ms, parent_time_ms: parent.time_ms });
    }
    if !body.cut.is_sorted_by(|left, right| left.lane < right.lane) {
        return Err(BlockError::CutOrder);
    }
    if body.operations.len() > MAX_BLOCK_OPERATIONS || encode(&body.operations).len() > MAX_OPERATION_BYTES {
        return Err(BlockError::OperationLimit);
    }
    let (height, registry) = (parent.height.saturating_add(1), &parent.registry);
    if let Some(count) = body.transaction_count
        && (!registry.has_consensus_version_2() || u64::from(count) > registry.get_block_limit())
    {
        return Err(BlockError::TransactionCount(count));
    }
    let mut lane_tips = registry.progress.lane_tips.clone();
    for cut in &body.cut {
        let tip = lane_tips.get_mut(usize::from(cut.lane));
        let tip =
            tip.filter(|tip| registry.membership.get_active(cut.lane).is_some() && tip.sequence < cut.tip.sequence);
        *tip.ok_or(BlockError::Cut(cut.lane))? = cut.tip;
    }

    let mut membership = Arc::clone(&registry.membership);
    let mut excused_heights = registry.progress.excused_heights.clone();
    let mut staged = registry.progress.staged.clone();
    if !body.operations.is_empty() {
        let next = Arc::make_mut(&mut membership);
        next.epoch = next.epoch.saturating_add(body.changes_membership().into());
        for (index, operation) in body.operations.iter().enumerate() {
            match operation {
                Operation::Restart(restart) if index == 0 && restart.manifest.base == BlockId::from(parent) => {
                    let verdict = verify_restart(next, verifier, restart).map_err(OperationError::from);
                    verdict.map(|()| next.restart = Some(restart.clone()))
                }
                _ => update_excuses(&mut excused_heights, next, height, operation)
                    .and_then(|()| record_operation(next, &mut staged, parent, verifier, operation)),
            }
            .map_err(|error| BlockError::Operation { index, error })?;
        }
    }
    if membership.get_restart_height() == height && !body.records_restart() {
        return Err(BlockError::MissingRestart);
    }
    // Bodies execute before the floor rises (V39), so this block's could be orders that the restart must void (F13).
    if (body.records_restart() || excludes_batches(&registry.membership)) && !body.cut.is_empty() {
        return Err(BlockError::RestartCut);
    }
    let mut penalties = update_penalties(registry, height, round);
    lane_tips.resize(membership.validators.len(), LaneTip::EMPTY);
    penalties.resize(membership.validators.len(), Penalty::default());
    let has_upgrade = membership.get_rule_version() >= ORDER_RULE_VERSION || body.operations.iter().any(|operation| {
        matches!(operation, Operation::Change(approved) if approved.change.action == ChangeAction::UpgradeConsensus)
    });
    // After an upgrade the pool starts empty, because the earlier blocks may have filled the windows.
    let burst_usage =
        registry.compute_burst_usage(body.transaction_count).or(has_upgrade.then(|| membership.get_burst_capacity()));
    let progress =
        Progress { lane_tips, penalties, burst_usage, excused_heights, ancestors: parent.build_accumulator(), staged };

    let header = Header {
        version: PROTOCOL_VERSION,
        height,
        round,
        time_ms,
        parent_hash: parent.block_hash,
        parent_result: parent.result,
        body_hash: body.compute_hash(),
        membership_epoch: registry.membership.epoch,
        next_membership_hash: membership.compute_hash(),
        next_progress_hash: progress.compute_hash(),
        incarnation: membership.get_incarnation(),
        ancestors: progress.ancestors.as_ref().map(Accumulator::compute_root),
    };
    Ok((header, Registry { membership, progress }))
}

/// Checks `block` on top of `parent`, and returns the registry of the following height.
pub fn check_block(parent: &ChainTip, verifier: &dyn SignatureVerifier, block: &Block) -> Result<Registry, BlockError> {
    let (header, registry) = build_header(parent, verifier, block.header.round, block.header.time_ms, &block.body)?;
    if header == block.header { Ok(registry) } else { Err(BlockError::Header) }
}

/// The tip after `header` was finalized with `result`. `registry` comes from [`check_block`].
pub fn build_tip(header: &Header, result: ExecutionResult, registry: Registry) -> ChainTip {
    ChainTip { height: header.height, block_hash: header.compute_hash(), time_ms: header.time_ms, result, registry }
}
