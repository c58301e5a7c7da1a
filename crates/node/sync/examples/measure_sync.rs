//! Times a state sync of a genesis checkpoint over loopback TCP: `measure_sync DIRECTORY ACCOUNTS`.
//!
//! Of five peers, two are honest, one corrupts chunks, one truncates them and one stalls on them.

use std::error::Error;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use qledger_state::GenesisWriter;
use qledger_state::testing::build_account;
use qledger_storage::{DataDirectory, Ledger, LedgerOptions};
use qledger_sync::protocol::Request;
use qledger_sync::{Server, SyncOptions, SyncProgress, Transport, sync_state};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis};
use qledger_types::{ChainVerifier, PublicKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// Opens one connection per request.
struct LoopbackTransport(SocketAddr);

impl LoopbackTransport {
    async fn exchange_bytes(&self, request: &[u8]) -> io::Result<Vec<u8>> {
        let mut stream = TcpStream::connect(self.0).await?;
        stream.write_all(request).await?;
        stream.shutdown().await?;
        let mut response = Vec::with_capacity(2 << 20);
        stream.read_to_end(&mut response).await.map(|_| response)
    }
}

impl Transport for LoopbackTransport {
    fn list_peers(&self) -> Vec<PublicKey> {
        (0..5).map(|index| PublicKey([index; 32])).collect()
    }

    async fn request(&self, peer: PublicKey, request: Vec<u8>) -> Result<Bytes, String> {
        let mut response = self.exchange_bytes(&request).await.map_err(|error| error.to_string())?;
        match (Request::decode_bytes(&request)?, peer.0[0]) {
            (Request::Chunk { .. }, 0) => response[10] ^= 1,
            (Request::Chunk { .. }, 1) => response.truncate(10),
            (Request::Chunk { .. }, 2) => std::future::pending().await,
            _ => {}
        }
        Ok(response.into())
    }
}

async fn serve_connection(server: Arc<Server>, mut stream: TcpStream) -> io::Result<()> {
    let mut request = Vec::new();
    stream.read_to_end(&mut request).await?;
    stream
        .write_all(
            &tokio::task::spawn_blocking(move || server.serve_request(qledger_types::PublicKey::ZERO, &request))
                .await?,
        )
        .await
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, directory, account_count] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected DIRECTORY ACCOUNTS".into());
    };
    let (directory, account_count) = (tempfile::tempdir_in(directory)?, account_count.parse()?);
    let genesis_path = directory.path().join("genesis");
    let mut writer = GenesisWriter::create(&genesis_path)?;
    for first_id in (0..account_count).step_by(1 << 16) {
        writer.append_accounts(&Vec::from_iter((first_id..account_count).take(1 << 16).map(build_account)))?;
    }
    let genesis = Arc::new(build_genesis(&DEFAULT_STAKES, writer.finish_file()?.state_root, account_count));
    let chain_id = genesis.compute_chain_id();
    let options = LedgerOptions {
        directory: DataDirectory::open(&directory.path().join("server"), chain_id)?,
        genesis: Arc::clone(&genesis),
        genesis_checkpoint: Some(genesis_path),
        settings: Default::default(),
        on_event: Arc::new(|_| {}),
    };
    let server = Arc::new(Server::new(Ledger::open(options)?.ok_or("the ledger has no state")?));
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let transport = Arc::new(LoopbackTransport(listener.local_addr()?));
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve_connection(Arc::clone(&server), stream));
        }
    });

    for label in ["empty directory", "complete file"] {
        let options = SyncOptions {
            transitions: Vec::new(),
            genesis: Arc::clone(&genesis),
            verifier: Arc::new(ChainVerifier(chain_id)),
            get_local_height: Box::new(|| None),
            local_checkpoint: None,
            restart: None,
            download_directory: directory.path().to_owned(),
            settings: Default::default(),
        };
        let (start, (sender, progress)) = (Instant::now(), tokio::sync::watch::channel(SyncProgress::default()));
        sync_state(Arc::clone(&transport), options, sender).await?;
        println!("{label}: {:.2?}, {} peers named", start.elapsed(), progress.borrow().faults.len());
    }
    Ok(())
}
