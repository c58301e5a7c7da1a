//! The backend for processors without AVX2: ed25519-zebra.

use ed25519_zebra::{Signature, VerificationKeyBytes, batch};

use crate::SignedMessage;

pub(crate) fn verify_batch(batch: &[SignedMessage<'_>]) -> bool {
    if let [signed] = batch {
        return convert_item(signed).verify_single().is_ok();
    }
    let mut verifier = batch::Verifier::new();
    for signed in batch {
        verifier.queue(convert_item(signed));
    }
    verifier.verify(rand::rng()).is_ok()
}

fn convert_item(signed: &SignedMessage<'_>) -> batch::Item {
    (VerificationKeyBytes::from(*signed.key), Signature::from_bytes(signed.signature), signed.message).into()
}
