//! Follows consensus, but answers sync requests falsely.

use qledger_node::Interceptor;
use qledger_state::{Manifest, StateError};
use qledger_sync::protocol::{Offer, Request, Status, encode_block_range, encode_response};
use qledger_types::{Account, Hash, HashTag, Height, PublicKey, encode, merkle};
use serde::{Deserialize, Serialize};

/// Logged for each false or withheld answer.
pub const SYNC_LIE_MESSAGE: &str = "answered a sync request falsely";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncLie {
    /// Flips a bit in each chunk and block.
    Wrong,
    /// Never answers a request for a chunk or a block.
    Stalled,
    /// Serves an offer, a manifest and chunks that are consistent with each other, for a state with another account 0.
    WrongRoot,
    /// Sends the first half of each chunk and block.
    Truncated,
    /// Sends the chunks of an older checkpoint.
    Stale,
}

/// Returns the correct payload for a request, if there is one.
type Fetch<'a> = &'a dyn Fn(Request) -> Option<Vec<u8>>;

fn flip_last_bit(mut payload: Vec<u8>) -> Option<Vec<u8>> {
    *payload.last_mut()? ^= 1;
    Some(payload)
}

fn forge_first_chunk(fetch: Fetch, height: Height) -> Option<Vec<u8>> {
    let mut chunk = fetch(Request::Chunk { height, index: 0 })?;
    *chunk.first_mut()? ^= 1;
    Some(chunk)
}

/// Also returns the state root that the manifest commits to.
fn forge_manifest(fetch: Fetch, height: Height) -> Option<(Manifest, Hash)> {
    let payload = fetch(Request::Manifest { height, index: 0 })?;
    let (_length, mut manifest): (u32, Manifest) = borsh::from_slice(&payload).ok()?;
    let (chunk, mut leaves) = (forge_first_chunk(fetch, height)?, Vec::new());
    merkle::hash_many(HashTag::Leaf, chunk.chunks(merkle::GROUP_SIZE * size_of::<Account>()), &mut leaves);
    manifest.chunk_roots[0] = merkle::compute_root(&leaves);
    match manifest.verify_root(&Hash::ZERO) {
        Err(StateError::RootMismatch { actual, .. }) => Some((manifest, actual)),
        _ => None,
    }
}

fn fetch_offers(fetch: Fetch, min_height: Height) -> Option<Vec<Offer>> {
    borsh::from_slice(&fetch(Request::Offers { min_height })?).ok()
}

impl SyncLie {
    /// Returns `None` to answer correctly.
    fn forge_payload(self, request: Request, fetch: Fetch) -> Option<Vec<u8>> {
        match (self, request) {
            (Self::Wrong, Request::Chunk { .. } | Request::Block { .. }) => flip_last_bit(fetch(request)?),
            (Self::Truncated, Request::Chunk { .. } | Request::Block { .. }) => {
                fetch(request).map(|payload| payload[..payload.len() / 2].to_vec())
            }
            (Self::Stale, Request::Chunk { height, index }) => {
                let heights = fetch_offers(fetch, 0)?.into_iter().map(|offer| match offer {
                    Offer::Certified { certified, .. } => certified.header.height,
                    Offer::Genesis => 0,
                });
                let height = heights.filter(|other| *other < height).max()?;
                let chunk =
                    fetch(Request::Chunk { height, index }).or_else(|| fetch(Request::Chunk { height, index: 0 }));
                chunk.filter(|chunk| fetch(request).as_ref() != Some(chunk))
            }
            (Self::WrongRoot, Request::Offers { min_height }) => {
                let mut offer = fetch_offers(fetch, min_height)?.into_iter().next()?;
                let Offer::Certified { certified, .. } = &mut offer else { return None };
                certified.certificate.value.result.state_root = forge_manifest(fetch, certified.header.height)?.1;
                Some(encode(&vec![offer]))
            }
            (Self::WrongRoot, Request::Manifest { height, index }) => {
                encode_block_range(&encode(&forge_manifest(fetch, height)?.0), index)
            }
            (Self::WrongRoot, Request::Chunk { height, index: 0 }) => forge_first_chunk(fetch, height),
            _ => None,
        }
    }
}

impl Interceptor for SyncLie {
    fn serve_request(&self, _peer: PublicKey, bytes: &[u8], serve: &dyn Fn(&[u8]) -> Vec<u8>) -> Option<Vec<u8>> {
        let Ok(request) = Request::decode_bytes(bytes) else { return Some(serve(bytes)) };
        let fetch =
            |request: Request| request.open_response(&serve(&request.encode_bytes()).into()).ok().map(Vec::from);
        let response = match (self, request) {
            (Self::Stalled, Request::Chunk { .. } | Request::Block { .. }) => None,
            _ => match self.forge_payload(request, &fetch) {
                Some(payload) => Some(encode_response(Status::Found, &payload)),
                None => return Some(serve(bytes)),
            },
        };
        eprintln!("{SYNC_LIE_MESSAGE}: {self:?} for {request:?}");
        response
    }
}
