//! Validators' signatures on what a Merkle proof shows, for a reader who must not see that proof (PR5 to PR8).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::merkle::{self, RecordTree};
use crate::{
    Account, AccountId, Domain, Hash, HashTag, Hold, MAX_VALIDATORS, Membership, PaymentId, PublicKey, SecretKey,
    Signable, Signature, SignatureVerifier, Signed, SignedPayload, ValidatorId, WindowKey, encode,
};

/// What a root commits to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// Of asset 0, under a `state_root`.
    Supply(u64),
    /// Under a `state_root`.
    Account { id: AccountId, record: [u8; size_of::<Account>()] },
    /// A slot of the hold table, under a `state_root`.
    Slot([u8; size_of::<Hold>()]),
    /// The block of this `write_set_digest` sealed the key without a receipt (O6).
    Absence(WindowKey),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// Random, so that the claim's leaf hides it from the readers of other claims.
    pub nonce: [u8; 16],
    pub root: Hash,
    pub facts: Vec<Fact>,
}

impl Claim {
    fn compute_leaf(&self) -> Hash {
        Hash::from_value(HashTag::Claim, self)
    }

    pub fn get_supply(&self) -> Option<u64> {
        self.facts.iter().find_map(|fact| if let Fact::Supply(supply) = fact { Some(*supply) } else { None })
    }

    pub fn find_account(&self, account: AccountId) -> Option<Account> {
        self.facts.iter().find_map(|fact| match *fact {
            Fact::Account { id, record } if id == account => Some(zerocopy::transmute!(record)),
            _ => None,
        })
    }

    pub fn list_slots(&self) -> impl Iterator<Item = Hold> {
        self.facts.iter().filter_map(|fact| match *fact {
            Fact::Slot(record) => Some(zerocopy::transmute!(record)),
            _ => None,
        })
    }

    pub fn find_slot(&self, id: PaymentId) -> Option<Hold> {
        self.list_slots().find(|slot| slot.get_slot_id() == Some(id))
    }

    pub fn list_absent_keys(&self) -> impl Iterator<Item = WindowKey> {
        self.facts.iter().filter_map(|fact| if let Fact::Absence(key) = fact { Some(*key) } else { None })
    }
}

/// A validator key's statement that `key` signs its read certificates.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delegation {
    pub key: PublicKey,
}

impl Signable for Delegation {
    const DOMAIN: Domain = Domain::Delegation;
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadSignature {
    pub validator: ValidatorId,
    pub delegation: Signed<Delegation>,
    /// By the delegated key, on the root of a [`ClaimTree`].
    pub signature: Signature,
}

impl ReadSignature {
    pub fn build_payload(&self, claims_root: &Hash) -> SignedPayload {
        let (key, payload) = (self.delegation.key, claims_root.0.into());
        SignedPayload { key, domain: Domain::Claims, payload, signature: self.signature }
    }
}

/// The claims that one signature covers.
pub struct ClaimTree {
    claims: Vec<Claim>,
    tree: RecordTree,
    root: Hash,
}

impl ClaimTree {
    pub fn new(claims: Vec<Claim>) -> Self {
        let leaves = Vec::from_iter(claims.iter().map(Claim::compute_leaf));
        let root = merkle::seal_root(HashTag::Claims, claims.len() as u64, &merkle::compute_root(&leaves));
        Self { claims, tree: RecordTree::from_leaves(leaves), root }
    }

    pub fn get_root(&self) -> Hash {
        self.root
    }

    /// `key` is the delegated one.
    pub fn sign_root(&self, chain_id: &Hash, key: &SecretKey) -> Signature {
        key.sign(Domain::Claims, chain_id, &self.root.0)
    }

    /// One for each claim, in order. `signatures` are those of validators of the membership of `epoch`, by ascending id.
    pub fn build_certificates(self, epoch: u64, signatures: &[ReadSignature]) -> impl Iterator<Item = ReadCertificate> {
        let claim_count = self.claims.len() as u32;
        (0..).zip(self.claims).map(move |(claim_index, claim)| {
            let (siblings, signatures) = (self.tree.list_siblings(claim_index as usize), signatures.to_vec());
            ReadCertificate { claim, claim_index, claim_count, siblings, epoch, signatures }
        })
    }
}

/// Whether `validators`, which are distinct, hold over a third of the stake, so that one of them is honest.
pub fn includes_honest_validator(membership: &Membership, validators: impl IntoIterator<Item = ValidatorId>) -> bool {
    let stakes = validators.into_iter().filter_map(|id| membership.get_active(id)).map(|validator| validator.stake);
    3 * stakes.sum::<u64>() > membership.sum_stake()
}

/// Borsh, and in JSON that encoding in hexadecimal (`spec/confidentiality.md`).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadCertificate {
    pub claim: Claim,
    pub claim_index: u32,
    pub claim_count: u32,
    pub siblings: Vec<Hash>,
    /// That of the membership under which the node collected `signatures`. A reader that is behind must catch up first.
    pub epoch: u64,
    /// By strictly ascending validator.
    #[borsh(deserialize_with = "crate::decode_bounded_list::<_, _, MAX_VALIDATORS>")]
    pub signatures: Vec<ReadSignature>,
}

impl ReadCertificate {
    /// The claim, if it concerns `root` and over a third of the stake has signed it. `membership` must be the reader's
    /// latest one, because former keys could sign anything.
    pub fn verify_claim(
        &self,
        root: &Hash,
        membership: &Membership,
        verifier: &dyn SignatureVerifier,
    ) -> Option<&Claim> {
        let (leaf, claim_count) = (self.claim.compute_leaf(), self.claim_count.into());
        let merkle_root = merkle::fold_siblings(leaf, self.claim_index.into(), claim_count, &self.siblings)?;
        let claims_root = merkle::seal_root(HashTag::Claims, claim_count, &merkle_root);
        let list_payloads = |signed: &ReadSignature| {
            let validator = membership.get_active(signed.validator)?;
            Some((
                signed.validator,
                [signed.delegation.build_payload(validator.key), signed.build_payload(&claims_root)],
            ))
        };
        let mut signers = Vec::from_iter(self.signatures.iter().filter_map(list_payloads));
        if self.claim.root != *root || !signers.is_sorted_by(|left, right| left.0 < right.0) {
            return None;
        }
        // A validator whose key was replaced since only stops counting.
        if !verifier.verify_batch(&Vec::from_iter(signers.iter().flat_map(|(_, payloads)| payloads.clone()))) {
            signers.retain(|(_, payloads)| verifier.verify_batch(payloads));
        }
        includes_honest_validator(membership, signers.into_iter().map(|(id, _)| id)).then_some(&self.claim)
    }
}

impl Serialize for ReadCertificate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(encode(self), serializer)
    }
}

impl<'de> Deserialize<'de> for ReadCertificate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        borsh::from_slice(&hex::deserialize::<_, Vec<u8>>(deserializer)?).map_err(D::Error::custom)
    }
}

impl utoipa::PartialSchema for ReadCertificate {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        String::schema()
    }
}

impl utoipa::ToSchema for ReadCertificate {}
