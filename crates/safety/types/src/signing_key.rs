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

    /// False for a key in memory, which can sign on an async task's thread.
    fn may_block(&self) -> bool {
        true
    }
}

impl<T: SigningKey + ?Sized> SigningKey for std::sync::Arc<T> {
    fn may_block(&self) -> bool {
        T::may_block(self)
    }

    fn get_public_key(&self) -> PublicKey {
        T::get_public_key(self)
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError> {
        T::sign_message(self, message)
    }
}
