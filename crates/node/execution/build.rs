//! Lists the vectors of `spec/` for `include_str!`, so that an installed binary can check any executor or guard.

use std::path::PathBuf;
use std::{env, fs};

type Result = std::result::Result<(), Box<dyn std::error::Error>>;

fn write_list(directory_name: &str, prefixes: &[&str], file_name: &str) -> Result {
    let directory = PathBuf::from(env::var("CARGO_MANIFEST_DIR")?).join("../../../spec").join(directory_name);
    println!("cargo::rerun-if-changed={}", directory.display());
    let mut entries = Vec::new();
    for prefix in prefixes {
        for entry in fs::read_dir(directory.join(prefix)).into_iter().flatten() {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_string_lossy().strip_suffix(".json") {
                entries.push(format!("(\"{prefix}{name}\", include_str!({:?}))", entry.path()));
            }
        }
    }
    entries.sort();
    Ok(fs::write(PathBuf::from(env::var("OUT_DIR")?).join(file_name), format!("&[{}]", entries.join(",\n")))?)
}

fn main() -> Result {
    write_list("vectors", &["", "version-2/", "version-3/", "version-4/", "version-4-partial/"], "vectors.rs")?;
    write_list("guard-vectors", &[""], "guard_vectors.rs")
}
