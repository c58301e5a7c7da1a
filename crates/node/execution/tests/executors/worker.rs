use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use qledger_execution::{ChainSource, ExecutorProcess, Program, StateExport, StateSize, Worker, WorkerOptions};
use qledger_replica::{Event, ExecutionRequest, ExecutorId};
use qledger_state::{BlockInput, BranchChanges, CertifiedState, Witness};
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
    settings: Vec<Option<BlockSettings>>,
    /// If present, it replaces `state_height`, and executors are partial.
    state: Option<CertifiedState>,
}

impl Chain {
    fn new(state_height: Height) -> Self {
        Self::with_versions(state_height, [1; _])
    }

    fn with_versions(state_height: Height, rule_versions: [u16; BLOCK_COUNT as usize]) -> Self {
        let build_settings =
            |version| (version > 1).then(|| Rules { version, ..Rules::default() }.build_block_settings(1000, 1));
        let settings = rule_versions.map(build_settings).to_vec();
        let (directory, key) = (tempfile::tempdir().unwrap(), derive_validator_key(0));
        let path = directory.path().join("checkpoint");
        let account = Account::new(key.get_public_key(), 1000);
        let state_roots = vec![qledger_state::write_genesis(&path, &[account; 4]).unwrap().state_root];
        let mut chain = Self {
            directory,
            state_roots,
            batches: Vec::new(),
            blocks: Vec::new(),
            state_height,
            settings,
            state: None,
        };
        let mut process = ExecutorProcess::start(&crate::build_flat_program(), &CHAIN_ID, 1, Some(&path)).unwrap();
        process.import_checkpoint(&path).unwrap();
        for height in 1..=BLOCK_COUNT {
            let action = Action::Transfer { to: 1 + height as u32 % 3, amount: height };
            let order = OrderId { from: 0, reference: Reference([height as u8; 16]), created_ms: 1000 * height };
            let body = match rule_versions[height as usize - 1] {
                1 => TransactionBody::new(0, account.key, action, Reference::ZERO, 50),
                2 | 3 => TransactionBody::new_unique(order.get_payment_id(), account.key, action, 0, 50),
                _ => TransactionBody::from_order(order, account.key, action),
            };
            let (transactions, settings) = ([body.sign(&CHAIN_ID, &key)], chain.settings[height as usize - 1].as_ref());
            let (result, outputs) = process.execute_block(height, height, settings, &[&transactions], true).unwrap();
            assert!(outputs.iter().flat_map(Outputs::get_receipts).map(Receipt::is_settled).eq([true]));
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
        let settings = self.settings[height as usize - 1].clone();
        ExecutionRequest {
            height,
            settings,
            time_ms: height,
            block_hash: Hash([height as u8; 32]),
            block: build_unused_block(),
            batches,
        }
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
        incarnation: 0,
        ancestors: None,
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
        if let Some(state) = &self.state {
            let export = state.export_partial()?;
            return Ok(StateExport {
                is_partial: true,
                checkpoint_path: export.get_path().into(),
                checkpoint_height: export.layout.height,
                checkpoint_size: StateSize::default(),
                checkpoint_root: export.state_root,
                write_set: WriteSet::default(),
                state_root: export.state_root,
                verify_file: Box::new(move || Ok(export.verify_file()?)),
            });
        }
        let applied = self.blocks[..self.state_height as usize].iter().map(|finalized| &*finalized.outputs);
        Ok(StateExport {
            is_partial: false,
            checkpoint_path: self.directory.path().join("checkpoint"),
            checkpoint_height: 0,
            checkpoint_size: StateSize::default(),
            checkpoint_root: self.state_roots[0],
            verify_file: Box::new(|| Ok(())),
            write_set: WriteSet::merge_outputs(self.state_height, applied),
            state_root: self.state_roots[self.state_height as usize],
        })
    }

    fn wait_for_state(&self, height: Height, timeout: Duration) -> bool {
        self.state.as_ref().unwrap().wait_for_height(height, timeout)
    }

    fn build_witness(&self, request: &ExecutionRequest, batches: &[Arc<Batch>]) -> Result<Option<Arc<Witness>>> {
        let (height, time_ms, batches) = (request.height, request.time_ms, &[batches[0].get_transactions()]);
        let block = BlockInput { chain_id: CHAIN_ID, height, time_ms, settings: request.settings.as_ref(), batches };
        Ok(self.state.as_ref().unwrap().build_witness(&block, None)?.map(Arc::new))
    }

    fn list_branch_changes(&self, height: Height) -> BranchChanges {
        self.state.as_ref().unwrap().list_branch_changes(height)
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
            record_attestation: Box::new(|_, _| {}),
            record_duration: Box::new(move |step, _| _ = step_sender.send(step)),
        };
        Self { chain, worker: Worker::start(options, predecessor).unwrap(), events, steps }
    }

