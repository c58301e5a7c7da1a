//! State sync and backfill against real ledgers, behind mock peers that may lie.

mod backfill;
mod backfill_progress;
mod block_ranges;
mod conflicts;
mod fixture;
mod state_sync;
