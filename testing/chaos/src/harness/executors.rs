//! Installs and triggers seeded bugs, and swaps executors as an operator would.

use anyhow::{Context, Result, anyhow};
use qledger_bugs::{Bug, Trigger, TriggerContext};
use qledger_devnet::Layout;
use qledger_execution::Program;
use qledger_load::genesis_state::INITIAL_BALANCE;
use qledger_load::keys::derive_public_key;
use qledger_quorum::plan_cross_checks;
use qledger_types::{Declaration, Genesis, Signable, TransactionBody, ValidatorId};

use super::{Harness, find_binary};

const MAX_SWAP_THREAD_COUNT: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SwapTarget {
    /// Each validator takes the implementation that leaves the network most diverse, which is its warm cross-check.
    Spread,
    Implementation(&'static str),
    /// The unpatched build of this implementation replaces its program. No declaration is needed.
    Patched(&'static str),
}

pub fn build_unpatched_program(implementation: &str) -> Result<Program> {
    let arguments = ["executor", "run", implementation].map(String::from).into();
    Ok(Program { path: find_binary("qledger")?, arguments })
}

impl Harness {
    /// From their next start these nodes run `bug` wherever they would run its implementation, cross-checks included.
    pub fn install_bug_on(&self, bug: &Bug, node_indexes: impl IntoIterator<Item = usize>) -> Result<()> {
        let program = Program { path: find_binary(&bug.get_binary_name())?, arguments: Vec::new() };
        self.install_program(bug.implementation, &program, node_indexes)
    }

    pub fn install_program(
        &self,
        implementation: &str,
        program: &Program,
        node_indexes: impl IntoIterator<Item = usize>,
    ) -> Result<()> {
        node_indexes.into_iter().try_for_each(|node_index| {
            self.devnet.get_layout().edit_config(node_index, |config| {
                config.executors.insert(implementation.into(), program.clone());
            })
        })
    }

    pub fn install_bug(&self, bug: &Bug) -> Result<()> {
        self.log(format!("every {} executor has the dormant bug {}", bug.implementation, bug.name));
        self.install_bug_on(bug, 0..self.devnet.count_nodes())
    }

    pub fn build_trigger_blocks(&self, bug: &Bug) -> Vec<Vec<TransactionBody>> {
        let account_count = self.options.accounts;
        bug.trigger.build_blocks(&TriggerContext {
            account_count,
            balance: INITIAL_BALANCE,
            get_key: derive_public_key,
        })
    }

    /// Returns the submission whose block shows the symptom, if a transaction triggers it.
    pub fn trigger_bug(&mut self, bug: &Bug) -> Result<Option<usize>> {
        if let Trigger::Height(height) = bug.trigger {
            self.wait_for_height(height - 1)?;
        }
        let mut submission_index = None;
        for bodies in self.build_trigger_blocks(bug) {
            submission_index.map(|index| self.wait_for_results(index)).transpose()?;
            submission_index = Some(self.load.submit_bodies(bodies, 0));
        }
        self.log(format!("height {}: triggered the bug with {:?}", self.get_height(), bug.trigger));
        Ok(submission_index)
    }

    /// Sends the swap commands concurrently. Each validator can be swapped once, from its implementation in genesis.
    pub fn swap_executors(&self, node_indexes: &[usize], target: SwapTarget) -> Result<()> {
        let (layout, genesis) = (self.devnet.get_layout(), self.devnet.get_genesis());
        std::thread::scope(|scope| {
            let swap_chunk = |chunk: &[usize]| {
                chunk.iter().try_for_each(|&node_index| swap_executor(layout, genesis, node_index, target))
            };
            let chunks = node_indexes.chunks(node_indexes.len().div_ceil(MAX_SWAP_THREAD_COUNT).max(1));
            let threads: Vec<_> = chunks.map(|chunk| scope.spawn(move || swap_chunk(chunk))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().map_err(|_| anyhow!("a swap thread panicked"))?)
        })?;
        let description = match target {
            SwapTarget::Spread => "their warm cross-check executors".into(),
            SwapTarget::Implementation(name) => name.into(),
            SwapTarget::Patched(name) => format!("a fixed build of {name}"),
        };
        let percent = self.compute_stake_percent(node_indexes.iter().copied());
        self.log(format!("operators with {percent:.0}% of the stake swap to {description}"));
        Ok(())
    }
}

fn swap_executor(layout: &Layout, genesis: &Genesis, node_index: usize, target: SwapTarget) -> Result<()> {
    let (admin, membership) = (layout.build_admin_client(node_index), genesis.build_membership());
    let validator = ValidatorId::try_from(node_index)?;
    let implementation = match target {
        SwapTarget::Spread => plan_cross_checks(&membership, validator).candidates.first().copied(),
        SwapTarget::Implementation(name) => membership.find_implementation(name),
        SwapTarget::Patched(name) => {
            let program = build_unpatched_program(name)?;
            layout.edit_config(node_index, |config| drop(config.executors.insert(name.into(), program)))?;
            return admin.reload_programs().map(drop);
        }
    };
    let implementation = implementation.with_context(|| format!("genesis has no implementation for {target:?}"))?;
    let declaration = Declaration { validator, implementation, sequence: 1 };
    admin.swap_executor(declaration.sign(&genesis.compute_chain_id(), &layout.load_operator_key(node_index)?))
}
