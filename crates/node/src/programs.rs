//! Which program runs each implementation: a swap's replacement, else the configuration's, else the built-in one.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use qledger_execution::Program;
use serde::{Deserialize, Serialize};

use crate::Config;

const FILE_NAME: &str = "programs.json";
const FILE_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct ProgramFile {
    version: u32,
    replacements: BTreeMap<String, Replacement>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Replacement {
    program: Program,
    /// The configuration's entry at the time. Editing that entry cancels the replacement at the next start.
    configured: Option<Program>,
}

pub struct Programs {
    data_dir: PathBuf,
    /// Resolved at start, because the kernel's answer changes once the binary is replaced on disk.
    current_binary: PathBuf,
    configured: BTreeMap<String, Program>,
    replacements: Mutex<BTreeMap<String, Replacement>>,
}

impl Programs {
    pub fn load(config: &Config) -> Result<Self> {
        let path = config.data_dir.join(FILE_NAME);
        let load = || match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
            content => {
                let file: ProgramFile = serde_json::from_slice(&content?)?;
                ensure!(file.version == FILE_VERSION, "version is {}, expected {FILE_VERSION}", file.version);
                Ok(file.replacements)
            }
        };
        let mut replacements = load().unwrap_or_else(|error| {
            tracing::error!(path = %path.display(), %error, "ignoring the replacement programs of earlier swaps");
            BTreeMap::new()
        });
        replacements.retain(|name, replacement| replacement.configured.as_ref() == config.executors.get(name));
        Ok(Self {
            data_dir: config.data_dir.clone(),
            current_binary: std::env::current_exe().context("cannot find the current binary")?,
            configured: config.executors.clone(),
            replacements: replacements.into(),
        })
    }

    pub fn list_programs(&self) -> BTreeMap<String, Program> {
        let mut programs = self.configured.clone();
        programs.extend(self.replacements.lock().iter().map(|(name, entry)| (name.clone(), entry.program.clone())));
        programs
    }

    pub fn get_program(&self, name: &str) -> Program {
        self.list_programs().remove(name).unwrap_or_else(|| Program::from_binary(self.current_binary.clone(), name))
    }

    /// Changes nothing unless the replacement is durable.
    pub fn replace_program(&self, name: &str, program: Program) -> Result<()> {
        let mut replacements = self.replacements.lock();
        let mut file = ProgramFile { version: FILE_VERSION, replacements: replacements.clone() };
        file.replacements.insert(name.into(), Replacement { program, configured: self.configured.get(name).cloned() });
        let path = self.data_dir.join(FILE_NAME);
        qledger_files::write_atomically(&path, &serde_json::to_vec_pretty(&file)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        *replacements = file.replacements;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacement_survives_a_restart_until_the_configuration_changes() {
        let directory = tempfile::tempdir().unwrap();
        let mut config = Config::new("genesis.json".into(), directory.path().into());
        let build_program = |path: &str| Program { path: path.into(), arguments: Vec::new() };
        let programs = Programs::load(&config).unwrap();
        assert_eq!(programs.get_program("flat").arguments, ["executor", "run", "flat"]);

        programs.replace_program("flat", build_program("/patched")).unwrap();
        assert_eq!(Programs::load(&config).unwrap().get_program("flat"), build_program("/patched"));

        config.executors.insert("flat".into(), build_program("/released"));
        assert_eq!(Programs::load(&config).unwrap().get_program("flat"), build_program("/released"));
    }
}
