//! The recorded conversations of spec/guard-vectors, as they are and with mutated requests.

use std::fs;

use qledger_guard::blocks::BlockGuard;
use qledger_guard::codec::{Codec, Reader};
use qledger_guard::crypto::{hash_value, tag};
use qledger_guard::formats::{Genesis, Header, Membership, Progress};
use qledger_guard::session::Session;
use qledger_guard::session::frame_type::*;
use qledger_guard::signing::{Limits, Request, SigningGuard, Status};
use qledger_guard::verdict::Check;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const MUTATIONS_PER_REQUEST: usize = 20;

struct Step {
    name: String,
    frame_type: u8,
    request: Vec<u8>,
    reply: Option<Vec<u8>>,
}

fn load_conversations(prefix: &str) -> Vec<Vec<Step>> {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../spec/guard-vectors");
    let mut names: Vec<_> =
        fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.retain(|name| name.starts_with(prefix) && name.ends_with(".json"));
    names.sort();
    assert!(!names.is_empty(), "no vector starts with {prefix:?}");
    let load_steps = |name: &String| {
        let steps: Vec<serde_json::Value> =
            serde_json::from_slice(&fs::read(format!("{directory}/{name}")).unwrap()).unwrap();
        let parse_step = |(index, step): (usize, &serde_json::Value)| Step {
            name: format!("{name}, step {index}: {}", step["note"]),
            frame_type: step["type"].as_u64().unwrap() as u8,
            request: hex::decode(step["request"].as_str().unwrap()).unwrap(),
            reply: step["reply"].as_str().map(|reply| hex::decode(reply).unwrap()),
        };
        steps.iter().enumerate().map(parse_step).collect()
    };
    names.iter().map(load_steps).collect()
}

/// Removes a refusal's check and reason, which the vectors do not record.
fn remove_reason(frame_type: u8, reply: &[u8]) -> Vec<u8> {
    let mut reader = Reader::new(reply);
    let status = reader.read_if::<Status>(matches!(frame_type, START_SIGNING | REQUEST | MERGE)).unwrap();
    if !reader.skip_prefix(&[3]) {
        return reply.to_vec();
    }
    let (_, reason) = reader.read_with_bytes::<(Check, String)>().unwrap();
    let reason_offset = status.map_or(0, |status| status.to_bytes().len()) + 1;
    [&reply[..reason_offset], &reply[reason_offset + reason.len()..]].concat()
}

#[test]
fn replies_equal_the_recorded_ones() {
    for steps in load_conversations("") {
        let record = tempfile::tempfile().unwrap();
        let open_record = || Ok(record.try_clone()?);
        let mut session = Session::new(open_record);
        for Step { name, frame_type, request, reply: expected } in steps {
            if matches!(frame_type, START_SIGNING | START_BLOCKS) {
                session = Session::new(open_record);
            }
            let reply = session.handle_frame(frame_type, &request).unwrap_or_else(|error| panic!("{name}: {error}"));
            let (reply, expected) = (reply.unwrap_or_default(), expected.unwrap_or_default());
            let actual = remove_reason(frame_type, &reply);
            assert_eq!(hex::encode(actual), hex::encode(expected), "{name}: {}", String::from_utf8_lossy(&reply));
        }
    }
}

/// Flips a bit, writes an extreme integer, or removes a range.
fn mutate_bytes(bytes: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut mutated = bytes.to_vec();
    let start = random.random_range(0..bytes.len());
    let range = start..bytes.len().min(start + random.random_range(1..=8));
    match random.random_range(0..5) {
        0 => mutated[range].fill(0),
        1 => mutated[range].fill(0xFF),
        2 => drop(mutated.drain(range)),
        _ => mutated[start] ^= 1 << random.random_range(0..8),
    }
    mutated
}

/// Makes the parent commit to the payload's registry, so that a mutated one reaches the derivation.
fn recommit_parent(mut payload: Vec<u8>) -> Vec<u8> {
    if let Ok((Some(mut parent), (membership, progress))) =
        Reader::new(&payload).read::<(Option<Header>, (Membership, Progress))>()
    {
        parent.next_membership_hash = hash_value(tag::MEMBERSHIP, &membership);
        parent.next_progress_hash = hash_value(tag::PROGRESS, &progress);
        let bytes = Some(parent).to_bytes();
        payload[..bytes.len()].copy_from_slice(&bytes);
    }
    payload
}

#[test]
fn mutated_block_frames_cause_no_panic() {
    let mut random = StdRng::seed_from_u64(1);
    let mut refusal_count = 0;
    for steps in load_conversations("blocks") {
        let (_, genesis) = <(u64, Genesis)>::from_bytes(&steps[0].request).unwrap();
        let mut guard = BlockGuard::new(&genesis, 1);
        for step in steps.iter().filter(|step| step.frame_type != START_BLOCKS) {
            let mutations = (0..MUTATIONS_PER_REQUEST).map(|_| mutate_bytes(&step.request, &mut random));
            for payload in mutations.chain([step.request.clone()]) {
                let verdict = match step.frame_type {
                    CHECK_BLOCK => guard.check_block(&recommit_parent(payload)),
                    _ => <(_, Vec<_>)>::from_bytes(&payload)
                        .map(|(vote, attestations)| guard.check_vote(&vote, &attestations)),
                };
                refusal_count += usize::from(matches!(verdict, Ok(Err(_))));
            }
        }
    }
    assert!(refusal_count > 100, "only {refusal_count} mutations reached a check");
}

/// It bypasses the session, which would sync the record after most mutations.
#[test]
fn mutated_signing_frames_cause_no_panic() {
    let mut random = StdRng::seed_from_u64(2);
    let mut refusal_count = 0;
    for steps in load_conversations("signing") {
        let (_, (key, genesis)) = <(u64, (_, Genesis))>::from_bytes(&steps[0].request).unwrap();
        let mut guard = SigningGuard::new(&genesis, key, 1, None);
        for step in steps.iter().filter(|step| step.frame_type != START_SIGNING) {
            let mutations = (0..MUTATIONS_PER_REQUEST).map(|_| mutate_bytes(&step.request, &mut random));
            for payload in mutations.chain([step.request.clone()]) {
                let is_refused = match step.frame_type {
                    REQUEST => Request::from_bytes(&payload).map(|request| guard.handle_request(request).is_err()),
                    MERGE => <(_, Limits)>::from_bytes(&payload)
                        .map(|(seed, limits)| guard.merge_limits(seed, limits).is_err()),
                    _ => Codec::from_bytes(&payload)
                        .map(|certificate| guard.prepare_certificate(&certificate))
                        .map(|()| false),
                };
                refusal_count += usize::from(is_refused == Ok(true));
                guard.get_status();
            }
        }
    }
    assert!(refusal_count > 100, "only {refusal_count} mutations reached a check");
}
