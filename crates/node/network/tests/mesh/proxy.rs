//! A TCP proxy that can stop forwarding on one connection without closing it.

use std::sync::Arc;

use parking_lot::Mutex;
use qledger_types::PublicKey;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::fixture::{Node, wait_for_session};

pub struct Proxy {
    pub entry: (PublicKey, String),
    connections: Arc<Mutex<Vec<CancellationToken>>>,
}

impl Proxy {
    pub async fn spawn(target: &Node) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let entry = (target.key, listener.local_addr().unwrap().to_string());
        let target_address = target.network.get_local_address();
        let proxy = Self { entry, connections: Arc::default() };
        let connections = proxy.connections.clone();
        tokio::spawn(async move {
            loop {
                let (mut inbound, _) = listener.accept().await.unwrap();
                let Ok(mut outbound) = TcpStream::connect(target_address).await else { continue };
                let frozen = CancellationToken::new();
                connections.lock().push(frozen.clone());
                tokio::spawn(async move {
                    let forward = tokio::io::copy_bidirectional(&mut inbound, &mut outbound);
                    if frozen.run_until_cancelled(forward).await.is_none() {
                        std::future::pending::<()>().await;
                    }
                });
            }
        });
        proxy
    }

    /// Makes `dialer` reach `listener` through a new proxy, and waits for the session.
    pub async fn connect_nodes(dialer: &Node, listener: &Node) -> Self {
        let proxy = Self::spawn(listener).await;
        dialer.network.set_validators([proxy.entry.clone()]);
        wait_for_session(dialer, listener).await;
        proxy
    }

    /// `index` counts accepted connections: a session's control connection, then its bulk connection.
    pub fn freeze_connection(&self, index: usize) {
        self.connections.lock()[index].cancel();
    }

    pub fn get_connection_count(&self) -> usize {
        self.connections.lock().len()
    }
}
