//! One TCP proxy per ordered pair of nodes, which can withhold or delay the bytes of each direction.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use qledger_devnet::Devnet;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES: usize = 32 << 10;
/// Chunks in flight in one direction of one connection.
const MAX_QUEUED_CHUNKS: usize = 256;
const BLOCKED_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Everything that one node sends to another, whichever of them dialed.
#[derive(Default)]
pub struct Link {
    /// Bytes wait, as under packet loss, and arrive after the heal if the connection still exists.
    pub is_blocked: AtomicBool,
    pub delay_ms: AtomicU64,
    /// Bytes that were withheld or delayed.
    pub affected_bytes: AtomicU64,
}

/// `links[sender][receiver]`.
pub type Links = Vec<Vec<Arc<Link>>>;

/// Routes all peer traffic of `devnet` through proxies, from each node's next start.
pub async fn start_proxies(devnet: &Devnet) -> Result<Links> {
    let (layout, node_count) = (devnet.get_layout(), devnet.count_nodes());
    let links: Links = (0..node_count).map(|_| (0..node_count).map(|_| Arc::default()).collect()).collect();
    for (target_index, validator) in devnet.get_genesis().validators.iter().enumerate() {
        let target = layout.load_config(target_index)?.network.listen_address;
        for dialer_index in (0..node_count).filter(|index| *index != target_index) {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            let address = listener.local_addr()?.to_string();
            layout.edit_config(dialer_index, |config| {
                config.network.address_overrides.insert(validator.name.clone(), address);
            })?;
            let directions = [&links[dialer_index][target_index], &links[target_index][dialer_index]].map(Arc::clone);
            tokio::spawn(async move {
                loop {
                    match listener.accept().await {
                        Ok((dialer, _)) => drop(tokio::spawn(relay_connection(dialer, target, directions.clone()))),
                        Err(_) => sleep(BLOCKED_POLL_INTERVAL).await,
                    }
                }
            });
        }
    }
    Ok(links)
}

async fn relay_connection(dialer: TcpStream, target: SocketAddr, [forward, backward]: [Arc<Link>; 2]) -> Result<()> {
    let target = TcpStream::connect(target).await?;
    dialer.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let ((dialer_reader, dialer_writer), (target_reader, target_writer)) = (dialer.into_split(), target.into_split());
    tokio::try_join!(
        relay_bytes(dialer_reader, target_writer, &forward),
        relay_bytes(target_reader, dialer_writer, &backward)
    )?;
    Ok(())
}

async fn relay_bytes(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf, link: &Link) -> Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
    let read_chunks = async move {
        loop {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            // An empty chunk is the end of the stream, which a partition withholds too.
            let is_end = reader.read_buf(&mut chunk).await.unwrap_or(0) == 0;
            sender.send((Instant::now(), chunk)).await?;
            if is_end {
                return anyhow::Ok(());
            }
        }
    };
    let write_chunks = async move {
        while let Some((received_at, chunk)) = receiver.recv().await {
            let delay = Duration::from_millis(link.delay_ms.load(Ordering::Relaxed));
            if !delay.is_zero() || link.is_blocked.load(Ordering::Relaxed) {
                link.affected_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
                sleep_until(received_at + delay).await;
            }
            while link.is_blocked.load(Ordering::Relaxed) {
                sleep(BLOCKED_POLL_INTERVAL).await;
            }
            writer.write_all(&chunk).await?;
        }
        anyhow::Ok(writer.shutdown().await?)
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}
