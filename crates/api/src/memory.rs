//! Returns memory to the system after a burst of connections, bodies or large blocks. glibc keeps freed memory otherwise.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::context::Context;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The buffers of a connection that has sent something.
const CONNECTION_BYTES: usize = 16 << 10;
/// Trimming locks the allocator's arenas, so ordinary variation must not trigger it.
const MIN_RELEASED_BYTES: usize = 32 << 20;
/// For the rest of the node, whose use is not counted here.
const MAX_TRIM_INTERVAL: Duration = Duration::from_secs(30);

pub async fn release_memory(context: Arc<Context>) {
    fix_thresholds();
    let (mut peak_bytes, mut trim_time) = (0, Instant::now());
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let used_bytes = context.connections.count_open() * CONNECTION_BYTES
            + context.resources.request_bytes.count_reserved()
            + context.resources.response_bytes.count_reserved();
        peak_bytes = used_bytes.max(peak_bytes);
        if peak_bytes - used_bytes >= MIN_RELEASED_BYTES || trim_time.elapsed() >= MAX_TRIM_INTERVAL {
            (peak_bytes, trim_time) = (used_bytes, Instant::now());
            drop(tokio::task::spawn_blocking(trim_heap).await);
        }
    }
}

/// One large block would raise them to 32 and 64 MiB for good, and no trim shrinks the end of a thread's arena.
fn fix_thresholds() {
    // SAFETY: the calls take no pointer, and lock the allocator.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 4 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 1 << 20);
    }
}

fn trim_heap() {
    // SAFETY: the call takes no pointer, and releases only free pages.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}
