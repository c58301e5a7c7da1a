//! The order time of a held payment. It is the block time of the payment's first **release marker**, a cancel with a
//! reference of its own. The journal's copy of the statement has no gaps, so every journal finds the same first marker
//! and derives the same order, also after a restore and through a stale node.
//!
//! The legs of a net group need one time. So a release for a group sends an **offset marker** instead, which gives its own
//! creation time. The first marker of either kind counts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use qledger_client::Payment;
use qledger_types::{Action, ReceiptPosition, Reference};
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep};

use crate::fence::{Fence, to_payment_reference};
use crate::gateway::{Gateway, list_history_requirements};
use crate::journal::Database;
use crate::offsetting::Offset;
use crate::record::Record;

const INDEX_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub fn hash_reference(domain: &[u8], content: &[u8]) -> Reference {
    let digest = Sha256::digest([domain, content].concat());
    to_payment_reference(Reference(std::array::from_fn(|index| digest[index])))
}

/// Those of its release marker and of its offset marker.
fn derive_marker_references(record: &Record) -> [Reference; 2] {
    [&b"qledger-gateway-release-v1\0"[..], b"qledger-gateway-offset-v1\0"]
        .map(|domain| hash_reference(domain, &record.reference.0))
}

/// Sets `created_ms` and `fence` of each of `records` that has `needs_marker`, and sends the markers that the statement lacks.
/// `records` have one sender.
pub async fn resolve_order_times(gateway: &Gateway, records: &mut [Record]) -> Result<()> {
    if adopt_markers(gateway, records).await? {
        return Ok(());
    }
    let (account, now_ms) = (gateway.get_sender(&records[0])?, gateway.client.select_creation_time().await?);
    let build_marker = |record: &Record| {
        let [release_reference, offset_reference] = derive_marker_references(record);
        let offset = record.offset.filter(|offset| Offset::is_open(*offset));
        let (reference, created_ms) =
            offset.map_or((release_reference, now_ms), |offset| (offset_reference, offset.created_ms));
        Payment { created_at_ms: Some(created_ms), ..Payment::new(account.id, reference, Action::Cancel) }
    };
    let markers = Vec::from_iter(records.iter().filter(|record| record.needs_marker).map(build_marker));
    // Only the statement shows which marker is the first, so the outcomes serve only the error message.
    let outcomes = gateway.client.cancel_payments(&markers, &|_| Arc::clone(&account.key)).await;
    let deadline = Instant::now() + INDEX_TIMEOUT;
    while !adopt_markers(gateway, records).await? {
        ensure!(
            Instant::now() < deadline,
            "the journal's statement lacks a release marker after {INDEX_TIMEOUT:?}; the first outcome is {:?}",
            outcomes[0]
        );
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns whether every record now has its order time.
async fn adopt_markers(gateway: &Gateway, records: &mut [Record]) -> Result<bool> {
    let records = Vec::from_iter(records.iter_mut().filter(|record| record.needs_marker));
    if records.is_empty() {
        return Ok(true);
    }
    let list_references = |record: &Record| derive_marker_references(record).into_iter().chain([record.reference]);
    let references = Vec::from_iter(records.iter().flat_map(|record| list_references(record)));
    let history = list_history_requirements(&gateway.accounts);
    let read_journal =
        move |database: &mut Database| Ok((database.list_debits(references)?, database.is_fencing(&history)?));
    // The references take several statements. An append between two could show a later marker without the first.
    let (entries, is_fencing) = &gateway.journal.run_write(read_journal).await?;
    let adoptions = Vec::from_iter(records.into_iter().map(|record| async move {
        let references @ [release_reference, _] = derive_marker_references(record);
        let markers = references.iter().filter_map(|reference| Some(&entries.get(reference)?[0].1));
        let Some(entry) = markers.min_by_key(|entry| (entry.height, entry.index)) else { return anyhow::Ok(false) };
        record.created_ms = if entry.reference == release_reference {
            entry.time_ms
        } else {
            let receipt =
                gateway.client.get_receipt(ReceiptPosition { height: entry.height, index: entry.index }).await?;
            receipt.created_ms.context("an offset marker has no creation time")?
        };
        record.needs_marker = false;
        let debits = entries.get(&record.reference).map_or(&[][..], Vec::as_slice);
        if (*is_fencing || !debits.is_empty()) && !debits.iter().any(|debit| record.has_order_of(debit)) {
            record.fence = Fence::Required;
        }
        Ok(true)
    }));
    Ok(!try_join_all(adoptions).await?.contains(&false))
}
