//! The proof of one payment for a third party. It shows no balance and no other payment (V22, V64).

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use qledger_schema::ReceiptView;
use qledger_types::merkle::RecordProof;
use qledger_types::{
    Certificate, CertifiedHeader, ChainVerifier, Hash, Header, Membership, MembershipTransition, Opening,
    PUBLIC_RECEIPT_BYTES, Receipt, ReceiptPath, encode,
};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use zerocopy::{FromZeros, IntoBytes};

use crate::{ProofError, ReceiptProof};

pub const PAYMENT_PROOF_VERSION: u16 = 2;
const PRIVATE_FIELDS: [&str; 4] = ["from_balance", "from_entry_count", "to_balance", "to_entry_count"];

/// Its size depends on the number of validators, and not on the chain's history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PaymentProof {
    pub version: u16,
    pub chain_id: Hash,
    /// A [`ReceiptView`] without balances and entry counts.
    pub receipt: Value,
    /// The first 72 bytes of the receipt.
    #[serde(with = "hex")]
    pub record: Vec<u8>,
    /// The `balances_digest` of V22, or the sender's and then the recipient's digest of V64.
    #[serde(with = "hex")]
    pub balances_digest: Vec<u8>,
    pub receipt_count: u64,
    pub siblings: Vec<Hash>,
    pub header: Header,
    /// Borsh in Base64, which is under half the size of JSON.
    #[serde(serialize_with = "serialize_certificate", deserialize_with = "deserialize_certificate")]
    pub certificate: Certificate,
    /// From genesis to the header's epoch, for a reader who knows no later membership. Usually empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub transitions: Vec<MembershipTransition>,
}

fn serialize_certificate<S: Serializer>(certificate: &Certificate, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64.encode(encode(certificate)))
}

fn deserialize_certificate<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Certificate, D::Error> {
    let bytes = BASE64.decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
    borsh::from_slice(&bytes).map_err(D::Error::custom)
}

fn remove_private_fields(view: &ReceiptView) -> Value {
    let mut value = serde_json::json!(view);
    value.as_object_mut().into_iter().for_each(|fields| fields.retain(|name, _| !PRIVATE_FIELDS.contains(&&**name)));
    value
}

impl PaymentProof {
    /// Leaves out the transitions. `None` for a block under rule version 1, whose receipts are hashed in groups.
    pub fn from_receipt_proof(full: &ReceiptProof) -> Option<Self> {
        let path = full.proof.to_receipt_path()?.conceal_sides(full.receipt.index, [false; 2])?;
        Some(Self {
            version: PAYMENT_PROOF_VERSION,
            chain_id: full.chain_id,
            receipt: remove_private_fields(&full.receipt),
            record: path.proof.group.as_bytes()[..PUBLIC_RECEIPT_BYTES].to_vec(),
            balances_digest: path.opening?.get_digest()?.to_vec(),
            receipt_count: full.proof.record_count,
            siblings: full.proof.siblings.clone(),
            header: full.certified.header.clone(),
            certificate: full.certified.certificate.clone(),
            transitions: Vec::new(),
        })
    }

    pub fn get_certified(&self) -> CertifiedHeader {
        CertifiedHeader { header: self.header.clone(), certificate: self.certificate.clone() }
    }

    /// Returns the receipt, with zero for its balances and entry counts. `membership` must be the verified one of the
    /// header's epoch. Former keys can forge a header, so also pass it to [`crate::Client::confirm_header`].
    pub fn verify(&self, chain_id: Hash, membership: &Membership) -> Result<ReceiptView, ProofError> {
        if self.version != PAYMENT_PROOF_VERSION {
            return Err(ProofError::Version(self.version));
        }
        if self.chain_id != chain_id {
            return Err(ProofError::WrongChain { actual: self.chain_id, expected: chain_id });
        }
        qledger_quorum::verify_finality(membership, &ChainVerifier(chain_id), &self.header, &self.certificate)?;
        let index = self.receipt["index"].as_u64().and_then(|index| index.try_into().ok()).unwrap_or(u32::MAX);
        self.open_receipt(index).ok_or(ProofError::Receipt { height: self.header.height, index })
    }

