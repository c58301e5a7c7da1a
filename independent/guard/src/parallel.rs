//! Fork and join on scoped threads, so that an idle guard has no thread but its own.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// Runs `first_task` on this thread, and evaluates `predicate` for every item on up to `thread_count` threads in total.
/// Returns the task's output, and the index of an item that fails the predicate.
pub fn find_failure_during<T: Sync, R>(
    thread_count: usize,
    items: &[T],
    predicate: impl Fn(&T) -> bool + Sync,
    first_task: impl FnOnce() -> R,
) -> (R, Option<usize>) {
    let next_index = AtomicUsize::new(0);
    let failed_index = AtomicUsize::new(usize::MAX);
    let process_items = || {
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let Some(item) = items.get(index) else { return };
            if !predicate(item) {
                failed_index.fetch_min(index, Ordering::Relaxed);
            }
        }
    };
    let output = thread::scope(|scope| {
        for _ in 1..thread_count {
            // If no thread can start, this one processes the remaining items.
            let _ = thread::Builder::new().spawn_scoped(scope, process_items);
        }
        let output = first_task();
        process_items();
        output
    });
    (output, Some(failed_index.into_inner()).filter(|&index| index != usize::MAX))
}
