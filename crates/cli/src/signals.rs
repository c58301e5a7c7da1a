//! SIGINT and SIGTERM for commands that clean up before they exit.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use signal_hook::consts::{SIGINT, SIGTERM};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

static HAS_RECEIVED_SIGNAL: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Whether any handler of [`Interrupts`] has run in this process.
pub fn has_received_signal() -> bool {
    HAS_RECEIVED_SIGNAL.load(Ordering::Relaxed)
}

pub struct Interrupts {
    is_pending: Arc<AtomicBool>,
}

impl Interrupts {
    pub fn install_handlers() -> Result<Self> {
        let is_pending = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, is_pending.clone())?;
            signal_hook::flag::register(signal, HAS_RECEIVED_SIGNAL.clone())?;
        }
        Ok(Self { is_pending })
    }

    /// Returns whether a signal arrived since the last call.
    pub fn take_pending(&self) -> bool {
        self.is_pending.swap(false, Ordering::Relaxed)
    }

    pub async fn wait_for_signal(&self) {
        while !self.take_pending() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
