//! One thread per executor: it imports the certified state, follows every commit, and executes proposed blocks.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::{Condvar, Mutex};
use qledger_replica::{Event, ExecutionRequest, ExecutorId};
use qledger_signer::Attestation;
use qledger_state::{BranchChanges, Witness};
use qledger_types::{Batch, FinalizedBlock, Hash, Height, Outputs, Value, WriteSet};

use crate::memory_limit::{MemoryLimit, StateSize};
use crate::pipe::MAX_REQUEST_BYTES;
use crate::{ExecutorProcess, Program};

/// Older blocks are read from the ledger, so a slow executor holds no more memory than this.
const MAX_QUEUED_BLOCKS: usize = 4;
/// A lagging executor applies merged write sets, each of which ends once it reaches either limit.
const MAX_MERGED_BLOCKS: usize = 1024;
const MAX_MERGED_RECEIPTS: usize = 1 << 20;
/// How often to look for a finalized block that the ledger has not stored yet.
const LEDGER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How often an idle worker checks that its process runs, and a waiting one that the preceding import has ended.
const PROCESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The memory limit's slack covers the growth of the state in this time.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);

/// A certified state, as a checkpoint and the changes since.
pub struct StateExport {
    /// Whether the checkpoint lacks the accounts (X13). Every later block then has rule version 4.
    pub is_partial: bool,
    pub checkpoint_path: PathBuf,
    pub checkpoint_height: Height,
    pub checkpoint_root: Hash,
    pub checkpoint_size: StateSize,
    /// Fails if the file at `checkpoint_path` is damaged, and keeps it from being deleted until it is dropped.
    pub verify_file: Box<dyn Fn() -> Result<()> + Send>,
    /// Its `new_height` equals `checkpoint_height` if the executor is to follow the stored blocks instead.
    pub write_set: WriteSet,
    pub state_root: Hash,
}

/// What a worker reads from the node's ledger.
pub trait ChainSource: Send + Sync {
    fn export_state(&self) -> Result<StateExport>;
    /// At the durable tip. It may wait for a block that is being applied.
    fn measure_state(&self) -> StateSize;
    /// Returns whether the certified state reaches `height` within `timeout`.
    fn wait_for_state(&self, height: Height, timeout: Duration) -> bool;
    /// `None` unless the certified state is the block's parent.
    fn build_witness(&self, request: &ExecutionRequest, batches: &[Arc<Batch>]) -> Result<Option<Arc<Witness>>>;
    /// From `height` to the certified state's height.
    fn list_branch_changes(&self, height: Height) -> BranchChanges;
    /// `None` above the durable tip. A pruned or damaged block is an error.
    fn load_block(&self, height: Height) -> Result<Option<Arc<FinalizedBlock>>>;
    /// `None` if the batch is missing or damaged.
    fn load_batch(&self, hash: &Hash) -> Result<Option<Arc<Batch>>>;
    /// The node's own check (V26), whose inner error is the violation. `None` if the check is no longer needed.
    fn check_outputs(
        &self,
        request: &ExecutionRequest,
        batches: Vec<Arc<Batch>>,
        outputs: Arc<Outputs>,
        state_root: Hash,
    ) -> Result<Option<Result<(), String>>>;
}

