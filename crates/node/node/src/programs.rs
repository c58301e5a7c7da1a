//! Which build runs each implementation: the one that the configuration names, else the built-in one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use qledger_execution::Program;
use qledger_types::Hash;
use sha2::{Digest, Sha256};
use tokio::signal::unix::Signal;

use crate::Config;
use crate::inbox::Input;
use crate::node::Node;
use crate::program_check::check_program;

/// The oldest contradicted builds beyond this number are forgotten.
const MAX_CONTRADICTED_BUILDS: usize = 64;

#[derive(Clone, PartialEq, Eq)]
pub struct Build {
    pub program: Program,
    /// Covers the program's file and arguments, and each file that an argument names, but not the program's path.
    pub hash: Hash,
}

/// A file that cannot be read counts as empty. The start of its executor reports that.
fn hash_file(path: &Path) -> [u8; 32] {
    Sha256::digest(path.is_file().then(|| std::fs::read(path).ok()).flatten().unwrap_or_default()).into()
}

fn compute_build_hash(file_hash: [u8; 32], arguments: &[String]) -> Hash {
    let hashes = arguments.iter().flat_map(|argument| [Sha256::digest(argument).into(), hash_file(argument.as_ref())]);
    Hash(hashes.fold(Sha256::new_with_prefix(file_hash), Digest::chain_update).finalize().into())
}

/// The programs as of one start or reload.
pub struct Builds {
    configured: BTreeMap<String, Build>,
    /// Resolved at start, because the kernel's answer changes once the binary is replaced on disk.
    binary_path: PathBuf,
    binary_hash: [u8; 32],
}

impl Builds {
    fn new(config: &Config, binary_path: PathBuf, binary_hash: [u8; 32]) -> Self {
        let identify_build = |program: &Program| Build {
            program: program.clone(),
            hash: compute_build_hash(hash_file(&program.path), &program.arguments),
        };
        let configured = config.executors.iter().map(|(name, program)| (name.clone(), identify_build(program)));
        Self { configured: configured.collect(), binary_path, binary_hash }
    }

    pub fn get_build(&self, name: &str) -> Build {
        self.configured.get(name).cloned().unwrap_or_else(|| {
            let program = Program::from_binary(self.binary_path.clone(), name);
            Build { hash: compute_build_hash(self.binary_hash, &program.arguments), program }
        })
    }

    pub fn list_configured(&self) -> BTreeMap<String, Program> {
        self.configured.iter().map(|(name, build)| (name.clone(), build.program.clone())).collect()
    }
}

pub struct Programs {
    builds: Mutex<Arc<Builds>>,
    /// Held during a reload, so that an earlier version of the file cannot replace a later one.
    reload_lock: Mutex<()>,
    /// The builds that have contradicted a certificate on this node, oldest first.
    contradicted: Mutex<VecDeque<Hash>>,
}

impl Programs {
    pub fn load(config: &Config) -> Result<Self> {
        crate::legacy_programs::remove_program_files(config)?;
        let binary_path = std::env::current_exe().context("cannot find the current binary")?;
        let builds = Builds::new(config, binary_path.clone(), hash_file(&binary_path));
        let contradicted = crate::dispute_file::read_contradicted_builds(&config.data_dir);
        Ok(Self { builds: Arc::new(builds).into(), reload_lock: Mutex::default(), contradicted: contradicted.into() })
    }

    pub fn get_builds(&self) -> Arc<Builds> {
        self.builds.lock().clone()
    }

    pub fn list_contradicted(&self) -> VecDeque<Hash> {
        self.contradicted.lock().clone()
    }

    pub fn record_contradiction(&self, hash: Hash) {
        let mut contradicted = self.contradicted.lock();
        if !contradicted.contains(&hash) {
            if contradicted.len() >= MAX_CONTRADICTED_BUILDS {
                contradicted.pop_front();
            }
            contradicted.push_back(hash);
        }
    }
}

/// Adopts `[executors]` of the configuration file, and returns the implementations whose build has changed. Changes
/// nothing unless each of those starts in its sandbox and has the chain's rule version.
pub fn reload_programs(node: &Node) -> Result<BTreeMap<String, Program>> {
    let _guard = node.programs.reload_lock.lock();
    let config = Config::load(node.config.source_path.as_deref().context("the node has no configuration file")?)?;
    let membership =
        node.get_status().map_or_else(|| node.genesis.build_membership().into(), |status| status.membership.clone());
    let current = node.programs.get_builds();
    let next = Builds::new(&config, current.binary_path.clone(), current.binary_hash);
    let mut replaced = BTreeMap::new();
    // A table that names no registered implementation is checked too, because its name may be misspelled.
    let names = BTreeSet::from_iter(membership.implementations.iter().chain(config.executors.keys()));
    for name in names.into_iter().filter(|name| next.get_build(name) != current.get_build(name)) {
        let program = next.get_build(name).program;
        (node.config.check_private_paths(&program))
            .and_then(|()| check_program(&program, &node.chain_id, &membership, name))
            .with_context(|| format!("the node keeps all of its programs, because it cannot run [executors.{name}]"))?;
        replaced.insert(name.clone(), program);
    }
    *node.programs.builds.lock() = next.into();
    node.inbox.send_control(Input::Call(Box::new(|session| session.adopt_builds())));
    tracing::info!(replaced = ?Vec::from_iter(replaced.keys()), "reloaded [executors]");
    Ok(replaced)
}

pub async fn reload_on_signal(weak_node: Weak<Node>, mut hangup: Signal) {
    while let (Some(()), Some(node)) = (hangup.recv().await, weak_node.upgrade()) {
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || reload_programs(&node)).await {
            tracing::error!(reason = format!("{error:#}"), "cannot reload [executors]");
        }
    }
}
