//! `qledger upgrade`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use qledger_types::{ChangeAction, RULE_VERSION, RuleSettings};

use super::rules::RuleArguments;
use super::{deliver_change, fetch_membership};
use crate::connection::NetworkArguments;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The change to write, for `membership approve` and `submit`. Without it, a devnet's operators approve at once
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Activate consensus version 2 instead of a rule version. A genesis of version 3 starts with it
    #[arg(long, conflicts_with = "RuleArguments")]
    consensus: bool,
    /// The rule version to activate
    #[arg(long, value_name = "N", default_value_t = RULE_VERSION, conflicts_with = "consensus")]
    #[arg(value_parser = clap::value_parser!(u16).range(2..=i64::from(RULE_VERSION)))]
    rule_version: u16,
    #[command(flatten)]
    rules: RuleArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let (genesis, membership) = fetch_membership(&arguments.network)?;
    if !arguments.consensus && membership.get_rule_version() >= arguments.rule_version {
        print_line!("The chain already runs rule version {}", membership.get_rule_version());
        return Ok(ExitCode::SUCCESS);
    }
    let action = if arguments.consensus {
        ChangeAction::UpgradeConsensus
    } else {
        ChangeAction::SetRules(RuleSettings {
            version: arguments.rule_version,
            ..arguments.rules.build_settings(&membership)
        })
    };
    deliver_change(&genesis, &membership, action, arguments.output.as_deref(), &arguments.network)
}
