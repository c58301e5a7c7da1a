//! One control group (version 2) per executor, below the one that the service manager delegates to the node.
//!
//! All have the default `cpu.weight`, so an executor's CPU share depends neither on its thread count nor on its role.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

const MOUNT_PATH: &str = "/sys/fs/cgroup";
/// In `cgroup.procs`, this id names the writing process.
const OWN_PROCESS_ID: &str = "0";
/// A killed descendant keeps its group busy until it has exited.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);
const REMOVAL_INTERVAL: Duration = Duration::from_millis(5);

static DELEGATED_PATH: OnceLock<PathBuf> = OnceLock::new();
static NEXT_GROUP_INDEX: AtomicU64 = AtomicU64::new(0);

/// Gives every executor that starts later its own control group. Fails unless this process is alone in a writable
/// control group that has the `cpu` and `memory` controllers.
pub fn enable_control_groups() -> Result<()> {
    let groups = read_text(Path::new("/proc/self/cgroup"))?;
    let relative_path = groups.lines().find_map(|line| line.strip_prefix("0::/")).context("cgroup v2 is not in use")?;
    let path = Path::new(MOUNT_PATH).join(relative_path);
    enable_controllers(&path)?;
    DELEGATED_PATH.get_or_init(|| path);
    Ok(())
}

fn enable_controllers(path: &Path) -> Result<()> {
    let controllers = read_text(&path.join("cgroup.controllers"))?;
    for name in ["cpu", "memory"] {
        ensure!(controllers.split_whitespace().any(|each| each == name), "{} has no {name} controller", path.display());
    }
    let is_alone = read_text(&path.join("cgroup.procs"))?.trim() == std::process::id().to_string();
    ensure!(is_alone, "{} contains other processes", path.display());
    // A group whose children have controllers may contain no process.
    fs::create_dir_all(path.join("node"))
        .and_then(|()| fs::write(path.join("node/cgroup.procs"), OWN_PROCESS_ID))
        .and_then(|()| fs::write(path.join("cgroup.subtree_control"), "+cpu +memory"))
        .with_context(|| format!("cannot write to {}", path.display()))
}

fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// It is removed on drop, so kill its processes first.
pub(crate) struct ControlGroup {
    path: PathBuf,
}

impl ControlGroup {
    /// Makes `command` start in a new group. `None` without a successful [`enable_control_groups`].
    pub fn create_for_command(command: &mut Command) -> io::Result<Option<Self>> {
        let Some(parent) = DELEGATED_PATH.get() else { return Ok(None) };
        let path = parent.join(format!("executor-{}", NEXT_GROUP_INDEX.fetch_add(1, Ordering::Relaxed)));
        let add_path = |error: io::Error| io::Error::other(format!("control group {}: {error}", path.display()));
        fs::create_dir_all(&path).map_err(add_path)?;
        let group = Self { path: path.clone() };
        let mut file = File::options().write(true).open(path.join("cgroup.procs")).map_err(add_path)?;
        // SAFETY: the closure makes one system call and does not allocate, which is allowed between fork and exec.
        unsafe { command.pre_exec(move || file.write_all(OWN_PROCESS_ID.as_bytes())) };
        Ok(Some(group))
    }

    /// Includes pipe and socket buffers, which no process's resident set has. It is 0 before Linux 5.18.
    pub fn read_kernel_bytes(&self) -> u64 {
        let text = fs::read_to_string(self.path.join("memory.stat")).unwrap_or_default();
        text.lines().find_map(|line| line.strip_prefix("kernel ")?.parse().ok()).unwrap_or(0)
    }
}

impl Drop for ControlGroup {
    fn drop(&mut self) {
        let deadline = Instant::now() + REMOVAL_TIMEOUT;
        while let Err(error) = fs::remove_dir(&self.path) {
            if error.kind() != ErrorKind::ResourceBusy || Instant::now() >= deadline {
                return tracing::warn!(%error, "cannot remove the control group {}", self.path.display());
            }
            std::thread::sleep(REMOVAL_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_exclusive_group_with_both_controllers_is_modified() {
        let own_id = std::process::id();
        for (controllers, process_ids, expected_error) in [
            ("cpuset memory\n", format!("{own_id}\n"), Some("has no cpu controller")),
            ("cpu memory\n", format!("{own_id}\n{}\n", own_id + 1), Some("contains other processes")),
            ("cpu io memory\n", format!("{own_id}\n"), None),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path();
            fs::write(path.join("cgroup.controllers"), controllers).unwrap();
            fs::write(path.join("cgroup.procs"), process_ids).unwrap();
            let error = enable_controllers(path).err().map(|error| error.to_string());
            assert_eq!(error, expected_error.map(|text| format!("{} {text}", path.display())));
            for name in ["node/cgroup.procs", "cgroup.subtree_control"] {
                assert_eq!(path.join(name).exists(), expected_error.is_none(), "{name}");
            }
        }
    }
}
