//! The shared vectors of `spec/payment-view.md`.

use qledger_schema::{PaymentView, ReceiptView};
use qledger_types::Receipt;
use serde_json::{Value, json};
use zerocopy::FromBytes;

fn parse_receipt(located: &Value) -> ReceiptView {
    let receipt = Receipt::read_from_bytes(&hex::decode(located["record"].as_str().unwrap()).unwrap()).unwrap();
    ReceiptView::new(located["height"].as_u64().unwrap(), located["index"].as_u64().unwrap() as u32, &receipt)
}

#[test]
fn views_match_the_vectors() {
    let document: Value = serde_json::from_str(include_str!("../../../../spec/payment-view-vectors.json")).unwrap();
    let cases = document["cases"].as_array().unwrap();
    assert!(cases.len() > 30);
    for case in cases {
        let related = case["related"].as_array().map(|list| Vec::from_iter(list.iter().map(parse_receipt)));
        let mut view = PaymentView::new(&parse_receipt(&case["result"]), related.as_deref());
        if let Some(is_retry) = case["is_retry"].as_bool() {
            view = view.with_duplicate(&parse_receipt(&case["duplicate"]), is_retry);
        }
        assert_eq!(json!(view), case["view"], "{}", case["name"]);
    }
}
