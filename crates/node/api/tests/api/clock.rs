//! Replaces tokio's clock with one that stops while the test's thread gets no CPU time, so that a busy machine expires
//! no timeout of the client or the server. It never runs faster than real time.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::{Handle, RuntimeFlavor};

const TICK_INTERVAL: Duration = Duration::from_millis(1);
/// A longer delay between two ticks counts as this.
const MAX_TICK_DURATION: Duration = Duration::from_millis(4);
/// In real time, so that a test which waits for a timer by mistake still ends.
const MAX_FREEZE_DURATION: Duration = Duration::from_secs(120);

thread_local! {
    static IS_STARTED: Cell<bool> = const { Cell::new(false) };
    static FREEZE_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Does nothing in a multi-threaded runtime, whose clock tokio cannot replace, or if the clock is already started.
pub fn start_clock() {
    let is_supported =
        Handle::try_current().is_ok_and(|handle| handle.runtime_flavor() == RuntimeFlavor::CurrentThread);
    if !is_supported || IS_STARTED.replace(true) {
        return;
    }
    tokio::time::pause();
    let (tick_sender, mut ticks) = tokio::sync::mpsc::channel(1);
    // While a blocking task runs, an idle runtime does not skip to its next timer.
    tokio::task::spawn_blocking(move || {
        while tick_sender.blocking_send(()).is_ok() {
            std::thread::sleep(TICK_INTERVAL);
        }
    });
    // The runtime drops this task at the end of the test.
    let reset_flag = FlagReset;
    tokio::spawn(async move {
        let (_reset_flag, mut previous_time) = (reset_flag, Instant::now());
        while ticks.recv().await.is_some() {
            let elapsed = previous_time.elapsed();
            previous_time += elapsed;
            if !is_frozen() {
                tokio::time::advance(elapsed.min(MAX_TICK_DURATION)).await;
            }
        }
    });
}

/// With `--test-threads 1`, the next test may run on the same thread.
struct FlagReset;

impl Drop for FlagReset {
    fn drop(&mut self) {
        IS_STARTED.set(false);
        FREEZE_END.set(None);
    }
}

/// No timer expires while the clock is frozen.
pub fn set_frozen(is_frozen: bool) {
    assert!(IS_STARTED.get(), "the clock is not started");
    FREEZE_END.set(is_frozen.then(|| Instant::now() + MAX_FREEZE_DURATION));
}

fn is_frozen() -> bool {
    FREEZE_END.get().is_some_and(|end| Instant::now() < end)
}

/// Like `wait_until`, on the real clock.
pub async fn wait_while_frozen(condition: impl Fn() -> bool) {
    while !condition() {
        assert!(is_frozen(), "the condition is still false after {MAX_FREEZE_DURATION:?}");
        tokio::task::spawn_blocking(|| std::thread::sleep(TICK_INTERVAL)).await.unwrap();
    }
}
