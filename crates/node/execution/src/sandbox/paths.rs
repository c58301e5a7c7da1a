//! What an executor may read: code, and never data. It is an allowlist, because keys can be anywhere.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use crate::Program;

const READ_PATHS_VARIABLE: &str = "QLEDGER_EXECUTOR_READ_PATHS";
/// Not all of `/usr`, because `/usr/local/etc` and `/usr/local/var` hold configuration and data.
const SYSTEM_PATHS: &str = "/bin /sbin /lib /lib64 /usr/bin /usr/sbin /usr/lib /usr/lib64 /usr/libexec /usr/share \
    /usr/local/bin /usr/local/lib /usr/local/lib64 /usr/local/libexec /nix/store /etc/ld.so.cache /etc/localtime \
    /dev/zero /dev/random /dev/urandom /proc/cpuinfo /proc/meminfo /sys/devices/system/cpu \
    /sys/kernel/mm/transparent_hugepage";
/// What a program in `PREFIX/bin` loads from `PREFIX`.
const PREFIX_ENTRIES: [&str; 4] = ["lib", "lib64", "libexec", "pyvenv.cfg"];
/// What a launcher in `ROOT/shims` loads from the `ROOT` of a version manager such as pyenv.
const VERSION_MANAGER_ENTRIES: [&str; 6] = ["bin", "libexec", "plugins", "pyenv.d", "version", "versions"];
const SCRIPT_EXTENSIONS: [&str; 5] = ["sh", "py", "js", "rb", "pl"];
const BINARY_EXTENSIONS: [&str; 2] = ["jar", "wasm"];
const MAX_SCRIPT_BYTES: u64 = 256 << 10;

/// Canonical paths. A directory includes everything under it.
pub(super) struct ReadablePaths {
    pub contents: BTreeSet<PathBuf>,
    /// Only the names are readable. Python lists a script's directory to import a module from it.
    pub listings: BTreeSet<PathBuf>,
}

impl ReadablePaths {
    pub(super) fn collect_paths(program: &Program) -> Self {
        let mut paths = Self { contents: BTreeSet::new(), listings: BTreeSet::new() };
        paths.add_contents(SYSTEM_PATHS.split_whitespace().map(PathBuf::from));
        let mut candidates = vec![program.path.clone()];
        candidates.extend(std::env::current_exe());
        candidates.extend(program.arguments.iter().flat_map(|argument| list_named_paths(argument, Path::new("."))));
        while let Some(candidate) = candidates.pop() {
            candidates.extend(paths.add_code_file(&candidate).unwrap_or_default());
        }
        paths.add_contents(read_path_variable(READ_PATHS_VARIABLE));
        paths
    }

    fn add_contents(&mut self, paths: impl IntoIterator<Item = PathBuf>) {
        self.contents.extend(paths.into_iter().filter_map(|path| path.canonicalize().ok()));
    }

    /// Adds `path` if it is a binary or a script. Returns the paths that a newly added script may name.
    fn add_code_file(&mut self, path: &Path) -> Option<Vec<PathBuf>> {
        let target = path.is_file().then(|| path.canonicalize())?.ok()?;
        let mut content = Vec::new();
        File::open(&target)
            .ok()?
            .take(target.metadata().ok()?.len().min(MAX_SCRIPT_BYTES))
            .read_to_end(&mut content)
            .ok()?;
        let extension = target.extension().and_then(|extension| extension.to_str()).unwrap_or_default();
        let is_script = content.starts_with(b"#!") || SCRIPT_EXTENSIONS.contains(&extension);
        if !is_script && !content.starts_with(b"\x7fELF") && !BINARY_EXTENSIONS.contains(&extension) {
            return None;
        }
        let is_new = !target.ancestors().any(|ancestor| self.contents.contains(ancestor));
        self.contents.insert(target.clone());
        // A virtual environment's interpreter is a symbolic link, and needs both prefixes.
        self.add_contents([path, &target].into_iter().filter_map(list_runtime_paths).flatten());
        let directory = target.parent().filter(|_| is_script && is_new)?;
        self.listings.insert(directory.into());
        Some(list_named_paths(&String::from_utf8_lossy(&content), directory))
    }
}

fn list_runtime_paths(program_path: &Path) -> Option<Vec<PathBuf>> {
    let directory = program_path.parent()?;
    let entries: &[&str] = match directory.file_name()?.to_str()? {
        "bin" => &PREFIX_ENTRIES,
        "shims" => &VERSION_MANAGER_ENTRIES,
        _ => return None,
    };
    Some(entries.iter().map(|entry| directory.with_file_name(entry)).collect())
}

/// Resolves each word and quoted string of `text` as a path, a command, and a file or Python module in `directory`.
fn list_named_paths(text: &str, directory: &Path) -> Vec<PathBuf> {
    let is_separator = |character: char| !character.is_alphanumeric() && !"/._-+@".contains(character);
    let words: BTreeSet<_> = text.split(is_separator).chain(text.split(['"', '\''])).collect();
    let search_directories = read_path_variable("PATH");
    let mut paths = Vec::new();
    for word in words {
        let module = directory.join(word.replace('.', "/").trim_start_matches('/'));
        paths.extend([word.into(), directory.join(word.trim_start_matches('/'))]);
        // The first component may be a variable, as in `$HERE/executor`.
        paths.extend(word.split_once('/').map(|(_, suffix)| directory.join(suffix)));
        paths.extend([module.with_extension("py"), module.join("__init__.py")]);
        paths.extend(search_directories.iter().map(|search_directory| search_directory.join(word)));
    }
    paths
}

fn read_path_variable(name: &str) -> Vec<PathBuf> {
    std::env::var_os(name).map(|value| std::env::split_paths(&value).collect()).unwrap_or_default()
}
