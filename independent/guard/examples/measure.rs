//! Measures a guard process through its pipes, with 320 validators and 4 threads.
//! Usage: measure GUARD_PROGRAM RECORD_DIRECTORY

#[allow(dead_code)]
#[path = "../tests/guard/fixture.rs"]
mod fixture;

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use fixture::*;
use qledger_guard::codec::{Codec, Reader};
use qledger_guard::formats::*;
use qledger_guard::session::frame_type::*;
use qledger_guard::signing::{Limits, RecoveryProof, Request, Status};

const VALIDATOR_COUNT: u16 = 320;
const THREAD_COUNT: u32 = 4;
const SAMPLE_COUNT: usize = 41;

struct Guard {
    child: Child,
    samples: BTreeMap<String, Vec<Duration>>,
}

impl Guard {
    fn start_process(program: &str, record_path: &Path) -> Self {
        let mut command = Command::new("sh");
        command.args(["-c", r#"exec "$0" 3<>"$1""#, program]).arg(record_path);
        Guard { child: command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap(), samples: BTreeMap::new() }
    }

    fn exchange_frame(&mut self, frame: &[u8]) -> Vec<u8> {
        self.child.stdin.as_mut().unwrap().write_all(frame).unwrap();
        let (stdout, mut header) = (self.child.stdout.as_mut().unwrap(), [0; 9]);
        stdout.read_exact(&mut header).unwrap();
        let mut reply = vec![0; <(u8, u64)>::from_bytes(&header).unwrap().1 as usize];
        stdout.read_exact(&mut reply).unwrap();
        reply
    }

    /// Times a frame, which must be approved.
    fn time_frame(&mut self, name: &str, frame_type: u8, payload: &[u8]) {
        let (frame, start) = (encode_frame(frame_type, payload), Instant::now());
        let reply = self.exchange_frame(&frame);
        self.samples.entry(name.into()).or_default().push(start.elapsed());
        let mut reader = Reader::new(&reply);
        reader.read_if::<Status>(frame_type == REQUEST).unwrap();
        assert_eq!(reader.read::<u8>(), Ok(0), "{name}: {}", String::from_utf8_lossy(&reply));
    }

    fn print_results(mut self) {
        for (name, samples) in &mut self.samples {
            samples.sort();
            println!("{name:<45} min {:>10.3?}  median {:>10.3?}", samples[0], samples[samples.len() / 2]);
        }
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap();
        println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap());
        self.child.wait().unwrap();
    }
}

fn measure_signing(mut guard: Guard, mut chain: Chain) {
    guard.exchange_frame(&encode_frame(START_SIGNING, &encode_signing_start(&chain.genesis, THREAD_COUNT)));
    let limits = Limits { is_complete: true, ..Limits::default() };
    let reply = guard.exchange_frame(&encode_frame(MERGE, &([0; 32], limits).to_bytes()));
    let statements = chain.build_statements(Reader::new(&reply).read::<Status>().unwrap().nonce, 1..VALIDATOR_COUNT);
    guard.time_frame(
        "recover",
        REQUEST,
        &Request::Recover(RecoveryProof { statements, valid: None, permit: None }).to_bytes(),
    );
    for index in 0..=SAMPLE_COUNT {
        let (block, next) = chain.derive_block(Body::default(), 0).unwrap();
        // The recovery has closed the first rounds of height 1.
        if index > 0 {
            let build_vote = |phase| chain.build_vote(0, 0, phase, Choice::Value(next.head.value));
            guard.time_frame(
                "prevote, with its sync",
                REQUEST,
                &Request::SignPrevote(build_vote(Phase::Prevote), None).to_bytes(),
            );
            let valid = chain.build_valid_block(&block, 0, 1..VALIDATOR_COUNT);
            let precommit = Request::SignPrecommit(build_vote(Phase::Precommit), Some(valid)).to_bytes();
            guard.time_frame("precommit, 319 new signatures, with its sync", REQUEST, &precommit);
            guard.time_frame("precommit, repeated", REQUEST, &precommit);
        }
        let certificate = chain.build_certificate(&block, 0, Phase::Precommit, 1..VALIDATOR_COUNT);
        let request = Request::EnterHeight(CertifiedHeader { header: block.header, certificate }, None);
        guard.time_frame("enter height, 319 new signatures", REQUEST, &request.to_bytes());
        guard.time_frame("get status", REQUEST, &Request::GetStatus.to_bytes());
        chain = next;
    }
    guard.print_results();
}

fn measure_blocks(mut guard: Guard, chain: Chain) {
    guard.exchange_frame(&encode_frame(START_BLOCKS, &((1u32, THREAD_COUNT), chain.genesis.clone()).to_bytes()));
    for (lane_count, row_count) in [(0, 0), (320, 1), (40, 500), (45, 2000), (60, 4096)] {
        let (body, batches) = chain.build_batches(lane_count, row_count);
        let name = format!("check block, {:>6} transactions", u32::from(lane_count) * row_count);
        let payload = chain.encode_block_check(&chain.derive_block(body, 0).unwrap().0, &batches);
        (0..SAMPLE_COUNT).for_each(|_| guard.time_frame(&name, CHECK_BLOCK, &payload));
    }
    let (body, batches) = chain.build_batches_from_rows(vec![build_bulk(1, 4096); 60]);
    let payload = chain.encode_block_check(&chain.derive_block(body, 0).unwrap().0, &batches);
    (0..SAMPLE_COUNT)
        .for_each(|_| guard.time_frame("check block, 245760 transactions in bulks", CHECK_BLOCK, &payload));
    guard.print_results();
}

fn main() {
    let [_, program, record_directory] = &std::env::args().collect::<Vec<_>>()[..] else {
        panic!("usage: measure GUARD_PROGRAM RECORD_DIRECTORY")
    };
    let record = tempfile::NamedTempFile::new_in(record_directory).unwrap();
    measure_signing(Guard::start_process(program, record.path()), Chain::new(VALIDATOR_COUNT));
    measure_blocks(Guard::start_process(program, record.path()), Chain::new(VALIDATOR_COUNT));
}
