//! The read-only view of clocks, peers and execution results that the round machine decides on.

use qledger_consensus::{BlockStatus, Environment};
use qledger_types::{Declaration, Hash, LaneCut, ValidatorId};

use crate::context::Context;
use crate::execution::Execution;
use crate::mempool::Mempool;

pub(crate) struct RoundEnvironment<'a> {
    pub context: &'a Context,
    pub execution: &'a Execution,
    pub mempool: &'a Mempool,
}

impl Environment for RoundEnvironment<'_> {
    fn get_monotonic_ms(&self) -> u64 {
        self.context.now.monotonic_ms
    }

    fn get_unix_ms(&self) -> u64 {
        self.context.now.unix_ms
    }

    fn get_min_block_time_ms(&self) -> u64 {
        self.context.compute_min_block_time_ms()
    }

    fn get_block_status(&self, block_hash: &Hash) -> BlockStatus {
        self.execution.evaluate_block(self.context, block_hash)
    }

    fn estimate_work_ms(&self, block_hash: &Hash) -> u64 {
        self.execution.estimate_work_ms(block_hash)
    }

    fn has_batch(&self, cut: &LaneCut) -> bool {
        self.mempool.has_batch(cut)
    }

    fn get_announced_swap(&self, validator: ValidatorId) -> Option<Declaration> {
        if Some(validator) == self.context.validator {
            return self.execution.get_vote_declaration(self.context).map(|declaration| declaration.content);
        }
        self.context.peers.get_peer(&self.context.get_key(validator))?.swap_state?.declaration
    }

    fn is_available(&self, validator: ValidatorId) -> bool {
        Some(validator) == self.context.validator
            || self.context.peers.get_peer(&self.context.get_key(validator)).is_some_and(|peer| !peer.is_diverged)
            || self.context.find_route(validator).is_some()
    }
}
