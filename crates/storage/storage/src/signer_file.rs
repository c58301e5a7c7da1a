//! The signing record's file, which detects that it is a copy.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{Height, Round, SignerRecord, SigningRecord, encode};

use crate::error::{IoContext, Result, StorageError};
use crate::files::allow_missing;
use crate::{DataDirectory, RecordFile};

const FILE_NAME: &str = "signing";
/// Precedes the version. A version 1 record starts with its height instead, which never has this value.
const VERSION_MARKER: [u8; 8] = [0xFF; 8];
const RECORD_VERSION: u32 = 5;
/// The allowance for the time between reading the clock and writing the file.
const WRITE_DELAY: Duration = Duration::from_secs(1);

/// Changes when a file is copied to a new one or overwritten, but not with its mount, device or directory.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct FileIdentity {
    inode: u64,
    /// `None` on a file system that does not record it.
    birth_time_ns: Option<u128>,
    /// A restore that overwrites the file keeps the other fields, but no program can set the status change time.
    max_change_time_ns: u128,
}

impl FileIdentity {
    /// The identity after a write that starts now.
    fn predict(metadata: &Metadata) -> Self {
        // A file server's clock may be ahead of this machine's.
        let now_ns = convert_to_unix_ns(SystemTime::now()).max(get_change_time_ns(metadata));
        Self {
            inode: metadata.ino(),
            birth_time_ns: get_birth_time_ns(metadata),
            max_change_time_ns: now_ns + WRITE_DELAY.as_nanos(),
        }
    }

    fn matches_file(&self, metadata: &Metadata) -> bool {
        (self.inode, self.birth_time_ns) == (metadata.ino(), get_birth_time_ns(metadata))
            && get_change_time_ns(metadata) <= self.max_change_time_ns
    }
}

fn is_original_file(identity: Option<FileIdentity>, metadata: &Metadata) -> bool {
    match identity {
        Some(identity) => identity.matches_file(metadata),
        // A copy of a version 1 record is recognized only if it preserved the modification time, as backup tools do.
        None => {
            metadata.modified().is_ok_and(|time| get_change_time_ns(metadata) <= convert_to_unix_ns(time + WRITE_DELAY))
        }
    }
}

fn convert_to_unix_ns(time: SystemTime) -> u128 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos()
}

fn get_birth_time_ns(metadata: &Metadata) -> Option<u128> {
    metadata.created().ok().map(convert_to_unix_ns)
}

fn get_change_time_ns(metadata: &Metadata) -> u128 {
    Duration::new(metadata.ctime().try_into().unwrap_or(0), metadata.ctime_nsec() as u32).as_nanos()
}

pub struct SignerFile(RecordFile<()>);

impl SignerFile {
    /// The returned record is durable. It is incomplete if the file was missing, damaged or restored from a copy.
    pub fn open(directory: &DataDirectory) -> Result<(Self, SignerRecord)> {
        let path = directory.get_path().join(FILE_NAME);
        let metadata = allow_missing(fs::metadata(&path)).map_read_error(&path)?;
        let (file, bytes) = RecordFile::read_for_replacement(path.clone())?;
        let stored = bytes.map(|bytes| decode_record(directory.get_path(), &bytes)).transpose()?.flatten();
        let record = match (stored, metadata) {
            (Some((identity, record)), Some(metadata)) if !is_original_file(identity, &metadata) => {
                tracing::warn!(path = %path.display(), "the signing record was copied or changed, and may be outdated");
                SignerRecord { is_complete: false, record_id: None, ..record }
            }
            (Some((_, record)), _) => record,
            (None, Some(_)) => {
                directory.report_damage(&format_args!("{} is damaged, so the validator abstains", path.display()));
                SignerRecord::default()
            }
            (None, None) => SignerRecord::default(),
        };
        // The record may be only in the page cache.
        let mut file = Self(file);
        file.write_record(&record)?;
        Ok((file, record))
    }

    /// Whether [`Self::open`] would return a complete record. Takes no lock and writes nothing.
    pub fn has_complete_record(data_directory: &Path) -> Result<bool> {
        Ok(Self::read_original_record(data_directory)?.is_some_and(|record| record.is_complete))
    }

