use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use qledger_execution::{ChainSource, ExecutorProcess, Program, StateExport, StateSize, Worker, WorkerOptions};
use qledger_replica::{Event, ExecutionRequest, ExecutorId};
use qledger_types::WriteSet;
use qledger_types::testing::derive_validator_key;
use qledger_types::*;

const CHAIN_ID: Hash = Hash([1; 32]);
const BLOCK_COUNT: Height = 10;

/// Blocks of one transfer each. The ledger's state is at `state_height`, and its checkpoint at height 0.
struct Chain {
    directory: tempfile::TempDir,
    /// By height.
    state_roots: Vec<Hash>,
    /// These two start at height 1.
    batches: Vec<Arc<Batch>>,
    blocks: Vec<FinalizedBlock>,
    state_height: Height,
}

impl Chain {
    fn new(state_height: Height) -> Self {
        let (directory, key) = (tempfile::tempdir().unwrap(), derive_validator_key(0));
        let path = directory.path().join("checkpoint");
        let account = Account::new(key.get_public_key(), 1000);
        let state_roots = vec![qledger_state::write_genesis(&path, &[account; 4]).unwrap().state_root];
        let mut chain = Self { directory, state_roots, batches: Vec::new(), blocks: Vec::new(), state_height };
        let mut process = ExecutorProcess::start(&crate::build_flat_program(), &CHAIN_ID, 1, Some(&path)).unwrap();
        process.import_checkpoint(&path).unwrap();
        for height in 1..=BLOCK_COUNT {
            let action = Action::Transfer { to: 1 + height as u32 % 3, amount: height };
            let transactions =
                [TransactionBody::new(0, account.key, action, Reference::ZERO, 50).sign(&CHAIN_ID, &key)];
            let (result, outputs) = process.execute_block(height, height, None, &[&transactions], true).unwrap();
            process.commit_block().unwrap();
            chain.state_roots.push(result.state_root);
            chain.batches.push(Batch::seal(&CHAIN_ID, &key, 0, LaneTip::EMPTY, transactions[..].into()).into());
            chain.blocks.push(build_finalized(height, result, outputs.unwrap()));
        }
        chain
    }

    fn get_block(&self, height: Height) -> Arc<FinalizedBlock> {
        self.blocks[height as usize - 1].clone().into()
    }

    fn build_request(&self, height: Height) -> ExecutionRequest {
        let batches = vec![self.batches[height as usize - 1].compute_hash()];
        ExecutionRequest { height, settings: None, time_ms: height, block_hash: Hash([height as u8; 32]), batches }
    }
}

fn build_finalized(height: Height, result: ExecutionResult, outputs: Outputs) -> FinalizedBlock {
    let header = Header {
        version: PROTOCOL_VERSION,
        height,
        round: 0,
        time_ms: height,
        parent_hash: Hash::ZERO,
        parent_result: result,
        body_hash: Hash::ZERO,
        membership_epoch: 0,
        next_membership_hash: Hash::ZERO,
        next_progress_hash: Hash::ZERO,
    };
    let value = Value { block_hash: Hash([height as u8; 32]), result };
    let certificate = Certificate { height, round: 0, phase: Phase::Precommit, value, endorsements: Vec::new() };
    let block = Block { header, body: Body::default() }.into();
    FinalizedBlock { block, certificate, proposal: None, outputs: outputs.into() }
}

impl ChainSource for Chain {
    fn measure_state(&self) -> StateSize {
        StateSize::default()
    }

    fn export_state(&self) -> Result<StateExport> {
        let applied = self.blocks[..self.state_height as usize].iter().map(|finalized| &*finalized.outputs);
        Ok(StateExport {
            checkpoint_path: self.directory.path().join("checkpoint"),
            checkpoint_height: 0,
            checkpoint_size: StateSize::default(),
            checkpoint_root: self.state_roots[0],
            verify_file: Box::new(|| Ok(())),
            write_set: WriteSet::merge_outputs(self.state_height, applied),
            state_root: self.state_roots[self.state_height as usize],
        })
    }

    fn load_block(&self, height: Height) -> Result<Option<Arc<FinalizedBlock>>> {
        Ok(Some(self.get_block(height)))
    }

    fn check_outputs(
        &self,
        _: &ExecutionRequest,
        _: Vec<Arc<Batch>>,
        _: Arc<Outputs>,
        _: Hash,
    ) -> Result<Option<Result<(), String>>> {
        Ok(None)
    }

    fn load_batch(&self, hash: &Hash) -> Result<Option<Arc<Batch>>> {
        Ok(self.batches.iter().find(|batch| batch.compute_hash() == *hash).cloned())
    }
}

struct Fixture {
    chain: Arc<Chain>,
    worker: Worker,
    events: mpsc::Receiver<Event>,
    steps: mpsc::Receiver<&'static str>,
}

impl Fixture {
    fn start(chain: Chain, name: &str) -> Self {
        Self::start_program(chain, name, crate::build_flat_program(), None)
    }

