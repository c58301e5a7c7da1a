//! `qledger pay`. `journal/payment-files.md` explains the design.

mod attempt;
mod batch;
mod equivalent_ids;
mod generations;
mod input;
mod journal;
mod labels;
mod location;
mod markers;
mod matching;
mod numbering;
mod occurrences;
mod other_versions;
mod replacement;
mod report;
mod sender;
mod unique;
mod unrecorded;
mod version_1;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qledger_types::{AccountId, Height};

use self::attempt::Attempt;
use self::batch::parse_batch_id;
use self::equivalent_ids::{RefusedIdError, check_id_offline, check_journaled_ids};
pub use self::input::read_payments;
use self::input::{PaymentRow, sum_amounts};
use self::journal::{Journal, may_hold_attempts};
use self::location::{create_sender_record, find_journal, get_default_path, has_journal, link_journal};
use self::numbering::pair_rows;
use self::report::{ReportOptions, Status, has_version_1_results, prepare_result_file, write_results};
use self::sender::Sender;
use self::version_1::Version1PaymentError;
use crate::connection::NetworkArguments;
use crate::output::{
    ExitStatusContext, UNKNOWN_OUTCOME_STATUS, convert_to_exit_code, default_to_unknown, format_variant, print_line,
    print_progress,
};
use crate::sending::{mark_unknown, parse_creation_time, parse_time_ms, run_until_interrupt};

const MAY_HAVE_PAID_MESSAGE: &str = "rows of this file may already have settled";

#[derive(Clone, clap::Args)]
pub struct Arguments {
    /// A CSV file with the columns from, to, amount and, optionally, reference
    file: PathBuf,
    /// Your own id for this batch, such as payroll-2027-01. Its rows are paid once, from any copy of the file
    #[arg(long, value_name = "TEXT", value_parser = parse_batch_id, required_unless_present = "dry_run")]
    batch_id: Option<String>,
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
    /// Where the progress of the batch is stored [default: FILE.pay-journal]
    #[arg(long, value_name = "FILE")]
    journal: Option<PathBuf>,
    /// Cancel every row that is not paid, and any pending retry of it, instead of paying it
    #[arg(long, conflicts_with = "retry_rejected")]
    cancel: bool,
    /// The latest block time at which a row can settle, such as 2027-01-31T16:00:00Z
    #[arg(long = "deadline", value_name = "TIME", value_parser = parse_time_ms)]
    deadline_ms: Option<u64>,
    /// When the batch was created, such as 2027-01-31T09:00:00Z. Give the same time in every retry
    #[arg(long = "created-at", value_name = "TIME", value_parser = parse_creation_time)]
    created_at_ms: Option<u64>,
    /// A height before the batch was first sent, for nodes without the whole history. A later one can pay twice
    #[arg(long, value_name = "HEIGHT")]
    unused_through: Option<Height>,
    /// Sign new transactions for rows that were rejected, such as for insufficient funds
    #[arg(long)]
    retry_rejected: bool,
    /// Check the file and print its totals, without a network
    #[arg(long)]
    dry_run: bool,
    /// How long to wait for each result, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let input_path = arguments.file.canonicalize().unwrap_or_else(|_| arguments.file.clone());
    let mut journal_path = arguments.journal.clone().unwrap_or_else(|| get_default_path(&input_path));
    let result = pay_file(&arguments, &input_path, &mut journal_path);
    if result.is_ok() || arguments.dry_run {
        result
    } else if may_hold_attempts(&journal_path) {
        result.with_exit_status(UNKNOWN_OUTCOME_STATUS, MAY_HAVE_PAID_MESSAGE)
    } else {
        // The ledger is the record of a batch, and another copy may have paid it.
        default_to_unknown(result)
    }
}

