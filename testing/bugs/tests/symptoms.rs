//! Each seeded bug agrees with the unpatched executor until its trigger, and then shows its stated symptom.

use std::path::Path;

use qledger_bugs::{BUGS, Bug, RESERVED_ACCOUNT_COUNT, Symptom, Trigger, TriggerContext};
use qledger_execution::{ExecutorProcess, Program};
use qledger_types::{Account, Action, Hash, Height, PublicKey, Reference, Signature, Transaction, TransactionBody};

const CONTEXT: TriggerContext = TriggerContext { account_count: 101, balance: 1_000_000, get_key: |_| PublicKey::ZERO };
const TIME_MS: u64 = 1_800_000_000_000;
const DORMANT_BLOCK_COUNT: Height = 20;

fn start_executor(binary_name: &str, checkpoint_path: &Path) -> (ExecutorProcess, Hash) {
    let path = Path::new(env!("CARGO_BIN_EXE_qledger-bug-none")).with_file_name(binary_name);
    let mut process =
        ExecutorProcess::start(&Program { path, arguments: Vec::new() }, &Hash::ZERO, 1, Some(checkpoint_path))
            .unwrap();
    let state_root = process.import_checkpoint(checkpoint_path).unwrap();
    (process, state_root)
}

/// Ordinary transfers followed by `trigger_bodies`.
fn build_block(height: Height, trigger_bodies: &[TransactionBody]) -> Vec<Transaction> {
    let active_count = CONTEXT.account_count - RESERVED_ACCOUNT_COUNT;
    let ordinary = (0..active_count).map(|from| {
        let action = Action::Transfer { to: (from + 1) % active_count, amount: 1 + u64::from(from) };
        TransactionBody::new(from, PublicKey::ZERO, action, Reference::ZERO, 0)
    });
    let build_transaction = |(body, index): (TransactionBody, u128)| Transaction {
        body: TransactionBody {
            expiry_or_creation: (height + 9).into(),
            reference: Reference(index.to_le_bytes()),
            ..body
        },
        signature: Signature::ZERO,
    };
    ordinary.chain(trigger_bodies.iter().copied()).zip(0..).map(build_transaction).collect()
}

/// The first height at which `bug` differs from the unpatched executor, and how.
fn find_divergence(bug: &Bug, blocks: &[Vec<TransactionBody>], checkpoint_path: &Path) -> Option<(Height, Symptom)> {
    let (mut unpatched, expected_root) = start_executor("qledger-bug-none", checkpoint_path);
    let (mut patched, actual_root) = start_executor(&bug.get_binary_name(), checkpoint_path);
    assert_eq!(patched.get_name(), bug.implementation);
    if actual_root != expected_root {
        return Some((0, Symptom::WrongStateRoot));
    }
    for (height, bodies) in (1..).zip(blocks) {
        let block = build_block(height, bodies);
        let (expected, _) = unpatched.execute_block(height, TIME_MS, None, &[&block], true).unwrap();
        match patched.execute_block(height, TIME_MS, None, &[&block], true) {
            Err(_) => return Some((height, Symptom::NoResult)),
            Ok((actual, _)) if actual.state_root != expected.state_root => {
                return Some((height, Symptom::WrongStateRoot));
            }
            Ok((actual, _)) if actual != expected => return Some((height, Symptom::WrongOutputs)),
            Ok(_) => [&mut unpatched, &mut patched].into_iter().for_each(|process| process.commit_block().unwrap()),
        }
    }
    None
}

#[test]
fn each_bug_is_dormant_until_its_trigger() {
    let directory = tempfile::tempdir().unwrap();
    let checkpoint_path = directory.path().join("genesis.checkpoint");
    let account = Account::new(PublicKey::ZERO, CONTEXT.balance);
    qledger_state::write_genesis(&checkpoint_path, &vec![account; CONTEXT.account_count as usize]).unwrap();
    for bug in BUGS {
        let mut blocks = vec![Vec::new(); DORMANT_BLOCK_COUNT as usize];
        blocks.extend(bug.trigger.build_blocks(&CONTEXT));
        let expected_height = match bug.trigger {
            Trigger::Import => 0,
            Trigger::Height(height) => height,
            _ => blocks.len() as Height,
        };
        let divergence = find_divergence(&bug, &blocks, &checkpoint_path);
        assert_eq!(divergence, Some((expected_height, bug.symptom)), "{}", bug.name);
    }
}

#[test]
fn catalog_lists_every_patch() {
    let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/patches")).unwrap();
    for path in entries.map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap();
        assert!(qledger_bugs::find_bug(name).is_some(), "{name} is not in BUGS");
    }
}
