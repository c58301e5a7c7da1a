//! Passes finished rows to the summary, so that memory depends on the pending rows and not on the length of the run.

use qledger_types::MAX_UNIT_TRANSACTIONS;

use super::Dispatcher;
use crate::bench::TransferResult;
use crate::bench::transfer::CHUNK_LENGTH;

impl Dispatcher {
    /// Whether the certified blocks reach the height that the result of `row` depends on.
    fn is_row_final(&self, row: usize) -> bool {
        self.transfers.get_transfer(row).is_some_and(|transfer| match transfer.result {
            TransferResult::Unresolved => false,
            TransferResult::Executed(execution) => execution.height <= self.counters.followed_height,
            TransferResult::Expired | TransferResult::Refused(_) => true,
        })
    }

    pub(super) fn retire_final_rows(&mut self) {
        if self.run.options.has_retries {
            return;
        }
        while self.is_row_final(self.final_row_count) {
            self.final_row_count += 1;
        }
        // A bulk is resent whole, and a late answer is still compared with the recorded results.
        while let end_row = self.transfers.get_first_row() + CHUNK_LENGTH
            && end_row + MAX_UNIT_TRANSACTIONS <= self.final_row_count
            && self.lowest_rows_in_flight.values().all(|row| *row >= end_row)
            && let Some(chunk) = self.transfers.pop_chunk()
        {
            // An earlier copy of a refused row may still execute.
            for transfer in chunk.iter().filter(|transfer| transfer.certified.is_none()) {
                if transfer.submission_count > 1 && matches!(transfer.result, TransferResult::Refused(_)) {
                    self.retired_refusals.insert(transfer.original_row, transfer.transaction.body);
                }
            }
            let _ = self.retired_rows.send((chunk, self.counters.followed_height));
        }
    }

    pub(super) fn retire_all_rows(&mut self) {
        for row in self.transfers.get_first_row()..self.transfers.count_rows() {
            self.transfers[row].certified = self.transfers[self.transfers[row].original_row].certified;
        }
        while let Some(chunk) = self.transfers.pop_chunk() {
            let _ = self.retired_rows.send((chunk, self.counters.followed_height));
        }
    }
}