    fn start_ready(chain: Chain) -> Self {
        let fixture = Self::start(chain, "flat");
        assert!(matches!(fixture.receive_event(), Event::ExecutorReady(_)));
        fixture
    }

    /// Skips the commits, whose number depends on timing.
    fn receive_event(&self) -> Event {
        let mut events = std::iter::repeat_with(|| self.events.recv_timeout(Duration::from_secs(60)).unwrap());
        events.find(|event| !matches!(event, Event::ExecutorCommitted { .. })).unwrap()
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

/// Only the guard reads a request's block.
fn build_unused_block() -> Arc<qledger_types::Block> {
    use qledger_types::testing::{DEFAULT_STAKES, build_block, build_genesis};
    let tip = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip();
    build_block(&tip.registry.membership, 1, qledger_types::BlockId::from(&tip).value, 1).0
}

pub fn commits_a_pending_block_and_discards_a_losing_one() {
    let fixture = Fixture::start_ready(Chain::new(0));
    let chain = &fixture.chain;
    let build_empty = |height| ExecutionRequest {
        height,
        settings: None,
        time_ms: 1,
        block_hash: Hash::ZERO,
        block: build_unused_block(),
        batches: Vec::new(),
    };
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

pub fn catches_up_across_the_upgrade_to_version_4() {
    let fixture = Fixture::start_ready(Chain::with_versions(0, [1, 1, 3, 3, 3, 3, 4, 4, 4, 4]));
    fixture.worker.follow_commit(fixture.chain.get_block(9));
    assert_eq!(fixture.execute_request(fixture.chain.build_request(10)), fixture.chain.state_roots[10]);
    fixture.worker.join_thread();
    assert_eq!(Vec::from_iter(fixture.steps.try_iter()), ["import", "apply", "apply", "execute"]);
}

pub fn partial_executor_waits_for_the_state_and_catches_up() {
    let mut chain = Chain::with_versions(0, [4; _]);
    chain.state =
        Some(CertifiedState::open(&chain.directory.path().join("checkpoint"), &chain.state_roots[0], 1).unwrap());
    let fixture = Fixture::start_ready(chain);
    let chain = &fixture.chain;
    let apply_block = |height: Height| {
        let (state, root) = (chain.state.as_ref().unwrap(), &chain.state_roots[height as usize]);
        state.apply_outputs(height, &chain.get_block(height).outputs, root).unwrap();
    };
    assert_eq!(fixture.execute_request(chain.build_request(1)), chain.state_roots[1]);
    // The executor commits block 1 before the node's state has it, so the witness of block 2 must wait.
    fixture.worker.follow_commit(chain.get_block(1));
    fixture.worker.request_execution(chain.build_request(2).into(), false);
    assert!(matches!(fixture.events.recv().unwrap(), Event::ExecutorCommitted { height: 1, .. }));
    apply_block(1);
    let event = fixture.receive_event();
    assert!(matches!(event, Event::Executed { result, .. } if result.state_root == chain.state_roots[2]), "{event:?}");
    // The state runs ahead of the commits that the worker knows.
    (2..=9).for_each(apply_block);
    fixture.worker.follow_commit(chain.get_block(5));
    assert_eq!(fixture.execute_request(chain.build_request(10)), chain.state_roots[10]);
    fixture.worker.join_thread();
    let steps = Vec::from_iter(fixture.steps.try_iter().filter(|step| *step != "witness"));
    assert_eq!(steps, ["import", "execute", "commit", "execute", "commit", "apply", "execute"]);
}

pub fn reports_each_kind_of_contradiction() {
    let expect_contradiction = |fixture: Fixture, expected: Height, has_value: bool| {
        let event = fixture.receive_event();
        let Event::ExecutorContradicted { height, value, .. } = event else { panic!("{event:?}") };
        assert_eq!((height, value.is_some()), (expected, has_value));
    };
    for height in [0, 3] {
        let mut chain = Chain::new(3);
        chain.state_roots[height] = Hash::ZERO;
        expect_contradiction(Fixture::start(chain, "flat"), height as Height, false);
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
        expect_contradiction(fixture, 1, is_executed);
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
        [&[1], &8_u64.to_le_bytes()[..], b"\x04\0\0\0flat\x02", &32_u64.to_le_bytes(), &chain.state_roots[0].0];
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
