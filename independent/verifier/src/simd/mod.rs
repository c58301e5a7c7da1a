//! The x86-64 backends: one algorithm, generic over the field representation.
//!
//! Safety invariant: the vector types are private to this module, and code is instantiated with one only by
//! [`detect_backends`] and by tests, after they have detected its processor features.

/// Repeats `$body` with `$index` as a constant, so that limb indices and shift counts are resolved at compile time.
macro_rules! unroll {
    ($index:ident in [$($value:literal),*] $body:block) => {{
        $({
            let $index: usize = $value;
            $body
        })*
    }};
}

/// Evaluates `$body` in a separate function that is compiled with the processor features of `$target`.
macro_rules! with_features {
    ($target:ty, $body:expr) => {
        <$target>::call_with_features(
            #[inline(always)]
            || $body,
        )
    };
}

mod decompress;
mod equation;
mod field;
mod horner;
mod multiscalar;
mod point;
mod scalar;
mod sha512;
#[cfg(test)]
mod tests;
mod vector;
mod windows;

use field::{FloatingRadix51, Radix51};
use vector::{Avx2, Avx512};

use crate::Backend;

/// Returns the vector backends that this processor supports, fastest first.
pub(crate) fn detect_backends() -> impl Iterator<Item = Backend> {
    let has_avx2 = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
    let has_avx512 = has_avx2 && is_x86_feature_detected!("avx512f");
    let has_ifma = has_avx512 && is_x86_feature_detected!("avx512ifma");
    [
        has_ifma.then_some(Backend { name: "ifma", verify: equation::verify_batch::<Radix51> }),
        has_avx512.then_some(Backend { name: "avx512", verify: equation::verify_batch::<FloatingRadix51<Avx512>> }),
        has_avx2.then_some(Backend { name: "avx2", verify: equation::verify_batch::<FloatingRadix51<Avx2>> }),
    ]
    .into_iter()
    .flatten()
}
