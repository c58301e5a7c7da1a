//! Syncs received proposals on its own thread, at the same time as the syncs that a prevote waits for (C21).

use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use crossbeam_channel::Sender;
use parking_lot::Mutex;
use qledger_storage::DataDirectory;
use qledger_types::StoredProposal;

const FORMAT_VERSION: u32 = 1;

/// The lists that are not written yet. A later one replaces an earlier one, which bounds the queue.
#[derive(Default)]
struct PendingLists {
    current: Option<Vec<StoredProposal>>,
    lost: Option<Vec<StoredProposal>>,
}

/// Dropping it waits for the pending writes.
pub struct ProposalWriter {
    pending: Arc<Mutex<PendingLists>>,
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

impl ProposalWriter {
    /// Also returns the stored proposals. The thread ends after it has called `report_failure`.
    pub fn start(
        directory: &DataDirectory,
        report_failure: impl FnOnce(anyhow::Error) + Send + 'static,
    ) -> Result<(Self, Vec<StoredProposal>)> {
        let (mut current_file, stored_current) = directory.open_proposals("proposals", FORMAT_VERSION)?;
        let (mut lost_file, stored_lost) = directory.open_proposals("lost-proposals", FORMAT_VERSION)?;
        let (pending, (trigger, triggers)) = (Arc::<Mutex<PendingLists>>::default(), crossbeam_channel::bounded(1));
        let lists = Arc::clone(&pending);
        let write_lists = move |()| {
            let PendingLists { current, lost } = std::mem::take(&mut *lists.lock());
            // A proposal that moves to `lost` is in at least one file at all times.
            lost.map_or(Ok(()), |list| lost_file.write_value(&(FORMAT_VERSION, list)))?;
            current.map_or(Ok(()), |list| current_file.write_value(&(FORMAT_VERSION, list)))
        };
        let thread = std::thread::Builder::new().name("proposals".into()).spawn(move || {
            let result = triggers.iter().try_for_each(write_lists);
            result.context("cannot sync the received proposals").unwrap_or_else(report_failure);
        })?;
        Ok((Self { pending, thread: Some((trigger, thread)) }, [stored_current, stored_lost].concat()))
    }

    /// Never waits for the disk.
    pub fn queue_write(&self, current: Vec<StoredProposal>, lost: Option<Vec<StoredProposal>>) {
        let mut pending = self.pending.lock();
        *pending = PendingLists { current: Some(current), lost: lost.or(pending.lost.take()) };
        // A full channel already holds a trigger.
        self.thread.iter().for_each(|(trigger, _)| _ = trigger.try_send(()));
    }
}

impl Drop for ProposalWriter {
    fn drop(&mut self) {
        if let Some((trigger, thread)) = self.thread.take() {
            drop(trigger);
            _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::derive_validator_key;
    use qledger_types::{Hash, Proposal, Signable};

    use super::*;

    fn build_stored(round: u32) -> StoredProposal {
        let key = derive_validator_key(0);
        let proposal = Proposal { height: 1, round, proposer: 0, block_hash: Hash::ZERO }.sign(&Hash::ZERO, &key);
        StoredProposal { proposal, signer: key.get_public_key(), state: qledger_types::ProposalState::Undelivered }
    }

    #[test]
    fn restart_returns_the_last_current_and_the_last_lost_list() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(temporary.path(), Hash::ZERO).unwrap();
        let start_writer = || ProposalWriter::start(&directory, |error| panic!("{error:#}"));
        let (writer, stored) = start_writer().unwrap();
        assert_eq!(stored, []);
        writer.queue_write(vec![build_stored(1)], Some(vec![build_stored(0)]));
        (2..100).for_each(|round| writer.queue_write(vec![build_stored(round)], None));
        drop(writer);
        assert_eq!(start_writer().unwrap().1, [build_stored(99), build_stored(0)]);

        directory.open_proposals("proposals", FORMAT_VERSION).unwrap().0.write_value(&(2, Vec::new())).unwrap();
        let error = start_writer().err().unwrap().to_string();
        assert!(error.contains("its format version is 2, expected 1"), "{error}");
    }
}
