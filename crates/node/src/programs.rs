//! Which program runs each implementation: a swap's replacement, else the configuration's, else the built-in one.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use qledger_execution::Program;
use qledger_storage::DataDirectory;
use serde::{Deserialize, Serialize};

use crate::Config;

/// Two copies, in the order in which they are written. No peer can restore this file.
const FILE_NAMES: [&str; 2] = ["programs.json", "programs.copy.json"];
const FILE_VERSION: u32 = 2;

type Replacements = BTreeMap<String, Replacement>;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProgramFile {
    version: u32,
    /// The CRC-32 of `replacements` as compact JSON. Absent in version 1.
    checksum: Option<u32>,
    replacements: Replacements,
}

fn compute_checksum(replacements: &Replacements) -> Result<u32> {
    Ok(crc32fast::hash(&serde_json::to_vec(replacements)?))
}

/// Returns `None` if the file does not exist.
fn read_copy(path: &Path) -> Result<Option<Replacements>> {
    let file: ProgramFile = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        content => serde_json::from_slice(&content?)?,
    };
    ensure!((1..=FILE_VERSION).contains(&file.version), "version is {}, expected 1 to {FILE_VERSION}", file.version);
    let expected_checksum = (file.version > 1).then_some(compute_checksum(&file.replacements)?);
    ensure!(file.checksum == expected_checksum, "its checksum does not match");
    Ok(Some(file.replacements))
}