    /// `None` if the file is missing, damaged or a copy. Takes no lock and writes nothing.
    pub fn read_original_record(data_directory: &Path) -> Result<Option<SignerRecord>> {
        Ok(Self::read_stored_record(data_directory)?.and_then(|(record, is_original)| is_original.then_some(record)))
    }

    /// Like [`Self::read_original_record`], but also of a copy. The flag says whether the file is the original.
    pub fn read_stored_record(data_directory: &Path) -> Result<Option<(SignerRecord, bool)>> {
        let path = data_directory.join(FILE_NAME);
        let (_, bytes) = RecordFile::<()>::read_for_replacement(path.clone())?;
        let stored = bytes.map(|bytes| decode_record(data_directory, &bytes)).transpose()?.flatten();
        let Some((identity, record)) = stored else { return Ok(None) };
        Ok(Some((record, is_original_file(identity, &fs::metadata(&path).map_read_error(&path)?))))
    }

    /// Returns once `record` is durable. After one error, every later write fails too.
    pub fn write_record(&mut self, record: &SignerRecord) -> Result<()> {
        // A write that was delayed beyond `WRITE_DELAY` would read as a restore, so it is repeated.
        loop {
            let mut identity = None;
            let metadata = self.0.write_with_metadata(|metadata| {
                encode(&(VERSION_MARKER, RECORD_VERSION, *identity.insert(FileIdentity::predict(metadata)), record))
            })?;
            if identity.is_some_and(|identity| identity.matches_file(&metadata)) {
                return Ok(());
            }
        }
    }
}

/// Versions 2 and 3 do not show whether the recovery of an incomplete record needed a permit, so it is assumed.
/// Only such a recovery sets both heights this close together (G9, G10).
fn infer_permitted_height(record: SignerRecord) -> SignerRecord {
    let recovery_height = record.skip_first_round_through.checked_sub(1);
    let permitted_height =
        recovery_height.filter(|height| record.is_complete && *height <= record.abstain_through.saturating_add(1));
    SignerRecord { permitted_height, ..record }
}

/// Version 4 also has the rounds that `node abandon-block` closed at later heights. A manifest makes those slots fresh,
/// but until one is adopted the signer abstains at those heights.
fn decode_version_3_or_4(version: u32, mut bytes: &[u8]) -> std::io::Result<SignerRecord> {
    let (parent, membership_epoch, round_certificate, used_slot, lock) = BorshDeserialize::deserialize(&mut bytes)?;
    let (is_complete, abstain_through, skip_first_round_through, declaration) =
        BorshDeserialize::deserialize(&mut bytes)?;
    let record = SignerRecord {
        parent,
        membership_epoch,
        round_certificate,
        used_slot,
        lock,
        is_complete,
        abstain_through,
        skip_first_round_through,
        declaration,
        ..SignerRecord::default()
    };
    if version == 3 {
        return Ok(infer_permitted_height(record));
    }
    type Slot = (Height, Round);
    let (abandoned_slots, permitted_height, former_slots, evicted_slot): (Vec<Slot>, _, Vec<Slot>, Slot) =
        borsh::from_slice(bytes)?;
    let slots = abandoned_slots.into_iter().chain(former_slots).chain([evicted_slot]);
    Ok(SignerRecord { used_slot: slots.fold(record.used_slot, Slot::max), permitted_height, ..record })
}

