//! Hashes and signs the own lane's batches, so that a remote signer's round trip does not block the replica thread.

use std::sync::Arc;

use crossbeam_channel::Sender;
use qledger_replica::{Event, SealRequest};
use qledger_types::{Hash, SigningKey};

/// The thread ends when the returned sender is dropped.
pub fn start_sealer(
    chain_id: Hash,
    key: Arc<dyn SigningKey>,
    events: Sender<Event>,
) -> std::io::Result<Sender<SealRequest>> {
    let (sender, requests) = crossbeam_channel::unbounded::<SealRequest>();
    std::thread::Builder::new()
        .name("sealer".into())
        .spawn(move || requests.iter().all(|request| events.send(request.seal_batch(&chain_id, &*key)).is_ok()))?;
    Ok(sender)
}
