//! The binary answer to a submission or a lookup. Its proofs save a verifying client two round trips.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use qledger_schema::{
    Absence, BlockAbsence, BlockProof, MAX_PROVED_BLOCKS, OtherReceipt, Outcome, Refusal, ResultProofs,
    SubmissionResult, encode_proofs,
};
use qledger_storage::{Ledger, LocatedReceipt, OrderOutcome};
use qledger_types::{CertifiedHeader, Height, OrderId, ReadProof};

use super::BinaryList;
use super::concealment::{certify_read, split_proof};
use crate::access::Owner;
use crate::context::Context;
use crate::error::{ApiResult, DEFAULT_RETRY_AFTER_MS};
use crate::lookup::Lookup;
use crate::member::Caller;

pub(super) fn convert_verdict(lookup: &Lookup, order_index: usize) -> Outcome {
    let body = lookup.bodies.get(order_index);
    match &lookup.verdicts[order_index] {
        &Ok(OrderOutcome::Executed(LocatedReceipt { height, index, ref receipt })) => {
            if body.is_some_and(|body| body.id != receipt.id) {
                Outcome::Duplicate { height, index, status: receipt.status }
            } else {
                Outcome::Executed { height, index, status: receipt.status }
            }
        }
        Ok(OrderOutcome::Open) if body.is_some() && !lookup.is_executable(order_index) => {
            Outcome::Refused(Refusal::TooOld)
        }
        Ok(OrderOutcome::Open) => Outcome::Pending,
        Ok(OrderOutcome::Absent { .. }) => Outcome::Expired,
        Ok(OrderOutcome::BeforeUpgrade) => Outcome::Refused(Refusal::BeforeUpgrade),
        Ok(OrderOutcome::Unknown | OrderOutcome::Unsearched) => Outcome::Unknown,
        Err(refusal) => Outcome::Refused(*refusal),
    }
}

pub(super) async fn build_response(
    context: &Context,
    caller: &Caller,
    ledger: Arc<Ledger>,
    lookup: Lookup,
    with_proof: bool,
) -> Response {
    let outcomes = (0..lookup.orders.len()).map(|index| convert_verdict(&lookup, index));
    let needs_retry =
        outcomes.clone().any(|outcome| matches!(outcome, Outcome::Refused(refusal) if refusal.is_retryable()));
    let retry_after = needs_retry.then_some([(RETRY_AFTER, DEFAULT_RETRY_AFTER_MS / 1000)]);
    let (mut results, mut encoded_proofs) = (Vec::from_iter(outcomes.map(SubmissionResult::from)), None);
    let lookup = Arc::new(Lookup { bodies: Vec::new(), groups: Vec::new(), ..lookup });
    // The results stand without proofs, so neither a full budget nor busy workers may turn them into an error.
    let held_bytes = size_of_val(&*results) + size_of_val(&*lookup.orders) + size_of_val(&*lookup.verdicts);
    if with_proof && let Ok(_reservation) = caller.member.resources.request_bytes.reserve_units(held_bytes) {
        let (owner, lookup) = (caller.get_owner(&ledger), Arc::clone(&lookup));
        let prove = move |ledger: &Ledger| prove_results(ledger, owner.as_ref(), &lookup);
        if let Ok((mut proofs, uncertified)) = context.read_history(&context.history_workers, ledger, prove).await {
            for (certified, proof) in uncertified {
                let Ok(certificate) = Box::pin(certify_read(context, &caller.member, proof)).await else { break };
                proofs.absences.push(BlockAbsence { certified, proof: Absence::Certified(certificate) });
            }
            encoded_proofs = Some(encode_proofs(&proofs));
        }
    }
    if with_proof && encoded_proofs.is_none() {
        // Without the search, such a result would say that nothing was paid (O8).
        for index in (0..results.len()).filter(|index| lookup.is_unchecked_cancel(*index)) {
            results[index] = Outcome::Unknown.into();
        }
    }
    let mut list = BinaryList::new(&context.chain_id, lookup.height, &results);
    list.0.extend(encoded_proofs.unwrap_or_default());
    (retry_after, list).into_response()
}

