//! The second Ed25519 verifier. Its verdict is that of ZIP-215 (spec/formats.md).
//!
//! All inputs are public, so nothing here runs in constant time. journal/second-verifier.md has the design.

mod portable;
#[cfg(target_arch = "x86_64")]
mod simd;
#[cfg(test)]
mod tests;

/// Longer batches are split, which bounds the working memory of a call at about 6 MB. A full group of the node is
/// somewhat over 4,096 signatures, and halving it would cost 7% (journal/signatures.md).
const BATCH_SIZE_MAX: usize = 8192;

/// The inputs of one verification. `message` is the complete signed byte string.
#[derive(Clone, Copy, Debug)]
pub struct SignedMessage<'a> {
    pub key: &'a [u8; 32],
    pub message: &'a [u8],
    pub signature: &'a [u8; 64],
}

/// Returns whether `signature` is valid for `key` and `message`.
#[must_use]
pub fn verify_signature(key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    verify_batch(&[SignedMessage { key, message, signature }])
}

/// Returns whether every signature in `batch` is valid, on the calling thread. An empty batch is valid.
///
/// A batch with an invalid signature passes with a probability of about 2^-128.
#[must_use]
pub fn verify_batch(batch: &[SignedMessage<'_>]) -> bool {
    Backend::detect_fastest().verify_batch(batch)
}

/// An implementation that this processor supports. All backends give the same verdicts.
#[derive(Clone, Copy, Debug)]
pub struct Backend {
    name: &'static str,
    verify: fn(&[SignedMessage<'_>]) -> bool,
}

impl Backend {
    const PORTABLE: Self = Self { name: "portable", verify: portable::verify_batch };

    /// Returns the supported backends, fastest first.
    pub fn detect_all() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let vectorized = simd::detect_backends();
        #[cfg(not(target_arch = "x86_64"))]
        let vectorized = std::iter::empty();
        vectorized.chain([Self::PORTABLE])
    }

    /// Returns the backend that [`verify_signature`] and [`verify_batch`] use.
    #[must_use]
    pub fn detect_fastest() -> Self {
        Self::detect_all().next().unwrap_or(Self::PORTABLE)
    }

    /// Returns `ifma`, `avx512`, `avx2` or `portable`.
    #[must_use]
    pub fn get_name(self) -> &'static str {
        self.name
    }

    /// Runs [`verify_batch`] on this backend.
    #[must_use]
    pub fn verify_batch(self, batch: &[SignedMessage<'_>]) -> bool {
        let chunk_count = batch.len().div_ceil(BATCH_SIZE_MAX);
        chunk_count == 0 || batch.chunks(batch.len().div_ceil(chunk_count)).all(self.verify)
    }
}
