//! Transactions as JSON and in binary, and the API's other binary lists.
#![no_main]

use qledger_schema::{
    Absence, BinaryRecord, OrderRecord, Outcome, ReceiptView, SubmissionResult, TransactionRequest, decode_ancestry,
    decode_own_receipts, decode_proofs, decode_records, encode_ancestry, encode_proofs, encode_records,
};
use qledger_types::{
    AncestorRoot, AncestryProof, ChainVerifier, Hash, OrderId, ReadProof, Receipt, SignatureLibrary, Transaction,
    testing,
};

const CHAIN_ID: Hash = Hash::ZERO;

fn decode_list<T: BinaryRecord>(bytes: &[u8]) -> &[T] {
    let Ok((height, records)) = decode_records(&CHAIN_ID, bytes) else { return &[] };
    assert_eq!(encode_records(&CHAIN_ID, height, records), bytes, "a list has two encodings");
    records
}

fn check_transaction(transaction: &Transaction) {
    let [commonware, zebra] = [SignatureLibrary::Commonware, SignatureLibrary::Zebra]
        .map(|library| library.verify_transactions(&CHAIN_ID, [transaction]));
    assert_eq!(commonware, zebra, "the signature libraries disagree on {transaction:?}");
    assert_eq!(transaction.body.compute_id(&CHAIN_ID).get_expiry_height(), transaction.body.expiry_or_creation.get());
    if let Ok(request) = TransactionRequest::from_transaction(CHAIN_ID, transaction) {
        let decoded: TransactionRequest = serde_json::from_str(&serde_json::to_string(&request).unwrap()).unwrap();
        assert_eq!(decoded.to_transaction(), Ok(*transaction));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok((height, ancestors, proof)) = borsh::from_slice::<(u64, AncestorRoot, AncestryProof)>(bytes) {
        proof.verify_leaves(height, &ancestors);
        assert_eq!(decode_ancestry(encode_ancestry(&proof).as_bytes()), Some(proof));
    }
    decode_list(bytes).iter().for_each(check_transaction);
    for receipt in decode_list::<Receipt>(bytes) {
        let view = ReceiptView::new(1, 0, receipt);
        assert_eq!(serde_json::from_str::<ReceiptView>(&serde_json::to_string(&view).unwrap()).unwrap(), view);
    }
    for result in decode_list::<SubmissionResult>(bytes) {
        let outcome = Outcome::from(*result);
        assert_eq!(Outcome::from(SubmissionResult::from(outcome)), outcome);
    }
    for record in decode_list::<OrderRecord>(bytes) {
        assert_eq!(OrderRecord::from(OrderId::from(*record)), *record);
    }
    if let Some(proofs) = decode_proofs(bytes) {
        for absence in &proofs.absences {
            match &absence.proof {
                Absence::Proved(proof) => assert!(proof.verify(&Hash::ZERO).is_none()),
                Absence::Certified(certificate) => {
                    let membership = testing::build_genesis(&testing::DEFAULT_STAKES, Hash::ZERO, 1).build_membership();
                    assert!(
                        certificate
                            .verify_claim(&certificate.claim.root, &membership, &ChainVerifier(CHAIN_ID))
                            .is_none()
                    );
                }
            }
        }
        assert_eq!(decode_proofs(&encode_proofs(&proofs)), Some(proofs));
    }
    if let Some(proof) = decode_own_receipts(bytes) {
        assert!(proof.verify_receipts(&Hash::ZERO).is_none());
    }
    if let Ok(proof) = borsh::from_slice::<ReadProof>(bytes) {
        assert!(proof.derive_claim([0; 16]).is_none_or(|claim| claim.root != Hash::ZERO));
    }
    if let Ok(Ok(transaction)) = serde_json::from_slice(bytes).map(|json| TransactionRequest::to_transaction(&json)) {
        check_transaction(&transaction);
    }
});
