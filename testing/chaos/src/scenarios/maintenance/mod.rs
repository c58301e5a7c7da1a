//! Every planned operation of the operator guide, on every validator and under load, through the `qledger` command.

mod floating_address;
mod pair;

use std::time::Duration;

use anyhow::Result;
use qledger_types::ValidatorId;

use self::pair::{Pair, add_observer, run_command};
use super::outage::{FIRST_VOTE_MESSAGE, LogReader, convert_to_ms, find_longest_block_interval};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan};
use crate::options::Options;

pub const SCENARIO: Scenario = Scenario {
    name: "maintenance",
    description: "failovers, key rotations, replaced validators and restarts in turn; finality never pauses for over 3 s",
    list_cases: || build_cases(&["needed-validator", EVEN_STAKES]),
    plan_network,
    run: run_scenario,
};

const EVEN_STAKES: &str = "even-stakes";
const MAX_BLOCK_INTERVAL: Duration = Duration::from_secs(3);
const SHORT_BLOCK_INTERVAL_MS: u32 = 200;
const SHORT_RATE: u64 = 300;
const FULL_VALIDATOR_COUNT: usize = 9;

fn plan_network(case: &str, options: &Options) -> Result<NetworkPlan> {
    let mut plan = NetworkPlan::default();
    if case == EVEN_STAKES {
        plan.groups.iter_mut().for_each(|group| group.stake_percent = 25);
        plan.default_validator_count = if options.short { 0 } else { FULL_VALIDATOR_COUNT };
    }
    if options.short {
        (plan.parameters.block_interval_ms, plan.default_rate) = (SHORT_BLOCK_INTERVAL_MS, SHORT_RATE);
    }
    Ok(plan)
}

fn run_scenario(harness: &mut Harness, _: &str) -> Result<()> {
    let validator_count = harness.devnet.count_nodes();
    let create_pair = |node_index| Pair::create(harness, node_index as ValidatorId, node_index);
    let mut pairs = (0..validator_count).map(create_pair).collect::<Result<Vec<_>>>()?;
    let mut removed_pairs = Vec::new();
    let outcome = run_phases(harness, &mut pairs, &mut removed_pairs);
    harness.keep_until_exit((pairs, removed_pairs));
    outcome
}

fn run_phases(harness: &mut Harness, pairs: &mut [Pair], removed_pairs: &mut Vec<Pair>) -> Result<()> {
    harness.start_network()?;
    let mut intervals = vec![measure_phase(harness, "failover_interval_ms", |harness| {
        pairs.iter_mut().try_for_each(|pair| (0..2).try_for_each(|_| pair.assign_spare(harness)))
    })?];
    intervals.push(measure_phase(harness, "rotation_interval_ms", |harness| {
        pairs.iter_mut().try_for_each(|pair| pair.rotate_key(harness))
    })?);
    intervals.push(measure_phase(harness, "replacement_interval_ms", |harness| {
        let count = pairs.len();
        (0..count).step_by(3).try_for_each(|index| {
            let validator = (count + removed_pairs.len()) as ValidatorId;
            replace_validator(harness, pairs, index, validator).map(|pair| removed_pairs.push(pair))
        })
    })?);
    intervals.push(measure_phase(harness, "restart_interval_ms", |harness| {
        // Each replacement has the stake of the validator of genesis at its index.
        pairs.iter_mut().enumerate().try_for_each(|(index, pair)| {
            let is_needed = 3.0 * harness.compute_stake_percent([index]) >= 100.0;
            pair.restart_processes(harness, is_needed)
        })
    })?);
    let longest = intervals.into_iter().max().unwrap_or_default();
    harness.check_speed_goal("the longest pause of finality", longest, MAX_BLOCK_INTERVAL)?;

    // The checker reads the removed validators' nodes too, so they return as observers.
    removed_pairs.iter().try_for_each(|pair| add_observer(harness, pair.signer.validator_key))?;
    harness.devnet.start_all()
}

/// Records and returns the longest time between two blocks, from the one before `run_phase` to the second after it.
fn measure_phase(
    harness: &mut Harness,
    name: &'static str,
    run_phase: impl FnOnce(&mut Harness) -> Result<()>,
) -> Result<Duration> {
    let first_height = harness.get_height();
    run_phase(harness)?;
    harness.wait_for_blocks(2)?;
    let interval = find_longest_block_interval(harness, first_height);
    harness.log(format!("heights {first_height} to {}: {name} is {}", harness.get_height(), interval.as_millis()));
    harness.record_measurement(name, convert_to_ms(interval));
    Ok(interval)
}

/// Adds `validator` with the stake and implementation of `pairs[index]`. Then removes and stops that one, and returns it.
fn replace_validator(harness: &mut Harness, pairs: &mut [Pair], index: usize, validator: ValidatorId) -> Result<Pair> {
    let node_index = harness.add_node()?;
    let joiner = Pair::create(harness, validator, node_index)?;
    [joiner.primary, joiner.spare].into_iter().try_for_each(|node_index| harness.devnet.start_node(node_index))?;
    let (log, genesis) = (LogReader::new(harness, joiner.primary), harness.devnet.get_genesis());
    let entry = &genesis.validators[index];
    let arguments = format!(
        "genesis entry --network-name {} --name joiner-{validator} --operator joiner-{validator} --operator-key \
         operators/{node_index}.key --validator-key {} --address {} --stake {} --implementation {} --output \
         entry-{validator}.json",
        genesis.network_name,
        joiner.signer.validator_key,
        joiner.address.address,
        entry.stake,
        genesis.implementations[usize::from(entry.implementation)],
    );
    run_command(harness, &arguments)?;
    let mut operators = Vec::from_iter(pairs.iter().map(|pair| pair.operator));
    let (entry_node, leaver_id) = (pairs[1].primary, pairs[index].validator);
    record_change(harness, &operators, entry_node, &format!("add entry-{validator}.json"))?;
    log.wait_for_text(harness, FIRST_VOTE_MESSAGE)?;
    operators.push(joiner.operator);
    record_change(harness, &operators, entry_node, &format!("remove {leaver_id}"))?;
    let leaver = std::mem::replace(&mut pairs[index], joiner);
    harness.devnet.stop_nodes(&[leaver.primary, leaver.spare])?;
    Ok(leaver)
}

/// Returns once the change is in effect.
fn record_change(harness: &Harness, operators: &[usize], node_index: usize, proposal: &str) -> Result<()> {
    let file_name = format!("change-{}.json", harness.get_height());
    run_command(harness, &format!("membership propose {proposal} --output {file_name}"))?;
    for operator in operators {
        run_command(harness, &format!("membership approve {file_name} --operator-key operators/{operator}.key"))?;
    }
    run_command(harness, &format!("membership submit {file_name} --config nodes/{node_index}/node.toml"))
}
