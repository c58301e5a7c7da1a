//! A key whose secret may be outside this process.

use crate::{PublicKey, Signature};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct KeyError(pub String);

/// An Ed25519 key in memory, in a PKCS#11 token or at a remote signer.
pub trait SigningKey: std::fmt::Debug + Send + Sync {
    fn get_public_key(&self) -> PublicKey;

    /// Signs `message` as it is, and may block. [`crate::Signable::try_sign`] adds the domain.
    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError>;
}

impl<T: SigningKey + ?Sized> SigningKey for std::sync::Arc<T> {
    fn get_public_key(&self) -> PublicKey {
        T::get_public_key(self)
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError> {
        T::sign_message(self, message)
    }
}
