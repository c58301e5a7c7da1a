//! An executor whose replies are a mutated conversation, served by `cat`.
#![no_main]

use qledger_execution::{ExecutorError, ExecutorProcess, Program};
use qledger_fuzz::mutation::{Mutation, apply_mutations};
use qledger_types::{
    AccountChange, Hash, OutputExtension, OutputSummary, Outputs, Receipt, Records, Rules, Seal, Transaction,
    WindowKey, encode,
};
use zerocopy::{FromZeros, IntoBytes};

/// Rust's `main` does this in the node, but libFuzzer has its own `main`.
fn ignore_sigpipe() {
    // SAFETY: `SIG_IGN` installs no handler.
    unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
}

fn encode_replies() -> Vec<u8> {
    let (receipts, changes) = ([Receipt::new_zeroed()], [AccountChange::new_zeroed(); 2]);
    let result = encode(&Outputs::new(receipts[..].into(), changes[..].into()).build_result(Hash::ZERO));
    let with_outputs = [&result, &encode(&(1u32, 2u32))[..], receipts.as_bytes(), changes.as_bytes()].concat();
    let (summary, keys) = (OutputSummary::from_bytes(&[0; 32]), [WindowKey::ZERO; 3]);
    let extension = OutputExtension { summary, hold_changes: Records::default() };
    let seal = Seal { start: WindowKey::ZERO, end: WindowKey::ZERO, keys: keys[..].into() };
    let sealed_result =
        Outputs::with_seal(receipts[..].into(), Records::default(), extension, seal).build_result(Hash::ZERO);
    let header = encode(&(sealed_result, summary, [WindowKey::ZERO; 2], [1u32, 0, 0, 3]));
    let with_seal = [&header, receipts.as_bytes(), keys.as_bytes()].concat();
    let frames: [(u8, &[u8]); 8] = [
        (1, b"\x04\0\0\0flat"),
        (2, &[0; 32]),
        (4, &with_outputs),
        (5, &[]),
        (4, &result),
        (6, &[]),
        (3, &[0; 32]),
        (11, &with_seal),
    ];
    frames.iter().flat_map(|(kind, payload)| [&encode(&(kind, payload.len() as u64)), *payload].concat()).collect()
}

fn run_conversation(program: &Program) -> Result<(), ExecutorError> {
    let transactions = [Transaction::new_zeroed(); 2];
    // The sandbox lets `cat` read the file of replies as its checkpoint.
    let mut process = ExecutorProcess::start(program, &Hash::ZERO, 1, Some(program.arguments[0].as_ref()))?;
    assert!((1..=32).contains(&process.get_name().len()));
    process.import_checkpoint("checkpoint".as_ref())?;
    let (result, outputs) = process.execute_block(1, 1, None, &[&transactions], true)?;
    let outputs = outputs.expect("outputs were requested");
    assert!(outputs.matches_result(&result) && outputs.get_receipts().len() <= transactions.len());
    process.commit_block()?;
    process.execute_block(2, 2, None, &[&transactions], false)?;
    process.discard_block()?;
    process.apply_write_set(&qledger_types::WriteSet::merge_outputs(2, [&outputs].into_iter()))?;
    let settings = Rules::default().build_block_settings(1000, 1000);
    let (result, outputs) = process.execute_block(3, 3, Some(&settings), &[&transactions], true)?;
    assert!(outputs.is_some_and(|outputs| outputs.matches_result(&result) && outputs.get_seal().is_some()));
    Ok(())
}

libfuzzer_sys::fuzz_target!(init: ignore_sigpipe(), |input: (bool, Vec<Mutation>)| {
    let ((exits_after_replies, mutations), original) = (input, encode_replies());
    let (file, replies) = (tempfile::NamedTempFile::new().unwrap(), apply_mutations(&original, &mutations));
    std::fs::write(&file, &replies).unwrap();
    // Endless zeros keep the process and its input pipe alive, without making the reader wait for a timeout.
    let paths = [file.path().to_str(), (!exits_after_replies).then_some("/dev/zero")];
    let program =
        Program { path: "/bin/cat".into(), arguments: paths.into_iter().flatten().map(String::from).collect() };
    match run_conversation(&program) {
        Err(error @ (ExecutorError::Timeout(_) | ExecutorError::Spawn { .. })) => panic!("{error}"),
        Err(error) => assert!(exits_after_replies || replies != original, "valid replies are refused: {error}"),
        Ok(()) => {}
    }
});