pub struct WorkerOptions {
    pub executor: ExecutorId,
    pub name: String,
    /// The registry's implementations, for [`ExecutorProcess::check_name`].
    pub registered_names: Vec<String>,
    pub program: Program,
    pub chain_id: Hash,
    pub thread_count: usize,
    /// The height of the last commit before the worker started. The ledger may not have stored it yet.
    pub finalized_height: Height,
    pub source: Arc<dyn ChainSource>,
    /// Must not block.
    pub send_event: Box<dyn Fn(Event) + Send>,
    /// Receives the attestation of each result from rule version 4 on, before the result's event.
    pub record_attestation: Box<dyn Fn(Value, Attestation) + Send>,
    /// Receives the name and duration of each completed step: `import`, `apply`, `witness`, `execute` (which
    /// includes `witness`), `check` or `commit`.
    pub record_duration: Box<dyn Fn(&'static str, Duration) + Send>,
}

struct Mailbox {
    finalized_height: Height,
    recent_blocks: VecDeque<Arc<FinalizedBlock>>,
    /// With its `with_outputs`.
    request: Option<(Arc<ExecutionRequest>, bool)>,
}

struct Shared {
    mailbox: Mutex<Mailbox>,
    wakeup: Condvar,
    is_stopped: Arc<AtomicBool>,
    /// Also set after a failed import.
    has_import_ended: AtomicBool,
}

/// No method blocks, except [`Self::join_thread`]. Dropping it stops the executor.
pub struct Worker {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    /// The import waits for that of `predecessor`, and shares its file.
    pub fn start(options: WorkerOptions, predecessor: Option<&Self>) -> std::io::Result<Self> {
        let (finalized_height, predecessor) =
            (options.finalized_height, predecessor.map(|worker| worker.shared.clone()));
        let mailbox = Mutex::new(Mailbox { finalized_height, recent_blocks: VecDeque::new(), request: None });
        let shared = Arc::new(Shared {
            mailbox,
            wakeup: Condvar::new(),
            is_stopped: Arc::default(),
            has_import_ended: false.into(),
        });
        let thread = std::thread::Builder::new().name(format!("exec-{}", options.name)).spawn({
            let shared = shared.clone();
            move || run_worker(&options, &shared, predecessor)
        })?;
        Ok(Self { shared, thread: Some(thread) })
    }

    /// Replaces any request that has not started.
    pub fn request_execution(&self, request: Arc<ExecutionRequest>, with_outputs: bool) {
        self.shared.mailbox.lock().request = Some((request, with_outputs));
        self.shared.wakeup.notify_one();
    }

    pub fn follow_commit(&self, finalized: Arc<FinalizedBlock>) {
        let mut mailbox = self.shared.mailbox.lock();
        mailbox.finalized_height = finalized.block.header.height;
        if mailbox.recent_blocks.len() == MAX_QUEUED_BLOCKS {
            mailbox.recent_blocks.pop_front();
        }
        mailbox.recent_blocks.push_back(finalized);
        self.shared.wakeup.notify_one();
    }

