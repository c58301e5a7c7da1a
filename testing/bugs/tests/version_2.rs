//! Compares each bug of `qledger-bug-version-2` with the unpatched executor.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::{Command, Stdio};

use qledger_bugs::Symptom;
use qledger_bugs::version_2::{BUGS, TriggerContext};
use qledger_types::{Action, Reference, TransactionBody};
use zerocopy::{FromZeros, IntoBytes};

const MAX_LIFETIME: u32 = 8;
const DORMANT_BLOCK_COUNT: u64 = 12;
const BLOCK_INTERVAL_MS: u64 = 1000;
const CONTEXT: TriggerContext = TriggerContext {
    first_account: 2,
    get_key: |_| FromZeros::new_zeroed(),
    expiry_height: DORMANT_BLOCK_COUNT + 4,
    lifetime: 4,
    hold_expires_ms: (DORMANT_BLOCK_COUNT + 1) * BLOCK_INTERVAL_MS,
};

fn encode_frame(frame_type: u8, parts: &[&[u8]]) -> Vec<u8> {
    let payload = parts.concat();
    [&[frame_type][..], &(payload.len() as u64).to_le_bytes(), &payload].concat()
}

/// Returns the execution result of each block.
fn execute_blocks(command: &mut Command, blocks: &[Vec<TransactionBody>]) -> Vec<Vec<u8>> {
    let account = [&[0; 32][..], &1_000_000_000u64.to_le_bytes(), &[0; 8]].concat();
    let checkpoint = [&b"QLEDGERC\x01"[..], &[0; 15], &6u64.to_le_bytes(), &[0; 4064], &account.repeat(6)].concat();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, checkpoint).unwrap();

    let mut requests = encode_frame(1, &[[2, 1].map(u32::to_le_bytes).as_bytes(), &[0; 32]]);
    requests.extend(encode_frame(2, &[file.path().to_str().unwrap().as_bytes()]));
    for (bodies, height) in blocks.iter().zip(1..) {
        let header = [height, height * BLOCK_INTERVAL_MS].map(u64::to_le_bytes);
        let (member, issuer) = (CONTEXT.first_account, CONTEXT.first_account + 1);
        let settings = [bodies.len() as u32, MAX_LIFETIME, 1, issuer, 1, member, 1].map(u32::to_le_bytes);
        requests.extend(encode_frame(8, &[header.as_bytes(), &[0], settings.as_bytes(), bodies.as_bytes()]));
        requests.extend(encode_frame(5, &[]));
    }
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(&requests).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success());
    // Each block has an execute reply and a commit reply.
    let reply_bytes = 9 + 96 + 9;
    let replies = &output.stdout[output.stdout.len() - blocks.len() * reply_bytes..];
    replies.chunks(reply_bytes).map(|reply| reply[9..105].to_vec()).collect()
}

fn build_transfer(amount: u64, expiry_height: u64) -> TransactionBody {
    TransactionBody::new(0, (CONTEXT.get_key)(0), Action::Transfer { to: 1, amount }, Reference::ZERO, expiry_height)
}

/// Returns the first height at which `command` diverges when `trigger` follows the dormant blocks.
fn find_symptom(command: &mut Command, trigger: &[Vec<TransactionBody>]) -> Option<(u64, Symptom)> {
    let mut blocks: Vec<_> = (1..=DORMANT_BLOCK_COUNT).map(|height| vec![build_transfer(1, height)]).collect();
    blocks.extend_from_slice(trigger);
    let expected_results = execute_blocks(&mut Command::new(env!("CARGO_BIN_EXE_qledger-bug-none")), &blocks);
    let mut results = (1..).zip(execute_blocks(command, &blocks).into_iter().zip(expected_results));
    let (height, (actual, expected)) = results.find(|(_, (actual, expected))| actual != expected)?;
    Some((height, if actual[..32] == expected[..32] { Symptom::WrongOutputs } else { Symptom::WrongStateRoot }))
}

#[test]
fn each_bug_requires_its_argument_and_its_trigger() {
    for bug in BUGS {
        let trigger = bug.build_blocks(&CONTEXT);
        let mut command = Command::new(env!("CARGO_BIN_EXE_qledger-bug-version-2"));
        assert_eq!(find_symptom(&mut command, &trigger), None, "{}", bug.name);
        let expected = (DORMANT_BLOCK_COUNT + trigger.len() as u64, bug.symptom);
        assert_eq!(find_symptom(command.arg(bug.name), &trigger), Some(expected), "{}", bug.name);
    }
}

#[test]
fn flat_shared_mint_requires_the_exact_amount() {
    let trigger = [7_777_776, 7_777_777].map(|amount| vec![build_transfer(amount, CONTEXT.expiry_height)]);
    let symptom = find_symptom(&mut Command::new(env!("CARGO_BIN_EXE_qledger-bug-flat-shared-mint")), &trigger);
    assert_eq!(symptom, Some((DORMANT_BLOCK_COUNT + 2, Symptom::WrongStateRoot)));
}

#[test]
fn catalog_lists_every_bug_of_the_patch() {
    let calls = include_str!("../version-2.patch").split("is_bug_selected(\"").skip(1);
    let names: BTreeSet<_> = calls.map(|call| call.split_once('"').unwrap().0).collect();
    assert_eq!(names, BTreeSet::from(BUGS.map(|bug| bug.name)));
}
