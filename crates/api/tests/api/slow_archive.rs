//! An archive store whose reads do not return until the test releases them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use qledger_api::Limits;
use qledger_storage::{ArchivedBlock, Position, Posting, RemoteHistory, Result};
use qledger_types::Height;
use rangemap::RangeSet;

use crate::fixture::*;

#[derive(Default)]
struct BlockedArchive {
    lock: tokio::sync::RwLock<()>,
    read_count: AtomicU32,
    blocks: Vec<ArchivedBlock>,
}

impl RemoteHistory for BlockedArchive {
    fn get_volume_heights(&self) -> u64 {
        64
    }

    fn list_heights(&self) -> RangeSet<Height> {
        std::iter::once(1..self.blocks.len() as Height + 1).collect()
    }

    fn list_released_heights(&self) -> RangeSet<Height> {
        RangeSet::new()
    }

    fn read_block(&self, height: Height) -> Result<Option<ArchivedBlock>> {
        self.read_count.fetch_add(1, Ordering::SeqCst);
        let _guard = self.lock.blocking_read();
        Ok(self.blocks.get(height as usize - 1).cloned())
    }

    fn find_oldest_positions(&self, _: Range<Posting>, _: Range<Height>, _: usize) -> Result<Vec<Position>> {
        Ok(Vec::new())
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
