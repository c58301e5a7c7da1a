//! Admission of bulks and groups.

use std::time::Duration;

use qledger_client::RawClient;
use qledger_schema::{Outcome, Refusal};
use qledger_types::*;

use crate::fixture::*;

fn build_transfer(from: AccountId, key_id: AccountId, amount: u8) -> TransactionBody {
    let order = OrderId { from, reference: Reference([amount; 16]), created_ms: compute_created_ms(100) };
    TransactionBody::from_order(
        order,
        derive_key(key_id).get_public_key(),
        Action::Transfer { to: 9, amount: amount.into() },
    )
}

fn sign_group(node: &TestNode, senders_and_keys: [(AccountId, AccountId); 3]) -> Vec<Transaction> {
    let legs = build_group(&senders_and_keys.map(|(from, key_id)| build_transfer(from, key_id, 5))).unwrap();
    legs.iter().zip(senders_and_keys).map(|(leg, (_, key_id))| leg.sign(&node.chain_id, &derive_key(key_id))).collect()
}

fn sign_rows(node: &TestNode, senders_and_amounts: [(AccountId, u8); 3]) -> Vec<Transaction> {
    let bodies = senders_and_amounts.map(|(from, amount)| build_transfer(from, 1, amount));
    sign_bulk(&node.chain_id, &derive_key(1), &bodies).unwrap()
}

/// The transfer before `unit` must be admitted nevertheless.
async fn assert_refused_whole(node: &TestNode, api: &RawClient, unit: &[Transaction], refusal: Refusal) {
    let transfer = node.sign_transfer(7, 8, 1);
    let outcomes = node.submit_batch(api, &[&[transfer], unit].concat(), Duration::ZERO).await;
    assert_eq!(outcomes[1..], vec![Outcome::Refused(refusal); unit.len()]);
    assert_eq!(std::mem::take(&mut *node.intake.lock()), [transfer]);
}

#[tokio::test]
async fn bulks_and_groups_are_admitted_and_refused_whole() {
    let node = TestNode::with_rules(Rules::default());
    let api = node.serve_api().await;
    let (bulk, group) = (sign_rows(&node, [(1, 1), (1, 2), (1, 3)]), sign_group(&node, [(1, 1), (2, 2), (3, 3)]));
    let (mut altered_bulk, mut altered_group, mut unsigned_group) = (bulk.clone(), group.clone(), group.clone());
    altered_bulk[0].body.amount += 1;
    altered_group[1] = TransactionBody { amount: 4.into(), ..group[1].body }.sign(&node.chain_id, &derive_key(2));
    unsigned_group[1].signature = group[0].signature;
    for (unit, refusal) in [
        (bulk[..2].to_vec(), Refusal::Malformed),
        (bulk[1..].to_vec(), Refusal::InvalidSignature),
        (altered_bulk, Refusal::InvalidSignature),
        (sign_rows(&node, [(1, 1), (1, 2), (1, 1)]), Refusal::Malformed),
        (sign_rows(&node, [(1, 1), (2, 2), (1, 3)]), Refusal::WrongKey),
        (group[..2].to_vec(), Refusal::Malformed),
        (group[1..].to_vec(), Refusal::Malformed),
        (vec![group[1], group[0], group[2]], Refusal::Malformed),
        (altered_group, Refusal::Malformed),
        (unsigned_group, Refusal::InvalidSignature),
        (sign_group(&node, [(1, 1), (2, 1), (3, 3)]), Refusal::WrongKey),
        (sign_group(&node, [(1, 1), (1, 1), (3, 3)]), Refusal::Malformed),
    ] {
        assert_refused_whole(&node, &api, &unit, refusal).await;
    }
    let units = [bulk, group].concat();
    for _ in 0..2 {
        assert_eq!(node.submit_batch(&api, &units, Duration::ZERO).await, [Outcome::Pending; 6]);
        assert_eq!(*node.intake.lock(), units);
    }
}

