//! Under rule version 4, each seeded bug of `flat` agrees with the unpatched executor until its trigger.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use qledger_bugs::version_4::{Trigger, TriggerContext};
use qledger_bugs::{Symptom, version_2, version_4};
use qledger_types::{NO_ACCOUNT, TransactionBody};
use zerocopy::IntoBytes;

const ACCOUNT_COUNT: u32 = 101;
const BALANCE: u64 = 1_000_000;
const START_MS: u64 = 1_800_000_000_000;
const BLOCK_INTERVAL_MS: u64 = 1000;
const LIFETIME_MS: u32 = 8000;
const MAX_FLOOR_STEP_MS: u32 = 2000;
const WINDOW_LIMIT: u64 = 100;
const DORMANT_BLOCK_COUNT: u64 = 20;
/// Ends the run of an executor that hangs.
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// The key of every account. It is usable (V18), so that a trigger can open an account with it.
const KEY: [u8; 32] = zerocopy::transmute!([4u64.to_le_bytes(), [0; 8], [0; 8], [0; 8]]);
const CONTEXT: TriggerContext = TriggerContext {
    first_account: ACCOUNT_COUNT - qledger_bugs::RESERVED_ACCOUNT_COUNT,
    get_key: |_| zerocopy::transmute!(KEY),
    created_ms: START_MS + DORMANT_BLOCK_COUNT * BLOCK_INTERVAL_MS,
    hold_expires_ms: START_MS + (DORMANT_BLOCK_COUNT + 1) * BLOCK_INTERVAL_MS,
};

type Body = [u8; 112];

/// A chain's requests after the import.
#[derive(Default)]
struct Chain {
    height: u64,
    delay_ms: u64,
    reference_count: u128,
    is_perimeter_closed: bool,
    requests: Vec<u8>,
}

fn encode_frame(frame_type: u8, parts: &[&[u8]]) -> Vec<u8> {
    let payload = parts.concat();
    [&[frame_type][..], &(payload.len() as u64).to_le_bytes(), &payload].concat()
}

impl Chain {
    /// Has one transfer in each second, and a floor that already follows the time.
    fn new_dormant() -> Self {
        let mut chain = Self::default();
        (0..DORMANT_BLOCK_COUNT).for_each(|_| chain.append_transfers(1));
        chain
    }

    fn get_next_time_ms(&self) -> u64 {
        START_MS + (self.height + 1) * BLOCK_INTERVAL_MS + self.delay_ms
    }

    /// Makes `body` an order of version 4 with a new reference.
    fn convert_body(&mut self, mut body: Body) -> Body {
        self.reference_count += 1;
        body[0] = 4;
        body[16..24].copy_from_slice(&self.get_next_time_ms().to_le_bytes());
        body[32..48].copy_from_slice(&self.reference_count.to_le_bytes());
        body
    }

    fn build_transfer(&mut self) -> Body {
        let mut body = [0; 112];
        (body[1], body[8], body[80]) = (1, 1, 1);
        body[48..80].copy_from_slice(&KEY);
        self.convert_body(body)
    }

    fn append_transfers(&mut self, transfer_count: u64) {
        let bodies: Vec<_> = (0..transfer_count).map(|_| self.build_transfer()).collect();
        self.append_block(bodies.as_bytes());
    }

    fn append_block(&mut self, bodies: &[u8]) {
        self.append_request(
            11,
            &[[LIFETIME_MS, MAX_FLOOR_STEP_MS].as_bytes(), WINDOW_LIMIT.as_bytes()].concat(),
            bodies,
        );
    }

    fn append_request(&mut self, request_type: u8, window_settings: &[u8], bodies: &[u8]) {
        let header = [self.height + 1, self.get_next_time_ms()].map(u64::to_le_bytes);
        let body_count = ((bodies.len() / size_of::<Body>()) as u32).to_le_bytes();
        let (member, issuer) = (CONTEXT.first_account, CONTEXT.first_account + 1);
        let words = match request_type {
            11 => vec![1, self.is_perimeter_closed.into(), 2, 2, issuer, issuer + 2, member, 1, NO_ACCOUNT, 1],
            _ => vec![1, issuer, 1, member, 1],
        };
        let settings = Vec::from_iter(words.into_iter().map(u32::to_le_bytes));
        let parts = [header.as_bytes(), &[1], &body_count, window_settings, settings.as_bytes(), bodies];
        self.requests.extend([encode_frame(request_type, &parts), encode_frame(5, &[])].concat());
        self.height += 1;
    }

    fn append_blocks(mut self, blocks: Vec<Vec<TransactionBody>>) -> Self {
        blocks.iter().for_each(|bodies| self.append_block(bodies.as_bytes()));
        self
    }

