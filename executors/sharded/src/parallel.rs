//! Chooses between the calling thread and the thread pool, so that a small request wakes no other thread.

use rayon::prelude::*;

/// The smallest number of records for which waking the pool is worth its cost.
const MIN_PARALLEL_RECORDS: usize = 384;

#[derive(Clone, Copy)]
pub enum Schedule {
    Serial,
    Parallel,
}

impl Schedule {
    pub fn from_record_count(record_count: usize) -> Self {
        if record_count < MIN_PARALLEL_RECORDS { Self::Serial } else { Self::Parallel }
    }

    pub fn run_both<A: Send, B: Send>(
        self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match self {
            Self::Serial => (first(), second()),
            Self::Parallel => rayon::join(first, second),
        }
    }

    /// Returns the result of `function` for each task, in task order.
    pub fn map_tasks<T: Send, R: Send>(
        self,
        tasks: impl Iterator<Item = T>,
        function: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        match self {
            Self::Serial => tasks.map(function).collect(),
            Self::Parallel => tasks.collect::<Vec<T>>().into_par_iter().with_max_len(1).map(function).collect(),
        }
    }
}

/// Yields the `items` at the strictly ascending `indexes`, which gives each task its own mutable reference.
pub fn select_items<T>(
    mut items: impl Iterator<Item = T>,
    indexes: impl Iterator<Item = usize>,
) -> impl Iterator<Item = T> {
    let mut next_index = 0;
    indexes.filter_map(move |index| {
        let item = items.nth(index - next_index)?;
        next_index = index + 1;
        Some(item)
    })
}
