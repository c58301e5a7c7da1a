//! The certified state serves executors that hold no accounts (X12 to X17), with the results of a full state.

use std::path::Path;

use qledger_execution::ExecutorProcess;
use qledger_state::{BlockInput, CertifiedState, Pacing};
use qledger_types::testing::derive_validator_key;
use qledger_types::*;
use serde_json::Value as Json;
use zerocopy::FromBytes;

fn start_executor(chain_id: &Hash, path: &Path, expected_root: Hash) -> ExecutorProcess {
    let mut process = ExecutorProcess::start(&crate::build_flat_program(), chain_id, 2, Some(path)).unwrap();
    assert_eq!(process.import_checkpoint(path).unwrap(), expected_root);
    process
}

fn start_partial(chain_id: &Hash, state: &CertifiedState) -> ExecutorProcess {
    let export = state.export_partial().unwrap();
    export.verify_file().unwrap();
    start_executor(chain_id, export.get_path(), state.get_summary().state_root)
}

/// Executes each block on a full state, on a partial one that followed all blocks, and on one that was just imported.
struct Fixture {
    directory: tempfile::TempDir,
    chain_id: Hash,
    state: CertifiedState,
    full: ExecutorProcess,
    following: ExecutorProcess,
    lagging: ExecutorProcess,
    blocks: Vec<Outputs>,
}

impl Fixture {
    fn new(directory: tempfile::TempDir, chain_id: Hash, root: Hash) -> Self {
        let path = directory.path().join("initial");
        let state = CertifiedState::open(&path, &root, 2).unwrap();
        let (following, lagging) = (start_partial(&chain_id, &state), start_partial(&chain_id, &state));
        let full = start_executor(&chain_id, &path, root);
        Self { directory, chain_id, state, full, following, lagging, blocks: Vec::new() }
    }

    fn run_block(&mut self, time_ms: u64, settings: &BlockSettings, transactions: &[Transaction]) {
        let (height, settings, batches) = (self.state.get_summary().height + 1, Some(settings), &[transactions]);
        let block = BlockInput { chain_id: self.chain_id, height, time_ms, settings, batches };
        let witness = self.state.build_witness(&block, None).unwrap().unwrap();
        let (expected, outputs) = self.full.execute_block(height, time_ms, settings, batches, true).unwrap();
        self.full.commit_block().unwrap();
        for process in [&mut self.following, &mut start_partial(&self.chain_id, &self.state)] {
            let reply = process.execute_with_witness(height, time_ms, settings, batches, true, Some(&witness));
            assert_eq!(reply.unwrap().0, expected, "height {height}");
            process.commit_block().unwrap();
        }
        let outputs = outputs.unwrap();
        let next_block = BlockInput { height: height + 1, ..block };
        let build_next_witness = |previous| {
            let witness = self.state.build_witness(&next_block, previous).unwrap().unwrap();
            Vec::from_iter(witness.parts.iter().map(|part| part.to_vec()))
        };
        self.state.check_with_witness(&block, &outputs, &expected.state_root, Some(&witness)).unwrap();
        let unmerged_parts = std::thread::scope(|scope| {
            let mut builder = None;
            let start_builder = || builder = Some(scope.spawn(|| build_next_witness(None)));
            self.state.apply_and_notify(height, &outputs, &expected.state_root, start_builder).unwrap();
            builder.unwrap().join().unwrap()
        });
        assert!(unmerged_parts == build_next_witness(None), "the merge of height {height} changed a witness");
        assert!(unmerged_parts == build_next_witness(Some(witness)), "reused buffers changed a witness");
        assert!(self.state.build_witness(&block, None).unwrap().is_none());
        self.blocks.push(outputs);
        if height.is_multiple_of(3) {
            let path = self.directory.path().join(format!("{height}.manifest"));
            self.state.begin_checkpoint().unwrap().write_checkpoint(&path, &Pacing::default()).unwrap();
        }
    }

    /// Returns the number of changed branches.
    fn catch_up(&mut self) -> usize {
        let (summary, blocks) = (self.state.get_summary(), std::mem::take(&mut self.blocks));
        let accounts = self.state.list_branch_changes(summary.height - blocks.len() as u64);
        let root = self.lagging.apply_partial(&WriteSet::merge_outputs(summary.height, blocks.iter()), &accounts);
        assert_eq!(root.unwrap(), summary.state_root);
        accounts.records.len()
    }
}