    fn start_program(chain: Chain, name: &str, program: Program, predecessor: Option<&Worker>) -> Self {
        let ((event_sender, events), (step_sender, steps), chain) = (mpsc::channel(), mpsc::channel(), Arc::new(chain));
        let options = WorkerOptions {
            executor: ExecutorId { implementation: 0, generation: 0 },
            name: name.into(),
            registered_names: vec!["flat".into(), "tree".into()],
            program,
            chain_id: CHAIN_ID,
            thread_count: 1,
            finalized_height: chain.state_height,
            source: chain.clone(),
            send_event: Box::new(move |event| drop(event_sender.send(event))),
            record_duration: Box::new(move |step, _| _ = step_sender.send(step)),
        };
        Self { chain, worker: Worker::start(options, predecessor).unwrap(), events, steps }
    }

    fn start_ready(chain: Chain) -> Self {
        let fixture = Self::start(chain, "flat");
        assert!(matches!(fixture.receive_event(), Event::ExecutorReady(_)));
        fixture
    }

    fn receive_event(&self) -> Event {
        self.events.recv_timeout(Duration::from_secs(60)).unwrap()
    }

    /// Returns the state root.
    fn execute_request(&self, request: ExecutionRequest) -> Hash {
        self.worker.request_execution(request.into(), true);
        match self.receive_event() {
            Event::Executed { result, outputs: Some(_), .. } => result.state_root,
            event => panic!("received {event:?}, expected a result with outputs"),
        }
    }
}

pub fn commits_a_pending_block_and_discards_a_losing_one() {
    let fixture = Fixture::start_ready(Chain::new(0));
    let chain = &fixture.chain;
    let build_empty =
        |height| ExecutionRequest { height, settings: None, time_ms: 1, block_hash: Hash::ZERO, batches: Vec::new() };
    assert_ne!(fixture.execute_request(build_empty(1)), chain.state_roots[1]);
    assert_eq!(fixture.execute_request(chain.build_request(1)), chain.state_roots[1]);
    fixture.worker.follow_commit(chain.get_block(1));
    fixture.execute_request(build_empty(2));
    fixture.worker.follow_commit(chain.get_block(2));
    assert_eq!(fixture.execute_request(chain.build_request(3)), chain.state_roots[3]);
    fixture.worker.join_thread();
    let steps: Vec<_> = fixture.steps.try_iter().collect();
    assert_eq!(steps, ["import", "execute", "execute", "commit", "execute", "apply", "execute"]);
}

pub fn catches_up_from_the_ledger_before_executing() {
    let fixture = Fixture::start_ready(Chain::new(4));
    fixture.worker.follow_commit(fixture.chain.get_block(9));
    assert_eq!(fixture.execute_request(fixture.chain.build_request(10)), fixture.chain.state_roots[10]);
}

pub fn reports_each_kind_of_contradiction() {
    let expect_contradiction = |fixture: Fixture, expected: Height| {
        let event = fixture.receive_event();
        assert!(matches!(event, Event::ExecutorContradicted { height, .. } if height == expected), "{event:?}");
    };
    for height in [0, 3] {
        let mut chain = Chain::new(3);
        chain.state_roots[height] = Hash::ZERO;
        expect_contradiction(Fixture::start(chain, "flat"), height as Height);
    }
    for is_executed in [false, true] {
        let mut chain = Chain::new(0);
        let result = &mut chain.blocks[0].certificate.value.result;
        *(if is_executed { &mut result.receipts_root } else { &mut result.state_root }) = Hash::ZERO;
        let fixture = Fixture::start_ready(chain);
        if is_executed {
            fixture.execute_request(fixture.chain.build_request(1));
        }
        fixture.worker.follow_commit(fixture.chain.get_block(1));
        expect_contradiction(fixture, 1);
    }
}

pub fn refuses_a_program_of_another_implementation() {
    let event = Fixture::start(Chain::new(0), "tree").receive_event();
    assert!(matches!(&event, Event::ExecutorFailed { reason, .. } if reason.contains("implements flat")), "{event:?}");
}

fn build_shell_program(script: &str) -> Program {
    Program { path: "/bin/sh".into(), arguments: vec!["-c".into(), script.into()] }
}

pub fn reports_an_exit_without_a_further_request() {
    let chain = Chain::new(0);
    let replies =
        [&[1], &8_u64.to_le_bytes()[..], b"\x03\0\0\0flat\x02", &32_u64.to_le_bytes(), &chain.state_roots[0].0];
    let escaped_replies = String::from_iter(replies.concat().iter().map(|byte| format!("\\{byte:03o}")));
    // The hello and the import request, each after a header of 9 bytes.
    let request_bytes = 9 + 40 + 9 + chain.directory.path().join("checkpoint").as_os_str().len();
    let program = build_shell_program(&format!("printf '{escaped_replies}'; head -c {request_bytes} >/dev/null"));
    let fixture = Fixture::start_program(chain, "flat", program, None);
    assert!(matches!(fixture.receive_event(), Event::ExecutorReady(_)));
    let event = fixture.receive_event();
    assert!(matches!(&event, Event::ExecutorFailed { reason, .. } if reason.contains("exited")), "{event:?}");
}

pub fn imports_once_its_predecessor_has_stopped() {
    let hung = Fixture::start_program(Chain::new(0), "flat", build_shell_program("exec sleep 600"), None);
    let fixture = Fixture::start_program(Chain::new(0), "flat", crate::build_flat_program(), Some(&hung.worker));
    // The predecessor's own timeout is 30 s.
    fixture.events.recv_timeout(Duration::from_millis(500)).unwrap_err();
    hung.worker.join_thread();
    assert!(matches!(fixture.receive_event(), Event::ExecutorReady(_)));
}
