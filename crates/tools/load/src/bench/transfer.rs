//! The record of every transfer of a run.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use qledger_schema::Refusal;
use qledger_types::{Height, Transaction, TransactionId};

/// Rows are allocated and retired in chunks that are small enough for the allocator to reuse.
pub const CHUNK_LENGTH: usize = 256;
/// The `id` of a row that the client signs, until its first receipt.
pub const UNKNOWN_ID: TransactionId = zerocopy::transmute!([0u8; 32]);

/// The position and status of a receipt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Execution {
    pub height: Height,
    pub index: u32,
    /// 0 if the transfer settled, else a code of E9.
    pub status: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TransferResult {
    Unresolved,
    Executed(Execution),
    Expired,
    /// An entry node refused it for a reason that no retry changes.
    Refused(Refusal),
}

impl TransferResult {
    pub fn is_settled(self) -> bool {
        matches!(self, Self::Executed(Execution { status: 0, .. }))
    }
}

/// One row of the schedule. Times are microseconds from the start of the run.
#[derive(Debug, Clone)]
pub struct Transfer {
    pub transaction: Transaction,
    pub id: TransactionId,
    pub scheduled_us: u64,
    /// 0 while unresolved.
    pub resolved_us: u64,
    /// The row that first sent these bytes: this row, unless it is a retry.
    pub original_row: usize,
    pub entry_node: u32,
    /// The node whose answer is `result`, or `None` if the result came from the certified blocks.
    pub answering_node: Option<u32>,
    pub submission_count: u16,
    /// The submissions that were rate-limited.
    pub limited_count: u16,
    /// The first terminal result that the client learned.
    pub result: TransferResult,
    /// The receipt in the certified blocks. Set only on the original row.
    pub certified: Option<Execution>,
    /// Whether a request that waits for this row's result is in flight.
    pub(super) is_awaited: bool,
}

impl Transfer {
    pub fn is_resolved(&self) -> bool {
        self.result != TransferResult::Unresolved
    }

    /// Infinite for a transfer without a receipt.
    pub fn get_latency_ms(&self) -> f64 {
        match self.result {
            TransferResult::Executed(_) => self.resolved_us.saturating_sub(self.scheduled_us) as f64 / 1000.0,
            _ => f64::INFINITY,
        }
    }
}

/// What remains of a finished row.
#[derive(Debug, Clone, Copy)]
pub struct RowResult {
    pub result: TransferResult,
    /// Infinite for a transfer without a receipt.
    pub latency_ms: f32,
}

/// The transfers that are not retired yet, indexed by row.
#[derive(Debug, Default)]
pub struct TransferLog {
    chunks: VecDeque<Vec<Transfer>>,
    first_row: usize,
    row_count: usize,
}

impl TransferLog {
    /// Includes the retired rows.
    pub fn count_rows(&self) -> usize {
        self.row_count
    }

    /// The first row that is not retired.
    pub fn get_first_row(&self) -> usize {
        self.first_row
    }

    pub fn get_transfer(&self, row: usize) -> Option<&Transfer> {
        self.chunks.get(row.checked_sub(self.first_row)? / CHUNK_LENGTH)?.get(row % CHUNK_LENGTH)
    }

    pub fn push_transfer(&mut self, transfer: Transfer) {
        if self.row_count.is_multiple_of(CHUNK_LENGTH) {
            self.chunks.push_back(Vec::with_capacity(CHUNK_LENGTH));
        }
        self.chunks[(self.row_count - self.first_row) / CHUNK_LENGTH].push(transfer);
        self.row_count += 1;
    }

    /// Retires the oldest rows.
    pub fn pop_chunk(&mut self) -> Option<Vec<Transfer>> {
        self.chunks.pop_front().inspect(|chunk| self.first_row += chunk.len())
    }
}

impl Index<usize> for TransferLog {
    type Output = Transfer;

    fn index(&self, row: usize) -> &Transfer {
        &self.chunks[(row - self.first_row) / CHUNK_LENGTH][row % CHUNK_LENGTH]
    }
}

impl IndexMut<usize> for TransferLog {
    fn index_mut(&mut self, row: usize) -> &mut Transfer {
        &mut self.chunks[(row - self.first_row) / CHUNK_LENGTH][row % CHUNK_LENGTH]
    }
}
