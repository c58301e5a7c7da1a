//! Answers a ledger's reads of pruned heights.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use qledger_storage::{
    ArchivedBlock, ByteCache, Position, PositionQuery, Posting, RemoteHistory, StorageError, unpack_block,
};
use qledger_types::{Hash, Height};
use rangemap::RangeSet;
use tokio::sync::Semaphore;

use crate::catalog::Catalog;
use crate::config::ArchiveConfig;
use crate::format::{ObjectReference, Volume};
use crate::search::MAX_SEARCHED_VOLUMES;
use crate::search_cache::SearchCache;
use crate::store::{ArchiveError, ArchiveResult, Store, decode_object, limit_duration, wait_for_future};

pub const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// After an outage, reads fail at once for this long, so that no queue of them forms.
const SUSPENSION_DURATION: Duration = Duration::from_secs(15);
/// Longer than the uploader's interval between two reads of a damaged object.
const FAILURE_WINDOW: Duration = Duration::from_mins(3);
pub const MAX_CONCURRENT_REQUESTS: usize = 64;
const OBJECT_CACHE_BYTES: u64 = 32 << 20;
const BLOCK_CACHE_BYTES: u64 = 64 << 20;
/// Charged to each cached block beside its records.
const BLOCK_OVERHEAD_BYTES: usize = 64 << 10;
const WRITTEN_VOLUMES_PER_SEGMENT: usize = 64;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ArchiveStatistics {
    pub uploaded_height: Height,
    pub released_height: Height,
    pub checkpoint_height: Height,
    pub uploaded_bytes: u64,
    pub error_count: u64,
}

/// Consecutive errors of the uploader, each within `FAILURE_WINDOW` of the previous one.
struct UploadFailure {
    first_time: Instant,
    last_time: Instant,
}

pub struct ArchivedHistory {
    /// The volumes that one search scans. At least 2.
    pub max_searched_volumes: AtomicUsize,
    pub(crate) searches: SearchCache,
    pub(crate) config: ArchiveConfig,
    pub(crate) store: Arc<Store>,
    pub(crate) uploaded_bytes: AtomicU64,
    /// Held by the uploader for a step, so that the uploader of a replaced ledger cannot overwrite the catalog.
    pub(crate) upload_lock: Mutex<()>,
    chain_id: Hash,
    data_directory: PathBuf,
    catalog: Mutex<Arc<Catalog>>,
    /// The heights of all volumes, and of the released ones. The ledger reads them after each block.
    volume_heights: Mutex<[RangeSet<Height>; 2]>,
    objects: Mutex<ByteCache<Hash, Bytes>>,
    blocks: Mutex<ByteCache<Height, ArchivedBlock>>,
    request_permits: Semaphore,
    suspended_until: Mutex<Instant>,
    response_count: AtomicU64,
    error_count: AtomicU64,
    failure: Mutex<Option<UploadFailure>>,
}

impl ArchivedHistory {
    /// Sends no request, so a node starts while its archive is down.
    pub fn open(config: &ArchiveConfig, chain_id: Hash, data_directory: &Path) -> anyhow::Result<Arc<Self>> {
        let catalog = Catalog::load(data_directory)?;
        Ok(Arc::new(Self {
            max_searched_volumes: MAX_SEARCHED_VOLUMES.into(),
            searches: SearchCache::new(),
            config: config.clone(),
            store: Arc::new(Store::open(config, &chain_id)?),
            uploaded_bytes: 0.into(),
            upload_lock: Mutex::new(()),
            chain_id,
            data_directory: data_directory.into(),
            volume_heights: Mutex::new([catalog.list_heights(), catalog.list_released_heights()]),
            catalog: Mutex::new(Arc::new(catalog)),
            objects: Mutex::new(ByteCache::new(OBJECT_CACHE_BYTES)),
            blocks: Mutex::new(ByteCache::new(BLOCK_CACHE_BYTES)),
            request_permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
            suspended_until: Mutex::new(Instant::now()),
            response_count: 0.into(),
            error_count: 0.into(),
            failure: Mutex::default(),
        }))
    }

