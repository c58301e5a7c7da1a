//! Batch verification of transaction signatures under ZIP-215.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::{Domain, Hash, Transaction};

/// The library that verifies transaction signatures. Both accept exactly the same signatures.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SignatureLibrary {
    /// The faster library on this processor (`journal/performance.md`).
    #[default]
    Auto,
    /// About four times as fast with AVX-512 IFMA and slower without it. Marked alpha by its authors.
    Commonware,
    Zebra,
}

impl SignatureLibrary {
    /// Returns whether every signature is valid. The cost per signature falls until about 4,096 of them.
    pub fn verify_transactions<'a>(
        self,
        chain_id: &Hash,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> bool {
        match self {
            Self::Auto if has_avx512_ifma() => verify_with_commonware(chain_id, transactions),
            Self::Commonware => verify_with_commonware(chain_id, transactions),
            Self::Auto | Self::Zebra => verify_with_zebra(chain_id, transactions),
        }
    }
}

fn has_avx512_ifma() -> bool {
    cfg_select! {
        target_arch = "x86_64" => { is_x86_feature_detected!("avx512ifma") }
        _ => { false }
    }
}

fn verify_with_commonware<'a>(chain_id: &Hash, transactions: impl IntoIterator<Item = &'a Transaction>) -> bool {
    let decode = |transaction: &'a Transaction| {
        let key = signing::VerifyingKey::decode(Copying(&transaction.body.key.0[..])).ok()?;
        let signature = signing::Signature::decode(Copying(&transaction.signature.0[..])).ok()?;
        Some((key, signature, transaction.body.as_bytes()))
    };
    let Some(items) = transactions.into_iter().map(decode).collect::<Option<Vec<_>>>() else {
        return false;
    };
    let namespace = Domain::Transaction.build_namespace(chain_id);
    items.is_empty()
        || signing::VerifyingKey::verify_batch(
            &mut rand::rng(),
            &items,
            |_, (public_key, signature, message)| BatchEntry { namespace: &namespace, message, public_key, signature },
            &Sequential,
        )
}

fn verify_with_zebra<'a>(chain_id: &Hash, transactions: impl IntoIterator<Item = &'a Transaction>) -> bool {
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for transaction in transactions {
        let message = Domain::Transaction.build_message(chain_id, transaction.body.as_bytes());
        let key = ed25519_zebra::VerificationKeyBytes::from(transaction.body.key.0);
        verifier.queue((key, ed25519_zebra::Signature::from_bytes(&transaction.signature.0), &message));
    }
    verifier.verify(rand::rng()).is_ok()
}
