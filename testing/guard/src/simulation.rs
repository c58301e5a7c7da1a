//! Runs the simulator with the production gate and a guard process as each node's signer.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use qledger_execution::Program;
use qledger_signer::{Gate, Output, Request, Response, Status};
use qledger_simulator::{RecordWrites, Scenario, SignerProgram, SignerStart, run_scenario_with_signer, run_seeds};
use qledger_types::SignerRecord;
use tempfile::NamedTempFile;

use crate::signing::RecordedGuard;

static PROGRAM: OnceLock<Program> = OnceLock::new();
static COMPARED_REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);

struct GuardedSigner {
    gate: Gate,
    guard: RecordedGuard,
    guard_file: NamedTempFile,
    /// Both records as of their latest writes.
    records: (SignerRecord, Vec<u8>),
    /// Set by the first signature. Until then, the two programs may differ because their records did.
    is_merged: bool,
}

fn start_guarded_signer(start: SignerStart) -> Box<dyn SignerProgram> {
    let SignerStart { genesis, key, verifier, record, seed, guard_record } = start;
    let guard_file = NamedTempFile::new().expect("the temporary directory is writable");
    std::fs::write(guard_file.path(), guard_record).expect("the temporary directory is writable");
    let program = PROGRAM.get().expect("simulate_seeds has set the program");
    let guard = RecordedGuard::start(program, genesis, &key.get_public_key(), &guard_file).expect("the guard starts");
    let gate = Gate::new(genesis, key, verifier, record.clone(), seed);
    Box::new(GuardedSigner { gate, guard, guard_file, records: (record, guard_record.into()), is_merged: false })
}

impl SignerProgram for GuardedSigner {
    fn get_status(&self) -> Status {
        self.gate.get_status()
    }

    fn handle_request(&mut self, request: Request, writes: &mut RecordWrites) -> Result<Option<Response>, String> {
        let mut record = self.records.0.clone();
        let response = self.guard.compare_request(&mut self.gate, &mut record, request, self.is_merged);
        let response = response.map_err(|error| format!("{error:#}"))?;
        self.guard.steps.clear();
        COMPARED_REQUEST_COUNT.fetch_add(self.is_merged.into(), Ordering::Relaxed);
        let output = response.as_ref().and_then(|response| response.result.as_ref().ok());
        self.is_merged |= output.is_some_and(|output| !matches!(output, Output::Done | Output::Record(_)));

        let guard_bytes = std::fs::read(self.guard_file.path()).map_err(|error| error.to_string())?;
        if record != self.records.0 {
            writes.signer = Some(record.clone());
        }
        if guard_bytes != self.records.1 {
            writes.guard = Some(guard_bytes.clone());
        }
        self.records = (record, guard_bytes);
        Ok(response)
    }
}

/// Returns the number of compared requests. Fails if a seed violates a property. A process may call this only once.
pub fn simulate_seeds(program: Program, seeds: Range<u64>) -> Result<u64> {
    ensure!(PROGRAM.set(program).is_ok(), "simulate_seeds was already called");
    let run_seed = |seed| run_scenario_with_signer(&Scenario::generate(seed, None), false, start_guarded_signer);
    let violations = run_seeds(seeds, run_seed).violations;
    let failures = Vec::from_iter(violations.iter().map(|(seed, violation)| format!("seed {seed} failed {violation}")));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(COMPARED_REQUEST_COUNT.load(Ordering::Relaxed))
}
