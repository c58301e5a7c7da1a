//! Finds the rule version of each executor program that a cross-check, a swap or an observer's addition would have to start.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use qledger_execution::{ExecutorProcess, Program};
use qledger_replica::{Event, ExecutorState, ReplicaStatus};
use qledger_types::{Hash, ImplementationId, Membership};

use crate::dispute_file::{ProgramIdentity, identify_program};
use crate::inbox::Input;
use crate::node::Node;
use crate::rule_version_file::store_rule_version;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

struct CheckResult {
    identity: ProgramIdentity,
    /// `None` if the check failed.
    rule_version: Option<u16>,
    check_time: Instant,
    retry_delay: Duration,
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

fn check_idle_programs(node: &Node, status: &ReplicaStatus, mut results: CheckResults) -> CheckResults {
    for (implementation, name) in (0..).zip(&status.membership.implementations) {
        let executor = status.executors.iter().find(|executor| executor.implementation == implementation);
        if executor.is_some_and(|executor| executor.state == ExecutorState::Ready) {
            results.remove(&implementation);
        }
        let is_running =
            executor.is_some_and(|executor| executor.is_primary || executor.state != ExecutorState::Failed);
        let identity = identify_program(node, &status.membership, implementation);
        let Some(identity) = identity.filter(|_| !is_running) else { continue };
        let previous = results.get(&implementation).filter(|result| result.identity == identity);
        if previous
            .is_none_or(|result| result.rule_version.is_none() && result.check_time.elapsed() >= result.retry_delay)
        {
            let retry_delay = previous.map_or(POLL_INTERVAL, |result| MAX_RETRY_DELAY.min(result.retry_delay * 2));
            let rule_version = check_program(&identity.program, &node.chain_id, &status.membership, name)
                .inspect_err(|error| match status.validator {
                    Some(_) => {
                        tracing::warn!(implementation = name, %error, "no cross-check or swap can use this program")
                    }
                    // An observer that never joins needs no program.
                    None => {
                        tracing::info!(implementation = name, %error, "this observer cannot join with this program")
                    }
                })
                .ok();
            results.insert(
                implementation,
                CheckResult { identity, rule_version, check_time: Instant::now(), retry_delay },
            );
        }
        // A state sync replaces the replica, which then needs the result again.
        let rule_version = results[&implementation].rule_version;
        if status.program_versions.get(&implementation) != Some(&rule_version) {
            let event = Event::ProgramChecked { implementation, rule_version };
            node.inbox.send_control(Input::Call(Box::new(|session| session.process_event(event))));
        }
    }
    results
}

/// Checks a program again when its file changes, and after a failure with exponential backoff.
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
