//! Replays the vectors of `spec/guard-vectors`, which are embedded at build time.

use anyhow::{Context, Result, ensure};
use qledger_signer::{GuardStatus, Limits, Verdict};
use qledger_types::encode;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::guard::{MERGE, PREPARE, REQUEST, START_BLOCKS, START_SIGNING};
use crate::{GuardProcess, Program};

const VECTORS: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/guard_vectors.rs"));
/// More than one, so that parallel code runs.
pub const VECTOR_THREAD_COUNT: usize = 2;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GuardStep {
    pub note: String,
    #[serde(rename = "type")]
    pub frame_type: u8,
    #[serde(with = "hex")]
    pub request: Vec<u8>,
    /// With each verdict in the form of [`encode_verdict`].
    #[serde(with = "hex")]
    pub reply: Vec<u8>,
}

/// A refusal is only its variant's index, because a guard may name any failed check.
pub fn encode_verdict(verdict: &Verdict) -> Vec<u8> {
    let mut bytes = encode(verdict);
    if matches!(verdict, Verdict::Refused { .. }) {
        bytes.truncate(1);
    }
    bytes
}

/// Returns the reply in the form of [`GuardStep::reply`], and its description.
fn read_reply(process: &mut GuardProcess, frame_type: u8) -> Result<(Vec<u8>, String)> {
    let (status, verdict, limits): (Option<GuardStatus>, Option<Verdict>, Option<Limits>) = match frame_type {
        START_SIGNING => (Some(process.read_frame(frame_type)?), None, None),
        START_BLOCKS => process.read_frame(frame_type).map(|()| (None, None, None))?,
        REQUEST => process.read_frame(frame_type).map(|(status, verdict)| (Some(status), Some(verdict), None))?,
        MERGE => {
            let (status, verdict, limits) = process.read_frame(frame_type)?;
            (Some(status), Some(verdict), Some(limits))
        }
        PREPARE => (None, None, None),
        _ => (None, Some(process.read_frame(frame_type)?), None),
    };
    let parts = [status.as_ref().map(encode), verdict.as_ref().map(encode_verdict), limits.as_ref().map(encode)];
    Ok((parts.into_iter().flatten().flatten().collect(), format!("{verdict:?} with status {status:?}")))
}

/// Each start frame begins a new process, with the record of the one before.
pub fn replay_guard_steps(program: &Program, steps: &[GuardStep]) -> Result<()> {
    let (record, mut process) = (NamedTempFile::new()?, None);
    for (index, step) in steps.iter().enumerate() {
        let mut replay_step = || {
            if matches!(step.frame_type, START_SIGNING | START_BLOCKS) {
                process = None;
                let record = (step.frame_type == START_SIGNING).then(|| record.reopen()).transpose()?;
                process = Some(GuardProcess::spawn(program, VECTOR_THREAD_COUNT, record)?);
            }
            let process = process.as_mut().context("the first step is no start frame")?;
            process.send_frame(step.frame_type, &step.request)?;
            let (reply, description) = read_reply(process, step.frame_type)?;
            ensure!(reply == step.reply, "the reply is {description}, expected {:.400}", hex::encode(&step.reply));
            Ok(())
        };
        replay_step().with_context(|| format!("step {index} ({})", step.note))?;
    }
    Ok(())
}

/// Returns each vector's name and outcome.
pub fn check_guard_conformance(program: &Program) -> Vec<(&'static str, Result<()>)> {
    let parse_steps = |text| serde_json::from_str::<Vec<GuardStep>>(text).expect("the embedded vectors are valid");
    VECTORS.iter().map(|(name, text)| (*name, replay_guard_steps(program, &parse_steps(text)))).collect()
}
