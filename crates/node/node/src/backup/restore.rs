//! Rebuilds a stopped node's data directory from a backup, and then from its archive store.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use qledger_storage::{DataDirectory, Ledger, LedgerOptions};
use qledger_types::{Genesis, TrustedHeader};

use super::file_list::{
    FileList, LIST_FILE_NAME, copy_prefix, find_latest_backup, list_backups, parse_backup_name, remove_if_present,
    sync_directories,
};
use super::find_stored_height;
use crate::Config;
use crate::access::{restrict_data_dir, restrict_umask};
use crate::archive_replay::{ArchiveReplay, LaterBlocks};
use crate::restart::{StoredHead, read_restart};
use crate::state_sync::build_storage_settings;

/// Exists while the files of a backup are incomplete. It identifies that backup.
pub const PARTIAL_MARKER: &str = "restore-in-progress";
/// The same file, once they are complete.
pub const SOURCE_MARKER: &str = "restored-from";
/// A backup never replaces these. The signing record may be newer than any block of the directory.
const KEPT_FILES: [&str; 5] =
    ["format", "signing", crate::guard::RECORD_FILE_NAME, crate::signer::MEMBERSHIP_FILE_NAME, PARTIAL_MARKER];

pub fn check_no_partial_restore(data_dir: &Path) -> Result<()> {
    ensure!(
        !data_dir.join(PARTIAL_MARKER).exists(),
        "a restore of data_dir {} was interrupted; run `qledger node restore` with --backup again",
        data_dir.display()
    );
    Ok(())
}

struct Backup {
    path: PathBuf,
    list: FileList,
}

/// A backup that lacks the first block of its manifest does not prove that the restart took place. If another backup
/// has blocks above every head that the operators saw, the chain may have resumed by itself (F8).
fn check_no_competing_backup(directory: &Path, selected: &Path, genesis: &Genesis) -> Result<()> {
    let Some(stored) = read_restart(selected)? else { return Ok(()) };
    let manifest = stored.get_manifest();
    if StoredHead::read(selected, genesis, None)?.incarnation >= manifest.incarnation {
        return Ok(());
    }
    let signed_height = stored.compute_signed_height();
    let ranked = list_backups(directory)?.into_iter().filter_map(|path| Some((parse_backup_name(&path)?, path)));
    match ranked.filter(|((incarnation, _), _)| *incarnation < manifest.incarnation).max() {
        Some(((_, height), other)) if height > signed_height && other != selected => bail!(
            "--backup {} is ambiguous. {} has a restart manifest without its first block, and {} reaches height \
             {height}, above every head of that manifest. Give the latter as --backup if the chain resumed without \
             the manifest, and otherwise the former",
            directory.display(),
            selected.display(),
            other.display()
        ),
        _ => Ok(()),
    }
}

impl Backup {
    /// `path` is a backup, or a directory of backups.
    fn open(path: &Path, genesis: &Genesis) -> Result<Self> {
        let directory = path;
        let path = match find_latest_backup(path)? {
            _ if path.join(LIST_FILE_NAME).exists() => path.into(),
            Some(latest) => latest,
            None => bail!(
                "--backup {} holds no complete backup of `qledger node backup`. To use a plain copy of a data directory, \
                 copy it to data_dir and omit --backup",
                path.display()
            ),
        };
        let list = FileList::load(&path)?;
        list.check_chain(&path, genesis.compute_chain_id())?;
        if path != directory {
            check_no_competing_backup(directory, &path, genesis)?;
        }
        Ok(Self { path, list })
    }

    fn verify_files(&self) -> Result<()> {
        for (file, entry) in &self.list.files {
            let path = self.path.join(file);
            let describe_damage = || format!("the backup is damaged: {}", path.display());
            ensure!(entry.matches_file(&path).with_context(describe_damage)?, "{} has changed", describe_damage());
        }
        Ok(())
    }

