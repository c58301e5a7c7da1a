//! Transactions as JSON and in binary, and the API's other binary lists.
#![no_main]

use qledger_schema::{
    BinaryRecord, Outcome, ReceiptView, SubmissionResult, TransactionRequest, decode_records, encode_records,
};
use qledger_types::{Hash, Receipt, SignatureLibrary, Transaction};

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
    assert_eq!(transaction.body.compute_id(&CHAIN_ID).get_expiry_height(), transaction.body.expiry_height.get());
    if let Ok(request) = TransactionRequest::from_transaction(CHAIN_ID, transaction) {
        let decoded: TransactionRequest = serde_json::from_str(&serde_json::to_string(&request).unwrap()).unwrap();
        assert_eq!(decoded.to_transaction(), Ok(*transaction));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode_list(bytes).iter().for_each(check_transaction);
    for receipt in decode_list::<Receipt>(bytes) {
        let view = ReceiptView::new(1, 0, receipt);
        assert_eq!(serde_json::from_str::<ReceiptView>(&serde_json::to_string(&view).unwrap()).unwrap(), view);
    }
    for result in decode_list::<SubmissionResult>(bytes) {
        let outcome = Outcome::from(*result);
        assert_eq!(Outcome::from(SubmissionResult::from(outcome)), outcome);
    }
    if let Ok(Ok(transaction)) = serde_json::from_slice(bytes).map(|json| TransactionRequest::to_transaction(&json)) {
        check_transaction(&transaction);
    }
});
