//! `qledger pay`. `journal/payment-files.md` explains the design.

mod input;
mod journal;
mod matching;
mod report;
mod sender;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qledger_client::{Client, DEFAULT_LIFETIME};
use qledger_types::{AccountId, MAX_LIFETIME};

pub use self::input::read_payments;
use self::input::{PaymentRow, sum_amounts};
use self::journal::{Journal, Resolution, may_hold_attempts};
use self::matching::{JOURNAL_SUFFIX, check_sibling_journals, match_attempts};
use self::report::{RESULT_HEADER, Status, write_results};
use self::sender::Sender;
use crate::connection::NetworkArguments;
use crate::output::{
    ExitStatusContext, UNKNOWN_OUTCOME_STATUS, convert_to_exit_code, format_variant, print_line, print_progress,
};
use crate::output_file::OutputFile;
use crate::sending::SenderKeys;

const MAY_HAVE_PAID_MESSAGE: &str = "rows of this file may already have settled";

#[derive(clap::Args)]
pub struct Arguments {
    /// A CSV file with the columns from, to, amount and, optionally, reference
    file: PathBuf,
    /// The sum of the amounts, from the system that produced the file. Nothing is sent if the file's sum differs
    #[arg(long, value_name = "AMOUNT", required_unless_present = "dry_run")]
    total: Option<u128>,
    /// The sender of every row, for a file without a from column
    #[arg(long, value_name = "ACCOUNT")]
    from: Option<AccountId>,
    /// A sender's key file; repeatable. A devnet's accounts need none
    #[arg(long = "key", value_name = "FILE")]
    key_paths: Vec<PathBuf>,
    /// Where each row's result is written [default: FILE.result.csv]
    #[arg(long, value_name = "FILE")]
    result: Option<PathBuf>,
    /// Where signed transactions are stored. It is what prevents a second payment [default: FILE.pay-journal]
    #[arg(long, value_name = "FILE")]
    journal: Option<PathBuf>,
    /// Start a journal although another one in its directory holds equal payments
    #[arg(long)]
    new_batch: bool,
    /// Sign new transactions for rows that were rejected, such as for insufficient funds
    #[arg(long)]
    retry_rejected: bool,
    /// Check the file and print its totals, without a network
    #[arg(long)]
    dry_run: bool,
    /// Heights from signing to expiry. A row with an unknown outcome can settle for that long
    #[arg(long, value_name = "HEIGHTS", default_value_t = DEFAULT_LIFETIME)]
    #[arg(value_parser = clap::value_parser!(u64).range(10..MAX_LIFETIME))]
    lifetime: u64,
    /// How long to wait for each result, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let result = pay_file(&arguments);
    let may_have_paid = || {
        let input_path = arguments.file.canonicalize().unwrap_or_else(|_| arguments.file.clone());
        resolve_path(arguments.journal.as_deref(), &input_path, JOURNAL_SUFFIX)
            .is_ok_and(|path| may_hold_attempts(&path))
    };
    if result.is_err() && !arguments.dry_run && may_have_paid() {
        return result.with_exit_status(UNKNOWN_OUTCOME_STATUS, MAY_HAVE_PAID_MESSAGE);
    }
    result
}