    /// Returns the reply to the import and to each block, until the executor fails, exits or hangs.
    fn collect_replies(&self, binary_name: &str, argument: &str) -> Vec<Vec<u8>> {
        let accounts = [&KEY[..], &BALANCE.to_le_bytes(), &[0; 8]].concat().repeat(ACCOUNT_COUNT as usize);
        let file = tempfile::NamedTempFile::new().unwrap();
        let checkpoint = [&b"QLEDGERC\x01"[..], &[0; 15], &ACCOUNT_COUNT.to_le_bytes(), &[0; 4068], &accounts];
        std::fs::write(&file, checkpoint.concat()).unwrap();
        let hello = encode_frame(1, &[[4, 1].map(u32::to_le_bytes).as_bytes(), &[0; 32]]);
        let requests =
            [&hello[..], &encode_frame(2, &[file.path().to_str().unwrap().as_bytes()]), &self.requests].concat();

        let mut command = Command::new(Path::new(env!("CARGO_BIN_EXE_qledger-bug-none")).with_file_name(binary_name));
        let mut child = command.arg(argument).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut input, mut output) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || input.write_all(&requests));
        std::thread::spawn(move || {
            let mut header = [0; 9];
            while output.read_exact(&mut header).is_ok() {
                let [frame_type, length @ ..] = header;
                let mut payload = vec![0; u64::from_le_bytes(length) as usize];
                output.read_exact(&mut payload).unwrap();
                if matches!(frame_type, 2 | 9 | 11) {
                    sender.send(payload).unwrap();
                }
            }
        });
        let replies = std::iter::from_fn(|| receiver.recv_timeout(REPLY_TIMEOUT).ok()).collect();
        child.kill().unwrap();
        child.wait().unwrap();
        replies
    }

    /// Returns the first height at which the executor differs from the unpatched one, and how.
    fn find_divergence(&self, binary_name: &str, argument: &str) -> Option<(u64, Symptom)> {
        let (expected_replies, replies) =
            (self.collect_replies("qledger-bug-none", ""), self.collect_replies(binary_name, argument));
        assert_eq!(expected_replies.len() as u64, self.height + 1);
        (0..).zip(expected_replies).find_map(|(height, expected)| match replies.get(height as usize) {
            Some(actual) if *actual == expected => None,
            Some(actual) if actual[..32] != expected[..32] => Some((height, Symptom::WrongStateRoot)),
            Some(actual) if actual[..96] != expected[..96] => Some((height, Symptom::WrongOutputs)),
            _ => Some((height, Symptom::NoResult)),
        })
    }

    fn check_selected_bug(&self, binary_name: &str, bug_name: &str, symptom: Symptom) {
        assert_eq!(self.find_divergence(binary_name, ""), None, "{bug_name}");
        assert_eq!(self.find_divergence(binary_name, bug_name), Some((self.height, symptom)), "{bug_name}");
    }
}

#[test]
fn each_version_4_bug_requires_its_argument_and_its_trigger() {
    for bug in version_4::BUGS {
        let is_perimeter_closed = matches!(bug.trigger, Trigger::ClosedPerimeter);
        let mut chain = Chain { is_perimeter_closed, ..Chain::new_dormant() }.append_blocks(bug.build_blocks(&CONTEXT));
        match bug.trigger {
            Trigger::Bodies(_) | Trigger::ClosedPerimeter => {}
            Trigger::FloorLag => {
                chain.delay_ms = MAX_FLOOR_STEP_MS.into();
                chain.append_transfers(0);
            }
            Trigger::FullWindow => chain.append_transfers(WINDOW_LIMIT),
            Trigger::SealedBucket => {
                chain.append_transfers(20);
                (0..=u64::from(LIFETIME_MS) / BLOCK_INTERVAL_MS).for_each(|_| chain.append_transfers(0));
            }
            Trigger::Upgrade => {
                chain = Chain::default();
                // A unique transfer of version 2, with a lifetime and an expiry height of 1.
                let mut body = chain.build_transfer();
                (body[0], body[2]) = (2, 1);
                body[16..24].copy_from_slice(&1u64.to_le_bytes());
                chain.append_request(9, &8u32.to_le_bytes(), &body);
                chain.append_transfers(0);
            }
        }
        chain.check_selected_bug(version_4::BINARY_NAME, bug.name, bug.symptom);
    }
}

#[test]
fn each_version_2_bug_shows_under_version_4() {
    for bug in version_2::BUGS {
        let chain = Chain::new_dormant().append_blocks(bug.build_version_4_blocks(&CONTEXT));
        chain.check_selected_bug(version_2::BINARY_NAME, bug.name, bug.symptom);
    }
}

#[test]
fn each_patch_of_flat_shows_under_version_4() {
    let context =
        qledger_bugs::TriggerContext { account_count: ACCOUNT_COUNT, balance: BALANCE, get_key: CONTEXT.get_key };
    for bug in qledger_bugs::BUGS.into_iter().filter(|bug| bug.implementation == "flat") {
        let mut chain = Chain::new_dormant();
        for bodies in bug.trigger.build_blocks(&context) {
            let bodies: Vec<_> =
                bodies.into_iter().map(|body| chain.convert_body(zerocopy::transmute!(body))).collect();
            chain.append_block(bodies.as_bytes());
        }
        let expected_height = match bug.trigger {
            qledger_bugs::Trigger::Import => 0,
            qledger_bugs::Trigger::Height(height) => height,
            _ => chain.height,
        };
        assert_eq!(
            chain.find_divergence(&bug.get_binary_name(), ""),
            Some((expected_height, bug.symptom)),
            "{}",
            bug.name
        );
    }
}

#[test]
fn catalog_lists_every_bug_of_the_patch() {
    let calls = include_str!("../version-4.patch").split("is_bug_selected(\"").skip(1);
    let names: BTreeSet<_> = calls.map(|call| call.split_once('"').unwrap().0).collect();
    assert_eq!(names, BTreeSet::from(version_4::BUGS.map(|bug| bug.name)));
}
