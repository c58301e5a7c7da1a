//! Lists `spec/vectors/*.json` for `include_str!`, so that an installed binary can check any executor.

use std::path::PathBuf;
use std::{env, fs};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = PathBuf::from(env::var("CARGO_MANIFEST_DIR")?).join("../../spec/vectors");
    println!("cargo::rerun-if-changed={}", directory.display());
    let mut entries = Vec::new();
    for prefix in ["", "version-2/", "version-3/"] {
        for entry in fs::read_dir(directory.join(prefix)).into_iter().flatten() {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_string_lossy().strip_suffix(".json") {
                entries.push(format!("(\"{prefix}{name}\", include_str!({:?}))", entry.path()));
            }
        }
    }
    entries.sort();
    Ok(fs::write(PathBuf::from(env::var("OUT_DIR")?).join("vectors.rs"), format!("&[{}]", entries.join(",\n")))?)
}
