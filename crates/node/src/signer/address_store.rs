//! The addresses of validators that a signer keeps for the next node that it serves (N27).

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use qledger_types::encode;

use super::wire::PeerAddresses;

const FILE_NAME: &str = "peer-addresses";

pub(super) struct AddressStore {
    addresses: Arc<Mutex<PeerAddresses>>,
    write_requests: crossbeam_channel::Sender<()>,
}

impl AddressStore {
    /// A missing or damaged file counts as empty. A thread writes it, so that a slow disk delays no signature.
    pub fn open(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let stored = std::fs::read(&path).ok().and_then(|bytes| borsh::from_slice::<PeerAddresses>(&bytes).ok());
        let addresses = Arc::new(Mutex::new(stored.unwrap_or_default()));
        let (write_requests, receiver) = crossbeam_channel::bounded(1);
        let store = Self { addresses: addresses.clone(), write_requests };
        std::thread::Builder::new().name("signer-address".into()).spawn(move || {
            for () in receiver {
                let bytes = encode(&*addresses.lock());
                if let Err(error) = qledger_files::write_atomically(&path, &bytes) {
                    tracing::warn!(path = %path.display(), %error, "cannot store the validators' addresses");
                }
            }
        })?;
        Ok(store)
    }

    /// Stores `new_addresses` unless it is empty, and returns the stored list.
    pub fn exchange_addresses(&self, new_addresses: PeerAddresses) -> PeerAddresses {
        let mut addresses = self.addresses.lock();
        if !new_addresses.is_empty() && new_addresses != *addresses {
            *addresses = new_addresses;
            // If the channel is full, the queued write will read the new list.
            _ = self.write_requests.try_send(());
        }
        addresses.clone()
    }
}
