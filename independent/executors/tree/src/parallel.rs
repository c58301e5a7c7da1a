//! Fork-join functions that stay on the calling thread when the input is too small to justify a wakeup.

use rayon::prelude::*;

/// Fewer records than this are processed without waking another thread.
pub const MIN_PARALLEL_RECORDS: usize = 512;

/// Runs both closures, concurrently if `record_count` reaches `MIN_PARALLEL_RECORDS`.
pub fn join_tasks<A: Send, B: Send>(
    record_count: usize,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if record_count < MIN_PARALLEL_RECORDS { (first(), second()) } else { rayon::join(first, second) }
}

/// Calls `process(start_index, chunk)` for each chunk of `items`, concurrently if `is_parallel`.
pub fn process_chunks<T: Send>(
    items: &mut [T],
    chunk_length: usize,
    is_parallel: bool,
    process: impl Fn(usize, &mut [T]) + Sync,
) {
    let process_chunk = |(chunk_index, chunk): (usize, &mut [T])| process(chunk_index * chunk_length, chunk);
    if is_parallel && items.len() > chunk_length {
        // One job per chunk, so that a descheduled thread delays only the chunk that it has started.
        items.par_chunks_mut(chunk_length).with_max_len(1).enumerate().for_each(process_chunk);
    } else {
        items.chunks_mut(chunk_length).enumerate().for_each(process_chunk);
    }
}

/// Deallocates `value` on another thread, if the pool has one.
pub fn drop_in_background(value: impl Send + 'static) {
    if rayon::current_num_threads() > 1 {
        rayon::spawn(move || drop(value));
    }
}
