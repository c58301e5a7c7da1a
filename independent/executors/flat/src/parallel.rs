//! Fork-join helpers that run in parallel inside [`Workers::run_task`] for large tasks, and sequentially otherwise.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::sync::mpsc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Tasks with fewer items (bodies, changes or accounts) run on the calling thread and wake no other.
const MIN_PARALLEL_ITEMS: usize = 1024;

thread_local! {
    /// Whether this thread is outside a parallel task. It is false only on the threads that the pool starts, and
    /// within [`Workers::run_task`].
    static IS_SEQUENTIAL: Cell<bool> = const { Cell::new(true) };
}

/// A thread pool that starts on first use, so that an executor with a small state has a single thread.
pub struct Workers {
    thread_count: usize,
    pool: Option<ThreadPool>,
}

impl Workers {
    pub fn new(max_thread_count: usize) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self { thread_count: max_thread_count.min(core_count), pool: None }
    }

    /// Runs `task`. The caller is one of the workers, which saves two wake-ups. At most `thread_count` threads are busy (X4).
    pub fn run_task<T: Send>(&mut self, item_count: usize, task: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        if item_count < MIN_PARALLEL_ITEMS || self.thread_count == 1 {
            return task();
        }
        let pool = match self.pool.take() {
            Some(pool) => pool,
            None => ThreadPoolBuilder::new()
                .num_threads(self.thread_count)
                .use_current_thread()
                .start_handler(|_| IS_SEQUENTIAL.set(false))
                .build()
                .with_context(|| format!("cannot start {} worker threads", self.thread_count))?,
        };
        IS_SEQUENTIAL.set(false);
        let result = self.pool.insert(pool).install(task);
        IS_SEQUENTIAL.set(true);
        result
    }
}

fn is_worker_thread() -> bool {
    !IS_SEQUENTIAL.get()
}

pub fn join_tasks<A: Send, B: Send>(left: impl FnOnce() -> A + Send, right: impl FnOnce() -> B + Send) -> (A, B) {
    if is_worker_thread() { rayon::join(left, right) } else { (left(), right()) }
}

/// Calls `consume` for each of `items` in order, while another thread produces the following items.
/// `items` must not call this module's helpers: a producer that waits in one could steal the consumer and deadlock.
pub fn run_pipeline<T: Send>(mut items: impl Iterator<Item = T> + Send, consume: impl FnMut(T) + Send) {
    if !is_worker_thread() {
        return items.for_each(consume);
    }
    let (sender, receiver) = mpsc::channel();
    // The calling thread runs the producer first and never blocks, so a single thread suffices.
    join_tasks(move || items.try_for_each(|item| sender.send(item)).is_ok(), || receiver.into_iter().for_each(consume));
}

/// Calls `consume` for each of `items`, in any order. The thread that produces an item also consumes it, so its
/// data is in that thread's cache. `items` must not call this module's helpers.
pub fn consume_stream<T: Send>(
    mut items: impl Iterator<Item = T> + Send,
    consume: impl Fn(T) -> Result<()> + Send + Sync,
) -> Result<()> {
    if is_worker_thread() { items.par_bridge().try_for_each(consume) } else { items.try_for_each(consume) }
}

/// Calls `visit(offset, chunk)` for each chunk of `chunk_len` elements, and collects the results in order.
pub fn map_chunks<T: Send, R: Send>(
    elements: &mut [T],
    chunk_len: usize,
    visit: impl Fn(usize, &mut [T]) -> R + Sync,
) -> Vec<R> {
    let visit_chunk = |(chunk_index, chunk): (usize, &mut [T])| visit(chunk_index * chunk_len, chunk);
    if is_worker_thread() {
        elements.par_chunks_mut(chunk_len).enumerate().map(visit_chunk).collect()
    } else {
        elements.chunks_mut(chunk_len).enumerate().map(visit_chunk).collect()
    }
}
