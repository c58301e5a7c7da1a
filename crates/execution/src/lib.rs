//! The node's side of `spec/executor-protocol.md`. Every reply of an executor is untrusted input.

mod conformance;
mod diagnostics;
mod memory_limit;
mod pipe;
mod process;
mod sandbox;
mod worker;

pub use conformance::{VectorOutcome, check_conformance};
pub use memory_limit::StateSize;
pub use pipe::{ExecutorError, Program};
pub use process::ExecutorProcess;
pub use sandbox::{check_private_paths, check_sandbox_support};
pub use worker::{ChainSource, StateExport, Worker, WorkerOptions};
