use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use qledger_chaos::options::Options;
use qledger_chaos::recorder::command::{RecordOptions, record_history};
use qledger_chaos::scenarios::SCENARIOS;
use qledger_chaos::{byzantine, clearing_day, gateway_day, random_faults, runner, two_gateways};

const RECORDED_SCENARIOS: &[random_faults::RecordedScenario] =
    &[random_faults::SCENARIO, two_gateways::SCENARIO, clearing_day::SCENARIO];

/// Runs fault scenarios on real qledger processes under load, and checks what clients sent and received.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// List the scenarios, one per line
    List {
        /// Also list each scenario's cases
        #[arg(long)]
        cases: bool,
    },
    /// Run a scenario. Exits with 0 if it passed, 1 if a promise was broken, and 3 after any other failure
    Run {
        name: String,
        #[command(flatten)]
        options: Options,
    },
    /// Record the history of clients under load against a running network, for the checker in testing/history
    Record(RecordOptions),
    #[command(hide = true)]
    ByzantineNode {
        #[arg(long)]
        config: PathBuf,
        /// JSON
        #[arg(long)]
        behavior: String,
    },
}

fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::List { cases } => {
            for scenario in SCENARIOS {
                println!("{:<22}{}", scenario.name, scenario.description);
                if cases {
                    (scenario.list_cases)().iter().for_each(|case| println!("    --case {case}"));
                }
            }
            RECORDED_SCENARIOS.iter().for_each(|scenario| println!("{:<22}{}", scenario.name, scenario.description));
            println!("{:<22}{}", gateway_day::NAME, gateway_day::DESCRIPTION);
        }
        Command::Record(options) => record_history(options)?,
        Command::Run { name, options } if name == gateway_day::NAME => return gateway_day::run_scenario(&options),
        Command::Run { name, options } => {
            if let Some(scenario) = RECORDED_SCENARIOS.iter().find(|scenario| scenario.name == name) {
                return random_faults::run_scenario(scenario, &options);
            }
            let scenario = SCENARIOS.iter().find(|scenario| scenario.name == name);
            let scenario =
                scenario.with_context(|| format!("no scenario is named {name:?}; see `qledger-chaos list`"))?;
            return runner::run_scenario(scenario, &options);
        }
        Command::ByzantineNode { config, behavior } => byzantine::run_node(&config, serde_json::from_str(&behavior)?)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    run_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(runner::FAILURE_STATUS)
    })
}