    pub fn get_statistics(&self) -> ArchiveStatistics {
        let get_last_height = |heights: RangeSet<Height>| heights.last().map_or(0, |heights| heights.end - 1);
        ArchiveStatistics {
            uploaded_height: get_last_height(self.get_catalog().list_uploaded_heights()),
            released_height: get_last_height(self.list_released_heights()),
            checkpoint_height: self.get_catalog().checkpoint_height,
            uploaded_bytes: self.uploaded_bytes.load(Ordering::Relaxed),
            error_count: self.error_count.load(Ordering::Relaxed),
        }
    }

    pub(crate) fn get_catalog(&self) -> Arc<Catalog> {
        Arc::clone(&self.catalog.lock())
    }

    /// The change is durable before the ledger can prune because of it.
    pub(crate) fn update_catalog(&self, update: impl FnOnce(&mut Catalog)) -> anyhow::Result<()> {
        let mut catalog = Catalog::clone(&self.get_catalog());
        update(&mut catalog);
        catalog.save_files(&self.data_directory)?;
        let volume_heights = [catalog.list_heights(), catalog.list_released_heights()];
        *self.catalog.lock() = Arc::new(catalog);
        // A volume may have been replaced by one with more batches.
        *self.blocks.lock() = ByteCache::new(BLOCK_CACHE_BYTES);
        *self.volume_heights.lock() = volume_heights;
        Ok(())
    }

    /// Forgets every volume, and what was read from it. The uploader must have been stopped.
    pub fn clear_catalog(&self) -> anyhow::Result<()> {
        let _guard = self.upload_lock.lock();
        self.update_catalog(|catalog| *catalog = Catalog::default())?;
        self.searches.clear_bounds();
        Ok(())
    }

    /// The larger the catalog, the fewer segments cause a write. A restart uploads the others again.
    pub(crate) fn record_segment(&self, segment: ObjectReference) -> anyhow::Result<()> {
        let mut catalog = Catalog::clone(&self.get_catalog());
        catalog.pending_segments.push(segment);
        if catalog.pending_segments.len().is_multiple_of(1 + catalog.volumes.len() / WRITTEN_VOLUMES_PER_SEGMENT) {
            catalog.save_files(&self.data_directory)?;
        }
        *self.catalog.lock() = Arc::new(catalog);
        Ok(())
    }

    pub(crate) fn record_failure(&self) {
        let (mut failure, now) = (self.failure.lock(), Instant::now());
        failure.take_if(|failure| failure.last_time.elapsed() >= FAILURE_WINDOW);
        failure.get_or_insert(UploadFailure { first_time: now, last_time: now }).last_time = now;
    }

    /// Whether the uploader has kept failing for `FAILURE_WINDOW`.
    pub fn is_failing(&self) -> bool {
        self.failure.lock().as_ref().is_some_and(|failure| {
            failure.last_time - failure.first_time >= FAILURE_WINDOW && failure.last_time.elapsed() < FAILURE_WINDOW
        })
    }

    pub(crate) fn report_error(&self, error: &dyn std::fmt::Display) {
        self.error_count.fetch_add(1, Ordering::Relaxed);
        tracing::warn!(error = format!("{error:#}"), "an archive operation failed");
    }

    pub(crate) fn run_read<T>(
        &self,
        timeout: Duration,
        read: impl Future<Output = ArchiveResult<T>>,
    ) -> qledger_storage::Result<T> {
        if Instant::now() < *self.suspended_until.lock() {
            return Err(StorageError::ArchiveUnavailable);
        }
        let response_count = self.response_count.load(Ordering::Relaxed);
        wait_for_future(limit_duration(timeout, read)).map_err(|error| {
            // A large search can time out on a store that answers every request.
            let is_responding = self.response_count.load(Ordering::Relaxed) > response_count;
            match error {
                ArchiveError::Unavailable(_) if is_responding => tracing::debug!(%error, "an archive read ended early"),
                ArchiveError::Unavailable(_) => {
                    *self.suspended_until.lock() = Instant::now() + SUSPENSION_DURATION;
                    self.report_error(&error);
                }
                ArchiveError::Damaged(_) => self.report_error(&error),
            }
            StorageError::ArchiveUnavailable
        })
    }