#[tokio::test]
async fn unit_that_exceeds_the_capacity_is_not_split() {
    let node = TestNode::with_rules(Rules::default());
    node.update_status(|status| status.intake_capacity = 3);
    let group = sign_group(&node, [(1, 1), (2, 2), (3, 3)]);
    assert_refused_whole(&node, &node.serve_api().await, &group, Refusal::BacklogFull).await;
}

#[tokio::test]
async fn nothing_is_admitted_under_an_earlier_rule_version() {
    for rules in [None, Some(Rules { version: 2, ..Rules::default() }), Some(Rules { version: 3, ..Rules::default() })]
    {
        let node = TestNode::build_node(None, rules, Default::default());
        let (single, group) = (node.sign_transfer(1, 2, 1), sign_group(&node, [(1, 1), (2, 2), (3, 3)]));
        let units = [vec![single], sign_rows(&node, [(1, 1), (1, 2), (1, 3)]), group].concat();
        let api = node.serve_api().await;
        assert_eq!(node.submit_batch(&api, &units, LONG_WAIT).await, [Outcome::Refused(Refusal::RuleVersion); 7]);
        let request = qledger_schema::TransactionRequest::from_transaction(node.chain_id, &single).unwrap();
        let error = api.submit_transaction(&request, false, LONG_WAIT).await.unwrap_err();
        assert!(error.to_string().contains("qledger upgrade"), "{error}");
        assert!(node.intake.lock().is_empty());
    }
}

#[tokio::test]
async fn rows_with_an_outcome_do_not_stop_their_bulk() {
    let node = TestNode::new();
    let (api, key) = (node.serve_api().await, derive_key(1));
    let [paid, cancelled, new] = [1, 2, 3].map(|amount| build_transfer(1, 1, amount));
    let cancel = node.sign_order(cancelled.get_order_id().unwrap(), &key, Action::Cancel);
    let expired = node.sign_action(1, &key, Action::Transfer { to: 9, amount: 4 }, 1).body;
    node.finalize_block(&[paid.sign(&node.chain_id, &key), cancel], Vec::new()).await;
    let bulk = sign_bulk(&node.chain_id, &key, &[paid, cancelled, expired, new]).unwrap();
    let (outcomes, ()) = tokio::join!(node.submit_batch(&api, &bulk, LONG_WAIT), node.finalize_intake(4));
    let expected = [
        Outcome::Executed { height: 1, index: 0, status: 0 },
        Outcome::Duplicate { height: 1, index: 1, status: 0 },
        Outcome::Expired,
        Outcome::Executed { height: 2, index: 0, status: 0 },
    ];
    assert_eq!(outcomes, expected);
}

/// The block skips the group without a receipt, so only the node can end the wait.
#[tokio::test]
async fn group_is_refused_once_a_leg_is_cancelled_or_its_key_is_replaced() {
    let rotation = Action::RotateKey { key: derive_key(99).get_public_key() };
    for is_cancel in [true, false] {
        let node = TestNode::new();
        let (api, group) = (node.serve_api().await, sign_group(&node, [(1, 1), (2, 2), (3, 3)]));
        let (competitor, expected) = if is_cancel {
            let refused = Outcome::Refused(Refusal::UsedReference);
            let cancel = node.sign_order(group[1].body.get_order_id().unwrap(), &derive_key(2), Action::Cancel);
            (cancel, [refused, Outcome::Duplicate { height: 1, index: 0, status: 0 }, refused])
        } else {
            (node.sign_action(2, &derive_key(2), rotation, 100), [Outcome::Refused(Refusal::WrongKey); 3])
        };
        let finalize = async {
            wait_until(async || node.intake.lock().len() == 3).await;
            node.finalize_block(&[&[competitor], &group[..]].concat(), Vec::new()).await;
        };
        assert_eq!(tokio::join!(node.submit_batch(&api, &group, LONG_WAIT), finalize).0, expected);
        assert_eq!(node.submit_batch(&api, &group, LONG_WAIT).await, expected);
        assert_eq!(node.intake.lock().len(), 3);
    }
}
