//! `audit` on archives of 64 empty blocks with checkpoints at every 16th height.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use qledger_archive::{ArchiveConfig, ArchivedHistory, Uploader};
use qledger_registry::{build_header, build_tip};
use qledger_state::testing::ModelState;
use qledger_storage::{DataDirectory, Head, Ledger, LedgerOptions, StorageSettings};
use qledger_test_support::poll_blocking;
use qledger_types::testing::{DEFAULT_STAKES, build_certificate, build_genesis};
use qledger_types::{Account, Block, Body, ChainVerifier, FinalizedBlock, Hash, Outputs, PublicKey, Records, Value};
use sha2::{Digest, Sha256};

use crate::fixture::Workspace;

struct TestArchive {
    workspace: Workspace,
    /// By height, from the chain id on.
    block_hashes: Vec<Hash>,
}

impl TestArchive {
    /// Each `interval_ms` gives another certified history from the same genesis.
    fn create(interval_ms: u64) -> Self {
        let (workspace, mut state) = (Workspace::create(), ModelState::new(vec![Account::new(PublicKey([1; 32]), 10)]));
        let genesis = Arc::new(build_genesis(&DEFAULT_STAKES, state.compute_root(), 1));
        workspace.write_file("genesis.json", &serde_json::to_string(&*genesis).unwrap());
        fs::write(workspace.get_path("genesis.checkpoint"), state.encode_checkpoint()).unwrap();
        fs::create_dir(workspace.get_path("archive")).unwrap();
        let (chain_id, mut tip) = (genesis.compute_chain_id(), genesis.build_tip());
        let options = LedgerOptions {
            directory: DataDirectory::open(&workspace.get_path("data"), chain_id).unwrap(),
            genesis,
            genesis_checkpoint: Some(workspace.get_path("genesis.checkpoint")),
            settings: StorageSettings { checkpoint_interval: 1, ..StorageSettings::default() },
            on_event: Arc::new(drop),
        };
        let (ledger, directory) = (Ledger::open(options).unwrap().unwrap(), Some(workspace.get_path("archive")));
        let config = ArchiveConfig { directory, checkpoint_interval_seconds: 0, ..ArchiveConfig::default() };
        let archive = ArchivedHistory::open(&config, chain_id, &workspace.get_path("data")).unwrap();
        let check = Box::new(|_: &_, _: &_| Ok(qledger_archive::Certification::Ambiguous));
        let (mut uploader, mut block_hashes) = (Uploader::new(&archive, &ledger, true, check), vec![chain_id]);
        for height in 1..=64 {
            let (body, verifier) =
                (Body { cut: Vec::new(), operations: Vec::new(), transaction_count: None }, ChainVerifier(chain_id));
            let (header, registry) = build_header(&tip, &verifier, 0, height * interval_ms, &body).unwrap();
            let outputs = Arc::new(Outputs::new(Records::default(), Records::default()));
            let result = outputs.build_result(state.apply_outputs(&outputs));
            let value = Value { block_hash: header.compute_hash(), result };
            let certificate = build_certificate(&chain_id, &tip.registry.membership, height, value);
            tip = build_tip(&header, result, registry);
            block_hashes.push(tip.block_hash);
            let finalized =
                FinalizedBlock { block: Arc::new(Block { header, body }), certificate, proposal: None, outputs };
            ledger.queue_commit(Arc::new(finalized), Arc::new(tip.clone())).unwrap();
            poll_blocking("the checkpoint is archived", Duration::from_secs(60), || {
                while uploader.run_step().unwrap() {}
                archive.get_statistics().checkpoint_height == height / 16 * 16
            });
        }
        Self { workspace, block_hashes }
    }

    fn build_command(&self, trusted_height: usize, options: &str) -> String {
        let hash = self.block_hashes[trusted_height];
        format!("audit archive --genesis genesis.json --wait 0 --trusted-header {trusted_height}:{hash} {options}")
    }

    fn list_objects(&self, directory: &str) -> Vec<PathBuf> {
        let entries =
            fs::read_dir(self.workspace.get_path(&format!("archive/{}/v1/{directory}", self.block_hashes[0])));
        let mut paths: Vec<_> = entries.unwrap().map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }

    fn read_checkpoint(&self, height: usize) -> Vec<u8> {
        fs::read(&self.list_objects("checkpoints")[height / 16 - 1]).unwrap()
    }

    /// Replaces the descriptor, under the name that its hash requires.
    fn replace_checkpoint(&self, height: usize, descriptor: &[u8]) {
        let (path, hash) =
            (&self.list_objects("checkpoints")[height / 16 - 1], Hash(Sha256::digest(descriptor).into()));
        fs::remove_file(path).unwrap();
        fs::write(path.with_file_name(format!("{height:012}-{height:012}-{hash}")), descriptor).unwrap();
    }

    /// Swaps two validators in the descriptor. A second call restores it.
    fn swap_validators(&self, height: usize) {
        let (mut head, part_hashes): (Head, Vec<Hash>) = borsh::from_slice(&self.read_checkpoint(height)).unwrap();
        Arc::make_mut(&mut Arc::make_mut(&mut head.tip).registry.membership).validators.swap(0, 1);
        self.replace_checkpoint(height, &qledger_types::encode(&(head, part_hashes)));
    }
}

