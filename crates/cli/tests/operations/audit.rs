//! `audit` on archives of one empty block, which are intact on disk but may hold a wrong history.

use std::sync::Arc;

use qledger_registry::{build_header, build_tip};
use qledger_state::testing::ModelState;
use qledger_storage::{DataDirectory, Ledger, LedgerOptions, StorageSettings};
use qledger_types::testing::{DEFAULT_STAKES, build_certificate, build_genesis};
use qledger_types::{
    Account, AccountChange, Block, Body, Certificate, ChainVerifier, FinalizedBlock, Outputs, PublicKey, Records, Value,
};

use crate::fixture::Workspace;

/// Trusts the genesis, because no node serves these archives.
fn build_audit_command(workspace: &Workspace) -> String {
    let genesis: qledger_types::Genesis = serde_json::from_str(&workspace.read_file("genesis.json")).unwrap();
    format!("audit archive --genesis genesis.json --trusted-header 0:{}", genesis.compute_chain_id())
}

fn build_account(balance: u64) -> Account {
    Account::new(PublicKey([1; 32]), balance)
}

/// Both accounts open with 10. The block sets `new_balances`, and every validator signs that result.
fn write_archive(new_balances: &[u64], edit_certificate: fn(&mut Certificate)) -> Workspace {
    let (workspace, mut state) = (Workspace::create(), ModelState::new(vec![build_account(10); 2]));
    let genesis = Arc::new(build_genesis(&DEFAULT_STAKES, state.compute_root(), 2));
    workspace.write_file("genesis.json", &serde_json::to_string(&*genesis).unwrap());
    std::fs::write(workspace.get_path("genesis.checkpoint"), state.encode_checkpoint()).unwrap();

    let (chain_id, body) =
        (genesis.compute_chain_id(), Body { cut: Vec::new(), operations: Vec::new(), transaction_count: None });
    let (header, registry) = build_header(&genesis.build_tip(), &ChainVerifier(chain_id), 0, 1, &body).unwrap();
    let changes = (0_u32..).zip(new_balances);
    let changes = changes.map(|(id, balance)| AccountChange { id: id.into(), account: build_account(*balance) });
    let outputs = Arc::new(Outputs::new(Records::default(), changes.collect()));
    let result = outputs.build_result(state.apply_outputs(&outputs));
    let value = Value { block_hash: header.compute_hash(), result };
    let mut certificate = build_certificate(&chain_id, &genesis.build_membership(), 1, value);
    edit_certificate(&mut certificate);

    let options = LedgerOptions {
        directory: DataDirectory::open(&workspace.get_path("archive"), chain_id).unwrap(),
        genesis,
        genesis_checkpoint: Some(workspace.get_path("genesis.checkpoint")),
        settings: StorageSettings::default(),
        on_event: Arc::new(drop),
    };
    let (ledger, tip) = (Ledger::open(options).unwrap().unwrap(), build_tip(&header, result, registry));
    let finalized = FinalizedBlock { block: Arc::new(Block { header, body }), certificate, proposal: None, outputs };
    ledger.queue_commit(Arc::new(finalized), Arc::new(tip)).unwrap();
    ledger.flush_and_stop();
    workspace
}

#[test]
fn correct_history_passes() {
    let workspace = write_archive(&[], |_| {});
    assert!(workspace.run_command(&build_audit_command(&workspace)).contains("The audit passed: heights 1 to 1"));
}

#[test]
fn certificate_of_two_implementations_fails() {
    let workspace = write_archive(&[], |certificate| certificate.endorsements.truncate(2));
    assert!(
        workspace.assert_failure(&build_audit_command(&workspace), 1, "the audit FAILED at height 1").contains("Q2")
    );
}

#[test]
fn certificate_with_a_wrong_signature_fails() {
    let workspace = write_archive(&[], |certificate| {
        certificate.endorsements[3].signature = certificate.endorsements[0].signature;
    });
    assert!(
        workspace
            .assert_failure(&build_audit_command(&workspace), 1, "the audit FAILED at height 1")
            .contains("signature")
    );
}

#[test]
fn certified_result_that_moves_funds_without_a_transaction_fails() {
    let workspace = write_archive(&[7, 13], |_| {});
    for executor in ["flat", "sharded", "paged", "tree"] {
        let command = format!("{} --executor {executor}", build_audit_command(&workspace));
        workspace.assert_failure(&command, 1, "the audit FAILED at height 1: the executor gives");
    }
}
