//! Packs the unsigned transactions of one or several calls into bulks, and signs them (K16, K24).

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use qledger_schema::ErrorCode;
use qledger_types::{AccountId, Hash, SigningKey, sign_bulk};

use crate::evidence::build_unknown;
use crate::payment::build_config_error;
use crate::submit::build_detail;
use crate::tracker::{SignedRow, Tracker};
use crate::{Client, ClientError, TransactionOutcome};

/// A node refuses a bulk whole, so a refusal must not concern many rows.
/// The payments of one call that have one key share a bulk up to this count, so a block executes them together.
pub const BULK_SIZE: usize = 512;
/// A node paces requests with 64 transactions per signature (D1, D3), which must not delay single calls.
const MAX_SHARED_BULK_SIZE: usize = 63;
/// A refused bulk of several calls is divided into this many, so that one invalid call costs few signatures.
const DIVISION_FACTOR: usize = 8;
/// Up to this many signatures and rows take less time than waking another thread.
const MAX_INLINE_SIGNATURES: usize = 8;
const MAX_INLINE_ROWS: usize = 128;

/// Which transactions of one key may share a signature.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum BulkScope {
    /// Those of up to this many calls.
    Calls(usize),
    /// Those of one call with one sender, kind and second, so that a refusal concerns all of them.
    Division(AccountId, u8, u64),
}

impl BulkScope {
    pub const ANY: Self = Self::Calls(usize::MAX);

    fn from_division(tracker: &Tracker) -> Self {
        Self::Division(tracker.order.from, tracker.body.kind, tracker.order.get_second())
    }

    fn get_max_call_count(self) -> usize {
        if let Self::Calls(call_count) = self { call_count } else { 1 }
    }
}

/// Signs a transaction when its request starts.
#[derive(Clone)]
pub(crate) struct Signer {
    pub key: Arc<dyn SigningKey>,
    pub scope: BulkScope,
}

#[derive(Default)]
struct Bulk {
    trackers: Vec<Arc<Tracker>>,
    call_count: usize,
}

impl Bulk {
    fn sign_rows(&self, chain_id: &Hash) {
        let Self { trackers, call_count } = self;
        let (first_division, is_shared) = (BulkScope::from_division(&trackers[0]), *call_count > 1);
        let is_divisible = trackers.iter().any(|tracker| BulkScope::from_division(tracker) != first_division);
        let bodies = Vec::from_iter(trackers.iter().map(|tracker| tracker.body));
        let result = sign_bulk(chain_id, &trackers[0].get_signer().key, &bodies);
        for (index, tracker) in trackers.iter().enumerate() {
            let retry_scope = match is_shared {
                true => Some(BulkScope::Calls(call_count.div_ceil(DIVISION_FACTOR))),
                false => is_divisible.then(|| BulkScope::from_division(tracker)),
            };
            let signature = result.as_ref().ok().map(|transactions| transactions[index].signature);
            tracker.signed_row.get_or_init(|| SignedRow { signature, is_single: trackers.len() == 1, retry_scope });
            if let Err(error) = &result {
                // The key that failed may be another call's instance.
                tracker.progress.lock().evidence = Some(match is_shared {
                    true => {
                        Err(Box::new(TransactionOutcome::Refused(build_detail(ErrorCode::InvalidSignature, error))))
                    }
                    false => build_unknown(build_config_error(error)),
                });
                tracker.closed.notify_one();
            }
        }
    }
}

/// `calls` holds the unsigned trackers of each call, sorted by key and scope. One call's rows of a group stay together.
fn pack_bulks(calls: Vec<Vec<Arc<Tracker>>>) -> Vec<Bulk> {
    let get_group = |tracker: &Arc<Tracker>| (tracker.body.key, tracker.get_signer().scope);
    let (mut bulks, mut open_bulks, mut order_keys) = (Vec::<Bulk>::new(), BTreeMap::new(), HashSet::new());
    for trackers in calls {
        let groups = trackers.chunk_by(|left, right| get_group(left) == get_group(right));
        for rows in groups.flat_map(|rows| rows.chunks(BULK_SIZE)) {
            let Signer { key, scope } = rows[0].get_signer();
            let max_row_count = if key.may_block() { BULK_SIZE } else { MAX_SHARED_BULK_SIZE };
            // The bodies of a bulk must be distinct, and two calls can have the same order.
            let new_key_count = (rows.iter().map(|row| row.order))
                .filter(|order| order_keys.insert((order.from, order.reference, order.get_second())))
                .count();
            let mut own_index = bulks.len();
            let open_index = match new_key_count == rows.len() {
                true => open_bulks.entry(get_group(&rows[0])).or_insert(own_index),
                false => &mut own_index,
            };
            let has_capacity = |bulk: &Bulk| {
                bulk.call_count < scope.get_max_call_count() && bulk.trackers.len() + rows.len() <= max_row_count
            };
            if !bulks.get(*open_index).is_some_and(has_capacity) {
                *open_index = bulks.len();
                bulks.push(Bulk::default());
            }
            bulks[*open_index].trackers.extend_from_slice(rows);
            bulks[*open_index].call_count += 1;
        }
    }
    bulks
}

impl Client {
    /// Signs the unsigned trackers of `calls`. Returns all trackers that have a signature, unit by unit.
    pub(crate) async fn sign_trackers(&self, calls: Vec<Vec<Arc<Tracker>>>) -> Result<Vec<Arc<Tracker>>, ClientError> {
        let (signed, unsigned): (Vec<Vec<_>>, Vec<_>) = (calls.into_iter())
            .map(|trackers| trackers.into_iter().partition(|tracker| tracker.signed_row.get().is_some()))
            .unzip();
        let (chain_id, bulks) = (self.get_chain_id(), pack_bulks(unsigned));
        let is_quick = bulks.len() <= MAX_INLINE_SIGNATURES
            && bulks.iter().map(|bulk| bulk.trackers.len()).sum::<usize>() <= MAX_INLINE_ROWS
            && !bulks.iter().any(|bulk| bulk.trackers[0].get_signer().key.may_block());
        let sign_bulks = move || {
            bulks.iter().for_each(|bulk| bulk.sign_rows(&chain_id));
            let trackers = signed.into_iter().chain(bulks.into_iter().map(|bulk| bulk.trackers)).flatten();
            trackers.filter(|tracker| tracker.get_signed_row().signature.is_some()).collect()
        };
        match is_quick {
            true => Ok(sign_bulks()),
            false => tokio::task::spawn_blocking(sign_bulks).await.map_err(build_config_error),
        }
    }
}
