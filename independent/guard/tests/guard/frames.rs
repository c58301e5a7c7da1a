//! The framing, and the process with its descriptors.

use std::io::Write;
use std::process::{Command, Stdio};

use qledger_guard::codec::{Codec, Reader};
use qledger_guard::formats::*;
use qledger_guard::session::Session;
use qledger_guard::session::frame_type::*;
use qledger_guard::signing::{Limits, Request, Status};
use tempfile::NamedTempFile;

use crate::fixture::*;

/// Returns each reply's type and payload.
fn split_frames(bytes: &[u8]) -> Vec<(u8, Vec<u8>)> {
    let mut reader = Reader::new(bytes);
    let mut frames = Vec::new();
    while !reader.is_empty() {
        let (frame_type, length): (u8, u64) = reader.read().unwrap();
        frames.push((frame_type, reader.read_bytes(length as usize).unwrap().to_vec()));
    }
    frames
}

fn run_process(record: &NamedTempFile, frames: &[Vec<u8>]) -> Vec<(u8, Vec<u8>)> {
    let mut command = Command::new("sh");
    command.args(["-c", r#"exec "$0" 3<>"$1""#, env!("CARGO_BIN_EXE_qledger-guard")]).arg(record.path());
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(&frames.concat()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success());
    split_frames(&output.stdout)
}

#[test]
fn next_process_reads_the_record_from_descriptor_3() {
    let (chain, record) = (Chain::new(4), NamedTempFile::new().unwrap());
    let start = encode_frame(START_SIGNING, &encode_signing_start(&chain.genesis, 1));
    let limits = Limits { used_slot: Slot { height: 1, round: 6 }, ..Limits::default() };
    let certificate = chain.build_certificate(&chain.build_empty_block(0), 0, Phase::Prevote, 0..1);
    let frames = [
        start.clone(),
        encode_frame(PREPARE, &certificate.to_bytes()),
        encode_frame(MERGE, &([0; 32], limits).to_bytes()),
        encode_frame(REQUEST, &Request::GetStatus.to_bytes()),
    ];
    let reply_types: Vec<_> = run_process(&record, &frames).into_iter().map(|(frame_type, _)| frame_type).collect();
    assert_eq!(reply_types, [START_SIGNING, MERGE, REQUEST]);

    let status = Status::from_bytes(&run_process(&record, &[start])[0].1).unwrap();
    assert_eq!((status.first_open_round, status.is_complete), (7, false));
}

#[test]
fn protocol_violation_is_a_failure_that_names_its_cause() {
    let start_payload = ((1u32, 1u32), build_genesis(4)).to_bytes();
    let start = encode_frame(START_BLOCKS, &start_payload);
    let cases = [
        (encode_frame(CHECK_VOTE, &[]), "unexpected frame type 7"),
        ([start.clone(), start.clone()].concat(), "unexpected frame type 2"),
        ([start.clone(), encode_frame(REQUEST, &[11])].concat(), "unexpected frame type 3"),
        ([start.clone(), (CHECK_BLOCK, u64::MAX).to_bytes()].concat(), "bytes, above"),
        (encode_frame(START_BLOCKS, &(2u32, 1u32).to_bytes()), "version 2"),
        (encode_frame(START_BLOCKS, &(1u32, 0u32).to_bytes()), "thread_count 0"),
        (encode_frame(START_BLOCKS, &[start_payload, vec![0]].concat()), "trailing"),
        (start[..5].to_vec(), "inside a frame"),
        (start[..50].to_vec(), "inside a frame"),
    ];
    for (input, expected) in cases {
        let mut output = Vec::new();
        assert!(Session::new(|| Ok(tempfile::tempfile()?)).serve_frames(input.as_slice(), &mut output).is_err());
        let (frame_type, message) = split_frames(&output).pop().unwrap();
        let message = String::from_utf8(message).unwrap();
        assert!(frame_type == FAILURE && message.contains(expected), "{message}");
    }
}
