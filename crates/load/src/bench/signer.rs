//! Signs rows shortly before they are due: early enough to keep the schedule, and late enough to know the height.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, ensure};
use qledger_types::{Action, Height, PublicKey, Reference, TransactionBody};
use rayon::prelude::*;
use tokio::sync::mpsc;

use super::{Run, Transfer, TransferResult};
use crate::keys::sign_bodies;
use crate::trace::TraceRow;

const SIGNING_LEAD_US: u64 = 500_000;
const SLICE_DURATION_US: u64 = 50_000;
const MAX_SLICE_ROWS: usize = 1 << 15;
const SLICE_QUEUE_LENGTH: usize = 16;
const ROWS_PER_TASK: usize = 512;

/// A reference is the run's id and the row, so a receipt leads to its transfer without a lookup table.
fn build_reference(run_id: [u8; 8], row: usize) -> Reference {
    Reference(zerocopy::transmute!([run_id, (row as u64).to_le_bytes()]))
}

/// Returns `None` for a reference of another run.
pub fn parse_reference(run_id: [u8; 8], reference: Reference) -> Option<usize> {
    let [id, row]: [[u8; 8]; 2] = zerocopy::transmute!(reference.0);
    (id == run_id).then_some(u64::from_le_bytes(row) as usize)
}

type Slices = mpsc::Receiver<Vec<Transfer>>;

/// The channel closes after the last row. A retry's `transaction` and `id` are left for the dispatcher to copy.
pub fn start_signer(
    run: Arc<Run>,
    rows: impl Iterator<Item = TraceRow> + Send + 'static,
) -> Result<(Slices, JoinHandle<Result<()>>)> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(run.options.thread_count).build()?;
    let (sender, receiver) = mpsc::channel(SLICE_QUEUE_LENGTH);
    let thread = std::thread::Builder::new().name("bench-signer".into()).spawn(move || {
        let mut rows = rows.enumerate().peekable();
        while let Some(first_offset_us) = rows.peek().map(|(_, row)| row.offset_us) {
            while run.get_elapsed_us() + SIGNING_LEAD_US < first_offset_us && !sender.is_closed() {
                std::thread::sleep(Duration::from_micros(SLICE_DURATION_US));
            }
            let slice: Vec<_> =
                std::iter::from_fn(|| rows.next_if(|(_, row)| row.offset_us < first_offset_us + SLICE_DURATION_US))
                    .take(MAX_SLICE_ROWS)
                    .collect();
            for (index, row) in &slice {
                ensure!(row.retry_of.is_none_or(|other| other < *index as u64), "row {index} retries no earlier row");
            }
            let expiry_height = run.network_height.load(Ordering::Relaxed) + run.get_lifetime();
            let parts: Vec<_> = pool
                .install(|| slice.par_chunks(ROWS_PER_TASK).map(|rows| sign_rows(&run, rows, expiry_height)).collect());
            if sender.blocking_send(parts.concat()).is_err() {
                break;
            }
        }
        Ok(())
    })?;
    Ok((receiver, thread))
}

fn sign_rows(run: &Run, rows: &[(usize, TraceRow)], expiry_height: Height) -> Vec<Transfer> {
    let build_body = |(index, row): &(usize, TraceRow)| {
        let action = Action::Transfer { to: row.to, amount: row.amount };
        TransactionBody::new(row.from, PublicKey::ZERO, action, build_reference(run.id, *index), expiry_height)
    };
    let transactions = sign_bodies(&run.chain_id, &rows.iter().map(build_body).collect::<Vec<_>>());
    let transfers = rows.iter().zip(transactions).map(|((index, row), transaction)| Transfer {
        transaction,
        id: transaction.body.compute_id(&run.chain_id),
        scheduled_us: row.offset_us,
        resolved_us: 0,
        original_row: row.retry_of.map_or(*index, |original| original as usize),
        entry_node: row.node % run.get_nodes().count_nodes() as u32,
        answering_node: None,
        submission_count: 0,
        result: TransferResult::Unresolved,
        certified: None,
        is_awaited: false,
    });
    transfers.collect()
}
