//! `qledger upgrade`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use qledger_types::{ChangeAction, RULE_VERSION};

use super::rules::RuleArguments;
use super::{deliver_change, fetch_membership};
use crate::connection::NetworkArguments;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The change to write, for `membership approve` and `submit`. Without it, a devnet's operators approve at once
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Activate consensus version 2 instead of a rule version. Rule version 4 and a genesis of version 3 include it
    #[arg(long, conflicts_with = "RuleArguments")]
    consensus: bool,
    #[command(flatten)]
    rules: RuleArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let (genesis, membership) = fetch_membership(&arguments.network)?;
    if !arguments.consensus && membership.get_rule_version() >= RULE_VERSION {
        print_line!("The chain already runs rule version {}", membership.get_rule_version());
        return Ok(ExitCode::SUCCESS);
    }
    let action = if arguments.consensus {
        ChangeAction::UpgradeConsensus
    } else {
        ChangeAction::SetRules(arguments.rules.build_upgrade(&membership, RULE_VERSION))
    };
    deliver_change(&genesis, &membership, action, arguments.output.as_deref(), &arguments.network)
}
