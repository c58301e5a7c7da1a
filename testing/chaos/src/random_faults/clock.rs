//! Steps the wall clock of single nodes, through a preloaded library.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use qledger_devnet::Devnet;

use crate::harness::find_binary;

/// The file that `clock_offset.c` maps: the offset in seconds, then the number of reads that it changed.
pub struct Clock(File);

impl Clock {
    /// Also resets the read count.
    pub fn set_offset(&self, offset_seconds: i64) -> Result<()> {
        Ok(self.0.write_all_at([offset_seconds.to_ne_bytes(), [0; 8]].as_flattened(), 0)?)
    }

    pub fn has_shifted_read(&self) -> Result<bool> {
        let mut read_count = [0; 8];
        self.0.read_exact_at(&mut read_count, 8)?;
        Ok(read_count != [0; 8])
    }
}

/// Returns each node's clock, which applies from its next start.
pub fn install_clocks(devnet: &mut Devnet) -> Result<Vec<Clock>> {
    let layout = devnet.get_layout().clone();
    let [source_path, library_path] =
        ["clock_offset.c", "clock_offset.so"].map(|name| layout.get_directory().join(name));
    fs::write(&source_path, include_str!("clock_offset.c"))?;
    let mut compiler = Command::new("cc");
    compiler.args(["-O2", "-shared", "-fPIC", "-o"]).args([&library_path, &source_path]).arg("-ldl");
    let status = compiler.status().context("cannot run cc")?;
    ensure!(status.success(), "cannot compile {}: {status}", source_path.display());
    let install_clock = |node_index| {
        let offset_path = layout.get_node_directory(node_index).join("clock_offset");
        let clock = Clock(File::create_new(&offset_path)?);
        clock.set_offset(0)?;
        let command = [
            "env",
            &format!("LD_PRELOAD={}", library_path.display()),
            &format!("CLOCK_OFFSET_FILE={}", offset_path.display()),
            &find_binary("qledger")?.display().to_string(),
            "node",
            "run",
            &format!("--config={}", layout.get_config_path(node_index).display()),
        ]
        .map(String::from);
        devnet.set_command(node_index, command.into())?;
        Ok(clock)
    };
    (0..layout.count_nodes()).map(install_clock).collect()
}
