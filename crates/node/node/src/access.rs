//! Who may read the ledger from this node besides the validators: listed observers, and the owner of its files.

use std::collections::HashSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use prometheus_client::metrics::gauge::Gauge;
use qledger_network::Network;
use qledger_types::PublicKey;

const RELOAD_INTERVAL: Duration = Duration::from_millis(500);
const GROUP_AND_OTHER_BITS: u32 = 0o077;

/// Makes every file that this process creates owner-only, also a dispute export outside `data_dir`.
pub fn restrict_umask() {
    // SAFETY: `umask` takes an integer and cannot fail.
    unsafe { libc::umask(GROUP_AND_OTHER_BITS) };
}

/// The files inside keep their modes: other users cannot reach them, and one may be a link to the genesis checkpoint.
pub fn restrict_data_dir(data_dir: &Path) -> Result<()> {
    let mode = data_dir.metadata()?.permissions().mode() & 0o7777;
    if mode & GROUP_AND_OTHER_BITS != 0 {
        fs::set_permissions(data_dir, Permissions::from_mode(mode & !GROUP_AND_OTHER_BITS)).with_context(|| {
            format!("data_dir {} has mode {mode:04o}, expected 0700; the node's user must own it", data_dir.display())
        })?;
    }
    Ok(())
}

pub fn read_observers(path: &Path) -> Result<HashSet<PublicKey>> {
    let read = || parse_observers(&String::from_utf8_lossy(&fs::read(path)?));
    read().with_context(|| format!("cannot load network.observers_file {}", path.display()))
}

fn parse_observers(text: &str) -> Result<HashSet<PublicKey>> {
    // An error quotes its line in the log.
    let text = crate::key_file::redact_keys(text);
    let mut keys = HashSet::new();
    for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let fields: Vec<_> = line.split_whitespace().take_while(|field| !field.starts_with('#')).collect();
        match fields[..] {
            [] => {}
            [_name, key] if let Ok(key) = key.parse() => drop(keys.insert(key)),
            _ => bail!("line {line_number} is invalid, expected a name and a public key of 64 hexadecimal digits"),
        }
    }
    Ok(keys)
}

/// An unusable file admits no observer: otherwise a typing error would keep a deleted key admitted.
pub async fn watch_observers(network: Network, path: PathBuf, reload_failed: Gauge) {
    let mut previous = None;
    loop {
        let path = path.clone();
        let Ok(outcome) = tokio::task::spawn_blocking(move || read_observers(&path)).await else { return };
        let outcome = outcome.map_err(|error| format!("{error:#}"));
        if previous.as_ref() != Some(&outcome) {
            match &outcome {
                Ok(keys) => tracing::info!(observer_count = keys.len(), "loaded network.observers_file"),
                Err(reason) => tracing::error!(reason, "admitting no observer"),
            }
            reload_failed.set(outcome.is_err().into());
            network.set_observers(outcome.clone().unwrap_or_default());
            previous = Some(outcome);
        }
        tokio::time::sleep(RELOAD_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::derive_validator_key;

    use super::*;

    #[test]
    fn observers_file_accepts_editor_variants_and_names_an_invalid_line() {
        let [first, second] = [0, 1].map(|index| derive_validator_key(index).get_public_key());
        let text =
            format!("\u{feff}#old {second}\r\n\r\n auditor\t{} # until May\r\n", first.to_string().to_uppercase());
        assert_eq!(parse_observers(&text).unwrap(), HashSet::from([first]));
        for line in [format!("{first}"), "auditor abcd".into(), format!("both {first} {second}")] {
            assert!(parse_observers(&format!("\n{line}")).unwrap_err().to_string().starts_with("line 2 is invalid"));
        }
    }
}
