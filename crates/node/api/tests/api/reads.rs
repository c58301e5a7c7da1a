//! The gate in front of reads, statements, and the OpenAPI document.

use std::sync::atomic::Ordering;
use std::time::Duration;

use qledger_api::Limits;
use qledger_schema::{Direction, ErrorCode, NodeState};
use qledger_types::testing::derive_validator_key;
use qledger_types::{Evidence, Hash, Operation, Proposal, Reference, Signable};
use serde_json::Value;

use crate::fixture::*;

fn list_ledger_paths() -> Vec<String> {
    let paths = "accounts/1 accounts/1/statement blocks/0 blocks/latest/receipts blocks/0/transactions membership \
                 membership/transitions evidence stream";
    let transaction_path = format!("transactions/{}", Hash::ZERO);
    paths.split(' ').chain([transaction_path.as_str()]).map(|path| format!("/v1/{path}")).collect()
}

#[tokio::test]
async fn nothing_is_answered_until_the_ledger_reaches_the_caught_up_height() {
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { min_height_timeout_ms: 1, ..Limits::default() }).await;
    for caught_up_height in [None, Some(2)] {
        node.update_status(|status| (status.caught_up_height, status.finalized_height) = (caught_up_height, 2));
        for path in list_ledger_paths().iter().map(String::as_str).chain(["/health/ready"]) {
            assert_eq!(get_code(api.get_bytes(path).await), ErrorCode::Syncing, "{path}");
        }
        let submission = api.submit_batch(&node.chain_id, &[node.sign_transfer(1, 2, 3)], Duration::ZERO).await;
        assert_eq!(get_code(submission), ErrorCode::Syncing);
        assert_eq!(api.get_status().await.unwrap().state, NodeState::Syncing);
        api.get_bytes("/health/live").await.unwrap();
    }
    node.finalize_empty_blocks(2).await;
    node.update_status(|status| status.finalized_height = 3);
    assert_eq!(api.get_account(1, false).await.unwrap().height, 2);
    assert_eq!(api.get_status().await.unwrap().state, NodeState::Live);
    api.get_bytes("/health/ready").await.unwrap();

    *node.failure.lock() = Some("the disk is full".into());
    for path in ["/health/live", "/health/ready"] {
        assert_eq!(get_code(api.get_bytes(path).await), ErrorCode::Unhealthy);
    }
}

#[tokio::test]
async fn every_read_honours_min_height() {
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { min_height_timeout_ms: 1, ..Limits::default() }).await.with_min_height(1);
    for path in list_ledger_paths().iter().map(String::as_str).chain(["/v1/status", "/v1/halt", "/v1/genesis"]) {
        assert_eq!(get_code(api.get_bytes(path).await), ErrorCode::HeightNotReached, "{path}");
    }
    let api = node.serve_with_limits(Limits { min_height_timeout_ms: 30_000, ..Limits::default() }).await;
    let api = api.with_min_height(3);
    let (account, ()) = tokio::join!(api.get_account(1, false), node.finalize_empty_blocks(3));
    assert_eq!(account.unwrap().height, 3);
}

#[tokio::test]
async fn only_ledger_reads_without_min_height_wait_for_the_barrier() {
    let node = TestNode::new();
    let api = node.serve_with_limits(Limits { min_height_timeout_ms: 1, ..Limits::default() }).await;
    let build_request = |path: &str| build_http_client().get(format!("{}{path}", api.get_url()));
    let partition = (Err("2 of 4 validators are reachable".to_owned()), ErrorCode::Partitioned, "2 of 4");
    for (barrier_result, expected_code, cause) in [(Ok(7), ErrorCode::HeightNotReached, "7"), partition] {
        *node.barrier_result.lock() = barrier_result;
        for path in list_ledger_paths() {
            let (status, error) = read_error(build_request(&path)).await;
            assert_eq!((status, error.code, error.message.contains(cause)), (503, expected_code, true), "{path}");
            assert_eq!(build_request(&format!("{path}?min_height=0")).send().await.unwrap().status(), 200, "{path}");
        }
    }
    for path in ["/v1/status", "/v1/halt", "/v1/genesis", "/metrics", "/health/live", "/health/ready"] {
        assert_eq!(build_request(path).send().await.unwrap().status(), 200, "{path}");
    }
    node.submit_batch(&api, &[node.sign_transfer(1, 2, 3)], Duration::ZERO).await;
    assert_eq!(node.intake.lock().len(), 1);
}

