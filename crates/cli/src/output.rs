//! Terminal output and exit statuses. Results go to standard output, and progress to standard error.

use std::io;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use qledger_node::key_file::PinError;
use serde::Serialize;

/// The exit status when an order is proved not to have taken effect.
pub const NOT_PAID_STATUS: u8 = 1;
/// The exit status for an invalid command line, including a refused output path. This run sent nothing.
pub const USAGE_ERROR_STATUS: u8 = 2;
/// The exit status when a transaction or an operation may still take effect.
pub const UNKNOWN_OUTCOME_STATUS: u8 = 3;
/// The exit status that replaces 0 if a command's output could not be written.
pub const OUTPUT_FAILURE_STATUS: u8 = 4;
/// The exit status when another order has used the reference. That order may have been paid.
pub const REFERENCE_USED_STATUS: u8 = 5;
/// The exit status when a service must not be restarted, because that could lock its PKCS#11 token (`EX_CONFIG`).
const PIN_ERROR_STATUS: u8 = 78;

static HAS_OUTPUT_FAILED: AtomicBool = AtomicBool::new(false);

/// Like `println!`, but a failed write does not interrupt the command: [`finish_command`] sets the exit status.
macro_rules! print_line {
    () => { $crate::output::write_line("") };
    ($($argument:tt)*) => { $crate::output::write_line(&format!($($argument)*)) };
}

/// Like `eprintln!`, but a closed pipe is not a panic.
macro_rules! print_progress {
    ($($argument:tt)*) => {{
        use std::io::Write;
        let text = qledger_node::key_file::redact_keys(&format!($($argument)*));
        let _ = writeln!(std::io::stderr(), "{}", $crate::output::escape_controls(&text));
    }};
}

pub(crate) use {print_line, print_progress};

/// Text from a file or a node must not control the terminal. The escapes are JSON's, so JSON output keeps its value.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_bidirectional_control = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if is_bidirectional_control || (character.is_control() && !matches!(character, '\n' | '\t')) {
            escaped.push_str(&format!("\\u{:04x}", u32::from(character)));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// A line that cannot be written goes to standard error, because it may hold the only copy of a transaction id.
pub fn write_line(line: &str) {
    use io::Write;
    if !check_stdout_write(writeln!(io::stdout(), "{}", escape_controls(line))) {
        print_progress!("{line}");
    }
}

/// Returns false for a failed write. A reader that closes its pipe (`qledger status | head -1`) is no failure.
pub fn check_stdout_write(result: io::Result<()>) -> bool {
    static FIRST_FAILURE: std::sync::Once = std::sync::Once::new();
    let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::BrokenPipe) else { return true };
    FIRST_FAILURE.call_once(|| report_output_failure(&anyhow::anyhow!("cannot write standard output: {error}")));
    false
}

/// For a command that only exports data. The error ends it, with the exit status that [`check_stdout_write`] implies.
pub fn write_stdout_bytes(bytes: &[u8]) -> Result<()> {
    use io::Write;
    let mut stdout = io::stdout();
    stdout.write_all(bytes).and_then(|()| stdout.flush()).map_err(|error| {
        check_stdout_write(Err(error));
        StdoutError.into()
    })
}

#[derive(Debug, thiserror::Error)]
#[error("cannot write standard output")]
struct StdoutError;

/// For a command that continues, so that its exit status can still describe a payment.
pub fn report_output_failure(error: &anyhow::Error) {
    HAS_OUTPUT_FAILED.store(true, Ordering::Relaxed);
    print_progress!("error: {error:#}");
}

#[derive(Debug)]
struct StatusMessage {
    status: u8,
    message: String,
}

impl std::fmt::Display for StatusMessage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.message)
    }
}

pub trait ExitStatusContext {
    /// Like `context`, and makes the error exit with `status` instead of 1. The outermost status applies.
    fn with_exit_status(self, status: u8, message: impl Into<String>) -> Self;
}

impl<T> ExitStatusContext for Result<T> {
    fn with_exit_status(self, status: u8, message: impl Into<String>) -> Self {
        self.with_context(|| StatusMessage { status, message: message.into() })
    }
}

/// For a command about an order: an error without a status of its own proves nothing, so it must not exit with 1.
pub fn default_to_unknown<T>(result: Result<T>) -> Result<T> {
    match result {
        Err(error) if !error.is::<StatusMessage>() => {
            Err(error).with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown")
        }
        result => result,
    }
}

/// Gives a service's [`PinError`] its own exit status.
pub fn mark_pin_error(error: anyhow::Error) -> anyhow::Error {
    if !error.is::<PinError>() {
        return error;
    }
    error.context(StatusMessage { status: PIN_ERROR_STATUS, message: "correct the PIN before the next start".into() })
}

/// Prints a command's error, and returns the exit status of the process.
pub fn finish_command(result: Result<ExitCode>) -> ExitCode {
    match result {
        Ok(code) if code == ExitCode::SUCCESS && HAS_OUTPUT_FAILED.load(Ordering::Relaxed) => {
            OUTPUT_FAILURE_STATUS.into()
        }
        Ok(code) => code,
        Err(error) if error.is::<StdoutError>() => finish_command(Ok(ExitCode::SUCCESS)),
        Err(error) => {
            print_progress!("error: {error:#}");
            error.downcast_ref::<StatusMessage>().map_or(ExitCode::FAILURE, |context| context.status.into())
        }
    }
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line!("{}", serde_json::to_string(value)?);
    Ok(())
}

pub fn format_share(stake: u64, total_stake: u64) -> String {
    format!("{:.1}%", 100.0 * stake as f64 / total_stake as f64)
}

/// The name that JSON uses for a unit variant.
pub fn format_variant(value: &impl Serialize) -> String {
    serde_json::to_string(value).unwrap_or_default().replace('"', "")
}

pub fn convert_to_exit_code(is_success: bool) -> ExitCode {
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
