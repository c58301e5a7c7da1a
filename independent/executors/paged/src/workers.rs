//! Fork-join parallelism, limited to `thread_count` busy threads including the caller.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock, PoisonError};

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Minimum number of records that justifies waking one more thread. A record is about 200 ns of work.
const RECORDS_PER_THREAD: usize = 2048;

pub struct Workers {
    thread_count: usize,
    /// Created on first use. `None` if thread creation failed, in which case the caller runs every task.
    pool: OnceLock<Option<ThreadPool>>,
}

impl Workers {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, pool: OnceLock::new() }
    }

    /// Calls `run_task` on each of `tasks`, which together process about `record_count` records.
    pub fn run_tasks<T>(
        &self,
        record_count: usize,
        tasks: impl Iterator<Item = T> + Send,
        run_task: impl Fn(T) + Sync,
    ) {
        let max_task_count = tasks.size_hint().1.unwrap_or(usize::MAX);
        let thread_count = self.choose_thread_count(record_count).min(max_task_count);
        let Some(pool) = self.get_pool(thread_count) else {
            return tasks.for_each(run_task);
        };
        let queue = Mutex::new(tasks);
        let pop_task = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
        let drain_queue = || std::iter::from_fn(pop_task).for_each(&run_task);
        pool.in_place_scope(|scope| {
            for _ in 1..thread_count {
                scope.spawn(|_| drain_queue());
            }
            drain_queue();
        });
    }

    /// Like `run_tasks`, and returns the first error that a task reported.
    pub fn try_run_tasks<T>(
        &self,
        record_count: usize,
        tasks: impl Iterator<Item = T> + Send,
        run_task: impl Fn(T) -> Result<()> + Sync,
    ) -> Result<()> {
        let first_error = OnceLock::new();
        self.run_tasks(record_count, tasks, |task| {
            if let Err(error) = run_task(task) {
                first_error.get_or_init(|| error);
            }
        });
        first_error.into_inner().map_or(Ok(()), Err)
    }

    /// Runs `first` on the calling thread and, if `record_count` justifies it, `second` concurrently on another.
    pub fn join_tasks<A, B: Send>(
        &self,
        record_count: usize,
        first: impl FnOnce() -> A,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        let Some(pool) = self.get_pool(self.choose_thread_count(record_count)) else {
            return (first(), second());
        };
        let mut second_result = None;
        let first_result = pool.in_place_scope(|scope| {
            scope.spawn(|_| second_result = Some(second()));
            first()
        });
        (first_result, second_result.expect("in_place_scope waits for the spawned task"))
    }

    /// Runs `foreground` on the calling thread. `background` runs only if another thread is spare, and must return
    /// promptly once its flag is set, which happens when `foreground` returns.
    pub fn run_with_background_task<T>(
        &self,
        record_count: usize,
        foreground: impl FnOnce() -> T,
        background: impl FnOnce(&AtomicBool) + Send,
    ) -> T {
        // With two threads, `background` would halve the parallelism of `foreground`.
        if self.thread_count <= 2 {
            return foreground();
        }
        let (is_stopped, caller_id) = (AtomicBool::new(false), std::thread::current().id());
        let run_foreground = || {
            let result = foreground();
            is_stopped.store(true, Ordering::Relaxed);
            result
        };
        // The caller runs queued tasks whenever `foreground` waits, and this one would block it.
        let run_background = || (std::thread::current().id() != caller_id).then(|| background(&is_stopped));
        self.join_tasks(record_count, run_foreground, run_background).0
    }

    fn choose_thread_count(&self, record_count: usize) -> usize {
        self.thread_count.min(record_count / RECORDS_PER_THREAD)
    }

    /// Returns `None` if the caller should run every task itself.
    fn get_pool(&self, thread_count: usize) -> Option<&ThreadPool> {
        if thread_count <= 1 {
            return None;
        }
        // As a member of the pool, the calling thread runs other tasks while it waits.
        let build_pool = || ThreadPoolBuilder::new().num_threads(self.thread_count).use_current_thread().build().ok();
        self.pool.get_or_init(build_pool).as_ref()
    }
}
