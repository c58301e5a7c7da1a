//! `gateway-day`: runs `gateway_day.py`, which shares the banks' harness with the gateway's system tests.

use std::path::Path;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};

use crate::harness::find_binary;
use crate::options::Options;
use crate::runner::{create_run_directory, select_exit_code};

pub const NAME: &str = "gateway-day";
pub const DESCRIPTION: &str =
    "two banks pay in two currencies while gateways, their database and validators are killed";

pub fn run_scenario(options: &Options) -> Result<ExitCode> {
    let (directory, source) = (create_run_directory(NAME, options)?.keep(), Path::new(env!("CARGO_MANIFEST_DIR")));
    let (default_order_count, message_size) = if options.short { (2000, 20) } else { (1_000_000, 500) };
    let mut command = Command::new("python3");
    command.arg(source.join("gateway_day.py")).arg(&directory).args(options.short.then_some("--short"));
    for (name, value) in [
        ("orders", options.orders.unwrap_or(default_order_count)),
        ("message-size", message_size),
        ("seconds", options.get_fault_duration(5, 1).as_secs()),
        ("seed", options.seed),
        ("block-interval-ms", options.block_interval_ms.into()),
    ] {
        command.arg(format!("--{name}={value}"));
    }
    command.env("PYTHONPATH", std::env::join_paths(["../harness", "../../sdk/python"].map(|path| source.join(path)))?);
    command
        .env("QLEDGER_BIN_DIR", find_binary("qledger")?.with_file_name(""))
        .env("XDG_STATE_HOME", directory.join("state"));
    // The standard output is for the report.
    let status = command.stdout(std::io::stderr()).status().context("cannot run python3")?;
    let report_path = directory.join("report.json");
    ensure!(
        report_path.exists(),
        "gateway_day.py gave no report ({status}); it needs requirements-dev.txt and PostgreSQL. See {}",
        directory.display()
    );
    println!("{}", std::fs::read_to_string(report_path)?);
    if status.success() && options.dir.is_none() {
        std::fs::remove_dir_all(&directory)?;
    } else {
        eprintln!("The network's files are in {}", directory.display());
    }
    Ok(select_exit_code(!status.success(), false))
}
