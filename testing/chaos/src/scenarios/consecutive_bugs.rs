//! Both cross-checks of a validator with 70% of the stake have a bug, and are never patched.

use anyhow::{Result, ensure};

use super::dispute::{find_bug, halt_on_bug};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, SwapTarget};

pub const SCENARIO: Scenario = Scenario {
    name: "consecutive-bugs",
    description: "two of three implementations are wrong in turn; finality resumes once their own validators patch",
    list_cases: || build_cases(&["paged-then-sharded"]),
    plan_network: |_, _| {
        Ok(NetworkPlan::new(&[("flat", "flat", 70), ("sharded", "sharded", 20), ("paged", "paged", 10)]))
    },
    run,
};

fn run(harness: &mut Harness, _case: &str) -> Result<()> {
    let bugs = [find_bug("paged-zero-amount")?, find_bug("sharded-self-transfer")?];
    bugs.iter().try_for_each(|bug| harness.install_bug(bug))?;
    harness.start_network()?;
    for bug in &bugs {
        let faulty = harness.devnet.list_nodes_of(bug.implementation);
        let halt = halt_on_bug(harness, bug, &faulty)?;
        harness.swap_executors(&faulty, SwapTarget::Patched(bug.implementation))?;
        harness.wait_for_height(halt.height + 2)?;
        harness.log(format!("RESUMED after the patch of {}", bug.implementation));
    }
    harness.wait_until_converged()?;
    let status = harness.runtime.block_on(harness.get_client(harness.list_group("flat")[0]).get_status())?;
    let failure_count = status.executors.iter().filter(|executor| executor.last_failure.is_some()).count();
    ensure!(failure_count == 2, "flat has the executors {:?}, expected two contradictions", status.executors);
    Ok(())
}
