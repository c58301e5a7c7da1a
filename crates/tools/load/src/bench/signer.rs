//! Signs rows shortly before they are due: early enough to keep the schedule, and late enough to bound the memory.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, ensure};
use qledger_types::{
    Action, OrderId, PublicKey, Reference, Signature, SigningKey, Transaction, TransactionBody, sign_bulk,
};
use rayon::prelude::*;
use tokio::sync::mpsc;

use super::transfer::UNKNOWN_ID;
use super::{Run, Transfer, TransferResult};
use crate::keys::sign_assigned_bodies;
use crate::trace::TraceRow;

const SIGNING_LEAD_US: u64 = 500_000;
const SLICE_DURATION_US: u64 = 50_000;
const MAX_SLICE_ROWS: usize = 1 << 15;
const SLICE_QUEUE_LENGTH: usize = 16;
const ROWS_PER_TASK: usize = 512;

/// A UUIDv7 whose random part is the run's id and the row, so a receipt leads to its transfer without a lookup table.
fn build_reference(run_id: [u8; 5], row: usize, created_ms: u64) -> Reference {
    let row: [u8; 5] = *(row as u64).to_be_bytes().last_chunk().expect("a u64 has 8 bytes");
    qledger_client::build_reference(created_ms, zerocopy::transmute!([run_id, row]))
}

/// Returns `None` for a reference of another run.
pub fn parse_reference(run_id: [u8; 5], reference: Reference) -> Option<usize> {
    let row = (u128::from_be_bytes(reference.0) % (1 << 40)) as usize;
    (build_reference(run_id, row, qledger_client::get_reference_time(reference)?) == reference).then_some(row)
}

/// The rows of 50 ms, in the parts that the signing tasks returned.
pub type Slice = std::iter::Peekable<std::iter::Flatten<std::vec::IntoIter<Vec<Transfer>>>>;
type Slices = mpsc::Receiver<Slice>;

/// The channel closes after the last row. A retry's `transaction` and `id` are left for the dispatcher to copy.
pub fn start_signer(
    run: Arc<Run>,
    rows: impl Iterator<Item = TraceRow> + Send + 'static,
) -> Result<(Slices, JoinHandle<Result<()>>)> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(run.options.thread_count).build()?;
    let (sender, receiver) = mpsc::channel(SLICE_QUEUE_LENGTH);
    let thread = std::thread::Builder::new().name("bench-signer".into()).spawn(move || {
        let (mut rows, bulk_size) = (rows.enumerate().peekable(), run.options.bulk_size);
        while let Some(first_offset_us) = rows.peek().map(|(_, row)| row.offset_us) {
            while run.get_elapsed_us() + SIGNING_LEAD_US < first_offset_us && !sender.is_closed() {
                std::thread::sleep(Duration::from_micros(SLICE_DURATION_US));
            }
            let slice: Vec<_> =
                std::iter::from_fn(|| rows.next_if(|(_, row)| row.offset_us < first_offset_us + SLICE_DURATION_US))
                    .take(MAX_SLICE_ROWS.next_multiple_of(bulk_size))
                    .collect();
            for (index, row) in &slice {
                ensure!(row.retry_of.is_none_or(|other| other < *index as u64), "row {index} retries no earlier row");
                ensure!(
                    row.retry_of.is_none() || run.options.has_retries,
                    "row {index} is a retry, expected has_retries"
                );
                ensure!(row.retry_of.is_none() || bulk_size == 1, "row {index} is a retry, but a bulk travels whole");
            }
            let task_size = ROWS_PER_TASK.next_multiple_of(bulk_size);
            let parts: Vec<_> =
                pool.install(|| slice.par_chunks(task_size).map(|rows| sign_rows(&run, rows)).collect());
            if sender.blocking_send(parts.into_iter().flatten().peekable()).is_err() {
                break;
            }
        }
        Ok(())
    })?;
    Ok((receiver, thread))
}

fn sign_transactions(run: &Run, rows: &[(usize, TraceRow)]) -> Vec<Transaction> {
    let build_bodies = |rows: &[(usize, TraceRow)], key| {
        Vec::from_iter(rows.iter().map(|&(index, TraceRow { offset_us, from, to, amount, .. })| {
            let created_ms = (run.start_unix_ms + offset_us / 1000).max(run.min_created_ms);
            let order = OrderId { from, reference: build_reference(run.id, index, created_ms), created_ms };
            TransactionBody::from_order(order, key, Action::Transfer { to, amount })
        }))
    };
    let keys = run.keys;
    if run.options.is_single {
        let bodies = build_bodies(rows, PublicKey::ZERO).into_iter();
        return bodies.map(|body| Transaction { body, signature: Signature([0; 64]) }).collect();
    }
    if run.options.bulk_size == 1 {
        return sign_assigned_bodies(&run.chain_id, keys, &build_bodies(rows, PublicKey::ZERO));
    }
    let get_origin = |(_, row): &(usize, TraceRow)| (keys.get_key_index(row.from), row.offset_us, row.node);
    let groups = rows.chunk_by(|left, right| get_origin(left) == get_origin(right));
    let sign_rows = |rows: &[(usize, TraceRow)]| {
        let key = keys.get_key(rows[0].1.from);
        sign_bulk(&run.chain_id, &key, &build_bodies(rows, key.get_public_key())).expect("a test key always signs")
    };
    groups.flat_map(|group| group.chunks(run.options.bulk_size)).flat_map(sign_rows).collect()
}

fn sign_rows(run: &Run, rows: &[(usize, TraceRow)]) -> Vec<Transfer> {
    let transactions = sign_transactions(run, rows);
    let transfers = rows.iter().zip(transactions).map(|((index, row), transaction)| Transfer {
        transaction,
        id: if run.options.is_single { UNKNOWN_ID } else { transaction.body.compute_id(&run.chain_id) },
        scheduled_us: row.offset_us,
        resolved_us: 0,
        original_row: row.retry_of.map_or(*index, |original| original as usize),
        entry_node: row.node % run.get_nodes().count_nodes() as u32,
        answering_node: None,
        submission_count: 0,
        limited_count: 0,
        result: TransferResult::Unresolved,
        certified: None,
        is_awaited: false,
    });
    transfers.collect()
}
