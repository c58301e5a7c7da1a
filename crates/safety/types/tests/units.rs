//! Bulks and groups.

use qledger_types::testing::derive_validator_key;
use qledger_types::*;

const CHAIN_ID: Hash = Hash([1; 32]);

fn build_bodies(key_index: u16, count: u8) -> Vec<TransactionBody> {
    let key = derive_validator_key(key_index).get_public_key();
    let build_body = |index| {
        let payment = PaymentId { from: key_index.into(), reference: Reference([index; 16]) };
        TransactionBody::new_unique(payment, key, Action::Transfer { to: 9, amount: 5 }, 0, 100)
    };
    (0..count).map(build_body).collect()
}

fn build_bulk(key_index: u16, count: u8) -> Vec<Transaction> {
    sign_bulk(&CHAIN_ID, &derive_validator_key(key_index), &build_bodies(key_index, count)).unwrap()
}

fn build_signed_group(count: u8) -> Vec<Transaction> {
    let legs = build_group(&build_bodies(3, count)).unwrap();
    legs.into_iter().map(|body| body.sign(&CHAIN_ID, &derive_validator_key(3))).collect()
}

fn assert_verdict(transactions: &[Transaction], expected: bool) {
    for library in [
        SignatureLibrary::Builtin,
        SignatureLibrary::Independent,
        SignatureLibrary::Commonware,
        SignatureLibrary::Zebra,
    ] {
        assert_eq!(library.verify_transactions(&CHAIN_ID, transactions), expected, "{library:?}");
    }
}

#[test]
fn bulk_signature_covers_every_row_and_their_order() {
    let bulk = build_bulk(1, 3);
    assert_verdict(&[build_bulk(2, 1), bulk.clone(), build_bulk(2, 2)].concat(), true);
    let mut changed = bulk.clone();
    changed[0].body.amount = 6.into();
    for invalid in [&changed[..], &bulk[1..], &bulk[2..], &bulk[..2], &[bulk[1], bulk[0], bulk[2]]] {
        assert_verdict(invalid, false);
    }
}

#[test]
fn bulk_cannot_cover_a_body_of_another_key() {
    let bodies = [build_bodies(1, 1), build_bodies(2, 1)].concat();
    assert_verdict(&sign_bulk(&CHAIN_ID, &derive_validator_key(2), &bodies).unwrap(), false);
}

#[test]
fn incomplete_reordered_and_changed_units_are_refused() {
    let (group, bulk) = (build_signed_group(3), build_bulk(1, 3));
    assert_eq!((check_unit(&group), check_unit(&bulk)), (Ok(()), Ok(())));
    assert_eq!(check_unit(&bulk[..2]), Err(UnitError::Incomplete));
    assert_eq!(check_unit(&group[..2]), Err(UnitError::Incomplete));
    let mut changed = group.clone();
    changed[1].body.amount = 6.into();
    for invalid in [&changed[..], &group[1..], &group[2..], &[group[0], group[2], group[1]]] {
        assert!(matches!(check_unit(invalid), Err(UnitError::Group(_))));
    }
}

#[test]
fn packing_never_splits_a_unit() {
    let list = [build_bulk(1, 1), build_bulk(1, 3), build_signed_group(6), build_bulk(2, 2), build_bulk(2, 1)].concat();
    let list_lengths = |limit| pack_units(&list, limit).map(<[_]>::len).collect::<Vec<_>>();
    assert_eq!(list_lengths(1), [1, 3, 6, 2, 1]);
    assert_eq!(list_lengths(5), [4, 6, 3]);
    assert_eq!(list_lengths(12), [12, 1]);
}
