//! Several requests in one exchange, so that the round trip limits neither a backfill nor a state sync (Y14).

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qledger_types::{PublicKey, encode};
use tokio::time::Instant;

use crate::protocol::{Failure, Request, SYNC_VERSION, Status, decode_payload, encode_response, open_response};
use crate::transport::{HISTORY_TIMEOUT_MS, Transport, exchange_bytes};

/// In the position of the variant of a [`Request`].
const LIST_VARIANT: u8 = u8::MAX;
pub(crate) const MAX_LIST_REQUESTS: usize = 256;
/// Holds `MAX_LIST_REQUESTS` requests for batches.
const MAX_LIST_REQUEST_BYTES: usize = 16 << 10;
/// No response is added beyond this. One has little over 4 MiB, so the list stays within `MAX_RESPONSE_BYTES`.
const FULL_LIST_BYTES: usize = 3 << 19;
/// No response is added after this time, so that a slow disk does not hold a sync thread.
const LIST_READ_TIMEOUT: Duration = Duration::from_millis(100);
const FIRST_LIST_LENGTH: usize = 64;
const TARGET_LIST_MS: usize = HISTORY_TIMEOUT_MS as usize / 4;

fn decode_list(bytes: &[u8]) -> Option<Vec<Request>> {
    let body = bytes.strip_prefix(&*encode(&(SYNC_VERSION, LIST_VARIANT)))?;
    let requests: Vec<Request> = borsh::from_slice(body.get(..MAX_LIST_REQUEST_BYTES).unwrap_or(body)).ok()?;
    let is_allowed =
        |request: &Request| matches!(request, Request::Block { .. } | Request::Batches { .. } | Request::Chunk { .. });
    ((1..=MAX_LIST_REQUESTS).contains(&requests.len()) && requests.iter().all(is_allowed)).then_some(requests)
}

/// Answers a list through `serve_request`, which also gets any other `bytes`. Returns `None` if that does.
pub fn serve_requests(bytes: &[u8], mut serve_request: impl FnMut(&[u8]) -> Option<Vec<u8>>) -> Option<Vec<u8>> {
    let Some(requests) = decode_list(bytes) else { return serve_request(bytes) };
    let (mut responses, mut byte_count, start_time) = (Vec::new(), 0, Instant::now());
    for request in requests {
        let response = serve_request(&request.encode_bytes())?;
        byte_count += response.len();
        responses.push(response);
        if byte_count >= FULL_LIST_BYTES || start_time.elapsed() >= LIST_READ_TIMEOUT {
            break;
        }
    }
    Some(encode_response(Status::Found, &encode(&responses)))
}

/// Keeps a task's lists short enough for its link, because a timeout discards the transfer and suspends the peer.
pub(crate) struct ListLimit(Mutex<usize>);

impl Default for ListLimit {
    fn default() -> Self {
        Self(Mutex::new(FIRST_LIST_LENGTH))
    }
}

impl ListLimit {
    /// As [`request_payloads`].
    pub(crate) async fn request_payloads(
        &self,
        transport: &impl Transport,
        peer: PublicKey,
        requests: &[Request],
    ) -> Result<Vec<Result<Bytes, Failure>>, Failure> {
        let (length, start_time) = (requests.len().min(*self.0.lock()), Instant::now());
        let result = request_payloads(transport, peer, &requests[..length], HISTORY_TIMEOUT_MS).await;
        match &result {
            Ok(payloads) => self.record_duration(payloads.len(), start_time.elapsed()),
            Err(Failure::Timeout(_)) => self.record_duration(length, start_time.elapsed()),
            Err(_) => {}
        }
        result
    }

    fn record_duration(&self, length: usize, duration: Duration) {
        let target_length = length * TARGET_LIST_MS / (duration.as_millis() as usize).max(1);
        let mut limit = self.0.lock();
        // The duration of a short list is mostly its round trip, so only a slow reply lowers the limit.
        let min_limit = if target_length < length { 1 } else { *limit };
        *limit = target_length.clamp(min_limit, MAX_LIST_REQUESTS.min(2 * *limit));
    }
}

