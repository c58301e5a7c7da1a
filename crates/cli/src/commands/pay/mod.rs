//! `qledger pay`. The ledger is the only record of a batch's rows: section 4 of `spec/payments.md` has the rules.

mod batch;
mod earlier_release;
mod input;
mod old_journal;
mod other_senders;
mod records;
mod report;
mod row;
mod run;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use qledger_types::AccountId;

use self::batch::{Batch, parse_id};
pub use self::input::read_payments;
use self::input::{PaymentRow, read_batch_rows, sum_amounts};
use self::old_journal::OldJournal;
use self::report::{Status, prepare_result_file, write_results};
use self::row::Mode;
use self::run::{Progress, Run};
use crate::connection::NetworkArguments;
use crate::output::{
    ExitStatusContext, NOT_PAID_STATUS, REFERENCE_USED_STATUS, UNKNOWN_OUTCOME_STATUS, default_to_unknown,
    format_variant, print_line, print_progress, write_stdout_bytes,
};
use crate::output_file::OutputFile;
use crate::sending::{mark_unknown, parse_current_time, parse_time_ms, run_until_interrupt};

const OFFLINE_FLAGS: [&str; 2] = ["dry_run", "print_journal"];

#[derive(clap::Args)]
pub struct Arguments {
    /// A CSV file with the columns id, from, to, amount and, optionally, reference
    file: PathBuf,
    /// Your own id for this batch, such as payroll-2027-01. Its rows are paid once, from any copy of the file
    #[arg(long, value_name = "TEXT", value_parser = parse_id, required_unless_present_any = OFFLINE_FLAGS)]
    batch_id: Option<String>,
    /// When the batch was created, such as 2027-01-31T09:00:00Z. Give the same time in every run
    #[arg(long = "created-at", value_name = "TIME", value_parser = parse_current_time)]
    #[arg(required_unless_present_any = OFFLINE_FLAGS)]
    created_at_ms: Option<u64>,
    /// The sum of the amounts, from the system that produced the file. Nothing is sent if the file's sum differs
    #[arg(long, value_name = "AMOUNT", required_unless_present_any = OFFLINE_FLAGS)]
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
    /// Cancel every row that is not paid, and any pending retry of it, instead of paying it
    #[arg(long, conflicts_with = "retry_rejected")]
    cancel: bool,
    /// The latest block time at which a row can settle, such as 2027-01-31T16:00:00Z
    #[arg(long = "deadline", value_name = "TIME", value_parser = parse_time_ms)]
    deadline_ms: Option<u64>,
    /// Send the rows that were rejected or cancelled again, such as after funding the sender
    #[arg(long)]
    retry_rejected: bool,
    /// Check the file and print its totals, without a network
    #[arg(long)]
    dry_run: bool,
    /// FILE is the .pay-journal of a release before rule version 4: print its orders and results as CSV
    #[arg(long, conflicts_with = "dry_run")]
    print_journal: bool,
    /// How long to wait for each result, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    if arguments.print_journal {
        let mut report = Vec::new();
        OldJournal::read_file(&arguments.file)?.write_report(&mut report)?;
        return write_stdout_bytes(&report).map(|()| ExitCode::SUCCESS);
    }
    if arguments.dry_run {
        return read_file(&arguments).map(|_| ExitCode::SUCCESS);
    }
    // Another run may have paid rows, so no error may exit with 1.
    default_to_unknown(pay_file(arguments))
}

fn read_file(arguments: &Arguments) -> Result<Vec<PaymentRow>> {
    let rows = read_batch_rows(&arguments.file, arguments.from, arguments.total)
        .with_context(|| format!("cannot use {}, so nothing was sent", arguments.file.display()))?;
    let count_distinct = |select: fn(&PaymentRow) -> AccountId| rows.iter().map(select).collect::<BTreeSet<_>>().len();
    let (sender_count, recipient_count) = (count_distinct(|row| row.from), count_distinct(|row| row.to));
    let (row_count, total_amount) = (rows.len(), sum_amounts(&rows));
    print_line!(
        "{row_count} payments, total amount {total_amount}, senders {sender_count}, recipients {recipient_count}"
    );
    Ok(rows)
}

