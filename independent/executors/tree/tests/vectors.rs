//! Replays the conformance vectors of the specification, and tests import paths, which they do not cover.

mod common;

use common::Executor;
use serde_json::Value;
use std::path::Path;

fn decode_hex(value: &Value) -> Option<Vec<u8>> {
    value.as_str().map(|text| hex::decode(text).unwrap())
}

fn replay_vector(path: &Path, thread_count: u32) {
    let vector: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let version = vector["version"].as_u64().unwrap() as u32;
    let mut executor = Executor::start_process(version, &decode_hex(&vector["chain_id"]).unwrap(), thread_count);
    let mut reply = executor.import_checkpoint(&decode_hex(&vector["checkpoint"]).unwrap());
    assert_eq!(reply, decode_hex(&vector["state_root"]), "{path:?}: import");
    for step in vector["steps"].as_array().unwrap() {
        reply = executor.send_request(step["type"].as_u64().unwrap() as u8, &decode_hex(&step["request"]).unwrap());
        assert_eq!(reply, decode_hex(&step["reply"]), "{path:?}: {}", step["note"]);
    }
    executor.assert_exit(reply.is_some());
}

#[test]
fn replies_match_version_1_vectors() {
    replay_directory("../../../spec/vectors");
}

#[test]
fn replies_match_version_2_vectors() {
    replay_directory("../../../spec/vectors/version-2");
}

#[test]
fn replies_match_version_3_vectors() {
    replay_directory("../../../spec/vectors/version-3");
}

#[test]
fn replies_match_version_4_vectors() {
    replay_directory("../../../spec/vectors/version-4");
}

#[test]
fn replies_match_partial_state_vectors() {
    replay_directory("../../../spec/vectors/version-4-partial");
}

fn replay_directory(relative_path: &str) {
    let vector_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path);
    let mut paths: Vec<_> = vector_directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
    assert!(!paths.is_empty(), "no vectors in {vector_directory:?}");
    for path in paths {
        replay_vector(&path, 1);
        replay_vector(&path, 4);
    }
}

#[test]
fn import_failure_names_cause_for_maximum_length_path() {
    const IMPORT: u8 = 2;
    let path = "\u{10000}".repeat(1024); // 4,096 bytes, the limit of both a path and a failure message.
    let expected_cause = std::fs::metadata(&path).unwrap_err().to_string();
    let mut executor = Executor::start_process(1, &[0; 32], 1);
    assert_eq!(executor.send_request(IMPORT, path.as_bytes()), None);
    assert!(executor.failure_message.ends_with(&expected_cause), "the message omits {expected_cause:?}");
    executor.assert_exit(false);
}