/// Returns the payloads for a non-empty prefix of `requests`.
pub(crate) async fn request_payloads(
    transport: &impl Transport,
    peer: PublicKey,
    requests: &[Request],
    timeout_ms: u64,
) -> Result<Vec<Result<Bytes, Failure>>, Failure> {
    // A list would copy the response on both sides.
    if let [request] = requests {
        return Ok(vec![open_response(&exchange_bytes(transport, peer, request.encode_bytes(), timeout_ms).await?)]);
    }
    let request = encode(&(SYNC_VERSION, LIST_VARIANT, requests));
    let payload = open_response(&exchange_bytes(transport, peer, request, timeout_ms).await?)?;
    // Checked before decoding, because an empty response takes 4 bytes here and 24 in memory.
    let count = payload.first_chunk().map_or(0, |prefix| u32::from_le_bytes(*prefix)) as usize;
    if !(1..=requests.len()).contains(&count) {
        return Err(Failure::Invalid(format!("it holds {count} responses, expected 1 to {}", requests.len())));
    }
    let responses: Vec<Vec<u8>> = decode_payload(&payload)?;
    Ok(responses.into_iter().map(|response| open_response(&response.into())).collect())
}

/// Keeps the failures that an honest peer can cause for one item. Fails if another occurred, or no item was found.
pub(crate) fn select_found_items<T>(results: Vec<Result<T, Failure>>) -> Result<Vec<Option<T>>, Failure> {
    let (mut items, mut failure) = (Vec::new(), Failure::Absent);
    for result in results {
        items.push(match result {
            Ok(item) => Some(item),
            Err(Failure::Absent) => None,
            Err(unavailable @ Failure::Unavailable(_)) => {
                failure = unavailable;
                None
            }
            Err(failure) => return Err(failure),
        });
    }
    if items.iter().any(Option::is_some) { Ok(items) } else { Err(failure) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::{BLOCK_RANGE_BYTES, MAX_RESPONSE_BYTES};

    fn encode_list(request: Request, count: usize) -> Vec<u8> {
        encode(&(SYNC_VERSION, LIST_VARIANT, vec![request; count]))
    }

    #[test]
    fn test_bug_3380_list_length_follows_the_link() {
        let limit = ListLimit::default();
        let run_lists = |ms_per_request: u64| {
            for _ in 0..10 {
                let length = *limit.0.lock();
                assert!(ms_per_request * (length as u64) < HISTORY_TIMEOUT_MS, "a list of {length} times out");
                limit.record_duration(length, Duration::from_millis(ms_per_request * length as u64));
            }
            *limit.0.lock()
        };
        assert_eq!([150, 1, 30].map(run_lists), [16, MAX_LIST_REQUESTS, 83]);
    }

    #[test]
    fn list_of_the_largest_responses_is_within_the_response_limit() {
        let mut lengths = [FULL_LIST_BYTES - 1].into_iter().chain(std::iter::repeat(BLOCK_RANGE_BYTES + 7));
        let list = encode_list(Request::Block { height: 1, index: 0 }, MAX_LIST_REQUESTS);
        assert!(serve_requests(&list, |_| Some(vec![0; lengths.next()?])).unwrap().len() <= MAX_RESPONSE_BYTES);
    }

    #[test]
    fn list_has_1_to_256_requests_for_blocks_or_batches() {
        let batches = Request::Batches { height: 1, hash: qledger_types::Hash::ZERO, count: 1 };
        let is_valid = |count| decode_list(&encode_list(batches, count)).is_some();
        assert_eq!([0, 1, MAX_LIST_REQUESTS, MAX_LIST_REQUESTS + 1].map(is_valid), [false, true, true, false]);
        assert_eq!(decode_list(&encode_list(Request::Transitions { after_epoch: 0 }, 1)), None);
    }
}