#[tokio::test]
async fn status_honours_min_height_if_a_state_sync_starts_during_the_request() {
    let node = TestNode::new();
    node.finalize_empty_blocks(1).await;
    let api = node.serve_api().await.with_min_height(1);
    for path in ["/v1/status", "/v1/halt"] {
        node.remaining_ledger_calls.store(1, Ordering::SeqCst);
        assert_eq!(get_code(api.get_bytes(path).await.map(String::from_utf8)), ErrorCode::Syncing, "{path}");
    }
}

#[tokio::test]
async fn statement_pages_have_no_gap_and_export_as_csv() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    for _ in 0..3 {
        let transfers = [(1, 2, 10), (1, 2, u64::MAX), (3, 4, 1), (2, 1, 4)];
        node.finalize_block(&transfers.map(|(from, to, amount)| node.sign_transfer(from, to, amount)), vec![]).await;
    }
    let client = node.build_client(&[&api], LONG_WAIT);
    let first = client.get_statement(1, 0, 4).await.unwrap();
    let last = client.get_statement(1, 4, 4).await.unwrap();
    assert_eq!(first, api.get_statement(1, 0, 4).await.unwrap());
    assert_eq!((first.next_after_entry, last.next_after_entry, last.entries.len()), (Some(4), None, 2));
    let entry = &last.entries[1];
    assert_eq!((entry.entry, entry.direction, entry.balance.0), (6, Direction::Credit, INITIAL_BALANCE - 18));
    assert!(api.get_statement(1, i64::MAX as u64, 4).await.unwrap().entries.is_empty());
    assert_eq!(get_code(api.get_statement(1, 1 << 63, 4).await), ErrorCode::InvalidRequest);

    let csv = api.get_bytes("/v1/accounts/1/statement?format=csv&after_entry=5").await.unwrap();
    let expected = format!(
        "entry,height,index,time_ms,id,reference,kind,direction,counterparty,amount,balance,operation\n\
         6,3,3,{},{},{},transfer,credit,2,4,{},transfer\n",
        *START_MS + 3000,
        entry.id,
        entry.reference,
        entry.balance
    );
    assert_eq!(String::from_utf8(csv).unwrap(), expected);
}

#[tokio::test]
async fn user_text_appears_only_as_hexadecimal_or_a_json_string() {
    let node = TestNode::new();
    let (api, http) = (node.serve_api().await, build_http_client());
    let mut transfer = node.sign_transfer(1, 2, 3);
    transfer.body.reference = Reference(*b"=1+1,\"\r\n<b>x</b>");
    node.finalize_block(&[transfer], Vec::new()).await;
    let csv = String::from_utf8(api.get_bytes("/v1/accounts/1/statement?format=csv").await.unwrap()).unwrap();
    assert_eq!(csv.lines().nth(1).unwrap().split(',').nth(5), Some("3d312b312c220d0a3c623e783c2f623e"));

    let response = http.get(format!("{}/v1/blocks/%3Cb%3E%0D%0Ax-text:%20%22", api.get_url())).send().await.unwrap();
    assert_eq!(response.headers()["content-type"], "application/json");
    assert!(!response.headers().contains_key("x-text"));
    let body: Value = response.json().await.unwrap();
    assert!(body["error"]["message"].as_str().unwrap().contains("<b>\r\nx-text: \""), "{body}");
}

#[tokio::test]
async fn evidence_is_listed_once_while_pending_and_when_recorded() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    let [first, second] = [1, 2].map(|byte| {
        let proposal = Proposal { height: 1, round: 0, proposer: 2, block_hash: Hash([byte; 32]) };
        Box::new(proposal.sign(&node.chain_id, &derive_validator_key(2)))
    });
    let operations = vec![Operation::Evidence(Evidence::DoubleProposal { first, second })];
    node.update_status(|status| status.pending_operations = operations.clone());
    let list_evidence = async || {
        let entries = api.get_evidence().await.unwrap().evidence;
        entries.iter().map(|entry| (entry.offender, entry.recorded_height)).collect::<Vec<_>>()
    };
    assert_eq!(list_evidence().await, [(2, None)]);
    node.finalize_block(&[], operations).await;
    assert_eq!(list_evidence().await, [(2, Some(1))]);
    assert!(api.get_membership().await.unwrap().membership.validators[2].is_jailed());
}

