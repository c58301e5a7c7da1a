//! What `docs/reference/api.md` states about encodings.

use qledger_schema::{TransactionRequest, encode_salted_records};
use qledger_types::{Domain, Hash, Receipt, ReceiptScheme, Salt, SecretKey};
use zerocopy::IntoBytes;

const MANUAL: &str = include_str!("../../../../docs/reference/api.md");

fn extract_text<'a>(text: &'a str, start: &str, end: &str) -> &'a str {
    let (_, rest) = text.split_once(start).unwrap_or_else(|| panic!("the manual lacks {start:?}"));
    rest.split_once(end).unwrap().0
}

#[test]
fn signing_vector_is_correct() {
    let section = extract_text(MANUAL, "### Signing test vector", "\n#");
    let get_value = |name: &str| extract_text(section, &format!("\n{name} "), "\n").trim();
    let request: TransactionRequest = serde_json::from_str(extract_text(section, "```json", "```")).unwrap();
    let (transaction, chain_id) = (request.to_transaction().unwrap(), request.chain_id);
    let key = SecretKey::from_seed(&hex::decode(get_value("seed")).unwrap().try_into().unwrap());
    assert_eq!(key.get_public_key(), request.key);
    assert_eq!(hex::encode(transaction.body.as_bytes()), get_value("body"));
    let message = Domain::Transaction.build_message(&chain_id, transaction.body.as_bytes());
    assert_eq!(hex::encode(message), get_value("message"));
    assert_eq!(transaction.body.compute_id(&chain_id).to_string(), get_value("id"));
    assert_eq!(transaction.body.sign(&chain_id, &key), transaction);
}

#[test]
fn every_refusal_code_is_listed() {
    use qledger_schema::{Outcome, Refusal, SubmissionResult};
    let row = extract_text(MANUAL, "If refused:", "\n");
    let listed_codes = Vec::from_iter(row.split([' ', ',']).filter_map(|word| word.parse::<u8>().ok()));
    let mut result = SubmissionResult::from(Outcome::Refused(Refusal::Malformed));
    for code in 1..=u8::MAX {
        result.as_mut_bytes()[1] = code;
        assert_eq!(listed_codes.contains(&code), matches!(result.into(), Outcome::Refused(_)), "refusal code {code}");
    }
}

#[test]
fn receipt_list_of_version_2_has_the_stated_layout() {
    let row = extract_text(MANUAL, "| 56 | 16 | ", "\n");
    assert!(row.contains("version 2") && row.contains("salt"), "{row}");
    let list = encode_salted_records::<Receipt>(&Hash::ZERO, 1, ReceiptScheme::Salted(Salt([7; 16])), &[]);
    assert_eq!((&list[4..6], &list[56..]), (&[2, 0][..], &[7; 16][..]));
}
