//! Returns memory to the system after a burst of connections or bodies. glibc keeps freed memory otherwise.

use std::sync::Arc;
use std::time::Duration;

use crate::context::Context;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The buffers of a connection that has sent something.
const CONNECTION_BYTES: usize = 16 << 10;
/// Trimming locks the allocator's arenas, so ordinary variation must not trigger it.
const MIN_RELEASED_BYTES: usize = 32 << 20;

pub async fn release_memory(context: Arc<Context>) {
    let mut peak_bytes = 0;
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let used_bytes = context.connections.count_open() * CONNECTION_BYTES
            + context.resources.request_bytes.count_reserved()
            + context.resources.response_bytes.count_reserved();
        peak_bytes = used_bytes.max(peak_bytes);
        if peak_bytes - used_bytes >= MIN_RELEASED_BYTES {
            peak_bytes = used_bytes;
            drop(tokio::task::spawn_blocking(trim_heap).await);
        }
    }
}

fn trim_heap() {
    // SAFETY: the call takes no pointer, and releases only free pages.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}
