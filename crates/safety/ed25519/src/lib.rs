//! Batch verification of Ed25519 signatures under ZIP-215, with independent field operations in vector lanes.
//!
//! The crate shares no curve code with another library, and handles no secret key: its running time depends on its
//! input. `journal/signatures.md` has the design's measurements.
//!
//! From the top: `equation` turns signatures into points and scalars with `challenge` and `scalar`, `decompression`
//! decodes the points, and `multiscalar` sums their multiples. They use `point` and `field`, which are generic over a
//! `backend`. All `unsafe` code is in the vector backends.

mod backend;
mod challenge;
mod decompression;
mod equation;
mod field;
mod multiscalar;
mod point;
mod scalar;

use backend::portable::Portable;
#[cfg(target_arch = "x86_64")]
use backend::{avx2::Avx2, ifma::Ifma};
use equation::verify_equation;

#[derive(Debug, Clone, Copy)]
pub struct SignedMessage<'a> {
    pub key: &'a [u8; 32],
    pub signature: &'a [u8; 64],
    /// The message is the concatenation of the parts.
    pub parts: [&'a [u8]; 2],
}

/// A verifier for one instruction set that this processor supports. All verifiers accept the same signatures.
#[derive(Clone, Copy)]
pub struct Verifier(InstructionSet);

#[derive(Clone, Copy)]
enum InstructionSet {
    #[cfg(target_arch = "x86_64")]
    Ifma(Ifma),
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    Portable,
}

impl Verifier {
    /// Returns the fastest verifier first.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        let instruction_sets = [
            #[cfg(target_arch = "x86_64")]
            Ifma::detect_support().map(InstructionSet::Ifma),
            #[cfg(target_arch = "x86_64")]
            Avx2::detect_support().map(InstructionSet::Avx2),
            Some(InstructionSet::Portable),
        ];
        instruction_sets.into_iter().flatten().map(Self)
    }

    pub fn select_fastest() -> Self {
        Self::list_supported().next().expect("the portable verifier is always supported")
    }

    pub fn get_name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Ifma(_) => "ifma",
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2(_) => "avx2",
            InstructionSet::Portable => "portable",
        }
    }

    /// Returns whether every signature is valid.
    pub fn verify_batch(self, messages: &[SignedMessage]) -> bool {
        messages.is_empty()
            || match self.0 {
                #[cfg(target_arch = "x86_64")]
                InstructionSet::Ifma(backend) => verify_equation(backend, messages),
                #[cfg(target_arch = "x86_64")]
                InstructionSet::Avx2(backend) => verify_equation(backend, messages),
                InstructionSet::Portable => verify_equation(Portable, messages),
            }
    }
}
