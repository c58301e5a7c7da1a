//! The data directory's identity and the signing record.

use std::fs;

use qledger_storage::{DataDirectory, StorageError};
use qledger_types::{Hash, Operation, SigningRecord};

use crate::support::{Chain, flip_bit, truncate_file};

fn build_record(height: u64) -> SigningRecord {
    SigningRecord { height, ..SigningRecord::default() }
}

#[test]
fn refuses_another_chain_or_version_and_repairs_one_damaged_copy() {
    let root = tempfile::tempdir().unwrap();
    let (path, open_directory) = (root.path().join("format"), |chain_id| DataDirectory::open(root.path(), chain_id));
    drop(open_directory(Hash::ZERO).unwrap());
    assert!(open_directory(Hash([1; 32])).unwrap_err().to_string().contains("its chain id is 0000"));

    let original = fs::read(&path).unwrap();
    flip_bit(&path, 20);
    drop(open_directory(Hash::ZERO).unwrap());
    assert_eq!(fs::read(&path).unwrap(), original);

    let mut fields = original[..44].to_vec();
    fields[8] = 5;
    fs::write(&path, [fields.as_slice(), &crc32fast::hash(&fields).to_le_bytes()].concat()).unwrap();
    assert!(open_directory(Hash::ZERO).unwrap_err().to_string().contains("format version is 5, expected 1 to 4"));
    fs::remove_file(&path).unwrap();
    assert!(matches!(open_directory(Hash::ZERO), Err(StorageError::Format { .. })));
}

#[test]
fn a_damaged_signing_record_never_reads_as_an_older_one() {
    let root = tempfile::tempdir().unwrap();
    let (directory, path) = (DataDirectory::open(root.path(), Hash::ZERO).unwrap(), root.path().join("signing"));
    let read_record = || directory.open_signing_record().unwrap().1;
    assert_eq!(read_record(), None);
    for height in 1..=4 {
        directory.open_signing_record().unwrap().0.write_value(&build_record(height)).unwrap();
        assert_eq!(read_record(), Some(build_record(height)));
    }
    let original = fs::read(&path).unwrap();
    for offset in 0..original.len() {
        flip_bit(&path, offset);
        assert_eq!(read_record(), None, "offset {offset}");
        flip_bit(&path, offset);
    }
    // The newest value is in the second slot.
    fs::write(&path, [&original[..4096], &[0; 4096]].concat()).unwrap();
    assert_eq!(read_record(), None);
    truncate_file(&path, 4096);
    assert_eq!(read_record(), None);
    directory.open_signing_record().unwrap().0.write_value(&build_record(5)).unwrap();
    assert_eq!(read_record(), Some(build_record(5)));
}

#[test]
fn a_torn_write_yields_the_last_acknowledged_value() {
    let root = tempfile::tempdir().unwrap();
    let (directory, path) = (DataDirectory::open(root.path(), Hash::ZERO).unwrap(), root.path().join("operations"));
    let chain = Chain::new(0);
    let build_list = |validator, count| vec![Operation::Evidence(chain.build_evidence(validator)); count];
    let (mut file, _) = directory.open_operations().unwrap();
    file.write_value(&build_list(0, 5)).unwrap();
    file.write_value(&build_list(1, 5)).unwrap();
    let before = fs::read(&path).unwrap();
    file.write_value(&build_list(2, 5)).unwrap();
    let after = fs::read(&path).unwrap();
    assert_eq!(before.len(), after.len(), "the write is in place");

    // Each proper subset of the value's three sectors reaches the disk.
    for mask in 0..7 {
        let sectors = before.chunks(512).zip(after.chunks(512)).enumerate();
        let torn = sectors.flat_map(|(index, (old, new))| if mask >> index & 1 == 1 { new } else { old });
        fs::write(&path, torn.copied().collect::<Vec<_>>()).unwrap();
        let (mut file, value) = directory.open_operations().unwrap();
        assert_eq!(value, Some(build_list(1, 5)), "mask {mask}");
        for list in [build_list(3, 5), build_list(3, 100), Vec::new()] {
            file.write_value(&list).unwrap();
            assert_eq!(directory.open_operations().unwrap().1, Some(list));
        }
    }
}

#[test]
fn a_record_with_the_largest_generation_can_be_replaced() {
    let root = tempfile::tempdir().unwrap();
    let (directory, path) = (DataDirectory::open(root.path(), Hash::ZERO).unwrap(), root.path().join("signing"));
    directory.open_signing_record().unwrap().0.write_value(&build_record(1)).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[12..20].fill(u8::MAX);
    let checksum = crc32fast::hash(&[&0u64.to_le_bytes(), &bytes[4..512]].concat());
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(&path, bytes).unwrap();

    let (mut file, record) = directory.open_signing_record().unwrap();
    assert_eq!(record, Some(build_record(1)));
    for height in 2..=3 {
        file.write_value(&build_record(height)).unwrap();
        assert_eq!(directory.open_signing_record().unwrap().1, Some(build_record(height)));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_short_value_dirties_one_page_of_a_large_record_file() {
    let count_written_bytes = || -> u64 {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap();
        text.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok()).unwrap()
    };
    let root = tempfile::tempdir().unwrap();
    let (mut file, _) = DataDirectory::open(root.path(), Hash::ZERO).unwrap().open_operations().unwrap();
    file.write_value(&vec![qledger_types::Operation::Evidence(Chain::new(0).build_evidence(1)); 100]).unwrap();
    let initial_count = count_written_bytes();
    (0..10).for_each(|_| file.write_value(&Vec::new()).unwrap());
    // A file system without a journal also charges the inode's page.
    let byte_count = count_written_bytes() - initial_count;
    assert!(byte_count <= 10 * 2 * 4096, "10 writes dirtied {byte_count} bytes");
}
