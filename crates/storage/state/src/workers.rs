//! A thread pool that starts no thread when its size is 1.

use rayon::prelude::*;

use crate::StateError;

const MIN_PARALLEL_RECORD_COUNT: usize = 2048;

pub(crate) struct Workers(Option<rayon::ThreadPool>);

impl Workers {
    pub const INLINE: Self = Self(None);

    pub fn new(thread_count: usize) -> Result<Self, StateError> {
        if thread_count <= 1 {
            return Ok(Self::INLINE);
        }
        let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
        let pool = builder.thread_name(|index| format!("state-{index}")).build();
        pool.map(|pool| Self(Some(pool))).map_err(|error| StateError::Thread(error.to_string()))
    }

    /// Maps the indexes below `count`. Each call gets an empty buffer, whose allocation is reused.
    pub fn map_with_buffer<R: Send>(&self, count: usize, function: impl Fn(&mut Vec<u8>, usize) -> R + Sync) -> Vec<R> {
        let buffers = parking_lot::Mutex::new(Vec::new());
        self.map_items(&Vec::from_iter(0..count), |index| {
            let mut buffer = buffers.lock().pop().unwrap_or_default();
            let result = function(&mut buffer, *index);
            buffer.clear();
            buffers.lock().push(buffer);
            result
        })
    }

    /// Runs both functions, in parallel unless `record_count` is too small to be worth another thread.
    pub fn run_both<A: Send, B: Send>(
        &self,
        record_count: usize,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match &self.0 {
            Some(pool) if record_count >= MIN_PARALLEL_RECORD_COUNT => pool.join(first, second),
            _ => (first(), second()),
        }
    }

    pub fn map_items<T: Sync, R: Send>(&self, items: &[T], function: impl Fn(&T) -> R + Sync) -> Vec<R> {
        match &self.0 {
            Some(pool) if items.len() > 1 => pool.install(|| items.par_iter().with_max_len(1).map(&function).collect()),
            _ => items.iter().map(function).collect(),
        }
    }
}
