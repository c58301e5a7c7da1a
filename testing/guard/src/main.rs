//! Runs the differential tests against any guard program, and writes `spec/guard-vectors`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use qledger_execution::{GuardStep, Program, replay_guard_steps};
use qledger_guard_tests::{blocks, signing, simulation};

#[derive(Parser)]
enum Command {
    /// Compare the block role with the node's registry, on one random chain per seed
    Blocks(Seeds),
    /// Compare the signing role with the node's signer, on random requests and faults
    Signing(Seeds),
    /// Run the simulator with a guard process beside each signer, and compare the two on every request
    Simulate(Seeds),
    /// Serve as the built-in guard, which is the default of the other commands
    Guard { _run: String },
    /// Write the vectors. Those of the signing role are recorded from a guard that agrees with the signer
    Vectors { directory: PathBuf },
}

#[derive(clap::Args)]
struct Seeds {
    guard: Option<PathBuf>,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 30)]
    seed_count: u64,
}

fn write_vector(path: &Path, steps: &[GuardStep]) -> Result<()> {
    let lines = steps.iter().map(serde_json::to_string).collect::<Result<Vec<_>, _>>()?;
    Ok(std::fs::write(path, format!("[\n{}\n]\n", lines.join(",\n")))?)
}

fn main() -> Result<ExitCode> {
    let built_in = Program::from_guard_binary(std::env::current_exe()?);
    let build_program =
        |path: Option<PathBuf>| path.map_or(built_in.clone(), |path| Program { path, arguments: Vec::new() });
    match Command::parse() {
        Command::Blocks(Seeds { guard, first_seed, seed_count }) => {
            let (program, mut step_count) = (build_program(guard), 0);
            for seed in first_seed..first_seed + seed_count {
                let steps = blocks::build_steps(seed, 120, 1);
                replay_guard_steps(&program, &steps).with_context(|| format!("seed {seed}"))?;
                step_count += steps.len();
            }
            println!("{step_count} blocks and votes got the expected verdict");
        }
        Command::Signing(Seeds { guard, first_seed, seed_count }) => {
            let (program, faults) =
                (build_program(guard), [signing::RECORDABLE_FAULTS, signing::GUARD_FAULTS].concat());
            let mut totals = [0; 4];
            for seed in first_seed..first_seed + seed_count {
                let outcome = signing::compare_with_signer(&program, seed, 400, &faults)?;
                let counts = [outcome.steps.len(), outcome.signature_count, outcome.refusal_count, outcome.fault_count];
                totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
            }
            let [frame_count, vote_count, refusal_count, fault_count] = totals;
            println!(
                "{frame_count} frames agreed, with {vote_count} votes, {refusal_count} refusals and {fault_count} faults"
            );
        }
        Command::Simulate(Seeds { guard, first_seed, seed_count }) => {
            let request_count = simulation::simulate_seeds(build_program(guard), first_seed..first_seed + seed_count)?;
            println!("the signer and the guard agreed on {request_count} requests");
        }
        Command::Guard { .. } => return Ok(qledger_guard::run()),
        Command::Vectors { directory } => {
            for seed in 0..3 {
                write_vector(&directory.join(format!("blocks-{seed}.json")), &blocks::build_steps(seed, 16, 4))?;
                let outcome = signing::compare_with_signer(&built_in, seed * 4, 80, signing::RECORDABLE_FAULTS)?;
                write_vector(&directory.join(format!("signing-{seed}.json")), &outcome.steps)?;
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
