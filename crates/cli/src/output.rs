//! Terminal output. Results go to standard output, and progress to standard error.

use std::process::ExitCode;

use anyhow::Result;
use serde::Serialize;

/// The exit status when a transaction or an operation may still take effect.
/// A definite failure is 1, and a usage error 2.
pub const UNKNOWN_OUTCOME_STATUS: u8 = 3;

/// Like `println!`, but a closed pipe (`qledger status | head -1`) is not a panic.
macro_rules! print_line {
    ($($argument:tt)*) => {{
        use std::io::Write;
        let _ = writeln!(std::io::stdout(), $($argument)*);
    }};
}

/// Like `eprintln!`, but a closed pipe is not a panic.
macro_rules! print_progress {
    ($($argument:tt)*) => {{
        use std::io::Write;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

pub(crate) use {print_line, print_progress};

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