fn pay_file(arguments: Arguments) -> Result<ExitCode> {
    let rows = read_file(&arguments)?;
    let (batch_id, created_ms) = arguments.batch_id.zip(arguments.created_at_ms).expect("clap requires both");
    let input_path = arguments.file.canonicalize().unwrap_or(arguments.file);
    let result_path = arguments.result.unwrap_or_else(|| input_path.with_added_extension("result.csv"));
    let result_file = prepare_result_file(&result_path).context("nothing was sent")?;
    let run = Run {
        client: Arc::new(arguments.network.build_client(Duration::from_secs(arguments.timeout.into()))?),
        batch: Batch::new(&batch_id, created_ms, rows.iter().map(|row| (row.id.as_str(), row.from)))?,
        rows,
        mode: match (arguments.cancel, arguments.retry_rejected) {
            (true, _) => Mode::Cancel,
            (_, true) => Mode::RetryRejected,
            _ => Mode::Pay,
        },
        key_paths: arguments.key_paths,
        deadline_ms: arguments.deadline_ms.unwrap_or(0),
    };
    let (runtime, mut progress) = (tokio::runtime::Runtime::new()?, Progress::new(&run.rows));
    let read_ledger = async {
        let recipient_check = other_senders::start_recipient_check(&run);
        run.read_earlier_attempts(&mut progress).await?;
        if progress.count_finished() > 0 {
            other_senders::store_batch(&run)?;
        }
        let is_new = progress.attempt_times.is_empty();
        if !is_new && !run.may_pay(&progress) {
            recipient_check.abort();
            return Ok(Ok(()));
        }
        other_senders::check_stored_batches(&run)?;
        if is_new {
            earlier_release::check_new_batch(&run, &input_path, &batch_id, created_ms).await?;
        }
        recipient_check.await?
    };
    let result = mark_unknown(runtime.block_on(run_until_interrupt(read_ledger)).flatten()).and_then(|search_result| {
        // An earlier result file may be another batch's, or call a row rejected that this run pays before it crashes.
        if result_path.is_file() {
            mark_unknown(write_result_file(&result_file, &run, &progress))?;
        }
        let result = search_result
            .context("nothing was sent, because no node showed whether another sender has paid this batch")
            .and_then(|()| runtime.block_on(run_until_interrupt(run.decide_rows(&mut progress))).flatten());
        result.unwrap_or_else(|error| print_progress!("{error:#}"));
        report_results(&result_file, &result_path, &run, &progress)
    });
    // Dropping it would wait for the blocking tasks of abandoned calls, such as a write to a stalled disk.
    runtime.shutdown_background();
    result
}

/// Returns the row count of each status.
fn write_result_file(file: &OutputFile, run: &Run, progress: &Progress) -> Result<BTreeMap<Status, usize>> {
    let mut counts = BTreeMap::new();
    file.write_content(|writer| write_results(writer, run, progress).map(|written| counts = written))?;
    Ok(counts)
}

fn report_results(file: &OutputFile, path: &Path, run: &Run, progress: &Progress) -> Result<ExitCode> {
    let counts = write_result_file(file, run, progress).with_exit_status(
        UNKNOWN_OUTCOME_STATUS,
        "run the same command again, which writes the results and pays nobody twice",
    )?;
    let summary: Vec<_> = counts.iter().map(|(status, count)| format!("{count} {}", format_variant(status))).collect();
    print_line!("{}; see {}", summary.join(", "), path.display());
    Ok(match counts.keys().last() {
        None | Some(Status::Settled) => ExitCode::SUCCESS,
        Some(Status::Rejected) => NOT_PAID_STATUS.into(),
        Some(Status::Unknown) => {
            print_progress!("Run the same command again to finish. It pays nobody twice.");
            UNKNOWN_OUTCOME_STATUS.into()
        }
        Some(Status::Mismatch) => {
            print_progress!(
                "Give each `mismatch` row the fields with which it has settled, and run the command again."
            );
            REFERENCE_USED_STATUS.into()
        }
    })
}