    pub fn is_running(&self) -> bool {
        self.thread.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// Stops the executor and waits until its process is gone.
    pub fn join_thread(mut self) {
        let thread = self.thread.take();
        drop(self);
        if let Some(Err(panic)) = thread.map(JoinHandle::join) {
            std::panic::resume_unwind(panic);
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _mailbox = self.shared.mailbox.lock();
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        self.shared.wakeup.notify_one();
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the executor computed {actual} at height {height}, but the certificate has {expected}")]
struct Contradiction {
    height: Height,
    actual: String,
    expected: String,
    /// Set if the executor executed the certified block.
    value: Option<Box<Value>>,
}

fn compare_with_certificate<T: PartialEq + std::fmt::Debug>(
    height: Height,
    actual: T,
    expected: T,
) -> Result<(), Contradiction> {
    if actual == expected {
        return Ok(());
    }
    Err(Contradiction { height, actual: format!("{actual:?}"), expected: format!("{expected:?}"), value: None })
}

fn run_worker(options: &WorkerOptions, shared: &Shared, predecessor: Option<Arc<Shared>>) {
    let follower = Follower::import_state(options, shared, predecessor);
    shared.has_import_ended.store(true, Ordering::Relaxed);
    // The process is gone before the event is sent.
    let outcome = follower.and_then(Follower::serve_mailbox);
    let (Err(error), false) = (outcome, shared.is_stopped.load(Ordering::Relaxed)) else {
        return;
    };
    let (executor, reason) = (options.executor, format!("{error:#}"));
    tracing::error!(implementation = options.name, reason, "executor stopped");
    (options.send_event)(match error.downcast_ref() {
        Some(Contradiction { height, value, .. }) => {
            Event::ExecutorContradicted { executor, height: *height, value: value.as_deref().copied() }
        }
        None => Event::ExecutorFailed { executor, reason },
    });
}

/// Returns the executor's root. Damage to the node's file is an error, and never a wrong root.
fn import_checkpoint(process: &mut ExecutorProcess, export: &StateExport, shared: &Shared) -> Result<Hash> {
    let root = process.import_checkpoint(&export.checkpoint_path);
    if root.as_ref().ok() != Some(&export.checkpoint_root) && !shared.is_stopped.load(Ordering::Relaxed) {
        (export.verify_file)().context("the node's checkpoint file was damaged")?;
    }
    Ok(root?)
}

struct Follower<'a> {
    options: &'a WorkerOptions,
    shared: &'a Shared,
    process: ExecutorProcess,
    is_partial: bool,
    height: Height,
    /// The executed block at `height + 1`.
    pending: Option<Value>,
    memory_limit: MemoryLimit,
    measurement_time: Instant,
}

impl<'a> Follower<'a> {
    fn import_state(options: &'a WorkerOptions, shared: &'a Shared, predecessor: Option<Arc<Shared>>) -> Result<Self> {
        let WorkerOptions { name, program, chain_id, thread_count, .. } = options;
        let start = Instant::now();
        let export = options.source.export_state()?;
        let export_ms = start.elapsed().as_millis();
        let path = Some(export.checkpoint_path.as_path());
        let (mut memory_limit, measurement_time) = (MemoryLimit::default(), Instant::now());
        memory_limit.record_state(export.checkpoint_size);
        let size = options.source.measure_state();
        memory_limit.record_state(size);
        memory_limit.record_request(export.write_set.changes.len());
        let start_process = || {
            ExecutorProcess::negotiate_version(program, chain_id, *thread_count, path, &shared.is_stopped)
                .inspect(|process| process.set_memory_limit(memory_limit.compute_bytes()))
        };
        let mut process = start_process()?;
        process.check_name(name, &options.registered_names)?;
        // Reported before the import, which an executor without the chain's rule version fails.
        if process.get_rule_version() < qledger_types::RULE_VERSION {
            (options.send_event)(Event::ExecutorOutdated {
                executor: options.executor,
                rule_version: process.get_rule_version(),
            });
        }
        if export.is_partial {
            process.check_rule_version(qledger_types::ORDER_RULE_VERSION)?;
        }
        if let Some(predecessor) = predecessor {
            while !predecessor.has_import_ended.load(Ordering::Relaxed) && !shared.is_stopped.load(Ordering::Relaxed) {
                std::thread::sleep(PROCESS_POLL_INTERVAL);
            }
        }
        let mut height = export.checkpoint_height;
        let first_root = import_checkpoint(&mut process, &export, shared)?;
        if first_root != export.checkpoint_root {
            // Damage that the scrub repaired before the file's verification does not give the same root twice.
            drop(process);
            process = start_process()?;
            process.check_name(name, &options.registered_names)?;
            let root = import_checkpoint(&mut process, &export, shared)?;
            ensure!(
                [first_root, export.checkpoint_root].contains(&root),
                "two imports of height {height} gave the roots {first_root} and {root}"
            );
            compare_with_certificate(height, root, export.checkpoint_root)?;
        }
        // Deleting gigabytes takes a while. If no thread starts, the pin is dropped here.
        _ = std::thread::Builder::new().spawn(|| drop(export.verify_file));
        // An oversized write set is replaced by the smaller ones of `advance_height`.
        let import_ms = start.elapsed().as_millis() - export_ms;
        process.set_largest_bucket_count(size.largest_bucket_count.max(export.checkpoint_size.largest_bucket_count));
        if export.write_set.new_height > height && export.write_set.count_bytes() <= MAX_REQUEST_BYTES {
            height = export.write_set.new_height;
            let root = process.apply_write_set(&export.write_set)?;
            compare_with_certificate(height, root, export.state_root)?;
        }
        (options.record_duration)("import", start.elapsed());
        let elapsed_ms = start.elapsed().as_millis();
        tracing::info!(
            implementation = name,
            height,
            elapsed_ms,
            export_ms,
            import_ms,
            "executor reproduced the certified root"
        );
        (options.send_event)(Event::ExecutorReady(options.executor));
        Ok(Self {
            options,
            shared,
            process,
            is_partial: export.is_partial,
            height,
            pending: None,
            memory_limit,
            measurement_time,
        })
    }

    /// Precedes a request with `record_count` transactions or changes.
    fn raise_memory_limit(&mut self, record_count: usize) {
        self.memory_limit.record_request(record_count);
        self.process.set_memory_limit(self.memory_limit.compute_bytes());
    }

    fn serve_mailbox(mut self) -> Result<()> {
        loop {
            let mut mailbox = self.shared.mailbox.lock();
            let finalized_height = mailbox.finalized_height;
            mailbox.recent_blocks.retain(|finalized| finalized.block.header.height > self.height);
            if self.shared.is_stopped.load(Ordering::Relaxed) {
                return Ok(());
            } else if self.height < finalized_height {
                drop(mailbox);
                if self.measurement_time.elapsed() >= MEASUREMENT_INTERVAL {
                    let size = self.options.source.measure_state();
                    self.memory_limit.record_state(size);
                    self.process.set_largest_bucket_count(size.largest_bucket_count);
                    self.measurement_time = Instant::now();
                }
                self.advance_height(finalized_height)?;
            } else if let Some((request, with_outputs)) =
                mailbox.request.take_if(|(request, _)| request.height <= self.height + 1)
            {
                drop(mailbox);
                if request.height > self.height {
                    self.execute_request(&request, with_outputs)?;
                }
            } else if self.shared.wakeup.wait_for(&mut mailbox, PROCESS_POLL_INTERVAL).timed_out() {
                drop(mailbox);
                self.process.pipe.check_running()?;
            }
        }
    }

    fn load_block(&self, height: Height) -> Result<Option<Arc<FinalizedBlock>>> {
        let mailbox = self.shared.mailbox.lock();
        let recent = mailbox.recent_blocks.iter().find(|finalized| finalized.block.header.height == height).cloned();
        drop(mailbox);
        recent.map_or_else(|| self.options.source.load_block(height), |finalized| Ok(Some(finalized)))
    }

    /// Moves toward `finalized_height` by one commit or one merged write set.
    fn advance_height(&mut self, finalized_height: Height) -> Result<()> {
        let start = Instant::now();
        let Some(first) = self.load_block(self.height + 1)? else {
            std::thread::sleep(LEDGER_POLL_INTERVAL);
            return Ok(());
        };
        let certified = first.certificate.value;
        if let Some(pending) = self.pending.take_if(|pending| pending.block_hash == certified.block_hash) {
            self.height += 1;
            compare_with_certificate(self.height, pending.result, certified.result)
                .map_err(|contradiction| Contradiction { value: Some(pending.into()), ..contradiction })?;
            self.process.commit_block()?;
            (self.options.send_event)(Event::ExecutorCommitted {
                executor: self.options.executor,
                height: self.height,
            });
            (self.options.record_duration)("commit", start.elapsed());
            return Ok(());
        }
        self.discard_pending()?;
        let (root, expected_root) = if self.is_partial {
            let Some(roots) = self.catch_up_partial()? else { return Ok(()) };
            roots
        } else {
            let (merged, expected_root) = self.merge_blocks(&first, finalized_height)?;
            (self.process.apply_write_set(&merged)?, expected_root)
        };
        (self.options.record_duration)("apply", start.elapsed());
        Ok(compare_with_certificate(self.height, root, expected_root)?)
    }

    /// Advances `self.height` over `first` and some later blocks. Returns their write set and its certified root.
    fn merge_blocks(&mut self, first: &FinalizedBlock, last_height: Height) -> Result<(WriteSet, Hash)> {
        let mut expected_root = first.certificate.value.result.state_root;
        let (mut receipt_count, mut blocks) = (first.outputs.get_receipts().len(), vec![first.outputs.clone()]);
        self.height += 1;
        while self.height < last_height && blocks.len() < MAX_MERGED_BLOCKS && receipt_count < MAX_MERGED_RECEIPTS {
            let Some(next) = self.load_block(self.height + 1)? else { break };
            if !next.outputs.is_mergeable_with(&first.outputs) {
                break;
            }
            self.height += 1;
            receipt_count += next.outputs.get_receipts().len();
            expected_root = next.certificate.value.result.state_root;
            blocks.push(next.outputs.clone());
        }
        self.raise_memory_limit(receipt_count);
        Ok((WriteSet::merge_outputs(self.height, blocks.iter().map(Arc::as_ref)), expected_root))
    }

    /// The node has branch roots only for its current state, so this goes all the way there. Returns the executor's
    /// root and the certified one, or `None` if the state is not ahead yet or the worker is stopped.
    fn catch_up_partial(&mut self) -> Result<Option<(Hash, Hash)>> {
        if !self.options.source.wait_for_state(self.height + 1, PROCESS_POLL_INTERVAL) {
            return Ok(None);
        }
        let mut accounts = self.options.source.list_branch_changes(self.height);
        while !self.shared.is_stopped.load(Ordering::Relaxed) {
            let Some(first) = self.load_block(self.height + 1)? else {
                std::thread::sleep(LEDGER_POLL_INTERVAL);
                continue;
            };
            let (merged, expected_root) = self.merge_blocks(&first, accounts.summary.height)?;
            let root = self.process.apply_partial(&merged, &accounts)?;
            if self.height == accounts.summary.height {
                return Ok(Some((root, expected_root)));
            }
            accounts.records = Vec::new();
        }
        Ok(None)
    }

    /// `None` if the block's height is final already, or the worker is stopped.
    fn wait_for_witness(&self, request: &ExecutionRequest, batches: &[Arc<Batch>]) -> Result<Option<Arc<Witness>>> {
        while !self.options.source.wait_for_state(self.height, PROCESS_POLL_INTERVAL) {
            if self.shared.is_stopped.load(Ordering::Relaxed) {
                return Ok(None);
            }
        }
        let start = Instant::now();
        let witness = self.options.source.build_witness(request, batches)?;
        (self.options.record_duration)("witness", start.elapsed());
        Ok(witness)
    }

    fn request_attestation(&mut self, request: &ExecutionRequest, value: Value) -> Result<()> {
        if request.settings.as_ref().is_some_and(|settings| settings.rule_version >= qledger_types::ORDER_RULE_VERSION)
        {
            let reply =
                self.process.attest_block().with_context(|| format!("cannot attest height {}", request.height))?;
            let (implementation, name) = (self.options.executor.implementation, self.process.get_name().into());
            (self.options.record_attestation)(value, Attestation { implementation, name, reply });
        }
        Ok(())
    }

    fn discard_pending(&mut self) -> Result<()> {
        if self.pending.take().is_some() {
            self.process.discard_block()?;
        }
        Ok(())
    }

    fn execute_request(&mut self, request: &ExecutionRequest, with_outputs: bool) -> Result<()> {
        let start = Instant::now();
        let loaded: Result<Vec<_>> = request.batches.iter().map(|hash| self.options.source.load_batch(hash)).collect();
        // Finalizing another block at this height may have dropped the batches.
        let is_complete = loaded.as_ref().is_ok_and(|batches| batches.iter().all(Option::is_some));
        if !is_complete && self.shared.mailbox.lock().finalized_height >= request.height {
            return Ok(());
        }
        let loaded = loaded.with_context(|| format!("cannot load the batches of height {}", request.height))?;
        if !is_complete {
            let lost = request.batches.iter().zip(&loaded).filter(|(_, batch)| batch.is_none());
            (self.options.send_event)(Event::BatchesLost(lost.map(|(hash, _)| *hash).collect()));
            return Ok(());
        }
        let loaded = Vec::from_iter(loaded.into_iter().flatten());
        let batches: Vec<_> = loaded.iter().map(|batch| batch.get_transactions()).collect();
        let witness = if self.is_partial { self.wait_for_witness(request, &loaded)? } else { None };
        if self.is_partial && witness.is_none() {
            return Ok(());
        }
        self.discard_pending()?;
        self.raise_memory_limit(batches.iter().map(|batch| batch.len()).sum());
        let (result, outputs) = self
            .process
            .execute_with_witness(
                request.height,
                request.time_ms,
                request.settings.as_ref(),
                &batches,
                with_outputs,
                witness.as_deref(),
            )
            .with_context(|| format!("cannot execute height {}", request.height))?;
        let (executor, block_hash) = (self.options.executor, request.block_hash);
        let (value, outputs) = (Value { block_hash, result }, outputs.map(Arc::new));
        self.pending = Some(value);
        self.request_attestation(request, value)?;
        (self.options.send_event)(Event::Executed { executor, block_hash, result, outputs: outputs.clone() });
        (self.options.record_duration)("execute", start.elapsed());

        let (Some(outputs), start) = (outputs, Instant::now()) else { return Ok(()) };
        if let Some(verdict) = self.options.source.check_outputs(request, loaded, outputs, result.state_root)? {
            let violation = verdict.err().map(|reason| format!("its result failed the node's check: {reason}"));
            if let Some(reason) = &violation {
                tracing::error!(implementation = self.options.name, reason, "refusing to precommit a result");
            }
            (self.options.send_event)(Event::OutputsChecked { executor, value, violation });
            (self.options.record_duration)("check", start.elapsed());
        }
        Ok(())
    }
}