/// Sets `journal_path` to the batch's journal as soon as that is known.
fn pay_file(arguments: &Arguments, input_path: &Path, journal_path: &mut PathBuf) -> Result<ExitCode> {
    let rows = read_payments(&arguments.file, arguments.from, arguments.total);
    let rows = rows.with_context(|| format!("cannot use {}, so nothing was sent", arguments.file.display()))?;
    print_totals(&rows);
    let Some(batch_id) = arguments.batch_id.clone() else {
        return Ok(ExitCode::SUCCESS);
    };
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()));
    if arguments.dry_run {
        let journal_path = resolve_path(journal_path).unwrap_or_else(|_| journal_path.clone());
        let is_named = arguments.journal.is_some();
        check_id_offline(input_path, &journal_path, is_named, client.as_ref().ok(), &batch_id, &rows)?;
        return Ok(ExitCode::SUCCESS);
    }
    let client = client?;
    let state_directory = client.get_state_directory().context("the client has no state directory")?;
    let had_journal = has_journal(journal_path);
    if arguments.journal.is_none() {
        *journal_path = find_journal(input_path, state_directory, &batch_id, &rows)?;
    }
    let journal_path = &resolve_path(journal_path)?;
    let result_path =
        resolve_path(&arguments.result.clone().unwrap_or_else(|| input_path.with_added_extension("result.csv")))?;
    let distinct_paths = BTreeSet::from([input_path, journal_path, &result_path]);
    ensure!(distinct_paths.len() == 3, "the payment file, --journal and --result must be three different files");
    if !had_journal && !has_journal(journal_path) {
        check_lost_journal(journal_path, &result_path)
            .with_exit_status(UNKNOWN_OUTCOME_STATUS, MAY_HAVE_PAID_MESSAGE)?;
    }
    let directories = [input_path.parent(), journal_path.parent(), Some(state_directory)];
    let directories = Vec::from_iter(directories.into_iter().flatten());
    let (is_named, chain_id) = (arguments.journal.is_some(), Some(client.get_chain_id()));
    let id_check = check_journaled_ids(journal_path, is_named, &directories, chain_id, &batch_id, &rows);
    let id_conflict = id_check.err().map(|error| error.to_string());
    prepare_result_file(&result_path).context("nothing was sent")?;
    create_sender_record(state_directory, &batch_id)?;
    let open_journal = if id_conflict.is_some() { Journal::open_without_storing_id } else { Journal::open };
    let journal = open_journal(journal_path, client.get_chain_id(), &batch_id)
        .and_then(|journal| link_journal(journal_path, state_directory, &batch_id).map(|()| journal))
        .with_context(|| format!("cannot use journal {}", journal_path.display()))?;

    let mut sender = Sender::new(client, arguments.clone(), batch_id, rows, journal);
    sender.id_conflict = id_conflict;
    let sender = Arc::new(sender);
    sender.match_rows()?;
    let run_batch = async {
        // An earlier result file may be another batch's, or call a row rejected that this run pays before it crashes.
        if result_path.is_file() {
            let has_version_1_header = has_version_1_results(&result_path);
            let options = ReportOptions { are_rejections_confirmed: false, has_version_1_header };
            mark_unknown(write_result_file(&sender, &result_path, options))?;
        }
        let result = send_payments(&sender).await;
        if result.as_ref().is_err_and(|error| error.is::<RefusedIdError>()) {
            let removal = sender.journal.lock().remove_unused_id();
            removal.unwrap_or_else(|error| print_progress!("cannot remove the refused id from the journal: {error:#}"));
        }
        result?;
        let confirmation = sender.confirm_rejections().await;
        anyhow::Ok(confirmation.context("cannot verify that no copy has retried the rejected rows"))
    };
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(run_until_interrupt(run_batch));
    // Dropping it would wait for the blocking tasks of abandoned calls, such as a write to a stalled disk.
    runtime.shutdown_background();
    let confirmation = result.unwrap_or_else(|interruption| Ok(Err(interruption)))?;
    report_results(&sender, &result_path, confirmation.inspect_err(|error| print_progress!("{error:#}")))
}

fn check_lost_journal(journal_path: &Path, result_path: &Path) -> Result<()> {
    ensure!(
        !has_version_1_results(result_path),
        "{} exists, but its journal {} is missing or empty. Nothing was sent. Restore the journal, or, to pay every \
         row as new, name another --result",
        result_path.display(),
        journal_path.display()
    );
    Ok(())
}

/// Returns the row count of each status.
fn write_result_file(sender: &Sender, path: &Path, options: ReportOptions) -> Result<BTreeMap<Status, usize>> {
    // An abandoned task may still append to the journal.
    let (journal, mut counts) = (sender.journal.lock(), BTreeMap::new());
    let pairing = pair_rows(&sender.payment_rows, &journal, &sender.other_versions.lock());
    prepare_result_file(path)?.write_content(|writer| {
        counts = write_results(writer, &sender.payment_rows, &pairing, &journal, options)?;
        Ok(())
    })?;
    Ok(counts)
}

fn report_results(sender: &Sender, path: &Path, confirmation: Result<()>) -> Result<ExitCode> {
    let are_rejections_confirmed = confirmation.is_ok();
    let options = ReportOptions { are_rejections_confirmed, has_version_1_header: false };
    let counts = write_result_file(sender, path, options)
        .context("run the same command again, which writes the results and pays nobody twice")?;
    let summary: Vec<_> = counts.iter().map(|(status, count)| format!("{count} {}", format_variant(status))).collect();
    print_line!("{}; see {}", summary.join(", "), path.display());
    if counts.contains_key(&Status::Unknown) {
        sender.stop_reason.get().iter().for_each(|reason| print_progress!("{reason}"));
        let is_finished = are_rejections_confirmed && sender.stop_reason.get().is_none();
        let uncertain_groups = if is_finished { sender.pair_rows().uncertain_groups } else { BTreeMap::new() };
        for (group_id, uncertainty) in &uncertain_groups {
            print_progress!("{}", uncertainty.describe_group(*group_id));
        }
        if uncertain_groups.is_empty() && !confirmation.is_err_and(|error| error.is::<Version1PaymentError>()) {
            print_progress!("Run the same command again to finish. It pays nobody twice.");
        }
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
fn resolve_path(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let (directory, name) = path.parent().zip(path.file_name()).context("a path does not name a file")?;
    let resolved = path.canonicalize().or_else(|_| directory.canonicalize().map(|directory| directory.join(name)));
    resolved.with_context(|| format!("cannot use directory {}", directory.display()))
}

async fn send_payments(sender: &Arc<Sender>) -> Result<()> {
    let matches = sender.match_rows()?;
    let is_settled =
        |index: &Option<usize>| index.is_some_and(|index| sender.journal.lock().get_attempts()[index].is_settled());
    // Without its markers, a copy of a batch from rule version 1 would be paid again, and so would an edited row.
    let is_registered = sender.get_rows().iter().all(|row| sender.journal.lock().has_marker(row.from));
    let is_finished = matches.iter().all(is_settled) && sender.pair_rows().uncertain_groups.is_empty();
    if is_registered && !sender.has_unrecorded_version() && is_finished {
        sender.print_earlier_count();
        return sender.save_file_version();
    }
    mark_unknown(sender.get_bound().await)?;
    ensure!(
        !sender.arguments.cancel || sender.list_unresolved(Attempt::get_transaction).is_empty(),
        "nothing was sent: rows that are signed under rule version 1 cannot be cancelled"
    );
    mark_unknown(sender.check_unique_retries(&matches).await)?;
    sender.resend_transactions().await?;
    sender.renumber_rows();
    match sender.stop_reason.get() {
        Some(_) => Ok(()),
        None => sender.send_orders().await,
    }
}