/// Adds `item` to the list of `height`, unless that would exceed [`MAX_PROVED_BLOCKS`] lists.
fn insert_bounded<T, L: Default + Extend<T>>(lists: &mut BTreeMap<Height, L>, height: Height, item: T) {
    if lists.len() < MAX_PROVED_BLOCKS || lists.contains_key(&height) {
        lists.entry(height).or_default().extend([item]);
    }
}

/// Omits a block that is pruned, unreadable or of rule version 1. The client then requests its proofs separately.
/// For `owner`, the proofs of absence are returned separately, because they need certificates.
fn prove_results(
    ledger: &Ledger,
    owner: Option<&Owner>,
    lookup: &Lookup,
) -> ApiResult<(ResultProofs, Vec<(CertifiedHeader, ReadProof)>)> {
    // O8 needs the search of the disk, but an unavailable archive must not withhold the proofs.
    let others = lookup
        .find_other_receipts(ledger, owner)
        .or_else(|_| lookup.find_other_receipts(ledger.get_local_ledger(), owner))?;
    let (mut receipts, mut absent) = (BTreeMap::<_, BTreeSet<u32>>::new(), BTreeMap::<_, Vec<OrderId>>::new());
    let mut remaining_others = others.iter().peekable();
    for (order_index, verdict) in lookup.verdicts.iter().enumerate() {
        match verdict {
            Ok(OrderOutcome::Executed(own)) => insert_bounded(&mut receipts, own.height, own.index),
            Ok(OrderOutcome::Absent { height }) => insert_bounded(&mut absent, *height, lookup.orders[order_index]),
            _ => {}
        }
        if let Some((_, other)) = remaining_others.next_if(|(index, _)| *index == order_index) {
            insert_bounded(&mut receipts, other.height, other.index);
        }
    }
    let prove_receipts = |(height, indexes): (Height, BTreeSet<u32>)| {
        let mut receipts = ledger.prove_receipts(height, &Vec::from_iter(indexes)).ok()??;
        owner.map(|owner| owner.conceal_multiproof(ledger, &mut receipts)).transpose().ok()?;
        Some(BlockProof { certified: read_header(ledger, height)?, receipts })
    };
    let prove_absence = |(height, orders): (Height, Vec<OrderId>)| {
        Some(BlockAbsence {
            proof: Absence::Proved(ledger.prove_absence(height, &orders).ok()??),
            certified: read_header(ledger, height)?,
        })
    };
    let locate_other = |&(order_index, LocatedReceipt { height, index, .. }): &(usize, _)| OtherReceipt {
        result_index: order_index as u32,
        height,
        index,
    };
    let uncertified = owner.map_or(Vec::new(), |_| split_absences(ledger, std::mem::take(&mut absent)));
    let proofs = ResultProofs {
        blocks: receipts.into_iter().filter_map(prove_receipts).collect(),
        absences: absent.into_iter().filter_map(prove_absence).collect(),
        other_receipts: others.iter().map(locate_other).collect(),
    };
    Ok((proofs, uncertified))
}

fn split_absences(ledger: &Ledger, absent: BTreeMap<Height, Vec<OrderId>>) -> Vec<(CertifiedHeader, ReadProof)> {
    let mut proofs = Vec::new();
    for (height, mut orders) in absent {
        let Some(certified) = read_header(ledger, height) else { continue };
        // Adjacent keys share leaves.
        orders.sort_by_cached_key(OrderId::compute_key);
        let write_set_digest = certified.certificate.value.result.write_set_digest;
        let build_proof = |orders: &[OrderId]| {
            let (proof, keys) = (ledger.prove_absence(height, orders).ok()??, orders.iter().map(OrderId::compute_key));
            Some(ReadProof::Absence { write_set_digest, proof, keys: keys.collect() })
        };
        let remaining_count = MAX_PROVED_BLOCKS - proofs.len();
        proofs.extend(split_proof(&orders, build_proof).take(remaining_count).map(|proof| (certified.clone(), proof)));
    }
    proofs
}

fn read_header(ledger: &Ledger, height: Height) -> Option<CertifiedHeader> {
    let summary = ledger.get_block_summary(height).ok()??;
    Some(CertifiedHeader { header: summary.block.header.clone(), certificate: summary.certificate })
}
