//! A validator's registered address, which its operator moves between two nodes.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};

use crate::harness::Harness;

/// A TCP proxy. As with a DNS name, a move affects only later connections.
pub struct FloatingAddress {
    pub address: SocketAddr,
    target: Arc<Mutex<SocketAddr>>,
}

impl FloatingAddress {
    pub fn bind(harness: &Harness, port: u16, target: SocketAddr) -> Result<Self> {
        let listener = harness.runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, port)))?;
        let (address, target) = (listener.local_addr()?, Arc::new(Mutex::new(target)));
        let shared_target = Arc::clone(&target);
        harness.runtime.spawn(async move {
            while let Ok((dialer, _)) = listener.accept().await {
                tokio::spawn(relay_connection(dialer, *shared_target.lock()));
            }
        });
        Ok(Self { address, target })
    }

    pub fn set_target(&self, target: SocketAddr) {
        *self.target.lock() = target;
    }
}

async fn relay_connection(mut dialer: TcpStream, target: SocketAddr) -> Result<()> {
    let mut node = TcpStream::connect(target).await?;
    dialer.set_nodelay(true)?;
    node.set_nodelay(true)?;
    Ok(tokio::io::copy_bidirectional(&mut dialer, &mut node).await.map(drop)?)
}
