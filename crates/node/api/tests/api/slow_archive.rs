//! An archive store whose reads do not return until the test releases them, and whose searches end early.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use qledger_api::Limits;
use qledger_schema::ErrorCode;
use qledger_storage::{ArchivedBlock, Position, PositionQuery, Posting, RemoteHistory, Result, StorageSettings};
use qledger_types::Height;
use rangemap::RangeSet;

use crate::fixture::*;

#[derive(Default)]
struct BlockedArchive {
    lock: tokio::sync::RwLock<()>,
    read_count: AtomicU32,
    blocks: Vec<ArchivedBlock>,
    is_released: bool,
    search_count: AtomicU32,
    /// What each search finds before its limit. The last result is repeated, for the lookup that proves it.
    search_results: parking_lot::Mutex<VecDeque<Vec<Position>>>,
}

impl RemoteHistory for BlockedArchive {
    fn get_volume_heights(&self) -> u64 {
        64
    }

    fn list_heights(&self) -> RangeSet<Height> {
        std::iter::once(1..self.blocks.len() as Height + 1).collect()
    }

    fn list_released_heights(&self) -> RangeSet<Height> {
        if self.is_released { self.list_heights() } else { RangeSet::new() }
    }

    fn read_block(&self, height: Height) -> Result<Option<ArchivedBlock>> {
        self.read_count.fetch_add(1, Ordering::SeqCst);
        let _guard = self.lock.blocking_read();
        Ok(self.blocks.get(height as usize - 1).cloned())
    }

    fn find_oldest_positions(&self, _: &PositionQuery) -> Result<(Vec<Position>, bool)> {
        self.search_count.fetch_add(1, Ordering::SeqCst);
        let mut results = self.search_results.lock();
        let positions = if results.len() > 1 { results.pop_front() } else { results.front().cloned() };
        Ok((positions.unwrap_or_default(), false))
    }

    fn search_newest_postings(
        &self,
        _: &[Range<Posting>],
        heights: Range<Height>,
        _: usize,
    ) -> (Vec<(Posting, Position)>, Height) {
        (Vec::new(), heights.end)
    }
}

#[tokio::test]
async fn local_block_is_served_while_archive_reads_wait() {
    let source = TestNode::new();
    source.finalize_empty_blocks(2).await;
    let finalized = source.ledger.get_block(1).unwrap().unwrap();
    let blocks = vec![ArchivedBlock { finalized, batches: Vec::new() }];
    let archive = Arc::new(BlockedArchive { blocks, ..BlockedArchive::default() });
    let mut node = TestNode::from_snapshot(&source);
    node.ledger.insert_block(&source.ledger.get_block(2).unwrap().unwrap()).unwrap();
    Arc::get_mut(&mut node).unwrap().ledger = node.ledger.attach_archive(archive.clone());
    let api = node.serve_with_limits(Limits { worker_count: 1, ..Limits::default() }).await;
    let guard = archive.lock.write().await;
    let read_local_block = async {
        wait_until(async || archive.read_count.load(Ordering::SeqCst) == 1).await;
        let result = api.get_bytes("/v1/blocks/2/receipts").await;
        drop(guard);
        result
    };
    let (archived, local) = tokio::join!(api.get_bytes("/v1/blocks/1/receipts"), read_local_block);
    assert!(archived.is_ok() && local.is_ok(), "archived block: {archived:?}; local block: {local:?}");
}

#[tokio::test]
async fn statement_is_paged_to_its_end_through_incomplete_searches() {
    let mut node = TestNode::with_settings(StorageSettings { checkpoint_interval: 1, ..StorageSettings::default() });
    for amount in [1, 2] {
        node.finalize_block(&[node.sign_transfer(1, 2, amount)], Vec::new()).await;
    }
    node.finalize_empty_blocks(62).await;
    // Pruning stops at the older checkpoint.
    wait_until(async || {
        node.finalize_empty_blocks(1).await;
        node.ledger.list_checkpoints().get(1).is_some_and(|older| older.head.tip.height > 64)
    })
    .await;
    let blocks = (1..=64).map(|height| node.ledger.get_block(height).unwrap().unwrap());
    let blocks = blocks.map(|finalized| ArchivedBlock { finalized, batches: Vec::new() }).collect();
    let [first, second] = [1, 2].map(|height| vec![Position { height, index: 0 }]);
    let search_results = VecDeque::from([Vec::new(), first, second]).into();
    let archive = Arc::new(BlockedArchive { blocks, is_released: true, search_results, ..BlockedArchive::default() });
    Arc::get_mut(&mut node).unwrap().ledger = node.ledger.attach_archive(archive.clone());
    node.ledger.request_pruning();
    wait_until(async || !node.ledger.list_stored_heights().contains(&1)).await;
    let api = node.serve_api().await;

    assert_eq!(get_code(api.get_statement(1, 0, 100).await), ErrorCode::Overloaded);
    let page = api.get_statement(1, 0, 100).await.unwrap();
    assert_eq!((page.entries.len(), page.next_after_entry), (1, Some(1)));
    api.get_bytes("/v1/accounts/1/balance?height=63").await.unwrap();
    assert_eq!(archive.search_count.load(Ordering::SeqCst), 3, "a balance needs no search beyond the last entry");
    // The verifying client repeats the request by itself.
    archive.search_results.lock().push_front(Vec::new());
    let page = node.build_client(&[&api], LONG_WAIT).get_statement(1, 1, 100).await.unwrap();
    assert_eq!((page.entries.len(), page.entries[0].height, page.next_after_entry), (1, 2, None));
}
