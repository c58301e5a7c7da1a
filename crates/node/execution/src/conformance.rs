//! Replays the vectors of `spec/vectors`, which are embedded at build time.

use std::io::Write;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use qledger_types::Hash;
use serde::Deserialize;
use tempfile::NamedTempFile;

use crate::{ExecutorError, ExecutorProcess, Program};

const VECTORS: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/vectors.rs"));
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REPLY_BYTES: usize = 16 << 20;
/// More than one, so that parallel code runs.
const THREAD_COUNT: usize = 2;

#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct VectorOutcome {
    pub name: &'static str,
    pub rule_version: u16,
    /// `None` if the executor passed.
    pub failure: Option<String>,
}

#[derive(Deserialize)]
struct Vector {
    version: u16,
    chain_id: Hash,
    #[serde(with = "hex")]
    checkpoint: Vec<u8>,
    state_root: Option<Hash>,
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    note: String,
    #[serde(rename = "type")]
    frame_type: u8,
    #[serde(with = "hex")]
    request: Vec<u8>,
    reply: Option<String>,
}

/// Runs each vector of the rule versions that `program` accepts, in a fresh process.
/// It stops early only if `program` cannot start or fails `hello`.
pub fn check_conformance(program: &Program) -> Vec<VectorOutcome> {
    let mut outcomes = Vec::new();
    let rule_version =
        ExecutorProcess::start(program, &Hash::ZERO, 1, None).map_or(1, |process| process.get_rule_version());
    for (name, text) in VECTORS {
        let vector: Vector = serde_json::from_str(text).expect("the embedded vectors are valid");
        if vector.version > rule_version {
            continue;
        }
        match start_process(program, &vector) {
            Ok((process, file)) => {
                let failure = replay_vector(process, &file, &vector).err().map(|error| format!("{error:#}"));
                outcomes.push(VectorOutcome { name, rule_version: vector.version, failure });
            }
            Err(error) => {
                outcomes.push(VectorOutcome {
                    name,
                    rule_version: vector.version,
                    failure: Some(format!("{error:#}")),
                });
                break;
            }
        }
    }
    outcomes
}

/// Also returns the vector's checkpoint file.
fn start_process(program: &Program, vector: &Vector) -> Result<(ExecutorProcess, NamedTempFile)> {
    let mut file = NamedTempFile::new()?;
    file.write_all(&vector.checkpoint)?;
    let (chain_id, path) = (&vector.chain_id, Some(file.path()));
    let process = ExecutorProcess::start_with(
        vector.version,
        program,
        chain_id,
        THREAD_COUNT,
        path,
        Stdio::null(),
        Arc::default(),
    );
    Ok((process.context("hello")?, file))
}

fn replay_vector(mut process: ExecutorProcess, file: &NamedTempFile, vector: &Vector) -> Result<()> {
    let imported = process.import_checkpoint(file.path());
    let Some(expected_root) = vector.state_root else {
        return expect_failure(&mut process, imported).context("import");
    };
    let root = imported.context("import")?;
    ensure!(root == expected_root, "import: state_root is {root}, expected {expected_root}");
    for (index, step) in vector.steps.iter().enumerate() {
        let describe_step = || format!("step {index} ({})", step.note);
        let sent = process.pipe.send_request(step.frame_type, &[&step.request], STEP_TIMEOUT);
        let reply = sent.and_then(|()| process.pipe.read_reply(step.frame_type, MAX_REPLY_BYTES));
        let Some(expected) = &step.reply else {
            return expect_failure(&mut process, reply).with_context(describe_step);
        };
        compare_reply(&reply.with_context(describe_step)?, &hex::decode(expected)?).with_context(describe_step)?;
    }
    let status = process.pipe.close_input(STEP_TIMEOUT)?;
    ensure!(status.success(), "at the end of input the executor exited with {status}, expected status 0");
    Ok(())
}

fn compare_reply(actual: &[u8], expected: &[u8]) -> Result<()> {
    if let Some(offset) = actual.iter().zip(expected).position(|(left, right)| left != right) {
        bail!("reply byte {offset} is {:#04x}, expected {:#04x}", actual[offset], expected[offset]);
    }
    ensure!(actual.len() == expected.len(), "reply length is {}, expected {}", actual.len(), expected.len());
    Ok(())
}

fn expect_failure<T>(process: &mut ExecutorProcess, outcome: Result<T, ExecutorError>) -> Result<()> {
    match outcome {
        Ok(_) => bail!("the request succeeded, expected a failure reply"),
        Err(ExecutorError::Reported(_)) => {
            let status = process.pipe.close_input(STEP_TIMEOUT)?;
            ensure!(!status.success(), "the executor exited with status 0 after a failure reply");
            Ok(())
        }
        Err(error) => Err(anyhow!(error).context("expected a failure reply")),
    }
}
