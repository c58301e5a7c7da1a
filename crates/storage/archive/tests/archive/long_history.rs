//! A history of more volumes than one request may search.

use std::fs;
use std::sync::atomic::Ordering;

use qledger_storage::{LocatedReceipt, Outcome, StorageError};
use qledger_types::Height;

use crate::fixture::*;
use crate::support::*;

const VOLUME_COUNT: u64 = 10;
const MAX_SEARCHED_VOLUMES: usize = 2;
/// Heights with 40 receipts, in volumes 0, 7 and 8 and on the local disk.
const SPARSE_HEIGHTS: [Height; 4] = [5, 7 * 64 + 5, 8 * 64 + 5, VOLUME_COUNT * 64 + 5];

fn create_pruned_history(has_receipts: impl Fn(Height) -> bool) -> (Chain, Fixture) {
    let (mut chain, (mut node, mut config), last_height) = (Chain::new(0), build_node(), (VOLUME_COUNT + 1) * 64);
    for height in 1..=last_height {
        match has_receipts(height) {
            true => chain.append_payment_block(40, Vec::new()),
            false => chain.append_block(0, 10, Vec::new()),
        }
    }
    (config.volume_heights, node.settings.batch_segment_bytes) = (64, 1 << 20);
    let mut fixture = Fixture::attach_ledger(node.open_ledger(&chain), node, config);
    fixture.node.commit_through_checkpoint(&fixture.ledger, &chain, last_height);
    fixture.upload_history();
    wait_until("every volume is pruned", || fixture.ledger.get_oldest_height() == Some(VOLUME_COUNT * 64 + 1));
    fixture.archive.max_searched_volumes.store(MAX_SEARCHED_VOLUMES, Ordering::Relaxed);
    (chain, fixture)
}

fn list_entries(chain: &Chain, account: u32) -> Vec<LocatedReceipt> {
    let receipts = (1..=chain.tip.height).flat_map(|height| {
        (0..).zip(chain.get_receipts(height)).map(move |(index, &receipt)| LocatedReceipt { height, index, receipt })
    });
    receipts.filter(|located| located.receipt.find_entry(account).is_some()).collect()
}

/// Returns the answer, and the number of requests before it.
fn repeat_search<T>(search: impl Fn() -> Result<T, StorageError>) -> (T, u64) {
    let mut results = (0..VOLUME_COUNT).map(|retry_count| search().map(|answer| (answer, retry_count)));
    results.find(|result| !matches!(result, Err(StorageError::ArchiveSearchIncomplete))).expect("no progress").unwrap()
}

#[test]
fn searches_of_a_sparse_history_end_at_the_limit_and_continue() {
    let (chain, fixture) = create_pruned_history(|height| SPARSE_HEIGHTS.contains(&height));
    let view = &fixture.view;

    for (account, limit) in [(0, 1000), (2, 1000), (0, 7)] {
        let (mut entries, mut total_retry_count) = (Vec::new(), 0);
        loop {
            let (page, retry_count) = repeat_search(|| view.read_statement(account, entries.len() as u64 + 1, limit));
            if page.entries.is_empty() {
                break;
            }
            total_retry_count += retry_count;
            entries.extend(page.entries.iter().map(|entry| entry.located));
        }
        assert_eq!(entries, list_entries(&chain, account));
        // Volumes 2 to 5 take two requests, unless an earlier statement of the account has excluded them.
        assert_eq!(total_retry_count, if limit == 1000 { 2 } else { 0 }, "account {account}, limit {limit}");
    }

    // Any height can hold an id whose expiry is 0.
    let search = || find_outcome(view, &build_id(0, 1));
    assert_eq!(repeat_search(search), (Outcome::Unexpired, 4));

    let receipt = *chain.get_receipts(5).iter().find(|receipt| receipt.get_decided_payment().is_some()).unwrap();
    let mut known_from = VOLUME_COUNT * 64 + 1;
    wait_until("the lookup reaches height 1", || {
        let lookup = view.find_payments(&[receipt.get_decided_payment().unwrap()]).unwrap();
        assert!(lookup.known_from + 64 * MAX_SEARCHED_VOLUMES as u64 >= known_from);
        known_from = known_from.min(lookup.known_from);
        let result = lookup.records[0].result.map(|located| located.receipt);
        assert_eq!(result, (lookup.known_from <= 5).then_some(receipt));
        lookup.known_from == 1
    });
}

#[test]
fn entry_of_an_active_account_is_found_by_one_request_at_any_height() {
    let (chain, fixture) = create_pruned_history(|height| height % 64 == 5);
    // No search has read the first volume, and none of these needs it.
    fs::remove_file(&fixture.list_objects("index")[0]).unwrap();
    // Each account has its own search, so none profits from an earlier one.
    for (volume_index, account) in (2..VOLUME_COUNT).zip([0, 2, 3, 4, 5, 7, 8, 9]) {
        let expected = list_entries(&chain, account);
        let index = expected.iter().position(|located| located.height > volume_index * 64).unwrap();
        let page = fixture.view.read_statement(account, index as u64 + 1, 1).unwrap();
        assert_eq!(page.entries[0].located, expected[index]);
    }
}