#[test]
fn ranges_pass_in_parallel_and_from_a_checkpoint() {
    let archive = TestArchive::create(1);
    let run_audit =
        |trusted_height, options| archive.workspace.run_command(&archive.build_command(trusted_height, options));
    assert!(run_audit(0, "--jobs 4").contains("The audit passed: heights 1 to 64,"));
    for trusted_height in [32, 45, 50, 64] {
        assert!(run_audit(trusted_height, "--from-height 48 --to-height 50").contains("passed: heights 33 to 50,"));
    }
}

#[test]
fn trusted_header_below_the_checkpoint_confirms_nothing() {
    let archive = TestArchive::create(1);
    for trusted_height in [0, 31] {
        let command = archive.build_command(trusted_height, "--from-height 33");
        archive.workspace.assert_failure(&command, 1, "block 64 is not confirmed");
    }
}

#[test]
fn audit_resumes_after_a_failure_but_not_under_another_trusted_header() {
    let mut archive = TestArchive::create(1);
    let (workspace, command) = (&archive.workspace, archive.build_command(0, "--progress-file progress"));
    archive.swap_validators(48);
    workspace.assert_failure(&command, 1, "height 48: the checkpoint does not match its header");
    archive.swap_validators(48);
    // Only a resumed audit can pass with this checkpoint.
    archive.swap_validators(32);
    let progress = fs::read(workspace.get_path("progress")).unwrap();
    assert!(workspace.run_command(&command).contains("The audit passed: heights 1 to 64,"));
    fs::write(workspace.get_path("progress"), progress).unwrap();
    workspace.assert_failure(&format!("{command} --executor tree"), 1, "with another executor");
    workspace.assert_failure(
        &archive.build_command(0, "--progress-file genesis.json"),
        1,
        "not an intact progress file",
    );
    archive.block_hashes[5] = Hash::ZERO;
    let command = archive.build_command(5, "--progress-file progress");
    archive.workspace.assert_failure(&command, 1, "expected the trusted header");
}

#[test]
fn ranges_of_two_certified_histories_do_not_form_one() {
    let (archive, other) = (TestArchive::create(1), TestArchive::create(2));
    archive.replace_checkpoint(32, &other.read_checkpoint(32));
    let paths = [&archive, &other].map(|archive| archive.list_objects("blocks/000000/000000000001").remove(0));
    let [first, second] =
        paths.each_ref().map(|path| borsh::from_slice::<Vec<Vec<u8>>>(&fs::read(path).unwrap()).unwrap());
    let pack = qledger_types::encode(&[&first[..32], &second[32..]].concat());
    fs::remove_file(&paths[0]).unwrap();
    let name = format!("000000000001-000000000064-{}", Hash(Sha256::digest(&pack).into()));
    fs::write(paths[0].with_file_name(name), pack).unwrap();
    let command = archive.build_command(0, "--to-height 48 --jobs 3");
    archive.workspace.assert_failure(
        &command,
        1,
        "height 32: the checkpoint is not the result of the blocks before it",
    );
}

#[test]
fn checkpoint_with_another_membership_fails() {
    let archive = TestArchive::create(1);
    archive.swap_validators(32);
    let command = archive.build_command(64, "--from-height 33");
    archive.workspace.assert_failure(&command, 1, "height 32: the checkpoint does not match its header");
}

#[test]
fn test_bug_312_progress_resumes_only_an_unfinished_audit_of_the_same_source() {
    let archive = TestArchive::create(1);
    let (workspace, command) = (&archive.workspace, archive.build_command(0, "--progress-file progress"));
    workspace.run_command(&command);
    archive.swap_validators(48);
    workspace.assert_failure(&command, 1, "height 48: the checkpoint does not match its header");
    workspace.assert_failure(&command.replace("audit archive", "audit data"), 1, "belongs to an audit of");
}

#[test]
fn test_bug_900_checkpoint_of_another_history_is_skipped() {
    let (archive, other) = (TestArchive::create(1), TestArchive::create(2));
    archive.replace_checkpoint(32, &other.read_checkpoint(32));
    let output = archive.workspace.run_command(&archive.build_command(64, "--from-height 40"));
    assert!(output.contains("passed: heights 17 to 64,"), "{output}");
}

#[test]
fn test_bug_917_damaged_checkpoints_fail_no_audit_of_intact_blocks() {
    let archive = TestArchive::create(1);
    fs::write(&archive.list_objects("state/000000000016")[0], "damaged").unwrap();
    fs::remove_file(&archive.list_objects("state/000000000032")[0]).unwrap();
    for options in ["--jobs 2", "--from-height 40"] {
        let output = archive.workspace.run_command(&archive.build_command(0, options));
        assert!(output.contains("passed: heights 1 to 64,"), "{output}");
    }
}

#[test]
fn test_bug_1054_range_of_this_run_is_not_reported_as_one_of_an_earlier_run() {
    let archive = TestArchive::create(1);
    fs::write(&archive.list_objects("state/000000000048")[0], "damaged").unwrap();
    // Every range passes before the confirmation fails, so the progress file remains.
    let command = archive.build_command(0, "--from-height 17 --progress-file progress");
    let run_audit = || archive.workspace.assert_failure(&command, 1, "block 64 is not confirmed");
    let output = run_audit();
    assert!(!output.contains("in an earlier run"), "{output}");
    assert!(run_audit().contains("heights 17 to 32 passed in an earlier run"));
}