    /// Does nothing if `directory` was restored from this backup, whatever it has gained since.
    fn copy_files(&self, directory: &DataDirectory) -> Result<()> {
        let (data_dir, identity) =
            (directory.get_path(), format!("{} {}", self.list.height, self.list.compute_checksum()?));
        let (partial_marker, source_marker) = (data_dir.join(PARTIAL_MARKER), data_dir.join(SOURCE_MARKER));
        if !partial_marker.exists() {
            if fs::read(&source_marker).is_ok_and(|content| content == identity.as_bytes()) {
                return Ok(());
            }
            let height = find_stored_height(data_dir, self.list.chain_id)?.max(directory.find_checkpoint_height()?);
            ensure!(
                height == 0,
                "data_dir {} already reaches height {height}, and the backup height {}. A restore deletes no block: omit \
                 --backup to continue from data_dir, or move data_dir away",
                data_dir.display(),
                self.list.height
            );
        }
        self.verify_files()?;
        qledger_files::write_atomically(&partial_marker, identity.as_bytes())?;
        // What a start on an empty disk, or an interrupted restore, has left.
        directory.clear_ledger_files()?;
        for (file, entry) in self.list.files.iter().filter(|(file, _)| !is_kept(file)) {
            let (source, target) = (self.path.join(file), data_dir.join(file));
            let checksum = remove_if_present(&target)
                .and_then(|()| File::open(&source))
                .and_then(|opened| copy_prefix(&opened, entry.source.length, &target))
                .with_context(|| format!("cannot copy {} to {}", source.display(), target.display()))?;
            ensure!(checksum == entry.checksum, "the backup is damaged: {} has changed", source.display());
        }
        sync_directories(data_dir, &self.list)?;
        Ok(qledger_files::rename_durably(&partial_marker, &source_marker)?)
    }
}

fn is_kept(file: &Path) -> bool {
    KEPT_FILES.iter().any(|name| file == Path::new(name))
}

/// Returns the head. Fails unless that is the last certified block of the backup and the store.
pub fn restore_data_directory(config: &Config, backup_path: Option<&Path>) -> Result<TrustedHeader> {
    config.validate_settings()?;
    ensure!(
        backup_path.is_some() || config.archive_store.is_some(),
        "there is nothing to restore from: give --backup, or configure [archive_store]"
    );
    restrict_umask();
    let genesis = Arc::new(config.load_genesis()?);
    let backup = backup_path.map(|path| Backup::open(path, &genesis)).transpose()?;
    let directory = DataDirectory::open(&config.data_dir, genesis.compute_chain_id())?;
    restrict_data_dir(&config.data_dir)?;
    backup.iter().try_for_each(|backup| backup.copy_files(&directory))?;
    check_no_partial_restore(&config.data_dir)?;
    let options = LedgerOptions {
        directory,
        genesis,
        genesis_checkpoint: config.genesis_checkpoint_path.clone(),
        settings: build_storage_settings(config),
        // The ledger's calls return its failures.
        on_event: Arc::new(drop),
    };
    let tip = Arc::clone(&open_last_state(config, options)?.get_head().tip);
    if let Some(Backup { path, list }) = backup {
        ensure!(
            tip.height >= list.height,
            "the backup {} is damaged: block {} is unusable",
            path.display(),
            tip.height + 1
        );
    }
    Ok(TrustedHeader { height: tip.height, block_hash: tip.block_hash })
}

fn open_last_state(config: &Config, options: LedgerOptions) -> Result<Arc<Ledger>> {
    const NO_STATE_MESSAGE: &str =
        "no source has a usable state; set genesis_checkpoint_path, or give another --backup";
    let Some(store) = &config.archive_store else {
        return Ledger::open_with_full_replay(options)?.context(NO_STATE_MESSAGE);
    };
    let mut replay = ArchiveReplay::open(config, store, Arc::clone(&options.genesis))?;
    let last_height =
        qledger_archive::check_store_identity(store, &options.genesis.compute_chain_id(), &config.data_dir)
            .and_then(|()| replay.find_last_height())
            .context("cannot read archive_store; running this command again is safe")?;
    let ledger = replay.replay_store(&options)?.context(NO_STATE_MESSAGE)?;
    let height = ledger.get_height();
    if let Some(incarnation) = replay.find_discarding_incarnation(&ledger.get_head().tip) {
        bail!(
            "block {height} of data_dir is on a branch that the restart of incarnation {incarnation} has discarded. \
             Move data_dir away, and restore without --backup, or from a backup of the kept branch"
        );
    }
    replay.compare_block(&ledger, height.min(last_height))?;
    ensure!(
        replay.find_later_blocks(&ledger, last_height)? == LaterBlocks::None,
        "the restore ended at height {height}: archive_store reaches height {last_height}, but has no intact certified \
         block {} and no later checkpoint{}. Use a later backup, repair the store, or start the node beside a peer that \
         has those blocks. It does not vote meanwhile",
        height + 1,
        if config.trusted_header.is_some_and(|trusted| trusted.height > height) {
            " that it links to trusted_header"
        } else {
            ""
        }
    );
    if let Some(stored) = read_restart(&config.data_dir)? {
        ensure!(
            !stored.may_hide_height(ledger.get_head().tip.registry.membership.get_incarnation(), last_height),
            "data_dir has a restart manifest without its first block, and archive_store reaches height {last_height}, \
             above every head of that manifest. If the chain resumed without the manifest, do not start this node: \
             move data_dir away, and restore without this backup"
        );
    }
    Ok(ledger)
}
