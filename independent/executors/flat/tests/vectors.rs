//! Replays `spec/vectors` against the binary.

mod common;

use std::fs;
use std::path::Path;

use common::{Executor, FAILURE, IMPORT};
use serde_json::Value;

fn decode_hex(value: &Value) -> Option<Vec<u8>> {
    value.as_str().map(|text| hex::decode(text).unwrap())
}

fn replay_vector(path: &Path, version: u32) {
    let vector: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    assert_eq!(vector["version"], version);
    let checkpoint = tempfile::NamedTempFile::new().unwrap();
    fs::write(&checkpoint, decode_hex(&vector["checkpoint"]).unwrap()).unwrap();

    let mut steps = vec![(IMPORT, checkpoint.path().to_str().unwrap().into(), decode_hex(&vector["state_root"]))];
    steps.extend(vector["steps"].as_array().unwrap().iter().map(|step| {
        (step["type"].as_u64().unwrap() as u8, decode_hex(&step["request"]).unwrap(), decode_hex(&step["reply"]))
    }));

    let mut executor = Executor::spawn_process(version, 4, &decode_hex(&vector["chain_id"]).unwrap());
    let expects_success = steps.iter().all(|(_, _, reply)| reply.is_some());
    for (step_index, (request_type, request, expected_reply)) in steps.into_iter().enumerate() {
        let (reply_type, reply) = executor.send_request(request_type, &request);
        match expected_reply {
            Some(expected) => assert_eq!((reply_type, reply), (request_type, expected), "{path:?} step {step_index}"),
            None => assert_eq!(reply_type, FAILURE, "{path:?} step {step_index}"),
        }
    }
    assert_eq!(executor.wait_for_exit().success(), expects_success, "{path:?}");
}

fn replay_directory(relative_path: &str, version: u32) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path);
    let paths: Vec<_> = fs::read_dir(&directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "json"))
        .collect();
    assert!(!paths.is_empty(), "no vectors in {directory:?}");
    paths.iter().for_each(|path| replay_vector(path, version));
}

#[test]
fn replays_version_1_vectors() {
    replay_directory("../../../spec/vectors", 1);
}

#[test]
fn replays_version_2_vectors() {
    replay_directory("../../../spec/vectors/version-2", 2);
}

#[test]
fn replays_version_3_vectors() {
    replay_directory("../../../spec/vectors/version-3", 3);
}

#[test]
fn replays_version_4_vectors() {
    replay_directory("../../../spec/vectors/version-4", 4);
}

#[test]
fn replays_partial_vectors() {
    replay_directory("../../../spec/vectors/version-4-partial", 4);
}
