//! The HTTP header in which a client requests, and any answer carries, a proof of ancestry (H4).

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use qledger_types::{AncestryProof, Height, MAX_PROVED_HEIGHTS};

/// In a request a list of heights, and in a response a proof.
pub const ANCESTRY_HEADER: &str = "qledger-ancestry";

pub fn format_heights(heights: &[Height]) -> String {
    Vec::from_iter(heights.iter().map(Height::to_string)).join(",")
}

/// `None` unless `text` has 1 to [`MAX_PROVED_HEIGHTS`] whole numbers, separated by commas.
pub fn parse_heights(text: &str) -> Option<Vec<Height>> {
    text.splitn(MAX_PROVED_HEIGHTS, ',').map(|height| height.parse().ok()).collect()
}

pub fn encode_ancestry(proof: &AncestryProof) -> String {
    STANDARD.encode(qledger_types::encode(proof))
}

pub fn decode_ancestry(text: &[u8]) -> Option<AncestryProof> {
    borsh::from_slice(&STANDARD.decode(text).ok()?).ok()
}
