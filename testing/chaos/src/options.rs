//! The options that every scenario shares.

use std::path::PathBuf;
use std::time::Duration;

#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    /// Print one JSON report per case on standard output, and the timeline on standard error
    #[arg(long)]
    pub json: bool,
    /// Use the shortest durations, as CI does
    #[arg(long)]
    pub short: bool,
    /// Only report the times that have a goal, for a machine that also runs other work
    #[arg(long)]
    pub ignore_speed_goals: bool,
    /// A case from `qledger-chaos list`, or `all` [default: the first]
    #[arg(long)]
    pub case: Option<String>,
    /// The number of validators [default: the fewest that the scenario needs]
    #[arg(long)]
    pub validators: Option<usize>,
    /// The number of accounts
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(100..))]
    pub accounts: u32,
    /// Transfers per second [default: set by the scenario]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    pub rate: Option<u64>,
    /// The number of orders in `gateway-day` [default: 1,000,000, or 2,000 with --short]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1000..=1_000_000))]
    pub orders: Option<u64>,
    /// How long the fault lasts [default: set by the scenario]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub seconds: Option<u64>,
    /// Seeds the load and the scenario's choices [default: random]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// Create the network below this directory and keep it [default: a temporary one, kept only after a failure]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The block interval of `client-failover`, and of a scenario that records a history
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(50..=60_000))]
    pub block_interval_ms: u32,
    /// Where a scenario that records a history writes it [default: beside the network]
    #[arg(long, value_name = "DIR")]
    pub history: Option<PathBuf>,
    /// A genesis checkpoint to reuse between runs; generated if it does not exist
    #[arg(long)]
    pub checkpoint: Option<PathBuf>,
    /// Restrict the nodes to these CPUs, such as 0,1,2,3
    #[arg(long, value_delimiter = ',')]
    pub node_cpus: Option<Vec<usize>>,
}

impl Options {
    /// `--seconds`, or else the default for a full or a short run.
    pub fn get_fault_duration(&self, full_seconds: u64, short_seconds: u64) -> Duration {
        Duration::from_secs(self.seconds.unwrap_or(if self.short { short_seconds } else { full_seconds }))
    }
}
