//! Finds the rule version of each executor program that a cross-check, a swap or an observer's addition would have to start.

use std::collections::BTreeMap;
use std::sync::{Weak, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use qledger_execution::{ExecutorProcess, Program};
use qledger_replica::{Event, ExecutorState, ReplicaStatus};
use qledger_types::{Hash, ImplementationId, Membership};

use crate::inbox::Input;
use crate::node::Node;
use crate::programs::Build;
use crate::rule_version_file::store_rule_version;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A program that has not answered after this time counts as unusable until it does.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

struct CheckResult {
    build: Build,
    /// `None` if the check failed or is still running.
    rule_version: Option<u16>,
    /// `Some` while the check runs.
    receiver: Option<mpsc::Receiver<u16>>,
    check_time: Instant,
    retry_delay: Duration,
}

impl CheckResult {
    /// Waits for a running check until `ANSWER_TIMEOUT` after its start.
    fn receive_version(&mut self) {
        let timeout = ANSWER_TIMEOUT.saturating_sub(self.check_time.elapsed());
        match self.receiver.as_ref().map(|receiver| receiver.recv_timeout(timeout)) {
            None | Some(Err(mpsc::RecvTimeoutError::Timeout)) => {}
            Some(result) => (self.rule_version, self.receiver, self.check_time) = (result.ok(), None, Instant::now()),
        }
    }
}

type CheckResults = BTreeMap<ImplementationId, CheckResult>;

/// Checks that `program` starts as the implementation `name` and has the rules of `membership`. Returns its rule version.
pub fn check_program(program: &Program, chain_id: &Hash, membership: &Membership, name: &str) -> Result<u16> {
    let process = ExecutorProcess::start(program, chain_id, 1, None)?;
    process.check_name(name, &membership.implementations)?;
    check_rule_version(process.get_rule_version(), membership.get_rule_version())?;
    Ok(process.get_rule_version())
}

pub fn check_rule_version(version: u16, required: u16) -> Result<()> {
    ensure!(
        version >= required,
        "the program implements rule version {version}, but the chain needs version {required}"
    );
    Ok(())
}

/// Each check has a thread, so that a program that hangs delays no other. The channel closes empty after a failure.
fn start_check(node: &Node, status: &ReplicaStatus, name: &str, program: &Program) -> mpsc::Receiver<u16> {
    let (sender, receiver) = mpsc::sync_channel(1);
    let (chain_id, membership, is_validator) = (node.chain_id, status.membership.clone(), status.validator.is_some());
    let (implementation, program) = (name.to_owned(), program.clone());
    let check = move || match check_program(&program, &chain_id, &membership, &implementation) {
        Ok(rule_version) => _ = sender.send(rule_version),
        Err(error) if is_validator => {
            tracing::warn!(implementation, %error, "no cross-check or swap can use this program")
        }
        // An observer that never joins needs no program.
        Err(error) => tracing::info!(implementation, %error, "this observer cannot join with this program"),
    };
    if let Err(error) = std::thread::Builder::new().name("program-check".into()).spawn(check) {
        tracing::warn!(implementation = name, %error, "cannot start a thread to check this program");
    }
    receiver
}

fn check_idle_programs(node: &Node, status: &ReplicaStatus, mut results: CheckResults) -> CheckResults {
    let mut idle_ids = Vec::new();
    for (implementation, name) in (0..).zip(&status.membership.implementations) {
        let executor = status.executors.iter().find(|executor| executor.implementation == implementation);
        if executor.is_some_and(|executor| executor.state == ExecutorState::Ready) {
            results.remove(&implementation);
        }
        // A cross-check that hangs at its start counts as importing.
        let is_running = executor.is_some_and(|executor| {
            executor.is_primary || !matches!(executor.state, ExecutorState::Failed | ExecutorState::Importing)
        });
        if is_running {
            continue;
        }
        let build = node.programs.get_builds().get_build(name);
        let previous = results.get(&implementation).filter(|result| result.build == build);
        if previous.is_none_or(|result| {
            result.rule_version.is_none()
                && result.receiver.is_none()
                && result.check_time.elapsed() >= result.retry_delay
        }) {
            let retry_delay = previous.map_or(POLL_INTERVAL, |result| MAX_RETRY_DELAY.min(result.retry_delay * 2));
            let receiver = Some(start_check(node, status, name, &build.program));
            results.insert(
                implementation,
                CheckResult { build, rule_version: None, receiver, check_time: Instant::now(), retry_delay },
            );
        }
        idle_ids.push(implementation);
    }
    for (&implementation, result) in results.iter_mut().filter(|(id, _)| idle_ids.contains(id)) {
        result.receive_version();
        // A state sync replaces the replica, which then needs the result again.
        let rule_version = result.rule_version;
        if status.program_versions.get(&implementation) != Some(&rule_version) {
            let event = Event::ProgramChecked { implementation, rule_version };
            node.inbox.send_control(Input::Call(Box::new(|session| session.process_event(event))));
        }
    }
    results
}

/// Checks a program again when a reload replaces it, and after a failure with exponential backoff.
pub async fn watch_programs(weak_node: Weak<Node>) {
    let (mut results, mut stored_version) = (CheckResults::new(), None);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(node) = weak_node.upgrade() else { return };
        let Some(status) = node.get_status() else { continue };
        let version = status.membership.get_rule_version();
        let is_new_version = stored_version.replace(version) != Some(version);
        let check = move || {
            if is_new_version {
                store_rule_version(&node.config.data_dir, &node.genesis, version);
            }
            check_idle_programs(&node, &status, results)
        };
        results = tokio::task::spawn_blocking(check).await.unwrap_or_default();
    }
}
