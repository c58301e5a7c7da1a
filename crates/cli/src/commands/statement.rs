//! `qledger statement`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use qledger_schema::StatementEntry;
use qledger_types::AccountId;

use crate::connection::{NetworkArguments, run_async};
use crate::output::{print_progress, write_stdout_bytes};
use crate::staleness::StalenessArguments;

/// The API's largest page. A busy account's pages share blocks, so fewer pages mean fewer repeated downloads.
const MAX_PAGE_ENTRIES: u64 = 50_000;
/// Sparse entries cost one proof each, and a page must finish within the timeout.
const FIRST_PAGE_ENTRIES: u64 = 256;
const TARGET_PAGE_DURATION: Duration = Duration::from_secs(2);
const COLUMNS: [&str; 12] = [
    "entry",
    "time",
    "direction",
    "amount",
    "balance",
    "counterparty",
    "kind",
    "height",
    "index",
    "reference",
    "transaction_id",
    "operation",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The account id
    account: AccountId,
    /// Start after this entry number, such as the last one of an earlier statement
    #[arg(long, value_name = "N", default_value_t = 0)]
    after_entry: u64,
    /// How long to try for each page, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
    #[command(flatten)]
    staleness: StalenessArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()))?;
    let client = arguments.staleness.configure_client(client);
    run_async(async {
        // The statement ends at this state, however many entries arrive meanwhile.
        let account = client.get_account(arguments.account).await?;
        arguments.staleness.report_age(&client, account.height).await?;
        let client = client.with_stale_reads();
        anyhow::ensure!(
            arguments.after_entry <= account.entry_count,
            "--after-entry is {}, but account {} has only {} entries at height {}",
            arguments.after_entry,
            account.id,
            account.entry_count,
            account.height
        );
        write_stdout_bytes(format!("{}\n", COLUMNS.join(",")).as_bytes())?;
        let (mut last_entry, mut page_size) = (arguments.after_entry, FIRST_PAGE_ENTRIES);
        while last_entry < account.entry_count {
            let (limit, start) = (page_size.min(account.entry_count - last_entry), std::time::Instant::now());
            let page = client.get_statement(account.id, last_entry, limit as usize).await?;
            let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
            for entry in page.entries.into_iter().take(limit as usize) {
                let StatementEntry { direction, amount, balance, counterparty, kind, height, index, .. } = entry;
                let time = jiff::Timestamp::from_millisecond(entry.time_ms.try_into()?)?;
                let (time, reference, id) = (format!("{time:.3}"), entry.reference.to_string(), entry.id.to_string());
                last_entry = entry.entry;
                writer.serialize((
                    (last_entry, time, direction, amount, balance, counterparty),
                    (kind, height, index, reference, id, entry.operation),
                ))?;
            }
            write_stdout_bytes(&writer.into_inner()?)?;
            let is_fast = start.elapsed() < TARGET_PAGE_DURATION;
            page_size = if is_fast { page_size * 2 } else { page_size / 2 }.clamp(FIRST_PAGE_ENTRIES, MAX_PAGE_ENTRIES);
        }
        let (entry_count, height) = (account.entry_count.saturating_sub(arguments.after_entry), account.height);
        print_progress!("{entry_count} verified entries without a gap; balance {} at height {height}", account.balance);
        Ok(ExitCode::SUCCESS)
    })
}
