//! `qledger cutoff`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use qledger_client::Client;
use qledger_schema::{BalanceView, ExportFormat, ExportRow, MemberEntry, MemberSnapshot};
use qledger_types::{AccountId, AssetId, Height, MemberId};

use crate::connection::{NetworkArguments, run_async};
use crate::output::{print_json, print_line, write_stdout_bytes};
use crate::staleness::StalenessArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the verified height for a time
    Height(ReadArguments),
    /// Show an account's verified balance
    Balance {
        /// The account id
        account: AccountId,
        #[command(flatten)]
        read: ReadArguments,
    },
    /// Show the verified sum of an asset's balances and holds
    Supply {
        /// The asset's id in `qledger membership list`
        #[arg(long, value_name = "ID", default_value_t = 0)]
        asset: AssetId,
        #[command(flatten)]
        read: ReadArguments,
    },
    /// Print all of a member's verified balances as CSV
    Balances(MemberArguments),
    /// Print all of a member's verified open holds as CSV
    Holds(MemberArguments),
    /// Print all of a member's verified entries in a period as CSV
    Statement {
        #[command(flatten)]
        arguments: MemberArguments,
        /// Start after this height or time
        #[arg(long, value_name = "HEIGHT|TIME", value_parser = parse_cutoff)]
        after: Cutoff,
        /// Keep printing the entries of new blocks
        #[arg(long, conflicts_with = "at")]
        follow: bool,
    },
}

#[derive(clap::Args)]
pub struct ReadArguments {
    /// The cut-off: a height, or a time such as 2027-01-08T17:00:00Z [default: the latest height]
    #[arg(long, value_name = "HEIGHT|TIME", value_parser = parse_cutoff)]
    at: Option<Cutoff>,
    /// Print JSON, with one line for each row of a list
    #[arg(long)]
    json: bool,
    /// How long to try for each page or block, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
    #[command(flatten)]
    staleness: StalenessArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Args)]
pub struct MemberArguments {
    /// The member id
    member: MemberId,
    /// The member's number of accounts at the cut-off (for a statement, at --after). Only those are then downloaded,
    /// instead of every account of the ledger
    #[arg(long, value_name = "N")]
    account_count: Option<usize>,
    #[command(flatten)]
    read: ReadArguments,
}

#[derive(Clone, Copy)]
pub enum Cutoff {
    Height(Height),
    TimeMs(u64),
}

fn parse_cutoff(text: &str) -> Result<Cutoff> {
    if let Ok(height) = text.parse() {
        return Ok(Cutoff::Height(height));
    }
    let time: jiff::Timestamp =
        text.parse().context("expected a height, or a time with an offset: 2027-01-08T17:00:00Z")?;
    Ok(Cutoff::TimeMs(time.as_millisecond().try_into().context("the time is before 1970")?))
}

async fn resolve_height(client: &Client, cutoff: Option<Cutoff>) -> Result<Height> {
    Ok(match cutoff {
        Some(Cutoff::Height(height)) => height,
        Some(Cutoff::TimeMs(time_ms)) => client.find_height(time_ms).await?,
        None => client.get_latest_header().await?.height,
    })
}

impl MemberArguments {
    async fn read_snapshot(&self, client: &Client, height: Height) -> Result<MemberSnapshot> {
        Ok(client.get_member_snapshot(self.member, height, self.account_count).await?)
    }
}

fn write_table<T: ExportRow>(format: ExportFormat, height: Height, rows: &[T]) -> Result<()> {
    write_stdout_bytes(
        &[format.encode_header::<T>(), format.encode_rows(rows), format.encode_trailer::<T>(height)].concat(),
    )
}

async fn write_statement(
    client: &Client,
    format: ExportFormat,
    opening: MemberSnapshot,
    last_height: Height,
) -> Result<()> {
    write_stdout_bytes(&format.encode_header::<MemberEntry>())?;
    let (mut height, mut blocks) = (opening.height, client.stream_member_entries((&opening).into(), last_height));
    while let Some((block_height, entries)) =
        blocks.try_next().await.with_context(|| format!("the statement is incomplete; resume with --after {height}"))?
    {
        write_stdout_bytes(&format.encode_rows(&entries))?;
        height = block_height;
    }
    write_stdout_bytes(&format.encode_trailer::<MemberEntry>(height))
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    let read = match &command {
        Command::Height(read) | Command::Supply { read, .. } | Command::Balance { read, .. } => read,
        Command::Balances(arguments) | Command::Holds(arguments) | Command::Statement { arguments, .. } => {
            &arguments.read
        }
    };
    let client = &read.staleness.configure_client(read.network.build_client(Duration::from_secs(read.timeout.into()))?);
    let format = if read.json { ExportFormat::Json } else { ExportFormat::Csv };
    run_async(async {
        let height = resolve_height(client, read.at).await?;
        if read.at.is_none() {
            read.staleness.report_age(client, height).await?;
        }
        match &command {
            Command::Height(_) => print_line!("{}", client.get_header(height).await?.height),
            Command::Balance { account, .. } => match client.get_balance_at(*account, height).await? {
                view if read.json => print_json(&view)?,
                BalanceView { balance, entry_count, .. } => {
                    print_line!(
                        "account {account}: balance {balance}, entry count {entry_count}, verified at height {height}"
                    );
                }
            },
            Command::Supply { asset, .. } => {
                let (height, supply) = match read.at {
                    Some(_) => (height, client.get_asset_supply(*asset, height).await?),
                    None => client.with_stale_reads().get_latest_supply(*asset).await?,
                };
                match read.json {
                    true => print_json(&serde_json::json!({"height": height, "supply": supply}))?,
                    false => print_line!("supply {supply}, verified at height {height}"),
                }
            }
            Command::Balances(arguments) => {
                write_table(format, height, &arguments.read_snapshot(client, height).await?.balances)?
            }
            Command::Holds(arguments) => {
                write_table(format, height, &arguments.read_snapshot(client, height).await?.holds)?
            }
            Command::Statement { arguments, after, follow } => {
                let after_height = resolve_height(client, Some(*after)).await?;
                let last_height = if *follow { Height::MAX } else { height };
                ensure!(after_height <= last_height, "--after is height {after_height}, above the cut-off {height}");
                write_statement(client, format, arguments.read_snapshot(client, after_height).await?, last_height)
                    .await?;
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}