fn decode_hex(value: &Json) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

/// Commits the vector's leading blocks of version 4, and returns their number.
fn follow_vector(vector: &Json) -> usize {
    let Some(root) = vector["state_root"].as_str() else { return 0 };
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("initial"), decode_hex(&vector["checkpoint"])).unwrap();
    let chain_id = vector["chain_id"].as_str().unwrap().parse().unwrap();
    let mut fixture = Fixture::new(directory, chain_id, root.parse().unwrap());
    let steps = vector["steps"].as_array().unwrap().chunks_exact(2);
    let blocks = steps.take_while(|steps| steps[0]["type"] == 11 && steps.iter().all(|step| !step["reply"].is_null()));
    for steps in blocks.filter(|steps| steps[1]["type"] == 5) {
        let request = decode_hex(&steps[0]["request"]);
        let (time_ms, mut bytes) = (u64::read_from_bytes(&request[8..16]).unwrap(), &request[21..]);
        let settings = BlockSettings::read_request(4, &mut bytes).unwrap();
        let bodies = <[TransactionBody]>::ref_from_bytes(bytes).unwrap();
        let transactions = Vec::from_iter(bodies.iter().map(|&body| Transaction { body, signature: Signature::ZERO }));
        fixture.run_block(time_ms, &settings, &transactions);
    }
    let block_count = fixture.blocks.len();
    if block_count > 0 {
        fixture.catch_up();
    }
    block_count
}

pub fn witnesses_serve_every_block_of_the_vectors() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../spec/vectors/version-4");
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let vectors = paths.map(|path| serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap());
    let block_count: usize = vectors.map(|vector| follow_vector(&vector)).sum();
    assert!(block_count > 90, "only {block_count} blocks ran");
}

/// The vectors' accounts fit a few leaves. These span three shards, and each hold's parties have a leaf of their own.
pub fn witnesses_name_the_accounts_of_holds_and_span_shards() {
    const ACCOUNT_COUNT: u32 = 98_301;
    let (directory, key) = (tempfile::tempdir().unwrap(), derive_validator_key(0).get_public_key());
    let accounts = vec![Account::new(key, 1000); ACCOUNT_COUNT as usize];
    let root = qledger_state::write_genesis(&directory.path().join("initial"), &accounts).unwrap().state_root;
    let mut fixture = Fixture::new(directory, Hash([1; 32]), root);
    let settings = Rules { version: 4, ..Rules::default() }.build_block_settings(1000, 1);
    let mut run_actions = |time_ms: u64, actions: &[(u32, Action)]| {
        let build_transaction = |&(from, action)| {
            let order = OrderId { from, reference: Reference([(time_ms / 1000) as u8; 16]), created_ms: time_ms };
            Transaction { body: TransactionBody::from_order(order, key, action), signature: Signature::ZERO }
        };
        fixture.run_block(time_ms, &settings, &Vec::from_iter(actions.iter().map(build_transaction)));
        let receipts = fixture.blocks.last().unwrap().get_receipts();
        assert!(receipts.iter().all(Receipt::is_settled));
        (receipts.len(), fixture.catch_up())
    };
    let build_hold = |to, expires_ms| Action::Hold { to, amount: 5, expires_ms, message_hash: MessageHash::ZERO };
    let holds = [(100, build_hold(40_000, 0)), (70_000, build_hold(9000, 2500))];
    assert_eq!(run_actions(1000, &holds), (2, 2));
    assert_eq!(run_actions(2000, &[(100, Action::Post { hold_reference: Reference([1; 16]), amount: 5 })]), (2, 2));
    assert_eq!(run_actions(3000, &[]), (1, 1));
    let openings = Vec::from_iter((0..10).map(|from| (from, Action::OpenAccount { key, amount: 1 })));
    assert_eq!(run_actions(4000, &openings), (10, 3));
    let build_transfer = |index: u32| (index * 17, Action::Transfer { to: ACCOUNT_COUNT + 9 - index * 2, amount: 1 });
    assert_eq!(run_actions(5000, &Vec::from_iter((0..5000).map(build_transfer))).0, 5000);
}
