//! Soundness and completeness of proofs of absence (O6).

use std::collections::BTreeSet;

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use qledger_types::{AbsenceProof, Hash, IdHash, Outputs, Seal, SealTree, WindowKey, encode};
use qledger_types::{OutputExtension, OutputSummary, ReceiptScheme, Records, Salt};

const COVERED: std::ops::Range<u16> = 10..390;

fn build_key(number: u16) -> WindowKey {
    WindowKey::new((number / 100).into(), &IdHash([(number % 100) as u8; 16]))
}

fn build_outputs(sealed: &BTreeSet<u16>) -> Outputs {
    let keys = sealed.iter().copied().map(build_key).collect();
    let seal = Seal { start: build_key(COVERED.start), end: build_key(COVERED.end), keys };
    let summary = OutputSummary::from_bytes(&[7; 32]);
    let extension = OutputExtension { summary, hold_changes: Records::default() };
    Outputs::with_seal(Records::default(), Records::default(), extension, seal)
}

fn build_tree(sealed: &BTreeSet<u16>) -> (SealTree, Hash) {
    let outputs = build_outputs(sealed);
    (outputs.build_seal_tree().unwrap(), outputs.build_result(Hash::ZERO).write_set_digest)
}

proptest! {
    #[test]
    fn proof_shows_each_requested_absent_key_and_no_sealed_or_uncovered_key(
        sealed in prop_oneof![btree_set(COVERED, 0..3), btree_set(COVERED, 0..200)],
        requested in vec(0..400u16, 0..8),
    ) {
        let (tree, digest) = build_tree(&sealed);
        let is_absent = |number: &u16| COVERED.contains(number) && !sealed.contains(number);
        let proof = tree.build_proof(requested.iter().copied().map(build_key));
        prop_assert_eq!(proof.is_some(), requested.iter().any(is_absent));
        let Some(proof) = proof else { return Ok(()) };
        let verified = proof.verify(&digest).unwrap();
        for number in (0..400).filter(|number| requested.contains(number) || !is_absent(number)) {
            prop_assert_eq!(verified.is_absent(&build_key(number)), is_absent(&number), "key {}", number);
        }
    }

    #[test]
    fn outputs_with_a_seal_survive_their_encoding(sealed in btree_set(COVERED, 0..40)) {
        let outputs = build_outputs(&sealed);
        let infix = outputs.encode_infix();
        prop_assert_eq!(Outputs::read_receipt_scheme(|length| Ok::<_, ()>(infix[..length].to_vec())), Ok(ReceiptScheme::Blinded(Salt([7; 16]))));
        prop_assert_eq!(borsh::from_slice::<Outputs>(&encode(&outputs)).unwrap(), outputs);
    }
}

#[test]
fn every_changed_byte_invalidates_the_proof() {
    for sealed in [BTreeSet::new(), COVERED.step_by(4).collect()] {
        let (tree, digest) = build_tree(&sealed);
        let bytes = encode(&tree.build_proof([11, 203, 389].map(build_key)).unwrap());
        for offset in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[offset] ^= 1;
            let proof = borsh::from_slice::<AbsenceProof>(&changed);
            assert!(!proof.is_ok_and(|proof| proof.verify(&digest).is_some()), "offset {offset}");
        }
    }
}
