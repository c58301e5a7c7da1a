//! The node's side of `spec/executor-protocol.md`. Every reply of an executor is untrusted input.

mod conformance;
mod diagnostics;
pub mod guard;
mod guard_conformance;
mod memory_limit;
mod pipe;
mod process;
mod sandbox;
mod worker;

pub use conformance::{VectorOutcome, check_conformance};
pub use guard::GuardProcess;
pub use guard_conformance::{
    GuardStep, VECTOR_THREAD_COUNT, check_guard_conformance, encode_verdict, replay_guard_steps,
};
pub use memory_limit::StateSize;
pub use pipe::{ExecutorError, Program};
pub use process::ExecutorProcess;
pub use sandbox::{check_private_paths, check_sandbox_support, enable_control_groups};
pub use worker::{ChainSource, StateExport, Worker, WorkerOptions};
