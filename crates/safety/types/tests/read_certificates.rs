//! What a validator signs, and what a client accepts (PR5, PR8).

use qledger_types::merkle::{self, GROUP_SIZE, RecordTree};
use qledger_types::testing::{build_genesis, build_read_certificate, derive_validator_key};
use qledger_types::*;

const CHAIN_ID: Hash = Hash([1; 32]);
const ACCOUNT: AccountId = 11;

/// Returns the proof of [`ACCOUNT`], and the true `state_root`.
fn build_state_proof() -> (ReadProof, Hash) {
    let accounts = Vec::from_iter((0..20).map(|balance| Account::new(PublicKey::ZERO, balance)));
    let accounts_root = merkle::commit_records(HashTag::Accounts, &accounts, GROUP_SIZE);
    let bounds = WindowBounds::Floor { floor_ms: 5, seal_cursor: WindowKey::ZERO };
    let auxiliary = AuxiliaryState { window_root: Hash::ZERO, holds_root: Hash::ZERO, supply: 190, bounds };
    let account = RecordTree::new(&accounts).build_proof(&accounts, ACCOUNT as usize).map(|proof| (ACCOUNT, proof));
    let state_root = merkle::compute_state_root(3, &accounts_root, &auxiliary.compute_root());
    (ReadProof::State { height: 3, accounts_root, auxiliary, account, slots: Vec::new() }, state_root)
}

#[test]
fn validator_refuses_a_false_claim() {
    let (proof, state_root) = build_state_proof();
    let claim = proof.derive_claim([0; 16]).unwrap();
    assert_eq!((claim.root, claim.find_account(ACCOUNT).unwrap().balance.get()), (state_root, ACCOUNT.into()));
    let bytes = encode(&proof);
    for offset in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[offset] ^= 1;
        let claim = borsh::from_slice::<ReadProof>(&changed).ok().and_then(|proof| proof.derive_claim([0; 16]));
        // Another account of the same leaf is a true claim too.
        for fact in claim.iter().filter(|claim| claim.root == state_root).flat_map(|claim| &claim.facts) {
            let is_true = match *fact {
                Fact::Account { id, record } => record[32..40] == u64::from(id).to_le_bytes(),
                fact => fact == Fact::Supply(190),
            };
            assert!(is_true, "offset {offset} gives {fact:?}");
        }
    }
}

#[test]
fn validator_refuses_the_absence_of_a_sealed_key() {
    let keys = [2, 4].map(|byte| WindowKey([byte; 24]));
    let seal = Seal { start: WindowKey([1; 24]), end: WindowKey([9; 24]), keys: keys.as_slice().into() };
    let write_set_digest = seal.compute_write_set_digest(&Hash::ZERO);
    let proof = SealTree::new(seal, Hash::ZERO).build_proof([WindowKey([3; 24])]).unwrap();
    let is_certified = |byte| {
        let proof = ReadProof::Absence { write_set_digest, proof: proof.clone(), keys: vec![WindowKey([byte; 24])] };
        proof.derive_claim([0; 16]).is_some()
    };
    assert_eq!([0, 2, 3, 4, 9].map(is_certified), [false, false, true, false, false]);
}

#[test]
fn certificate_needs_over_a_third_of_the_current_stake() {
    let mut membership = build_genesis(&[(0, 1); 6], Hash::ZERO, 1).build_membership();
    let (proof, root) = build_state_proof();
    let sign_claim = |signers: &[ValidatorId]| {
        build_read_certificate(&CHAIN_ID, proof.derive_claim([0; 16]).unwrap(), signers.to_vec())
    };
    let is_valid = |certificate: &ReadCertificate, membership: &Membership| {
        certificate.verify_claim(&root, membership, &ChainVerifier(CHAIN_ID)).is_some()
    };
    for signers in [&[][..], &[0, 1], &[0, 1, 1], &[1, 0, 2], &[0, 1, 6]] {
        assert!(!is_valid(&sign_claim(signers), &membership), "{signers:?}");
    }
    let certificate = sign_claim(&[0, 1, 2]);
    assert!(is_valid(&certificate, &membership));
    assert!(certificate.verify_claim(&Hash::ZERO, &membership, &ChainVerifier(CHAIN_ID)).is_none());
    assert!(certificate.verify_claim(&root, &membership, &ChainVerifier(Hash::ZERO)).is_none());
    let bytes = encode(&certificate);
    for offset in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[offset] ^= 1;
        let changed = borsh::from_slice::<ReadCertificate>(&changed).ok().filter(|changed| changed.epoch == 0);
        assert!(changed.is_none_or(|changed| !is_valid(&changed, &membership)), "offset {offset}");
    }

    membership.validators[2].entry.key = derive_validator_key(100).get_public_key();
    assert!(!is_valid(&certificate, &membership));
    assert!(is_valid(&sign_claim(&[0, 1, 2, 3]), &membership));
}
