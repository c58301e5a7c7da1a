//! Batch verification of signatures under ZIP-215.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use qledger_ed25519::{SignedMessage, Verifier};
use zerocopy::IntoBytes;

use crate::unit::compute_bulk_digest;
use crate::{ChainVerifier, Domain, Hash, PublicKey, Signature, SignatureVerifier, SignedPayload, Transaction};

/// A batch of commonware or of the built-in library has a fixed cost of three to four single verifications.
const MIN_BATCH_SIZE: usize = 4;

/// The library that verifies the signatures of transactions and votes. All accept exactly the same signatures.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum SignatureLibrary {
    /// The fastest library for the processor and the number of signatures (`journal/signatures.md`).
    #[default]
    Auto,
    /// This project's `qledger-ed25519`, the first verifier of `spec/verifiers.md`.
    Builtin,
    /// `qledger-verifier`, the second verifier. It shares no curve code with the first on any processor.
    Independent,
    /// Fast only with AVX-512 IFMA. Marked alpha by its authors.
    Commonware,
    Zebra,
}

impl SignatureLibrary {
    /// Returns whether valid signatures cover every transaction, alone or in a bulk.
    /// The cost per signature falls until about 4,096 of them.
    pub fn verify_transactions<'a>(
        self,
        chain_id: &Hash,
        transactions: impl IntoIterator<Item = &'a Transaction>,
    ) -> bool {
        self.verify_together(chain_id, transactions, [])
    }

    /// Returns whether every signature is valid.
    pub fn verify_payloads(self, chain_id: &Hash, items: &[&SignedPayload]) -> bool {
        self.verify_together(chain_id, [], items.iter().copied())
    }

    /// [`Self::verify_transactions`] and [`Self::verify_payloads`] in one batch.
    pub fn verify_together<'a>(
        self,
        chain_id: &Hash,
        transactions: impl IntoIterator<Item = &'a Transaction>,
        payloads: impl IntoIterator<Item = &'a SignedPayload>,
    ) -> bool {
        let Some(signed_items) = list_signed_items(transactions) else { return false };
        let mut items: Vec<_> = signed_items.iter().map(SignedItem::build_batch_item).collect();
        items.extend(payloads.into_iter().map(|item| (&item.key, &item.signature, item.domain, &item.payload[..])));
        match self {
            Self::Auto if items.len() < MIN_BATCH_SIZE && has_avx512_ifma() => verify_with_commonware(chain_id, &items),
            Self::Auto if items.len() < MIN_BATCH_SIZE => verify_with_zebra(chain_id, &items),
            Self::Auto | Self::Builtin => verify_with_builtin(chain_id, &items),
            Self::Independent => verify_with_independent(chain_id, &items),
            Self::Commonware => verify_with_commonware(chain_id, &items),
            Self::Zebra => verify_with_zebra(chain_id, &items),
        }
    }
}

/// A key, its signature, and the signed domain and payload.
type BatchItem<'a> = (&'a PublicKey, &'a Signature, Domain, &'a [u8]);

fn has_avx512_ifma() -> bool {
    cfg_select! {
        target_arch = "x86_64" => { is_x86_feature_detected!("avx512ifma") }
        _ => { false }
    }
}

/// A transaction that holds a signature, and the digest of its bulk if it ends one.
struct SignedItem<'a> {
    transaction: &'a Transaction,
    bulk_digest: Option<Hash>,
}

impl SignedItem<'_> {
    fn build_batch_item(&self) -> BatchItem<'_> {
        let single = (Domain::Transaction, self.transaction.body.as_bytes());
        let (domain, payload) = self.bulk_digest.as_ref().map_or(single, |digest| (Domain::Bulk, &digest.0));
        (&self.transaction.body.key, &self.transaction.signature, domain, payload)
    }
}

/// `None` if a bulk has several keys or no last row.
fn list_signed_items<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) -> Option<Vec<SignedItem<'a>>> {
    let (mut items, mut continued) = (Vec::new(), Vec::new());
    for transaction in transactions {
        if transaction.signature == Signature::CONTINUED {
            continued.push(&transaction.body);
            continue;
        }
        if continued.iter().any(|body| body.key != transaction.body.key) {
            return None;
        }
        let bulk_digest =
            (!continued.is_empty()).then(|| compute_bulk_digest(continued.drain(..).chain([&transaction.body])));
        items.push(SignedItem { transaction, bulk_digest });
    }
    continued.is_empty().then_some(items)
}

fn verify_with_builtin(chain_id: &Hash, items: &[BatchItem]) -> bool {
    let mut prefixes: Vec<(Domain, Vec<u8>)> = Vec::new();
    for (_, _, domain, _) in items {
        if prefixes.iter().all(|(known, _)| known != domain) {
            prefixes.push((*domain, domain.build_message(chain_id, &[])));
        }
    }
    let messages = Vec::from_iter(items.iter().map(|(key, signature, domain, payload)| {
        let (_, prefix) = prefixes.iter().find(|(known, _)| known == domain).expect("every domain has a prefix");
        SignedMessage { key: &key.0, signature: &signature.0, parts: [prefix, payload] }
    }));
    Verifier::select_fastest().verify_batch(&messages)
}

fn verify_with_independent(chain_id: &Hash, items: &[BatchItem]) -> bool {
    let messages = Vec::from_iter(items.iter().map(|(_, _, domain, payload)| domain.build_message(chain_id, payload)));
    let signed = items.iter().zip(&messages).map(|((key, signature, _, _), message)| qledger_verifier::SignedMessage {
        key: &key.0,
        message,
        signature: &signature.0,
    });
    qledger_verifier::verify_batch(&Vec::from_iter(signed))
}

fn verify_with_commonware<'a>(chain_id: &Hash, items: &[BatchItem<'a>]) -> bool {
    let mut namespaces = Vec::new();
    let decode_item = |(key, signature, domain, payload): BatchItem<'a>| {
        let namespace_index = namespaces.iter().position(|(known, _)| *known == domain).unwrap_or_else(|| {
            namespaces.push((domain, domain.build_namespace(chain_id)));
            namespaces.len() - 1
        });
        let key = signing::VerifyingKey::decode(Copying(&key.0[..])).ok()?;
        Some((key, signing::Signature::decode(Copying(&signature.0[..])).ok()?, namespace_index, payload))
    };
    let Some(entries) = items.iter().copied().map(decode_item).collect::<Option<Vec<_>>>() else { return false };
    if entries.len() < MIN_BATCH_SIZE {
        return (entries.iter())
            .all(|(key, signature, index, message)| key.verify(&namespaces[*index].1, message, signature));
    }
    signing::VerifyingKey::verify_batch(
        &mut rand::rng(),
        &entries,
        |_, (public_key, signature, namespace_index, message)| BatchEntry {
            namespace: &namespaces[*namespace_index].1,
            message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

fn verify_with_zebra(chain_id: &Hash, items: &[BatchItem]) -> bool {
    if let [(key, signature, domain, payload)] = *items {
        return ChainVerifier(*chain_id).verify(key, domain, payload, signature);
    }
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for (key, signature, domain, payload) in items {
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        verifier.queue((key.0.into(), signature, &domain.build_message(chain_id, payload)));
    }
    verifier.verify(rand::rng()).is_ok()
}
