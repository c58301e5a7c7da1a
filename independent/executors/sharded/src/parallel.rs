//! Chooses between the calling thread and the thread pool, so that a small request wakes no other thread.

use std::sync::OnceLock;

use anyhow::Result;
use rayon::prelude::*;

/// The smallest number of records for which waking the pool is worth its cost.
const MIN_PARALLEL_RECORDS: usize = 2048;

#[derive(Clone, Copy)]
pub enum Schedule {
    Serial,
    Parallel,
}

impl Schedule {
    pub fn from_record_count(record_count: usize) -> Self {
        if record_count < MIN_PARALLEL_RECORDS || rayon::current_num_threads() == 1 {
            Self::Serial
        } else {
            Self::Parallel
        }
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

    /// Runs `function` on each task as soon as the calling thread has produced it. Returns one of the errors, if any.
    pub fn run_streamed_tasks<T: Send>(
        self,
        mut tasks: impl Iterator<Item = Result<T>>,
        function: impl Fn(T) -> Result<()> + Sync,
    ) -> Result<()> {
        if let Self::Serial = self {
            return tasks.try_for_each(|task| function(task?));
        }
        let first_error = OnceLock::new();
        let run_task = &|task| {
            if let Err(error) = function(task) {
                first_error.get_or_init(|| error);
            }
        };
        rayon::in_place_scope(|scope| {
            tasks.try_for_each(|task| task.map(|task| scope.spawn(move |_| run_task(task))))
        })?;
        first_error.into_inner().map_or(Ok(()), Err)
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

/// Frees `value` off the request path if the pool has another thread.
pub fn drop_in_background(value: impl Send + 'static) {
    if rayon::current_num_threads() > 1 {
        rayon::spawn(move || drop(value));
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
