//! Resolves one node's host name outside the runtime. A lookup cannot be cancelled, so on the runtime's blocking
//! threads it would delay the shutdown, and many would delay the writes of the state.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::watch;

type LookupResult = Result<Vec<SocketAddr>, Arc<std::io::Error>>;

/// Concurrent connection attempts share one lookup, so a node costs one thread at most.
#[derive(Default)]
pub(crate) struct DetachedResolver {
    latest_lookup: Mutex<Option<watch::Receiver<Option<LookupResult>>>>,
}

impl DetachedResolver {
    fn join_lookup(&self, name: Name) -> std::io::Result<watch::Receiver<Option<LookupResult>>> {
        let mut latest_lookup = self.latest_lookup.lock();
        if let Some(receiver) = latest_lookup.as_ref().filter(|receiver| receiver.borrow().is_none()) {
            return Ok(receiver.clone());
        }
        let (sender, receiver) = watch::channel(None);
        std::thread::Builder::new().name("name-lookup".into()).spawn(move || {
            sender.send_replace(Some((name.as_str(), 0).to_socket_addrs().map(Vec::from_iter).map_err(Arc::new)));
        })?;
        Ok(latest_lookup.insert(receiver).clone())
    }
}

impl Resolve for DetachedResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let receiver = self.join_lookup(name);
        Box::pin(async move {
            let result = receiver?.wait_for(Option::is_some).await?.clone();
            Ok(Box::new(result.transpose()?.into_iter().flatten()) as Addrs)
        })
    }
}
