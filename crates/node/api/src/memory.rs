//! Returns memory to the system after a burst of connections, bodies or large blocks. glibc keeps freed memory otherwise.
//!
//! At a high rate it does keep it, because every block would otherwise take its buffers' page faults again.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crate::context::Context;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The buffers of a connection that has sent something.
const CONNECTION_BYTES: usize = 16 << 10;
/// Trimming locks the allocator's arenas, so ordinary variation must not trigger it.
const MIN_RELEASED_BYTES: usize = 32 << 20;
/// For the rest of the node, whose use is not counted here.
const MAX_TRIM_INTERVAL: Duration = Duration::from_secs(30);
/// Above this many receipts in one sample, the allocator keeps freed memory for [`RETENTION_DURATION`].
const HIGH_RECEIPT_COUNT: u64 = 50_000;
const RETENTION_DURATION: Duration = Duration::from_secs(5);

pub async fn release_memory(context: Arc<Context>) {
    set_thresholds(false);
    let (mut peak_bytes, mut trim_time, mut high_rate_time) = (0, Instant::now(), None);
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        if context.unsampled_receipt_count.swap(0, Ordering::Relaxed) > HIGH_RECEIPT_COUNT {
            if high_rate_time.replace(Instant::now()).is_none() {
                set_thresholds(true);
            }
        } else if high_rate_time.take_if(|time| time.elapsed() >= RETENTION_DURATION).is_some() {
            set_thresholds(false);
        }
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

/// Left to glibc, one large block would raise them for good. No trim shrinks the end of a thread's arena, but that
/// thread's next large `free` does, once they are low again.
fn set_thresholds(is_rate_high: bool) {
    // SAFETY: the calls take no pointer, and lock the allocator.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, if is_rate_high { 32 << 20 } else { 4 << 20 });
        libc::mallopt(libc::M_TRIM_THRESHOLD, if is_rate_high { 64 << 20 } else { 1 << 20 });
    }
}

fn trim_heap() {
    // SAFETY: the call takes no pointer, and releases only free pages.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}
