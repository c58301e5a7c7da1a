//! Host name lookups (N24). A name that does not resolve delays no other name.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

/// Each lookup occupies a thread, and cannot be cancelled.
const MAX_LOOKUPS: usize = 32;
/// A separate limit for the names whose last lookup took `SLOW_LOOKUP_DURATION` or more.
const MAX_SLOW_LOOKUPS: usize = 8;
const SLOW_LOOKUP_DURATION: Duration = Duration::from_secs(1);
/// After this wait for a lookup, the name's previous addresses are used.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

type LookupFunction = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

#[derive(Default)]
struct NameState {
    /// From the last successful lookup. They may be outdated, which is safe because TLS proves the key.
    addresses: Vec<SocketAddr>,
    last_error: Option<String>,
    is_slow: bool,
    is_pending: bool,
}

pub(crate) struct Resolver {
    look_up: LookupFunction,
    names: Mutex<HashMap<String, watch::Sender<NameState>>>,
    permits: Arc<Semaphore>,
    slow_permits: Arc<Semaphore>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(|name| name.to_socket_addrs().map(Iterator::collect)))
    }
}

impl Resolver {
    fn new(look_up: LookupFunction) -> Self {
        let [permits, slow_permits] = [MAX_LOOKUPS, MAX_SLOW_LOOKUPS].map(|count| Arc::new(Semaphore::new(count)));
        Self { look_up, names: Mutex::default(), permits, slow_permits }
    }

    pub(crate) fn retain_names(&self, is_used: impl Fn(&str) -> bool) {
        self.names.lock().retain(|name, _| is_used(name));
    }

    pub(crate) async fn resolve_address(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let sender = self.names.lock().entry(name.to_owned()).or_default().clone();
        let mut receiver = sender.subscribe();
        if sender.send_if_modified(|state| !std::mem::replace(&mut state.is_pending, true)) {
            self.start_lookup(name.to_owned(), sender.clone());
        }
        let timeout = if sender.borrow().addresses.is_empty() { Duration::MAX } else { REFRESH_TIMEOUT };
        _ = tokio::time::timeout(timeout, receiver.wait_for(|state| !state.is_pending)).await;
        let state = sender.borrow();
        match &state.last_error {
            Some(error) if state.addresses.is_empty() => Err(io::Error::other(format!("DNS lookup failed: {error}"))),
            _ => Ok(state.addresses.clone()),
        }
    }

    /// The lookup has its own thread, because the runtime's blocking threads also read the disk.
    fn start_lookup(&self, name: String, sender: watch::Sender<NameState>) {
        let permits = Arc::clone(if sender.borrow().is_slow { &self.slow_permits } else { &self.permits });
        let look_up = Arc::clone(&self.look_up);
        tokio::spawn(async move {
            let _permit = permits.acquire().await;
            let (start_time, (result_sender, receiver)) = (Instant::now(), tokio::sync::oneshot::channel());
            let thread_name = name.clone();
            let run_lookup = move || _ = result_sender.send(look_up(&thread_name));
            let result = match std::thread::Builder::new().name("dns-lookup".into()).spawn(run_lookup) {
                Ok(_) => receiver.await.unwrap_or_else(|error| Err(io::Error::other(error))),
                Err(error) => Err(error),
            };
            sender.send_modify(|state| {
                (state.is_pending, state.is_slow) = (false, start_time.elapsed() >= SLOW_LOOKUP_DURATION);
                match result {
                    Ok(addresses) => (state.addresses, state.last_error) = (addresses, None),
                    Err(error) => {
                        if state.last_error.replace(error.to_string()).is_none() {
                            tracing::warn!(address = name, "DNS lookup failed: {error}");
                        }
                    }
                }
            });
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::SeqCst};

    use parking_lot::RwLock;

    use super::*;

    #[tokio::test]
    #[expect(clippy::await_holding_lock, reason = "the guard blocks the lookup threads")]
    async fn test_bug_410_blocked_lookups_delay_no_known_name() {
        let (lock, port) = (Arc::new(RwLock::new(())), Arc::new(AtomicU16::new(1)));
        let (lookup_lock, lookup_port) = (lock.clone(), port.clone());
        let resolver = Arc::new(Resolver::new(Arc::new(move |name| {
            let _guard = name.starts_with("failed").then(|| lookup_lock.read());
            Ok(vec![([127, 0, 0, 1], lookup_port.load(SeqCst)).into()])
        })));
        let resolve_port = async |name| resolver.resolve_address(name).await.unwrap()[0].port();
        assert_eq!(resolve_port("healthy:1").await, 1);

        let guard = lock.write();
        for index in 0..2 * MAX_LOOKUPS {
            let resolver = resolver.clone();
            tokio::spawn(async move { resolver.resolve_address(&format!("failed{index}:1")).await });
        }
        while resolver.permits.available_permits() > 0 {
            tokio::task::yield_now().await;
        }
        port.store(2, SeqCst);
        assert_eq!(resolve_port("healthy:1").await, 1);
        drop(guard);
        let is_refreshed = async || resolve_port("healthy:1").await == 2;
        qledger_test_support::poll_async("the new address", Duration::from_secs(20), is_refreshed).await;
    }
}
