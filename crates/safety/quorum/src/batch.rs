//! Runs a check that verifies many signatures with a single batch verification.

use std::sync::{Mutex, PoisonError};

use qledger_types::{Domain, PublicKey, Signature, SignatureVerifier, SignedPayload};

/// Accepts every signature, and keeps it for the batch.
#[derive(Default)]
struct SignatureCollector(Mutex<Vec<SignedPayload>>);

impl SignatureVerifier for SignatureCollector {
    fn verify(&self, key: &PublicKey, domain: Domain, payload: &[u8], signature: &Signature) -> bool {
        let item = SignedPayload { key: *key, domain, payload: payload.to_vec(), signature: *signature };
        self.0.lock().unwrap_or_else(PoisonError::into_inner).push(item);
        true
    }
}

/// `check` must require every signature that it tests to be valid. If the batch fails, `check` runs again with
/// `verifier`, so that its error names the invalid signature.
pub(crate) fn verify_in_one_batch<E>(
    verifier: &dyn SignatureVerifier,
    check: impl Fn(&dyn SignatureVerifier) -> Result<(), E>,
) -> Result<(), E> {
    let collector = SignatureCollector::default();
    check(&collector)?;
    let items = collector.0.into_inner().unwrap_or_else(PoisonError::into_inner);
    if verifier.verify_batch(&items) { Ok(()) } else { check(verifier) }
}
