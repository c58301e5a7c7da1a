//! Sets `QLEDGER_COMMIT` to the commit that is built, unless the environment does, as it must without a checkout.

use std::process::Command;

fn run_git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().into())
}

fn main() {
    println!("cargo::rerun-if-env-changed=QLEDGER_COMMIT");
    if std::env::var_os("QLEDGER_COMMIT").is_some() {
        return;
    }
    // The log of HEAD grows with every commit, merge and checkout.
    if let Some(path) = run_git(&["rev-parse", "--path-format=absolute", "--git-path", "logs/HEAD"]) {
        println!("cargo::rerun-if-changed={path}");
    }
    let commit = run_git(&["rev-parse", "--short=12", "HEAD"]);
    println!("cargo::rustc-env=QLEDGER_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}
