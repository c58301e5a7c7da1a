use std::fs;

use qledger_guard::record_file::RecordFile;
use tempfile::NamedTempFile;

const CHAIN_ID: [u8; 32] = [1; 32];

fn load_value(file: &NamedTempFile, chain_id: [u8; 32]) -> Option<Vec<u8>> {
    RecordFile::load_from(file.reopen().unwrap(), chain_id).unwrap().get_value().map(Vec::from)
}

#[test]
fn torn_write_leaves_the_previous_value() {
    let (file, torn_file) = (NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
    let mut record_file = RecordFile::load_from(file.reopen().unwrap(), CHAIN_ID).unwrap();
    let mut previous_value = None;
    for (byte, length) in (1..).zip([1000, 4052, 4053, 9000, 9000, 600, 9000]) {
        let value = vec![byte; length];
        let mut old_image = fs::read(&file).unwrap();
        record_file.store_value(value.clone()).unwrap();
        assert_eq!(load_value(&file, CHAIN_ID), Some(value.clone()));

        // Each written sector in turn is the one that the power loss drops.
        let new_image = fs::read(&file).unwrap();
        old_image.resize(new_image.len(), 0);
        for (index, old_sector) in old_image.chunks(512).enumerate() {
            let mut image = new_image.clone();
            image[index * 512..][..old_sector.len()].copy_from_slice(old_sector);
            if image != new_image {
                fs::write(&torn_file, image).unwrap();
                assert_eq!(load_value(&torn_file, CHAIN_ID), previous_value, "length {length}, sector {index}");
            }
        }
        previous_value = Some(value);
    }
}

#[test]
fn record_of_another_chain_reads_as_absent() {
    let file = NamedTempFile::new().unwrap();
    RecordFile::load_from(file.reopen().unwrap(), CHAIN_ID).unwrap().store_value(vec![1]).unwrap();
    assert_eq!(load_value(&file, [2; 32]), None);
}

#[test]
fn failed_write_is_an_error() {
    let file = NamedTempFile::new().unwrap();
    let mut read_only = RecordFile::load_from(fs::File::open(&file).unwrap(), CHAIN_ID).unwrap();
    assert!(read_only.store_value(vec![1]).is_err());
    assert_eq!(read_only.get_value(), None);
}