/// Skips a copy that already has the content.
fn write_copies(data_dir: &Path, replacements: &Replacements) -> Result<()> {
    let (checksum, replacements) = (Some(compute_checksum(replacements)?), replacements.clone());
    let content = serde_json::to_vec_pretty(&ProgramFile { version: FILE_VERSION, checksum, replacements })?;
    for path in FILE_NAMES.map(|name| data_dir.join(name)) {
        if !fs::read(&path).is_ok_and(|stored| stored == content) {
            qledger_files::write_atomically(&path, &content)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    Ok(())
}

/// Returns the first intact copy, and any damage. Without one, the node must not guess: the configured program
/// may be the faulty one that a swap replaced.
fn read_replacements(data_dir: &Path) -> Result<(Option<Replacements>, Vec<String>)> {
    let (mut intact, mut errors) = (None, Vec::new());
    for path in FILE_NAMES.map(|name| data_dir.join(name)) {
        match read_copy(&path) {
            Ok(copy) => intact = intact.or(copy),
            Err(error) => errors.push(format!("{} is damaged: {error}", path.display())),
        }
    }
    ensure!(
        intact.is_some() || errors.is_empty(),
        "{}; the programs of earlier swaps are unknown, so name them under [executors] and delete each damaged file",
        errors.join("; ")
    );
    Ok((intact, errors))
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Replacement {
    program: Program,
    /// The configuration's entry at the time. Editing that entry cancels the replacement at the next start.
    configured: Option<Program>,
}

fn get_written_tables(config: &Config) -> &BTreeMap<String, Program> {
    config.written_executors.as_ref().unwrap_or(&config.executors)
}

impl Replacement {
    fn is_in_effect(&self, name: &str, config: &Config) -> bool {
        let resolve_links = |program: &Program| {
            (fs::canonicalize(&program.path).unwrap_or(program.path.clone()), program.arguments.clone())
        };
        self.configured.as_ref() == get_written_tables(config).get(name)
            // Earlier releases stored the resolved path.
            || (self.configured.as_ref().zip(config.executors.get(name)))
                .is_some_and(|(stored, resolved)| stored.path.is_absolute() && resolve_links(stored) == resolve_links(resolved))
    }
}

/// The programs of the configuration and of swaps that the next start would use. It needs no lock on the directory.
pub fn list_next_programs(config: &Config) -> Result<BTreeMap<String, Program>> {
    let (replacements, _) = read_replacements(&config.data_dir)?;
    let current = replacements.into_iter().flatten().filter(|(name, entry)| entry.is_in_effect(name, config));
    Ok(config.executors.clone().into_iter().chain(current.map(|(name, entry)| (name, entry.program))).collect())
}

pub struct Programs {
    data_dir: PathBuf,
    /// Resolved at start, because the kernel's answer changes once the binary is replaced on disk.
    current_binary: PathBuf,
    configured: BTreeMap<String, Program>,
    written_tables: BTreeMap<String, Program>,
    replacements: Mutex<Replacements>,
}

impl Programs {
    pub fn load(config: &Config, directory: &DataDirectory) -> Result<Self> {
        let (mut replacements, errors) = read_replacements(directory.get_path())?;
        errors.iter().for_each(|error| directory.report_damage(error));
        if let Some(replacements) = &mut replacements {
            for (name, ended) in replacements.extract_if(.., |name, entry| !entry.is_in_effect(name, config)) {
                let program = ended.program.path.display();
                tracing::warn!(%program, "[executors.{name}] has changed, which ends the program of a swap");
            }
            write_copies(directory.get_path(), replacements)?;
        }
        Ok(Self {
            data_dir: config.data_dir.clone(),
            current_binary: std::env::current_exe().context("cannot find the current binary")?,
            configured: config.executors.clone(),
            written_tables: get_written_tables(config).clone(),
            replacements: replacements.unwrap_or_default().into(),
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

    /// Takes effect only once the replacement is durable.
    pub fn replace_program(&self, name: &str, program: Program) -> Result<()> {
        let mut replacements = self.replacements.lock();
        let mut updated = replacements.clone();
        updated.insert(name.into(), Replacement { program, configured: self.written_tables.get(name).cloned() });
        write_copies(&self.data_dir, &updated)?;
        *replacements = updated;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_program(path: &str) -> Program {
        Program { path: path.into(), arguments: Vec::new() }
    }

    fn load_flat_program(config: &Config, directory: &DataDirectory) -> Result<Program> {
        Ok(Programs::load(config, directory)?.get_program("flat"))
    }

    fn replace_flat_program(path: &Path) -> (Config, std::sync::Arc<DataDirectory>) {
        let config = Config::new("genesis.json".into(), path.into());
        let directory = DataDirectory::open(path, qledger_types::Hash::ZERO).unwrap();
        let programs = Programs::load(&config, &directory).unwrap();
        assert_eq!(programs.get_program("flat").arguments, ["executor", "run", "flat"]);
        programs.replace_program("flat", build_program("/patched")).unwrap();
        (config, directory)
    }

    #[test]
    fn replacement_survives_a_restart_until_the_configuration_changes() {
        let root = tempfile::tempdir().unwrap();
        let (mut config, directory) = replace_flat_program(root.path());
        assert_eq!(load_flat_program(&config, &directory).unwrap(), build_program("/patched"));
        config.executors.insert("flat".into(), build_program("/released"));
        assert_eq!(load_flat_program(&config, &directory).unwrap(), build_program("/released"));
    }

    #[test]
    fn a_damaged_copy_is_repaired_and_two_refuse_the_start() {
        let root = tempfile::tempdir().unwrap();
        let (config, directory) = replace_flat_program(root.path());
        let [first_path, second_path] = FILE_NAMES.map(|name| root.path().join(name));
        let original = fs::read(&first_path).unwrap();
        for offset in 0..original.len() {
            let mut damaged = original.clone();
            damaged[offset] ^= 1;
            [&first_path, &second_path].iter().for_each(|path| fs::write(path, &damaged).unwrap());
            let error = load_flat_program(&config, &directory).unwrap_err();
            assert!(error.to_string().contains("programs.json is damaged"), "offset {offset}: {error}");
            let (intact, repaired) =
                if offset % 2 == 0 { (&first_path, &second_path) } else { (&second_path, &first_path) };
            fs::write(intact, &original).unwrap();
            assert_eq!(load_flat_program(&config, &directory).unwrap(), build_program("/patched"), "offset {offset}");
            assert_eq!(fs::read(repaired).unwrap(), original);
        }
    }

    #[test]
    fn a_version_1_file_is_migrated() {
        let root = tempfile::tempdir().unwrap();
        let (config, directory) = replace_flat_program(root.path());
        let content =
            r#"{"version":1,"replacements":{"flat":{"program":{"path":"/old","arguments":[]},"configured":null}}}"#;
        fs::remove_file(root.path().join(FILE_NAMES[1])).unwrap();
        for content in [content, ""] {
            fs::write(root.path().join(FILE_NAMES[0]), content).unwrap();
            assert_eq!(load_flat_program(&config, &directory).unwrap(), build_program("/old"));
        }
    }
}
