//! A checkpoint file that changes after it was verified.

use std::fs::File;
use std::os::unix::fs::FileExt;

use qledger_state::testing::{ModelState, build_account, build_receipt};
use qledger_state::{CertifiedState, StateError};
use qledger_types::{AccountChange, Outputs, Records};

const DAMAGED_ID: u32 = 500;
const KEY_OFFSET: u64 = 4096 + 48 * DAMAGED_ID as u64;

fn open_state() -> (tempfile::NamedTempFile, ModelState, CertifiedState) {
    let mut model = ModelState::new((0..1000).map(build_account).collect());
    let root = model.apply_outputs(&Outputs::new([build_receipt(9, 1)].into_iter().collect(), Records::default()));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, model.encode_checkpoint()).unwrap();
    let state = CertifiedState::open(file.path(), &root, 1).unwrap();
    (file, model, state)
}

fn assert_damage_is_detected(damage_file: impl Fn(&File)) {
    let (file, mut model, state) = open_state();
    damage_file(file.as_file());
    assert_eq!(state.read_accounts(&[0]).unwrap().1, [Some(build_account(0))]);
    assert!(!state.get_checkpoint().is_damaged());
    let change = AccountChange { id: (DAMAGED_ID + 1).into(), account: build_account(1) };
    let outputs = Outputs::new(Records::default(), [change].into_iter().collect());
    for error in [
        state.read_accounts(&[DAMAGED_ID]).unwrap_err(),
        state.read_account(DAMAGED_ID, true).unwrap_err(),
        state.get_checkpoint().read_chunk(0).unwrap_err(),
        state.apply_outputs(2, &outputs, &model.apply_outputs(&outputs)).unwrap_err(),
    ] {
        assert!(matches!(error, StateError::InvalidCheckpoint { .. }), "{error}");
    }
    assert!(state.get_checkpoint().is_damaged());
}

#[test]
fn a_changed_byte_fails_every_read_of_its_leaf() {
    assert_damage_is_detected(|file| file.write_all_at(&[0xAA], KEY_OFFSET).unwrap());
}

#[test]
fn a_truncated_file_fails_reads_without_a_signal() {
    assert_damage_is_detected(|file| file.set_len(8192).unwrap());
}

#[test]
fn every_changed_byte_is_found_by_a_chunk_or_the_metadata() {
    let (file, model, state) = open_state();
    let (bytes, checkpoint) = (model.encode_checkpoint(), state.get_checkpoint());
    let mut chunk_indexes = 0..checkpoint.get_manifest().chunk_roots.len();
    for offset in (0..64).chain(4090..4100).chain(bytes.len() - 64..bytes.len()) {
        file.as_file().write_all_at(&[bytes[offset] ^ 1], offset as u64).unwrap();
        let has_damaged_chunk = chunk_indexes.clone().any(|index| checkpoint.read_chunk(index).is_err());
        assert!(has_damaged_chunk || checkpoint.verify_metadata().is_err(), "offset {offset}");
        file.as_file().write_all_at(&[bytes[offset]], offset as u64).unwrap();
    }
    assert!(checkpoint.verify_metadata().is_ok() && chunk_indexes.all(|index| checkpoint.read_chunk(index).is_ok()));
    drop(file);
    assert!(checkpoint.verify_metadata().is_err(), "an executor could not import a deleted file");
}
