//! Real signature verification, done once per signature for all nodes of a run.

use parking_lot::Mutex;
use qledger_types::{ChainVerifier, Domain, Hash, PublicKey, Signature, SignatureVerifier};
use rustc_hash::FxHashMap;

type SignedPayload = (PublicKey, Domain, Vec<u8>);

pub struct MemoizingVerifier {
    verifier: ChainVerifier,
    /// What each valid signature signs.
    verified: Mutex<FxHashMap<Signature, SignedPayload>>,
}

impl MemoizingVerifier {
    pub fn new(chain_id: Hash) -> Self {
        Self { verifier: ChainVerifier(chain_id), verified: Mutex::default() }
    }
}

impl SignatureVerifier for MemoizingVerifier {
    fn verify(&self, key: &PublicKey, domain: Domain, payload: &[u8], signature: &Signature) -> bool {
        let mut verified = self.verified.lock();
        if verified.get(signature).is_some_and(|known| (&known.0, known.1, &known.2[..]) == (key, domain, payload)) {
            return true;
        }
        let is_valid = self.verifier.verify(key, domain, payload, signature);
        if is_valid {
            verified.insert(*signature, (*key, domain, payload.to_vec()));
        }
        is_valid
    }
}
