//! The fields of V57, in a body and as JSON.

use qledger_schema::{TargetError, TransactionRequest};
use qledger_types::*;
use serde_json::json;

const ORDER: OrderId = OrderId { from: 1, reference: Reference::ZERO, created_ms: 5 };
const MESSAGE_HASH: MessageHash = MessageHash([7; 20]);
const POSITION: ReceiptPosition = ReceiptPosition { height: (1 << 44) - 1, index: (1 << 20) - 1 };

fn build_request(action: Action) -> TransactionRequest {
    let body = TransactionBody::from_order(ORDER, PublicKey::ZERO, action);
    TransactionRequest::from_transaction(Hash::ZERO, &Transaction { body, signature: Signature::ZERO }).unwrap()
}

#[test]
fn each_field_survives_json_and_is_malformed_in_an_earlier_version() {
    for action in [
        Action::build_transfer(2, 3, MESSAGE_HASH, None),
        Action::build_transfer(2, 3, MessageHash::ZERO, Some(POSITION)),
        Action::Hold { to: 2, amount: 3, expires_ms: 4, message_hash: MESSAGE_HASH },
        Action::OpenMemberAccount { member: 4095, asset: 31, key: PublicKey([9; 32]) },
        Action::SetCredit { to: 2, limit: u64::MAX, expires_ms: 4 },
        Action::Leg { to: 2, amount: 3, leg_index: 0, leg_count: 1, group_hash: GroupHash::ZERO, is_net: true },
    ] {
        let request: TransactionRequest = serde_json::from_value(json!(build_request(action))).unwrap();
        let body = request.to_transaction().unwrap().body;
        assert_eq!(
            (body, body.parse_action()),
            (TransactionBody::from_order(ORDER, PublicKey::ZERO, action), Ok(action))
        );
        let earlier = TransactionBody { version: UNIQUE_TRANSACTION_VERSION, lifetime: 1.into(), ..body };
        assert_ne!(earlier.parse_action(), Ok(action));
        assert_eq!(earlier.parse_action().is_ok(), action.is_net_leg());
    }
}

#[test]
fn field_of_another_kind_and_an_impossible_position_are_refused() {
    let fund =
        TransactionRequest { message_hash: Some(MESSAGE_HASH), ..build_request(Action::Fund { to: 2, amount: 3 }) };
    assert_eq!(fund.to_transaction(), Err(TargetError::Unexpected(TransactionKind::Fund, "message_hash")));
    for (height, index) in [(0, 0), (1 << 44, 1), (1, 1 << 20)] {
        let position = ReceiptPosition { height, index };
        let request =
            TransactionRequest { returns: Some(position), ..build_request(Action::Transfer { to: 2, amount: 3 }) };
        assert_eq!(request.to_transaction(), Err(TargetError::Position(position)));
    }
}
