//! Signatures for the models that run production signers.

use qledger_types::{Domain, Hash, HashTag, KeyError, PublicKey, Signature, SignatureVerifier, SigningKey};

/// Signs with a hash, which is much faster than Ed25519.
#[derive(Debug)]
pub struct HashKey(pub PublicKey);

impl SigningKey for HashKey {
    fn get_public_key(&self) -> PublicKey {
        self.0
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError> {
        let hash = Hash::from_parts(HashTag::Leaf, &[&self.0.0, message]);
        Ok(Signature(std::array::from_fn(|index| hash.0[index % 32])))
    }
}

pub struct HashVerifier(pub Hash);

impl SignatureVerifier for HashVerifier {
    fn verify(&self, key: &PublicKey, domain: Domain, payload: &[u8], signature: &Signature) -> bool {
        HashKey(*key).sign_message(&domain.build_message(&self.0, payload)) == Ok(*signature)
    }
}
