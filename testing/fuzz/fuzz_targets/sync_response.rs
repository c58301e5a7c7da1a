//! Sync requests, and responses with the verification that follows their decoding.
#![no_main]

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qledger_fuzz::mutation::{Mutation, apply_mutations, decode_canonical};
use qledger_fuzz::storage_fixture::Chain;
use qledger_quorum::{verify_finality, verify_transition};
use qledger_sync::protocol::{Offer, Request, Status, encode_block_range, encode_response};
use qledger_sync::{Transport, request_block_bytes};
use qledger_types::testing::build_certificate;
use qledger_types::*;

/// One block, which has batches and ends an epoch.
static CHAIN: LazyLock<Chain> = LazyLock::new(|| {
    let mut chain = Chain::new(0);
    chain.append_block(2, 10, vec![Operation::Evidence(chain.build_evidence(1))]);
    chain
});
static CERTIFIED: LazyLock<CertifiedHeader> = LazyLock::new(|| {
    let (finalized, genesis) = (&CHAIN.get_block(1).finalized, &CHAIN.genesis);
    let value = finalized.certificate.value;
    let certificate = build_certificate(&genesis.compute_chain_id(), &genesis.build_membership(), 1, value);
    CertifiedHeader { header: finalized.block.header.clone(), certificate }
});

fn mutate_request(request: Request, mutations: &[Mutation]) {
    let request_bytes = apply_mutations(&request.encode_bytes(), mutations);
    if let Ok(decoded) = Request::decode_bytes(&request_bytes) {
        assert_eq!(decoded.encode_bytes(), request_bytes);
    }
}

fn mutate_response<T: BorshSerialize + BorshDeserialize>(
    request: Request,
    payload: &T,
    mutations: &[Mutation],
) -> Option<T> {
    mutate_request(request, mutations);
    let response = apply_mutations(&encode_response(Status::Found, &encode(payload)), mutations);
    decode_canonical(&request.open_response(&response.into()).ok()?)
}

/// Answers the request for a block's first range with this response, and is then disconnected.
struct RangeSource(Bytes);

impl Transport for RangeSource {
    fn list_peers(&self) -> Vec<PublicKey> {
        Vec::new()
    }

    async fn request(&self, _peer: PublicKey, request: Vec<u8>) -> Result<Bytes, String> {
        let is_first = matches!(Request::decode_bytes(&request)?, Request::Block { index: 0, .. });
        is_first.then(|| self.0.clone()).ok_or_else(|| "the peer is not connected".into())
    }
}

/// Like [`mutate_response`], with the length prefix of a range (Y13).
fn mutate_block(block: &FinalizedBlock, mutations: &[Mutation]) -> Option<FinalizedBlock> {
    let payload = encode_block_range(&encode(block), 0).unwrap();
    let source = RangeSource(apply_mutations(&encode_response(Status::Found, &payload), mutations).into());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    decode_canonical(&runtime.block_on(request_block_bytes(&source, PublicKey::ZERO, 1, 60_000)).ok()?)
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Mutation>)| {
    let ((kind, mutations), block) = (input, CHAIN.get_block(1));
    let (membership, verifier) = (CHAIN.genesis.build_membership(), ChainVerifier(CHAIN.genesis.compute_chain_id()));
    let is_final = |header: &Header, certificate: &Certificate| {
        let is_verified = verify_finality(&membership, &verifier, header, certificate).is_ok();
        let is_genuine = (header, certificate.value) == (&CERTIFIED.header, CERTIFIED.certificate.value);
        assert!(is_genuine || !is_verified, "{header:?} is accepted with {certificate:?}");
        is_verified
    };
    match kind % 4 {
        0 => {
            let original = FinalizedBlock { certificate: CERTIFIED.certificate.clone(), ..(*block.finalized).clone() };
            mutate_request(Request::Block { height: 1, index: 0 }, &mutations);
            let Some(received) = mutate_block(&original, &mutations) else {
                assert!(!mutations.is_empty(), "the unchanged range is refused");
                return;
            };
            let is_valid = qledger_registry::check_block(&CHAIN.genesis.build_tip(), &verifier, &received.block)
                .is_ok()
                && is_final(&received.block.header, &received.certificate)
                && received.outputs.matches_result(&received.certificate.value.result);
            assert_eq!(is_valid || received == original, is_valid, "the unchanged block is refused");
            assert!(!is_valid || (received.block, received.outputs) == (original.block, original.outputs));
        }
        1 => {
            let (original, hash) = (&block.batches[0], block.batches[0].compute_hash());
            let request = Request::Batches { height: 1, hash, count: 1 };
            for batch in mutate_response(request, &vec![original.clone()], &mutations).unwrap_or_default() {
                assert!(batch.compute_hash() != hash || batch.get_transactions() == original.get_transactions());
            }
        }
        2 => {
            let next = &*block.tip.registry.membership;
            let original = vec![MembershipTransition { certified: CERTIFIED.clone(), membership: next.clone() }];
            let received = mutate_response(Request::Transitions { after_epoch: 0 }, &original, &mutations);
            for transition in received.unwrap_or_default() {
                assert!(
                    verify_transition(&membership, &verifier, &transition).is_err() || transition.membership == *next
                );
            }
        }
        _ => {
            let (certified, progress) = (Box::new(CERTIFIED.clone()), block.tip.registry.progress.clone());
            let original = vec![Offer::Genesis, Offer::Certified { certified, progress }];
            for offer in mutate_response(Request::Offers { min_height: 0 }, &original, &mutations).unwrap_or_default() {
                if let Offer::Certified { certified, progress } = offer
                    && is_final(&certified.header, &certified.certificate)
                    && progress.compute_hash() == certified.header.next_progress_hash
                {
                    assert_eq!(progress, block.tip.registry.progress);
                }
            }
        }
    }
});
