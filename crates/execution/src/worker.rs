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
    pub checkpoint_path: PathBuf,
    pub checkpoint_height: Height,
    pub checkpoint_root: Hash,
    pub checkpoint_size: StateSize,
    /// Fails if the file at `checkpoint_path` is damaged, and keeps it from being deleted until it is dropped.
    pub verify_file: Box<dyn Fn() -> Result<()> + Send>,
    /// Its `new_height` equals `checkpoint_height` if nothing changed.
    pub write_set: WriteSet,
    pub state_root: Hash,
}

/// What a worker reads from the node's ledger.
pub trait ChainSource: Send + Sync {
    fn export_state(&self) -> Result<StateExport>;
    /// At the durable tip. It may wait for a block that is being applied.
    fn measure_state(&self) -> StateSize;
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
    /// Receives the name and duration of each completed step: `import`, `apply`, `execute`, `check` or `commit`.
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
}

fn compare_with_certificate<T: PartialEq + std::fmt::Debug>(height: Height, actual: T, expected: T) -> Result<()> {
    ensure!(
        actual == expected,
        Contradiction { height, actual: format!("{actual:?}"), expected: format!("{expected:?}") }
    );
    Ok(())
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
        Some(&Contradiction { height, .. }) => Event::ExecutorContradicted { executor, height },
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
        memory_limit.record_state(options.source.measure_state());
        memory_limit.record_request(export.write_set.changes.len());
        let start_process = || {
            ExecutorProcess::negotiate_version(program, chain_id, *thread_count, path, &shared.is_stopped)
                .inspect(|process| process.set_memory_limit(memory_limit.compute_bytes()))
        };
        let mut process = start_process()?;
        process.check_name(name, &options.registered_names)?;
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
        if process.get_rule_version() < qledger_types::RULE_VERSION {
            (options.send_event)(Event::ExecutorOutdated {
                executor: options.executor,
                rule_version: process.get_rule_version(),
            });
        }
        (options.send_event)(Event::ExecutorReady(options.executor));
        Ok(Self { options, shared, process, height, pending: None, memory_limit, measurement_time })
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
                    self.memory_limit.record_state(self.options.source.measure_state());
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
            compare_with_certificate(self.height, pending.result, certified.result)?;
            self.process.commit_block()?;
            (self.options.record_duration)("commit", start.elapsed());
            return Ok(());
        }
        self.discard_pending()?;
        let (mut receipt_count, mut expected_root) = (first.outputs.get_receipts().len(), certified.result.state_root);
        let mut blocks = vec![first.outputs.clone()];
        self.height += 1;
        while self.height < finalized_height && blocks.len() < MAX_MERGED_BLOCKS && receipt_count < MAX_MERGED_RECEIPTS
        {
            let Some(next) = self.load_block(self.height + 1)? else { break };
            self.height += 1;
            receipt_count += next.outputs.get_receipts().len();
            expected_root = next.certificate.value.result.state_root;
            blocks.push(next.outputs.clone());
        }
        let merged = WriteSet::merge_outputs(self.height, blocks.iter().map(Arc::as_ref));
        self.raise_memory_limit(receipt_count);
        let root = self.process.apply_write_set(&merged)?;
        (self.options.record_duration)("apply", start.elapsed());
        compare_with_certificate(self.height, root, expected_root)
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
        self.discard_pending()?;
        self.raise_memory_limit(batches.iter().map(|batch| batch.len()).sum());
        let (result, outputs) = self
            .process
            .execute_block(request.height, request.time_ms, request.settings.as_ref(), &batches, with_outputs)
            .with_context(|| format!("cannot execute height {}", request.height))?;
        let (executor, block_hash) = (self.options.executor, request.block_hash);
        let (value, outputs) = (Value { block_hash, result }, outputs.map(Arc::new));
        self.pending = Some(value);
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