    pub(crate) async fn read_cached(&self, name: &str, range: Option<Range<u64>>, hash: &Hash) -> ArchiveResult<Bytes> {
        if let Some(bytes) = self.objects.lock().get(hash) {
            return Ok(bytes);
        }
        let _permit = self.request_permits.acquire().await;
        let bytes = self.store.read_object(name, range, hash).await?;
        self.response_count.fetch_add(1, Ordering::Relaxed);
        self.objects.lock().insert(*hash, bytes.clone(), bytes.len() as u64);
        Ok(bytes)
    }

    async fn find_child(&self, list: ObjectReference, height: Height) -> ArchiveResult<ObjectReference> {
        let name = list.build_list_name();
        let children: Vec<ObjectReference> = decode_object(&name, &self.read_cached(&name, None, &list.hash).await?)?;
        children.into_iter().find(|child| child.get_heights().contains(&height)).ok_or(ArchiveError::Damaged(name))
    }

    pub(crate) async fn fetch_block(&self, volume: &Volume, height: Height) -> ArchiveResult<ArchivedBlock> {
        let pack = self.find_child(self.find_child(volume.segments, height).await?, height).await?;
        let name = pack.build_pack_name();
        let blocks: Vec<Vec<u8>> = decode_object(&name, &self.read_cached(&name, None, &pack.hash).await?)?;
        let bytes = blocks.get((height - pack.first_height) as usize);
        let (finalized, batches) =
            bytes.and_then(|bytes| unpack_block(&self.chain_id, bytes)).ok_or(ArchiveError::Damaged(name))?;
        Ok(ArchivedBlock { finalized: Arc::new(finalized), batches })
    }
}

impl RemoteHistory for ArchivedHistory {
    fn get_volume_heights(&self) -> u64 {
        self.config.volume_heights
    }

    fn list_heights(&self) -> RangeSet<Height> {
        self.volume_heights.lock()[0].clone()
    }

    fn list_released_heights(&self) -> RangeSet<Height> {
        self.volume_heights.lock()[1].clone()
    }

    fn read_block(&self, height: Height) -> qledger_storage::Result<Option<ArchivedBlock>> {
        if let Some(block) = self.blocks.lock().get(&height) {
            return Ok(Some(block));
        }
        let Some(volume) = self.get_catalog().get_volumes(&(height..height + 1)).first().copied() else {
            return Ok(None);
        };
        let block = self.run_read(READ_TIMEOUT, self.fetch_block(&volume, height))?;
        self.blocks.lock().insert(height, block.clone(), (block.count_bytes() + BLOCK_OVERHEAD_BYTES) as u64);
        Ok(Some(block))
    }

    fn find_oldest_positions(&self, query: &PositionQuery) -> qledger_storage::Result<(Vec<Position>, bool)> {
        self.search_ascending(query)
    }

    fn search_newest_postings(
        &self,
        ranges: &[Range<Posting>],
        heights: Range<Height>,
        limit: usize,
    ) -> (Vec<(Posting, Position)>, Height) {
        self.search_descending(ranges, heights, limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn catalog_of_128_volumes_is_written_for_every_third_segment() {
        let directory = tempfile::tempdir().unwrap();
        let config = ArchiveConfig { directory: Some(directory.path().into()), ..ArchiveConfig::default() };
        let archive = ArchivedHistory::open(&config, Hash::ZERO, directory.path()).unwrap();
        let build_segment = |index: u64| ObjectReference::new(64 * index + 1..64 * index + 65, &[]);
        let build_volume = |segments| Volume { segments, index_parts: segments, index_root: None, is_released: true };
        let volumes = (0..128).map(build_segment).map(build_volume).collect();
        archive.update_catalog(|catalog| catalog.volumes = volumes).unwrap();
        let written_counts = (128..134).map(|index| {
            archive.record_segment(build_segment(index)).unwrap();
            Catalog::load(directory.path()).unwrap().pending_segments.len()
        });
        assert_eq!(written_counts.collect::<Vec<_>>(), [0, 0, 3, 3, 3, 6]);
        assert_eq!(archive.get_statistics().uploaded_height, 134 * 64);
    }
}
