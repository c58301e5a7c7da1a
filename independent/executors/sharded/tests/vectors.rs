//! Replays the conformance vectors in `spec/vectors`.

mod support;

use std::path::Path;

use serde_json::Value;
use support::Executor;

fn decode_hex(value: &Value) -> Option<Vec<u8>> {
    value.as_str().map(|text| hex::decode(text).unwrap())
}

fn replay_vector(path: &Path, thread_count: u32) {
    let vector: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let version = vector["version"].as_u64().unwrap() as u32;
    let (chain_id, checkpoint) = (decode_hex(&vector["chain_id"]).unwrap(), decode_hex(&vector["checkpoint"]).unwrap());
    let (mut executor, mut reply) = Executor::start_with_checkpoint(version, thread_count, &chain_id, &checkpoint);
    assert_eq!(reply, decode_hex(&vector["state_root"]), "{}: import", path.display());
    for step in vector["steps"].as_array().unwrap() {
        reply = executor.send_request(step["type"].as_u64().unwrap() as u8, &decode_hex(&step["request"]).unwrap());
        assert_eq!(reply, decode_hex(&step["reply"]), "{}: {}", path.display(), step["note"]);
    }
    executor.assert_exit_code(i32::from(reply.is_none()));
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
fn replies_match_version_4_partial_vectors() {
    replay_directory("../../../spec/vectors/version-4-partial");
}

fn replay_directory(relative_path: &str) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path);
    let mut paths: Vec<_> = directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
    assert!(!paths.is_empty(), "{} has no vectors", directory.display());
    for path in paths {
        replay_vector(&path, 1);
        replay_vector(&path, 4);
    }
}
