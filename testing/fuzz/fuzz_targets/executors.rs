//! Runs one conversation through all four executors, in this process for coverage feedback, and compares the replies.
#![no_main]

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::process::ExitCode;

use arbitrary::Arbitrary;
use qledger_fuzz::mutation::{Mutation, apply_mutations};
use qledger_state::testing::{ModelState, build_receipt};
use qledger_types::{Account, AccountChange, Action, PublicKey, Reference, TransactionBody, encode};
use zerocopy::IntoBytes;

const FAILURE_TYPE: u8 = 255;
const MAX_STEP_COUNT: usize = 16;
type EntryPoint = fn() -> ExitCode;
const EXECUTORS: [(&str, EntryPoint); 4] = [
    ("flat", qledger_executor_flat::run),
    ("sharded", qledger_executor_sharded::run),
    ("paged", qledger_executor_paged::run),
    ("tree", qledger_executor_tree::run),
];

#[derive(Debug, Arbitrary)]
struct Input {
    thread_count: u8,
    account_count: u16,
    balances: [i8; 4],
    checkpoint_mutation: (u8, Mutation),
    steps: Vec<(Step, u8, Mutation)>,
}

#[derive(Debug, Arbitrary)]
enum Step {
    Execute { is_committed: bool, repeat_count: u8, bodies: Vec<Body> },
    Apply { height_step: u16, changes: Vec<(i8, i8)>, ids: Vec<(u16, u8)> },
}

/// Small signed numbers wrap to both ends of their range.
#[derive(Debug, Arbitrary)]
struct Body {
    kind: u8,
    from: i8,
    to: i8,
    amount: i8,
    lifetime: i8,
    deadline_ms: u8,
}

fn build_account(balance: i8) -> Account {
    Account::new(PublicKey::ZERO, balance as u64)
}

/// Negative selectors count from just beyond the initial accounts.
fn select_account(selector: i8, account_count: u32) -> u32 {
    if selector < 0 { (account_count + 4).wrapping_add_signed(selector.into()) } else { selector as u32 }
}

fn build_body(body: &Body, height: u64, account_count: u32, repetition: u8) -> TransactionBody {
    let (amount, key) = (body.amount as u64, PublicKey([body.kind >> 7; 32]));
    let action = match body.kind % 8 {
        0 => Action::RotateKey { key },
        1 | 2 => Action::OpenAccount { key, amount },
        _ => Action::Transfer { to: select_account(body.to, account_count), amount },
    };
    let lifetime = if body.lifetime < 0 { 1027 + i64::from(body.lifetime) } else { i64::from(body.lifetime) - 1 };
    let (from, signer) =
        (select_account(body.from, account_count), PublicKey([u8::from(body.kind & 0x70 == 0x70); 32]));
    let built =
        TransactionBody::new(from, signer, action, Reference([repetition; 16]), height.wrapping_add_signed(lifetime));
    TransactionBody { deadline_ms: u64::from(body.deadline_ms).into(), ..built }
}

/// Mutates one payload in eight, because the first failure ends a conversation.
fn mutate_rarely(payload: Vec<u8>, selector: u8, mutation: &Mutation) -> Vec<u8> {
    if selector % 8 == 7 { apply_mutations(&payload, std::slice::from_ref(mutation)) } else { payload }
}

fn build_frames(input: &Input, account_count: u32) -> Vec<(u8, Vec<u8>)> {
    let (mut frames, mut height) = (Vec::new(), 0u64);
    for (step, selector, mutation) in input.steps.iter().take(MAX_STEP_COUNT) {
        match step {
            Step::Execute { is_committed, repeat_count, bodies } => {
                let build_bodies =
                    |repetition| bodies.iter().map(move |body| build_body(body, height + 1, account_count, repetition));
                let bodies = Vec::from_iter((0..=repeat_count.saturating_sub(192)).flat_map(build_bodies));
                let payload =
                    [&encode(&(height + 1, height + 1, true, bodies.len() as u32)), bodies.as_bytes()].concat();
                frames.push((4, mutate_rarely(payload, *selector, mutation)));
                frames.push((if *is_committed { 5 } else { 6 }, Vec::new()));
                height += u64::from(*is_committed);
            }
            Step::Apply { height_step, changes, ids } => {
                height += u64::from(height_step % 1100) + 1;
                let mut changes = Vec::from_iter(changes.iter().map(|(selector, balance)| AccountChange {
                    id: select_account(*selector, account_count).into(),
                    account: build_account(*balance),
                }));
                changes.sort_by_key(|change| change.id.get());
                changes.dedup_by_key(|change| change.id.get());
                let build_id = |(lifetime, seed): &(u16, u8)| {
                    build_receipt(height + u64::from(lifetime % 1026), (*seed).into()).id
                };
                let ids = Vec::from_iter(ids.iter().map(build_id));
                let header = encode(&(height, changes.len() as u32, ids.len() as u32));
                frames.push((
                    3,
                    mutate_rarely([&header, changes.as_bytes(), ids.as_bytes()].concat(), *selector, mutation),
                ));
            }
        }
    }
    frames
}

/// Drops the name in the hello reply and the text of a failure, which differ by design.
fn split_replies(mut bytes: &[u8]) -> Vec<(u8, Vec<u8>)> {
    let mut replies = Vec::new();
    while let Some(([kind, length @ ..], rest)) = bytes.split_first_chunk::<9>() {
        let (payload, rest) = rest.split_at(u64::from_le_bytes(*length) as usize);
        replies.push((*kind, if matches!(*kind, 1 | FAILURE_TYPE) { Vec::new() } else { payload.to_vec() }));
        bytes = rest;
    }
    replies
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let directory = tempfile::tempdir().unwrap();
    let [checkpoint_path, request_path, reply_path] =
        ["state", "requests", "replies"].map(|name| directory.path().join(name));
    let account_count = u32::from(input.account_count % 1100) + 1;
    let accounts = input.balances.into_iter().cycle().take(account_count as usize).map(build_account).collect();
    let (selector, mutation) = &input.checkpoint_mutation;
    fs::write(&checkpoint_path, mutate_rarely(ModelState::new(accounts).encode_checkpoint(), *selector, mutation))
        .unwrap();

    let hello = encode(&(1u32, u32::from(input.thread_count % 3) + 1, [0u8; 32]));
    let mut frames = vec![(1, hello), (2, checkpoint_path.as_os_str().as_bytes().to_vec())];
    frames.extend(build_frames(&input, account_count));
    let encode_frame =
        |(kind, payload): &(u8, Vec<u8>)| [&encode(&(kind, payload.len() as u64)), &payload[..]].concat();
    fs::write(&request_path, Vec::from_iter(frames.iter().flat_map(encode_frame))).unwrap();

    let transcripts = EXECUTORS.map(|(name, run_executor)| {
        rustix::stdio::dup2_stdin(File::open(&request_path).unwrap()).unwrap();
        rustix::stdio::dup2_stdout(File::create(&reply_path).unwrap()).unwrap();
        let is_success = run_executor() == ExitCode::SUCCESS;
        let replies = split_replies(&fs::read(&reply_path).unwrap());
        let is_complete =
            if is_success { replies.len() == frames.len() } else { replies[replies.len() - 1].0 == FAILURE_TYPE };
        assert!(is_complete && replies[0].0 == 1, "{name} replied to {} of {} requests", replies.len(), frames.len());
        (name, replies)
    });
    for [(left_name, left), (right_name, right)] in transcripts.array_windows() {
        let index = left.iter().zip(right).position(|(left, right)| left != right);
        assert!(left == right, "{left_name} and {right_name} differ in reply {index:?}");
    }
});