fn pay_file(arguments: &Arguments) -> Result<ExitCode> {
    let rows = read_payments(&arguments.file, arguments.from, arguments.total);
    let rows = rows.with_context(|| format!("cannot use {}, so nothing was sent", arguments.file.display()))?;
    print_totals(&rows);
    if arguments.dry_run {
        return Ok(ExitCode::SUCCESS);
    }
    let input_path = arguments.file.canonicalize()?;
    let journal_path = resolve_path(arguments.journal.as_deref(), &input_path, JOURNAL_SUFFIX)?;
    let result_path = resolve_path(arguments.result.as_deref(), &input_path, ".result.csv")?;
    let distinct_paths = BTreeSet::from([&input_path, &journal_path, &result_path]);
    ensure!(distinct_paths.len() == 3, "the payment file, --journal and --result must be three different files");
    // An empty file, such as a failed copy, is a lost journal.
    let has_journal = journal_path.metadata().is_ok_and(|metadata| metadata.len() > 0);
    if !has_journal && result_path.is_file() {
        print_progress!(
            "error: {MAY_HAVE_PAID_MESSAGE}: {} exists, but its journal {} is missing or empty. Nothing was sent. \
             Restore the journal, or, to pay every row as new, name another --result",
            result_path.display(),
            journal_path.display()
        );
        return Ok(UNKNOWN_OUTCOME_STATUS.into());
    }
    let result_file = OutputFile::prepare_csv(&result_path, RESULT_HEADER).context("nothing was sent")?;
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()))?;
    if !arguments.new_batch && !has_journal {
        check_sibling_journals(&journal_path, client.get_chain_id(), &rows)?;
    }
    let journal = Journal::open(&journal_path, client.get_chain_id());
    let journal = journal.with_context(|| format!("cannot use journal {}", journal_path.display()))?;
    let matches = match_attempts(&rows, journal.get_attempts())?;
    let signed_count =
        matches.iter().flatten().filter(|index| journal.get_attempts()[**index].may_have_settled()).count();
    if signed_count > 0 {
        print_line!("{signed_count} of them were signed in an earlier run, and are not paid again");
    }

    let sender = Sender::new(client.clone(), rows, journal);
    tokio::runtime::Runtime::new()?.block_on(send_payments(arguments, &client, &sender, matches))?;

    let journal = sender.journal.lock();
    let matches = match_attempts(&sender.rows, journal.get_attempts())?;
    let mut counts = BTreeMap::new();
    let write_result = result_file.write_content(|writer| {
        counts = write_results(writer, &sender.rows, &matches, &journal)?;
        Ok(())
    });
    write_result.context("run the same command again, which writes the results and pays nobody twice")?;
    let summary: Vec<_> = counts.iter().map(|(status, count)| format!("{count} {}", format_variant(status))).collect();
    print_line!("{}; see {}", summary.join(", "), result_path.display());
    if counts.keys().any(|status| !matches!(status, Status::Settled | Status::Rejected)) {
        sender.stop_reason.get().iter().for_each(|reason| print_progress!("{reason}"));
        print_progress!("Run the same command again to finish. It pays nobody twice.");
        return Ok(UNKNOWN_OUTCOME_STATUS.into());
    }
    Ok(convert_to_exit_code(!counts.contains_key(&Status::Rejected)))
}

fn print_totals(rows: &[PaymentRow]) {
    let total_amount = sum_amounts(rows);
    let count_distinct = |select: fn(&PaymentRow) -> AccountId| rows.iter().map(select).collect::<BTreeSet<_>>().len();
    let (sender_count, recipient_count) =
        (count_distinct(|row| row.payment.from), count_distinct(|row| row.payment.to));
    print_line!(
        "{} payments, total amount {total_amount}, senders {sender_count}, recipients {recipient_count}",
        rows.len()
    );
}

/// Resolves symbolic links, so that two names of one file compare equal.
fn resolve_path(requested: Option<&Path>, input_path: &Path, suffix: &str) -> Result<PathBuf> {
    let mut default_path = input_path.as_os_str().to_owned();
    default_path.push(suffix);
    let path = std::path::absolute(requested.unwrap_or(default_path.as_ref()))?;
    let (directory, name) = path.parent().zip(path.file_name()).context("a path does not name a file")?;
    let resolved = path.canonicalize().or_else(|_| directory.canonicalize().map(|directory| directory.join(name)));
    resolved.with_context(|| format!("cannot use directory {}", directory.display()))
}

async fn send_payments(
    arguments: &Arguments,
    client: &Client,
    sender: &Arc<Sender>,
    matches: Vec<Option<usize>>,
) -> Result<()> {
    sender.resend_unresolved().await?;
    let work: Vec<_> = {
        let journal = sender.journal.lock();
        let is_replaceable = |index: usize| match journal.get_attempts()[index].resolution {
            Some(Resolution::Expired) => true,
            Some(Resolution::Rejected { .. }) => arguments.retry_rejected,
            Some(Resolution::Settled { .. }) | None => false,
        };
        matches.into_iter().enumerate().filter(|(_, attempt_index)| attempt_index.is_none_or(is_replaceable)).collect()
    };
    if sender.stop_reason.get().is_some() {
        return Ok(());
    }
    let senders = work.iter().map(|(row_index, _)| sender.rows[*row_index].payment.from).collect();
    sender
        .send_rows(SenderKeys::load_keys(client, &arguments.key_paths, senders).await?, arguments.lifetime, &work)
        .await
}