/// Returns `None` for a damaged record. A version 1 record has no identity.
fn decode_record(directory: &Path, bytes: &[u8]) -> Result<Option<(Option<FileIdentity>, SignerRecord)>> {
    let Some(mut content) = bytes.strip_prefix(&VERSION_MARKER) else {
        return Ok(borsh::from_slice::<SigningRecord>(bytes).ok().map(|record| (None, record.into())));
    };
    match u32::deserialize(&mut content) {
        Ok(RECORD_VERSION) => Ok(borsh::from_slice(content).ok().map(|(identity, record)| (Some(identity), record))),
        Ok(version @ (3 | 4)) => {
            let identity = FileIdentity::deserialize(&mut content).ok().map(Some);
            Ok(identity.zip(decode_version_3_or_4(version, content).ok()))
        }
        Ok(2) => {
            let identity = FileIdentity::deserialize(&mut content).ok().map(Some);
            Ok(identity.zip(SignerRecord::decode_version_2(content).ok().map(infer_permitted_height)))
        }
        Ok(version) => Err(StorageError::Format {
            path: directory.into(),
            reason: format!("its signing record has version {version}, expected at most {RECORD_VERSION}"),
        }),
        Err(_) => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::{Hash, Proposal};

    use super::*;

    #[test]
    fn version_3_record_stays_complete() {
        let (identity, absent) = (FileIdentity { inode: 1, birth_time_ns: None, max_change_time_ns: 2 }, None::<()>);
        let fields = (absent, 0_u64, absent, (7_u64, 2_u32), absent, true, 0_u64, 0_u64, absent);
        let (_, record) =
            decode_record(Path::new(""), &encode(&(VERSION_MARKER, 3_u32, identity, fields))).unwrap().unwrap();
        assert_eq!(record, SignerRecord { used_slot: (7, 2), is_complete: true, ..SignerRecord::default() });
    }

    #[test]
    fn version_3_record_assumes_that_its_rejoin_needed_a_permit() {
        let (identity, absent) = (FileIdentity { inode: 1, birth_time_ns: None, max_change_time_ns: 2 }, None::<()>);
        let fields = (absent, 0_u64, absent, (7_u64, 2_u32), absent, true, 6_u64, 8_u64, absent);
        let (_, record) =
            decode_record(Path::new(""), &encode(&(VERSION_MARKER, 3_u32, identity, fields))).unwrap().unwrap();
        assert_eq!(record.permitted_height, Some(7));
    }

    #[test]
    fn version_4_record_keeps_the_slots_of_an_abandoned_block_closed() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path(), Hash::ZERO).unwrap();
        let (identity, absent) = (FileIdentity { inode: 1, birth_time_ns: None, max_change_time_ns: 2 }, None::<()>);
        let fields = (absent, 0_u64, absent, (7_u64, 2_u32), absent, true, 0_u64, 0_u64, absent);
        for (abandoned_slots, used_slot) in [(vec![], (7, 2)), (vec![(9_u64, 1_u32)], (9, 1))] {
            let added_fields = (abandoned_slots, Some(3_u64), vec![(5_u64, 4_u32)], (0_u64, 0_u32));
            let bytes = encode(&(VERSION_MARKER, 4_u32, identity, fields, added_fields));
            let (_, record) = decode_record(directory.get_path(), &bytes).unwrap().unwrap();
            let expected =
                SignerRecord { used_slot, is_complete: true, permitted_height: Some(3), ..SignerRecord::default() };
            assert_eq!(record, expected);
        }
    }

    #[test]
    fn version_2_record_closes_the_slot_of_its_early_proposal() {
        let identity = FileIdentity { inode: 1, birth_time_ns: None, max_change_time_ns: 2 };
        let proposal = Proposal { height: 8, round: 0, proposer: 0, block_hash: Hash::ZERO };
        for (early_proposal, skip_first_round_through, permitted_height) in
            [(None, 5, Some(4)), (Some(proposal), 8, None)]
        {
            let absent = None::<()>;
            let fields = (absent, 3_u64, absent, (7_u64, 2_u32), early_proposal, absent, true, 4_u64, 5_u64, absent);
            let bytes = encode(&(VERSION_MARKER, 2_u32, identity, fields));
            let (decoded_identity, record) = decode_record(Path::new(""), &bytes).unwrap().unwrap();
            let expected = SignerRecord {
                membership_epoch: 3,
                used_slot: (7, 2),
                is_complete: true,
                abstain_through: 4,
                skip_first_round_through,
                permitted_height,
                ..SignerRecord::default()
            };
            assert_eq!((decoded_identity.map(|identity| identity.inode), record), (Some(1), expected));
        }
    }
}
