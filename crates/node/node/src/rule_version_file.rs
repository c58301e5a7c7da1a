//! `rule-version`: the version of an upgraded chain, so that `node check` knows it without opening the ledger.

use std::path::Path;

use qledger_types::Genesis;

const FILE_NAME: &str = "rule-version";

/// The version of the genesis, if the file is missing or damaged.
pub fn read_rule_version(data_dir: &Path, genesis: &Genesis) -> u16 {
    let stored = std::fs::read_to_string(data_dir.join(FILE_NAME)).ok().and_then(|text| text.trim().parse().ok());
    stored.unwrap_or_else(|| genesis.build_membership().get_rule_version())
}

/// Writes `version`, unless [`read_rule_version`] already returns it.
pub fn store_rule_version(data_dir: &Path, genesis: &Genesis, version: u16) {
    let path = data_dir.join(FILE_NAME);
    if read_rule_version(data_dir, genesis) != version
        && let Err(error) = qledger_files::write_atomically(&path, format!("{version}\n").as_bytes())
    {
        tracing::warn!(path = %path.display(), %error, "cannot store the rule version for `node check`");
    }
}
