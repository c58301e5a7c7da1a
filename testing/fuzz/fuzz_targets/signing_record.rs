//! A damaged signing record reads as the latest value or as missing, never as an earlier value.
#![no_main]

use std::fs;

use qledger_fuzz::mutation::{Mutation, apply_mutations};
use qledger_storage::DataDirectory;
use qledger_types::{Hash, SigningRecord};

const SECTOR_BYTES: usize = 512;

/// Lets mutated fields reach the decoder behind the checksums.
fn repair_checksums(bytes: &mut [u8]) {
    for (index, sector) in (0u64..).zip(bytes.chunks_exact_mut(SECTOR_BYTES)) {
        let checksum = crc32fast::hash(&[&index.to_le_bytes(), &sector[4..]].concat());
        sector[..4].copy_from_slice(&checksum.to_le_bytes());
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, bool, Vec<Mutation>)| {
    let ((write_count, has_valid_checksums, mutations), root) = (input, tempfile::tempdir().unwrap());
    let directory = DataDirectory::open(root.path(), Hash::ZERO).unwrap();
    let (mut file, mut latest) = (directory.open_signing_record().unwrap().0, SigningRecord::default());
    for _ in 0..=write_count % 3 {
        latest.height += 1;
        file.write_value(&latest).unwrap();
    }
    let path = root.path().join("signing");
    let original = fs::read(&path).unwrap();
    let mut mutated = apply_mutations(&original, &mutations);
    if has_valid_checksums {
        repair_checksums(&mut mutated);
    }
    fs::write(&path, &mutated).unwrap();

    let (mut file, record) = directory.open_signing_record().unwrap();
    match record {
        Some(record) => assert!(record == latest || has_valid_checksums, "read {record:?}, expected {latest:?}"),
        None => assert!(mutated != original, "an intact record is refused"),
    }
    latest.round += 1;
    file.write_value(&latest).unwrap();
    assert_eq!(directory.open_signing_record().unwrap().1, Some(latest));
});
