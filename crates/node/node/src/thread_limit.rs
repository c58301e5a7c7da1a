//! Refuses a start that would reach a thread limit, where the runtime and the standard library panic.

use anyhow::{Context, Result};
use parking_lot::RwLock;

use crate::Config;

/// Those of storage, signing, logging and the supervision of executors, and the first blocking ones.
const FIXED_THREAD_COUNT: usize = 32;

/// Runs about as many threads at once as the node needs, because limits also count other processes, and a container
/// can hide them.
pub fn check_thread_limit(config: &Config) -> Result<()> {
    let threads = &config.threads;
    let pool_sizes =
        [2 * threads.io, threads.verification, threads.sync, 3 * threads.executor, config.storage.state_thread_count];
    let (required_count, gate) = (FIXED_THREAD_COUNT + pool_sizes.iter().sum::<usize>(), RwLock::new(()));
    std::thread::scope(|scope| {
        let (guard, mut handles) = (gate.write(), Vec::new());
        for started_count in 0..required_count {
            let describe_limit = || {
                format!(
                    "only {started_count} threads can start, expected at least {required_count}; raise RLIMIT_NPROC \
                     (ulimit -u), TasksMax or the container's limit on processes, or lower [threads]"
                )
            };
            handles.push(
                std::thread::Builder::new().spawn_scoped(scope, || drop(gate.read())).with_context(describe_limit)?,
            );
        }
        drop(guard);
        // The scope alone returns before the threads have exited.
        handles.into_iter().for_each(|handle| drop(handle.join()));
        Ok(())
    })
}
