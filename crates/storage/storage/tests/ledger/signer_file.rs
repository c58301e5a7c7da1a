//! The signing record's versions and file identity.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use qledger_storage::{DataDirectory, SignerFile};
use qledger_types::{Hash, SignerRecord};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-1/signing");

fn build_record(height: u64) -> SignerRecord {
    SignerRecord { used_slot: (height, 2), is_complete: true, ..SignerRecord::default() }
}

fn open_record(path: &Path) -> (SignerFile, SignerRecord) {
    SignerFile::open(&DataDirectory::open(path, Hash::ZERO).unwrap()).unwrap()
}

#[test]
fn the_version_1_fixture_is_adopted_and_then_has_an_identity() {
    let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    fs::copy(FIXTURE_PATH, original.path().join("signing")).unwrap();
    for _ in 0..2 {
        assert_eq!(open_record(original.path()).1, build_record(19));
    }
    fs::copy(original.path().join("signing"), copy.path().join("signing")).unwrap();
    assert!(!open_record(copy.path()).1.is_complete);
}

#[test]
fn a_version_1_record_that_was_restored_with_its_modification_time_is_incomplete() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("signing");
    fs::copy(FIXTURE_PATH, &path).unwrap();
    fs::File::open(&path).unwrap().set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
    assert_eq!(open_record(root.path()).1, SignerRecord { is_complete: false, ..build_record(19) });
}

#[test]
fn a_copied_record_keeps_its_slot_and_stays_incomplete_after_a_restart() {
    let root = tempfile::tempdir().unwrap();
    let (path, backup_path) = (root.path().join("signing"), root.path().join("backup"));
    open_record(root.path()).0.write_record(&build_record(5)).unwrap();
    fs::copy(&path, &backup_path).unwrap();
    open_record(root.path()).0.write_record(&build_record(6)).unwrap();
    fs::rename(&backup_path, &path).unwrap();
    for _ in 0..2 {
        assert_eq!(open_record(root.path()).1, SignerRecord { is_complete: false, ..build_record(5) });
    }
}

#[test]
fn a_record_that_was_overwritten_in_place_is_incomplete() {
    let root = tempfile::tempdir().unwrap();
    let (path, (mut file, _)) = (root.path().join("signing"), open_record(root.path()));
    file.write_record(&build_record(5)).unwrap();
    let (backup, backup_time) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap());
    file.write_record(&build_record(6)).unwrap();
    // The record allows its own write one second.
    std::thread::sleep(Duration::from_millis(1100));
    fs::write(&path, backup).unwrap();
    fs::File::open(&path).unwrap().set_modified(backup_time).unwrap();
    assert_eq!(open_record(root.path()).1, SignerRecord { is_complete: false, ..build_record(5) });
}

#[test]
fn a_record_in_a_renamed_directory_is_complete() {
    let root = tempfile::tempdir().unwrap();
    let (old_path, new_path) = (root.path().join("old"), root.path().join("new"));
    open_record(&old_path).0.write_record(&build_record(5)).unwrap();
    fs::rename(&old_path, &new_path).unwrap();
    assert_eq!(open_record(&new_path).1, build_record(5));
}

/// A validator of release d329190 wrote the fixture.
#[test]
fn the_version_2_fixture_keeps_its_parent_and_slot() {
    let root = tempfile::tempdir().unwrap();
    let fixture_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/signing-version-2/signing");
    fs::copy(fixture_path, root.path().join("signing")).unwrap();
    let record = open_record(root.path()).1;
    assert_eq!((record.parent.as_ref().unwrap().header.height, record.used_slot), (35, (35, 0)));
    assert_eq!(open_record(root.path()).1, record);
}
