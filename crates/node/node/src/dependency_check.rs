//! The part of `qledger node check` that uses the node's dependencies as a running node would.

use anyhow::{Context, Result};
use qledger_archive::{ArchiveConfig, BlockSource};
use qledger_execution::Program;
use qledger_storage::SignerFile;
use qledger_types::{Genesis, Hash};
use rustix::fs::Access;

use crate::Config;
use crate::key_file::open_tested_key;
use crate::program_check::{check_program, check_rule_version};
use crate::rule_version_file::read_rule_version;
use crate::signer::RemoteSigner;

/// Signs with the key or connects to the signer, and starts each executor in its sandbox. `is_built_in` selects the
/// implementations that the current binary has. A running node is not disturbed. Returns a warning, if there is one.
pub fn check_dependencies(
    config: &Config,
    genesis: &Genesis,
    is_built_in: impl Fn(&str) -> bool,
) -> Result<Option<String>> {
    let chain_id = genesis.compute_chain_id();
    config.key_path.as_deref().map(open_tested_key).transpose().context("key_path is unusable")?;
    if let Some(signer) = &config.signer {
        RemoteSigner::check_connection(signer, chain_id)
            .with_context(|| format!("cannot use the signer at {}", signer.address))?;
    }
    if config.data_dir.exists() {
        rustix::fs::access(config.data_dir.join("."), Access::READ_OK | Access::WRITE_OK)
            .with_context(|| format!("cannot write to data_dir {}", config.data_dir.display()))?;
    }
    crate::legacy_programs::check_program_files(config)?;
    let (mut programs, current_binary) = (config.executors.clone(), std::env::current_exe()?);
    for name in genesis.implementations.iter().filter(|name| is_built_in(name)) {
        programs.entry(name.clone()).or_insert_with(|| Program::from_binary(current_binary.clone(), name));
    }
    let (membership, required) = (genesis.build_membership(), read_rule_version(&config.data_dir, genesis));
    programs.iter().try_for_each(|(name, program)| {
        let version = check_program(program, &chain_id, &membership, name).with_context(|| {
            format!(
                "executor {name} does not start in its sandbox, which needs the landlock_* and seccomp system calls, or does \
                 not match the genesis"
            )
        })?;
        check_rule_version(version, required).with_context(|| format!("executor {name} is outdated"))
    })?;
    qledger_execution::GuardProcess::start_blocks(&crate::guard::select_program(config.guard.as_ref())?, 1, genesis)
        .context("the guard does not start in its sandbox")?;
    crate::backup::check_no_partial_restore(&config.data_dir)?;
    config.archive_store.as_ref().map_or(Ok(None), |store| check_store(config, store, chain_id))
}

/// Also explains a wait of C33. Only a running node knows whether a remote signer's record is complete.
fn check_store(config: &Config, store: &ArchiveConfig, chain_id: Hash) -> Result<Option<String>> {
    let outage = qledger_archive::check_store_access(store, &chain_id)?.or_else(|| {
        let error = qledger_archive::check_store_identity(store, &chain_id, &config.data_dir).err()?;
        Some(format!("the node cannot archive until this is resolved: {error:#}"))
    });
    if let Some(outage) = outage {
        let effect = match &config.signer {
            Some(_) => ". If its signer was restored or is new, a validator does not vote until then",
            None if SignerFile::has_complete_record(&config.data_dir)? => "",
            None => ". data_dir is restored or empty, so a validator does not vote until then",
        };
        return Ok(Some(outage + effect));
    }
    // Listed first, because a running node stores a block before it uploads it.
    let last_height = match BlockSource::open(store, chain_id)?.find_last_height() {
        Ok(height) => height.unwrap_or(0),
        Err(error) => return Ok(Some(format!("cannot list the blocks of archive_store: {error:#}"))),
    };
    let stored_height = crate::backup::find_stored_height(&config.data_dir, chain_id)?;
    Ok((last_height > stored_height).then(|| {
        format!(
            "archive_store reaches height {last_height}, and the blocks of data_dir end at {stored_height}. A validator \
             does not vote until it has caught up from its peers or the store"
        )
    }))
}
