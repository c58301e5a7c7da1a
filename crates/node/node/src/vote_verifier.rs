//! The verifier that the replica and the local signer share, so that each vote's signature is checked once.

use std::collections::HashMap;

use parking_lot::Mutex;
use qledger_types::{
    Domain, Hash, MAX_VALIDATORS, PublicKey, Signature, SignatureLibrary, SignatureVerifier, SignedPayload,
};

/// A vote is retained for at least this many later ones: two certificates of the largest network.
const GENERATION_CAPACITY: usize = 2 * MAX_VALIDATORS;

/// Valid vote signatures, each with its key and payload. The older generation is dropped as a whole.
#[derive(Default)]
struct VerifiedVotes {
    generations: [HashMap<Signature, (PublicKey, Vec<u8>)>; 2],
}

impl VerifiedVotes {
    fn contains_item(&self, item: &SignedPayload) -> bool {
        let mut entries = self.generations.iter().filter_map(|generation| generation.get(&item.signature));
        item.domain == Domain::Vote && entries.any(|(key, payload)| (key, payload) == (&item.key, &item.payload))
    }

    fn insert_item(&mut self, item: &SignedPayload) {
        if self.generations[0].len() >= GENERATION_CAPACITY {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        if item.domain == Domain::Vote {
            self.generations[0].insert(item.signature, (item.key, item.payload.clone()));
        }
    }
}

pub struct VoteVerifier {
    chain_id: Hash,
    library: SignatureLibrary,
    verified: Mutex<VerifiedVotes>,
}

impl VoteVerifier {
    pub fn new(chain_id: Hash, library: SignatureLibrary) -> Self {
        Self { chain_id, library, verified: Mutex::default() }
    }

    fn list_unverified<'a>(&self, items: &'a [SignedPayload]) -> Vec<&'a SignedPayload> {
        let verified = self.verified.lock();
        items.iter().filter(|item| !verified.contains_item(item)).collect()
    }
}

impl SignatureVerifier for VoteVerifier {
    fn verify(&self, key: &PublicKey, domain: Domain, payload: &[u8], signature: &Signature) -> bool {
        self.verify_batch(&[SignedPayload { key: *key, domain, payload: payload.to_vec(), signature: *signature }])
    }

    fn verify_batch(&self, items: &[SignedPayload]) -> bool {
        let unverified = self.list_unverified(items);
        if unverified.is_empty() {
            return true;
        }
        let is_valid = self.library.verify_payloads(&self.chain_id, &unverified);
        if is_valid {
            let mut verified = self.verified.lock();
            unverified.into_iter().for_each(|item| verified.insert_item(item));
        }
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::derive_validator_key;

    use super::*;

    fn sign_payload(validator: u16) -> SignedPayload {
        let (key, domain, payload) = (derive_validator_key(validator), Domain::Vote, vec![1, 2, 3]);
        SignedPayload { key: key.get_public_key(), domain, signature: key.sign(domain, &Hash::ZERO, &payload), payload }
    }

    #[test]
    fn cached_signature_is_valid_only_for_its_key_domain_and_payload() {
        for library in [SignatureLibrary::Builtin, SignatureLibrary::Commonware, SignatureLibrary::Zebra] {
            let (verifier, items) = (VoteVerifier::new(Hash::ZERO, library), [0, 1, 2].map(sign_payload));
            assert!(verifier.verify_batch(&items[..2]));
            assert_eq!(verifier.list_unverified(&items).len(), 1);
            let forgeries = [
                SignedPayload { key: items[1].key, ..items[0].clone() },
                SignedPayload { domain: Domain::Timeout, ..items[0].clone() },
                SignedPayload { payload: vec![1, 2, 4], ..items[0].clone() },
            ];
            for forgery in forgeries {
                assert!(!verifier.verify_batch(&[items[2].clone(), forgery.clone()]));
                assert!(!verifier.verify_batch(&[forgery]), "a failed batch was cached");
            }
        }
    }

    #[test]
    fn cache_retains_between_one_and_two_generations() {
        let (mut verified, first) = (VerifiedVotes::default(), sign_payload(0));
        verified.insert_item(&first);
        for index in 0..2 * GENERATION_CAPACITY {
            assert!(verified.contains_item(&first));
            let mut signature = Signature::ZERO;
            signature.0[..8].copy_from_slice(&(index as u64).to_le_bytes());
            verified.insert_item(&SignedPayload { signature, ..first.clone() });
        }
        assert!(!verified.contains_item(&first));
    }
}
