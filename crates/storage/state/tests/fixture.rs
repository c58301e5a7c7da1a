//! The committed checkpoint of manifest version 1, which has every kind of piece and must stay readable.
//!
//! To add the fixture of a new version, run this test with `QLEDGER_WRITE_FIXTURE` set to an empty directory.

use std::path::{Path, PathBuf};

use qledger_state::testing::{ModelState, build_account, build_receipt};
use qledger_state::{CertifiedState, Pacing, write_genesis};
use qledger_types::{Account, AccountChange, Outputs};

#[test]
fn the_manifest_of_version_1_opens() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let output_directory =
        std::env::var_os("QLEDGER_WRITE_FIXTURE").map_or(temporary_directory.path().to_owned(), PathBuf::from);
    let (mut model, path) = (ModelState::new((0..20).map(build_account).collect()), output_directory.join("0.state"));
    let state = CertifiedState::open(&path, &write_genesis(&path, &model.accounts).unwrap().state_root, 1).unwrap();
    for (height, ids) in [(1, [2_u32, 9]), (2, [3, 9]), (3, [9, 20])] {
        let build_change = |id: u32| AccountChange {
            id: id.into(),
            account: Account { balance: u64::into(height), ..build_account(id.into()) },
        };
        let outputs =
            Outputs::new([build_receipt(9, height)].as_slice().into(), ids.map(build_change).as_slice().into());
        state.apply_outputs(height, &outputs, &model.apply_outputs(&outputs)).unwrap();
        let path = output_directory.join(format!("{height}.manifest"));
        state.begin_checkpoint().unwrap().write_checkpoint(&path, &Pacing::default()).unwrap();
    }
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/manifest-1/3.manifest");
    let state = CertifiedState::open(&path, &model.compute_root(), 1).unwrap();
    assert!(state.read_accounts(&Vec::from_iter(0..21)).unwrap().1.iter().flatten().eq(&model.accounts));
}
