//! Confines an executor and its descendants (`docs/internals/executors.md`): Landlock limits files and access to other
//! processes, and seccomp limits system calls.

mod control_group;
mod paths;
mod resources;
mod system_calls;

use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};
use landlock::{
    ABI, Access, AccessFs, CompatLevel, Compatible, Ruleset, RulesetAttr, RulesetCreated, RulesetCreatedAttr, Scope,
    path_beneath_rules,
};

pub(crate) use self::control_group::ControlGroup;
pub use self::control_group::enable_control_groups;
use self::paths::ReadablePaths;
pub(crate) use self::resources::{BASE_MEMORY_BYTES, ProcessGroup, raise_oom_score};
use crate::Program;

const SANDBOX_VARIABLE: &str = "QLEDGER_EXECUTOR_SANDBOX";
/// Any other variable may hold a secret.
const INHERITED_VARIABLES: &str =
    "PATH HOME LANG LC_ALL TZ LD_LIBRARY_PATH RUST_BACKTRACE PYTHONPATH PYENV_VERSION JAVA_HOME";

/// Makes `command`, which runs `program`, start inside the sandbox.
pub(crate) fn confine_command(command: &mut Command, program: &Program, checkpoint_path: Option<&Path>) -> Result<()> {
    if is_sandbox_disabled() {
        tracing::warn!("{SANDBOX_VARIABLE} is off: executor {} can read this user's keys", program.path.display());
        return Ok(());
    }
    let variables = INHERITED_VARIABLES.split(' ').filter_map(|name| Some((name, std::env::var_os(name)?)));
    command.env_clear().envs(variables);
    let mut ruleset = Some(build_ruleset(program, checkpoint_path)?);
    let has_signal_scope = require_features().scope(Scope::Signal).is_ok();
    let filter = system_calls::build_filter(has_signal_scope).context("cannot build the seccomp filter")?;
    let restrict_child = move || {
        ruleset.take().ok_or(io::ErrorKind::InvalidInput)?.restrict_self().map_err(|_| io::Error::last_os_error())?;
        seccompiler::apply_filter(&filter).map_err(|_| io::Error::last_os_error())
    };
    // SAFETY: `restrict_child` makes system calls and does not allocate, which is allowed between fork and exec.
    unsafe { command.pre_exec(restrict_child) };
    Ok(())
}

/// Fails if the sandbox of `program` could read one of `private_paths`, such as a key under `/usr/lib`.
pub fn check_private_paths(program: &Program, private_paths: &[&PathBuf]) -> Result<()> {
    let readable_paths = ReadablePaths::collect_paths(program).contents;
    for path in private_paths.iter().filter_map(|path| path.canonicalize().ok()) {
        if let Some(ancestor) = path.ancestors().find(|ancestor| readable_paths.contains(*ancestor)) {
            bail!("{} is under {}, which executors can read; move it elsewhere", path.display(), ancestor.display());
        }
    }
    Ok(())
}

/// Fails if no executor could start on this kernel.
pub fn check_sandbox_support() -> Result<()> {
    if is_sandbox_disabled() { Ok(()) } else { require_landlock().map(drop) }
}

fn is_sandbox_disabled() -> bool {
    std::env::var_os(SANDBOX_VARIABLE).is_some_and(|value| value == "off")
}

fn require_features() -> Ruleset {
    Ruleset::default().set_compatibility(CompatLevel::HardRequirement)
}

fn require_landlock() -> Result<Ruleset> {
    require_features().handle_access(AccessFs::from_all(ABI::V1)).ok().with_context(|| {
        format!(
            "Landlock is unavailable, so an executor could read this user's keys. Use Linux 5.13 or later with \
             `landlock` in the `lsm=` boot parameter, and allow the landlock_* system calls in a container. If this \
             user has no key, or a wrapper confines every executor, set {SANDBOX_VARIABLE}=off"
        )
    })
}

/// The seccomp filter covers what Landlock versions 2 to 6 add, so those are optional.
fn build_ruleset(program: &Program, checkpoint_path: Option<&Path>) -> Result<RulesetCreated> {
    let ReadablePaths { contents, listings } = ReadablePaths::collect_paths(program);
    Ok(require_landlock()?
        .set_compatibility(CompatLevel::BestEffort)
        .handle_access(AccessFs::from_all(ABI::V6))?
        .scope(Scope::from_all(ABI::V6))?
        .create()?
        .add_rules(path_beneath_rules(contents, AccessFs::from_read(ABI::V1)))?
        .add_rules(path_beneath_rules(listings, AccessFs::ReadDir))?
        .add_rules(path_beneath_rules(checkpoint_path.filter(|path| path.is_file()), AccessFs::ReadFile))?
        .add_rules(path_beneath_rules(["/dev/null"], AccessFs::ReadFile | AccessFs::WriteFile))?)
}
