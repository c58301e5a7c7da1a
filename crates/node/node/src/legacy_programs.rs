//! Migrates `programs.json`, in which earlier releases stored the programs of `qledger swap --program`.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qledger_execution::Program;
use serde::Deserialize;

use crate::Config;

const FILE_NAMES: [&str; 2] = ["programs.json", "programs.copy.json"];

#[derive(Deserialize)]
struct ProgramFile {
    replacements: BTreeMap<String, Replacement>,
}

#[derive(Deserialize)]
struct Replacement {
    program: Program,
    /// The configuration's table at the time. An edit of that table has ended the replacement.
    configured: Option<Program>,
}

/// Returns the files that exist. Fails if they name a program in effect that the configuration lacks, because the
/// configured one may be the faulty one that it replaced.
pub fn check_program_files(config: &Config) -> Result<Vec<PathBuf>> {
    let paths =
        Vec::from_iter(FILE_NAMES.map(|name| config.data_dir.join(name)).into_iter().filter(|path| path.exists()));
    let read_file = |path: &PathBuf| serde_json::from_slice::<ProgramFile>(&fs::read(path).ok()?).ok();
    let files = Vec::from_iter(paths.iter().filter_map(read_file));
    ensure!(
        paths.is_empty() || !files.is_empty(),
        "{paths:?} are damaged. Name the programs of earlier swaps under [executors], and delete those files"
    );
    let directory = config.source_path.as_deref().and_then(Path::parent).unwrap_or(Path::new(""));
    let resolve_program = |program: &Program| {
        let path = directory.join(&program.path);
        (fs::canonicalize(&path).unwrap_or(path), program.arguments.clone())
    };
    let mut missing = BTreeMap::new();
    for (name, Replacement { program, configured }) in files.into_iter().flat_map(|file| file.replacements) {
        let current = config.executors.get(&name).map(resolve_program);
        if current == configured.as_ref().map(resolve_program) && current != Some(resolve_program(&program)) {
            missing.insert(name, program);
        }
    }
    ensure!(
        missing.is_empty(),
        "{paths:?} name programs of `qledger swap --program`, and now only the configuration names programs. To run the \
         configured ones, delete those files. To keep these, put them into the configuration:\n\n{}",
        toml::to_string(&BTreeMap::from([("executors", &missing)]))?
    );
    Ok(paths)
}

pub fn remove_program_files(config: &Config) -> Result<()> {
    let remove_file = |path| fs::remove_file(path).with_context(|| format!("cannot delete {path:?}"));
    check_program_files(config)?.iter().try_for_each(remove_file)
}