    fn open_receipt(&self, index: u32) -> Option<ReceiptView> {
        let mut receipt = Receipt::new_zeroed();
        *receipt.as_mut_bytes().first_chunk_mut::<PUBLIC_RECEIPT_BYTES>()? = self.record.as_slice().try_into().ok()?;
        let proof =
            RecordProof { record_count: self.receipt_count, group: vec![receipt], siblings: self.siblings.clone() };
        let (_, root) =
            ReceiptPath { opening: Some(Opening::from_digest(&self.balances_digest)?), proof }.open(index)?;
        let view = ReceiptView::new(self.header.height, index, &receipt);
        let is_proved = root == self.certificate.value.result.receipts_root;
        (is_proved && remove_private_fields(&view) == self.receipt).then_some(view)
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::{build_certificate, build_genesis};
    use qledger_types::{Body, ExecutionResult, Genesis, ReceiptScheme, ReceiptTree, Salt};
    use serde_json::json;

    use super::*;

    const INDEX: u32 = 70_001;
    const BALANCE: u64 = 918_273_645;

    fn build_proof(genesis: &Genesis, scheme: ReceiptScheme) -> PaymentProof {
        let tip = genesis.build_tip();
        let build_receipt = |amount: u64| Receipt {
            kind: 1,
            amount: amount.into(),
            from_balance: BALANCE.into(),
            ..Receipt::new_zeroed()
        };
        let receipts: Vec<_> = (0..131_072).map(build_receipt).collect();
        let result = ExecutionResult { receipts_root: scheme.compute_root(&receipts), ..tip.result };
        let chain_id = tip.block_hash;
        let (header, _) =
            qledger_registry::build_header(&tip, &ChainVerifier(chain_id), 0, 1, &Body::default()).unwrap();
        let value = qledger_types::Value { block_hash: header.compute_hash(), result };
        let certificate = build_certificate(&chain_id, &tip.registry.membership, 1, value);
        let full = ReceiptProof {
            version: crate::RECEIPT_PROOF_VERSION,
            chain_id,
            receipt: ReceiptView::new(1, INDEX, &receipts[INDEX as usize]),
            proof: ReceiptTree::new(scheme, &receipts).build_proof(&receipts, INDEX as usize).unwrap().into(),
            certified: CertifiedHeader { header, certificate },
            transitions: Vec::new(),
        };
        PaymentProof::from_receipt_proof(&full).unwrap()
    }

    #[test]
    fn proof_of_320_validators_is_small_private_and_binding() {
        check_proof(ReceiptScheme::Salted(Salt([7; 16])));
        check_proof(ReceiptScheme::Blinded(Salt([7; 16])));
    }

    fn check_proof(scheme: ReceiptScheme) {
        let stakes: Vec<_> = (0..320).map(|index| ((index % 4) as u8, 1)).collect();
        let genesis = build_genesis(&stakes, Hash::ZERO, 1);
        let text = serde_json::to_string_pretty(&build_proof(&genesis, scheme)).unwrap();
        assert!(text.len() < 35_000, "the proof has {} bytes", text.len());
        for secret in [BALANCE.to_string(), hex::encode(BALANCE.to_le_bytes()), "07".repeat(16)] {
            assert!(!text.contains(&secret), "{secret}");
        }

        let verify = |document: Value| {
            let proof: PaymentProof = serde_json::from_value(document).unwrap();
            proof.verify(genesis.compute_chain_id(), &genesis.build_membership())
        };
        let document: Value = serde_json::from_str(&text).unwrap();
        assert_eq!(verify(document.clone()).unwrap().amount.0, u64::from(INDEX));
        for (pointer, value) in [
            ("/receipt/amount", json!("6")),
            ("/receipt/height", json!(2)),
            ("/receipt/index", json!(INDEX - 1)),
            ("/record", json!("00")),
            ("/balances_digest", json!(Hash::ZERO)),
            ("/receipt_count", json!(131_071)),
            ("/siblings/3", json!(Hash::ZERO)),
            ("/header/time_ms", json!(2)),
            ("/chain_id", json!(Hash::ZERO)),
        ] {
            let mut edited = document.clone();
            *edited.pointer_mut(pointer).unwrap() = value;
            assert!(verify(edited).is_err(), "{pointer}");
        }
    }
}
