//! The shared vectors of O7 in `spec/payments.md`.

use qledger_client::{OrderEvidence, Payment, TransactionOutcome, decide_group, decide_outcome};
use qledger_schema::ReceiptView;
use qledger_types::{Receipt, TransactionBody};
use serde_json::{Value, json};
use zerocopy::FromBytes;

fn list_cases(name: &str) -> Vec<Value> {
    let document: Value = serde_json::from_str(include_str!("../../../../spec/outcome-vectors.json")).unwrap();
    document[name].as_array().filter(|cases| !cases.is_empty()).unwrap().clone()
}

fn parse_list<T>(list: &Value, parse_item: fn(&Value) -> Option<T>) -> Vec<T> {
    list.as_array().unwrap().iter().map(|item| parse_item(item).unwrap()).collect()
}

fn parse_payment(body: &Value) -> Option<Payment> {
    let body = TransactionBody::read_from_bytes(&hex::decode(body.as_str()?).unwrap()).unwrap();
    Some(Payment::from_body(&body).unwrap())
}

fn parse_receipt(located: &Value) -> Option<ReceiptView> {
    let receipt = Receipt::read_from_bytes(&hex::decode(located["record"].as_str()?).unwrap()).unwrap();
    Some(ReceiptView::new(located["height"].as_u64().unwrap(), located["index"].as_u64().unwrap() as u32, &receipt))
}

fn parse_outcome(pair: &Value) -> Option<TransactionOutcome> {
    Some(match pair[0].as_str()? {
        "unknown" => TransactionOutcome::from_error("no result"),
        "expired" => TransactionOutcome::Expired,
        "cancelled" => TransactionOutcome::Cancelled(parse_receipt(&pair[1])?),
        "mismatch" => TransactionOutcome::Mismatch(parse_receipt(&pair[1])?),
        _ => TransactionOutcome::Executed(parse_receipt(&pair[1])?),
    })
}

fn describe_outcome(outcome: &TransactionOutcome) -> Value {
    let name = match outcome {
        TransactionOutcome::Executed(_) if outcome.is_settled() => "settled",
        TransactionOutcome::Executed(_) => "rejected",
        TransactionOutcome::Cancelled(_) => "cancelled",
        TransactionOutcome::Mismatch(_) => "mismatch",
        TransactionOutcome::Unknown { .. } => "unknown",
        TransactionOutcome::Expired => "expired",
        TransactionOutcome::Refused(_) => panic!("{outcome:?} describes one signing"),
    };
    outcome.get_receipt().map_or(json!([name]), |receipt| json!([name, receipt.height, receipt.index]))
}

#[test]
fn order_outcomes_match_the_vectors() {
    for case in list_cases("orders") {
        let evidence = OrderEvidence {
            receipt: parse_receipt(&case["receipt"]),
            is_absent: case["is_absent"] == true,
            other_receipt: parse_receipt(&case["other_receipt"]),
            precedes_upgrade: case["precedes_upgrade"] == true,
            receipt_action: parse_payment(&case["receipt_body"]).map(|payment| payment.action),
            release: parse_list(&case["release"], parse_receipt),
        };
        let outcome = decide_outcome(&parse_payment(&case["body"]).unwrap(), &evidence);
        assert_eq!(describe_outcome(&outcome), case["outcome"], "{}", case["name"]);
    }
}

#[test]
fn group_outcomes_match_the_vectors() {
    for case in list_cases("groups") {
        let (legs, outcomes) =
            (parse_list(&case["legs"], parse_payment), parse_list(&case["leg_outcomes"], parse_outcome));
        let outcomes = decide_group(&legs, &outcomes, &parse_list(&case["executed_group"], parse_receipt));
        assert_eq!(Value::from_iter(outcomes.iter().map(describe_outcome)), case["outcomes"], "{}", case["name"]);
    }
}
