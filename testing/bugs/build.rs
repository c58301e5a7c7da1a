//! For each `patches/NAME.patch`, writes a patched copy of one executor's sources to `OUT_DIR/qledger-bug-NAME`,
//! which `src/bin/qledger-bug-NAME.rs` includes. A patch that does not apply fails the build.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, ensure};

/// Each holds several bugs, which `src/version_N.rs` lists, while each file in `patches` holds one.
const VERSION_PATCHES: [&str; 2] = ["version-2.patch", "version-4.patch"];

/// File contents by file name.
type Sources = BTreeMap<String, String>;

fn main() -> Result<()> {
    println!("cargo::rerun-if-changed=patches");
    VERSION_PATCHES.iter().for_each(|path| println!("cargo::rerun-if-changed={path}"));
    write_crate("none", read_sources("flat")?)?;
    let paths = fs::read_dir("patches")?.map(|entry| entry.map(|entry| entry.path()));
    for path in paths.chain(VERSION_PATCHES.map(|path| Ok(path.into()))) {
        let path = path?;
        let name = path.file_stem().context("a patch has no file name")?.to_string_lossy();
        let sources = apply_patch(&fs::read_to_string(&path)?);
        write_crate(&name, sources.with_context(|| format!("cannot apply testing/bugs/{}", path.display()))?)?;
    }
    Ok(())
}

fn read_sources(implementation: &str) -> Result<Sources> {
    let directory = Path::new("../../independent/executors").join(implementation).join("src");
    println!("cargo::rerun-if-changed={}", directory.display());
    let mut sources = Sources::new();
    for entry in fs::read_dir(&directory).with_context(|| format!("cannot list {}", directory.display()))? {
        let entry = entry?;
        sources.insert(entry.file_name().to_string_lossy().into(), fs::read_to_string(entry.path())?);
    }
    Ok(sources)
}

/// `text` is a description followed by the output of `git diff` for one executor.
fn apply_patch(text: &str) -> Result<Sources> {
    let mut sources = Sources::new();
    for section in text.split_inclusive('\n').collect::<Vec<_>>().split(|line| line.starts_with("diff --git ")).skip(1)
    {
        let section = section.concat();
        let patch = diffy::Patch::from_str(&section)?;
        let path = patch.modified().context("a section names no file")?;
        let (implementation, file_name) =
            (path.strip_prefix("b/independent/executors/").and_then(|rest| rest.split_once("/src/")))
                .with_context(|| format!("path {path} is not b/independent/executors/NAME/src/FILE"))?;
        if sources.is_empty() {
            sources = read_sources(implementation)?;
        }
        let source = sources.get_mut(file_name).with_context(|| format!("{path} does not exist"))?;
        *source = diffy::apply(source, &patch).with_context(|| format!("the context in {path} has changed"))?;
    }
    ensure!(!sources.is_empty(), "the patch has no `diff --git` line");
    Ok(sources)
}

fn write_crate(name: &str, mut sources: Sources) -> Result<()> {
    // `include!` rejects inner documentation comments.
    let mut root: String = sources["lib.rs"].split_inclusive('\n').filter(|line| !line.starts_with("//!")).collect();
    root.push_str("\nfn main() -> std::process::ExitCode {\n    run()\n}\n");
    sources.insert("root.rs".into(), root);
    let directory = PathBuf::from(env::var("OUT_DIR")?).join(format!("qledger-bug-{name}"));
    fs::create_dir_all(&directory)?;
    for (file_name, source) in sources {
        // The executor's own package runs its unit tests, which some patches would break.
        fs::write(directory.join(file_name), source.replace("#[cfg(test)]", "#[cfg(any())]"))?;
    }
    Ok(())
}
