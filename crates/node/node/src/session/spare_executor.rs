//! An observer that may become a validator keeps that validator's primary executor at the tip, so that its first vote
//! waits for no import (G16). The replica knows nothing of it until it starts the same executor.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use qledger_execution::Worker;
use qledger_registry::preview_activation;
use qledger_replica::{Event, ExecutorId};
use qledger_types::{FinalizedBlock, Height, ImplementationId, Membership};

use super::ReplicaSession;
use crate::programs::Build;

/// The least time between two starts of a build that has failed.
const RESTART_INTERVAL: Duration = Duration::from_secs(60);

/// The node holds it, because it outlives the observer's replica.
pub struct SpareExecutor {
    /// That of a replica's first executor, which is its primary.
    id: ExecutorId,
    build: Build,
    pub worker: Worker,
    /// Of the last commit that `worker` was given.
    height: Height,
    start_time: Instant,
    /// It sends to `early_events` until a replica adopts the executor.
    event_sender: Arc<Mutex<Sender<Event>>>,
    early_events: Receiver<Event>,
    problem: Arc<Mutex<Option<String>>>,
}

impl SpareExecutor {
    /// Why the executor could not execute the next block.
    pub fn get_problem(&self) -> Option<String> {
        self.problem.lock().clone()
    }

    pub(super) fn follow_commit(&mut self, finalized: &Arc<FinalizedBlock>) {
        self.height = finalized.block.header.height;
        self.worker.follow_commit(finalized.clone());
    }
}

fn update_problem(problem: &mut Option<String>, event: &Event) {
    match event {
        Event::ExecutorReady(_) => *problem = None,
        Event::ExecutorFailed { reason, .. } => *problem = Some(format!("its executor has failed: {reason}")),
        Event::ExecutorContradicted { height, .. } => {
            *problem = Some(format!("its executor contradicts the certificate of height {height}"));
        }
        _ => {}
    }
}

impl ReplicaSession {
    /// The implementation of the node's validator key, in the membership or after a staged action.
    fn find_future_implementation(&self) -> Option<ImplementationId> {
        let (registry, key) = (&self.tip.registry, self.node.get_validator_key());
        let find_in =
            |membership: &Membership| Some(membership.get_active(membership.find_by_key(&key)?)?.implementation);
        let find_staged = |action| find_in(&preview_activation(&registry.membership, self.tip.height, action).ok()?);
        find_in(&registry.membership).or_else(|| registry.progress.staged.iter().find_map(find_staged))
    }

    /// Starts, replaces or stops it after a change of the tip or of the builds, or after a failure.
    pub(super) fn update_spare_executor(&self) {
        let membership = &self.tip.registry.membership;
        if membership.find_by_key(&self.key.get_public_key()).is_some() {
            return;
        }
        let mut spare = self.node.spare_executor.lock();
        let Some(implementation) = self.find_future_implementation() else { return *spare = None };
        let name = &membership.implementations[usize::from(implementation)];
        let (id, build) = (ExecutorId { implementation, generation: 1 }, self.builds.get_build(name));
        spare.take_if(|spare| {
            (spare.id, &spare.build, spare.height) != (id, &build, self.tip.height)
                || (!spare.worker.is_running() && spare.start_time.elapsed() >= RESTART_INTERVAL)
        });
        if spare.is_some() {
            return;
        }
        let (sender, early_events) = crossbeam_channel::unbounded();
        let event_sender = Arc::new(Mutex::new(sender));
        let problem = Arc::new(Mutex::new(Some("its executor is still importing the state".into())));
        let (shared_sender, shared_problem) = (event_sender.clone(), problem.clone());
        let options = self.build_worker_options(id, name.clone(), move |event| {
            update_problem(&mut shared_problem.lock(), &event);
            _ = shared_sender.lock().send(event);
        });
        let (height, start_time) = (self.tip.height, Instant::now());
        match Worker::start(options, None) {
            Ok(worker) => {
                *spare =
                    Some(SpareExecutor { id, build, worker, height, start_time, event_sender, early_events, problem })
            }
            Err(error) => tracing::warn!(%error, "cannot start the thread of the spare's executor"),
        }
    }

    /// Returns its worker if that is the executor `id`, and otherwise stops it.
    pub(super) fn adopt_spare_executor(&self, id: ExecutorId, name: &str) -> Option<Worker> {
        let spare = self.node.spare_executor.lock().take().filter(|spare| {
            (spare.id, &spare.build, spare.height) == (id, &self.builds.get_build(name), self.tip.height)
                && spare.worker.is_running()
        })?;
        let mut sender = spare.event_sender.lock();
        *sender = self.local_events.clone();
        spare.early_events.try_iter().for_each(|event| drop(sender.send(event)));
        Some(spare.worker)
    }
}