fn collect_references<'a>(value: &'a Value, references: &mut Vec<&'a str>) {
    references.extend(value.get("$ref").and_then(Value::as_str));
    let children =
        value.as_object().into_iter().flat_map(|map| map.values()).chain(value.as_array().into_iter().flatten());
    children.for_each(|child| collect_references(child, references));
}

#[tokio::test]
async fn openapi_integers_have_a_standard_format_that_holds_their_range() {
    let api = TestNode::new().serve_api().await;
    let document: Value = serde_json::from_slice(&api.get_bytes("/v1/openapi.json").await.unwrap()).unwrap();
    for text in document.to_string().split(r#""format":""#).skip(1) {
        let format = text.split_once('"').unwrap().0;
        assert!(["int32", "int64", "double", "binary"].contains(&format), "{format}");
    }
    for (path, format, maximum) in [
        ("TransactionRequest/properties/deadline_ms", "int64", i64::MAX),
        ("u32", "int64", u32::MAX.into()),
        ("TransactionRequest/properties/lifetime", "int32", u16::MAX.into()),
    ] {
        let schema = document.pointer(&format!("/components/schemas/{path}")).unwrap();
        assert_eq!((&schema["format"], &schema["maximum"]), (&format.into(), &maximum.into()), "{path}");
    }
}

#[tokio::test]
async fn openapi_document_is_complete_and_matches_the_manual() {
    let api = TestNode::new().serve_api().await;
    let document: Value = serde_json::from_slice(&api.get_bytes("/v1/openapi.json").await.unwrap()).unwrap();
    let mut references = Vec::new();
    collect_references(&document, &mut references);
    references.retain(|reference| document.pointer(&reference[1..]).is_none());
    assert_eq!(references, [""; 0]);
    for (path, item) in document["paths"].as_object().unwrap() {
        assert!(include_str!("../../../../../docs/reference/api.md").contains(&format!(" {path}`")), "{path}");
        let parameters = item.get("get").unwrap_or(&item["post"])["parameters"].as_array().cloned().unwrap_or_default();
        let min_height = parameters.iter().find(|parameter| parameter["name"] == "min_height");
        let is_optional = |parameter: &Value| parameter["in"] == "query" && parameter["required"] == false;
        // The restart endpoints report what the node stores, at any height and in any state.
        let has_barrier = path.starts_with("/v1/") && !path.starts_with("/v1/restart");
        assert_eq!(min_height.is_some_and(is_optional), has_barrier, "{path}: {min_height:?}");
    }
    let metrics = api.get_metrics().await.unwrap();
    assert!(metrics.contains("qledger_test 1") && metrics.contains("qledger_api_responses_total{status=\"200\"} 1"));
}

#[tokio::test]
async fn validator_is_ready_only_once_it_votes_except_in_a_halt() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    node.update_status(|status| status.voting_error = Some(qledger_replica::VotingError::ClosedRound));
    assert_eq!(get_code(api.get_bytes("/health/ready").await), ErrorCode::Syncing);
    node.update_status(|status| status.state = NodeState::Halted);
    api.get_bytes("/health/ready").await.unwrap();
}

#[tokio::test]
async fn halted_node_is_ready_unless_it_is_isolated() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    *node.barrier_result.lock() = Err("62% of the stake is down".into());
    node.update_status(|status| {
        (status.state, status.validator, status.connected_validators) = (NodeState::Halted, Some(3), vec![1, 2]);
    });
    api.get_bytes("/health/ready").await.unwrap();
    node.update_status(|status| status.connected_validators = vec![2]);
    assert_eq!(get_code(api.get_bytes("/health/ready").await), ErrorCode::Partitioned);
}

#[tokio::test]
async fn new_client_reads_the_membership_for_a_swap_without_the_barrier() {
    let node = TestNode::new();
    let api = node.serve_api().await;
    *node.barrier_result.lock() = Err("62% of the stake is down".into());
    for _ in 0..2 {
        let client = node.build_client(&[&api], LONG_WAIT);
        for _ in 0..2 {
            assert_eq!(*client.get_recent_membership().await.unwrap(), node.genesis.build_membership());
        }
        node.finalize_empty_blocks(1).await;
    }
}
